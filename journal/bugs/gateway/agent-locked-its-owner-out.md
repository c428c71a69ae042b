# A minted key with 10,000 connections kept its owner from logging in to revoke it

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** the owner got `busy:` every time.
- **Cause:** at a holder's limit the newcomer always went. Subscriptions had the right rule, and connections did not.
- **Fix:** both share one rule: the minted key with the most gives a place up, also when the whole gateway is full.
- **Cost:** none.
- **Test:** `a_minted_key_with_all_of_its_holders_connections_gives_way_to_its_owner_and_its_siblings` of the gateway.
