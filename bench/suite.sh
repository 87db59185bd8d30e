#!/usr/bin/env bash
# tide's figures on one machine, in about an hour on 32 cores.
#
#   bench/suite.sh                  all of it, then the summary
#   bench/suite.sh prepare 1 2      some parts; each takes under ten minutes
#   SMALL=1 bench/suite.sh          the same commands at a toy size and one at a time, on any 4 cores: a check of the scripts
#
# To fit the hour, a part runs up to three benchmarks at once, on cores of their own and with like beside like.
# Run a line's command alone to time it on an idle machine. BASELINE names a build of the baseline commit.
set -euo pipefail
cd "$(dirname "$0")"
mkdir -p ../target/bench
records=${RECORDS:-$PWD/../target/bench/records${SMALL:+-small}.jsonl}
started=()

start() { "$@" & started+=($!); }

on() {
    local cores=$1 command=("./$2" "${@:3}" --records "$records")
    if [[ -z ${SMALL:-} ]]; then
        start taskset --cpu-list "$cores" "${command[@]}"
    elif [[ $2 == run.py ]]; then
        "${command[@]}" --hosts 2 --steps 3 --repeats 1 --set tokens_per_step=16384 --set eval.tokens=4096
    else
        "${command[@]}" --hosts 2 --steps 5
    fi
}

finish() {
    local process status=0
    for process in "${started[@]}"; do wait "$process" || status=1; done
    started=()
    return $status
}

prepare() {
    local need
    for need in 'peers_python()' 'trimtab_without_saving()' 'reference_data(trimtab())'; do
        start python3 -c "from workspace import *; $need"
    done
    finish
    ./run.py --prepare-only --against peers no-save
}

# Half a round of tide-16 and of tide-8.
tide() {
    on 0-15 run.py --hosts 16 --steps 60 --against peers --only "$@"
    on 16-23 run.py --hosts 8 --steps 60 --against peers --only "$@"
}

large() { on 24-31 run.py --large --steps 4 --against peers --only "$@"; }

part() {
    case $1 in
        prepare) prepare ;;
        1) tide trimtab ceiling pytorch-forced; large trimtab ceiling ;;
        2) tide deepspeed; large deepspeed ;;
        3) tide trimtab ceiling pytorch-forced
           on 24-31 run.py --steps 14 --repeats 4 --against threads ${BASELINE:+--against-program "$BASELINE"} ;;
        4) tide deepspeed; large pytorch-forced ;;
        5) tide trimtab ceiling pytorch-forced ;;
        6) tide deepspeed ;;
        7) on 0-15 run.py --steps 14 --repeats 16 --against no-save --side-by-side
           on 16-31 time_to_loss.py --side-by-side ;;
        8) on 0-31 run.py --hosts 128 --steps 4 --against ceiling ${BASELINE:+--against-program "$BASELINE"} ;;
        9) on 0-31 run.py --hosts 128 --steps 4 --against peers --only deepspeed pytorch-forced ;;
        report) ./report.py "$records" ;;
        *) echo "usage: bench/suite.sh [prepare] [1] ... [9] [report]" >&2; exit 2 ;;
    esac
    finish
}

(($#)) || set -- prepare {1..9} report
for name in "$@"; do part "$name"; done
