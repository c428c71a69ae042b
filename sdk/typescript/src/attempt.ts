import type { Caller, Connection, Encoded, Final } from "./connection.js";
import { untold } from "./errors.js";
import type { Link } from "./link.js";
import { Backoff, now } from "./waiting.js";

export interface Message {
  readonly sender: number;
  readonly request: Encoded;
  readonly isCancel: boolean;
  /** No copy is sent after this. */
  readonly retryUntil: number;
  /** No reply is awaited after this. */
  readonly deadline: number;
  /** A copy has gone to the other gateway, whose verdict nobody may hear. */
  copied(): void;
  acked(): void;
}

/**
 * One copy of a message. A late one goes to the other gateway too, once the client's `Pair` advises it.
 * `onReply` gets the copy's final reply, or the other gateway's outcome if that comes first.
 */
export class Attempt implements Caller {
  readonly sentAt = now();
  readonly #link: Link;
  readonly #message: Message;
  #connection: Connection;
  #onReply: ((connection: Connection, reply: Final) => void) | undefined;
  #backoff: Backoff | undefined;

  constructor(
    link: Link,
    connection: Connection,
    message: Message,
    onReply: (connection: Connection, reply: Final) => void,
  ) {
    this.#link = link;
    this.#message = message;
    this.#connection = connection;
    this.#onReply = onReply;
    link.unanswered.add(this);
    connection.callFor(this, message.request);
  }

  get until(): number {
    return this.#message.deadline;
  }

  acked(): void {
    if (this.#onReply) this.#message.acked();
  }

  finish(reply: Final): void {
    const onReply = this.#onReply;
    if (!onReply) return;
    this.#onReply = undefined;
    this.#link.unanswered.remove(this);
    onReply(this.#connection, reply);
  }

  review(): void {
    const [link, message, time] = [this.#link, this.#message, now()];
    const isAtSecond = this.#connection === link.second;
    if (!this.#onReply || time >= message.retryUntil || !(isAtSecond || this.#connection === link.first)) {
      link.unanswered.remove(this);
      return;
    }
    if (!isAtSecond) link.pair.heard(this.#connection.heardAt);
    const againAt = link.pair.review(time, this.sentAt, message.isCancel, isAtSecond);
    link.review();
    if (againAt !== undefined) {
      link.unanswered.reviewAgain(this, againAt);
      return;
    }
    link.unanswered.remove(this);
    const other = isAtSecond ? link.first : link.second;
    if (other && link.carries(other, message.sender)) {
      message.copied();
      other.callFor(
        { until: message.retryUntil, finish: (reply) => this.#answered(other, reply) },
        message.request,
      );
    }
  }

  #answered(other: Connection, reply: Final): void {
    if (!this.#onReply) return;
    const verdict = reply?.type === "copy" ? reply.verdict : undefined;
    if (verdict?.type === "outcome") {
      this.#connection = other;
      this.finish(reply);
    } else {
      const askedMs = verdict?.type === "refused" ? (verdict.error.throttle?.retry_after_ms ?? 0) : 0;
      this.#link
        .sleep(askedMs + (this.#backoff ??= new Backoff()).nextMs())
        .then(() => this.review(), untold);
    }
  }
}
