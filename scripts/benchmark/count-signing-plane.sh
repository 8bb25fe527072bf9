#!/usr/bin/env bash
# Prints the lines and the tuning constants of the signing plane at a commit, per directory and in total.
# Tests and test helpers do not count. A tuning constant is a declared constant whose value has a
# number or a duration, unless it is an enumerator or a tag or size of a wire format.
#
# Usage: count-signing-plane.sh [COMMIT]
set -euo pipefail
commit=${1:-HEAD}
cd "$(git rev-parse --show-toplevel)"
directories='signing|direct|retrybudget|retry|routing|apiserver|client'
git ls-tree -r --name-only "$commit" | grep -E '^client/(sign|batch)\.go$|^internal/(network/|api/|server/)?('"$directories"')/.*\.go$' | grep -Ev '_test\.go$|test/' |
	while read -r path; do
		git show "$commit:$path" | awk -v directory="$(grep -Eo "$directories" <<<"$path" | sed -n 1p)" '
			/^const \($/ { isInBlock = 1 }
			/^\)/ { isInBlock = 0 }
			!/^[ \t]*(\/\/.*)?$/ { codeLineCount++ }
			(isInBlock || /^const /) && !/^[ \t]*\/\// && / = .*([0-9]|time\.)/ && !/iota|"/ &&
				!/^(const |\t)(payload[A-Z]|[rR]ound[A-Z]|wireVersion|version|controlMarker|exporterSize|sequenceSize|requestEchoSize)/ { constantCount++ }
			END { print directory, NR, codeLineCount, constantCount + 0 }'
	done |
	awk '{ for (i = 2; i <= 4; i++) { sums[$1, i] += $i; sums["total", i] += $i }; if (!isSeen[$1]++) names[++nameCount] = $1 }
		END {
			names[++nameCount] = "total"
			printf "%-12s %6s %10s %9s\n", "directory", "lines", "code_lines", "constants"
			for (n = 1; n <= nameCount; n++) printf "%-12s %6d %10d %9d\n", names[n], sums[names[n], 2], sums[names[n], 3], sums[names[n], 4]
		}'
