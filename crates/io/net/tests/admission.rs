//! Who gets a link, and who loses one.

mod support;

use std::time::{Duration, Instant};

use support::{
    A, B, End, Venue, down, expect_silence, free_address, link, next_events, turn_for_a_while, up,
};
use tidewater_config::tls::Authority;
use tidewater_config::{ClusterFile, NodeName, Relay};
use tidewater_net::News;
use tidewater_types::epoch::Lineage;
use tidewater_types::machine::Command::{Dial, Require, Send};
use tidewater_types::peer::ToPrimary;
use tidewater_types::seal::Rules;
use tidewater_types::{Epoch, GatewayId, NodeId, RelayId, ReplicaId, release};

const GATEWAY: NodeId = NodeId::Gateway(GatewayId(1));

/// Turns `ends`, with `each_turn` between, until the first is expelled. Returns why.
fn expulsion(ends: &mut [&mut End], mut each_turn: impl FnMut(&mut [&mut End])) -> String {
    let start = Instant::now();
    loop {
        assert!(start.elapsed() < Duration::from_secs(60));
        each_turn(ends);
        ends.iter_mut().for_each(|end| end.turn());
        for news in ends[0].net.take_news() {
            if let News::Expelled(reason) = news {
                return reason;
            }
        }
    }
}

fn issue(file: &ClusterFile, node: NodeId) {
    Authority::open(&file.folder).unwrap().issue(file, node, &file.folder).unwrap();
}

#[test]
fn a_node_that_leaves_the_cluster_file_loses_its_link_and_gets_no_other() {
    let mut venue = Venue::new(false);
    issue(&venue.file, GATEWAY);
    let (mut a, mut gateway) = (venue.start(A), venue.start(GATEWAY));
    link((&mut gateway, GATEWAY), (&mut a, A));
    venue.file.gateways.remove(1);
    venue.file.save(&venue.file.folder).unwrap();
    assert_eq!(next_events(1, &mut [&mut a, &mut gateway]), [down(GATEWAY)]);
    assert!(expulsion(&mut [&mut gateway, &mut a], |_| {}).contains("not in the cluster file"));
    while a.net.refused_links() == 0 {
        turn_for_a_while(&mut [&mut a, &mut gateway]);
    }
    assert_eq!(a.seen, []);
}

#[test]
fn a_retired_machine_is_expelled_even_by_a_peer_whose_file_is_out_of_date() {
    let venue = Venue::new(false);
    let (mut a, mut retired) = (venue.start(A), venue.start(B));
    let mut file = venue.file.clone();
    file.replicas[3].primary = free_address();
    file.generations.insert(NodeName(B), 1);
    issue(&file, B);
    let mut successor = End::new(&file, B);
    link((&mut successor, B), (&mut a, A));

    retired.command(Dial(A));
    assert!(expulsion(&mut [&mut retired, &mut a], |_| {}).contains("another machine has replaced it"));
    assert_eq!(a.seen, []);
}

#[test]
fn of_two_live_processes_under_one_name_the_younger_is_expelled() {
    let mut venue = Venue::new(false);
    let (mut a, mut older) = (venue.start(A), venue.start(B));
    link((&mut older, B), (&mut a, A));
    turn_for_a_while(&mut [&mut a, &mut older]);
    venue.file.replicas[3].primary = free_address();
    let mut younger = venue.start(B);
    younger.command(Dial(A));
    let speak = |ends: &mut [&mut End]| ends[1].command(Send(A, ToPrimary::Follow { after: 0 }.into()));
    assert!(expulsion(&mut [&mut younger, &mut older, &mut a], speak).contains("another process"));
    assert!(!older.net.take_news().iter().any(|news| matches!(news, News::Expelled(_))));
}

#[test]
fn nodes_of_different_epochs_hear_of_each_other_and_do_not_link() {
    let venue = Venue::new(false);
    let (mut a, mut b) = (venue.start(A), venue.start(B));
    let restored =
        Lineage { epoch: Epoch(10), plan: 7, since: Epoch(10), begun: true, tag: 1, is_live: false };
    a.net.set_lineage(restored);
    b.command(Dial(A));
    while !b.net.take_news().contains(&News::Lineage(A, restored)) {
        expect_silence(&mut [&mut a, &mut b]);
    }
    b.net.set_lineage(Lineage { plan: 8, ..restored });
    expect_silence(&mut [&mut a, &mut b]);
    b.net.set_lineage(restored);
    assert_eq!(next_events(1, &mut [&mut a, &mut b]), [up(B)]);
}

#[test]
fn peers_with_other_settings_are_counted() {
    let venue = Venue::new(false);
    let (mut a, mut b) =
        (venue.start(A), End::new(&ClusterFile { pace_us: 2 * venue.file.pace_us, ..venue.file.clone() }, B));
    link((&mut b, B), (&mut a, A));
    assert_eq!((a.net.peers_with_other_settings(), b.net.peers_with_other_settings()), (1, 1));
}

#[test]
fn a_follower_with_an_old_file_shuts_out_whom_its_upstream_does() {
    const FOLLOWER: NodeId = NodeId::Follower(tidewater_types::FollowerId(0));
    let mut venue = Venue::new(false);
    venue.file.followers[0].address = free_address();
    venue.file.save(&venue.file.folder).unwrap();
    [GATEWAY, FOLLOWER].into_iter().for_each(|node| issue(&venue.file, node));
    let own = tempfile::tempdir().unwrap();
    let mut old = venue.file.clone();
    old.folder = tidewater_config::Folder::new(own.path());
    old.save(&old.folder).unwrap();
    std::os::unix::fs::symlink(venue.file.folder.ca_certificate(), old.folder.ca_certificate()).unwrap();
    std::os::unix::fs::symlink(venue.file.folder.path().join("certs"), own.path().join("certs")).unwrap();

    let (mut a, mut follower, mut gateway) =
        (venue.start(A), End::new(&old, FOLLOWER), End::new(&old, GATEWAY));
    link((&mut follower, FOLLOWER), (&mut a, A));
    link((&mut gateway, GATEWAY), (&mut follower, FOLLOWER));
    venue.file.gateways.remove(1);
    venue.file.save(&venue.file.folder).unwrap();
    assert_eq!(next_events(1, &mut [&mut gateway, &mut follower, &mut a]), [down(FOLLOWER)]);
    while follower.net.refused_links() == 0 {
        turn_for_a_while(&mut [&mut gateway, &mut follower, &mut a]);
    }
    assert_eq!(gateway.seen, []);
}

#[test]
fn a_file_that_could_not_be_used_is_read_again_though_its_time_and_length_stay() {
    let mut venue = Venue::new(false);
    issue(&venue.file, GATEWAY);
    let (mut a, mut gateway) = (venue.start(A), venue.start(GATEWAY));
    link((&mut gateway, GATEWAY), (&mut a, A));
    venue.file.gateways.remove(1);
    let (path, elsewhere) = (venue.file.folder.cluster_file(), venue.file.folder.host("new"));
    venue.file.save(&elsewhere).unwrap();
    let text = std::fs::read(elsewhere.cluster_file()).unwrap();
    let install = |bytes: &[u8]| {
        std::fs::write(elsewhere.cluster_file(), bytes).unwrap();
        std::fs::File::open(elsewhere.cluster_file()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        std::fs::rename(elsewhere.cluster_file(), &path).unwrap();
    };
    install(&vec![0; text.len()]);
    (0..3).for_each(|_| expect_silence(&mut [&mut a, &mut gateway]));
    install(&text);
    assert_eq!(next_events(1, &mut [&mut a, &mut gateway]), [down(GATEWAY)]);
}

#[test]
fn silent_callers_give_way_to_a_peer() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let venue = Venue::new(false);
    let (mut a, mut b) = (venue.start(A), venue.start(B));
    let call = |number: usize| {
        let socket = std::net::TcpStream::connect(venue.file.peer_address(A).unwrap().to_string()).unwrap();
        socket.set_nonblocking(true).unwrap();
        number.is_multiple_of(50).then(|| a.turn());
        socket
    };
    let silent: Vec<_> = (0..4_200).map(call).collect();
    (0..10).for_each(|_| a.turn());
    let is_closed = |place: usize| silent[place].peek(&mut [0]).is_ok();
    assert!(is_closed(100), "it keeps only the newest 4,096");
    link((&mut b, B), (&mut a, A));
}

#[test]
fn a_peer_is_found_by_its_name() {
    let mut venue = Venue::new(false);
    let port = std::net::TcpListener::bind("localhost:0").unwrap().local_addr().unwrap().port();
    venue.file.replicas[0].primary = format!("localhost:{port}").parse().unwrap();
    venue.file.save(&venue.file.folder).unwrap();
    link((&mut venue.start(B), B), (&mut venue.start(A), A));
}

#[test]
fn an_old_relay_stops_when_the_relay_above_it_has_finalized_and_gets_blocks() {
    let mut venue = Venue::new(false);
    let [root, inner] = [0, 1].map(RelayId);
    for (number, upstream) in [(root, NodeId::Executor(ReplicaId(0))), (inner, NodeId::Relay(root))] {
        let (address, admin, upstreams) = (free_address(), free_address(), vec![NodeName(upstream)]);
        venue.file.relays.push(Relay { number, region: 0, address, admin, upstreams });
        issue(&venue.file, NodeId::Relay(number));
    }
    venue.file.save(&venue.file.folder).unwrap();
    let mut old = venue.start(NodeId::Relay(inner));
    release::play(release::Release::Next);
    let mut new = venue.start(NodeId::Relay(root));
    link((&mut old, NodeId::Relay(inner)), (&mut new, NodeId::Relay(root)));
    new.command(Require(release::TEST_RULES));
    // Until blocks come, the upgrade may have been undone.
    while old.net.is_linked(NodeId::Relay(root)) {
        [&mut old, &mut new].into_iter().for_each(|it| it.turn());
    }
    (old.seen, new.seen) = Default::default();
    expect_silence(&mut [&mut old, &mut new]);
    assert!(!old.net.take_news().iter().any(|news| matches!(news, News::Expelled(_))));
    new.net.set_lineage(Lineage { is_live: true, ..Lineage::default() });
    let reason = expulsion(&mut [&mut old, &mut new], |_| {});
    assert!(reason.starts_with("relay-0 shuts this node out: its release is too old"), "{reason}");
}

#[test]
fn a_host_that_missed_the_undoing_of_an_upgrade_stops_nobody_and_hears_of_the_restore() {
    let venue = Venue::new(false);
    release::play(release::Release::Next);
    let mut absent = venue.start(A);
    absent.command(Require(release::TEST_RULES));
    release::play(release::Release::This);
    let restore = Some(tidewater_config::Restore { epoch: Epoch(10), backup: "00000007".into() });
    let mut restored = End::new(&ClusterFile { restore, ..venue.file.clone() }, B);
    restored.command(Dial(A));
    let verdict = first_news(&mut [&mut restored, &mut absent], |it| {
        matches!(it, News::Refused(_) | News::Expelled(_))
    });
    assert!(matches!(verdict, News::Refused(_)), "{verdict:?}");

    let lineage = Lineage { epoch: Epoch(10), plan: 7, since: Epoch(10), begun: true, tag: 1, is_live: true };
    restored.net.set_lineage(lineage);
    first_news(&mut [&mut absent, &mut restored], |it| *it == News::Lineage(B, lineage));
    assert_eq!(absent.seen, []);
}

/// An end of release 0.5.0, which has seen the chain require `rules`.
fn of_release_0_5_0(venue: &Venue, node: NodeId, rules: Rules, lineage: Lineage) -> End {
    release::play(release::Release::BeforeLast);
    let mut end = venue.start(node);
    end.command(Require(rules));
    end.net.set_lineage(lineage);
    release::play(release::Release::This);
    end
}

#[test]
fn release_0_5_0_gets_a_link_only_once_either_end_knows_that_its_rules_are_in_effect() {
    for (old_knows, new_knows) in [(Rules::V5, Rules::V4), (Rules::V4, Rules::V5)] {
        let venue = Venue::new(false);
        let (mut old, mut new) = (of_release_0_5_0(&venue, A, old_knows, Lineage::default()), venue.start(B));
        new.command(Require(new_knows));
        new.command(Dial(A));
        while !new.net.is_linked(A) {
            [&mut old, &mut new].into_iter().for_each(|it| it.turn());
        }
    }
    let venue = Venue::new(false);
    let later = Lineage { epoch: Epoch(3), begun: true, ..Lineage::default() };
    let (mut old, mut new) = (of_release_0_5_0(&venue, A, Rules::V4, later), venue.start(B));
    old.command(Dial(B));
    expect_silence(&mut [&mut old, &mut new]);
    assert_eq!([old.net.take_news(), new.net.take_news()], [vec![], vec![]]);

    old.net.set_lineage(Lineage { is_live: true, ..later });
    assert!(expulsion(&mut [&mut new, &mut old], |_| {}).contains("stop every node"));
    assert_eq!(old.net.take_news(), []);
}

#[test]
fn a_survey_finds_a_venue_under_old_rules_and_tells_it_nothing() {
    for (rules, is_live, has_old_data, is_found) in [
        (Rules::V4, true, false, true),
        (Rules::V4, false, true, true),
        (Rules::V4, false, false, false),
        (Rules::V5, true, true, false),
    ] {
        let mut venue = Venue::new(false);
        for replica in [1, 2, 4, 6] {
            venue.file.replicas[replica].primary = free_address();
        }
        let mut old = of_release_0_5_0(&venue, A, rules, Lineage { is_live, ..Lineage::default() });
        old.net.take_news();
        let file = venue.file.clone();
        let survey =
            std::thread::spawn(move || tidewater_net::find_an_old_venue(&file, B, has_old_data).unwrap());
        while !survey.is_finished() {
            old.turn();
        }
        assert_eq!(survey.join().unwrap().is_some(), is_found, "{rules}, {is_live}, {has_old_data}");
        assert!(old.seen.is_empty() && old.net.take_news().is_empty());
    }
}

/// Turns `ends` until the first has such news.
fn first_news(ends: &mut [&mut End], is_wanted: impl Fn(&News) -> bool) -> News {
    let start = Instant::now();
    loop {
        assert!(start.elapsed() < Duration::from_secs(60), "no such news came");
        ends.iter_mut().for_each(|end| end.turn());
        if let Some(news) = ends[0].net.take_news().into_iter().find(&is_wanted) {
            return news;
        }
    }
}
