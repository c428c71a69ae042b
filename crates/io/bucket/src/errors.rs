//! What a store's failed answer means.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::iter::successors;

use object_store::RetryError;

/// The library keeps only "not found" apart, and says that of a missing bucket too.
pub(crate) fn classify(error: object_store::Error) -> io::Error {
    match error {
        object_store::Error::PermissionDenied { .. } => io::Error::new(ErrorKind::PermissionDenied, error),
        _ if matches!(answer(&error), Some((_, "NoSuchBucket"))) => io::Error::other(error),
        error => error.into(),
    }
}

/// Whether the store takes no conditional write. Any other failure may mean that another node is writing.
pub(crate) fn refuses_conditions(error: &object_store::Error) -> bool {
    matches!(
        answer(error),
        Some((501, _) | (400, "" | "InvalidArgument" | "InvalidRequest" | "NotImplemented"))
    )
}

/// Whether the store objects to an upload's form, so that it may take one with checksums if this had none, or the reverse.
pub(crate) fn refuses_the_form(error: &io::Error) -> bool {
    let answer = error.get_ref().and_then(|error| answer(error));
    answer.is_some_and(|(status, code)| {
        matches!(status, 400 | 501) && !matches!(code, "RequestTimeout" | "ExpiredToken")
    })
}

/// The status of the store's last answer, and S3's code for the error or else "".
fn answer<'a>(error: &'a (dyn Error + 'static)) -> Option<(u16, &'a str)> {
    let last = successors(Some(error), |&it| it.source()).find_map(|it| it.downcast_ref::<RetryError>())?;
    let code = last.body().and_then(|body| body.split_once("<Code>")?.1.split_once("</Code>"));
    Some((last.status()?.as_u16(), code.map_or("", |(code, _)| code)))
}
