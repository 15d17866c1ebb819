#!/usr/bin/env bash
# Writes release-0.3.tar.gz with the binary of release 0.3 (commit e8ea8d9).
# Usage: create_release_0_3.sh SELEX_BINARY
release=0.3 subnet=127.62.11 key_reuse_status=0
send_release_operations() { :; }
source "$(dirname "$0")/create_rounds.sh"
