//! What a replica says of its disks before its executor has loaded.

use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;

use crate::venue::{ALL, Disk, Venue};

#[test]
fn a_restarted_primary_goes_by_the_last_seal_until_its_executor_speaks() {
    for (sealed, told, said) in [(true, None, true), (false, None, false), (true, Some(false), false)] {
        let (mut venue, disk) = (Venue::running(), FakeDisk::default());
        let mut anchor = venue.proposed.clone();
        anchor.seal.disks_full = sealed;
        Primary::seed(disk.handle(), 1, anchor.into(), || disk.settle()).unwrap();
        (venue.replicas[3].disk, venue.disk_low) = (disk, told);
        venue.cut(&[3], ALL);
        venue.restart(&[3], Disk::Kept);
        venue.run(500);
        assert_eq!(venue.replicas[3].said.disk_low, said, "{sealed} and {told:?}");
    }
}
