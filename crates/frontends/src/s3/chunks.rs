//! Bounds the chunks of an `aws-chunked` body, since `s3s` holds each whole in memory.
//!
//! An unsigned chunk is cut up as it comes. A signed one cannot be, so one that is too long is refused.

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use hyper::HeaderMap;
use s3s::StdError;
use s3s::dto::StreamingBlob;

const MAX_SIGNED_BYTES: u64 = 8 << 20;
const MAX_LINE_BYTES: usize = 1024;
pub(super) const TOO_LONG: &str = "A signed chunk can have at most 8 MiB. Nothing was saved.";

#[derive(Default)]
struct Cutter {
    place: Place,
    /// What has come of the line that gives a chunk's length.
    line: Vec<u8>,
}

#[derive(Clone, Copy, Default)]
enum Place {
    #[default]
    InLine,
    /// So many bytes are passed on as they are.
    Passing(u64),
    /// So many are left of an unsigned chunk.
    Cutting(u64),
}

pub(super) fn bounded(headers: &HeaderMap, body: s3s::Body) -> s3s::Body {
    if !headers.get("x-amz-content-sha256").is_some_and(|it| it.as_bytes().starts_with(b"STREAMING-")) {
        return body;
    }
    StreamingBlob::wrap(cut(body)).into()
}

fn cut(body: impl Stream<Item = Result<Bytes, StdError>>) -> impl Stream<Item = std::io::Result<Bytes>> {
    let mut cutter = Cutter::default();
    body.map(move |bytes| bytes.and_then(|it| cutter.take(&it)).map_err(std::io::Error::other))
}

impl Cutter {
    fn take(&mut self, mut bytes: &[u8]) -> Result<Bytes, StdError> {
        let mut out = Vec::with_capacity(bytes.len() + 16);
        while !bytes.is_empty() {
            let len = match self.place {
                Place::InLine => bytes.iter().position(|&it| it == b'\n').map_or(bytes.len(), |at| at + 1),
                Place::Passing(left) | Place::Cutting(left) => {
                    bytes.len().min(blindmesh_seal::saturating_usize(left))
                }
            };
            let piece;
            (piece, bytes) = bytes.split_at(len);
            self.place = match self.place {
                Place::InLine => self.take_line(piece, &mut out)?,
                Place::Passing(left) => {
                    out.extend(piece);
                    if left == len as u64 { Place::InLine } else { Place::Passing(left - len as u64) }
                }
                Place::Cutting(left) => {
                    out.extend(format!("{len:x}\r\n").bytes());
                    out.extend(piece);
                    // The last piece gets the chunk's own ending, which `s3s` checks.
                    if left == len as u64 {
                        Place::Passing(2)
                    } else {
                        out.extend(b"\r\n");
                        Place::Cutting(left - len as u64)
                    }
                }
            };
        }
        Ok(out.into())
    }

    fn take_line(&mut self, piece: &[u8], out: &mut Vec<u8>) -> Result<Place, StdError> {
        self.line.extend(piece);
        if !self.line.ends_with(b"\n") {
            return if self.line.len() < MAX_LINE_BYTES {
                Ok(Place::InLine)
            } else {
                Err("a chunk has no length".into())
            };
        }
        let line = String::from_utf8(std::mem::take(&mut self.line))?;
        let len = u64::from_str_radix(line.split([';', '\r']).next().unwrap_or_default(), 16)?;
        let place = match len {
            0 => Place::Passing(u64::MAX),
            _ if !line.contains(';') => return Ok(Place::Cutting(len)),
            1..=MAX_SIGNED_BYTES => Place::Passing(len + 2),
            _ => return Err(TOO_LONG.into()),
        };
        out.extend(line.bytes());
        Ok(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_pieces(body: &str, len: usize) -> Result<String, StdError> {
        let mut cutter = Cutter::default();
        let pieces = body.as_bytes().chunks(len).map(|it| cutter.take(it)).collect::<Result<Vec<_>, _>>()?;
        Ok(String::from_utf8(pieces.concat())?)
    }

    #[test]
    fn only_unsigned_chunks_are_cut_and_long_signed_ones_are_refused() {
        assert_eq!(
            in_pieces("5\r\nab\nde\r\n0\r\nx:y\r\n\r\n", 5).unwrap(),
            "2\r\nab\r\n3\r\n\nde\r\n0\r\nx:y\r\n\r\n"
        );
        let signed = "3;chunk-signature=1\r\na\nc\r\n0;chunk-signature=2\r\n\r\n";
        (1..signed.len()).for_each(|len| assert_eq!(in_pieces(signed, len).unwrap(), signed));
        assert_eq!(in_pieces("800001;chunk-signature=1\r\n", 9).unwrap_err().to_string(), TOO_LONG);
        assert!(in_pieces(&"1".repeat(2000), 9).is_err());
    }
}
