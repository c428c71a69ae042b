#!/bin/sh
# Generates a Python client and a TypeScript client from the OpenAPI description that a gateway serves, and places an
# order with each. Usage: check.sh GENERATORS-DIR GATEWAY VENUE-DIR.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")"/* "$work"
cd "$work"
ln -s "$1/node_modules" .
export PATH="$1/bin:$1/node_modules/.bin:$PATH"

curl --silent --show-error --noproxy '*' --cacert "$3/ca.pem" "https://$2/v1/openapi.json" >openapi.json
openapi-python-client generate --path openapi.json --meta none --output-path venue --overwrite --fail-on-warning
python place.py "$2" "$3"

openapi-typescript openapi.json --output venue.d.ts
tsc --strict --module nodenext --target es2022 --skipLibCheck place.ts
NODE_EXTRA_CA_CERTS="$3/ca.pem" node place.js "$2" "$3"
