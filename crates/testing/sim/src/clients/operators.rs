//! Named operator keys in a storm: what they send, and what they may get away with.

use rand::Rng;
use tidewater_types::action::Operation;
use tidewater_types::block::{Block, Record};
use tidewater_types::operators::{NUMBERS, OperatorKey, Role};
use tidewater_types::*;

use crate::Random;
use crate::scenario::{Profile, Scenario, pick};

const ROLES: [Role; 3] = [Role::Money, Role::Money, Role::Halts];
const DAILY_LIMIT: i128 = 1_000;

pub fn keys(scenario: &Scenario) -> impl Iterator<Item = OperatorKey> + use<> {
    let has_them = scenario.profile == Profile::Storm && scenario.seed % 3 == 1;
    (100..).zip(ROLES).filter(move |_| has_them).map(|(place, role)| OperatorKey {
        name: place.to_string().parse().expect("it is short"),
        public_key: super::public_key(place),
        roles: vec![role],
        daily_limit: Money(DAILY_LIMIT),
    })
}

/// Any key sends anything. The deposits have no reference and are alike, so only the rule of approval bounds them.
pub fn action(random: &mut Random) -> (SenderId, Action) {
    let deposit = |amount| Operation::Deposit { account: AccountId(0), amount: Money(amount) };
    let operation = match random.random_range(0..5) {
        0 => Operation::Resume { market: MarketId(0) },
        _ => deposit(pick(random, &[400, DAILY_LIMIT + 1])),
    };
    (SenderId(NUMBERS.start + random.random_range(0..ROLES.len() as u32)), Action::Operate(operation.into()))
}

/// Reads the blocks in order.
#[derive(Default)]
pub struct Approvals {
    /// Of the deposit that is over any key's limit.
    proposer: Option<SenderId>,
    pub count: u64,
}

impl Approvals {
    pub fn read(&mut self, block: &Block) -> Result<(), String> {
        block.records().flatten().try_for_each(|record| self.judge(&record))
    }

    fn judge(&mut self, record: &Record) -> Result<(), String> {
        let &Record::Ran {
            entry: Entry { sender, action: Action::Operate(ref operation), .. }, effect, ..
        } = record
        else {
            return Ok(());
        };
        let Some(&role) = ROLES.get(sender.0.wrapping_sub(NUMBERS.start) as usize) else { return Ok(()) };
        let (needed, is_large) = match **operation {
            Operation::Deposit { amount, .. } => (Role::Money, amount.0 > DAILY_LIMIT),
            _ => (Role::Halts, false),
        };
        let is_right = match effect {
            Effect::Done if is_large => {
                self.count += 1;
                role == needed && self.proposer.take().is_some_and(|it| it != sender)
            }
            Effect::Rejected(Rejection::AwaitsApproval) if is_large => {
                self.proposer = Some(sender);
                role == needed
            }
            Effect::Done => role == needed,
            Effect::Rejected(Rejection::NotAuthorised) => role != needed,
            _ => true,
        };
        if is_right { Ok(()) } else { Err(format!("a named operator key was misjudged: {record:?}")) }
    }
}
