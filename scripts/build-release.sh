#!/usr/bin/env bash
# Builds dist/dilmun-VERSION-OS-ARCH.tar.gz and its .sha256 from the commit HEAD,
# and prints the archive's path. Uncommitted changes are not included.
#
# Usage: [GOOS=linux GOARCH=arm64] scripts/build-release.sh [OUTPUT_DIRECTORY]
#
# One commit gives the same bytes with the same versions of Go, GNU tar and gzip.
set -euo pipefail
umask 022

repository=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
output_directory=$(realpath -m "${1:-$repository/dist}")
commit=$(git -C "$repository" rev-parse HEAD)
version=$(git -C "$repository" describe --tags --match 'v[0-9]*' --always --abbrev=12 "$commit")
commit_time=$(git -C "$repository" show --no-patch --format=%ct "$commit")
name="dilmun-$version-$(go env GOOS)-$(go env GOARCH)"

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
mkdir -p "$work_directory/source" "$work_directory/$name" "$output_directory"
git -C "$repository" archive "$commit" | tar -x -C "$work_directory/source"

cd "$work_directory/source"
source scripts/release.env
go build -trimpath -buildvcs=false -ldflags "-s -w -X github.com/dilmun-keyvault/dilmun/internal/base/release.version=$version" -o "../$name/dilmun" ./cmd/dilmun
cp -R README.md CHANGELOG.md docs deploy "../$name/"

cd "$output_directory"
tar -c -C "$work_directory" --format=ustar --sort=name --mtime="@$commit_time" \
  --owner=0 --group=0 --numeric-owner --mode='u=rwX,go=rX' "$name" | gzip -9 --no-name >"$name.tar.gz"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
