import { lookup } from "node:dns";
import type { LookupFunction } from "node:net";
import { checkServerIdentity, createSecureContext, type PeerCertificate, TLSSocket } from "node:tls";

import WebSocket from "ws";

import { type Dial, hostIdentity } from "./socket.js";
import { now, shuffled } from "./waiting.js";

const MAX_REPLY_BYTES = 256 << 20;
// How long one of a name's addresses is tried before the next. Node's own 250 ms is less than some round trips.
const ADDRESS_PATIENCE_MS = 500;
// Whoever asks for this name is shown the venue's own certificate.
const GATEWAY_NAME = "gateway.tidewater";
const DISTRUST = /CERT|UNABLE_TO_VERIFY|UNABLE_TO_GET_ISSUER/;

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
    let webSocket: WebSocket;
    let identity = hostIdentity(url);
    const socket = {
      receivedAt: 0,
      send: (text: string) => webSocket.send(text),
      close: () => webSocket.terminate(),
      identity: () => identity,
      // This runs after every promise that is ready, so a loop that awaits each `submit` still fills one frame.
      afterTurn: (flush: () => void) => process.nextTick(flush),
    };
    /** `distrust` is why the certificate that was shown for the URL's name would not do. */
    const open = (distrust?: string): void => {
      const ofTheVenue = {
        servername: GATEWAY_NAME,
        checkServerIdentity: (_: string, shown: PeerCertificate) => checkServerIdentity(url.hostname, shown),
      };
      const own = (webSocket = new WebSocket(url, { ...settings, ...(distrust && (ofTheVenue as object)) }));
      own.on("upgrade", ({ socket: stream }) => {
        distrust &&= "";
        if (stream instanceof TLSSocket) identity = Uint8Array.from(stream.getPeerCertificate().raw);
        stream.prependListener("data", () => (socket.receivedAt = now()));
      });
      own.on("message", (data: Buffer) => events.message(data.toString()));
      own.on("error", ({ message, code = "" }: NodeJS.ErrnoException) => {
        // It may be a public certificate. The venue's own must still carry the name that was dialled.
        if (ca !== undefined && distrust === undefined && DISTRUST.test(code)) open(message);
        else events.closed(distrust || message || code);
      });
      own.on("close", () => own === webSocket && events.closed("the connection was lost"));
    };
    open();
    return socket;
  };
}
