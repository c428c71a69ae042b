# Unread sockets could hold any amount of memory

**Found by** a model that read the code.

**How it showed.** It was not shown on a venue. Each socket could hold the answers of 256 posts and a message of each
channel, of up to a few megabytes each.

**Cause.** They were limited by number, and for each socket alone.

**Fix.** A gateway holds 256 MiB of them in all, and beyond that closes the sockets that hold the most.

**Cost.** Two atomic additions for each message.

**Test.** `the_socket_that_holds_the_most_gives_way_and_one_that_is_read_never_does`, in `crates/roles/hyperliquid`.
