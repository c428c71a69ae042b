/**
 * How smoothly the screen draws a workload's busiest market, while `tidewater bench` plays it.
 *
 *   npm --prefix sdk/screen run frames -- BINARY WORKLOAD [BENCH'S FLAGS]
 */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "@playwright/test";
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
