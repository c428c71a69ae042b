//! What S3 and its likes answer, beyond a file or 404.

use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::TcpListener;
use std::thread;

use tidewater_archive::{Extent, Fault, Store};
use tidewater_bucket::{Bucket, Credentials};
use tidewater_types::Epoch;

/// A store that lists these `keys`, of ten bytes each. Any other request gets the `status` for its head.
fn open(url: &str, keys: &'static [&str], status: fn(&str) -> u16) -> Bucket {
    answering(url, keys, move |head| (status(head), ""))
}

/// The same, with S3's code for the error if there is one.
fn answering(
    url: &str,
    keys: &'static [&str],
    mut answer: impl FnMut(&str) -> (u16, &'static str) + Send + 'static,
) -> Bucket {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for stream in listener.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\n");
            let facts = "<Size>10</Size><LastModified>2026-01-01T00:00:00Z</LastModified>";
            let prefix =
                head.split(['?', '&', ' ']).find_map(|it| it.strip_prefix("prefix=")).unwrap_or_default();
            let prefix = prefix.replace("%2F", "/").replace("%7E", "~").replace("%25", "%");
            let files = String::from_iter(
                keys.iter()
                    .filter(|key| key.starts_with(&prefix))
                    .map(|key| format!("<Contents><Key>{key}</Key>{facts}</Contents>")),
            );
            let (status, body) = match head.contains("list-type=") {
                true => (200, format!("<ListBucketResult>{files}</ListBucketResult>")),
                false => match answer(&head) {
                    (status, "") => (status, String::new()),
                    (status, code) => (status, format!("<Error><Code>{code}</Code></Error>")),
                },
            };
            let length = body.len();
            write!(&stream, "HTTP/1.1 {status} X\r\nConnection: close\r\nETag: \"1\"\r\nContent-Length: {length}\r\n\r\n{body}")
                .unwrap();
        }
    });
    Bucket::open(url, &endpoint, "us-east-1", Credentials::keys("test", "test")).unwrap()
}

fn put(bucket: &Bucket) -> io::Result<()> {
    bucket.put(Epoch(0), "piece", &mut io::empty())
}

#[test]
fn a_file_that_ends_before_the_range_is_damaged() {
    let bucket = open("s3://record", &["epoch-0000/rows"], |_| 416);
    let fault = |start| {
        let extent = Extent { folder: Epoch(0), name: "rows".into(), bytes: Some((start, 20)) };
        Fault::of(&bucket.read(&[extent]).remove(0).unwrap_err())
    };
    assert_eq!([10, 9].map(fault), [Fault::Damaged, Fault::Passing]);
}

#[test]
fn a_forbidden_file_is_missing_only_if_it_is_not_listed() {
    let bucket = open("s3://record", &["epoch-0000/span-1", "epoch-0000/span-3"], |_| 403);
    let kinds = ["span-2", "span-3", "span-4"].map(|name| bucket.get(Epoch(0), name).unwrap_err().kind());
    assert_eq!(kinds, [ErrorKind::NotFound, ErrorKind::PermissionDenied, ErrorKind::NotFound]);
}

#[test]
fn uploads_reach_a_store_that_demands_checksums_and_one_that_refuses_them() {
    put(&open("s3://record", &[], |head| if head.contains("x-amz-checksum-") { 200 } else { 400 })).unwrap();
    let plain = open("s3://record", &[], |head| if head.contains("x-amz-checksum-") { 400 } else { 200 });
    assert_eq!([(); 3].map(|()| put(&plain).is_ok()), [false, true, true]);
}

#[test]
fn a_prefix_is_used_as_given_unless_an_earlier_release_has_stored_files_under_its_escaped_form() {
    let url = "s3://record/live~1";
    let given = |head: &str| if head.starts_with("PUT /record/live~1/") { 200 } else { 400 };
    put(&open(url, &[], given)).unwrap();
    put(&open(url, &["live%7E1/epoch-0000/input", "live~1/spans/span"], given)).unwrap();
    let escaped = |head: &str| if head.starts_with("PUT /record/live%257E1/") { 200 } else { 400 };
    put(&open(url, &["live%7E1/epoch-0000/input"], escaped)).unwrap();
}

#[test]
fn a_store_that_lists_out_of_order_hides_no_file() {
    let keys = &["epoch-0000/input-3", "epoch-0000/records-1", "epoch-0000/fates-1", "epoch-0000/input-1"];
    let listing = open("s3://record", keys, |_| 404).list(Epoch(0), "input", None).unwrap();
    assert_eq!(listing, [("input-1".into(), 10), ("input-3".into(), 10)]);
}

#[test]
fn a_file_that_is_gone_already_counts_as_deleted() {
    open("s3://record", &[], |_| 404).delete(Epoch(0), "piece").unwrap();
}

#[test]
fn a_file_is_replaced_on_the_condition_that_it_is_unchanged_where_the_store_takes_one() {
    let replace = |before: &[u8], status| {
        open("s3://record", &[], status).replace(Epoch(0), "span", before, b"").unwrap()
    };
    assert!(!replace(b"other", |_| 200));
    assert!(!replace(b"", |head| if head.contains("if-match: \"1\"") { 412 } else { 200 }));
    assert!(replace(b"", |head| if head.contains("if-match") { 400 } else { 200 }));
}

#[test]
fn a_condition_is_not_dropped_because_the_store_was_busy() {
    let passing =
        [(409, "ConditionalRequestConflict"), (503, "SlowDown"), (500, ""), (400, "RequestTimeout")];
    for failure in passing {
        let busy = answering(
            "s3://record",
            &[],
            move |head| if head.contains("if-match") { failure } else { (200, "") },
        );
        assert!(busy.replace(Epoch(0), "span", b"", b"").is_err(), "{failure:?}");
    }
    let unable = |head: &str| if head.contains("if-match") { (501, "NotImplemented") } else { (200, "") };
    assert!(answering("s3://record", &[], unable).replace(Epoch(0), "span", b"", b"").unwrap());
}

#[test]
fn checksums_are_not_dropped_because_the_store_was_busy() {
    for failure in [(503, "SlowDown"), (400, "RequestTimeout")] {
        let locked = answering("s3://record", &[], move |head| match head.contains("x-amz-checksum-") {
            _ if head.contains("/first") => failure,
            true => (200, ""),
            false => (400, "InvalidRequest"),
        });
        locked.put(Epoch(0), "first", &mut io::empty()).unwrap_err();
        put(&locked).unwrap();
    }
}

#[test]
fn a_missing_bucket_says_nothing_of_a_file() {
    let bucket = answering("s3://record", &["epoch-0000/span"], |_| (404, "NoSuchBucket"));
    assert_eq!(Fault::of(&bucket.get(Epoch(0), "span").unwrap_err()), Fault::Passing);
    bucket.delete(Epoch(0), "span").unwrap_err();
}
