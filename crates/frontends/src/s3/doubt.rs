//! Warning that an answer may be stale or partial, for which S3 itself has no word.

use std::collections::BTreeSet;

use blindmesh_node::{Doubt, Doubts, Flaw, Warn};
use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Response, S3Result};

const HEADER: HeaderName = HeaderName::from_static("x-blindmesh-doubt");

/// The kinds of doubt that one request has met.
#[derive(Default)]
pub(super) struct Warnings {
    codes: BTreeSet<&'static str>,
    /// Whether a file was only the start of a longer one.
    pub is_cut_short: bool,
}

impl Warn for Warnings {
    fn warn_of(&mut self, doubts: &Doubts) {
        self.codes.extend(doubts.iter().map(Doubt::code));
        self.is_cut_short |= doubts.iter().any(|doubt| matches!(doubt, Doubt::Flaw(_, Flaw::Unfinished)));
    }
}

impl Warnings {
    /// A refusal has the header too, since a 304 tells a client to go on with the copy that it has.
    pub fn reply<T>(self, outcome: S3Result<T>) -> S3Result<S3Response<T>> {
        if self.codes.is_empty() {
            return outcome.map(S3Response::new);
        }
        let codes =
            HeaderValue::from_str(&Vec::from_iter(self.codes).join(", ")).expect("codes are plain words");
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
        self.codes.contains(code)
    }
}
