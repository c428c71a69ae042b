//! Logins, timeouts and bad frames.

use ed25519_dalek::Signer;
use tidewater_gateway::ConnectionId;
use tidewater_gateway::limits::*;
use tidewater_types::admin::{LoggedOut, Logout};
use tidewater_types::client::*;
use tidewater_types::login::{Generation, LinkTerms, Signatory};
use tidewater_types::machine::{Command, Machine, Outbox};
use tidewater_types::peer::{Message, ToExecutor, ToGateway};
use tidewater_types::venue::Identity;
use tidewater_types::*;

use crate::rig::*;

const OTHER: ConnectionId = ConnectionId(2);

/// The connection and the reason of the last reply, which must be a failed login or a goodbye.
#[track_caller]
fn complaint(rig: &mut Rig) -> (ConnectionId, String) {
    match rig.replies.pop() {
        Some((connection, Reply::LoginFailed { reason, .. } | Reply::Goodbye { reason })) => {
            (connection, reason)
        }
        other => panic!("expected a complaint, not {other:?}"),
    }
}

#[test]
fn a_signature_is_good_on_its_own_connection_only() {
    let mut rig = Rig::new();
    let challenge = rig.open(OTHER);
    rig.log_in(CLIENT, BOB, &challenge);
    assert!(complaint(&mut rig).1.starts_with("the signature does not match"));
    rig.log_in(OTHER, BOB, &challenge);
    assert!(matches!(rig.replies[..], [(OTHER, Reply::LoggedIn { identity, .. })] if identity.sender == BOB));
}

#[test]
fn an_unknown_key_fails_once_a_slower_replica_would_have_learnt_it() {
    let mut rig = Rig::new();
    let challenge = rig.open(OTHER);
    rig.log_in(OTHER, SenderId(99), &challenge);
    rig.run_ms(200);
    assert_eq!(rig.replies, []);
    rig.run_ms(100);
    assert_eq!(complaint(&mut rig).1, "this public key is not registered");
}

#[test]
fn a_signature_made_for_another_server_is_no_good_here() {
    let mut rig = Rig::new();
    let relayed = login_message(&rig.open(OTHER), CertificateHash::of(b"another venue's gateway"));
    let signature = secret(BOB).sign(&relayed).to_bytes();
    rig.send(OTHER, Request::Login { version: 1, public_key: public(BOB), signature });
    assert!(complaint(&mut rig).1.starts_with("the signature does not match"));
}

const NEWCOMER: SenderId = SenderId(99);

#[test]
fn a_gateway_that_is_cut_off_does_not_call_a_key_unregistered() {
    let mut rig = Rig::new();
    let challenge = rig.open(OTHER);
    rig.sealing = false;
    rig.log_in(OTHER, NEWCOMER, &challenge);
    rig.run_ms(1_500);
    assert!(
        matches!(&rig.take_replies()[..], [Reply::Goodbye { reason }] if reason.starts_with("unavailable"))
    );
}

#[test]
fn a_login_waits_for_an_executor_that_is_behind_its_registration() {
    let mut rig = Rig::new();
    let challenge = rig.open(OTHER);
    for _ in 0..100 {
        rig.backlog_ms += 20;
        rig.run_ms(40);
    }
    rig.log_in(OTHER, NEWCOMER, &challenge);
    rig.run_ms(1_900);
    assert_eq!(rig.replies, []);
    rig.identities.insert(public(NEWCOMER), Identity { sender: NEWCOMER, holder: HolderId(99) });
    rig.run_ms(250);
    assert!(matches!(rig.replies[..], [(OTHER, Reply::LoggedIn { .. })]));
}

#[test]
fn the_local_clock_shows_a_lag_that_was_always_there_unless_it_is_far_out() {
    for (ahead_ms, waits) in [(3_000, true), (3_600_000, false)] {
        let mut rig = Rig::new();
        let challenge = rig.open(OTHER);
        rig.now.wall_ms = rig.venue_ms() + ahead_ms;
        rig.log_in(OTHER, NEWCOMER, &challenge);
        rig.run_ms(2_900);
        assert_eq!(rig.replies.is_empty(), waits);
        rig.run_ms(600);
        assert_eq!(complaint(&mut rig).1, "this public key is not registered");
    }
}

#[test]
fn a_key_is_minted_only_with_its_own_consent_to_that_minter() {
    let mut rig = Rig::new();
    for (signer, minter, passes) in [(ALICE, ALICE, false), (NEWCOMER, BOB, false), (NEWCOMER, ALICE, true)] {
        let proof = Box::new(secret(signer).sign(&mint_message(minter)).to_bytes());
        let entry =
            Entry { action: Action::MintAgent { public_key: public(NEWCOMER), proof }, ..rig.cancel() };
        rig.submit(1, &entry);
        assert_eq!(rig.submissions.len(), usize::from(passes));
        assert_eq!(matches!(rig.verdicts()[..], [(1, Verdict::Refused(Refusal::Invalid(_)))]), !passes);
    }
    assert_eq!(rig.metric("gateway_copies_total"), 3.0);
}

/// Sends one of Alice's on each of many new connections, and runs no job.
fn flood_with_mints(rig: &mut Rig, connections: u64) {
    let proof = Box::new(secret(NEWCOMER).sign(&mint_message(ALICE)).to_bytes());
    let action = Action::MintAgent { public_key: public(NEWCOMER), proof };
    let connections = (100..100 + connections).map(ConnectionId);
    for connection in connections.clone() {
        rig.gateway.open(rig.now, connection);
        rig.gateway.vouch(rig.now, connection, public(ALICE));
    }
    rig.settle();
    rig.replies.clear();
    for connection in connections {
        let entry = Entry { action: action.clone(), ..rig.cancel() };
        rig.gateway.handle_request(rig.now, connection, Request::Submit { id: 1, entry });
    }
}

#[test]
fn a_mint_counts_from_its_arrival_and_seals_wait_a_while_for_its_proof_to_be_checked() {
    let mut rig = Rig::new();
    let arrived = rig.gateway.published();
    flood_with_mints(&mut rig, 1);
    rig.gateway.poll(rig.now, &mut Outbox::default()).unwrap();
    let job = rig.gateway.jobs().next().unwrap();
    rig.run_ms(30);
    assert!(rig.gateway.published() > arrived && rig.watermarks[&worker(0)] == Some(arrived));
    rig.run_ms(30);
    assert!(rig.watermarks[&worker(0)] > Some(arrived));
    rig.gateway.handle_done(rig.now, job.run());
    rig.settle();
    let mint = rig.submission().1.entry;
    rig.notify(&mint, ran(&mint));
    assert!(matches!(rig.replies[..], [(_, Reply::Copy { arrived: told, .. })] if told == arrived));
}

#[test]
fn seals_wait_for_no_mint_whose_connection_has_closed() {
    let mut rig = Rig::new();
    let arrived = rig.gateway.published();
    flood_with_mints(&mut rig, 1);
    rig.gateway.close(ConnectionId(100));
    rig.run_ms(30);
    assert!(rig.watermarks[&worker(0)] > Some(arrived));
}

#[test]
fn one_holders_mints_delay_no_login_however_many_connections_they_use() {
    let mut rig = Rig::new();
    let challenge = rig.open(OTHER);
    flood_with_mints(&mut rig, 1_000);
    let signature = secret(BOB).sign(&login_message(&challenge, CERTIFICATE)).to_bytes();
    rig.gateway.handle_request(
        rig.now,
        OTHER,
        Request::Login { version: 1, public_key: public(BOB), signature },
    );
    rig.gateway.poll(rig.now, &mut Outbox::default()).unwrap();
    let first = rig.gateway.jobs().next().unwrap();
    rig.gateway.handle_done(rig.now, first.run());
    let mut out = Outbox::default();
    rig.gateway.poll(rig.now, &mut out).unwrap();
    assert!(
        out.0.iter().any(|it| matches!(it, Command::Send(_, Message::Executor(ToExecutor::Identify(_)))))
    );
}

#[test]
fn a_mint_whose_proof_cannot_be_checked_in_time_is_unavailable() {
    let mut rig = Rig::new();
    flood_with_mints(&mut rig, 1_000);
    rig.gateway.poll(rig.now, &mut Outbox::default()).unwrap();
    let stuck = rig.gateway.jobs().count();
    rig.run_ms(1_100);
    assert_eq!(rig.verdicts(), vec![(1, Verdict::Refused(Refusal::Unavailable)); 1_000 - 32 * stuck]);
}

#[test]
fn shedding_takes_strangers_then_a_holders_further_connections_then_the_newest() {
    let mut rig = Rig::new();
    let (stranger, second) = (ConnectionId(2), ConnectionId(3));
    rig.open(stranger);
    rig.connect(second, &[ALICE]);
    for number in 3..8 {
        rig.run_ms(1);
        rig.connect(ConnectionId(100 - u64::from(number)), &[SenderId(number)]);
    }
    for gone in [vec![stranger, second], vec![ConnectionId(93)], vec![ConnectionId(94)]] {
        rig.gateway.shed_connections(|_| true);
        rig.settle();
        assert_eq!(Vec::from_iter(rig.replies.drain(..).map(|(connection, _)| connection)), gone);
    }
}

#[test]
fn nobody_logs_in_with_a_weak_key() {
    let mut rig = Rig::new();
    // The neutral point as the key and as R, with s = 0, passes the plain check for any message.
    let (mut key, mut signature) = ([0; 32], [0; 64]);
    (key[0], signature[0]) = (1, 1);
    rig.send(CLIENT, Request::Login { version: 1, public_key: PublicKey(key), signature });
    assert!(complaint(&mut rig).1.starts_with("the signature does not match"));
}

#[test]
fn another_version_is_refused_by_number() {
    let mut rig = Rig::new();
    rig.send(CLIENT, Request::Login { version: 9, public_key: public(BOB), signature: [0; 64] });
    assert_eq!(complaint(&mut rig).1, "this gateway speaks version 1, not 9");
}

#[test]
fn a_pile_of_bad_logins_delays_no_other_and_ends_its_connection() {
    let mut rig = Rig::new();
    let challenge = rig.open(OTHER);
    for _ in 0..10_000 {
        let login = Request::Login { version: 1, public_key: public(BOB), signature: [1; 64] };
        rig.gateway.handle_request(rig.now, CLIENT, login);
    }
    rig.log_in(OTHER, BOB, &challenge);
    assert!(matches!(rig.replies.pop(), Some((OTHER, Reply::LoggedIn { .. }))));
    assert_eq!(complaint(&mut rig), (CLIENT, "invalid: 16 signatures were bad".to_owned()));
    assert_eq!(rig.replies.len(), MAX_BAD_LOGINS as usize);
}

#[test]
fn a_login_survives_a_change_of_executor_but_not_the_loss_of_all() {
    let mut rig = Rig::new();
    let challenge = rig.open(OTHER);
    rig.faults.insert(executor(0), Fault::Silent);
    rig.log_in(OTHER, BOB, &challenge);
    rig.run_ms(300);
    assert!(matches!(rig.take_replies()[..], [Reply::LoggedIn { .. }]));

    rig.faults.extend((0..7).map(|replica| (executor(replica), Fault::Silent)));
    rig.log_in(OTHER, ALICE, &challenge);
    rig.run_ms(ANSWER_TIMEOUT_US / 1000);
    assert!(complaint(&mut rig).1.starts_with("unavailable"));
}

#[test]
fn silent_connections_time_out_and_pings_keep_one_open() {
    let mut rig = Rig::new();
    let pinging = ConnectionId(3);
    rig.open(OTHER);
    rig.connect(pinging, &[BOB]);
    rig.send(OTHER, Request::Ping { id: 0 });
    rig.run_ms(LOGIN_TIMEOUT_US / 1000);
    assert_eq!(complaint(&mut rig), (OTHER, "timeout: no sender logged in within 30 s".to_owned()));
    rig.send(pinging, Request::Ping { id: 0 });
    rig.run_ms((IDLE_TIMEOUT_US - LOGIN_TIMEOUT_US) / 1000);
    assert_eq!(complaint(&mut rig), (CLIENT, "timeout: nothing was received for 300 s".to_owned()));
    assert_eq!(rig.metric("gateway_connections"), 1.0);
}

#[test]
fn an_oversized_frame_is_refused_by_its_length_alone() {
    let mut rig = Rig::new();
    rig.gateway.handle_bytes(rig.now, CLIENT, &(MAX_REQUEST_BYTES as u32 + 1).to_le_bytes());
    rig.settle();
    assert_eq!(complaint(&mut rig).1, "invalid: a frame of 16385 bytes is over the limit of 16384");
}

#[test]
fn nothing_follows_a_goodbye() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    rig.gateway.handle_bytes(rig.now, CLIENT, &[1, 0, 0, 0, 200]);
    rig.send(CLIENT, Request::Ping { id: 0 });
    rig.notify(&entry, ran(&entry));
    assert!(complaint(&mut rig).1.starts_with("invalid: a frame is not a request"));
    assert_eq!(rig.replies, []);
    assert_eq!(rig.metric("gateway_pending_copies"), 0.0);
}

#[test]
fn one_holder_cannot_take_every_place() {
    let mut rig = Rig::new();
    let connect = |rig: &mut Rig, number| {
        rig.gateway.open(rig.now, ConnectionId(number));
        rig.gateway.vouch(rig.now, ConnectionId(number), public(ALICE));
        rig.settle();
    };
    (1..=MAX_CONNECTIONS_PER_HOLDER).for_each(|n| connect(&mut rig, 1 + u64::from(n)));
    assert_eq!(
        complaint(&mut rig),
        (ConnectionId(10_001), "busy: this holder has 10000 connections here".to_owned())
    );
    rig.connect(ConnectionId(15_000), &[BOB, ALICE]);
    rig.gateway.close(CLIENT);
    rig.connect(ConnectionId(15_001), &[ALICE]);
}

#[test]
fn strangers_give_way_and_then_the_holder_with_the_most() {
    let mut rig = Rig::new();
    let busy = "busy: this gateway has 16000 connections".to_owned();
    let (last, newcomer, refused) = (MAX_CONNECTIONS as u64, ConnectionId(20_000), ConnectionId(20_001));
    (2..=last).for_each(|n| rig.gateway.open(rig.now, ConnectionId(n)));
    rig.connect(newcomer, &[BOB]);
    assert_eq!(complaint(&mut rig), (OTHER, busy.clone()));

    for number in 3..=last {
        // Only the holder of the first two has more than one.
        let (id, key) = (number.max(4) as u32, PublicKey(Digest::of(&number.to_le_bytes()).0));
        rig.identities.insert(key, Identity { sender: SenderId(id), holder: HolderId(id) });
        rig.gateway.vouch(rig.now, ConnectionId(number), key);
    }
    rig.settle();
    rig.connect(ConnectionId(19_000), &[SenderId(1)]);
    assert_eq!(complaint(&mut rig), (ConnectionId(4), busy.clone()));
    rig.gateway.open(rig.now, refused);
    rig.settle();
    assert_eq!(complaint(&mut rig), (refused, busy));
}

#[test]
fn a_key_that_was_revoked_while_the_executor_failed_is_logged_out_by_the_next() {
    let mut rig = Rig::new();
    rig.connect(OTHER, &[BOB]);
    rig.logouts.push(LoggedOut::Key(public(BOB)));
    rig.faults.insert(executor(0), Fault::Down);
    rig.run_ms(100);
    assert_eq!(complaint(&mut rig), (OTHER, "unavailable: logged out: a key was replaced or retired".into()));
    assert_eq!(rig.metric("gateway_connections"), 1.0);
}

#[test]
fn a_disconnection_that_was_missed_closes_the_connections_from_before_it() {
    let mut rig = Rig::new();
    rig.logouts.push(LoggedOut::Holder(HolderId(ALICE.0)));
    rig.connect(OTHER, &[ALICE]);
    rig.faults.insert(executor(0), Fault::Down);
    rig.run_ms(100);
    let reason = "unavailable: logged out: the operator closed this holder's connections";
    assert_eq!(complaint(&mut rig), (CLIENT, reason.into()));
    assert_eq!(rig.metric("gateway_connections"), 1.0);
}

#[test]
fn a_new_executor_is_asked_only_for_the_logouts_that_were_missed() {
    let (mut rig, page) = (Rig::new(), Logout::PAGE as u32);
    rig.connect(OTHER, &[BOB]);
    rig.logouts = vec![LoggedOut::Key(PublicKey([9; 32])); 2 * Logout::PAGE];
    rig.logouts.push(LoggedOut::Key(public(BOB)));
    for failing in [0, 1] {
        rig.faults.insert(executor(failing), Fault::Down);
        rig.run_ms(100);
    }
    assert_eq!(rig.rechecked_from, [0, page, 2 * page, 2 * page + 1]);
    assert_eq!(complaint(&mut rig).0, OTHER);
}

#[test]
fn a_key_that_a_lagging_executor_let_in_after_its_logout_is_logged_out_by_the_next() {
    let (mut rig, whose) = (Rig::new(), LoggedOut::Key(public(BOB)));
    rig.hear(executor(1), ToGateway::LogOut(vec![Logout { number: 0, whose }]));
    rig.connect(OTHER, &[BOB]);
    rig.logouts.push(whose);
    rig.faults.insert(executor(0), Fault::Down);
    rig.run_ms(100);
    assert_eq!(complaint(&mut rig).0, OTHER);
}

#[test]
fn an_executor_that_wakes_with_an_old_answer_logs_nobody_in() {
    let mut rig = Rig::new();
    let (challenge, login) = (rig.open(OTHER), rig.login(&public(BOB)));
    rig.identities.remove(&public(BOB));
    rig.log_in(OTHER, BOB, &challenge);
    rig.hear(executor(1), ToGateway::Identified { time: 1, keys: vec![(public(BOB), login)] });
    rig.run_ms(600);
    assert_eq!(complaint(&mut rig), (OTHER, NOT_REGISTERED.into()));
}

#[test]
fn an_old_answer_of_the_executor_in_use_logs_nobody_in() {
    let mut rig = Rig::new();
    let (challenge, login) = (rig.open(OTHER), rig.login(&public(BOB)));
    rig.identities.remove(&public(BOB));
    rig.log_in(OTHER, BOB, &challenge);
    let time = rig.venue_ms() - 12_000;
    rig.hear(executor(0), ToGateway::Identified { time, keys: vec![(public(BOB), login)] });
    rig.run_ms(600);
    assert_eq!(complaint(&mut rig), (OTHER, NOT_REGISTERED.into()));
}

#[test]
fn a_gateway_with_no_blocks_logs_nobody_in() {
    let mut rig = Rig::new();
    let challenge = rig.open(OTHER);
    rig.sealing = false;
    rig.run_ms(1_500);
    rig.log_in(OTHER, BOB, &challenge);
    assert!(complaint(&mut rig).1.starts_with("unavailable"));
}

#[test]
fn a_copy_says_which_key_and_which_agent_it_came_by() {
    let mut rig = Rig::new();
    rig.generation = Generation(2);
    rig.connect(OTHER, &[ALICE]);
    rig.submit_order(1);
    assert_eq!(rig.submission().1.signatory, None);
    let entry = rig.cancel();
    let link = LinkTerms { agent: Some([7; 20]), expires: Some(9) };
    rig.gateway.submit_for_link(rig.now, OTHER, 2, entry, link);
    rig.settle();
    let signatory = Signatory { generation: Generation(2), link };
    assert_eq!(rig.submission().1.signatory, Some(Box::new(signatory)));
}

#[test]
fn a_minted_key_with_all_of_its_holders_connections_gives_way_to_its_owner_and_its_siblings() {
    let mut rig = Rig::new();
    for sender in [SenderId(5), SenderId(6)] {
        rig.identities.insert(public(sender), Identity { sender, holder: HolderId(BOB.0) });
    }
    let last = 1 + u64::from(MAX_CONNECTIONS_PER_HOLDER);
    for connection in (2..=last).map(ConnectionId) {
        rig.gateway.open(rig.now, connection);
        rig.gateway.vouch(rig.now, connection, public(SenderId(5)));
    }
    rig.settle();
    for (sender, place) in [(BOB, 0), (SenderId(6), 1)] {
        rig.connect(ConnectionId(15_000 + place), &[sender]);
        assert_eq!(complaint(&mut rig).0, ConnectionId(last - place));
    }
}
