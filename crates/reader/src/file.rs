//! What a name or an id reads as: one object, or the parts of an appended file.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::object::CHUNK_BYTES;
use blindmesh_seal::{Label, ObjectId};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::catalog::{Object, Snapshot};
use crate::intake::folder_of;
use crate::object::{Located, Opened};
use crate::stitch::{Part, Piece, stitch};
use crate::tasks::ahead;
use crate::visibility::{Latest, Visibility};
use crate::{Doubt, Error, Reader, Result};

/// The most whole chunks that fit in one query, with their tags and the header.
const SLICE_BYTES: u64 = 3 * CHUNK_BYTES as u64;

/// A read keeps this many slices on their way, and opens as many objects ahead of those.
const WINDOW: usize = 16;

/// What to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// Exactly this object, even if it is old, suspect or retracted.
    Id(ObjectId),
    /// The latest trusted version under this full name, such as `gauge-7/2027/01/04.csv`.
    Name(String),
}

impl From<&str> for Target {
    /// A full name has a slash, so it is never mistaken for an id.
    fn from(text: &str) -> Self {
        text.parse().map_or_else(|_| Self::Name(text.to_owned()), Self::Id)
    }
}

/// What is known of a file without reading it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    /// The full name.
    pub name: String,
    /// Of the object; for an appended file, of its last part.
    pub id: ObjectId,
    /// Of the plaintext.
    pub size: u64,
    /// When it was last written, by its producer's clock.
    pub time_ns: u64,
    /// If its producer gave one.
    pub media_type: Option<String>,
    /// If it was saved through S3.
    pub md5: Option<[u8; 16]>,
}

impl Stat {
    /// Of the file that ends with `latest`, if nothing before that is hidden.
    pub(crate) fn of(latest: &Object) -> Self {
        let Object { key, details, .. } = latest;
        Self {
            name: key.name.clone(),
            id: key.id,
            size: key.part_end().unwrap_or(details.size),
            time_ns: latest.time_ns(),
            media_type: details.media_type.clone(),
            md5: details.md5.filter(|_| key.part_end().is_none()),
        }
    }
}

/// One version of a name, as the catalog has it.
pub(crate) struct Layout {
    pub stat: Stat,
    pub pieces: Vec<Piece<Located>>,
}

impl Layout {
    fn named(name: &str, snapshot: &Snapshot, visibility: &Visibility) -> Result<Option<Self>> {
        snapshot.check_beside(name)?;
        match visibility.latest(snapshot, name)? {
            Latest::Visible(latest) => Self::ending_with(&latest, snapshot, visibility).map(Some),
            Latest::Hidden => Err(Error::Hidden(name.to_owned())),
            Latest::None => Ok(None),
        }
    }

    /// Of the file that `latest` is, or that it is the last part of.
    pub fn ending_with(latest: &Object, snapshot: &Snapshot, visibility: &Visibility) -> Result<Self> {
        let stat = Stat::of(latest);
        let Some(end) = latest.key.part_end() else { return Ok(Self::whole(stat, locate(latest))) };
        let parts = snapshot.parts_beside(latest)?.into_iter().filter_map(|part| {
            let offset = part.key.part_end()?.saturating_sub(part.details.size);
            let (size, time_ns) = (part.details.size, part.time_ns());
            Some(Part { object: locate(&part), offset, size, time_ns, hidden: visibility.is_hidden(&part) })
        });
        let pieces = stitch(parts.collect(), end);
        Ok(Self { stat: Stat { size: pieces.last().map_or(0, Piece::end), ..stat }, pieces })
    }

    fn objects_in(&self, range: &Range<u64>) -> Result<Vec<(Located, Range<u64>)>> {
        let touched = self.pieces.iter().filter(|piece| !piece.clip(range).is_empty());
        let gap = |offset| Error::Incomplete { name: self.stat.name.clone(), offset };
        touched
            .map(|piece| Ok((piece.object.clone().ok_or_else(|| gap(piece.start))?, piece.clip(range))))
            .collect()
    }

    fn whole(stat: Stat, object: Located) -> Self {
        Self { pieces: vec![Piece { start: 0, object: Some(object), range: 0..stat.size }], stat }
    }
}

fn locate(object: &Object) -> Located {
    let places = object.batches.iter().map(|batch| (*batch, (object.position() - batch.first) as u32));
    Located { id: object.key.id, places: places.collect() }
}

/// One version of a name, or one object. Later writes do not change it.
pub struct File {
    reader: Reader,
    source: Source,
    doubts: Vec<Doubt>,
}

enum Source {
    Catalog(Layout),
    Outbox(Stat, Arc<Opened>),
}

impl Reader {
    /// Finds a name or an id. A node that cannot be sure that it is missing says that it is behind.
    pub async fn open(&self, target: &Target) -> Result<File> {
        if let Some(file) = self.open_unsent(target).await? {
            return Ok(file);
        }
        self.catch_up_first().await;
        // Asked first, since catching up afterwards would not make the answer any newer.
        let was_behind = self.may_lack_news();
        let mut file = self.file(Source::Catalog(self.find_in_catalog(target).await?));
        if let Target::Name(name) = target {
            file.doubts = self.catalog_doubts(was_behind, name).await?;
        }
        Ok(file)
    }

    /// Opens a file that [`browse`](Self::browse) has just listed, and has already waited to catch up for.
    /// Any doubts are the listing's.
    pub async fn open_listed(&self, file: &Stat) -> Result<File> {
        let target = Target::Name(file.name.clone());
        match self.open_unsent(&target).await? {
            Some(file) => Ok(file),
            None => Ok(self.file(Source::Catalog(self.find_in_catalog(&target).await?))),
        }
    }

    /// Objects move from the outbox to the store, so looking here first misses none.
    async fn open_unsent(&self, target: &Target) -> Result<Option<File>> {
        let found = self.find_in_outbox(target).await?;
        Ok(found.map(|object| self.file(Source::Outbox(self.stat_of(&object), object.into()))))
    }

    fn file(&self, source: Source) -> File {
        File { reader: self.clone(), source, doubts: Vec::new() }
    }

    async fn find_in_catalog(&self, target: &Target) -> Result<Layout> {
        match self.find(target).await {
            Ok(Some(layout)) => Ok(layout),
            Ok(None) | Err(Error::Hidden(_)) => self.find_after_syncing(target).await,
            Err(error) => Err(error),
        }
    }

    async fn find_after_syncing(&self, target: &Target) -> Result<Layout> {
        let is_current = self.refresh().await;
        match (self.find(target).await?, target) {
            (Some(layout), _) => Ok(layout),
            (None, Target::Id(id)) if is_current => Err(Error::NotFound(id.to_string())),
            (None, Target::Id(id)) => Err(Error::Behind(id.to_string())),
            (None, Target::Name(name)) if !is_current => Err(Error::Behind(name.clone())),
            (None, Target::Name(name)) if self.has_sealed_under(name).await? => {
                Err(Error::Sealed(name.clone()))
            }
            (None, Target::Name(name)) => Err(Error::NotFound(name.clone())),
        }
    }

    async fn find(&self, target: &Target) -> Result<Option<Layout>> {
        match target.clone() {
            Target::Id(id) => self.find_id(id).await,
            Target::Name(name) => {
                self.settle_under(&name).await?;
                self.query(move |snapshot, visibility| Layout::named(&name, snapshot, visibility)).await
            }
        }
    }

    async fn find_id(&self, id: ObjectId) -> Result<Option<Layout>> {
        self.settle().await?;
        let located = Located { id, places: self.query(move |snapshot, _| snapshot.places(&id)).await? };
        if located.places.is_empty() {
            return Ok(None);
        }
        Ok(Some(Layout::whole(self.stat_of(&self.open_object(&located).await?), located)))
    }

    fn stat_of(&self, object: &Opened) -> Stat {
        let Label { name, time_ns, media_type, md5, .. } = object.label.clone();
        let name = format!("{}/{name}", folder_of(&self.0.host.roster(), object.producer));
        Stat { name, id: object.id, size: object.plaintext_len(), time_ns, media_type, md5 }
    }
}

impl File {
    /// Its name, size and time.
    pub fn stat(&self) -> &Stat {
        match &self.source {
            Source::Catalog(Layout { stat, .. }) | Source::Outbox(stat, _) => stat,
        }
    }

    /// Why this may not be the latest version of the name that was asked for.
    pub fn doubts(&self) -> &[Doubt] {
        &self.doubts
    }

    /// Starts to read all of it.
    pub fn read_all(&self) -> Result<Contents> {
        self.read(0..self.stat().size)
    }

    /// Starts to read a range, and fetches nothing beyond the chunks that hold it.
    pub fn read(&self, range: Range<u64>) -> Result<Contents> {
        if range.start > range.end || range.end > self.stat().size {
            return Err(Error::OutOfRange { size: self.stat().size });
        }
        let slices = match &self.source {
            Source::Catalog(layout) => self.open_ahead(layout.objects_in(&range)?).boxed(),
            Source::Outbox(_, object) => slices(object.clone(), range).boxed(),
        };
        let reader = self.reader.clone();
        let reads = slices.map_ok(move |(object, slice)| {
            let reader = reader.clone();
            ahead(async move { reader.read_slice(&object, slice).await })
        });
        Ok(Contents(reads.try_buffered(WINDOW).boxed()))
    }

    fn open_ahead(&self, objects: Vec<(Located, Range<u64>)>) -> impl Stream<Item = Result<Slice>> + use<> {
        let reader = self.reader.clone();
        let opened = stream::iter(objects).map(move |(located, range)| {
            let reader = reader.clone();
            ahead(
                async move { reader.open_object(&located).await.map(|object| slices(object.into(), range)) },
            )
        });
        opened.buffered(WINDOW).try_flatten()
    }
}

/// As much of an object's plaintext as one query fetches.
type Slice = (Arc<Opened>, Range<u64>);

/// Cuts a range of an object where its chunks end, so that no chunk is fetched twice.
fn slices(object: Arc<Opened>, range: Range<u64>) -> impl Stream<Item = Result<Slice>> {
    let first = if range.is_empty() { range.end } else { range.start - range.start % CHUNK_BYTES as u64 };
    let starts = (first..range.end).step_by(SLICE_BYTES as usize);
    stream::iter(
        starts.map(move |start| {
            Ok((object.clone(), start.max(range.start)..range.end.min(start + SLICE_BYTES)))
        }),
    )
}

/// Plaintext on its way, in order. Every byte has been checked against its object's id.
pub struct Contents(BoxStream<'static, Result<Bytes>>);

impl Contents {
    /// The next bytes, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        self.0.try_next().await
    }

    /// The same bytes, as a stream.
    pub fn into_stream(self) -> BoxStream<'static, Result<Bytes>> {
        self.0
    }
}
