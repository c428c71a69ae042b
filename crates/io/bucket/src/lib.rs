//! The archive in an S3-compatible store, under `PREFIX/venue-ID/epoch-NUMBER/` and `PREFIX/venue-ID/spans/`.

mod credentials;
mod errors;
mod folder;
mod listing;

use std::io::{self, ErrorKind, Read};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, Checksum};
use object_store::path::Path;
use object_store::{
    ClientOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
    WriteMultipart,
};
use tidewater_archive::{Extent, SPANS, Store};
use tidewater_types::epoch::Epoch;
use tidewater_types::venue::Genesis;
use tidewater_types::{Digest, codec};
use tokio::runtime::Runtime;

pub use self::credentials::Credentials;
use self::errors::{classify, refuses_conditions, refuses_the_form};
pub use self::folder::StoredEpochs;

/// A larger file goes up in parts of this size.
const PART_BYTES: u64 = 16 << 20;
/// The caller tries again later, so a store that is down is soon reported as such.
const RETRIES: usize = 2;
/// A request has no limit as a whole, since a snapshot may be of any size.
const SILENCE: Duration = Duration::from_secs(60);
/// The library cannot tell a slow upload from a silent one. So a part gets [`SILENCE`] at first, and twice as long
/// after each that ran out, up to about an hour.
const MOST_DOUBLINGS: u32 = 6;

/// A reader has given up long before, but what comes late still serves its next try.
const READ_LIMIT: Duration = Duration::from_secs(10);
const READS_AT_ONCE: usize = 16;

pub struct Bucket {
    client: AmazonS3,
    /// They have no limit of their own on silence, which would run from the start of a request. The first sends checksums, which
    /// a bucket with Object Lock demands and some stores refuse. So each takes over when the other has been refused.
    uploaders: [AmazonS3; 2],
    omits_checksums: AtomicBool,
    silence: Duration,
    doublings: AtomicU32,
    /// The prefix as it was given, and with the percent signs that releases up to 0.4.0 put in.
    prefixes: [Path; 2],
    /// The one that is in use.
    root: OnceLock<Path>,
    /// It runs on the thread of whoever calls.
    runtime: Runtime,
}

impl Bucket {
    /// `url` is `s3://BUCKET/PREFIX`. Nothing is sent yet.
    pub fn open(url: &str, endpoint: &str, region: &str, credentials: Credentials) -> io::Result<Self> {
        let path = url.strip_prefix("s3://").ok_or_else(|| io::Error::other("it must begin with s3://"))?;
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let options = ClientOptions::new().with_timeout_disabled().with_allow_http(true);
        let builder = credentials
            .0
            .with_bucket_name(bucket)
            .with_endpoint(endpoint)
            .with_region(region)
            // Files are deleted one at a time, and some stores lack `DeleteObjects`.
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client =
            builder.clone().with_client_options(options.clone().with_read_timeout(SILENCE)).build()?;
        let uploader = builder.with_credentials(client.credentials().clone()).with_client_options(options);
        Ok(Self {
            client,
            uploaders: [
                uploader.clone().with_checksum_algorithm(Checksum::SHA256).build()?,
                uploader.build()?,
            ],
            omits_checksums: AtomicBool::new(false),
            silence: SILENCE,
            doublings: AtomicU32::new(0),
            prefixes: [Path::parse(prefix).unwrap_or_else(|_| Path::from(prefix)), Path::from(prefix)],
            root: OnceLock::new(),
            runtime,
        })
    }

    /// Waits for a step of an upload.
    async fn patiently<T>(&self, step: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        let doublings = self.doublings.load(Relaxed);
        let patience = self.silence * (1 << doublings);
        let Ok(result) = tokio::time::timeout(patience, step).await else {
            self.doublings.store(MOST_DOUBLINGS.min(doublings + 1), Relaxed);
            return Err(io::Error::new(ErrorKind::TimedOut, format!("an upload took over {patience:?}")));
        };
        result.map_err(classify)
    }

    fn note_failed_upload(&self, error: &io::Error, omitted_checksums: bool) {
        if refuses_the_form(error) {
            self.omits_checksums.store(!omitted_checksums, Relaxed);
        }
    }

    /// Narrows it to one venue's folder, so that two venues given one prefix do not mix their blocks.
    pub fn of_venue(self, genesis: &Genesis) -> Self {
        Self {
            prefixes: self.prefixes.map(|it| it.join(venue_folder(genesis))),
            root: OnceLock::new(),
            ..self
        }
    }

    fn root(&self) -> io::Result<&Path> {
        if let Some(root) = self.root.get() {
            return Ok(root);
        }
        let [given, escaped] = &self.prefixes;
        let has_files = |path: &Path| {
            self.runtime.block_on(self.client.list(Some(path)).try_next()).map(|it| it.is_some())
        };
        let spans = |root: &Path| root.clone().join(folder_name(SPANS));
        // After a step back both may have files. The one with spans has what the disks no longer do.
        let signs = [
            (escaped, spans(escaped)),
            (given, spans(given)),
            (escaped, escaped.clone()),
            (given, given.clone()),
        ];
        for (root, sign) in signs.into_iter().filter(|_| given != escaped) {
            if has_files(&sign)? {
                return Ok(self.root.get_or_init(|| root.clone()));
            }
        }
        // The first file settles it, whoever writes that.
        Ok(given)
    }

    fn folder(&self, epoch: Epoch) -> io::Result<Path> {
        Ok(self.root()?.clone().join(folder_name(epoch)))
    }

    /// Finds out what a failed read, from `start` on, says of the file. S3 may answer 403 for one that is missing, and answers
    /// 416 for one that is too short.
    async fn explain(
        &self,
        error: object_store::Error,
        (folder, name): (&Path, &str),
        start: Option<u64>,
    ) -> io::Error {
        let error = classify(error);
        if error.kind() != ErrorKind::PermissionDenied
            && (start.is_none() || error.kind() == ErrorKind::NotFound)
        {
            return error;
        }
        let Ok(near) = self.names_between(folder, &name[..name.len() - 1], &format!("{name}\0")).await else {
            return error;
        };
        match near.iter().find(|(listed, _)| listed == name) {
            None => io::Error::new(ErrorKind::NotFound, error),
            Some(&(_, size)) if Some(size) <= start => io::Error::new(ErrorKind::UnexpectedEof, error),
            Some(_) => error,
        }
    }

    fn download(&self, epoch: Epoch, name: &str) -> io::Result<GetResult> {
        let folder = self.folder(epoch)?;
        let got = self.runtime.block_on(self.client.get(&folder.clone().join(name)));
        got.map_err(|error| self.runtime.block_on(self.explain(error, (&folder, name), None)))
    }
}

fn folder_name(epoch: Epoch) -> String {
    if epoch == SPANS { "spans".into() } else { format!("epoch-{:04}", epoch.0) }
}

fn venue_folder(genesis: &Genesis) -> String {
    format!("venue-{:.16}", Digest::of(&codec::encode(genesis)))
}

impl Store for Bucket {
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>> {
        self.list_between(epoch, after.unwrap_or(prefix), &format!("{prefix}{}", char::MAX))
    }

    fn list_between(&self, epoch: Epoch, after: &str, before: &str) -> io::Result<Vec<(String, u64)>> {
        Ok(self.runtime.block_on(self.names_between(&self.folder(epoch)?, after, before))?)
    }

    fn read(&self, extents: &[Extent]) -> Vec<io::Result<Vec<u8>>> {
        let root = self.root().map_err(|error| error.to_string());
        let read = async |Extent { folder, name, bytes }: &Extent| {
            let folder = root.clone().map_err(io::Error::other)?.clone().join(folder_name(*folder));
            let path = folder.clone().join(&**name);
            let read = match *bytes {
                Some((start, end)) => self.client.get_range(&path, start..end).await,
                None => async { self.client.get(&path).await?.bytes().await }.await,
            };
            match read {
                Ok(bytes) => Ok(bytes.into()),
                Err(error) => Err(self.explain(error, (&folder, name), bytes.map(|(start, _)| start)).await),
            }
        };
        let reads = extents.iter().map(async |it| tokio::time::timeout(READ_LIMIT, read(it)).await?);
        self.runtime.block_on(stream::iter(reads).buffered(READS_AT_ONCE).collect())
    }

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        Ok(self.runtime.block_on(self.download(epoch, name)?.bytes())?.into())
    }

    fn open(&self, epoch: Epoch, name: &str) -> io::Result<Box<dyn Read + '_>> {
        let chunks = self.download(epoch, name)?.into_stream();
        Ok(Box::new(Download { runtime: &self.runtime, chunks, chunk: Bytes::new() }))
    }

    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()> {
        let mut next_part = || {
            let mut part = Vec::new();
            content.take(PART_BYTES).read_to_end(&mut part).map(|_| Bytes::from(part))
        };
        let (path, mut part) = (self.folder(epoch)?.join(name), next_part()?);
        let omits_checksums = self.omits_checksums.load(Relaxed);
        let uploader = &self.uploaders[usize::from(omits_checksums)];
        let upload = async {
            if (part.len() as u64) < PART_BYTES {
                return self.patiently(uploader.put(&path, part.into())).await.map(drop);
            }
            let upload = self.patiently(uploader.put_multipart(&path)).await?;
            let mut upload = WriteMultipart::new_with_chunk_size(upload, PART_BYTES as usize);
            let send_parts = async {
                while !part.is_empty() {
                    self.patiently(upload.wait_for_capacity(2)).await?;
                    upload.put(part);
                    part = next_part()?;
                }
                self.patiently(upload.wait_for_capacity(1)).await
            };
            if let Err(error) = send_parts.await {
                // The store keeps, and bills for, the parts of an upload that is merely dropped.
                let _ = self.patiently(upload.abort()).await;
                return Err(error);
            }
            self.patiently(upload.finish()).await.map(drop)
        };
        self.runtime.block_on(upload).inspect_err(|error| self.note_failed_upload(error, omits_checksums))
    }

    fn replace(&self, epoch: Epoch, name: &str, before: &[u8], mut content: &[u8]) -> io::Result<bool> {
        let (path, found) = (self.folder(epoch)?.join(name), self.download(epoch, name)?);
        let unchanged = PutMode::Update(UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None });
        if self.runtime.block_on(found.bytes())? != before {
            return Ok(false);
        }
        let omits_checksums = self.omits_checksums.load(Relaxed);
        let uploader = &self.uploaders[usize::from(omits_checksums)];
        let upload = uploader.put_opts(&path, content.to_vec().into(), unchanged.into());
        match self.runtime.block_on(self.patiently(async { Ok(upload.await) }))? {
            Ok(_) => Ok(true),
            Err(object_store::Error::Precondition { .. }) => Ok(false),
            Err(error) if refuses_conditions(&error) => {
                Ok(self.get(epoch, name)? == before && self.put(epoch, name, &mut content).map(|()| true)?)
            }
            Err(error) => {
                Err(classify(error)).inspect_err(|error| self.note_failed_upload(error, omits_checksums))
            }
        }
    }

    /// S3 answers 204 for a file that is gone already, and some other stores 404.
    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()> {
        match self.runtime.block_on(self.client.delete(&self.folder(epoch)?.join(name))).map_err(classify) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            deleted => deleted,
        }
    }
}

struct Download<'a> {
    runtime: &'a Runtime,
    chunks: BoxStream<'static, object_store::Result<Bytes>>,
    chunk: Bytes,
}

impl Read for Download<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.is_empty()
            && let Some(chunk) = self.runtime.block_on(self.chunks.try_next())?
        {
            self.chunk = chunk;
        }
        (&mut self.chunk).reader().read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;
    use std::sync::Once;
    use std::thread;

    use super::*;

    #[test]
    fn an_upload_that_takes_longer_than_the_limit_on_silence_ends_at_a_later_try() {
        const SHORT: Duration = Duration::from_millis(50);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        // The first try gets no answer, so it times out however late its timer fires.
        static FIRST_HAS_ENDED: Once = Once::new();
        thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                thread::spawn(move || {
                    _ = stream.read(&mut [0; 4_096]);
                    FIRST_HAS_ENDED.wait();
                    thread::sleep(3 * SHORT);
                    _ = stream.write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n");
                    _ = io::copy(&mut stream, &mut io::sink());
                });
            }
        });
        let credentials = Credentials::keys("test", "test");
        let bucket = Bucket {
            silence: SHORT,
            ..Bucket::open("s3://record", &endpoint, "us-east-1", credentials).unwrap()
        };
        let put = || bucket.put(Epoch(0), "piece", &mut &b"1"[..]);
        assert_eq!(put().unwrap_err().kind(), ErrorKind::TimedOut);
        FIRST_HAS_ENDED.call_once(|| {});
        assert!((0..20).any(|_| put().is_ok()));
    }
}
