//! The replicas' engines differ in their shortcuts, so every seed holds those to the same hashes.

use tidewater_engine::Shortcuts;
use tidewater_types::ReplicaId;

pub fn at(site: ReplicaId) -> Shortcuts {
    match usize::from(site.0) {
        0 | 4 => Shortcuts::NONE,
        piece @ (2 | 3) => Shortcuts::default().with_piece(piece),
        _ => Shortcuts::default(),
    }
}
