/** What the client needs of a WebSocket. Node and browsers each have their own. */

import { type Bytes, utf8 } from "./signer.js";

export interface Socket {
  send(text: string): void;
  /** Ends it at once. The gateway may be frozen. */
  close(): void;
  /** What a login's signature is tied to: the gateway's DER certificate, or else `host:` and its name. */
  identity(): Bytes;
  /** When bytes last came, whether or not they completed a message, if that can be seen. */
  readonly receivedAt?: number;
  /** Calls `flush` once the program has had its turn, so that what it sends meanwhile shares a frame. */
  afterTurn(flush: () => void): void;
}

export interface SocketEvents {
  message(text: string): void;
  closed(why: string): void;
}

export type Dial = (url: URL, events: SocketEvents) => Socket;

export const hostIdentity = (url: URL): Bytes => utf8(`host:${url.hostname.replace(/^\[|\]$/g, "")}`);
