//! What is kept with an object beside its bytes. It is sealed in the object's label, like its name.

use std::iter;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use blindmesh_node::{Attributes, Meta, Reader, Stat};
use blindmesh_seal::{MAX_HEADER_BYTES, MAX_HEADERS};
use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::dto::ETag;
use s3s::{S3Result, s3_error};

use super::checksum::Checksum;

pub(super) const CONTENT_HEADERS: [&str; 5] =
    ["cache-control", "content-disposition", "content-encoding", "content-language", "expires"];
const USER_PREFIX: &str = "x-amz-meta-";
/// S3's own bound, on the names and values of a user's metadata together.
const MAX_USER_BYTES: usize = 2048;
pub(super) const MAX_PARTS: usize = 10_000;

/// A header of our own: the sizes of the parts that the object was uploaded in, as in `5242880*3,1000*1`.
const PART_SIZES: &str = "part-sizes";
/// Parts of so many different sizes that they take more than this are not recorded.
const MAX_PART_SIZES_BYTES: usize = 256;
/// A header of our own: the checksum is of this many parts' checksums.
const CHECKSUM_PARTS: &str = "checksum-parts";
/// A header of our own: the parts' checksums, joined, in base 64. It is left out if the label has no room for it.
const PART_CHECKSUMS: &str = "part-checksums";
/// The room that is kept in a label for those.
const OWN_HEADERS: usize = 3;
const OWN_HEADER_BYTES: usize = MAX_PART_SIZES_BYTES + 64;

/// The headers that a client wants given back with an object.
#[derive(Clone, Default)]
pub(super) struct KeptHeaders(Vec<(String, String)>);

/// All that is known of an object that came through S3. Any other has none of it.
#[derive(Clone, Default)]
pub(super) struct Details {
    pub md5: Option<[u8; 16]>,
    pub checksum: Option<Checksum>,
    pub headers: KeptHeaders,
    /// Empty unless it was uploaded in parts.
    pub parts: Vec<KeptPart>,
}

#[derive(Clone)]
pub(super) struct KeptPart {
    pub size: u64,
    pub checksum: Option<Checksum>,
}

impl KeptHeaders {
    /// Takes them from a request to write, and refuses one that asks for something which would not be kept.
    pub fn of_request(headers: &HeaderMap) -> S3Result<Self> {
        if headers.contains_key("x-amz-tagging") {
            return Err(s3_error!(NotImplemented, "Tags are not kept: use metadata."));
        }
        if headers.contains_key("x-amz-server-side-encryption-customer-key") {
            return Err(s3_error!(NotImplemented, "Every analyst can read it, whatever key you give."));
        }
        let mut kept = Vec::new();
        for (name, value) in headers.iter().filter(|(name, _)| is_kept(name.as_str())) {
            let value = str::from_utf8(value.as_bytes())
                .or(Err(s3_error!(InvalidArgument, "The header {name} is not UTF-8.")))?;
            if name != "content-encoding" {
                kept.push((name.to_string(), value.to_owned()));
            } else if let Some(codings) = without_aws_chunked(value) {
                kept.push((name.to_string(), codings));
            }
        }
        let user_bytes: usize = kept
            .iter()
            .filter_map(|(name, value)| Some(name.strip_prefix(USER_PREFIX)?.len() + value.len()))
            .sum();
        if user_bytes > MAX_USER_BYTES
            || header_bytes(&kept) > MAX_HEADER_BYTES - OWN_HEADER_BYTES
            || kept.len() > MAX_HEADERS - OWN_HEADERS
        {
            return Err(s3_error!(MetadataTooLarge));
        }
        Ok(Self(kept))
    }

    pub fn as_slice(&self) -> &[(String, String)] {
        &self.0
    }

    pub fn to_reply(&self) -> HeaderMap {
        // A label's checks let nothing through that HTTP cannot carry.
        let parse = |(name, value): &(String, String)| {
            Some((HeaderName::try_from(name).ok()?, HeaderValue::from_bytes(value.as_bytes()).ok()?))
        };
        self.0.iter().filter_map(parse).collect()
    }
}

impl Details {
    /// Fails if the file's label is out of reach, unless the user has asked for what is at hand.
    pub async fn read(reader: &Reader, file: &Stat) -> S3Result<Self> {
        let attributes = reader.attributes(file).await;
        if attributes.is_none() && file.has_attributes && !reader.demand().takes_what_is_at_hand() {
            return Err(s3_error!(ServiceUnavailable, "No archive gave the key to this object's metadata."));
        }
        Ok(Self::of(file, attributes))
    }

    /// A label comes from a gateway, and may say anything. So only the headers that we would keep are taken.
    pub fn of(file: &Stat, attributes: Option<Attributes>) -> Self {
        let Some(Attributes { md5, checksum, mut headers }) = attributes else { return Self::default() };
        let own = |wanted: &str| headers.iter().find(|(name, _)| name == wanted).map(|(_, value)| value);
        let of_parts = own(CHECKSUM_PARTS).and_then(|count| count.parse().ok());
        let checksum = checksum.map(|stored| Checksum::from_stored(stored, of_parts));
        let sizes = own(PART_SIZES).and_then(|text| parse_sizes(text, file.size)).unwrap_or_default();
        let mut part_checksums = match (&checksum, own(PART_CHECKSUMS)) {
            (Some(whole), Some(text)) => whole.split_alike(text, sizes.len()).into_iter(),
            _ => Default::default(),
        };
        let parts =
            sizes.into_iter().map(|size| KeptPart { size, checksum: part_checksums.next() }).collect();
        headers.retain(|(name, _)| is_kept(name));
        Self { md5, checksum, headers: KeptHeaders(headers), parts }
    }

    pub fn add_to(&self, meta: Meta) -> Meta {
        let mut headers = self.headers.0.clone();
        if let Some(count) = self.checksum.as_ref().and_then(|checksum| checksum.of_parts) {
            headers.push((CHECKSUM_PARTS.to_owned(), count.to_string()));
        }
        let sizes = write_sizes(&self.parts);
        if (1..=MAX_PART_SIZES_BYTES).contains(&sizes.len()) {
            headers.push((PART_SIZES.to_owned(), sizes));
            if let Some(joined) = self.joined_part_checksums()
                && header_bytes(&headers) + PART_CHECKSUMS.len() + joined.len() <= MAX_HEADER_BYTES
            {
                headers.push((PART_CHECKSUMS.to_owned(), joined));
            }
        }
        Meta { md5: self.md5, checksum: self.checksum.as_ref().map(Checksum::to_stored), headers, ..meta }
    }

    /// `None` unless each part has one, of the same kind as the whole object's.
    fn joined_part_checksums(&self) -> Option<String> {
        let (algorithm, mut joined) = (self.checksum.as_ref()?.algorithm, Vec::new());
        for part in &self.parts {
            joined.extend(&part.checksum.as_ref().filter(|it| it.algorithm == algorithm)?.bytes);
        }
        Some(BASE64_STANDARD.encode(joined))
    }

    /// The MD5 where there is one. Otherwise it has a dash, which tells clients that it is not.
    pub fn tag(&self, file: &Stat) -> ETag {
        match self.md5 {
            Some(md5) => md5_tag(md5),
            None if file.file.is_some() => super::growing::tag_at(file.size, &file.fingerprint),
            None => ETag::Strong(format!("{}-1", hex::encode(&file.fingerprint[..16]))),
        }
    }
}

pub(super) fn md5_tag(md5: [u8; 16]) -> ETag {
    ETag::Strong(hex::encode(md5))
}

fn header_bytes(headers: &[(String, String)]) -> usize {
    headers.iter().map(|(name, value)| name.len() + value.len()).sum()
}

fn is_kept(name: &str) -> bool {
    CONTENT_HEADERS.contains(&name) || name.starts_with(USER_PREFIX)
}

/// That coding describes the request, and not the object.
fn without_aws_chunked(codings: &str) -> Option<String> {
    let others: Vec<_> = codings.split(',').filter(|coding| coding.trim() != "aws-chunked").collect();
    let others = others.join(",").trim().to_owned();
    if others.is_empty() { None } else { Some(others) }
}

fn write_sizes(parts: &[KeptPart]) -> String {
    let runs = parts.chunk_by(|a, b| a.size == b.size).map(|run| format!("{}*{}", run[0].size, run.len()));
    Vec::from_iter(runs).join(",")
}

/// `None` unless they add up to the object's size.
fn parse_sizes(text: &str, total: u64) -> Option<Vec<u64>> {
    let mut sizes = Vec::new();
    for run in text.split(',') {
        let (size, count) = run.split_once('*')?;
        let count: usize = count.parse().ok()?;
        if count > MAX_PARTS - sizes.len() {
            return None;
        }
        sizes.extend(iter::repeat_n(size.parse::<u64>().ok()?, count));
    }
    let sum = sizes.iter().try_fold(0_u64, |sum, &size| sum.checked_add(size))?;
    (sum == total).then_some(sizes)
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::ObjectId;

    use super::*;

    #[test]
    fn a_stolen_gateway_cannot_put_its_own_headers_or_parts_in_a_reply() {
        let file = Stat {
            is_put_when_old: false,
            name: "gauge/level".to_owned(),
            id: ObjectId::from_bytes([0; 32]),
            size: 10,
            fingerprint: [0; 32],
            time_ns: 0,
            media_type: None,
            has_attributes: true,
            file: None,
        };
        let details = |sizes: &str| {
            let headers =
                [("content-length", "1"), ("location", "/x"), ("expires", "0"), (PART_SIZES, sizes)];
            let headers = headers.map(|(name, value)| (name.to_owned(), value.to_owned())).to_vec();
            Details::of(&file, Some(Attributes { md5: None, checksum: None, headers }))
        };
        assert_eq!(Vec::from_iter(details("").headers.to_reply().keys()), ["expires"]);
        assert_eq!(Vec::from_iter(details("4*2,2*1").parts.iter().map(|part| part.size)), [4, 4, 2]);
        for false_sizes in ["4*2", "0*99999999999,10*1", "18446744073709551615*1,11*1", "ten"] {
            assert!(details(false_sizes).parts.is_empty(), "{false_sizes}");
        }
    }
}
