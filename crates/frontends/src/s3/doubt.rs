//! Doubts about an answer, for which S3 has no word.
//!
//! They all go into a header, but few clients show that. So a read by name is refused if it may leave out something that
//! was published. What was never published is no reason: a gateway that is out of touch always has some of that.

use std::collections::BTreeSet;

use blindmesh_node::{Doubt, Doubts, Flaw, Stat, Warn};
use hyper::StatusCode;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Error, S3ErrorCode, S3Response, S3Result, s3_error};

const HEADER: HeaderName = HeaderName::from_static("x-blindmesh-doubt");

/// The kinds of doubt for which a request can be refused, and so those that an operator can choose to accept.
pub const REFUSED_DOUBTS: [&str; 6] = ["behind", "conflict", "lapsed", "retracted", "suspect", "unfinished"];

/// The doubts that one request has met.
pub(super) struct Warnings {
    codes: BTreeSet<&'static str>,
    accepted: Vec<String>,
    /// Those that a client must not miss.
    grave: Doubts,
}

impl Warn for Warnings {
    fn warn_of(&mut self, doubts: &Doubts) {
        self.codes.extend(doubts.iter().map(Doubt::code));
        self.grave.extend(doubts.only(|doubt| self.refuses(doubt)));
    }
}

fn is_grave(doubt: &Doubt) -> bool {
    match doubt {
        // The size counts a gap, and a read that touches it fails.
        Doubt::Flaw(_, Flaw::Gap(_) | Flaw::SuspectParts) => false,
        Doubt::Flaw(..) | Doubt::Conflict(_) => true,
        Doubt::Dark(_) => doubt.may_hide_replicated(),
        _ => false,
    }
}

impl Warnings {
    /// `accepted` are the kinds of doubt that go only into the header.
    pub fn new(accepted: &[String]) -> Self {
        Self { codes: BTreeSet::new(), accepted: accepted.to_vec(), grave: Doubts::default() }
    }

    /// Whether a read by name is refused for this doubt.
    pub fn refuses(&self, doubt: &Doubt) -> bool {
        is_grave(doubt) && !self.accepted.iter().any(|code| code == doubt.code())
    }

    /// The refusal of a read by name, if the client could take this file for whole and last when it may not be.
    pub fn refusal(&self, file: &Stat) -> Option<S3Error> {
        let codes = BTreeSet::from_iter(self.grave.iter().map(Doubt::code));
        if codes.is_empty() {
            return None;
        }
        let message = format!(
            "{} To read the file as it is, ask for VersionId {}. To have all such files served, run the node \
             with `--s3-despite {}`.",
            self.grave,
            file.id,
            Vec::from_iter(codes).join(",")
        );
        let may_pass = |doubt: &Doubt| matches!(doubt, Doubt::Dark(_) | Doubt::Flaw(_, Flaw::Unfinished));
        if self.grave.iter().any(may_pass) {
            return Some(S3Error::with_message(S3ErrorCode::ServiceUnavailable, message));
        }
        let mut error = S3Error::with_message(S3ErrorCode::Custom("DoubtfulFile".into()), message);
        error.set_status_code(StatusCode::CONFLICT);
        Some(error)
    }

    /// Refuses a listing that could leave out replicated files. Call it before the files' own doubts are added.
    pub fn expect_whole_listing(&self) -> S3Result<()> {
        if self.grave.is_empty() {
            return Ok(());
        }
        let cure = "To list what the others hold, run the node with `--s3-despite behind`.";
        Err(s3_error!(ServiceUnavailable, "{} {cure}", self.grave))
    }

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
