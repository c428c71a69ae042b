import { checkShape, isNeverTooLate, isPlacement, mayRest, snapshot, trafficClass } from "./actions.js";
import type { Action, ActionCancel, ActionCancelMany, Class, Key, Outcome, Problem } from "./api.js";
import { ChainCancel } from "./chain-cancel.js";
import { type Chains, endHolds } from "./chains.js";
import { canonical, KEY_LIFETIME_MS } from "./clock.js";
import { Armed, Switch } from "./disconnect.js";
import { describe, FateUnknown, Refused, Unreachable, untold } from "./errors.js";
import type { Link } from "./link.js";
import { effectOf, type Pending, Progress, type Settled } from "./pending.js";
import { type QueryRoom, Reader } from "./reader.js";
import { mayPass, type Origin, type Sending, Tracker } from "./tracker.js";
import { now, Semaphore, Signal } from "./waiting.js";

const NOT_COVERED: Problem = {
  code: "unavailable",
  message: "the venue has not confirmed the switch that cancels on disconnect",
};

const OLD_KEY_MS = KEY_LIFETIME_MS / 2;

const NO_ROOM: Problem = { code: "unavailable", message: "the client's window had no room for it in time" };

/** One call of the program's, which may send many messages. */
interface Call {
  readonly at: number;
  readonly isList: boolean;
  hasWaited: boolean;
}

type Submission = Sending & {
  key: Key;
  calledAt: number;
  isResent: boolean;
  isListed: boolean;
  window: Semaphore;
};

/** What the senders of one client have in common. */
export interface Shared {
  readonly link: Link;
  readonly chains: Chains;
  readonly queries: QueryRoom;
  /** One for each class, so that no cancel waits for room behind orders. */
  readonly windows: Record<Class | "none", Semaphore>;
}

export interface SubmitOptions {
  /**
   * Sends again what may have been sent before, as after a crash of this program. If it ran then, its fate is
   * that first outcome.
   */
  key?: Key;
  /** If false, a throttle makes it `Refused` at once, unless a copy may have run. A person may prefer that. */
  retryThrottled?: boolean;
}

/** A logged-in key, made by `Client.login`. */
export class Sender extends Reader {
  readonly #windows: Shared["windows"];
  readonly #origin: Origin;
  readonly #armed: Armed;
  #switch: Switch | undefined;
  /** A disarming that waits for the venue must not overtake a later arming. */
  readonly #switching = new Semaphore(1);

  /** @internal */
  constructor(
    { link, chains, queries, windows }: Shared,
    id: number,
    /** Whose share it draws on. */
    readonly holder: number,
  ) {
    super(link, queries, id);
    this.#windows = windows;
    this.#origin = { link, chains, reader: this, pauses: new Map() };
    this.#armed = new Armed(this.#origin);
    void link.closed.then(() => this.#setSwitch(undefined));
  }

  /** Sends a message and waits for its outcome, or throws its `Failure`. */
  async execute(action: Action, options?: SubmitOptions): Promise<Outcome> {
    return (await this.submit(action, options)).outcome();
  }

  /**
   * Sends many messages without waiting for one another, and returns their fates in the same order. Retries can
   * make them run in another order. All of them date from this call, so an order that finds no room within
   * `retryForMs` of it is refused.
   */
  async executeAll(actions: Iterable<Action>): Promise<Settled[]> {
    const [fates, ended] = [[] as (Settled | undefined)[], new Signal()];
    const [nextKey, call] = [this.link.clock.reserveKeys(), { at: now(), isList: true, hasWaited: false }];
    let unsettled = 0;
    for (const action of actions) {
      const [place, key] = [fates.push(undefined) - 1, nextKey()];
      try {
        const started = this.#start(action, key, call, {});
        const pending = started instanceof Promise ? await started : started;
        unsettled += 1;
        const end = (fate: Settled): void => {
          fates[place] = fate;
          if (--unsettled === 0) ended.notify();
        };
        const isShortLived = isNeverTooLate(action) && this.link.clock.ageMs(pending.key) > OLD_KEY_MS;
        if (isShortLived) void this.#outliveKey(pending, snapshot(action)).then(end);
        else pending.whenSettled(end);
      } catch (error) {
        // Throwing would lose the fates of those that have been sent.
        fates[place] = new Refused(key, { code: "invalid", message: describe(error) });
      }
    }
    if (unsettled > 0) await ended.wait();
    return fates as Settled[];
  }

  /** Sends the message again, under a fresh key, if its old one comes to nothing. */
  async #outliveKey(pending: Pending, action: Action): Promise<Settled> {
    const fate = await pending.fate;
    return mayPass(fate) && !(fate instanceof FateUnknown) ? (await this.submit(action)).fate : fate;
  }

  /** Sends a message under a fresh key. It waits only for room in the window. */
  async submit(action: Action, options: SubmitOptions = {}): Promise<Pending> {
    const key = options.key === undefined ? this.link.clock.freshKey() : canonical(options.key);
    if (key === undefined) throw new TypeError("`key` is not a UUID");
    return this.#start(action, key, { at: now(), isList: false, hasWaited: false }, options);
  }

  /**
   * The key and the time for retries date from the call, whatever the message waits for. So a later cancel-all
   * stops it. Returns a promise only if the message has to wait for room.
   */
  #start(action: Action, key: Key, call: Call, options: SubmitOptions): Progress | Promise<Progress> {
    checkShape(action);
    const window = this.#windows[trafficClass(action) ?? "none"];
    const isResent = options.key !== undefined;
    const how = {
      key,
      calledAt: call.at,
      isResent,
      isListed: call.isList,
      window,
      yieldsToThrottle: options.retryThrottled === false,
    };
    call.hasWaited ||= window.isFull;
    if (call.hasWaited && !isNeverTooLate(action) && now() >= this.#lastChance(how))
      return this.#refuse(action, how);
    if (window.isFull || this.#needsTheTime(action, how)) return this.#wait(snapshot(action), how);
    void window.acquire();
    return this.#send(action, how);
  }

  async #wait(action: Action, how: Submission): Promise<Progress> {
    const [{ chains }, { key, window }] = [this.#origin, how];
    if (isNeverTooLate(action)) {
      await window.acquire();
      if (this.#needsTheTime(action, how)) {
        await this.link.outlastLeap(how.calledAt + this.link.settings.patienceMs).catch(untold);
      }
      return this.#send(action, how);
    }
    // A caller that chose the key can cancel it while it waits.
    const isNamed = how.isResent && isPlacement(action) && chains.add(this.id, key, action, true);
    try {
      const hasRoom = await window.acquireBefore(this.#lastChance(how));
      return hasRoom ? this.#send(action, how) : this.#refuse(action, how);
    } finally {
      if (isNamed) chains.settle(key, undefined);
    }
  }

  /** After a sleep, its key may have expired before it was made. */
  #needsTheTime(action: Action, { isResent }: Submission): boolean {
    return !isResent && this.link.clock.hasLeapt && isNeverTooLate(action);
  }

  #lastChance({ calledAt }: Submission): number {
    return calledAt + Math.min(this.link.settings.retryForMs, KEY_LIFETIME_MS);
  }

  #refuse(action: Action, how: Submission): Progress {
    return new Tracker(this.#origin, action, { ...how, window: undefined, withheld: NO_ROOM }).pending;
  }

  /** The message has room. */
  #send(action: Action, how: Submission): Progress {
    if (isNeverTooLate(action)) {
      // A new key would put it after the rest of its list, and a cancel-all would then stop those orders.
      const keptMs = how.isListed ? KEY_LIFETIME_MS : OLD_KEY_MS;
      if (!how.isResent && this.link.clock.ageMs(how.key) > keptMs) how.key = this.link.clock.freshKey();
      how.calledAt = now();
    } else if (this.#switch && mayRest(action) && this.#switch.verdictOn(how.key) !== true) {
      how.covered = (until) => this.#covered(how.key, until);
    }
    try {
      const isCancel = action.type === "cancel" || action.type === "cancel_many";
      const ofChains = isCancel ? this.#cancelChains(action, how) : undefined;
      return ofChains ?? new Tracker(this.#origin, action, how).pending;
    } catch (error) {
      how.window.release();
      throw error;
    }
  }

  /**
   * Has the venue cancel this sender's orders once it has not heard from this client for so long: because the
   * program, its network or all of its gateways have failed, or the client was closed.
   *
   * That ends all of the sender's orders, even while another client of its key lives. While the switch is not
   * known to be set, an order that may rest waits, and is refused once `retryForMs` or `patienceMs` has passed. If
   * this throws `Unreachable`, it is in force all the same.
   */
  async cancelOnDisconnect(timeoutMs: number): Promise<void> {
    if (!Number.isInteger(timeoutMs) || timeoutMs < 100 || timeoutMs > 86_400_000) {
      throw new RangeError("the timeout must be a whole number of milliseconds, from 100 to a day");
    }
    // With no wait, an order that is submitted next is already held back.
    const turn = this.#switching.acquire();
    if (turn) await turn;
    this.#setSwitch(this.link.isClosed ? undefined : new Switch(this.#armed, timeoutMs));
    this.#switching.release();
    const problem = await this.#covered(undefined, Infinity);
    if (problem === NOT_COVERED) throw new Unreachable(NOT_COVERED.message);
    if (problem) throw new Refused(this.link.clock.freshKey(), problem);
  }

  /**
   * Undoes `cancelOnDisconnect`, by disarming this client's switch. Until `finalize` the clients of a key share one.
   * Renewals end even if this fails, so a switch that is armed then fires.
   */
  async keepOnDisconnect(): Promise<Outcome> {
    await this.#switching.acquire();
    try {
      this.#setSwitch(undefined);
      return await this.#armed.disarm();
    } finally {
      this.#switching.release();
    }
  }

  /** Returns nothing if it can go as any other message. */
  #cancelChains(
    action: ActionCancel | ActionCancelMany,
    { key, isResent, window }: Submission,
  ): Progress | undefined {
    const earlier = this.#origin.chains.cancel(this.id, action);
    if (earlier.orders.length === 0 && earlier.held.length === 0 && !isResent) return undefined;
    const pending = new Progress(key);
    const end = (fate: Settled): void => {
      window.release();
      const effect = effectOf(fate);
      endHolds(earlier, effect !== undefined && effect.type !== "rejected");
      pending.settle(fate);
    };
    try {
      const cancel = new ChainCancel(this.#origin, action, pending, isResent, earlier);
      cancel.settle().then(end, () => end(new FateUnknown(pending.key)));
    } catch (error) {
      endHolds(earlier, false);
      throw error;
    }
    return pending;
  }

  #setSwitch(next: Switch | undefined): void {
    this.#switch?.end();
    this.#switch = next;
  }

  /** Waits until the switch covers that key, or else a fresh one, or there is no switch. Says why if it gives up. */
  async #covered(key: Key | undefined, latest: number): Promise<Problem | undefined> {
    for (const until = Math.min(latest, this.link.patience); this.#switch;) {
      const verdict = this.#switch.verdictOn(key ?? this.link.clock.freshKey());
      if (verdict) return verdict === true ? undefined : verdict;
      if (!(await this.#switch.changed.wait(until))) return NOT_COVERED;
    }
    return this.link.isClosed ? NOT_COVERED : undefined;
  }
}
