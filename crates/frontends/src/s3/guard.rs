//! What a request may be, and what it may ask for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

use blindmesh_node::{Alerts, Fault};
use hyper::header::{AUTHORIZATION, CONTENT_RANGE, CONTENT_TYPE, DATE, HeaderValue, ORIGIN};
use hyper::{HeaderMap, Method, Uri};
use s3s::access::{S3Access, S3AccessContext};
use s3s::{S3ErrorCode, S3Result, s3_error};

use super::BUCKET;
use crate::monitor::unix_now;

const MAX_URL_LIFETIME_S: u64 = 7 * 24 * 3600;
/// How far the date of a signed header may be from ours, as at Amazon.
const MAX_SKEW_S: u64 = 15 * 60;

const SLOW_CLIENT: &str = "an S3 client's clock";

/// The calls that `s3s` takes a request for if it knows nothing in its query.
const DEFAULT_CALLS: [&str; 9] = [
    "PutObject",
    "CopyObject",
    "GetObject",
    "HeadObject",
    "ListObjects",
    "ListObjectsV2",
    "ListBuckets",
    "CreateBucket",
    "HeadBucket",
];
/// How those of their parameters begin that a client may send with no value.
const MAY_BE_EMPTY: [&str; 11] = [
    "prefix",
    "delimiter",
    "marker",
    "continuation-token",
    "start-after",
    "encoding-type",
    "fetch-owner",
    "versionId",
    "response-",
    "content-",
    "x-",
];

/// What a request's date allows. One that is too old for a gateway is refused only by the [`Policy`], so that no stranger raises its alert.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Timeliness {
    InTime,
    TooOld,
}

/// Refuses, before the signature is even looked at, what `s3s` would let through.
///
/// If our clock `may_be_slow`, as a gateway's is after a power cut, no date is too late. No replay has a late date.
pub(super) fn screen(
    method: &Method,
    uri: &Uri,
    headers: &HeaderMap,
    may_be_slow: bool,
) -> S3Result<Timeliness> {
    let is_form = |value: &HeaderValue| {
        value.as_bytes().trim_ascii_start().to_ascii_lowercase().starts_with(b"multipart/form-data")
    };
    if method == Method::POST && headers.get_all(CONTENT_TYPE).iter().any(is_form) {
        return Err(s3_error!(NotImplemented, "A form would be held whole in memory: use PUT."));
    }
    if method == Method::PUT && headers.contains_key(CONTENT_RANGE) {
        return Err(s3_error!(
            InvalidRequest,
            "An upload cannot be resumed with Content-Range: send the whole file."
        ));
    }
    if method == Method::OPTIONS {
        return Err(if headers.contains_key(ORIGIN) {
            s3_error!(AccessDenied, "No web page may use this bucket.")
        } else {
            s3_error!(InvalidRequest, "An OPTIONS request needs an Origin.")
        });
    }
    check_lifetime(uri)?;
    let timeliness = match check_dates(uri, headers, may_be_slow) {
        Err(error) if may_be_slow && *error.code() == S3ErrorCode::RequestTimeTooSkewed => Timeliness::TooOld,
        checked => checked.map(|()| Timeliness::InTime)?,
    };
    // Whoever holds a presigned URL could otherwise change what it does. The payload's hash is always signed.
    let names = headers.keys().map(|name| name.as_str());
    let meaningful: Vec<_> =
        names.filter(|name| name.starts_with("x-amz-") && *name != "x-amz-content-sha256").collect();
    for signed in signed_header_lists(uri, headers) {
        if let Some(name) = meaningful.iter().find(|name| !signed.split(';').any(|signed| signed == **name)) {
            return Err(s3_error!(AccessDenied, "The header {name} was not signed."));
        }
    }
    Ok(timeliness)
}

/// A version 4 signature may be dated by `Date`, but `s3s` looks only at `x-amz-date`. It signs the same moment either way.
pub(super) fn copy_date(headers: &mut HeaderMap) {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    if text(AUTHORIZATION).starts_with("AWS4-")
        && let Some(date) = parse_date(text(DATE))
        && let Ok(date) = humantime::format_rfc3339_seconds(date).to_string().replace(['-', ':'], "").parse()
    {
        headers.entry("x-amz-date").or_insert(date);
    }
}

/// A version 2 header signs the same text as a presigned URL, with its date in the place of `Expires`. Without this, any
/// such URL could be turned into a request that never expires.
fn check_dates(uri: &Uri, headers: &HeaderMap, may_be_slow: bool) -> S3Result<()> {
    let check = |date: Option<SystemTime>, earliest: u64| {
        let date = date.ok_or(s3_error!(AccessDenied, "The request's date is not valid."))?;
        let seconds = date.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let is_timely = earliest <= seconds && (may_be_slow || seconds <= unix_now() + MAX_SKEW_S);
        if is_timely { Ok(()) } else { Err(s3_error!(RequestTimeTooSkewed)) }
    };
    // `s3s` refuses a URL that has expired.
    let query = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    query.filter(|(key, _)| key == "X-Amz-Date").try_for_each(|(_, date)| check(parse_stamp(&date), 0))?;
    // Any of them might be the one that is signed. `s3s` refuses a request that has none.
    for signature in headers.get_all(AUTHORIZATION) {
        let has_stamps = signature.as_bytes().starts_with(b"AWS4-") && headers.contains_key("x-amz-date");
        let parse = if has_stamps { parse_stamp } else { parse_date };
        for date in headers.get_all(DATE).iter().filter(|_| !has_stamps).chain(headers.get_all("x-amz-date"))
        {
            check(date.to_str().ok().and_then(parse), unix_now().saturating_sub(MAX_SKEW_S))?;
        }
    }
    Ok(())
}

/// A date of version 4, such as `20270104T183000Z`.
fn parse_stamp(text: &str) -> Option<SystemTime> {
    let [year, month, day_and_hour, minute, second] =
        [0..4, 4..6, 6..11, 11..13, 13..text.len()].map(|it| text.get(it));
    humantime::parse_rfc3339(&format!("{}-{}-{}:{}:{}", year?, month?, day_and_hour?, minute?, second?)).ok()
}

/// An HTTP date, however a client spells its zone.
fn parse_date(text: &str) -> Option<SystemTime> {
    let text = ["-0000", "+0000", "UTC"].iter().fold(text.to_owned(), |text, zone| text.replace(zone, "GMT"));
    httpdate::parse_http_date(&text).ok()
}

/// A presigned URL cannot be taken back, so none lasts longer than S3 lets it.
fn check_lifetime(uri: &Uri) -> S3Result<()> {
    let query = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    for (key, number) in query {
        let seconds = match &*key {
            "X-Amz-Expires" => number.parse().ok(),
            // A version 2 signature gives the moment. `s3s` refuses one that has passed.
            "Expires" => number.parse().ok().map(|end: u64| end.saturating_sub(unix_now()).max(1)),
            _ => continue,
        };
        if !seconds.is_some_and(|seconds| (1..=MAX_URL_LIFETIME_S).contains(&seconds)) {
            return Err(s3_error!(AccessDenied, "A presigned URL can last from a second to a week."));
        }
    }
    Ok(())
}

/// S3 names each further call by a parameter with no value, as in `?renameObject`.
fn unknown_call_in(uri: &Uri) -> Option<String> {
    let is_known = |key: &str| key.starts_with("X-") || MAY_BE_EMPTY.iter().any(|it| key.starts_with(it));
    let mut query = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    query.find(|(key, value)| value.is_empty() && !is_known(key)).map(|(key, _)| key.into())
}

/// Every such list, wherever it is, since any might be the one that is checked. A version 2 signature
/// has none, and covers every `x-amz-` header.
fn signed_header_lists(uri: &Uri, headers: &HeaderMap) -> Vec<String> {
    let query = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let mut lists: Vec<_> =
        query.filter(|(key, _)| key == "X-Amz-SignedHeaders").map(|(_, list)| list.into()).collect();
    for value in headers.get_all(AUTHORIZATION) {
        let value = String::from_utf8_lossy(value.as_bytes());
        lists.extend(
            value.split("SignedHeaders=").skip(1).filter_map(|rest| Some(rest.split(',').next()?.to_owned())),
        );
    }
    lists
}

/// Whether a connection has carried a well-signed request. It travels with each, for [`Policy`] to set.
#[derive(Clone, Default)]
pub(super) struct Signed(Arc<AtomicBool>);

impl Signed {
    pub fn is_seen(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// Runs once the signature has been checked.
pub(super) struct Policy {
    pub can_read: bool,
    pub can_write: bool,
    pub alerts: Alerts,
}

#[async_trait::async_trait]
impl S3Access for Policy {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        if request.credentials().is_none() {
            return Err(s3_error!(
                AccessDenied,
                "Sign requests with the keys from `blindmesh s3-credentials`."
            ));
        }
        // Nobody reads a logger's errors, so this is all that tells of them.
        if request.extensions_mut().get() != Some(&Timeliness::InTime) {
            let why =
                "an S3 client's clock is over 15 minutes behind this machine's, so its uploads are refused";
            self.alerts.raise_about(Fault::CannotAccept, SLOW_CLIENT, why);
            return Err(s3_error!(RequestTimeTooSkewed));
        }
        self.alerts.clear_about(Fault::CannotAccept, SLOW_CLIENT);
        if let Some(signed) = request.extensions_mut().get::<Signed>() {
            signed.0.store(true, Relaxed);
        }
        if request.s3_path().get_bucket_name().is_some_and(|bucket| bucket != BUCKET) {
            return Err(s3_error!(NoSuchBucket, "The only bucket is `{BUCKET}`."));
        }
        if DEFAULT_CALLS.contains(&request.s3_op().name())
            && let Some(call) = unknown_call_in(request.uri())
        {
            return Err(s3_error!(NotImplemented, "This bucket has no `{call}`."));
        }
        match request.s3_op().name() {
            operation if operation.starts_with("Delete") => Err(s3_error!(
                AccessDenied,
                "Nothing is ever deleted. An admin can hide an object with `blindmesh retract`."
            )),
            "PutObject"
            | "PostObject"
            | "CopyObject"
            | "CreateMultipartUpload"
            | "UploadPart"
            | "UploadPartCopy"
                if !self.can_write =>
            {
                Err(s3_error!(AccessDenied, "A guest only reads."))
            }
            "GetObject"
            | "HeadObject"
            | "GetObjectAttributes"
            | "GetObjectTagging"
            | "ListObjects"
            | "ListObjectsV2"
            | "ListObjectVersions"
            | "CopyObject"
            | "UploadPartCopy"
                if !self.can_read =>
            {
                Err(s3_error!(
                    AccessDenied,
                    "A gateway only writes: it has no key to read with. Ask an analyst."
                ))
            }
            _ => Ok(()),
        }
    }
}
