//! `HeadObject`, `GetObject` and `GetObjectAttributes`.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use blindmesh_node::{AsOf, Contents, Doubt, File, ReadError, Reader, Stat, Target, Want, Warn};
use futures_util::{StreamExt, stream};
use hyper::header::{
    ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_TYPE, ETAG, HeaderName, HeaderValue, IF_RANGE, LAST_MODIFIED,
    USER_AGENT,
};
use hyper::{HeaderMap, StatusCode, Uri};
use parking_lot::Mutex;
use s3s::dto::*;
use s3s::{HttpResponse, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::bucket::{Answer, Bucket};
use super::checksum::{copy_checksums, fields};
use super::conditions::{Conditions, SECOND_NS, may_resume, not_modified};
use super::details::{CONTENT_HEADERS, Details, KeptPart};
use super::doubt::Warnings;
use super::error::to_s3;
use super::growing::{version_tagged, wants_steady_tags};
use super::key::name_of;
use super::late_md5::header_of_no_file;
use super::leases::Replying;
use super::list::{DOUBTFUL_TAG, page_size};
use super::unread::Unread;

/// A file that has been opened, with all that its label says.
pub(super) struct Opened {
    pub file: File,
    pub details: Details,
    pub tag: ETag,
}

/// What a `HEAD` and a `GET` both ask for.
struct Asked {
    conditions: Conditions,
    range: Option<Range>,
    part: Option<PartNumber>,
    wants_checksum: bool,
    is_rclone: bool,
    /// Whether the key is one that this machine writes.
    is_own: bool,
    wants_steady_tag: bool,
    uri: Uri,
}

/// The two requests have these fields under the same names, in different types.
macro_rules! asked {
    ($bucket:ident, $request:ident) => {
        Asked {
            is_own: $bucket.station().own_name(&$request.input.key).is_some(),
            conditions: Conditions {
                if_match: $request.input.if_match,
                if_unmodified_since: $request.input.if_unmodified_since,
                if_none_match: $request.input.if_none_match,
                if_modified_since: $request.input.if_modified_since,
            },
            range: $request.input.range,
            part: $request.input.part_number,
            wants_checksum: $request.input.checksum_mode.is_some(),
            is_rclone: is_rclone(&$request.headers),
            wants_steady_tag: wants_steady_tags(&$request.headers),
            uri: $request.uri,
        }
    };
}

/// What they are both told.
struct Description {
    bytes: std::ops::Range<u64>,
    /// `None` if the request is for the whole file.
    content_range: Option<String>,
    headers: HeaderMap,
}

/// Marks the reply to a `GetObjectAttributes`, for [`with_bare_tag`].
#[derive(Clone)]
struct IsAttributes;

impl Bucket {
    pub(super) async fn open(&self, target: &Target, warnings: &mut Warnings) -> S3Result<Opened> {
        self.refusal_of_folded(target, warnings).await?.map_or(Ok(()), Err)?;
        let opened = self.open_even_if_doubtful(target, warnings).await?;
        opened.doubt(target, warnings).map_or(Ok(opened), Err)
    }

    async fn open_even_if_doubtful(&self, target: &Target, warnings: &mut Warnings) -> S3Result<Opened> {
        let reader = self.reader()?;
        let file = look_up(target, warnings, reader.open(target).await)?;
        Opened::new(&reader, file).await
    }

    /// The refusal of a key that stands for folded files, if this is one.
    async fn refusal_of_folded(&self, target: &Target, warnings: &mut Warnings) -> S3Result<Option<S3Error>> {
        let Target::Name(name) = target else { return Ok(None) };
        let stand_in = self.reader()?.stand_in_for_folded(name).await.map_err(to_s3)?;
        Ok(stand_in.and_then(|it| {
            let stat = it.tell(warnings);
            warnings.refusal(Some(&stat))
        }))
    }

    /// See [`super::growing`].
    async fn steady(&self, opened: Opened, asked: &Asked) -> S3Result<Opened> {
        if !asked.wants_steady_tag {
            return Ok(opened);
        }
        let tag = self.steady_tags.of(&self.reader()?, opened.file.stat()).await;
        Ok(Opened { tag: tag.unwrap_or(opened.tag), ..opened })
    }

    /// The tag that a request for a range expects, if that was given out lately.
    fn leased_tag(&self, asked: &Asked) -> Option<(ETag, Option<Replying>)> {
        let expected = asked.conditions.if_match.as_ref()?.as_etag()?;
        // The same request must stand for the same bytes, however the file grows.
        Some((expected.clone(), self.leases.begin(expected, asked.range?.check(u64::MAX).ok()?)?))
    }

    /// The file as it was when it had this tag, if it has only grown since.
    async fn as_expected(&self, opened: &Opened, expected: Option<&ETag>) -> S3Result<Option<Opened>> {
        let Some(expected) = expected.filter(|it| !it.weak_cmp(&opened.tag)) else { return Ok(None) };
        let Some(id) = version_tagged(&opened.file, expected).await? else { return Ok(None) };
        let reader = self.reader()?;
        match reader.open(&Target::Version(opened.file.stat().name.clone(), id)).await {
            // It had another name then.
            Err(ReadError::NotFound { .. }) => Ok(None),
            // The doubts about the whole file have been told of.
            earlier => Opened::new(&reader, earlier.map_err(to_s3)?.despite_doubts()).await.map(Some),
        }
    }

    /// rclone takes any failed `HEAD` to mean that the key is a folder. It would list that, find nothing to copy, and succeed.
    /// So that empty listing fails as a read of the key does.
    pub(super) async fn expect_folder(
        &self,
        prefix: &str,
        headers: &HeaderMap,
        warnings: &mut Warnings,
    ) -> S3Result<()> {
        let Some(key) = prefix.strip_suffix('/').filter(|it| it.contains('/') && is_rclone(headers)) else {
            return Ok(());
        };
        let name = name_of(key);
        let want = Want::Listing { prefix: name.clone(), since_ns: None };
        let (reader, _) = self.reader()?.check_for(&name, &[want]).await.map_err(to_s3)?;
        let first = async |prefix: &str| reader.next_name(prefix, None).await.map_err(to_s3);
        if first(&name).await?.as_ref() != Some(&name) || first(&format!("{name}/")).await?.is_some() {
            return Ok(());
        }
        let refusal = self.open(&Target::Name(name), warnings).await.err();
        refusal.filter(|it| *it.code() != S3ErrorCode::NoSuchKey).map_or(Ok(()), Err)
    }

    /// The reply to a `HEAD` cannot carry a message. So a doubtful file is described, and the `GET` that follows is
    /// refused, with the reason. It gets no version's id, by which a client would read it with no refusal.
    pub(super) async fn head(
        &self,
        request: S3Request<HeadObjectInput>,
        warnings: &mut Warnings,
    ) -> Answer<HeadObjectOutput> {
        let (target, asked) = (
            target(&request.input.key, request.input.version_id.as_deref(), warnings)?,
            asked!(self, request),
        );
        if let Some(refusal) = self.refusal_of_folded(&target, warnings).await? {
            if asked.conditions.may_be_known() {
                return Err(refusal);
            }
            let headers = HeaderMap::from_iter([(CONTENT_LENGTH, HeaderValue::from(1))]);
            let headers = unrecognisable(&headers, &request.headers);
            return Ok(S3Response::with_headers(HeadObjectOutput::default(), headers));
        }
        let opened = self.steady(self.open_even_if_doubtful(&target, warnings).await?, &asked).await?;
        self.reader()?.note_described(opened.file.stat());
        let will_get_follow = opened.file.stat().size > 0 && !asked.conditions.may_be_known();
        let version_id = match opened.doubt(&target, warnings) {
            None => Some(opened.file.stat().id.to_string()),
            Some(refusal) if will_get_follow && *refusal.code() != S3ErrorCode::ServiceUnavailable => None,
            Some(refusal) => return Err(refusal),
        };
        let Description { content_range, mut headers, .. } = opened.describe(asked, warnings).await?;
        if version_id.is_none() {
            headers = unrecognisable(&headers, &request.headers);
        } else if matches!(target, Target::Name(_)) {
            if is_rclone(&request.headers) && opened.details.md5.is_none() {
                headers.extend(self.late_md5s.header_for(&self.reader()?, &opened.file).await);
            }
            self.leases.give(&opened.tag, Instant::now());
        }
        let status = content_range.as_ref().map(|_| StatusCode::PARTIAL_CONTENT);
        let output = HeadObjectOutput { content_range, version_id, ..Default::default() };
        Ok(S3Response { status, ..S3Response::with_headers(output, headers) })
    }

    pub(super) async fn get(
        &self,
        request: S3Request<GetObjectInput>,
        warnings: &mut Warnings,
    ) -> Answer<GetObjectOutput> {
        let target = target(&request.input.key, request.input.version_id.as_deref(), warnings)?;
        self.refusal_of_folded(&target, warnings).await?.map_or(Ok(()), Err)?;
        let (mut asked, if_range) = (asked!(self, request), request.headers.get(IF_RANGE));
        let (expected, replying) = self.leased_tag(&asked).unzip();
        // The bytes are fetched while the archives are asked, unless it takes the label to tell which are wanted.
        let is_plain = !asked.conditions.may_be_known() && if_range.is_none() && asked.part.is_none();
        let choose = |file: &File| {
            // A range that is out of bounds is refused below.
            let range = wanted_range(asked.range, file.stat()).ok()?.unwrap_or(0..file.stat().size);
            is_plain.then_some(range)
        };
        let reader = self.reader()?;
        // DuckDB asks for ranges of the version that it was last told of, and checks the tag.
        let as_of = if asked.wants_steady_tag && asked.range.is_some() { AsOf::Listing } else { AsOf::Now };
        let (file, mut contents) =
            look_up(&target, warnings, reader.read_listed(&target, as_of, &choose).await)?;
        let mut opened = self.steady(Opened::new(&reader, file).await?, &asked).await?;
        if let Some(refusal) = opened.doubt(&target, warnings) {
            return Err(refusal);
        }
        // A client that sends the present file's ETag may have that from a `HEAD`, and not from its listing.
        let is_of_present =
            |tags: &ETagCondition| tags.as_etag().is_none_or(|it| it.value() == opened.tag.value());
        if asked.conditions.if_match.as_ref().is_none_or(is_of_present) && matches!(target, Target::Name(_)) {
            let client = (&*self.listings, &request.headers);
            Unread::of(&request.extensions).check(client, &reader, opened.file.stat()).await?;
        }
        if asked.conditions.if_match.is_none() && matches!(target, Target::Name(_)) && !asked.wants_steady_tag
        {
            self.leases.give(&opened.tag, Instant::now());
        }
        if let Some(earlier) = self.as_expected(&opened, expected.as_ref()).await? {
            (opened, contents) = (earlier, None);
        }
        if !may_resume(&opened.tag, if_range) {
            asked.range = None;
        }
        let Description { bytes, content_range, headers } = opened.describe(asked, warnings).await?;
        let len = bytes.end - bytes.start;
        let contents = contents.map_or_else(|| opened.file.read(bytes), Ok).map_err(to_s3)?;
        let (version_id, body) =
            (Some(opened.file.stat().id.to_string()), Some(body(contents, len, replying.flatten()).await?));
        Ok(S3Response::with_headers(
            GetObjectOutput { content_range, version_id, body, ..Default::default() },
            headers,
        ))
    }

    pub(super) async fn attributes(
        &self,
        input: GetObjectAttributesInput,
        warnings: &mut Warnings,
    ) -> Answer<GetObjectAttributesOutput> {
        let Opened { file, details, tag, .. } =
            self.open(&target(&input.key, input.version_id.as_deref(), warnings)?, warnings).await?;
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
                ObjectAttributes::OBJECT_PARTS => output.object_parts = list_parts(&details.parts, &input)?,
                _ => return Err(s3_error!(InvalidArgument, "An object has no attribute called {name}.")),
            }
        }
        let mut response = S3Response::new(output);
        response.extensions.insert(IsAttributes);
        Ok(response)
    }
}

/// In this one reply S3 gives an ETag without its quotes, which `s3s` always adds.
pub(super) fn with_bare_tag(mut response: HttpResponse) -> HttpResponse {
    if response.extensions().get::<IsAttributes>().is_some()
        && let Some(body) = response.body().bytes()
    {
        let xml =
            String::from_utf8_lossy(&body).replace("<ETag>\"", "<ETag>").replace("\"</ETag>", "</ETag>");
        *response.body_mut() = xml.into();
        response.headers_mut().remove(CONTENT_LENGTH);
    }
    response
}

impl Opened {
    async fn new(reader: &Reader, file: File) -> S3Result<Self> {
        let details = Details::read(reader, file.stat()).await?;
        Ok(Self { tag: details.tag(file.stat()), file, details })
    }

    /// Whoever names a version has chosen it, and is refused nothing but other bytes than that id once gave.
    fn doubt(&self, target: &Target, warnings: &Warnings) -> Option<S3Error> {
        let is_refused = matches!(target, Target::Name(_)) || warnings.refuses_cut();
        warnings.refusal(Some(self.file.stat())).filter(|_| is_refused)
    }

    async fn describe(&self, asked: Asked, warnings: &Warnings) -> S3Result<Description> {
        if asked.conditions.is_known(self, warnings).await? {
            return Err(not_modified(&self.tag));
        }
        let (stat, Details { parts, checksum: of_whole, .. }) = (self.file.stat(), &self.details);
        let mut texts = Vec::new();
        let (range, of_part) = match (asked.range, asked.part) {
            (Some(_), Some(_)) => {
                return Err(s3_error!(InvalidRequest, "Ask for a range or a part, not both."));
            }
            (range, None) => (wanted_range(range, stat)?, None),
            (None, Some(1)) if parts.is_empty() => (None, None),
            (None, Some(number)) => {
                texts.push(("x-amz-mp-parts-count", parts.len().to_string()));
                let (range, part) = find_part(parts, number)?;
                (Some(range), part.checksum.as_ref())
            }
        };
        let bytes = range.clone().unwrap_or(0..stat.size);
        // A client checks it against the bytes that it gets, so it goes only with just those that it is of.
        if asked.wants_checksum
            && let Some(of_whole) = of_whole
            && let Some(checksum) = of_part.or((bytes == (0..stat.size)).then_some(of_whole))
        {
            texts.push((checksum.algorithm.header(), checksum.text()));
            texts.push(("x-amz-checksum-type", of_whole.kind().to_owned()));
        }
        texts.extend([
            ("content-length", (bytes.end - bytes.start).to_string()),
            ("etag", format!("\"{}\"", self.tag.value())),
            ("last-modified", httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_nanos(stat.time_ns))),
            ("accept-ranges", "bytes".to_owned()),
        ]);
        if range.is_none() && asked.is_rclone {
            texts.extend(self.time_of_its_own(asked.is_own).await?.map(|time| ("x-amz-meta-mtime", time)));
        }
        let mut headers = self.headers(&asked.uri);
        for (name, text) in texts {
            headers.insert(name, HeaderValue::try_from(text).map_err(S3Error::internal_error)?);
        }
        let content_range = range
            .filter(|range| !range.is_empty())
            .map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, stat.size));
        Ok(Description { bytes, content_range, headers })
    }

    /// rclone keeps a copy that has the size and the time, which it takes from this header if there is one. So a version that
    /// shares its second with another, as under a clock that is stuck, gets less than a millisecond more from its id. So does one of several that was
    /// uploaded with a time, unless rclone may be comparing it with the file from which it came.
    async fn time_of_its_own(&self, is_own: bool) -> S3Result<Option<String>> {
        let (stat, kept) = (self.file.stat(), self.details.headers.to_reply());
        let start_ns = stat.time_ns - stat.time_ns % SECOND_NS;
        let (time, times_ns) = match kept.get("x-amz-meta-mtime").and_then(|it| it.to_str().ok()) {
            Some(_) if is_own => return Ok(None),
            Some(time) => (time.to_owned(), 0..u64::MAX),
            None => ((start_ns / SECOND_NS).to_string(), start_ns..start_ns.saturating_add(SECOND_NS)),
        };
        if !self.file.has_other_dated(times_ns).await.map_err(to_s3)? {
            return Ok(None);
        }
        let [a, b, c, d, ..] = *stat.id.as_bytes();
        let (seconds, fraction) = time.split_once('.').unwrap_or((&time, ""));
        Ok(Some(format!("{seconds}.{fraction:0<3.3}{:06}", 1 + u32::from_le_bytes([a, b, c, d]) % 999_999)))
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

fn is_rclone(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"rclone/"))
}

/// The date for which a client fetches a file whatever copy it has. `aws s3 sync` fetches an older one, and `rclone --update` a newer.
pub(super) fn doubtful_date(request: &HeaderMap) -> SystemTime {
    const YEAR_9999: Duration = Duration::from_secs(253_370_764_800);
    if is_rclone(request) { UNIX_EPOCH + YEAR_9999 } else { UNIX_EPOCH }
}

/// The headers of a doubtful file. As in a listing, they have nothing by which a client could take its copy for current.
fn unrecognisable(headers: &HeaderMap, request: &HeaderMap) -> HeaderMap {
    let date = doubtful_date(request);
    let kept = |name| Some((HeaderName::clone(name), headers.get(name)?.clone()));
    let mut bare: HeaderMap = [CONTENT_LENGTH, CONTENT_TYPE, ACCEPT_RANGES].iter().filter_map(kept).collect();
    bare.extend(HeaderValue::try_from(httpdate::fmt_http_date(date)).map(|date| (LAST_MODIFIED, date)));
    bare.extend(HeaderValue::try_from(format!("\"{DOUBTFUL_TAG}\"")).map(|tag| (ETAG, tag)));
    bare.extend(is_rclone(request).then(header_of_no_file));
    bare
}

fn find_part(parts: &[KeptPart], number: PartNumber) -> S3Result<(std::ops::Range<u64>, &KeptPart)> {
    let up_to_it = usize::try_from(number).ok().and_then(|count| parts.get(..count)?.split_last());
    let (part, before) = up_to_it.ok_or(s3_error!(InvalidPart, "This object has no part {number}."))?;
    let start: u64 = before.iter().map(|part| part.size).sum();
    Ok((start..start + part.size, part))
}

fn list_parts(
    all: &[KeptPart],
    input: &GetObjectAttributesInput,
) -> S3Result<Option<GetObjectAttributesParts>> {
    if all.is_empty() {
        return Ok(None);
    }
    let (after, limit) = (input.part_number_marker.unwrap_or(0), page_size(input.max_parts)?);
    let describe = |(number, part): (_, &KeptPart)| {
        let mut described =
            ObjectPart { part_number: Some(number), size: Some(signed(part.size)), ..Default::default() };
        copy_checksums!(fields(part.checksum.as_ref()) => described);
        described
    };
    let mut rest = (1..).zip(all).filter(|&(number, _)| number > after).map(describe);
    let parts: Vec<_> = rest.by_ref().take(limit).collect();
    Ok(Some(GetObjectAttributesParts {
        total_parts_count: Some(signed_count(all.len())),
        part_number_marker: Some(after),
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        max_parts: Some(signed_count(limit)),
        is_truncated: Some(rest.next().is_some()),
        parts: Some(parts),
    }))
}

/// A version's id is that of its object or, for a file that grew, of its last part.
pub(super) fn target(key: &str, version: Option<&str>, warnings: &mut Warnings) -> S3Result<Target> {
    Ok(match version.filter(|version| *version != "null") {
        Some(version) => Target::Version(
            name_of(key),
            warnings.take_consent(version).parse().or(Err(s3_error!(NoSuchVersion)))?,
        ),
        None => Target::Name(name_of(key)),
    })
}

/// Tells of the doubts about a file, or about its absence.
fn look_up<T>(
    target: &Target,
    warnings: &mut Warnings,
    found: Result<blindmesh_node::Answer<T>, ReadError>,
) -> S3Result<T> {
    let found = found.map(|answer| answer.tell(warnings));
    // Its only versions are suspect, and the operator may have accepted that.
    if let Err(ReadError::NotWhole(doubts)) = &found
        && !doubts.iter().any(Doubt::is_lack)
    {
        warnings.warn_of(doubts);
        return Err(warnings.refusal(None).unwrap_or_else(|| s3_error!(NoSuchKey, "{doubts}")));
    }
    if let Err(ReadError::NotFound { doubts, .. }) = &found {
        warnings.warn_of(doubts);
    }
    found.map_err(|error| warnings.refusal(None).unwrap_or_else(|| refusal(error, target)))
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
async fn body(
    mut contents: Contents,
    mut len: u64,
    mut replying: Option<Replying>,
) -> S3Result<StreamingBlob> {
    let first = contents.next().await.map_err(to_s3)?;
    // Never locked: `s3s` asks for a stream that is `Sync`.
    let mut rest = Mutex::new(contents.into_stream());
    let rest = stream::poll_fn(move |context| rest.get_mut().poll_next_unpin(context));
    Ok(StreamingBlob::wrap(stream::iter(first.map(Ok)).chain(rest).inspect(move |bytes| {
        len = len.saturating_sub(bytes.as_ref().map_or(0, |it| it.len() as u64));
        replying.iter_mut().for_each(|it| it.is_whole = len == 0);
    })))
}

/// In whole seconds, as HTTP has it, so that a listing and a `HEAD` agree.
pub(super) fn modified(stat: &Stat) -> Timestamp {
    (UNIX_EPOCH + Duration::from_secs(stat.time_ns / SECOND_NS)).into()
}

pub(super) fn signed(size: u64) -> i64 {
    size.try_into().unwrap_or(i64::MAX)
}

/// The same for a number of things, which S3 gives 32 bits.
pub(super) fn signed_count(count: usize) -> i32 {
    i32::try_from(count).unwrap_or(i32::MAX)
}
