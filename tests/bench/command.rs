use std::fs;
use std::process::Command;
use std::time::Duration;

use tidewater_cluster::{LocalCluster, Options};
use tidewater_policy::stages::Stage;

use crate::keys::scheduled;
use crate::steps::Steps;
use crate::{Bench, count, executable, room_for_a_venue, said};

const SMALL: &str = r#"name = "small"
seed = 2
seconds = 2
venue = { markets = 3, accounts = 50, topology = "local" }

[[group]]
name = "traders"
senders = 20
role = "agent"
rate = 400
mix = { quote = 2, cancel = 2, take = 1 }
resting_each = 2
"#;

#[test]
fn what_cannot_run_exits_2_and_names_the_cause() {
    let occupied = Bench::new(SMALL);
    for (bench, arguments, cause) in [
        (&Bench::new(&SMALL.replace("rate", "rat")), &[][..], "workload.toml, line 10, key `rat`"),
        (&occupied, &["--history", "."], "the folder is not empty"),
        (&occupied, &["--report", "nowhere/report.json"], "cannot write nowhere/report.json"),
        (&occupied, &["--step", "generate", "--slice", "2/2"], "expected I/N"),
    ] {
        let output = bench.command(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(said(&output).contains(cause), "{}", said(&output));
    }
}

#[test]
fn a_run_that_cannot_start_leaves_the_last_report_and_makes_no_other() {
    let bench = Bench::new(SMALL);
    fs::write(bench.path("report.json"), "the last").unwrap();
    let arguments = ["--report", "report.json", "--html", "page.html", "--history", "."];
    assert_eq!(bench.command(&arguments).output().unwrap().status.code(), Some(2));
    assert_eq!(fs::read_to_string(bench.path("report.json")).unwrap(), "the last");
    assert!(!bench.path("page.html").exists());
}

#[test]
fn the_steps_run_apart_against_a_cluster_that_is_already_up() {
    let _turn = room_for_a_venue();
    let bench = Bench::new(SMALL);
    let options = Options { executable: Some(executable().into()), ..Options::default() };
    let cluster = LocalCluster::start(&bench.path("venue"), &options).unwrap();
    cluster.wait_ready(Duration::from_secs(60)).unwrap();
    let output = bench.command(&["--step", "setup", "--cluster", "venue"]).output().unwrap();
    assert!(output.status.success(), "{}", said(&output));

    // A load machine gets no key of the venue's.
    fs::create_dir(bench.path("public")).unwrap();
    for name in ["cluster.toml", "ca.pem", "bench.roster"] {
        fs::copy(bench.path("venue").join(name), bench.path("public").join(name)).unwrap();
    }
    let step = |arguments: &[&str]| bench.command(&[&["--history", "history"], arguments].concat());
    let other_seed =
        step(&["--step", "generate", "--cluster", "public", "--seed", "3", "--start", "1"]).output();
    assert!(said(&other_seed.unwrap()).contains("for another workload, seed or venue"));
    let late = bench
        .command(&["--step", "conduct", "--cluster", "venue", "--history", "late", "--start", "1"])
        .output();
    assert!(said(&late.unwrap()).contains("at least a second from now"));
    Steps::begin([
        step(&["--step", "conduct", "--cluster", "venue"]),
        step(&["--step", "generate", "--cluster", "public", "--slice", "0/2"]),
        step(&["--step", "generate", "--cluster", "public", "--slice", "1/2"]),
    ])
    .finish();
    drop(cluster);
    let report = bench.run_safely(&["--step", "check", "--history", "history"]);
    assert_eq!(count(&report["groups"]["traders"]["sent"]), scheduled(SMALL, 2)["traders"]);

    let profile = &report["profile"];
    for role in ["gateway", "worker", "primary", "executor", "generator"] {
        assert!(profile["cpu"][role]["ns_per_copy"].as_f64() > Some(0.0), "{role}: {profile}");
    }
    for class in ["cancel", "quote", "take"] {
        let stages =
            profile[class]["stages"].as_array().unwrap().iter().map(|it| it["stage"].as_str().unwrap());
        assert!(stages.eq(Stage::ALL.map(|(_, name)| name)), "{class}: {profile}");
    }
}

#[test]
fn the_demo_ends_with_seven_equal_hashes() {
    let _turn = room_for_a_venue();
    let said = said(&Command::new(executable()).arg("demo").output().unwrap());
    assert!(said.ends_with("All seven state hashes agree.\n"), "{said}");
}
