use proptest::prelude::*;
use tidewater_types::delta::Differ;

type Value = (u8, Vec<u64>, Option<[u8; 32]>, i32);

/// Few different values for each field, so that steps, repeats and unchanged fields all come up.
fn value() -> impl Strategy<Value = Value> {
    let number = prop_oneof![0..4_u64, Just(u64::MAX), (1..12_u64).prop_map(|it| it << 50)];
    (any::<u8>(), prop::collection::vec(number, 0..6), any::<Option<[u8; 32]>>(), -2..2)
}

proptest! {
    #[test]
    fn a_stream_is_read_back(values in prop::collection::vec((0..7_usize, value(), any::<bool>()), 0..60)) {
        let (mut writer, mut reader, mut bytes) = (Differ::default(), Differ::default(), Vec::new());
        for (source, value, afresh) in &values {
            if *afresh && *source == 0 {
                writer = Differ::default();
            }
            writer.write(*source, value, &mut bytes);
        }
        let mut rest = &bytes[..];
        for (_, value, _) in values {
            prop_assert_eq!(reader.read::<Value>(&mut rest).unwrap(), value);
        }
        prop_assert!(rest.is_empty());
    }

    #[test]
    fn no_bytes_panic_a_reader(bytes in prop::collection::vec(any::<u8>(), 0..40)) {
        let _ = Differ::default().read::<Value>(&mut &[&[128], &bytes[..]].concat()[..]);
    }
}

#[test]
fn only_what_changed_is_written_and_a_digest_once() {
    let (mut writer, digest) = (Differ::default(), 0x9e37_79b9_7f4a_7c15_u64);
    let mut write = |source, value: (u64, u64)| {
        let mut bytes = Vec::new();
        writer.write(source, &value, &mut bytes);
        bytes
    };
    assert_eq!(write(0, (5, 0)), [128, 2, 3, 8, 5, 0, 0, 0, 0, 0, 0, 0, 3, 8, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    assert_eq!(write(1, (4, 0)), [1, 2, 1, 1, 0]);
    assert_eq!(write(0, (5, digest)), [&[0, 2, 7, 8][..], &digest.to_le_bytes(), &[0]].concat());
    assert_eq!(write(1, (4, digest)), [1, 2, 6, 0, 0]);
}

#[test]
fn a_reader_that_missed_the_start_reads_nothing() {
    let (mut writer, mut bytes) = (Differ::default(), Vec::new());
    writer.write(0, &1_u64, &mut Vec::new());
    writer.write(0, &2_u64, &mut bytes);
    assert!(Differ::default().read::<u64>(&mut &bytes[..]).is_err());
}
