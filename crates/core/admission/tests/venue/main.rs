//! Fourteen workers and an engine in virtual time, with the regions' delays between them, held to the promises.

mod capacity;
mod cheats;
mod cluster;
mod comparison;
mod cost;
mod costly_flood;
mod duplicates;
mod engine;
mod faults;
mod floor;
mod full_disks;
mod heavy;
mod lasting_delay;
mod load;
mod operator;
mod others_share;
mod overloads_end;
mod random;
mod record;
mod restricted_keys;
mod seldom_or_late;
mod stalled_takes;
mod standard;
mod uneven_delay;
mod waits;
