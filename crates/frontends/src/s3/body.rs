//! Holding an upload's bytes to what its headers claim. `s3s` leaves the checksums and the length to us.

use std::time::Duration;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use blindmesh_node::Contents;
use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::HeaderMap;
use hyper::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, TrailingHeaders, s3_error};

use super::checksum::{Algorithm, Checksum, HEADER_PREFIX};
use super::chunks::TOO_LONG;
use super::error::to_s3;

/// A client that sends nothing for this long has gone.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

const CONTENT_MD5: &str = "content-md5";

/// Hashes bytes in every way that their sender claims to have.
#[derive(Default)]
pub(super) struct Digests {
    md5: Md5,
    claimed_md5: Option<[u8; 16]>,
    others: ChecksumHasher,
    claims: Vec<Claim>,
    /// The checksum to keep with the object.
    kept: Option<Algorithm>,
}

struct Claim {
    algorithm: Algorithm,
    /// `None` if it is promised as a trailer.
    value: Option<String>,
}

/// What some bytes hash to.
pub(super) struct Sums {
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
}

impl Digests {
    pub fn claimed_in(headers: &HeaderMap) -> S3Result<Self> {
        let claimed_md5 = headers.get(CONTENT_MD5).map(parse_md5).transpose()?;
        let mut digests = Self { claimed_md5, ..Self::default() };
        let given = headers.iter().map(|(name, value)| (name.to_string(), Some(text(value))));
        let trailers: Vec<_> = headers.get_all("x-amz-trailer").iter().map(text).collect();
        let promised =
            trailers.iter().flat_map(|list| list.split(',')).map(|name| (name.trim().to_lowercase(), None));
        for (header, value) in given.chain(promised) {
            let algorithm = match header.strip_prefix(HEADER_PREFIX) {
                None | Some("algorithm" | "type" | "mode") => continue,
                Some(name) => Algorithm::named(name)?,
            };
            digests.keep(Some(algorithm));
            digests.claims.push(Claim { algorithm, value });
        }
        Ok(digests)
    }

    /// Has this checksum worked out and kept, claimed or not. Call it before the first bytes.
    pub fn keep(&mut self, algorithm: Option<Algorithm>) {
        if let Some(algorithm) = algorithm {
            algorithm.switch_on(&mut self.others);
            self.kept = Some(algorithm);
        }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        self.others.update(bytes);
    }

    /// Fails unless every claim is true.
    pub fn check(self, trailers: &HeaderMap) -> S3Result<Sums> {
        let (md5, mut others) = (self.md5.finalize(), self.others.finalize());
        if self.claimed_md5.is_some_and(|claimed| claimed != md5) {
            return Err(mismatch(CONTENT_MD5));
        }
        for Claim { algorithm, value } in self.claims {
            let claimed = value.or_else(|| trailers.get(algorithm.header()).map(text));
            if claimed != *algorithm.field(&mut others) {
                return Err(mismatch(algorithm.header()));
            }
        }
        Ok(Sums { md5, checksum: self.kept.and_then(|algorithm| Checksum::found(algorithm, &mut others)) })
    }
}

pub(super) fn is_checksum_of_nothing(algorithm: &str, value: &str) -> bool {
    Algorithm::named(algorithm).is_ok_and(|algorithm| {
        let claims = vec![Claim { algorithm, value: Some(value.to_owned()) }];
        let mut digests = Digests { claims, ..Digests::default() };
        digests.keep(Some(algorithm));
        digests.check(&HeaderMap::new()).is_ok()
    })
}

pub(super) fn mismatch(what: &str) -> S3Error {
    s3_error!(BadDigest, "The {what} does not match the bytes. Nothing was saved.")
}

fn parse_md5(value: &hyper::header::HeaderValue) -> S3Result<[u8; 16]> {
    let md5 = BASE64_STANDARD.decode(value.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    md5.ok_or(s3_error!(InvalidDigest, "The Content-MD5 is not 16 bytes in base 64."))
}

fn text(value: &hyper::header::HeaderValue) -> String {
    String::from_utf8_lossy(value.as_bytes()).into_owned()
}

/// The bytes to save: a request's body, or what a copy reads. They mean nothing until [`finish`](Self::finish) has
/// passed them.
pub(super) struct Body {
    stream: BoxStream<'static, S3Result<Bytes>>,
    trailers: Option<TrailingHeaders>,
    pub digests: Digests,
    claimed_len: Option<i64>,
    pub len: u64,
}

impl Body {
    pub fn of_request<T>(
        request: &S3Request<T>,
        stream: Option<StreamingBlob>,
        claimed_len: Option<i64>,
    ) -> S3Result<Self> {
        // HTTP takes such a request to have no body, whatever follows it.
        if ![CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|it| request.headers.contains_key(it)) {
            return Err(s3_error!(
                MissingContentLength,
                "An upload needs a Content-Length. Nothing was saved."
            ));
        }
        // Chunks that `s3s` has not been told to decode come with their frames, and are longer.
        let decoded_len =
            request.headers.get("x-amz-decoded-content-length").and_then(|it| text(it).parse().ok());
        let claimed_len = decoded_len.or(claimed_len);
        let (trailers, digests) = (request.trailing_headers.clone(), Digests::claimed_in(&request.headers)?);
        let stream = stream::iter(stream).flatten().map_err(|error| broken(&error.to_string())).boxed();
        Ok(Self { stream, trailers, digests, claimed_len, len: 0 })
    }

    pub fn of_file(contents: Contents) -> Self {
        let stream = contents.into_stream().map_err(to_s3).boxed();
        Self { stream, trailers: None, digests: Digests::default(), claimed_len: None, len: 0 }
    }

    pub async fn next(&mut self) -> S3Result<Option<Bytes>> {
        let next = tokio::time::timeout(BODY_TIMEOUT, self.stream.try_next()).await;
        let bytes = next.or(Err(s3_error!(RequestTimeout)))??;
        if let Some(bytes) = &bytes {
            self.digests.update(bytes);
            self.len += bytes.len() as u64;
        }
        Ok(bytes)
    }

    pub fn finish(self) -> S3Result<Sums> {
        if self.claimed_len.is_some_and(|claimed| u64::try_from(claimed) != Ok(self.len)) {
            return Err(s3_error!(IncompleteBody));
        }
        self.digests.check(&self.trailers.and_then(|trailers| trailers.take()).unwrap_or_default())
    }
}

/// `s3s` keeps these errors' types to itself, so their text is all that there is to go by.
fn broken(error: &str) -> S3Error {
    if error.contains("Sha256Mismatch") {
        let code = S3ErrorCode::Custom("XAmzContentSHA256Mismatch".into());
        let mut error = S3Error::with_message(code, "The x-amz-content-sha256 does not match the bytes.");
        error.set_status_code(hyper::StatusCode::BAD_REQUEST);
        error
    } else if error.contains(TOO_LONG) {
        s3_error!(EntityTooLarge, "{TOO_LONG}")
    } else if error.contains("SignatureMismatch") {
        s3_error!(SignatureDoesNotMatch)
    } else {
        s3_error!(IncompleteBody)
    }
}
