/** Queries, asked of a gateway that must not be behind what the client has been told. */

import type { Answer, Query } from "./api.js";
import { type Connection, Encoded } from "./connection.js";
import { QueryFailed } from "./errors.js";
import type { Link } from "./link.js";
import type { Told } from "./told.js";
import { Backoff } from "./waiting.js";

// These never change once they are there, and so can be read while no blocks are made.
const RECORDS = ["fate", "details", "block", "certificate", "certificates"];
const STATELESS = ["share", "usage"];

/** Another attempt may be answered: at the same connection if `busy`, and best at another if `unavailable`. */
export class Setback extends Error {
  constructor(readonly kind?: "busy" | "unavailable") {
    super(kind);
  }
}

/** Repeats `attempt` past setbacks, at another gateway after one that is unavailable. */
export async function persist<T>(
  link: Link,
  sender: number,
  until: number,
  choose: () => Promise<Connection>,
  attempt: (asker: Asker) => Promise<T>,
): Promise<T> {
  let failed: Connection | undefined;
  for (const backoff = new Backoff(); ; await link.sleep(backoff.nextMs(), until)) {
    const connection = (failed && link.insteadOf(failed, sender)) ?? (await choose());
    try {
      return await attempt(new Asker(link, connection, sender, until));
    } catch (error) {
      if (!(error instanceof Setback)) throw error;
      if (error.kind === "unavailable") link.couldNotRead((failed = connection));
    }
  }
}

/** Whether an answer about a record holds however far behind its gateway is. */
function isFinal(answer: Answer): boolean {
  if (answer.type === "error") return answer.error.code === "too_old" || answer.error.code === "epoch_ended";
  return answer.type !== "fate" || (answer.fate.type !== "unseen" && answer.fate.type !== "committed");
}

/** The newest block that an answer shows something of, and whether that is sealed. */
function dateOf(answer: Answer): [number, boolean] | undefined {
  switch (answer.type) {
    // A view of one block may already hold the next one's cancels and post-only orders.
    case "book":
      return [answer.book.height + 1, false];
    case "account":
      return [answer.account.height + 1, false];
    case "margin":
      return [answer.margin.height + 1, false];
    case "status":
      return [answer.status.height + 1, false];
    case "header":
      return [answer.header.height, true];
    case "block":
      return [answer.block.header.height, true];
    case "fate":
      return answer.fate.type === "ran" ? [answer.fate.outcome.height, false] : undefined;
    default:
      return undefined;
  }
}

/** One attempt, on one connection. Its methods throw `Setback`. */
export class Asker {
  constructor(
    private readonly link: Link,
    readonly connection: Connection,
    private readonly sender: number,
    private readonly until: number,
  ) {}

  async askInOrder(query: Query, told: Told): Promise<Answer> {
    const isRecord =
      query.type === "header" ? typeof query.height === "number" : RECORDS.includes(query.type);
    let answer = isRecord && told.isAheadOf(this.connection) ? await this.#ask(query) : undefined;
    if (!answer || !isFinal(answer)) {
      await this.catchUp(told);
      answer = await this.#ask(query);
    }
    if (answer.type === "error") throw new QueryFailed(answer.error);
    const date = dateOf(answer);
    if (date) this.link.hear(this.connection, ...date);
    else if (!isRecord && !STATELESS.includes(query.type))
      this.link.hear(this.connection, (await this.#sealedByNow()) + 1);
    return answer;
  }

  /** Returns if the node that answers here has all that was `told`. */
  async catchUp(told: Told): Promise<void> {
    if (told.isAheadOf(this.connection) && (await this.#sealed()) < told.dueFrom(this.connection))
      throw new Setback();
  }

  /** Dates an answer that has just come. It waits out `busy`, or the answer would be asked for again. */
  async #sealedByNow(): Promise<number> {
    // A header that another query gets meanwhile is as good.
    for (
      const [backoff, before] = [new Backoff(), this.connection.sealed];
      this.connection.sealed === before;
    ) {
      try {
        return await this.#sealed();
      } catch (error) {
        if (!(error instanceof Setback && error.kind === "busy")) throw error;
        await this.link.sleep(backoff.nextMs(), this.until);
      }
    }
    return this.connection.sealed;
  }

  /** A pong would not do: queries may go to a follower, which has a height of its own. */
  async #sealed(): Promise<number> {
    const answer = await this.#ask({ type: "header" });
    if (answer.type !== "header")
      throw answer.type === "error" ? new QueryFailed(answer.error) : new Setback();
    return (this.connection.sealed = answer.header.height);
  }

  async #ask(query: Query): Promise<Answer> {
    const reply = await this.connection.call(
      new Encoded({ type: "query", sender: this.sender, query }),
      this.until,
    );
    if (reply?.type !== "answer") throw new Setback();
    const code = reply.answer.type === "error" ? reply.answer.error.code : undefined;
    if (code === "busy" || code === "unavailable") throw new Setback(code);
    return reply.answer;
  }
}
