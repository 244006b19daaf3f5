//! Saying that an answer may be stale or partial, for which S3 itself has no word.

use blindmesh_node::Doubt;
use hyper::header::HeaderValue;
use s3s::S3Response;

const HEADER: &str = "x-blindmesh-doubt";

pub(super) fn reply<T>(output: T, doubts: &[Doubt]) -> S3Response<T> {
    let mut response = S3Response::new(output);
    let words: Vec<_> = doubts.iter().map(|doubt| word(*doubt)).collect();
    if let Some(value) = HeaderValue::from_str(&words.join(", ")).ok().filter(|it| !it.is_empty()) {
        response.headers.insert(HEADER, value);
    }
    response
}

fn word(doubt: Doubt) -> &'static str {
    match doubt {
        Doubt::Behind => "behind",
        Doubt::Sealed => "sealed",
        Doubt::Unsent => "unsent",
    }
}
