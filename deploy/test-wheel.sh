#!/usr/bin/env bash
# Installs a wheel into a new virtual environment, and trains the quickstart with it where no Rust is to be found.
#
#   deploy/test-wheel.sh dist/trimtab-*.whl
set -euo pipefail
wheel=$(realpath "$1")
repository=$(realpath "$(dirname "$0")/..")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

python3 -m venv venv
venv/bin/pip install --quiet --disable-pip-version-check --only-binary :all: "$wheel"
# The new environment's programs are the only ones on PATH.
clean() { env --ignore-environment PATH="$work/venv/bin" HOME="$work" "$@"; }

cp "$repository/examples/quickstart.toml" .
clean trimtab data prepare data/quickstart --vocab 512 --source code="$repository/crates" --source prose="$repository/journal"
clean trimtab run quickstart.toml
clean trimtab export quickstart model
clean python - <<'PYTHON'
import trimtab

losses = trimtab.Pool("runs/quickstart").job("quickstart").steps().loss
assert losses.iloc[-1] < 0.8 * losses.iloc[0], losses
assert trimtab.Batches("quickstart.toml").train(1).tokens.max() < 512
print(f"The wheel works: the loss fell from {losses.iloc[0]:.2f} to {losses.iloc[-1]:.2f}.")
PYTHON
