import { get } from "node:https";
import { json } from "node:stream/consumers";

import openapiTS, { astToString, type OpenAPI3 } from "openapi-typescript";
import ts from "typescript";

import { optionsFromFolder } from "../src/node.js";

export const API_FILE = new URL("../src/api.ts", import.meta.url);

const HEADING = "// Generated from a gateway's /v1/openapi.json by `npm run generate`. Do not edit it.\n\n";

/** What `src/api.ts` should hold, according to the running venue of that folder. */
export async function apiTypes(folder: string | undefined): Promise<string> {
  const { gateways, ca } = await optionsFromFolder(folder);
  const served = await new Promise((resolve, reject) => {
    const url = `https://${gateways[0] ?? ""}/v1/openapi.json`;
    get(url, { ca }, (response) => resolve(json(response))).on("error", reject);
  });
  const description = { ...(served as OpenAPI3), paths: {} };
  nameRows(description);
  const text = astToString(aliases(await openapiTS(description, { defaultNonNullable: false })))
    // The API has a type of its own with this name.
    .replaceAll(/\bRecord</g, "globalThis.Record<")
    .replaceAll(/components\["schemas"\]\["(\w+)"\]/g, "$1")
    // Editors show a comment's plain text, and the types already say what these lines do.
    .replaceAll(/^ *(\/\*)?\* (Format: |@enum ).*\n/gm, "")
    .replaceAll("@description ", "");
  return HEADING + text;
}

/** The description spells a page's rows out in place. `Page_OrderRow` gets an `OrderRow`. */
function nameRows(description: OpenAPI3): void {
  const schemas = (description.components?.schemas ?? {}) as Record<string, object>;
  for (const [name, schema] of Object.entries(schemas).filter(([name]) => name.startsWith("Page_"))) {
    const [row, { rows }] = [
      name.slice("Page_".length),
      (schema as { properties: { rows: { items: object } } }).properties,
    ];
    schemas[row] = rows.items;
    rows.items = { $ref: `#/components/schemas/${row}` };
  }
}

/** The generator nests every schema in one type. With a name for each, the compiler's messages can be read. */
function aliases(nodes: ts.Node[]): ts.Node[] {
  const components = nodes.filter(ts.isInterfaceDeclaration).find((it) => it.name.text === "components");
  const schemas = components?.members.find(ts.isPropertySignature)?.type;
  if (!schemas || !ts.isTypeLiteralNode(schemas)) throw new Error("the description has no schemas");
  return schemas.members.filter(ts.isPropertySignature).map((schema) => {
    if (!schema.type || !ts.isIdentifier(schema.name)) throw new Error("a schema has no usable name");
    const exported = [ts.factory.createModifier(ts.SyntaxKind.ExportKeyword)];
    const alias = ts.factory.createTypeAliasDeclaration(exported, schema.name, undefined, schema.type);
    return ts.setSyntheticLeadingComments(alias, ts.getSyntheticLeadingComments(schema));
  });
}
