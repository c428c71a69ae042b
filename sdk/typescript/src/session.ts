/** The life of one connection: the greeting, every sender's login, and its end. */

import type { Reply, ReplyHello } from "./api.js";
import { Connection } from "./connection.js";
import { describe } from "./errors.js";
import type { Link } from "./link.js";
import { socketUrl } from "./options.js";
import type { Socket } from "./socket.js";
import { now, type Timer } from "./waiting.js";

const PROTOCOL_VERSION = 1;
const TURNS_PER_SILENCE = 8;
const LOGINS_IN_FLIGHT = 64;

export interface SessionEvents {
  /** The first senders are logged in. */
  ready(connection: Connection, hello: ReplyHello): void;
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
    if (this.#silentTurns >= TURNS_PER_SILENCE) this.#end("it went silent");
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
    for (let isReady = false; ; isReady = true) {
      const missing = [...link.signers.keys()].filter((sender) => !connection.senders.has(sender));
      const logins = missing.slice(0, LOGINS_IN_FLIGHT).map((sender) => link.logInAgain(connection, sender));
      const refusal = (await Promise.all(logins)).find(Boolean);
      if (refusal) this.#end(`login failed: ${refusal}`);
      if (this.#isOver) return;
      // Thousands of logins take seconds, which no cancel may wait for.
      if (!isReady) {
        clearInterval(this.#watch);
        this.#events.ready(connection, hello);
      }
      if (missing.length > 0) link.changed.notify();
      else if ([...link.signers.keys()].every((it) => connection.senders.has(it))) await link.changed.wait();
    }
  }
}
