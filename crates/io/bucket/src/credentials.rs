//! Where the store's credentials come from. The library fetches them, and again before they expire.

use std::io;

use object_store::aws::AmazonS3Builder;

/// The variables that each source needs, in the library's order. Left to itself it would end by asking a cloud's
/// metadata service, so that a forgotten key showed only as a time-out.
const SOURCES: [&[&str]; 5] = [
    &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
    &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
    &["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"],
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
    &["AWS_METADATA_ENDPOINT"],
];
const OPTIONAL: [&str; 3] = ["AWS_SESSION_TOKEN", "AWS_ROLE_SESSION_NAME", "AWS_ENDPOINT_URL_STS"];

pub struct Credentials(pub(crate) AmazonS3Builder);

impl Credentials {
    pub fn keys(key_id: &str, secret: &str) -> Self {
        Self(AmazonS3Builder::new().with_access_key_id(key_id).with_secret_access_key(secret))
    }

    pub fn from_env() -> io::Result<Self> {
        Self::from_variables(tidewater_config::Store::variable)
    }

    /// The first source that any `variable` names.
    pub fn from_variables(variable: impl Fn(&str) -> Option<String>) -> io::Result<Self> {
        let is_set = |name: &&str| variable(name).is_some();
        let Some(source) = SOURCES.into_iter().find(|names| names.iter().any(is_set)) else {
            let [usual, others @ ..] = SOURCES.map(|names| names[0]);
            return Err(io::Error::other(format!("{usual} is not set, nor any of {}", others.join(", "))));
        };
        if let Some(name) = source.iter().find(|name| !is_set(name)) {
            return Err(io::Error::other(format!("{name} is not set")));
        }
        let mut builder = AmazonS3Builder::new();
        for (name, value) in source.iter().chain(&OPTIONAL).filter_map(|name| Some((name, variable(name)?))) {
            builder = builder.with_config(name.to_ascii_lowercase().parse()?, value);
        }
        Ok(Self(builder))
    }
}
