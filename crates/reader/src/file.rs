//! What a name or an id reads as: one object, or the parts of an appended file.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::ObjectId;
use blindmesh_seal::object::CHUNK_BYTES;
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
use crate::{Error, Reader, Result};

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
            let size = part.details.size.min(end.checked_sub(offset)?);
            Some(Part { object: locate(&part), offset, size, hidden: visibility.is_hidden(&part) })
        });
        let pieces = stitch(parts.collect());
        Ok(Self { stat: Stat { size: pieces.last().map_or(0, Piece::end), ..stat }, pieces })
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
    layout: Layout,
}

impl Reader {
    /// Finds a name or an id. A node that cannot be sure that it is missing says that it is behind.
    pub async fn open(&self, target: &Target) -> Result<File> {
        self.catch_up_first().await;
        let layout = match self.find(target).await {
            Ok(Some(layout)) => layout,
            Ok(None) | Err(Error::Hidden(_)) => self.find_after_syncing(target).await?,
            Err(error) => return Err(error),
        };
        Ok(File { reader: self.clone(), layout })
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
        let opened = self.open_object(&located).await?;
        let (size, label) = (opened.plaintext_len(), opened.label);
        let name = format!("{}/{}", folder_of(&self.0.host.roster(), opened.batch.producer), label.name);
        let stat =
            Stat { name, id, size, time_ns: label.time_ns, media_type: label.media_type, md5: label.md5 };
        Ok(Some(Layout::whole(stat, located)))
    }
}

impl File {
    /// Its name, size and time.
    pub fn stat(&self) -> &Stat {
        &self.layout.stat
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
        let (opener, fetcher) = (self.reader.clone(), self.reader.clone());
        let objects = stream::iter(self.objects_in(&range)?).map(move |(located, range)| {
            let reader = opener.clone();
            ahead(async move { reader.open_object(&located).await.map(|object| slices(object, range)) })
        });
        let slices = objects.buffered(WINDOW).try_flatten().map_ok(move |(object, slice)| {
            let reader = fetcher.clone();
            ahead(async move { reader.read_slice(&object, slice).await })
        });
        Ok(Contents(slices.try_buffered(WINDOW).boxed()))
    }

    fn objects_in(&self, range: &Range<u64>) -> Result<Vec<(Located, Range<u64>)>> {
        let touched = self.layout.pieces.iter().filter(|piece| !piece.clip(range).is_empty());
        let gap = |offset| Error::Incomplete { name: self.stat().name.clone(), offset };
        touched
            .map(|piece| Ok((piece.object.clone().ok_or_else(|| gap(piece.start))?, piece.clip(range))))
            .collect()
    }
}

/// Cuts a range of an object where its chunks end, so that no chunk is fetched twice.
fn slices(object: Opened, range: Range<u64>) -> impl Stream<Item = Result<(Arc<Opened>, Range<u64>)>> {
    let object = Arc::new(object);
    let starts = (range.start - range.start % CHUNK_BYTES as u64..range.end).step_by(SLICE_BYTES as usize);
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
