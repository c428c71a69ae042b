/** What a lost link or one bad signer costs the client, and what its states say meanwhile. */

import { expect, test } from "vitest";

import { type api, type Dial, FateUnknown, Refused } from "../../src/index.js";
import { HEIGHT, pass, reply, signer, Venue } from "./gateway.js";

const CANCEL: api.Action = { type: "cancel", order: "09090909-0909-7909-8909-090909090909" };
const RAN = { type: "outcome", duplicate: false, outcome: { height: HEIGHT, effect: { type: "done" } } };

/** Lets time pass, while the venue answers each request with what `answer` gives. */
async function serve(venue: Venue, forMs: number, answer: (request: api.Request) => object): Promise<void> {
  for (let ms = 0; ms < forMs; ms += 10) {
    for (const asked of venue.asked.splice(0)) reply(asked, answer(asked.request));
    await pass(10);
  }
}

function dialOf(venue: Venue): Dial {
  const { dial } = venue.options();
  if (!dial) throw new Error("the venue has no dial of its own");
  return dial;
}

function loseLink(venue: Venue): void {
  venue.down.add(0);
  for (const peer of venue.at(0)) peer.drop();
}

// A round trip of 1 s stands in for ten times the messages, which would make the test slow.
test("every fate is learnt after a lost link", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const fates = Promise.allSettled(Array.from({ length: 400 }, () => sender.execute(CANCEL)));
  await pass(10);
  expect(venue.asked.splice(0)).toHaveLength(400);
  loseLink(venue);
  await pass(10_500);
  venue.down.clear();
  await serve(venue, 30_000, ({ type }) => {
    for (const peer of venue.peers) peer.delayMs = 1000;
    return type === "query" ? { type: "fate", fate: { type: "never_ran" } } : { type: "expired" };
  });
  const unknown = (await fates).filter((it) => it.status === "rejected" && it.reason instanceof FateUnknown);
  expect(unknown.length, `${unknown.length} of 400 fates are unknown`).toBe(0);
});

// After many failures, Chromium holds each new socket back for 1 to 5 s.
test("a socket that the browser delays is waited for", async () => {
  const venue = new Venue();
  const direct = dialOf(venue);
  let delayMs = 0;
  const dial: Dial = (url, events) => {
    const opensAt = performance.now() + delayMs;
    const message = (text: string) =>
      void setTimeout(() => events.message(text), opensAt - performance.now());
    return direct(url, { ...events, message });
  };
  const [sender] = await venue.login(1, { dial, silenceMs: 2000 });
  const isRefusedAfter = async (heldMs: number) => {
    delayMs = heldMs;
    for (const peer of venue.at(0)) peer.drop();
    await pass(5);
    const fate = sender.execute(CANCEL).catch((error: unknown) => error);
    await serve(venue, 11_000, () => RAN);
    return (await fate) instanceof Refused;
  };
  expect(await isRefusedAfter(1000)).toBe(false);
  expect(await isRefusedAfter(3000), "the cancel was refused").toBe(false);
});

test("a malformed login drops no connection", async () => {
  const venue = new Venue();
  const direct = dialOf(venue);
  // A login has no `id`, so a gateway that cannot read one can only say so of the whole connection.
  const unreadable = JSON.stringify([
    { type: "error", error: { code: "invalid", message: "not hexadecimal" } },
  ]);
  const dial: Dial = (url, events) => {
    const socket = direct(url, events);
    const send = (text: string) =>
      text.includes('"0x') ? void setTimeout(() => events.message(unreadable), 1) : socket.send(text);
    return { ...socket, send };
  };
  const [, client] = await venue.login(1, { dial });
  for (const flaw of [
    { publicKey: `0x${signer("6").publicKey}` },
    { sign: () => Promise.resolve(new Uint8Array(65)) },
  ]) {
    const login = client.login({ ...signer("6"), ...flaw }).catch((error: unknown) => error);
    await pass(11_000);
    expect(await login).toBeInstanceOf(TypeError);
  }
  expect(venue.peers.length, `it made ${venue.peers.length - 1} new connections`).toBe(1);
});

test("a message that is sent again is no longer retrying", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const { state } = await sender.submit(CANCEL);
  const throttle = { class: "cancel", rate_per_s: 1, retry_after_ms: 300 };
  await venue.take({ type: "refused", error: { code: "throttled", message: "slow down", throttle } });
  await venue.take();
  expect(state.value.type, "it may have run").not.toBe("retrying");
});

test("closing a subscription in an outage ends its loop", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const feed = await sender.subscribe({ type: "trades", market: "A" }, { from: 1 });
  let hasEnded = false;
  void feed.next().then(() => (hasEnded = true));
  await venue.take();
  loseLink(venue);
  await pass(2000);
  feed.close();
  await pass(15_000);
  expect(hasEnded, "its reader still waits").toBe(true);
});

test("subscribe works as a bare function", async () => {
  const [sender] = await new Venue().login();
  const { subscribe } = (await sender.submit(CANCEL)).state;
  const seen: string[] = [];
  subscribe(({ type }) => seen.push(type))();
  expect(seen).toEqual(["sending"]);
});
