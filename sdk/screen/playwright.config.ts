import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

import { defineConfig } from "@playwright/test";

const onPath = process.env.PATH?.split(delimiter).map((folder) => join(folder, "chromium"));

export default defineConfig({
  workers: 1,
  reporter: "list",
  // These only end a test that hangs, however slow the machine.
  timeout: 300_000,
  expect: { timeout: Number(process.env.PATIENCE_MS ?? 120_000) },
  outputDir: "../../target/screen-tests",
  use: {
    viewport: { width: 1440, height: 860 },
    screenshot: "only-on-failure",
    actionTimeout: Number(process.env.PATIENCE_MS ?? 120_000),
    launchOptions: {
      executablePath: process.env.CHROMIUM ?? onPath?.find((it) => existsSync(it)),
      args: ["--disable-gpu", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"],
    },
  },
});
