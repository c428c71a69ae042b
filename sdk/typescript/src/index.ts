/**
 * The SDK of a Tidewater venue, for Node and browsers.
 *
 * A `Client` keeps a WebSocket up, and a second while its orders may rest, moving to another gateway when its own
 * fails. Any number of `Sender`s log in on it. Each message is retried under the same key until it has exactly one
 * fate: an outcome, or a `Failure`. Actions, queries and topics are the JSON API's own objects, whose types are in
 * `api`.
 */

export type * as api from "./api.js";
export { Client } from "./client.js";
export {
  Expired,
  Failure,
  FateUnknown,
  KeyReused,
  LoginFailed,
  QueryFailed,
  Refused,
  TidewaterError,
  Unreachable,
} from "./errors.js";
export type { ConnectionState } from "./keeper.js";
export type { Observable } from "./observable.js";
export type { Options } from "./options.js";
export type { MessageState, Pending, Settled } from "./pending.js";
export type { AnswerTo, Reader } from "./reader.js";
export type { Sender, SubmitOptions } from "./sender.js";
export { mintAgent, type Signer, SigningKey } from "./signer.js";
export type { Dial, Socket, SocketEvents } from "./socket.js";
export type { Delivery, Subscription, SubscriptionState, UpdateOf } from "./subscription.js";
