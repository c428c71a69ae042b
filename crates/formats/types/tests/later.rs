//! Replies with variants from the future.

use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Block, OrderRef, Record, Removal};
use tidewater_types::client::{Reply, Update, Verdict};
use tidewater_types::codec::encode;
use tidewater_types::detail::Detail;
use tidewater_types::later::{self, Delimited, Skipped};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::*;

/// A later variant. Its fields look like tags, lengths and `Unknown`.
const NEW: (u8, Delimited<[u8; 7]>) = (200, Delimited([0, 255, 1, 0, 0, 0, 200]));
const NEW_WORD: u8 = 200;
const ID: u32 = 7;
const HEIGHT: Height = Height(9);
const NAME: OrderRef = OrderRef { sender: SenderId(2), key: Key([3; 16]) };
const ACCOUNT: AccountId = AccountId(4);

fn read(frame: impl borsh::BorshSerialize) -> Option<Reply> {
    let frame = encode(&frame);
    assert!(borsh::from_slice::<Reply>(&frame).is_err(), "a node must refuse it");
    later::reply(&frame).unwrap()
}

#[test]
fn a_copy_always_gets_a_true_verdict() {
    let (head, copy) = ((3u8, ID, HEIGHT), |verdict| Some(Reply::Copy { id: ID, arrived: HEIGHT, verdict }));
    let ran =
        |effect| copy(Verdict::Outcome { outcome: Outcome { height: HEIGHT, effect }, duplicate: true });
    assert_eq!(read((head, 1u8, HEIGHT, NEW, true)), ran(Effect::Unknown(Skipped)));
    assert_eq!(read((head, 1u8, HEIGHT, 7u8, NEW_WORD, true)), ran(Effect::Rejected(Rejection::Unknown)));
    assert_eq!(read((head, 2u8, NEW)), copy(Verdict::Refused(Refusal::Unknown(Skipped))));
    assert_eq!(read((head, NEW)), copy(Verdict::InDoubt));
}

#[test]
fn a_query_always_gets_an_answer() {
    let (head, answer) = ((4u8, ID), |answer| Some(Reply::Answer { id: ID, answer }));
    let unknown = answer(Answer::Error(QueryError::Unknown));
    assert_eq!(
        [read((head, NEW)), read((head, 11u8, NEW_WORD)), read((head, 0u8, NEW))],
        [(); 3].map(|()| unknown.clone())
    );
    let (skipped, cost) = (Detail::Unknown(Skipped), Detail::Cost(5));
    assert_eq!(
        read((head, 19u8, 3u32, NEW, cost, NEW)),
        answer(Answer::Details(vec![skipped, cost, skipped]))
    );
}

#[test]
fn a_later_reply_or_update_is_skipped_and_a_damaged_one_is_not() {
    assert_eq!([read(NEW_WORD), read(NEW), read((5u8, ID, HEIGHT, NEW))], [None, None, None]);
    let ended = Reply::FeedEnded { id: ID, next: HEIGHT, reason: QueryError::Unknown };
    assert_eq!(read((6u8, ID, HEIGHT, NEW_WORD)), Some(ended));
    let update = Update::Trades([(Side::Buy, Price(1), Size(1))].into());
    let frame = encode(&Reply::Feed { id: ID, height: HEIGHT, update });
    assert!(later::reply(&frame[..frame.len() - 1]).is_err());
    assert!(later::reply(&[]).is_err());
}

#[test]
fn a_block_and_an_accounts_feed_keep_all_that_is_known() {
    let (market, size, money) = (MarketId(1), Size(2), Money(3));
    let (action, account) = (Action::AddAccount, Some(ACCOUNT));
    let entry = Entry { sender: NAME.sender, key: NAME.key, action };
    let insurance = Record::Insurance { account: ACCOUNT, amount: money };
    let sent = [
        encode(&NEW),
        encode(&(4u8, NAME, ACCOUNT, market, size, NEW)),
        encode(&(0u8, NAME, NEW, account, NEW)),
        // The operator's command, three enums deep.
        encode(&(0u8, NAME, [10u8, 11], NEW, account, 7u8, NEW_WORD)),
        encode(&(0u8, &entry, account, NEW)),
        encode(&(8u8, ACCOUNT, money, money, NEW)),
        encode(&(14u8, NAME, NEW)),
        encode(&insurance),
        encode(&NEW),
    ];
    let known = vec![
        Record::Removed { order: NAME, account: ACCOUNT, market, size, cause: Removal::Unknown(Skipped) },
        Record::Ran { entry, account, effect: Effect::Unknown(Skipped) },
        Record::Balance(BalanceChange {
            account: ACCOUNT,
            amount: money,
            balance: money,
            cause: Cause::Unknown(Skipped),
        }),
        Record::Detail { message: NAME, detail: Detail::Unknown(Skipped) },
        insurance,
    ];
    let block = Block { header: Default::default(), body: sent.concat().into() };
    assert_eq!(block.known_records().collect::<Result<Vec<_>, _>>().unwrap(), known);
    assert!(block.records().next().unwrap().is_err());
    let frame = [encode(&(5u8, ID, HEIGHT, 5u8, sent.len() as u32)), sent.concat()].concat();
    let feed = Reply::Feed { id: ID, height: HEIGHT, update: Update::Account(known) };
    assert_eq!(later::reply(&frame).unwrap(), Some(feed));
}

#[test]
fn a_delimited_value_is_its_length_and_its_bytes() {
    assert_eq!(encode(&Delimited(0x0102u16)), [2, 0, 0, 0, 2, 1]);
    assert_eq!(borsh::from_slice::<Delimited<u16>>(&[2, 0, 0, 0, 2, 1]).unwrap(), Delimited(0x0102));
    assert!(borsh::from_slice::<Delimited<u16>>(&[3, 0, 0, 0, 2, 1, 0]).is_err());
}

proptest::proptest! {
    #[test]
    fn no_bytes_make_it_panic_or_loop(frame in proptest::collection::vec(proptest::prop_oneof![0..12u8, 0..=255u8], 0..80)) {
        _ = later::reply(&frame);
        _ = Block { header: Default::default(), body: frame.into() }.known_records().count();
    }
}
