/** Bundlers for browsers put this in the place of `socket-node`. */

import { type Dial, hostIdentity } from "./socket.js";

export function dialler(ca: string | undefined): Dial {
  if (ca !== undefined) throw new TypeError("a browser trusts its own authorities, so `ca` cannot be set");
  return (url, events) => {
    const socket = new WebSocket(url);
    // A browser does not tell a page why a connection failed.
    let why = "it is down, or this browser does not trust its certificate";
    socket.onopen = () => (why = "the connection was lost");
    socket.onmessage = (event: MessageEvent<string>) => events.message(event.data);
    socket.onclose = () => events.closed(why);
    return {
      send: (text) => socket.send(text),
      close: () => socket.close(),
      identity: () => hostIdentity(url),
      afterTurn: (flush) => queueMicrotask(flush),
    };
  };
}
