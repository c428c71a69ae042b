import type { Effect, Key } from "./api.js";
import { isZero } from "./decimal.js";
import { isKnownEffect } from "./later.js";

// Of one sender. Past this, its orders are no longer told apart.
const MOST_KEYS = 1024;

/** Whether an order of this client's may rest. Fills go unseen here, so it errs towards yes. */
export class Resting {
  readonly #keys = new Map<number, Set<Key>>();
  /** By sender: the greatest key behind mass quotes and other orders that are not in `#keys`. */
  readonly #unnamed = new Map<number, Key>();
  /** Of all the keys in `#keys`. */
  #count = 0;

  get isPossible(): boolean {
    return this.#count > 0 || this.#unnamed.size > 0;
  }

  ran(sender: number, key: Key, effect: Effect, removes: readonly Key[] | "all"): void {
    if (effect.type === "rejected") return;
    let keys = this.#keys.get(sender);
    if (!keys) this.#keys.set(sender, (keys = new Set()));
    this.#count -= keys.size;
    const unnamed = this.#unnamed.get(sender) ?? key;
    const rests = effect.type === "placed" && !isZero(effect.resting);
    if (removes !== "all") for (const order of removes) keys.delete(order);
    if (rests && keys.size < MOST_KEYS) {
      keys.add(key);
    } else if (rests || effect.type === "quoted" || !isKnownEffect(effect)) {
      this.#unnamed.set(sender, unnamed > key ? unnamed : key);
    } else if (removes === "all") {
      for (const order of keys) if (order < key) keys.delete(order);
      if (unnamed < key) this.#unnamed.delete(sender);
    }
    this.#count += keys.size;
  }
}
