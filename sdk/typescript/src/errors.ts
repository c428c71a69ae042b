/** All that the SDK throws, apart from `TypeError` and `RangeError` for wrong arguments. */

import type { Key, Problem } from "./api.js";

export class TidewaterError extends Error {
  override readonly name: string = "TidewaterError";
}

/** No gateway served within the client's patience, or the client is closed. */
export class Unreachable extends TidewaterError {
  override readonly name = "Unreachable";
}

export class LoginFailed extends TidewaterError {
  override readonly name = "LoginFailed";
}

/** A query or subscription failed in a way that asking again does not cure. */
export class QueryFailed extends TidewaterError {
  override readonly name = "QueryFailed";

  constructor(readonly problem: Problem) {
    super(problem.message);
  }
}

/** The fate of a key that has no outcome. */
export abstract class Failure extends TidewaterError {
  abstract override readonly name: "Refused" | "Expired" | "KeyReused" | "FateUnknown";

  constructor(
    readonly key: Key,
    meaning: string,
  ) {
    super(`key ${key}: ${meaning}`);
  }
}

/** No copy entered a batch, so the key never runs. `problem` is the last refusal. */
export class Refused extends Failure {
  override readonly name = "Refused";

  constructor(
    key: Key,
    readonly problem: Problem,
  ) {
    super(key, `refused: ${problem.message}`);
  }
}

export class Expired extends Failure {
  override readonly name = "Expired";

  constructor(key: Key) {
    super(key, "it never ran and never will");
  }
}

export class KeyReused extends Failure {
  override readonly name = "KeyReused";

  constructor(key: Key) {
    super(key, "it was already used for another message, which stands");
  }
}

/** `Sender.fate` can be asked later. */
export class FateUnknown extends Failure {
  override readonly name = "FateUnknown";

  constructor(key: Key) {
    super(key, "it may have run, and no gateway could say");
  }
}

export const describe = (error: unknown): string => (error instanceof Error ? error.message : String(error));

/** For `catch`: what the venue could not tell becomes `undefined`, and a mistake in the program is still thrown. */
export function untold(error: unknown): undefined {
  if (error instanceof TidewaterError) return undefined;
  throw error;
}
