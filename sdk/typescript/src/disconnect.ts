/**
 * Cancel on disconnect: a dead-man switch that the client keeps moving for as long as it reaches the venue.
 *
 * The switch is replicated, so it fires whatever has died. It stops only orders whose keys are older than its
 * time, and fires once. Hence an order that may rest is sent only under a key that a confirmed switch covers.
 *
 * Each client has a switch of its own, so that a living one cannot keep a dead one's orders on the book. Until
 * `finalize` there is only the sender's plain switch. A client that has armed that renews both until its own is
 * confirmed, and then disarms the plain one.
 *
 * The only message that disarms it before `finalize` disarms every client's switch afterwards, and no gateway can
 * say that `finalize` has not just run. So until then the client sets the plain switch to a time that never comes.
 */

import type { ActionDeadMan, Key, Outcome, Problem } from "./api.js";
import { createdMs } from "./clock.js";
import type { Connection } from "./connection.js";
import { Failure, Refused, untold } from "./errors.js";
import type { Link } from "./link.js";
import { effectOf, rejectionOf, type Settled } from "./pending.js";
import { mayPass, type Origin, Tracker } from "./tracker.js";
import { Backoff, now, Signal } from "./waiting.js";

const RENEWALS_PER_TIMEOUT = 4;
const ASK_EVERY_MS = 5000;
const PLAIN = 0;
const NEVER_MS = Date.UTC(9999, 0);
const TOO_MANY: Problem = {
  code: "invalid",
  message: "64 other clients of this key have a dead-man switch. Disarm them, or wait until they fire",
};
const NOT_SAID: Problem = {
  code: "invalid",
  message:
    "the venue did not say whether it keeps a switch for each client, so nothing was disarmed. Try again",
};
/** How a gateway refuses a client's own switch: one of this release, and one of 0.5.0. */
const NOT_FINALIZED = /has been finalized|unknown field `client`/;

/** A message that a renewal is made of. */
type Step = "arm plain" | "arm own" | "disarm plain";

const deadMan = (atMs: number | null, client?: number): ActionDeadMan => ({
  type: "dead_man",
  at_ms: atMs,
  client,
});

const isNotFinalized = (fate: Settled): boolean =>
  fate instanceof Refused && fate.problem.code === "invalid" && NOT_FINALIZED.test(fate.problem.message);

/** A gateway may hear of `finalize` a moment after another, so that refusal passes. */
function lastingRefusal(fate: Settled): Problem | undefined {
  if (fate instanceof Refused && !mayPass(fate) && !isNotFinalized(fate)) return fate.problem;
  return rejectionOf(fate) === "out_of_range" ? TOO_MANY : undefined;
}

/** The switches that this client may have armed for one sender. */
export class Armed {
  readonly number = 1 + Math.floor(Math.random() * (2 ** 32 - 1));
  plain = false;
  own = false;
  isFinalized = false;

  constructor(readonly origin: Origin) {}

  /** Notes what they arm. `hasOwn` once the venue has confirmed this client's switch. */
  nextSteps(hasOwn: boolean): Step[] {
    if (!this.isFinalized) {
      this.plain = true;
      return ["arm plain"];
    }
    this.own = true;
    return this.plain ? [hasOwn ? "disarm plain" : "arm plain", "arm own"] : ["arm own"];
  }

  action(step: Step, atMs: number): ActionDeadMan {
    if (step === "disarm plain") return deadMan(null, PLAIN);
    return deadMan(atMs, step === "arm own" ? this.number : undefined);
  }

  /** No reply says which rules are in force. So this disarms the client's own switch, which is not armed. */
  async probe(): Promise<Settled> {
    const { silenceMs, patienceMs } = this.origin.link.settings;
    const worthMs = Math.min(silenceMs, patienceMs);
    const fate = await new Tracker(this.origin, deadMan(null, this.number), { worthMs }).pending.fate;
    this.isFinalized ||= !(fate instanceof Failure);
    return fate;
  }

  /** Disarms these switches and no other. */
  async disarm(): Promise<Outcome> {
    const key = await this.#keyFromBeforeFinalize();
    const send = (client?: number) =>
      new Tracker(this.origin, deadMan(key ? NEVER_MS : null, client), { key }).pending.outcome();
    if (key === undefined && !this.plain) return send(this.number);
    const [outcome] = await (key
      ? Promise.all([send()])
      : Promise.all([send(PLAIN), this.own && send(this.number)]));
    this.plain = false;
    return outcome;
  }

  /** None if the venue is finalized. If `finalize` follows the answer, the key spares a switch that is set meanwhile. */
  async #keyFromBeforeFinalize(): Promise<Key | undefined> {
    const { link } = this.origin;
    for (const [until, backoff] = [link.patience, new Backoff()]; !this.isFinalized;) {
      const key = link.clock.freshKey();
      const fate = await this.probe();
      if (isNotFinalized(fate)) return key;
      if (!(fate instanceof Failure)) break;
      if (!mayPass(fate)) throw fate;
      if (now() >= until) throw new Refused(key, NOT_SAID);
      await link.sleep(backoff.nextMs());
    }
    return undefined;
  }
}

export class Switch {
  /** Keys from before this time are covered. A problem is a lasting refusal of the switch. */
  #covers: number | Problem = 0;
  /** `#covers` has changed, or the switch has ended. */
  readonly changed = new Signal();

  readonly #armed: Armed;
  readonly #link: Link;
  readonly #timeoutMs: number;
  /** Calls the next renewal before its turn. */
  readonly #missed = new Signal();
  readonly #ended = new Signal();
  #isOver = false;
  #hasOwn = false;
  #inFlight = 0;
  /** The number of the newest renewal that the venue has confirmed, or refused for good. */
  #decided = 0;
  #backoff = new Backoff();

  constructor(armed: Armed, timeoutMs: number) {
    this.#armed = armed;
    this.#link = armed.origin.link;
    this.#timeoutMs = timeoutMs;
    void this.#run();
  }

  end(): void {
    this.#isOver = true;
    for (const signal of [this.changed, this.#missed, this.#ended]) signal.notify();
  }

  /** Whether it covers the key, or else a lasting refusal of the switch. */
  verdictOn(key: Key): boolean | Problem {
    return typeof this.#covers === "number" ? createdMs(key) < this.#covers : this.#covers;
  }

  async #run(): Promise<void> {
    await this.#learnWhich();
    void this.#watchForFinalize();
    // Each leaves on time, whatever became of the others: the venue heeds the greatest key.
    for (let number = 1; !this.#isOver; number++) {
      this.#renew(number);
      await this.#missed.wait(now() + this.#timeoutMs / RENEWALS_PER_TIMEOUT);
    }
  }

  /** Waits until the venue has said which switch it keeps. A guess could share one with another client. */
  async #learnWhich(): Promise<void> {
    const [armed, backoff] = [this.#armed, new Backoff()];
    while (!armed.plain && !armed.isFinalized) {
      const fate = await armed.probe();
      if (this.#isOver || !(fate instanceof Failure) || isNotFinalized(fate)) break;
      const refusal = lastingRefusal(fate);
      this.#decide(0, refusal ?? 0);
      if (await this.#ended.wait(now() + (refusal ? ASK_EVERY_MS : backoff.nextMs()))) break;
    }
    this.#decide(0, 0);
  }

  async #watchForFinalize(): Promise<void> {
    while (!this.#armed.isFinalized && !this.#isOver && !(await this.#ended.wait(now() + ASK_EVERY_MS))) {
      if (!((await this.#armed.probe()) instanceof Failure)) this.#missed.notify();
    }
  }

  #renew(number: number): void {
    const [{ clock }, armed, ways] = [this.#link, this.#armed, this.#ways()];
    for (const step of armed.nextSteps(this.#hasOwn)) {
      // Keys may run a little ahead of the venue's clock.
      const key = clock.freshKey();
      const atMs = Math.max(createdMs(key), clock.nowMs()) + this.#timeoutMs;
      for (const via of ways) {
        this.#inFlight += 1;
        const { pending } = new Tracker(armed.origin, armed.action(step, atMs), {
          key,
          via,
          worthMs: this.#timeoutMs,
        });
        void pending.fate.then((fate) => this.#renewed(number, step, atMs, fate));
      }
    }
  }

  /**
   * While a renewal is late, the next goes to both gateways: the first may take longer to admit a fault than the
   * switch has.
   */
  #ways(): (Connection | undefined)[] {
    const sender = this.#armed.origin.reader.id;
    const current = this.#link.current(sender);
    const other = current && this.#inFlight > 0 ? this.#link.seekOtherThan(current) : undefined;
    return other?.senders.has(sender) ? [current, other] : [current];
  }

  #renewed(number: number, step: Step, atMs: number, fate: Settled): void {
    this.#inFlight -= 1;
    if (this.#isOver) return;
    const isMoving = step === "arm own" && this.#armed.plain && !this.#hasOwn;
    const isDone = effectOf(fate)?.type === "done";
    const refusal = lastingRefusal(fate);
    if (step === "arm own" && isDone) this.#hasOwn = true;
    if (isMoving && isDone) this.#missed.notify();
    if (step === "disarm plain") {
      // If it is superseded, another client has set it since.
      if (isDone || rejectionOf(fate) === "superseded") this.#armed.plain = false;
      else if (!refusal) this.#followSoon();
    } else if (number <= this.#decided) {
      return;
    } else if (isDone) {
      this.#backoff = new Backoff();
      this.#decide(number, atMs);
    } else if (refusal) {
      if (!isMoving) this.#decide(number, refusal);
    } else if (this.#inFlight === 0) {
      this.#followSoon();
    }
  }

  #decide(number: number, covers: number | Problem): void {
    this.#decided = number;
    this.#covers = covers;
    this.changed.notify();
  }

  #followSoon(): void {
    this.#link.sleep(this.#backoff.nextMs()).then(() => this.#missed.notify(), untold);
  }
}
