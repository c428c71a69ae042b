# Other holders' mass quotes got cancels within their share throttled

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** 77% of a quiet holder's cancels were throttled, with no fault, and most of the makers' stale quotes
  stayed.
- **Cause:** a throttled ladder was offered again as a cancel at its full price, so all overload of `make` became
  overload of `cancel`, and the makers split its floor.
- **Fix:** such a pull costs 1. It neither counts against the floor nor lowers it, and uses no ration of its sender's
  cancels.
- **Cost:** workers judge every pull, where gateways used to refuse most of a flood. While `cancel` is limited, pulls
  travel in the heavy lane.
- **Test:** `pulls_of_throttled_quotes_take_nothing_from_the_floor_of_cancels` of admission, and
  `a_throttled_ladder_costs_one_and_its_throttle_rations_no_cancel` of the gateway.
