//! What releases 0.5.0 and 0.6.0 can read. A node that plays one runs today's code, and would otherwise understand anything.
//!
//! This knows how many kinds of message each has. The frozen types of 0.5.0 read the actions, queries and answers inside them, and
//! for 0.6.0 those are known by their tags. `tests/live_upgrade` finds whatever else has changed its bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules_v5_types as old;
use tidewater_types::action::Operation;
use tidewater_types::peer::{Indexing, Message, Repair, ToExecutor, ToGateway, ToWorker};
use tidewater_types::query::{Answer, Query};
use tidewater_types::release::Release;
use tidewater_types::{Action, codec};

struct Reader {
    /// How many variants it has of `ToPrimary`, `ToWorker`, `ToExecutor` and `ToGateway`. It has three messages besides.
    variants: [u8; 7],
    action: fn(&Action) -> bool,
    query: fn(&Query) -> bool,
    answer: fn(&Answer) -> bool,
}

const OF_0_5_0: Reader = Reader {
    variants: [15, 20, 33, 25, 1, 1, 1],
    action: reads::<old::Action, _>,
    query: reads::<old::query::Query, _>,
    answer: reads::<old::query::Answer, _>,
};

const OF_0_6_0: Reader = Reader {
    variants: [18, 22, 36, 28, 1, 1, 1],
    action: |action| match action {
        Action::Operate(operation) => match &**operation {
            Operation::Admin(admin) => tags(admin)[0] < 17,
            Operation::Control(control) => tags(control)[0] < 6,
            other => tags(other)[0] < 15,
        },
        other => tags(other)[0] < 29,
    },
    query: |query| if let Query::Past(past) = query { tags(past)[0] < 16 } else { tags(query)[0] < 29 },
    answer: |answer| tags(answer)[0] < 30,
};

const DECLINES: u8 = 3;
const REPAIRS: u8 = 5;
const TOPICS: u8 = 10;

/// The first bytes of an encoding, without the cost of the rest.
fn tags(value: &impl BorshSerialize) -> [u8; 2] {
    let mut tags = [0; 2];
    _ = value.serialize(&mut &mut tags[..]);
    tags
}

fn reads<Old: BorshDeserialize, New: BorshSerialize>(value: &New) -> bool {
    Old::try_from_slice(&codec::encode(value)).is_ok()
}

pub fn can_read(release: Release, message: &Message) -> bool {
    let reader = match release {
        Release::BeforeLast => OF_0_5_0,
        Release::Last => OF_0_6_0,
        Release::This | Release::Next => return true,
    };
    let [receiver, variant] = tags(message);
    let is_known = reader.variants.get(usize::from(receiver)).is_some_and(|&count| variant < count);
    is_known
        && match message {
            Message::Worker(ToWorker::Submit { copies, .. }) => {
                copies.iter().all(|it| (reader.action)(&it.entry.action))
            }
            Message::Executor(
                ToExecutor::Query { query, .. } | ToExecutor::ConfirmAndQuery { query, .. },
            ) => (reader.query)(query),
            Message::Executor(ToExecutor::Follow(follow)) => {
                follow.added.iter().all(|it| tags(it)[0] < TOPICS)
            }
            Message::Executor(ToExecutor::Repair(Repair::Index(indexing))) => match &**indexing {
                Indexing::Ask { query, .. } => (reader.query)(query),
                other => tags(other)[0] < 3,
            },
            Message::Executor(ToExecutor::Repair(repair)) => tags(repair)[0] < REPAIRS,
            Message::Gateway(ToGateway::Declined(all)) => all.iter().all(|(_, it)| tags(it)[0] < DECLINES),
            Message::Gateway(ToGateway::Answer { answer, .. }) => (reader.answer)(answer),
            _ => true,
        }
}

#[cfg(test)]
mod tests {
    use tidewater_types::grants::Lift;
    use tidewater_types::orders::ClientSwitch;
    use tidewater_types::peer::{ToPrimary, Traced};
    use tidewater_types::{AccountId, SenderId};

    use super::*;

    /// A variant that was put before one of these would move that release's tags.
    #[test]
    fn the_last_variants_of_release_0_5_0_keep_their_tags() {
        let last: [Message; 5] = [
            ToPrimary::Borrowed(Vec::new()).into(),
            ToWorker::TakesCut { level_per_s: 0 }.into(),
            ToExecutor::Trace(Vec::new()).into(),
            ToGateway::Traced(Traced { claimed: Vec::new(), others: Vec::new(), since: None }).into(),
            Message::LogIsWhole,
        ];
        assert_eq!(last.each_ref().map(|it| tags(it)[1] + 1)[..], OF_0_5_0.variants[..5]);
        assert!(last.iter().all(|it| can_read(Release::BeforeLast, it)));
    }

    #[test]
    fn release_0_6_0_reads_what_rules_6_added_and_nothing_of_budgets() {
        let account = AccountId(0);
        let actions =
            [ClientSwitch { client: 1, at: None }.into(), Lift { account, agent: SenderId(2) }.into()];
        let queries =
            [Query::FullWorkingOrders { account, after: None }, Query::Grants { account, after: None }];
        assert_eq!(actions.each_ref().map(OF_0_5_0.action), [false, false]);
        assert_eq!(actions.each_ref().map(OF_0_6_0.action), [true, false]);
        assert_eq!(queries.each_ref().map(OF_0_6_0.query), [true, false]);
    }
}
