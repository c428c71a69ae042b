//! The order, as a pure function of the DAG.
//!
//! As in Narwhal (Danezis et al., 2022), workers prove batches on a quorum, vertices carry the proofs, and an
//! anchor orders what its history shows to be certified. As in Autobahn (Giridharan et al., 2024), batches form
//! lanes, so one tip stands for all before it. The leader works an anchor out with a [`Sequencer`], and a
//! [`Verifier`] does the same again from stored vertices.
//!
//! | module | job |
//! |---|---|
//! | `quorum` | whose ballots commit an anchor or elect a leader |
//! | `cut` | who is a member, which lanes are open, and how far each goes |
//! | `seal` | when a block ends, from the workers' watermarks |
//! | `sequencer` | the two together: one anchor from the one before |
//! | `upgrade` | when the rules change |
//! | `history` | how an anchor's history is written and read |
//! | `verify` | checks stored anchors against their histories |
//! | `certificate` | finds a batch's four receipts in stored histories |

mod certificate;
mod cut;
mod history;
pub mod quorum;
mod seal;
mod sequencer;
mod upgrade;
mod verify;

pub use certificate::{Certificate, Certificates, certificates_of_block};
pub use cut::{Linked, assert_follows, batches, certified, moved, quorum_reaches, receipt};
pub use history::{History, HistoryReader, HistoryWriter};
pub use seal::needed_watermark;
pub use sequencer::{Choices, OpenBlock, Sequencer, Shards};
pub use upgrade::RulesStage;
pub use verify::Verifier;
