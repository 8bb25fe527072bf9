#!/usr/bin/env bash
# Builds the simulator with each planted bug and requires the expected violation.
# A patch goes into a build overlay, so the working tree is not modified.
#
# Usage: scripts/check-planted-bugs.sh [PATCH...]
# SEEDS (default 1-3000) bounds the search; PROCESSES defaults to the CPU count.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
[ $# -gt 0 ] || set -- "$root"/internal/testing/simulator/testdata/planted/*.patch

exit_code=0
for patch_file in "$@"; do
	name=$(basename "$patch_file" .patch)
	source_file=$root/$(sed -n 's|^+++ b/||p' "$patch_file")
	expected=$(sed -n 's/^Expected: //p' "$patch_file")
	patch --silent --force --output="$build_directory/$name.go" "$source_file" "$patch_file"
	printf '{"Replace": {"%s": "%s"}}' "$source_file" "$build_directory/$name.go" >"$build_directory/overlay.json"
	go -C "$root" test -c -vet=off -overlay "$build_directory/overlay.json" -o "$build_directory/simulator.test" ./internal/testing/simulator

	output=$("$build_directory/simulator.test" -test.run '^TestSeedRange$' -seeds "${SEEDS:-1-3000}" \
		-processes "${PROCESSES:-$(getconf _NPROCESSORS_ONLN)}" -max-failures 1 || true)
	if failures=$(grep -E "^FAILED seed .*($expected)" <<<"$output" | sort -n -k 3); then
		echo "caught $name: ${failures%%$'\n'*}"
	else
		echo "MISSED $name: no violation matches '$expected'"
		grep -E '^(FAILED|seeds)' <<<"$output" || true
		exit_code=1
	fi
done
exit $exit_code
