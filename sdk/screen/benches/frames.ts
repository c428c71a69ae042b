/**
 * How smoothly the screen draws a workload's busiest market, while `tidewater bench` plays it. The page has an account
 * open, whose agent holds a position.
 * `SLOWDOWN=4` gives the page a quarter of a core's speed, as on a phone.
 *
 *   npm --prefix sdk/screen run frames -- BINARY WORKLOAD [BENCH'S FLAGS]
 */

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { chromium } from "@playwright/test";
import type { api } from "tidewater-perps";
import { optionsFromFolder } from "tidewater-perps/node";

import config from "../playwright.config";

interface Frame {
  gapMs: number;
  isLive: boolean;
  /** The list of trades had changed since the last frame. */
  hasTraded: boolean;
}

const [binary, workload, ...flags] = process.argv.slice(2);
if (!binary || !workload) throw new Error("name the tidewater binary and a workload file");
const folder = await mkdtemp(join(tmpdir(), "tidewater-frames-"));
const bench = spawn(binary, ["bench", workload, "--keep", folder, ...flags], {
  cwd: process.env.INIT_CWD,
  stdio: "inherit",
});
const ended = once(bench, "exit");
const browser = await chromium.launch(config.use?.launchOptions);
const page = await browser.newPage({ viewport: config.use?.viewport, ignoreHTTPSErrors: true });

const open = async () => {
  await page.goto(`https://${(await optionsFromFolder(folder)).gateways[0] ?? ""}`);
  await page.locator(".book li i").first().waitFor({ timeout: 3000 });
};
while (
  bench.exitCode === null &&
  !(await open().then(
    () => true,
    () => false,
  ))
)
  await sleep(200);

const run = async (line: string): Promise<string> => {
  const words = [...line.split(" "), "--dir", folder];
  return (await promisify(execFile)(binary, words, { cwd: process.env.INIT_CWD })).stdout;
};
for (const line of ["keygen owner", "keygen bot", "operator onboard owner", "mint-agent bot --as owner"])
  await run(line);
const account = /account (\d+)/.exec(await run("operator open-account owner --deposit 10000000"))?.[1] ?? "";
await run(`grant bot --as owner --account ${account} --max-loss 1000000`);
await page.getByRole("button", { name: "Connect", exact: true }).click();
await page.getByLabel("Owner's key file").setInputFiles(join(folder, "secrets/owner.key"));
await page.getByRole("button", { name: `Account ${account}` }).waitFor();
await page.getByRole("radio", { name: "Agents" }).check();
const market = new URL(page.url()).searchParams.get("market") ?? "";
const { book } = JSON.parse(await run(`book ${market} --as owner --json`)) as { book: api.Book };
await run(
  `place buy ${book.asks[0]?.size ?? ""} ${market} --max-slippage-bps 100 --as bot --account ${account}`,
);
const devTools = await page.context().newCDPSession(page);
await devTools.send("Emulation.setCPUThrottlingRate", { rate: Number(process.env.SLOWDOWN ?? 1) });
await devTools.send("Performance.enable", { timeDomain: "threadTicks" });
const readWork = async () =>
  new Map((await devTools.send("Performance.getMetrics")).metrics.map((it) => [it.name, it.value]));
const before = await readWork();

// It is text, since tsx adds helpers to functions that the page lacks.
await page.evaluate(`{
  let [last, newest] = [performance.now(), document.querySelector(".trades li")];
  window.noted = [];
  const note = () => {
    const [now, trade] = [performance.now(), document.querySelector(".trades li")];
    noted.push({ gapMs: now - last, isLive: !document.querySelector("[data-stale]"), hasTraded: trade !== newest });
    [last, newest] = [now, trade];
    requestAnimationFrame(note);
  };
  requestAnimationFrame(note);
}`);
await ended;
const all = await page.evaluate<Frame[]>("noted");
const after = await readWork();
await browser.close();
await rm(folder, { recursive: true });

// The load lasts from the first trade to the last.
const frames = all.slice(
  all.findIndex((it) => it.hasTraded) + 1,
  all.findLastIndex((it) => it.hasTraded),
);
const gaps = frames.map((it) => it.gapMs).sort((one, other) => one - other);
const seconds = (some: Frame[]): string => (some.reduce((sum, it) => sum + it.gapMs, 0) / 1000).toFixed(1);
const gapAt = (share: number): string => (gaps[Math.floor(share * (gaps.length - 1))] ?? NaN).toFixed(0);
console.log(
  `${frames.length} frames in ${seconds(frames)} s. Between frames: median ${gapAt(0.5)} ms, p99 ${gapAt(0.99)} ms, ` +
    `longest ${gapAt(1)} ms. Some panel was out of date for ${seconds(frames.filter((it) => !it.isLive))} s.`,
);
const spent = (name: string): string => ((after.get(name) ?? NaN) - (before.get(name) ?? NaN)).toFixed(1);
console.log(
  `In all ${seconds(all)} s the page's thread worked for ${spent("TaskDuration")} s: ${spent("ScriptDuration")} in scripts, ` +
    `${spent("LayoutDuration")} in layout and ${spent("RecalcStyleDuration")} in styles.`,
);
