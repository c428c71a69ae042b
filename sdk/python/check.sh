#!/bin/sh
# Builds the SDK's wheel, installs it in the virtual environment $1 (default .venv), and runs the linter,
# the type checker and the tests that need no venue. `cargo test` runs this, and then tests/live.
set -eu
environment=${1:-"$(dirname "$0")/.venv"}
mkdir -p "$environment"
environment=$(cd "$environment" && pwd)
cd "$(dirname "$0")"

python3 -c 'import sys; sys.exit("the SDK needs Python 3.11 or later" if sys.version_info < (3, 11) else 0)'
[ -x "$environment/bin/pip" ] || python3 -m venv "$environment"
PATH="$environment/bin:$PATH"
export PIP_DISABLE_PIP_VERSION_CHECK=1 PYTHONDONTWRITEBYTECODE=1

rm -rf "$environment/dist"
pip wheel --quiet --no-deps --wheel-dir "$environment/dist" .
wheel=$(echo "$environment"/dist/*.whl)
pip install --quiet --force-reinstall --no-deps "$wheel"
pip install --quiet "$wheel[test]"

ruff format --check --no-cache
ruff check --no-cache
mypy --cache-dir "$environment/mypy"
pytest -q tests/scripted
