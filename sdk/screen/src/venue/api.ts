/** Short names for the API's types. */

import type { api } from "tidewater-perps";

export type Action = api.Action;
export type BalanceCause = api.BalanceCause;
export type Book = api.Book;
export type Candle = api.Candle;
export type FeeRates = api.FeeRates;
export type FullGrant = api.FullGrant;
export type Level = api.Level;
export type Margin = api.Margin;
export type Market = api.Market;
export type MarketSpec = api.MarketSpec;
export type OpenOrder = api.OpenOrder;
export type Order = api.Order;
export type Outcome = api.Outcome;
export type PositionMargin = api.PositionMargin;
export type Problem = api.Problem;
export type Side = api.Side;
export type Status = api.Status;
export type Ticker = api.Ticker;
export type TimeInForce = api.TimeInForce;
export type Topic = api.Topic;
export type TriggerKind = api.TriggerKind;
export type WaitingStop = api.WaitingStop;
