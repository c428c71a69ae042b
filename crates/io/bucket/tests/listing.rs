//! Listing a store that nodes are still writing to.

use std::io::{self, BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::thread;

use tidewater_archivist::{Which, stored_folders};
use tidewater_bucket::{Bucket, Credentials, StoredEpochs};

const FOLDER: &str = "venue-1/epoch-0000/";

/// A page holds one kind of file. After each page, the store gains one of every kind.
fn page(request: &str, stored: usize) -> String {
    if request.contains("delimiter=") {
        return format!("<CommonPrefixes><Prefix>{FOLDER}</Prefix></CommonPrefixes>");
    }
    let kinds = ["fates", "input", "records", "snapshot"];
    let named = |word: &str| kinds.iter().position(|kind| request.contains(&format!("{word}{kind}")));
    let place = named("continuation-token=").or(named("%2F")).unwrap_or(0);
    let file = |number| {
        let facts = "<Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified>";
        format!("<Contents><Key>{FOLDER}{}-{number:02}</Key>{facts}</Contents>", kinds[place])
    };
    let next =
        kinds.get(place + 1).map(|kind| format!("<NextContinuationToken>{kind}</NextContinuationToken>"));
    (0..stored).map(file).chain(next).collect()
}

/// A store that answers each listing with `page`, which is told how many came before.
fn open(url: &str, page: fn(&str, usize) -> String) -> Bucket {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for (stored, stream) in listener.incoming().map(Result::unwrap).enumerate() {
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
            let body = format!("<ListBucketResult>{}</ListBucketResult>", page(&head[0], stored));
            let length = body.len();
            write!(&stream, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}")
                .unwrap();
        }
    });
    let credentials = Credentials::keys("test", "test");
    Bucket::open(url, &endpoint, "us-east-1", credentials).unwrap()
}

/// The files of the history that the bucket's path names.
fn listing(bucket: Bucket) -> io::Result<Vec<(String, u64)>> {
    let StoredEpochs { epochs, history, bucket, .. } = StoredEpochs::find(bucket)?;
    let which = history.map_or(Which::Only, |it| Which::parse(&it).unwrap());
    stored_folders(&(Arc::new(bucket) as _), epochs, which, [0; 3])?[0].1.list()
}

/// The epoch has had two histories, each of which left one file.
fn page_of_two_histories(request: &str, _: usize) -> String {
    if request.contains("delimiter=") {
        return page(request, 0);
    }
    let after = request.split(['&', '?', ' ']).find_map(|it| it.strip_prefix("start-after=")).unwrap();
    let facts = "<Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified>";
    let keys = ["attempt-1-input-second", "input-first"].map(|name| format!("{FOLDER}{name}"));
    let listed = keys.iter().filter(|&key| *key > after.replace("%2F", "/"));
    listed.map(|key| format!("<Contents><Key>{key}</Key>{facts}</Contents>")).collect()
}

#[test]
fn of_two_histories_of_one_epoch_the_path_must_name_one() {
    let newest = |path: &str| {
        let found = listing(open(&format!("s3://record/venue-1{path}"), page_of_two_histories));
        found.map(|mut it| it.remove(0).0).map_err(|error| error.to_string())
    };
    for path in ["", "/epoch-0000", "/epoch-0000/attempt-2"] {
        assert!(newest(path).unwrap_err().contains("epoch 0 has had 2 histories"), "{path}");
    }
    assert_eq!(newest("/epoch-0000/attempt-0").unwrap(), "input-first");
    assert_eq!(newest("/epoch-0000/attempt-1").unwrap(), "input-second");
}

#[test]
fn a_listing_shows_all_that_its_snapshots_rest_on() {
    let bucket = open("s3://record/venue-1", page);
    let listing = listing(bucket).unwrap();
    let counts = ["snapshot", "records", "fates", "input"]
        .map(|kind| listing.iter().filter(|(name, _)| name.starts_with(kind)).count());
    assert!(counts[0] > 0 && counts.is_sorted(), "{counts:?}");
}
