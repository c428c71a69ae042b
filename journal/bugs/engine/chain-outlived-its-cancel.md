# A fast chain of amendments outlived its cancel

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At 100 amendments a second, the cancel of the newest key succeeded, and an order from 10 s before
  rested for good.
- **Cause:** Each link waits in the SDK for its predecessor's fate. The venue had never heard of the link that the
  cancel named, and links that ran out of time were dropped with their cancel halves.
- **Fix:** The SDKs remember what may rest behind each link that is unsettled or placed nothing. A cancel of it also
  cancels those, holds the unsent links until that is done, and is `Unknown` if that fails. A link that runs out of time
  says so.
- **Cost:** One or two more cancels when a cancel names such a link. A chain still moves at one link for each round
  trip.
- **Test:** tests/scripted/chains.rs of the Rust SDK, and test_chains.py of the Python one.
