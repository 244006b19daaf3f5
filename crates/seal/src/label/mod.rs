//! What an object is called, and what else its producer says of it. Only readers ever see it unsealed.

mod checkpoint;
mod cipher;
mod delta;
mod encoding;
mod filing;
mod name;
mod warrant;

pub use checkpoint::{Checkpoint, MAX_CHECKPOINT_BYTES, RowHash};
pub use cipher::LabelCipher;
pub use delta::{Base, Delta, MAX_DELTA_BYTES};
pub use filing::Filing;
pub use name::{
    MAX_NAME_BYTES, aside_name, earlier_name, ending_start, escape_name, key_of_twin_note, merged_name,
    name_before_aside, name_before_earlier, stem_of, unescape_name,
};
pub use warrant::{Extent, Lineage, Warrant};

use minicbor::{Decode, Encode};

use crate::{Error, MAX_OBJECT_BYTES};

/// No sealed label is longer, of either version.
pub const MAX_SEALED_LABEL_BYTES: usize = 6144;
/// The most that the names and values of a label's headers total.
pub const MAX_HEADER_BYTES: usize = 4096;
/// The most headers in a label.
pub const MAX_HEADERS: usize = 128;

/// No part begins beyond this, so sums of offsets and sizes cannot overflow.
const MAX_OFFSET: u64 = 1 << 62;

/// How a label is laid out and sealed. A batch says which its labels have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LabelVersion {
    /// Read, and no longer written.
    One,
    /// The present one.
    #[default]
    Two,
}

impl LabelVersion {
    /// The longest sealed label of this version.
    pub const fn max_sealed_bytes(self) -> usize {
        match self {
            Self::One => 1337,
            Self::Two => MAX_SEALED_LABEL_BYTES,
        }
    }
}

/// An object's name, time and type.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// A relative path, without the producer's name. See [`Label::check_name`].
    pub name: String,
    /// Nanoseconds since 1970, by the producer's clock, right or wrong. Only whole milliseconds are saved.
    pub time_ns: u64,
    /// When the file that it was read from had last been written, by that file's own time, in the same units.
    pub written_ns: Option<u64>,
    /// Such as `text/csv`: 1 to 255 bytes of printable ASCII.
    pub media_type: Option<String>,
    /// Set if the object is a piece of a file that grows.
    pub part: Option<Part>,
    /// A keyed hash of all its file's bytes, up to its end if it is a part. A guess can be checked against this,
    /// as against the MD5 and the checksum, so a reader stores none of them.
    pub digest: Option<u64>,
    /// Of one part in every few: a hash of its file's recent rows, which a librarian's repack of them must match.
    pub checkpoint: Option<Checkpoint>,
    /// Set if a librarian saved it for its library.
    pub filing: Option<Filing>,
    /// The plaintext's MD5, which S3 clients expect as an ETag. Nothing trusts it.
    pub md5: Option<[u8; 16]>,
    /// Set if the object's chunks hold packed blocks: the length of the plaintext that those unpack to.
    pub packed: Option<u64>,
    /// The checksum that an S3 client gave. Nothing trusts it.
    pub checksum: Option<Checksum>,
    /// HTTP headers to give back with the object: lower-case names, and their values.
    pub headers: Vec<(String, String)>,
    /// Set if the object has only the bytes that an earlier one lacks.
    pub delta: Option<Delta>,
    /// The number of a field that must be understood, and that this build does not know. The object is listed, and not read.
    pub unknown_field: Option<u64>,
}

/// Where an object belongs in a file that grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Part {
    /// The file's key: a random number, which stays when the file is renamed and changes when it is rewritten.
    #[n(0)]
    pub file: u64,
    /// Where in the file the object's plaintext begins.
    #[n(1)]
    pub offset: u64,
    /// What it follows, and what it makes. Only a label of version 1 has none.
    #[n(2)]
    pub marks: Option<Marks>,
    /// Whether the file was already longer than one part can take, so that what ends here is only its start.
    #[n(3)]
    pub more_follows: bool,
    /// Set in the first parts under a name, if its file may have taken that from rows that the logger never replaced.
    #[n(4)]
    pub takeover: Option<Takeover>,
    /// What becomes of the file that had its name before. Labels from before this field have none.
    #[n(5)]
    pub displaces: Option<Displaces>,
    /// Set if it may overtake a less urgent part of its file, which would leave a gap before it for long.
    #[n(6)]
    pub anchor: Option<Anchor>,
    /// Set if it says that a file was overwritten or merged. Labels from before this field have none.
    #[n(7)]
    pub warrant: Option<Warrant>,
}

/// An earlier place in a part's own history. It proves across a gap what marks prove between neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Anchor {
    /// Where the part that is overtaken begins.
    #[n(0)]
    pub offset: u64,
    /// Of the file up to there.
    #[n(1)]
    pub mark: Mark,
}

/// What a file says of the one that had its name before. Each of its parts under that name says the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Displaces {
    /// The logger overwrote that one, which is now an earlier version of the name.
    #[n(0)]
    Version,
    /// That one, if there is any, has other rows. It stays listed, under its [`aside_name`].
    #[n(1)]
    Log,
    /// The gateway cannot know. That one stays listed too, unless it is the start of this one.
    #[n(2)]
    Unknown,
}

/// Which kind of file a part may have taken its name from. Readers warn of that one until an admin settles it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Takeover {
    /// The name is of no kind that has rows, so the file before matters only if it grew.
    #[n(0)]
    IfItGrew,
    /// It matters in any case.
    #[n(1)]
    OfRows,
}

impl Part {
    /// These bits of `file` are all set if the file may lack rows of the one that had its name before.
    pub const UNVOUCHED: u64 = 0xff_ffff << 40;

    /// This one is set too if the file is of no kind that has rows, so that the one before matters only if it grew.
    pub const IF_IT_GREW: u64 = 1 << 39;

    /// Whether its gateway did not see the logger put this file in the place of the last one of its name.
    ///
    /// The number says so, and not a flag, because a reader refuses a label with a flag that it does not know.
    pub fn is_unvouched(&self) -> bool {
        self.displaces.is_none() && self.marks.is_some() && self.file & Self::UNVOUCHED == Self::UNVOUCHED
    }

    /// Whether its file is several of the logger's, of which the gateway deleted all but the last, and may not be meant as one.
    pub fn is_joined(&self) -> bool {
        self.displaces.is_none() && self.marks.is_some_and(|marks| Marks::is_joined(marks.after))
    }

    /// Whether it is the first part after a join that is in doubt.
    pub fn follows_a_join(&self) -> bool {
        self.is_joined() && self.marks.is_some_and(|it| (it.before ^ it.after) & (JOINED | TURN) != 0)
    }
}

/// A random number that stands for all of a file's bytes up to some offset, and says nothing of what they are.
pub type Mark = u64;

/// These bits are all set in the marks of a file while a join is in doubt.
const JOINED: Mark = 0xff_ffff << 40;
/// This one changes at each further join that is.
const TURN: Mark = 1 << 39;

/// These bits are all set in a mark whose bytes end in the middle of a row.
const IN_MID_ROW: Mark = 0xffff;
/// And these, if that row is not like those before it.
const IN_HALF_A_ROW: Mark = TURN - 1;

/// What ties a part to the bytes before it, so that two histories of one file can never be mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Marks {
    /// Of the file up to the part's start. At offset 0 it is 0.
    #[n(0)]
    pub before: Mark,
    /// Of the file up to the part's end.
    #[n(1)]
    pub after: Mark,
    /// Whether the bytes before it were saved in parts without marks, under the same `file`.
    #[n(2)]
    pub follows_unmarked: bool,
}

impl Marks {
    /// A mark for more of a file. `at_join` is that of the file up to its last join that is in doubt, if it has one.
    pub fn new_mark(random: u64, at_join: Option<Mark>) -> Mark {
        match at_join {
            Some(mark) => JOINED | !mark & TURN | random & (TURN - 1),
            None if Self::is_joined(random) => !random,
            None => random,
        }
    }

    /// A new mark for bytes that end in the middle of a row, or for any others.
    pub fn ending(random: u64, is_in_mid_row: bool) -> Mark {
        match random & IN_MID_ROW {
            _ if is_in_mid_row => random | IN_MID_ROW,
            IN_MID_ROW => random ^ 1,
            _ => random,
        }
    }

    /// A new mark for bytes whose last row seems to have been cut short.
    pub fn of_half_a_row(random: u64) -> Mark {
        random | IN_HALF_A_ROW
    }

    /// Whether its part is said to end so.
    pub fn ends_in_half_a_row(self) -> bool {
        self.after & IN_HALF_A_ROW == IN_HALF_A_ROW
    }

    /// Whether its part's last line has no ending.
    pub fn ends_in_mid_row(self) -> bool {
        self.after & IN_MID_ROW == IN_MID_ROW
    }

    /// Whether its part is said to begin with the rest of a row.
    pub fn begins_in_mid_row(self) -> bool {
        self.before & IN_MID_ROW == IN_MID_ROW
    }

    fn is_joined(mark: Mark) -> bool {
        mark & JOINED == JOINED
    }
}

/// One of the checksums that S3 keeps with an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named for its algorithm")]
pub enum Checksum {
    Crc32([u8; 4]),
    Crc32c([u8; 4]),
    Crc64Nvme([u8; 8]),
    Sha1([u8; 20]),
    Sha256([u8; 32]),
}

impl Label {
    /// A label with nothing optional.
    pub fn new(name: impl Into<String>, time_ns: u64) -> Self {
        Self { name: name.into(), time_ns, ..Self::default() }
    }

    /// Fails if the object's bytes cannot be read without a field that this build does not know.
    pub fn check_understood(&self) -> Result<(), Error> {
        self.unknown_field.map_or(Ok(()), |number| Err(Error::UnknownField(number)))
    }

    /// The length of the object's plaintext, given that of its payload.
    pub fn plaintext_len(&self, payload_len: u64) -> u64 {
        self.delta.map(|delta| delta.size).or(self.packed).unwrap_or(payload_len)
    }

    /// Checks all that a reader will check.
    pub fn validate(&self) -> Result<(), Error> {
        if !self.media_type.as_deref().is_none_or(is_media_type) {
            return Err(Error::Malformed("media type"));
        }
        if self.part.is_some_and(|part| part.offset > MAX_OFFSET) {
            return Err(Error::OutOfBounds("part offset"));
        }
        if self.packed.is_some_and(|size| size > MAX_OBJECT_BYTES) {
            return Err(Error::OutOfBounds("packed size"));
        }
        self.delta.iter().try_for_each(Delta::validate)?;
        check_headers(&self.headers)?;
        Self::check_name(&self.name)
    }
}

fn is_media_type(text: &str) -> bool {
    (1..=255).contains(&text.len()) && text.bytes().all(|byte| matches!(byte, b' '..=b'~'))
}

/// Readers put headers into HTTP responses, so none may be able to end a line or begin another.
fn check_headers(headers: &[(String, String)]) -> Result<(), Error> {
    let bytes: usize = headers.iter().map(|(name, value)| name.len() + value.len()).sum();
    if headers.len() > MAX_HEADERS || bytes > MAX_HEADER_BYTES {
        return Err(Error::OutOfBounds("headers"));
    }
    let is_token = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9') || b"!#$%&'*+-.^_`|~".contains(&byte);
    let is_valid = |(name, value): &(String, String)| {
        !name.is_empty() && name.bytes().all(is_token) && !value.chars().any(char::is_control)
    };
    if headers.iter().all(is_valid) { Ok(()) } else { Err(Error::Malformed("header")) }
}
