//! Holding an upload's bytes to what its headers claim. `s3s` leaves the checksums and the length to us.

use std::time::Duration;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use futures_util::StreamExt;
use hyper::HeaderMap;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::{Checksum, StreamingBlob};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, TrailingHeaders, s3_error};

/// A client that sends nothing for this long has gone.
const BODY_PATIENCE: Duration = Duration::from_secs(60);

const CONTENT_MD5: &str = "content-md5";
const CHECKSUM: &str = "x-amz-checksum-";

/// Hashes bytes in every way that their sender claims to have.
pub(super) struct Digests {
    md5: Md5,
    others: ChecksumHasher,
    /// Header names. One that is promised as a trailer has no value yet.
    claims: Vec<(String, Option<String>)>,
}

impl Digests {
    pub fn claimed_in(headers: &HeaderMap) -> S3Result<Self> {
        let given = headers.iter().map(|(name, value)| (name.to_string(), Some(text(value))));
        let trailers: Vec<_> = headers.get_all("x-amz-trailer").iter().map(text).collect();
        let promised =
            trailers.iter().flat_map(|list| list.split(',')).map(|name| (name.trim().to_lowercase(), None));
        let (mut others, mut claims) = (ChecksumHasher::default(), Vec::new());
        for (name, value) in given.chain(promised) {
            match name.strip_prefix(CHECKSUM) {
                None if name == CONTENT_MD5 => {}
                None | Some("algorithm" | "type" | "mode") => continue,
                Some("crc32") => others.crc32 = Some(Default::default()),
                Some("crc32c") => others.crc32c = Some(Default::default()),
                Some("crc64nvme") => others.crc64nvme = Some(Default::default()),
                Some("sha1") => others.sha1 = Some(Default::default()),
                Some("sha256") => others.sha256 = Some(Default::default()),
                Some(_) => {
                    return Err(s3_error!(
                        InvalidRequest,
                        "{name} is not a checksum that can be checked here."
                    ));
                }
            }
            claims.push((name, value));
        }
        Ok(Self { md5: Md5::new(), others, claims })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        self.others.update(bytes);
    }

    /// Returns the MD5, if every claim is true.
    pub fn check(self, trailers: &HeaderMap) -> S3Result<[u8; 16]> {
        let (md5, others) = (self.md5.finalize(), self.others.finalize());
        for (name, claimed) in self.claims {
            let claimed = claimed.or_else(|| trailers.get(&name).map(text));
            if claimed != actual(&name, &md5, &others) {
                return Err(s3_error!(BadDigest, "The {name} does not match the bytes. Nothing was saved."));
            }
        }
        Ok(md5)
    }
}

fn actual(header: &str, md5: &[u8; 16], others: &Checksum) -> Option<String> {
    match header.strip_prefix(CHECKSUM) {
        Some("crc32") => others.checksum_crc32.clone(),
        Some("crc32c") => others.checksum_crc32c.clone(),
        Some("crc64nvme") => others.checksum_crc64nvme.clone(),
        Some("sha1") => others.checksum_sha1.clone(),
        Some("sha256") => others.checksum_sha256.clone(),
        _ => Some(BASE64_STANDARD.encode(md5)),
    }
}

fn text(value: &hyper::header::HeaderValue) -> String {
    String::from_utf8_lossy(value.as_bytes()).into_owned()
}

/// A request's body. Its bytes mean nothing until [`finish`](Self::finish) has passed them.
pub(super) struct Body {
    stream: Option<StreamingBlob>,
    trailers: Option<TrailingHeaders>,
    digests: Digests,
    claimed_len: Option<i64>,
    len: u64,
}

impl Body {
    pub fn new<T>(
        request: &S3Request<T>,
        stream: Option<StreamingBlob>,
        claimed_len: Option<i64>,
    ) -> S3Result<Self> {
        let (trailers, digests) = (request.trailing_headers.clone(), Digests::claimed_in(&request.headers)?);
        Ok(Self { stream, trailers, digests, claimed_len, len: 0 })
    }

    pub async fn next(&mut self) -> S3Result<Option<Bytes>> {
        let Some(stream) = &mut self.stream else { return Ok(None) };
        let next =
            tokio::time::timeout(BODY_PATIENCE, stream.next()).await.or(Err(s3_error!(RequestTimeout)))?;
        let bytes = next.transpose().map_err(|error| broken(&error.to_string()))?;
        if let Some(bytes) = &bytes {
            self.digests.update(bytes);
            self.len += bytes.len() as u64;
        }
        Ok(bytes)
    }

    /// Returns the MD5.
    pub fn finish(self) -> S3Result<[u8; 16]> {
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
    } else if error.contains("SignatureMismatch") {
        s3_error!(SignatureDoesNotMatch)
    } else {
        s3_error!(IncompleteBody)
    }
}
