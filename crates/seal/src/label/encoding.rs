//! A label's plaintext.

use super::{
    Anchor, Checkpoint, Checksum, Delta, Displaces, Filing, Label, LabelVersion, Marks, Part, Takeover,
    Warrant, check_headers,
};
use crate::Error;
use crate::layout::{Fields, flag, put_varint};

const HAS_MEDIA_TYPE: u64 = 1;
const HAS_PART: u64 = 2;
const HAS_MD5: u64 = 4;
const IS_PACKED: u64 = 8;
const FOLLOWS_UNMARKED: u64 = 16;
const HAS_CHECKSUM: u64 = 32;
const HAS_HEADERS: u64 = 64;
const MORE_FOLLOWS: u64 = 128;
const HAS_DIGEST: u64 = 256;
const HAS_WRITTEN: u64 = 512;
const DISPLACES_VERSION: u64 = 1024;
const DISPLACES_LOG: u64 = 2048;
const DISPLACES_UNKNOWN: u64 = DISPLACES_VERSION | DISPLACES_LOG;
/// One more flag would still fit in two bytes.
const HAS_OPTIONAL_FIELDS: u64 = 4096;
const ALL_FLAGS: u64 = 8191;

// The numbers of the optional fields.
const DELTA: u64 = 1;
const CHECKPOINT: u64 = 8;
const FILING: u64 = 10;
const ANCHOR: u64 = 12;
const WARRANT: u64 = 14;
const WHOLE_DIGEST: u64 = 30;

/// A takeover is written as a part's first header. Earlier builds ignore that, and would refuse a label with a new flag.
const TAKEOVERS: [(Takeover, (&str, &str)); 2] =
    [(Takeover::OfRows, ("takes", "rows")), (Takeover::IfItGrew, ("takes", "grown"))];

const TIME_BYTES: usize = 6;
const NS_PER_MS: u64 = 1_000_000;

impl Label {
    /// Its plaintext, in the present version.
    pub(crate) fn to_bytes(&self) -> Result<Vec<u8>, Error> {
        self.validate()?;
        self.check_understood()?;
        let mut out = Vec::with_capacity(48 + self.name.len());
        let headers = self.written_headers()?;
        let optional = self.optional_fields();
        let lists = flag(HAS_HEADERS, !headers.is_empty()) | flag(HAS_OPTIONAL_FIELDS, !optional.is_empty());
        put_varint(&mut out, self.flags() | lists);
        put_time(&mut out, self.time_ns);
        if let Some(written_ns) = self.written_ns {
            put_time(&mut out, written_ns);
        }
        if let Some(media_type) = &self.media_type {
            put_text(&mut out, media_type);
        }
        if let Some(part) = &self.part {
            put_part(&mut out, part)?;
        }
        out.extend(self.part.and(self.digest).iter().flat_map(|digest| digest.to_le_bytes()));
        out.extend(self.md5.iter().flatten());
        if let Some(size) = self.packed {
            put_varint(&mut out, size);
        }
        if let Some(checksum) = &self.checksum {
            checksum.put(&mut out);
        }
        if !headers.is_empty() {
            put_varint(&mut out, headers.len() as u64);
            let texts = headers.iter().flat_map(|(name, value)| [name, value]);
            texts.for_each(|text| put_text(&mut out, text));
        }
        if !optional.is_empty() {
            put_varint(&mut out, optional.len() as u64);
        }
        for (number, bytes) in optional {
            put_varint(&mut out, number);
            put_varint(&mut out, bytes.len() as u64);
            out.extend(bytes);
        }
        out.extend_from_slice(self.name.as_bytes());
        Ok(out)
    }

    /// In ascending order of number.
    fn optional_fields(&self) -> Vec<(u64, Vec<u8>)> {
        let mut fields = Vec::new();
        fields.extend(self.delta.map(|delta| (DELTA, delta.to_bytes())));
        fields.extend(self.checkpoint.map(|checkpoint| (CHECKPOINT, checkpoint.to_bytes())));
        fields.extend(self.filing.map(|filing| (FILING, filing.to_bytes())));
        fields.extend(self.part.and_then(|part| part.anchor).map(|anchor| (ANCHOR, anchor.to_bytes())));
        fields.extend(self.part.and_then(|part| part.warrant).map(|warrant| (WARRANT, warrant.to_bytes())));
        fields.extend(
            self.digest.filter(|_| self.part.is_none()).map(|it| (WHOLE_DIGEST, it.to_le_bytes().to_vec())),
        );
        fields
    }

    /// One that is not known is skipped. If its number is odd, the object cannot be read without it.
    fn take_optional_field(&mut self, number: u64, bytes: &[u8]) -> Result<(), Error> {
        match number {
            DELTA => self.delta = Some(Delta::parse(bytes)?),
            CHECKPOINT => self.checkpoint = Some(Checkpoint::parse(bytes)?),
            FILING => self.filing = Some(Filing::parse(bytes)?),
            ANCHOR => {
                self.part.as_mut().ok_or(Error::Malformed("anchor"))?.anchor = Some(Anchor::parse(bytes)?)
            }
            WARRANT => {
                self.part.as_mut().ok_or(Error::Malformed("warrant"))?.warrant = Warrant::parse(bytes)?
            }
            WHOLE_DIGEST if self.part.is_none() => {
                self.digest = bytes.try_into().ok().map(u64::from_le_bytes)
            }
            _ if number % 2 == 1 => _ = self.unknown_field.get_or_insert(number),
            _ => {}
        }
        Ok(())
    }

    fn written_headers(&self) -> Result<Vec<(String, String)>, Error> {
        let takeover = self.part.and_then(|part| part.takeover);
        let first = TAKEOVERS.iter().filter(|(kind, _)| Some(*kind) == takeover);
        let first = first.map(|&(_, (name, value))| (name.to_owned(), value.to_owned()));
        let headers = Vec::from_iter(first.chain(self.headers.iter().cloned()));
        check_headers(&headers)?;
        Ok(headers)
    }

    fn with_takeover_read(mut self) -> Self {
        if let (Some(part), [(name, value), ..]) = (&mut self.part, &self.headers[..])
            && let Some(&(kind, _)) = TAKEOVERS.iter().find(|(_, header)| *header == (name, value))
        {
            part.takeover = Some(kind);
            self.headers.remove(0);
        }
        self
    }

    fn flags(&self) -> u64 {
        let marks = self.part.and_then(|part| part.marks);
        flag(HAS_MEDIA_TYPE, self.media_type.is_some())
            | flag(HAS_PART, self.part.is_some())
            | flag(HAS_DIGEST, self.part.and(self.digest).is_some())
            | flag(HAS_WRITTEN, self.written_ns.is_some())
            | flag(HAS_MD5, self.md5.is_some())
            | flag(IS_PACKED, self.packed.is_some())
            | flag(HAS_CHECKSUM, self.checksum.is_some())
            | flag(FOLLOWS_UNMARKED, marks.is_some_and(|marks| marks.follows_unmarked))
            | flag(MORE_FOLLOWS, self.part.is_some_and(|part| part.more_follows))
            | match self.part.and_then(|part| part.displaces) {
                None => 0,
                Some(Displaces::Version) => DISPLACES_VERSION,
                Some(Displaces::Log) => DISPLACES_LOG,
                Some(Displaces::Unknown) => DISPLACES_UNKNOWN,
            }
    }

    /// Reads a label's plaintext. Its producer may have been stolen, so it is checked like any input.
    pub fn parse(version: LabelVersion, bytes: &[u8]) -> Result<Self, Error> {
        let label = match version {
            LabelVersion::One => read_first_version(&mut Fields(bytes))?,
            LabelVersion::Two => read(&mut Fields(bytes))?,
        };
        label.validate()?;
        Ok(label.with_takeover_read())
    }
}

fn read(fields: &mut Fields) -> Result<Label, Error> {
    let flags = fields.varint()?;
    let has = |flag| flags & flag != 0;
    let needs_part = has(FOLLOWS_UNMARKED | MORE_FOLLOWS | HAS_DIGEST | DISPLACES_UNKNOWN);
    if has(!ALL_FLAGS) || needs_part && !has(HAS_PART) {
        return Err(Error::Malformed("label flags"));
    }
    let mut label = Label {
        time_ns: read_time(fields)?,
        written_ns: fields.optional(has(HAS_WRITTEN), read_time)?,
        media_type: fields.optional(has(HAS_MEDIA_TYPE), |fields| read_text(fields, "media type"))?,
        part: fields.optional(has(HAS_PART), |fields| read_part(fields, flags))?,
        digest: fields.optional(has(HAS_DIGEST), Fields::u64)?,
        md5: fields.optional(has(HAS_MD5), Fields::array)?,
        packed: fields.optional(has(IS_PACKED), Fields::varint)?,
        checksum: fields.optional(has(HAS_CHECKSUM), Checksum::read)?,
        headers: fields.optional(has(HAS_HEADERS), read_headers)?.unwrap_or_default(),
        ..Label::default()
    };
    if has(HAS_OPTIONAL_FIELDS) {
        read_optional_fields(fields, &mut label)?;
    }
    Ok(Label { name: read_name(fields)?, ..label })
}

fn read_first_version(fields: &mut Fields) -> Result<Label, Error> {
    let flags = u64::from(fields.u8()?);
    let has = |flag| flags & flag != 0;
    if has(!(HAS_MEDIA_TYPE | HAS_PART | HAS_MD5)) {
        return Err(Error::Malformed("label flags"));
    }
    Ok(Label {
        time_ns: fields.u64()?,
        media_type: fields.optional(has(HAS_MEDIA_TYPE), |fields| {
            let len = fields.u8()?;
            utf8(fields.take(len.into())?, "media type")
        })?,
        part: fields.optional(has(HAS_PART), |fields| {
            Ok(Part { file: fields.u64()?, offset: fields.u64()?, ..Part::default() })
        })?,
        md5: fields.optional(has(HAS_MD5), Fields::array)?,
        name: read_name(fields)?,
        ..Label::default()
    })
}

fn put_time(out: &mut Vec<u8>, time_ns: u64) {
    out.extend_from_slice(&(time_ns / NS_PER_MS).to_le_bytes()[..TIME_BYTES]);
}

fn read_time(fields: &mut Fields) -> Result<u64, Error> {
    let mut time_ms = [0; 8];
    time_ms[..TIME_BYTES].copy_from_slice(fields.take(TIME_BYTES)?);
    Ok(u64::from_le_bytes(time_ms).saturating_mul(NS_PER_MS))
}

fn put_part(out: &mut Vec<u8>, part: &Part) -> Result<(), Error> {
    let marks = part.marks.ok_or(Error::Malformed("part"))?;
    out.extend_from_slice(&part.file.to_le_bytes());
    put_varint(out, part.offset);
    if part.offset > 0 {
        out.extend_from_slice(&marks.before.to_le_bytes());
    }
    out.extend_from_slice(&marks.after.to_le_bytes());
    Ok(())
}

fn read_part(fields: &mut Fields, flags: u64) -> Result<Part, Error> {
    let (file, offset) = (fields.u64()?, fields.varint()?);
    let before = fields.optional(offset > 0, Fields::u64)?.unwrap_or(0);
    let marks = Marks { before, after: fields.u64()?, follows_unmarked: flags & FOLLOWS_UNMARKED != 0 };
    let displaces = match flags & DISPLACES_UNKNOWN {
        0 => None,
        DISPLACES_VERSION => Some(Displaces::Version),
        DISPLACES_LOG => Some(Displaces::Log),
        _ => Some(Displaces::Unknown),
    };
    let more_follows = flags & MORE_FOLLOWS != 0;
    Ok(Part { file, offset, marks: Some(marks), more_follows, displaces, ..Part::default() })
}

fn read_optional_fields(fields: &mut Fields, label: &mut Label) -> Result<(), Error> {
    let (count, mut last) = (fields.varint()?, None);
    if count == 0 {
        return Err(Error::Malformed("optional field"));
    }
    for _ in 0..count {
        let number = fields.varint()?;
        if last.replace(number).is_some_and(|last| last >= number) {
            return Err(Error::Malformed("optional field"));
        }
        let len = fields.varint()?.try_into().map_err(|_| Error::Truncated)?;
        label.take_optional_field(number, fields.take(len)?)?;
    }
    Ok(())
}

fn read_headers(fields: &mut Fields) -> Result<Vec<(String, String)>, Error> {
    match fields.varint()? {
        0 => Err(Error::Malformed("header")),
        count => {
            (0..count).map(|_| Ok((read_text(fields, "header")?, read_text(fields, "header")?))).collect()
        }
    }
}

fn put_text(out: &mut Vec<u8>, text: &str) {
    put_varint(out, text.len() as u64);
    out.extend_from_slice(text.as_bytes());
}

fn read_text(fields: &mut Fields, what: &'static str) -> Result<String, Error> {
    let len = fields.varint()?.try_into().map_err(|_| Error::Truncated)?;
    utf8(fields.take(len)?, what)
}

fn utf8(bytes: &[u8], what: &'static str) -> Result<String, Error> {
    String::from_utf8(bytes.into()).map_err(|_| Error::Malformed(what))
}

fn read_name(fields: &Fields) -> Result<String, Error> {
    String::from_utf8(fields.0.into()).map_err(|_| Error::BadName("must be UTF-8"))
}

impl Anchor {
    fn to_bytes(self) -> Vec<u8> {
        let mut out = Vec::new();
        put_varint(&mut out, self.offset);
        out.extend(self.mark.to_le_bytes());
        out
    }

    fn parse(bytes: &[u8]) -> Result<Self, Error> {
        let mut fields = Fields(bytes);
        let anchor = Self { offset: fields.varint()?, mark: fields.u64()? };
        fields.finish().map(|()| anchor)
    }
}

impl Checksum {
    /// Its bytes, in the order in which S3 gives them.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Crc32(bytes) | Self::Crc32c(bytes) => bytes,
            Self::Crc64Nvme(bytes) => bytes,
            Self::Sha1(bytes) => bytes,
            Self::Sha256(bytes) => bytes,
        }
    }

    /// Appends its algorithm's number, and its bytes.
    pub fn put(&self, out: &mut Vec<u8>) {
        out.push(match self {
            Self::Crc32(_) => 1,
            Self::Crc32c(_) => 2,
            Self::Crc64Nvme(_) => 3,
            Self::Sha1(_) => 4,
            Self::Sha256(_) => 5,
        });
        out.extend_from_slice(self.as_bytes());
    }

    /// Reads what [`Checksum::put`] wrote.
    pub fn parse(bytes: &[u8]) -> Result<Self, Error> {
        Self::read(&mut Fields(bytes))
    }

    fn read(fields: &mut Fields) -> Result<Self, Error> {
        match fields.u8()? {
            1 => fields.array().map(Self::Crc32),
            2 => fields.array().map(Self::Crc32c),
            3 => fields.array().map(Self::Crc64Nvme),
            4 => fields.array().map(Self::Sha1),
            5 => fields.array().map(Self::Sha256),
            _ => Err(Error::Malformed("checksum")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_row_displaces_costs_no_byte() {
        let marks = Some(Marks { before: 1, after: 2, follows_unmarked: false });
        let row = |displaces| Label {
            part: Some(Part { file: 1, offset: 90, marks, displaces, ..Part::default() }),
            digest: Some(3),
            ..Label::new("level.csv", 0)
        };
        let plain = row(None).to_bytes().unwrap();
        for displaces in [Displaces::Version, Displaces::Log, Displaces::Unknown] {
            let label = row(Some(displaces));
            let bytes = label.to_bytes().unwrap();
            assert_eq!(bytes.len(), plain.len());
            assert_eq!(Label::parse(LabelVersion::Two, &bytes).unwrap(), label);
        }
    }

    #[test]
    fn a_takeover_needs_no_flag_that_earlier_builds_refuse() {
        for (kind, _) in TAKEOVERS {
            let marks = Some(Marks { before: 0, after: 2, follows_unmarked: false });
            let part = Part { file: 1, offset: 0, marks, takeover: Some(kind), ..Part::default() };
            let label = Label { name: "a.csv".into(), part: Some(part), ..Label::default() };
            let bytes = label.to_bytes().unwrap();
            assert!(Fields(&bytes).varint().unwrap() < 1024);
            assert!(Label::parse(LabelVersion::Two, &bytes).unwrap() == label);
        }
    }
}
