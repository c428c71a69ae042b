//! What is written comes back, in little room, and damage is never read as data.

use std::ops::Range;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use tidewater_archive::{Archive, Catalog, Filed, Kind, NewPiece, Piece, Ranges, ReadError, check};
use tidewater_store::FakeDisk;
use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::batch::Routed;
use tidewater_types::block::{Block, BlockHeader, Fill, OrderRef, Party, Record, Removal};
use tidewater_types::dag::Anchor;
use tidewater_types::disk::Files;
use tidewater_types::peer::{Notice, Replay, Step};
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

const NOW_MS: UnixMillis = 1_800_000_000_000;

/// An order or a cancel from one of 60,000 senders, whose keys have 80 random bits.
fn entry(random: &mut Random) -> Entry {
    let sender = random.random_range(0..60_000);
    let action = if random.random_bool(0.5) {
        Action::Cancel { order: Key::new(NOW_MS - random.random_range(0..2_000), random.random()) }
    } else {
        Action::Place(Order {
            account: AccountId(sender),
            market: MarketId(random.random_range(0..150)),
            side: if random.random() { Side::Buy } else { Side::Sell },
            time_in_force: TimeInForce::PostOnly,
            reduce_only: false,
            self_trade: Default::default(),
            price: Price(random.random_range(99_900..100_100)),
            size: Size(random.random_range(1..100)),
        })
    };
    Entry {
        sender: SenderId(sender),
        key: Key::new(NOW_MS + random.random_range(0..30), random.random()),
        action,
    }
}

fn block(height: u64, messages: usize) -> (Block, Arc<Replay>) {
    let random = &mut Random::seed_from_u64(height);
    let entries: Vec<Entry> = (0..messages).map(|_| entry(random)).collect();
    let (mut steps, mut body) = (vec![Step::Advance(NOW_MS)], Vec::new());
    for (number, entries) in (0..).zip(entries.chunks(20)) {
        let mut batch = Vec::new();
        for entry in entries.iter().cloned() {
            let account = Some(AccountId(entry.sender.0));
            codec::append(&mut body, &Record::Ran { entry: entry.clone(), account, effect: Effect::Done });
            codec::append(&mut batch, &Routed::new(GatewayId(number % 7), Stamp(number / 7), entry));
        }
        steps.push(Step::Apply(batch.into()));
    }
    let header = BlockHeader { height: Height(height), body: Digest::of(&body), ..BlockHeader::default() };
    let replay = Replay { steps, anchor: Arc::new(Anchor::genesis(2)), header, dag: vec![7; 90].into() };
    (Block { header, body: body.into() }, Arc::new(replay))
}

fn notice(random: &mut Random) -> Notice {
    let Entry { sender, key, action } = entry(random);
    let outcome = Outcome { height: Height(9), effect: Effect::Done };
    Notice { sender, key, fate: Fate::Ran { content: action.fingerprint(), outcome } }
}

fn notices(blocks: &[(Block, Arc<Replay>)]) -> Vec<Notice> {
    let of_block = |block: &Block| -> Vec<Notice> {
        let ran = |record| {
            let Ok(Record::Ran { entry: Entry { sender, key, action }, effect, .. }) = record else {
                return None;
            };
            let outcome = Outcome { height: block.header.height, effect };
            Some(Notice { sender, key, fate: Fate::Ran { content: action.fingerprint(), outcome } })
        };
        block.records().filter_map(ran).collect()
    };
    blocks.iter().flat_map(|(block, _)| of_block(block)).collect()
}

fn fates(keys: Vec<Notice>, kept_blocks: Range<u64>) -> NewPiece {
    let count = keys.len();
    NewPiece::fates(NOW_MS..NOW_MS + 30, || vec![Box::new(keys)], count, [kept_blocks].into_iter().collect())
}

fn archive(pieces: impl IntoIterator<Item = NewPiece>) -> Archive {
    let folder = FakeDisk::default();
    let mut disk = folder.handle();
    for piece in pieces {
        disk.put(&piece.piece.name(), Box::new(|output| piece.write(output).map(drop)));
    }
    folder.settle();
    Archive::open(disk.files()).unwrap()
}

fn both(blocks: &[(Block, Arc<Replay>)]) -> [NewPiece; 2] {
    [
        NewPiece::input(blocks.iter().map(|(_, replay)| replay.clone()).collect()),
        NewPiece::records(
            blocks.iter().map(|(block, replay)| (block.clone(), Some(replay.clone()))).collect(),
        ),
    ]
}

#[test]
fn blocks_of_any_size_and_any_bytes_come_back() {
    let mut blocks: Vec<_> =
        (5..).zip([0, 1, 47, 100, 3_000, 150_000]).map(|(h, size)| block(h, size)).collect();
    let malformed = [vec![], vec![0xff; 3], vec![0xff; 700]].map(|body| Step::Apply(body.into()));
    Arc::make_mut(&mut blocks[3].1).steps.extend(malformed);
    let archive = archive(both(&blocks));
    for (block, replay) in &blocks {
        let height = block.header.height;
        assert!(archive.replay(height).unwrap() == **replay && archive.block(height).unwrap() == *block);
        assert_eq!(archive.header(height).unwrap(), block.header);
    }
    assert!(matches!(archive.block(Height(4)), Err(ReadError::Missing(Kind::Records, 4))));
    assert!(matches!(archive.replay(Height(11)), Err(ReadError::Missing(Kind::Input, 11))));
}

#[test]
fn records_that_came_without_input_need_none() {
    let (block, _) = block(3, 500);
    assert_eq!(archive([NewPiece::records_alone(vec![block.clone()])]).block(Height(3)).unwrap(), block);
}

#[test]
fn a_message_with_random_keys_takes_25_bytes_or_less() {
    const MESSAGES: usize = 2_400;
    let blocks = [block(1, MESSAGES)];
    let archive = archive(both(&blocks).into_iter().chain([fates(notices(&blocks), 1..2)]));
    let each = |kind| archive.catalog.bytes(kind) as f64 / MESSAGES as f64;
    Kind::ALL.into_iter().for_each(|kind| println!("{}: {:.1} bytes a message", kind.name(), each(kind)));
    assert!(each(Kind::Input) <= 25.0 && each(Kind::Records) <= 12.0 && each(Kind::Fates) <= 3.0);
}

#[test]
fn a_key_is_found_or_never_ran_only_within_a_pieces_times() {
    let random = &mut Random::seed_from_u64(1);
    let keys: Vec<Notice> = (0..10_000).map(|_| notice(random)).collect();
    let archive = archive([NewPiece::fates_alone(NOW_MS..NOW_MS + 30, keys.clone())]);
    for Notice { sender, key, fate } in keys.into_iter().step_by(97) {
        assert_eq!(archive.fate(sender, key).unwrap(), fate);
        assert_eq!(archive.fate(SenderId(sender.0 + 1), key).unwrap(), Fate::NeverRan);
    }
    assert!(matches!(archive.fate(SenderId(1), Key::new(NOW_MS + 30, 0)), Err(ReadError::Missing(..))));
}

#[test]
fn a_key_is_found_in_its_block_or_is_kept_whole_if_that_block_was_not() {
    let blocks = [2, 900, 901, 3, 5_000].map(|height| block(height, 600));
    let kept = blocks[1..].iter().flat_map(|block| both(std::slice::from_ref(block)));
    let archive = archive(kept.chain([fates(notices(&blocks), 3..5_001)]));
    let mut pointers = [0, 0];
    for Notice { sender, key, fate } in notices(&blocks) {
        let stranger = SenderId(sender.0 + 60_000);
        assert_eq!(archive.fate(sender, key).unwrap(), fate);
        assert_eq!(archive.fate(stranger, key).unwrap(), Fate::NeverRan);
        for (count, sender) in pointers.iter_mut().zip([sender, stranger]) {
            *count += usize::from(matches!(archive.filed(key.created(), sender, key), Ok(Filed::In(_))));
        }
    }
    // Some keys shared their bits with others that ran, and some with strangers.
    assert!((2_300..2_400).contains(&pointers[0]) && pointers[1] > 0, "{pointers:?}");
}

/// A replace that fills once, as the engine records it.
fn trade(random: &mut Random) -> (Entry, [Record; 6]) {
    let Some((sender, key, order)) = std::iter::repeat_with(|| entry(random))
        .find_map(|Entry { sender, key, action }| Some((sender, key, *action.order()?)))
    else {
        unreachable!()
    };
    let (Order { account, market, side, price, size, .. }, old) = (order, Key::new(NOW_MS, random.random()));
    let entry = Entry { sender, key, action: Action::Replace { old, order } };
    let maker = Party {
        account: AccountId(7),
        order: Some(OrderRef { sender: SenderId(7), key: Key::new(1, 1) }),
        fee: Money(0),
    };
    let taker =
        Party { account, order: Some(OrderRef { sender, key }), fee: Money(random.random_range(0..256)) };
    let line = |Party { account, fee, .. }| {
        let cause = Cause::Fill { market, kind: FillKind::Trade, profit: Money(5) };
        Record::Balance(BalanceChange { account, amount: Money(5 - fee.0), balance: Money(9), cause })
    };
    let (size, cause, effect) =
        (Size(1), Removal::Replaced { by: key }, Effect::Placed { market, filled: Size(0), resting: size });
    let records = [
        Record::Removed { order: OrderRef { sender, key: old }, account, market, size, cause },
        Record::Fill(Fill { market, price, size, taker_side: side, maker, taker }),
        line(maker),
        line(taker),
        Record::Ran { entry: entry.clone(), account: Some(account), effect },
        Record::Level { market: MarketId(0), side: Side::Buy, price: Price(1), size: 0 },
    ];
    (entry, records)
}

#[test]
fn what_records_repeat_of_their_message_takes_no_room_and_comes_back_however_they_are_mangled() {
    const MESSAGES: usize = 1_000;
    let random = &mut Random::seed_from_u64(4);
    let (mut batch, mut body) = (Vec::new(), Vec::new());
    for (entry, records) in std::iter::repeat_with(|| trade(random)).take(MESSAGES) {
        codec::append(&mut batch, &Routed::new(GatewayId(0), Stamp(0), entry));
        records.iter().for_each(|record| codec::append(&mut body, record));
    }
    let replay = Arc::new(Replay { steps: vec![Step::Apply(batch.into())], ..Replay::clone(&block(1, 0).1) });
    for round in 0..200 {
        let header = BlockHeader { body: Digest::of(&body), ..replay.header };
        let block = Block { header, body: body.clone().into() };
        let archive = archive(both(&[(block.clone(), replay.clone())]));
        assert!(archive.block(Height(1)).unwrap() == block, "round {round}");
        // The price, the side and the fee are left.
        assert!(round > 0 || archive.catalog.bytes(Kind::Records) < 4 * MESSAGES as u64);
        body.truncate(body.len() * 49 / 50);
        let place = random.random_range(body.len() / 2..body.len());
        body[place] = random.random_range(0..9);
    }
}

#[test]
fn every_changed_byte_short_file_and_wrong_name_is_noticed() {
    let archive = archive(both(&[block(1, 3), block(2, 0)]));
    let piece = Piece::new(Kind::Input, 1..3);
    let file = Files::read(&*archive.files, &piece.name(), 0, usize::MAX).unwrap();
    check(piece, &file).unwrap();
    check(Piece::new(Kind::Input, 2..4), &file).unwrap_err();
    for place in 0..file.len() {
        let mut changed = file.clone();
        changed[place] ^= 1;
        assert!(check(piece, &changed).is_err() && check(piece, &file[..place]).is_err(), "byte {place}");
    }
}

#[test]
fn a_catalog_holds_the_union_of_its_pieces_however_they_overlap() {
    let random = &mut Random::seed_from_u64(2);
    let (mut catalog, mut on_disk) = (Catalog::default(), std::collections::BTreeSet::new());
    for _ in 0..3_000 {
        let start = random.random_range(0..80);
        let piece =
            Piece::new(Kind::ALL[random.random_range(0..3)], start..start + random.random_range(1..9));
        if random.random_bool(0.4) {
            on_disk.insert(piece);
            catalog.insert(piece, 1).iter().for_each(|spare| assert!(on_disk.remove(spare)));
            assert!(catalog.covers(piece));
        } else if let Some(held) = catalog.covering(piece.kind, start) {
            assert!(on_disk.remove(&held));
            catalog.remove(held);
        }
        let of_kind = || on_disk.iter().copied().filter(|other| other.kind == piece.kind);
        assert_eq!(*catalog.held(piece.kind), of_kind().map(Piece::range).collect::<Ranges>());
        assert_eq!(catalog.bytes(piece.kind), of_kind().count() as u64);
        let reaching = of_kind().filter(|other| other.start < piece.end && piece.start < other.end);
        assert!(catalog.reaching_into(piece).map(|(other, _)| other).eq(reaching));
    }
}

#[test]
fn records_point_at_entries_that_have_attempts_run_out_of_turn_or_never_run() {
    const MESSAGES: usize = 2_400;
    let (mut block, mut replay) = block(1, MESSAGES);
    for step in &mut Arc::make_mut(&mut replay).steps {
        let Step::Apply(batch) = step else { continue };
        let entries = codec::sequence::<Routed>(batch).map(Result::unwrap);
        *batch = entries
            .flat_map(|it| codec::encode(&Routed { attempt: Some(Default::default()), ..it }))
            .collect();
    }
    let records: Vec<_> = block.records().map(Result::unwrap).collect();
    let of_each_five = |places: Range<usize>| records.chunks(5).flat_map(move |five| &five[places.clone()]);
    block.body = of_each_five(0..3).chain(of_each_five(4..5).rev()).flat_map(codec::encode).collect();
    block.header.body = Digest::of(&block.body);
    let archive = archive(both(&[(block.clone(), replay)]));
    assert_eq!(archive.block(Height(1)).unwrap(), block);
    assert!(archive.catalog.bytes(Kind::Records) < 4 * MESSAGES as u64);
}
