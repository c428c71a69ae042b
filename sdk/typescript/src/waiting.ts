/** Ways to wait. A time that is called `until` or `at` is a reading of `now`. */

/** Milliseconds on a clock that never goes back. */
export const now = (): number => performance.now();

export type Timer = ReturnType<typeof setTimeout>;

const LONGEST_TIMER_MS = 2 ** 31 - 1;

export function callAt(at: number, call: () => void): Timer {
  return setTimeout(call, Math.min(Math.max(Math.ceil(at - now()), 0), LONGEST_TIMER_MS));
}

/** What `promise` gives, or `undefined` if that is too late. */
export async function within<T>(until: number, promise: Promise<T>): Promise<T | undefined> {
  let timer: Timer | undefined;
  const late = new Promise<undefined>((resolve) => (timer = callAt(until, () => resolve(undefined))));
  try {
    return await Promise.race([promise, late]);
  } finally {
    clearTimeout(timer);
  }
}

/** Wakes all who wait at that moment, in the order in which they began. */
export class Signal {
  #waiters = new Set<() => void>();

  notify(): void {
    if (this.#waiters.size === 0) return;
    const waiters = this.#waiters;
    this.#waiters = new Set();
    for (const wake of waiters) wake();
  }

  /** Whether it was notified in time. */
  wait(until = Infinity): Promise<boolean> {
    return new Promise((resolve) => {
      const wake = (): void => {
        clearTimeout(timer);
        resolve(true);
      };
      const giveUp = (): void => {
        this.#waiters.delete(wake);
        resolve(false);
      };
      const timer = until === Infinity ? undefined : callAt(until, giveUp);
      this.#waiters.add(wake);
    });
  }
}

/** First in, first out, at a constant cost however long it grows. */
export class Queue<T> {
  #front: T[] = [];
  #back: T[] = [];

  get length(): number {
    return this.#front.length + this.#back.length;
  }

  push(item: T): void {
    this.#back.push(item);
  }

  shift(): T | undefined {
    if (this.#front.length === 0) [this.#front, this.#back] = [this.#back.reverse(), this.#front];
    return this.#front.pop();
  }
}

/** Room for so many at a time, given in the order in which it was asked for. */
export class Semaphore {
  #room: number;
  readonly #waiters = new Queue<() => void>();

  constructor(room: number) {
    this.#room = room;
  }

  get isFull(): boolean {
    return this.#room === 0;
  }

  /** Returns a promise only if the caller has to wait. */
  acquire(): Promise<void> | undefined {
    if (this.isFull) return new Promise((resolve) => this.#waiters.push(resolve));
    this.#room -= 1;
    return undefined;
  }

  /** Whether the caller has got room in time. */
  async acquireBefore(until: number): Promise<boolean> {
    const room = this.acquire()?.then(() => true);
    // This process may have stood still.
    if (!room || ((await within(until, room)) && now() < until)) return true;
    void room.then(() => this.release());
    return false;
  }

  release(): void {
    const next = this.#waiters.shift();
    if (next) next();
    else this.#room += 1;
  }
}

/** Waits that double, each drawn at random so that clients which failed together don't return together. */
export class Backoff {
  #ceilingMs = 10;

  nextMs(): number {
    const waitMs = this.#ceilingMs * (0.5 + Math.random() / 2);
    this.#ceilingMs = Math.min(this.#ceilingMs * 2, 1000);
    return waitMs;
  }
}

export function shuffled<T>(items: readonly T[]): T[] {
  return items
    .map((item) => ({ item, rank: Math.random() }))
    .sort((one, other) => one.rank - other.rank)
    .map(({ item }) => item);
}
