# Decimal sizes in outcomes

JSON gave an outcome's sizes in whole lots, because an outcome named no market. The API could remember the
market of an order that it has just passed on, but not that of a cancel or of a key that is looked up later.
So `Placed` and `Cancelled` now name their market on the wire, at two or three bytes each.

The engine keeps each recent key in 32 bytes, and `Placed` already filled them. Widening the row would cost a
quarter more memory for 18 million keys at full rate. Taking ten bits from the count of blocks would overflow
within a day if the venue's clock stood still. But the row kept three bits of the key's time that its bucket
implies, and its tag used four bits of eight. Together that is 11 bits: one tag for each of 1,024 markets, and
room for the other kinds.

A gateway that cannot look up the market of an outcome says `in_doubt`, and the next copy gets the outcome.
