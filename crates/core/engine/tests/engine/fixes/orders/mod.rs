mod cancel_keeps_its_authority;
mod cancel_knows_former_agents;
mod cancel_many_names_sender;
mod firing_names_sender;
mod requote_keeps_stops;
mod shared_keys_stay_apart;
