#!/usr/bin/env bash
# Runs every check and test, after installing what they need.
#
#   ./test.sh                all of it
#   ./test.sh quick          formatting, and the Rust tests but for the end-to-end ones
#   ./test.sh lint rust      some of: faults, audit, python, known, rust, launchers, lint
#
# It needs Rust, and Python 3.11 or later.
# System packages come from apt, through sudo unless you are root. Python packages go into a virtual
# environment outside the checkout, which is kept for next time; TRIMTAB_VENV says where.
# TRIMTAB_TEST_SEED gives the property tests, the fuzzing of the API and random tensors another seed than 1.
#
# Parts are built one at a time, because each build replaces target/debug/trimtab. They then run side by side,
# one for every two cores, and their output is shown at the end.
set -euo pipefail
cd "$(dirname "$0")"

# The slowest come first. Only the first four take a copy of the program, so they must be built before the rest.
all_parts=(faults audit python known rust launchers lint)
# PROGRAM:PACKAGE pairs.
declare -A needs=(
    [faults]="etcd:etcd-server etcdctl:etcd-client ip:iproute2 unshare:util-linux openssl:openssl python3:python3 iptables:iptables"
    [audit]="etcd:etcd-server etcdctl:etcd-client ip:iproute2 unshare:util-linux openssl:openssl python3:python3 update-ca-certificates:ca-certificates"
    [python]="python3:python3 chromium:chromium promtool:prometheus radosgw:radosgw ceph-mon:ceph-mon
        ceph-osd:ceph-osd etcd:etcd-server etcdctl:etcd-client bwrap:bubblewrap ip:iproute2 unshare:util-linux
        g++:g++ python3-config:python3-dev pgrep:procps"
    [known]="python3:python3 etcd:etcd-server etcdctl:etcd-client ip:iproute2 unshare:util-linux openssl:openssl
        bwrap:bubblewrap iptables:iptables strace:strace"
    [rust]="etcd:etcd-server etcdctl:etcd-client rsync:rsync curl:curl openssl:openssl ip:iproute2
        python3:python3 bwrap:bubblewrap unshare:util-linux"
    [launchers]="python3:python3 slurmctld:slurmctld slurmd:slurmd srun:slurm-client munged:munge"
    [lint]="python3:python3"
    [quick]="etcd:etcd-server etcdctl:etcd-client python3:python3 bwrap:bubblewrap"
)
venv=${TRIMTAB_VENV:-${XDG_CACHE_HOME:-$HOME/.cache}/trimtab/venv}
export PATH=$venv/bin:$PATH:/usr/sbin
export TRIMTAB_TEST_SEED=${TRIMTAB_TEST_SEED:-1}
export PROPTEST_RNG_SEED=$TRIMTAB_TEST_SEED

build_faults() {
    [[ ! -e $work/trimtab ]] || return 0
    cargo build --locked --workspace
    cp "${CARGO_TARGET_DIR:-target}"/debug/{trimtab,trimtab-chaos} "$work"
}

# One round of every fault against real processes. The simulator's share is among the Rust tests.
run_faults() { python3 audit/nemesis.py "$work/faults" --program "$work/trimtab"; }

# Four users and their jobs under a timetable of faults, checked by code that shares nothing with trimtab.
build_audit() { build_faults; }

# Then seven clients race orders under random faults. The store is one etcd, and is never lost.
run_audit() {
    audit/run.sh short "$work/audit" "$work/trimtab"
    TMPDIR=$work python3 audit/orders.py "$work/trimtab" 2040 --faults plain --store own --seconds 40 --patient --keep "$work/orders"
}

# Installed as users install it, but in the profile that the other tests build too.
build_python() {
    [[ ! -v has_package ]] || return 0
    has_package=1
    await_python_packages
    SETUPTOOLS_RUST_CARGO_PROFILE=dev python -m pip install --quiet --no-deps --force-reinstall .
}

run_python() {
    local status=0
    { python -m mypy && TRIMTAB_BIN=$venv/bin/trimtab fuzz/api.sh --max-examples 10 --seed "$TRIMTAB_TEST_SEED"; } \
        >"$work/beside.log" 2>&1 &
    # The models are tiny, and on a busy machine torch's threads spend minutes waiting for each other.
    # The tests of one file share a pool of several processes, so files run side by side, one for every three cores.
    # python/tests/conftest.py orders them, and divides the longest.
    OMP_NUM_THREADS=1 python -m pytest --numprocesses $(($(nproc) / 3)) --dist loadgroup --no-loadscope-reorder \
        --durations 5 python/tests || status=1
    wait $! || status=1
    cat "$work/beside.log"
    return $status
}

# The cases of the known issues, which are expected to fail.
build_known() { build_python; }
run_known() { python audit/run_known_issues.py "$venv/bin/trimtab"; }

build_rust() { cargo test --locked --workspace --no-run; }

# Prints a `--test` flag for each of these files, but for those whose names match the first argument.
# Targets are named, since leaving a package out would change the others' features and build them again.
test_flags() {
    local file
    for file in "${@:2}"; do
        file=$(basename "${file%/main.rs}" .rs)
        [[ $file =~ ^($1)$ ]] || printf -- '--test=%s\n' "$file"
    done | sort -u
}

# The simulated clusters keep no real time, so they take the processors that the other tests leave idle.
run_rust() {
    local simulated others status=0 test=(cargo test --locked --workspace --no-fail-fast)
    mapfile -t simulated < <(test_flags '' crates/chaos/tests/{*.rs,*/main.rs})
    mapfile -t others < <(test_flags '' crates/*/tests/{*.rs,*/main.rs} | grep -vxF "${simulated[@]/#/-e}")
    nice "${test[@]}" "${simulated[@]}" >"$work/simulated.log" 2>&1 &
    "${test[@]}" --lib --bins "${others[@]}" || status=1
    "${test[@]}" --doc || status=1
    wait $! || status=1
    cat "$work/simulated.log"
    return $status
}

build_quick() { build_rust; }

# Many tests mostly wait, so they run in three groups side by side.
run_quick() {
    local others
    mapfile -t others < <(test_flags 'end_to_end|simulator' crates/*/tests/{*.rs,*/main.rs})
    cargo fmt --all --check
    printf '%s\n' "--test simulator" "${others[*]}" "--lib --bins" |
        xargs --max-lines=1 --max-procs="$lanes" cargo test --locked --workspace --no-fail-fast --quiet
}

build_launchers() {
    await_python_packages
    build_rust
}

run_launchers() { cargo test --locked --workspace --test end_to_end -- --ignored launchers; }

build_lint() {
    await_python_packages
    cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
    cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
}

run_lint() {
    python -m ruff check
    python -m ruff format --check
    cargo fmt --all --check
    cargo clippy --locked --workspace --all-targets --features trimtab-python/extension,trimtab-fuzz/targets -- -D warnings
}

announce() { printf '\n=== %s (%d s in)\n' "$1" "$SECONDS"; }

# Takes PROGRAM:PACKAGE pairs, and installs the packages whose programs are missing.
need() {
    local pair missing=() as_root=()
    for pair in "$@"; do
        command -v "${pair%%:*}" >/dev/null || [[ " ${missing[*]} " == *" ${pair##*:} "* ]] || missing+=("${pair##*:}")
    done
    ((${#missing[@]})) || return 0
    command -v apt-get >/dev/null || { echo "please install: ${missing[*]}" >&2; exit 1; }
    ((EUID == 0)) || as_root=(sudo)
    announce "installing ${missing[*]}"
    "${as_root[@]}" apt-get update -qq
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${missing[@]}"
}

make_venv() {
    python3 -c 'import sys; sys.exit(sys.version_info < (3, 11))' || { echo "please put Python 3.11 or later on PATH" >&2; exit 1; }
    "$venv/bin/python" -m pip --version >/dev/null 2>&1 && return
    python3 -c 'import ensurepip' 2>/dev/null || need python3-venv:python3-venv
    python3 -m venv "$venv"
}

run_pip() {
    local install=(python -m pip install --quiet --disable-pip-version-check)
    "${install[@]}" -r python/requirements-test.txt
    "${install[@]}" --no-deps --ignore-requires-python -r python/requirements-test-trainers.txt
}

await_python_packages() { [[ ! -v running[pip] ]] || finish pip || exit 1; }

# Starts run_NAME in a process group of its own, where interrupts are not ignored and which can be ended whole.
start() {
    announce "running $1, into $work/$1.log"
    set -m
    (SECONDS=0; "run_$1"; echo "$1 took $SECONDS s") </dev/null >"$work/$1.log" 2>&1 &
    set +m
    running[$1]=$!
}

finish() {
    local verdict=passed
    wait "${running[$1]}" || verdict=FAILED
    unset "running[$1]"
    cat "$work/$1.log"
    announce "$1 $verdict"
    [[ $verdict == passed ]]
}

# An interrupt lets tests stop their clusters. `unshare` ignores it, so a kill follows.
stop_all() {
    kill -INT -- "${running[@]/#/-}" 2>/dev/null || return 0
    sleep 3
    kill -KILL -- "${running[@]/#/-}" 2>/dev/null || true
}

command -v cargo >/dev/null || { echo "please install Rust first; see https://rustup.rs" >&2; exit 1; }
parts=() wanted=(cc:build-essential)
for part in "$@"; do
    [[ -v needs[$part] ]] || { echo "usage: ./test.sh [PART]...   where the parts are: quick ${all_parts[*]}" >&2; exit 2; }
done
for part in "${all_parts[@]}" quick; do
    [[ " ${*:-${all_parts[*]}} " == *" $part "* ]] || continue
    parts+=("$part")
    read -ra pairs <<<"${needs[$part]//$'\n'/ }"
    wanted+=("${pairs[@]}")
done
need "${wanted[@]}"

declare -A running=()
work=$(mktemp -d)
trap stop_all EXIT
if [[ " ${parts[*]} " =~ \ (python|known|launchers|lint)\  ]]; then
    make_venv
    start pip
fi

lanes=$(($(nproc) < 2 ? 1 : $(nproc) / 2))
for part in "${parts[@]}"; do
    while (($(jobs -rp | wc -l) >= lanes)); do sleep 1; done
    announce "building $part"
    "build_$part"
    start "$part"
done

failed=()
for part in "${parts[@]}"; do
    finish "$part" || failed+=("$part")
done
if ((${#failed[@]})); then
    announce "FAILED: ${failed[*]}; the logs are in $work"
    exit 1
fi
rm -r "$work"
announce "all passed"
