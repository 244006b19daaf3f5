//! What crosses the local socket, in either direction: a kind, a length, and that many bytes.

use std::io;

/// Bulk data is cut into frames of at most this size.
pub const CHUNK_BYTES: usize = 256 << 10;

/// The largest message is a ticket or a list of requests for a whole fleet.
const MAX_FRAME_BYTES: usize = 64 << 20;

pub const HEADER_BYTES: usize = 5;

/// What a frame holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One JSON value.
    Message = 1,
    /// Part of a stream of bytes.
    Data = 2,
    /// The end of a stream. A socket that closes without one was cut, and what it carried is incomplete.
    End = 3,
    /// The call failed, for the reason given as text.
    Failure = 4,
    /// The same, because something that the answer needs is missing or damaged.
    Lack = 5,
    /// A line for standard error. It may come between any two frames.
    Warning = 6,
    /// The command will send no more, but still reads. A Windows pipe cannot be closed one way.
    HangUp = 7,
    /// The call was not begun, since too many of its kind are being served.
    Busy = 8,
}

pub fn header(kind: Kind, len: usize) -> io::Result<[u8; HEADER_BYTES]> {
    let [a, b, c, d] = u32::try_from(bounded(len)?).map_err(io::Error::other)?.to_le_bytes();
    Ok([kind as u8, a, b, c, d])
}

pub fn parse_header([kind, len @ ..]: [u8; HEADER_BYTES]) -> io::Result<(Kind, usize)> {
    let kind = [
        Kind::Message,
        Kind::Data,
        Kind::End,
        Kind::Failure,
        Kind::Lack,
        Kind::Warning,
        Kind::HangUp,
        Kind::Busy,
    ]
    .into_iter()
    .find(|k| *k as u8 == kind);
    Ok((kind.ok_or_else(out_of_step)?, bounded(u32::from_le_bytes(len) as usize)?))
}

/// The error for a frame that makes no sense here. Both ends are this program, so they differ in version.
pub fn out_of_step() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the running node is another version; restart it")
}

fn bounded(len: usize) -> io::Result<usize> {
    if len > MAX_FRAME_BYTES {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "that is too much for one command"));
    }
    Ok(len)
}
