//! All that the executor tells gateways and followers.

mod allowance;
mod answer;
mod archive_reader;
mod certificates;
mod heartbeats;
mod notices;
mod queries;
mod requests;
mod streams;
mod turns;

pub use self::answer::Reader;
pub use self::archive_reader::{ArchiveReader, Loaded};
pub use self::certificates::histories;
pub use self::heartbeats::Heartbeats;
pub use self::notices::Notices;
pub use self::queries::Question;
pub use self::requests::Requests;
pub use self::streams::Streams;
