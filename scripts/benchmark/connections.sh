#!/usr/bin/env bash
# Measures the members' whole CPU time per direct connection, for 1,000 clients and members of 2 cores without AVX-512.
# It prints one line of JSON per phase. It needs ip, unshare and 10 cores: the last 2 are the clients', and the members share the rest.
#
# Usage: connections.sh PHASE...
#   paced    250 new clients per second on one member, each connected for 1 s
#   queued   the same as fast as the member accepts them, 64 at once
#   burst    all at once, as after the member's restart
#   distant  100 new clients per second on all members at a round trip of 14 ms, each connected for 4 s, so that it gets its spare ECDSA tickets
#   signing  250 per second on all members, and each client signs once with each Schnorr scheme
#   profile  paced, while the member's CPU profile goes to the file PROFILE_PATH
#
# Variables:
#   DILMUN        the binary of the nodes
#   SDK_COMMIT    the commit of the clients' code; by default the checkout
#   PROBE         a binary of ./connectioncost, in place of SDK_COMMIT
#   MEMBER_COUNT  the live members, from 4 to 7
#   NODE_GODEBUG  the members' GODEBUG; empty for AVX-512
[[ -n ${IS_ISOLATED:-} ]] || IS_ISOLATED=1 exec unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
: "${MEMBER_COUNT:=7}"
source "$(dirname "$0")/pinned.sh"

if [[ -z ${PROBE:-} ]]; then
  PROBE=$work_directory/connectioncost
  build_program connectioncost "$PROBE" "${SDK_COMMIT:-}"
fi

# measure_connections takes the phase's name and the number of members that get connections. Further arguments go to the probe.
measure_connections() {
  # shellcheck disable=SC2046
  GOGC=off GOMEMLIMIT=2GiB taskset -c "$client_cores" "$PROBE" "${@:3}" $(get_member_pids | head -n "$2") | jq -c --arg phase "$1" '{phase: $phase} + .'
}

start_pinned_group
"$BENCH" bench --key-file "$work_directory/schnorr.jsonl" --keys 2 --mix "$schnorr_mix" --rate 0 --duration 1ms &>/dev/null
schnorr_key_ids=$(jq -rs 'map(.key_id) | join(",")' "$work_directory/schnorr.jsonl")
for phase in "$@"; do
  case $phase in
  paced) measure_connections paced 1 ;;
  queued) measure_connections queued 1 -rate 1e9 -concurrency 64 ;;
  burst) measure_connections burst 1 -rate 1e9 ;;
  distant) measure_connections distant "$MEMBER_COUNT" -rate 100 -round-trip 14ms -hold 4s ;;
  signing) measure_connections signing "$MEMBER_COUNT" -sign "$schnorr_key_ids" ;;
  profile)
    curl -fsS -o "$PROFILE_PATH" "$(get_admin_url 0)/debug/pprof/profile?seconds=8" &
    measure_connections profile 1 $PROFILE_FLAGS
    wait
    ;;
  *) echo "the phase is '$phase', expected one of those in the header of $0" >&2 && exit 2 ;;
  esac
done
