//! The text of a compressed file. A log that was compressed before its gateway saw it is saved in no other form.
//!
//! A logger can add more to such a file, as another *member*. Each member has an id and offsets of its own, as a file would.

use std::io::Read;

use blindmesh_frontends::watch::Compression;
use blindmesh_node::{Arrived, Feed, MissingPart, ObjectId, ReadError};

use super::rows::{MAX_ROW_BYTES, is_ending};

/// Both forms are held in memory.
const MAX_PACKED_BYTES: u64 = 64 << 20;
const MAX_UNPACKED_BYTES: u64 = 256 << 20;
const MAGIC: [(Compression, &[u8]); 4] = [
    (Compression::Gzip, b"\x1f\x8b\x08"),
    (Compression::Bzip2, b"BZh"),
    (Compression::Xz, b"\xfd7zXZ"),
    (Compression::Zstd, b"\x28\xb5\x2f\xfd"),
];

/// The member that a part completes.
pub struct Member {
    pub id: ObjectId,
    pub text: Vec<u8>,
    /// Its first part.
    first: Arrived,
}

/// Why a part completes none.
pub enum NoMember {
    /// It goes on in a later part.
    NotYet,
    Lacks(MissingPart),
    /// It is too long, damaged, or still being written.
    NotWhole,
    NotRows,
    Unread(ReadError),
}

/// Only what a gateway has found in a logger's folder is taken for a log. Its name may be a passing one, as `a.gz.new` is.
pub fn compression_of(object: &Arrived) -> Option<Compression> {
    let name = &object.name;
    let mut stems = name.rmatch_indices('.').take(1).map(|(at, _)| &name[..at]).chain([name.as_str()]);
    object.joints().and(stems.find_map(Compression::of)).map(|it| it.0)
}

/// The same, for an object with these first bytes, whatever its name.
pub fn compression_shown(object: &Arrived, start: &[u8]) -> Option<Compression> {
    let shown = MAGIC.iter().find(|(_, magic)| start.starts_with(magic) && str::from_utf8(start).is_err());
    compression_of(object).or(object.joints().and(shown).map(|it| it.0))
}

pub fn begins_a_member(object: &Arrived, start: &[u8], how: Compression) -> bool {
    object.offset == 0 || MAGIC.iter().any(|it| it.0 == how && start.starts_with(it.1))
}

/// Unpacks the parts from the last that begins a compressed stream up to this one.
pub async fn unpack(feed: &Feed, object: &Arrived, how: Compression) -> Result<Member, NoMember> {
    let (mut first, mut parts) = (object.clone(), Vec::new());
    loop {
        if object.end() - first.offset > MAX_PACKED_BYTES {
            return Err(NoMember::NotWhole);
        }
        let bytes = feed.read(&first, 0..first.size).await.map_err(NoMember::Unread)?;
        let is_a_start = begins_a_member(&first, &bytes, how);
        parts.push(bytes);
        if is_a_start {
            break;
        }
        first = before(feed, &first).await?;
    }
    parts.reverse();
    let unpack = move || {
        let (packed, mut text) = (parts.concat(), Vec::new());
        let unpacker = how.unpack_from(&packed[..], true);
        let read = unpacker.and_then(|it| it.take(MAX_UNPACKED_BYTES).read_to_end(&mut text));
        (text, read.is_ok_and(|len| (len as u64) < MAX_UNPACKED_BYTES))
    };
    let (text, is_whole) = tokio::task::spawn_blocking(unpack).await.unwrap_or_default();
    // A tar file's first header has zeros.
    if text.iter().take(512).any(|&byte| byte == 0) {
        return Err(NoMember::NotRows);
    }
    let id = if first.offset == 0 { object.file } else { first.id() };
    if is_whole { Ok(Member { id, text, first }) } else { Err(NoMember::NotWhole) }
}

impl Member {
    /// What the members before it have of its first row: the id of the one in which that begins, where, and the bytes.
    pub async fn lead(&self, feed: &Feed, how: Compression) -> Result<(ObjectId, u64, Vec<u8>), NoMember> {
        let (mut lead, mut later) = ((self.id, 0, Vec::new()), self.first.clone());
        while later.offset > 0 && lead.2.len() < MAX_ROW_BYTES {
            let Self { id, text, first } = unpack(feed, &before(feed, &later).await?, how).await?;
            let start = text.iter().rposition(is_ending).map_or(0, |last| last + 1);
            if start < text.len() {
                lead = (id, start as u64, [&text[start..], &lead.2].concat());
            }
            if start > 0 {
                break;
            }
            later = first;
        }
        Ok(lead)
    }
}

async fn before(feed: &Feed, later: &Arrived) -> Result<Arrived, NoMember> {
    let lack = NoMember::Lacks(MissingPart { end: later.offset, may_have_arrived: false });
    feed.before(later).await.map_err(NoMember::Unread)?.ok_or(lack)
}
