#!/usr/bin/env bash
# Runs all Go tests, and passes its arguments to `go test`. The tests that check real deadlines
# never run beside the CPU-bound ones, and each cluster of processes has its own cores.
set -uo pipefail
cd "$(dirname "$0")/.."
source scripts/toolchain.env
source scripts/test-packages.sh

status=0
test_cpu_bound_packages "$@" || status=$?
test_real_time_packages "$@" || status=$?
test_process_packages "$@" || status=$?
exit $status
