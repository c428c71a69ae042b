//! What `status` and `/ready` say of certificates.

use std::fs;

use tidewater_types::{GatewayId, NodeId};

use crate::deployment::Deployment;
use crate::support::{all_agree, await_status, command, eventually, room_for_a_venue, succeed};

const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));

impl Deployment {
    fn stop_and_start(&mut self, which: impl Fn(NodeId) -> bool) {
        self.stop(&which);
        self.start(which);
    }

    /// Waits until `status` has one problem, which is the gateway's and has these words.
    fn await_gateways_problem(&self, words: &str) {
        await_status(self.dir.path(), |status| {
            let problems = status["problems"].as_array().unwrap();
            matches!(&problems[..], [it] if it[0] == "gateway-0" && it[1].as_str().unwrap().contains(words))
        });
    }

    fn await_health(&self) {
        await_status(self.dir.path(), |status| all_agree(status) && status["problems"][0].is_null());
    }
}

#[test]
fn status_names_a_node_that_missed_a_step_in_replacing_the_authority() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_copies());
    for (step, words) in
        [("add", "other authorities"), ("switch", "former authority"), ("drop", "other authorities")]
    {
        succeed(venue.dir.path(), &format!("init hosts.toml --dir . --authority {step}"));
        let (own, mut hosts) = (venue.cluster.host(GATEWAY), venue.cluster.nodes_by_host());
        hosts.remove(own);
        hosts.into_keys().for_each(|host| venue.copy_to(host));
        // The follower shares the gateway's host.
        await_status(venue.dir.path(), |status| {
            let problems = status["problems"].as_array().unwrap();
            problems.iter().map(|it| &it[0]).eq(["gateway-0", "follower-0"].iter())
                && problems.iter().all(|it| it[1].as_str().unwrap().contains(words))
        });
        venue.copy_to(own);
        venue.await_health();
        // The nodes took the files as they ran, and must also start from them.
        venue.stop_and_start(|node| node != GATEWAY);
        venue.stop_and_start(|node| node == GATEWAY);
        venue.await_health();
    }
    venue.set_capacity(123_000);
}

/// A certificate that ends as this year begins, and its key.
fn public_certificate(year: i32) -> [String; 2] {
    let mut params = rcgen::CertificateParams::new(["trade.example.com".to_owned()]).unwrap();
    params.not_after = rcgen::date_time_ymd(year, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    [params.self_signed(&key).unwrap().pem(), key.serialize_pem()]
}

#[test]
fn a_public_certificate_that_cannot_be_used_is_reported() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    let dir = venue.dir.path().to_owned();
    let paths = ["public.pem", "public.key"]
        .map(|it| venue.folder_of(GATEWAY).certificate(GATEWAY).with_extension(it));
    let install =
        |files: [&String; 2]| paths.iter().zip(files).for_each(|(path, it)| fs::write(path, it).unwrap());
    let ([chain, key], [next_chain, next_key]) = (public_certificate(3000), public_certificate(3001));
    install([&chain, &key]);
    eventually("the certificate's end", || {
        venue.admin(GATEWAY, "metrics").1.contains("tidewater_public_certificate_expiry_seconds{")
    });
    venue.await_health();

    // A renewal leaves the old key. The gateway goes on with the old certificate, which a restart would lose.
    install([&next_chain, &key]);
    venue.await_gateways_problem("cannot use the files of its public certificate");
    assert_eq!(venue.admin(GATEWAY, "ready").0, 200);
    let clearance = command(&dir, "status --ok-to-stop gateway-0").output().unwrap();
    assert!(String::from_utf8(clearance.stdout).unwrap().contains("would lose its public certificate"));

    venue.stop_and_start(|node| node == GATEWAY);
    venue.await_gateways_problem("gateway-0.public.key is not the key of");
    assert_eq!(venue.admin(GATEWAY, "ready").0, 503);
    install([&next_chain, &next_key]);
    venue.await_health();

    install(public_certificate(2020).each_ref());
    venue.await_gateways_problem("has expired");
}
