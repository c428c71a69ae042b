/** Streams that carry on from their cursor, at any gateway, with no gap or repeat. */

import type { Header, ReplyFeed, ReplyFeedEnded, Topic, Update } from "./api.js";
import { persist } from "./asking.js";
import { type Connection, Encoded, type Feed } from "./connection.js";
import { QueryFailed } from "./errors.js";
import type { Link } from "./link.js";
import { Cell, type Observable } from "./observable.js";
import { Told } from "./told.js";
import { Backoff, now } from "./waiting.js";

interface UpdateTypes {
  headers: "header";
  blocks: "block";
  book: "book_snapshot" | "levels";
  depth: "book_snapshot";
}

/** The type of a topic's updates. */
export type UpdateOf<T extends Topic> = Extract<
  Update,
  { type: T["type"] extends keyof UpdateTypes ? UpdateTypes[T["type"]] : T["type"] }
>;

export interface Delivery<U> {
  readonly height: number;
  readonly update: U;
}

/** While it is `resuming`, updates are held up, and none is lost. */
export type SubscriptionState = "following" | "resuming" | "closed";

/**
 * A block that was sealed after this call began. A gateway that is cut off, or catching up, shows an old block
 * as its newest, but its clock runs on. Those after it must not be passed over by their times: a block that an
 * outage holds up keeps its time.
 */
async function present(link: Link, newestHeader: () => Promise<Header>): Promise<number> {
  let askedMs = Infinity;
  for (const [until, backoff] = [link.patience, new Backoff()]; ; await link.sleep(backoff.nextMs(), until)) {
    const pong = await (await link.connection(until)).ping(until);
    if (!pong || pong.height === 0) continue;
    // A restore may set the clock back meanwhile.
    askedMs = Math.min(askedMs, pong.time_ms);
    const header = await newestHeader();
    if (header.time_ms >= askedMs) return header.height;
  }
}

/**
 * Read it with `for await (const { height, update } of subscription)`. Leaving that loop closes it.
 *
 * It waits through any outage. A book that has fallen behind the kept history starts again with a snapshot, and
 * any other topic then throws `QueryFailed`. It ends when it or its client is closed.
 */
export class Subscription<U extends Update> implements AsyncIterableIterator<Delivery<U>> {
  readonly #link: Link;
  readonly #sender: number;
  readonly #topic: Topic;
  readonly #state = new Cell<SubscriptionState>("resuming");
  #cursor: number | undefined;
  #feed: Feed | undefined;
  #reading: Promise<unknown> = Promise.resolve();
  /** The connection that has just called it unavailable. */
  #failed: Connection | undefined;
  /** It has had no update since it left a connection, which may hold its place for a few seconds yet. */
  #hasMoved = false;
  #atLimitSince: number | undefined;
  #backoff = new Backoff();
  #stopResuming: (() => void) | undefined;

  private constructor(link: Link, sender: number, topic: Topic, from: number | undefined) {
    this.#link = link;
    this.#sender = sender;
    this.#topic = { ...topic };
    this.#cursor = from;
  }

  /** @internal */
  static async open<U extends Update>(
    link: Link,
    sender: number,
    newestHeader: () => Promise<Header>,
    topic: Topic,
    from: number | undefined,
  ): Promise<Subscription<U>> {
    const it = new Subscription<U>(link, sender, topic, from);
    // "Now" is pinned here: a connection may end before the first update tells us where we are.
    if (!it.#isBook) it.#cursor ??= (await present(link, newestHeader)) + 1;
    await it.#subscribe(link.patience);
    return it;
  }

  /** The first block not delivered yet. It is `undefined` while a book waits for its snapshot. */
  get cursor(): number | undefined {
    return this.#cursor;
  }

  /** It changes only while the subscription is being read. */
  get state(): Observable<SubscriptionState> {
    return this.#state;
  }

  close(): void {
    this.#state.set("closed");
    this.#stopResuming?.();
    this.#unsubscribe();
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  next(): Promise<IteratorResult<Delivery<U>, undefined>> {
    const result = this.#reading.then(() => this.#read());
    this.#reading = result.catch(() => this.close());
    return result;
  }

  return(): Promise<IteratorReturnResult<undefined>> {
    this.close();
    return Promise.resolve({ done: true, value: undefined });
  }

  get #isBook(): boolean {
    return this.#topic.type === "book" || this.#topic.type === "depth";
  }

  #isOver(): boolean {
    return this.#state.value === "closed" || this.#link.isClosed;
  }

  async #read(): Promise<IteratorResult<Delivery<U>, undefined>> {
    while (!this.#isOver()) {
      const feed = this.#feed;
      const reply = feed?.replies.shift();
      if (!feed) await this.#resume();
      else if (!reply && !feed.isOver) await feed.changed.wait();
      else if (this.#take(reply, feed.connection))
        return { value: { height: reply.height, update: reply.update as U } };
    }
    return this.return();
  }

  /** Whether it is an update. Anything else has ended the stream at that connection. */
  #take(reply: ReplyFeed | ReplyFeedEnded | undefined, connection: Connection): reply is ReplyFeed {
    const [link, failed, atLimitSince] = [this.#link, this.#failed, this.#atLimitSince];
    this.#failed = this.#atLimitSince = undefined;
    if (reply?.type !== "feed") {
      this.#hasMoved ||= !reply || (failed !== undefined && failed !== connection);
      this.#unsubscribe();
      this.#state.set("resuming");
      if (reply) this.#heed(reply, connection, atLimitSince ?? now());
      return false;
    }
    // Feeds do not stay on a spare, so one that serves what the first cannot takes its place.
    if (failed && failed === link.current() && failed !== connection)
      link.dismiss(failed, "it cannot serve feeds");
    const { update } = reply;
    // A margin is read after the block that called for it.
    const shown = Math.max(reply.height, update.type === "margin" ? update.margin.height : 0);
    link.hear(connection, shown, true);
    if (update.type === "tickers" || update.type === "margin") link.hear(connection, shown + 1);
    this.#cursor = shown + 1;
    this.#backoff = new Backoff();
    this.#hasMoved = false;
    return true;
  }

  #heed({ error, next }: ReplyFeedEnded, connection: Connection, atLimitSince: number): void {
    const mayWait = this.#hasMoved && now() < atLimitSince + this.#link.settings.patienceMs;
    if (error.code === "too_old" && this.#isBook) this.#cursor = undefined;
    else if (error.code === "too_many_subscriptions" && mayWait) this.#atLimitSince = atLimitSince;
    else if (error.code !== "busy" && error.code !== "unavailable") throw new QueryFailed(error);
    else if (this.#cursor !== undefined) this.#cursor = Math.max(this.#cursor, next ?? 0);
    if (error.code === "unavailable") this.#link.couldNotRead((this.#failed = connection));
  }

  async #resume(): Promise<void> {
    try {
      await new Promise<void>((resolve, reject) => {
        this.#stopResuming = resolve;
        const paused = this.#link.sleep(this.#backoff.nextMs());
        paused.then(() => this.#subscribe(Infinity)).then(resolve, reject);
      });
    } catch (error) {
      if (!this.#isOver()) throw error;
    }
  }

  async #subscribe(until: number): Promise<void> {
    const [link, sender] = [this.#link, this.#sender];
    // A snapshot is of the gateway's present, which must not be this client's past.
    const told = this.#cursor === undefined ? link.told : new Told();
    const choose = async () =>
      (this.#failed && link.insteadOf(this.#failed, sender)) ?? link.connection(until, sender);
    await persist(link, sender, until, choose, async (asker) => {
      if (!this.#isOver()) await asker.catchUp(told);
      if (this.#isOver()) return;
      const request = new Encoded({ type: "subscribe", sender, topic: this.#topic, from: this.#cursor });
      this.#feed = asker.connection.subscribe(request);
      this.#state.set("following");
    });
  }

  #unsubscribe(): void {
    this.#feed?.connection.unsubscribe(this.#feed);
    this.#feed = undefined;
  }
}
