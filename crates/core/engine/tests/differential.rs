//! The differential test, with the limits that a venue has.

#[path = "../src/agreement/differential/mod.rs"]
mod differential;
#[path = "engine/generate.rs"]
mod generate;
#[expect(dead_code)]
#[path = "../src/agreement/rough.rs"]
mod rough;
#[expect(dead_code)]
#[path = "engine/venue.rs"]
mod venue;

use tidewater_rules_v5 as released;
