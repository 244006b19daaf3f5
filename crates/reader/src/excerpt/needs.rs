//! The one place that decides what a read may leave unread.
//!
//! The excerpt is judged as if it were the whole catalog. An unread stretch cannot change that answer if it has none of
//! the answer's names and files, which only a sheet can say, or if all of it is proved to be earlier than the answer's last object.
//! An answer with a conflict, another card or a loss behind it may depend on anything, and so needs everything.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{Displaces, EraId, MachineId, ObjectId, key_of_twin_note, name_before_aside};
use rangemap::RangeSet;

use super::chains::Chains;
use super::log::{LIFE_POSITIONS, Log, Unread};
use super::rows::InPeriod;
use super::times::Times;
use crate::catalog::{Object, displacement};
use crate::library::{Line, Summary};
use crate::resolve::conflict::Rivals;
use crate::resolve::layout::{Layout, Parts};
use crate::resolve::naming::{Files, Tie, other_files_of};
use crate::resolve::versions::Follow;
use crate::resolve::{Which, resolve};
use crate::{Doubt, Doubts, Flaw, Result};

/// What a read wants of one station. Names are full ones.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Want {
    /// What one name reads as: all of it, or so many of its last bytes.
    File { name: String, last_bytes: Option<u64> },
    /// One version of a name.
    Version { name: String, id: ObjectId },
    /// Every file under a prefix, or only those that may have been written since some time.
    Listing { prefix: String, since_ns: Option<u64> },
    /// The same, with each of their parts, which a manifest leaves out.
    Objects { prefix: String, since_ns: Option<u64> },
    /// [Every file](crate::Reader::every_file) that has been under a prefix, and may have rows from the first of two times
    /// to the second. Those are in microseconds, as a logger's clock showed them.
    Rows { prefix: String, period: (i64, i64) },
}

impl Want {
    /// Whether it is after parts that this sheet may have left out.
    pub(super) fn needs_parts_of(&self, sheet: &Summary) -> bool {
        let Self::Objects { prefix, since_ns } = self else { return false };
        sheet.has_prefix(own(prefix)) && since_ns.is_none_or(|since_ns| sheet.may_be_since(since_ns))
    }

    pub(super) fn since_ns(&self) -> Option<u64> {
        if let Self::Listing { since_ns, .. } | Self::Objects { since_ns, .. } = self {
            *since_ns
        } else {
            None
        }
    }
}

/// What is known of a station, beside the rows in the excerpt.
pub(super) struct Knowledge {
    pub logs: BTreeMap<MachineId, Log>,
    pub unread: Vec<Unread>,
    pub chains: Chains,
    pub times: Times,
    /// What its logs lack.
    pub holes: Doubts,
    pub in_period: InPeriod,
    pub has_deltas: bool,
    pub may_have_gaps: bool,
}

#[derive(Default)]
pub(super) struct Needs {
    /// The stretches that must be read, by their places in [`Knowledge::unread`].
    pub stretches: BTreeSet<usize>,
    /// Whether each of those must be read to its start. Otherwise the latest may turn out to be enough.
    pub are_all_needed: bool,
    /// About how many more positions a file that is still short will take.
    pub positions: u64,
    /// Whether a version or a base has not been found, and may be among the parts that sheets leave out.
    pub may_be_folded: bool,
}

/// What a name's answer is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Read,
    /// Its files may be read next, from the same excerpt.
    Listing,
}

/// All that one name's answer rests on.
#[derive(Default)]
struct Grounds {
    /// Without the station's.
    names: BTreeSet<String>,
    files: BTreeSet<u64>,
    /// The positions and ordinals around its versions, where a fork could show that one of their lives was copied.
    around: RangeSet<u64>,
    /// Nothing that was saved before this matters, unless it is retracted.
    horizon: Option<Object>,
    /// The era and ordinal from which the first of two saves of its last part may lie. Only that one's past proves anything.
    first_save_from: Option<(EraId, u64)>,
    /// The era and ordinal of its earliest version that is not yet proved to be of the same disk, if that matters.
    /// The lives that would prove it may have saved only other names.
    unproved_from: Option<(EraId, u64)>,
    /// Any file of a later era than this one's may have its rows.
    listed: Option<Object>,
    /// Whether it is listed aside, so that a later file of any name may be its copy.
    is_aside: bool,
    /// The positions of the objects that its deltas rest on, and that the excerpt lacks.
    bases: BTreeSet<(MachineId, u64)>,
    is_in_doubt: bool,
    /// Whether the files that took its earlier names matter too.
    is_from_its_start: bool,
    positions: u64,
}

impl Knowledge {
    pub fn needs(&self, want: &Want, files: Files) -> Result<Needs> {
        match want {
            Want::File { name, last_bytes } => self.of_file(name, *last_bytes, files),
            Want::Version { name, id } => self.of_version(name, Which::Version(*id), files),
            Want::Listing { prefix, since_ns } | Want::Objects { prefix, since_ns } => {
                self.of_listing(prefix, *since_ns, files)
            }
            Want::Rows { prefix, period } => self.of_rows(prefix, *period, files),
        }
    }

    fn of_rows(&self, prefix: &str, period: (i64, i64), files: Files) -> Result<Needs> {
        let start = own(prefix).split('~').next().unwrap_or_default();
        let stretches = self.those(|unread| match unread.sheet() {
            Some(sheet) if self.logs[&unread.producer].knows_row_times => {
                // A gap may have rows of any time, and only the parts on both sides show it.
                sheet.summary.may_have_rows_of(period)
                    || self.may_have_gaps && sheet.summary.has_prefix(start)
            }
            sheet => sheet.is_none_or(|it| it.summary.has_prefix(start)),
        });
        let mut needs = Needs { stretches, are_all_needed: true, ..Needs::default() };
        if !needs.stretches.is_empty() || self.unread.is_empty() && !self.has_deltas {
            return Ok(needs);
        }
        // Such a file is needed whole. One that has had only other names so far may yet be moved under the prefix.
        let (mut names, mut keys, mut strangers) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for file in self.in_period.0.values().filter(|it| it.may_have_rows()) {
            if file.names.iter().any(|it| it.starts_with(start)) {
                names.extend(file.names.iter().cloned());
                keys.extend(file.key);
            } else {
                strangers.extend(file.key);
            }
        }
        needs.stretches = self.those(|unread| {
            unread.sheet().map(|it| &it.summary).is_some_and(|it| {
                it.has_any(&names, &keys)
                    || it.has_prefix(start) && strangers.iter().any(|&key| it.has_file(key))
            })
        });
        if !needs.stretches.is_empty() {
            return Ok(needs);
        }
        let station = &prefix[..prefix.len() - own(prefix).len()];
        for name in &names {
            let name = format!("{station}{name}");
            self.add(
                &self.grounds((&name, Which::Latest), None, Purpose::Listing, files)?,
                files,
                &mut needs,
            )?;
        }
        Ok(needs)
    }

    fn of_file(&self, name: &str, last_bytes: Option<u64>, files: Files) -> Result<Needs> {
        let (mut needs, folder) = (Needs::default(), format!("{}/", name.trim_end_matches('/')));
        self.add(&self.grounds((name, Which::Latest), last_bytes, Purpose::Read, files)?, files, &mut needs)?;
        // Whoever names a folder is told that it is one.
        let is_under_folder = |it: String| it == name || it.starts_with(&folder);
        let is_known = |from| files.snapshot.first_name(from).map(|it| it.is_some_and(is_under_folder));
        if needs.stretches.is_empty() && !is_known(name)? && !is_known(&folder)? {
            needs.stretches =
                self.those(|it| it.sheet().is_some_and(|it| it.summary.has_prefix(own(&folder))));
        }
        Ok(needs)
    }

    fn of_version(&self, name: &str, which: Which, files: Files) -> Result<Needs> {
        let may_be_folded = resolve(name, which, files.snapshot, files.visibility)?.found().is_none();
        let mut needs = Needs { may_be_folded, ..Needs::default() };
        self.add(&self.grounds((name, which), None, Purpose::Read, files)?, files, &mut needs).map(|()| needs)
    }

    fn of_listing(&self, prefix: &str, since_ns: Option<u64>, files: Files) -> Result<Needs> {
        // A file that is aside has its key after a `~`, and no label has that.
        let start = own(prefix).split('~').next().unwrap_or_default();
        let stretches = self.those(|unread| {
            let Some(sheet) = unread.sheet() else { return true };
            let has_prefix = sheet.summary.has_prefix(start);
            let Some(since_ns) = since_ns else { return has_prefix };
            // A file may have been moved under the prefix after its clock went back.
            has_prefix && sheet.summary.may_be_since(since_ns)
                || self.times.may_be_crossed(unread.producer, sheet)
        });
        let mut needs = Needs { stretches, are_all_needed: true, ..Needs::default() };
        if !needs.stretches.is_empty() || self.unread.is_empty() && !self.has_deltas {
            return Ok(needs);
        }
        needs.are_all_needed = false;
        let mut names = files.names(prefix, None)?;
        while let Some(last) = names.last().cloned() {
            for name in names {
                if since_ns.map_or(Ok(true), |since_ns| files.may_be_since(&name, since_ns))? {
                    self.add(
                        &self.grounds((&name, Which::Latest), None, Purpose::Listing, files)?,
                        files,
                        &mut needs,
                    )?;
                }
            }
            names = files.names(prefix, Some(&last))?;
        }
        Ok(needs)
    }

    fn those(&self, is_needed: impl Fn(&Unread) -> bool) -> BTreeSet<usize> {
        (0..self.unread.len()).filter(|&index| is_needed(&self.unread[index])).collect()
    }

    fn grounds(
        &self,
        (name, which): (&str, Which),
        last_bytes: Option<u64>,
        purpose: Purpose,
        files: Files,
    ) -> Result<Grounds> {
        let mut grounds = Grounds::default();
        for labelled in labelled_names(name) {
            grounds.add_name(&labelled, files)?;
        }
        // A merge counts only once the other file has arrived, and the warning of a name's folds goes by the first of them.
        let mut has_no_horizon = purpose == Purpose::Listing && files.snapshot.last_fold(name)?.is_some();
        for file in grounds.files.clone() {
            for marker in files.markers_of(file)?.iter().filter(|it| !other_files_of(it).is_empty()) {
                if !files.merge_counts(marker)? {
                    grounds.files.extend(other_files_of(marker));
                    has_no_horizon = true;
                }
            }
        }
        let resolved = || resolve(name, which, files.snapshot, files.visibility).map(|it| it.found());
        let Some((choice, again)) = resolved()?.zip(resolved()?) else {
            // A read says where the file has gone, and another may have taken that name since.
            if let Some(last) = files.last_of_each_era(name)?.into_iter().next() {
                grounds.add_name(&files.follow(last)?.0.key.name, files)?;
            }
            return Ok(grounds);
        };
        let mut has_doubtful_neighbours = false;
        for it in choice.compared()?.map_or(Ok(Vec::new()), |it| it.neighbours(files))? {
            let parts = Parts::new(it.end, files.snapshot, files.visibility);
            has_doubtful_neighbours |=
                !matches!(it.tie, Tie::Next | Tie::SameLook) || parts.layout()?.gaps().next().is_some();
        }
        let (answer, last) = (choice.read(&self.holes)?, again.into_last());
        grounds.files.extend(other_files_of(&last));
        grounds.files.extend(last.key_of_file().map(key_of_twin_note));
        has_no_horizon |= !other_files_of(&last).is_empty();
        let may_be_cleared = |doubt: &Doubt| {
            matches!(doubt, Doubt::Conflict(_) | Doubt::Absent(_) | Doubt::Flaw(_, Flaw::Twin(..)))
        };
        grounds.is_in_doubt = has_doubtful_neighbours
            || answer.doubts.iter().any(may_be_cleared)
            || self.may_repeat_other_files();
        // Only all the lives can show which of a name's files a disk that was put back had.
        let rivals =
            Rivals { latest: &last, is_alone: false, snapshot: files.snapshot, visibility: files.visibility };
        if which == Which::Latest
            && !rivals.pasts_without_latest(&*files.snapshot.history(last.producer())?).is_empty()
        {
            has_no_horizon = true;
            grounds.is_in_doubt |= files
                .before(&last, |it| it.file_id().is_some_and(|it| Some(it) != last.file_id()))?
                .is_some();
        }
        let mut lack_base_of =
            |it: &Object| grounds.bases.extend(it.bases.missing().map(|base| (it.producer(), base.position)));
        files.snapshot.parts_backwards(&last, |part| {
            lack_base_of(&part);
            true
        })?;
        files.snapshot.versions(&last.key.name, |version| {
            lack_base_of(&version);
            Ok(version.key > last.key)
        })?;
        if which == Which::Latest {
            grounds.listed =
                Some(last.clone()).filter(|it| purpose == Purpose::Listing || it.details.part.is_some());
            grounds.is_aside = files.aside(name)?.is_some();
        }
        let spans = last.key_of_file().map_or(Ok(Vec::new()), |file| files.snapshot.spans_of(file))?;
        let has_moved = which == Which::Latest && spans.iter().any(|span| span.name != last.key.name);
        grounds.is_from_its_start = purpose == Purpose::Listing || grounds.is_aside || has_moved;
        if grounds.is_from_its_start {
            spans.iter().try_for_each(|span| grounds.add_name(&span.name, files))?;
        }
        // A later version may have given way only because some of it is unread.
        has_no_horizon |=
            answer.doubts.iter().any(|doubt| matches!(doubt, Doubt::Flaw(_, Flaw::LaterUnfinished(_))));
        if has_no_horizon {
            grounds.unproved_from = earliest_of_another_disk(&last, files)?;
        } else {
            grounds.first_save_from = first_save_from(&last, files)?.filter(|_| which == Which::Latest);
            let (first_save, history) = (rivals.first_save()?, files.snapshot.history(last.producer())?);
            // Conflicts are judged by this one's past, so the horizon may be no later, and must be in that past.
            let past = history.past_of(first_save.as_ref().unwrap_or(&last).dot, Follow::All);
            let mut floors = Vec::from_iter(first_save.map(Some));
            // Only earlier parts show whether it ends in half a row, and a file that is saved again begins as a new one does.
            let marks = last.details.part.and_then(|it| it.marks);
            if marks.is_some_and(|it| it.ends_in_mid_row() && !it.ends_in_half_a_row())
                && !files.had_grown_before(&last)?
            {
                let overwrites = last.details.part.is_some_and(|it| displacement(it) == Displaces::Version);
                floors.push(files.before(&last, |it| it.file_id() != last.file_id())?.filter(|_| overwrites));
            }
            self.find_horizon(last, &answer.value.layout, last_bytes, files, &mut grounds)?;
            floors.push(grounds.horizon.take());
            grounds.horizon = floors
                .into_iter()
                .min_by_key(|it| it.as_ref().map(|it| (it.key.rank, it.ordinal())))
                .flatten();
            grounds.horizon.take_if(|it| it.dot.is_some_and(|dot| !history.covers(&past, dot)));
        }
        Ok(grounds)
    }

    /// Whether a file may have retracted rows of another, which a merge or a copy can have brought from any name.
    fn may_repeat_other_files(&self) -> bool {
        self.logs.values().any(|log| log.runs.iter().any(|run| log.may_have_retracted(run)))
    }

    fn find_horizon(
        &self,
        last: Object,
        layout: &Layout,
        last_bytes: Option<u64>,
        files: Files,
        grounds: &mut Grounds,
    ) -> Result<()> {
        let (size, log) = (layout.stat.size, &self.logs[&last.producer()]);
        // A file that is unfinished gives way to an earlier version. So does one with a gap, if its producer is out.
        let is_out = files.visibility.roster.member(last.producer()).is_none();
        if last.details.part.is_some_and(|part| part.more_follows) {
            return Ok(());
        }
        let wanted_from = last_bytes.filter(|_| !is_out).map_or(0, |bytes| size.saturating_sub(bytes));
        let Some(gap) = layout.gaps().find(|gap| wanted_from < gap.end) else {
            grounds.horizon = if grounds.is_from_its_start && last.details.part.is_some() {
                files.start_of(&last)?
            } else {
                Some(last)
            };
            return Ok(());
        };
        let (mut before, mut after) = (None::<Object>, last.position());
        files.snapshot.parts_backwards(&last, |part| {
            if part.part_end() < Some(gap.end) {
                before = Some(part);
            } else {
                after = part.position();
            }
            before.is_none()
        })?;
        // An empty part within the gap, such as a renaming leaves, does not show where that starts.
        let before = before.filter(|it| it.part_end() <= Some(gap.start));
        // What the gap lacks was saved after the part before it. If the log has a hole there, that is where it is.
        grounds.horizon =
            before.filter(|it| !is_out && log.has_hole_within(&(it.position()..after.max(it.position()))));
        let (positions, missing) =
            (last.position().abs_diff(after).min(LIFE_POSITIONS) + 1, gap.end - wanted_from);
        grounds.positions = positions.saturating_mul(missing).checked_div(size - gap.end).unwrap_or(0);
        Ok(())
    }

    fn add(&self, grounds: &Grounds, files: Files, needs: &mut Needs) -> Result<()> {
        needs.are_all_needed |= grounds.is_in_doubt;
        for (producer, position) in &grounds.bases {
            let with_it = self.those(|it| it.producer == *producer && it.run.positions().contains(position));
            let has_arrived = self.logs[producer].runs.iter().any(|run| run.positions().contains(position));
            needs.may_be_folded |= has_arrived && with_it.is_empty();
            needs.stretches.extend(with_it);
        }
        needs.positions = needs.positions.max(grounds.positions);
        for (index, unread) in self.unread.iter().enumerate() {
            if !needs.stretches.contains(&index) && self.bears_on(unread, grounds, files)? {
                let proofs = self.proofs_of_order(unread, grounds);
                // A sheet is long and the proofs are few, so those come first. Batches are read from both sides at once.
                needs.stretches.extend((proofs.is_empty() || unread.sheet().is_none()).then_some(index));
                needs.stretches.extend(proofs);
            }
        }
        Ok(())
    }

    /// The stretches whose lives may prove that one is earlier than the horizon: the first sheet of each later chain, and
    /// the batches of its era that were saved in between.
    fn proofs_of_order(&self, unread: &Unread, grounds: &Grounds) -> BTreeSet<usize> {
        let horizon =
            grounds.horizon.as_ref().filter(|it| !grounds.is_in_doubt && it.producer() == unread.producer);
        let end_of = |it: &Unread| it.line.map(|Line { era, end, .. }| (Some(era), end));
        let Some((end, horizon)) = end_of(unread).zip(horizon.map(|it| (it.era(), it.ordinal()))) else {
            return BTreeSet::new();
        };
        self.those(|it| {
            let is_later =
                it.producer == unread.producer && it.chain != unread.chain && end_of(it) > Some(end);
            is_later
                && end <= horizon
                && match it.sheet() {
                    Some(_) => self.logs[&it.producer].begins_a_chain(it),
                    None => unread.sheet().is_none() && end.0 == horizon.0 && end_of(it) <= Some(horizon),
                }
        })
    }

    fn bears_on(&self, unread: &Unread, grounds: &Grounds, files: Files) -> Result<bool> {
        let (log, summary) = (&self.logs[&unread.producer], unread.sheet().map(|it| &it.summary));
        let is_tangled = log.is_tangled(&unread.run);
        let is_near = grounds.around.overlaps(&unread.run.positions())
            || unread.line.is_none_or(|line| grounds.around.contains(&line.end));
        if grounds.is_in_doubt || is_tangled && is_near {
            return Ok(true);
        }
        let place = |producer| files.visibility.roster.station_of(producer).place;
        if let Some((listed, summary)) = grounds.listed.as_ref().zip(summary)
            && (place(unread.producer), summary.last_era) > (place(listed.producer()), listed.era())
        {
            return Ok(true);
        }
        let is_beyond = |point| unread.line.is_none_or(|line| (line.era, line.end) > point);
        if !grounds.is_aside && summary.is_some_and(|it| !it.has_any(&grounds.names, &grounds.files)) {
            return Ok(grounds.unproved_from.is_some_and(is_beyond));
        }
        if grounds.first_save_from.is_some_and(is_beyond) {
            return Ok(true);
        }
        let Some(horizon) = grounds.horizon.as_ref().filter(|_| !is_tangled) else { return Ok(true) };
        Ok(!self.is_before(unread, horizon, files)?)
    }

    /// Whether all of a stretch was saved before an object.
    fn is_before(&self, unread: &Unread, object: &Object, files: Files) -> Result<bool> {
        if unread.producer != object.producer() {
            return Ok(self.is_of_a_predecessor(unread, object.producer(), files));
        }
        let (Some(line), Some(era), Some(_)) = (unread.line, object.era(), object.dot) else {
            return Ok(false);
        };
        if (line.era, line.end) > (era, object.ordinal()) {
            return Ok(false);
        }
        // Eras and ordinals prove nothing. The object must reach the end of the stretch, or what follows that on its chain.
        let history = files.snapshot.history(unread.producer)?;
        let (past, next) = (
            history.past_of(object.dot, Follow::All),
            self.chains.first_from(unread.chain, line.era, line.end),
        );
        Ok(next.into_iter().chain([line.dot]).any(|dot| history.reaches(&past, dot)))
    }

    /// Whether the roster had named a stretch before it admitted the gateway that took its producer's place.
    fn is_of_a_predecessor(&self, unread: &Unread, successor: MachineId, files: Files) -> bool {
        let roster = &files.visibility.roster;
        let named = roster.runs_of_predecessors(successor).into_iter();
        let mut named = named.filter(|it| it.runs.machine == unread.producer && it.late_record.is_none());
        !roster.rests_on_former_admins(successor)
            && named.any(|it| {
                it.runs.tips.iter().any(|tip| tip.start <= unread.run.start && unread.run.end <= tip.end)
            })
    }
}

impl Grounds {
    fn add_name(&mut self, name: &str, files: Files) -> Result<()> {
        if !self.names.insert(own(name).to_owned()) {
            return Ok(());
        }
        files.snapshot.versions(name, |it| {
            self.files.extend(it.key_of_file());
            self.around.extend(
                [it.position(), it.ordinal()]
                    .map(|at| at.saturating_sub(LIFE_POSITIONS)..at + LIFE_POSITIONS),
            );
            Ok(true)
        })
    }
}

/// Where the search for an earlier save of the same rows may end. `None` if its disk has heard nothing that the first could lack.
fn first_save_from(last: &Object, files: Files) -> Result<Option<(EraId, u64)>> {
    let Some(era) = last.era().filter(|_| last.details.part.is_some() && last.details.size > 0) else {
        return Ok(None);
    };
    let (history, mut from) = (files.snapshot.history(last.producer())?, 0);
    if !history.has_heard(&history.past_of(last.dot, Follow::Own)) {
        return Ok(None);
    }
    files.snapshot.versions_below(&last.key.name, last.key.rank, last.ordinal(), |before| {
        from = if before.key.rank == last.key.rank { before.ordinal() + 1 } else { 0 };
        Ok(false)
    })?;
    Ok(Some((era, from)))
}

fn earliest_of_another_disk(last: &Object, files: Files) -> Result<Option<(EraId, u64)>> {
    let (is_on_its_disk, mut earliest) = (files.on_disk_of(last)?, None);
    files.snapshot.versions(&last.key.name, |it| {
        if it.producer() == last.producer() && !is_on_its_disk(&it) {
            earliest = it.era().map(|era| (era, it.ordinal()));
        }
        Ok(true)
    })?;
    Ok(earliest)
}

/// The names under which a file that is listed so may have been saved.
pub(super) fn labelled_names(name: &str) -> impl Iterator<Item = String> {
    [name.to_owned()].into_iter().chain(name_before_aside(name).map(|(name, _)| name))
}

/// A full name without its station's.
fn own(name: &str) -> &str {
    name.split_once('/').map_or("", |(_, own)| own)
}
