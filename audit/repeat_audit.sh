#!/usr/bin/env bash
# Repeats the newest audit on a build: the workloads `sixth` and `seventh`, the power cuts, and the scenarios that were written with them.
# Each part has its own namespaces and session, so nothing outlives it. Scenarios keep their disks in memory.
#
#   audit/repeat_audit.sh PROGRAM FOLDER
set -uo pipefail
(($# == 2)) && [[ -x $1 && ! -e $2 ]] || { echo "usage: $0 PROGRAM NEW_FOLDER" >&2; exit 2; }
export AUDIT_WORKLOAD=sixth PYTHONDONTWRITEBYTECODE=1
audit=$(realpath "$(dirname "$0")") program=$(realpath "$1") folder=$(realpath -m "$2")
python3 -c "import torch, pyarrow, tensorboard, trimtab" && hash etcd etcdctl ip tc iptables bindfs bwrap cc mkfs.ext4 || exit 2
mkdir -p "$folder/scratch"
python3 "$audit/prepare.py" "$folder/pool" --program "$program" --controls 127.0.0.{1,2,3} --hosts 127.0.0.1 || exit 2

# part NAME COMMAND...: its verdicts go to NAME.txt, all else to NAME.log, and the logs of failed scenarios to the folder.
part() {
    local inside='ip link set lo up && mount -t tmpfs scratch "$TMPDIR" && "$@"; status=$?
        find "$TMPDIR" -maxdepth 1 -name "*-logs-*" -exec cp -r {} "$TMPDIR/.." \;; exit $status'
    TMPDIR=$folder/scratch setsid --wait unshare --net --pid --mount-proc --kill-child bash -c "$inside" part "${@:2}" \
        > "$folder/$1.txt" 2> "$folder/$1.log" || echo "$1 BROKEN: see above, and $1.log" >> "$folder/$1.txt"
}
scenarios=(python3 "$audit/run_scenarios.py" "$folder/pool")

part sixth "$audit/run.sh" sixth "$folder/sixth" "$program" &&
    part seventh "$audit/run.sh" seventh "$folder/seventh" "$program" &
part scenarios "${scenarios[@]}" --parallel 3 --only '^(long_history|sick_hosts|model_checks|newest_step|saves|full_disks|groups|answers|references)\.|catches_up'
part power-cuts python3 "$audit/power_cuts.py" "$folder/power-cuts" --program "$program"
part idle-host python3 "$audit/idle_host.py" "$folder/idle-host" --program "$program"
wait
part hostile-user "${scenarios[@]}" --only '^hostile_user\.'

cat "$folder"/{sixth,seventh,power-cuts,idle-host,scenarios,hostile-user}.txt | tee "$folder/verdicts.txt"
echo "The audit took $SECONDS s, and $(grep -c BROKEN "$folder/verdicts.txt") lines say BROKEN."
! grep -q BROKEN "$folder/verdicts.txt"
