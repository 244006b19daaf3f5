//! The checksums that S3 keeps with an object, in the shapes that requests, replies and labels give them.

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use blindmesh_seal::Checksum as Stored;
use s3s::checksum::ChecksumHasher;
use s3s::dto::{self, ChecksumType};
use s3s::{S3Result, s3_error};

pub(super) const HEADER_PREFIX: &str = "x-amz-checksum-";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Checksum {
    pub algorithm: Algorithm,
    pub bytes: Vec<u8>,
    /// Set if it is not of the object's bytes, but of the checksums of this many parts.
    pub of_parts: Option<usize>,
}

/// Copies the five checksum fields, which many of `s3s`'s types have under the same names.
macro_rules! copy_checksums {
    ($from:expr => $to:expr) => {{
        let from = $from;
        $to.checksum_crc32 = from.checksum_crc32;
        $to.checksum_crc32c = from.checksum_crc32c;
        $to.checksum_crc64nvme = from.checksum_crc64nvme;
        $to.checksum_sha1 = from.checksum_sha1;
        $to.checksum_sha256 = from.checksum_sha256;
    }};
}
pub(super) use copy_checksums;

impl Algorithm {
    pub const ALL: [Self; 5] = [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    pub fn named(name: &str) -> S3Result<Self> {
        Self::ALL
            .into_iter()
            .find(|it| it.header()[HEADER_PREFIX.len()..].eq_ignore_ascii_case(name))
            .ok_or(s3_error!(InvalidRequest, "{name} is not a checksum that can be checked here."))
    }

    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    pub fn switch_on(self, hasher: &mut ChecksumHasher) {
        match self {
            Self::Crc32 => hasher.crc32 = Some(Default::default()),
            Self::Crc32c => hasher.crc32c = Some(Default::default()),
            Self::Crc64Nvme => hasher.crc64nvme = Some(Default::default()),
            Self::Sha1 => hasher.sha1 = Some(Default::default()),
            Self::Sha256 => hasher.sha256 = Some(Default::default()),
        }
    }

    /// Its own among the five fields.
    pub fn field(self, fields: &mut dto::Checksum) -> &mut Option<String> {
        match self {
            Self::Crc32 => &mut fields.checksum_crc32,
            Self::Crc32c => &mut fields.checksum_crc32c,
            Self::Crc64Nvme => &mut fields.checksum_crc64nvme,
            Self::Sha1 => &mut fields.checksum_sha1,
            Self::Sha256 => &mut fields.checksum_sha256,
        }
    }
}

impl Checksum {
    /// What a hasher has found, if it had this algorithm switched on.
    pub fn found(algorithm: Algorithm, results: &mut dto::Checksum) -> Option<Self> {
        let bytes = BASE64_STANDARD.decode(algorithm.field(results).as_ref()?).ok()?;
        Some(Self { algorithm, bytes, of_parts: None })
    }

    /// The checksum of some parts' checksums, which S3 calls composite.
    pub fn composite(algorithm: Algorithm, parts: &[&Self]) -> Option<Self> {
        let mut hasher = ChecksumHasher::default();
        algorithm.switch_on(&mut hasher);
        for part in parts {
            hasher.update(&part.bytes);
        }
        let whole = Self::found(algorithm, &mut hasher.finalize())?;
        Some(Self { of_parts: Some(parts.len()), ..whole })
    }

    /// The `count` checksums of this one's kind that are joined in `text`, or none if it is anything else.
    pub fn split_alike(&self, text: &str, count: usize) -> Vec<Self> {
        let joined = BASE64_STANDARD.decode(text).unwrap_or_default();
        if joined.len() != count * self.bytes.len() {
            return Vec::new();
        }
        let alike = |bytes: &[u8]| Self { algorithm: self.algorithm, bytes: bytes.to_vec(), of_parts: None };
        joined.chunks(self.bytes.len()).map(alike).collect()
    }

    pub fn from_stored(stored: Stored, of_parts: Option<usize>) -> Self {
        let (algorithm, bytes) = match stored {
            Stored::Crc32(bytes) => (Algorithm::Crc32, bytes.to_vec()),
            Stored::Crc32c(bytes) => (Algorithm::Crc32c, bytes.to_vec()),
            Stored::Crc64Nvme(bytes) => (Algorithm::Crc64Nvme, bytes.to_vec()),
            Stored::Sha1(bytes) => (Algorithm::Sha1, bytes.to_vec()),
            Stored::Sha256(bytes) => (Algorithm::Sha256, bytes.to_vec()),
        };
        Self { algorithm, bytes, of_parts }
    }

    pub fn to_stored(&self) -> Stored {
        let bytes = self.bytes.as_slice();
        let stored = match self.algorithm {
            Algorithm::Crc32 => bytes.try_into().map(Stored::Crc32),
            Algorithm::Crc32c => bytes.try_into().map(Stored::Crc32c),
            Algorithm::Crc64Nvme => bytes.try_into().map(Stored::Crc64Nvme),
            Algorithm::Sha1 => bytes.try_into().map(Stored::Sha1),
            Algorithm::Sha256 => bytes.try_into().map(Stored::Sha256),
        };
        stored.expect("the bytes come from that algorithm")
    }

    /// Whether a client's text means this checksum. It may leave out the count of parts.
    pub fn is_meant_by(&self, text: &str) -> bool {
        text == self.text() || text == BASE64_STANDARD.encode(&self.bytes)
    }

    pub fn kind(&self) -> &'static str {
        if self.of_parts.is_some() { ChecksumType::COMPOSITE } else { ChecksumType::FULL_OBJECT }
    }

    pub fn text(&self) -> String {
        let digest = BASE64_STANDARD.encode(&self.bytes);
        match self.of_parts {
            Some(count) => format!("{digest}-{count}"),
            None => digest,
        }
    }
}

/// The fields of a reply. All are empty if there is no checksum.
pub(super) fn fields(checksum: Option<&Checksum>) -> dto::Checksum {
    let mut fields = dto::Checksum::default();
    if let Some(checksum) = checksum {
        *checksum.algorithm.field(&mut fields) = Some(checksum.text());
        fields.checksum_type = Some(ChecksumType::from_static(checksum.kind()));
    }
    fields
}
