/**
 * Chains of orders, each of which replaces the one before.
 *
 * A link waits for its predecessor's fate, since overtaking it would leave neither on the book. So the venue may
 * never have heard of the link that a cancel names, while an earlier one rests. The cancel then takes those with
 * it.
 */

import { cancelled, type Placement, replaced } from "./actions.js";
import type { ActionCancel, ActionCancelMany, Key, OrderName } from "./api.js";
import { Failure, FateUnknown, KeyReused } from "./errors.js";
import { isKnownEffect } from "./later.js";
import type { Settled } from "./pending.js";
import { Signal } from "./waiting.js";

// How many failed links are remembered. The oldest are forgotten first.
const MOST_KEPT = 1 << 16;

export class ChainLink {
  readonly predecessor: Key | undefined;
  readonly isStop: boolean;
  /** How many of its key have no fate yet. */
  submissions = 0;
  isPlaced = false;
  mayRest = false;
  successors: ChainLink[] = [];
  /** While it is set, the link may not be sent. */
  turn: Signal | undefined;
  /** The order that it replaces has no fate yet. */
  isBehind = false;
  /** How many cancels of its chain are on their way. They count on its not being sent meanwhile. */
  holds = 0;

  constructor(
    readonly sender: number,
    action: Placement,
    /** Its key may have been sent before this client had it. */
    readonly isResent: boolean,
  ) {
    this.predecessor = replaced(action);
    this.isStop = Boolean(action.order.trigger);
  }

  get isWaiting(): boolean {
    return this.turn !== undefined;
  }

  /** It goes on if nothing is left to wait for. */
  follow(): void {
    if (!this.isBehind && this.holds === 0) this.release();
  }

  release(): void {
    this.turn?.notify();
    this.turn = undefined;
  }
}

/** A failed link can be sent again, so what may rest before it is worked out only when it is cancelled. */
interface Failed {
  readonly link: ChainLink;
  /** The order before its run of failed links, which must outlast the memory of those. */
  readonly root: Key;
  readonly mayRest: boolean;
}

/** A link that a cancel names, and that has earlier orders. */
interface Named {
  readonly link: ChainLink;
  /** The order that the canceller's own chain began with, whose sender is not known. */
  readonly root: Key | undefined;
}

/** What must go with a cancel. */
export interface Earlier {
  /** Those that may rest or be on their way. */
  readonly orders: OrderName[];
  readonly links: Named[];
  readonly held: ChainLink[];
}

/** The links of a cancelled chain all go, for the engine to reject. Those of any other wait for their turns again. */
export function endHolds({ held }: Earlier, isCancelled: boolean): void {
  for (const link of held) {
    link.holds -= 1;
    if (isCancelled) link.release();
    else link.follow();
  }
}

export class Chains {
  readonly #unsettled = new Map<Key, ChainLink>();
  /** The links that are not known to have replaced their order. */
  readonly #failed = new Map<Key, Failed>();

  /** An order is being submitted. */
  add(sender: number, key: Key, action: Placement, isResent: boolean): ChainLink {
    let link = this.#unsettled.get(key);
    if (!link) {
      link = new ChainLink(sender, action, isResent);
      const before = link.predecessor === undefined ? undefined : this.#unsettled.get(link.predecessor);
      if (before) [link.turn, link.isBehind] = [new Signal(), true];
      before?.successors.push(link);
      this.#unsettled.set(key, link);
    }
    link.submissions += 1;
    return link;
  }

  /** One submission of `key` has its fate, or has ended with nothing sent. */
  settle(key: Key, fate: Settled | undefined): void {
    const link = this.#unsettled.get(key);
    if (!link) return;
    if (fate instanceof Failure) {
      link.mayRest ||= fate instanceof FateUnknown || fate instanceof KeyReused;
    } else if (fate) {
      link.isPlaced ||= fate.effect.type === (link.isStop ? "done" : "placed");
      link.mayRest ||= !isKnownEffect(fate.effect);
    }
    if (--link.submissions > 0) return;
    this.#unsettled.delete(key);
    for (const successor of link.successors.splice(0)) {
      successor.isBehind = false;
      successor.follow();
    }
    if (link.predecessor !== undefined) this.#remember(key, link, link.predecessor);
  }

  #remember(key: Key, link: ChainLink, old: Key): void {
    const mayRest = link.mayRest || (this.#failed.get(key)?.mayRest ?? false);
    this.#failed.delete(key);
    if (link.isPlaced) return;
    this.#failed.set(key, { link, root: this.#failed.get(old)?.root ?? old, mayRest });
    if (this.#failed.size > MOST_KEPT) this.#failed.delete(this.#failed.keys().next().value ?? key);
  }

  /** Holds the unsent links of the chains that `action` cancels, and says what else to cancel. */
  cancel(canceller: number, action: ActionCancel | ActionCancelMany): Earlier {
    const earlier: Earlier = { orders: [], links: [], held: [] };
    if (this.#unsettled.size + this.#failed.size === 0) return earlier;
    for (const name of cancelled(canceller, action)) {
      const named = this.#link(name.key);
      if (!named) continue;
      const chain = this.#backFrom(name.key);
      for (const link of chain.map((key) => this.#unsettled.get(key))) {
        if (!link?.isWaiting) continue;
        link.holds += 1;
        earlier.held.push(link);
      }
      const before = this.#liveBefore(chain);
      if (before.length === 0) continue;
      // A plain cancel does not say whose order it is.
      const sender = action.type === "cancel" ? named.sender : name.sender;
      for (const key of before) earlier.orders.push({ sender: this.#link(key)?.sender ?? sender, key });
      const root = sender === canceller ? before.find((key) => !this.#link(key)) : undefined;
      earlier.links.push({ link: named, root });
    }
    return earlier;
  }

  #link(key: Key): ChainLink | undefined {
    return this.#unsettled.get(key) ?? this.#failed.get(key)?.link;
  }

  /** What may rest or be on its way, of the orders before a chain's newest. */
  #liveBefore(chain: Key[]): Key[] {
    const live = chain.slice(1).filter((key) => this.#mayBeLive(key));
    const root = chain.map((key) => this.#failed.get(key)).findLast(Boolean)?.root;
    return root !== undefined && !chain.includes(root) ? [...live, root] : live;
  }

  #mayBeLive(key: Key): boolean {
    const link = this.#unsettled.get(key);
    return link ? link.isResent || !link.isWaiting : (this.#failed.get(key)?.mayRest ?? true);
  }

  /** The chain back to the last order known to be placed. Callers choose keys, so it may be a loop. */
  #backFrom(newest: Key): Key[] {
    const chain = new Set<Key>();
    for (
      let key: Key | undefined = newest;
      key !== undefined && !chain.has(key);
      key = this.#link(key)?.predecessor
    ) {
      chain.add(key);
    }
    return [...chain];
  }
}
