#!/usr/bin/env bash
# Builds a wheel that holds the program and the Python package, and installs with no Rust on any Linux with
# glibc 2.28 or later (RHEL 8, Debian 10, Ubuntu 20.04) and Python 3.11 or later.
#
#   deploy/build-wheel.sh [OUT]      default: dist
#
# It needs cargo and python3. Zig, from PyPI, compiles and links against the old glibc, so no container is needed.
set -euo pipefail
out=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."

glibc_minor=28
arch=$(uname -m)
work=$(realpath -m "${CARGO_TARGET_DIR:-target}/wheel")

python3 -m venv "$work/tools"
export PATH=$work/tools/bin:$PATH
pip install --quiet --disable-pip-version-check auditwheel~=6.8 cargo-zigbuild~=0.24.0 patchelf ziglang~=0.17.0

# On PATH, since pip hides this environment's modules while it builds.
PATH=$(python -c 'import ziglang; print(ziglang.__path__[0])'):$PATH
# cargo-zigbuild translates the flags that rustc and the cc crate pass into Zig's.
printf '#!/bin/sh\nexec cargo-zigbuild zig cc -- -target %s "$@"\n' "$arch-linux-gnu.2.$glibc_minor" >"$work/cc"
chmod +x "$work/cc"
export CC=$work/cc "CARGO_TARGET_${arch^^}_UNKNOWN_LINUX_GNU_LINKER=$work/cc"
export CARGO_TARGET_DIR=$work/target CARGO_PROFILE_RELEASE_STRIP=debuginfo

# Zig opens all of about 1,500 objects at once, and many systems allow 1,024 files by default.
ulimit -Sn "$(ulimit -Hn)"

# setuptools would otherwise pack whatever an earlier build left there.
rm -rf build "$work/unchecked"
pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir "$work/unchecked" .
# This fails if anything in the wheel needs a newer glibc.
auditwheel repair --plat "manylinux_2_${glibc_minor}_$arch" --only-plat --wheel-dir "$out" "$work"/unchecked/*.whl
