# One form ended the whole page

- **Who found it:** An independent trial of the screen in Chromium, by a model that had not written it.
- **How it showed:** A reduce-only stop, typed in an isolated market with no position, left only "Division by zero".
- **Cause:** The estimate expected a fill of size 0. And any panel's error ended the page, with Cancel and Close.
- **Fix:** An order with nothing to reduce has no expected fill. Each panel and list now contains its own errors.
- **Tests:** "a reduce-only stop with nothing to reduce…" and "a panel that fails leaves the means to cancel".
- **Cost:** None.
