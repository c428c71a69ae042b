use std::collections::BTreeMap;
use std::time::Instant;

use tidewater_cluster::Report;
use tidewater_config::NodeName;
use tidewater_types::machine::Status;
use tidewater_types::{GatewayId, ReplicaId};

use super::*;

const PATIENCE: Duration = Duration::from_secs(120);
const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));

fn primary(number: u8) -> NodeId {
    NodeId::Primary(ReplicaId(number))
}

/// Rules that it has announced take effect after a second.
struct Scripted {
    now: Instant,
    rules: u16,
    announced: Option<Instant>,
    /// What each node can run.
    builds: BTreeMap<NodeId, u16>,
    term: u8,
    /// Until then nobody leads.
    elected: Instant,
    /// Judges each order, and may change the venue.
    on_order: fn(&mut Self, u16) -> Reply,
    orders: Vec<(NodeId, u16)>,
}

impl Scripted {
    fn under(rules: u16, on_order: fn(&mut Self, u16) -> Reply) -> Self {
        let builds = (0..7).map(primary).chain([GATEWAY]).map(|node| (node, 7)).collect();
        let now = Instant::now();
        Self { now, rules, announced: None, builds, term: 0, elected: now, on_order, orders: Vec::new() }
    }

    fn take(&mut self, rules: u16) -> Reply {
        assert_eq!((rules, self.announced.replace(self.now)), (self.rules + 1, None));
        Reply::Taken
    }

    fn change_leader(&mut self, within: Duration) -> Reply {
        (self.term, self.elected) = (self.term + 1, self.now + within);
        Reply::Refused("this replica does not lead".into())
    }

    fn finalize(&mut self) -> Result<Finalized> {
        take_every_step(self, &[], PATIENCE)
    }
}

impl Venue for Scripted {
    fn look(&mut self) -> Sample {
        let report = |(&node, newest): (&NodeId, &u16)| {
            let mut status = Status::default();
            status.add("build", &[("rules", &newest.to_string())], 1.0);
            status.add("rules", &[], self.rules.into());
            status.add("rules_required", &[], (self.rules + u16::from(self.announced.is_some())).into());
            status.add("term", &[], self.term.into());
            status.add("leading", &[], (node == primary(self.term % 7) && self.now >= self.elected).into());
            let (venue, usage) = Default::default();
            (node, Report { node: NodeName(node), venue, responsive: true, status, usage })
        };
        let reports = self.builds.iter().map(report).collect();
        Sample { taken: self.now, unix_s: 0.0, reports, silent: BTreeMap::new() }
    }

    fn order(&mut self, leader: NodeId, rules: u16) -> Result<Reply> {
        self.orders.push((leader, rules));
        Ok((self.on_order)(self, rules))
    }

    fn wait(&mut self) {
        self.now += LOOK_EVERY;
        let now = self.now;
        self.rules += u16::from(self.announced.take_if(|at| now >= *at + Duration::from_secs(1)).is_some());
    }
}

#[test]
fn it_takes_every_step_to_the_newest_rules() {
    for (from, steps) in [(5, &[6, 7][..]), (6, &[7])] {
        let mut venue = Scripted::under(from, Scripted::take);
        assert_eq!(venue.finalize().unwrap(), Finalized::Now(7));
        assert!(venue.orders.iter().map(|it| &it.1).eq(steps));
        assert_eq!(venue.finalize().unwrap(), Finalized::Already(7));
    }
}

#[test]
fn a_node_that_could_take_only_the_first_step_keeps_it_from_taking_any() {
    let mut venue = Scripted::under(5, Scripted::take);
    venue.builds.insert(GATEWAY, 6);
    let cause = "gateway-0 can run only rules up to 6. Upgrade it first.";
    assert_eq!(venue.finalize().unwrap(), Finalized::Refused(vec![cause.into()]));
    assert_eq!(venue.orders, []);
}

#[test]
fn a_leader_that_falls_as_it_is_asked_is_followed_by_the_next() {
    let at_once: fn(&mut Scripted, u16) -> Reply =
        |it, rules| if it.term == 0 { it.change_leader(Duration::ZERO) } else { it.take(rules) };
    let after_a_gap: fn(&mut Scripted, u16) -> Reply =
        |it, rules| if it.term == 0 { it.change_leader(TAKEOVER_WITHIN / 2) } else { it.take(rules) };
    for on_order in [at_once, after_a_gap] {
        let mut venue = Scripted::under(6, on_order);
        assert_eq!(venue.finalize().unwrap(), Finalized::Now(7));
        assert_eq!(venue.orders, [(primary(0), 7), (primary(1), 7)]);
    }
}

#[test]
fn it_is_refused_if_no_leader_follows_and_at_once_if_the_same_one_refuses() {
    let mut venue = Scripted::under(6, |it, _| it.change_leader(2 * TAKEOVER_WITHIN));
    assert_eq!(venue.finalize().unwrap(), Finalized::Refused(vec!["No replica leads.".into()]));

    let mut venue = Scripted::under(6, |_, _| Reply::Refused("too few".into()));
    assert_eq!(venue.finalize().unwrap(), Finalized::Refused(vec!["primary-0 says: too few.".into()]));
    assert_eq!(venue.orders.len(), 1);
}

#[test]
fn an_order_that_is_lost_with_its_leader_is_given_again() {
    let mut venue = Scripted::under(6, |it, rules| {
        if it.term > 0 {
            return it.take(rules);
        }
        it.change_leader(2 * TAKEOVER_WITHIN);
        Reply::Taken
    });
    assert_eq!(venue.finalize().unwrap(), Finalized::Now(7));
}

#[test]
fn after_the_first_step_it_never_says_that_nothing_has_changed() {
    let mut venue = Scripted::under(5, |it, rules| {
        it.builds.insert(GATEWAY, 6);
        it.take(rules)
    });
    let error = venue.finalize().unwrap_err().to_string();
    assert!(error.starts_with("rules 7 are not in effect yet. gateway-0 can run only"), "{error}");

    venue.builds.insert(GATEWAY, 7);
    venue.on_order = Scripted::take;
    assert_eq!(venue.finalize().unwrap(), Finalized::Now(7));
}
