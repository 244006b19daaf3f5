//! The `If-` headers of a read, or of a copy's source.

use std::ops::Range;

use blindmesh_node::Stat;
use hyper::HeaderMap;
use hyper::header::{ETAG, HeaderValue};
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Error, S3Result, s3_error};

use super::doubt::Warnings;
use super::error::to_s3;
use super::read::Opened;

pub(super) const SECOND_NS: u64 = 1_000_000_000;

pub(super) struct Conditions {
    pub if_match: Option<ETagCondition>,
    pub if_unmodified_since: Option<Timestamp>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
}

impl Conditions {
    /// Fails if the file is not the one that the client expects. Otherwise says whether the client has it already.
    ///
    /// A date alone shows nothing: two versions can share a second, a clock can go back, and a name falls back to an
    /// older version when the latest is hidden. So a date counts only if it cannot be another version's.
    pub async fn is_known(&self, opened: &Opened, warnings: &Warnings) -> S3Result<bool> {
        let Opened { file, tag, .. } = opened;
        // A retraction changes a file, and leaves its date as it was. So does undoing one.
        let has_true_date = !warnings.has("retracted") && !file.may_have_been_cut();
        let has_other = async |times_ns| file.has_other_dated(times_ns).await.map_err(to_s3);
        let is_expected = match (&self.if_match, &self.if_unmodified_since) {
            (Some(condition), _) => matches(tag, condition),
            (None, Some(since)) => {
                let times_ns = times_up_to(file.stat(), since);
                has_true_date && !times_ns.is_empty() && !has_other(times_ns).await?
            }
            (None, None) => true,
        };
        if !is_expected {
            // s3fs knows the error by these words.
            return Err(s3_error!(
                PreconditionFailed,
                "At least one of the pre-conditions you specified did not hold"
            ));
        }
        Ok(match (&self.if_none_match, &self.if_modified_since) {
            (Some(condition), _) => matches(tag, condition),
            // The client's date may be that of its own last look, and its copy then of any version.
            (None, Some(since)) => {
                has_true_date
                    && !times_up_to(file.stat(), since).is_empty()
                    && !has_other(0..u64::MAX).await?
            }
            (None, None) => false,
        })
    }

    /// Whether the answer may be that the client has the file already.
    pub fn may_be_known(&self) -> bool {
        self.if_none_match.is_some() || self.if_modified_since.is_some()
    }
}

/// The times from the start of a file's second to the end of the given one.
fn times_up_to(stat: &Stat, last: &Timestamp) -> Range<u64> {
    let end_s = u64::try_from(time::OffsetDateTime::from(last.clone()).unix_timestamp() + 1).unwrap_or(0);
    stat.time_ns - stat.time_ns % SECOND_NS..end_s.saturating_mul(SECOND_NS)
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
