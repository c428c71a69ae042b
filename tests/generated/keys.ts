import { randomBytes } from "node:crypto";

/**
 * Gives a function that makes UUIDv7 keys by the venue's clock, which showed `venueMs` just now. Each key is above the one
 * before, also within a millisecond, because the venue tells which of your messages is newer by its key.
 */
export function risingKeys(venueMs: number): () => string {
  const began = performance.now();
  let last = 0n;
  return () => {
    const time = BigInt(venueMs + Math.floor(performance.now() - began));
    const fresh = (time << 80n) | (0x7n << 76n) | (0x2n << 62n) | (randomBytes(8).readBigUInt64BE() >> 3n);
    last = fresh > last ? fresh : last + 1n;
    return last.toString(16).padStart(32, "0").replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
  };
}
