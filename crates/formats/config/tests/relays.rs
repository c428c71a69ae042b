//! What `init` makes of the relays in a host list.

#[expect(dead_code, reason = "other tests use the rest")]
mod support;

use support::{EXAMPLE, init, node, venue};
use tidewater_types::NodeId;

/// The example, with a relay in each of these regions.
fn with_relays(regions: &[u8]) -> String {
    let line =
        |(number, region)| format!("{{ number = {number}, region = {region}, host = \"10.1.0.{number}\" }},");
    format!("{EXAMPLE}relay = [{}]", String::from_iter(regions.iter().enumerate().map(line)))
}

#[test]
fn only_two_relays_of_a_region_name_executors_and_each_gateway_has_a_spare_elsewhere() {
    let (_dir, file) = venue(&with_relays(&[0, 0, 0, 0, 0, 0, 0, 1, 1]));
    let is_root = |&it: &NodeId| file.feed_sources(it).iter().any(|source| source.replica().is_some());
    let roots = Vec::from_iter(file.nodes().filter(is_root));
    assert_eq!(roots, ["relay-0", "relay-1", "relay-7", "relay-8"].map(node));
    let executors = Vec::from_iter(roots.iter().map(|&root| file.feed_sources(root)[0]));
    assert_eq!(executors, ["executor-0", "executor-1", "executor-3", "executor-4"].map(node));
    let regions = |name| Vec::from_iter(file.feed_sources(node(name)).into_iter().map(|it| file.region(it)));
    assert_eq!(
        ["gateway-0", "gateway-1", "gateway-2", "relay-6"].map(regions),
        [[0, 0, 1], [1, 1, 0], [0, 0, 1], [0, 0, 1]]
    );
}

#[test]
fn a_venue_with_no_relay_has_a_file_that_released_programs_read_and_one_relay_is_refused() {
    let (dir, file) = venue(EXAMPLE);
    assert!(!std::fs::read_to_string(file.folder.cluster_file()).unwrap().contains("relay"));
    assert!(init(&dir, &with_relays(&[0]), &[]).unwrap_err().contains("list none, or at least two"));
    let (_, changes) = init(&dir, &with_relays(&[0, 1]), &[]).unwrap();
    assert!(changes.contains(&"relay-1 is new: start it on 10.1.0.1".into()), "{changes:?}");
    assert!(changes.contains(&"gateway-0 has changed: restart it on 10.0.0.30".into()), "{changes:?}");
}
