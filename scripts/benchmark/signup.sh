#!/usr/bin/env bash
# Creates wallets with passkey owners, one request each, and prints the rate, the latency and the nodes' CPU time per wallet.
# Usage: signup.sh [WALLET_COUNT [GROUP_COUNT [BENCH_FLAG...]]]
#   With --request-ids a wallet has both names. With --check-keys a full listing and a lookup of every label follow.
#   BENCH names the binary of the generator, which must have --labels.
source "$(dirname "$0")/common.sh"

start_cluster --nodes $((7 * ${2:-1}))
cpu_before_ms=$(get_node_cpu_ms)
"${BENCH:-$DILMUN}" bench --json --keys "${1:-100000}" --owner passkey --labels --mix ed25519=1,bip340=1,ecdsa-secp256k1=2 --rate 0 --duration 1ms "${@:3}" >"$work_directory/summary.json"
jq -c --argjson cpu_ms $(($(get_node_cpu_ms) - cpu_before_ms)) --argjson resident_mb "$(get_max_resident_mb)" '.classes.sign_up as $sign_up | {
  per_s: $sign_up.rate_per_s, p50_p99_max_ms: [$sign_up.p50_ms, $sign_up.p99_ms, $sign_up.max_ms], refusals,
  cpu_ms: (.cpu_ms_per_created_key // $cpu_ms / $sign_up.count), $resident_mb, key_check}' "$work_directory/summary.json"
