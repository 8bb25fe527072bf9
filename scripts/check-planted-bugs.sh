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

check_patch() {
	local name expected scenario output failure
	name=$(basename "$1" .patch) expected=$(sed -n 's/^Expected: //p' "$1")
	build_simulator "$1" || return 1
	local arguments=(-test.run '^TestSeedRange$' -seeds "${SEEDS:-1-3000}" -processes "$processes_per_patch" -stop-at "$expected")
	arguments+=($(sed -n 's/^Flags: //p' "$1"))
	if scenario=$(grep '^Scenario: ' "$1"); then
		arguments=(-test.run "^${scenario#* }\$" -test.failfast)
	fi
	output=$("$build_directory/$name.test" "${arguments[@]}")
	if failure=$(grep -E -m 1 "violation at .*($expected)" <<<"$output"); then
		echo "caught $name: $failure"
	else
		echo "MISSED $name: no violation matches '$expected'"$'\n'"$(grep -E '^(FAILED|seeds)' <<<"$output")"
		return 1
	fi
}

# Most bugs show in the first few seeds, and the seeds that run beside the failing one are wasted.
# So several patches run at once, with few processes each.
concurrent_patch_count=$(((processes + 3) / 4 < $# ? (processes + 3) / 4 : $#))
processes_per_patch=$((2 * processes / concurrent_patch_count < processes ? 2 * processes / concurrent_patch_count : processes))
export -f build_simulator check_patch
export root build_directory processes_per_patch
printf '%s\0' "$@" | xargs -0 -n 1 -P "$concurrent_patch_count" bash -c 'check_patch "$1"' bash
