mod flood_keeps_its_clock;
mod steps_keep_their_turn;
mod stop_waits_for_share;
mod tiny_shares_fit;
mod verdicts;
