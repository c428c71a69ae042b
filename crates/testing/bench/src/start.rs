//! When the measured time begins, for steps that run apart.

use std::io::{self, Write};
use std::num::ParseIntError;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use tidewater_types::Micros;

use crate::clock;

#[derive(Clone, Copy)]
pub enum Start {
    At(Micros),
    /// The step prints `ready`, and then reads the time from standard input. So nobody has to guess how long logins take.
    Told,
}

fn micros(seconds: &str) -> Result<Micros, ParseIntError> {
    seconds.trim().parse().map(|seconds: u32| Micros::from(seconds) * 1_000_000)
}

impl FromStr for Start {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        if text == "-" { Ok(Self::Told) } else { micros(text).map(Self::At) }
    }
}

impl Start {
    /// Call it once, when the step is ready.
    pub fn when_ready(self) -> Result<Micros> {
        if let Self::At(start_us) = self {
            return Ok(start_us);
        }
        writeln!(io::stdout(), "ready")?;
        let line = io::stdin().lines().next().context("standard input ended before it gave the start")??;
        let start_us = micros(&line)
            .with_context(|| format!("the start must be a Unix time in seconds, not {line:?}"))?;
        ensure!(start_us > clock::now_us(), "the start has passed");
        Ok(start_us)
    }
}
