//! Deliberate bugs in saving, which prove that the checker can fail. In a release they compile to nothing.

use std::borrow::Cow;

use blindmesh_seal::planted::active;

use crate::Node;

/// Leaves `bytes` in a scratch file.
pub(super) fn scribble(node: &Node, bug: &str, bytes: &[u8]) {
    if active(bug) {
        let _ = std::fs::write(node.folder().data_dir().join("scratch"), bytes);
    }
}

/// Other bytes than those that were given.
pub(super) fn garbled(plaintext: &[u8]) -> Cow<'_, [u8]> {
    if active("garble-plaintext") { plaintext.iter().map(|byte| !byte).collect() } else { plaintext.into() }
}
