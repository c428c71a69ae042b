# A mistaken `--lost` emptied the last replicas before any epoch had begun

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** The operator named the four replicas that were left as lost, started them, and then planned again with the right ones. Each host said
  "keeps its data", and each primary then asked to be called lost. No message named the folder that had the data.
- **Cause:** A lost replica set its data aside as it started, and got no mark of an empty start. So its new, empty log passed for a survivor's, and
  the first plan's epoch for a history.
- **Fix:** It keeps its data until every survivor [has shown that it has as much](../../comparing-lost-replicas.md), which survivors that are gone never do.
  A primary that does set its data aside is marked as started empty until it has caught up. `force-start` then refuses it as a survivor, and says where
  its blocks are and how to restore them.
- **Cost:** A lost replica that has data restarts once more, and joins only after the survivors have met.
- **Test:** `a_plan_that_names_the_wrong_replicas_as_lost_costs_no_data`.
