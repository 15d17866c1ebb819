#!/usr/bin/env bash
# Times every interface against ten replicas on this machine. The selex package must be installed.
# Usage: measure_overhead.sh DIRECTORY_OF_THE_RELEASE_BUILD
set -euo pipefail
build=$(realpath "$1")
work=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -r "$work"' EXIT
export SELEX_CLUSTER=$work/cluster SELEX_LOG=error

"$build/selex" init >/dev/null
"$build/selex" up >/dev/null &
"$build/selex" call --timeout 60 get_margin 0 >/dev/null
"$build/selex" gateway --key-file "$SELEX_CLUSTER/clients/clearing-house-0.key" --listen 127.0.0.1:0 >"$work/gateway" &
until address=$(grep -o '127.0.0.1:[0-9]*' "$work/gateway"); do sleep 0.1; done

python -P "$(dirname "$0")/measure_overhead.py" "$SELEX_CLUSTER" "$build/selex" &
python_id=$!
"$build/examples/measure_overhead" "$SELEX_CLUSTER" "$address"
wait $python_id
