#!/usr/bin/env bash
# Installs the commit HEAD outside the checkout in both ways of docs/install.md,
# and runs `dilmun demo` with each binary. Also checks that the release archive
# is reproducible and its binary static.
set -euo pipefail

source "$(dirname "$0")/toolchain.env"

readonly module=github.com/dilmun-keyvault/dilmun
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
# Both builds use this clone, so a concurrent commit cannot make them differ.
git clone --quiet "$(git -C "$(dirname "$0")" rev-parse --show-toplevel)" "$work_directory/repository"
cd "$work_directory"
git -C repository checkout --quiet -B check-install

echo "== release archive"
archive=$(repository/scripts/build-release.sh first)
cmp "$archive" "$(umask 077 && TZ=Asia/Bahrain repository/scripts/build-release.sh second)"
(cd first && sha256sum --check ./*.sha256)
mkdir release
tar -xzf "$archive" -C release --strip-components=1
ls release/{README.md,CHANGELOG.md,docs/runbook.md,deploy/alerts.yml,deploy/dilmun-node@.service}
[[ $(go version -m release/dilmun) == *CGO_ENABLED=0* ]]
release/dilmun version
release/dilmun demo

echo "== go install"
# GIT_ALLOW_PROTOCOL makes git fail, and not use the network, if the URL is not rewritten.
GOBIN="$work_directory/bin" GOPRIVATE=$module GIT_ALLOW_PROTOCOL=file GIT_CONFIG_COUNT=1 \
  GIT_CONFIG_KEY_0="url.file://$work_directory/repository.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
  GOEXPERIMENT=runtimesecret,simd go install "$module/cmd/dilmun@$(git -C repository rev-parse HEAD)"
bin/dilmun version
bin/dilmun demo
