//! What `init` does when the host list of a venue is edited.

use std::fs;

use tempfile::{TempDir, tempdir};
use tidewater_config::{ClusterFile, Edit, Folder, HostList, NodeName, Outcast, tls};
use tidewater_types::NodeId;

const EXAMPLE: &str = include_str!("../../../../deploy/hosts.toml");
const SECOND_GATEWAY: &str = r#"{ home = 3, host = "10.0.1.30" },"#;

fn init(dir: &TempDir, text: &str, replaced: &[String]) -> Result<(ClusterFile, Vec<String>), String> {
    edit(dir, text, &Edit { replaced: replaced.to_vec(), is_stopped: false })
}

fn edit(dir: &TempDir, text: &str, edit: &Edit) -> Result<(ClusterFile, Vec<String>), String> {
    let path = dir.path().join("hosts.toml");
    fs::write(&path, text).unwrap();
    let hosts = HostList::load(&path).map_err(|error| error.to_string())?;
    let (cluster, changes) =
        hosts.provision_replacing(&Folder::new(dir.path()), edit).map_err(|error| error.to_string())?;
    assert_eq!(ClusterFile::load(&cluster.folder.cluster_file()).unwrap(), cluster);
    Ok((cluster, changes.iter().flatten().map(ToString::to_string).collect()))
}

fn venue(text: &str) -> (TempDir, ClusterFile) {
    let dir = tempdir().unwrap();
    let (cluster, _) = init(&dir, text, &[]).unwrap();
    (dir, cluster)
}

fn node(name: &str) -> NodeId {
    name.parse::<NodeName>().unwrap().0
}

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

    let (again, changes) = init(&dir, EXAMPLE, &[]).unwrap();
    let added = again.nodes_by_host()["10.0.1.30"][0];
    assert_eq!(changes, [format!("{added} is new: start it on 10.0.1.30")]);
    assert_eq!(again.admits(node("gateway-1"), 0), Err(Outcast::Unlisted));
    assert_eq!(after.admits(added, again.generation(added)), Ok(()), "an older file lets a newer node in");
}

#[test]
fn a_node_that_joins_a_host_moves_no_port_there() {
    let (dir, before) = venue(EXAMPLE);
    let (after, changes) = init(&dir, &EXAMPLE.replace("10.0.0.21", "10.0.0.12"), &[]).unwrap();
    assert_eq!(changes, ["worker-0-1 has moved, and 10.0.0.21 is shut out: start it on 10.0.0.12"]);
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
fn of_two_nodes_on_one_host_the_one_that_was_deleted_is_removed() {
    let archive = r#"{ region = 0, host = "10.0.0.40", archive = true },"#;
    let named = SECOND_GATEWAY.replace(" }", r#", names = ["a.example.com"] }"#);
    let plain = archive.replace(", archive = true", "");
    let list = EXAMPLE.replace(", follower = 0", "");
    for (kept, deleted, name) in [(SECOND_GATEWAY, named, "gateway-1"), (archive, plain, "follower-0")] {
        let (dir, before) = venue(&list.replace(kept, &[&deleted, kept].concat()));
        let (after, changes) = init(&dir, &list, &[]).unwrap();
        assert!(!after.contains(node(name)), "{changes:?}");
        assert_the_rest_stay(&before, &after);
    }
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
fn a_number_never_passes_between_a_public_and_a_private_gateway() {
    let (dir, _) = venue(EXAMPLE);
    let private = SECOND_GATEWAY.replace(" }", ", private = true }");
    let (after, _) = init(&dir, &EXAMPLE.replace(SECOND_GATEWAY, &private), &[]).unwrap();
    assert!(!after.contains(node("gateway-1")));
}

#[test]
fn a_gateway_with_a_public_name_has_it_in_its_certificate_and_is_not_private() {
    let named = r#"{ home = 3, host = "127.0.0.1", names = ["trade.example.com"] },"#;
    let (dir, cluster) = venue(&EXAMPLE.replace(SECOND_GATEWAY, named));
    assert!(!cluster.gateways[1].is_private());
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

const LAST_REPLICA: &str = r#"{ region = 2, host = "10.0.2.11" },"#;

#[test]
fn replicas_keep_their_numbers_wherever_they_stand_in_the_list() {
    let (dir, before) = venue(EXAMPLE);
    let dead = r#"{ region = 0, host = "10.0.0.11" },"#;
    let appended = [LAST_REPLICA, &dead.replace(".11", ".99")].concat();
    let text = EXAMPLE.replace(dead, "").replace(LAST_REPLICA, &appended);
    let (after, changes) = init(&dir, &text, &[]).unwrap();
    assert_eq!(changes.len(), 3, "{changes:?}");
    assert_eq!(changes[0], "primary-1 has moved, and 10.0.0.11 is shut out: start it on 10.0.0.99");
    assert_the_rest_stay(&before, &after);

    let mut lines: Vec<&str> = text.lines().collect();
    let first = lines.iter().position(|line| *line == "replica = [").unwrap() + 1;
    lines[first..first + 7].reverse();
    let mut reversed = after.clone();
    let places = [Some(6), None, Some(5), Some(4), Some(3), Some(2), Some(0)];
    reversed.replicas.iter_mut().zip(places).for_each(|(it, place)| it.listed = place);
    assert_eq!(init(&dir, &lines.join("\n"), &[]).unwrap(), (reversed, Vec::new()));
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
fn a_deployed_gateway_on_loopback_may_be_behind_a_proxy() {
    let (_dir, cluster) = venue(&EXAMPLE.replace("10.0.1.30", "127.0.0.1"));
    assert!(!cluster.gateways[1].is_private());
    let path = cluster.folder.cluster_file();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("private = false", "")).unwrap();
    assert!(!ClusterFile::load(&path).unwrap().gateways[1].is_private());
}

#[test]
fn a_gateway_that_is_made_public_leaves_its_address_to_no_private_one() {
    let replicas = ["{ region = 0, host = '127.0.0.1' }"; 7].join(", ");
    let list = |setting: &str| {
        format!(
            "version = 1\nshards = 1\nround_trips_ms = [[2]]\nreplica = [{replicas}]\n\
             gateway = [{{ home = 0, host = '127.0.0.1'{setting} }}]"
        )
    };
    for trusted in ["", ", private = true"] {
        let (dir, before) = venue(&list(trusted));
        let (after, _) = init(&dir, &list(", private = false"), &[]).unwrap();
        let private = Vec::from_iter(after.gateways.iter().filter(|it| it.is_private()));
        assert_eq!(private.len(), 1);
        assert_ne!(private[0].http, before.gateways[0].http, "a proxy in front of it now reaches this");
        assert_eq!(init(&dir, &list(", private = false"), &[]).unwrap(), (after, Vec::new()));
    }
}

#[test]
#[should_panic(expected = "known issue: a proxy in front of a venue on one machine")]
fn known_issue_init_trusts_no_gateway_unasked_on_one_machine() {
    let list = EXAMPLE.replace(", private = true", "").replace("\"10.", "\"127.");
    assert!(
        !venue(&list).1.gateways[0].is_private(),
        "known issue: a proxy in front of a venue on one machine"
    );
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
fn a_reordered_list_keeps_its_numbers_when_every_address_changes() {
    let (dir, _) = venue(EXAMPLE);
    let swapped = EXAMPLE.replace("0.0.11", "0.0.X").replace("0.0.12", "0.0.11").replace("0.0.X", "0.0.12");
    assert_eq!(init(&dir, &swapped, &[]).unwrap().0.host(node("primary-1")), "10.0.0.11");
    let stopped = Edit { is_stopped: true, ..Edit::default() };
    let (moved, _) = edit(&dir, &swapped.replace("\"10.0.", "\"10.8."), &stopped).unwrap();
    assert_eq!(moved.host(node("primary-1")), "10.8.0.11");
}

#[test]
fn a_list_whose_order_and_addresses_change_at_once_is_refused() {
    let (dir, before) = venue(EXAMPLE);
    let mut lines: Vec<&str> = EXAMPLE.lines().collect();
    let first = lines.iter().position(|line| line.contains("10.0.0.10")).unwrap();
    lines[first..first + 7].rotate_left(1);
    let (moved, stopped) =
        (lines.join("\n").replace("\"10.0.", "\"10.8."), Edit { is_stopped: true, ..Edit::default() });
    let error = edit(&dir, &moved, &stopped).unwrap_err().to_string();
    assert!(error.contains("nothing says which replica"), "{error}");
    assert_eq!(ClusterFile::load(&before.folder.cluster_file()).unwrap(), before);
}

#[test]
fn a_follower_that_moves_keeps_its_number_when_another_is_deleted() {
    let archive = r#"{ region = 0, host = "10.0.0.40", archive = true },"#;
    let both = EXAMPLE.replace(archive, &format!(r#"{{ region = 0, host = "10.0.0.40" }}, {archive}"#));
    let (dir, before) = venue(&both);
    assert_eq!(before.followers.iter().map(|it| it.archive).collect::<Vec<_>>(), [false, true]);
    let (after, _) = init(&dir, &EXAMPLE.replace("10.0.0.40", "10.0.0.41"), &[]).unwrap();
    assert!(!after.contains(node("follower-0")));
    assert_eq!(after.host(node("follower-1")), "10.0.0.41");
}

const STOPPED: Edit = Edit { replaced: Vec::new(), is_stopped: true };

/// Of a venue that discards old blocks. A line is a region, the end of an address, and whether it is an archive.
fn with_followers(lines: &[(u8, u8, bool)]) -> String {
    let table = |(region, host, archive): &(u8, u8, bool)| {
        format!("[[follower]]\nregion = {region}\nhost = '10.0.0.{host}'\narchive = {archive}\n")
    };
    let (top, _) = EXAMPLE.split_once("follower = [").unwrap();
    format!("{top}{}[history]\ndiscard_beyond_mb = 1000", lines.iter().map(table).collect::<String>())
}

fn archives(cluster: &ClusterFile) -> Vec<u16> {
    cluster.follower_ids().filter(|&id| cluster.follower(id).archive).map(|id| id.0).collect()
}

#[test]
fn an_archive_keeps_its_number_when_regions_on_its_host_change() {
    for (old, new) in [([0, 0], [1, 1]), ([0, 1], [1, 0]), ([0, 1], [1, 2]), ([0, 1], [2, 0])] {
        let (dir, _) = venue(&with_followers(&[(old[0], 40, true), (old[1], 40, false)]));
        let edited = with_followers(&[(new[1], 40, false), (new[0], 40, true)]);
        assert_eq!(archives(&init(&dir, &edited, &[]).unwrap().0), [0], "{old:?} {new:?}");
    }
}

#[test]
fn an_archive_becomes_a_plain_follower_only_by_an_edit_that_says_nothing_else() {
    let (dir, before) = venue(&with_followers(&[(0, 40, true), (0, 41, false)]));
    for doubtful in [
        &[(0, 40, false), (0, 41, true)][..],
        &[(0, 40, false), (0, 41, false), (0, 42, true)],
        &[(0, 39, true), (0, 40, false)],
        &[(0, 41, true), (0, 42, false)],
        &[(0, 40, false)],
    ] {
        let error = init(&dir, &with_followers(doubtful), &[]).unwrap_err();
        assert!(error.contains("the archive follower-0"), "{error}");
        assert_eq!(ClusterFile::load(&before.folder.cluster_file()).unwrap(), before);
    }
    let archives_after = |lines: &[_]| archives(&init(&dir, &with_followers(lines), &[]).unwrap().0);
    assert_eq!(archives_after(&[(0, 40, true), (0, 41, true), (0, 42, false)]), [0, 1]);
    assert_eq!(archives_after(&[(0, 40, false), (0, 41, true), (0, 42, false)]), [1]);
    let plain = with_followers(&[(0, 40, false), (0, 43, false), (0, 42, false)]);
    assert!(!init(&dir, &plain, &[]).unwrap().0.contains(node("follower-1")));
}

#[test]
fn archives_do_not_swap_numbers_when_their_addresses_shift() {
    let (dir, _) = venue(&with_followers(&[(0, 40, true), (0, 41, true)]));
    let error = edit(&dir, &with_followers(&[(0, 41, true), (0, 42, true)]), &STOPPED).unwrap_err();
    assert!(error.contains("the archive follower-0"), "{error}");
    let (moved, _) = edit(&dir, &with_followers(&[(0, 50, true), (0, 51, true)]), &STOPPED).unwrap();
    assert_eq!(moved.host(node("follower-1")), "10.0.0.51");
}

#[test]
#[should_panic(expected = "known issue: the archives swapped numbers")]
fn known_issue_two_archives_that_move_at_once_keep_their_numbers_in_any_order() {
    let (dir, _) = venue(&with_followers(&[(0, 40, true)]));
    init(&dir, &with_followers(&[(0, 41, true), (0, 40, true)]), &[]).unwrap();
    let (moved, _) = edit(&dir, &with_followers(&[(0, 51, true), (0, 50, true)]), &STOPPED).unwrap();
    assert_eq!(moved.host(node("follower-0")), "10.0.0.50", "known issue: the archives swapped numbers");
}

#[test]
fn addresses_that_pass_from_one_replica_to_another_renumber_none() {
    let list = |regions: [u8; 7], hosts: [u8; 7]| {
        let table = |(region, host)| format!("[[replica]]\nregion = {region}\nhost = '10.0.0.{host}'\n");
        let top = "version = 1\nshards = 1\nround_trips_ms = [[0, 16, 20], [16, 0, 24], [20, 24, 0]]\n";
        let tables: String = regions.into_iter().zip(hosts).map(table).collect();
        format!("{top}{tables}[[gateway]]\nhome = 0\nhost = '10.0.0.30'")
    };
    let (spread, running) = ([0, 0, 0, 1, 1, 2, 2], Edit::default());
    for (regions, flags) in [(spread, &STOPPED), (spread, &running), ([0; 7], &STOPPED)] {
        for hosts in [[11, 12, 13, 14, 15, 16, 17], [9, 10, 11, 12, 13, 14, 15], [11, 12, 13, 14, 15, 16, 10]]
        {
            let (dir, before) = venue(&list(regions, [10, 11, 12, 13, 14, 15, 16]));
            let error = edit(&dir, &list(regions, hosts), flags).unwrap_err();
            assert!(error.contains("nothing says which replica"), "{error}");
            assert_eq!(ClusterFile::load(&before.folder.cluster_file()).unwrap(), before);

            edit(&dir, &list(regions, hosts.map(|it| it + 100)), &STOPPED).unwrap();
            let (after, _) = edit(&dir, &list(regions, hosts), &STOPPED).unwrap();
            let primaries = after.replicas.iter().map(|it| it.primary.host().to_owned());
            assert!(primaries.eq(hosts.map(|it| format!("10.0.0.{it}"))));
        }
    }
}
