#!/usr/bin/env bash
# Times `audit query` on the generated logs of 7 nodes. Each signature has 4 lines, and each tenth event is a creation with 7.
#
# Usage: scripts/benchmark/audit-query.sh [LINE_COUNT]
# 10 million lines take 3.5 GB in TMPDIR. It needs GNU time.
source "$(dirname "$0")/common.sh"
trap 'rm -rf "$work_directory"' EXIT
readonly event_count=$((${1:-10000000} * 10 / 43))

for node in {0..6}; do
  mkdir "$work_directory/$node"
  awk -v node="$node" -v count="$event_count" 'BEGIN {
    for (event = 1; event <= count; event++) {
      ms = event + node
      header = sprintf("{\"v\":2,\"time\":\"2027-03-01T%02d:%02d:%02d.%03d456789Z\"", ms / 3600000, ms / 60000 % 60, ms / 1000 % 60, ms % 1000)
      request = sprintf("\"credential\":\"backend\",\"request_id\":\"%026d\",\"key_id\":\"key_%052d\"", event, event % 100000)
      if (event % 10 == 0)
        printf "%s,\"event\":\"create_keys\",\"node\":%d,\"sequence\":%d,\"log_index\":%d,%s,\"state\":\"enabled\"}\n", header, node, ++changes, event, request
      else if ((event + node) % 7 < 4)
        printf "%s,\"event\":\"sign\",\"node\":%d,\"sequence\":%d,%s,\"message_sha256\":\"%064d\",\"epoch\":1,\"coordinator\":-1,\"outcome\":\"signed\"}\n", header, node, ++signs, request, event
    }
  }' >"$work_directory/$node/audit.jsonl" &
done
wait
(($(command time -f '{"wall_s": %e, "cpu_s": %U, "max_resident_kb": %M}' "$DILMUN" audit query "$work_directory" | wc -l) == event_count))
