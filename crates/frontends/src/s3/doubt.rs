//! Warning that an answer may be stale or partial, for which S3 itself has no word.

use std::collections::BTreeSet;

use blindmesh_node::{Doubt, Doubts, Warn};
use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Response, S3Result};

const HEADER: HeaderName = HeaderName::from_static("x-blindmesh-doubt");

/// The kinds of doubt that one request has met.
#[derive(Default)]
pub(super) struct Warnings(BTreeSet<&'static str>);

impl Warn for Warnings {
    fn warn_of(&mut self, doubts: &Doubts) {
        self.0.extend(doubts.iter().map(Doubt::code));
    }
}

impl Warnings {
    /// A refusal has the header too, since a 304 tells a client to go on with the copy that it has.
    pub fn reply<T>(self, outcome: S3Result<T>) -> S3Result<S3Response<T>> {
        if self.0.is_empty() {
            return outcome.map(S3Response::new);
        }
        let codes = HeaderValue::from_str(&Vec::from_iter(self.0).join(", ")).expect("codes are plain words");
        let headers = HeaderMap::from_iter([(HEADER, codes)]);
        match outcome {
            Ok(output) => Ok(S3Response::with_headers(output, headers)),
            Err(mut error) => {
                error.set_headers(headers);
                Err(error)
            }
        }
    }

    /// Whether one of them is of this kind.
    pub fn has(&self, code: &str) -> bool {
        self.0.contains(code)
    }
}
