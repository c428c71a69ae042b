/** Who may make the screen act: an owner, and on `up` the page itself. Never another site. */

import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";

import { expect } from "@playwright/test";

import { test } from "./screen";

// A gateway shows the venue's own certificate.
test.use({ ignoreHTTPSErrors: true });

test("a gateway serves the screen, with no demo, and the owner's key is used once", async ({
  ui,
  page,
  venue,
  trader,
  market,
}) => {
  const sent: string[] = [];
  page.on("request", (it) => sent.push(it.url() + (it.postData() ?? "")));
  page.on("websocket", (socket) => socket.on("framesent", ({ payload }) => sent.push(String(payload))));
  await page.goto(`${venue.gateway}/?market=${market}`);
  await ui.awaitLive();
  expect((await page.request.post(`${venue.gateway}/demo/authorise`, { data: {} })).status()).toBe(404);
  expect((await page.request.get(`${venue.gateway}/screen/..%2f..%2fpackage.json`)).status()).toBe(404);

  await ui.button("Connect to trade").click();
  await expect(ui.dialog).toContainText("Only the owner's own key can withdraw, transfer or grant.");
  await expect(ui.button("Trade as alice")).toHaveCount(0);
  await ui.giveKeyFile(trader.keyFile);
  await ui.awaitAccount(trader.account);
  await page.goto(`${venue.gateway}/?market=${market}`);
  await ui.awaitAccount(trader.account);
  await ui.place("Market", "Buy", { Size: "1" });
  await expect(ui.outcome).toContainText("Filled 1");

  const kept = await page.evaluate(async () => {
    const result = <T>(asked: IDBRequest<T>) =>
      new Promise<T>((resolve) => (asked.onsuccess = () => resolve(asked.result)));
    const store = (await result(indexedDB.open("keyval-store"))).transaction("keyval").objectStore("keyval");
    const pairs = (await result(store.getAll())).flat() as CryptoKeyPair[];
    const exports = pairs.map((it) =>
      crypto.subtle.exportKey("pkcs8", it.privateKey).then(
        () => "exported",
        () => "refused",
      ),
    );
    return { exports: await Promise.all(exports), texts: JSON.stringify([localStorage, sessionStorage]) };
  });
  expect(kept.exports).toEqual(["refused", "refused"]);
  expect(sent.join() + kept.texts).not.toContain((await readFile(trader.keyFile, "utf8")).trim());

  await ui.button(`Account ${trader.account}`).click();
  await ui.button("Disconnect").click();
  await page.goto(`${venue.gateway}/?account=${trader.account}`);
  await ui.awaitLive();
  await expect(ui.button("Connect to trade")).toBeVisible();
});

test("a wrong key file or account is named, and grants nothing", async ({ ui, page, venue, trader }) => {
  await page.goto(venue.gateway);
  await ui.button("Connect").click();
  await writeFile(join(venue.folder, "notes.txt"), "not a key");
  await venue.run("keygen", "stranger");
  for (const [account, file, trouble] of [
    ["", join(venue.folder, "notes.txt"), "64 hex digits"],
    ["", venue.keyFile("stranger"), "not registered"],
    ["-1", trader.keyFile, "An account is a whole number."],
    ["0", trader.keyFile, `That key does not own account 0. It owns: ${trader.account}.`],
  ] as const) {
    await ui.field("Account number", ui.dialog).fill(account);
    await ui.giveKeyFile(file);
    await expect(ui.dialog).toContainText(trouble);
  }
  expect((await trader.owner.account(trader.account)).grants).toEqual([]);
});

test("the owner authorises by a command, and revokes", async ({ ui, page, venue, trader, market }) => {
  await page.goto(`${venue.gateway}/?market=${market}`);
  await ui.button("Connect").click();
  await ui.choose("With a command");
  await ui.field("Account number", ui.dialog).fill(String(trader.account));
  await ui.field("Owner's number", ui.dialog).fill(String(trader.owner.id));
  const words = (await ui.field("Command", ui.dialog).inputValue()).split(" ").slice(1);
  await ui.screenshot("authorise");

  await expect(venue.run("authorise", "abcd")).rejects.toThrow("384 hex digits");
  await expect(venue.run("authorise", ...words.slice(-1), "--as", "alice")).rejects.toThrow(
    "made for another owner",
  );
  const { trader: agent, supervisor } = JSON.parse(
    await venue.run(...words, "--as", trader.name, "--json"),
  ) as {
    trader: number;
    supervisor: number;
  };
  await ui.awaitAccount(trader.account);
  await ui.place("Limit", "Buy", { Price: "99", Size: "1" });
  await expect(await ui.rows("Open orders")).toHaveCount(1);

  await venue.run("revoke", String(agent), "--account", String(trader.account), "--as", trader.name);
  await expect(ui.notices).toContainText("no longer takes this browser's keys");
  await expect(page.getByRole("table", { name: "Open orders" })).toHaveCount(0);
  await expect(ui.button("Connect to trade")).toBeVisible();

  await venue.run("revoke", String(supervisor), "--account", String(trader.account), "--as", trader.name);
  await expect.poll(async () => (await trader.owner.account(trader.account)).grants).toEqual([]);
});

test("the demo has room for one more browser, however many came before", async ({ ui, page, venue }) => {
  for (let count = 0; count < 17; count++) {
    await page.goto(`${venue.screen}/?account=1`);
    await ui.button("bob · Account 1").click();
    await ui.button("Disconnect").click();
    await expect(ui.button("Connect")).toBeVisible();
  }
});

test("a browser that knows only the port gets no demo account", async ({ page, venue }) => {
  await page.goto(new URL(venue.screen).origin);
  await expect(page.getByText("open the whole address that")).toBeVisible();
});

test("another site can neither use the demo's shortcut nor frame the screen", async ({ page, venue }) => {
  const own = new URL(venue.screen);
  const wish = JSON.stringify({ account: 0, code: "", token: own.pathname.slice(1) });
  const status = async (method: string, path: string, headers: Record<string, string>) => {
    const asked = request(new URL(path, own), {
      method,
      headers: { "content-type": "application/json", ...headers },
    });
    return new Promise((resolve) =>
      asked.on("response", (it) => resolve(it.resume().statusCode)).end(method === "POST" ? wish : ""),
    );
  };
  const rebound = `elsewhere.example:${own.port}`;
  expect(await status("POST", "/demo/authorise", { origin: own.origin })).toBe(400);
  expect(await status("GET", "/demo", { host: `localhost:${own.port}` })).toBe(200);
  expect(await status("POST", "/demo/authorise", {})).toBe(403);
  expect(await status("POST", "/demo/authorise", { origin: "null" })).toBe(403);
  expect(await status("POST", "/demo/authorise", { origin: "http://127.0.0.1:1" })).toBe(403);
  expect(await status("POST", "/demo/authorise", { origin: `http://${rebound}`, host: rebound })).toBe(403);
  expect(await status("GET", "/demo", { host: rebound })).toBe(403);

  const site = createServer((_, response) =>
    response.setHeader("content-type", "text/html").end(`<iframe src="${own.href}"></iframe>`),
  );
  await once(site.listen(0, "127.0.0.1"), "listening");
  await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
  site.close();
  expect(page.frames().map((it) => it.url())).toEqual([page.url(), "chrome-error://chromewebdata/"]);
  const dial = (url: string) =>
    new Promise((resolve) =>
      Object.assign(new WebSocket(url), { onopen: () => resolve("open"), onerror: () => resolve("refused") }),
    );
  expect(await page.evaluate(dial, `ws://${own.host}/gateways/0/v1/ws`)).toBe("refused");
  await page.goto(own.href);
  expect(await page.evaluate(dial, `ws://${own.host}/gateways/0/v1/ws`)).toBe("open");
});

test("`up` says so if the screen is not built", async ({ venue, request }) => {
  expect(venue.said).not.toContain("not built");
  await venue.down();
  await venue.up({ TIDEWATER_SCREEN: join(venue.folder, "none") });
  expect(venue.said).toContain("It is not built yet: run scripts/build-screen");
  expect(await (await request.get(venue.screen)).text()).toContain("scripts/build-screen");
  await venue.down();
  await venue.up();
});
