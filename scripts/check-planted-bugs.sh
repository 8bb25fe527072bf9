#!/usr/bin/env bash
# Builds the simulator with each planted bug and requires the expected violation.
# A patch goes into a build overlay, so the working tree is not modified.
# A patch with a "Scenario:" line runs that scripted test instead of the seeds.
# A "Flags:" line adds flags of TestSeedRange.
#
# Usage: scripts/check-planted-bugs.sh [PATCH...]
# SEEDS (default 1-3000) bounds the search; PROCESSES defaults to the CPU count.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
source "$root/scripts/toolchain.env"
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
[ $# -gt 0 ] || set -- "$root"/internal/testing/simulator/testdata/planted/*.patch

processes=${PROCESSES:-$(nproc)}

build_simulator() {
	local output=$build_directory/$(basename "$1" .patch) source_file=$root/$(sed -n 's|^+++ b/||p' "$1")
	local package=./internal/testing/simulator
	if grep -q '^Scenario: ' "$1"; then
		package+=/scenario
	fi
	patch --silent --force --output="$output.go" "$source_file" "$1" &&
		printf '{"Replace": {"%s": "%s"}}' "$source_file" "$output.go" >"$output.json" &&
		go -C "$root" test -c -vet=off -overlay "$output.json" -o "$output.test" "$package" ||
		{ echo "cannot build $1" >&2 && return 1; }
}
export -f build_simulator
export root build_directory
printf '%s\0' "$@" | xargs -0 -n 1 -P $(((processes + 1) / 2)) bash -c 'build_simulator "$1"' bash

exit_code=0
for patch_file in "$@"; do
	name=$(basename "$patch_file" .patch)
	expected=$(sed -n 's/^Expected: //p' "$patch_file")
	arguments=(-test.run '^TestSeedRange$' -seeds "${SEEDS:-1-3000}" -processes "$processes" -stop-at "$expected")
	arguments+=($(sed -n 's/^Flags: //p' "$patch_file"))
	if scenario=$(grep '^Scenario: ' "$patch_file"); then
		arguments=(-test.run "^${scenario#* }\$" -test.failfast)
	fi
	output=$("$build_directory/$name.test" "${arguments[@]}" || true)
	if failure=$(grep -E -m 1 "violation at .*($expected)" <<<"$output"); then
		echo "caught $name: $failure"
	else
		echo "MISSED $name: no violation matches '$expected'"
		grep -E '^(FAILED|seeds)' <<<"$output" || true
		exit_code=1
	fi
done
exit $exit_code
