# One file copy on a region's uplink left its makers in doubt

- **Who found it:** An independent test of the links, by a model that had not written them.
- **How it showed:** Beside one TCP copy, 8 to 99% of the makers' cancels were in doubt, and none was throttled.
- **Cause:** Heavy batches gave way to any queue, and the copy kept one standing.
- **Fix:** They no longer give way to a delay between regions, so TCP shares the link. All 1,140,000 cancels then ran.
- **Test:** `a_route_that_grows_before_or_in_a_burst_hardly_holds_it_up`, since a worker sees the same delay.
- **Cost:** As for [a longer route](longer-route-held-a-burst.md). A region whose share of a link is less than its makers offer still answers them in doubt.
