use tidewater_types::block::Record;
use tidewater_types::later::Delimited;
use tidewater_types::*;

use crate::script::Script;

/// The tag of `Record::Mark`. This file must also build on release 0.4.0, which has no name for it.
const MARK: u8 = 18;

#[test]
fn a_liquidations_fill_follows_its_mark() {
    let mut script =
        Script::after("open ann 110; open bob 100000; seal; bob sell 10 at 100; ann buy 10 at 100; seal");
    script.play("mark 96; seal; bob buy 10 at 92; seal");
    let (venue, mark, mut records) = (&mut script.venue, (MarketId(0), Price(9_300)), Vec::new());
    for _ in 0..3 {
        venue.wait(2_000);
        venue.send(SenderId::ORACLE, Action::Prices(vec![mark]));
        records.extend(venue.seal());
    }
    let at = records.iter().position(|it| matches!(it, Record::Fill(it) if it.price == Price(9_200)));
    assert_eq!(codec::encode(&records[at.unwrap() - 1]), codec::encode(&(MARK, Delimited(mark))));
}
