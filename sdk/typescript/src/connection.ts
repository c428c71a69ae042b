/**
 * One WebSocket to one gateway: it matches replies to requests, and retries nothing. When it ends, everyone
 * who waits on it is given `undefined`.
 */

import type {
  Reply,
  ReplyAnswer,
  ReplyCopy,
  ReplyFeed,
  ReplyFeedEnded,
  ReplyHello,
  ReplyLoggedIn,
  ReplyLoginFailed,
  ReplyPong,
} from "./api.js";
import { toJson } from "./json.js";
import { isKnownUpdate, isKnownVerdict } from "./later.js";
import { type Signer, signLogin, utf8 } from "./signer.js";
import type { Socket } from "./socket.js";
import { now, Queue, Signal, type Timer } from "./waiting.js";

export const MAX_MESSAGE_BYTES = 64 * 1024;
// Updates held for a subscriber that is not reading. Past that, it resumes from its cursor.
const FEED_DEPTH = 1024;
const BATCH = 256;
const SWEEP_EVERY_MS = 250;
// What an id, and the brackets of a batch, add to a request.
const ENVELOPE_BYTES = '["id":4294967295,]'.length;

/** A request that has no id yet. It is encoded once, so that no later change can make a retry differ. */
export class Encoded {
  readonly #members: string;
  readonly bytes: number;

  constructor(request: object) {
    const text = toJson(request);
    this.#members = text.slice(1);
    this.bytes = (/[^ -~]/.test(text) ? utf8(text).length : text.length) + ENVELOPE_BYTES;
  }

  /** The gateway would close the connection, on every other message too. */
  get isTooLong(): boolean {
    return this.bytes > MAX_MESSAGE_BYTES;
  }

  text(id?: number): string {
    return id === undefined ? `{${this.#members}` : `{"id":${id},${this.#members}`;
  }
}

const PING = new Encoded({ type: "ping" });
const UNSUBSCRIBE = new Encoded({ type: "unsubscribe" });

export type Final = ReplyCopy | ReplyAnswer | ReplyPong | undefined;
type LoginReply = ReplyLoggedIn | ReplyLoginFailed | undefined;

export interface Caller {
  /** The call is given up soon after this. */
  readonly until: number;
  finish(reply: Final): void;
  /** The copy is in a committed batch. */
  acked?(): void;
}

/** The replies to one subscription. */
export class Feed {
  readonly replies = new Queue<ReplyFeed | ReplyFeedEnded>();
  readonly changed = new Signal();
  /** No more will be added. */
  isOver = false;

  constructor(
    readonly connection: Connection,
    readonly id: number,
  ) {}
}

export class Connection {
  isClosed = false;
  readonly gateway: number;
  /** When a request was last answered. A feed does not show that the gateway reads. */
  heardAt = now();
  /** The block of the newest outcome that came this way, and when it came. */
  readonly newestOutcome = { height: 0, at: -Infinity };
  /** The newest block that the node which answers its queries has shown. */
  sealed = 0;
  readonly senders = new Set<number>();

  readonly #socket: Socket;
  readonly #challenge: string;
  #readAt = now();
  #lastId = 0;
  #unsent: string[] = [];
  #unsentBytes = 0;
  #sweep: Timer | undefined;
  readonly #calls = new Map<number, Caller>();
  readonly #feeds = new Map<number, Feed>();
  readonly #logins = new Map<string, { reply: Promise<LoginReply>; finish: (reply: LoginReply) => void }>();

  constructor(
    socket: Socket,
    hello: ReplyHello,
    /** Ends the connection, and says why. */
    readonly leave: (why: string) => void,
  ) {
    this.#socket = socket;
    this.#challenge = hello.challenge;
    this.gateway = hello.gateway;
    this.#send(new Encoded({ type: "extend" }));
  }

  /** Sends a request that has one final reply. */
  call(request: Encoded, until = Infinity): Promise<Final> {
    return new Promise((finish) => this.callFor({ until, finish }, request));
  }

  callFor(caller: Caller, request: Encoded): void {
    if (this.isClosed) {
      caller.finish(undefined);
      return;
    }
    const id = this.#nextId();
    this.#send(request, id);
    this.#calls.set(id, caller);
    // One sweep for all calls costs far less than a timer for each.
    this.#sweep ??= setInterval(() => this.#giveUpOnOverdueCalls(), SWEEP_EVERY_MS);
  }

  async ping(until?: number): Promise<ReplyPong | undefined> {
    const reply = await this.call(PING, until);
    return reply?.type === "pong" ? reply : undefined;
  }

  /** It is rejected only if the signer fails. */
  login(signer: Signer): Promise<LoginReply> {
    if (this.isClosed) return Promise.resolve(undefined);
    const name = signer.publicKey.toLowerCase();
    const begun = this.#logins.get(name);
    if (begun) return begun.reply;
    let finish!: (reply: LoginReply) => void;
    const reply = new Promise<LoginReply>((resolve, reject) => {
      finish = resolve;
      signLogin(signer, this.#challenge, this.#socket.identity())
        .then((signature) => this.#send(new Encoded({ type: "login", public_key: name, signature })))
        .catch(reject);
    }).finally(() => this.#logins.delete(name));
    this.#logins.set(name, { reply, finish });
    return reply;
  }

  subscribe(request: Encoded): Feed {
    const feed = new Feed(this, this.#nextId());
    this.#send(request, feed.id);
    if (this.isClosed) feed.isOver = true;
    else this.#feeds.set(feed.id, feed);
    return feed;
  }

  unsubscribe(feed: Feed): void {
    if (!this.#feeds.delete(feed.id)) return;
    feed.isOver = true;
    feed.changed.notify();
    this.#send(UNSUBSCRIBE, feed.id);
  }

  /** Makes every subscriber resume from its cursor, at the gateway that is then in use. */
  endFeeds(): void {
    for (const feed of this.#feeds.values()) this.unsubscribe(feed);
  }

  /** When bytes last came, if they left a reply incomplete. */
  get arrivingAt(): number {
    const receivedAt = this.#socket.receivedAt ?? -Infinity;
    return receivedAt > this.#readAt ? receivedAt : -Infinity;
  }

  /** For the session, which has closed the socket. */
  close(): void {
    this.isClosed = true;
    clearInterval(this.#sweep);
    for (const id of this.#calls.keys()) this.#finish(id, undefined);
    for (const login of this.#logins.values()) login.finish(undefined);
    this.endFeeds();
  }

  receive(replies: readonly Reply[]): void {
    this.#readAt = now();
    for (const reply of replies) this.#deliver(reply);
  }

  /** A reply or an update of a later release is skipped. */
  #deliver(reply: Reply): void {
    switch (reply.type) {
      case "copy": {
        const { verdict } = reply;
        if (verdict.type === "outcome" && verdict.outcome.height >= this.newestOutcome.height) {
          this.newestOutcome.height = verdict.outcome.height;
          this.newestOutcome.at = this.#readAt;
        }
        // A verdict of a later release leaves its copy in doubt.
        if (verdict.type === "ack") this.#calls.get(reply.id)?.acked?.();
        else this.#finish(reply.id, isKnownVerdict(verdict) ? reply : undefined);
        break;
      }
      case "feed":
      case "feed_ended": {
        const feed = this.#feeds.get(reply.id);
        if (!feed || (reply.type === "feed" && !isKnownUpdate(reply.update))) break;
        if (feed.replies.length < FEED_DEPTH) feed.replies.push(reply);
        else this.unsubscribe(feed);
        feed.changed.notify();
        break;
      }
      case "answer":
      case "pong":
        this.#finish(reply.id, reply);
        break;
      case "logged_in":
      case "login_failed":
        if (reply.type === "logged_in") this.senders.add(reply.sender);
        this.heardAt = this.#readAt;
        this.#logins.get(reply.public_key)?.finish(reply);
        break;
      case "goodbye":
        this.leave(`it said goodbye: ${reply.reason}`);
        break;
      case "error":
        this.leave(`it could not read a request: ${reply.error.message}`);
    }
  }

  #finish(id: number, reply: Final): void {
    if (reply) this.heardAt = this.#readAt;
    const caller = this.#calls.get(id);
    this.#calls.delete(id);
    caller?.finish(reply);
  }

  #giveUpOnOverdueCalls(): void {
    const time = now();
    for (const [id, caller] of this.#calls) if (caller.until < time) this.#finish(id, undefined);
  }

  #nextId(): number {
    do this.#lastId = (this.#lastId + 1) >>> 0;
    while (this.#calls.has(this.#lastId) || this.#feeds.has(this.#lastId));
    return this.#lastId;
  }

  #send(request: Encoded, id?: number): void {
    if (request.isTooLong) throw new RangeError(`the message is over ${MAX_MESSAGE_BYTES} bytes`);
    if (this.#unsent.length === BATCH || this.#unsentBytes + request.bytes > MAX_MESSAGE_BYTES) this.#flush();
    if (this.#unsent.push(request.text(id)) === 1) this.#socket.afterTurn(() => this.#flush());
    this.#unsentBytes += request.bytes;
  }

  #flush(): void {
    if (this.#unsent.length > 0 && !this.isClosed) this.#socket.send(`[${this.#unsent.join()}]`);
    this.#unsent = [];
    this.#unsentBytes = 0;
  }
}
