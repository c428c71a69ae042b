import { lookup } from "node:dns";
import type { LookupFunction } from "node:net";
import { createSecureContext, TLSSocket } from "node:tls";

import WebSocket from "ws";

import { type Dial, hostIdentity } from "./socket.js";
import { now, shuffled } from "./waiting.js";

const MAX_REPLY_BYTES = 256 << 20;
// How long one of a name's addresses is tried before the next. Node's own 250 ms is less than some round trips.
const ADDRESS_PATIENCE_MS = 500;

/** The nearest address may be that of an ailing gateway. */
const inDrawnOrder: LookupFunction = (host, options, found) => {
  lookup(host, { ...options, all: true }, (error, all) => found(error, error ? [] : shuffled(all)));
};

export function dialler(ca: string | undefined): Dial {
  if (ca !== undefined && !ca.includes("-----BEGIN CERTIFICATE-----")) {
    throw new TypeError("`ca` is the text of the venue's ca.pem, not its path");
  }
  const settings = {
    secureContext: createSecureContext({ ca }),
    lookup: inDrawnOrder,
    autoSelectFamily: true,
    autoSelectFamilyAttemptTimeout: ADDRESS_PATIENCE_MS,
    perMessageDeflate: false,
    maxPayload: MAX_REPLY_BYTES,
  };
  return (url, events) => {
    const webSocket = new WebSocket(url, settings);
    let identity = hostIdentity(url);
    const socket = {
      receivedAt: 0,
      send: (text: string) => webSocket.send(text),
      close: () => webSocket.terminate(),
      identity: () => identity,
      // This runs after every promise that is ready, so a loop that awaits each `submit` still fills one frame.
      afterTurn: (flush: () => void) => process.nextTick(flush),
    };
    webSocket.on("upgrade", ({ socket: stream }) => {
      if (stream instanceof TLSSocket) identity = Uint8Array.from(stream.getPeerCertificate().raw);
      stream.prependListener("data", () => (socket.receivedAt = now()));
    });
    webSocket.on("message", (data: Buffer) => events.message(data.toString()));
    webSocket.on("error", (error: NodeJS.ErrnoException) =>
      events.closed(error.message || String(error.code)),
    );
    webSocket.on("close", () => events.closed("the connection was lost"));
    return socket;
  };
}
