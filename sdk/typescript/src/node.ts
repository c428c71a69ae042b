/** Reads the files of a venue's folder, as `tidewater up` writes them. Import it as `tidewater-perps/node`. */

import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { parse } from "smol-toml";

import type { Options } from "./options.js";
import { SigningKey } from "./signer.js";

interface ClusterFile {
  gateway?: { http: string; home?: number }[];
  replica?: { region?: number | string }[];
}

const readText = async (path: string): Promise<string> =>
  (await readFile(path, "utf8")).replace(/^\uFEFF/, "");

/** Every gateway of the folder's `cluster.toml`, trusting its `ca.pem`. */
export async function optionsFromFolder(folder = "tidewater-data"): Promise<Options> {
  const { gateway = [], replica = [] } = parse(await readText(join(folder, "cluster.toml"))) as ClusterFile;
  const regions = Object.fromEntries(gateway.map((it) => [it.http, replica[it.home ?? -1]?.region ?? 0]));
  return { gateways: Object.keys(regions), ca: await readText(join(folder, "ca.pem")), regions };
}

export async function readKey(path: string): Promise<SigningKey> {
  return SigningKey.fromSeed(await readText(path)).catch((cause: unknown) => {
    throw new TypeError(`${path}: a key file holds 64 hex digits`, { cause });
  });
}
