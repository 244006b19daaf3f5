//! Our errors, as S3 clients expect them.

use blindmesh_node::{Error, ReadError};
use s3s::{S3Error, S3ErrorCode, s3_error};

/// Clients retry a 503, and believe a 404. So the latter comes only from a node that is sure, or was told
/// to answer with what is at hand.
pub(super) fn to_s3(error: impl Into<Error>) -> S3Error {
    use ReadError::*;
    let error = error.into();
    let code = match &error {
        Error::Read(NotFound { .. } | NotAtHand(_) | Hidden(_)) => S3ErrorCode::NoSuchKey,
        Error::Read(OutOfRange { .. }) => S3ErrorCode::InvalidRange,
        Error::Read(Garbage(_)) => S3ErrorCode::InternalError,
        Error::Read(_) | Error::Stopped => S3ErrorCode::ServiceUnavailable,
        Error::CannotRead | Error::CannotWrite | Error::Removed => S3ErrorCode::AccessDenied,
        Error::Seal(_) => S3ErrorCode::InvalidArgument,
        _ => S3ErrorCode::InternalError,
    };
    S3Error::with_message(code, error.to_string())
}

pub(super) fn conditional_write() -> S3Error {
    s3_error!(NotImplemented, "A write cannot depend on what is there: it adds a version.")
}
