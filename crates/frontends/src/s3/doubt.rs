//! Warning that an answer may be stale or partial, for which S3 itself has no word.

use std::collections::BTreeSet;

use blindmesh_node::{Doubt, Doubts};
use hyper::header::HeaderValue;
use s3s::S3Response;

const HEADER: &str = "x-blindmesh-doubt";

pub(super) fn reply<T>(output: T, doubts: &Doubts) -> S3Response<T> {
    let mut response = S3Response::new(output);
    let codes = Vec::from_iter(BTreeSet::from_iter(doubts.iter().map(Doubt::code)));
    if let Some(value) = HeaderValue::from_str(&codes.join(", ")).ok().filter(|it| !it.is_empty()) {
        response.headers.insert(HEADER, value);
    }
    response
}
