#!/usr/bin/env bash
# Prints the scenarios of overload.sh for each kind of client.
#
# Usage: overload-cells.sh faults|surges [PATTERN] | overload.sh
# shellcheck disable=SC2016 # overload.sh expands $capacity and $socket.
set -euo pipefail
# 120 is 60 per CPU of the group.
[[ $1 == faults ]] && many=120 || many=400
grep -E -e "${2:-.}" <<END |
go 12000 --scheme ed25519
go 12000 --scheme ed25519 --clients $many
go 2500 --scheme ecdsa-secp256k1
go 2500 --scheme ecdsa-secp256k1 --clients $many
go 3000 --scheme ed25519 --interface member
go 12000 --scheme ed25519 --interface grpc --agent \$socket --clients 8
go 12000 --scheme ed25519 --interface http1 --agent \$socket
go 2500 --scheme ecdsa-secp256k1 --interface grpc --agent \$socket
go 3000 --scheme ed25519 --interface grpc --naive-attempts 1
go 3000 --scheme ed25519 --interface json --naive-attempts 1 --clients 120
go 3000 --scheme ed25519 --interface http1
typescript 2500 --scheme ecdsa-secp256k1
typescript 12000 --scheme ed25519
typescript 12000 --scheme ed25519 --clients 120 --threads 2
END
  while read -r generator rate flags; do
    printf '%s\n' "generator $generator" "capacity $rate $flags"
    if [[ $1 == faults ]]; then
      printf 'fault $capacity %s 3 %s\n' "pause 0,1,2,3" "$flags" "isolate 0,1,2,3" "$flags" "kill 0,1,2,3" "$flags" "kill 0,1,2,3,4,5,6" "$flags"
    else
      echo "surge \$capacity $flags"
    fi
  done
