#!/usr/bin/env bash
# Builds the wheel, installs it in a virtual environment, and runs the linters and the tests.
# The tests start a cluster with $SELEX, which defaults to this checkout's debug build.
set -euo pipefail
cd "$(dirname "$0")"

if [[ -z "${SELEX:-}" ]]; then
    cargo build --locked --manifest-path ../Cargo.toml --package selex
    SELEX="${CARGO_TARGET_DIR:-$PWD/../target}/debug/selex"
fi
export SELEX

python3 -m venv .venv
source .venv/bin/activate
pip install --quiet --requirement requirements-test.txt

cargo fmt --check
rm -rf target/wheels
maturin build --quiet --release --out target/wheels
pip install --quiet --force-reinstall target/wheels/*.whl

ruff format --check .
ruff check .
mypy .
(cd tests && python -m mypy.stubtest selex._native)
pytest "$@"
