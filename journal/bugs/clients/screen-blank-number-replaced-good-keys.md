# Connecting again chose the owner's first account, and replaced its good keys

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** Its orders could no longer be amended.
- **Cause:** A blank number meant the first account, and new keys were always made.
- **Fix:** It means the account that the page is for, or the only one, and is otherwise refused. Keys that work are kept.
- **Test:** In `intent.spec.ts`: "a blank number connects…".
- **Cost:** None.
