use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use procfs::process::{Process, all_processes};
use serde_json::{Value, json};
use tidewater_types::client::fresh_key;

use crate::calm::{OUTLAST_STALLS, keep_clear_of_the_hour_for, set_calm};
use crate::clock::{DAY_S, ahead};
use crate::support::{
    Running, all_agree, await_status, command, eventually, fail, get, room_for_a_venue, succeed,
};

/// Starts the venue, and returns it with the guide that it printed.
pub fn up(dir: &Path, options: &str) -> (Running, Vec<String>) {
    run_up(&mut command(dir, &format!("up {options}")))
}

fn run_up(command: &mut Command) -> (Running, Vec<String>) {
    set_calm(command.get_current_dir().unwrap(), true);
    let mut up = Running(command.envs([OUTLAST_STALLS]).stdout(Stdio::piped()).spawn().unwrap());
    let lines =
        BufReader::new(up.0.stdout.as_mut().unwrap()).lines().map(|line| line.unwrap().trim().to_owned());
    let guide = lines.take_while(|line| !line.starts_with("Ctrl-C")).collect();
    (up, guide)
}

fn children(parent: &Running) -> Vec<Process> {
    let is_child =
        |process: &Process| process.stat().is_ok_and(|stat| stat.ppid == parent.0.id().cast_signed());
    all_processes().unwrap().flatten().filter(is_child).collect()
}

#[test]
fn only_the_address_that_is_printed_can_authorise_a_browser_and_status_warns_of_the_one_oracle() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let (_up, guide) = up(dir.path(), "--topology local --still");
    let address = guide.iter().find_map(|line| line.strip_prefix("trading screen")).unwrap().trim();
    let address: ureq::http::Uri = address.parse().unwrap();
    let (origin, token) = (format!("http://{}", address.authority().unwrap()), &address.path()[1..]);
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let authorise = |token: Option<&str>| {
        let wish = json!({ "account": 0, "code": "", "token": token });
        let request = agent.post(format!("{origin}/demo/authorise")).header("origin", &origin);
        let mut response = request.content_type("application/json").send(wish.to_string()).unwrap();
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    };
    for guess in [None, Some(""), Some(&*"0".repeat(token.len()))] {
        assert_eq!(authorise(guess).0, 403, "{guess:?}");
    }
    assert!(authorise(Some(token)).1.contains("a code has 384 hex digits"));
    for path in ["/", "/demo", "/screen/venue.json"] {
        assert!(!get(&format!("{origin}{path}"), None).1.contains(token), "{path}");
    }
    let file = dir.path().join("screen-token");
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0);

    await_status(dir.path(), |status| status["warnings"].to_string().contains("One oracle sets every mark"));
}

#[test]
fn the_printed_commands_trade_and_the_next_run_carries_on() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let dir = dir.path();
    keep_clear_of_the_hour_for(4);
    // A new venue takes the lowest free block of ports. This one gets a higher, which no other wants while it is down.
    let lowest = Vec::from_iter((7_000..9_000).step_by(100).map(|it| TcpListener::bind(("127.0.0.1", it))));
    let (mut first, guide) = up(dir, "--topology metro --still");
    drop(lowest);
    await_status(dir, all_agree);
    let commands: Vec<&str> = guide.iter().filter_map(|line| line.strip_prefix("tidewater ")).collect();
    assert_eq!(commands.len(), 5, "{guide:?}");
    for words in commands.iter().filter(|&&words| words != "status") {
        succeed(dir, words);
    }
    let holdings = || {
        let account: Value = serde_json::from_str(&succeed(dir, "account --json")).unwrap();
        let book: Value = serde_json::from_str(&succeed(dir, "book BTC-PERP --json")).unwrap();
        let (account, book) = (&account["account"], &book["book"]);
        [&account["balance"], &account["positions"], &book["bids"], &book["asks"]].map(Value::clone)
    };
    let before = holdings();
    assert_eq!(before[1][0]["size"], "0.1");
    assert!(fail(dir, "up").contains("already running"));

    let nodes = children(&first);
    assert_eq!(nodes.len(), 28);
    kill(Pid::from_raw(first.0.id().cast_signed()), Signal::SIGINT).unwrap();
    assert!(first.0.wait().unwrap().success());
    assert!(!nodes.iter().any(Process::is_alive));

    let (_second, guide_again) = up(dir, "--still");
    let addresses = |guide: &[String]| {
        guide.iter().filter(|line| line.contains("127.0.0.1")).cloned().collect::<Vec<_>>()
    };
    assert_eq!((addresses(&guide).len(), addresses(&guide_again)), (4, addresses(&guide)));
    assert_eq!(holdings(), before);
    assert_eq!(succeed(dir, "markets").matches("-PERP").count(), 150);
    fail(dir, "account --as operator --account 3");
}

#[test]
fn a_folder_from_yesterday_and_a_backup_from_last_week_come_up_trading() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let dir = dir.path();
    let trade_on = |day: u64| {
        let (mut venue, _) =
            run_up(command(dir, "up --topology local --still").envs(ahead(dir, day * DAY_S)));
        succeed(dir, "place buy 0.1 BTC-PERP --max-slippage-bps 50");
        await_status(dir, all_agree);
        kill(Pid::from_raw(venue.0.id().cast_signed()), Signal::SIGINT).unwrap();
        assert!(venue.0.wait().unwrap().success());
    };
    trade_on(0);
    succeed(dir, "backup monday");
    trade_on(1);
    succeed(dir, "restore monday");
    trade_on(7);
}

#[test]
fn a_restore_that_undoes_the_replacement_of_the_demos_keys_costs_nobody_its_account() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let dir = dir.path();
    let interrupt = |mut venue: Running| {
        kill(Pid::from_raw(venue.0.id().cast_signed()), Signal::SIGINT).unwrap();
        assert!(venue.0.wait().unwrap().success());
    };
    let senders = ["alice", "maker", "oracle", "operator"];
    let number = |name: &str| succeed(dir, &format!("whoami --as {name}")).lines().next().unwrap().to_owned();

    let (venue, _) = up(dir, "--topology local --still");
    let before = senders.map(number);
    interrupt(venue);
    succeed(dir, "backup monday");
    let (venue, _) = up(dir, "--still");
    senders.iter().for_each(|name| _ = succeed(dir, &format!("operator replace-key {name}")));
    interrupt(venue);

    succeed(dir, "restore monday");
    let (_venue, guide) = up(dir, "--still");
    assert!(!guide.is_empty(), "it did not start");
    senders.iter().for_each(|name| _ = succeed(dir, &format!("operator replace-key {name}")));
    assert_eq!(senders.map(number), before);
}

#[test]
fn the_page_shows_the_venue_and_even_a_paused_node_dies_with_a_killed_launcher() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let (launcher, guide) = up(dir.path(), "--still");
    let page = guide.iter().find_map(|line| line.strip_prefix("operator's page")).unwrap().trim();
    let json =
        |path| serde_json::from_str::<Value>(&get(&format!("{page}/{path}"), None).1).unwrap_or_default();
    assert!(get(page, None).1.contains("<title>Tidewater</title>"));
    eventually("seven hashes on the page", || all_agree(&json("overview")));
    eventually("a book on the page", || json("market?symbol=ETH-PERP")["bids"][0][0] == "3999.6");
    assert_eq!(get(&format!("{page}/overview"), Some("elsewhere.example")).0, 403);

    let nodes = children(&launcher);
    kill(Pid::from_raw(nodes[0].pid), Signal::SIGSTOP).unwrap();
    drop(launcher);
    eventually("every node gone", || !nodes.iter().any(Process::is_alive));
}

#[test]
fn the_demo_markets_move_and_trade_and_others_are_left_alone() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let (_venue, _) = up(dir.path(), "--topology local");
    let json = |words: &str| {
        serde_json::from_str::<Value>(&succeed(dir.path(), &format!("{words} --json"))).unwrap()
    };
    succeed(dir.path(), "operator list-market MINE 100 --tick 0.01 --lot 1");
    succeed(dir.path(), "operator price MINE 100");
    succeed(dir.path(), "place buy 1 MINE 100");

    eventually("a mark that moves, with the maker's book around it", || {
        let ticker = json("tickers BTC-PERP")["tickers"][0].take();
        let number = |value: &Value| value.as_str().and_then(|text| text.parse::<u32>().ok());
        let mark = number(&ticker["mark"]).unwrap();
        mark != 50_000 && number(&ticker["ask"]["price"]) == Some(mark + 8)
    });
    eventually("a fill for a maker that quotes at the mark", || {
        let mark = json("tickers ETH-PERP")["tickers"][0]["mark"].as_str().unwrap().to_owned();
        command(dir.path(), &format!("quote ETH-PERP --bids 0.01@{mark}")).output().unwrap();
        json("history fills")["fill_history"]["rows"][0]["maker"] == true
    });
    eventually("trades that nobody asked for", || json("volume SOL-PERP")["days"][0]["trades"].is_u64());

    let mine = json("tickers MINE")["tickers"][0].take();
    assert_eq!(
        (&mine["mark"], &mine["bid"]["size"], &mine["ask"]),
        (&"100".into(), &"1".into(), &Value::Null)
    );
}

#[test]
fn prices_posted_by_hand_stand_on_a_still_venue() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let dir = dir.path();
    let (_venue, _) = up(dir, "--topology continental --still");
    // Together they outlast many rounds, so some are on their way when the demo reads the prices that it repeats.
    (3..103).for_each(|number| _ = succeed(dir, &format!("operator price DEMO{number}-PERP 100.5")));
    let listed: Value = serde_json::from_str(&succeed(dir, "markets --json")).unwrap();
    assert_eq!(listed["markets"].as_array().unwrap().iter().filter(|it| it["mark"] == "100.5").count(), 100);
}

#[test]
fn a_price_that_is_slow_to_arrive_stands_on_a_still_venue_and_a_far_one_is_borne_out() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let dir = dir.path();
    let (_venue, _) = up(dir, "--topology local --still");
    let mark = |market: &str| {
        let listed: Value = serde_json::from_str(&succeed(dir, &format!("tickers {market} --json"))).unwrap();
        listed["tickers"][0]["mark"].as_str().unwrap().to_owned()
    };
    // The demo repeats the old price twice while this one is on its way. It is promised 7 s, so one that a stalled machine
    // holds up for longer shows nothing, and the next market takes its place.
    let is_posted_in_time = |market: &String| {
        let (began, key) = (Instant::now(), fresh_key());
        sleep(Duration::from_millis(2_500));
        let posted = command(dir, &format!("operator price {market} 100.5 --key {key}")).output().unwrap();
        let is_in_time = began.elapsed() < Duration::from_millis(6_500);
        assert!(posted.status.success() || !is_in_time, "{posted:?}");
        is_in_time
    };
    let market = (5..45).map(|number| format!("DEMO{number}-PERP")).find(is_posted_in_time).unwrap();
    succeed(dir, "operator price DEMO4-PERP 200");
    eventually("the far price as the mark", || mark("DEMO4-PERP") == "200");
    assert_eq!(mark(&market), "100.5");
}
