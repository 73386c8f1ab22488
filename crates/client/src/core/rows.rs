//! What the book says of sheets' rows without keys.

use super::Book;
use sealrun_protocol::Address;

impl Book {
    /// Whether the worker's last card says that it remembers rows.
    pub fn knows_rows(&self, worker: Address) -> bool {
        // No card says so yet.
        self.worker(worker).is_some_and(|_| false)
    }
}
