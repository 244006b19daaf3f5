//! Which bytes of a station's files a follower has been given, as the catalog has those files.
//!
//! A row is left out only for the sake of such bytes, so whatever is in doubt counts as not given.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::StationName;
use blindmesh_seal::{BatchId, BatchRef, Displaces, EraId, MachineId, ObjectId, Warrant};
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::{Arrived, Bookmark, Feed, unfollowed};
use crate::catalog::displacement;
use crate::excerpt::{Outline, Source, batches_at, head_at};
use crate::list::period::labelled;
use crate::resolve::layout::{Lookup, joints_of};
use crate::resolve::naming::Files;
use crate::{Doubt, Error, File, Reader, Result, Shortcuts};

/// Beside forks that are still to come, no more of the passed objects than this are looked up. The rest count as not passed.
const MOST_CONTESTED: u64 = 1 << 14;

/// The objects that a follower has been through.
pub struct Given {
    /// Its catalog has the news that this was made for.
    pub reader: Reader,
    /// Those at which every batch has been passed.
    positions: BTreeMap<MachineId, RangeSet<u64>>,
    /// The passed batches whose positions a fork has too.
    batches: HashSet<BatchId>,
    /// These have been passed, and have yet to be given.
    due: HashSet<ObjectId>,
    bookmark: Bookmark,
}

/// An object that has some bytes of a file.
pub struct Holding {
    /// The object's.
    pub id: ObjectId,
    /// Where they lie.
    pub bytes: Range<u64>,
    /// Whether the follower has had them from this object.
    pub is_given: bool,
}

/// What its labels say of where a file came from.
pub struct Origin {
    /// Whether it was saved in several parts.
    pub has_grown: bool,
    key: Option<u64>,
    card: (MachineId, Option<EraId>),
    /// Its first and its last.
    names: [String; 2],
    /// The keys of the files in which its gateway has found all its bytes.
    carried_to: Vec<u64>,
}

impl Feed {
    /// The `news` are those that the bookmark has just moved past.
    pub async fn given(&self, station: &StationName, bookmark: &Bookmark, news: &[Arrived]) -> Result<Given> {
        // A manifest's sheets do not say which batches each part was in.
        let reader = self.reader.for_another_read().taking(Shortcuts::None);
        let doubts = reader.check(&station.prefix()).await?;
        reader.demand().accept(doubts.only(Doubt::is_cut_off))?;
        let ids = Arc::<[_]>::from_iter(news.iter().map(Arrived::id));
        let is_listed = || async {
            reader.parts.indexer.update(&station.prefix()).await?;
            let ids = ids.clone();
            let has_all = reader.query(move |snapshot, _| {
                ids.iter().try_fold(true, |has_all, id| Ok(has_all && !snapshot.places(id)?.is_empty()))
            });
            has_all.await
        };
        // News can come before it is announced.
        if !is_listed().await? {
            reader
                .parts
                .checker
                .list_claimed(self.stations[station].iter().copied().collect(), is_listed)
                .await?;
        }
        if !is_listed().await? {
            return Err(Error::Unfollowed("its newest batches could not be listed".to_owned()));
        }
        let due = ids.iter().copied().chain(bookmark.owed.iter().map(|it| it.1)).collect();
        let (positions, batches) = Default::default();
        let mut given = Given { reader, positions, batches, due, bookmark: bookmark.clone() };
        given.find_passed(station).await.map(|()| given)
    }

    /// Whether anything of a station may be retracted.
    pub fn has_retractions(&self, station: &StationName) -> bool {
        let roster = self.remote.roster();
        !roster.unplaced_retractions().is_empty()
            || roster.producers_with_retractions().any(|it| self.stations[station].contains(&it))
    }

    /// Whether it is a file that a card found, of which another card that the bookmark has been through may have known more.
    pub(super) async fn is_found_by_a_new_card(&self, object: &Arrived, bookmark: &Bookmark) -> bool {
        if object.offset > 0 || object.part.is_none_or(|it| displacement(it) != Displaces::Unknown) {
            return false;
        }
        for (&producer, runs) in &bookmark.runs {
            for &run in runs {
                let head = head_at(&*self.remote, producer, run, run.start).await.ok();
                if (producer, head.and_then(|it| Some(it.era()?.id))) != object.card {
                    return true;
                }
            }
        }
        false
    }
}

impl Given {
    /// It calls the roll again, so as to know of every fork that the catalog has.
    async fn find_passed(&mut self, station: &StationName) -> Result<()> {
        let ((feed, _), mut budget) = (self.reader.feed(&station.prefix()).await?, MOST_CONTESTED);
        for (&producer, runs) in &self.bookmark.runs {
            let known = Outline::knowing(&*feed.remote, producer, runs.clone(), Vec::new());
            let mut passed = RangeSet::from_iter(runs.iter().map(Run::positions));
            let Ok(present) = feed.runs_of(producer) else { continue };
            for unpassed in feed.beyond(known, producer, &present).await.map_err(unfollowed)?.stretches {
                passed.remove(unpassed.run.positions());
            }
            for &run in runs {
                for contested in Vec::from_iter(passed.gaps(&run.positions())) {
                    let Some(left) = budget.checked_sub(contested.end - contested.start) else { continue };
                    budget = left;
                    let found = batches_at(&*feed.remote, producer, run, contested).await;
                    self.batches.extend(found.iter().flatten().map(|batch| batch.id()));
                }
            }
            self.positions.insert(producer, passed);
        }
        Ok(())
    }

    /// Every trusted object that has some of these bytes of a file. There can be several for one byte, if a card that was put
    /// back, or that was told of a loss, has saved it again.
    pub async fn holdings(
        &self,
        file: &File,
        bytes: Range<u64>,
        followed: &(dyn Fn(&str) -> bool + Sync),
    ) -> Result<Vec<Holding>> {
        let (layout, mut pieces) = (file.layout(), Vec::new());
        let touches = |start: u64, end: u64| start < bytes.end && bytes.start < end;
        for (index, _) in layout.pieces.iter().enumerate().filter(|(_, it)| touches(it.start, it.end())) {
            pieces.extend(layout.expand(index, &self.reader).await?);
        }
        pieces.retain(|it| touches(it.start, it.end()));
        let is_followed_on = layout.stat.file.is_some_and(|it| self.bookmark.follows_file(it));
        let holding = |id, bytes, name: &str, batches: Vec<BatchRef>| {
            let is_passed = |it: &BatchRef| {
                self.batches.contains(&it.id)
                    || self.positions.get(&it.producer).is_some_and(|passed| passed.contains(&it.first))
            };
            let is_given = !self.due.contains(&id)
                && batches.iter().any(is_passed)
                && (is_followed_on || followed(name));
            Holding { id, bytes, is_given }
        };
        let Some(last) = layout.last_part() else {
            let whole = pieces.iter().filter_map(|it| it.object()).map(|it| {
                let batches = it.places.iter().map(|it| it.0).collect();
                holding(it.id, 0..layout.stat.size, &labelled(&layout.stat), batches)
            });
            return Ok(whole.collect());
        };
        let start = pieces.first().map_or(bytes.start, |it| it.start.saturating_sub(it.range.start));
        let end = pieces.last().map_or(bytes.end, |it| it.end());
        let read = HashSet::<_>::from_iter(pieces.iter().filter_map(|it| Some(it.object()?.id)));
        let parts = self.reader.query(move |snapshot, visibility| {
            let (files, mut parts) = (Files { snapshot, visibility }, Vec::new());
            snapshot.parts_beside(&last, start..=end, |it| {
                parts.extend(Some(it).filter(|it| it.details.size > 0 && files.is_trusted(it)));
            })?;
            // Whatever leads to one of its joints is of its history. So is whatever its own disk saved under its key.
            let (is_on_its_disk, own) =
                (files.on_disk_of(&last)?, parts.iter().filter(|it| read.contains(&it.key.id)));
            let mut joints = BTreeSet::from_iter(own.filter_map(joints_of).flat_map(|it| [it.start, it.end]));
            parts.reverse();
            parts.retain(|it| {
                let leads_on = joints_of(it).filter(|it| joints.contains(&it.end));
                joints.extend(leads_on.as_ref().map(|it| it.start));
                leads_on.is_some() || read.contains(&it.key.id) || it.dot.is_some() && is_on_its_disk(it)
            });
            Ok(parts)
        });
        let holdings = parts.await?.into_iter().filter_map(|it| {
            let bytes = it.details.part?.offset..it.part_end()?;
            Some(holding(it.key.id, bytes, &it.key.name, it.all_batches().copied().collect()))
        });
        Ok(holdings.collect())
    }

    /// `None` if the file is in no batch.
    pub async fn origin(&self, file: &File) -> Result<Option<Origin>> {
        let (layout, name) = (file.layout(), labelled(file.stat()));
        let Some(last) = layout.last_part() else {
            let place = layout.pieces.first().and_then(|it| it.object()?.places.first());
            return Ok(place.map(|(batch, _)| Origin {
                has_grown: false,
                key: None,
                card: (batch.producer, None),
                names: [name.clone(), name],
                carried_to: Vec::new(),
            }));
        };
        let origin = self.reader.query(move |snapshot, visibility| {
            let (mut first, mut carried_to) = (None, Vec::new());
            snapshot.parts_beside(&last, 0..=0, |it| first = Some(it))?;
            let marker = Files { snapshot, visibility }.follow((*last).clone())?.0;
            if let Some(Warrant::Within(one, other)) = marker.details.part.and_then(|it| it.warrant) {
                carried_to.extend(other.into_iter().chain([one]).map(|it| it.file));
            }
            Ok(Some(Origin {
                has_grown: first.as_ref().is_none_or(|it| it.part_end() < last.part_end()),
                key: last.key_of_file(),
                card: (last.producer(), last.era()),
                names: [first.map_or_else(|| name.clone(), |it| it.key.name), name.clone()],
                carried_to,
            }))
        });
        origin.await
    }
}

impl Origin {
    /// Whether nothing ties two files together: they are of one card, under names of their own.
    pub fn is_beside(&self, other: &Self) -> bool {
        let is_in = |one: &Self, other: &Self| {
            other.key.is_some_and(|key| one.key == Some(key) || one.carried_to.contains(&key))
        };
        self.card == other.card
            && !self.names.iter().any(|it| other.names.contains(it))
            && !is_in(self, other)
            && !is_in(other, self)
    }
}
