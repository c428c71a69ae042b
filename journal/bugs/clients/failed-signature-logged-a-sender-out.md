# One failed signature logged a TypeScript sender out for good

- **Found by:** an independent test on real processes, by a model that had not written the SDK. A signer of the program's own failed once, as the spare gateway was dialled. After the next failover every cancel was refused.
- **Cause:** A failure of `sign` was treated like a retired key, so that it would not keep the other senders out. The signer was deleted. The other SDKs hold their keys themselves, and cannot fail to sign.
- **Fix:** The signer is kept, set aside, and asked again with a back-off. A message that it holds up is refused with its error. A signer that does not answer within `silence` is set aside too. It used to keep the whole client connecting.
- **Cost:** A signer that keeps failing is called about once a second for each connection.
- **Test:** "a signer that has failed is asked again" and "a signer that never answers does not keep the others out". Both failed before the fix.
