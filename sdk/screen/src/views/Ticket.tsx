/** The form that places an order, with what it would cost. */

import Big from "big.js";
import { useEffect, useRef, useState } from "react";

import { toStep } from "../trading/decimal";
import { BadField, type Draft, readOrder, tryReading } from "../trading/draft";
import { available, type Estimate, estimate, largestSize, openSizes, positionIn } from "../trading/estimate";
import { amount, average, money, tone, UNKNOWN, words } from "../trading/format";
import { nameOrder } from "../trading/reports";
import type { Desk, Orders } from "../venue/account";
import type { Book, FeeRates, Margin, Market, Order, Ticker, TimeInForce, TriggerKind } from "../venue/api";
import type { Live } from "../venue/live";
import { send } from "../venue/messages";
import { LeverageDialog } from "./dialogs";
import { Choice, Field, Figure, Fresh, useIsCurrent } from "./parts";

/** Each click on the book is a new one. */
export interface PickedPrice {
  price: string;
}

const BLANK: Draft = {
  kind: "limit",
  side: "buy",
  size: "",
  price: "",
  trigger: "",
  triggerKind: "stop",
  timeInForce: "good_till_cancelled",
  slippage: "0.5",
  reduceOnly: false,
};
const NOT_LIVE = "The page is not live, so it places no order. You can still cancel and close.";
const KINDS = [
  ["market", "Market"],
  ["limit", "Limit"],
  ["stop", "Stop"],
] as const;
const SIDES = [
  ["buy", "Buy / Long"],
  ["sell", "Sell / Short"],
] as const;
const TRIGGERS: [TriggerKind, string][] = [
  ["stop", "Stop"],
  ["take_profit", "Take profit"],
];
const TIMES_IN_FORCE: [TimeInForce, string][] = [
  ["good_till_cancelled", "GTC"],
  ["post_only", "Post-only"],
  ["immediate_or_cancel", "IOC"],
  ["fill_or_kill", "FOK"],
];

interface Props {
  desk: Desk | undefined;
  isOpening: boolean;
  market: Market | undefined;
  ticker: Live<Ticker>;
  book: Live<Book>;
  margin: Live<Margin>;
  orders: Live<Orders>;
  fees: FeeRates | null;
  picked: PickedPrice | undefined;
  onOpenAccess: () => void;
}

function warningOf(order: Order, expected: Estimate, largest: Big): string | undefined {
  if (order.trigger) return undefined;
  if (order.reduce_only && largest.eq(0)) return "There is no position for this order to reduce.";
  if (!order.reduce_only && largest.lt(order.size))
    return `Your margin covers a size of about ${amount(largest)}.`;
  if (expected.meetsOwn)
    return "It would reach an order of this account's, which the venue would then cancel.";
  if (expected.dropped.eq(0)) return undefined;
  return `The book now has ${expected.taken.gt(0) ? `only ${amount(expected.taken)}` : "too little"} within the limit.`;
}

/** The size at `to` percent. A step up from `from` that is less than a lot is rounded up, or the arrow keys would not move it. */
function slide(largest: Big, lot: string, from: number, to: number): string {
  const isSmallStepUp = to === from + 1 && largest.div(100).lt(lot);
  return toStep(largest.times(to).div(100), lot, isSmallStepUp ? Big.roundUp : Big.roundDown).toFixed();
}

export function Ticket({
  desk,
  isOpening,
  market,
  ticker,
  book,
  margin,
  orders,
  fees,
  picked,
  onOpenAccess,
}: Props) {
  const [draft, setDraft] = useState(BLANK);
  const [mistake, setMistake] = useState<string>();
  const [isChoosingLeverage, setChoosingLeverage] = useState(false);
  const isCurrent = useIsCurrent(ticker, book, margin);
  // On the Stop tab, a click on the book fills the price that last had the cursor.
  const stopsField = useRef<"trigger" | "price">("trigger");
  const sent = useRef<Draft>(undefined);
  const edit = (changes: Partial<Draft>) => {
    setDraft((old) => ({ ...old, ...changes }));
    setMistake(undefined);
  };

  // A price that was picked before this form began belongs to another market.
  const seen = useRef(picked);
  useEffect(() => {
    if (picked && picked !== seen.current) {
      setDraft((old) =>
        old.kind === "stop"
          ? { ...old, [stopsField.current]: picked.price }
          : { ...old, price: picked.price, kind: "limit" },
      );
    }
  }, [picked]);

  if (!market) return <section aria-label="Order" className="ticket" />;
  const { spec } = market;
  const read = (draft: Draft) => tryReading(() => readOrder(draft, spec, desk?.account ?? 0));
  const position = margin.value && positionIn(margin.value, spec.symbol);
  const [leverage, isIsolated] = [
    position?.leverage ?? spec.max_leverage,
    Boolean(position?.isolated_margin),
  ];
  const situation = ticker.value &&
    book.value &&
    margin.value && {
      ...{ market, fees, mark: ticker.value.mark, book: book.value, margin: margin.value },
      open: openSizes(orders.value?.orders ?? [], spec.symbol),
    };
  const order = read(draft);
  const unsized = read({
    ...draft,
    size: spec.min_size,
    price: draft.price || (draft.kind === "limit" ? (ticker.value?.mark ?? "") : ""),
  });
  const largest = situation && !(unsized instanceof BadField) ? largestSize(situation, unsized) : undefined;
  const expected = situation && !(order instanceof BadField) ? estimate(situation, order) : undefined;
  const warning =
    expected && largest && !(order instanceof BadField) ? warningOf(order, expected, largest) : undefined;
  const share = largest?.gt(0)
    ? Math.max(0, Math.min(100, Math.round((100 * Number(draft.size)) / largest.toNumber()) || 0))
    : 0;
  const isAtMarket = draft.kind === "market" || (draft.kind === "stop" && draft.price.trim() === "");
  const firesOnRise = (draft.side === "buy") === (draft.triggerKind === "stop");

  const isDelisted = ticker.value?.delisted ?? market.delisted;

  const submit = () => {
    if (isDelisted) return;
    if (!desk) return isOpening ? undefined : onOpenAccess();
    if (order instanceof BadField) return setMistake(order.message);
    if (!isCurrent) return setMistake(NOT_LIVE);
    if (sent.current === draft) return;
    // The size is cleared, so that a second press places nothing.
    sent.current = draft;
    edit({ size: "" });
    void send(desk, nameOrder(order), { type: "place", order });
  };

  return (
    <section aria-label="Order" className="ticket">
      <div className="pair">
        {(desk && !margin.value
          ? [UNKNOWN, UNKNOWN]
          : [isIsolated ? "Isolated" : "Cross", `${leverage}×`]
        ).map((text, place) => (
          <button
            key={place}
            type="button"
            title="Margin mode and leverage"
            onClick={() => (desk ? setChoosingLeverage(true) : onOpenAccess())}
          >
            {text}
          </button>
        ))}
      </div>
      <form
        className="stack"
        onSubmit={(event) => {
          event.preventDefault();
          submit();
        }}
      >
        <Choice
          label="Type"
          className="tabs"
          options={KINDS}
          value={draft.kind}
          onChange={(kind) => {
            stopsField.current = "trigger";
            edit({ kind, price: "" });
          }}
        />
        <Choice
          label="Side"
          className="switch"
          options={SIDES}
          value={draft.side}
          onChange={(side) => edit({ side })}
        />
        <Fresh of={desk ? [margin] : [ticker]}>
          <dl>
            <Figure label="Available">{money(margin.value && available(margin.value))}</Figure>
            <Figure label="Position" className={tone(position?.size)}>
              {margin.value ? amount(position?.size ?? "0", spec.lot) : UNKNOWN}
            </Figure>
          </dl>
        </Fresh>
        {draft.kind === "stop" && (
          <>
            <Choice
              label="Trigger"
              className="switch"
              options={TRIGGERS}
              value={draft.triggerKind}
              onChange={(triggerKind) => edit({ triggerKind })}
            />
            <Field
              label="Trigger price"
              value={draft.trigger}
              onFocus={() => (stopsField.current = "trigger")}
              onChange={(trigger) => edit({ trigger })}
            />
            <p className="dim">It fires when the mark {firesOnRise ? "rises" : "falls"} to this price.</p>
          </>
        )}
        {draft.kind !== "market" && (
          <Field
            label="Price"
            value={draft.price}
            placeholder={draft.kind === "stop" ? "Market" : undefined}
            onFocus={() => (stopsField.current = "price")}
            onChange={(price) => edit({ price })}
            unit={
              draft.kind === "limit" && (
                <button
                  type="button"
                  className="link accent"
                  onClick={() => edit({ price: ticker.value?.mark ?? "" })}
                >
                  Mark
                </button>
              )
            }
          />
        )}
        <Field
          label="Size"
          value={draft.size}
          placeholder={amount("0", spec.lot)}
          onChange={(size) => edit({ size })}
        />
        <div className="slider">
          <input
            type="range"
            aria-label="Percent of the largest size"
            value={share}
            disabled={!largest?.gt(0)}
            onChange={({ target }) =>
              largest && edit({ size: slide(largest, spec.lot, share, Number(target.value)) })
            }
          />
          <span>{share}%</span>
        </div>
        {isAtMarket && (
          <Field
            label="Max slippage"
            value={draft.slippage}
            unit="%"
            onChange={(slippage) => edit({ slippage })}
          />
        )}
        <div className="options">
          <label>
            <input
              type="checkbox"
              checked={draft.reduceOnly}
              onKeyDown={(event) => {
                // It would send the order, with the box as it was.
                if (event.key !== "Enter") return;
                event.preventDefault();
                if (!event.repeat) edit({ reduceOnly: !draft.reduceOnly });
              }}
              onChange={(it) => edit({ reduceOnly: it.target.checked })}
            />{" "}
            Reduce only
          </label>
          {draft.kind === "limit" && (
            <select
              aria-label="Time in force"
              value={draft.timeInForce}
              onChange={(it) => edit({ timeInForce: it.target.value as TimeInForce })}
            >
              {TIMES_IN_FORCE.map(([value, text]) => (
                <option key={value} value={value} title={words(value)}>
                  {text}
                </option>
              ))}
            </select>
          )}
        </div>
        <p role="status" className={mistake ? "bad" : "doubt"}>
          {mistake === NOT_LIVE && isCurrent
            ? "Nothing was sent. The page is live again."
            : (mistake ?? warning)}
        </p>
        <button
          className={`primary ${desk && !isDelisted ? draft.side : ""}`}
          aria-disabled={isDelisted || (desk && !isCurrent)}
          onClick={(event) => event.detail > 1 && sent.current && draft.size === "" && event.preventDefault()}
        >
          {isDelisted ? (
            "Delisted"
          ) : desk ? (
            <>
              {words(draft.side)} <bdi>{spec.symbol}</bdi>
            </>
          ) : isOpening ? (
            "Logging in…"
          ) : (
            "Connect to trade"
          )}
        </button>
        <Fresh of={desk ? [ticker, book, margin] : [ticker]}>
          <dl aria-label="Estimate">
            <Figure
              label="Liquidation price"
              className="doubt"
              hint="Of the whole position, once this order has filled, if other markets stand still."
            >
              {expected?.liquidationPrice === null ? "None" : amount(expected?.liquidationPrice, spec.tick)}
            </Figure>
            <Figure label="Average price">{average(expected?.averagePrice, spec.tick)}</Figure>
            <Figure label="Order value">{money(expected?.value)}</Figure>
            <Figure label="Margin">{money(expected?.margin)}</Figure>
            <Figure label="Fee">{money(expected?.fee)}</Figure>
            <Figure
              label="Cost"
              hint="Added margin, fee, and any loss against the mark. Margin that the order frees is not taken off."
            >
              {money(expected?.cost)}
            </Figure>
          </dl>
        </Fresh>
      </form>
      {isChoosingLeverage && desk && margin.value && (
        <LeverageDialog
          {...{ desk, spec, leverage, isIsolated }}
          onClose={() => setChoosingLeverage(false)}
        />
      )}
    </section>
  );
}
