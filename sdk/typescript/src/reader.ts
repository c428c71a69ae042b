import type * as api from "./api.js";
import { persist } from "./asking.js";
import { TidewaterError } from "./errors.js";
import type { Link } from "./link.js";
import { Subscription, type UpdateOf } from "./subscription.js";
import { Semaphore } from "./waiting.js";

/** The queries whose answer has another's type. */
const ANSWERED_AS = { withdrawals: "ledger", own_grants: "grants" } as const;
type AnsweredAs = typeof ANSWERED_AS;

/** The type of the answer to a query. */
export type AnswerTo<Q extends api.Query> = Extract<
  api.Answer,
  Q extends { type: infer Type extends keyof AnsweredAs }
    ? { type: AnsweredAs[Type] }
    : Q extends { about: infer About }
      ? { type: "admin"; about: About extends "key_owner" ? "sender" : About }
      : { type: Q["type"] }
>;

const bySymbol = <T>(items: T[], symbol: (item: T) => string): Map<string, T> =>
  new Map(items.map((it) => [symbol(it), it]));

/** The venue takes far more look-ups at once than other queries, and a lost link leaves whole windows to look up. */
export class QueryRoom {
  readonly #lookUps = new Semaphore(4096);
  readonly #others = new Semaphore(32);

  for(query: api.Query): Semaphore {
    return query.type === "fate" ? this.#lookUps : this.#others;
  }
}

/** Queries and subscriptions. `Client.public` is one that needs no login, for market data. */
export class Reader {
  /** @internal */
  constructor(
    protected readonly link: Link,
    private readonly queries: QueryRoom,
    /** The sender's number. */
    readonly id: number,
  ) {}

  /** Asks anything that the API can answer. The answer reflects all that this client has been told before. */
  async query<const Q extends api.Query>(query: Q): Promise<AnswerTo<Q>> {
    // What it is told meanwhile does not count, or a busy client's gateway might never catch up.
    const { link, id } = this;
    const { told, patience } = link;
    const room = this.queries.for(query);
    if (!(await room.acquireBefore(patience))) throw link.unreachable();
    try {
      const choose = () => link.reader(patience, id);
      const answer = await persist(link, id, patience, choose, (asker) => asker.askInOrder(query, told));
      if (answer.type !== ((ANSWERED_AS as Record<string, string>)[query.type] ?? query.type)) {
        throw new TidewaterError("the gateway's answer does not fit the question");
      }
      return answer as AnswerTo<Q>;
    } finally {
      room.release();
    }
  }

  /**
   * Follows a topic from block `from`, or from now. A book begins with a snapshot unless `from` is given. Opening
   * any other topic waits for the next block, so open many at once.
   */
  subscribe<const T extends api.Topic>(
    topic: T,
    { from }: { from?: number } = {},
  ): Promise<Subscription<UpdateOf<T>>> {
    return Subscription.open(this.link, this.id, () => this.header(), topic, from);
  }

  /** What the venue knows of one of this sender's keys. The cancel of a chain shows as `swept`. */
  async fate(key: api.Key): Promise<api.Fate> {
    return (await this.query({ type: "fate", key })).fate;
  }

  /** The numbers behind the outcome of one of this sender's keys, read from its block. */
  async details(key: api.Key): Promise<api.Details> {
    return (await this.query({ type: "details", key })).details;
  }

  /** Every market, by symbol. */
  async markets(): Promise<Map<string, api.Market>> {
    return bySymbol((await this.query({ type: "markets" })).markets, (it) => it.spec.symbol);
  }

  /** Each market's mark, best prices, funding, open interest and halts, by symbol. */
  async tickers(): Promise<Map<string, api.Ticker>> {
    return bySymbol((await this.query({ type: "tickers" })).tickers, (it) => it.market);
  }

  async book(market: string, depth = 20): Promise<api.Book> {
    return (await this.query({ type: "book", market, depth })).book;
  }

  /** Oldest first. A period without a trade has no candle. */
  async candles(market: string, period: api.Period = {}): Promise<api.Candle[]> {
    return (await this.query({ type: "candles", market, period })).candles;
  }

  async account(account: number): Promise<api.Account> {
    return (await this.query({ type: "account", account })).account;
  }

  /** An account's margin, and each position's leverage and liquidation price. */
  async margin(account: number): Promise<api.Margin> {
    return (await this.query({ type: "margin", account })).margin;
  }

  /** Whether an order can run now, and if not, why. */
  async status(): Promise<api.Status> {
    return (await this.query({ type: "status" })).status;
  }

  /** A kept block's header, or the newest. */
  async header(height?: number): Promise<api.Header> {
    return (await this.query({ type: "header", height })).header;
  }

  /** The accounts that this sender owns. */
  accounts(): Promise<api.AccountSummary[]> {
    return everyPage(async (last) => {
      const { accounts, more } = await this.query({ type: "accounts", after: last?.id });
      return [accounts, more];
    });
  }

  /** An account's grants, with their limits and how much of them is used. An agent gets only its own. */
  grants(account: number): Promise<api.FullGrant[]> {
    return everyPage(async (last) => {
      const { grants, more } = await this.query({ type: "grants", account, after: last?.agent });
      return [grants, more];
    });
  }

  /** The grants that this sender holds, on any account. */
  ownGrants(): Promise<api.FullGrant[]> {
    return everyPage(async (last) => {
      const { grants, more } = await this.query({ type: "own_grants", after: last?.account });
      return [grants, more];
    });
  }

  /** This sender's share of each class of message, and how much of it is left. */
  async usage(): Promise<api.Usage> {
    return (await this.query({ type: "usage" })).usage;
  }

  /** Every open order of an account. Pages are read one after another, not at one instant. */
  openOrders(account: number): Promise<api.OpenOrder[]> {
    return everyPage(async (last) => {
      const { orders, more } = await this.query({ type: "open_orders", account, after: last?.order });
      return [orders, more];
    });
  }

  /** Every stop of an account's that has yet to fire. */
  stops(account: number): Promise<api.WaitingStop[]> {
    return everyPage(async (last) => {
      const { stops, more } = await this.query({ type: "stops", account, after: last?.name });
      return [stops, more];
    });
  }
}

async function everyPage<T>(read: (last: T | undefined) => Promise<[T[], boolean]>): Promise<T[]> {
  const all: T[] = [];
  for (let more = true, page: T[]; more; all.push(...page)) [page, more] = await read(all.at(-1));
  return all;
}
