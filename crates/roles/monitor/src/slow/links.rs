//! Links that lose packets, or are slower than the cluster file says. Each is judged by its sender.

use std::collections::BTreeMap;

use tidewater_config::NodeName;
use tidewater_types::NodeId;
use tidewater_types::machine::Metric;

use super::Case;
use crate::Sample;
use crate::sample::label;

const LOSSY: f64 = 0.005;
/// So few may be one hiccup, or have been only late.
const FEW_LOST_PACKETS: f64 = 8.0;
/// TCP's round trips include acknowledgements that were delayed, by up to 40 ms.
const EXTRA_ROUND_TRIP_MS: f64 = 45.0;
/// A quieter link's round trip may be from long ago.
const FEW_PACKETS: f64 = 20.0;
const LONG_QUEUE_BYTES: f64 = 1e6;

/// The links of a metric, by sender and peer. One to a node that does not answer is left out, since that explains it.
fn links<'a>(now: &'a Sample, name: &'a str) -> impl Iterator<Item = (NodeId, NodeId, &'a Metric)> {
    now.metrics(name, &[]).filter_map(|(node, metric)| {
        let peer = label(metric, "peer")?.parse::<NodeName>().ok()?.0;
        now.reports.get(&peer).is_some_and(|it| it.responsive).then_some((node, peer, metric))
    })
}

fn by_link(now: &Sample, name: &str) -> impl Fn(NodeId, NodeId) -> f64 {
    let values = BTreeMap::from_iter(links(now, name).map(|(node, peer, it)| ((node, peer), it.value)));
    move |node, peer| values.get(&(node, peer)).copied().unwrap_or(0.0)
}

pub(super) fn lossy(now: &Sample) -> Vec<Case> {
    let sent = by_link(now, "recent/link_packets_total");
    let duplicates = by_link(now, "recent/link_duplicate_packets_total");
    let case = |(node, peer, resent): (_, _, &Metric)| {
        let lost = resent.value - duplicates(node, peer);
        let loss = lost / sent(node, peer).max(lost);
        (lost >= FEW_LOST_PACKETS && loss >= LOSSY).then(|| Case {
            nodes: vec![node, peer],
            measure: loss,
            text: format!("{node} to {peer} loses {:.1}% of its packets", 100.0 * loss),
        })
    };
    links(now, "recent/link_resent_packets_total").filter_map(case).collect()
}

pub(super) fn slow(now: &Sample, round_trip_ms: impl Fn(NodeId, NodeId) -> f64) -> Vec<Case> {
    let (sent, queued) = (by_link(now, "recent/link_packets_total"), by_link(now, "link_queue_bytes"));
    let case = |(node, peer, round_trip): (_, _, &Metric)| {
        let (took_ms, listed_ms, bytes) =
            (1e3 * round_trip.value, round_trip_ms(node, peer), queued(node, peer));
        let text = if bytes >= LONG_QUEUE_BYTES {
            format!("{node} has {:.0} MB waiting to go to {peer}", bytes / 1e6)
        } else if took_ms >= 1.25 * listed_ms + EXTRA_ROUND_TRIP_MS && sent(node, peer) >= FEW_PACKETS {
            format!("{node} to {peer} has a round trip of {took_ms:.0} ms, not {listed_ms:.0}")
        } else {
            return None;
        };
        Some(Case { nodes: vec![node, peer], measure: (took_ms - listed_ms).max(bytes / 1e3), text })
    };
    links(now, "link_round_trip_seconds").filter_map(case).collect()
}

/// The one node, or else the one replica, that several links have in common.
pub(super) fn shared_end(cases: &[Case]) -> Option<String> {
    let first = cases.first().filter(|it| it.nodes.len() == 2 && cases.len() > 2)?;
    let names: [fn(NodeId) -> Option<String>; 2] =
        [|node| Some(node.to_string()), |node| Some(format!("replica {}", node.replica()?))];
    names.into_iter().find_map(|name| {
        let is_in_all = |end: &String| {
            cases.iter().all(|case| case.nodes.iter().any(|&it| name(it).as_ref() == Some(end)))
        };
        let mut shared = Vec::from_iter(first.nodes.iter().filter_map(|&it| name(it)).filter(is_in_all));
        shared.dedup();
        shared.pop().filter(|_| shared.is_empty())
    })
}
