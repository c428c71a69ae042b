/** Figures and words that need no browser and no venue. */

import { expect, test } from "@playwright/test";
import Big from "big.js";
import type { api } from "tidewater-perps";

import { BadField, readAmount, tryReading } from "../src/trading/draft";
import { estimate, openSizes, type Situation } from "../src/trading/estimate";
import { eventsOf } from "../src/trading/events";
import { reportFate, reportOutcome } from "../src/trading/reports";

const [ACCOUNT, SENDER, MARKET] = [1, 5, "A-PERP"];
const KEY = "09090909-0909-7909-8909-090909090909";

const buy = (size: string, price: string): api.Order => ({
  account: ACCOUNT,
  market: MARKET,
  side: "buy",
  size,
  price,
});

/** At a mark of 100 and a leverage of 20, with no fees. */
function situation(asks: Record<string, string>, position: Partial<api.PositionMargin> = {}): Situation {
  const spec = {
    symbol: MARKET,
    tick: "0.01",
    lot: "1",
    max_leverage: 20,
    maker_fee_ppm: 0,
    taker_fee_ppm: 0,
  };
  const positions = [{ market: MARKET, size: "0", cost: "0", ...position }];
  const levels = Object.entries(asks).map(([price, size]) => ({ price, size }));
  return {
    market: { spec } as api.Market,
    mark: "100",
    book: { market: MARKET, height: 1, bids: [], asks: levels },
    margin: { equity: "10000", initial_margin: "0", maintenance_margin: "0", positions } as api.Margin,
    open: openSizes([], MARKET),
    fees: null,
  };
}

// It needs a margin of 250. It also loses 2.50 against the mark on the 5 that it takes, and 135 on the 45 that rest.
test("the estimate has the loss of an order that rests beyond the mark", () => {
  const { cost } = estimate(situation({ "100.5": "5" }, { isolated_margin: "0" }), buy("50", "103"));
  expect(cost.toNumber(), `it says ${cost.toFixed()}`).toBe(387.5);
});

test("the estimate takes none of the traders own orders", () => {
  const own = { market: MARKET, side: "sell", price: "100.01", remaining: "1" } as api.OpenOrder;
  const before = { ...situation({ "100.01": "1", "100.4": "5" }), open: openSizes([own], MARKET) };
  const price = estimate(before, buy("1", "101")).averagePrice?.toFixed();
  expect(price, `it expects ${price}`).toBe("100.4");
});

test("the estimate has the margin of a position that is turned round", () => {
  const { margin } = estimate(situation({ "100": "40" }, { size: "-20", cost: "-2000" }), buy("40", "100"));
  expect(margin.eq(Big(20).times(100).div(20)), `it says ${margin.toFixed()}`).toBe(true);
});

test("a close that fills in part is not shown as good", () => {
  const order = { ...buy("5", "101"), reduce_only: true };
  const effect = { type: "placed", market: MARKET, filled: "2", resting: "0" } as const;
  const { tone, text } = reportOutcome({ height: 1, effect }, { type: "place", order });
  expect(tone, text).not.toBe("good");
});

test("a stop that is found after doubt is not called done", () => {
  const text = reportFate({
    type: "ran",
    outcome: { height: 1, effect: { type: "done" } },
  } as api.Fate)?.text;
  expect(text, `it says ${text}`).not.toBe("Done.");
});

test("several removals are counted", () => {
  const removal = {
    type: "removed",
    order: { sender: SENDER, key: KEY },
    market: MARKET,
    cause: { type: "frozen" },
  } as api.Record;
  const text = eventsOf([removal, removal], ACCOUNT, SENDER)[0]?.report.text;
  expect(text, `it says ${text}`).toContain("2");
});

test("a negative size is not refused for its commas", () => {
  const refusal = tryReading(() => readAmount("size", "-1", "1"));
  const text = refusal instanceof BadField ? refusal.message : refusal;
  expect(text, `it says ${text}`).toMatch(/above 0|negative|sign/);
});
