//! The `If-` headers of a read, or of a copy's source.

use blindmesh_node::{File, Reader, Stat};
use hyper::HeaderMap;
use hyper::header::{ETAG, HeaderValue};
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Error, S3Result, s3_error};

use super::doubt::Warnings;
use super::error::to_s3;

pub(super) const SECOND_NS: u64 = 1_000_000_000;

pub(super) async fn expect_unchanged(
    reader: &Reader,
    file: &File,
    tag: &ETag,
    from: Option<ETagCondition>,
    since: Option<Timestamp>,
    warnings: &Warnings,
) -> S3Result<()> {
    let is_unchanged = match (from, since) {
        (Some(condition), _) => matches(tag, &condition),
        // A retraction changes a file, and leaves its date as it was. So does undoing one.
        (None, Some(_)) if warnings.has("retracted") || file.may_have_been_cut() => false,
        (None, Some(since)) => is_only_one_by(reader, file.stat(), since).await?,
        (None, None) => true,
    };
    if is_unchanged { Ok(()) } else { Err(s3_error!(PreconditionFailed)) }
}

/// Whether this is the only version that a client can have seen with a date from its own up to `since`.
///
/// Its date alone shows nothing: two versions can share a second, a clock can go back, and a name falls back to an
/// older version when the latest is hidden.
async fn is_only_one_by(reader: &Reader, stat: &Stat, since: Timestamp) -> S3Result<bool> {
    let Ok(since_s) = u64::try_from(time::OffsetDateTime::from(since).unix_timestamp()) else {
        return Ok(false);
    };
    let times_ns = stat.time_ns - stat.time_ns % SECOND_NS..(since_s + 1).saturating_mul(SECOND_NS);
    Ok(!times_ns.is_empty() && !reader.has_other_dated(stat, times_ns).await.map_err(to_s3)?)
}

/// Only a tag shows that a file is the same. A later version can have an earlier time, by a wrong clock, so
/// `If-Modified-Since` is ignored.
pub(super) fn is_known(tag: &ETag, if_none_match: Option<&ETagCondition>) -> bool {
    if_none_match.is_some_and(|condition| matches(tag, condition))
}

pub(super) fn not_modified(tag: &ETag) -> S3Error {
    let mut error = s3_error!(NotModified);
    error.set_headers(HeaderMap::from_iter(tag.to_http_header().map(|value| (ETAG, value))));
    error
}

/// A client that has the start of another version gets all of this one. So does one that knows its copy only by a date.
pub(super) fn may_resume(tag: &ETag, if_range: Option<&HeaderValue>) -> bool {
    if_range
        .is_none_or(|copy| ETag::parse_http_header(copy.as_bytes()).is_ok_and(|copy| copy.strong_cmp(tag)))
}

fn matches(tag: &ETag, condition: &ETagCondition) -> bool {
    condition.as_etag().is_none_or(|expected| expected.weak_cmp(tag))
}
