/**
 * Folds the copies of one key into one fate.
 *
 * One copy is in flight at a time, or two while a gateway is in trouble. A copy that is not explicitly refused
 * may have entered a batch, and from then on only the venue's replicated word settles the key: an outcome, or
 * "never ran".
 */

import { isPlacement, removed, trafficClass } from "./actions.js";
import type { Action, Class, FateRan, Key, Problem, Verdict } from "./api.js";
import { Asker, Setback } from "./asking.js";
import { Attempt, type Message } from "./attempt.js";
import type { ChainLink, Chains } from "./chains.js";
import { createdMs, KEY_FUTURE_MS, KEY_LIFETIME_MS } from "./clock.js";
import { type Connection, Encoded, type Final, MAX_MESSAGE_BYTES } from "./connection.js";
import { explain, lacksDetails } from "./details.js";
import { Expired, Failure, FateUnknown, KeyReused, Refused, untold } from "./errors.js";
import type { Link } from "./link.js";
import { ACKED, IN_DOUBT, Progress, SENDING, type Settled } from "./pending.js";
import type { Reader } from "./reader.js";
import type { Told } from "./told.js";
import { Backoff, now, type Semaphore, within } from "./waiting.js";

const NEVER_SENT: Problem = { code: "unavailable", message: "no gateway could be reached" };
const NO_TURN: Problem = { code: "invalid", message: "the order that it replaces had no fate in time" };
const TOO_LONG: Problem = { code: "invalid", message: `the message is over ${MAX_MESSAGE_BYTES} bytes` };
const BEHIND = "a gateway that may be behind what this client has been told called it invalid";
const WORTH_RETRYING = ["throttled", "unavailable", "key_in_future"];

/** After a throttle, the sender sends nothing in that class for as long as the venue asked. */
interface Pause {
  readonly until: number;
  readonly cause: Problem;
}

/** What the messages of one sender have in common. */
export interface Origin {
  readonly link: Link;
  readonly reader: Reader;
  readonly chains: Chains;
  readonly pauses: Map<Class | undefined, Pause>;
}

export interface Sending {
  key?: Key;
  /** The key may have been sent before this client had it. */
  isResent?: boolean;
  /** The caller has taken room in this, which is given back with the fate. */
  window?: Semaphore;
  /** No copy is sent, for this reason, but a key that is resent is still looked up. */
  withheld?: Problem;
  /** The time for retries counts from then. */
  calledAt?: number;
  /** Waits until the switch covers the key, and says why if it gives up. */
  covered?: (until: number) => Promise<Problem | undefined>;
  /** Where the first copy goes. */
  via?: Connection;
  /** It is not sent after so long, and never looked up. */
  worthMs?: number;
  /** A throttle ends it, if no copy is in doubt. */
  yieldsToThrottle?: boolean;
}

/** Where a copy went, and its final reply. */
type Copy = [Connection, Final];

const verdictOf = (reply: Final): Verdict => (reply?.type === "copy" ? reply.verdict : { type: "in_doubt" });

/** Whether the same action may fare better under a new key. */
export const mayPass = (fate: Settled): boolean =>
  fate instanceof Refused ? WORTH_RETRYING.includes(fate.problem.code) : fate instanceof Failure;

export class Tracker implements Message {
  readonly pending: Progress;
  readonly sender: number;
  readonly request: Encoded;
  readonly isCancel: boolean;
  readonly deadline: number;
  retryUntil: number;
  /** What a resent key did, if that had to be asked. */
  lookedUp: FateRan | undefined;
  /** Otherwise its outcome may be that of another client's copy. */
  ranOwnCopy = false;

  readonly #origin: Origin;
  readonly #link: Link;
  readonly #how: Sending;
  readonly #key: Key;
  readonly #class: Class | undefined;
  readonly #isQuote: boolean;
  readonly #priced: string[] | undefined;
  readonly #removes: Key[] | "all";
  readonly #inChain: ChainLink | undefined;
  readonly #told: Told;
  #isInDoubt: boolean;
  #lastRefusal = NEVER_SENT;
  #sentAt = now();
  /** The gateway that called the last copy in doubt, and when. */
  #doubted: { connection: Connection; since: number } | undefined;
  /** The last copy went to a gateway that had not shown all that was told before this message. */
  #wentBehind = false;

  /** Sends the first copy at once if it can, so that messages leave in the order of their keys. */
  constructor(origin: Origin, action: Action, how: Sending) {
    const { link, reader, chains } = origin;
    const [key, time] = [how.key ?? link.clock.freshKey(), this.#sentAt];
    this.#origin = origin;
    this.#link = link;
    this.#how = how;
    this.#key = key;
    this.#told = link.told;
    this.#class = trafficClass(action);
    this.#isQuote = action.type === "quote";
    this.#priced = action.type === "prices" ? Object.keys(action.prices).sort() : undefined;
    this.#removes = removed(reader.id, action);
    this.#isInDoubt = how.isResent ?? false;
    this.pending = new Progress(key);
    this.sender = reader.id;
    this.request = new Encoded({ type: "submit", sender: reader.id, key, action });
    this.isCancel = this.#class === "cancel" || this.#class === "exit";
    const lifeMs = KEY_LIFETIME_MS + Math.min(createdMs(key) - link.clock.nowMs(), KEY_FUTURE_MS);
    this.deadline = time + Math.min(lifeMs, how.worthMs ?? Infinity);
    this.retryUntil = Math.min((how.calledAt ?? time) + link.settings.retryForMs, this.deadline);
    if (isPlacement(action)) this.#inChain = chains.add(reader.id, key, action, this.#isInDoubt);
    link.pair.sent();

    const withheld = this.request.isTooLong ? TOO_LONG : how.withheld;
    const connection = how.via ?? link.current(reader.id);
    if (withheld) [this.#lastRefusal, this.retryUntil] = [withheld, time];
    if (withheld || how.covered || !connection || this.#pause() || this.#inChain?.isWaiting)
      void this.#persevere();
    else this.#send(connection, (went, reply) => this.#firstAnswered(went, reply));
  }

  copied(): void {
    this.#isInDoubt = true;
    this.#showDoubt();
  }

  acked(): void {
    this.pending.state.set(ACKED);
  }

  #showDoubt(): void {
    if (this.pending.state.value !== ACKED) this.pending.state.set(IN_DOUBT);
  }

  #send(connection: Connection, onReply: (...copy: Copy) => void): void {
    this.#wentBehind = this.#told.isAheadOf(connection);
    this.#sentAt = new Attempt(this.#link, connection, this, onReply).sentAt;
  }

  /** Nearly every first copy gets an outcome, which then needs no more promises. */
  #firstAnswered(connection: Connection, reply: Final): void {
    const verdict = verdictOf(reply);
    if (verdict.type === "outcome" && !lacksDetails(verdict.outcome, verdict.duplicate)) {
      this.#link.hear(connection, verdict.outcome.height);
      this.ranOwnCopy = !verdict.duplicate;
      this.#report(verdict.outcome);
    } else {
      // By then the keeper has heard of a lost connection too.
      queueMicrotask(() => void this.#persevere([connection, reply]));
    }
  }

  #report(fate: Settled): void {
    const link = this.#link;
    if (!(fate instanceof Failure)) {
      link.resting.ran(this.sender, this.#key, fate.effect, this.#removes);
      if (!(link.hasTraded || link.second || link.hasOneAddress)) link.review();
      link.hasTraded = true;
      if (this.#class === "cancel" || this.#class === "make") link.pair.waited(now() - this.#sentAt);
    }
    this.#how.window?.release();
    if (this.#inChain) this.#origin.chains.settle(this.#key, fate);
    this.pending.settle(fate);
  }

  async #persevere(first?: Copy): Promise<void> {
    let fate: Settled | undefined;
    try {
      const problem = this.#how.covered && (await this.#how.covered(this.retryUntil));
      if (problem) [this.#lastRefusal, this.retryUntil] = [problem, now()];
      const turn = this.#inChain?.turn;
      if (turn && now() < this.retryUntil && !(await turn.wait(this.retryUntil))) this.#lastRefusal = NO_TURN;
      fate = (await this.#sendUntilSettled(first)) ?? (await this.#conclude());
      // The outcome is known by now, and stands even if this fails.
      if (fate && !(fate instanceof Failure) && lacksDetails(fate, true)) {
        explain(fate, await this.#origin.reader.details(this.#key), this.#priced);
      }
    } catch (error) {
      untold(error);
    } finally {
      this.#report(fate ?? new FateUnknown(this.#key));
    }
  }

  async #sendUntilSettled(first: Copy | undefined): Promise<Settled | undefined> {
    const [link, backoff] = [this.#link, new Backoff()];
    for (
      let dueAt = now(), copy = first ?? (await this.#nextCopy(dueAt));
      copy;
      copy = await this.#nextCopy(dueAt)
    ) {
      const [connection, verdict] = [copy[0], verdictOf(copy[1])];
      if (verdict.type === "outcome") link.hear(connection, verdict.outcome.height);
      this.ranOwnCopy = verdict.type === "outcome" && !verdict.duplicate;
      const fate = this.#fateOf(verdict);
      if (fate) {
        this.#leaveDoubtedFor(connection);
        return fate;
      }
      if (verdict.type === "refused") await this.#heed(verdict.error, connection);
      else this.#doubt(connection);
      // With no wait, what a lost connection held goes to the second gateway in its order.
      const isHandedOver = verdict.type !== "refused" && connection.isClosed && link.current(this.sender);
      const askedMs = verdict.type === "refused" ? (verdict.error.throttle?.retry_after_ms ?? 0) : 0;
      dueAt = now() + (isHandedOver ? 0 : askedMs + backoff.nextMs());
    }
    return undefined;
  }

  #doubt(connection: Connection): void {
    this.#isInDoubt = true;
    this.#doubted = connection.isClosed ? undefined : { connection, since: now() };
    this.#showDoubt();
  }

  async #heed(refusal: Problem, connection: Connection): Promise<void> {
    this.#lastRefusal = refusal;
    if (refusal.throttle) {
      this.#origin.pauses.set(refusal.throttle.class, {
        until: now() + refusal.throttle.retry_after_ms,
        cause: refusal,
      });
    } else if (refusal.code === "unavailable") {
      this.#link.dismiss(connection, "it cannot reach a quorum");
    } else if (refusal.code === "invalid" && this.#wentBehind) {
      // It may not know of a market that this client has seen listed.
      this.#lastRefusal = { code: "unavailable", message: `${BEHIND}: ${refusal.message}` };
      const asker = new Asker(this.#link, connection, this.sender, this.retryUntil);
      await asker.catchUp(this.#told).catch((error: unknown) => error instanceof Setback || untold(error));
    }
  }

  /** `other` has delivered. The gateway that could not is left, unless it has delivered since. */
  #leaveDoubtedFor(other: Connection): void {
    const doubted = this.#doubted;
    if (doubted && doubted.connection !== other && doubted.connection.newestOutcome.at < doubted.since) {
      this.#link.dismiss(doubted.connection, "it cannot reach a quorum");
    }
  }

  /** A mass quote is never held back: even one that is over its share pulls the old quotes. */
  #pause(): Pause | undefined {
    const pause = this.#isQuote ? undefined : this.#origin.pauses.get(this.#class);
    return pause && pause.until > now() ? pause : undefined;
  }

  /** The next copy, once it is answered, or `undefined` when sending again is useless or too late. */
  async #nextCopy(earliest: number): Promise<Copy | undefined> {
    const link = this.#link;
    if (!WORTH_RETRYING.includes(this.#lastRefusal.code)) return undefined;
    // A throttle on another message delays each copy once. Heeding those that follow could starve it.
    const pause = this.#pause();
    const dueAt = Math.max(earliest, pause?.until ?? 0);
    const problem = (this.#lastRefusal = pause?.cause ?? this.#lastRefusal);
    const yields = this.#how.yieldsToThrottle && problem.throttle && !this.#isInDoubt;
    if (yields || dueAt >= this.retryUntil) return undefined;
    const waitMs = dueAt - now();
    if (waitMs > 0 && !this.#isInDoubt) {
      this.pending.state.set({
        type: "retrying",
        problem,
        retryAtMs: link.clock.nowMs() + Math.ceil(waitMs),
      });
    }
    let connection;
    try {
      if (waitMs > 0) await link.sleep(waitMs);
      connection =
        this.#doubted && (await link.otherThan(this.#doubted.connection, this.sender, this.retryUntil));
      connection ??= await link.connection(this.retryUntil, this.sender);
    } catch (error) {
      return untold(error);
    }
    if (now() >= this.retryUntil) return undefined;
    if (this.pending.state.value.type === "retrying") this.pending.state.set(SENDING);
    return new Promise((resolve) => this.#send(connection, (...copy) => resolve(copy)));
  }

  #fateOf(verdict: Verdict): Settled | undefined {
    switch (verdict.type) {
      case "outcome":
        return verdict.outcome;
      case "expired":
        return new Expired(this.#key);
      case "key_reused":
        return new KeyReused(this.#key);
      case "too_old":
        return this.#isInDoubt ? new FateUnknown(this.#key) : new Expired(this.#key);
      default:
        return undefined;
    }
  }

  /** No more is sent. The venue's answer is final at the latest once the key's deadline has passed. */
  async #conclude(): Promise<Settled | undefined> {
    const unsigned = this.#lastRefusal === NEVER_SENT && this.#link.unsigned.get(this.sender);
    if (unsigned) this.#lastRefusal = { ...NEVER_SENT, message: unsigned };
    if (!this.#isInDoubt) return new Refused(this.#key, this.#lastRefusal);
    if (this.#how.worthMs !== undefined) return undefined;
    this.#showDoubt();
    const until = Math.max(this.deadline, now()) + this.#link.settings.patienceMs;
    for (const backoff = new Backoff(); ; await this.#link.sleep(backoff.nextMs(), until)) {
      const fate = await within(until, this.#lookUp(until).catch(untold));
      if (fate) return fate;
    }
  }

  async #lookUp(until: number): Promise<Settled | undefined> {
    const fate = await this.#origin.reader.fate(this.#key);
    if (fate.type === "unseen" || fate.type === "committed") return undefined;
    if (fate.type !== "ran")
      return fate.type === "never_ran" ? new Expired(this.#key) : new FateUnknown(this.#key);
    if (!this.#how.isResent) return fate.outcome;
    this.lookedUp = fate;
    // The key has run, so one more copy can do nothing but show whether it ran with this action.
    if (this.request.isTooLong) return new KeyReused(this.#key);
    const verdict = verdictOf(await (await this.#link.reader(until, this.sender)).call(this.request, until));
    // This gateway knows that the key ran, and so knows whatever market it ran in.
    if (verdict.type === "refused" && verdict.error.code === "invalid") return new KeyReused(this.#key);
    return this.#fateOf(verdict);
  }
}
