//! The MD5 of a file that did not come through S3, worked out for rclone. With `--checksum` and no MD5, that keeps any copy of the same size.

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use blindmesh_node::{File, ReadError, Reader, Stat};
use hyper::header::{HeaderName, HeaderValue};
use parking_lot::Mutex;

use super::body::Body;
use super::recent::Recent;

/// Where rclone looks if an ETag is no MD5.
const HEADER: HeaderName = HeaderName::from_static("x-amz-meta-md5chksum");
/// No copy has this one. So the client fetches the file, and is then told what is wrong with it.
const OF_NO_FILE: [u8; 16] = [0; 16];

/// By the files' fingerprints. They would confirm a guess, so they are only in memory.
#[derive(Default)]
pub(super) struct LateMd5s(Mutex<Recent<[u8; 16]>>);

impl LateMd5s {
    /// `None` if no other bytes of its size were ever under its name, since it takes a reading of the whole file.
    pub async fn header_for(&self, reader: &Reader, file: &File) -> Option<(HeaderName, HeaderValue)> {
        let key = hex::encode(file.stat().fingerprint);
        if let Some(&mut md5) = self.0.lock().get_mut(&key) {
            return Some(header(md5));
        }
        if file.stat().size == 0 || !may_have_a_lookalike(reader, file.stat()).await.unwrap_or(true) {
            return None;
        }
        let md5 = md5_of(file).await.inspect(|&md5| _ = self.0.lock().insert(&key, md5));
        Some(header(md5.unwrap_or(OF_NO_FILE)))
    }
}

pub(super) fn header_of_no_file() -> (HeaderName, HeaderValue) {
    header(OF_NO_FILE)
}

fn header(md5: [u8; 16]) -> (HeaderName, HeaderValue) {
    (HEADER, HeaderValue::try_from(BASE64_STANDARD.encode(md5)).expect("base 64 fits a header"))
}

/// Versions that are hidden now count too, since a client may have copied one before that.
async fn may_have_a_lookalike(reader: &Reader, own: &Stat) -> Result<bool, ReadError> {
    let mut pages = reader.versions(&own.name).await?.despite_doubts();
    // A file that grew may have been copied at any smaller size.
    let is_alike =
        |it: &Stat| it.id != own.id && (it.size == own.size || it.file.is_some() && it.size > own.size);
    let first = pages.next_page().await?.unwrap_or_default();
    Ok(first.iter().any(|it| is_alike(&it.stat)) || pages.next_page().await?.is_some())
}

async fn md5_of(file: &File) -> Option<[u8; 16]> {
    let mut body = Body::of_file(file.read(0..file.stat().size).ok()?);
    while body.next().await.ok()?.is_some() {}
    Some(body.finish().ok()?.md5)
}
