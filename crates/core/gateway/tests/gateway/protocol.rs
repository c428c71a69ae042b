//! Holds `docs/protocol.md` to the code: values built from nothing but the page's layouts must decode to
//! what the page says they are, and its example must be the real bytes. The same goes for release 0.5.0's layouts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::Signer;
use tidewater_types::action::SelfTrade;
use tidewater_types::client::*;
use tidewater_types::query::Query;
use tidewater_types::venue::Identity;
use tidewater_types::*;

use crate::rig::{ALICE, CERTIFICATE, public, secret};

const PAGE: &str = include_str!("../../../../../docs/protocol.md");
const RELEASED: &str = include_str!("released-protocol.txt");

#[derive(PartialEq)]
enum Layout {
    Fields(String),
    Variants(Vec<(String, String)>),
}

fn layouts() -> BTreeMap<String, Layout> {
    let blocks = PAGE.split("```layout\n").skip(1).map(|block| block.split("```").next().unwrap());
    parse(&blocks.collect::<String>())
}

fn parse(text: &str) -> BTreeMap<String, Layout> {
    let words = |line: &str| line.split('#').next().unwrap().split_whitespace().collect::<Vec<_>>().join(" ");
    let text = text.lines().map(words).collect::<Vec<_>>().join("\n").replace(",\n", ", ");
    let (mut layouts, mut current) = (BTreeMap::new(), "");
    for (first, rest) in text.lines().filter_map(|line| line.split_once(' ')) {
        let (name, fields) = rest.split_once(' ').unwrap_or((rest, ""));
        let fields = fields.trim_start_matches([' ', '=']).to_owned();
        match (first, layouts.get_mut(current)) {
            ("type" | "struct", _) => _ = layouts.insert(name.to_owned(), Layout::Fields(fields)),
            ("enum", _) => {
                layouts.insert(name.to_owned(), Layout::Variants(Vec::new()));
                current = name;
            }
            (number, Some(Layout::Variants(variants))) if number == variants.len().to_string() => {
                variants.push((name.to_owned(), fields));
            }
            _ => panic!("cannot read the line {first} {rest}"),
        }
    }
    layouts
}

/// Builds one value, choosing among variants by `seed`.
struct Builder<'a> {
    layouts: &'a BTreeMap<String, Layout>,
    seed: u64,
    /// The enum to give a variant beyond its last.
    overrun: &'a str,
    overran: bool,
    bytes: Vec<u8>,
    /// The names and numbers that the value's `Debug` text must show, in order.
    words: Vec<String>,
    variants: BTreeSet<(String, String)>,
}

impl<'a> Builder<'a> {
    fn build(layouts: &'a BTreeMap<String, Layout>, root: &str, seed: u64, overrun: &'a str) -> Self {
        let (bytes, words, variants) = Default::default();
        let mut builder = Self { layouts, seed, overrun, overran: false, bytes, words, variants };
        builder.value(root);
        builder
    }

    fn draw(&mut self, below: usize) -> usize {
        self.seed = u64::from_le_bytes(*Digest::of(&self.seed.to_le_bytes()).0.first_chunk().unwrap());
        self.seed as usize % below
    }

    fn fields(&mut self, fields: &str) {
        let mut depth = 0;
        let ends_field = |c| {
            depth += i32::from(matches!(c, '(' | '<')) - i32::from(matches!(c, ')' | '>'));
            c == ',' && depth == 0
        };
        for field in fields.split(ends_field).map(str::trim).filter(|field| !field.is_empty()) {
            let (name, kind) =
                field.split_once(": ").map_or((None, field), |(name, kind)| (Some(name), kind));
            self.words.extend(name.map(str::to_owned));
            self.value(kind);
        }
    }

    fn value(&mut self, kind: &str) {
        let inside = |prefix| kind.strip_prefix(prefix).map(|rest| &rest[..rest.len() - 1]);
        let width = |prefix| kind.strip_prefix(prefix).and_then(|digits| digits.parse::<usize>().ok());
        if let Some(fields) = inside("(") {
            self.fields(fields);
        } else if let Some(item) = inside("list<") {
            self.bytes.extend(2u32.to_le_bytes());
            (0..2).for_each(|_| self.value(item));
        } else if let Some(item) = inside("delimited<") {
            let start = self.bytes.len();
            self.value(item);
            let length = (self.bytes.len() - start) as u32;
            self.bytes.splice(start..start, length.to_le_bytes());
        } else if let Some(item) = inside("option<") {
            self.bytes.push(1);
            self.value(item);
        } else if let Some(bits) = width("u").or(width("i")) {
            // With its top bit set, a number shows its sign as well as its width.
            let number = u128::MAX << (bits - 1) | self.draw(100) as u128;
            self.bytes.extend(&number.to_le_bytes()[..bits / 8]);
            let unsigned = number << (128 - bits) >> (128 - bits);
            self.words.push(if kind.starts_with('u') {
                unsigned.to_string()
            } else {
                (number as i128).to_string()
            });
        } else if let Some(length) = width("bytes") {
            self.bytes.extend(vec![0xee; length]);
        } else if matches!(kind, "bytes" | "string") {
            self.bytes.extend(b"\x02\0\0\0hi");
        } else if kind == "bool" {
            self.bytes.push(1);
            self.words.push("true".to_owned());
        } else {
            self.named(kind);
        }
    }

    fn named(&mut self, kind: &str) {
        match self.layouts.get(kind).unwrap_or_else(|| panic!("the page does not define {kind}")) {
            Layout::Fields(fields) => self.fields(fields),
            Layout::Variants(variants) if kind == self.overrun => {
                self.bytes.push(variants.len() as u8);
                self.overran = true;
            }
            Layout::Variants(variants) => {
                // A variant that holds another enum gets three chances, or else the deepest would seldom be met.
                let draws = [(); 3].map(|()| self.draw(variants.len()));
                let is_deep =
                    |&it: &usize| matches!(self.layouts.get(&variants[it].1), Some(Layout::Variants(_)));
                let number = draws.into_iter().find(is_deep).unwrap_or(draws[0]);
                let (name, fields) = &variants[number];
                self.bytes.push(number as u8);
                self.words.push(name.clone());
                self.variants.insert((kind.to_owned(), name.clone()));
                self.fields(fields);
            }
        }
    }
}

fn describe(root: &str, bytes: &[u8]) -> std::io::Result<String> {
    fn decode<T: BorshDeserialize + Debug>(bytes: &[u8]) -> std::io::Result<String> {
        borsh::from_slice::<T>(bytes).map(|value| format!("{value:?}"))
    }
    if root == "Request" { decode::<Request>(bytes) } else { decode::<Reply>(bytes) }
}

fn samples() -> impl Iterator<Item = (&'static str, u64)> {
    (0..100_000).flat_map(|seed| [("Request", seed), ("Reply", seed)])
}

#[test]
fn every_layout_on_the_page_is_the_real_one() {
    let (layouts, mut seen) = (layouts(), BTreeSet::new());
    for (root, seed) in samples() {
        let value = Builder::build(&layouts, root, seed, "");
        let text = describe(root, &value.bytes).unwrap_or_else(|error| panic!("{:?}: {error}", value.words));
        let mut shown = text.split(|c: char| !(c.is_alphanumeric() || matches!(c, '_' | '-')));
        assert!(
            value.words.iter().all(|word| shown.any(|other| other == word)),
            "{:?} is {text}",
            value.words
        );
        seen.extend(value.variants);
    }
    for (kind, layout) in &layouts {
        let Layout::Variants(variants) = layout else { continue };
        for (name, _) in variants {
            assert!(seen.contains(&(kind.clone(), name.clone())), "no sample had {kind}::{name}");
        }
    }
}

#[test]
fn the_page_leaves_out_no_variant() {
    let layouts = layouts();
    for (kind, layout) in &layouts {
        let Layout::Variants(variants) = layout else { continue };
        let mut values = samples().map(|(root, seed)| (root, Builder::build(&layouts, root, seed, kind)));
        let (root, value) = values.find(|(_, value)| value.overran).expect("every enum is used");
        let error = describe(root, &value.bytes).map_err(|error| error.to_string());
        assert_eq!(
            error,
            Err(format!("Unexpected variant tag: {}", variants.len())),
            "{kind} has more variants"
        );
    }
}

/// With the two tests above, this pins every byte that the release's clients send and read.
#[test]
fn the_protocol_has_grown_only_as_clients_can_follow() {
    // Nothing follows a variant of these in its frame, or they are only sent by clients.
    let free = "Request Query AdminQuery PastQuery MarketQuery Which Lines Topic \
                Reply Verdict Update Answer AdminAnswer PastAnswer MarketAnswer Fate";
    let delimited = "Effect Refusal Detail Record Removal Cause OrderStatus Action Operation Admin Control";
    let today = layouts();
    for (kind, released) in parse(RELEASED) {
        let (Layout::Variants(released), Layout::Variants(variants)) = (&released, &today[&kind]) else {
            assert!(today[&kind] == released, "{kind} has changed");
            continue;
        };
        let added = variants.strip_prefix(&released[..]).unwrap_or_else(|| panic!("{kind} has changed"));
        let is_among = |kinds: &str| kinds.split(' ').any(|it| it == kind);
        for (name, fields) in added {
            let may_be_skipped = is_among(free)
                || is_among(delimited) && fields.starts_with("delimited<") && fields.ends_with('>')
                || is_among("Rejection QueryError") && fields.is_empty();
            assert!(may_be_skipped, "{kind}::{name} breaks the rule under \"How the protocol grows\"");
        }
    }
}

const TIME: UnixMillis = 1_800_000_000_000;
const CHALLENGE: [u8; 32] = [0xcc; 32];

/// The example's three requests, and then one of every other kind.
pub fn requests() -> [Request; 7] {
    let signature = secret(ALICE).sign(&login_message(&CHALLENGE, CERTIFICATE)).to_bytes();
    let entry = |serial, action| Entry { sender: ALICE, key: Key::new(TIME, serial), action };
    let order = Order {
        account: AccountId(5),
        market: MarketId(1),
        side: Side::Buy,
        time_in_force: TimeInForce::PostOnly,
        reduce_only: false,
        self_trade: SelfTrade::CancelResting,
        price: Price(50_000),
        size: Size(3),
    };
    [
        Request::Login { version: PROTOCOL_VERSION, public_key: public(ALICE), signature },
        Request::Submit { id: 1, entry: entry(1, Action::Place(order)) },
        Request::Submit { id: 2, entry: entry(2, Action::Cancel { order: Key::new(TIME, 1) }) },
        Request::Query { id: 3, asker: ALICE, query: Query::Header { height: None } },
        Request::Subscribe { id: 4, asker: ALICE, topic: Topic::Trades(MarketId(1)), from: Some(Height(1)) },
        Request::Unsubscribe { id: 4 },
        Request::Ping { id: 5 },
    ]
}

fn show(label: &str, value: &impl BorshSerialize) -> String {
    let mut frame = Vec::new();
    append_frame(&mut frame, value);
    let rows: Vec<_> = frame.chunks(36).map(hex::encode).collect();
    format!("{label:<12}{}\n", rows.join("\n            "))
}

#[test]
fn the_example_on_the_page_is_the_real_bytes() {
    let [login, place, cancel, ..] = requests();
    let hello = Reply::Hello {
        version: 1,
        gateway: GatewayId(0),
        challenge: CHALLENGE,
        time: TIME,
        height: Height(100),
    };
    let identity = Identity { sender: ALICE, holder: HolderId(2) };
    let copy = |id, arrived, verdict| Reply::Copy { id, arrived: Height(arrived), verdict };
    let outcome = |height, effect| Verdict::Outcome {
        outcome: Outcome { height: Height(height), effect },
        duplicate: false,
    };
    let example = [
        show("< Hello", &hello),
        show("> Login", &login),
        show("< LoggedIn", &Reply::LoggedIn { public_key: public(ALICE), identity }),
        show("> Place", &place),
        show("< Ack", &copy(1, 100, Verdict::Ack)),
        show(
            "< Placed",
            &copy(
                1,
                100,
                outcome(103, Effect::Placed { market: MarketId(1), filled: Size(0), resting: Size(3) }),
            ),
        ),
        show("> Cancel", &cancel),
        show(
            "< Cancelled",
            &copy(2, 103, outcome(105, Effect::Cancelled { market: Some(MarketId(1)), size: Size(3) })),
        ),
    ];
    assert!(PAGE.contains(&example.concat()), "the example should be:\n{}", example.concat());
}

#[test]
fn a_query_reaches_no_node_until_all_know_it() {
    use tidewater_types::query::{Query, past::PastQuery};
    use tidewater_types::{client::Request, peer::ToGateway, seal::Rules};

    use crate::rig::*;
    let mut rig = Rig::new();
    let query = Query::Past(PastQuery::FullCertificate { sender: None, key: rig.cancel().key });
    for is_known in [false, true] {
        rig.send(CLIENT, Request::Query { id: 1, asker: ALICE, query: query.clone() });
        assert_eq!(rig.queried.iter().any(|it| it.1 == query), is_known);
        rig.hear(executor(0), ToGateway::Required(Rules::V6));
    }
}

#[test]
fn the_page_states_the_limits_that_the_gateway_has() {
    use tidewater_gateway::limits::*;

    let [login_s, idle_s, answer_s, slow_s] =
        [LOGIN_TIMEOUT_US, IDLE_TIMEOUT_US, ANSWER_TIMEOUT_US, SLOW_READER_US].map(|us| us as f64 / 1e6);
    let table = PAGE.split_once("## Limits").unwrap().1.replace(',', "");
    for limit in [
        format!("{MAX_CONNECTIONS} connections at a gateway or {MAX_CONNECTIONS_PER_HOLDER} for one holder"),
        format!("{MAX_LOGINS} logins under way"),
        format!("{login_s} s to log in"),
        format!("{idle_s} s without sending"),
        format!("{MAX_BAD_LOGINS} bad signatures"),
        format!("{MAX_SENDERS_PER_CONNECTION} senders on a connection"),
        format!("{MAX_GRANT_MARKETS} markets in a grant"),
        format!("{MAX_PENDING} or half that for a connection with {QUIET_PENDING} or more"),
        format!(
            "{MAX_RETRIES} retries; {MAX_COPIES_PER_KEY} of one key; {MAX_OVERDUE_PER_HOLDER} of a holder's"
        ),
        format!("{answer_s} s for a replica to answer"),
        format!("{QUERIES_PER_S} queries and new subscriptions a second"),
        format!(
            "{MAX_QUERIES_PER_HOLDER} unanswered queries or {MAX_LOOKUPS_PER_HOLDER} of `Fate`; {MAX_QUERIES} at"
        ),
        format!("{MAX_SUBSCRIPTIONS_PER_HOLDER} subscriptions; {MAX_SUBSCRIPTIONS} at a gateway"),
        format!("feeds pause and end after {slow_s} s"),
    ] {
        assert!(table.contains(&format!(" {limit}")), "docs/protocol.md does not say: {limit}");
    }
}
