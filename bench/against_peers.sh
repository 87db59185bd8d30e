#!/usr/bin/env bash
# Three rounds of trimtab and of each peer in turn, each peer with the best settings that we found for it.
#
#   bench/against_peers.sh tide|reef|ocean [ARGUMENTS OF run.py]
#
# tide and reef take 8 cores. ocean has two layers here, and takes 32 cores and 128 GB with BENCH_SCRATCH=/dev/shm.
set -euo pipefail

# Without these instructions, PyTorch's bfloat16 is far slower than its float32.
if grep -q avx512_bf16 /proc/cpuinfo; then
    common="--skip-heldout --bf16" ddp_weights=--bf16-weights
else
    common="--skip-heldout" ddp_weights=
fi

case ${1:-} in
    tide) shape=(--hosts 8 --steps 20)
        compiled="--micro 8192" eager=$compiled deepspeed=$compiled ddp="--micro 4096" ;;
    reef) shape=(--hosts 1 --threads 8 --steps 3)
        compiled="--micro 2048" eager="--micro 1024" deepspeed=$eager ddp=$eager ;;
    ocean) shape=(--hosts 4 --threads 8 --steps 3 --set model.layers=2)
        compiled="--threads 2 --micro 4096" eager=$compiled deepspeed=$compiled ddp="--threads 8 --micro 8192" ;;
    *) echo "usage: $0 tide|reef|ocean [ARGUMENTS OF run.py]" >&2; exit 2 ;;
esac

exec "$(dirname "$0")/run.py" --job "$1" "${shape[@]}" --set eval.tokens=6144 --repeats 3 \
    --peer "compiled=torch_ep.py --compile --force-balance $common $compiled" \
    --peer "eager=torch_ep.py --force-balance $common $eager" \
    --peer "deepspeed=deepspeed_moe.py $common $deepspeed" \
    --peer "ddp=olmoe_ddp.py $common $ddp_weights $ddp" "${@:2}"
