function refuseLoss(this: Record<string, unknown>, name: string, value: unknown): unknown {
  const given = this[name];
  const isLost = typeof value === "number" ? !Number.isFinite(value) : value === null && given !== null;
  if (isLost) throw new TypeError(`\`${name}\` is ${String(given)}, which cannot be sent`);
  return value;
}

/**
 * JSON writes `NaN` and `Infinity` as `null`, which the venue would take for "disarm", "all accounts" or "never".
 * This throws instead. Few messages have a `null`, and only those take the slower way.
 */
export function toJson(value: object): string {
  const text = JSON.stringify(value);
  return text.includes("null") ? JSON.stringify(value, refuseLoss) : text;
}
