//! A backup that verifies can be restored, with all that it claims.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use tidewater_archive::{Archive, NewPiece, Piece};
use tidewater_config::ClusterFile;
use tidewater_node::backup::source_node;
use tidewater_store::Folder;
use tidewater_types::{Height, NodeId, ReplicaId, Shard};

use crate::deployment::{Deployment, host, in_replicas, init};
use crate::mock_store;
use crate::support::{all_agree, await_status, command, eventually, fail, room_for_a_venue, succeed};

const PRIMARY: NodeId = NodeId::Primary(ReplicaId(4));
const WORKERS: [NodeId; 2] = [NodeId::Worker(ReplicaId(4), Shard(0)), NodeId::Worker(ReplicaId(4), Shard(1))];

fn run(dir: &Path, words: &str) -> (Option<i32>, String) {
    let output = command(dir, words).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// The first number after these words.
fn number_after(words: &str, text: &str) -> u64 {
    let rest = text.split_once(words).unwrap_or_else(|| panic!("{text}")).1;
    rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
}

impl Deployment {
    /// Stops replica 4's processes in this order, while the venue goes on. It holds a deposit of 1 from before.
    fn stop_in_turn(&mut self, order: [NodeId; 3]) {
        self.deposit(1);
        let (_, height) = self.account();
        // A worker has a batch on disk long before the next snapshot, and the primary its commit.
        eventually("a later snapshot", || {
            let metrics = self.admin(PRIMARY, "metrics").1;
            number_after("tidewater_snapshot_height{node=\"executor-4\"} ", &metrics) > height.0
        });
        for node in order {
            self.stop(|it| it == node);
            succeed(self.dir.path(), "keygen extra");
            succeed(self.dir.path(), "operator onboard extra");
            fs::remove_file(self.dir.path().join("secrets/extra.key")).unwrap();
        }
    }

    fn restore_everywhere(&mut self, backup: &Path) {
        self.stop(|_| true);
        let words = format!("restore {}", backup.display());
        succeed(self.dir.path(), &format!("{words} --after-epoch 0"));
        for host in self.cluster.nodes_by_host().into_keys() {
            succeed(self.cluster.folder.host(host).path(), &words);
        }
    }
}

#[test]
fn a_replica_that_was_stopped_in_any_order_starts_the_venue_even_from_a_read_only_backup() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let [first, second] = WORKERS;
    // That does not make it the operator's folder.
    [PRIMARY, NodeId::Primary(ReplicaId(0))]
        .iter()
        .for_each(|&it| fs::create_dir(venue.folder_of(it).secrets()).unwrap());
    for (round, order) in
        (1..).zip([[first, second, PRIMARY], [second, PRIMARY, first], [PRIMARY, first, second]])
    {
        venue.stop_in_turn(order);
        let backup = venue.dir.path().join(format!("backup-{round}"));
        assert!(
            succeed(venue.folder_of(PRIMARY).path(), &format!("backup {}", backup.display()))
                .contains("logs")
        );
        succeed(venue.dir.path(), &format!("verify {}", backup.display()));
        files_in(&backup)
            .iter()
            .for_each(|file| fs::set_permissions(file, Permissions::from_mode(0o400)).unwrap());
        venue.restore_everywhere(&backup);
        let restored = files_in(&venue.folder_of(PRIMARY).data(PRIMARY));
        assert!(restored.iter().all(|file| !file.metadata().unwrap().permissions().readonly()));
        venue.start(|_| true);
        await_status(venue.dir.path(), all_agree);
        assert_eq!(venue.account().0, (100 + round).to_string());
    }
}

#[test]
fn with_any_one_file_damaged_or_gone_a_backup_is_refused_or_restores_all_that_verified() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    venue.stop_in_turn([WORKERS[0], PRIMARY, WORKERS[1]]);
    venue.stop(|_| true);
    let (dir, host) = (venue.dir.path().to_owned(), venue.folder_of(PRIMARY).path().to_owned());
    let target = venue.folder_of(NodeId::Follower(tidewater_types::FollowerId(0))).path().to_owned();
    let (backup, mut refused, mut restored) = (dir.join("backup"), 0, 0);
    for file in files_in(&host.join("data")) {
        let sound = fs::read(&file).unwrap();
        let used =
            sound.iter().rposition(|&byte| byte != 0).filter(|_| !file.to_str().unwrap().contains("index"));
        let Some(used) = used else { continue };
        let mut damaged = sound.clone();
        damaged[used / 2] ^= 1;
        for content in [Some(&damaged), None] {
            content.map_or_else(|| fs::remove_file(&file), |bytes| fs::write(&file, bytes)).unwrap();
            let case = format!("{}, {}", file.display(), if content.is_some() { "damaged" } else { "gone" });
            let (code, said) = run(&host, &format!("backup {}", backup.display()));
            let (verdict, verified) = run(&dir, "verify backup");
            assert!(code == Some(0) || verdict != Some(0), "{case}: {said}");
            if verdict == Some(0) {
                let reached =
                    number_after("reaches block ", &succeed(&dir, "restore backup --after-epoch 0"));
                assert!(reached >= number_after("blocks 1 to ", &verified), "{case}");
                succeed(&target, &format!("restore {}", backup.display()));
                let hashes =
                    |text: &str| text.lines().find(|line| line.starts_with("state")).map(str::to_owned);
                assert_eq!(hashes(&succeed(&target, "verify data/follower-0")), hashes(&verified), "{case}");
                restored += 1;
            } else {
                refused += 1;
            }
            fs::remove_dir_all(&backup).unwrap();
        }
        fs::write(&file, sound).unwrap();
    }
    assert!(refused > 5 && restored > 1, "{refused} were refused, and {restored} restored");
}

#[test]
fn a_part_of_a_backup_is_refused_and_one_that_cannot_be_run_costs_no_data() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    venue.stop_in_turn([PRIMARY, WORKERS[0], WORKERS[1]]);
    venue.stop(in_replicas(&[0, 1, 2, 3, 5, 6]));
    let (dir, host) = (venue.dir.path().to_owned(), venue.folder_of(PRIMARY).path().to_owned());
    succeed(&host, "backup ../../whole");
    let copy = |from: &Path, to: &str| {
        assert!(Command::new("cp").arg("-r").args([from, &dir.join(to)]).status().unwrap().success());
        dir.join(to)
    };
    fs::remove_file(copy(&dir.join("whole"), "part").join("backup.toml")).unwrap();
    assert_eq!(run(&dir, "verify part").0, Some(1));
    assert!(fail(&dir, "restore part --after-epoch 0").contains("interrupted"));
    fs::remove_dir_all(dir.join("part/logs")).unwrap();
    fs::write(dir.join("part/unfinished"), "").unwrap();
    assert!(fail(&dir, "restore part --after-epoch 0").contains("interrupted"));

    let useless = copy(&host.join("data/executor-4"), "useless");
    for snapshot in files_in(&useless).iter().filter(|file| file.to_str().unwrap().contains("snapshot-")) {
        fs::write(snapshot, "damaged").unwrap();
    }
    let plan = fs::read(dir.join("cluster.toml")).unwrap();
    assert!(fail(&dir, "restore useless --after-epoch 0").contains("no sound snapshot"));
    assert!(fs::read(dir.join("cluster.toml")).unwrap() == plan);
}

#[test]
fn a_store_with_damaged_or_lost_files_gives_a_backup_and_never_passes_for_whole() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    // Records are written after their input, so a running node's backup may lack the newest, which this test needs.
    let (mut whole, mut last_block) = (0, None);
    eventually("a backup with all of its records", || {
        fs::remove_dir_all(dir.join("stored")).ok();
        succeed(venue.folder_of(PRIMARY).path(), "backup ../../stored");
        whole = number_after("blocks 1 to ", &succeed(&dir, "verify stored"));
        last_block = Archive::open(Arc::new(Folder(dir.join("stored")))).unwrap().block(Height(whole)).ok();
        last_block.is_some()
    });
    let last_block = last_block.unwrap();
    venue.stop(|_| true);
    let is_records = |file: &PathBuf| file.file_name().unwrap().to_str().unwrap().starts_with("records-");
    fs::write(files_in(&dir.join("stored")).into_iter().filter(is_records).min().unwrap(), "damaged")
        .unwrap();

    let (endpoint, _requests) = mock_store::serve(dir.join("stored"));
    let on_the_store = |words: &str| {
        let mut command = command(&dir, &format!("{words} {}", mock_store::URL));
        command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test"), ("NO_PROXY", "*")]);
        let output = command.env("AWS_ENDPOINT_URL", &endpoint).output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let back_up = |to: &str| {
        let (code, said) = on_the_store(&format!("backup {to} --from"));
        assert!(code == Some(1) && said.contains("It is left out"), "{said}");
        said
    };
    back_up("rest");
    assert_eq!(number_after("blocks 1 to ", &succeed(&dir, "verify rest")), whole);
    assert_eq!(number_after("reaches block ", &succeed(&dir, "restore rest --after-epoch 0")), whole);

    // Input after the newest snapshot cannot be made again, so the backup ends before it.
    let stored = dir.join("stored");
    let archive = Archive::open(Arc::new(Folder(stored.clone()))).unwrap();
    let store = |new: NewPiece| {
        let mut file = fs::File::create(stored.join(new.piece.name())).unwrap();
        new.write(&mut file).unwrap();
    };
    let mut replay = archive.replay(Height(whole)).unwrap();
    let last = [NewPiece::input(vec![Arc::new(replay.clone())]), NewPiece::records_alone(vec![last_block])];
    replay.header.height = Height(whole + 2);
    store(NewPiece::input(vec![Arc::new(replay)]));
    fs::write(stored.join(format!("input-{:016}-{:016}", whole + 1, whole + 2)), "damaged").unwrap();
    let said = back_up("start");
    assert!(said.contains(&format!("lacks the input of block {}", whole + 1)), "{said}");
    assert_eq!(number_after("blocks 1 to ", &succeed(&dir, "verify start")), whole);

    // A bucket's rule of expiry takes the genesis along with the oldest blocks.
    for file in files_in(&stored) {
        let name = file.file_name().unwrap().to_str().unwrap().to_owned();
        if !name.starts_with("fates-") && tidewater_verify::newest_snapshot([&name]) != Some(Height(whole)) {
            fs::remove_file(file).unwrap();
        }
    }
    last.into_iter().for_each(store);
    for words in ["verify", "backup end --from"] {
        let (code, said) = on_the_store(words);
        assert!(
            code == Some(1) && said.contains(&format!("lacks the blocks before {whole}")),
            "{code:?} {said}"
        );
    }
    assert_eq!(on_the_store(&format!("verify --from {whole}")).0, Some(0));
}

/// The epochs of restores that are each planned from a saved cluster file, with these words. Unless it `is_one_folder`, the
/// operator's folder is as it was too.
fn epochs_from_a_saved_file<const N: usize>(restores: [&str; N], is_one_folder: bool) -> [u64; N] {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    succeed(venue.folder_of(PRIMARY).path(), "backup ../../monday");
    venue.stop(|_| true);
    assert!(Command::new("cp").current_dir(&dir).args(["-r", "monday", "copy"]).status().unwrap().success());
    let (saved, mut marks) = (fs::read(dir.join("cluster.toml")).unwrap(), Vec::new());
    let (host, files) = (venue.folder_of(PRIMARY), files_in(&dir));
    restores.map(|words| {
        let is_new = |file: &PathBuf| file.parent() == Some(&dir) && !files.contains(file);
        for new in files_in(&dir).into_iter().filter(|it| !is_one_folder && is_new(it)) {
            fs::remove_file(new).unwrap();
        }
        fs::write(dir.join("cluster.toml"), &saved).unwrap();
        // As from old copies of the folder. Their order in a listing is unknown.
        for epoch in (0..9).filter(|_| is_one_folder) {
            fs::write(dir.join(format!(".restored-in-epoch-{epoch}")), "").unwrap();
        }
        let refusal = fail(&dir, "restore copy");
        assert!(refusal.contains("has no store") && refusal.contains("--after-epoch"), "{refusal}");
        assert!(fs::read(dir.join("cluster.toml")).unwrap() == saved);
        let epoch = number_after("Epoch ", &succeed(&dir, words));
        fs::remove_dir_all(host.path().join("data"))
            .and(fs::remove_dir_all(host.path().join("marks")))
            .unwrap();
        succeed(host.path(), "restore ../../monday");
        // Nodes link only if this is the same.
        let mark = files_in(&host.marks(PRIMARY)).into_iter().min().unwrap();
        assert!(!marks.contains(&mark), "{mark:?}");
        marks.push(mark);
        succeed(&dir, "verify monday");
        epoch
    })
}

#[test]
fn old_copies_of_both_the_cluster_file_and_the_backup_are_restored_only_after_a_named_epoch() {
    let restores =
        ["restore monday --after-epoch 0", "restore monday --after-epoch 0", "restore copy --after-epoch 21"];
    assert_eq!(epochs_from_a_saved_file(restores, false), [10, 20, 30]);
}

#[test]
fn the_operators_folder_chooses_no_epoch_twice_though_it_is_given_old_copies_and_a_wrong_word() {
    let restores = ["restore monday --after-epoch 0", "restore copy --after-epoch 0"];
    assert_eq!(epochs_from_a_saved_file(restores, true), [10, 20]);
}

#[test]
fn a_host_that_is_used_again_backs_up_the_node_that_it_has_now() {
    let (dir, machine) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [old, new] = [1, 2].map(|replica| NodeId::Executor(ReplicaId(replica)));
    let deploy = |hosts, with_data_of| {
        let mut from = init(dir.path(), hosts).folder.host(&host(1)).path().to_owned();
        from.push(".");
        assert!(Command::new("cp").arg("-r").args([&from, machine.path()]).status().unwrap().success());
        let cluster =
            ClusterFile::load(&tidewater_config::Folder::new(machine.path()).cluster_file()).unwrap();
        fs::create_dir_all(cluster.folder.data(with_data_of)).unwrap();
        cluster
    };
    deploy([0, 1, 2, 3, 4, 5, 6], old);
    init(dir.path(), [0, 7, 2, 3, 4, 5, 6]);
    let second = deploy([0, 7, 1, 3, 4, 5, 6], old);
    let refusal = source_node(&second, None).unwrap_err().to_string();
    assert!(refusal.contains("another machine replaced it"), "{refusal}");

    fs::create_dir_all(second.folder.data(new)).unwrap();
    assert_eq!(source_node(&second, None).unwrap(), new);
    assert_eq!(source_node(&second, Some(old)).unwrap(), old);
}

#[test]
fn a_replica_that_never_caught_up_makes_no_backup() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    let host = venue.folder_of(PRIMARY);
    venue.stop(|_| true);
    fs::remove_dir_all(host.path().join("data")).unwrap();
    venue.start(in_replicas(&[4]));
    let executor = host.data(NodeId::Executor(ReplicaId(4)));
    let holds = |folder: &Path, prefix: &str| {
        let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.any(|entry| {
            let name = entry.file_name().to_string_lossy().into_owned();
            name.starts_with(prefix) && !name.contains('.')
        })
    };
    eventually("its first files", || {
        holds(&executor, "snapshot-") && WORKERS.iter().all(|&worker| holds(&host.data(worker), "log-"))
    });
    venue.stop(|_| true);
    let refused = command(host.path(), "backup ../../empty").output().unwrap();
    assert!(!refused.status.success(), "{refused:?}");
    assert!(String::from_utf8_lossy(&refused.stderr).contains("holds no block"), "{refused:?}");
}

#[test]
fn a_backup_leaves_out_the_log_of_a_worker_that_has_been_replaced() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    venue.stop_in_turn([WORKERS[0], WORKERS[1], PRIMARY]);
    let host = venue.folder_of(PRIMARY);
    let mut cluster = ClusterFile::load(&host.cluster_file()).unwrap();
    cluster.generations.insert(tidewater_config::NodeName(WORKERS[0]), 1);
    cluster.save(&host).unwrap();
    let (_, said) = run(host.path(), &format!("backup {}", venue.dir.path().join("backup").display()));
    assert!(said.contains("Its logs are left out"), "{said}");
}

#[test]
fn a_backup_that_was_copied_over_a_later_one_restores_only_its_own_blocks() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let (dir, host) = (venue.dir.path().to_owned(), venue.folder_of(PRIMARY).path().to_owned());
    let [earlier, later] = ["earlier", "later"].map(|name| dir.join(name));
    succeed(&host, &format!("backup {}", earlier.display()));
    venue.stop_in_turn([WORKERS[0], WORKERS[1], PRIMARY]);
    succeed(&host, &format!("backup {}", later.display()));
    venue.stop(|_| true);
    assert!(
        Command::new("cp")
            .args(["-rT", "--remove-destination"])
            .args([&earlier, &later])
            .status()
            .unwrap()
            .success()
    );
    let [alone, mixed] = ["earlier", "later"]
        .map(|it| number_after("block ", &succeed(&dir, &format!("restore {it} --after-epoch 0"))));
    assert_eq!(mixed, alone);
}

/// As a node does with its older pieces.
fn shelve_all(folder: &Path) {
    for piece in
        fs::read_dir(folder).unwrap().filter_map(|it| Piece::parse(it.unwrap().file_name().to_str()?))
    {
        let shelf = folder.join(piece.shelf());
        fs::create_dir_all(&shelf).unwrap();
        fs::rename(folder.join(piece.name()), shelf.join(piece.name())).unwrap();
    }
}

#[test]
fn shelved_pieces_are_verified_backed_up_and_restored() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    venue.stop_in_turn([WORKERS[0], WORKERS[1], PRIMARY]);
    let (dir, host) = (venue.dir.path().to_owned(), venue.folder_of(PRIMARY).path().to_owned());
    let (data, backup) = (host.join("data/executor-4"), dir.join("backup"));
    shelve_all(&data);
    let archived = number_after("blocks 1 to ", &succeed(&host, "verify data/executor-4"));
    succeed(&host, &format!("backup {}", backup.display()));
    assert_eq!(number_after("blocks 1 to ", &succeed(&dir, "verify backup")), archived);

    let copy = dir.join("copy");
    assert!(Command::new("cp").arg("-r").args([&data, &copy]).status().unwrap().success());
    venue.restore_everywhere(&copy);
    assert_eq!(number_after("blocks 1 to ", &succeed(&host, "verify data/executor-4")), archived);
    venue.start(|_| true);
    await_status(&dir, all_agree);
    assert_eq!(venue.account().0, "101");
}
