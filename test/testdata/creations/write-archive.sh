#!/bin/sh
# Wrote format-1.tar.zst with the binary of the release 51e2c67. Never run it with another.
# Each file in creations/ holds the output of one command, and is named after its request ID.
#
# usage: write-archive.sh BINARY ARCHIVE
set -eu
dilmun=$1
directory=$(mktemp -d)
export DILMUN_PROFILE="$directory/profile.json"
trap '"$dilmun" cluster down --dir "$directory"; rm -rf "$directory"' EXIT

# create_keys FILE REQUEST_ID [FLAG...]
create_keys() {
	file=$1 request_id=$2
	shift 2
	"$dilmun" key create --json --scheme ed25519 --request-id "$request_id" "$@" >"$directory/creations/$file"
}

"$dilmun" cluster up --dir "$directory" --shard-size 16 --spare-shards 1
mkdir "$directory/creations"
for i in 0 1 2 3 4 5; do
	create_keys "single-$i" "single-$i"
	create_keys "twice-$i" "twice-$i"
done
create_keys bulk-a bulk-a --count 33

"$dilmun" cluster down --dir "$directory"
"$dilmun" cluster up --dir "$directory" --nodes 14
for i in 0 1 2 3 4 5; do
	create_keys "twice-$i.repeated" "twice-$i"
	create_keys "named-$i" "named-$i" --group 1
done
create_keys bulk-b bulk-b --count 40

# Without a member and without spare keys, group 1 redirects.
kill "$(cat "$directory/nodes/13/node.pid")"
sleep 5
while timeout 3 "$dilmun" key create --scheme ed25519 --group 1 >/dev/null; do :; done
for i in 0 1 2 3 4 5; do create_keys "redirected-$i" "redirected-$i"; done
"$dilmun" cluster start-node --dir "$directory" 13
"$dilmun" fleet wait --all

"$dilmun" cluster down --dir "$directory"
echo '[]' >"$directory/expected-keys.json"
rm -f "$directory"/nodes/*/node.log
(cd "$directory" && tar --owner 0 --group 0 -c -- *) | zstd -19 -f -o "$2"
