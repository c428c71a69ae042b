//! The S3-compatible store that keeps a copy of the archive.

use std::env;

use serde::{Deserialize, Serialize};

use crate::Mistake;

/// Credentials are never in a file of the venue: replicas read them from their environment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Store {
    /// `s3://BUCKET/PREFIX`
    pub url: String,
    /// Such as `https://s3.eu-west-1.amazonaws.com`.
    pub endpoint: String,
    #[serde(default = "Store::default_region")]
    pub region: String,
}

impl Store {
    fn default_region() -> String {
        "us-east-1".into()
    }

    /// The store at `url`, with the endpoint and the region of `AWS_ENDPOINT_URL` and `AWS_REGION`.
    pub fn from_env(url: String) -> Result<Self, String> {
        let endpoint = Self::variable("AWS_ENDPOINT_URL").ok_or("AWS_ENDPOINT_URL is not set")?;
        Ok(Self { url, endpoint, region: Self::variable("AWS_REGION").unwrap_or_else(Self::default_region) })
    }

    /// An empty variable counts as not set, since that is how Compose and environment files leave one out.
    pub fn variable(name: &str) -> Option<String> {
        env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
    }

    pub(crate) fn check(&self) -> Result<(), Mistake> {
        let names_a_bucket =
            self.url.strip_prefix("s3://").is_some_and(|path| path.starts_with(char::is_alphanumeric));
        Mistake::unless(names_a_bucket, "store.url", "must be s3://BUCKET or s3://BUCKET/PREFIX")?;
        let host = self.endpoint.strip_prefix("https://").or(self.endpoint.strip_prefix("http://"));
        let is_url =
            host.is_some_and(|host| !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_graphic()));
        Mistake::unless(is_url, "store.endpoint", "must be https://HOST or http://HOST")?;
        let is_word = self.region.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        Mistake::unless(is_word, "store.region", "must be a name such as eu-west-1")
    }
}
