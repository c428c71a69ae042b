# On the screen, a changed stop traded beside its successor

- **Who found it:** Two independent trials of the screen in Chromium, by models that had not written it.
- **How it showed:** **TP/SL** opened blank and added a second stop, so the old one fired. A stop for 10 that fired while **Amend** was open bought 16.
- **Cause:** The first form never looked at the position's stops. The second sent a replace, which places its whole size, from the row as it was when the form opened.
- **Fix:** Both read the stops afresh when they are sent. **TP/SL** shows and replaces the present one, whoever placed it, and the position's row shows it. **Amend** leaves a stop
  that has fired. It could still fire between the read and the message, so a stop that may open a position is cancelled first, and the cancel's outcome says whether it had traded.
- **What is left:** A reduce-only stop with a size is still replaced by one message, since a rejected successor must not leave the position bare. If it fires within that
  round trip, the two can close more than its size, though never more than the position. Only a replace that the venue ties to the stop's waiting could end that.
- **Tests:** `stops.spec.ts`. One of its cases holds the page's message until the stop has fired.
- **Cost:** One read before each change, and one more message to amend a stop that is not reduce-only.
