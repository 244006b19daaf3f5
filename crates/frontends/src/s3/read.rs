//! `HeadObject` and `GetObject`.

use std::time::{Duration, UNIX_EPOCH};

use blindmesh_node::{Attributes, Contents, File, ReadError, Reader, Stat, Target};
use futures_util::{StreamExt, stream};
use hyper::header::HeaderValue;
use parking_lot::Mutex;
use s3s::dto::*;
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

use super::bucket::Bucket;
use super::doubt::Warnings;
use super::error::to_s3;
use super::write::md5_tag;

const SECOND_NS: u64 = 1_000_000_000;

impl Bucket {
    pub(super) async fn head(
        &self,
        input: HeadObjectInput,
        warnings: &mut Warnings,
    ) -> S3Result<HeadObjectOutput> {
        let target = target(&input.key, input.version_id.as_deref(), input.part_number)?;
        let reader = self.node.reader().map_err(to_s3)?;
        let file = reader.open(&target).await.map_err(|error| refusal(error, &target))?.tell(warnings);
        expect_whole(&target, warnings)?;
        let stat = file.stat();
        let tag = tag(stat, reader.attributes(stat).await);
        expect_unchanged(&reader, &file, &tag, input.if_match, input.if_unmodified_since, warnings).await?;
        expect_changed(&tag, input.if_none_match)?;
        let output = HeadObjectOutput {
            content_length: Some(signed(stat.size)),
            content_type: Some(media_type(stat)),
            e_tag: Some(tag),
            last_modified: Some(modified(stat)),
            accept_ranges: Some("bytes".to_owned()),
            ..Default::default()
        };
        Ok(output)
    }

    pub(super) async fn get(
        &self,
        input: GetObjectInput,
        if_range: Option<&HeaderValue>,
        warnings: &mut Warnings,
    ) -> S3Result<GetObjectOutput> {
        let target = target(&input.key, input.version_id.as_deref(), input.part_number)?;
        // The bytes are fetched while the archives are asked, unless the client may have some of them already.
        let choose = |file: &File| {
            let range = wanted_range(input.range, file.stat()).ok()?.unwrap_or(0..file.stat().size);
            (input.if_none_match.is_none() && if_range.is_none()).then_some(range)
        };
        let reader = self.node.reader().map_err(to_s3)?;
        let answer = reader.read(&target, choose).await.map_err(|error| refusal(error, &target))?;
        let (file, contents) = answer.tell(warnings);
        expect_whole(&target, warnings)?;
        let stat = file.stat();
        let tag = tag(stat, reader.attributes(stat).await);
        expect_unchanged(&reader, &file, &tag, input.if_match, input.if_unmodified_since, warnings).await?;
        expect_changed(&tag, input.if_none_match)?;
        let asked = wanted_range(input.range.filter(|_| may_resume(&tag, if_range)), stat)?;
        let range = asked.clone().unwrap_or(0..stat.size);
        let contents = contents.map_or_else(|| file.read(range.clone()), Ok).map_err(to_s3)?;
        let output = GetObjectOutput {
            content_length: Some(signed(range.end - range.start)),
            content_range: asked
                .map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, stat.size)),
            content_type: Some(media_type(stat)),
            e_tag: Some(tag),
            last_modified: Some(modified(stat)),
            accept_ranges: Some("bytes".to_owned()),
            body: Some(body(contents).await?),
            ..Default::default()
        };
        Ok(output)
    }
}

/// A version's id is that of its object or, for a file that grew, of its last part.
fn target(key: &str, version: Option<&str>, part: Option<PartNumber>) -> S3Result<Target> {
    if part.is_some_and(|number| number != 1) {
        return Err(s3_error!(InvalidArgument, "An object has one part, however it was uploaded."));
    }
    Ok(match version.filter(|version| *version != "null") {
        Some(version) => Target::Version(key.to_owned(), version.parse().or(Err(s3_error!(NoSuchVersion)))?),
        None => Target::Name(key.to_owned()),
    })
}

fn refusal(error: ReadError, target: &Target) -> S3Error {
    let mut refusal = to_s3(error);
    if matches!(target, Target::Version(..)) && *refusal.code() == S3ErrorCode::NoSuchKey {
        refusal.set_code(S3ErrorCode::NoSuchVersion);
    }
    refusal
}

/// Clients show no warning, so the start of a long file would pass for all of it.
fn expect_whole(target: &Target, warnings: &Warnings) -> S3Result<()> {
    if warnings.is_cut_short && matches!(target, Target::Name(_)) {
        return Err(s3_error!(
            ServiceUnavailable,
            "Only the start of this file has arrived. Try again later, or read that start with `blindmesh get`."
        ));
    }
    Ok(())
}

/// The range that a request asks for, if it is for less than all.
fn wanted_range(range: Option<Range>, stat: &Stat) -> S3Result<Option<std::ops::Range<u64>>> {
    Ok(range.map(|range| range.check(stat.size)).transpose()?.filter(|range| !range.is_empty()))
}

/// A client that has the start of another version gets all of this one. So does one that knows its copy only by a date.
fn may_resume(tag: &ETag, if_range: Option<&HeaderValue>) -> bool {
    if_range
        .is_none_or(|copy| ETag::parse_http_header(copy.as_bytes()).is_ok_and(|copy| copy.strong_cmp(tag)))
}

/// Waits for the first bytes, so that most failures are still in time to be a proper error. After that,
/// a failure can only cut the connection short of the length that was promised.
async fn body(mut contents: Contents) -> S3Result<StreamingBlob> {
    let first = contents.next().await.map_err(to_s3)?;
    // Never locked: `s3s` asks for a stream that is `Sync`.
    let mut rest = Mutex::new(contents.into_stream());
    let rest = stream::poll_fn(move |context| rest.get_mut().poll_next_unpin(context));
    Ok(StreamingBlob::wrap(stream::iter(first.map(Ok)).chain(rest)))
}

async fn expect_unchanged(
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
fn expect_changed(tag: &ETag, from: Option<ETagCondition>) -> S3Result<()> {
    if from.is_some_and(|condition| matches(tag, &condition)) { Err(s3_error!(NotModified)) } else { Ok(()) }
}

fn matches(tag: &ETag, condition: &ETagCondition) -> bool {
    condition.as_etag().is_none_or(|expected| expected.weak_cmp(tag))
}

/// The MD5 where there is one. Otherwise it has a dash, which tells clients that it is not.
pub(super) fn tag(stat: &Stat, attributes: Option<Attributes>) -> ETag {
    let made_up = || ETag::Strong(format!("{}-1", hex::encode(&stat.fingerprint[..16])));
    attributes.and_then(|it| it.md5).map_or_else(made_up, md5_tag)
}

/// In whole seconds, as HTTP has it, so that a listing and a `HEAD` agree.
pub(super) fn modified(stat: &Stat) -> Timestamp {
    (UNIX_EPOCH + Duration::from_secs(stat.time_ns / SECOND_NS)).into()
}

pub(super) fn signed(size: u64) -> i64 {
    size.try_into().unwrap_or(i64::MAX)
}

/// It comes from a gateway, and may be anything.
fn media_type(stat: &Stat) -> String {
    let given = stat.media_type.clone().filter(|it| HeaderValue::from_str(it).is_ok());
    given.unwrap_or_else(|| "application/octet-stream".to_owned())
}
