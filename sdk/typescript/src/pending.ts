import type { Key, Outcome, Problem } from "./api.js";
import { Failure } from "./errors.js";
import { Cell, type Observable } from "./observable.js";

/** What becomes of a key. An outcome's effect may be a rejection. */
export type Settled = Outcome | Failure;

export type MessageState =
  | { readonly type: "sending" }
  /** Every copy so far was refused, so it has not run. It is sent again at `retryAtMs`, by the venue's clock. */
  | { readonly type: "retrying"; readonly problem: Problem; readonly retryAtMs: number }
  /** It is in a committed batch, and runs when its block is sealed. Most outcomes come without this. */
  | { readonly type: "acked" }
  /** It may have run. The client is finding out, so do not send it again under a new key. */
  | { readonly type: "in_doubt" }
  | { readonly type: "ran"; readonly outcome: Outcome }
  | { readonly type: "failed"; readonly failure: Failure };

/** A message on its way. Dropping it stops nothing. */
export interface Pending {
  /** The message's key, which names the order if it is one. */
  readonly key: Key;
  readonly state: Observable<MessageState>;
  /** It is never rejected: a `Failure` is a value here. */
  readonly fate: Promise<Settled>;
  /** As `fate`, but a `Failure` is thrown. */
  outcome(): Promise<Outcome>;
}

export const SENDING: MessageState = { type: "sending" };
export const ACKED: MessageState = { type: "acked" };
export const IN_DOUBT: MessageState = { type: "in_doubt" };

export class Progress implements Pending {
  readonly state = new Cell(SENDING);
  #fate: Promise<Settled> | undefined;
  #settled: Settled | undefined;
  #onSettled: ((fate: Settled) => void) | undefined;

  constructor(readonly key: Key) {}

  get fate(): Promise<Settled> {
    return (this.#fate ??= new Promise((resolve) => this.whenSettled(resolve)));
  }

  /** It may be called once, in place of `fate`, and costs no promise. */
  whenSettled(call: (fate: Settled) => void): void {
    if (this.#settled) call(this.#settled);
    else this.#onSettled = call;
  }

  async outcome(): Promise<Outcome> {
    const fate = await this.fate;
    if (fate instanceof Failure) throw fate;
    return fate;
  }

  settle(fate: Settled): void {
    this.state.set(
      fate instanceof Failure ? { type: "failed", failure: fate } : { type: "ran", outcome: fate },
    );
    this.#settled = fate;
    this.#onSettled?.(fate);
  }
}

/** The effect, if the key ran. */
export const effectOf = (fate: Settled | undefined): Outcome["effect"] | undefined =>
  fate instanceof Failure ? undefined : fate?.effect;

export function rejectionOf(fate: Settled): string | undefined {
  const effect = effectOf(fate);
  return effect?.type === "rejected" ? effect.reason : undefined;
}
