//! Reads of blocks that only a real store still holds, after every replica has had a new disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use tidewater_cluster::{Disk, Options, Target};
use tidewater_config::Store;
use tidewater_types::retention::Retention;
use tidewater_types::{Action, GatewayId, Key, NodeId, ReplicaId};

use crate::discarded::{all_exceed, await_oldest_block_above, give_a_new_disk, trade_and_withdraw};
use crate::support::{Http, Venue};
use crate::weed::{KEY_ID, SECRET, Server, URL};
use crate::{assert_says, eventually};

const SPAN_BLOCKS: u64 = 32;

/// Each one's first answer from an index that has caught up.
async fn read_all(venue: &Venue, paths: &[String]) -> Vec<String> {
    let (mut http, mut answers) = (Http::login(venue, "alice").await, Vec::new());
    for path in paths {
        eventually(path, async || {
            let (code, answer) = http.get(path).await;
            let whole = Some(answer.to_string()).filter(|it| code == 200 && !it.contains(r#""more":true"#));
            whole.map(|it| answers.push(it)).is_some()
        })
        .await;
    }
    answers
}

async fn await_trading(venue: &Venue, order: Key) {
    // Alice would move to any gateway, but the reads that follow use this one.
    venue.cluster.wait_for(Target::Node(NodeId::Gateway(GatewayId(0))), Duration::from_secs(120)).unwrap();
    let alice = venue.login("alice", 0).await;
    eventually("trading", async || alice.execute(Action::Cancel { order }).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS's `weed` on the PATH"]
async fn the_past_is_read_from_the_store_as_it_was_from_the_disks_and_is_unavailable_without_it() {
    let data = tempfile::tempdir().unwrap();
    let server = Server::new(data.path(), 0);
    let running = std::thread::scope(|scope| scope.spawn(|| server.start()).join().unwrap());
    let with_keys = data.path().join("tidewater");
    let script = format!(
        "#!/bin/sh\nexport AWS_ACCESS_KEY_ID={KEY_ID} AWS_SECRET_ACCESS_KEY={SECRET} AWS_ENDPOINT_URL={} NO_PROXY='*'\n\
         exec '{}' \"$@\"\n",
        server.endpoint(),
        env!("CARGO_BIN_EXE_tidewater")
    );
    fs::write(&with_keys, script).unwrap();
    fs::set_permissions(&with_keys, fs::Permissions::from_mode(0o700)).unwrap();
    let history =
        Retention { snapshot_every_ms: 1_000, span_blocks: Some(SPAN_BLOCKS), ..Retention::default() };
    let options =
        Options { history: Some(history), executable: Some(with_keys.clone()), ..Options::default() };
    let venue = Venue::start_with(options).await;

    let (key, withdrawn) = trade_and_withdraw(&venue).await;
    let pages = ["fills", "orders", "ledger", "transfers"].map(|it| format!("/v1/accounts/0/history/{it}"));
    let paths = [&pages[..], &["/v1/markets/BTC-PERP/trades".into(), format!("/v1/keys/{key}")]].concat();
    let before = read_all(&venue, &paths).await;
    assert_says(&before[0], &key.to_string());

    let mut file = venue.cluster.file().clone();
    file.store = Some(Store { url: URL.into(), endpoint: server.endpoint(), region: "us-east-1".into() });
    file.save(&file.folder).unwrap();
    let restart = || {
        venue.cluster.kill(Target::All).unwrap();
        venue.cluster.restart(Target::All, Disk::Kept).unwrap();
    };
    restart();
    let has_let_go = async || {
        ["archive_oldest_block", "index_local_from_block"]
            .iter()
            .all(|it| all_exceed(&venue, it, withdrawn.0))
    };
    eventually("every disk lets go of the trade", has_let_go).await;
    for replica in ReplicaId::all() {
        give_a_new_disk(&venue, replica).await;
    }
    eventually("no new disk has the trade", has_let_go).await;
    assert_eq!(read_all(&venue, &paths).await, before);

    let run = |words: &str| {
        let mut command = Command::new(&with_keys);
        let output = command
            .args(words.split(' '))
            .env("TIDEWATER_DIR", venue.path())
            .current_dir(&data)
            .output()
            .unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success(), "{words}: {said}");
        said
    };
    assert_says(run(&format!("export {URL} --to {withdrawn} --out tables")), "2 sides of fills");

    // All disks are lost at once, when the store has a snapshot besides the first.
    await_oldest_block_above(&venue, 20 * SPAN_BLOCKS).await;
    venue.cluster.kill(Target::All).unwrap();
    fs::remove_dir_all(venue.path().join("data")).unwrap();
    assert_says(run(&format!("backup recent --from {URL} --recent")), "relies on the store");
    run("restore recent");
    venue.cluster.restart(Target::All, Disk::Kept).unwrap();
    await_trading(&venue, key).await;
    assert_eq!(read_all(&venue, &paths).await, before);

    // A restart empties the caches.
    drop(running);
    restart();
    await_trading(&venue, key).await;
    let mut http = Http::login(&venue, "alice").await;
    for page in &pages {
        eventually(page, async || {
            let (code, answer) = http.get(page).await;
            assert_ne!(code, 200, "{answer}");
            answer.to_string().contains("unavailable")
        })
        .await;
    }
}
