# A block of over 64 MiB cost a gateway its link

**Found by** its authors, who listed it as a limit after [a flood](../../blocks-in-a-flood.md).

**How it showed.** In a test of one link, the message after one of 80 MiB closed it, and neither arrived.

**Cause.** A link is closed when 64 MiB wait to be sent, and one message may have 256 MiB.

**Fix.** The largest message of a backlog does not count.

**Cost.** A link that has just been given such a message may hold that much more.

**Test.** `one_message_that_is_larger_than_the_backlog_costs_no_link`, in `crates/io/net/tests/links.rs`.
