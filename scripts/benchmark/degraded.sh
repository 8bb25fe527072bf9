#!/usr/bin/env bash
# Measures one group whose live members have 2 cores each, without AVX-512. By default exactly 4 are live, and they start with no reserve.
# It prints one line of JSON per phase. It needs ip, unshare and 10 cores: the last 2 are the generator's, and the members share the rest.
#
# Usage: degraded.sh PHASE[:RATE]...
#   saturate:2600  ECDSA alone. Above the capacity, signed_per_s is the saturated rate, if no reserve shrinks: made_per_used, a ratio of VOLEs, is then 1 or more
#   mix:500        half ECDSA and half Ed25519
#   busy:500       the same, and 600 ECDSA signatures/s on one key
#   schnorr:500    Ed25519 and BIP-340
#   profile:2600   saturate, while perf records the members into the file PROFILE_PATH. For the kernel's samples, run it as root:
#                  IS_ISOLATED=1 unshare --net --mount --pid --fork --kill-child --mount-proc degraded.sh profile
#   idle:SECONDS   no load
#
# Variables, with their defaults below and in pinned.sh:
#   DILMUN, BENCH  the binaries of the nodes and of the generator
#   MEMBER_COUNT   the live members, from 4 to 7
#   SLOW_MEMBER    1 gives the last member one core
#   NODE_GODEBUG   the members' GODEBUG; empty for AVX-512
#   BENCH_FLAGS    further flags of `dilmun bench`
[[ -n ${IS_ISOLATED:-} ]] || IS_ISOLATED=1 exec unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/pinned.sh"
: "${WARMUP_S:=3}" "${DURATION_S:=8}" "${CLIENT_COUNT:=20}" "${BENCH_FLAGS:=}"

readonly half_ecdsa=ed25519=1,ecdsa-secp256k1=1

# sample_members prints the counters whose differences describe a phase. Steal and idle time are those of the members' cores.
sample_members() {
  local ticks voles
  ticks=$(awk -v cores=" ${cores[*]:0:node_core_count} " '$1 ~ /^cpu[0-9]/ && index(cores, " " substr($1, 4) " ") {
    idle += $5; steal += $9; for (i = 2; i <= 9; i++) total += $i } END { print "idle:", idle, ", steal:", steal, ", total:", total }' /proc/stat)
  voles=$(for node in "${members[@]}"; do curl -fsS "$(get_admin_url "$node")/metrics"; done |
    awk '/^dilmun_signing_ecdsa_voles_made_total/ { made += $2 } /^dilmun_signing_ecdsa_voles_total/ { used += $2 } END { printf "made: %.0f, used: %.0f", made, used }')
  jq -nc "{$ticks, $voles, bytes: $(get_loopback_bytes)}"
}

# measure_load takes the phase's name and its rate. Further arguments go to dilmun bench.
measure_load() {
  local start_at=$((EPOCHSECONDS + 3 + WARMUP_S + CLIENT_COUNT / 200)) generator_pid first last
  # shellcheck disable=SC2086
  GOGC=off GOMEMLIMIT=2GiB taskset -c "$client_cores" "$BENCH" bench --json --key-file "$keys" --clients "$CLIENT_COUNT" --seed "$RANDOM" \
    --rate "$2" --start-at "$start_at" --warmup "${WARMUP_S}s" --duration "${DURATION_S}s" $BENCH_FLAGS "${@:3}" >"$work_directory/summary.json" &
  generator_pid=$!
  sleep "$(awk "BEGIN { print $start_at - $EPOCHREALTIME }")"
  first=$(sample_members)
  if [[ $1 == profile ]]; then
    perf record -q -e cpu-clock -F 2000 -g -o "$PROFILE_PATH" -p "$(get_member_pids | paste -sd,)" -- sleep $((DURATION_S - 1)) >&2
  fi
  sleep "$(awk "BEGIN { delay = $start_at + $DURATION_S - $EPOCHREALTIME; print (delay > 0 ? delay : 0) }")"
  last=$(sample_members)
  wait "$generator_pid"
  jq -c --arg phase "$1:$2" --argjson first "$first" --argjson last "$last" --argjson resident_mb "$(get_max_resident_mb)" '
    def round_to_hundredths: if . > 1e9 then "inf" else . * 100 | round / 100 end;
    def get_percent(name): ($last[name] - $first[name]) * 100 / ($last.total - $first.total) | round;
    {phase: $phase, signed_per_s: (.sign_count / .duration_s | round), cpu_ms: (.cpu_ms_per_signature // 0 | round_to_hundredths),
     invalid: .invalid_count, refused: .refused_count,
     p50_p99_p999_ms: (.schemes + .classes | map_values([.p50_ms, .p99_ms, .p999_ms] | map(round_to_hundredths))),
     kb: (($last.bytes - $first.bytes) / ([.sign_count, 1] | max) / 1000 | round),
     made_per_used: (($last.made - $first.made) / ([$last.used - $first.used, 1] | max) | round_to_hundredths),
     idle_percent: get_percent("idle"), steal_percent: get_percent("steal"), resident_mb: $resident_mb}' "$work_directory/summary.json"
}

start_pinned_group
for phase in "$@"; do
  IFS=: read -r name rate <<<"$phase"
  case $name in
  saturate | profile) measure_load "$name" "${rate:-2600}" --scheme ecdsa-secp256k1 ;;
  mix) measure_load mix "${rate:-500}" --mix "$half_ecdsa" ;;
  busy) measure_load busy "${rate:-500}" --mix "$half_ecdsa" --hot-key-scheme ecdsa-secp256k1 --hot-key-rate 600 ;;
  schnorr) measure_load schnorr "${rate:-500}" --mix "$schnorr_mix" ;;
  idle) sleep "$rate" ;;
  *) echo "the phase is '$phase', expected one of those in the header of $0" >&2 && exit 2 ;;
  esac
done
