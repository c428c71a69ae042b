/** Candles and volume, with lines at the mark and at the account's position and orders. */

import {
  CandlestickSeries,
  createChart,
  type CreatePriceLineOptions,
  HistogramSeries,
  LineStyle,
  TickMarkType,
  type UTCTimestamp,
} from "lightweight-charts";
import { useEffect, useMemo, useRef, useState } from "react";
import type { Client } from "tidewater-perps";

import { decimalsOf } from "../trading/decimal";
import { positionIn } from "../trading/estimate";
import { amount, dateAndTime, time, words } from "../trading/format";
import type { Orders } from "../venue/account";
import type { Margin, Market } from "../venue/api";
import { useLive } from "../venue/live";
import { type Bar, bars, type Interval, INTERVALS } from "../venue/market";
import { Choice, Fresh, useIsCurrent } from "./parts";

const OPTIONS = Object.keys(INTERVALS).map((it) => [it as Interval, it] as const);
const MOST_ORDER_LINES = 20;

const colour = (name: string): string =>
  getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** The library writes times in UTC, and the rest of the page in the browser's zone. */
function nameTick(seconds: number, kind: TickMarkType): string {
  const ms = seconds * 1000;
  if (kind === TickMarkType.TimeWithSeconds) return time(ms);
  return kind === TickMarkType.Time ? time(ms).slice(0, 5) : dateAndTime(ms).split(" ", 2).join(" ");
}

function draw(element: HTMLElement, tick: string, hasSeconds: boolean) {
  const [line, buy, sell] = [colour("line"), colour("buy"), colour("sell")];
  const chart = createChart(element, {
    autoSize: true,
    // Its logo needs inline styles, which the page's policy forbids. The footer has the credit.
    layout: {
      background: { color: colour("panel") },
      textColor: colour("dim"),
      fontSize: 11,
      attributionLogo: false,
    },
    grid: { vertLines: { color: colour("raised") }, horzLines: { color: colour("raised") } },
    rightPriceScale: { borderColor: line, scaleMargins: { top: 0.08, bottom: 0.22 } },
    timeScale: {
      borderColor: line,
      timeVisible: true,
      secondsVisible: hasSeconds,
      barSpacing: 10,
      rightOffset: 12,
      tickMarkFormatter: nameTick,
    },
    localization: { locale: "en-GB", timeFormatter: (seconds: number) => dateAndTime(seconds * 1000) },
    handleScroll: { vertTouchDrag: false },
  });
  const candles = chart.addSeries(CandlestickSeries, {
    ...{ upColor: buy, wickUpColor: buy, downColor: sell, wickDownColor: sell, borderVisible: false },
    priceLineVisible: false,
    priceFormat: {
      type: "custom",
      minMove: Number(tick),
      formatter: (it: number) => amount(it.toFixed(decimalsOf(tick)), tick),
    },
  });
  const volumes = chart.addSeries(HistogramSeries, {
    priceScaleId: "",
    lastValueVisible: false,
    priceLineVisible: false,
  });
  volumes.priceScale().applyOptions({ scaleMargins: { top: 0.84, bottom: 0 } });

  const candleOf = (bar: Bar) => ({ ...bar, time: bar.time as UTCTimestamp });
  const volumeOf = (bar: Bar) => {
    return {
      time: bar.time as UTCTimestamp,
      value: bar.volume,
      color: `${bar.close < bar.open ? sell : buy}55`,
    };
  };
  let shown: Bar[] = [];
  return {
    remove: () => chart.remove(),
    showBars(next: Bar[]) {
      if (shown.length > 1 && shown[0] === next[0]) {
        for (const bar of next.slice(shown.length - 1)) {
          candles.update(candleOf(bar));
          volumes.update(volumeOf(bar));
        }
      } else {
        candles.setData(next.map(candleOf));
        volumes.setData(next.map(volumeOf));
      }
      shown = next;
    },
    showLines(lines: CreatePriceLineOptions[]) {
      for (const old of [...candles.priceLines()]) candles.removePriceLine(old);
      for (const it of lines)
        candles.createPriceLine({
          lineWidth: 1,
          lineStyle: LineStyle.Dashed,
          ...it,
          color: colour(it.color ?? ""),
        });
    },
  };
}

interface Props {
  client: Client | undefined;
  market: Market | undefined;
  isDemo: boolean;
  mark: string | undefined;
  margin: Margin | undefined;
  orders: Orders | undefined;
}

function linesOf({ mark, margin, orders }: Props, symbol: string): CreatePriceLineOptions[] {
  const line = (price: string | null | undefined, color: string, title: string) =>
    price ? [{ price: Number(price), color, title }] : [];
  const position = margin && positionIn(margin, symbol);
  const resting = orders?.orders.filter((it) => it.market === symbol).slice(0, MOST_ORDER_LINES) ?? [];
  const stops = orders?.stops.map((it) => it.order).filter((it) => it.market === symbol) ?? [];
  return [
    ...line(mark, "dim", "Mark"),
    ...line(position?.entry_price, "accent", `Position ${position?.size ?? ""}`),
    ...line(position?.liquidation_price, "doubt", "Liquidation"),
    ...resting.flatMap((it) => line(it.price, it.side, `${words(it.side)} ${it.remaining}`)),
    ...stops.flatMap((it) => line(it.trigger?.price, it.side, words(it.trigger?.kind ?? ""))),
  ];
}

export function Chart(props: Props) {
  const { client, market } = props;
  const [symbol, tick] = [market?.spec.symbol ?? "", market?.spec.tick];
  // A demo is only minutes old.
  const [interval, setInterval] = useState<Interval>(props.isDemo ? "5s" : "15m");
  const element = useRef<HTMLDivElement>(null);
  const chart = useRef<ReturnType<typeof draw>>(undefined);
  const source = useMemo(() => client && bars(client, symbol, interval), [client, symbol, interval]);
  const live = useLive(`${symbol} ${interval}`, source);
  const lines = JSON.stringify(linesOf(props, symbol));

  useEffect(() => {
    if (!element.current || !tick) return;
    const drawn = draw(element.current, tick, INTERVALS[interval] < 60);
    chart.current = drawn;
    return () => {
      chart.current = undefined;
      drawn.remove();
    };
  }, [symbol, tick, interval]);
  useEffect(() => chart.current?.showBars(live.value ?? []), [symbol, tick, interval, live.value]);
  useEffect(
    () => chart.current?.showLines(JSON.parse(lines) as CreatePriceLineOptions[]),
    [symbol, tick, interval, lines],
  );

  const last = useIsCurrent(live) ? live.value?.at(-1) : undefined;
  return (
    <section aria-label="Chart" className="chart">
      <div className="toolbar">
        <Choice
          label="Interval"
          className="pills"
          options={OPTIONS}
          value={interval}
          onChange={setInterval}
        />
        <span className="legend">
          {live.value?.length === 0 && "No trades yet"}
          {last &&
            (["open", "high", "low", "close"] as const).map((it) => (
              <span key={it}>
                {it.charAt(0).toUpperCase()}{" "}
                <span className={last.close < last.open ? "sell" : "buy"}>
                  {amount(String(last[it]), tick)}
                </span>
              </span>
            ))}
        </span>
      </div>
      <Fresh of={[live]}>
        <div ref={element} className="canvas" />
      </Fresh>
    </section>
  );
}
