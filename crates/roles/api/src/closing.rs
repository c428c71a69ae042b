//! How far the API has got with stopping, and the HTTP connections that it still waits for.

use std::sync::Arc;

use tokio_util::sync::CancellationToken;

#[derive(Clone, Default)]
pub struct Closing {
    /// Each response now ends its connection, so that no client sends a request into one that is closing.
    pub last_responses: CancellationToken,
    /// Connections that wait for a request are closed.
    pub no_requests: CancellationToken,
    /// Each HTTP connection holds a clone, and so does each socket of a guest's.
    pub open: Arc<()>,
}
