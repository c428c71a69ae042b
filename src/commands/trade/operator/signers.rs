//! Which of the operator's keys sent a message. Blocks do not say, so it is named only where no other could have.

use tidewater_types::{Action, Effect, Height, PublicKey, Rejection};

pub struct Signers {
    /// The oldest first. The newest is missing if it has sent nothing in a block of its own.
    keys: Vec<PublicKey>,
    /// Up to this block, a gateway that had not heard of a replacement could still pass on the old key's messages.
    old_keys_until: Option<Height>,
}

impl Signers {
    /// From the key in force in each block that has a message of the operator's.
    pub fn new(in_force: impl Iterator<Item = PublicKey>, old_keys_until: Option<Height>) -> Self {
        let mut keys = Vec::from_iter(in_force);
        keys.dedup();
        Self { keys, old_keys_until }
    }

    pub fn of(
        &self,
        height: Height,
        in_force: PublicKey,
        action: &Action,
        effect: Effect,
    ) -> Option<PublicKey> {
        let ended =
            &self.keys[..self.keys.iter().position(|&key| key == in_force).unwrap_or(self.keys.len())];
        let is_refused = effect == Effect::Rejected(Rejection::NotAuthorised);
        match (ended, action) {
            ([], _) => Some(in_force),
            _ if self.old_keys_until.is_some_and(|until| height <= until) => None,
            _ if !is_refused => Some(in_force),
            // The key in force may do any operation.
            (&[only], Action::Operate(_)) => Some(only),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::action::Operation;
    use tidewater_types::{AccountId, Money};

    use super::*;

    #[test]
    fn a_key_is_named_only_where_it_is_certain() {
        let [first, second, third] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let signers = Signers::new([first, first, second].into_iter(), Some(Height(10)));
        let deposit = Operation::Deposit { account: AccountId(0), amount: Money(1) };
        let (deposit, prices) = (Action::Operate(Box::new(deposit)), Action::Prices(Vec::new()));
        let refused = Effect::Rejected(Rejection::NotAuthorised);
        for (height, in_force, action, effect, expected) in [
            (5, first, &deposit, Effect::Done, Some(first)),
            (10, second, &deposit, Effect::Done, None),
            (11, second, &deposit, Effect::Done, Some(second)),
            (11, second, &deposit, refused, Some(first)),
            (11, second, &prices, refused, None),
            (12, third, &deposit, refused, None),
            (12, third, &deposit, Effect::Done, Some(third)),
        ] {
            assert_eq!(signers.of(Height(height), in_force, action, effect), expected, "{height} {effect:?}");
        }
    }
}
