//! Bodies that leave before the TLS handshake has ended.
//!
//! A radio is idle while a hello is on its way and being answered. So a gateway follows its hello with *early records*, which it
//! seals under a random key. The archive takes them out of the stream, and keeps them. Once the archive has proved who it is,
//! the gateway *reveals* the key inside TLS, and the archive reads the early frames as if they had followed the `Hello`.
//!
//! Nobody else ever learns the key, and no other connection can use the records. TLS's own early data would need a ticket from
//! each archive, and could be replayed.

use std::borrow::Cow;
use std::io::{self, ErrorKind};

use blindmesh_sync::wire;
use bytes::{Buf, BytesMut};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SecureRandom, SystemRandom};
use zeroize::Zeroizing;

/// The most that early records may take, with their headers. It is nine packets, and a kernel sends only ten before it hears an ACK.
pub const MOST_BYTES: usize = 13_000;

/// An early record has the header of a TLS record, with a type that TLS does not use.
const EARLY_TYPE: u8 = 31;
const HANDSHAKE_TYPE: u8 = 22;
const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const KEY_BYTES: usize = 32;
/// A reveal is this mark, the number of records, and the key. No frame begins so.
const REVEAL_MARK: u8 = 0xff;
const REVEAL_BYTES: usize = 2 + KEY_BYTES;

/// The gateway's side.
pub struct Sealer {
    key: Zeroizing<[u8; KEY_BYTES]>,
    records: u8,
    bytes: usize,
}

impl Sealer {
    pub fn new() -> io::Result<Self> {
        let mut key = Zeroizing::new([0; KEY_BYTES]);
        SystemRandom::new().fill(&mut *key).map_err(|_| io::Error::other("no random numbers"))?;
        Ok(Self { key, records: 0, bytes: 0 })
    }

    /// How many bytes of frames one more record can have, if all together are to take no more than `limit_bytes`.
    pub fn room_bytes(&self, limit_bytes: usize) -> usize {
        let limit_bytes = if self.records == u8::MAX { 0 } else { limit_bytes.min(MOST_BYTES) };
        limit_bytes.saturating_sub(self.bytes + HEADER_BYTES + TAG_BYTES)
    }

    pub fn is_empty(&self) -> bool {
        self.records == 0
    }

    /// Makes a record of whole frames.
    pub fn seal(&mut self, mut frames: Vec<u8>) -> io::Result<Vec<u8>> {
        let sealing =
            cipher(&self.key[..]).seal_in_place_append_tag(nonce(self.records), Aad::empty(), &mut frames);
        let length = sealing.ok().and(u16::try_from(frames.len()).ok()).ok_or(ErrorKind::InvalidInput)?;
        let record = [&[EARLY_TYPE, 3, 3][..], &length.to_be_bytes(), &frames].concat();
        self.records += 1;
        self.bytes += record.len();
        Ok(record)
    }

    /// What has to come first inside TLS. Without it the archive throws the records away.
    pub fn reveal(self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new([&[REVEAL_MARK, self.records][..], &*self.key].concat())
    }
}

/// The archive's side.
#[derive(Default)]
pub struct Keeper {
    /// As much of the arriving record's header as has come, and how much of its body has not.
    header: Vec<u8>,
    awaited_bytes: usize,
    has_hello: bool,
    /// TLS has gone on, so no more early records can come.
    is_over: bool,
    /// The early records, with their headers.
    kept: Vec<u8>,
}

impl Keeper {
    pub fn kept_bytes(&self) -> usize {
        self.kept.len()
    }

    /// Keeps what belongs to early records, and gives back the rest, which is for TLS.
    pub fn sift<'a>(&mut self, mut stream: &'a [u8]) -> io::Result<Cow<'a, [u8]>> {
        let mut for_tls = Vec::new();
        while let Some(&kind) = self.header.first().or(stream.first()).filter(|_| !stream.is_empty()) {
            let is_early = kind == EARLY_TYPE && self.has_hello;
            self.is_over |= !is_early && kind != HANDSHAKE_TYPE;
            if self.is_over {
                break;
            }
            let piece = self.take_piece(&mut stream);
            if !is_early {
                self.has_hello = true;
                for_tls.extend_from_slice(piece);
            } else if self.kept.len() + piece.len() <= MOST_BYTES {
                self.kept.reserve_exact(MOST_BYTES - self.kept.len());
                self.kept.extend_from_slice(piece);
            } else {
                return Err(malformed("too many early bytes"));
            }
        }
        Ok(if for_tls.is_empty() { Cow::Borrowed(stream) } else { Cow::Owned([&for_tls, stream].concat()) })
    }

    /// Takes as much of the arriving header, or else of its body, as there is.
    fn take_piece<'a>(&mut self, stream: &mut &'a [u8]) -> &'a [u8] {
        let is_header = self.header.len() < HEADER_BYTES;
        let wanted_bytes = if is_header { HEADER_BYTES - self.header.len() } else { self.awaited_bytes };
        let piece;
        (piece, *stream) = stream.split_at(wanted_bytes.min(stream.len()));
        if is_header {
            self.header.extend_from_slice(piece);
            self.awaited_bytes = body_bytes(&self.header).unwrap_or(0);
        } else {
            self.awaited_bytes -= piece.len();
        }
        if self.header.len() == HEADER_BYTES && self.awaited_bytes == 0 {
            self.header.clear();
        }
        piece
    }

    /// Puts the early frames behind the first frame in `inbox`, if their key is revealed there. False until enough has arrived to tell.
    pub fn open_into(&mut self, inbox: &mut BytesMut) -> io::Result<bool> {
        if self.kept.is_empty() || inbox.first().is_some_and(|&first| first != REVEAL_MARK) {
            return Ok(true);
        }
        let Some((reveal, frames)) = inbox.split_at_checked(REVEAL_BYTES) else { return Ok(false) };
        let mut later = BytesMut::from(frames);
        if wire::split_frame(&mut later).or(Err(malformed("a frame that is too long")))?.is_none() {
            return Ok(false);
        }
        let early = self.open(reveal[1], &reveal[2..]).ok_or(malformed("early bytes that were altered"))?;
        inbox.advance(REVEAL_BYTES);
        inbox.truncate(inbox.len() - later.len());
        inbox.extend_from_slice(&early);
        inbox.extend_from_slice(&later);
        Ok(true)
    }

    /// `None` unless just so many records are kept, and the key opens each in its place.
    fn open(&mut self, records: u8, key: &[u8]) -> Option<Vec<u8>> {
        let (cipher, mut rest, mut frames) = (cipher(key), &mut self.kept[..], Vec::new());
        for number in 0..records {
            let record_bytes = HEADER_BYTES + body_bytes(rest)?;
            let record = rest.split_off_mut(..record_bytes)?;
            let opened = cipher.open_in_place(nonce(number), Aad::empty(), &mut record[HEADER_BYTES..]);
            frames.extend_from_slice(opened.ok()?);
        }
        rest.is_empty().then_some(frames)
    }
}

/// What a record's header says of its length.
fn body_bytes(record: &[u8]) -> Option<usize> {
    record.first_chunk::<HEADER_BYTES>().map(|&[.., high, low]| u16::from_be_bytes([high, low]).into())
}

fn cipher(key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("a key has the cipher's length"))
}

fn nonce(number: u8) -> Nonce {
    Nonce::assume_unique_for_key([number; NONCE_LEN])
}

fn malformed(what: &'static str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}
