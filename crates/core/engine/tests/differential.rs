//! The differential test, with the limits that a venue has.

#[path = "../src/twins/differential/mod.rs"]
mod differential;
#[path = "engine/generate.rs"]
mod generate;
#[expect(dead_code)]
#[path = "../src/twins/rough.rs"]
mod rough;
#[expect(dead_code)]
#[path = "engine/venue.rs"]
mod venue;

use tidewater_rules_v5 as released;
