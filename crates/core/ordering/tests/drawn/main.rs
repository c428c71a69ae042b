//! Each case of the vote, the commit rule and the takeover, as a DAG drawn in text and delivered to a real primary
//! in many orders. `drawing` says how to read one.

mod candidates;
mod commits;
mod drawing;
mod replica;
mod takeovers;
mod votes;
