use tidewater_types::{Action, Key, codec};
use xxhash_rust::xxh3::xxh3_64;

#[test]
fn a_fingerprint_is_the_hash_of_the_encoding() {
    for action in [Action::Cancel { order: Key::new(1_800_000_000_000, 77) }, Action::DeadMan { at: Some(5) }]
    {
        assert_eq!(action.fingerprint().0, xxh3_64(&codec::encode(&action)) as u32);
    }
}
