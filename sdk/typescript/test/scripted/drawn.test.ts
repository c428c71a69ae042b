/** Faults drawn at random, against a model that runs each key once. `SEEDS=1000 npm test` draws more. */

import { createHash } from "node:crypto";

import { expect, test, vi } from "vitest";

import { createdMs, KEY_LIFETIME_MS } from "../../src/clock.js";
import { type api, Failure, FateUnknown, type Pending, Refused } from "../../src/index.js";
import { type Asked, HEIGHT, pass, reply, Venue } from "./gateway.js";

const [GATEWAYS, STEP_MS, FAULTY_STEPS, CALM_STEPS] = [3, 20, 300, 700];
const TRADES = { type: "trades", market: "A" } as const;
const THROTTLE = {
  code: "throttled",
  message: "",
  throttle: { class: "exit", rate_per_s: 1, retry_after_ms: 900 },
};

const below = (count: number): number => Math.floor(Math.random() * count);

class Model {
  height = HEIGHT;
  isFaulty = true;
  readonly ran = new Map<string, api.Outcome>();
  /** Copies that a gateway has passed on, and that may run at any time until they expire. */
  #loose: string[] = [];
  #feeds: { asked: Asked; next: number }[] = [];

  constructor(readonly venue: Venue) {}

  step(): void {
    const { venue } = this;
    this.height += 1;
    for (let gateway = 0; gateway < GATEWAYS; gateway++) venue.heights.set(gateway, this.height);
    if (this.isFaulty) this.#drawFault(below(GATEWAYS));
    this.#loose = this.#loose.filter((key) => below(200) > 0 || void this.#run(key));
    for (const asked of venue.asked.splice(0)) if (!asked.peer.isFrozen) this.#serve(asked);
    this.#feeds = this.#feeds.filter(({ asked }) => asked.peer.isOpen && !asked.peer.isFrozen);
    for (const feed of this.#feeds) {
      while (feed.next <= this.height)
        reply(feed.asked, { height: feed.next++, update: { ...TRADES, trades: [] } });
    }
  }

  #drawFault(gateway: number): void {
    const { down, ailing } = this.venue;
    const faults = [
      () => this.venue.at(gateway).forEach((peer) => peer.drop()),
      () => this.venue.at(gateway).forEach((peer) => (peer.isFrozen = true)),
      () => down.delete(gateway) || down.add(gateway),
      () => ailing.delete(gateway) || ailing.add(gateway),
    ];
    faults[below(30)]?.();
  }

  #hasExpired(key: string): boolean {
    return Date.now() > createdMs(key) + KEY_LIFETIME_MS;
  }

  #run(key: string): api.Outcome | undefined {
    if (!this.ran.has(key) && !this.#hasExpired(key))
      this.ran.set(key, { height: this.height, effect: { type: "done" } });
    return this.ran.get(key);
  }

  #serve(asked: Asked): void {
    const { request } = asked;
    const fault = this.isFaulty ? below(12) : Infinity;
    if (request.type === "subscribe") {
      this.#feeds.push({ asked, next: request.from ?? expect.unreachable() });
    } else if (request.type === "query") {
      const { key } = request.query as api.QueryFate;
      const outcome = this.ran.get(key);
      const fate = outcome
        ? { type: "ran", outcome }
        : { type: this.#hasExpired(key) ? "never_ran" : "unseen" };
      reply(asked, { type: "fate", fate });
    } else if (fault < 2) {
      this.#loose.push(request.key);
      if (fault === 0) reply(asked, { type: "in_doubt" });
    } else if (fault < 4) {
      reply(asked, { type: "refused", error: fault === 2 ? THROTTLE : { code: "unavailable", message: "" } });
    } else {
      const outcome = this.#run(request.key);
      reply(asked, outcome ? { type: "outcome", outcome, duplicate: false } : { type: "expired" });
    }
  }
}

const seeds = Array.from({ length: Number(process.env.SEEDS ?? 20) }, (_, seed) => seed);

test.each(seeds)("every fate is true, and a feed has no gap, with seed %i", async (seed) => {
  const venue = new Venue();
  let draws = 0;
  const draw = () => createHash("sha256").update(`${seed} ${draws++}`).digest().readUInt32BE() / 2 ** 32;
  vi.spyOn(Math, "random").mockImplementation(draw);
  const options = { silenceMs: 2000, retryForMs: seed % 2 ? 1500 : 10_000 };
  const [[sender, client], model] = [await venue.login(seed % 5 ? GATEWAYS : 1, options), new Model(venue)];
  const [sent, heights] = [[] as Pending[], [] as number[]];
  const following = (async () => {
    for await (const { height } of await sender.subscribe(TRADES, { from: HEIGHT })) heights.push(height);
  })();

  for (let step = 0; step < FAULTY_STEPS + CALM_STEPS; step++) {
    model.isFaulty = step < FAULTY_STEPS;
    if (model.isFaulty) sent.push(await sender.submit({ type: "cancel_all" }));
    else for (const faults of [venue.down, venue.ailing]) faults.clear();
    model.step();
    await pass(STEP_MS);
  }
  expect(client.state.value.type).toBe("connected");
  client.close();
  await following;

  expect(heights).toEqual(Array.from({ length: model.height - HEIGHT + 1 }, (_, it) => HEIGHT + it));
  for (const { key, fate: settled } of sent) {
    const fate = await settled;
    expect(fate).not.toBeInstanceOf(FateUnknown);
    expect(fate instanceof Failure ? undefined : fate, fate instanceof Refused ? fate.message : key).toEqual(
      model.ran.get(key),
    );
  }
  expect(model.ran.size).toBeGreaterThan(0);
  await pass(1);
  expect(vi.getTimerCount()).toBe(0);
});
