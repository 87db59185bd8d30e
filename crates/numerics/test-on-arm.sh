#!/usr/bin/env bash
# Runs the tests of the arithmetic for 64-bit Arm under QEMU. The golden digests are those that x86-64 gives.
# Arguments replace those of `cargo test`.
#
# It needs Debian's gcc-aarch64-linux-gnu, libc6-dev-arm64-cross and qemu-user, and Rust's target aarch64-unknown-linux-gnu.
set -euo pipefail
cd "$(dirname "$0")/../.."

export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -cpu neoverse-n1 -L /usr/aarch64-linux-gnu"
run() { cargo test --locked --target aarch64-unknown-linux-gnu "$@"; }

if (($#)); then
    run "$@"
else
    run -p trimtab-numerics --lib
    run -p trimtab-train --features tokio/test-util --lib golden
fi
