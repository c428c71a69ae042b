//! Replicas that a forced start names as lost, and that have data all the same.

use std::fs;
use std::path::PathBuf;

use tidewater_types::{Epoch, NodeId, ReplicaId};

use crate::deployment::{Deployment, in_replicas};
use crate::history::primary;
use crate::support::{await_status, eventually, fail, room_for_a_venue, succeed};

impl Deployment {
    /// The folders that the nodes of this replica have set aside.
    fn set_aside(&self, replica: u8) -> Vec<PathBuf> {
        let nodes = self.cluster.nodes().filter(|&it| in_replicas(&[replica])(it));
        let files = nodes.flat_map(|it| fs::read_dir(self.folder_of(it).data(it)).unwrap());
        let paths = files.map(|it| it.unwrap().path());
        paths.filter(|it| it.to_str().unwrap().contains("discarded-epoch-")).collect()
    }

    /// Stops these replicas once they have run all that has been answered.
    pub fn stop_when_current(&mut self, replicas: &[u8]) {
        // A block is in a replica's log by the time that its executor has run some later ones.
        let wanted = self.account().1.0 + 20;
        let has_run = |replica: u8| {
            let metrics = self.admin(primary(replica), "metrics").1;
            let prefix = format!("tidewater_height{{node=\"executor-{replica}\"}} ");
            metrics.lines().any(|it| {
                it.strip_prefix(&prefix).is_some_and(|it| it.parse::<f64>().unwrap() > wanted as f64)
            })
        };
        eventually("the replicas' blocks", || replicas.iter().all(|&it| has_run(it)));
        self.stop(in_replicas(replicas));
    }
}

#[test]
fn a_lost_replica_that_is_ahead_holds_the_start_up_until_it_is_kept_or_given_up() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    venue.await_marks();
    venue.stop_when_current(&[0, 6]);
    venue.deposit(50);
    venue.stop_when_current(&[1, 2, 3, 4, 5]);
    venue.stop(|_| true);
    [1, 2, 3].into_iter().for_each(|it| venue.wipe(primary(it)));

    venue.force(&[0], &[1, 2, 3, 4]);
    venue.start(in_replicas(&[0, 4]));
    venue.await_problem(
        "replica 4 is named as lost, but is ahead of the survivors. The start would undo blocks",
    );
    // These would make four with the survivor.
    venue.start(in_replicas(&[1, 2, 3]));
    for look in 0..40 {
        // To stop it is no decision to give its data up.
        if look == 20 {
            venue.stop(in_replicas(&[4]));
        }
        await_status(venue.dir.path(), |status| {
            let problems = status["problems"].to_string();
            problems.matches("primary-4, which is named as lost and has data").count() == 4
        });
    }
    venue.stop(|_| true);
    assert_eq!(venue.set_aside(4), Vec::<PathBuf>::new());

    venue.force(&[0, 4], &[1, 2, 3]);
    venue.trade_with(&[0, 1, 2, 3, 4]);
    let (balance, height) = venue.account();
    assert_eq!((balance.as_str(), height.epoch()), ("150", Epoch(2)));

    // Replica 6 has missed the deposit, and that whole epoch.
    let archive = venue.folder_of(primary(3)).data(NodeId::Executor(ReplicaId(3)));
    eventually("a snapshot of it", || {
        fs::read_dir(&archive)
            .unwrap()
            .any(|it| it.unwrap().file_name().to_str().unwrap().starts_with("snapshot-0002"))
    });
    venue.stop_when_current(&[0, 1, 2, 3, 4]);
    venue.stop(|_| true);
    [1, 2].into_iter().for_each(|it| venue.wipe(primary(it)));
    venue.force(&[6], &[1, 2, 4]);
    venue.start(in_replicas(&[4, 6]));
    venue.await_problem("would undo all of epoch 2, up to block 2000000000");
    venue.stop(|_| true);
    assert_eq!(venue.set_aside(4), Vec::<PathBuf>::new());
    succeed(venue.folder_of(primary(4)).path(), "force-start --discard");
    venue.trade_with(&[1, 2, 4, 6]);
    let (balance, height) = venue.account();
    assert_eq!((balance.as_str(), height.epoch(), venue.set_aside(4).len()), ("100", Epoch(3), 4));

    // It is too late for one that comes back now, which says what is gone.
    venue.hand_out(in_replicas(&[3]));
    venue.start(in_replicas(&[3]));
    eventually("word of the loss", || {
        let log = fs::read_to_string(venue.dir.path().join("primary-3.log")).unwrap();
        log.contains("this node has set aside blocks up to 2000000000")
    });
}

/// A block with no message can still pay funding, or fill a stop or a liquidation.
#[test]
fn lost_replicas_join_by_themselves_if_they_are_behind_and_wait_if_they_are_ahead_by_empty_blocks() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    venue.await_marks();
    venue.stop_when_current(&[1, 2]);
    venue.stop_when_current(&[0]);
    venue.stop_when_current(&[3, 4, 5, 6]);
    venue.stop(|_| true);

    venue.force(&[0], &[3]);
    venue.start(in_replicas(&[0, 3]));
    venue.await_problem("replica 3 is named as lost, but is ahead of the survivors");
    venue.stop(|_| true);
    assert_eq!(venue.set_aside(3), Vec::<PathBuf>::new());

    venue.force(&[0, 3], &[1, 2]);
    venue.trade_with(&[0, 1, 2, 3]);
    assert_eq!([0, 1, 2, 3].map(|it| venue.set_aside(it).len()), [0, 4, 4, 0]);
    assert_eq!(venue.account().0, "100");
}

#[test]
fn a_plan_that_names_the_wrong_replicas_as_lost_costs_no_data() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let (dir, left) = (venue.dir.path().to_owned(), [0, 1, 2, 3]);
    venue.await_marks();
    venue.stop_when_current(&[5]);
    venue.stop_when_current(&[0, 1, 2, 3, 4, 6]);
    venue.stop(|_| true);
    venue.plan("force-start --after-epoch 0 --lost 0,1,2,3");
    venue.hand_out(in_replicas(&left));
    for replica in left {
        assert!(succeed(venue.folder_of(primary(replica)).path(), "force-start").contains("but has data"));
    }
    venue.start(in_replicas(&left));
    await_status(&dir, |status| status["problems"].to_string().matches("and keeps its data").count() == 4);
    venue.stop(|_| true);
    assert_eq!(left.map(|it| venue.set_aside(it).len()), [0; 4]);

    // Replica 5 has nothing that the survivor lacks. No epoch begins, and then the survivor is gone.
    venue.force(&[4], &[5]);
    venue.start(in_replicas(&[4, 5]));
    eventually("its data to be set aside", || venue.set_aside(5).len() == 4);
    venue.stop(|_| true);
    venue.plan("force-start --after-epoch 0 --lost 0,1,2,3,4,6");
    venue.hand_out(in_replicas(&[5]));
    let host = venue.folder_of(primary(5));
    let aside = "data/executor-5/discarded-epoch-0";
    assert!(fail(host.path(), "force-start").contains(aside));
    succeed(host.path(), &format!("backup saved --from {aside}"));

    venue.force(&left, &[]);
    venue.trade_with(&left);
    let (balance, height) = venue.account();
    assert_eq!((balance.as_str(), height.epoch()), ("100", Epoch(4)));
}
