//! Links while the venue's authority is replaced.

#[allow(dead_code)]
mod support;

use std::fs;
use std::time::{Duration, Instant};

use support::{A, B, C, End, Venue, down, expect_silence, link, next_events, up};
use tidewater_config::tls::{Authority, NodeTls, Rotation, Trust};
use tidewater_config::{ClusterFile, Folder};

#[test]
fn links_of_a_dropped_authority_close_and_only_a_node_with_a_new_certificate_returns() {
    let (venue, dir) = (Venue::new(false), tempfile::tempdir().unwrap());
    let folder = &venue.file.folder;
    // C keeps its first certificate, and trusts both authorities.
    let stale = ClusterFile { folder: Folder::new(dir.path()), ..venue.file.clone() };
    Authority::open(folder).unwrap().issue(&stale, C, &stale.folder).unwrap();
    stale.save(&stale.folder).unwrap();
    let (mut a, mut b) = (venue.start(A), venue.start(B));
    Authority::rotate(folder, Rotation::Add).unwrap();
    fs::copy(folder.ca_certificate(), stale.folder.ca_certificate()).unwrap();
    let mut c = End::new(&stale, C);
    link((&mut b, B), (&mut a, A));
    link((&mut c, C), (&mut a, A));

    Authority::rotate(folder, Rotation::Switch).unwrap();
    for node in [A, B] {
        Authority::open(folder).unwrap().issue(&venue.file, node, folder).unwrap();
    }
    let (start, wanted) = (Instant::now(), Trust::of_venue(folder).unwrap());
    while [&a, &b].iter().any(|it| it.net.tls().trust != wanted || it.net.links_to_review() > 0) {
        assert!(start.elapsed() < Duration::from_secs(60));
        [&mut a, &mut b, &mut c].into_iter().for_each(End::turn);
    }
    expect_silence(&mut [&mut a, &mut b, &mut c]);

    Authority::rotate(folder, Rotation::Drop).unwrap();
    let events = next_events(3, &mut [&mut a, &mut b, &mut c]);
    assert!([down(B), up(B), down(C)].iter().all(|it| events.contains(it)), "{events:?}");
    support::turn_for_a_while(&mut [&mut a, &mut b, &mut c]);
    assert!(!a.net.is_linked(C));

    // Half of a copy changes nothing.
    let before = a.net.tls().clone();
    fs::copy(folder.certificate(B), folder.certificate(A)).unwrap();
    assert!(NodeTls::load(folder, A).is_err());
    (0..3).for_each(|_| support::turn_for_a_while(&mut [&mut a, &mut b]));
    assert_eq!(a.net.tls(), &before);
}
