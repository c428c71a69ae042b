# After the clock was set back, pages by time left out rows and said that they were complete

- **Found by:** three independent tests, of the connectors, of storage and of the whole record, by models that had not
  written them.
- **How it showed:** A page since a time before five fills gave none of them. Candles repeated, and the last 24 hours
  lacked trades.
- **Cause:** The index bisected all blocks by time, and began a new candle whenever the period changed.
- **Fix:** It notes where the time falls, and searches each run of rising times. Candles of one period are joined. An
  index that has yet to file a new epoch calls no span complete.
- **Cost:** One search for each set-back. The index has a new version, and is made again once.
- **Test:** `each_page_by_time_is_a_plain_filter_of_all_the_rows`, and the others in crates/core/past/tests/by_time.rs.
