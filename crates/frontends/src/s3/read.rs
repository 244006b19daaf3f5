//! `HeadObject` and `GetObject`.

use std::time::{Duration, UNIX_EPOCH};

use blindmesh_node::{Attributes, Contents, File, Stat, Target};
use futures_util::{StreamExt, stream};
use hyper::header::HeaderValue;
use parking_lot::Mutex;
use s3s::dto::*;
use s3s::{S3Result, s3_error};

use super::bucket::{Answer, Bucket};
use super::doubt;
use super::error::to_s3;
use super::write::md5_tag;

impl Bucket {
    pub(super) async fn head(&self, input: HeadObjectInput) -> Answer<HeadObjectOutput> {
        let target = target(&input.key, input.version_id.as_deref(), input.part_number)?;
        let reader = self.node.reader().map_err(to_s3)?;
        let file = reader.open(&target).await.map_err(to_s3)?;
        let stat = expect_named(file.stat(), &input.key)?;
        let tag = tag(stat, reader.attributes(stat).await);
        expect_unchanged(stat, &tag, input.if_match, input.if_unmodified_since)?;
        expect_changed(&tag, input.if_none_match)?;
        let output = HeadObjectOutput {
            content_length: Some(signed(stat.size)),
            content_type: Some(media_type(stat)),
            e_tag: Some(tag),
            last_modified: Some(modified(stat)),
            accept_ranges: Some("bytes".to_owned()),
            ..Default::default()
        };
        Ok(doubt::reply(output, file.doubts()))
    }

    pub(super) async fn get(&self, input: GetObjectInput) -> Answer<GetObjectOutput> {
        let target = target(&input.key, input.version_id.as_deref(), input.part_number)?;
        // The bytes are fetched while the archives are asked, unless the client may have them already.
        let choose = |file: &File| {
            let range = wanted_range(&input, file.stat()).ok()?.unwrap_or(0..file.stat().size);
            input.if_none_match.is_none().then_some(range)
        };
        let reader = self.node.reader().map_err(to_s3)?;
        let (file, contents) = reader.read(&target, choose).await.map_err(to_s3)?;
        let stat = expect_named(file.stat(), &input.key)?;
        let tag = tag(stat, reader.attributes(stat).await);
        expect_unchanged(stat, &tag, input.if_match.clone(), input.if_unmodified_since.clone())?;
        expect_changed(&tag, input.if_none_match.clone())?;
        let asked = wanted_range(&input, stat)?;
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
        Ok(doubt::reply(output, file.doubts()))
    }
}

/// A version's id is its object's.
fn target(key: &str, version: Option<&str>, part: Option<PartNumber>) -> S3Result<Target> {
    if part.is_some_and(|number| number != 1) {
        return Err(s3_error!(InvalidArgument, "An object has one part, however it was uploaded."));
    }
    Ok(match version.filter(|version| *version != "null") {
        Some(version) => Target::Id(version.parse().or(Err(s3_error!(NoSuchVersion)))?),
        None => Target::Name(key.to_owned()),
    })
}

fn expect_named<'a>(stat: &'a Stat, key: &str) -> S3Result<&'a Stat> {
    if stat.name == key { Ok(stat) } else { Err(s3_error!(NoSuchVersion)) }
}

/// The range that a request asks for, if it is for less than all; or why it gets no bytes.
fn wanted_range(input: &GetObjectInput, stat: &Stat) -> S3Result<Option<std::ops::Range<u64>>> {
    Ok(input.range.map(|range| range.check(stat.size)).transpose()?.filter(|range| !range.is_empty()))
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

fn expect_unchanged(
    stat: &Stat,
    tag: &ETag,
    from: Option<ETagCondition>,
    since: Option<Timestamp>,
) -> S3Result<()> {
    let is_changed = match from {
        Some(condition) => !matches(tag, &condition),
        None => since.is_some_and(|since| modified(stat) > since),
    };
    if is_changed { Err(s3_error!(PreconditionFailed)) } else { Ok(()) }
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
    let made_up = || {
        // A retracted part changes a file's size, and not its last part.
        let hash = blake3::keyed_hash(stat.id.as_bytes(), &stat.size.to_le_bytes());
        ETag::Strong(format!("{}-1", &hash.to_hex()[..32]))
    };
    attributes.and_then(|it| it.md5).map_or_else(made_up, md5_tag)
}

/// In whole seconds, as HTTP has it, so that a listing and a `HEAD` agree.
pub(super) fn modified(stat: &Stat) -> Timestamp {
    (UNIX_EPOCH + Duration::from_secs(stat.time_ns / 1_000_000_000)).into()
}

pub(super) fn signed(size: u64) -> i64 {
    size.try_into().unwrap_or(i64::MAX)
}

/// It comes from a gateway, and may be anything.
fn media_type(stat: &Stat) -> String {
    let given = stat.media_type.clone().filter(|it| HeaderValue::from_str(it).is_ok());
    given.unwrap_or_else(|| "application/octet-stream".to_owned())
}
