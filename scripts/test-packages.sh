# Divides the Go packages by what their tests need. In each list, the package whose tests take the longest is first.

# These start clusters of processes.
readonly process_packages=(./test ./cmd/dilmun)
# These have a simulated clock, or none.
readonly cpu_bound_packages=(./internal/testing/simulator/... ./internal/signing/coordinator ./internal/control/... ./internal/crypto/... ./internal/signing/signer/...)
# All others check real deadlines within one process.
real_time_packages=(./internal/server/placement $(go list ./... | grep -vxF "$(go list "${process_packages[@]}" "${cpu_bound_packages[@]}")")) || exit

# Each function tests one list, and passes its arguments to `go test`.
test_cpu_bound_packages() { go test -timeout 60m "$@" "${cpu_bound_packages[@]}"; }
test_real_time_packages() { go test -timeout 60m -p $((($(nproc) + 3) / 4)) "$@" "${real_time_packages[@]}"; }
test_process_packages() { go test -timeout 90m -p 1 "$@" "${process_packages[@]}"; }
