/**
 * Cancels a chain with one `cancel_many`, under the caller's key.
 *
 * A divider parts the earlier orders from what the caller asked for. From rules 7 on, the venue gives that message
 * the outcome of the caller's own action, and takes a copy of that action for a retry.
 *
 * Before `finalize` it is a `cancel_many` like any other. It is then `swept`, a copy of the caller's action is a
 * reuse of its key, and it misses an agent's order whose sender the client does not know.
 */

import { snapshot } from "./actions.js";
import type { Action, ActionCancel, ActionCancelMany, Effect, Key, OrderName, Outcome } from "./api.js";
import type { Earlier } from "./chains.js";
import { isZero } from "./decimal.js";
import { Failure, FateUnknown, KeyReused, Refused, untold } from "./errors.js";
import { effectOf, type Progress, type Settled } from "./pending.js";
import { mayPass, type Origin, Tracker } from "./tracker.js";
import { Backoff, now } from "./waiting.js";

const MOST_NAMES = 200;
const DIVIDER: OrderName = { sender: 2 ** 32 - 1, key: "00000000-0000-0000-0000-000000000000" };

type Asked = ActionCancel | ActionCancelMany;

const isGone = (effect?: Effect): boolean => effect?.type === "rejected" && effect.reason === "order_gone";
const isOfAPlainCancel = (effect?: Effect): boolean => effect?.type === "cancelled" || isGone(effect);
const hasWorked = (fate: Settled): boolean =>
  effectOf(fate)?.type === "swept" || isOfAPlainCancel(effectOf(fate));
const naming = (...orders: OrderName[]): Action => ({ type: "cancel_many", orders });

function foundNothing({ effect }: Outcome): boolean {
  if (effect.type === "cancelled") return !effect.market && isZero(effect.size);
  return effect.type === "swept" ? effect.orders === 0 : isGone(effect);
}

/** The first is for the caller's key. There are others, which go before it, only if there are too many names. */
function messages(asked: Asked, { orders, links: [first] }: Earlier): [Action, ...Action[]] {
  if (!first || (asked.type === "cancel_many" && asked.orders.length > MOST_NAMES)) return [asked];
  const named =
    asked.type === "cancel"
      ? [DIVIDER.sender, first.link.sender].map((sender) => ({ sender, key: asked.order }))
      : [DIVIDER, ...asked.orders];
  const [rest, room, overflow] = [[...orders], MOST_NAMES - named.length, [] as Action[]];
  const last = room > 0 ? naming(...rest.splice(0, room), ...named) : asked;
  while (rest.length > 0) overflow.push(naming(...rest.splice(0, MOST_NAMES - 1), DIVIDER));
  return [last, ...overflow];
}

export class ChainCancel {
  readonly #origin: Origin;
  readonly #asked: Asked;
  readonly #isResent: boolean;
  readonly #earlier: Earlier;
  readonly #overflow: Action[];
  readonly #last: Action;
  /** The orders that the overflow has removed. */
  #swept = 0;

  constructor(
    origin: Origin,
    asked: Asked,
    private readonly pending: Progress,
    isResent: boolean,
    earlier: Earlier,
  ) {
    this.#origin = origin;
    this.#asked = snapshot(asked);
    this.#isResent = isResent;
    this.#earlier = earlier;
    [this.#last, ...this.#overflow] = messages(this.#asked, earlier);
  }

  /** Sends its first copy at once. */
  async settle(): Promise<Settled> {
    const unknown = () => new FateUnknown(this.pending.key);
    let sent = await this.#send(this.pending.key, this.#isResent);
    if (!sent) return unknown();
    let fate = await sent.pending.fate;
    const isReused = fate instanceof KeyReused;
    if (isReused) fate = await this.#recall(sent);
    // Another of the messages has run.
    else if (fate instanceof Failure && this.#overflow.length > 0) return unknown();
    if (!hasWorked(fate)) return fate;
    // The copy that ran may be from a client that knew less of the chain.
    if (isReused || (this.#earlier.orders.length > 0 && !sent.ranOwnCopy)) {
      if (!(sent = await this.#send(undefined, false))) return unknown();
      const again = await sent.pending.fate;
      if (again instanceof Failure || !hasWorked(again)) return unknown();
      if (isReused && !foundNothing(again)) fate = again;
    }
    if (!(await this.#endAgentsOrders(sent))) return unknown();
    if (fate instanceof Failure || fate.effect.type !== "swept") return fate;
    return { ...fate, effect: { type: "swept", orders: fate.effect.orders + this.#swept } };
  }

  /** Sends the last message, once the others have run. */
  async #send(key: Key | undefined, isResent: boolean): Promise<Tracker | undefined> {
    for (const action of this.#overflow) {
      const effect = effectOf(await this.#insist(action));
      if (effect?.type !== "swept") return undefined;
      this.#swept += effect.orders;
    }
    const tracker = new Tracker(this.#origin, this.#last, { key, isResent });
    tracker.pending.state.subscribe((state) => {
      if (state.type !== "ran" && state.type !== "failed") this.pending.state.set(state);
    });
    return tracker;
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

  /**
   * The key's outcome, if it may have run as this cancel before `finalize`. Nothing says which orders that named, so
   * it is believed only if a new key finds nothing left to cancel.
   */
  async #recall(sent: Tracker): Promise<Settled> {
    const { key } = this.pending;
    const first = sent.lookedUp ?? (await this.#origin.reader.fate(key).catch(untold));
    if (first?.type !== "ran") return first?.type === "committed" ? new KeyReused(key) : new FateUnknown(key);
    const { effect } = first.outcome;
    const mayBeThis =
      effect.type === "swept" || (this.#earlier.orders.length > 0 && isOfAPlainCancel(effect));
    return mayBeThis ? first.outcome : new KeyReused(key);
  }

  /** An owner's chain may begin with an agent's order. Before `finalize`, only a plain cancel finds it. */
  async #endAgentsOrders(sent: Tracker): Promise<boolean> {
    const roots = this.#earlier.links.flatMap(({ root, link }) =>
      root === undefined || link.isPlaced ? [] : [root],
    );
    if (roots.length === 0 || (this.#overflow.length === 0 && (await this.#ranWhole(sent)))) return true;
    const cancels = roots.map((order) => this.#insist({ type: "cancel", order }));
    return (await Promise.all(cancels)).every(hasWorked);
  }

  /** Whether it ran under rules 7. One more copy of its key can do nothing but show that. */
  async #ranWhole({ pending: { key, fate } }: Tracker): Promise<boolean> {
    if (this.#asked.type === "cancel") return isOfAPlainCancel(effectOf(await fate));
    return !((await new Tracker(this.#origin, this.#asked, { key }).pending.fate) instanceof Failure);
  }
}
