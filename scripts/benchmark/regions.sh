#!/usr/bin/env bash
# Measures the latency of light, busy and bursty Go SDK clients against a running fleet. It needs jq.
# Run it in the clients' region, and again while another region is cut off.
#
# Usage: regions.sh PROFILE [ROW...]
#   The profile holds the fleet's addresses. DILMUN names the binary, and DURATION_S the length of each row.
#   busy     1 client with 250 requests/s per group       5/s, 1/s  20 and 100 clients with that rate each
#   1/min    480 clients, for 4 times the duration        burst     100 concurrent requests for one key, every 2 s
#   member   as 5/s, with a member as coordinator over JSON
set -euo pipefail

export DILMUN_PROFILE=${1:?expected the profile of a fleet}
shift
(($# > 0)) || set -- busy 5/s 1/s burst member
readonly dilmun=${DILMUN:-dilmun} duration_s=${DURATION_S:-15}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
node_count=$("$dilmun" status --json | jq '.nodes | length' || true)
readonly group_count=$((node_count / 7))

run_bench() { "$dilmun" bench --json --key-file "$work_directory/keys.jsonl" --keys 200 --mix bip340=7,ecdsa-secp256k1=3 "$@"; }

print_row() {
  jq -r --arg row "$1" '.invalid_count as $invalid | .refused_count as $refused | .schemes | to_entries[] |
    "\($row) \(.key): p50 \(.value.p50_ms) ms, p99 \(.value.p99_ms) ms, max \(.value.max_ms) ms; in this row \($refused) refused, \($invalid) invalid"'
}

# measure_rate takes the row, the clients, their total rate per group and the duration. Further arguments go to dilmun bench.
measure_rate() {
  run_bench --clients "$2" --rate $(($3 * group_count)) --warmup 3s --duration "$4s" "${@:5}" | print_row "$1"
}

# The first 3 requests connect the client, after the signers have forgotten the demand of the previous row.
measure_burst() {
  sleep 2
  jq -nc --arg scheme "$1" --argjson node_count "$node_count" --argjson burst_count $((duration_s / 2)) '
    {at_us: 0, op: "header", node_count: $node_count, key_counts: {($scheme): 1}},
    (((range(3) * 500000), ((range($burst_count * 100) / 100 | floor) + 1) * 2000000) | {at_us: ., op: "sign", scheme: $scheme, key_index: 0, message_bytes: 32})' >"$work_directory/trace.jsonl"
  "$dilmun" bench --trace "$work_directory/trace.jsonl" --history "$work_directory/history.jsonl" >/dev/null
  jq -rs --arg scheme "$1" 'map(select(.op == "sign" and .at_us >= 2000000)) |
    "burst \($scheme): each took \(group_by(.at_us) | map(map(.done_us - .at_us) | max / 1000 | round) | join(", ")) ms; \(map(select(.error)) | length) refused"' "$work_directory/history.jsonl"
}

run_bench --rate 0 --duration 1s >/dev/null
for row in "$@"; do
  case $row in
  busy) measure_rate "$row" 1 250 "$duration_s" ;;
  5/s) measure_rate "$row" 20 100 "$duration_s" ;;
  1/s) measure_rate "$row" 100 100 "$duration_s" ;;
  1/min) measure_rate "$row" 480 8 $((4 * duration_s)) ;;
  member) measure_rate "$row" 20 100 "$duration_s" --interface json ;;
  burst) measure_burst bip340 && measure_burst ecdsa-secp256k1 ;;
  *) echo "the row is '$row', expected busy, 5/s, 1/s, 1/min, burst or member" >&2 && exit 2 ;;
  esac
done
