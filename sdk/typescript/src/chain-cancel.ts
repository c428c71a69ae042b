/**
 * Cancels a chain with one `cancel_many`, under the caller's key.
 *
 * That is atomic, so whoever looks the key up learns the fate of the whole chain. The caller still gets the kind
 * of outcome that its own action has.
 *
 * Any client may send the key again, at any later time, and must not contradict the first. So that outcome follows
 * only from what the venue had settled by the cancel's block, and is `swept` where that is not known.
 */

import { cancelled, snapshot } from "./actions.js";
import type { Action, ActionCancel, ActionCancelMany, Decimal, Effect, Key, OrderName } from "./api.js";
import type { ChainLink, Earlier } from "./chains.js";
import { isZero, minus } from "./decimal.js";
import { Failure, FateUnknown, KeyReused, Refused, untold } from "./errors.js";
import { effectOf, type Progress, rejectionOf, type Settled } from "./pending.js";
import { mayPass, type Origin, Tracker } from "./tracker.js";
import { Backoff, now } from "./waiting.js";

const MOST_NAMES = 200;
const GONE = "the order has already filled, been cancelled or been rejected";

const stoppedEarly = (): Effect => ({ type: "cancelled", market: null, size: "0" });
const isGone = (effect?: Effect): boolean => effect?.type === "rejected" && effect.reason === "order_gone";
const isOfAPlainCancel = (effect?: Effect): boolean => effect?.type === "cancelled" || isGone(effect);

function foundNothing(effect: Effect): boolean {
  if (effect.type === "cancelled") return !effect.market && isZero(effect.size);
  return effect.type === "swept" ? effect.orders === 0 : isGone(effect);
}

export class ChainCancel {
  readonly #origin: Origin;
  readonly #asked: ActionCancel | ActionCancelMany;
  readonly #isResent: boolean;
  readonly #earlier: Earlier;
  /** These go first, under keys of their own. There are none unless there are too many names. */
  readonly #overflow: Action[] = [];
  /** This has the caller's key. */
  readonly #last: Action;
  #keyed: Tracker | undefined;

  constructor(
    origin: Origin,
    asked: ActionCancel | ActionCancelMany,
    private readonly pending: Progress,
    isResent: boolean,
    earlier: Earlier,
  ) {
    this.#origin = origin;
    this.#last = this.#asked = snapshot(asked);
    this.#isResent = isResent;
    this.#earlier = earlier;
    const named = cancelled(origin.reader.id, asked);
    if (earlier.orders.length > 0 && named.length <= MOST_NAMES) {
      const names = [...earlier.orders, ...named];
      const take = (): Action => ({ type: "cancel_many", orders: names.splice(-MOST_NAMES) });
      this.#last = take();
      while (names.length > 0) this.#overflow.unshift(take());
    }
  }

  /** Sends its first copy at once. */
  async settle(): Promise<Settled> {
    let fate = await this.#run(this.pending.key);
    if (fate instanceof KeyReused && this.#isResent) fate = await this.#recall();
    if (fate instanceof Failure || fate.effect.type !== "swept") return fate;
    if (fate.effect.orders < this.#earlier.links.length && !(await this.#endAgentsOrders()))
      return this.#unknown();
    const effect = await this.#asPlainCancel(fate.height, fate.effect.orders).catch(untold);
    return effect ? { height: fate.height, effect } : fate;
  }

  #unknown(): FateUnknown {
    return new FateUnknown(this.pending.key);
  }

  /** Sends a cancel of the client's own. It can do no harm twice, so a new key follows one that came to nothing. */
  async #insist(action: Action): Promise<Settled> {
    const { link } = this.#origin;
    for (const [until, backoff] = [link.patience, new Backoff()]; ;) {
      const fate = await new Tracker(this.#origin, action, {}).pending.fate;
      const askedMs = fate instanceof Refused ? (fate.problem.throttle?.retry_after_ms ?? 0) : 0;
      const waitMs = askedMs + backoff.nextMs();
      if (!mayPass(fate) || now() + waitMs >= until) return fate;
      await link.sleep(waitMs);
    }
  }

  async #run(key: Key | undefined): Promise<Settled> {
    let swept = 0;
    for (const action of this.#overflow) {
      const effect = effectOf(await this.#insist(action));
      // Another of the messages may have run.
      if (effect?.type !== "swept") return this.#unknown();
      swept += effect.orders;
    }
    const tracker = new Tracker(this.#origin, this.#last, {
      key,
      isResent: this.#isResent && key !== undefined,
    });
    this.#keyed ??= tracker;
    tracker.pending.state.subscribe((state) => {
      if (state.type !== "ran" && state.type !== "failed") this.pending.state.set(state);
    });
    const fate = await tracker.pending.fate;
    if (fate instanceof Failure)
      return fate instanceof KeyReused || this.#overflow.length === 0 ? fate : this.#unknown();
    if (fate.effect.type === "swept") fate.effect.orders += swept;
    return fate;
  }

  /**
   * The key may have run as this cancel, from a client that knew more or less of the chain. Nothing says which
   * orders that named, so it is believed only if a new key finds nothing left to cancel.
   */
  async #recall(): Promise<Settled> {
    const { key } = this.pending;
    const first = this.#keyed?.lookedUp ?? (await this.#origin.reader.fate(key).catch(untold));
    if (first?.type !== "ran") return first?.type === "committed" ? new KeyReused(key) : this.#unknown();
    const { effect } = first.outcome;
    if (effect.type !== "swept" && !(this.#earlier.orders.length > 0 && isOfAPlainCancel(effect))) {
      return new KeyReused(key);
    }
    const again = await this.#run(undefined);
    if (again instanceof Failure) return this.#unknown();
    if (foundNothing(again.effect)) return first.outcome;
    // A rejection is the new key's own, and says nothing of the old one.
    return again.effect.type === "rejected" ? this.#unknown() : again;
  }

  /** An owner's chain may begin with an agent's order, which only a plain cancel finds by its key. */
  async #endAgentsOrders(): Promise<boolean> {
    const roots = this.#earlier.links.flatMap(({ root, link }) =>
      root === undefined || link.isPlaced ? [] : [root],
    );
    const cancels = roots.map((order) => this.#insist({ type: "cancel", order }));
    return (await Promise.all(cancels)).every((fate) => isOfAPlainCancel(effectOf(fate)));
  }

  /** What a plain cancel would have said of the order that it names, if that can be told. */
  async #asPlainCancel(height: number, swept: number): Promise<Effect | undefined> {
    const { reader } = this.#origin;
    const [name] = cancelled(reader.id, this.#asked);
    if (this.#asked.type !== "cancel" || !name) return undefined;
    const [named] = this.#earlier.links;
    const link = named?.link;
    const isOwn = !link || link.sender === reader.id;
    let ran = link?.outcome;
    if (!ran) {
      if (named && !named.mayBeLive) return stoppedEarly();
      if (!isOwn) return undefined;
      const fate = await reader.fate(name.key);
      // A look-up does not find an agent's order, and nothing shows who was an agent then.
      const mayHaveRun = fate.type === "too_old" || (!link && fate.type !== "committed");
      if (fate.type !== "ran") return mayHaveRun ? undefined : stoppedEarly();
      ran = fate.outcome;
    }
    const { effect } = ran;
    // A link that comes after its cancel may be rejected for another reason first.
    const isStopped = swept > 0 || ran.height >= height || rejectionOf(ran) === "cancelled_first";
    if (effect.type === "rejected" && isStopped) return stoppedEarly();
    if (swept === 0) return isOwn ? { type: "rejected", reason: "order_gone", message: GONE } : undefined;
    if (effect.type !== "placed") return undefined;
    const fills =
      ran.height === height
        ? []
        : link && (await this.#fills(link, { ...name, sender: link.sender }, ran.height, height));
    return fills && { type: "cancelled", market: effect.market, size: minus(effect.resting, fills) };
  }

  /** What the order traded as it rested, before block `until`. */
  async #fills(
    { account }: ChainLink,
    name: OrderName,
    start: number,
    until: number,
  ): Promise<Decimal[] | undefined> {
    const sizes: Decimal[] = [];
    for (let from = start; from < until;) {
      const page =
        account === undefined ? undefined : await this.#origin.reader.query({ type: "fills", account, from });
      if (!page || page.next <= from) return undefined;
      for (const { fill } of page.fills) {
        if (fill.maker?.order?.key === name.key && fill.maker.order.sender === name.sender)
          sizes.push(fill.size);
      }
      from = page.next;
    }
    return sizes;
  }
}
