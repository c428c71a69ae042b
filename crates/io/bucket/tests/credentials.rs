//! Credentials that expire, from a service that the test plays itself, beside the store.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};
use std::thread;

use tidewater_archive::Store;
use tidewater_bucket::{Bucket, Credentials};
use tidewater_types::Epoch;

/// Each key that it hands out is new, and has already expired. Returns its address, and the key of each request to the store.
fn serve() -> (String, Receiver<String>) {
    let (listener, (send, keys)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for (serial, stream) in listener.incoming().map(Result::unwrap).enumerate() {
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            let body = if let Some((_, signature)) = head.split_once("Credential=") {
                send.send(signature.split('/').next().unwrap().to_owned()).unwrap();
                "<ListBucketResult></ListBucketResult>".into()
            } else if head.contains("/role HTTP") {
                let rest = r#""SecretAccessKey":"s","Token":"t","Expiration":"2020-01-01T00:00:00Z""#;
                format!(r#"{{"AccessKeyId":"key-{serial}",{rest}}}"#)
            } else {
                "role".into()
            };
            let length = body.len();
            write!(&stream, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}")
                .unwrap();
        }
    });
    (endpoint, keys)
}

fn from(variables: &[(&str, &str)]) -> std::io::Result<Credentials> {
    Credentials::from_variables(|name| Some(variables.iter().find(|it| it.0 == name)?.1.into()))
}

#[test]
fn credentials_that_have_expired_are_renewed() {
    let (endpoint, keys) = serve();
    let (role, token) = (format!("{endpoint}/role"), concat!(env!("CARGO_TARGET_TMPDIR"), "/pod-token"));
    std::fs::write(token, "token").unwrap();
    let of_a_pod =
        [("AWS_CONTAINER_CREDENTIALS_FULL_URI", &*role), ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token)];
    for source in [&of_a_pod[..], &[("AWS_METADATA_ENDPOINT", &endpoint)]] {
        let bucket = Bucket::open("s3://record", &endpoint, "us-east-1", from(source).unwrap()).unwrap();
        let [first, second] = [(); 2].map(|()| {
            bucket.list(Epoch(0), "", None).unwrap();
            keys.try_recv().unwrap()
        });
        assert!(first.starts_with("key-") && first != second, "{first}, and then {second}");
    }
}

#[test]
fn a_source_must_be_named_and_whole() {
    let refusal = |variables| from(variables).err().unwrap().to_string();
    assert!(
        refusal(&[]).starts_with("AWS_ACCESS_KEY_ID is not set, nor any of AWS_WEB_IDENTITY_TOKEN_FILE, ")
    );
    assert_eq!(refusal(&[("AWS_ACCESS_KEY_ID", "a")]), "AWS_SECRET_ACCESS_KEY is not set");
    assert_eq!(refusal(&[("AWS_ROLE_ARN", "a")]), "AWS_WEB_IDENTITY_TOKEN_FILE is not set");
}
