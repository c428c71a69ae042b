import { checkShape, isPlacement, mayRest, snapshot, trafficClass } from "./actions.js";
import type { Action, ActionCancel, ActionCancelMany, Class, Key, Outcome, Problem } from "./api.js";
import { ChainCancel } from "./chain-cancel.js";
import { type Chains, endHolds } from "./chains.js";
import { canonical } from "./clock.js";
import { Armed, Switch } from "./disconnect.js";
import { describe, FateUnknown, Refused, Unreachable } from "./errors.js";
import type { Link } from "./link.js";
import { effectOf, type Pending, Progress, type Settled } from "./pending.js";
import { Reader } from "./reader.js";
import { type Origin, type Sending, Tracker } from "./tracker.js";
import { Semaphore, Signal } from "./waiting.js";

const NOT_COVERED: Problem = {
  code: "unavailable",
  message: "the venue has not confirmed the switch that cancels on disconnect",
};

type Submission = Sending & { window: Semaphore };

/** What the senders of one client have in common. */
export interface Shared {
  readonly link: Link;
  readonly chains: Chains;
  readonly queries: Semaphore;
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
   * make them run in another order.
   */
  async executeAll(actions: Iterable<Action>): Promise<Settled[]> {
    const [fates, ended] = [[] as (Settled | undefined)[], new Signal()];
    let unsettled = 0;
    for (const action of actions) {
      const place = fates.push(undefined) - 1;
      try {
        const started = this.#start(action, {});
        const pending = started instanceof Promise ? await started : started;
        unsettled += 1;
        pending.whenSettled((fate) => {
          fates[place] = fate;
          if (--unsettled === 0) ended.notify();
        });
      } catch (error) {
        // Throwing would lose the fates of those that have been sent.
        fates[place] = new Refused(this.link.clock.freshKey(), { code: "invalid", message: describe(error) });
      }
    }
    if (unsettled > 0) await ended.wait();
    return fates as Settled[];
  }

  /** Sends a message under a fresh key. It waits only for room in the window, or for `cancelOnDisconnect`. */
  async submit(action: Action, options: SubmitOptions = {}): Promise<Pending> {
    return this.#start(action, options);
  }

  /** Returns a promise only if the message has to wait. */
  #start(action: Action, options: SubmitOptions): Progress | Promise<Progress> {
    const used = canonical(options.key);
    if (options.key !== undefined && used === undefined) throw new TypeError("`key` is not a UUID");
    checkShape(action);
    const window = this.#windows[trafficClass(action) ?? "none"];
    const how = {
      key: used,
      isResent: used !== undefined,
      window,
      yieldsToThrottle: options.retryThrottled === false,
    };
    if (window.isFull || !this.#isCleared(action, how)) return this.#wait(snapshot(action), how);
    void window.acquire();
    return this.#send(action, how);
  }

  /** Whether the switch lets it go now. If so, `how` gets the key that is covered. */
  #isCleared(action: Action, how: Sending): boolean {
    if (!this.#switch || !mayRest(action)) return true;
    const covered = this.#switch.coveredKey(how.key);
    if (typeof covered === "string") how.key = covered;
    return typeof covered === "string";
  }

  async #wait(action: Action, how: Submission): Promise<Progress> {
    const [{ chains }, used] = [this.#origin, how.key];
    // A caller that chose the key can cancel it while it waits.
    const isNamed = used !== undefined && isPlacement(action) && chains.add(this.id, used, action, true);
    try {
      await how.window.acquire();
      // The key is made after the wait, which would otherwise use up its lifetime.
      if (!this.#isCleared(action, how)) {
        const covered = await this.#coveredKey(used);
        if (typeof covered === "string") how.key = covered;
        else how.withheld = covered;
      }
      return this.#send(action, how);
    } finally {
      if (isNamed) chains.settle(used, undefined);
    }
  }

  #send(action: Action, how: Submission): Progress {
    try {
      const isCancel = action.type === "cancel" || action.type === "cancel_many";
      const ofChains = isCancel ? this.#cancelChains(action, how.key, how.window) : undefined;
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
   * known to be set, an order that may rest waits, and is refused after the client's patience. If this throws
   * `Unreachable`, it is in force all the same.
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
    const covered = await this.#coveredKey(undefined);
    if (covered === NOT_COVERED) throw new Unreachable(NOT_COVERED.message);
    if (typeof covered === "object") throw new Refused(this.link.clock.freshKey(), covered);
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
    used: Key | undefined,
    window: Semaphore,
  ): Progress | undefined {
    const earlier = this.#origin.chains.cancel(this.id, action);
    if (earlier.orders.length === 0 && earlier.held.length === 0 && used === undefined) return undefined;
    const pending = new Progress(used ?? this.link.clock.freshKey());
    const end = (fate: Settled): void => {
      window.release();
      const effect = effectOf(fate);
      endHolds(earlier, effect !== undefined && effect.type !== "rejected");
      pending.settle(fate);
    };
    try {
      const cancel = new ChainCancel(this.#origin, action, pending, used !== undefined, earlier);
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

  /** That key or a fresh one, once the switch covers it or there is none. */
  async #coveredKey(given: Key | undefined): Promise<Key | Problem> {
    for (const until = this.link.patience; this.#switch;) {
      const covered = this.#switch.coveredKey(given);
      if (covered !== undefined) return covered;
      if (!(await this.#switch.changed.wait(until))) return NOT_COVERED;
    }
    return this.link.isClosed ? NOT_COVERED : (given ?? this.link.clock.freshKey());
  }
}
