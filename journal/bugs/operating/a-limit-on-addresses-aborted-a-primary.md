# Under a limit on addresses a primary aborted by chance, and named no cause

- **Found by:** a second reading of rules 6, by a model that had not written them.
- **How it showed:** With `ulimit -v`, a small venue's primary ran at 1,400 and 1,200 MB, and aborted at 1,300, 1,100 and 800. It said that it could not start a thread, or nothing.
- **Cause:** It had 87 MB resident, and had reserved 2,620: a gigabyte for mimalloc, and 64 MiB for each of 22 threads in the C library's allocator. Each takes that whenever it fits, so the stacks of
  later threads got what happened to be left.
- **Fix:** Under a limit, mimalloc reserves 64 MiB at a time and the C library keeps one arena. The same primary then takes 262 MB. A node logs the limit, and refuses one under 512 MiB with code 78.
  My first try set this in `main`, which is too late: Rust's runtime has allocated by then.
- **Cost:** None without a limit. Under one, threads share the C allocator's lock, which was not measured. A node that outgrows its limit still aborts.
- **Test:** `a_primary_catches_up_under_any_limit_that_it_does_not_refuse_by_name`, which failed before.
