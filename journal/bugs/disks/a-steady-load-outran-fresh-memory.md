# A steady load outran the touching of fresh memory, and the venue dived

- **Who found it:** An independent profile of the peak, by a model that had not written the node.
- **How it showed:** Every cold run of `sustained` refused millions of messages. Executors spent 40% of their time clearing pages, and one waited 176 ms for its process's memory map.
- **Cause:** A node touched at most 256 MB ahead, where its heap grew by a gigabyte in seconds. Each call that changed a table's mapping also waited for one more page of that touching.
- **Fix:** A node [touches what its ceiling needs](../../memory-before-the-load.md) as it starts. No page is begun while a mapping changes.
- **Cost:** About 1.8 GB for each replica at a normal load.
- **Tests:** `a_heap_that_grows_into_the_reserve_takes_next_to_no_faults` compares a heap with and without the reserve. `no_page_is_begun_while_a_mapping_changes` has the second part.
