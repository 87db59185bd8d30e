#!/usr/bin/env bash
# One whole audit on this machine: records a workload under its timetable of faults, runs the same jobs on one host,
# checks the record against every promise, and shows that the checker catches planted lies.
#
#   audit/run.sh WORKLOAD FOLDER [PROGRAM]
set -euo pipefail
(($# == 2 || $# == 3)) || { echo "usage: $0 short|second|third|fourth|fifth|sixth|seventh|large FOLDER [PROGRAM]" >&2; exit 2; }
export AUDIT_WORKLOAD=$1 PYTHONDONTWRITEBYTECODE=1
audit=$(dirname "$0") folder=$(realpath -m "$2")

python3 "$audit/local.py" "$folder" --program "${3:-target/release/trimtab}"
[[ $1 != sixth && $1 != seventh ]] || python3 "$audit/rebuild.py" "$folder"
python3 "$audit/oracle.py" "$folder/pool" "$folder/one-host" "$folder/record"
status=0
python3 "$audit/check.py" "$folder/record" "$folder/one-host" || status=$?
python3 "$audit/selftest.py" "$folder/record" "$folder/one-host"
exit $status
