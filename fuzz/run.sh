#!/usr/bin/env bash
# Fuzzes frames, job files and saved files, side by side, for SECONDS each (default 60). Fails on a crash,
# an input that takes over 20 s, or over 1 GiB of memory. Needs `cargo install cargo-fuzz`; stable Rust will do.
set -euo pipefail
cd "$(dirname "$0")"
cargo fuzz build --sanitizer none --debug-assertions --codegen-units 16 --features libfuzzer --target-dir target

fuzz() {
  mkdir -p "corpus/$1" "artifacts/$1"
  target/*/release/"$1" "corpus/$1" "${@:2}" -artifact_prefix="artifacts/$1/" \
    -max_total_time="$seconds" -timeout=20 -rss_limit_mb=1024 -print_final_stats=1 >"artifacts/$1.log" 2>&1 ||
    { tail -n 30 "artifacts/$1.log"; return 1; }
  echo "$1: $(grep '^Done' "artifacts/$1.log")"
}
seconds=${1:-60}
fuzz frames & pids=($!)
fuzz saved_files & pids+=($!)
fuzz job_file seeds/job_file -dict=job_file.dict & pids+=($!)
status=0
for pid in "${pids[@]}"; do wait "$pid" || status=1; done
exit $status
