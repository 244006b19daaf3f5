//! Reading what a rotation has compressed.

use std::io::{self, BufRead, BufReader, Read};

use bzip2::bufread::{BzDecoder, MultiBzDecoder};
use flate2::bufread::{DeflateDecoder, GzDecoder, MultiGzDecoder};
use lzma_rust2::XzReader;
use zstd_safe::{DCtx, DParameter, InBuffer, OutBuffer};

use super::source::Source;

/// A gateway has memory for a window of 8 MiB, which is that of `xz -6` and of `zstd -19`.
const WINDOW_LOG: u32 = 23;
/// That window, and the decoder's own tables.
const XZ_KIB: u32 = (1 << (WINDOW_LOG - 10)) + 256;
const MOST_IN_A_WIDE_WINDOW: u64 = (1 << WINDOW_LOG) - (64 << 10);
/// So many of a zip file's entries are looked into.
const MAX_ENTRIES: usize = 256;

/// A way in which a rotation compresses a log.
#[derive(Clone, Copy, PartialEq)]
#[allow(missing_docs, reason = "each is named for its program")]
pub enum Compression {
    Gzip,
    Bzip2,
    Xz,
    Zstd,
}

/// Reads a file from its start.
struct Stream<'a>(&'a Source, u64);

/// Fails at its limit, which must not pass for the end.
struct Short<R>(io::Take<R>);

struct ZstdDecoder<R> {
    packed: R,
    context: DCtx<'static>,
    is_between_frames: bool,
    goes_on: bool,
}

impl Compression {
    /// What a name's ending says, and the name without that.
    pub fn of(name: &str) -> Option<(Self, &str)> {
        let all = [(Self::Gzip, ".gz"), (Self::Bzip2, ".bz2"), (Self::Xz, ".xz"), (Self::Zstd, ".zst")];
        all.into_iter().find_map(|(kind, ending)| Some((kind, name.strip_suffix(ending)?)))
    }

    /// A compressor that is given several files packs each as a *member*. Unless `goes_on`, only the first is read.
    pub(super) fn unpack(self, file: &Source, goes_on: bool) -> io::Result<Box<dyn Read + '_>> {
        let packed = || BufReader::new(Stream(file, 0));
        if matches!(self, Self::Xz) && self.unpack_from(packed(), false)?.read(&mut [0]).is_err() {
            // A window takes memory only as it is filled.
            let wide = XzReader::new_mem_limit(packed(), goes_on, XZ_KIB * 8);
            return Ok(Box::new(Short(wide.take(MOST_IN_A_WIDE_WINDOW))));
        }
        self.unpack_from(packed(), goes_on)
    }

    /// The same, of any bytes.
    pub fn unpack_from<'a>(self, packed: impl BufRead + 'a, goes_on: bool) -> io::Result<Box<dyn Read + 'a>> {
        Ok(match self {
            Self::Gzip if goes_on => Box::new(MultiGzDecoder::new(packed)),
            Self::Gzip => Box::new(GzDecoder::new(packed)),
            Self::Bzip2 if goes_on => Box::new(MultiBzDecoder::new(packed)),
            Self::Bzip2 => Box::new(BzDecoder::new(packed)),
            Self::Xz => Box::new(XzReader::new_mem_limit(packed, goes_on, XZ_KIB)),
            Self::Zstd => {
                let mut context = DCtx::try_create().ok_or(io::ErrorKind::OutOfMemory)?;
                context.set_parameter(DParameter::WindowLogMax(WINDOW_LOG)).map_err(zstd_error)?;
                Box::new(ZstdDecoder { packed, context, is_between_frames: false, goes_on })
            }
        })
    }
}

/// Whether one of a zip file's entries is wanted. Those after one whose header lacks its size are not found.
pub(super) fn is_any_zipped(
    zip: &Source,
    is_wanted: impl Fn(&mut dyn Read) -> io::Result<bool>,
) -> io::Result<bool> {
    const HEADER_BYTES: u64 = 30;
    let mut at = 0;
    for _ in 0..MAX_ENTRIES {
        let header = zip.read(at, HEADER_BYTES)?;
        if header.len() as u64 != HEADER_BYTES || !header.starts_with(b"PK\x03\x04") {
            break;
        }
        let half = |at: usize| u64::from(u16::from_le_bytes([header[at], header[at + 1]]));
        let (method, size, start) =
            (half(8), half(18) | half(20) << 16, at + HEADER_BYTES + half(26) + half(28));
        let packed = BufReader::new(Stream(zip, start));
        let is_it = match method {
            0 => is_wanted(&mut packed.take(size)),
            8 => is_wanted(&mut DeflateDecoder::new(packed)),
            _ => Ok(false),
        };
        if is_it.unwrap_or(false) {
            return Ok(true);
        }
        at = start + size;
    }
    Ok(false)
}

impl<R: BufRead> Read for ZstdDecoder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut output = OutBuffer::around(buffer);
        while output.pos() == 0 && output.capacity() > 0 {
            let mut input = InBuffer::around(self.packed.fill_buf()?);
            let has_ended = input.src.is_empty();
            if (has_ended || !self.goes_on) && self.is_between_frames {
                break;
            }
            let wanted = self.context.decompress_stream(&mut output, &mut input).map_err(zstd_error)?;
            let taken = input.pos();
            self.packed.consume(taken);
            self.is_between_frames = wanted == 0;
            if has_ended && output.pos() == 0 && !self.is_between_frames {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(output.pos())
    }
}

impl<R: Read> Read for Short<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.0.limit() == 0 { Err(io::ErrorKind::OutOfMemory.into()) } else { self.0.read(buffer) }
    }
}

fn zstd_error(code: usize) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, zstd_safe::get_error_name(code))
}

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.0.read(self.1, buffer.len() as u64)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.1 += bytes.len() as u64;
        Ok(bytes.len())
    }
}
