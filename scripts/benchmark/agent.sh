#!/usr/bin/env bash
# Prints [p50, p99] in ms of the Go SDK, and of TypeScript and Python through the agent, on one group at RATE signatures
# per second for DURATION_S seconds each. Each argument is SCHEME:MESSAGE_BYTES. Run `npm run build` in sdk/typescript first.
source "$(dirname "$0")/common.sh"
rate=${RATE:-200} duration_s=${DURATION_S:-10} socket=$work_directory/agent/socket
(($#)) || set -- ed25519:200 ed25519:65536 bip340:32 ecdsa-secp256k1:32

start_cluster
for scheme in ed25519 bip340 ecdsa-secp256k1; do "$DILMUN" key create --json --scheme $scheme --count 100; done >"$keys"
"$DILMUN" agent --socket "$socket" >/dev/null &
agent_pid=$!
trap 'kill $agent_pid; remove_cluster' EXIT

for workload in "$@"; do
  scheme=${workload%:*} size=${workload#*:}
  flags=(--key-file "$keys" --scheme "$scheme" --message-bytes "$size" --rate "$rate" --duration "${duration_s}s" --warmup 2s)
  filter=".schemes[\"$scheme\"] | [.p50_ms, .p99_ms] | map(. * 100 | round / 100)"
  echo "$workload" \
    "go $("$DILMUN" bench --json --distribution uniform "${flags[@]}" | jq -c "$filter")" \
    "typescript $(node "$(dirname "$0")/../../sdk/typescript/build/benchmark/load.js" --agent "$socket" "${flags[@]}" | jq -c "$filter")" \
    "python $(python3 "$(dirname "$0")/agent_load.py" "$socket" "$keys" "$scheme" "$size" "$rate" "$duration_s")"
done
