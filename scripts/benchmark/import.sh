#!/usr/bin/env bash
# Imports new keys of all schemes into a local cluster, and checks each result against a repetition.
#
# Usage: scripts/benchmark/import.sh [KEY_COUNT [NODE_COUNT [kills]]]
# With "kills", the importer is killed after a third of the keys, and two members are killed and started after it has resumed.
source "$(dirname "$0")/common.sh"
readonly key_count=${1:-100000} node_count=${2:-7} mode=${3:-}
readonly input=$work_directory/import.jsonl output=$work_directory/imported.jsonl

head -c $((32 * key_count)) /dev/urandom | od -An -v -tx1 -w32 | tr -d ' ' | awk '
  BEGIN { split("ed25519 bip340 ecdsa-secp256k1", schemes) }
  { printf "{\"scheme\": \"%s\", \"private_key\": \"%s\", \"label\": \"user-%d\"}\n", schemes[NR % 3 + 1], $1, NR }' >"$input"
start_cluster --nodes "$node_count"

start_import() {
  : >"$output"
  "$DILMUN" key import --file "$input" --json >"$output" &
}
wait_for_lines() { until (($(wc -l <"$output") >= $1)); do kill -0 $! && sleep 0.05; done; }

start_ms=$(get_time_ms) start_cpu_ms=$(get_node_cpu_ms)
start_import
if [[ $mode == kills ]]; then
  wait_for_lines $((key_count / 3))
  kill -KILL $!
  wait $! 2>/dev/null || true
  start_import
  for node in 0 1; do
    wait_for_lines $((key_count * (3 + node) / 6))
    kill -KILL "$(cat "$cluster/nodes/$node/node.pid")"
    until "$DILMUN" cluster start-node --dir "$cluster" "$node" >/dev/null 2>&1; do sleep 0.05; done
  done
fi
wait $!
duration_ms=$(($(get_time_ms) - start_ms)) cpu_ms=$(($(get_node_cpu_ms) - start_cpu_ms))

start_ms=$(get_time_ms)
cmp <(jq -c 'del(.epoch)' "$output") <("$DILMUN" key import --file "$input" --json | jq -c 'del(.epoch)')
repetition_ms=$(($(get_time_ms) - start_ms))
(($(wc -l <"$output") == key_count && $("$DILMUN" key list | wc -l) == key_count))
for key_id in $(shuf -n 30 "$output" | jq -r .key_id); do "$DILMUN" sign "$key_id" --message-hex "$(printf '%064d' 1)" >/dev/null; done

# A killed node's CPU time is lost.
[[ $mode != kills ]] || cpu_ms=null
jq -nc "{imported_keys_per_s: ($key_count * 1000 / $duration_ms | floor), repeated_keys_per_s: ($key_count * 1000 / $repetition_ms | floor),
  node_cpu_ms_per_key: ($cpu_ms | if . then . / $key_count else null end)}"
