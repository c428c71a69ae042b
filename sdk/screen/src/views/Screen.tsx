/** The whole page, and the data that several of its views share. */

import { useEffect, useMemo, useState } from "react";

import * as accountData from "../venue/account";
import { current, useLive } from "../venue/live";
import * as marketData from "../venue/market";
import { useSession } from "../venue/session";
import type { Site } from "../venue/site";
import { useAccess } from "../venue/access";
import { AccessDialog } from "./AccessDialog";
import { AccountTabs } from "./AccountTabs";
import { Chart } from "./Chart";
import { Contained } from "./Contained";
import { Header, Notices } from "./Header";
import { MarketBar } from "./MarketBar";
import { Toasts } from "./Messages";
import { OrderBook, Trades } from "./OrderBook";
import { Choice, HaltedMarkets, ignoreHeldKey, IsLive } from "./parts";
import { Summary } from "./Summary";
import { type PickedPrice, Ticket } from "./Ticket";

const PANES = [
  ["chart", "Chart"],
  ["book", "Order book"],
  ["trades", "Trades"],
] as const;

export function Screen({ site }: { site: Site }) {
  const session = useSession(site);
  const { client } = session;
  const access = useAccess(site, client);
  const { desk } = access;
  const [wanted, setWanted] = useState(() => new URLSearchParams(location.search).get("market"));
  const [pane, setPane] = useState<(typeof PANES)[number][0]>("chart");
  const [isAccessOpen, setAccessOpen] = useState(false);
  const [picked, setPicked] = useState<PickedPrice>();

  const markets = useLive(
    "",
    useMemo(() => client && marketData.markets(client), [client]),
  );
  const listed = [...(markets.value?.values() ?? [])];
  const market = wanted
    ? listed.find((it) => it.spec.symbol.toLowerCase() === wanted.toLowerCase())
    : (listed.find((it) => !it.delisted) ?? listed[0]);
  const symbol = market?.spec.symbol ?? "";
  const reader = symbol ? client : undefined;
  const ticker = useLive(
    symbol,
    useMemo(() => reader && marketData.ticker(reader, symbol), [reader, symbol]),
  );
  const book = useLive(
    symbol,
    useMemo(() => reader && marketData.book(reader, symbol), [reader, symbol]),
  );

  const owner = String(desk?.account);
  const margin = useLive(
    owner,
    useMemo(() => desk && accountData.margin(desk), [desk]),
  );
  const orders = useLive(
    owner,
    useMemo(() => desk && accountData.orders(desk), [desk]),
  );
  const fees = useLive(
    owner,
    useMemo(() => desk && accountData.fees(desk), [desk]),
  );

  useEffect(() => {
    const query = new URLSearchParams();
    if (symbol || wanted) query.set("market", symbol || (wanted ?? ""));
    if (access.account !== undefined) query.set("account", String(access.account));
    history.replaceState(null, "", `?${query}`);
    document.title = symbol ? `${symbol} · Tidewater` : "Tidewater";
    if (symbol) setWanted(symbol);
  }, [symbol, wanted, access.account]);

  const openAccess = () => setAccessOpen(true);
  const missing = wanted
    ? `No market is called “${wanted}”. Choose another.`
    : "This venue lists no market yet.";
  return (
    <IsLive value={session.trouble === undefined}>
      <HaltedMarkets value={session.status?.halted ?? []}>
        <div className="screen" onKeyDown={ignoreHeldKey}>
          <Header site={site} session={session} access={access} onOpenAccess={openAccess}>
            <Notices
              site={site}
              session={session}
              access={access}
              ticker={ticker.value}
              other={markets.value && !market && missing}
            />
          </Header>
          <main data-pane={pane}>
            <Contained name="The market bar" className="bar">
              <MarketBar
                client={client}
                markets={markets.value}
                market={market}
                ticker={ticker}
                onChoose={setWanted}
              />
            </Contained>
            <Choice label="View" className="tabs panes" options={PANES} value={pane} onChange={setPane} />
            <Contained name="The chart" className="chart">
              <Chart
                client={reader}
                market={market}
                isDemo={site.demoAccounts.length > 0}
                mark={current(ticker)?.mark}
                margin={current(margin)}
                orders={current(orders)}
              />
            </Contained>
            <Contained name="The order book" className="book">
              <OrderBook
                market={market}
                book={book}
                mark={current(ticker)?.mark}
                orders={current(orders)?.orders}
                onPick={(price) => setPicked({ price })}
              />
            </Contained>
            <Contained name="The list of trades" className="trades">
              <Trades client={reader} market={market} />
            </Contained>
            <aside>
              <Contained name="The order form" className="ticket">
                <Ticket
                  isOpening={access.isOpening}
                  key={`${symbol} ${String(access.account)}`}
                  {...{ desk, market, ticker, book, margin, orders, picked }}
                  fees={fees.value?.fees ?? null}
                  onOpenAccess={openAccess}
                />
              </Contained>
              {desk && (
                <Contained name="The summary" className="summary">
                  <Summary margin={margin} />
                </Contained>
              )}
            </aside>
            <AccountTabs
              isOpening={access.isOpening}
              {...{ site, desk, margin, orders }}
              markets={markets.value}
              onChoose={setWanted}
            />
          </main>
          <footer>
            <a href="https://www.tradingview.com/" target="_blank" rel="noreferrer">
              Charts by TradingView Lightweight Charts™
            </a>
            <a href="/screen/licences.txt">Licences</a>
          </footer>
          <Toasts account={access.account} />
          {isAccessOpen && <AccessDialog site={site} access={access} onClose={() => setAccessOpen(false)} />}
        </div>
      </HaltedMarkets>
    </IsLive>
  );
}
