import type { Pair } from "./pair.js";
import { callAt, now, type Timer } from "./waiting.js";

interface Watched {
  readonly sentAt: number;
  /** Calls either `reviewAgain` or `remove`. */
  review(): void;
}

/**
 * The copies in flight, and when each is next reviewed. Most are answered before their first review, so all
 * that wait for that share one timer.
 */
export class Unanswered {
  readonly #pair: Pair;
  readonly #unreviewed = new Set<Watched>();
  readonly #reviewed = new Map<Watched, Timer>();
  #timer: Timer | undefined;
  #dueAt = Infinity;

  constructor(pair: Pair) {
    this.#pair = pair;
  }

  add(copy: Watched): void {
    this.#unreviewed.add(copy);
    this.#wakeBy(this.#pair.reviewAt(copy.sentAt));
  }

  reviewAgain(copy: Watched, at: number): void {
    this.#unreviewed.delete(copy);
    clearTimeout(this.#reviewed.get(copy));
    this.#reviewed.set(
      copy,
      callAt(at, () => copy.review()),
    );
  }

  remove(copy: Watched): void {
    if (this.#unreviewed.delete(copy)) return;
    clearTimeout(this.#reviewed.get(copy));
    this.#reviewed.delete(copy);
  }

  /** The oldest first. */
  reviewAll(): void {
    for (const copy of [...this.#reviewed.keys(), ...this.#unreviewed]) copy.review();
  }

  /** Every copy has been removed by then. */
  close(): void {
    clearTimeout(this.#timer);
  }

  #wakeBy(at: number): void {
    if (this.#dueAt <= at) return;
    clearTimeout(this.#timer);
    this.#dueAt = at;
    this.#timer = callAt(at, () => this.#reviewDue());
  }

  #reviewDue(): void {
    const time = now();
    this.#dueAt = Infinity;
    for (const copy of this.#unreviewed) {
      const at = this.#pair.reviewAt(copy.sentAt);
      if (at > time) {
        this.#wakeBy(at);
        return;
      }
      copy.review();
    }
  }
}
