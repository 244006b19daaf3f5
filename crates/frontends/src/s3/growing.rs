//! The ETags of files that grow.
//!
//! A query learns a file's size and ETag, and then reads it by ranges. A row that arrives meanwhile changes none of those bytes,
//! and must not fail the query. Most clients send the ETag back, and for [a while](super::leases) are given the file as it then was. DuckDB only compares the
//! ETags of the replies, so it gets one that stays the same for as long as the file only grows.

use blindmesh_node::{File, Fingerprint, ObjectId, Reader, Stat, Target};
use hyper::HeaderMap;
use hyper::header::USER_AGENT;
use parking_lot::Mutex;
use s3s::S3Result;
use s3s::dto::ETag;

use super::error::to_s3;
use super::recent::Recent;

/// A tag has so many bytes of the fingerprint, and then the size.
const FINGERPRINT_BYTES: usize = 10;

/// The tags that DuckDB has been given, by name.
#[derive(Default)]
pub(super) struct SteadyTags(Mutex<Recent<Steady>>);

#[derive(Clone)]
struct Steady {
    tag: ETag,
    /// The longest that the file has been under that tag.
    longest: End,
}

#[derive(Clone, Copy, PartialEq)]
struct End {
    id: ObjectId,
    size: u64,
    fingerprint: Fingerprint,
}

pub(super) fn tag_at(size: u64, fingerprint: &Fingerprint) -> ETag {
    ETag::Strong(format!("{}{size:012x}-1", hex::encode(&fingerprint[..FINGERPRINT_BYTES])))
}

/// The version that had this tag, if the file has only grown since.
pub(super) async fn version_tagged(file: &File, tag: &ETag) -> S3Result<Option<ObjectId>> {
    let digits = tag.value().get(2 * FINGERPRINT_BYTES..).and_then(|rest| rest.strip_suffix("-1"));
    let Some(size) = digits.and_then(|it| u64::from_str_radix(it, 16).ok()) else { return Ok(None) };
    file.version_ending_at(size, |fingerprint, _| tag_at(size, fingerprint).weak_cmp(tag))
        .await
        .map_err(to_s3)
}

pub(super) fn wants_steady_tags(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"duckdb/"))
}

impl SteadyTags {
    /// The tag that the file had when it was first asked about, unless it has since changed in any way but by growing.
    /// `None` if it is not one that grows.
    pub async fn of(&self, reader: &Reader, file: &Stat) -> Option<ETag> {
        file.file?;
        let now = End { id: file.id, size: file.size, fingerprint: file.fingerprint };
        let afresh = Steady { tag: tag_at(file.size, &file.fingerprint), longest: now };
        loop {
            let known = self.with(&file.name, &afresh, |known| known.clone());
            let next = if begins_with(reader, &file.name, now, known.longest).await {
                Steady { tag: known.tag, longest: now }
            } else if begins_with(reader, &file.name, known.longest, now).await {
                // A later request has overtaken this one.
                return Some(known.tag);
            } else {
                afresh.clone()
            };
            let unless_changed =
                |entry: &mut Steady| (entry.longest == known.longest).then(|| entry.clone_from(&next));
            if self.with(&file.name, &afresh, unless_changed).is_some() {
                return Some(next.tag);
            }
        }
    }

    fn with<R>(&self, name: &str, if_unknown: &Steady, work: impl FnOnce(&mut Steady) -> R) -> R {
        work(self.0.lock().get_or_insert_with(name, || if_unknown.clone()))
    }
}

/// If that cannot be found out, it is taken not to. At worst a query then fails.
async fn begins_with(reader: &Reader, name: &str, longer: End, shorter: End) -> bool {
    if longer.size < shorter.size {
        return false;
    }
    if longer == shorter || shorter.size == 0 {
        return true;
    }
    let Ok(file) =
        reader.open(&Target::Version(name.to_owned(), longer.id)).await.map(|it| it.despite_doubts())
    else {
        return false;
    };
    let is_it = |fingerprint: &Fingerprint, _| *fingerprint == shorter.fingerprint;
    file.stat().fingerprint == longer.fingerprint
        && file.has_ended_at(shorter.size, is_it).await.unwrap_or(false)
}
