#!/usr/bin/env bash
# Prints [p50, p99] in ms of the Go SDK, and of TypeScript with its private agent and Python through an agent, on one group. The three send at once,
# so that they meet the same load and noise: RATE signatures per second each, for DURATION_S seconds.
# Each argument is SCHEME:MESSAGE_BYTES. Run `npm run build` in sdk/typescript first.
source "$(dirname "$0")/common.sh"
rate=${RATE:-100} duration_s=${DURATION_S:-30} socket=$work_directory/agent/socket
(($#)) || set -- ed25519:200 ed25519:65536 bip340:32 ecdsa-secp256k1:32

start_cluster
for scheme in ed25519 bip340 ecdsa-secp256k1; do "$DILMUN" key create --json --scheme $scheme --count 100; done >"$keys"
"$DILMUN" agent --socket "$socket" >/dev/null &
agent_pid=$!
trap 'kill $agent_pid; remove_cluster' EXIT

for workload in "$@"; do
  scheme=${workload%:*} size=${workload#*:} start_at=$((EPOCHSECONDS + 8))
  flags=(--key-file "$keys" --scheme "$scheme" --message-bytes "$size" --rate "$rate" --duration "${duration_s}s" --warmup 2s --start-at "$start_at")
  filter=".schemes[\"$scheme\"] | [.p50_ms, .p99_ms] | map(. * 100 | round / 100)"
  "$DILMUN" bench --json --distribution uniform "${flags[@]}" >"$work_directory/go" &
  go_pid=$!
  node "$(dirname "$0")/../../sdk/typescript/build/benchmark/load.js" --compile-count 5000 "${flags[@]}" >"$work_directory/typescript" &
  typescript_pid=$!
  python_result=$(python3 "$(dirname "$0")/agent_load.py" "$socket" "$keys" "$scheme" "$size" "$rate" "$duration_s" "$start_at")
  wait $go_pid
  wait $typescript_pid
  echo "$workload go $(jq -c "$filter" "$work_directory/go") typescript $(jq -c "$filter" "$work_directory/typescript") python $python_result"
done
