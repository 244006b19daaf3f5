//! `ListObjectsV2`, and the older `ListObjects` in terms of it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use blindmesh_node::{Browse, Doubt, Doubts, Entry, Page, ReadError, Reader, Stat, Want, Warn};
use futures_util::future::join_all;
use hyper::header::{CONTENT_LENGTH, USER_AGENT};
use hyper::{HeaderMap, StatusCode, Uri};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::*;
use s3s::{HttpResponse, S3Response, S3Result, s3_error};

use super::bucket::{Answer, Bucket};
use super::details::Details;
use super::doubt::Warnings;
use super::error::to_s3;
use super::growing::wants_steady_tags;
use super::key::{key_of, key_of_prefix, name_of, name_of_prefix};
use super::keyed_page::KeyedPage;
use super::read::{doubtful_date, modified, signed, signed_count};
use super::unread::Unread;

const MAX_KEYS: i32 = 1000;
/// A marker that comes back later than this begins a listing of its own.
const PAGES_APART: Duration = Duration::from_secs(600);

/// The ETag that a listing or a `HEAD` gives for a file whose read would be refused. It is no copy's.
pub(super) const DOUBTFUL_TAG: &str = "doubtful-1";

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// How names are written in a listing. XML cannot carry every one as it is.
#[derive(Clone, Copy)]
pub(super) struct Encoding {
    is_url: bool,
}

impl Encoding {
    pub fn new(asked: Option<&EncodingType>) -> Self {
        Self { is_url: asked.is_some_and(|asked| asked.as_str() == EncodingType::URL) }
    }

    pub fn apply(self, name: String) -> String {
        if self.is_url { utf8_percent_encode(&name, ESCAPED).to_string() } else { name }
    }
}

impl Bucket {
    pub(super) async fn list(
        &self,
        input: ListObjectsV2Input,
        headers: &HeaderMap,
        unread: &Unread,
        warnings: &mut Warnings,
    ) -> Answer<ListObjectsV2Output> {
        let encoding = Encoding::new(input.encoding_type.as_ref());
        let token = input.continuation_token.as_deref().filter(|token| !token.is_empty());
        let (prefix, limit) = (input.prefix.unwrap_or_default(), page_size(input.max_keys)?);
        let delimiter = input.delimiter.filter(|delimiter| !delimiter.is_empty());
        let mut request = browse_request(&prefix, delimiter.as_deref(), input.start_after.as_deref(), limit);
        request.with_earlier_names = !warnings.accepts("folded");
        if let Some(token) = token {
            let (last, seam) = from_token(token)?;
            (request.after, request.seam) = (Some(last), seam);
        }
        let own = self.station();
        let (reader, doubts) = self.check(&request).await?;
        let doubted = doubted_stations(&request, &reader, &doubts, warnings);
        warnings.warn_of(&doubts.for_listing());
        let known =
            accept(&reader, if doubted.is_empty() { doubts } else { doubts.of_the_mesh() }, warnings)?;
        let Page { files, mut folders, next, seam } =
            self.browse(&reader, request, &prefix, &known, warnings).await?;
        if !doubted.is_empty() {
            folders = Vec::from_iter(BTreeSet::from_iter(folders.into_iter().chain(doubted)));
        }
        let (files, are_doubtful) = Self::listed(files, warnings)?;
        if files.is_empty() && folders.is_empty() {
            self.expect_folder(&prefix, headers, warnings).await?;
        }
        reader.note_listed(&files);
        unread.note((&self.listings, headers), &files, &name_of_prefix(&prefix), delimiter.as_deref());
        let tags = join_all(files.iter().map(|file| self.tag_of(&reader, file, headers))).await;
        let next = next.filter(|_| limit > 0);
        let folder = |name: String| CommonPrefix { prefix: Some(encoding.apply(key_of_prefix(&name, &own))) };
        // A listing cannot warn. But a client that finds an odd date and another ETag fetches the file, and is then told why.
        let describe = |((file, tag), is_doubtful): ((Stat, _), bool)| Object {
            // Nobody fetches a file that has no bytes.
            size: Some(signed(file.size.max(u64::from(is_doubtful)))),
            e_tag: Some(if is_doubtful { ETag::Strong(DOUBTFUL_TAG.into()) } else { tag }),
            last_modified: Some(if is_doubtful { doubtful_date(headers).into() } else { modified(&file) }),
            storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
            owner: (input.fetch_owner == Some(true)).then(|| owner_of(&file.name)),
            key: Some(encoding.apply(key_of(&file.name, &own))),
            ..Default::default()
        };
        let output = ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(encoding.apply(prefix)),
            delimiter: delimiter.map(|delimiter| encoding.apply(delimiter)),
            start_after: input.start_after.map(|after| encoding.apply(after)),
            continuation_token: input.continuation_token,
            encoding_type: input.encoding_type,
            max_keys: Some(signed_count(limit)),
            key_count: Some(signed_count(files.len() + folders.len())),
            is_truncated: Some(next.is_some()),
            next_continuation_token: next.map(|last| to_token(&last, seam)),
            contents: Some(files.into_iter().zip(tags).zip(are_doubtful).map(describe).collect()),
            common_prefixes: Some(folders.into_iter().map(folder).collect()),
            request_charged: None,
        };
        Ok(S3Response::new(output))
    }

    async fn tag_of(&self, reader: &Reader, file: &Stat, headers: &HeaderMap) -> ETag {
        if wants_steady_tags(headers)
            && let Some(tag) = self.steady_tags.of(reader, file).await
        {
            return tag;
        }
        let tag = Details::of(file, reader.attributes(file).await).tag(file);
        self.leases.give(&tag, Instant::now());
        tag
    }

    /// Later pages are checked like the first, since a client may keep a token for as long as it likes. Returns the
    /// reader that knows the names, and the doubts that are told only of the files on which they bear.
    pub(super) async fn expect_whole(
        &self,
        request: &Browse,
        warnings: &mut Warnings,
    ) -> S3Result<(Reader, Doubts)> {
        let (reader, doubts) = self.check(request).await?;
        let known = accept(&reader, doubts, warnings)?;
        Ok((reader, known))
    }

    async fn check(&self, request: &Browse) -> S3Result<(Reader, Doubts)> {
        let want = Want::Listing { prefix: request.prefix.clone(), since_ns: None };
        let (reader, doubts) = self.reader()?.check_for(&request.prefix, &[want]).await.map_err(to_s3)?;
        reader.note_told(&doubts);
        Ok((reader, doubts))
    }

    /// The files, and for each whether its read would be refused. Fails if a doubt about one of them spoils the listing.
    fn listed(entries: Vec<Entry>, warnings: &mut Warnings) -> S3Result<(Vec<Stat>, Vec<bool>)> {
        let mut listed = Vec::new();
        for Entry { answer, .. } in entries {
            let mut doubts = Doubts::default();
            let file = answer.tell(&mut doubts);
            warnings.warn_of(&doubts);
            warnings.expect_whole_listing(&doubts.only(Doubt::spoils_listing))?;
            listed.extend(file.map(|file| (file, warnings.refuses_any(&doubts))));
        }
        Ok(listed.into_iter().unzip())
    }

    /// A page of names, less any that begin as they should only because of their suffixes.
    pub(super) async fn browse(
        &self,
        reader: &Reader,
        request: Browse,
        prefix: &str,
        known: &Doubts,
        warnings: &mut Warnings,
    ) -> S3Result<Page> {
        let own = self.station();
        // As a listing would spell it, which may not be how the client did.
        let prefix = key_of_prefix(&name_of_prefix(prefix), &own);
        let has_odd_marker =
            request.after.as_ref().is_some_and(|after| after.contains(char::REPLACEMENT_CHARACTER));
        let is_plain = request.delimiter.as_deref().is_none_or(|delimiter| delimiter == "/")
            && !has_odd_marker
            && !reader.has_escaped_name(&request.prefix).await.map_err(to_s3)?;
        if is_plain {
            let mut page = reader.browse_knowing(request, known.clone()).await.map_err(to_s3)?.tell(warnings);
            page.files.retain(|file| key_of(&file.name, &own).starts_with(&prefix));
            page.folders.retain(|folder| key_of_prefix(folder, &own).starts_with(&prefix));
            return Ok(page);
        }
        // A seam must be older than its page, and lies where that ends. So a page that has one is put together twice.
        let mut page = self.keyed_page(reader, &request, &prefix, known, warnings).await?;
        while let Some(last) = page.next.clone().filter(|_| page.seam.is_none()) {
            let Some(seam) = reader.seam_after(&request, &last).await.map_err(to_s3)? else { break };
            page = self.keyed_page(reader, &request, &prefix, known, warnings).await?;
            page.seam = page.next.as_ref().filter(|&next| *next == last).map(|_| seam);
        }
        if let Some((last, seam)) = request.after.as_ref().zip(request.seam)
            && reader.seam_after(&request, last).await.map_err(to_s3)?.is_some_and(|now| now != seam)
        {
            return Err(to_s3(ReadError::MovedMeanwhile));
        }
        Ok(page)
    }

    /// A page in the order of keys, for which every name under the prefix is read.
    async fn keyed_page(
        &self,
        reader: &Reader,
        request: &Browse,
        prefix: &str,
        known: &Doubts,
        warnings: &mut Warnings,
    ) -> S3Result<Page> {
        // Only a slash is sure to lie in a name where it does in its key, and the order may differ too.
        let delimiter = request.delimiter.clone().filter(|delimiter| delimiter == "/");
        let all = Browse { delimiter, limit: usize::MAX, seam: None, ..request.clone() };
        let own = self.station();
        let (mut keyed, mut after) = (KeyedPage::new(request, prefix, &own), None);
        loop {
            let browsed = reader.browse_knowing(Browse { after, ..all.clone() }, known.clone());
            let mut page = browsed.await.map_err(to_s3)?.tell(warnings);
            after = page.next.take();
            keyed.add(page);
            if after.is_none() {
                return Ok(keyed.into_page());
            }
        }
    }

    pub(super) async fn list_v1(
        &self,
        input: ListObjectsInput,
        headers: &HeaderMap,
        unread: &Unread,
        warnings: &mut Warnings,
    ) -> Answer<ListObjectsOutput> {
        let ListObjectsInput { bucket, prefix, delimiter, marker, max_keys, encoding_type, .. } = input;
        // In this older call, clients do not decode the prefix that comes back.
        let plain_prefix = prefix.clone().filter(|prefix| prefix.chars().all(|it| it >= ' ' || it == '\n'));
        let (encoding, start_after) = (Encoding::new(encoding_type.as_ref()), marker);
        let listing = format!("{:?}", (&prefix, &delimiter));
        let seam_after = |last: &str| {
            let (seam, given) = *self.seams.lock().get_mut(&format!("{listing}{last}"))?;
            (given.elapsed() < PAGES_APART).then_some(seam)
        };
        let continuation_token =
            start_after.as_deref().map(name_of).and_then(|last| Some(to_token(&last, seam_after(&last)?)));
        let mut input = ListObjectsV2Input {
            continuation_token,
            bucket,
            prefix,
            delimiter,
            start_after,
            max_keys,
            encoding_type,
            fetch_owner: Some(true),
            ..Default::default()
        };
        // Another client may still hold this marker from before a move. The page then ends sooner, so that the two are told apart.
        // If it cannot, the older seam stands, and both are refused.
        let (page, next, is_taken) = loop {
            let page = self.list(input.clone(), headers, unread, warnings).await?.output;
            let next = page.next_continuation_token.as_deref().map(from_token).transpose()?;
            let is_taken =
                next.as_ref().is_some_and(|(last, seam)| seam_after(last).is_some_and(|it| it != *seam));
            match page.key_count {
                Some(count @ 2..) if is_taken => input.max_keys = Some(count - 1),
                _ => break (page, next, is_taken),
            }
        };
        if let Some((last, seam)) = next.as_ref().filter(|_| !is_taken) {
            self.seams.lock().insert(&format!("{listing}{last}"), (*seam, Instant::now()));
        }
        let output = ListObjectsOutput {
            name: page.name,
            prefix: plain_prefix.or(page.prefix),
            delimiter: page.delimiter,
            marker: Some(page.start_after.unwrap_or_default()),
            encoding_type: page.encoding_type,
            max_keys: page.max_keys,
            is_truncated: page.is_truncated,
            next_marker: next.map(|(last, _)| encoding.apply(key_of(&last, &self.station()))),
            contents: page.contents,
            common_prefixes: page.common_prefixes,
            request_charged: None,
        };
        Ok(S3Response::new(output))
    }
}

/// Refuses a listing for these doubts, or returns those that are told only of the files on which they bear.
fn accept(reader: &Reader, doubts: Doubts, warnings: &mut Warnings) -> S3Result<Doubts> {
    let doubts = reader.demand().accept(doubts).map_err(to_s3)?;
    warnings.expect_whole_listing(&doubts.for_listing())?;
    Ok(doubts.written_off())
}

/// If a request is for one page of all the stations: the folders of those whose own listings would be refused. It is whole
/// if it has those too, though no file of theirs be known.
fn doubted_stations(request: &Browse, reader: &Reader, doubts: &Doubts, warnings: &Warnings) -> Vec<String> {
    let stations = reader.folders();
    let is_of_stations = request.delimiter.as_deref() == Some("/") && request.prefix.is_empty();
    if !is_of_stations || request.after.is_some() || request.limit < stations.len() {
        return Vec::new();
    }
    let refused = doubts.for_listing().only(|it| warnings.refuses(it) || reader.demand().refuses(it));
    let of_the_mesh = refused.of_the_mesh().iter().count();
    let folders = stations.iter().map(|it| it.prefix());
    folders.filter(|it| refused.under(&[it]).iter().count() > of_the_mesh).collect()
}

/// The request for the names of some keys.
pub(super) fn browse_request(
    prefix: &str,
    delimiter: Option<&str>,
    after: Option<&str>,
    limit: usize,
) -> Browse {
    let given = |text: &&str| !text.is_empty();
    Browse {
        prefix: name_of_prefix(prefix),
        delimiter: delimiter.filter(given).map(str::to_owned),
        after: after.filter(given).map(name_of),
        limit,
        ..Browse::default()
    }
}

/// A token is the last name of the page before, in hex, and any seam.
fn to_token(last: &str, seam: Option<u32>) -> String {
    hex::encode(last) + &seam.map(|seam| format!("-{seam}")).unwrap_or_default()
}

pub(super) fn from_token(token: &str) -> S3Result<(String, Option<u32>)> {
    let (last, seam) = token.split_once('-').map_or((token, None), |(last, seam)| (last, Some(seam)));
    let last = hex::decode(last).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    last.zip(seam.map(str::parse).transpose().ok())
        .ok_or(s3_error!(InvalidArgument, "The continuation token is not one of ours."))
}

/// Whether a request may be s3fs's for one folder of a tree. It goes on without any folder for which it gets an error of S3's.
pub(super) fn is_of_a_walk(uri: &Uri, headers: &HeaderMap) -> bool {
    let query = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"aiobotocore/"))
        && query.into_iter().any(|(key, value)| key == "delimiter" && !value.is_empty())
}

/// Turns a refusal into a listing that has the reason in the place of a date. s3fs cannot pass over that, and quotes it in its exception.
pub(super) fn unmissable(mut response: HttpResponse) -> HttpResponse {
    if response.status().is_server_error() {
        let refusal = response.body().bytes().unwrap_or_default();
        let refusal = String::from_utf8_lossy(&refusal);
        let reason =
            refusal.split("<Message>").nth(1).and_then(|it| it.split('<').next()).unwrap_or_default();
        let date = format!("<LastModified>This listing is refused: {reason}</LastModified>");
        *response.body_mut() =
            format!("<Refusal><Contents>{date}</Contents><Version>{date}</Version></Refusal>").into();
        *response.status_mut() = StatusCode::OK;
        response.headers_mut().remove(CONTENT_LENGTH);
    }
    response
}

/// A parser of XML reads a bare carriage return as a line feed. No file's bytes are touched, since those are a stream.
pub(super) fn with_returns_escaped(mut response: HttpResponse) -> HttpResponse {
    if let Some(xml) = response.body().bytes().filter(|it| it.contains(&b'\r')) {
        *response.body_mut() = String::from_utf8_lossy(&xml).replace('\r', "&#13;").into();
        response.headers_mut().remove(CONTENT_LENGTH);
    }
    response
}

/// How many entries to give, of however many were asked for.
pub(super) fn page_size(asked: Option<i32>) -> S3Result<usize> {
    let size = asked.unwrap_or(MAX_KEYS).min(MAX_KEYS);
    size.try_into().or(Err(s3_error!(InvalidArgument, "A page's size cannot be negative.")))
}

/// A file's owner is its station.
pub(super) fn owner_of(name: &str) -> Owner {
    let station = name.split('/').next().map(str::to_owned);
    Owner { id: station.clone(), display_name: station }
}
