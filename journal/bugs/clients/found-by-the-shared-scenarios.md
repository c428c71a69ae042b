# Small things that the shared fault scenarios found

Each has a scenario in `sdk/scenarios`, which failed before the fix.

| what went wrong | where | fix |
|---|---|---|
| A chain's cancel with over 200 names sends some first, under a key of their own. If that message was rejected, its outcome was given as that of the caller's key, which had never been sent | Rust, Python | The fate is `Unknown` |
| A chain's cancel gave up as `Unknown` when the plain cancel that follows it expired, or was throttled for longer than `retry_for`. Release 0.5.0 sent that again | All three | The SDK's own cancels go again under new keys, for up to `patience` |
| A throttle held back the class that the SDK had worked out, and not the one that the gateway named | Python, TypeScript | The named one, as in Rust |
| A post-only stop counted as a make, where the venue counts a take. So a throttled stop held back the maker's orders | Python | It is a take |
