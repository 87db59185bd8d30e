#!/usr/bin/env bash
# The quickest broad audit: every episode of spot.py, three fresh seeds of orders.py, and an upgrade, side by side.
#
#   audit/quick.sh PROGRAM FOLDER [EARLIER_PROGRAM]
set -uo pipefail
(($# >= 2)) && [[ -x $1 && ! -e $2 ]] || { echo "usage: $0 PROGRAM NEW_FOLDER [EARLIER_PROGRAM]" >&2; exit 2; }
audit=$(dirname "$0") program=$(realpath "$1") folder=$(realpath -m "$2") seed=$((40000 + RANDOM))
mkdir -p "$folder"

part() { TMPDIR=$folder "${@:2}" > "$folder/$1.txt" 2>&1 || echo "BROKEN: see $folder/$1.txt" >> "$folder/$1.txt"; }

for k in 1 2 3 4 5; do
    part "spot-$k" python3 -B "$audit/spot.py" "$program" "$seed" "$folder/spot-$k" --part "$k/5" &
done
for faults in store storm disks; do
    seed=$((seed + 1))
    part "$faults" python3 -B "$audit/orders.py" "$program" "$seed" --faults "$faults" --seconds 40 --keep "$folder/$faults" &
done
if (($# > 2)); then
    part upgrade python3 -B "$audit/upgrade.py" "$(realpath "$3")" "$program" "$folder/upgrade"
fi
wait

grep -h 'HOLDS\|BROKEN' "$folder"/*.txt
echo "The audit took $SECONDS s, with seed $((seed - 3)) for spot.py. $(cat "$folder"/*.txt | grep -c 'held  ') checks held."
! grep -q BROKEN "$folder"/*.txt
