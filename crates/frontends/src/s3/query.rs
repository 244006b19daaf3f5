//! What a write asks for in its query. A presigner may put `x-amz-` values there in the place of headers, and `s3s` reads only headers.

use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Request, S3Result, s3_error};

use super::body::is_checksum_of_nothing;
use super::checksum::HEADER_PREFIX;

/// Those of the signature, and those that change nothing as headers either.
const WITHOUT_EFFECT: [&str; 17] = [
    "algorithm",
    "credential",
    "date",
    "expires",
    "signedheaders",
    "signature",
    "security-token",
    "content-sha256",
    "user-agent",
    "sdk-checksum-algorithm",
    "acl",
    "storage-class",
    "request-payer",
    "expected-bucket-owner",
    "server-side-encryption",
    "server-side-encryption-aws-kms-key-id",
    "server-side-encryption-bucket-key-enabled",
];

/// Whether a write brings bytes of a file, which a checksum could be of.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Brings {
    Bytes,
    NoBytes,
}

/// Makes headers of the metadata and checksums in a write's query, and refuses it if that asks for anything else.
pub(super) fn obeyed<T>(mut request: S3Request<T>, brings: Brings) -> S3Result<S3Request<T>> {
    // Only a signature of version 4 names a service, and only that covers the query.
    let is_signed = request.service.is_some();
    for (key, value) in form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes()) {
        let name = key.to_ascii_lowercase();
        if name.strip_prefix("x-amz-").is_none_or(|it| WITHOUT_EFFECT.contains(&it))
            || request.headers.get(&name).is_some_and(|it| it.as_bytes() == value.as_bytes())
        {
            continue;
        }
        let algorithm = name.strip_prefix(HEADER_PREFIX).filter(|_| brings == Brings::Bytes);
        // A presigner that was given no bytes signs the checksum of none.
        if algorithm.is_some_and(|it| is_checksum_of_nothing(it, &value)) {
            continue;
        }
        let header = HeaderName::try_from(&name).ok().zip(HeaderValue::from_bytes(value.as_bytes()).ok());
        let can_be_taken = is_signed
            && (algorithm.is_some() || name.starts_with("x-amz-meta-"))
            && !request.headers.contains_key(&name);
        let Some((name, value)) = header.filter(|_| can_be_taken) else {
            return Err(s3_error!(
                NotImplemented,
                "Send {name} as a signed header, and not in the query. Nothing was saved."
            ));
        };
        request.headers.insert(name, value);
    }
    Ok(request)
}
