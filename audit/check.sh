#!/usr/bin/env bash
# Lints and type-checks the audit, then runs it: audit/check.sh BINARY [--long] [--seed N]
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
scratch=${AUDIT_SCRATCH:-${CARGO_TARGET_DIR:-$root/target}/tmp/audit}
venv=$scratch/venv

if ! cmp -s "$root/audit/requirements.txt" "$venv/requirements.txt"; then
  python3 -m venv --clear "$venv"
  "$venv/bin/pip" install --quiet --disable-pip-version-check -r "$root/audit/requirements.txt"
  cp "$root/audit/requirements.txt" "$venv/"
fi

"$venv/bin/ruff" format --no-cache --check "$root/audit"
"$venv/bin/ruff" check --no-cache "$root/audit"
"$venv/bin/mypy" --strict --cache-dir "$scratch/mypy" "$root/audit"
PYTHONPATH=$root exec "$venv/bin/python" -B -m audit --scratch "$scratch" "$@"
