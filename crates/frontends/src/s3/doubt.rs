//! Doubts about an answer, for which S3 has no word.
//!
//! They all go into a header, but few clients show that. So a read by name is refused wherever `get` is, and also where
//! an admin has accepted a loss and `get` only warns. No listing lets a client take its copy for current.

use std::collections::BTreeSet;

use blindmesh_node::{Doubt, Doubts, Flaw, Stat, Warn, Weight};
use hyper::StatusCode;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Error, S3ErrorCode, S3Response, S3Result};

const HEADER: HeaderName = HeaderName::from_static("x-blindmesh-doubt");
/// After a version's id, this asks for the rows that a retraction has left.
const CUT: &str = "-cut";

/// The kinds of doubt for which a request can be refused, and so those that an operator can choose to accept.
pub const REFUSED_DOUBTS: [&str; 12] = [
    "behind",
    "conflict",
    "folded",
    "joined",
    "lapsed",
    "leftover",
    "lost",
    "retracted",
    "suspect",
    "torn",
    "unfinished",
    "unsent",
];

/// Those that a node accepts if it was told to answer with what is at hand.
pub(super) const STALE_DOUBTS: [&str; 2] = ["behind", "lost"];

/// The doubts that one request has met.
pub(super) struct Warnings {
    codes: BTreeSet<&'static str>,
    accepted: Vec<String>,
    /// Those that a client must not miss.
    grave: Doubts,
}

impl Warn for Warnings {
    fn warn_of(&mut self, doubts: &Doubts) {
        self.codes.extend(doubts.iter().flat_map(|doubt| [doubt.code(), kind_of(doubt)]));
        self.grave.extend(doubts.only(|doubt| self.refuses(doubt)));
    }
}

/// The reader itself refuses for a lack, unless the operator has accepted those.
fn is_grave(doubt: &Doubt) -> bool {
    matches!(doubt.weight(), Weight::Accepted | Weight::Real)
}

/// What an operator calls it, to accept it. A name that is hidden is refused only for being suspect.
fn kind_of(doubt: &Doubt) -> &'static str {
    if matches!(doubt, Doubt::Flaw(_, Flaw::Hidden { is_suspect: true })) { "suspect" } else { doubt.code() }
}

impl Warnings {
    /// `accepted` are the kinds of doubt that go only into the header.
    pub fn new(accepted: &[String]) -> Self {
        Self { codes: BTreeSet::new(), accepted: accepted.to_vec(), grave: Doubts::default() }
    }

    /// Whether a read by name is refused for this doubt.
    pub fn refuses(&self, doubt: &Doubt) -> bool {
        is_grave(doubt) && !self.accepts(kind_of(doubt))
    }

    /// Whether the operator has accepted this kind.
    pub fn accepts(&self, kind: &str) -> bool {
        self.accepted.iter().any(|code| code == kind)
    }

    /// Gives a `VersionId` without its mark, and accepts what that stands for.
    pub fn take_consent<'a>(&mut self, version: &'a str) -> &'a str {
        version.strip_suffix(CUT).inspect(|_| self.accepted.push("retracted".to_owned())).unwrap_or(version)
    }

    /// Whether rows are cut out of the file, and nobody has accepted that.
    pub fn refuses_cut(&self) -> bool {
        self.grave.iter().any(|doubt| matches!(doubt, Doubt::Flaw(_, Flaw::RetractedParts)))
    }

    /// Whether it is refused for any of these.
    pub fn refuses_any(&self, doubts: &Doubts) -> bool {
        doubts.iter().any(|doubt| self.refuses(doubt))
    }

    /// The refusal of a read by name, if the client could take this file for whole and last when it may not be. With no
    /// file, if the client could take the name for one that was never saved.
    pub fn refusal(&self, file: Option<&Stat>) -> Option<S3Error> {
        if self.grave.is_empty() {
            return None;
        }
        let is_folded = |doubt: &Doubt| matches!(doubt, Doubt::Flaw(_, Flaw::Folded(_)));
        let cure = file.filter(|_| !self.grave.iter().any(is_folded));
        let mark = if self.refuses_cut() { CUT } else { "" };
        let cure =
            cure.map(|file| format!(" To read the file as it is, ask for VersionId {}{mark}.", file.id));
        let message = explain(&self.grave, &cure.unwrap_or_default());
        let may_pass = |doubt: &Doubt| {
            matches!(doubt, Doubt::Uncertain(_) | Doubt::NoList(_) | Doubt::Flaw(_, Flaw::Unfinished))
        };
        if file.is_none() || self.grave.iter().any(may_pass) {
            return Some(S3Error::with_message(S3ErrorCode::ServiceUnavailable, message));
        }
        let mut error = S3Error::with_message(S3ErrorCode::Custom("DoubtfulFile".into()), message);
        error.set_status_code(StatusCode::CONFLICT);
        Some(error)
    }

    /// Refuses a listing for those of these doubts that are not accepted.
    pub fn expect_whole_listing(&mut self, doubts: &Doubts) -> S3Result<()> {
        self.warn_of(doubts);
        let refused = doubts.only(|doubt| self.refuses(doubt));
        if refused.is_empty() {
            return Ok(());
        }
        Err(S3Error::with_message(S3ErrorCode::ServiceUnavailable, explain(&refused, "")))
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

fn explain(refused: &Doubts, cure: &str) -> String {
    let codes = Vec::from_iter(BTreeSet::from_iter(refused.iter().map(kind_of))).join(",");
    format!(
        "{refused}{cure} To be answered in spite of such doubts, run the node with `--s3-despite {codes}`."
    )
}
