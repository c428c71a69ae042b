/**
 * Keeps a first gateway connected, and a second while the client trades, its orders rest or the first is in
 * doubt. `Pair` decides when to ping them and when to leave one.
 */

import type { ReplyPong } from "./api.js";
import type { Connection } from "./connection.js";
import type { Link } from "./link.js";
import { Cell } from "./observable.js";
import type { Step } from "./pair.js";
import { Session } from "./session.js";
import { Backoff, callAt, now, shuffled, type Timer } from "./waiting.js";

// A second gateway is kept for this long after it was last wanted: a maker's orders come and go.
const LINGER_MS = 60_000;
// For this long after it failed, a gateway is tried only after all others.
const SHUNNED_MS = 30_000;
// For this long after the first gateway gave cause for doubt, a second in its own region is better than none.
const TROUBLED_MS = 2000;
// A timer that fires this late shows that the event loop was blocked.
const PAUSED_MS = 5;
// A gateway that is in the middle of a long reply gets this much longer at a time.
const DELIVERY_MS = 100;

/** What a screen shows is live only while this is `connected`. */
export type ConnectionState =
  /** No gateway is ready. `trouble` says what last went wrong. */
  | { readonly type: "connecting"; readonly trouble: string }
  | { readonly type: "connected"; readonly gateway: string }
  /** The gateway is late, cut off or without new blocks, and the client has no better one yet. */
  | { readonly type: "stalled"; readonly gateway: string }
  | { readonly type: "closed" };

interface Slot {
  readonly gateway: string;
  readonly beganAt: number;
  readonly session: Session;
  /** Set once it has taken the first logins. */
  connection?: Connection;
  height: number;
  /** When it was first asked for a block that it has yet to show. */
  stuckSince: number;
  isWell: boolean;
}

/** Compares lists of equal length, by their first difference. */
function precedes(one: number[], other: number[]): boolean {
  const place = one.findIndex((it, place) => it !== other[place]);
  return (one[place] ?? 0) < (other[place] ?? 0);
}

export class Keeper {
  readonly state: Cell<ConnectionState>;

  readonly #link: Link;
  readonly #gateways: string[];
  readonly #failedAt = new Map<string, number>();
  /** The first, and then the second. */
  #slots: Slot[] = [];
  /** They were not greeted in time, and others are dialled. While no gateway is ready, one may still be the first. */
  readonly #stragglers = new Set<Slot>();
  #backoff = new Backoff();
  #failures = 0;
  #dialAt = 0;
  #secondUntil = -Infinity;
  #troubledUntil = -Infinity;
  #highest = 0;
  #dueAt = Infinity;
  #timer: Timer | undefined;
  #isWoken = false;

  constructor(link: Link) {
    const { gateways, preferred } = link.settings;
    this.#link = link;
    this.#gateways = [...gateways.slice(0, preferred), ...shuffled(gateways.slice(preferred))];
    this.state = new Cell<ConnectionState>({ type: "connecting", trouble: link.trouble });
  }

  /** It looks once, however many ask in one turn. */
  wake(): void {
    if (this.#isWoken) return;
    this.#isWoken = true;
    queueMicrotask(() => {
      this.#isWoken = false;
      this.#run();
    });
  }

  /** The link has been closed. */
  stop(): void {
    clearTimeout(this.#timer);
    this.#dropStragglers();
    for (const slot of this.#slots.toReversed()) this.#close(slot);
    this.#show();
  }

  #run(): void {
    if (this.#link.isClosed) return;
    this.#excuseAPause();
    this.#dueAt = Math.max(this.#review(), now());
    clearTimeout(this.#timer);
    this.#timer = callAt(this.#dueAt, () => this.#run());
    this.#show();
  }

  #excuseAPause(): void {
    const time = now();
    if (time <= this.#dueAt + PAUSED_MS) return;
    this.#link.pair.excuse(time, time - this.#dueAt);
    this.#dueAt = time;
  }

  /** Does what is due, and returns when more may be. */
  #review(): number {
    const [link, time] = [this.#link, now()];
    let dueAt = time + link.settings.silenceMs / 8;
    while (link.first) {
      link.pair.heard(link.first.heardAt);
      // One address often leads to one gateway, so a second is sought there only in trouble.
      const wantsSpare = (link.hasTraded || link.resting.isPossible) && !link.hasOneAddress;
      const isTroubled = link.hasDoubted || link.pair.wantsSecond(time);
      if (isTroubled) this.#troubledUntil = time + TROUBLED_MS;
      if (isTroubled || wantsSpare) this.#secondUntil = time + LINGER_MS;
      link.hasDoubted = link.hasTraded = false;
      const [stepAt, step] = link.pair.next();
      if (stepAt > time) {
        dueAt = Math.min(dueAt, stepAt);
        break;
      }
      this.#take(time, step);
    }
    const wanted = time < this.#secondUntil ? 2 : 1;
    const second = this.#slots[1];
    if (second && (wanted < 2 || (time >= this.#troubledUntil && this.#isCrowded()))) this.#close(second);
    while (this.#slots.length < wanted && time >= this.#dialAt) this.#dial(time);
    return this.#slots.length < wanted ? Math.min(dueAt, this.#dialAt) : dueAt;
  }

  #take(time: number, step: Step): void {
    this.#link.pair.take(time, step);
    const slot = this.#slots[step.includes("second") ? 1 : 0];
    if (!slot?.connection) throw new Error(`there is no connection for "${step}"`);
    if (step === "swap") {
      this.#slots.reverse();
      this.#publish();
    } else if (step.startsWith("ping")) {
      void slot.connection.ping().then((pong) => this.#answered(slot, time, pong));
    } else if (this.#isDelivering(slot.connection)) {
      this.#link.pair.excuse(time, DELIVERY_MS);
    } else {
      this.#leave(slot, step === "second is unwell" ? "it has not got well" : "it went silent");
    }
  }

  /** Pongs wait behind a long reply, and the next gateway would have to send it again from its start. */
  #isDelivering(connection: Connection): boolean {
    return now() < connection.arrivingAt + this.#link.settings.silenceMs / 2;
  }

  #answered(slot: Slot, askedAt: number, pong: ReplyPong | undefined): void {
    const [link, time] = [this.#link, now()];
    if (!pong || !slot.connection || !this.#slots.includes(slot)) return;
    const ails = pong.ailing ?? false;
    this.#excuseAPause();
    link.clock.observe(pong.height, pong.time_ms, time - askedAt);
    if (slot === this.#slots[0]) link.pair.firstAnswered(time, pong.height, ails);
    else link.pair.secondAnswered(time, pong.height, ails);
    if (pong.height > slot.height) [slot.height, slot.stuckSince] = [pong.height, time];
    const isStuck = askedAt > slot.stuckSince + link.settings.silenceMs;
    slot.isWell = !ails && !isStuck;
    this.#highest = Math.max(this.#highest, pong.height);
    if (isStuck) link.dismiss(slot.connection, "it shows no new blocks");
    this.#publish();
  }

  #shareARegion(one: string | undefined, other: string | undefined): boolean {
    const { regions } = this.#link.settings;
    return one !== undefined && other !== undefined && one in regions && regions[one] === regions[other];
  }

  /** Whether the loss of one region would take both gateways, and need not. */
  #isCrowded(): boolean {
    const isBeside = (gateway?: string): boolean => this.#shareARegion(this.#slots[0]?.gateway, gateway);
    return isBeside(this.#slots[1]?.gateway) && !this.#gateways.every(isBeside);
  }

  /**
   * Takes the gateway that comes first among those that have not failed lately. A second is sought in another
   * region, unless the first is in trouble and any will do.
   */
  #dial(time: number): void {
    const first = this.#slots[0]?.gateway;
    const shunned = new Map([...this.#failedAt].filter(([, at]) => time < at + SHUNNED_MS));
    const preferred = this.#gateways.slice(0, this.#link.settings.preferred);
    const rank = (gateway: string): number[] => [
      Number(gateway === first),
      Number(time < this.#troubledUntil && shunned.has(gateway)),
      Number(this.#shareARegion(first, gateway)),
      shunned.get(gateway) ?? -Infinity,
      // A silent region would otherwise cost a timeout for each of its gateways.
      Number(
        !preferred.includes(gateway) && [...shunned.keys()].some((it) => this.#shareARegion(it, gateway)),
      ),
    ];
    const gateway = this.#gateways.reduce((best, it) => (precedes(rank(it), rank(best)) ? it : best));
    const session = new Session(this.#link, gateway, {
      ready: (connection, hello) => this.#opened(slot, connection, hello.height),
      overdue: (why) => {
        if (!this.#link.first) this.#stragglers.add(slot);
        this.#leave(slot, why);
      },
      ended: (why) => this.#stragglers.delete(slot) || this.#leave(slot, why),
    });
    const slot: Slot = { gateway, beganAt: time, session, height: 0, stuckSince: Infinity, isWell: false };
    this.#slots.push(slot);
  }

  #opened(slot: Slot, connection: Connection, height: number): void {
    if (this.#stragglers.delete(slot)) this.#slots.pop()?.session.close();
    this.#dropStragglers();
    if (this.#link.first) {
      this.#link.pair.secondOpened(now());
    } else {
      this.#slots = [slot, ...this.#slots.filter((it) => it !== slot)];
      this.#link.pair.closed(now(), true);
    }
    slot.connection = connection;
    slot.stuckSince = now();
    // A venue that makes no blocks must not look live each time that it is dialled again.
    slot.isWell = height > this.#highest;
    this.#publish();
  }

  #dropStragglers(): void {
    for (const { session } of this.#stragglers) session.close();
    this.#stragglers.clear();
  }

  #leave(slot: Slot, why: string): void {
    const [link, time] = [this.#link, now()];
    link.trouble = `${slot.gateway}: ${why}`;
    this.#failedAt.set(slot.gateway, time);
    if (slot.connection && time > slot.beganAt + link.settings.silenceMs) {
      this.#backoff = new Backoff();
      this.#failures = 0;
    }
    if (++this.#failures >= this.#gateways.length) {
      this.#failures = 0;
      this.#dialAt = time + this.#backoff.nextMs();
    }
    if (link.hasOneAddress && link.first && slot !== this.#slots[0]) {
      this.#secondUntil = -Infinity;
      this.#dialAt = time + link.settings.silenceMs / 2;
    }
    this.#close(slot);
  }

  #close(slot: Slot): void {
    if (!this.#stragglers.has(slot)) slot.session.close();
    if (slot.connection) this.#link.pair.closed(now(), slot === this.#slots[0]);
    this.#slots = this.#slots.filter((it) => it !== slot);
    this.#publish();
  }

  #publish(): void {
    const link = this.#link;
    [link.first, link.second] = this.#slots.map((slot) => slot.connection);
    // A spare gateway is not watched closely enough to carry feeds.
    if (link.first && link.second && !link.pair.isDiverted && !this.#isDelivering(link.second)) {
      link.second.endFeeds();
    }
    this.#show();
    link.changed.notify();
    this.wake();
    if (link.pair.isDiverted) link.unanswered.reviewAll();
  }

  #show(): void {
    const link = this.#link;
    // Feeds stay with the first gateway even while messages are diverted.
    const slot = link.first && this.#slots[0];
    let state: ConnectionState = link.isClosed
      ? { type: "closed" }
      : { type: "connecting", trouble: link.trouble };
    if (slot && !link.isClosed) {
      state = {
        type: slot.isWell && !link.pair.isOverdue(now()) ? "connected" : "stalled",
        gateway: slot.gateway,
      };
    }
    if (JSON.stringify(state) !== JSON.stringify(this.state.value)) this.state.set(state);
  }
}
