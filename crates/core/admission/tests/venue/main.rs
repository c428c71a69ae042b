//! Fourteen workers in virtual time, with the regions' delays between them, held to the promises.

mod cheats;
mod cluster;
mod comparison;
mod faults;
mod full;
mod load;
mod operator;
mod random;
mod record;
mod standard;
