#!/usr/bin/env bash
# Fuzzes the HTTP API of a real cluster from its OpenAPI description. Needs `pip install schemathesis`.
# Arguments go to schemathesis, as in --max-examples 500.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
trimtab=${TRIMTAB_BIN:-$repository/target/release/trimtab}
work=$(mktemp -d)
trap '"$trimtab" cluster down --dir "$work/pool"; rm -rf "$work"' EXIT
cd "$work"
export TRIMTAB_ALLOW_PLAIN_HTTP=1

"$trimtab" data prepare data/reference --source code="$repository/crates" --vocab 256
"$trimtab" cluster up --dir pool --hosts 3 --threads 1 --data-root data --archive archive
small=("$repository/fuzz/seeds/job_file/small.toml" --set data.path=data/reference --dir pool)
"$trimtab" submit "${small[@]}" --id done --set balance.capacity_factor=1.0
"$trimtab" submit "${small[@]}" --id long --set steps=1000000 --no-wait
listed() { python3 -c "import json; print(json.load(open('pool/cluster.json'))['$1'])"; }
pids() { grep '"pid"' pool/cluster.json; }
before=$(pids)

printf '[checks.missing_required_header]\nexpected-statuses = [401, 428]\n' >any.toml
# A valid request may still name a job that cannot run, which no schema can express.
fuzz() {
  local token="Authorization: Bearer $(listed token)" sequencer
  sequencer=$(curl -sS --noproxy '*' -H "$token" "$(listed url)/v1/sequencer" | cut -d'"' -f4)
  schemathesis "$@" "$(listed url)/v1/openapi.json" --header "$token" --header "Trimtab-Sequencer: $sequencer" \
    --checks all --exclude-checks positive_data_acceptance --request-timeout 30
}
# First with names that exist, so that requests get past "no such job"; then with any.
for job in done long; do
  printf '[parameters]\n"path.job" = "%s"\n"path.host" = "h2"\n"path.file" = "model.safetensors"\n' "$job" | cat any.toml - >known.toml
  fuzz --config-file known.toml run --exclude-operation-id delete "$@"
done
fuzz --config-file any.toml run "$@"

[ "$(pids)" = "$before" ] || { echo "a process died" >&2; exit 1; }
! grep -r panicked pool/logs
