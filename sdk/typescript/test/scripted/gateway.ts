/**
 * Gateways whose lines the test writes, with no network and on a clock that the test moves. They answer logins,
 * pings and queries of the newest header by themselves.
 */

import { onTestFinished, vi } from "vitest";

import {
  type api,
  Client,
  type Dial,
  type Options,
  type Sender,
  type Signer,
  type SocketEvents,
} from "../../src/index.js";

export const HEIGHT = 100;
const LONGEST_WAIT_MS = 5000;

export const signer = (digit: string): Signer => ({
  publicKey: digit.repeat(64),
  sign: () => Promise.resolve(new Uint8Array(64)),
});

export async function pass(ms: number): Promise<void> {
  await vi.advanceTimersByTimeAsync(ms);
}

/** Lets time pass until `look` finds something. */
export async function until<T>(look: () => T | undefined | false, what = "it"): Promise<T> {
  for (let waitedMs = 0; waitedMs < LONGEST_WAIT_MS; waitedMs++) {
    const found = look();
    if (found !== undefined && found !== false) return found;
    await pass(1);
  }
  throw new Error(`${what}: it never came`);
}

/** Lets time pass until the promise is settled. */
export async function soon<T>(promise: Promise<T>): Promise<T> {
  let isSettled = false;
  const note = () => (isSettled = true);
  promise.then(note, note);
  await until(() => isSettled);
  return promise;
}

export interface Asked {
  readonly peer: Peer;
  readonly request: api.RequestSubmit | api.RequestQuery | api.RequestSubscribe;
}

/** Gives a request its verdict, its answer, an update with its height, or its feed's end. */
export function reply({ peer, request: { type, id } }: Asked, body: object): void {
  if (type === "submit") peer.reply({ type: "copy", id, arrived: HEIGHT, verdict: body });
  else if (type === "query") peer.reply({ type: "answer", id, answer: body });
  else peer.reply({ type: "error" in body ? "feed_ended" : "feed", id, ...body });
}

/** The gateway's end of one connection. */
export class Peer {
  isOpen = true;
  isFrozen = false;
  wasPinged = false;
  /** How long a reply takes. */
  delayMs = 1;
  readonly frames: string[] = [];

  constructor(
    private readonly venue: Venue,
    readonly gateway: number,
    private readonly events: SocketEvents,
  ) {
    this.reply({ type: "hello", version: 1, gateway, challenge: "00".repeat(32), ...this.#clock() });
  }

  reply(reply: object): void {
    if (this.isOpen) setTimeout(() => this.events.message(JSON.stringify([reply])), this.delayMs);
  }

  drop(): void {
    this.isOpen = false;
    setTimeout(() => this.events.closed("the connection was lost"), 1);
  }

  receive(frame: string): void {
    this.frames.push(frame);
    setTimeout(() => {
      if (this.isOpen && !this.isFrozen) for (const it of JSON.parse(frame) as api.Request[]) this.#serve(it);
    }, 1);
  }

  #clock(): { height: number; time_ms: number } {
    return {
      height: this.venue.heights.get(this.gateway) ?? HEIGHT,
      time_ms: Date.now() + this.venue.aheadMs,
    };
  }

  #serve(request: api.Request): void {
    if (request.type === "login") {
      const { public_key } = request;
      const sender = this.venue.senders.get(public_key);
      if (sender === undefined)
        this.reply({ type: "login_failed", public_key, reason: "this public key is not registered" });
      else this.reply({ type: "logged_in", public_key, sender, holder: 5 });
    } else if (request.type === "ping") {
      this.wasPinged = true;
      this.reply({
        type: "pong",
        id: request.id,
        ailing: this.venue.ailing.has(this.gateway),
        ...this.#clock(),
      });
    } else if (request.type !== "extend" && request.type !== "unsubscribe") {
      const asked = { peer: this, request };
      if (request.type === "query" && request.query.type === "header" && request.query.height === undefined) {
        reply(asked, { type: "header", header: this.#clock() });
      } else if (request.type === "submit" && "client" in request.action && !this.venue.isFinalized) {
        reply(asked, { type: "refused", error: { code: "invalid", message: "unknown field `client`" } });
      } else {
        this.venue.asked.push(asked);
      }
    }
  }
}

export class Venue {
  readonly peers: Peer[] = [];
  /** The requests that the test has yet to take. */
  asked: Asked[] = [];
  readonly heights = new Map<number, number>();
  readonly ailing = new Set<number>();
  /** These take no connections. */
  readonly down = new Set<number>();
  readonly senders = new Map([5, 6].map((it) => [signer(String(it)).publicKey, it]));
  /** How far its clock is ahead of the client's. */
  aheadMs = 0;
  isFinalized = true;

  constructor() {
    vi.useFakeTimers({
      toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval", "Date", "performance"],
    });
    // The real one runs on another thread, which the test's clock would not wait for.
    vi.spyOn(crypto.subtle, "digest").mockResolvedValue(new ArrayBuffer(32));
    onTestFinished(() => {
      vi.useRealTimers();
      vi.restoreAllMocks();
    });
  }

  /** The silence is long enough that the client leaves a gateway only when the script gives it cause. */
  options(gateways = 1): Options {
    const dial: Dial = (url, events) => {
      const gateway = Number(url.port) - 1;
      if (this.down.has(gateway)) throw new Error("the connection was refused");
      const peer = new Peer(this, gateway, events);
      this.peers.push(peer);
      return {
        send: (text) => peer.receive(text),
        close: () => (peer.isOpen = false),
        identity: () => new Uint8Array(),
        afterTurn: (flush) => process.nextTick(flush),
      };
    };
    const addresses = Array.from({ length: gateways }, (_, it) => `gateway.test:${it + 1}`);
    return { gateways: addresses, preferred: gateways, silenceMs: 60_000, dial };
  }

  async login(gateways = 1, changes: Partial<Options> = {}): Promise<[Sender, Client]> {
    const client = await soon(Client.connect({ ...this.options(gateways), ...changes }));
    onTestFinished(() => client.close());
    return [await soon(client.login(signer("5"))), client];
  }

  /** Takes the next request at any gateway, and gives it that reply, if any. */
  async take(body?: object): Promise<Asked> {
    const asked = await until(() => this.asked.shift(), "a request");
    if (body) reply(asked, body);
    return asked;
  }

  at(gateway: number): Peer[] {
    return this.peers.filter((it) => it.gateway === gateway && it.isOpen);
  }
}
