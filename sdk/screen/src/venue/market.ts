/** The sources of a market's data. They need no login. */

import type { Client } from "tidewater-perps";

import type { Book, Candle, Market, Side, Ticker } from "./api";
import { follow, polled, sleep, type Source } from "./live";

const SHOWN_TRADES = 60;
const MOST_ROWS = 1000;

/** The chart's intervals, in seconds. The venue has no candles under a minute, so those are made from its trades. */
export const INTERVALS = { "5s": 5, "1m": 60, "5m": 300, "15m": 900, "1h": 3600, "4h": 14_400, "1d": 86_400 };
export type Interval = keyof typeof INTERVALS;

export interface Trade {
  id: string;
  time_ms: number;
  side: Side;
  price: string;
  size: string;
}

/** A candle to draw. `time` is its start, in seconds. */
export interface Bar {
  time: number;
  open: number;
  high: number;
  low: number;
  close: number;
  volume: number;
}

export const markets = (client: Client): Source<Map<string, Market>> =>
  polled(10_000, () => client.public.markets());

export const tickers = (client: Client): Source<Map<string, Ticker>> =>
  polled(2000, () => client.public.tickers());

/** The last 24 hours of one market or of all, by symbol. */
export const days = (client: Client, market?: string): Source<Map<string, Candle>> =>
  polled(5000, async () => {
    const { days } = await client.public.query({ type: "days", market });
    return new Map(days.map((it) => [it.market, it]));
  });

export function ticker(client: Client, market: string): Source<Ticker> {
  return ({ show, signal }) =>
    follow(client.public, { type: "tickers", market }, signal, ({ tickers }) => tickers.forEach(show));
}

export function book(client: Client, market: string): Source<Book> {
  return ({ show, signal }) =>
    follow(client.public, { type: "depth", market, levels: 50 }, signal, ({ book }) => show(book));
}

/** The trades on the book before block `height`, newest first. */
async function tradesBefore(client: Client, market: string, height: number, limit: number): Promise<Trade[]> {
  const { trades } = await client.public.query({ type: "trades", market, span: { limit } });
  return trades.rows
    .filter((it) => parseInt(it.cursor) < height && (it.kind === "trade" || it.kind === "liquidation"))
    .map((it) => ({ ...it, id: it.cursor }));
}

/** Newest first. A feed's trades have no time, so they get that of their arrival. */
export function trades(client: Client, market: string): Source<Trade[]> {
  return ({ show, signal }) => {
    let [shown, count]: [Trade[], number] = [[], 0];
    const take = ({ trades }: { trades: Omit<Trade, "id" | "time_ms">[] }) => {
      if (trades.length === 0) return;
      const time_ms = client.nowMs();
      const fresh = trades.slice(-SHOWN_TRADES).map((it) => ({ ...it, time_ms, id: String(count++) }));
      show((shown = [...fresh.reverse(), ...shown].slice(0, SHOWN_TRADES)));
    };
    return follow(client.public, { type: "trades", market }, signal, take, async (height) => {
      const past = await tradesBefore(client, market, height, SHOWN_TRADES);
      show((shown = [...shown, ...past].slice(0, SHOWN_TRADES)));
    });
  };
}

/** Only the last bar ever changes, and it is then replaced. */
function addTrade(
  bars: Bar[],
  seconds: number,
  time_ms: number,
  trade: { price: string; size: string },
): void {
  const [time, price] = [Math.floor(time_ms / 1000 / seconds) * seconds, Number(trade.price)];
  const last = (bars.at(-1)?.time ?? -1) >= time ? bars.pop() : undefined;
  const bar = last ?? { time, open: price, high: price, low: price, close: price, volume: 0 };
  const [high, low] = [Math.max(bar.high, price), Math.min(bar.low, price)];
  bars.push({ ...bar, high, low, close: price, volume: bar.volume + Number(trade.size) });
}

async function readBars(client: Client, market: string, interval: Interval): Promise<Bar[]> {
  const candles = await client.public.candles(market, { interval, limit: MOST_ROWS });
  return candles.map((it) => ({
    time: it.start_ms / 1000,
    open: Number(it.open),
    high: Number(it.high),
    low: Number(it.low),
    close: Number(it.close),
    volume: Number(it.volume),
  }));
}

export function bars(client: Client, market: string, interval: Interval): Source<Bar[]> {
  const seconds = INTERVALS[interval];
  return ({ show, signal }) => {
    let bars: Bar[] | undefined;
    const early: Trade[] = [];
    const take = ({ trades }: { trades: Omit<Trade, "id" | "time_ms">[] }) => {
      const time_ms = client.nowMs();
      for (const trade of trades) {
        if (bars) addTrade(bars, seconds, time_ms, trade);
        else early.push({ ...trade, time_ms, id: "" });
      }
      if (bars && trades.length > 0) show([...bars]);
    };
    const fromTrades = async (height: number) => {
      const past = await tradesBefore(client, market, height, MOST_ROWS);
      bars = [];
      for (const trade of [...past.reverse(), ...early]) addTrade(bars, seconds, trade.time_ms, trade);
      show([...bars]);
    };
    // An answer does not say which trades it holds, so the venue's own candles replace the drawn ones now and then.
    const fromCandles = async () => {
      for (; !signal.aborted; await sleep(30_000, signal)) {
        bars = await readBars(client, market, interval);
        show([...bars]);
      }
    };
    return follow(
      client.public,
      { type: "trades", market },
      signal,
      take,
      seconds < 60 ? fromTrades : fromCandles,
    );
  };
}
