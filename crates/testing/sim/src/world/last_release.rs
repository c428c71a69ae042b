//! What release 0.5.0 can read. A node that plays it runs today's code, and would otherwise understand anything.
//!
//! This knows that release's kinds of message, and has its frozen types read the actions, queries and answers inside them.
//! `tests/live_upgrade` finds whatever else has changed its bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules_v5_types as old;
use tidewater_types::codec;
use tidewater_types::peer::{Indexing, Message, Repair, ToExecutor, ToGateway, ToWorker};

/// How many variants it has of `ToPrimary`, `ToWorker`, `ToExecutor` and `ToGateway`. It has three messages besides.
const VARIANTS: [u8; 7] = [15, 20, 33, 25, 1, 1, 1];
const REPAIRS: u8 = 5;
const TOPICS: u8 = 10;

/// The first bytes of an encoding, without the cost of the rest.
fn tags(value: &impl BorshSerialize) -> [u8; 2] {
    let mut tags = [0; 2];
    _ = value.serialize(&mut &mut tags[..]);
    tags
}

fn reads<Old: BorshDeserialize>(value: &impl BorshSerialize) -> bool {
    Old::try_from_slice(&codec::encode(value)).is_ok()
}

pub fn can_read(message: &Message) -> bool {
    let [receiver, variant] = tags(message);
    let is_known = VARIANTS.get(usize::from(receiver)).is_some_and(|&count| variant < count);
    is_known
        && match message {
            Message::Worker(ToWorker::Submit { copies, .. }) => {
                copies.iter().all(|it| reads::<old::Entry>(&it.entry))
            }
            Message::Executor(ToExecutor::Query { query, .. }) => reads::<old::query::Query>(query),
            Message::Executor(ToExecutor::Follow(follow)) => {
                follow.added.iter().all(|it| tags(it)[0] < TOPICS)
            }
            Message::Executor(ToExecutor::Repair(Repair::Index(indexing))) => match &**indexing {
                Indexing::Ask { query, .. } => reads::<old::query::Query>(query),
                other => tags(other)[0] < 3,
            },
            Message::Executor(ToExecutor::Repair(repair)) => tags(repair)[0] < REPAIRS,
            Message::Gateway(ToGateway::Answer { answer, .. }) => reads::<old::query::Answer>(answer),
            _ => true,
        }
}

#[cfg(test)]
mod tests {
    use tidewater_types::peer::{ToPrimary, Traced};

    use super::*;

    /// A variant that was put before one of these would move that release's tags.
    #[test]
    fn the_last_variants_of_that_release_keep_their_tags() {
        let last: [Message; 5] = [
            ToPrimary::Borrowed(Vec::new()).into(),
            ToWorker::TakesCut { level_per_s: 0 }.into(),
            ToExecutor::Trace(Vec::new()).into(),
            ToGateway::Traced(Traced { claimed: Vec::new(), others: Vec::new(), since: None }).into(),
            Message::LogIsWhole,
        ];
        assert_eq!(last.each_ref().map(|it| tags(it)[1] + 1)[..], VARIANTS[..5]);
        assert!(last.iter().all(can_read));
    }
}
