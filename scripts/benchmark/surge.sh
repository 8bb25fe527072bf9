#!/usr/bin/env bash
# Offers a new group 10 times its capacity of one kind of request. Meanwhile another credential disables keys, and a third is revoked.
# Usage: surge.sh signup|batch|change|lookup|list sdk|agent
# Each code has its count, median and p99 in ms. SERVER_CPUS and CLIENT_CPUS are lists for taskset. SURGE names a built surge program.
source "$(dirname "$0")/common.sh"
server_cpus=${SERVER_CPUS:-0,1} client_cpus=${CLIENT_CPUS:-2-7} surge=${SURGE:-$work_directory/surge} surge_flags=()
[[ -n ${SURGE:-} ]] || build_program surge "$surge"

# measure_command prints the duration of a dilmun command in ms, or "failed".
measure_command() {
  local start_ms
  start_ms=$(get_time_ms)
  if taskset -c "$client_cpus" "$DILMUN" "$@" &>/dev/null; then echo $(($(get_time_ms) - start_ms)); else echo '"failed"'; fi
}

taskset -c "$server_cpus" "$DILMUN" cluster up --dir "$cluster" --spare-shards 2 --refresh-interval "${REFRESH_INTERVAL:-10s}" >/dev/null
key_id=$("$DILMUN" key create --json --scheme ed25519 | jq -r .key_id)
"$DILMUN" credential add other --role operate,read --out "$work_directory/other" >/dev/null
"$DILMUN" credential add revoked --role read --out "$work_directory/revoked" >/dev/null
if [[ $2 == agent ]]; then
  surge_flags=(-agent "$work_directory/agent/socket")
  taskset -c "$client_cpus" "$DILMUN" agent --socket "${surge_flags[1]}" &>/dev/null &
  agent_pid=$!
  trap 'kill $agent_pid; remove_cluster' EXIT
fi
taskset -c "$client_cpus" "$surge" "${surge_flags[@]}" "$1" 2>&1 >"$work_directory/result.json" | while read -r line; do
  [[ $line == surge ]] || { echo "$line" >&2; continue; }
  for _ in 1 2 3; do sleep 1.2; measure_command key disable --profile "$work_directory/other/profile.json" "$key_id"; done >"$work_directory/disable_ms"
  measure_command credential revoke revoked >"$work_directory/revoke_ms"
  get_metric 0 dilmun_oldest_share_age_seconds >"$work_directory/share_age_s"
done
sleep 2 # Node 0 may lag, and its metrics are a periodic snapshot.
jq -c --slurpfile disable_ms "$work_directory/disable_ms" --slurpfile revoke_ms "$work_directory/revoke_ms" --slurpfile share_age_s "$work_directory/share_age_s" \
  --argjson key_count "$(get_metric 0 dilmun_keys)" \
  '. + {$disable_ms, revoke_ms: $revoke_ms[0], share_age_s: $share_age_s[0], unclaimed_count: ($key_count - 1 - .created_count)} | del(.created_count)' "$work_directory/result.json"
