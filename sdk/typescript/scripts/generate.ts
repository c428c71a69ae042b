// Writes src/api.ts from the venue that runs in $TIDEWATER_DIR.

import { writeFile } from "node:fs/promises";

import { API_FILE, apiTypes } from "./api-types.js";

await writeFile(API_FILE, await apiTypes(process.env.TIDEWATER_DIR));
