use std::path::Path;

use tidewater_workload::{Happening, Placement, RetryUntil, Workload};

const BASE: &str = r#"name = "small"
seed = 1
seconds = 10

[venue]
markets = 5
accounts = 100
topology = "metro"

[[group]]
name = "makers"
senders = 4
role = "agent"
rate = 100
mix = { quote = 1, cancel = 1 }
"#;

fn error(text: &str) -> String {
    Workload::parse("w.toml", text).expect_err(text).to_string()
}

fn kill(at: f64, target: &str, rest: &str) -> String {
    format!("[[event]]\nat = {at}\ndo = \"kill\"\ntarget = \"{target}\"\n{rest}\n")
}

#[test]
fn every_shipped_workload_is_valid() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../workloads");
    let paths: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(paths.len() >= 8);
    for path in paths {
        let workload = Workload::load(&path).unwrap_or_else(|error| panic!("{error}"));
        assert_eq!(workload.name, path.file_stem().unwrap().to_str().unwrap());
    }
}

#[test]
fn optional_keys_are_read_and_repeats_are_expanded_in_order() {
    let text = format!(
        "{BASE}region = 2\n[group.retry]\nafter_ms = 0.5\nuntil = \"always\"\n\
         [[event]]\nat = 1\ndo = \"reconnect\"\ngroup = \"makers\"\nevery = 2\ntimes = 3\n\
         [[event]]\nat = 2.5\ndo = \"price_jump\"\npercent = -1\nmarkets = 2\n"
    );
    let workload = Workload::parse("w.toml", &format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    let group = &workload.groups[0];
    assert_eq!((group.placement, group.markets_each), (Placement::Region(2), 5));
    assert_eq!(group.retry.map(|retry| (retry.after_us, retry.until)), Some((500, RetryUntil::Always)));
    let times: Vec<_> = workload.events.iter().map(|event| event.at_us).collect();
    assert_eq!(times, [1_000_000, 2_500_000, 3_000_000, 5_000_000]);
    assert!(matches!(workload.events[1].happening, Happening::PriceJump { markets: 2, .. }));
}

#[test]
fn errors_name_the_file_the_line_and_the_key() {
    let event = |rest: &str| format!("{BASE}[[event]]\nat = 1\n{rest}\n");
    for (text, line, key) in [
        (BASE.replace("senders", "sendres"), 12, "sendres"),
        (BASE.replace("rate = 100\n", ""), 10, "rate"),
        (BASE.replace("rate = 100", "rate = -1"), 14, "rate"),
        (BASE.replace("rate = 100", "rate = nan"), 14, "rate"),
        (BASE.replace("senders = 4", "senders = \"4\""), 12, "senders"),
        (BASE.replace("senders = 4", "senders = 101"), 12, "senders"),
        (BASE.replace("metro", "lunar"), 8, "topology"),
        (BASE.replace("markets = 5", "capacity = 9\ncapacity_floor = 10\nmarkets = 5"), 7, "capacity_floor"),
        (BASE.replace("cancel = 1", "cancle = 1"), 15, "cancle"),
        (BASE.replace("quote = 1, cancel = 1", "quote = 0"), 15, "mix"),
        (format!("{BASE}leverage = 21"), 16, "leverage"),
        (format!("{BASE}minted_agents = 2"), 16, "minted_agents"),
        (format!("{BASE}markets_each = 6"), 16, "markets_each"),
        (format!("{BASE}region = 3"), 16, "region"),
        (format!("{BASE}retry = {{ to = \"both\" }}"), 16, "to"),
        (event("do = \"explode\""), 18, "do"),
        (event("do = \"reconnect\"\ngroup = \"nobody\""), 19, "group"),
        (event("do = \"reconnect\"\ngroup = \"makers\"\nfor_ms = 1"), 20, "for_ms"),
        (event("do = \"reconnect\"\ngroup = \"makers\"\nevery = 5\ntimes = 3"), 21, "times"),
        (event("do = \"revoke\"\ngroup = \"makers\"\nsenders = 5"), 20, "senders"),
        (event("do = \"pause\"\ntarget = \"replica:7\"\nfor_ms = 1"), 19, "target"),
        (event("do = \"pause\"\ntarget = \"worker:0.2\"\nfor_ms = 1"), 19, "target"),
        (event("do = \"pause\"\ntarget = \"executor:0\"\nfor_ms = 1"), 19, "target"),
        (event("do = \"deafen\"\ntarget = \"replica:0\"\nfor_ms = 1"), 19, "target"),
        (event("do = \"partition\"\nreplicas = [0, 7]\nfor_ms = 1"), 19, "replicas"),
        (event("do = \"partition\"\nreplicas = []\nfor_ms = 1"), 19, "replicas"),
        (event("do = \"limp\"\nrun_ms = 0\nstop_ms = 1\ntarget = \"primary:0\"\nfor_ms = 1"), 19, "run_ms"),
        (event("do = \"pause\"\ntarget = \"leader\""), 16, "for_ms"),
        (event("do = \"price_jump\"\npercent = -95\nmarkets = 1\nevery = 1\ntimes = 2"), 19, "percent"),
    ] {
        let error = error(&text);
        assert!(error.starts_with(&format!("w.toml, line {line}, key `{key}`: ")), "{error}");
    }
    let error = error(&format!("{BASE}skew = 0,5"));
    assert!(error.starts_with("w.toml, line 16: ") && error.contains("skew"), "{error}");
}

#[test]
fn faults_beyond_the_model_are_refused() {
    let wiped = "for_ms = 1000\ndisk = \"empty\"";
    for (events, key) in [
        (kill(1.0, "all", ""), "target"),
        (kill(1.0, "all", wiped), "disk"),
        (kill(1.0, "region:1", "") + &kill(2.0, "region:2", ""), "target"),
        (kill(1.0, "leader", "every = 1\ntimes = 4"), "target"),
        (kill(1.0, "region:0", wiped) + &kill(1.5, "worker:4.1", wiped), "disk"),
        (kill(1.0, "region:0", wiped) + &kill(1.5, "replica:4", "for_ms = 10"), "target"),
    ] {
        let error = error(&format!("{BASE}{events}"));
        assert!(error.contains(&format!("key `{key}`: beyond the fault model")), "{error}");
    }
    for events in [
        kill(1.0, "all", "for_ms = 500"),
        kill(1.0, "region:0", wiped) + &kill(5.0, "region:1", wiped),
        kill(1.0, "region:1", wiped) + &kill(1.0, "all", "for_ms = 1000"),
        kill(1.0, "leader", "every = 1\ntimes = 3"),
    ] {
        Workload::parse("w.toml", &format!("{BASE}{events}")).unwrap();
    }
}

#[test]
fn a_replica_has_one_worker_unless_the_file_says_otherwise_or_strikes_one() {
    let workers = |text: &str| Workload::parse("w.toml", text).unwrap().venue.workers;
    assert_eq!(workers(&(BASE.to_owned() + &kill(1.0, "replica:0", ""))), 1);
    assert_eq!(workers(&(BASE.to_owned() + &kill(1.0, "worker:0.0", ""))), 2);
    assert_eq!(workers(&BASE.replace("[venue]", "[venue]\nworkers = 2")), 2);
}

#[test]
fn conditions_are_checked() {
    let with = |keys: &str| format!("{BASE}[conditions]\n{keys}\n");
    let text = with("loss_percent = 5\nloss_between = [0, 2]\nlink_mbit = 100\nsync_ms = 0.5");
    assert!(Workload::parse("w.toml", &text).unwrap().has_conditions);
    assert!(!Workload::parse("w.toml", BASE).unwrap().has_conditions);
    for (keys, words) in [
        ("loss = 1", "loss_percent"),
        ("loss_percent = 101", "50"),
        ("loss_between = [0, 1]", "needs a `loss_percent`"),
        ("loss_percent = 1\nloss_between = [0, 3]", "two of the regions"),
        ("disk_mb = 0", "disk_mb"),
    ] {
        assert!(error(&with(keys)).contains(words), "{}", error(&with(keys)));
    }
}
