/** A value that changes. It fits React's `useSyncExternalStore` and Svelte's stores. */
export interface Observable<T> {
  readonly value: T;
  /** Calls `listener` now, and after each change. Returns the function that stops that. */
  readonly subscribe: (listener: (value: T) => void) => () => void;
}

export class Cell<T> implements Observable<T> {
  #listeners: Set<{ listener: (value: T) => void }> | undefined;
  #bound: Observable<T>["subscribe"] | undefined;

  constructor(public value: T) {}

  /** It is made when it is first wanted, since every message has a state and few are watched. */
  get subscribe(): Observable<T>["subscribe"] {
    return (this.#bound ??= (listener) => this.#subscribe(listener));
  }

  #subscribe(listener: (value: T) => void): () => void {
    const entry = { listener };
    listener(this.value);
    (this.#listeners ??= new Set()).add(entry);
    return () => void this.#listeners?.delete(entry);
  }

  /** Listeners run afterwards, so one that throws or calls the client cannot leave a step half done. */
  set(value: T): void {
    if (value === this.value) return;
    this.value = value;
    const listeners = this.#listeners;
    listeners?.forEach((entry) => {
      queueMicrotask(() => {
        if (listeners.has(entry)) entry.listener(value);
      });
    });
  }
}
