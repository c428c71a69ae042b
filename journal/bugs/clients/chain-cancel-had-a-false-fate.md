# A chain's cancel was `Refused` though it removed the order, or had run while the order rested

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **How it showed:** With cancels throttled and a short `retry_for`, 5 to 8 of 40 were refused with their order gone.
  Others were unknown, and `fate` then said that they had run.
- **Cause:** Such a cancel is several messages, and the fate of the caller's stood for all of them.
- **Fix:** It fails only if no part did anything. Otherwise the failed parts, the caller's too, are made again, and for
  a minute after `Unknown` is reported. The client's `fate` answers for the whole. Sending the earlier orders' cancels
  last would be simpler, but they are the ones that rest.
- **Cost:** It can outlast `retry_for`. Another client's `fate` still knows only of the caller's part.
- **Test:** `a_chains_cancel_is_refused_only_if_no_part_of_it_ran` and the test after it, in both SDKs' scripted tests.
- **Why that stays:** The venue's answer is true of the key, and only the sending client knows which other keys belong with it. To send the
  caller's part last would hold up a cancel by a commit. To send one `CancelMany` under the caller's key would change its action, so that a
  retry after a crash got `KeyReused`. Neither was built.
- **A fix is left, untried:** The first of those is a cost, and no proof. But the order that the caller names may itself rest or be on its way. Either it
  stays live for as long as an earlier part is throttled, or a further cancel ends it at once, and the caller's key is told `OrderGone`.
