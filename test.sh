#!/usr/bin/env bash
# Runs every check and test, after installing what they need.
#
#   ./test.sh                all of it
#   ./test.sh lint rust      some of: lint, rust, faults, engines, python
#
# System packages come from apt, through sudo unless you are root. Python packages go into a virtual
# environment outside the checkout, which is kept for next time; TRIMTAB_VENV says where.
set -euo pipefail
cd "$(dirname "$0")"

venv=${TRIMTAB_VENV:-${XDG_CACHE_HOME:-$HOME/.cache}/trimtab/venv}

announce() { printf '\n=== %s (%d s in)\n' "$1" "$SECONDS"; }

# Takes PROGRAM:PACKAGE pairs, and installs the packages whose programs are missing.
need() {
    local pair missing=() as_root=()
    for pair in "$@"; do
        command -v "${pair%%:*}" >/dev/null || missing+=("${pair##*:}")
    done
    ((${#missing[@]})) || return 0
    command -v apt-get >/dev/null || { echo "please install: ${missing[*]}" >&2; exit 1; }
    ((EUID == 0)) || as_root=(sudo)
    announce "installing ${missing[*]}"
    "${as_root[@]}" apt-get update -qq
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${missing[@]}"
}

need_python() {
    if ! "$venv/bin/python" -m pip --version >/dev/null 2>&1; then
        need python3:python3
        python3 -c 'import ensurepip' 2>/dev/null || need python3-venv:python3-venv
        python3 -m venv "$venv"
    fi
    "$venv/bin/python" -m pip install --quiet --disable-pip-version-check -r python/requirements-test.txt
}

lint() {
    cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
    cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
    cargo fmt --all --check
    cargo clippy --locked --workspace --all-targets --features trimtab-python/extension -- -D warnings
}

rust() {
    need etcd:etcd-server curl:curl openssl:openssl ip:iproute2
    cargo test --locked --workspace --no-fail-fast
}

# One round of every fault against real processes. The simulator's share is among the Rust tests.
faults() {
    need etcd:etcd-server ip:iproute2 unshare:util-linux
    cargo build --locked --workspace
    local folder
    folder=$(mktemp -d)
    "${CARGO_TARGET_DIR:-target}/debug/trimtab-chaos" faults --dir "$folder/faults"
    rm -r "$folder"
}

engines() {
    need slurmctld:slurmctld slurmd:slurmd srun:slurm-client munged:munge
    need_python
    cargo test --locked --workspace --test end_to_end -- --ignored engines
}

python() {
    need chromium:chromium promtool:prometheus
    need_python
    # Installed as users install it, but in the profile that the other tests have built already.
    SETUPTOOLS_RUST_CARGO_PROFILE=dev "$venv/bin/python" -m pip install --quiet --no-deps --force-reinstall .
    "$venv/bin/python" -m mypy
    # The models are tiny, and on a busy machine torch's threads spend minutes waiting for each other.
    OMP_NUM_THREADS=1 "$venv/bin/python" -m pytest python/tests
    TRIMTAB=$venv/bin/trimtab fuzz/api.sh --max-examples 10
}

export PATH=$venv/bin:$PATH:/usr/sbin
(($#)) || set -- lint rust faults engines python
for part in "$@"; do
    case $part in
        lint | rust | faults | engines | python) announce "$part"; "$part" ;;
        *) echo "usage: ./test.sh [lint] [rust] [faults] [engines] [python]" >&2; exit 2 ;;
    esac
done
announce "all passed"
