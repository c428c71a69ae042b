//! Each test plants a violation in a sound history and sees that promise, and no other, counted.
//! Most first show that the nearest lawful history passes.

mod certificates;
mod cuts;
mod excuses;
mod fairness;
mod feeds;
mod isolation;
mod refusals;
mod report;
mod safety;
mod script;
mod service;
mod stops;
mod sweeps;
mod timing;
