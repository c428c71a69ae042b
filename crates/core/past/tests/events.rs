//! What a block's records mean to an account.

use tidewater_past::{Event, events};
use tidewater_types::block::{Block, BlockHeader, OrderRef, Record, Removal};
use tidewater_types::*;

#[test]
fn a_cancel_ends_only_the_order_that_it_removed() {
    let (account, market, size, key) = (AccountId(0), MarketId(0), Size(5), Key::new(1, 1));
    let [owners, agents] = [2, 3].map(|sender| OrderRef { sender: SenderId(sender), key });
    let cancel = |number| Record::Ran {
        entry: Entry {
            sender: owners.sender,
            key: Key::new(2, number),
            action: Action::Cancel { order: key },
        },
        account: Some(account),
        effect: Effect::Cancelled { market: Some(market), size },
    };
    let removed = Record::Removed { order: agents, account, market, size, cause: Removal::Cancelled };
    let mut body = Vec::new();
    [removed, cancel(1), cancel(2)].iter().for_each(|record| codec::append(&mut body, record));
    let mut ended = Vec::new();
    events(&Block { header: BlockHeader::default(), body: body.into() }, |_, row| {
        if let Event::Ended(name, ..) = row.item {
            ended.push(name);
        }
    })
    .unwrap();
    assert_eq!(ended, [agents, owners]);
}
