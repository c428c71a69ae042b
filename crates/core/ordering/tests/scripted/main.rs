//! Histories that chance seldom lines up, played on seven real primaries. `venue` has the means.

mod forks;
mod full_disks;
mod limps;
mod outages;
mod strikes;
mod venue;
