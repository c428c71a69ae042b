//! Open connections, who has logged in on each, and the replies on their way out.

mod logouts;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_types::admin::{AdminAnswer, LoggedOut, Logout};
use tidewater_types::client::{CertificateHash, Reply, Verdict};
use tidewater_types::login::Login;
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Fate, Height, HolderId, Micros, NodeId, PublicKey, SenderId, UnixMillis};

use self::logouts::Logouts;
use crate::Map;
use crate::limits::{
    IDLE_TIMEOUT_US, LOGIN_TIMEOUT_US, MAX_BAD_LOGINS, MAX_CONNECTIONS, MAX_CONNECTIONS_PER_HOLDER,
    MAX_LOGINS, PUBLIC_QUERIES_PER_S,
};
use crate::places::Places;
use crate::replies::Replies;
use crate::seen::Seen;

/// Connections closed for silence in one turn.
const TIMEOUTS_PER_TURN: usize = 32;

pub const STOPPING: &str = "unavailable: this gateway is stopping";

/// Names a connection. The driver chooses it, and never uses it twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

pub struct Session {
    pub challenge: [u8; 32],
    /// The client was shown one of these.
    pub certificates: Arc<[CertificateHash]>,
    pub senders: Map<SenderId, Login>,
    keys: Vec<PublicKey>,
    /// Copies that wait for a verdict.
    pub pending: u32,
    /// Logins under way.
    pub logins: usize,
    bad_logins: u32,
    /// The sender that logged in first, against whose limit the connection counts.
    first: Option<Identity>,
    opened_us: Micros,
    /// The client has much left to read, so it is sent only what it must have.
    pub congested: bool,
    /// It wants the numbers behind its outcomes.
    pub wants_details: bool,
    /// It signs its logins, as an SDK does, and so can move to another gateway. An HTTP request cannot.
    pub can_move: bool,
    pub seen: Seen,
    /// By the venue's clock.
    pub opened: UnixMillis,
    /// The first query to be asked after it opened, until that or a later one has been confirmed.
    pub unconfirmed_from: Option<u64>,
    /// It asks for one confirmation ahead of several queries, so those need none.
    pub confirms_itself: bool,
    pub heard_us: Micros,
    check_at_us: Micros,
    /// When it will have paid for all that it has asked without a login. 0 if it has asked nothing so.
    public_paid_at_us: Micros,
}

impl Session {
    /// Charges it for a query or a subscription without a login, and returns the login that all those count as.
    pub fn read_publicly(&mut self, now_us: Micros) -> Result<Login, QueryError> {
        let paid_at_us = self.public_paid_at_us.max(now_us) + 1_000_000 / PUBLIC_QUERIES_PER_S;
        if paid_at_us > now_us + 2_000_000 {
            return Err(QueryError::Busy);
        }
        self.public_paid_at_us = paid_at_us;
        Ok(Login::first(Identity::PUBLIC))
    }
}

#[derive(Default)]
pub struct Sessions {
    open: Map<ConnectionId, Session>,
    checks: BTreeSet<(Micros, ConnectionId)>,
    /// The checks of those on which nobody has logged in, and so the oldest first.
    strangers: BTreeSet<(Micros, ConnectionId)>,
    logged_in: BTreeSet<(PublicKey, ConnectionId)>,
    pub logouts: Logouts,
    places: Places<ConnectionId>,
    pub replies: Replies,
    /// Connections that have closed, and may still have subscriptions.
    pub closed: Vec<ConnectionId>,
    /// The outcomes of all that have closed. A login inherits them, so that one command reads what the last one wrote.
    departed: Seen,
    /// Each holder's outcomes, on any connection, until their blocks are published.
    unpublished: Map<HolderId, Seen>,
    pub dismissed_total: u64,
}

impl Sessions {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn open(
        &mut self,
        now_us: Micros,
        connection: ConnectionId,
        challenge: [u8; 32],
        certificates: Arc<[CertificateHash]>,
    ) {
        let session = Session {
            challenge,
            certificates,
            senders: Map::default(),
            keys: Vec::new(),
            pending: 0,
            logins: 0,
            bad_logins: 0,
            first: None,
            opened_us: now_us,
            congested: false,
            wants_details: false,
            can_move: false,
            seen: Seen::default(),
            opened: 0,
            unconfirmed_from: None,
            confirms_itself: false,
            heard_us: now_us,
            check_at_us: now_us + LOGIN_TIMEOUT_US,
            public_paid_at_us: 0,
        };
        self.checks.insert((session.check_at_us, connection));
        let oldest = self.strangers.first().map(|&(_, stranger)| stranger);
        let leaver =
            self.places.holders.to_yield_to_stranger(self.strangers.len(), oldest).unwrap_or(connection);
        let leaver = match self.open.get(&leaver).and_then(|session| session.first) {
            Some(first) => self.places.to_give_up(first.holder, leaver),
            None => leaver,
        };
        self.strangers.insert((session.check_at_us, connection));
        self.open.insert(connection, session);
        if self.open.len() > MAX_CONNECTIONS {
            self.dismiss(leaver, format!("busy: this gateway has {MAX_CONNECTIONS} connections"));
        }
    }

    pub fn log_in(&mut self, connection: ConnectionId, key: PublicKey, login: Login) {
        let Identity { sender, holder } = login.identity;
        if self.places.holders.count(holder) >= MAX_CONNECTIONS_PER_HOLDER as usize
            && self.open.get(&connection).is_some_and(|session| session.first.is_none())
        {
            let leaver = self.places.to_yield_within(login.identity).unwrap_or(connection);
            self.dismiss(
                leaver,
                format!("busy: this holder has {MAX_CONNECTIONS_PER_HOLDER} connections here"),
            );
        }
        let Some(session) = self.open.get_mut(&connection) else { return };
        if session.first.is_none() {
            session.first = Some(login.identity);
            session.seen.include(self.departed);
            self.places.insert(login.identity, connection);
            self.strangers.remove(&(session.check_at_us, connection));
        }
        // A second login does not make the connection a newer one than its first did.
        let next_logout = session.senders.get(&sender).unwrap_or(&login).next_logout;
        session.senders.insert(sender, Login { next_logout, ..login });
        self.logouts.note_login(login.next_logout);
        if self.logged_in.insert((key, connection)) {
            session.keys.push(key);
        }
    }

    /// Closes whole connections, and so ends their feeds too. Their other senders log in again.
    pub fn log_out(&mut self, Logout { number, whose }: Logout) {
        if !self.logouts.hear(number) {
            return;
        }
        let (mut connections, reason): (Vec<_>, _) = match whose {
            LoggedOut::Key(key) => {
                let its = self.logged_in.range((key, ConnectionId(0))..=(key, ConnectionId(u64::MAX)));
                (its.map(|&(_, id)| id).collect(), "unavailable: logged out: a key was replaced or retired")
            }
            LoggedOut::Holder(holder) => {
                let is_meant = |it: &Login| it.identity.holder == holder && it.next_logout <= number;
                let its = self.open.iter().filter(|(_, it)| it.senders.values().any(is_meant));
                (
                    its.map(|(&id, _)| id).collect(),
                    "unavailable: logged out: the operator closed this holder's connections",
                )
            }
        };
        connections.sort_unstable();
        connections.into_iter().for_each(|connection| self.dismiss(connection, reason));
    }

    /// Whether a queue of `total` logins, `own` of them this connection's, may take another of its. If
    /// not, the connection ends. The second half of the room is kept for those that ask for little.
    pub fn admit_login(&mut self, connection: ConnectionId, own: usize, total: usize) -> bool {
        if total >= if own < 16 { MAX_LOGINS } else { MAX_LOGINS / 2 } {
            self.dismiss(connection, "busy: too many logins are under way at this gateway");
        }
        self.open.contains_key(&connection)
    }

    pub fn count_bad_signature(&mut self, connection: ConnectionId) {
        let Some(session) = self.get(connection) else { return };
        session.bad_logins += 1;
        if session.bad_logins >= MAX_BAD_LOGINS {
            self.dismiss(connection, format!("invalid: {MAX_BAD_LOGINS} signatures were bad"));
        }
    }

    pub fn get(&mut self, connection: ConnectionId) -> Option<&mut Session> {
        self.open.get_mut(&connection)
    }

    pub fn close(&mut self, connection: ConnectionId) {
        if let Some(session) = self.open.remove(&connection) {
            self.checks.remove(&(session.check_at_us, connection));
            self.strangers.remove(&(session.check_at_us, connection));
            if let Some(first) = session.first {
                self.places.remove(first, connection);
            }
            session.keys.iter().for_each(|&key| _ = self.logged_in.remove(&(key, connection)));
            self.departed.include(session.seen);
            self.closed.push(connection);
        }
    }

    /// Closes a connection and tells the client why.
    pub fn dismiss(&mut self, connection: ConnectionId, reason: impl ToString) {
        if self.open.contains_key(&connection) {
            self.replies.push(connection, Reply::Goodbye { reason: reason.to_string() });
            self.dismissed_total += 1;
            self.close(connection);
        }
    }

    /// Dismisses a quarter of the connections. Those with no login go first, and a holder's second
    /// before anyone's only one, so that a crowd of one holder's cannot push others out. Then the newest go. Its
    /// minted keys count apart from its own.
    pub fn shed(&mut self, is_among: impl Fn(ConnectionId) -> bool) {
        let open = self.open.iter().filter(|&(&id, _)| is_among(id));
        let mut oldest_first: Vec<_> =
            open.map(|(&id, it)| (it.opened_us, id, it.first.map(Identity::party))).collect();
        oldest_first.sort_unstable();
        let mut counts = Map::<(HolderId, bool), u32>::default();
        let rank = |(opened_us, id, holder): (_, _, Option<_>)| {
            let nth =
                holder.map_or(u32::MAX, |holder| *counts.entry(holder).and_modify(|n| *n += 1).or_default());
            Reverse((nth, opened_us, id))
        };
        let mut ranked: Vec<_> = oldest_first.into_iter().map(rank).collect();
        ranked.sort_unstable();
        for &Reverse((_, _, id)) in &ranked[..ranked.len() / 4] {
            self.dismiss(id, "busy: this gateway has more connections than it can serve");
        }
    }

    /// Sends away up to `most` clients that can move and have no copy waiting.
    pub fn send_away(&mut self, most: usize) {
        let ready = self.open.iter().filter(|(_, it)| it.can_move && it.pending == 0);
        for id in ready.map(|(&id, _)| id).take(most).collect::<Vec<_>>() {
            self.dismiss(id, STOPPING);
        }
    }

    pub fn dismiss_all(&mut self) {
        for id in self.open.keys().copied().collect::<Vec<_>>() {
            self.dismiss(id, STOPPING);
        }
    }

    /// Does nothing if the connection has closed.
    pub fn reply(&mut self, connection: ConnectionId, reply: Reply) {
        if self.open.contains_key(&connection) {
            self.replies.push(connection, reply);
        }
    }

    /// Gives one of a connection's waiting copies its final verdict, which is the word of a node to its holder.
    #[inline(always)]
    pub fn settle(&mut self, connection: ConnectionId, source: Option<(NodeId, HolderId)>, reply: Reply) {
        let Some(session) = self.open.get_mut(&connection) else { return };
        session.pending -= 1;
        if let (Some((source, holder)), Reply::Copy { verdict: Verdict::Outcome { outcome, .. }, .. }) =
            (source, &reply)
        {
            session.seen.note(source, outcome.height);
            self.unpublished.entry(holder).or_default().note(source, outcome.height);
        }
        self.replies.push(connection, reply);
    }

    pub fn block_published(&mut self, height: Height) {
        self.unpublished.retain(|_, seen| seen.newest > height);
    }

    /// Makes a connection's reads reflect what `holder` was told on others.
    pub fn share_outcomes(&mut self, connection: ConnectionId, holder: HolderId) {
        if let Some((session, &seen)) = self.open.get_mut(&connection).zip(self.unpublished.get(&holder)) {
            session.seen.include(seen);
        }
    }

    /// Gives a query its answer, which is the word of `source`. A look-up gives an outcome as a verdict does.
    pub fn answer(&mut self, connection: ConnectionId, source: Option<NodeId>, id: u32, answer: Answer) {
        if let (Some(session), Some(source)) = (self.get(connection), source)
            && let Answer::Fate(fate) | Answer::Admin(AdminAnswer::Fate(fate)) = &answer
            && let Fate::Ran { outcome, .. } = fate
        {
            session.seen.note(source, outcome.height);
        }
        self.reply(connection, Reply::Answer { id, answer });
    }

    pub fn seen(&mut self) -> impl Iterator<Item = &mut Seen> {
        self.open
            .values_mut()
            .map(|session| &mut session.seen)
            .chain([&mut self.departed])
            .chain(self.unpublished.values_mut())
    }

    pub fn dismiss_silent(&mut self, now_us: Micros) {
        for _ in 0..TIMEOUTS_PER_TURN {
            let Some(&(_, connection)) = self.checks.first().filter(|&&(at_us, _)| at_us <= now_us) else {
                return;
            };
            let session = self.open.get_mut(&connection).expect("a check is removed with its session");
            if session.senders.is_empty() && session.public_paid_at_us == 0 {
                let seconds = LOGIN_TIMEOUT_US / 1_000_000;
                self.dismiss(connection, format!("timeout: no sender logged in within {seconds} s"));
            } else if now_us >= session.heard_us + IDLE_TIMEOUT_US {
                let seconds = IDLE_TIMEOUT_US / 1_000_000;
                self.dismiss(connection, format!("timeout: nothing was received for {seconds} s"));
            } else {
                self.checks.pop_first();
                let is_stranger = self.strangers.remove(&(session.check_at_us, connection));
                session.check_at_us = session.heard_us + IDLE_TIMEOUT_US;
                self.strangers.extend(is_stranger.then_some((session.check_at_us, connection)));
                self.checks.insert((session.check_at_us, connection));
            }
        }
    }
}
