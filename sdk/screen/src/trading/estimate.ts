/** What an order would cost, and where the position would then be liquidated. The rules are in docs/risk.md. */

import Big from "big.js";
import type { Book, FeeRates, Margin, Market, OpenOrder, Order, Side } from "../venue/api";

import { larger, smaller, toStep, ZERO } from "./decimal";

/** The size of the account's open orders on each side, and at each price. */
export type OpenSizes = Record<Side, Big> & { at: Map<string, Big> };

/** All that an estimate depends on. */
export interface Situation {
  market: Market;
  mark: string;
  book: Book;
  margin: Margin;
  open: OpenSizes;
  /** The holder's own, if it has any. */
  fees: FeeRates | null;
}

export interface Estimate {
  /** What the book would fill at once. */
  taken: Big;
  /** What would neither fill nor rest. */
  dropped: Big;
  /** It reaches one of the account's own orders, which the venue would remove. */
  meetsOwn: boolean;
  value: Big;
  averagePrice: Big | null;
  fee: Big;
  margin: Big;
  /** Added margin, fee and any loss against the mark. Margin that the order frees is not taken off. */
  cost: Big;
  /** Once all of the order has filled. */
  liquidationPrice: Big | null;
}

/** One expected fill. Its size is negative for a sale. */
interface Leg {
  size: Big;
  price: Big;
  fee: Big;
  /** The mark when it happens. */
  mark: Big;
}

/** `size` and `cost` are negative for a short. `funds` is what backs it, without its open profit. */
interface Holding {
  size: Big;
  cost: Big;
  funds: Big;
}

const sign = (side: Side): number => (side === "buy" ? 1 : -1);

export const positionIn = (margin: Margin, symbol: string) =>
  margin.positions.find((it) => it.market === symbol);

export const available = (margin: Margin): Big =>
  larger(ZERO, Big(margin.equity).minus(margin.initial_margin));

export function openSizes(orders: OpenOrder[], symbol: string): OpenSizes {
  const open = { buy: ZERO, sell: ZERO, at: new Map<string, Big>() };
  for (const { side, price, remaining } of orders.filter((it) => it.market === symbol)) {
    open[side] = open[side].plus(remaining);
    open.at.set(price, (open.at.get(price) ?? ZERO).plus(remaining));
  }
  return open;
}

/** The greatest leverage that the market allows a position of this size. */
function tierLeverage(market: Market, size: Big): number {
  return market.tiers?.findLast((it) => size.abs().gt(it.above))?.max_leverage ?? market.spec.max_leverage;
}

function leverageAt({ market, margin }: Situation, size: Big): number {
  return Math.min(positionIn(margin, market.spec.symbol)?.leverage ?? Infinity, tierLeverage(market, size));
}

function feeRate({ market, fees }: Situation, role: keyof FeeRates): Big {
  return Big(Math.min(market.spec[role], fees?.[role] ?? Infinity)).div(1e6);
}

function limitOf(order: Order, mark: Big): Big {
  const slippage = Big(sign(order.side) * (order.max_slippage_bps ?? 0)).div(10_000);
  return order.price ? Big(order.price) : mark.times(slippage.plus(1));
}

/** A stop is taken to fill at its limit, or at its trigger if it has none. */
function expectLegs(
  situation: Situation,
  order: Order,
  size: Big,
): { now: Leg[]; later: Leg[]; meetsOwn?: boolean } {
  const direction = sign(order.side);
  const leg = (size: Big, price: Big, role: keyof FeeRates, mark: Big): Leg => {
    return {
      size: size.times(direction),
      price,
      fee: size.times(price).times(feeRate(situation, role)),
      mark,
    };
  };
  if (size.eq(0)) return { now: [], later: [] };
  if (order.trigger) {
    const mark = Big(order.trigger.price);
    return { now: [], later: [leg(size, Big(order.price ?? mark), "taker_fee_ppm", mark)] };
  }

  const mark = Big(situation.mark);
  const limit = limitOf(order, mark);
  const levels = order.side === "buy" ? situation.book.asks : situation.book.bids;
  const now: Leg[] = [];
  let [left, meetsOwn] = [size, false];
  for (const level of order.time_in_force === "post_only" ? [] : levels) {
    if (left.eq(0) || Big(level.price).minus(limit).times(direction).gt(0)) break;
    const own = situation.open.at.get(level.price) ?? ZERO;
    meetsOwn ||= own.gt(0);
    const part = smaller(left, Big(level.size).minus(own));
    if (part.gt(0)) now.push(leg(part, Big(level.price), "taker_fee_ppm", mark));
    left = left.minus(part);
  }
  if (left.eq(0)) return { now, later: [], meetsOwn };
  if (order.time_in_force === "fill_or_kill") return { now: [], later: [] };
  const rests = order.price && order.time_in_force !== "immediate_or_cancel";
  // One that rests beyond the mark fills without the mark's coming to it.
  const markThen = (direction > 0 ? smaller : larger)(limit, mark);
  return { now, later: rests ? [leg(left, limit, "maker_fee_ppm", markThen)] : [], meetsOwn };
}

const closable = (held: Big, side: number): Big => larger(ZERO, held.times(-side));

function afterCrossFill(before: Holding, leg: Leg): Holding {
  const cost = before.cost.plus(leg.size.times(leg.price));
  return { size: before.size.plus(leg.size), cost, funds: before.funds.minus(leg.fee) };
}

function afterIsolatedFill(situation: Situation, before: Holding, leg: Leg): Holding {
  const size = before.size.plus(leg.size);
  const closed = smaller(leg.size.abs(), closable(before.size, leg.size.s));
  const opened = leg.size.abs().minus(closed);
  if (opened.gt(0)) {
    const kept = closed.gt(0) ? { size: ZERO, cost: ZERO, funds: ZERO } : before;
    const each = leg.mark.div(leverageAt(situation, size));
    const forHigherTier = kept.size.abs().times(each.minus(leg.mark.div(leverageAt(situation, kept.size))));
    const loss = opened.times(leg.size.s).times(leg.price.minus(leg.mark));
    const added = opened.times(each).plus(forHigherTier).plus(larger(loss, leg.fee.neg()));
    return {
      size,
      cost: kept.cost.plus(opened.times(leg.size.s).times(leg.price)),
      funds: kept.funds.plus(added),
    };
  }

  // It gives back the closed part's share of its equity, but keeps the margin that the rest needs.
  const equity = (it: Holding) => it.funds.plus(it.size.times(leg.mark)).minus(it.cost);
  const rest = size.div(before.size);
  const cost = before.cost.times(rest);
  const profit = cost.minus(before.cost).minus(leg.size.times(leg.price));
  const funds = before.funds.plus(profit).minus(leg.fee);
  const needed = size.abs().times(leg.mark).div(tierLeverage(situation.market, size));
  const spare = equity({ size, cost, funds }).minus(larger(equity(before).times(rest), needed));
  return { size, cost, funds: funds.minus(larger(ZERO, smaller(spare, funds))) };
}

function liquidationPrice(situation: Situation, legs: Leg[]): Big | null {
  const { market, margin } = situation;
  const position = positionIn(margin, market.spec.symbol);
  const backing = Big(margin.equity)
    .minus(margin.maintenance_margin)
    .minus(position?.open_profit ?? 0)
    .plus(position?.maintenance_margin ?? 0);
  const isolated = position?.isolated_margin;
  const { size, cost, funds } = legs.reduce<Holding>(
    (holding, leg) => (isolated ? afterIsolatedFill(situation, holding, leg) : afterCrossFill(holding, leg)),
    { size: Big(position?.size ?? 0), cost: Big(position?.cost ?? 0), funds: Big(isolated ?? backing) },
  );
  if (size.eq(0)) return null;
  const maintained = size.abs().div(2 * tierLeverage(market, size));
  const price = cost.minus(funds).div(size.minus(maintained));
  return price.gt(0) ? toStep(price, market.spec.tick, size.gt(0) ? Big.roundUp : Big.roundDown) : null;
}

/** The initial margin of the position and its orders, after these trades and with these new orders. Sales are negative. */
function heldMargin(situation: Situation, traded: Big, resting: Big): Big {
  const position = positionIn(situation.margin, situation.market.spec.symbol);
  const held = traded.plus(position?.size ?? 0);
  const bids = situation.open.buy.plus(larger(ZERO, resting));
  const asks = situation.open.sell.plus(larger(ZERO, resting.neg()));
  const reach = larger(held.plus(bids).abs(), held.minus(asks).abs());
  // An isolated position's margin does not back the orders that would reverse it.
  const opening = larger(bids.minus(closable(held, 1)), asks.minus(closable(held, -1)));
  const backed = position?.isolated_margin ? held.abs().plus(opening) : reach;
  return backed.times(situation.mark).div(leverageAt(situation, reach));
}

const total = (legs: Leg[], part: (leg: Leg) => Big): Big =>
  legs.reduce((sum, it) => sum.plus(part(it)), ZERO);

export function estimate(situation: Situation, order: Order): Estimate {
  const held = Big(positionIn(situation.margin, order.market)?.size ?? 0);
  const size = order.reduce_only
    ? smaller(Big(order.size), closable(held, sign(order.side)))
    : Big(order.size);
  const { now, later, meetsOwn = false } = expectLegs(situation, order, size);
  const legs = [...now, ...later];

  const [traded, resting] = [total(now, (it) => it.size), total(later, (it) => it.size)];
  const added = heldMargin(situation, traded, resting).minus(heldMargin(situation, ZERO, ZERO));
  // An order that turns the position round first frees all of its margin.
  const closed = smaller(traded.plus(resting).abs(), closable(held, sign(order.side))).times(
    sign(order.side),
  );
  const opening = traded.abs().gt(closed.abs()) ? traded : closed;
  const afterClosing = heldMargin(situation, opening, traded.plus(resting).minus(opening));
  const margin = larger(larger(ZERO, added), afterClosing.minus(heldMargin(situation, closed, ZERO)));
  const fee = total(legs, (it) => it.fee);
  const loss = total(legs, (it) => it.size.times(it.price.minus(it.mark)));
  const [filled, value] = [traded.plus(resting).abs(), total(legs, (it) => it.size.abs().times(it.price))];
  return {
    taken: traded.abs(),
    dropped: size.minus(filled),
    meetsOwn,
    value,
    averagePrice: filled.gt(0) ? value.div(filled) : null,
    fee,
    margin,
    cost: margin.plus(fee).plus(larger(ZERO, loss)),
    liquidationPrice: liquidationPrice(situation, legs),
  };
}

/** The largest size of this order that the account has the margin for. The venue judges an order at its limit. */
export function largestSize(situation: Situation, order: Order): Big {
  const { market, margin } = situation;
  const direction = sign(order.side);
  const position = positionIn(margin, order.market);
  const closing = closable(Big(position?.size ?? 0), direction);
  if (order.reduce_only) return closing;

  const mark = Big(situation.mark);
  const limit = limitOf(order, mark);
  const lossEach = larger(ZERO, limit.minus(mark).times(direction)).plus(
    limit.times(feeRate(situation, "taker_fee_ppm")),
  );
  const means = available(margin).plus(heldMargin(situation, ZERO, ZERO));
  // An isolated position pays for its own closing.
  const lossless = position?.isolated_margin ? closing : ZERO;
  const isAffordable = (size: Big) =>
    heldMargin(situation, ZERO, size.times(direction))
      .plus(lossEach.times(larger(ZERO, size.minus(lossless))))
      .lte(means);

  // Tiers make margin jump, so this searches among all the sizes that an order can have.
  let lots = 0;
  for (let step = 2 ** 31; step >= 1; step /= 2) {
    if (isAffordable(Big(market.spec.lot).times(lots + step))) lots += step;
  }
  return larger(closing, Big(market.spec.lot).times(lots));
}
