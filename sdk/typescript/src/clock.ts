/** The venue's clock, and the keys made from it. Keys are kept in lower case, so they compare as strings. */

import type { Key } from "./api.js";
import { now } from "./waiting.js";

export const KEY_LIFETIME_MS = 10_000;
export const KEY_FUTURE_MS = 1_000;
// Keys take the local clock while it is this near the venue's, so that the keys of two processes on one host
// stay in order. A cancel-all relies on that order.
const TOLERANCE_MS = KEY_FUTURE_MS / 2;
// Keys that are ahead of the venue by up to this much are kept, and retried until it takes them.
const MOST_AHEAD_MS = KEY_LIFETIME_MS / 2;

const CANONICAL = /^[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}$/;
const UUID = /^([0-9a-f]{8})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{12})$/;

/** The one spelling of a key, or `undefined` if it is none. */
export function canonical(key: unknown): Key | undefined {
  if (typeof key !== "string") return undefined;
  return CANONICAL.test(key) ? key : UUID.exec(key.toLowerCase())?.slice(1).join("-");
}

export const createdMs = (key: Key): number => parseInt(key.slice(0, 8) + key.slice(9, 13), 16);

const digits = (value: number, count: number): string => value.toString(16).padStart(count, "0");
const clamp = (value: number, low: number, high: number): number => Math.min(Math.max(value, low), high);

export class Clock {
  #height = 0;
  /** The venue's time less `now` lies between these. */
  #bounds: [number, number] | undefined;
  /** The local clock less `now`, at the last reading. */
  #localLeadMs = Infinity;
  #keyMs = -Infinity;
  /** The last key, but for its final seven digits, which count. The five before those number a run of keys. */
  #stem = "";
  #count = 0;

  /**
   * Takes a gateway's reading, which may be as old as the round trip that fetched it. One without a newer block
   * comes from a stopped clock.
   */
  observe(height: number, timeMs: number, roundTripMs: number): void {
    if (height <= this.#height) return;
    this.#height = height;
    this.#localLeadMs = Date.now() - now();
    const least = timeMs - now();
    const most = least + roundTripMs;
    const [low, high] = this.#bounds ?? [least, most];
    this.#bounds = [clamp(low, least, most), clamp(high, least, most)];
  }

  get isSet(): boolean {
    return this.#bounds !== undefined;
  }

  /** The local clock was set forward, or this machine has slept and the bounds are behind. Only a gateway knows which. */
  get hasLeapt(): boolean {
    return Date.now() - now() > this.#localLeadMs + KEY_LIFETIME_MS / 2;
  }

  /** The local clock, moved as little as the bounds allow. */
  nowMs(): number {
    return clamp(...this.#read());
  }

  ageMs(key: Key): number {
    return this.nowMs() - createdMs(key);
  }

  /** A UUIDv7 above every earlier key, except any so far ahead that the venue would never take it. */
  freshKey(): Key {
    const [local, low, high] = this.#read();
    const timeMs = local >= low - TOLERANCE_MS && local <= high + TOLERANCE_MS ? local : low;
    if (timeMs <= this.#keyMs && this.#keyMs <= timeMs + MOST_AHEAD_MS) {
      this.#count += 1;
    } else {
      // All is random but the version's digit, the variant's, and what leaves the count and the run room to grow.
      const [time, random] = [digits(timeMs, 12), crypto.randomUUID()];
      this.#stem = `${time.slice(0, 8)}-${time.slice(8)}-7${random.slice(15, 24)}${digits(parseInt(random.slice(24, 29), 16) >> 1, 5)}`;
      this.#count = parseInt(random.slice(29), 16) >> 1;
      this.#keyMs = timeMs;
    }
    return this.#stem + digits(this.#count, 7);
  }

  /** Gives rising keys of this moment, which are below every key that is made later. */
  reserveKeys(): () => Key {
    this.freshKey();
    const stem = this.#stem;
    let count = this.#count;
    this.#stem = stem.slice(0, -5) + digits(parseInt(stem.slice(-5), 16) + 1, 5);
    return () => stem + digits(count++, 7);
  }

  /** The local clock, and the bounds of the venue's. */
  #read(): [number, number, number] {
    const local = Date.now();
    if (!this.#bounds) return [local, local, local];
    const elapsed = now();
    return [local, Math.floor(this.#bounds[0] + elapsed), Math.floor(this.#bounds[1] + elapsed)];
  }
}
