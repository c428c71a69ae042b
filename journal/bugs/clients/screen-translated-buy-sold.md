# On a translated page, the button said Buy and placed a sell

- **Who found it:** A model that tried other trading pages' published bugs on this one.
- **How it showed:** With the page's text nodes replaced as a translator replaces them, the order button kept its first word. No real translator was run.
- **Cause:** React changes its own text node, which the translator has taken out of the page.
- **Fix:** The page declines translation. To give each changing word an element of its own would hold only until the next edit of a view.
- **Test:** "no word of the page may be translated".
- **Cost:** Browsers no longer offer to translate the page.
