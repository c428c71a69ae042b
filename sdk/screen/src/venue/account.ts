/** The sources of an account's data. */

import { type api, type Client, LoginFailed, QueryFailed, type Sender } from "tidewater-perps";

import type { FeeRates, Margin, OpenOrder, Order, WaitingStop } from "./api";
import { type Keys, logIn } from "./keys";
import { polled, QUIET_MS, rereadOnChange, type Source } from "./live";

const SHOWN_ROWS = 100;
const POSITION_MS = 500;

/** This browser, logged in. `trader` places orders. `supervisor` can cancel anybody's on the account. */
export interface Desk {
  account: number;
  trader: Sender;
  supervisor: Sender;
}

export interface Orders {
  orders: OpenOrder[];
  stops: WaitingStop[];
  /** The account has more than one page of them. */
  more: boolean;
}

export const isRefusal = (error: unknown): boolean =>
  error instanceof LoginFailed ||
  (error instanceof QueryFailed && ["forbidden", "not_found"].includes(error.problem.code));

/** It keeps asking, so that it notices when the owner ends a grant. */
export function desk(client: Client, account: number, keys: Keys): Source<Desk | "refused"> {
  return (sink) => {
    let known: Desk | undefined;
    return polled(3000, async () => {
      try {
        known ??= await logIn(client, account, keys);
        await Promise.all([known.trader, known.supervisor].map((it) => it.query({ type: "fees", account })));
        return known;
      } catch (error) {
        if (isRefusal(error)) return "refused" as const;
        throw error;
      }
    })(sink);
  };
}

/** A position moves with every mark. The `margin` topic would show that only now and then: every 6 s on a quiet venue. */
export function margin({ trader, account }: Desk): Source<Margin> {
  const quietMs = ({ positions }: Margin) =>
    positions.some((it) => it.entry_price) ? POSITION_MS : QUIET_MS;
  return rereadOnChange(trader, account, () => trader.margin(account), quietMs);
}

export function fees({ trader, account }: Desk): Source<{ fees?: FeeRates | null }> {
  return polled(30_000, () => trader.query({ type: "fees", account }));
}

export function orders({ trader, account }: Desk): Source<Orders> {
  return rereadOnChange(trader, account, async () => {
    // Stops are read first, so that one which fires meanwhile is not missing from both.
    const stops = await trader.query({ type: "stops", account });
    const open = await trader.query({ type: "open_orders", account });
    return { orders: open.orders, stops: stops.stops, more: open.more || stops.more };
  });
}

/** Their use moves with every mark, as a position does. Unless they are shown, only their number and breaches matter. */
export function grants({ supervisor, account }: Desk, areShown: boolean): Source<api.AnswerGrants> {
  const quietMs = ({ grants }: api.AnswerGrants) =>
    grants.some((it) => it.total_value !== "0" || it.loss) ? 2 * POSITION_MS : QUIET_MS;
  const read = () =>
    supervisor.query({ type: "grants", account }).catch((error: unknown) => {
      const isEarly = error instanceof QueryFailed && error.problem.code === "not_found";
      throw isEarly ? new Error("the venue's upgrade has not been finalized") : error;
    });
  return areShown ? rereadOnChange(supervisor, account, read, quietMs) : polled(QUIET_MS, read);
}

const span = { newest_first: true, limit: SHOWN_ROWS };

export function fills({ trader, account }: Desk): Source<api.Page_FillRow> {
  const read = async () => (await trader.query({ type: "fill_history", account, span })).fill_history;
  return rereadOnChange(trader, account, read);
}

export function history({ trader, account }: Desk): Source<api.Page_OrderRow> {
  const read = async () => (await trader.query({ type: "order_history", account, span })).order_history;
  return rereadOnChange(trader, account, read);
}

export function ledger({ trader, account }: Desk): Source<api.Page_LedgerRow> {
  return rereadOnChange(
    trader,
    account,
    async () => (await trader.query({ type: "ledger", account, span })).ledger,
  );
}

/** An open order as it was placed, with its whole size. A key begins with its time, and runs within seconds of that. */
export async function asPlaced({ trader, account }: Desk, open: OpenOrder): Promise<Order> {
  const madeMs = parseInt(open.order.key.replace("-", "").slice(0, 12), 16);
  const span: api.Span = {
    since_ms: madeMs - 2000,
    until_ms: madeMs + 60_000,
    newest_first: false,
    limit: 1000,
  };
  for (let more = true; more;) {
    const page = (await trader.query({ type: "order_history", account, span })).order_history;
    const row = page.rows.find(
      (it) => it.name.key === open.order.key && it.name.sender === open.order.sender,
    );
    if (row?.order) return row.order;
    span.after = page.rows.at(-1)?.cursor;
    more = page.more && span.after !== undefined;
  }
  throw new Error("The venue no longer has this order's history. Cancel it and place another.");
}
