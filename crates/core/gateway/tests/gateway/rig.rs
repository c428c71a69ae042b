//! A gateway beside replica 0 of a venue that seals a block every 10 ms. Its peers send heartbeats and
//! answer look-ups and queries by themselves; what becomes of a copy is up to the test.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;

use ed25519_dalek::{Signer, SigningKey};
use tidewater_gateway::{ConnectionId, Gateway};
use tidewater_types::block::{Block, BlockHeader, Record};
use tidewater_types::client::{CertificateHash, PROTOCOL_VERSION, Reply, Request, Verdict, login_message};
use tidewater_types::login::{Generation, Login};
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::margin::MarginView;
use tidewater_types::peer::{
    Decline, Message, Notice, Refused, Shed, Submission, Throttle, ToExecutor, ToGateway, ToWorker,
};
use tidewater_types::query::past::{Page, PastAnswer, PastQuery};
use tidewater_types::query::usage::{ClassUsage, Usage};
use tidewater_types::query::{AccountView, Answer, BookView, GrantView, Query, QueryError};
use tidewater_types::venue::{Identity, Layout};
use tidewater_types::*;

pub const ALICE: SenderId = SenderId(2);
pub const BOB: SenderId = SenderId(3);
pub const CLIENT: ConnectionId = ConnectionId(1);
/// Of a block later than any that a copy arrives after.
pub const DONE: Outcome = Outcome { height: Height(1_000_000), effect: Effect::Done };
pub const THROTTLED: Decline = throttled(0);
pub const CERTIFICATE: CertificateHash = CertificateHash([0xdd; 32]);
const REGISTERED: u32 = 8;
const EPOCH_MS: UnixMillis = 1_800_000_000_000;

pub const fn throttled(ration_per_s: u32) -> Decline {
    Decline::Throttled(Class::Cancel, Throttle { rate_per_s: 9, retry_after_ms: 5, ration_per_s })
}

/// Alice's shard on this replica.
pub fn worker(replica: u8) -> NodeId {
    NodeId::Worker(ReplicaId(replica), Shard(0))
}

pub fn executor(replica: u8) -> NodeId {
    NodeId::Executor(ReplicaId(replica))
}

pub fn secret(sender: SenderId) -> SigningKey {
    SigningKey::from_bytes(&[sender.0 as u8; 32])
}

pub fn public(sender: SenderId) -> PublicKey {
    PublicKey(secret(sender).verifying_key().to_bytes())
}

pub fn ran(entry: &Entry) -> Fate {
    Fate::Ran { content: entry.action.fingerprint(), outcome: DONE }
}

pub fn outcome(duplicate: bool) -> Verdict {
    Verdict::Outcome { outcome: DONE, duplicate }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Down,
    Silent,
    /// A worker says that it is unhealthy, or an executor that it is not serving.
    Unfit,
    /// An executor's height stands still.
    StuckAt(Height),
    /// An executor runs, this many blocks late.
    BehindBy(u64),
    /// It is heard, but nothing reaches it.
    Deaf,
}

pub struct Rig {
    pub gateway: Gateway,
    pub now: Now,
    pub sealing: bool,
    /// How far the executors trail the venue's clock.
    pub backlog_ms: u64,
    /// Workers read the clock to their gateways, as they do unless commits are far behind it.
    pub tells_clock: bool,
    /// How far the venue's clock has been steered.
    pub steered_us: i64,
    /// Blocks go on, but their time stands still.
    pub clock_stands: bool,
    /// How many blocks the next view of an account trails the newest.
    pub view_lag: u64,
    /// The time of the newest commit, as probes are told. While `committing`, it follows the clock.
    pub commit_ms: UnixMillis,
    pub committing: bool,
    pub probes: usize,
    /// A block is sealed this often.
    pub block_ms: u64,
    pub faults: BTreeMap<NodeId, Fault>,
    pub dialled: BTreeSet<NodeId>,
    pub attached: BTreeSet<NodeId>,
    pub shadowing: BTreeSet<NodeId>,
    /// The block that each stream sends next.
    pub streams: BTreeMap<NodeId, Height>,
    pub blocks: Vec<Block>,
    /// Blocks that no executor keeps.
    pub gap: Range<Height>,
    pub gap_error: QueryError,
    /// Queries for these blocks get no answer.
    pub unanswered: Range<Height>,
    /// The block from which accounts and markets exist.
    pub opened: Height,
    /// What goes into the next block.
    pub records: Vec<Record>,
    /// Alice owns every account, and these are its agents.
    pub grants: Vec<GrantView>,
    pub fates: BTreeMap<(SenderId, Key), Fate>,
    /// The serials of the attempts that have claimed their keys.
    pub claims: BTreeSet<u32>,
    /// The first attempt at each key, which has claimed it too. `None` if a test names every claim itself.
    pub first_attempts: Option<BTreeMap<Key, u32>>,
    /// Executors have run every block after this one.
    pub traced_since: Height,
    /// What only a follower remembers.
    pub archived: BTreeMap<(SenderId, Key), Fate>,
    /// Nodes that have yet to get their archives back.
    pub repairing: BTreeSet<NodeId>,
    /// Nodes whose index lacks blocks for good.
    pub forgetful: BTreeSet<NodeId>,
    /// Executors have been asked to confirm these. They do nothing until the test says.
    pub confirming: Vec<(NodeId, u64, Option<Query>)>,
    pub submissions: Vec<(NodeId, Submission)>,
    pub stall_reports: Vec<tidewater_types::peer::StallReport>,
    pub shed: Vec<(NodeId, Shed)>,
    pub watermarks: BTreeMap<NodeId, Option<Height>>,
    pub queried: Vec<(NodeId, Query)>,
    pub askers: Vec<Identity>,
    pub replies: Vec<(ConnectionId, Reply)>,
    linked: BTreeSet<NodeId>,
    pub identities: BTreeMap<PublicKey, Identity>,
    /// Of every key.
    pub generation: Generation,
    /// No executor announces these unasked.
    pub logouts: Vec<admin::LoggedOut>,
    pub rechecked_from: Vec<u32>,
    pub out: Outbox,
    serial: u128,
}

impl Rig {
    /// Alice is logged in on [`CLIENT`], and the gateway uses replica 0.
    pub fn new() -> Self {
        Self::with_follower(None)
    }

    pub fn with_follower(follower: Option<FollowerId>) -> Self {
        Self::with(follower, 1_000)
    }

    pub fn with(follower: Option<FollowerId>, pace_us: u64) -> Self {
        let mut rig = Self::unstarted(follower, pace_us);
        rig.run_ms(190);
        rig.connect(CLIENT, &[ALICE]);
        // Her first query would wait for this block.
        rig.run_ms(10);
        rig
    }

    pub fn unstarted(follower: Option<FollowerId>, pace_us: u64) -> Self {
        let layout = Layout {
            shards: 2,
            regions: [0, 0, 0, 1, 1, 2, 2],
            round_trips_us: vec![vec![0, 16_000, 20_000], vec![16_000, 0, 24_000], vec![20_000, 24_000, 0]],
            pace_us,
        };
        let identity = |n| (public(SenderId(n)), Identity { sender: SenderId(n), holder: HolderId(n) });
        Self {
            gateway: Gateway::new(GatewayId(0), ReplicaId(0), follower, layout, CERTIFICATE, [7; 32]),
            // The local wall clock is useless, as it may be.
            now: Now { mono_us: 0, wall_ms: 5 },
            sealing: true,
            backlog_ms: 0,
            tells_clock: true,
            steered_us: 0,
            clock_stands: false,
            view_lag: 0,
            commit_ms: 0,
            committing: false,
            probes: 0,
            block_ms: 10,
            faults: BTreeMap::new(),
            dialled: BTreeSet::new(),
            attached: BTreeSet::new(),
            shadowing: BTreeSet::new(),
            streams: BTreeMap::new(),
            blocks: Vec::new(),
            gap: Height(0)..Height(0),
            gap_error: QueryError::TooOld,
            unanswered: Height(0)..Height(0),
            opened: Height(0),
            records: Vec::new(),
            grants: Vec::new(),
            fates: BTreeMap::new(),
            claims: BTreeSet::new(),
            first_attempts: Some(BTreeMap::new()),
            traced_since: Height(0),
            archived: BTreeMap::new(),
            repairing: BTreeSet::new(),
            forgetful: BTreeSet::new(),
            confirming: Vec::new(),
            submissions: Vec::new(),
            stall_reports: Vec::new(),
            shed: Vec::new(),
            watermarks: BTreeMap::new(),
            queried: Vec::new(),
            askers: Vec::new(),
            replies: Vec::new(),
            linked: BTreeSet::new(),
            identities: (0..REGISTERED).map(identity).collect(),
            generation: Generation(0),
            logouts: Vec::new(),
            rechecked_from: Vec::new(),
            out: Outbox::default(),
            serial: 0,
        }
    }

    pub fn venue_ms(&self) -> UnixMillis {
        (EPOCH_MS + self.now.mono_us / 1000).saturating_add_signed(self.steered_us / 1000)
    }

    pub fn height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    pub fn open(&mut self, connection: ConnectionId) -> [u8; 32] {
        self.gateway.open(self.now, connection);
        self.settle();
        match self.replies.pop() {
            Some((_, Reply::Hello { challenge, .. })) => challenge,
            other => panic!("expected a hello, not {other:?}"),
        }
    }

    pub fn log_in(&mut self, connection: ConnectionId, sender: SenderId, challenge: &[u8; 32]) {
        let signature = secret(sender).sign(&login_message(challenge, CERTIFICATE)).to_bytes();
        let login = Request::Login { version: PROTOCOL_VERSION, public_key: public(sender), signature };
        self.send(connection, login);
    }

    pub fn connect(&mut self, connection: ConnectionId, senders: &[SenderId]) {
        let challenge = self.open(connection);
        for &sender in senders {
            self.log_in(connection, sender, &challenge);
            assert!(matches!(self.replies.pop(), Some((_, Reply::LoggedIn { .. }))));
        }
    }

    pub fn send(&mut self, connection: ConnectionId, request: Request) {
        self.gateway.handle_request(self.now, connection, request);
        self.settle();
    }

    /// One of Alice's, with a new key.
    pub fn cancel(&mut self) -> Entry {
        self.serial += 1;
        let key = Key::new(self.venue_ms(), self.serial);
        Entry { sender: ALICE, key, action: Action::Cancel { order: Key::new(EPOCH_MS, self.serial) } }
    }

    pub fn submit(&mut self, id: u32, entry: &Entry) {
        self.send(CLIENT, Request::Submit { id, entry: entry.clone() });
    }

    pub fn submit_cancel(&mut self, id: u32) -> Entry {
        let entry = self.cancel();
        self.submit(id, &entry);
        entry
    }

    /// Submits a message that is never sent to two workers at once, as a cancel may be.
    pub fn submit_order(&mut self, id: u32) -> Entry {
        let entry =
            Entry { action: Action::Withdraw { account: AccountId(0), amount: Money(1) }, ..self.cancel() };
        self.submit(id, &entry);
        entry
    }

    /// The one copy that workers have been sent since the last call.
    #[track_caller]
    pub fn submission(&mut self) -> (NodeId, Submission) {
        assert_eq!(self.submissions.len(), 1, "{:?}", self.submissions);
        self.submissions.remove(0)
    }

    pub fn decline(&mut self, (worker, copy): &(NodeId, Submission), decline: Decline) {
        self.hear(*worker, ToGateway::Declined(vec![(copy.ticket, decline)]));
        self.settle();
    }

    pub fn refuse(&mut self, executor: NodeId, attempt: &Submission) {
        let refused = Refused {
            gateway: GatewayId(0),
            serial: attempt.serial,
            sender: attempt.entry.sender,
            key: attempt.entry.key,
            holder: attempt.holder,
            class: Class::Cancel,
            cost: (!attempt.is_trial).into(),
            rate_per_s: 9,
            retry_after_ms: 5,
        };
        self.hear(executor, ToGateway::Refused(vec![refused]));
        self.settle();
    }

    /// Records a key's fate, and tells the gateway as if its own copy had run.
    pub fn notify(&mut self, entry: &Entry, fate: Fate) {
        self.notify_from(self.attached.clone(), entry, fate);
    }

    /// The same from these executors, unless they stand still.
    pub fn notify_from(&mut self, nodes: impl IntoIterator<Item = NodeId>, entry: &Entry, fate: Fate) {
        let Entry { sender, key, .. } = *entry;
        self.fates.insert((sender, key), fate);
        for node in nodes {
            if matches!(self.faults.get(&node), Some(Fault::StuckAt(_))) {
                continue;
            }
            let notices = vec![Notice { sender, key, fate }];
            self.hear(
                node,
                ToGateway::Executed { time: self.venue_ms() - self.backlog_ms, notices, sealed: None },
            );
        }
        self.settle();
    }

    pub fn take_replies(&mut self) -> Vec<Reply> {
        self.replies.drain(..).map(|(_, reply)| reply).collect()
    }

    pub fn verdicts(&mut self) -> Vec<(u32, Verdict)> {
        let verdict = |reply| match reply {
            Reply::Copy { id, verdict, .. } => (id, verdict),
            other => panic!("expected a verdict, not {other:?}"),
        };
        self.take_replies().into_iter().map(verdict).collect()
    }

    pub fn run_ms(&mut self, span_ms: u64) {
        for _ in 0..span_ms {
            self.now.mono_us += 1000;
            self.mend_links();
            if self.committing {
                self.commit_ms = self.venue_ms();
            }
            if self.now.mono_us.is_multiple_of(10_000) {
                self.beat();
            }
            self.settle();
        }
    }

    fn mend_links(&mut self) {
        let wanted = self.dialled.iter().filter(|node| self.faults.get(node) != Some(&Fault::Down));
        let before = mem::replace(&mut self.linked, wanted.copied().collect());
        for &node in before.symmetric_difference(&self.linked) {
            self.attached.remove(&node);
            self.streams.remove(&node);
            self.gateway.handle_link(self.now, node, self.linked.contains(&node), &mut self.out);
        }
    }

    fn beat(&mut self) {
        self.backlog_ms += if self.clock_stands { 10 } else { 0 };
        let time = self.venue_ms() - self.backlog_ms;
        let sealed = (self.sealing && self.now.mono_us.is_multiple_of(self.block_ms * 1000)).then(|| {
            let header = BlockHeader { height: Height(self.height().0 + 1), time, ..BlockHeader::default() };
            let body: Vec<u8> = self.records.drain(..).flat_map(|record| codec::encode(&record)).collect();
            self.blocks.push(Block { header, body: body.into() });
            header
        });
        for node in self.linked.clone() {
            let fault = self.faults.get(&node).copied();
            let fit = fault != Some(Fault::Unfit);
            if let NodeId::Worker(..) = node {
                self.hear(node, ToGateway::Health { healthy: fit });
                if self.tells_clock
                    && self.now.mono_us.is_multiple_of(200_000)
                    && self.watermarks.get(&node).is_some_and(Option::is_some)
                {
                    let (epoch, time_us) = (self.height().epoch(), self.venue_ms() * 1_000);
                    self.hear(
                        node,
                        ToGateway::Clock(clock::Reading {
                            epoch,
                            start: 0,
                            state: Default::default(),
                            time_us,
                        }),
                    );
                }
            } else if let Some(Fault::StuckAt(height)) = fault {
                self.hear(
                    node,
                    ToGateway::Heartbeat {
                        serving: true,
                        height,
                        time: EPOCH_MS,
                        clock: Default::default(),
                        shards: 2,
                    },
                );
            } else if let Some(Fault::BehindBy(blocks)) = fault {
                let height = Height(self.height().0 - blocks);
                self.stream(node, height);
                self.hear(
                    node,
                    ToGateway::Heartbeat {
                        serving: true,
                        height,
                        time,
                        clock: Default::default(),
                        shards: 2,
                    },
                );
            } else {
                if self.attached.contains(&node) {
                    self.hear(node, ToGateway::Executed { time, notices: Vec::new(), sealed });
                }
                self.stream(node, self.height());
                self.hear(
                    node,
                    ToGateway::Heartbeat {
                        serving: fit,
                        height: self.height(),
                        time,
                        clock: Default::default(),
                        shards: 2,
                    },
                );
            }
        }
    }

    fn stream(&mut self, node: NodeId, last: Height) {
        while let Some(next) = self.streams.get_mut(&node).filter(|next| **next <= last)
            && let Some(block) = self.blocks.get(next.0 as usize - 1)
        {
            if self.gap.contains(next) {
                let ended = ToGateway::BlocksEnded { next: *next, reason: self.gap_error };
                self.streams.remove(&node);
                self.hear(node, ended);
            } else {
                next.0 += 1;
                self.hear(node, ToGateway::Block(block.clone()));
            }
        }
    }

    pub fn hear(&mut self, from: NodeId, message: ToGateway) {
        if self.linked.contains(&from) && self.faults.get(&from) != Some(&Fault::Silent) {
            self.gateway.handle_message(self.now, from, message.into(), &mut self.out);
        }
    }

    /// Runs until nothing more happens at this instant.
    pub fn settle(&mut self) {
        loop {
            let due_us = self.gateway.poll(self.now, &mut self.out).expect("a gateway never halts");
            self.replies.extend(self.gateway.replies());
            let (jobs, commands) = (self.gateway.jobs().collect::<Vec<_>>(), mem::take(&mut self.out.0));
            if jobs.is_empty() && commands.is_empty() && due_us > self.now.mono_us {
                return;
            }
            for job in jobs {
                self.gateway.handle_done(self.now, job.run());
            }
            for command in commands {
                match command {
                    Command::Dial(node) => _ = self.dialled.insert(node),
                    Command::HangUp(node) => _ = self.dialled.remove(&node),
                    Command::Require(rules) => panic!("a gateway requires rules {rules}"),
                    Command::Send(node, _) if !self.linked.contains(&node) => {}
                    Command::Send(node, _) if self.faults.get(&node) == Some(&Fault::Deaf) => {}
                    Command::Send(node, message) => self.serve(node, message),
                    Command::Multicast(..) => panic!("a gateway has nothing to say to several"),
                }
            }
        }
    }

    fn serve(&mut self, node: NodeId, message: Message) {
        match message {
            Message::Worker(ToWorker::Submit { copies, watermark, .. }) => {
                if let Some(firsts) = &mut self.first_attempts {
                    copies.iter().for_each(|it| _ = firsts.entry(it.entry.key).or_insert(it.serial));
                }
                self.submissions.extend(copies.into_iter().map(|copy| (node, copy)));
                self.watermarks.insert(node, watermark);
            }
            Message::Worker(ToWorker::Shed(shed)) => self.shed.extend(shed.into_iter().map(|it| (node, it))),
            Message::Worker(ToWorker::AskUsage { id, holder }) => {
                self.queried.push((node, Query::Share));
                let classes = [ClassUsage { share_per_s: holder.0, ..ClassUsage::default() }; 4];
                self.hear(node, ToGateway::Usage { id, usage: Usage { classes, ..Usage::default() } });
            }
            Message::Executor(ToExecutor::Attach(true)) => _ = self.attached.insert(node),
            Message::Executor(ToExecutor::Attach(false)) => _ = self.attached.remove(&node),
            Message::Executor(ToExecutor::Shadow(true)) => _ = self.shadowing.insert(node),
            Message::Executor(ToExecutor::Shadow(false)) => _ = self.shadowing.remove(&node),
            Message::Executor(ToExecutor::Identify(keys)) => {
                let keys = keys.into_iter().map(|key| (key, self.login(&key))).collect();
                let time = self.blocks.last().map_or(0, |block| block.header.time);
                self.hear(node, ToGateway::Identified { time, keys });
            }
            Message::Executor(ToExecutor::Recheck(first)) => {
                self.rechecked_from.push(first);
                let all =
                    self.logouts.iter().zip(0..).map(|(&whose, number)| admin::Logout { number, whose });
                self.hear(
                    node,
                    ToGateway::LogOut(all.skip(first as usize).take(admin::Logout::PAGE).collect()),
                );
            }
            Message::Executor(ToExecutor::LookUp(keys)) if self.repairing.contains(&node) => {
                self.hear(node, ToGateway::FatesLacking(keys));
            }
            Message::Executor(ToExecutor::LookUp(keys)) => {
                let notice = |(sender, key)| Notice { sender, key, fate: self.fate(node, sender, key) };
                self.hear(node, ToGateway::Fates(keys.into_iter().map(notice).collect()));
            }
            Message::Executor(ToExecutor::Trace(mut others)) => {
                let first = |key| self.first_attempts.as_ref()?.get(&key).copied();
                let mut claimed = Vec::from_iter(others.extract_if(.., |it| self.claims.contains(&it.1)));
                others.retain(|(name, _)| self.fate(node, name.sender, name.key) != Fate::Unseen);
                claimed.extend(others.extract_if(.., |it| first(it.0.key) == Some(it.1)));
                self.hear(
                    node,
                    ToGateway::Traced(peer::Traced { claimed, others, since: Some(self.traced_since) }),
                );
            }
            Message::Executor(ToExecutor::Probe { sender, key }) => {
                self.probes += 1;
                let (fate, time) = match self.faults.get(&node) {
                    Some(Fault::StuckAt(_)) => (Fate::Unseen, EPOCH_MS),
                    _ => (self.fate(node, sender, key), self.commit_ms),
                };
                self.hear(node, ToGateway::Probed { notice: Notice { sender, key, fate }, time });
            }
            Message::Executor(ToExecutor::Query { query: Query::Block { height }, .. })
                if self.unanswered.contains(&height) => {}
            Message::Executor(ToExecutor::Query { id, asker, query, .. }) => {
                self.askers.push(asker);
                let answer = self.answer(node, asker.sender, &query).unwrap_or_else(Answer::Error);
                self.queried.push((node, query));
                self.hear(node, ToGateway::Answer { id, answer });
            }
            Message::Executor(ToExecutor::Confirm { id }) => self.confirming.push((node, id, None)),
            Message::Executor(ToExecutor::ConfirmAndQuery { id, query, .. }) => {
                self.confirming.push((node, id, Some(query)))
            }
            Message::Executor(ToExecutor::StreamBlocks(Some(from))) => _ = self.streams.insert(node, from),
            Message::Executor(ToExecutor::StreamBlocks(None)) => _ = self.streams.remove(&node),
            Message::Executor(ToExecutor::BlocksTaken(_)) => {}
            Message::Worker(ToWorker::StallReport(stall_report)) => self.stall_reports.push(stall_report),
            other => panic!("{node} did not expect {other:?}"),
        }
    }

    /// Confirms all that waits, by executors that may have run a part of the next block.
    pub fn confirm(&mut self, is_in_next_block: bool) {
        let position = peer::Position { sealed: self.height(), is_in_next_block };
        for (node, id, query) in mem::take(&mut self.confirming) {
            let answer = query.map(|query| self.answer(node, ALICE, &query).unwrap_or_else(Answer::Error));
            let confirmed = ToGateway::Confirmed { id, position };
            self.hear(node, answer.map_or(confirmed, |answer| ToGateway::View { id, answer, position }));
        }
        self.settle();
    }

    pub fn login(&self, key: &PublicKey) -> Option<Login> {
        let identity = *self.identities.get(key)?;
        Some(Login { identity, generation: self.generation, next_logout: self.logouts.len() as u32 })
    }

    fn fate(&self, node: NodeId, sender: SenderId, key: Key) -> Fate {
        let unseen = if key.deadline() < self.venue_ms() { Fate::NeverRan } else { Fate::Unseen };
        let archived = self.archived.get(&(sender, key)).filter(|_| matches!(node, NodeId::Follower(_)));
        archived.or(self.fates.get(&(sender, key))).copied().unwrap_or(unseen)
    }

    fn answer(&mut self, node: NodeId, asker: SenderId, query: &Query) -> Result<Answer, QueryError> {
        let block = |height: Height| match self.blocks.get(height.0 as usize - 1) {
            _ if self.gap.contains(&height) => Err(self.gap_error),
            block => block.cloned().ok_or(QueryError::NotFound),
        };
        let height = match self.faults.get(&node) {
            Some(&Fault::BehindBy(blocks)) => Height(self.height().0 - blocks),
            _ => self.height(),
        };
        Ok(match *query {
            _ if self.repairing.contains(&node) => return Err(QueryError::Unavailable),
            Query::Account { .. } | Query::Book { .. } if height < self.opened => {
                return Err(QueryError::NotFound);
            }
            Query::Past(PastQuery::Withdrawals { .. }) if self.forgetful.contains(&node) => {
                return Err(QueryError::TooOld);
            }
            Query::Past(_) => {
                let page = Page { rows: Vec::new(), more: false, incomplete: self.forgetful.contains(&node) };
                Answer::Past(PastAnswer::Fills(page))
            }
            Query::Market(_) => Answer::Market(query::market::MarketAnswer::FullTickers {
                height,
                time: 0,
                tickers: Vec::new(),
            }),
            Query::Fate { key } => Answer::Fate(self.fate(node, asker, key)),
            Query::Header { height: wanted } => Answer::Header(block(wanted.unwrap_or(height))?.header),
            Query::Block { height } => Answer::Block(block(height)?),
            Query::Book { market: market @ MarketId(0..2), .. } => {
                Answer::Book(BookView { market, height, bids: vec![(Price(9), 1)], asks: Vec::new() })
            }
            Query::Account { account } if asker == ALICE || self.grants.iter().any(|g| g.agent == asker) => {
                Answer::Account(AccountView {
                    id: account,
                    owner: ALICE,
                    height: Height(height.0 - mem::take(&mut self.view_lag)),
                    balance: Money(0),
                    equity: Money(0),
                    initial_margin: Money(0),
                    maintenance_margin: Money(0),
                    open_orders: 0,
                    positions: Vec::new(),
                    grants: self.grants.clone(),
                })
            }
            Query::Margin { account } => Answer::Margin(MarginView {
                account,
                height,
                balance: Money(0),
                equity: Money(0),
                initial_margin: Money(0),
                maintenance_margin: Money(0),
                withdrawable: Money(0),
                positions: Vec::new(),
            }),
            Query::Account { .. } => return Err(QueryError::Forbidden),
            _ => return Err(QueryError::NotFound),
        })
    }

    /// The cost of a class that it shows as admitted, and as throttled.
    pub fn admitted_and_throttled(&self, class: Class) -> [f64; 2] {
        let metrics = self.gateway.status(self.now).metrics;
        ["admission_admitted_total", "admission_throttled_total"].map(|name| {
            metrics
                .iter()
                .filter(|it| it.name == name && it.labels[0].1 == class.name())
                .map(|it| it.value)
                .sum()
        })
    }

    pub fn metric(&self, name: &str) -> f64 {
        let metrics = self.gateway.status(self.now).metrics;
        metrics.iter().find(|metric| metric.name == name).expect("a known metric").value
    }
}
