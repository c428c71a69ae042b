//! Two executors, two roots, two relays below those, and gateways that are each a supply with one reader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_feeds::{Relay, Supply};
use tidewater_policy::timers::Timers;
use tidewater_types::block::{Block, BlockHeader, Record};
use tidewater_types::client::Topic;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, ToExecutor, ToGateway};
use tidewater_types::query::market::MarketAnswer;
use tidewater_types::query::{Answer, BookView, Query};
use tidewater_types::seal::Rules;
use tidewater_types::venue::Layout;
use tidewater_types::*;

const MARKETS: u16 = 50;
const BLOCK_MS: u64 = 25;

fn relay(number: u16) -> NodeId {
    NodeId::Relay(RelayId(number))
}

/// Each block sets the size of every market's one bid to its height.
fn block(height: Height) -> Block {
    let level =
        |market| Record::Level { market: MarketId(market), side: Side::Buy, price: Price(9), size: height.0 };
    let body: Vec<u8> = (0..MARKETS).flat_map(|market| codec::encode(&level(market))).collect();
    Block { header: BlockHeader { height, ..BlockHeader::default() }, body: body.into() }
}

fn book(market: MarketId, height: Height) -> BookView {
    BookView { market, height, bids: vec![(Price(9), height.0)], asks: Vec::new() }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Killed,
    Frozen,
    /// It reports blocks, and sends none.
    Mute,
}

#[derive(Default)]
struct Venue {
    now: Now,
    relays: BTreeMap<NodeId, Relay>,
    gateways: Vec<Supply>,
    links: BTreeSet<(NodeId, NodeId)>,
    /// By executor and reader, the block that each stream sends next.
    streams: BTreeMap<(NodeId, NodeId), Height>,
    fault: Option<(NodeId, Fault)>,
    mail: VecDeque<(NodeId, Command)>,
    executors_bytes: usize,
    gateways_bytes: usize,
    /// What executors were asked, but for tickers.
    queries: Vec<Query>,
}

impl Venue {
    /// Each gateway follows one of the first seven books.
    fn new(gateways: u16) -> Self {
        let layout = Layout { shards: 1, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 2_000 };
        let [near, far] = [0, 1].map(|replica| NodeId::Executor(ReplicaId(replica)));
        let upstreams = [[near, far], [far, near], [relay(0), relay(1)], [relay(1), relay(0)]];
        let relays =
            (0..).zip(upstreams).map(|(number, it)| (relay(number), Relay::new(&it, &layout))).collect();
        let supply =
            |it: u16| Supply::new(&[relay(2 + it % 7 % 2), relay(3 - it % 7 % 2)], &Timers::of(&layout));
        let mut venue = Self { relays, gateways: (0..gateways).map(supply).collect(), ..Self::default() };
        venue.run_ms(500);
        for (supply, market) in venue.readers() {
            supply.follow(Topic::Book(market));
            supply.book(market);
        }
        venue.run_ms(100);
        venue
    }

    fn readers(&mut self) -> impl Iterator<Item = (&mut Supply, MarketId)> {
        self.gateways.iter_mut().zip((0..7).cycle().map(MarketId))
    }

    fn height(&self) -> Height {
        Height(self.now.mono_us / 1_000 / BLOCK_MS)
    }

    #[track_caller]
    fn assert_books_are_current(&mut self) {
        let height = self.height();
        for (supply, market) in self.readers() {
            assert_eq!(supply.book(market).map(|it| it.view(5)), Some(book(market, height)));
        }
    }

    fn run_ms(&mut self, span_ms: u64) {
        for _ in 0..span_ms / 5 {
            self.now.mono_us += 5_000;
            let height = self.height();
            for &(reader, node) in self.links.iter().filter(|it| matches!(it.1, NodeId::Executor(_))) {
                self.mail.push_back((
                    node,
                    Command::Send(reader, ToExecutor::Reached(height, Rules::CURRENT).into()),
                ));
                while let Some(next) = self.streams.get_mut(&(node, reader)).filter(|next| **next <= height) {
                    self.mail.push_back((node, Command::Send(reader, ToGateway::Block(block(*next)).into())));
                    next.0 += 1;
                }
            }
            loop {
                while let Some((from, command)) = self.mail.pop_front() {
                    self.carry_out(from, command);
                }
                if !self.poll() && self.mail.is_empty() {
                    break;
                }
            }
        }
    }

    /// Says whether any has more to do.
    fn poll(&mut self) -> bool {
        let (now, height, mut out, mut more) = (self.now, self.height(), Outbox::default(), false);
        for (&node, relay) in &mut self.relays {
            more |= relay.poll(now, &mut out).unwrap() == now.mono_us;
            self.mail.extend(out.0.drain(..).map(|command| (node, command)));
        }
        for (supply, number) in self.gateways.iter_mut().zip(0..) {
            more |= supply.poll(now.mono_us, height, None, &mut out);
            supply.ask(now.mono_us, |_, _| true, &mut out);
            for body in Vec::from_iter(supply.jobs()) {
                supply.indexed(body.index());
                more = true;
            }
            self.mail.extend(out.0.drain(..).map(|command| (NodeId::Gateway(GatewayId(number)), command)));
        }
        more
    }

    fn carry_out(&mut self, from: NodeId, command: Command) {
        match command {
            Command::Require(_) => {}
            Command::Dial(to) => self.link(from, to, true),
            Command::HangUp(to) => self.link(from, to, false),
            Command::Send(to, message) => self.send(from, to, message),
            Command::Multicast(all, message) => {
                all.into_iter().for_each(|to| self.send(from, to, message.clone()))
            }
        }
    }

    fn link(&mut self, from: NodeId, to: NodeId, up: bool) {
        _ = if up { self.links.insert((from, to)) } else { self.links.remove(&(from, to)) };
        for (node, peer) in [(from, to), (to, from)] {
            match (node, self.relays.get_mut(&node)) {
                (_, Some(relay)) => relay.handle_link(self.now, peer, up, &mut Outbox::default()),
                (NodeId::Gateway(id), _) if !up => self.gateways[usize::from(id.0)].link_down(peer),
                _ => {}
            }
        }
    }

    fn strike(&mut self, node: NodeId, fault: Fault) {
        self.fault = Some((node, fault));
        let links = self.links.clone().into_iter().filter(|&(from, to)| [from, to].contains(&node));
        links.filter(|_| fault == Fault::Killed).for_each(|(from, to)| self.link(from, to, false));
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        let is_lost = self.fault.is_some_and(|(node, fault)| match fault {
            Fault::Mute => from == node && matches!(message, Message::Gateway(_)),
            _ => [from, to].contains(&node),
        });
        let (bytes, mut out) = (codec::encode(&message).len(), Outbox::default());
        self.executors_bytes += if matches!(from, NodeId::Executor(_)) { bytes } else { 0 };
        match (to, message) {
            _ if is_lost => {}
            (NodeId::Gateway(id), message) => {
                self.gateways_bytes += bytes;
                self.gateways[usize::from(id.0)].handle_message(self.now.mono_us, from, message, &mut out);
            }
            (NodeId::Relay(_), message) => {
                self.relays.get_mut(&to).unwrap().handle_message(self.now, from, message, &mut out)
            }
            (_, Message::Executor(ToExecutor::StreamBlocks(Some(next)))) => {
                _ = self.streams.insert((to, from), next)
            }
            (_, Message::Executor(ToExecutor::StreamBlocks(None))) => _ = self.streams.remove(&(to, from)),
            (_, Message::Executor(ToExecutor::BlocksTaken(_))) => {}
            (_, Message::Executor(ToExecutor::Query { id, query, .. })) => {
                let height = self.height();
                let answer = match query {
                    Query::Block { height } => Answer::Block(block(height)),
                    Query::Book { market, .. } => Answer::Book(book(market, height)),
                    _ => Answer::Market(MarketAnswer::FullTickers { height, time: 0, tickers: Vec::new() }),
                };
                self.queries.extend(Some(query).filter(|it| !matches!(it, Query::Market(_))));
                out.send(from, ToGateway::Answer { id, answer });
            }
            (_, other) => panic!("{to} did not expect {other:?}"),
        }
        self.mail.extend(out.0.into_iter().map(|command| (to, command)));
    }
}

#[test]
fn executors_do_the_same_for_seven_gateways_and_for_nine_hundred() {
    let [few, many] = [7, 900].map(|gateways| {
        let mut venue = Venue::new(gateways);
        venue.run_ms(500);
        venue.assert_books_are_current();
        (venue.executors_bytes, venue.queries.len())
    });
    assert_eq!((few, few.1), (many, 7));
}

#[test]
fn a_gateway_is_sent_only_what_it_follows() {
    let mut venue = Venue::new(1);
    venue.gateways_bytes = 0;
    venue.run_ms(10 * BLOCK_MS);
    assert!(venue.gateways_bytes / 10 < block(Height(1)).body.len() / 3, "{}", venue.gateways_bytes);
}

#[test]
fn losing_any_relay_leaves_no_gap_and_costs_the_executors_nothing() {
    for (number, fault) in
        (0..4).flat_map(|it| [Fault::Killed, Fault::Frozen, Fault::Mute].map(|fault| (it, fault)))
    {
        let [mut sound, mut struck] = [7, 7].map(Venue::new);
        struck.strike(relay(number), fault);
        for venue in [&mut sound, &mut struck] {
            venue.run_ms(if fault == Fault::Mute { 1_500 } else { 250 });
            venue.assert_books_are_current();
        }
        // No book was asked for again, so each went through every block.
        assert_eq!(struck.queries, sound.queries, "relay {number}, {fault:?}");
        assert!(struck.executors_bytes <= sound.executors_bytes, "relay {number}, {fault:?}");
    }
}

#[test]
fn a_block_that_was_cut_before_a_topic_was_followed_is_fetched_again() {
    let mut venue = Venue::new(1);
    let (height, market, now_us) = (venue.height(), MarketId(30), venue.now.mono_us);
    let (supply, topic) = (&mut venue.gateways[0], Topic::Book(market));
    supply.follow(topic);
    assert!(
        supply.blocks.get(height, Topic::Book(MarketId(0))).is_some()
            && supply.blocks.get(height, topic).is_none()
    );
    supply.blocks.want(now_us, height, topic);
    venue.run_ms(5);
    venue.gateways[0].blocks.want(now_us, height, topic);
    venue.run_ms(5);
    let index = venue.gateways[0].blocks.get(height, topic).unwrap().index.as_ref().unwrap();
    assert_eq!(*index.levels(market), [(Side::Buy, Price(9), height.0)]);
    assert_eq!(venue.queries.len(), 1, "the relay has the block");
}

#[test]
#[should_panic = "has a record of a later release"]
fn a_relay_stops_rather_than_cut_a_block_that_it_cannot_read() {
    let mut venue = Venue::new(1);
    let later = Block { body: vec![250; 9].into(), ..block(Height(venue.height().0 + 1)) };
    venue.send(relay(0), relay(2), ToGateway::Block(later).into());
    venue.run_ms(5);
}
