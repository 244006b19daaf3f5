//! Warning that an answer may be stale or partial, for which S3 itself has no word.

use std::collections::BTreeSet;

use blindmesh_node::{Doubt, Doubts, Flaw, Warn};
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
    pub fn reply<T>(self, mut outcome: S3Result<S3Response<T>>) -> S3Result<S3Response<T>> {
        if self.codes.is_empty() {
            return outcome;
        }
        let codes =
            HeaderValue::from_str(&Vec::from_iter(self.codes).join(", ")).expect("codes are plain words");
        match &mut outcome {
            Ok(response) => {
                response.headers.insert(HEADER, codes);
            }
            Err(error) => {
                let mut headers = error.headers().cloned().unwrap_or_default();
                headers.insert(HEADER, codes);
                error.set_headers(headers);
            }
        }
        outcome
    }

    /// Notes that a listing has left something out.
    pub fn note_hidden(&mut self) {
        self.codes.insert("hidden");
    }

    /// Whether one of them is of this kind.
    pub fn has(&self, code: &str) -> bool {
        self.codes.contains(code)
    }
}
