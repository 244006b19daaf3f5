//! The rows of a compressed file. A log that was compressed before its gateway saw it is saved in no other form.
//!
//! Most such files are backups, though. So a stretch that repeats another followed file from its start is left to that file.
//! A plain file leaves nothing to a compressed one, and a compressed one only to one that came before it, so each row has one
//! that gives it. Only a file that is unpacked again under its own name is left out, if this follower has printed all of it.

use std::collections::{HashMap, HashSet};
use std::io::Read;
use std::ops::Range;

use blindmesh_frontends::watch::Compression;
use blindmesh_node::{
    Arrived, Browse, Demand, Doubt, Doubts, Feed, File, Fingerprint, MissingPart, ObjectId, ReadError,
    Reader, RowTime, Stat, StationName, Want,
};
use blindmesh_seal::name_before_aside;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};

use super::rows::is_ending;
use crate::selection::Selection;

/// Both forms are held in memory.
const MAX_PACKED_BYTES: u64 = 64 << 20;
const MAX_UNPACKED_BYTES: u64 = 256 << 20;
/// It is compared with so many of the latest listed files.
const MOST_OTHERS: usize = 1024;
const AT_ONCE: usize = 32;
const HEAD_BYTES: u64 = 1024;
const STRETCH_BYTES: u64 = 1 << 20;
const PAGE_FILES: usize = 4096;

/// What a part of a compressed file completes.
pub enum Unpacked {
    /// The id stands for these bytes, as a file's would. A logger can add more to a compressed file, which have another.
    Text(ObjectId, Vec<u8>),
    /// It goes on in a later part.
    NotYet,
    Lacks(MissingPart),
    /// It is too long, damaged, or still being written.
    NotWhole,
    NotRows,
}

/// A stretch of the unpacked bytes with which another file begins.
#[derive(Clone)]
pub struct Repeat {
    pub bytes: Range<usize>,
    pub name: String,
    /// That file, if it is a plain one that ends there. Its gateway may be about to save what follows.
    pub may_grow: Option<ObjectId>,
}

/// A file to which a compressed one may leave rows.
enum Other<'a> {
    Listed(Stat, &'a Reader),
    /// It was given in one part, and has since been overwritten.
    Given(&'a Arrived, &'a Feed),
    /// The last part of a compressed file that has had its turn.
    Packed(&'a Arrived, &'a Feed, Compression),
}

/// What only saves a fetch.
#[derive(Default)]
pub struct Heads {
    /// How each file begins.
    known: HashMap<Fingerprint, Vec<u8>>,
    /// One listing serves all of a station's news that has come together.
    listed: Option<(StationName, Reader, Vec<Stat>)>,
}

/// The compressed logs that have been printed whole: each one's length and hash, by the name that it would be unpacked to.
#[derive(Default)]
pub struct Printed(HashMap<String, (u64, blake3::Hash)>);

impl Printed {
    /// Rows with no date may come again under the same name.
    pub fn note(&mut self, name: &str, text: &[u8]) {
        if self.0.len() >= MOST_OTHERS {
            self.0.clear();
        }
        if let Some((_, stem)) = Compression::of(name).filter(|_| has_a_date(text)) {
            self.0.insert(stem.to_owned(), (text.len() as u64, blake3::hash(text)));
        }
    }

    /// Whether an object is just one of those, unpacked.
    pub async fn has(&self, object: &Arrived, feed: &Feed) -> bool {
        let known = self.0.get(&object.name).filter(|it| (object.offset, object.size) == (0, it.0));
        let Some((_, hash)) = known else { return false };
        feed.read(object, 0..object.size).await.is_ok_and(|it| blake3::hash(&it) == *hash)
    }
}

/// Only what a gateway has found in a logger's folder is taken for a log.
pub fn compression_of(object: &Arrived) -> Option<Compression> {
    object.joints().and(Compression::of(&object.name)).map(|it| it.0)
}

/// Unpacks the parts from the last that begins a compressed stream up to this one.
pub async fn unpack(feed: &Feed, object: &Arrived, how: Compression) -> Result<Unpacked, ReadError> {
    if object.is_cut_short() {
        return Ok(Unpacked::NotYet);
    }
    let (mut first, mut parts) = (object.clone(), Vec::new());
    loop {
        if object.end() - first.offset > MAX_PACKED_BYTES {
            return Ok(Unpacked::NotWhole);
        }
        let bytes = feed.read(&first, 0..first.size).await?;
        let is_a_start = first.offset == 0 || bytes.starts_with(magic_of(how));
        parts.push(bytes);
        if is_a_start {
            break;
        }
        match feed.before(&first).await? {
            Some(earlier) => first = earlier,
            None => return Ok(Unpacked::Lacks(MissingPart { end: first.offset, may_have_arrived: false })),
        }
    }
    parts.reverse();
    let (text, is_whole) = unpack_start(how, parts.concat(), MAX_UNPACKED_BYTES).await;
    // A tar file's first header has zeros.
    if text.iter().take(512).any(|&byte| byte == 0) {
        return Ok(Unpacked::NotRows);
    }
    if !is_whole {
        return Ok(Unpacked::NotWhole);
    }
    Ok(Unpacked::Text(if first.offset == 0 { object.file } else { first.id() }, text))
}

fn magic_of(how: Compression) -> &'static [u8] {
    match how {
        Compression::Gzip => b"\x1f\x8b\x08",
        Compression::Bzip2 => b"BZh",
        Compression::Xz => b"\xfd7zXZ",
        Compression::Zstd => b"\x28\xb5\x2f\xfd",
    }
}

/// No more than `most` bytes, and whether those are all.
async fn unpack_start(how: Compression, packed: Vec<u8>, most: u64) -> (Vec<u8>, bool) {
    let unpack = move || {
        let mut text = Vec::new();
        let read = how.unpack_from(&packed[..], true).and_then(|it| it.take(most).read_to_end(&mut text));
        (text, read.is_ok_and(|len| (len as u64) < most))
    };
    tokio::task::spawn_blocking(unpack).await.unwrap_or_default()
}

impl Heads {
    /// Any objects that follow may have arrived since the last listing.
    pub fn forget_listing(&mut self) {
        self.listed = None;
    }

    /// The stretches of an object's unpacked `text` that other followed files give, in order.
    pub async fn repeats_in(
        &mut self,
        text: &[u8],
        (station, object, given): (&StationName, &Arrived, &[Arrived]),
        selection: &Selection,
        (reader, feed): (&Reader, &Feed),
    ) -> Result<Vec<Repeat>, ReadError> {
        let (reader, listed) = match self.listed.take().filter(|it| it.0 == *station) {
            Some((_, reader, listed)) => (reader, listed),
            None => listed_at(station, selection, reader).await?,
        };
        self.listed = Some((station.clone(), reader.clone(), listed.clone()));
        let files = HashSet::<_>::from_iter(listed.iter().map(|it| it.file.unwrap_or(it.id)));
        let mut others = Vec::from_iter(listed.into_iter().map(|it| Other::Listed(it, &reader)));
        // The latest comes first. One that was put off has lost its place, and later ones may have left rows to it.
        let own_turn = given.iter().position(|it| it.file == object.file).filter(|_| !object.was_put_off());
        for (turn, it) in given.iter().enumerate() {
            match compression_of(it) {
                Some(how) if own_turn.is_some_and(|own| own < turn) => {
                    others.push(Other::Packed(it, feed, how))
                }
                None if it.offset == 0
                    && !files.contains(&it.file)
                    && Compression::of(&it.name).is_none() =>
                {
                    others.push(Other::Given(it, feed))
                }
                _ => {}
            }
        }
        self.fetch(&others).await;
        let mut by_first_line = HashMap::<_, Vec<_>>::new();
        for (other, head) in others.iter().filter_map(|it| Some((it, self.known.get(&it.key())?))) {
            by_first_line.entry(first_line(head)).or_default().push((other, head));
        }
        let (mut found, mut at) = (Vec::new(), 0);
        while at < text.len() {
            let (rest, mut best) = (&text[at..], None::<(usize, bool, &Other)>);
            for &(other, head) in by_first_line.get(first_line(rest)).into_iter().flatten() {
                let (len, is_all) = match common_len(head, rest) {
                    len if len == head.len().min(rest.len()) => other.agreement(rest).await,
                    // A retracted part may have been cut out there.
                    len if has_a_date(&rest[..whole_lines(&rest[..len])]) => other.agreement(rest).await,
                    len => (len, false),
                };
                best = best.filter(|it| (it.0, it.1) >= (len, is_all)).or(Some((len, is_all, other)));
                if len == rest.len() {
                    break;
                }
            }
            let mut step = first_line(rest).len();
            if let Some((len, is_all, other)) = best {
                let len = if len == rest.len() { len } else { whole_lines(&rest[..len]) };
                if len > 0 {
                    let (name, may_grow) = (other.name().to_owned(), other.as_log().filter(|_| is_all));
                    found.push((Repeat { bytes: at..at + len, name, may_grow }, is_all));
                }
                step = step.max(len);
            }
            at += step;
        }
        // Rows with no date begin many a log, so they count only if the text has nothing else.
        let all = of_whole_files(found.clone(), text.len());
        let is_each_once = HashSet::<_>::from_iter(all.iter().map(|it| &it.name)).len() == all.len();
        if is_each_once && all.iter().map(|it| it.bytes.len()).sum::<usize>() == text.len() {
            return Ok(all);
        }
        found.retain(|(it, _)| has_a_date(&text[it.bytes.clone()]));
        Ok(of_whole_files(found, text.len()))
    }

    /// A file that cannot be read now is compared with nothing.
    async fn fetch(&mut self, files: &[Other<'_>]) {
        if self.known.len() > 8 * MOST_OTHERS {
            self.known.clear();
        }
        let unknown = files.iter().filter(|it| !self.known.contains_key(&it.key()));
        let heads = unknown.map(|it| it.read(0..HEAD_BYTES).map(|head| Some((it.key(), head?))).boxed());
        let heads = Vec::from_iter(heads);
        // A compressed one is held whole.
        let has_packed =
            files.iter().any(|it| matches!(it, Other::Packed(..)) && !self.known.contains_key(&it.key()));
        let heads: Vec<_> =
            stream::iter(heads).buffer_unordered(if has_packed { 2 } else { AT_ONCE }).collect().await;
        self.known.extend(heads.into_iter().flatten());
    }
}

/// Keeps the stretches that go on to the end of their files, to the end of the text, or to the next that is kept.
/// Any other only begins alike, as two gauges' logs do on a dry morning.
fn of_whole_files(found: Vec<(Repeat, bool)>, mut next: usize) -> Vec<Repeat> {
    let mut kept = Vec::new();
    for (mut repeat, is_all) in found.into_iter().rev() {
        let is_joined = repeat.bytes.end == next;
        if is_joined || is_all {
            (next, repeat.may_grow) = (repeat.bytes.start, repeat.may_grow.filter(|_| !is_joined));
            kept.push(repeat);
        }
    }
    kept.reverse();
    kept
}

/// A station's plain files that are followed, the latest first, and the reader that knows them.
async fn listed_at(
    station: &StationName,
    selection: &Selection,
    reader: &Reader,
) -> Result<(Reader, Vec<Stat>), ReadError> {
    let prefix = station.prefix();
    let want = Want::Listing { prefix: prefix.clone(), since_ns: None };
    let (reader, doubts) = reader.for_another_read().check_for(&prefix, &[want]).await?;
    reader.demand().accept(doubts.only(Doubt::is_cut_off))?;
    let (reader, mut files) = (reader.demanding(Demand::AtHand), Vec::new());
    // A log that has been begun again was given under its first name.
    let is_followed = |name: &str| {
        selection.has_name(name) || name_before_aside(name).is_some_and(|it| selection.has_name(&it.0))
    };
    let mut request = Some(Browse { prefix, limit: PAGE_FILES, ..Browse::default() });
    while let Some(asked) = request {
        let page = reader.browse(asked.clone()).await?.despite_doubts();
        request = asked.following(&page);
        let followed = page.files.into_iter().filter(|it| is_followed(&it.name));
        files.extend(followed.filter_map(|it| it.answer.despite_doubts()).filter(|it| it.size > 0));
    }
    files.sort_by_key(|it| std::cmp::Reverse(it.time_ns));
    files.retain(|it| Compression::of(&it.name).is_none());
    files.truncate(MOST_OTHERS);
    Ok((reader, files))
}

impl Other<'_> {
    fn name(&self) -> &str {
        match self {
            Self::Listed(stat, _) => &stat.name,
            Self::Given(object, _) | Self::Packed(object, ..) => &object.name,
        }
    }

    fn key(&self) -> Fingerprint {
        match self {
            Self::Listed(stat, _) => stat.fingerprint,
            Self::Given(object, _) | Self::Packed(object, ..) => *object.id().as_bytes(),
        }
    }

    /// Its id, if it is plain and may grow.
    fn as_log(&self) -> Option<ObjectId> {
        let Self::Listed(stat, _) = self else { return None };
        stat.file
    }

    /// Some of its bytes, up to its end or its first gap.
    async fn read(&self, Range { start, end }: Range<u64>) -> Option<Vec<u8>> {
        let (stat, reader) = match self {
            Self::Listed(stat, reader) => (stat, reader),
            // One that cannot be unpacked to its end has given no row.
            Self::Packed(object, feed, how) => {
                let Unpacked::Text(_, mut text) = unpack(feed, object, *how).await.ok()? else {
                    return Some(Vec::new());
                };
                text.truncate(blindmesh_seal::saturating_usize(end));
                return Some(text.get(blindmesh_seal::saturating_usize(start)..)?.to_vec());
            }
            Self::Given(object, feed) => {
                return feed
                    .read(object, start.min(object.size)..end.min(object.size))
                    .await
                    .ok()
                    .map(Into::into);
            }
        };
        let file = open(stat, reader).await?;
        let end = end.min(file.gaps().next().map_or(file.stat().size, |gap| gap.start));
        let contents = file.read(start.min(end)..end).ok()?;
        Some(contents.into_stream().try_collect::<Vec<_>>().await.ok()?.concat())
    }

    /// For how long a text is known to be its start, and whether that is all that has arrived of it.
    async fn agreement(&self, text: &[u8]) -> (usize, bool) {
        let step = if matches!(self, Self::Packed(..)) { MAX_UNPACKED_BYTES } else { STRETCH_BYTES };
        let file = if let Self::Listed(stat, reader) = self { open(stat, reader).await } else { None };
        let (mut at, mut len) = (0, 0);
        while let Some(theirs) = self.read(at..at + step).await {
            let same = common_len(&theirs, &text[len..]);
            (at, len) = (at + same as u64, len + same);
            // The text has the retracted parts that the file is read without.
            let written = file.as_ref().map_or(len, |it| blindmesh_seal::saturating_usize(it.written_at(at)));
            if len < written.min(text.len()) {
                len = written.min(text.len());
            } else if (same as u64) < step {
                return (len, same == theirs.len());
            }
        }
        (len, false)
    }
}

async fn open(stat: &Stat, reader: &Reader) -> Option<File> {
    let opened = reader.open_some(vec![stat.name.clone()], &Doubts::default()).await.pop()?;
    Some(opened.ok()?.despite_doubts()).filter(|it| it.stat().file == stat.file)
}

fn common_len(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}

/// With its ending, unless it is too long for a head.
fn first_line(text: &[u8]) -> &[u8] {
    let head = &text[..text.len().min(blindmesh_seal::saturating_usize(HEAD_BYTES))];
    head.split_inclusive(is_ending).next().unwrap_or_default()
}

fn whole_lines(text: &[u8]) -> usize {
    text.iter().rposition(is_ending).map_or(0, |last| last + 1)
}

fn has_a_date(text: &[u8]) -> bool {
    text.split(is_ending).any(|line| RowTime::of(line) == RowTime::Date)
}
