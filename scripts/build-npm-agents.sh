#!/usr/bin/env bash
# Builds the private agents of the TypeScript SDK into sdk/typescript/bin, under the names that Node.js has for their platforms.
#
# Usage: scripts/build-npm-agents.sh [all]. Without "all" it builds only that of this machine.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/release.env

platforms=("$(go env GOHOSTOS)/$(go env GOHOSTARCH)")
[[ ${1:-} != all ]] || platforms=({linux,darwin}/{amd64,arm64})
for platform in "${platforms[@]}"; do
  os=${platform%/*} architecture=${platform#*/}
  GOOS=$os GOARCH=$architecture go build -trimpath -buildvcs=false -ldflags "-s -w" \
    -o "sdk/typescript/bin/dilmun-agent-$os-${architecture/amd64/x64}" ./cmd/dilmun-agent
done
