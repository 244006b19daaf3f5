//! The fuzzer's way in to what we ourselves read of an HTTP request. The program never calls it.

use hyper::Request;

use super::body::Digests;
use super::{guard, list};
use crate::dashboard::is_addressed_to_this_machine;

/// Judges a request as the S3 port and the dashboard do, and says whether the S3 port would go on.
pub fn request(method: &[u8], uri: &[u8], headers: &[(&[u8], &[u8])], body: &[u8]) -> bool {
    let start = Request::builder().method(method).uri(uri);
    let request = headers.iter().fold(start, |request, &(name, value)| request.header(name, value));
    let Ok(request) = request.body(()) else { return false };
    is_addressed_to_this_machine(&request);
    _ = request.uri().query().map(list::from_token);
    let checked = Digests::claimed_in(request.headers()).and_then(|mut digests| {
        digests.update(body);
        digests.check(request.headers())
    });
    guard::screen(request.method(), request.uri(), request.headers(), false).and(checked).is_ok()
}
