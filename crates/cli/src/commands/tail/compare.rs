//! Asks the table of `rows` which of a station's new lines have been given before.
//!
//! The table works on a thread of its own. Whatever it wants of the reader is done by the follower's task, so it ends with that.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, Result};
use blindmesh_frontends::watch::Compression;
use blindmesh_node::{Arrived, Doubts, File, Given, ObjectId, Origin, ReadError, StationName, Step};
use blindmesh_table::{Followed, Kinship, LoggerFile, Mesh, Piece, Query, Repeats, Session, Version};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt};
use rangemap::RangeSet;
use tokio::sync::{mpsc, oneshot};

use crate::commands::logger_files::{describe, goes_on_from, is_no_text, retracted_beside};
use crate::selection::Selection;

/// The node holds about twenty times this much of rows for one comparison.
const RUN_BYTES: usize = 1 << 20;

/// What some news repeats.
#[derive(Default)]
pub struct Compared {
    /// That of each object's file.
    places: HashMap<ObjectId, usize>,
    pub files: Vec<ComparedFile>,
}

pub struct ComparedFile {
    pub name: String,
    pub id: ObjectId,
    pub repeats: Repeats,
    /// The bytes that have been given, around those of the news.
    pub given: RangeSet<u64>,
}

/// The table's way to the reader.
struct Errands {
    given: Arc<Given>,
    selection: Arc<Selection>,
    files: Vec<File>,
    origins: HashMap<usize, Option<Origin>>,
    tasks: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
}

impl Compared {
    /// The `unprinted` files count as new from their starts. `folder` is where the table keeps its cache.
    pub async fn of(
        (station, objects, unprinted): (&StationName, &[Arrived], &BTreeSet<ObjectId>),
        given: Given,
        selection: &Arc<Selection>,
        folder: &Path,
    ) -> Result<Self> {
        let followed = |name: &str| selection.has_name(name);
        let mut by_file = HashMap::<_, Vec<_>>::new();
        for (turn, it) in objects.iter().enumerate().filter(|it| !it.1.owes_only_first_row()) {
            by_file.entry(it.file).or_default().push((turn, it));
        }
        let mut found = Vec::new();
        for (described, file) in files_of(station, &given, selection).await? {
            let (id, mut own, mut had) =
                (file.stat().file.unwrap_or(file.stat().id), Vec::new(), RangeSet::new());
            let news = by_file.get_mut(&id).filter(|it| !it.is_empty() && !described.is_retracted);
            if let Some(news) = news {
                let start = news.iter().map(|it| it.1.offset).min().unwrap_or(0);
                let bytes = start..news.iter().map(|it| it.1.end()).max().unwrap_or(0);
                let holdings = given.holdings(&file, bytes, &followed).await?;
                let holdings = BTreeMap::from_iter(holdings.into_iter().map(|it| (it.id, it)));
                // What both sides of a fork have is the first's.
                own.extend(news.extract_if(.., |it| holdings.contains_key(&it.1.id())));
                had.extend(
                    holdings
                        .into_values()
                        .filter(|it| it.is_given && !unprinted.contains(&id))
                        .map(|it| it.bytes),
                );
            }
            found.push((
                own,
                described,
                file,
                ComparedFile { name: String::new(), id, repeats: Repeats::default(), given: had },
            ));
        }
        found.sort_by_key(|it| it.0.first().map(|it| it.0));
        let (mut this, mut described, mut files, mut fresh) =
            (Self::default(), Vec::new(), Vec::new(), Vec::new());
        for (own, description, file, compared) in found {
            this.places.extend(own.iter().map(|it| (it.1.id(), this.files.len())));
            let bytes = own
                .iter()
                .map(|(_, it)| if unprinted.contains(&it.file) { 0..it.end() } else { it.offset..it.end() });
            fresh.push(bytes.flat_map(|it| Vec::from_iter(compared.given.gaps(&it))).collect());
            this.files.push(ComparedFile { name: description.name.clone(), ..compared });
            described.push(description);
            files.push(file);
        }
        let (tasks, mut due) = mpsc::unbounded_channel();
        let mut errands = Errands {
            given: Arc::new(given),
            selection: selection.clone(),
            files,
            origins: HashMap::new(),
            tasks,
        };
        let (name, folder) = (format!("{} of {station}", selection.pattern()), folder.to_owned());
        let table = tokio::task::spawn_blocking(move || {
            let query = Query::default();
            let mut session = Session::new(&query, &name, &folder).sorting_in(RUN_BYTES);
            let repeats = session.repeats(&described, &fresh, &mut errands);
            session.remember();
            repeats
        });
        while let Some(task) = due.recv().await {
            task.await;
        }
        this.files.iter_mut().zip(table.await??).for_each(|(file, repeats)| file.repeats = repeats);
        Ok(this)
    }

    pub fn file_of(&self, object: &Arrived) -> Option<&ComparedFile> {
        self.places.get(&object.id()).map(|&at| &self.files[at])
    }

    /// Whether another object has given all these bytes of its file.
    pub fn has_given(&self, object: &Arrived, bytes: &Range<u64>) -> bool {
        self.file_of(object).is_some_and(|it| it.given.gaps(bytes).next().is_none())
    }

    pub fn note_given(&mut self, object: &Arrived) {
        if let Some(&at) = self.places.get(&object.id()) {
            self.files[at].given.insert(object.offset..object.end());
        }
    }

    /// Whether an object's next line is a row that the table has already. If the object once failed or was retracted,
    /// other files may have left their rows to it, so it leaves none to them.
    pub fn leaves_out(&mut self, object: &Arrived, line: &[u8]) -> bool {
        let place = self.places.get(&object.id()).filter(|_| !object.is_owed());
        place.is_some_and(|&at| self.files[at].repeats.takes(line))
    }
}

/// Those that `rows` would read.
async fn files_of(
    station: &StationName,
    given: &Given,
    selection: &Selection,
) -> Result<Vec<(LoggerFile, File)>, ReadError> {
    let (reader, prefix, mut all) = (&given.reader, station.prefix(), Vec::new());
    for start in selection.prefixes(reader).iter().filter(|it| station.may_hold(it)) {
        let start = if start.len() < prefix.len() { &prefix } else { start };
        let files = reader.every_file(start, |name| selection.has_name(name), &Doubts::default()).await?;
        for file in files.despite_doubts().into_iter().map(|it| it.file.despite_doubts()) {
            if !is_no_text(&file.stat().name) && !file.stat().is_folder_marker() {
                all.push(describe(&file, None).await?);
            }
        }
    }
    // Nobody who follows files has said that they belong together.
    all.extend(retracted_beside(reader, &prefix, all.iter().collect(), |_| false).await?);
    Ok(all)
}

impl Errands {
    fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, ReadError>> + Send + 'static,
    ) -> Result<T> {
        let (answer, answered) = oneshot::channel();
        _ = self.tasks.send(task.map(|it| _ = answer.send(it)).boxed());
        Ok(answered.blocking_recv().context("the follower has gone")??)
    }
}

impl Mesh for Errands {
    fn go_on_from(&mut self, asked: &[(usize, Version)]) -> Result<Vec<bool>> {
        let of_one = |(place, earlier): (usize, Version)| {
            let file = self.files[place].clone();
            self.run(async move { goes_on_from(&file, &earlier).await })
        };
        asked.iter().cloned().map(of_one).collect()
    }

    fn read(&mut self, wanted: &[(usize, Vec<Range<u64>>)], take: &mut dyn FnMut(Piece)) -> Result<()> {
        let wanted =
            Vec::from_iter(wanted.iter().map(|(at, bytes)| (self.files[*at].clone(), bytes.clone())));
        let (reader, (sender, mut steps)) = (self.given.reader.clone(), mpsc::channel(4));
        let fetch = async move {
            let mut fetched = reader.read_side_by_side(wanted);
            while let Some(step) = fetched.next().await
                && sender.send(Some(step)).await.is_ok()
            {}
            _ = sender.send(None).await;
        };
        _ = self.tasks.send(fetch.boxed());
        let mut is_open = false;
        loop {
            match steps.blocking_recv().context("the follower has gone")? {
                Some(Step::More(Ok(bytes))) => take(Piece::Bytes(&bytes)),
                Some(Step::More(Err(error))) => {
                    is_open = false;
                    take(Piece::End(Err(error.to_string())));
                }
                next => {
                    if std::mem::replace(&mut is_open, true) {
                        take(Piece::End(Ok(())));
                    }
                    if next.is_none() {
                        return Ok(());
                    }
                }
            }
        }
    }
}

impl Followed for Errands {
    fn given(&mut self, file: usize, bytes: Range<u64>) -> Result<RangeSet<u64>> {
        let (given, selection, file) = (self.given.clone(), self.selection.clone(), self.files[file].clone());
        let holdings =
            self.run(async move { given.holdings(&file, bytes, &|it| selection.has_name(it)).await })?;
        Ok(holdings.into_iter().filter(|it| it.is_given).map(|it| it.bytes).collect())
    }

    fn kinship(&mut self, one: usize, other: usize) -> Result<Kinship> {
        for place in [one, other] {
            if !self.origins.contains_key(&place) {
                let (given, file) = (self.given.clone(), self.files[place].clone());
                let origin = self.run(async move { given.origin(&file).await })?;
                self.origins.insert(place, origin);
            }
        }
        let names = [one, other].map(|at| labelled(&self.files[at].stat().name));
        let are_plain = names.iter().all(|it| Compression::of(it).is_none());
        // As `level.csv.1.gz` is after `level.csv`.
        let is_named_after_it = names[0].starts_with(&names[1]) || names[1].starts_with(&names[0]);
        Ok(match (&self.origins[&one], &self.origins[&other]) {
            (Some(one), Some(other)) if !one.is_beside(other) => Kinship::Tied,
            (Some(one), Some(other)) if are_plain && one.has_grown == other.has_grown => Kinship::Apart,
            (Some(_), Some(_)) if !is_named_after_it => Kinship::Unlike,
            _ => Kinship::Tied,
        })
    }
}

/// The name that a file had before it was put aside.
pub fn labelled(name: &str) -> String {
    blindmesh_seal::name_before_aside(name).map_or_else(|| name.to_owned(), |it| it.0)
}
