/** What is particular to this SDK. The behaviour that all three share is in the scenarios. */

import { expect, test, vi } from "vitest";

import { createdMs } from "../../src/clock.js";
import {
  type api,
  Client,
  FateUnknown,
  LoginFailed,
  type Observable,
  Refused,
  type Sender,
  Unreachable,
} from "../../src/index.js";
import { HEIGHT, pass, reply, signer, soon, until, Venue } from "./gateway.js";

const OLD = "09090909-0909-7909-8909-090909090909";
const CANCEL: api.Action = { type: "cancel", order: OLD };
const BID: api.Order = { account: 1, market: "A", side: "buy", size: "0.3", price: "10" };
const TRADES = { type: "trades", market: "A" } as const;
const ran = (effect: object, height = HEIGHT) => ({
  type: "outcome",
  duplicate: false,
  outcome: { height, effect },
});
const RAN = ran({ type: "done" });
const throttle = { class: "cancel", rate_per_s: 1, retry_after_ms: 300 };
const THROTTLED = { type: "refused", error: { code: "throttled", message: "slow down", throttle } };
const trades = (height: number) => ({ height, update: { ...TRADES, trades: [] } });

function history<T>(observable: Observable<T>): T[] {
  const values: T[] = [];
  observable.subscribe((value) => values.push(value));
  return values;
}

/** After an outcome, the client connects to a second gateway. */
async function warm(venue: Venue, sender: Sender, height = HEIGHT): Promise<void> {
  await sender.submit(CANCEL);
  await venue.take(ran({ type: "done" }, height));
  await pass(50);
}

const types = (states: { type: string }[]): string[] => states.map((it) => it.type);

test("a message shows when it is retried, in doubt and acked", async () => {
  const venue = new Venue();
  const [sender, client] = await venue.login();
  const states = history((await sender.submit(CANCEL)).state);
  await venue.take(THROTTLED);
  await pass(1);
  const dueMs = client.nowMs() + 300;
  expect(states[1]).toMatchObject({
    problem: THROTTLED.error,
    retryAtMs: expect.closeTo(dueMs, -1.5) as number,
  });
  await venue.take({ type: "in_doubt" });
  await venue.take(THROTTLED);
  reply(await venue.take({ type: "ack" }), RAN);
  await pass(5);
  expect(types(states)).toEqual(["sending", "retrying", "sending", "in_doubt", "acked", "ran"]);
});

test("a message is in doubt while a silent gateway holds it", async () => {
  const venue = new Venue();
  const [sender] = await venue.login(2);
  await warm(venue, sender);
  for (const peer of venue.at(0)) peer.isFrozen = true;
  const { state } = await sender.submit(CANCEL);
  expect((await venue.take()).peer.gateway).toBe(1);
  expect(state.value.type).toBe("in_doubt");
});

test("a throttle can end a message at once, but not one that may have run", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const first = await sender.submit(CANCEL, { retryThrottled: false });
  await venue.take(THROTTLED);
  expect(await soon(first.fate)).toMatchObject({ name: "Refused", problem: { throttle } });
  await pass(400);
  const second = await sender.submit(CANCEL, { retryThrottled: false });
  for (const verdict of [{ type: "in_doubt" }, THROTTLED, RAN]) await venue.take(verdict);
  expect(await soon(second.fate)).toEqual(RAN.outcome);
});

test("the connection's state follows an outage, and a venue with no new blocks never looks live", async () => {
  const venue = new Venue();
  const [, client] = await venue.login(1, { silenceMs: 2000 });
  const states = history(client.state);
  venue.down.add(0);
  for (const peer of venue.at(0)) peer.drop();
  await pass(100);
  expect(client.state.value).toEqual({
    type: "connecting",
    trouble: "gateway.test:1: the connection was refused",
  });
  venue.down.clear();
  venue.ailing.add(0);
  await pass(10_000);
  expect(types(states).lastIndexOf("connected")).toBe(0);
  expect(client.state.value.type).toBe("stalled");
  venue.ailing.clear();
  venue.heights.set(0, HEIGHT + 1);
  await until(() => client.state.value.type === "connected");
  for (const peer of venue.at(0)) peer.isFrozen = true;
  venue.down.add(0);
  await pass(1300);
  expect(client.state.value.type).toBe("stalled");
  client.close();
  expect(client.state.value.type).toBe("closed");
});

test("a subscription shows that it is resuming", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const feed = await sender.subscribe(TRADES, { from: 90 });
  const [states, next] = [history(feed.state), feed.next()];
  (await venue.take()).peer.drop();
  await venue.take(trades(90));
  await soon(next);
  await feed.return();
  await pass(0);
  expect(states).toEqual(["following", "resuming", "following", "closed"]);
});

test("a subscriber that falls behind misses nothing", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const feed = await sender.subscribe(TRADES, { from: 1 });
  const first = await venue.take();
  for (let height = 1; height <= 2000; height++) reply(first, trades(height));
  await pass(5);
  for (let height = 1; height <= 1024; height++) expect((await feed.next()).value?.height).toBe(height);
  const next = feed.next();
  expect((await venue.take(trades(1025))).request).toMatchObject({ from: 1025 });
  expect((await soon(next)).value?.height).toBe(1025);
});

test("closing leaves nobody waiting, and no timer", async () => {
  const venue = new Venue();
  const [sender, client] = await venue.login(2, { window: 1 });
  const arming = sender.cancelOnDisconnect(1000);
  const sent = await sender.submit(CANCEL);
  const unsent = [sender.execute(CANCEL), sender.execute({ type: "place", order: BID })];
  const feed = await sender.subscribe(TRADES, { from: 1 });
  const waits = Promise.allSettled([arming, sender.book("A"), feed.next(), sent.outcome(), ...unsent]);
  await pass(200);
  client.close();
  const ends = (await waits).map((it): unknown => (it.status === "rejected" ? it.reason : it.value));
  const kinds = [Unreachable, Unreachable, Object, FateUnknown, Refused, Refused];
  expect(ends).toEqual(kinds.map((it): unknown => expect.any(it)));
  await pass(1);
  expect(vi.getTimerCount()).toBe(0);
});

test("a cancel does not wait for room behind orders, which are sent as they were when submitted", async () => {
  const venue = new Venue();
  const [sender] = await venue.login(1, { window: 1 });
  const order = { ...BID };
  await sender.submit({ type: "place", order });
  void sender.submit({ type: "place", order });
  order.size = "1000";
  await sender.submit(CANCEL);
  const first = await venue.take();
  expect((await venue.take()).request).toMatchObject({ action: CANCEL });
  reply(first, { type: "in_doubt" });
  for (let copy = 0; copy < 2; copy++)
    expect((await venue.take(RAN)).request).toMatchObject({ action: { order: BID } });
});

test("keys rise, and follow the venue when the local clock is an hour out or is set back", async () => {
  const venue = new Venue();
  venue.aheadMs = 3_600_000;
  const [, client] = await venue.login();
  const keys = [];
  for (let step = 0; step < 20; step++) {
    keys.push(...Array.from({ length: 500 }, () => client.freshKey()));
    await pass(step % 2);
  }
  const venueMs = Date.now() + venue.aheadMs;
  vi.setSystemTime(Date.now() - 5000);
  keys.push(client.freshKey());
  expect(keys).toEqual([...new Set(keys)].sort());
  expect(
    keys.filter((it) => !/^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/.test(it)),
  ).toEqual([]);
  expect(createdMs(client.freshKey())).toBeCloseTo(venueMs, -1);
});

test("frames stay within the gateway's limit, and a message over it is refused without being sent", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const labelled = (length: number): api.Action => ({ type: "cancel_label", label: "€".repeat(length) });
  const tooLong = await sender.submit(labelled(22_000));
  expect(await tooLong.fate).toMatchObject({ problem: { message: "the message is over 65536 bytes" } });
  void sender.executeAll([
    ...Array<api.Action>(5).fill(labelled(10_000)),
    ...Array<api.Action>(2000).fill(CANCEL),
  ]);
  await until(() => venue.asked.length === 2005);
  const frames = venue.peers.flatMap((it) => it.frames);
  expect(Math.max(...frames.map((it) => Buffer.byteLength(it)))).toBeLessThanOrEqual(65_536);
  expect(frames.length).toBeLessThan(20);
});

test("what a later release adds is passed on or skipped", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const pending = await sender.submit(CANCEL);
  (await venue.take({ type: "new" })).peer.reply({ type: "new" });
  await venue.take(ran({ type: "new" }));
  expect(await soon(pending.outcome())).toMatchObject({ effect: { type: "new" } });
  const feed = await sender.subscribe(TRADES, { from: 1 });
  reply(await venue.take({ height: 1, update: { type: "new" } }), trades(2));
  expect((await soon(feed.next())).value?.height).toBe(2);
  expect(venue.peers[0]?.isOpen).toBe(true);
});

test("a retry's outcome gets its details, and stands without them", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const filled = { ...ran({ type: "placed", market: "A", filled: "0.3", resting: "0" }), duplicate: true };
  const details = { average_price: "10" };
  for (const answer of [
    { type: "details", details },
    { type: "error", error: { code: "too_old", message: "" } },
  ]) {
    const pending = await sender.submit({ type: "place", order: BID });
    await venue.take(filled);
    await venue.take(answer);
    expect(await soon(pending.outcome())).toEqual({ ...filled.outcome, details: answer.details });
  }
});

test("a chain is found however its keys are spelt", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const link = await sender.submit({ type: "replace", old: OLD.toUpperCase(), order: BID });
  await sender.submit({ type: "cancel", order: link.key.toUpperCase() });
  await venue.take();
  const named = { key: link.key.toUpperCase() };
  expect((await venue.take()).request).toMatchObject({ action: { orders: [{ key: OLD }, named, named] } });
});

test("a gateway that may not know of a new market cannot call a message invalid", async () => {
  const venue = new Venue();
  const [sender] = await venue.login(2);
  await warm(venue, sender, 105);
  for (const peer of venue.at(0)) peer.drop();
  await pass(5);
  const pending = await sender.submit(CANCEL);
  const invalid = { type: "refused", error: { code: "invalid", message: "no such market" } };
  await venue.take(invalid);
  venue.heights.set(1, 105);
  await venue.take(invalid);
  expect(await soon(pending.fate)).toMatchObject({ problem: invalid.error });
});

test("the plain switch is renewed until the client's own is armed, and is then disarmed", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  venue.isFinalized = false;
  const arming = sender.cancelOnDisconnect(3_600_000);
  await venue.take(RAN);
  await soon(arming);
  venue.isFinalized = true;
  await pass(4990);
  const sent = [];
  while (sent.length < 5) {
    const { action } = (await venue.take(RAN)).request as { action: api.ActionDeadMan };
    sent.push(`${action.at_ms ? "arm" : "disarm"} ${action.client ? "own" : String(action.client)}`);
  }
  expect(sent).toEqual(["disarm own", "arm undefined", "arm own", "disarm 0", "arm own"]);
});

test("a key that is retired, or no longer signs, does not keep the others out", async () => {
  const venue = new Venue();
  const [sender, client] = await venue.login();
  const locked = { ...signer("7"), sign: vi.fn(() => signer("7").sign(new Uint8Array())) };
  venue.senders.set(locked.publicKey, 7);
  await soon(Promise.all([client.login(signer("6")), client.login(locked)]));
  venue.senders.delete(signer("6").publicKey);
  locked.sign.mockRejectedValue(new Error("the wallet is locked"));
  for (const peer of venue.at(0)) peer.drop();
  const pending = await sender.submit(CANCEL);
  await venue.take(RAN);
  expect(await soon(pending.fate)).toEqual(RAN.outcome);
  await expect(soon(client.login(signer("6")))).rejects.toThrow(LoginFailed);
  await expect(soon(client.login(locked))).rejects.toThrow("the wallet is locked");
});

test("a sender does not act as the key that a restore has given its number", async () => {
  const venue = new Venue();
  const [sender, client] = await venue.login();
  await soon(client.login(signer("6")));
  venue.senders.set(signer("6").publicKey, 5).delete(signer("5").publicKey);
  for (const peer of venue.at(0)) peer.drop();
  await pass(5);
  await sender.submit(CANCEL);
  const { peer } = await venue.take();
  expect(peer.frames.filter((it) => it.includes("login"))).toEqual([]);
});

test("a second gateway is sought in another region, and let go a minute after the last message", async () => {
  const venue = new Venue();
  const regions = { "gateway.test:1": "east", "gateway.test:2": "east", "gateway.test:3": "west" };
  const [sender] = await venue.login(3, { regions, silenceMs: 600_000 });
  await warm(venue, sender);
  const open = () => venue.peers.filter((it) => it.isOpen).map((it) => it.gateway);
  expect(open()).toEqual([0, 2]);
  await pass(200_000);
  expect(open()).toEqual([0]);
});

test("a sound gateway is kept by a program that keeps blocking its event loop", async () => {
  const venue = new Venue();
  await venue.login(2, { silenceMs: 2000 });
  const [clock, peer] = [performance.now.bind(performance), await until(() => venue.peers[0])];
  const time = vi.spyOn(performance, "now").mockImplementation(clock);
  for (let round = 1; round <= 20; round++) {
    const sent = peer.frames.length;
    await until(() => peer.frames.length > sent);
    venue.heights.set(0, HEIGHT + round);
    // After a pause Node runs its timers, and only then reads its sockets. No more time passes between those.
    const resumedAt = performance.now() + 3000;
    time.mockReturnValue(resumedAt);
    peer.delayMs = 251;
    await pass(252);
    peer.delayMs = 1;
    const blockedMs = resumedAt - clock();
    time.mockImplementation(() => clock() + blockedMs);
  }
  expect(venue.peers).toHaveLength(1);
  expect(peer.isOpen).toBe(true);
});

test("connecting fails with its cause after the client's patience", async () => {
  const venue = new Venue();
  venue.down.add(0);
  const connecting = soon(Client.connect({ ...venue.options(), patienceMs: 1000 }));
  await expect(connecting).rejects.toThrow(
    "no gateway is serving: gateway.test:1: the connection was refused",
  );
  expect(vi.getTimerCount()).toBe(0);
});

test.each([
  [{ gateways: "127.0.0.1:7400" }, "`gateways` must be a list"],
  [{ gateways: [] }, "`gateways` must be a list"],
  [{ gateways: ["no such thing"] }, "is not a gateway's address"],
  [{ gateways: ["wss://gateway.test/?batch=false"] }, "is not a gateway's address"],
  [{ gateways: ["ws://gateway.test:7400"] }, "is not on this machine, so it needs TLS"],
  [{ gateways: ["gateway.test:7400"], ca: "ca.pem" }, "the text of the venue's ca.pem, not its path"],
  [{ gateways: ["gateway.test:7400"], window: 0 }, "`window` must be a whole number of at least 1"],
  [{ gateways: ["gateway.test:7400"], patience: 1 }, "there is no option `patience`"],
])("the options %j are refused", (options, cause) => {
  expect(() => new Client(options as never)).toThrow(cause);
});

test.each([
  [undefined, "an action is an object"],
  [{ type: "place", ...BID }, "a `place` needs an object as its `order`"],
  [{ type: "quote", ladder: { bids: [] } }, "lists of `bids` and `asks`"],
  [{ type: "cancel_many", orders: [OLD] }, "a list of { sender, key }"],
  [{ type: "withdraw", amount: 1n }, "BigInt"],
])("a malformed action is refused, and takes no room (%#)", async (action, cause) => {
  const venue = new Venue();
  const [sender] = await venue.login(1, { window: 1 });
  await expect(sender.submit(action as never)).rejects.toThrow(cause);
  await sender.submit({ type: "add_account" });
  expect((await venue.take()).request).toMatchObject({ action: { type: "add_account" } });
});

test("a late message has its gateway pinged only when its wait has doubled", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  await sender.submit(CANCEL);
  const { frames } = (await venue.take()).peer;
  const before = frames.length;
  await pass(2000);
  // The first comes after 75 ms.
  expect(frames.length - before).toBeOneOf([4, 5]);
});

test("many messages get their fates in their own order, past a full window", async () => {
  const venue = new Venue();
  const [sender] = await venue.login(1, { window: 2 });
  const fates = sender.executeAll([CANCEL, CANCEL, CANCEL]);
  const first = await venue.take();
  await venue.take({ type: "expired" });
  await venue.take(ran({ type: "done" }, 103));
  reply(first, ran({ type: "done" }, 104));
  expect(await soon(fates)).toMatchObject([{ height: 104 }, { name: "Expired" }, { height: 103 }]);
  expect(await sender.executeAll([])).toEqual([]);
});

test("a number that JSON would turn into null is refused, since null disarms, widens or never expires", async () => {
  const venue = new Venue();
  const [sender] = await venue.login(1, { window: 1 });
  const link = await sender.submit({ type: "replace", old: OLD, order: BID });
  await venue.take();
  const calls = {
    at_ms: () => sender.submit({ type: "dead_man", at_ms: NaN }),
    account: () => sender.submit({ type: "cancel_all", account: new Date(NaN) as never }),
    // This one has to wait for room.
    expires_ms: () => sender.submit({ type: "grant", account: 1, agent: 6, expires_ms: Infinity }),
    sender: () => sender.submit({ type: "cancel_many", orders: [{ sender: NaN, key: link.key }] }),
    height: () => sender.header(NaN),
    from: () => sender.subscribe(TRADES, { from: NaN }),
  };
  for (const [field, call] of Object.entries(calls)) {
    await expect(soon<unknown>(call())).rejects.toThrow(
      new RegExp(`^\`${field}\` is (NaN|Infinity|Invalid Date)`),
    );
  }
  await sender.submit({ type: "dead_man", at_ms: null });
  expect((await venue.take()).request).toMatchObject({ action: { at_ms: null } });
});

test("a malformed message among many is refused, and the others keep their fates", async () => {
  const venue = new Venue();
  const [sender] = await venue.login();
  const fates = sender.executeAll([
    CANCEL,
    { type: "place" } as never,
    { type: "dead_man", at_ms: NaN },
    CANCEL,
  ]);
  const ended = Promise.allSettled([fates]);
  await venue.take(RAN);
  await venue.take(RAN);
  await soon(ended);
  const refused = { name: "Refused", problem: { code: "invalid" } };
  expect(await fates).toMatchObject([RAN.outcome, refused, refused, RAN.outcome]);
});

test("a signer that has failed is asked again, and its sender is told why meanwhile", async () => {
  const venue = new Venue();
  const [, client] = await venue.login(1, { retryForMs: 3000 });
  const flaky = { ...signer("6"), sign: vi.fn(() => signer("6").sign(new Uint8Array())) };
  const sender = await soon(client.login(flaky));
  flaky.sign.mockRejectedValue(new Error("the key service answered 503"));
  for (const peer of venue.at(0)) peer.drop();
  await pass(100);
  await expect(soon(sender.execute(CANCEL))).rejects.toThrow("the key service answered 503");
  expect(flaky.sign.mock.calls.length).toBeLessThan(40);
  flaky.sign.mockReset();
  await pass(1100);
  expect(
    venue
      .at(0)
      .flatMap((it) => it.frames)
      .join(),
  ).toContain(flaky.publicKey);
  const pending = await sender.submit(CANCEL);
  await venue.take(RAN);
  expect(await soon(pending.fate)).toEqual(RAN.outcome);
});

test("a signer that never answers does not keep the others out", async () => {
  const venue = new Venue();
  const [sender, client] = await venue.login(1, { silenceMs: 2000 });
  const silent = { ...signer("6"), sign: vi.fn(() => signer("6").sign(new Uint8Array())) };
  await soon(client.login(silent));
  silent.sign.mockReturnValue(new Promise(() => {}));
  for (const peer of venue.at(0)) peer.drop();
  await pass(5);
  await sender.submit(CANCEL);
  await venue.take(RAN);
});

test.each([true, false])(
  "a cancel has a living key after the local clock has leapt, in a sleep: %s",
  async (slept) => {
    const venue = new Venue();
    const [sender] = await venue.login();
    vi.setSystemTime(Date.now() + 15_000);
    venue.aheadMs = slept ? 0 : -15_000;
    venue.heights.set(0, HEIGHT + 1);
    const { key } = await soon(sender.submit(CANCEL));
    expect(Math.abs(createdMs(key) - Date.now() - venue.aheadMs)).toBeLessThan(1000);
  },
);
