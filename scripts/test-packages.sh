# Divides the Go packages by what their tests need. In each list, the package whose tests take the longest is first.

# These start clusters of processes.
readonly process_packages=(./test ./cmd/dilmun)
# These have a simulated clock, or none.
readonly cpu_bound_packages=(./internal/testing/simulator/... ./internal/signing/coordinator ./internal/control/... ./internal/crypto/... ./internal/signing/signer/...)
# All others check real deadlines within one process.
real_time_packages=(./internal/server/placement $(go list ./... | grep -vxF "$(go list "${process_packages[@]}" "${cpu_bound_packages[@]}")")) || exit
