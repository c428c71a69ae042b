/** The package as a user gets it: packed, and installed in a project that has nothing else. */

import { execFile } from "node:child_process";
import { once } from "node:events";
import { cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { build } from "esbuild";
import { chromium } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";

import manifest from "../../package.json" with { type: "json" };
import { optionsFromFolder } from "../../src/node.js";
import { FOLDER } from "./venue.js";

const PACKAGE = fileURLToPath(new URL("../..", import.meta.url));
const MODULES = join(PACKAGE, "../node_modules");
const project = await mkdtemp(join(tmpdir(), "tidewater-"));

async function run(program: string, ...words: string[]): Promise<string> {
  const running = promisify(execFile)(program, words, { cwd: project });
  const { stdout } = await running.catch((error: unknown) => expect.unreachable(JSON.stringify(error)));
  return stdout;
}

const compile = (...words: string[]) =>
  run(join(MODULES, ".bin/tsc"), "--strict", "--module", "nodenext", "--target", "es2022", ...words);

beforeAll(async () => {
  await writeFile(join(project, "package.json"), '{ "type": "module" }');
  // Its dependencies are packed too, so that the test needs no registry.
  const folders = [PACKAGE, ...Object.keys(manifest.dependencies).map((it) => join(MODULES, it))];
  const packed = await run("npm", "pack", "--ignore-scripts", "--silent", ...folders);
  await run("npm", "install", "--offline", "--no-audit", ...packed.trim().split("\n"));
});

afterAll(() => rm(project, { recursive: true }));

test("the README's example compiles, trades and lets Node exit", async () => {
  const example = await readFile(join(PACKAGE, "examples/first-order.ts"), "utf8");
  expect(await readFile(join(PACKAGE, "README.md"), "utf8")).toContain(
    example.slice(example.indexOf("import")),
  );
  await writeFile(join(project, "first-order.ts"), example);
  await compile("--typeRoots", join(MODULES, "@types"), "--types", "node", "first-order.ts");
  expect(await run("node", "first-order.js")).toMatch(/type: 'placed'.*\n.*type: 'cancelled'.*size: '0.1'/);
});

test("a page trades with a key that cannot be exported, and that outlasts a reload", async () => {
  await cp(join(PACKAGE, "test/live/page.ts"), join(project, "page.ts"));
  await compile("--noEmit", "page.ts");
  const bundled = await build({
    entryPoints: [join(project, "page.ts")],
    bundle: true,
    write: false,
    globalName: "page",
  });
  const server = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
  onTestFinished(() => void server.close());
  await once(server, "listening");
  const browser = await chromium.launch({ executablePath: (await run("which", "chromium")).trim() });
  onTestFinished(() => browser.close());
  // The browser does not know the venue's authority.
  const tab = await browser.newPage({ ignoreHTTPSErrors: true });
  const { gateways } = await optionsFromFolder(FOLDER);
  const visit = async (call: string, ...values: unknown[]): Promise<unknown> => {
    await tab.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    await tab.addScriptTag({ content: bundled.outputFiles[0]?.text });
    return tab.evaluate(`page.${call}(...${JSON.stringify([gateways, ...values])})`);
  };
  await visit("authorise", await readFile(join(FOLDER, "secrets/bob.key"), "utf8"));
  expect(await visit("trade")).toEqual({
    canExport: false,
    states: ["sending", "ran"],
    placed: { type: "placed", market: "BTC-PERP", filled: "0", resting: "0.002" },
    shown: [{ side: "buy", price: "48765", size: "0.002" }],
    cancelled: { type: "cancelled", market: "BTC-PERP", size: "0.002" },
  });
});
