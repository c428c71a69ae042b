/** The chosen market's figures, and the list to choose another from. */

import Big from "big.js";
import { useEffect, useMemo, useState } from "react";
import type { Client } from "tidewater-perps";

import { amount, money, percent, signed, tone, UNKNOWN } from "../trading/format";
import type { Candle, Market, Ticker } from "../venue/api";
import { type Live, useLive } from "../venue/live";
import { days, tickers } from "../venue/market";
import { Dialog, Figure, Fresh, HaltedBadge, Table } from "./parts";

const HOUR_MS = 3_600_000;
const SHOWN_MARKETS = 200;

interface Props {
  client: Client | undefined;
  markets: Map<string, Market> | undefined;
  onChoose: (symbol: string) => void;
}

const changeOf = (day: Candle | undefined) => day && Big(day.close).div(day.open).minus(1);

function Change({ day }: { day: Candle | undefined }) {
  const change = changeOf(day);
  return <span className={tone(change)}>{change ? signed(percent(change)) : UNKNOWN}</span>;
}

const funding = (ticker: Ticker | undefined): string =>
  ticker ? percent(Big(ticker.next_funding_rate_ppb).div(1e9), 4) : UNKNOWN;

function untilFunding(nowMs: number): string {
  return new Date(HOUR_MS - 1 - (nowMs % HOUR_MS)).toISOString().slice(14, 19);
}

/** Enter opens the first, so a symbol that equals the text comes before one that begins with it, and that before the rest. */
function rank(symbol: string, search: string): number {
  const [name, text] = [symbol.toLowerCase(), search.trim().toLowerCase()];
  if (!name.includes(text)) return Infinity;
  return name === text ? 0 : name.startsWith(text) ? 1 : 2;
}

function MarketList({ client, markets, onChoose, onClose }: Props & { onClose: () => void }) {
  const [search, setSearch] = useState("");
  const prices = useLive(
    "",
    useMemo(() => client && tickers(client), [client]),
  );
  const past = useLive(
    "",
    useMemo(() => client && days(client), [client]),
  );
  const found = [...(markets?.values() ?? [])]
    .filter((it) => !it.delisted && rank(it.spec.symbol, search) < Infinity)
    .map((it) => it.spec)
    .sort((one, other) => rank(one.symbol, search) - rank(other.symbol, search));
  const choose = (symbol: string | undefined) => {
    if (symbol === undefined) return;
    onChoose(symbol);
    onClose();
  };
  return (
    <Dialog title="Markets" className="markets" onClose={onClose}>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          choose(found[0]?.symbol);
        }}
      >
        <input
          aria-label="Search"
          placeholder="Search"
          value={search}
          onChange={(it) => setSearch(it.target.value)}
        />
      </form>
      <Fresh of={[prices, past]} className="scrolls">
        <Table
          label="Markets"
          rows={found.slice(0, SHOWN_MARKETS)}
          keyOf={(it) => it.symbol}
          empty="No market has such a name."
          note={found.length > SHOWN_MARKETS && "Search to see the others."}
          columns={[
            {
              title: "Market",
              cell: (it) => (
                <button type="button" className="link" onClick={() => choose(it.symbol)}>
                  <bdi>{it.symbol}</bdi> <span className="badge">{it.max_leverage}×</span>
                  <HaltedBadge market={it.symbol} />
                </button>
              ),
            },
            { title: "Mark", cell: (it) => amount(prices.value?.get(it.symbol)?.mark, it.tick) },
            { title: "24h change", cell: (it) => <Change day={past.value?.get(it.symbol)} /> },
            { title: "24h volume", cell: (it) => money(past.value?.get(it.symbol)?.turnover) },
            { title: "Funding", cell: (it) => funding(prices.value?.get(it.symbol)) },
          ]}
        />
      </Fresh>
    </Dialog>
  );
}

export function MarketBar(props: Props & { market: Market | undefined; ticker: Live<Ticker> }) {
  const [isChoosing, setChoosing] = useState(false);
  const { client, market, ticker } = props;
  const [symbol, tick] = [market?.spec.symbol ?? "", market?.spec.tick];
  const past = useLive(
    symbol,
    useMemo(() => (client && symbol ? days(client, symbol) : undefined), [client, symbol]),
  );
  const day = past.value?.get(symbol);
  const listed = ticker.value?.delisted ? undefined : ticker.value;

  useEffect(() => {
    const open = (event: KeyboardEvent) => {
      if (event.key !== "/" || document.querySelector("dialog")) return;
      event.preventDefault();
      setChoosing(true);
    };
    addEventListener("keydown", open);
    return () => removeEventListener("keydown", open);
  }, []);

  return (
    <section aria-label="Market" className="bar">
      <button type="button" className="symbol" title="Choose a market (/)" onClick={() => setChoosing(true)}>
        <bdi>{symbol || "Markets"}</bdi> <span aria-hidden>▾</span>
      </button>
      <Fresh of={[ticker, past]}>
        <dl>
          <Figure
            label="Mark"
            className="mark"
            hint="The oracles' price. Margin, stops and liquidation go by it."
          >
            {amount(ticker.value?.mark, tick)}
          </Figure>
          <Figure label="24h change">
            <Change day={day} />
          </Figure>
          <Figure label="24h high">{amount(day?.high, tick)}</Figure>
          <Figure label="24h low">{amount(day?.low, tick)}</Figure>
          <Figure label="24h volume">{money(day?.turnover)}</Figure>
          <Figure label="Open interest">
            {money(ticker.value && Big(ticker.value.open_interest).times(ticker.value.mark))}
          </Figure>
          <Figure
            label="Funding / countdown"
            hint="The next hourly rate, so far. Longs pay shorts if it is positive."
          >
            <span className="doubt">{funding(listed)}</span>{" "}
            {client && listed && untilFunding(client.nowMs())}
          </Figure>
        </dl>
      </Fresh>
      {isChoosing && <MarketList {...props} onClose={() => setChoosing(false)} />}
    </section>
  );
}
