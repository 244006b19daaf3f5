//! The file that `release sign` writes: a line, the signed release's length as a little-endian `u32`, that release, and the
//! spool of each of its patches in turn.

use std::io::{self, ErrorKind, Read};

use blindmesh_seal::{MeshId, saturating_usize};
use blindmesh_sync::orders::spool::{self, Reach};
use blindmesh_upgrade::{Release, Signed, Spool};
use bytes::{Buf, Bytes};

use super::UpgradeError;
use super::shelf::file_of;

const LINE: &[u8] = b"blindmesh release 1\n";

/// A release whose signature is good, with all its patches.
pub struct ReleaseFile {
    /// The release.
    pub release: Signed<Release>,
    pub(super) spools: Vec<(Spool, Bytes)>,
}

impl ReleaseFile {
    /// No file is longer.
    pub const MOST_BYTES: u64 = 1 << 30;

    /// Whether these bytes are meant to be one.
    pub fn is_one(file: &[u8]) -> bool {
        file.starts_with(LINE)
    }

    /// Checks every byte of a file.
    pub fn parse(mesh: MeshId, file: &Bytes) -> Result<Self, UpgradeError> {
        let (length, rest) =
            file.strip_prefix(LINE).and_then(|it| it.split_first_chunk()).ok_or(UpgradeError::NotARelease)?;
        let (signed, mut rest) =
            rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(UpgradeError::Damaged)?;
        let release = Signed::<Release>::verify(mesh, signed).ok_or(UpgradeError::BadSignature)?;
        let take = |spool: Spool| {
            let pieces = rest.split_off(..saturating_usize(spool.size))?;
            Reach::start_of(file_of(spool))
                .after(file_of(spool), pieces)
                .map(|_| (spool, file.slice_ref(pieces)))
        };
        let spools = release.spools().map(take).collect::<Option<_>>();
        Ok(Self { spools: spools.filter(|_| rest.is_empty()).ok_or(UpgradeError::Damaged)?, release })
    }

    /// Cuts a patch into pieces.
    pub fn spool(patch: &[u8]) -> (Spool, Vec<u8>) {
        let (file, pieces) = spool::chain(patch);
        (Spool { hash: file.hash.into(), size: file.size }, pieces)
    }

    /// The file of a release, and of its spools in their order.
    pub fn to_bytes(release: &Signed<Release>, spools: &[Vec<u8>]) -> Vec<u8> {
        let length = blindmesh_seal::saturating_u32(release.bytes().len()).to_le_bytes();
        [LINE, &length, release.bytes()]
            .into_iter()
            .chain(spools.iter().map(Vec::as_slice))
            .collect::<Vec<_>>()
            .concat()
    }

    /// The patch in one of its spools.
    pub fn patch(&self, spool: Spool) -> impl Read {
        let pieces = self.spools.iter().find(|(it, _)| *it == spool).map(|(_, pieces)| pieces.clone());
        Unspooled::new(spool, move |offset| Some(pieces.as_ref()?.slice(saturating_usize(offset)..)))
    }
}

/// The patch in a spool, whose checked pieces a function gives from any offset.
pub(super) struct Unspooled<F> {
    spool: Spool,
    offset: u64,
    ready: Bytes,
    pieces_at: F,
}

impl<F: FnMut(u64) -> Option<Bytes>> Unspooled<F> {
    pub fn new(spool: Spool, pieces_at: F) -> Self {
        Self { spool, offset: 0, ready: Bytes::new(), pieces_at }
    }
}

impl<F: FnMut(u64) -> Option<Bytes>> Read for Unspooled<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ready.is_empty() && self.offset < self.spool.size {
            let pieces = (self.pieces_at)(self.offset).ok_or(ErrorKind::InvalidData)?;
            self.offset += pieces.len() as u64;
            self.ready = Vec::from_iter(spool::ciphertext_in(&pieces)).concat().into();
        }
        (&mut self.ready).reader().read(buffer)
    }
}
