#!/bin/sh
# Generates a Python client and a TypeScript client from the OpenAPI description that a gateway serves, and places an
# order with each. Usage: check.sh WORK-DIR GATEWAY VENUE-DIR. With WORK-DIR alone, it only installs the generators.
set -eu
mkdir -p "$1"
cp "$(dirname "$0")"/* "$1"
cd "$1"
export PIP_DISABLE_PIP_VERSION_CHECK=1 PATH="$PWD/venv/bin:$PWD/node_modules/.bin:$PATH"
if [ $# = 1 ]; then
    [ -x venv/bin/pip ] || python3 -m venv venv
    venv/bin/pip install --quiet -r requirements.txt
    exec npm install --silent --no-audit --no-fund
fi

curl --silent --show-error --noproxy '*' --cacert "$3/ca.pem" "https://$2/v1/openapi.json" >openapi.json
openapi-python-client generate --path openapi.json --meta none --output-path venue --overwrite --fail-on-warning
python place.py "$2" "$3"

openapi-typescript openapi.json --output venue.d.ts
tsc --strict --module nodenext --target es2022 --skipLibCheck place.ts
NODE_EXTRA_CA_CERTS="$3/ca.pem" node place.js "$2" "$3"
