//! `tidewater oracle`, with sources on loopback.

mod sources;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use serde_json::Value;
use tidewater_cluster::Target;
use tidewater_config::Folder;
use tidewater_types::action::Operation;
use tidewater_types::block::Record;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{Action, GatewayId, Height, MarketId, NodeId, Price, SenderId};

use self::sources::Says::{self, Body, Dated, Nothing, Redirect, Status, WithoutEnd};
use self::sources::Sources;
use crate::cli::run;
use crate::support::{OUTLAST_STALLS, Venue};
use crate::{assert_says, eventually};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/deploy");

/// Each with the words that explain it. Those that have a price are near enough to count, if nothing else were wrong.
const FAULTS: [(Says, &str); 13] = [
    (Says::Price("50000000"), "far from the others"),
    (Says::Price(r#""50.000""#), "far from the others"),
    (Dated("50300", -60_000), "s old"),
    (Dated("50300", 600_000), "ahead of this machine's clock"),
    (Says::Price("0"), "not a price"),
    (Says::Price("-50300"), "not a price"),
    (Says::Price(r#""NaN""#), "not a price"),
    (Body(r#"{"data": [{"last": 503"#), "not JSON"),
    (Body(r#"{"data": [], "code": "51001"}"#), "no single value at data/0/last"),
    (Status(500), "500 Internal Server Error"),
    (Redirect, "307"),
    (WithoutEnd, "over 16 MB"),
    (Nothing, "did not answer in time"),
];

#[tokio::test(flavor = "multi_thread")]
async fn a_check_names_each_kind_of_bad_source_and_needs_no_venue() {
    let (dir, sound) = (tempfile::tempdir().unwrap(), [r#""50000.10""#, "5.00003e4"].map(Says::Price));
    let sources = Sources::start([sound[0], sound[1], Says::Price("50300")]).await;
    let (file, text) = (dir.path().join("oracle.toml"), sources.file(&["BTC-PERP"]));
    // A busy machine must not make a sound source late.
    fs::write(&file, format!("max_age_ms = 30000\n{text}")).unwrap();
    let check = |code| {
        let said = run(dir.path(), &format!("oracle {} --check", file.display()), code);
        Vec::from_iter(said.lines().map(|it| Vec::from_iter(it.split_whitespace()).join(" ")))
    };
    assert_eq!(check(0)[4], "BTC-PERP (median) 50000.3 agreed");
    // The last would take all of that time, and the other test has it.
    let medians = ["50000.3", "50000.1"].into_iter().chain(std::iter::repeat("50000.2"));
    for ((fault, words), median) in FAULTS[..FAULTS.len() - 1].iter().zip(medians) {
        sources.say([sound[0], sound[1], *fault]);
        let said = check(1);
        assert_says(&said[3], words);
        assert_eq!(said[4], format!("BTC-PERP (median) {median} agreed"), "{fault:?}");
        sources.say([sound[0], Status(500), *fault]);
        assert_says(&check(1)[4], "LEFT OUT");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_for_a_silent_source_does_not_make_the_others_stale_in_a_check() {
    let dir = tempfile::tempdir().unwrap();
    let sources = Sources::start([Says::Price("50000"), Says::Price("50002"), Nothing]).await;
    let file = dir.path().join("oracle.toml");
    fs::write(&file, format!("max_age_ms = 10000\n{}", sources.file(&["BTC-PERP"]))).unwrap();
    let said = run(dir.path(), &format!("oracle {} --check", file.display()), 1);
    let said = Vec::from_iter(said.split_whitespace()).join(" ");
    assert_says(&said, "did not answer in time BTC-PERP (median) 50001 agreed");
    assert_eq!(said.matches(" ms ok").count(), 2, "{said}");
}

struct Oracle {
    process: Child,
    log: PathBuf,
}

impl Oracle {
    fn start(folder: &Path, text: &str, key: &str) -> Self {
        let [file, log] = ["toml", "log"].map(|end| folder.join(format!("{key}.{end}")));
        fs::write(&file, text).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command
            .arg("oracle")
            .arg(file)
            .args(["--as", key])
            .env("TIDEWATER_DIR", folder)
            .envs([OUTLAST_STALLS]);
        Self { process: command.stderr(File::create(&log).unwrap()).spawn().unwrap(), log }
    }

    fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    /// Empty until it has started.
    fn metrics(&self) -> String {
        let address = |line| Some(serde_json::from_str::<Value>(line).ok()?["metrics"].as_str()?.to_owned());
        let Some(address) = self.log().lines().find_map(address) else { return String::new() };
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        agent.get(format!("http://{address}/metrics")).call().unwrap().body_mut().read_to_string().unwrap()
    }

    async fn await_metric(&self, line: &str) {
        eventually(line, async || self.metrics().contains(line)).await;
    }

    async fn await_end(&mut self, words: &str) {
        eventually("its end", async || self.process.try_wait().unwrap().is_some()).await;
        assert_eq!(self.process.wait().unwrap().code(), Some(2));
        assert_says(self.log(), words);
    }
}

impl Drop for Oracle {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

/// Every price that reached a block for `market`, from any key.
async fn all_prices(venue: &Venue, market: MarketId) -> Vec<Price> {
    let mut all = Vec::new();
    for height in (1..=venue.operator.header(None).await.unwrap().height.0).map(Height) {
        for record in venue.operator.block(height).await.unwrap().records() {
            if let Record::Ran { entry, .. } = record.unwrap()
                && let Action::Prices(prices) = entry.action
            {
                assert_eq!(entry.sender, SenderId::ORACLE);
                all.extend(prices.into_iter().filter(|it| it.0 == market).map(|it| it.1));
            }
        }
    }
    all
}

#[tokio::test(flavor = "multi_thread")]
async fn no_bad_price_reaches_a_block_and_a_market_is_left_out_while_too_few_sources_agree() {
    let (venue, market) = (Venue::start().await, MarketId(1));
    // Whatever the third says, the median lies between the first two, and is nearest to the tick 50,000.5.
    let sound = [r#""50000.26""#, "5.00007e4", "50000.72"].map(Says::Price);
    let sources = Sources::start(sound).await;
    let oracle = Oracle::start(venue.path(), &sources.file(&["NEW-PERP"]), "oracle");
    oracle.await_metric(r#"left_out{market="NEW-PERP",reason="not_listed"} 1"#).await;
    let spec = MarketSpec { tick_micros: 500_000, price: Price(100_010), ..Venue::market("NEW-PERP") };
    venue.operate(Operation::ListMarket(spec)).await;
    let has_mark = async |ticks| {
        let it = venue.operator.markets().await.unwrap().remove(1);
        !it.stale && it.mark == Price(ticks)
    };
    eventually("the market opens", async || has_mark(100_001).await).await;

    let ignored = r#"source_ignored{market="NEW-PERP",source="s2""#;
    for (place, median) in
        [(0, "50000.7"), (1, "50000.26"), (2, "50000.48"), (7, "50000.48"), (12, "50000.48")]
    {
        sources.say(sound);
        eventually("it counts again", async || !oracle.metrics().contains(ignored)).await;
        sources.say([sound[0], sound[1], FAULTS[place].0]);
        oracle.await_metric(ignored).await;
        oracle.await_metric(&format!("feeder_price{{market=\"NEW-PERP\"}} {median}\n")).await;
    }
    sources.say([sound[0], FAULTS[0].0, Nothing]);
    oracle.await_metric(r#"reason="too_few_agree"} 1"#).await;
    let metrics = oracle.metrics();
    let texts =
        [include_str!("../../deploy/oracle-alerts.yml"), include_str!("../../docs/oracle.md")].concat();
    for name in texts
        .split(|it: char| !it.is_ascii_alphanumeric() && it != '_')
        .filter(|it| it.starts_with("tidewater_feeder_"))
    {
        assert_says(&metrics, &format!("# TYPE {name} "));
    }
    sources.say([FAULTS[1].0; 3]);
    oracle.await_metric(r#"reason="far_from_mark"} 1"#).await;

    // A source that asks for a pause gets it, and the others carry on. Any two of these give one price.
    sources.say([Says::Price("50100"), Status(429), Says::Price("50100")]);
    eventually("the mark follows", async || has_mark(100_200).await).await;
    oracle.await_metric(r#"source="s1",reason="failing""#).await;
    let before = [0, 1].map(|source| sources.requests(source));
    eventually("more requests", async || sources.requests(0) > before[0] + 10).await;
    assert_eq!(sources.requests(1), before[1]);
    assert_says(oracle.log(), "a source does not count");

    let mut prices = all_prices(&venue, market).await;
    prices.dedup();
    assert_eq!(prices, [Price(100_001), Price(100_200)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_added_oracle_runs_until_it_is_removed_and_a_traders_key_does_not() {
    let (venue, sources) = (Venue::start().await, Sources::start([Says::Price("50000"); 3]).await);
    let (ok, file) = (|line: &str| run(venue.path(), line, 0), sources.file(&["BTC-PERP"]));
    Oracle::start(venue.path(), &file, "alice").await_end("takes no prices from this key").await;
    ok("keygen second");
    ok("operator add-oracle second");
    let mut oracle = Oracle::start(venue.path(), &file, "second");
    eventually("both count", async || ok("operator oracles").matches("  ok").count() == 2).await;
    // With no price on its way as the key ends, no refusal of one tells the oracle.
    sources.say([Status(500); 3]);
    oracle.await_metric("too_few_agree").await;
    ok("operator remove-oracle second");
    oracle.await_end("takes no prices from this key").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_oracle_follows_its_cluster_file_to_other_gateways() {
    let (venue, sources) = (Venue::start().await, Sources::start([Says::Price("100"); 3]).await);
    venue.operate(Operation::ListMarket(MarketSpec { price: Price(100), ..Venue::market("NEW-PERP") })).await;
    let (own, whole) = (tempfile::tempdir().unwrap(), venue.cluster.file());
    for name in ["ca.pem", "secrets"] {
        std::os::unix::fs::symlink(venue.path().join(name), own.path().join(name)).unwrap();
    }
    let (folder, mut short) = (Folder::new(own.path()), whole.clone());
    short.gateways.truncate(1);
    short.save(&folder).unwrap();
    let oracle = Oracle::start(own.path(), &sources.file(&["NEW-PERP"]), "oracle");
    oracle.await_metric("feeder_price{").await;

    fs::write(folder.cluster_file(), "half a copy").unwrap();
    eventually("a complaint", async || oracle.log().contains("cannot log in anew")).await;
    venue.cluster.kill(Target::Node(NodeId::Gateway(GatewayId(0)))).unwrap();
    sources.say([Says::Price("101"); 3]);
    whole.save(&folder).unwrap();
    eventually("the mark follows", async || venue.operator.markets().await.unwrap()[1].mark == Price(101))
        .await;
}

#[test]
fn every_alert_of_the_oracle_fires() {
    let tests = Path::new(DEPLOY).join("oracle-alerts.test.yml");
    let output = Command::new("promtool").args(["test", "rules"]).arg(&tests).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    for line in include_str!("../../deploy/oracle-alerts.yml").lines() {
        line.split_once("- alert: ")
            .inspect(|(_, name)| assert_says(fs::read_to_string(&tests).unwrap(), name));
    }
}
