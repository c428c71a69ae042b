# On a phone, a tap on a message pressed Cancel all

- **Who found it:** An independent trial of the screen in Chromium, by a model that had not written it.
- **How it showed:** The tap removed every order, and the position's stop.
- **Cause:** Messages let the pointer through, for the chart's sake. On a phone they lie over buttons.
- **Fix:** A message takes the taps on it.
- **Test:** "a tap on a message does not reach what lies under it".
- **Cost:** The chart cannot be dragged from under a message.
