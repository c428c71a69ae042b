//! The operator's order to make an upgrade final, on its way to the leader.

use serde::Deserialize;
use tidewater_types::dag::Replicas;

#[derive(Clone, Debug, Deserialize)]
pub struct Finalize {
    pub rules: u16,
    /// The digits of the replicas that need not be heard from.
    without: String,
    /// By the venue's authority.
    pub signature: String,
}

impl Finalize {
    /// It has yet to be signed.
    pub fn new(rules: u16, without: Replicas) -> Self {
        Self { rules, without: without.iter().map(|it| it.to_string()).collect(), signature: String::new() }
    }

    pub(crate) fn without(&self) -> Replicas {
        (0..tidewater_types::REPLICAS).filter(|it| self.without.contains(&it.to_string())).collect()
    }

    /// What is signed.
    pub fn text(&self, venue: &str) -> String {
        format!("venue {venue} finalizes rules {} without replicas {}", self.rules, self.without)
    }

    pub fn path(&self) -> String {
        format!("/finalize?rules={}&without={}&signature={}", self.rules, self.without, self.signature)
    }
}
