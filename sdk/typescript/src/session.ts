/** The life of one connection: the greeting, every sender's login, and its end. */

import type { Reply, ReplyHello } from "./api.js";
import { Connection } from "./connection.js";
import { describe } from "./errors.js";
import { type Link, UNSIGNED } from "./link.js";
import { socketUrl } from "./options.js";
import type { Socket } from "./socket.js";
import { Backoff, now, type Timer, within } from "./waiting.js";

const PROTOCOL_VERSION = 1;
const TURNS_PER_SILENCE = 8;
const LOGINS_IN_FLIGHT = 64;
// After many failures, Chromium holds each new socket back for up to this long.
const HELD_BACK_MS = 5000;

export interface SessionEvents {
  /** The first senders are logged in. */
  ready(connection: Connection, hello: ReplyHello): void;
  /** It has not been greeted in time, and goes on for a little longer. */
  overdue(why: string): void;
  ended(why: string): void;
}

export class Session {
  readonly #link: Link;
  readonly #events: SessionEvents;
  readonly #beganAt = now();
  readonly #socket: Socket | undefined;
  readonly #watch: Timer;
  #connection: Connection | undefined;
  #isOver = false;
  #silentTurns = 0;
  #heardAt = -Infinity;

  constructor(link: Link, gateway: string, events: SessionEvents) {
    this.#link = link;
    this.#events = events;
    this.#watch = setInterval(() => this.#checkProgress(), link.settings.silenceMs / TURNS_PER_SILENCE);
    try {
      this.#socket = link.settings.dial(socketUrl(gateway), {
        message: (text) => this.#receive(text),
        closed: (why) => this.#end(why),
      });
    } catch (error) {
      queueMicrotask(() => this.#end(describe(error)));
    }
  }

  close(): void {
    if (this.#isOver) return;
    this.#isOver = true;
    clearInterval(this.#watch);
    this.#socket?.close();
    this.#connection?.close();
  }

  #end(why: string): void {
    if (this.#isOver) return;
    this.close();
    this.#events.ended(why);
  }

  /**
   * Watches a gateway that is not ready yet. It counts its own turns, not time, so a program that blocks the
   * event loop does not make a healthy gateway look dead.
   */
  #checkProgress(): void {
    const heardAt = this.#connection?.heardAt ?? -Infinity;
    this.#silentTurns = heardAt === this.#heardAt ? this.#silentTurns + 1 : 0;
    this.#heardAt = heardAt;
    const overdueMs = (this.#silentTurns / TURNS_PER_SILENCE - 1) * this.#link.settings.silenceMs;
    if (overdueMs >= (this.#connection ? 0 : HELD_BACK_MS)) this.#end("it went silent");
    else if (overdueMs === 0) this.#events.overdue("it went silent");
    else void this.#connection?.ping();
  }

  #receive(text: string): void {
    if (this.#isOver) return;
    try {
      const replies = JSON.parse(text) as Reply[];
      if (!this.#connection) this.#greet(replies.shift());
      this.#connection?.receive(replies);
    } catch (error) {
      this.#end(`its reply could not be read: ${describe(error)}`);
    }
  }

  #greet(hello: Reply | undefined): void {
    const link = this.#link;
    if (hello?.type !== "hello" || hello.version !== PROTOCOL_VERSION) {
      this.#end(`it began with ${JSON.stringify(hello)}`);
    } else if (link.hasOneAddress && link.first?.gateway === hello.gateway) {
      this.#end("it led to the same gateway again");
    } else if (this.#socket) {
      link.clock.observe(hello.height, hello.time_ms, now() - this.#beganAt);
      this.#connection = new Connection(this.#socket, hello, (why) => this.#end(why));
      void this.#keepLoggedIn(this.#connection, hello);
    }
  }

  async #keepLoggedIn(connection: Connection, hello: ReplyHello): Promise<void> {
    const link = this.#link;
    // A signer that fails or is slow holds up no other sender. It is asked again once they have had their turns.
    const [setAside, backoff] = [new Set<number>(), new Backoff()];
    const logIn = async (sender: number): Promise<void> => {
      const login = link.logInAgain(connection, sender).then((refusal) => {
        if (refusal && refusal !== UNSIGNED) this.#end(`login failed: ${refusal}`);
        if (connection.senders.has(sender) && setAside.has(sender)) link.changed.notify();
      });
      await within(now() + link.settings.silenceMs, login);
      if (!connection.senders.has(sender) && link.signers.has(sender)) setAside.add(sender);
    };
    const missing = () =>
      [...link.signers.keys()].filter((it) => !connection.senders.has(it) && !setAside.has(it));
    for (let isReady = false; ; isReady = true) {
      const next = missing().slice(0, LOGINS_IN_FLIGHT);
      await Promise.all(next.map(logIn));
      if (this.#isOver) return;
      // Thousands of logins take seconds, which no cancel may wait for.
      if (!isReady) {
        clearInterval(this.#watch);
        this.#events.ready(connection, hello);
      }
      if (next.some((it) => !setAside.has(it))) link.changed.notify();
      if (missing().length > 0) continue;
      await link.changed.wait(setAside.size > 0 ? now() + backoff.nextMs() : Infinity);
      setAside.clear();
    }
  }
}
