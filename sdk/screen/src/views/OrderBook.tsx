/** The best levels of the book, and the newest trades. */

import Big from "big.js";
import { memo, useMemo } from "react";
import type { Client } from "tidewater-perps";

import { larger, ZERO } from "../trading/decimal";
import { amount, percent, time, UNKNOWN } from "../trading/format";
import type { Book, Level, Market, MarketSpec, OpenOrder, Side } from "../venue/api";
import { type Live, useLive } from "../venue/live";
import { type Trade, trades } from "../venue/market";
import { Fresh } from "./parts";

const SHOWN_LEVELS = 15;

function withTotals(levels: Level[] = []): (Level & { total: Big })[] {
  let total = ZERO;
  return levels.slice(0, SHOWN_LEVELS).map((it) => ({ ...it, total: (total = total.plus(it.size)) }));
}

export function OrderBook(props: {
  market: Market | undefined;
  book: Live<Book>;
  mark: string | undefined;
  orders: OpenOrder[] | undefined;
  onPick: (price: string) => void;
}) {
  const { symbol, tick, lot } = props.market?.spec ?? {};
  const [bids, asks] = [withTotals(props.book.value?.bids), withTotals(props.book.value?.asks)];
  const deepest = larger(bids.at(-1)?.total ?? ZERO, asks.at(-1)?.total ?? ZERO);
  const own = new Set(props.orders?.filter((it) => it.market === symbol).map((it) => it.side + it.price));
  const spread = bids[0] && asks[0] && Big(asks[0].price).minus(bids[0].price);

  const side = (levels: typeof bids, side: Side, name: string) => (
    <ol aria-label={name} className={`levels ${side}-side`}>
      {levels.map(({ price, size, total }, place) => (
        // Rows keep their places, so that nothing is rebuilt when prices move.
        <li
          key={place}
          className={own.has(side + price) ? "own" : undefined}
          onClick={() => props.onPick(price)}
        >
          <i style={{ transform: `scaleX(${total.div(deepest).toFixed(3)})` }} />
          <span className={side}>{amount(price, tick)}</span>
          <span>{amount(size, lot)}</span>
          <span>{amount(total, lot)}</span>
        </li>
      ))}
      {props.book.value && levels.length === 0 && <li className="note">No {name.toLowerCase()}</li>}
    </ol>
  );
  return (
    <section aria-label="Order book" className="book">
      <h2>Order book</h2>
      <div className="heads">
        <span>Price</span>
        <span>Size</span>
        <span>Total</span>
      </div>
      <Fresh of={[props.book]}>
        {side(asks, "sell", "Asks")}
        <div className="spread">
          <strong title="The mark">{amount(props.mark, tick)}</strong>
          <span>
            Spread{" "}
            {spread && asks[0]
              ? `${amount(spread, tick)} · ${percent(spread.div(asks[0].price), 3)}`
              : UNKNOWN}
          </span>
        </div>
        {side(bids, "buy", "Bids")}
      </Fresh>
    </section>
  );
}

const TradeRow = memo(function TradeRow({
  trade,
  tick,
  lot,
}: { trade: Trade } & Partial<Pick<MarketSpec, "tick" | "lot">>) {
  return (
    <li title={trade.side === "buy" ? "The taker bought" : "The taker sold"}>
      <span className={trade.side}>{amount(trade.price, tick)}</span>
      <span>{amount(trade.size, lot)}</span>
      <span className="dim">{time(trade.time_ms)}</span>
    </li>
  );
});

export function Trades({ client, market }: { client: Client | undefined; market: Market | undefined }) {
  const { symbol = "", tick, lot } = market?.spec ?? {};
  const live = useLive(
    symbol,
    useMemo(() => client && trades(client, symbol), [client, symbol]),
  );
  return (
    <section aria-label="Trades" className="trades">
      <h2>Trades</h2>
      <div className="heads">
        <span>Price</span>
        <span>Size</span>
        <span>Time</span>
      </div>
      <Fresh of={[live]} className="scrolls">
        <ol className="levels">
          {live.value?.map((it) => (
            <TradeRow key={it.id} trade={it} tick={tick} lot={lot} />
          ))}
        </ol>
        {live.value?.length === 0 && <p className="note">No trades yet</p>}
      </Fresh>
    </section>
  );
}
