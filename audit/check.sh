#!/usr/bin/env bash
# Runs the audit: audit/check.sh BINARY [--long] [--seed N]
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
python=$root/target/clients/audit/bin/python
[ -x "$python" ] || { echo "$python is missing: run scripts/install-clients" >&2; exit 2; }
scratch=${AUDIT_SCRATCH:-$root/target/tmp/audit}
mkdir -p "$scratch"
PYTHONPATH=$root exec "$python" -B -m audit --scratch "$scratch" "$@"
