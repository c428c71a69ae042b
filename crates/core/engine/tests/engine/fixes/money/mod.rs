mod delisted_needs_no_margin;
mod grant_bounds_margin;
mod growth_in_notice;
mod guard_every_market;
mod mark_by_majority;
mod sound_at_both_prices;
mod stale_binds_trades;
mod tiers_ease;
