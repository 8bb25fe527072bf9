#!/usr/bin/env bash
# Runs all Go tests, and passes its arguments to `go test`. The tests that check real deadlines
# never run beside the CPU-bound ones, and each cluster of processes has its own cores.
set -uo pipefail
cd "$(dirname "$0")/.."
source scripts/toolchain.env

readonly process_packages=(./cmd/dilmun ./test)
# These have a simulated clock, or none.
readonly cpu_bound_packages=(./internal/testing/simulator/... ./internal/control/... ./internal/crypto/... ./internal/signing/coordinator ./internal/signing/signer/...)
other_packages=$(go list ./... | grep -vxF "$(go list "${process_packages[@]}" "${cpu_bound_packages[@]}")") || exit

status=0
go test -timeout 60m "$@" "${cpu_bound_packages[@]}" || status=$?
# The tests of placement take the longest, so they start first.
go test -timeout 60m -p $((($(nproc) + 3) / 4)) "$@" ./internal/server/placement $other_packages || status=$?
go test -timeout 90m -p 1 "$@" "${process_packages[@]}" || status=$?
exit $status
