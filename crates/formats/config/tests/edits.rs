//! What `init` does when the host list of a venue is edited.

mod support;

use std::fs;

use support::{EXAMPLE, SECOND_GATEWAY, edit, init, node, venue};
use tempfile::tempdir;
use tidewater_config::{ClusterFile, Edit, Outcast, tls};

fn assert_the_rest_stay(before: &ClusterFile, after: &ClusterFile) {
    for node in before.nodes().filter(|&node| after.contains(node) && after.generation(node) == 0) {
        assert_eq!(after.host(node), before.host(node), "{node}");
        assert_eq!(after.peer_address(node), before.peer_address(node), "{node}");
        assert_eq!(after.admin_address(node), before.admin_address(node), "{node}");
    }
}

#[test]
fn removing_a_gateway_renumbers_no_other_and_shuts_it_out_for_good() {
    let (dir, before) = venue(EXAMPLE);
    assert_eq!(init(&dir, EXAMPLE, &[]).unwrap(), (before.clone(), Vec::new()));
    let (after, changes) = init(&dir, &EXAMPLE.replace(SECOND_GATEWAY, ""), &[]).unwrap();
    assert_eq!(changes, ["gateway-1 is removed: stop it on 10.0.1.30"]);
    assert_eq!(after.host(node("gateway-2")), "10.0.2.30");
    assert_the_rest_stay(&before, &after);
    assert_eq!(after.admits(node("gateway-1"), 0), Err(Outcast::Unlisted));

    assert!(init(&dir, EXAMPLE, &[]).unwrap_err().ends_with("removed for good: give that line `number = 5`"));
    let (again, changes) = init(&dir, &EXAMPLE.replace("1, home = 3", "5, home = 3"), &[]).unwrap();
    let added = again.nodes_by_host()["10.0.1.30"][0];
    assert_eq!(changes, [format!("{added} is new: start it on 10.0.1.30")]);
    assert_eq!(again.admits(node("gateway-1"), 0), Err(Outcast::Unlisted));
    assert_eq!(after.admits(added, again.generation(added)), Ok(()), "an older file lets a newer node in");
}

#[test]
fn a_node_that_joins_a_host_moves_no_port_there() {
    let (dir, before) = venue(EXAMPLE);
    let (after, changes) = init(&dir, &EXAMPLE.replace("10.0.0.21", "10.0.0.12"), &[]).unwrap();
    assert_eq!(
        changes,
        ["worker-0-1 has moved, and its key on 10.0.0.21 is shut out: start it on 10.0.0.12"]
    );
    assert_the_rest_stay(&before, &after);
    assert_eq!(after.admits(node("worker-0-1"), 0), Err(Outcast::Replaced));
}

#[test]
fn a_replaced_host_gets_new_keys_at_the_same_address() {
    let (dir, before) = venue(EXAMPLE);
    let key = || fs::read(before.folder.host("10.0.1.30").certificate_key(node("gateway-1"))).unwrap();
    let old_key = key();
    let (after, changes) = init(&dir, EXAMPLE, &["10.0.1.30".to_owned()]).unwrap();
    assert_eq!((changes.len(), &after.gateways), (1, &before.gateways));
    assert_ne!(key(), old_key);
    assert_eq!(after.admits(node("gateway-1"), 0), Err(Outcast::Replaced));
    assert!(init(&dir, EXAMPLE, &["typo".to_owned()]).unwrap_err().contains("not in the host list"));
}

#[test]
fn a_low_port_that_was_set_by_hand_moves_no_other() {
    let list = EXAMPLE.replace("10.0.1.30", "10.0.2.30");
    let (dir, before) = venue(&list);
    let (path, address) = (before.folder.cluster_file(), &before.gateways[0].http);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&address.to_string(), "10.0.0.30:443"))
        .unwrap();
    let first_on_its_host = SECOND_GATEWAY.replace("10.0.1.30", "10.0.2.30");
    let (after, _) = init(&dir, &list.replace(&first_on_its_host, ""), &[]).unwrap();
    assert_the_rest_stay(&before, &after);
}

#[test]
fn a_gateway_with_a_public_name_has_it_in_its_certificate_and_is_not_private() {
    let named = r#"{ number = 1, home = 3, host = "127.0.0.1", names = ["trade.example.com"] },"#;
    let (dir, cluster) = venue(&EXAMPLE.replace(SECOND_GATEWAY, named));
    assert!(!cluster.gateways[1].private);
    let renamed = EXAMPLE.replace(SECOND_GATEWAY, &named.replace("trade.", "api."));
    let certificate = || fs::read(cluster.folder.host("127.0.0.1").certificate(node("gateway-1"))).unwrap();
    let old = certificate();
    assert_eq!(init(&dir, &renamed, &[]).unwrap().1, ["gateway-1 has changed: restart it on 127.0.0.1"]);
    assert_ne!(certificate(), old);
    let impostor = renamed.replace("api.example.com", "primary-0.tidewater");
    assert!(init(&dir, &impostor, &[]).unwrap_err().contains("those of nodes"));
}

#[test]
fn four_replicas_in_one_region_are_refused() {
    let crowded = EXAMPLE.replacen("region = 1", "region = 0", 1);
    assert!(init(&tempdir().unwrap(), &crowded, &[]).unwrap_err().contains("region 0 has 4 replicas"));
}

#[test]
fn a_new_authority_leaves_no_certificate_of_the_old_and_its_key_alone_restores_it() {
    let (dir, cluster) = venue(EXAMPLE);
    let (folder, everyone) = (&cluster.folder, cluster.processes().count());
    fs::remove_file(folder.ca_certificate()).unwrap();
    assert_eq!(init(&dir, EXAMPLE, &[]).unwrap().1.len(), 0);

    let old_key = fs::read(folder.ca_key()).unwrap();
    [folder.ca_certificate(), folder.ca_key()].iter().try_for_each(fs::remove_file).unwrap();
    assert_eq!(init(&dir, EXAMPLE, &[]).unwrap().1.len(), everyone);
    let host = ClusterFile::load(&folder.host("10.0.0.11").cluster_file()).unwrap();
    assert!(tls::is_current(&host, node("primary-1")).unwrap());

    fs::write(folder.ca_key(), old_key).unwrap();
    assert!(init(&dir, EXAMPLE, &[]).unwrap_err().contains("it is not the key of"));
}

#[test]
fn an_edit_that_would_stop_the_venue_is_refused_and_writes_nothing() {
    let (dir, before) = venue(EXAMPLE);
    let three = EXAMPLE.replace("\"10.0.1.1", "\"10.9.1.1").replace("10.0.2.10", "10.9.2.10");
    let hosts = ["10.0.0.11", "10.0.0.12", "10.0.1.11", "10.0.2.11"].map(str::to_owned);
    for (text, replaced) in [(&*three.replace("10.0.0.21", "10.9.0.21"), &[][..]), (EXAMPLE, &hosts)] {
        assert!(init(&dir, text, replaced).unwrap_err().contains("would stop the venue"));
        assert_eq!(ClusterFile::load(&before.folder.cluster_file()).unwrap(), before);
    }
    assert!(!init(&dir, &three, &[]).unwrap().0.has_replaced_every_replica());
    let stopped = Edit { is_stopped: true, ..Edit::default() };
    assert!(
        edit(&dir, &EXAMPLE.replace("\"10.0.", "\"10.8."), &stopped).unwrap().0.has_replaced_every_replica()
    );
}

fn without_first_gateway(path: &std::path::Path, keeps: fn(&&str) -> bool) -> ClusterFile {
    let text = fs::read_to_string(path).unwrap().lines().filter(keeps).collect::<Vec<_>>().join("\n");
    let mut tables: Vec<&str> = text.split("[[gateway]]").collect();
    tables.remove(1);
    fs::write(path, tables.join("[[gateway]]")).unwrap();
    ClusterFile::load(path).unwrap()
}

#[test]
fn a_gateway_that_is_deleted_by_hand_moves_no_other() {
    let (_dir, before) = venue(EXAMPLE);
    let after = without_first_gateway(&before.folder.cluster_file(), |_| true);
    assert_eq!(after.gateways, before.gateways[1..]);
    assert_eq!(
        (after.admits(node("gateway-0"), 0), after.renumbered_since(&before)),
        (Err(Outcast::Unlisted), None)
    );
    assert_ne!(after.members_digest(), before.members_digest());
}

#[test]
fn in_a_file_without_numbers_that_is_noticed() {
    let (_dir, before) = venue(EXAMPLE);
    let after = without_first_gateway(&before.folder.cluster_file(), |line| !line.starts_with("number"));
    assert_eq!(after.renumbered_since(&before), Some(node("gateway-1")));
}

#[test]
fn every_setting_that_needs_a_restart_is_in_the_digest() {
    let (dir, before) = venue(EXAMPLE);
    let store = "[store]\nurl = 's3://b'\nendpoint = 'https://s3.example.com'";
    for table in ["[history]\ndiscard_beyond_mb = 1000", store] {
        let (after, _) = init(&dir, &[EXAMPLE, table].concat(), &[]).unwrap();
        assert_ne!(after.settings_digest(), before.settings_digest(), "{table}");
    }
    assert_ne!(
        ClusterFile { certify_first: true, ..before.clone() }.settings_digest(),
        before.settings_digest()
    );
}

#[test]
fn only_the_monitor_and_todays_nodes_may_ask_how_a_node_is() {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    let (dir, before) = venue(EXAMPLE);
    let read =
        |host, name| CertificateDer::from_pem_file(before.folder.host(host).certificate(node(name))).unwrap();
    let (replaced, removed) = (read("10.0.2.30", "gateway-2"), read("10.0.1.30", "gateway-1"));
    let (after, _) = init(&dir, &EXAMPLE.replace(SECOND_GATEWAY, ""), &["10.0.2.30".to_owned()]).unwrap();
    tls::monitor_config(&after).unwrap();
    let monitor = CertificateDer::from_pem_file(after.folder.secrets().join("monitor.pem")).unwrap();
    let callers =
        [monitor, read("10.0.2.30", "gateway-2"), read("10.0.0.11", "primary-1"), replaced, removed];
    assert_eq!(callers.map(|it| tls::may_monitor(&it, &after)), [true, true, true, false, false]);
}

#[test]
fn an_archive_cannot_become_a_plain_follower() {
    let (dir, before) = venue(EXAMPLE);
    let plain = EXAMPLE.replace(", archive = true", "");
    assert!(init(&dir, &plain, &[]).unwrap_err().contains("follower-0 is an archive"));
    assert_eq!(ClusterFile::load(&before.folder.cluster_file()).unwrap(), before);

    let renumbered = plain.replace(
        "number = 0, region = 0, host = \"10.0.0.40\"",
        "number = 1, region = 0, host = \"10.0.0.40\"",
    );
    let (_, changes) = init(&dir, &renumbered.replace("follower = 0", "follower = 1"), &[]).unwrap();
    assert!(changes.contains(&"follower-0 is removed: stop it on 10.0.0.40".to_owned()), "{changes:?}");
}

#[test]
fn a_removed_followers_number_comes_back_only_as_an_archive() {
    let (dir, _) = venue(EXAMPLE);
    let is_its_line = |line: &&str| line.contains("archive = true");
    let without = Vec::from_iter(EXAMPLE.lines().filter(|it| !is_its_line(it))).join("\n");
    let (removed, changes) = init(&dir, &without.replace(", follower = 0", ""), &[]).unwrap();
    assert!(changes.contains(&"follower-0 is removed: stop it on 10.0.0.40".to_owned()), "{changes:?}");

    let refusal = init(&dir, &EXAMPLE.replace(", archive = true", ""), &[]).unwrap_err();
    assert!(refusal.contains("follower-0 was removed") && refusal.contains("`number = 1`"), "{refusal}");
    assert_eq!(ClusterFile::load(&removed.folder.cluster_file()).unwrap(), removed);

    let (_, changes) = init(&dir, EXAMPLE, &[]).unwrap();
    assert!(changes.contains(&"follower-0 is new: start it on 10.0.0.40".to_owned()), "{changes:?}");
}
