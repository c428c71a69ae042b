import type { Key } from "./api.js";
import { Chains } from "./chains.js";
import { type ConnectionState, Keeper } from "./keeper.js";
import { Link } from "./link.js";
import type { Observable } from "./observable.js";
import { type Options, settingsOf } from "./options.js";
import { QueryRoom, Reader } from "./reader.js";
import { Sender, type Shared } from "./sender.js";
import type { Signer } from "./signer.js";
import { Semaphore } from "./waiting.js";

/** The sender that needs no login. */
const PUBLIC = 2 ** 32 - 2;

/** A connection to a venue, which moves to another gateway when its own fails. */
export class Client {
  /** Asks for market data, and follows it, with no login. */
  readonly public: Reader;

  readonly #link: Link;
  readonly #keeper: Keeper;
  readonly #shared: Shared;
  /** A client has one switch for each sender, however often that logs in. */
  readonly #senders = new Map<string, Sender>();

  /** Begins to connect, and keeps trying until it is closed. `state` shows how that goes. */
  constructor(options: Options) {
    const settings = settingsOf(options);
    const window = () => new Semaphore(settings.window);
    this.#link = new Link(settings, () => this.#keeper.wake());
    this.#keeper = new Keeper(this.#link);
    this.#shared = {
      link: this.#link,
      chains: new Chains(),
      queries: new QueryRoom(),
      windows: { exit: window(), cancel: window(), make: window(), take: window(), none: window() },
    };
    this.public = new Reader(this.#link, this.#shared.queries, PUBLIC);
    this.#keeper.wake();
  }

  /** A client that has reached a gateway. If none answers within its patience, this throws `Unreachable`. */
  static async connect(options: Options): Promise<Client> {
    const client = new Client(options);
    try {
      await client.#link.connection(client.#link.patience);
      return client;
    } catch (error) {
      client.close();
      throw error;
    }
  }

  get state(): Observable<ConnectionState> {
    return this.#keeper.state;
  }

  /** Logs a sender in, now and on every later connection. */
  async login(signer: Signer): Promise<Sender> {
    const { sender, holder } = await this.#link.logIn(signer);
    const name = `${sender} of ${holder}`;
    const known = this.#senders.get(name) ?? new Sender(this.#shared, sender, holder);
    this.#senders.set(name, known);
    return known;
  }

  /** The newest block that the gateway has published. It waits for a gateway that knows of one. */
  height(): Promise<number> {
    return this.#link.height();
  }

  /** The venue's time in Unix milliseconds, whatever the local clock says. Make deadlines from it. */
  nowMs(): number {
    return this.#link.clock.nowMs();
  }

  /** A key that is above all earlier ones from this client. */
  freshKey(): Key {
    return this.#link.clock.freshKey();
  }

  /** Disconnects for good. A message that may have been sent, and has no fate yet, gets `FateUnknown`. */
  close(): void {
    this.#link.close();
    this.#keeper.stop();
  }
}
