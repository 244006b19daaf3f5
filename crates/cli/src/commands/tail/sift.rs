//! Decides which lines of a station's news are left out, and what a user is told of that.
//!
//! Most news is of times that the follower has not had, and passes at once. Only the rest is [compared](super::compare).

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use blindmesh_node::{Arrived, Bookmark, Feed, ObjectId, ReadError, RowTimes, Skimmer, StationName};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::compare::{Compared, ComparedFile, labelled};
use super::packed::{begins_a_member, compression_shown};
use super::rows::{CHUNK_BYTES, Cutter};
use crate::commands::logger_files::is_no_text;
use crate::selection::Selection;

const OBJECTS_AT_ONCE: usize = 64;
const COMPARISONS_AT_ONCE: usize = 4;
/// So short an object is not fetched a second time to be printed.
const KEPT_BYTES: u64 = 1024;
const MOST_UNDATED: usize = 1 << 14;

pub struct Sifter {
    selection: Arc<Selection>,
    folder: PathBuf,
    turns: Semaphore,
    /// Where each file ends whose last rows had no date, as a user has been told. More of it need not be compared.
    undated: Mutex<HashMap<ObjectId, u64>>,
}

/// One station's news that is to be printed now.
#[derive(Default)]
pub struct Sifted {
    pub objects: Vec<Arrived>,
    pub compared: Compared,
    pub warnings: Vec<String>,
    /// The bytes of the short objects.
    pub kept: HashMap<ObjectId, Bytes>,
    /// The files whose earlier bytes are printed only with these.
    unprinted: BTreeSet<ObjectId>,
}

/// What an object shows by itself.
#[derive(Default)]
struct Skim {
    /// Those of its rows.
    times: Option<RowTimes>,
    /// Its bytes, if they are few.
    kept: Option<Bytes>,
    /// Whether it goes on with compressed bytes, of which nothing has been printed yet.
    is_in_a_member: bool,
}

impl Sifter {
    pub fn new(selection: Arc<Selection>, folder: PathBuf) -> Self {
        Self { selection, folder, turns: Semaphore::new(COMPARISONS_AT_ONCE), undated: Mutex::default() }
    }

    pub async fn sift(
        &self,
        feed: &Feed,
        (station, bookmark): (&StationName, &mut Bookmark),
        objects: Vec<Arrived>,
    ) -> Result<Sifted, ReadError> {
        let texts =
            Vec::from_iter(objects.iter().filter(|it| !is_no_text(&it.name) && !it.owes_only_first_row()));
        let skims = stream::iter(Vec::from_iter(texts.iter().map(|it| skim(feed, it).boxed())));
        let (mut sifted, mut untimed) = (Sifted::default(), BTreeSet::new());
        let mut are_new = texts.is_empty() || !feed.has_retractions(station);
        for (object, Skim { times, kept, is_in_a_member }) in
            texts.iter().zip(skims.buffered(OBJECTS_AT_ONCE).collect::<Vec<_>>().await)
        {
            sifted.kept.extend(kept.map(|it| (object.id(), it)));
            sifted.unprinted.extend(is_in_a_member.then_some(object.file));
            if let Some(times) = times {
                are_new &= bookmark.times.add(&times);
            } else if let Some(end) =
                self.undated.lock().get_mut(&object.file).filter(|it| **it == object.offset)
            {
                *end = object.end();
            } else {
                untimed.insert(object.id());
            }
        }
        sifted.objects = objects;
        if !(are_new && untimed.is_empty()) {
            self.compare(feed, (station, bookmark), &mut sifted).await?;
        }
        for object in sifted.objects.iter().filter(|it| untimed.contains(&it.id())) {
            let latest = sifted.compared.file_of(object).map(|it| it.repeats.latest);
            bookmark.times.add_until(latest.unwrap_or_else(|| RowTimes::until_now().last()));
        }
        Ok(sifted)
    }

    async fn compare(
        &self,
        feed: &Feed,
        (station, bookmark): (&StationName, &mut Bookmark),
        Sifted { objects, compared, warnings, unprinted, .. }: &mut Sifted,
    ) -> Result<(), ReadError> {
        let _turn = self.turns.acquire().await;
        let mut count = 0;
        while std::mem::replace(&mut count, objects.len()) != count && count > 0 {
            let given = feed.given(station, bookmark, objects).await?;
            *compared =
                match Compared::of((station, objects, unprinted), given, &self.selection, &self.folder).await
                {
                    Ok(compared) => compared,
                    Err(error) if error.is::<ReadError>() => {
                        return Err(error.downcast().expect("it is one"));
                    }
                    Err(error) => {
                        warnings
                            .push(format!("New rows of {station} may have been printed before: {error:#}"));
                        *compared = Compared::default();
                        return Ok(());
                    }
                };
            // A log that has just gained another's rows is being merged with it, or is its twin. Their next news shows which.
            objects.retain(|object| {
                let twin = compared.file_of(object).and_then(|it| it.repeats.twins.first());
                !twin.is_some_and(|&at| object.offset > 0 && bookmark.hold(object, compared.files[at].id))
            });
        }
        let mut told = BTreeSet::new();
        for object in objects.iter().filter(|it| !is_no_text(&it.name) && !it.owes_only_first_row()) {
            let said = self.warnings_of(object, compared);
            warnings.extend(said.into_iter().filter(|it| told.insert(it.clone())));
        }
        let unread = compared.files.iter().find(|it| it.repeats.is_unread);
        warnings.extend(unread.map(|ComparedFile { name, .. }| {
            format!("Rows of {name} may be printed twice, since not all of it could be compared.")
        }));
        Ok(())
    }

    fn warnings_of(&self, object: &Arrived, compared: &Compared) -> Vec<String> {
        let (name, mut said) = (&object.name, Vec::new());
        let may_repeat = format!("Some rows of {name} may have been printed before.");
        let Some(ComparedFile { repeats, name: last_name, .. }) = compared.file_of(object) else {
            return vec![may_repeat];
        };
        if repeats.has_undated {
            let mut undated = self.undated.lock();
            if undated.len() >= MOST_UNDATED {
                undated.clear();
            }
            let is_told = repeats.latest.is_none() && undated.insert(object.file, object.end()).is_some();
            said.extend((!is_told && compared.files.len() > 1).then(|| {
                format!(
                    "{name} has rows with no sure date. Those are printed even if another file has had them."
                )
            }));
        }
        for other in repeats.twins.iter().map(|&at| &compared.files[at].name) {
            said.push(format!(
                "{name} has rows that {other} has too. They are printed again, since they may be other readings."
            ));
        }
        if object.is_owed() {
            said.extend(repeats.has_any().then_some(may_repeat));
            return said;
        }
        for other in repeats
            .givers
            .iter()
            .map(|&at| &compared.files[at].name)
            .filter(|it| labelled(it) != labelled(last_name))
        {
            said.push(format!("{name} has rows that {other} has too. They are printed only as that file's."));
        }
        said.extend(
            repeats
                .has_retracted
                .then(|| format!("Some rows of {name} were left out, since they equal retracted ones.")),
        );
        said
    }
}

async fn skim(feed: &Feed, object: &Arrived) -> Skim {
    let (mut skimmer, mut skim) = (Skimmer::default(), Skim::default());
    for start in (0..object.size).step_by(blindmesh_seal::saturating_usize(CHUNK_BYTES)) {
        let Ok(bytes) = feed.read(object, start..object.size.min(start + CHUNK_BYTES)).await else {
            return skim;
        };
        skim.kept = (object.size <= KEPT_BYTES).then(|| Bytes::copy_from_slice(&bytes));
        if let Some(how) = compression_shown(object, &bytes).filter(|_| start == 0) {
            return Skim { is_in_a_member: !begins_a_member(object, &bytes, how), ..skim };
        } else if object.begins_in_mid_row() {
            return skim;
        } else if start == 0 && object.offset == 0 && Cutter::at(0, false).cut(&bytes).is_err() {
            return Skim { times: Some(RowTimes::default()), ..skim };
        }
        skimmer.feed(&bytes);
    }
    Skim { times: skimmer.finish(), ..skim }
}
