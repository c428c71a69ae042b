# The certificate's form showed a parser's error, and was wider than a small phone

**Found by** an independent test of the pages, by a model that had not written them.

**How it showed.** A mistyped key brought up the web framework's own complaint.

**Cause.** The framework parsed the fields, and the key's field was 40 characters wide.

**Fix.** The handler says which field is wrong, and the field shrinks with the form.

**Test.** `the_page_says_whether_orders_can_run…` in the clients' tests.

**Cost.** None.
