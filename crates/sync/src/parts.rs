//! The one way to find where two machines' sets differ: one cuts its set into parts and sends a digest of each, and the
//! other answers with what it has in those that differ.
//!
//! Have-lists, books and envelopes are cut by their keys, as here. A mailbag has fixed parts, which also bound its room.

use crate::statement::prefix;
use crate::wire::PartDigest;

/// Which of so many parts a key is in.
pub(crate) fn part_of(key: &[u8; 32], count: usize) -> usize {
    usize::try_from((u128::from(prefix(key)) * count as u128) >> u64::BITS).expect("it is below `count`")
}

/// The digest of each of so many parts. Each item comes with its part, in an order that both machines share.
pub(crate) fn digests(
    context: &str,
    count: usize,
    items: impl Iterator<Item = (usize, impl AsRef<[u8]>)>,
) -> Vec<PartDigest> {
    let mut contents = vec![Vec::new(); count];
    items.for_each(|(part, item)| contents[part].extend_from_slice(item.as_ref()));
    contents.iter().map(|bytes| PartDigest::of(context, bytes)).collect()
}
