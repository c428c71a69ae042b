/** What the senders of one client share: the connections that are ready, and the judgement of them. */

import type { ReplyLoggedIn } from "./api.js";
import { Clock } from "./clock.js";
import type { Connection } from "./connection.js";
import { describe, LoginFailed, Unreachable } from "./errors.js";
import type { Settings } from "./options.js";
import { Pair } from "./pair.js";
import { Resting } from "./resting.js";
import type { Signer } from "./signer.js";
import { Told } from "./told.js";
import { Unanswered } from "./unanswered.js";
import { Backoff, now, Signal, within } from "./waiting.js";

// The gateway that gave an outcome shows it in its answers at once. Others may need this long.
const CATCH_UP_MS = 1000;
// How long a copy waits for another gateway to be dialled.
const LONGEST_DETOUR_MS = 2000;
// If the relays or the store are lost, no gateway can read. Each change of spare then costs every sender a
// login, so the others are tried only once in this time.
const SEARCH_ROUND_MS = 60_000;
const NOT_REGISTERED = "this public key is not registered";
export const UNSIGNED = "the signer has failed, so this sender is not logged in";

export class Link {
  /** It may still lead to several gateways, through a load balancer or through DNS. */
  readonly hasOneAddress: boolean;
  readonly clock = new Clock();
  readonly pair: Pair;
  readonly unanswered: Unanswered;
  readonly resting = new Resting();
  /** Every connection logs these in. */
  readonly signers = new Map<number, Signer>();
  /** Why a sender's signer failed, if it did when it was last asked. */
  readonly unsigned = new Map<number, string>();
  /** The connections have changed, or who is to be logged in on them. */
  readonly changed = new Signal();
  told = new Told();
  first: Connection | undefined;
  second: Connection | undefined;
  trouble = "still connecting";
  isClosed = false;
  /** A message has run since the keeper last looked. */
  hasTraded = false;
  /** A gateway has let the client down since the keeper last looked, so a second is wanted. */
  hasDoubted = false;

  /** Of every sender that has logged in. */
  readonly #numbers = new Set<number>();
  readonly #closing = new Signal();
  /** It is fulfilled once the client is closed. */
  readonly closed = this.#closing.wait();
  #search = { beganAt: -Infinity, changes: 0 };

  constructor(
    readonly settings: Settings,
    /** Makes the keeper look at the judgement again. */
    readonly review: () => void,
  ) {
    this.hasOneAddress = new Set(settings.gateways).size === 1;
    this.pair = new Pair(settings.silenceMs);
    this.unanswered = new Unanswered(this.pair);
  }

  close(): void {
    this.isClosed = true;
    this.unanswered.close();
    this.changed.notify();
    this.#closing.notify();
  }

  /** When the client's patience ends, for something that begins now. */
  get patience(): number {
    return now() + this.settings.patienceMs;
  }

  unreachable(): Unreachable {
    if (this.isClosed) return new Unreachable("the client is closed");
    const trouble = this.first ? "connected, but not answered in time" : this.trouble;
    return new Unreachable(`no gateway is serving: ${trouble}`);
  }

  /** Throws `Unreachable` instead of going past `until`, or past the client's end. */
  async sleep(ms: number, until = Infinity): Promise<void> {
    const at = now() + ms;
    if (this.isClosed || (await this.#closing.wait(Math.min(at, until))) || at >= until)
      throw this.unreachable();
  }

  /** The program is being given something of block `height`, which its later reads must reflect. */
  hear(source: Connection, height: number, isSealed = false): void {
    this.told = this.told.andBlock(source, height, isSealed);
  }

  /** A sender whose key has been retired is left for the gateway to refuse. */
  carries(connection: Connection | undefined, sender?: number): boolean {
    if (!connection || connection.isClosed) return false;
    return sender === undefined || connection.senders.has(sender) || !this.signers.has(sender);
  }

  /** The connection for new messages, with `sender` logged in. */
  current(sender?: number): Connection | undefined {
    const best = this.pair.isDiverted ? this.second : this.first;
    if (this.carries(best, sender)) return best;
    const other = this.pair.isDiverted ? this.first : this.second;
    return this.carries(other, sender) ? other : undefined;
  }

  /** A sender that has something to send does not wait for its turn among the others' logins. */
  async connection(until: number, sender?: number): Promise<Connection> {
    for (const backoff = new Backoff(); ;) {
      const [ready, any] = [this.current(sender), this.current()];
      if (ready) return ready;
      if (this.isClosed || now() >= until) throw this.unreachable();
      if (sender === undefined || !any) await this.changed.wait(until);
      else if (await within(until, this.logInAgain(any, sender))) await this.sleep(backoff.nextMs(), until);
    }
  }

  async logIn(signer: Signer): Promise<ReplyLoggedIn> {
    const until = this.patience;
    let reply;
    while (!(reply = await within(until, (await this.connection(until)).login(signer)))) {
      if (now() >= until) throw this.unreachable();
    }
    if (reply.type === "login_failed") throw new LoginFailed(reply.reason);
    // A gateway that greeted us before its first block could not tell the time. By a login it can.
    if (!this.clock.isSet) await this.#askTheTime(until);
    this.signers.set(reply.sender, signer);
    this.unsigned.delete(reply.sender);
    this.#numbers.add(reply.sender);
    this.changed.notify();
    return reply;
  }

  async #askTheTime(until: number): Promise<void> {
    const [asked, askedAt] = [await this.connection(until), now()];
    const pong = await asked.ping(until);
    if (pong) this.clock.observe(pong.height, pong.time_ms, now() - askedAt);
  }

  /** Waits for the first reading of the venue's clock since the local one has leapt. */
  async outlastLeap(until: number): Promise<void> {
    for (const backoff = new Backoff(); ; await this.sleep(backoff.nextMs(), until)) {
      await this.#askTheTime(until);
      if (!this.clock.hasLeapt) return;
    }
  }

  /** Returns why this gateway would not have the sender, or `UNSIGNED`, if so. */
  async logInAgain(connection: Connection, sender: number): Promise<string | undefined> {
    const signer = this.signers.get(sender);
    if (!signer || connection.senders.has(sender)) return undefined;
    let reply;
    try {
      reply = await connection.login(signer);
    } catch (error) {
      this.unsigned.set(sender, `${UNSIGNED}: ${describe(error)}`);
      return UNSIGNED;
    }
    this.unsigned.delete(sender);
    if (!reply || (reply.type === "logged_in" && reply.sender === sender)) return undefined;
    if (reply.type === "login_failed" && reply.reason !== NOT_REGISTERED) return reply.reason;
    // It was replaced or retired, or a restore took its number. That must not keep the others out.
    if (this.signers.get(sender) === signer) this.signers.delete(sender);
    if (reply.type !== "logged_in" || !this.#numbers.has(reply.sender)) return undefined;
    // On this connection, the sender that had that number would now act as this key.
    const why = "a restore has given a key the number of another";
    connection.leave(why);
    return why;
  }

  seekOtherThan(doubted: Connection): Connection | undefined {
    this.hasDoubted = true;
    this.review();
    return this.insteadOf(doubted);
  }

  insteadOf(failed: Connection, sender?: number): Connection | undefined {
    return [this.first, this.second].find((it) => it !== failed && this.carries(it, sender));
  }

  /** Leaving puts the copies in flight in doubt, so a lone address must first lead elsewhere. */
  dismiss(ailing: Connection, why: string): void {
    if (!this.hasOneAddress || this.seekOtherThan(ailing)) ailing.leave(why);
  }

  /** Another connection, if one can be had soon. The `doubted` one may be cut off from the workers. */
  async otherThan(doubted: Connection, sender: number, latest: number): Promise<Connection | undefined> {
    const until = Math.min(latest, now() + Math.min(LONGEST_DETOUR_MS, this.settings.silenceMs));
    while (!this.isClosed) {
      const other = this.seekOtherThan(doubted);
      if (other) await within(until, this.logInAgain(other, sender));
      if (other) return this.carries(other, sender) ? other : undefined;
      if (this.hasOneAddress || !(await this.changed.wait(until))) break;
    }
    return undefined;
  }

  /**
   * It has called a read unavailable. It may lack only the store or its relays, so it keeps the client's
   * messages. A spare that cannot read either may make way for a third gateway.
   */
  couldNotRead(connection: Connection): void {
    if (!connection.isClosed && connection !== this.current()) {
      if (now() >= this.#search.beganAt + SEARCH_ROUND_MS) this.#search = { beganAt: now(), changes: 0 };
      // An address may lead to several.
      if (this.#search.changes++ < Math.max(this.settings.gateways.length - 2, 1)) {
        this.dismiss(connection, "it cannot serve reads");
      }
    }
    this.seekOtherThan(connection);
  }

  /** The connection for a query: the second, if that has just given this client's newest outcome. */
  async reader(until: number, sender: number): Promise<Connection> {
    const current = await this.connection(until, sender);
    const second = this.second;
    if (!second || !this.carries(second, sender)) return current;
    const [its, ours] = [second.newestOutcome, current.newestOutcome];
    const isNewer = its.height > ours.height || (its.height === ours.height && its.at > ours.at);
    return isNewer && now() < its.at + CATCH_UP_MS ? second : current;
  }

  async height(): Promise<number> {
    for (
      const [until, backoff] = [this.patience, new Backoff()];
      ;
      await this.sleep(backoff.nextMs(), until)
    ) {
      const connection = await this.connection(until);
      const pong = await connection.ping(until);
      if (pong && pong.height > 0) {
        this.hear(connection, pong.height, true);
        return this.told.sealed;
      }
    }
  }
}
