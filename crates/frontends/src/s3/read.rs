//! `HeadObject`, `GetObject` and `GetObjectAttributes`.

use std::time::{Duration, UNIX_EPOCH};

use blindmesh_node::{Contents, File, ReadError, Reader, Stat, Target};
use futures_util::{StreamExt, stream};
use hyper::header::{CONTENT_TYPE, HeaderValue, IF_RANGE};
use hyper::{HeaderMap, StatusCode, Uri};
use parking_lot::Mutex;
use s3s::dto::*;
use s3s::{S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::bucket::{Answer, Bucket};
use super::checksum::{copy_checksums, fields};
use super::conditions::{SECOND_NS, expect_unchanged, is_known, may_resume, not_modified};
use super::details::{CONTENT_HEADERS, Details};
use super::doubt::Warnings;
use super::error::to_s3;
use super::list::page_size;

/// A file that has been opened, with all that its label says.
pub(super) struct Opened {
    pub reader: Reader,
    pub file: File,
    pub details: Details,
    pub tag: ETag,
}

/// The bytes that a `HEAD` or a `GET` is about.
struct Extent {
    bytes: std::ops::Range<u64>,
    /// `None` if the request is for the whole file.
    content_range: Option<String>,
    /// Set if the request is for one part of an object that was uploaded in parts.
    parts_count: Option<i32>,
}

impl Bucket {
    pub(super) async fn open(&self, target: &Target, warnings: &mut Warnings) -> S3Result<Opened> {
        let opened = self.open_even_if_doubtful(target, warnings).await?;
        opened.doubt(target, warnings).map_or(Ok(opened), Err)
    }

    async fn open_even_if_doubtful(&self, target: &Target, warnings: &mut Warnings) -> S3Result<Opened> {
        let reader = self.node.reader().map_err(to_s3)?;
        let file = reader.open(target).await.map_err(|error| refusal(error, target))?.tell(warnings);
        Opened::new(reader, file).await
    }

    /// The reply to a `HEAD` cannot carry a message. So a doubtful file is described, and the `GET` that follows is
    /// refused, with the reason. It gets no version's id, by which a client would read it with no refusal.
    pub(super) async fn head(
        &self,
        S3Request { input, uri, .. }: S3Request<HeadObjectInput>,
        warnings: &mut Warnings,
    ) -> Answer<HeadObjectOutput> {
        let target = target(&input.key, input.version_id.as_deref())?;
        let opened = self.open_even_if_doubtful(&target, warnings).await?;
        let will_get_follow = opened.file.stat().size > 0 && input.if_none_match.is_none();
        let version_id = match opened.doubt(&target, warnings) {
            None => Some(opened.file.stat().id.to_string()),
            Some(refusal) if will_get_follow && *refusal.code() != S3ErrorCode::ServiceUnavailable => None,
            Some(refusal) => return Err(refusal),
        };
        opened.check(input.if_match, input.if_unmodified_since, input.if_none_match, warnings).await?;
        let extent = opened.extent(input.range, input.part_number)?;
        let (stat, checksum) = (opened.file.stat(), opened.checksum(&extent, input.checksum_mode));
        let status = extent.content_range.as_ref().map(|_| StatusCode::PARTIAL_CONTENT);
        let mut output = HeadObjectOutput {
            content_length: Some(signed(extent.bytes.end - extent.bytes.start)),
            content_range: extent.content_range,
            parts_count: extent.parts_count,
            e_tag: Some(opened.tag.clone()),
            version_id,
            last_modified: Some(modified(stat)),
            accept_ranges: Some("bytes".to_owned()),
            checksum_type: checksum.checksum_type.clone(),
            ..Default::default()
        };
        copy_checksums!(checksum => output);
        Ok(S3Response { status, ..S3Response::with_headers(output, opened.headers(&uri)) })
    }

    pub(super) async fn get(
        &self,
        S3Request { input, uri, headers, .. }: S3Request<GetObjectInput>,
        warnings: &mut Warnings,
    ) -> Answer<GetObjectOutput> {
        let (target, if_range) = (target(&input.key, input.version_id.as_deref())?, headers.get(IF_RANGE));
        // The bytes are fetched while the archives are asked, unless it takes the label to tell which are wanted.
        let is_plain = input.if_none_match.is_none() && if_range.is_none() && input.part_number.is_none();
        let choose = |file: &File| {
            // A range that is out of bounds is refused below.
            let range = wanted_range(input.range, file.stat()).ok()?.unwrap_or(0..file.stat().size);
            is_plain.then_some(range)
        };
        let reader = self.node.reader().map_err(to_s3)?;
        let answer = reader.read(&target, choose).await.map_err(|error| refusal(error, &target))?;
        let (file, contents) = answer.tell(warnings);
        let opened = Opened::new(reader, file).await?;
        if let Some(refusal) = opened.doubt(&target, warnings) {
            return Err(refusal);
        }
        opened.check(input.if_match, input.if_unmodified_since, input.if_none_match, warnings).await?;
        let extent =
            opened.extent(input.range.filter(|_| may_resume(&opened.tag, if_range)), input.part_number)?;
        let contents = contents.map_or_else(|| opened.file.read(extent.bytes.clone()), Ok).map_err(to_s3)?;
        let (stat, checksum) = (opened.file.stat(), opened.checksum(&extent, input.checksum_mode));
        let mut output = GetObjectOutput {
            content_length: Some(signed(extent.bytes.end - extent.bytes.start)),
            content_range: extent.content_range,
            parts_count: extent.parts_count,
            e_tag: Some(opened.tag.clone()),
            version_id: Some(stat.id.to_string()),
            last_modified: Some(modified(stat)),
            accept_ranges: Some("bytes".to_owned()),
            checksum_type: checksum.checksum_type.clone(),
            body: Some(body(contents).await?),
            ..Default::default()
        };
        copy_checksums!(checksum => output);
        Ok(S3Response::with_headers(output, opened.headers(&uri)))
    }

    pub(super) async fn attributes(
        &self,
        input: GetObjectAttributesInput,
        warnings: &mut Warnings,
    ) -> Answer<GetObjectAttributesOutput> {
        let Opened { file, details, tag, .. } =
            self.open(&target(&input.key, input.version_id.as_deref())?, warnings).await?;
        let asked: Vec<_> =
            input.object_attributes.iter().flat_map(|list| list.as_str().split(',')).map(str::trim).collect();
        let mut output = GetObjectAttributesOutput {
            version_id: Some(file.stat().id.to_string()),
            last_modified: Some(modified(file.stat())),
            ..Default::default()
        };
        for name in asked {
            match name {
                ObjectAttributes::ETAG => output.e_tag = Some(tag.clone()),
                ObjectAttributes::OBJECT_SIZE => output.object_size = Some(signed(file.stat().size)),
                ObjectAttributes::STORAGE_CLASS => {
                    output.storage_class = Some(StorageClass::from_static(StorageClass::STANDARD));
                }
                ObjectAttributes::CHECKSUM => {
                    output.checksum = details.checksum.as_ref().map(|checksum| fields(Some(checksum)));
                }
                ObjectAttributes::OBJECT_PARTS => {
                    output.object_parts = list_parts(&details.part_sizes, &input)?
                }
                _ => return Err(s3_error!(InvalidArgument, "An object has no attribute called {name}.")),
            }
        }
        Ok(S3Response::new(output))
    }
}

impl Opened {
    async fn new(reader: Reader, file: File) -> S3Result<Self> {
        let details = Details::read(&reader, file.stat()).await?;
        Ok(Self { tag: details.tag(file.stat()), reader, file, details })
    }

    /// Whoever names a version has chosen it, and is refused nothing.
    fn doubt(&self, target: &Target, warnings: &Warnings) -> Option<S3Error> {
        if matches!(target, Target::Name(_)) { warnings.refusal(self.file.stat()) } else { None }
    }

    async fn check(
        &self,
        if_match: Option<ETagCondition>,
        since: Option<Timestamp>,
        if_none_match: Option<ETagCondition>,
        warnings: &Warnings,
    ) -> S3Result<()> {
        expect_unchanged(&self.reader, &self.file, &self.tag, if_match, since, warnings).await?;
        if is_known(&self.tag, if_none_match.as_ref()) { Err(not_modified(&self.tag)) } else { Ok(()) }
    }

    fn extent(&self, range: Option<Range>, part: Option<PartNumber>) -> S3Result<Extent> {
        let (stat, sizes) = (self.file.stat(), &self.details.part_sizes);
        let (asked, parts_count) = match (range, part) {
            (Some(_), Some(_)) => {
                return Err(s3_error!(InvalidRequest, "Ask for a range or a part, not both."));
            }
            (_, None) => (wanted_range(range, stat)?, None),
            (None, Some(1)) if sizes.is_empty() => (None, None),
            (None, Some(number)) => (Some(range_of_part(sizes, number)?), Some(sizes.len() as i32)),
        };
        let content_range = asked
            .as_ref()
            .filter(|bytes| !bytes.is_empty())
            .map(|bytes| format!("bytes {}-{}/{}", bytes.start, bytes.end - 1, stat.size));
        Ok(Extent { bytes: asked.unwrap_or(0..stat.size), content_range, parts_count })
    }

    /// A client checks it against the bytes that it gets, so it goes only with all of them.
    fn checksum(&self, extent: &Extent, mode: Option<ChecksumMode>) -> Checksum {
        let is_wanted = mode.is_some() && extent.bytes == (0..self.file.stat().size);
        fields(self.details.checksum.as_ref().filter(|_| is_wanted))
    }

    /// Those that were saved with the file, but for any that the URL replaces.
    fn headers(&self, uri: &Uri) -> HeaderMap {
        let mut headers = self.details.headers.to_reply();
        // It comes from a gateway, and may be anything.
        let media_type = self.file.stat().media_type.as_deref().and_then(|it| HeaderValue::from_str(it).ok());
        headers
            .insert(CONTENT_TYPE, media_type.unwrap_or(HeaderValue::from_static("application/octet-stream")));
        for (key, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
            let mut names = CONTENT_HEADERS.into_iter().chain(["content-type"]);
            if let Some(name) = names.find(|&name| key.strip_prefix("response-") == Some(name))
                && let Ok(value) = HeaderValue::from_bytes(value.as_bytes())
            {
                headers.insert(name, value);
            }
        }
        headers
    }
}

fn range_of_part(sizes: &[u64], number: PartNumber) -> S3Result<std::ops::Range<u64>> {
    match usize::try_from(number) {
        Ok(count @ 1..) if count <= sizes.len() => {
            let end = sizes[..count].iter().sum();
            Ok(end - sizes[count - 1]..end)
        }
        _ => Err(s3_error!(InvalidPart, "This object has no part {number}.")),
    }
}

fn list_parts(sizes: &[u64], input: &GetObjectAttributesInput) -> S3Result<Option<GetObjectAttributesParts>> {
    if sizes.is_empty() {
        return Ok(None);
    }
    let (after, limit) = (input.part_number_marker.unwrap_or(0), page_size(input.max_parts)?);
    let describe = |(number, &size)| ObjectPart {
        part_number: Some(number),
        size: Some(signed(size)),
        ..Default::default()
    };
    let mut rest = (1..).zip(sizes).filter(|&(number, _)| number > after).map(describe);
    let parts: Vec<_> = rest.by_ref().take(limit).collect();
    Ok(Some(GetObjectAttributesParts {
        total_parts_count: Some(sizes.len() as i32),
        part_number_marker: Some(after),
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        max_parts: Some(limit as i32),
        is_truncated: Some(rest.next().is_some()),
        parts: Some(parts),
    }))
}

/// A version's id is that of its object or, for a file that grew, of its last part.
pub(super) fn target(key: &str, version: Option<&str>) -> S3Result<Target> {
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

/// The range that a request asks for, if it is for less than all.
fn wanted_range(range: Option<Range>, stat: &Stat) -> S3Result<Option<std::ops::Range<u64>>> {
    Ok(range.map(|range| range.check(stat.size)).transpose()?.filter(|range| !range.is_empty()))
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

/// In whole seconds, as HTTP has it, so that a listing and a `HEAD` agree.
pub(super) fn modified(stat: &Stat) -> Timestamp {
    (UNIX_EPOCH + Duration::from_secs(stat.time_ns / SECOND_NS)).into()
}

pub(super) fn signed(size: u64) -> i64 {
    size.try_into().unwrap_or(i64::MAX)
}
