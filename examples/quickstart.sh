#!/usr/bin/env bash
# Builds trimtab, and trains a small model on four local hosts. The text is this checkout's own.
#
# Arguments go to `trimtab run`. Interrupt it, or kill any of its processes, and it ends with the same digest:
#
#   examples/quickstart.sh --hosts 7 --dir runs/seven
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -v TRIMTAB_BIN ]] || cargo build --release --locked -p trimtab-cli
trimtab=${TRIMTAB_BIN:-${CARGO_TARGET_DIR:-target}/release/trimtab}

# Only once: a job belongs to its data, so it could not resume after the checkout had changed.
if ! "$trimtab" data verify data/quickstart >/dev/null 2>&1; then
    "$trimtab" data prepare data/quickstart --vocab 512 --source code=crates --source prose=journal 2>&1 |
        grep -v '^skipp' >&2    # the tests' binary files
fi
"$trimtab" run examples/quickstart.toml "$@"

(($#)) || cat <<NEXT

Next:
  $trimtab status quickstart
  $trimtab drops quickstart
  $trimtab export quickstart runs/quickstart-model
NEXT
