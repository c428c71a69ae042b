//! Nodes whose certificates, or whose trust in others', are not as the operator means them to be.

use tidewater_config::tls::Trust;
use tidewater_config::{ClusterFile, NodeName};
use tidewater_types::NodeId;

use crate::Sample;

/// Public authorities' clients renew well before this.
const EXPIRY_NOTICE_S: f64 = 7.0 * 86_400.0;

pub(crate) fn problems(cluster: &ClusterFile, now: &Sample) -> Vec<(NodeName, String)> {
    let mut problems = Vec::new();
    if let Ok(Trust { authorities, issuer }) = Trust::of_venue(&cluster.folder) {
        for (metric, wanted, fault) in [
            ("authorities_digest", Some(authorities), "other authorities to trust than this folder's ca.pem"),
            ("issuer_digest", issuer, "a certificate of the former authority"),
        ] {
            let others = now
                .metrics(metric, &[])
                .filter(|(_, it)| wanted.is_some_and(|wanted| it.value != f64::from(wanted)));
            let problem = format!("has {fault}. Run `tidewater apply`, or copy its host's folder");
            problems.extend(others.map(|(node, _)| (NodeName(node), problem.clone())));
        }
    }
    for node in cluster.gateway_ids().map(NodeId::Gateway) {
        if would_lose_its_public_certificate(node, now) {
            let problem = "cannot use the files of its public certificate, and still shows the one before. Its log says why";
            problems.push((NodeName(node), problem.to_owned()));
        }
        if now.gauge(node, "public_certificate_expiry_seconds").is_some_and(|at_s| at_s < now.unix_s) {
            problems.push((NodeName(node), "shows a public certificate that has expired".to_owned()));
        }
    }
    problems
}

pub(crate) fn warnings(now: &Sample) -> impl Iterator<Item = String> {
    now.metrics("public_certificate_expiry_seconds", &[]).filter_map(|(node, it)| {
        let left_s = Some(it.value - now.unix_s).filter(|left_s| (0.0..EXPIRY_NOTICE_S).contains(left_s))?;
        Some(format!("The public certificate of {node} expires in {:.0} hours.", left_s / 3_600.0))
    })
}

/// Whether it shows a certificate that a restart could not read again.
pub(crate) fn would_lose_its_public_certificate(node: NodeId, now: &Sample) -> bool {
    now.gauge(node, "public_certificate_failing") == Some(1.0)
        && now.gauge(node, "public_certificate_expiry_seconds").is_some()
}
