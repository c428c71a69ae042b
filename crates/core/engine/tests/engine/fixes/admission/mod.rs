mod stop_waits_for_share;
mod verdicts;
