use std::fs;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;
use tidewater_types::ReplicaId;

use super::*;
use crate::tls::{Authority, Rotation};
use crate::{Edit, HostList};

const HOST: &str = "10.0.0.11";
const NODE: NodeId = NodeId::Primary(ReplicaId(1));

struct Venue(TempDir);

impl Venue {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn init(&self, step: Option<Rotation>, replaced: &[&str]) -> HostFiles {
        let (folder, list) = (Folder::new(self.0.path()), self.0.path().join("hosts.toml"));
        fs::write(&list, include_str!("../../../../../deploy/hosts.toml")).unwrap();
        step.inspect(|&step| Authority::rotate(&folder, step).unwrap());
        let edit = Edit { replaced: replaced.iter().map(|&it| it.into()).collect(), ..Edit::default() };
        let (cluster, _) = HostList::load(&list).unwrap().provision_replacing(&folder, &edit).unwrap();
        HostFiles::read(&cluster, HOST).unwrap()
    }
}

/// A machine that has these files.
fn host_with(files: &HostFiles) -> (TempDir, ClusterFile) {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(dir.path());
    files.writes(&folder).iter().try_for_each(Write::make).unwrap();
    (dir, ClusterFile::load(&folder.cluster_file()).unwrap())
}

fn assert_can_start(folder: &Folder, files: &HostFiles) {
    for name in files.certificates.keys() {
        assert!(NodeTls::load(folder, name.0).unwrap().trust.issuer.is_some());
        assert_eq!(fs::metadata(folder.certificate_key(name.0)).unwrap().permissions().mode() & 0o077, 0);
    }
}

fn assert_has(folder: &Folder, files: &HostFiles) {
    assert!(files.writes(folder).iter().all(|it| read_text(&it.path).unwrap() == it.text));
}

#[test]
fn a_host_can_start_after_any_write_of_a_delivery_or_of_its_repeat() {
    let venue = Venue::new();
    let mut before = venue.init(None, &[]);
    for step in [Rotation::Add, Rotation::Switch, Rotation::Drop] {
        let files = venue.init(Some(step), &[]);
        let count = files.writes(&host_with(&before).1.folder).len();
        for done in 0..=count {
            let (_dir, current) = host_with(&before);
            let folder = &current.folder;
            files.writes(folder)[..done].iter().try_for_each(Write::make).unwrap();
            assert_can_start(folder, &files);
            for write in files.writes(folder) {
                write.make().unwrap();
                assert_can_start(folder, &files);
            }
            files.install(&current, NODE).unwrap();
            assert_has(folder, &files);
        }
        before = files;
    }
}

#[test]
fn files_that_a_node_could_not_start_with_are_refused_and_none_is_written() {
    let (venue, stranger) = (Venue::new(), Venue::new().init(None, &[]));
    let older = venue.init(None, &[]);
    let before = venue.init(None, &["10.0.2.30"]);
    let good = venue.init(Some(Rotation::Add), &[]);
    let edited = |edit: &dyn Fn(&mut HostFiles)| {
        let mut files = good.clone();
        edit(&mut files);
        files
    };
    let (own, executor) = (NodeName(NODE), NodeName(NodeId::Executor(ReplicaId(1))));
    let (other, pair) = (NodeName(NodeId::Primary(ReplicaId(2))), |name| good.certificates[&name].clone());
    let (_dir, current) = host_with(&before);
    for (files, words) in [
        (edited(&|it| it.cluster.truncate(900)), "cluster.toml"),
        (edited(&|it| it.authorities.clear()), "no PEM certificate"),
        (edited(&|it| it.authorities = stranger.authorities.clone()), "no authority in ca.pem"),
        (edited(&|it| it.certificates.get_mut(&own).unwrap()[1] = pair(executor)[1].clone()), "no PEM key"),
        (edited(&|it| drop(it.certificates.insert(own, pair(executor)))), "not the certificate of primary-1"),
        (edited(&|it| drop(it.certificates.remove(&executor))), "not delivered"),
        (edited(&|it| drop(it.certificates.insert(other, pair(own)))), "does not put primary-2"),
        (stranger.clone(), "another venue's"),
        (older, "an older one"),
        (venue.init(None, &[HOST]), "would shut out primary-1"),
    ] {
        let refusal = files.install(&current, NODE).unwrap_err().to_string();
        assert!(refusal.contains(words), "{words}: {refusal}");
        assert_has(&current.folder, &before);
    }
}
