//! Our errors, as S3 clients expect them.

use blindmesh_node::{Error, ReadError};
use blindmesh_seal::{Entropy, OsEntropy};
use hyper::header::{CONTENT_LENGTH, HeaderValue};
use s3s::{HttpResponse, S3Error, S3ErrorCode, s3_error};

/// Clients retry a 503, and believe a 404. So the latter comes only from a node that is sure, or was told
/// to answer with what is at hand.
pub(super) fn to_s3(error: impl Into<Error>) -> S3Error {
    use ReadError::*;
    let error = error.into();
    let code = match &error {
        Error::Read(NotFound { .. } | NotAtHand(_) | Hidden(_)) => S3ErrorCode::NoSuchKey,
        Error::Read(OutOfRange { .. }) => S3ErrorCode::InvalidRange,
        Error::Read(Garbage(_) | TooNew(_) | BadDelta(_)) => S3ErrorCode::InternalError,
        Error::Read(Uninvited(_)) => S3ErrorCode::AccessDenied,
        Error::Read(_) | Error::Stopped => S3ErrorCode::ServiceUnavailable,
        Error::CannotRead | Error::CannotWrite | Error::GuestCannotWrite | Error::Removed => {
            S3ErrorCode::AccessDenied
        }
        Error::Seal(_) | Error::HasKey => S3ErrorCode::InvalidArgument,
        _ => S3ErrorCode::InternalError,
    };
    S3Error::with_message(code, error.to_string())
}

/// Clients quote this id when they report an error, and look for it in the error's body too.
pub(super) fn with_request_id(mut response: HttpResponse) -> HttpResponse {
    let mut id = [0; 8];
    OsEntropy.fill(&mut id);
    let id = hex::encode_upper(id);
    if !response.status().is_success()
        && let Some(body) = response.body().bytes()
        && let Some(start) = body.strip_suffix(b"</Error>")
    {
        *response.body_mut() =
            [start, format!("<RequestId>{id}</RequestId></Error>").as_bytes()].concat().into();
        response.headers_mut().remove(CONTENT_LENGTH);
    }
    response.headers_mut().insert("x-amz-request-id", HeaderValue::try_from(id).expect("hex fits a header"));
    response
}

pub(super) fn conditional_write() -> S3Error {
    s3_error!(NotImplemented, "A write cannot depend on what is there: it adds a version.")
}
