use tidewater_types::attempt::Attempt;
use tidewater_types::batch::Routed;
use tidewater_types::block::Record;
use tidewater_types::login::{Generation, LinkTerms, Signatory};
use tidewater_types::quick::{Cursor, MOST_BYTES};
use tidewater_types::*;
use xxhash_rust::xxh3::xxh3_64;

fn encodings() -> [Vec<u8>; 4] {
    let order = Order {
        account: AccountId(1),
        market: MarketId(2),
        side: Side::Sell,
        time_in_force: TimeInForce::PostOnly,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(3),
        size: Size(4),
    };
    let old = Key::new(5, 6);
    [
        Action::Place(order),
        Action::Cancel { order: old },
        Action::Replace { old, order },
        Action::Prices(vec![(MarketId(1), Price(2)); 3]),
    ]
    .map(|action| {
        let entry = Entry { sender: SenderId(7), key: Key::new(8, 9), action };
        codec::encode(&Routed::new(GatewayId(10), Default::default(), entry))
    })
}

/// As the engine does.
fn read_all(mut body: &[u8]) -> Vec<Routed> {
    let mut plain = batch::Plain::default();
    let next = || match plain.read(&mut body) {
        true => Some(plain.decode(plain.kind)),
        false => (!body.is_empty()).then(|| borsh::BorshDeserialize::deserialize(&mut body).unwrap()),
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn a_signatory_takes_room_only_where_there_is_one() {
    for plain in encodings() {
        let routed: Routed = borsh::from_slice(&plain).unwrap();
        assert_eq!(plain, codec::encode(&(routed.gateway, routed.stamp, &routed.entry)));
        for link in [LinkTerms::default(), LinkTerms { agent: Some([7; 20]), expires: Some(9) }] {
            let signatory = Signatory { generation: Generation(3), link }.unless_default();
            let signed = Routed { signatory, ..routed.clone() };
            let one = codec::encode(&signed);
            let body = [&one[..], &plain].concat();
            let decoded = read_all(&body);
            assert_eq!(decoded, [signed, routed.clone()]);
            assert_eq!(Routed::split_off(&mut &body[..]), Some((routed.entry.key, &one[..])));
        }
    }
}

#[test]
fn an_attempt_takes_six_bytes_and_is_no_part_of_the_content() {
    let signatory = Signatory { generation: Generation(3), link: LinkTerms::default() }.unless_default();
    for (plain, flags) in encodings().iter().flat_map(|plain| (0..16).map(move |flags| (plain, flags))) {
        let signatory = signatory.clone().filter(|_| flags & 4 > 0);
        let old = Routed { signatory, ..borsh::from_slice(plain).unwrap() };
        let [is_repeat, is_heavy, is_trial] = [1, 2, 8].map(|flag| flags & flag > 0);
        let attempt = Some(Attempt { serial: u32::MAX - 1, waited_ms: 5_000, is_trial, is_repeat, is_heavy });
        let routed = [Routed { attempt, ..old.clone() }, old];
        let [new, old] = routed.each_ref().map(codec::encode);
        assert_eq!(new.len(), old.len() + 6);
        assert_eq!(Routed::content(&new), (SenderId(7), &old[24..]));
        assert_eq!([Routed::is_trial(&new), Routed::is_trial(&old)], [is_trial, false]);
        assert_eq!(Routed::content(&old), Routed::content(&new));
        let body = [&new[..], &old].concat();
        let decoded = read_all(&body);
        assert_eq!(decoded, routed);
        assert_eq!(Vec::from_iter(codec::sequence::<Routed>(&body).flatten()), routed);
        assert_eq!(Routed::split_off(&mut &body[..]), Some((Key::new(8, 9), &new[..])));
    }
}

#[test]
fn a_wait_is_rounded_down_and_capped() {
    let stored_ms = |waited_ms| Attempt::from_bytes(Attempt { waited_ms, ..Attempt::default() }.to_bytes());
    let expected = [0, 5, 5_115].map(|waited_ms| Attempt { waited_ms, ..Attempt::default() });
    assert_eq!([4, 9, u16::MAX].map(stored_ms), expected);
}

#[test]
fn splitting_a_body_agrees_with_decoding_it() {
    for one in encodings() {
        let two = one.repeat(2);
        let mut rest = &two[..two.len() - 1];
        assert_eq!(Routed::split_off(&mut rest), Some((Key::new(8, 9), &one[..])));
        assert_eq!(Routed::split_off(&mut rest), None);
    }
}

#[test]
fn the_quick_encoder_agrees_with_the_derived_one() {
    let (market, size) = (MarketId(11), Size(12));
    let effects = [
        (Effect::Placed { market, filled: size, resting: Size(13) }, true),
        (Effect::Cancelled { market: Some(market), size }, true),
        (Effect::Cancelled { market: None, size }, true),
        (Effect::Rejected(Rejection::CancelledFirst), true),
        (Effect::Rejected(Rejection::Superseded), true),
        (Effect::Done, false),
    ];
    for Routed { entry, .. } in codec::sequence(&encodings().concat()).map(Result::unwrap) {
        assert_eq!(entry.action.fingerprint().0, xxh3_64(&codec::encode(&entry.action)) as u32);
        for (effect, is_common) in effects {
            for account in [None, Some(AccountId(14))] {
                let mut bytes = [0; MOST_BYTES];
                let written =
                    Cursor::new(&mut bytes).ran(&entry, account, effect).map(|end| bytes[..end].to_vec());
                let is_quick = is_common && entry.action.class().is_some();
                let record = Record::Ran { entry: entry.clone(), account, effect };
                assert_eq!(written, is_quick.then(|| codec::encode(&record)));
            }
        }
    }
}

#[test]
fn quick_removals_agree_with_derived_ones() {
    let order = block::OrderRef { sender: SenderId(7), key: Key::new(8, 9) };
    let (account, market, size) = (AccountId(14), MarketId(11), Size(12));
    for cause in
        [block::Removal::Replaced { by: Key::new(5, 6) }, block::Removal::CancelAll, block::Removal::Revoked]
    {
        let mut bytes = [0; MOST_BYTES];
        let end = Cursor::new(&mut bytes).removed(order, account, market, size, cause).unwrap();
        assert_eq!(bytes[..end], codec::encode(&Record::Removed { order, account, market, size, cause }));
    }
}

#[test]
fn quick_fills_and_their_changes_of_balance_agree_with_derived_ones() {
    let order = Some(block::OrderRef { sender: SenderId(7), key: Key::new(8, 9) });
    let [maker, taker] =
        [1, 2].map(|n| block::Party { account: AccountId(n), order, fee: Money(-3 * i128::from(n)) });
    let (market, price, size) = (MarketId(11), Price(13), Size(12));
    let fill = block::Fill { market, price, size, taker_side: Side::Sell, maker, taker };
    let mut bytes = [0; MOST_BYTES];
    let end = Cursor::new(&mut bytes).fill(&fill).unwrap();
    assert_eq!(bytes[..end], codec::encode(&Record::Fill(fill)));

    let cause = balance::Cause::Fill { market, kind: balance::FillKind::Deleveraging, profit: Money(-4) };
    let change =
        balance::BalanceChange { account: AccountId(14), amount: Money(-5), balance: Money(6), cause };
    let end = Cursor::new(&mut bytes).balance(&change).unwrap();
    assert_eq!(bytes[..end], codec::encode(&Record::Balance(change)));
}

#[test]
fn the_quick_decoder_agrees_with_the_derived_one_whatever_the_damage() {
    let sound = encodings().concat();
    let cut = (0..=sound.len()).map(|length| sound[..length].to_vec());
    let changed = (0..sound.len()).flat_map(|at| (0..=12).chain([255]).map(move |byte| (at, byte)));
    for body in cut.chain(changed.map(|(at, byte)| [&sound[..at], &[byte], &sound[at + 1..]].concat())) {
        let entries = Vec::from_iter(codec::sequence::<Routed>(&body).flatten());
        let (mut rest, mut plain) = (&body[..], batch::Plain::default());
        for routed in &entries {
            let (action, after) = (&routed.entry.action, &rest[codec::encode(routed).len()..]);
            let is_plain =
                matches!(action, Action::Place(_) | Action::Cancel { .. } | Action::Replace { .. });
            let read = plain
                .read(&mut rest)
                .then(|| (plain.decode(plain.kind), plain.fingerprint(plain.kind), rest));
            let is_plain = is_plain && routed.signatory.is_none();
            assert_eq!(read, is_plain.then(|| (routed.clone(), action.fingerprint(), after)));
            rest = after;
        }
        assert!(!plain.read(&mut rest));
    }
}
