# One malformed login made the TypeScript SDK drop its connections for 10 s

- **Found by:** an independent test of the TypeScript SDK on real processes, by a model that had not written it.
- **How it showed:** A public key with `0x` before it made 53 new connections, and another sender's switch fired.
- **Cause:** A login has no id, so a gateway answers one that it cannot read with an error of the whole connection. The SDK left, and sent the login to the next.
- **Fix:** The public key and the signature are checked before they are sent, and a bad one is a `TypeError`. The other SDKs take no signer of the program's own.
- **Test:** "a malformed login drops no connection".
- **Cost:** None.
