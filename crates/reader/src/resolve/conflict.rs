//! Finding the versions of a name that its latest is not known to have replaced.

use std::collections::{HashMap, HashSet};
use std::fmt::{self, Display};

use blindmesh_roster::{NamedRuns, Tip};
use blindmesh_seal::{Displaces, Dot, MachineId, ONE_OUTBOX, ObjectId, Point, RecordId};

use crate::Result;
use crate::catalog::visibility::Visibility;
use crate::catalog::{Object, Snapshot, displacement};
use crate::resolve::layout::{Parts, end_joint, joints_of};
use crate::resolve::naming::{Files, is_old};
use crate::resolve::versions::{Cause, Comeback, Follow, History, Past, Rank, is_time_doubtful};

/// A read names no more than this many.
pub(crate) const MAX_CONFLICTS: usize = 3;
/// A read looks back through no more files or eras than this.
const MAX_BEGINNINGS: usize = 64;

/// Another version of a name, which may matter as much as the one that was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// The full name.
    pub name: String,
    /// The other version's, which differs if the file has been renamed since; or that of the file that shares its rows.
    pub other_name: String,
    /// The other version: its object, or its last part. If rows are shared, it is the id by which this file's warning is settled.
    pub version: ObjectId,
    /// Why it is not simply an older one.
    pub cause: Cause,
}

impl Display for Conflict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, other_name, version, cause, .. } = self;
        let why = match cause {
            Cause::Unordered => "Another disk of its machine saved it too, and nothing shows which was last",
            Cause::Branch => "Another disk of its machine went on with this file, and may have other rows",
            Cause::FirstRelease => {
                "An older blindmesh saved it too, and by its machine's clock that was later"
            }
            Cause::UnconfirmedGateway => {
                "An earlier gateway of its station saved it too, and the one that took its place was admitted by an admin \
                 that is now out. If that one is yours, have an admin `keep` it, or `vouch` for it if it has been removed"
            }
            Cause::OtherGateway => {
                "Another gateway of its station saved it too, and nothing shows which was last"
            }
            Cause::SavedAgain => {
                "An admin retracted rows of that version, and its gateway has saved them again, as from another card or after the logger rewrote them, so they are read"
            }
            Cause::PutBack => {
                "Its gateway's card was put back from a time when that version had the name, and has not saved the name since. \
                 If the gateway has the file, a `touch` there has it saved"
            }
            Cause::SharedRows => {
                return write!(
                    f,
                    "{name} may have rows that {other_name} has too. Nothing that has arrived proves that one has all of the other, \
                     so both are listed, and `blindmesh rows` gives each row once. An admin who has looked ends this warning with `settle {version}`."
                );
            }
        };
        write!(
            f,
            "{name} has a conflicting version. {why}. To read that: `get {other_name} --version {version}`. \
             An admin who has looked ends this warning with `settle {version}`."
        )
    }
}

/// A search for what conflicts with `latest`.
pub(crate) struct Rivals<'a> {
    pub latest: &'a Object,
    /// Whether its name has no other object, so that none need be looked for.
    pub is_alone: bool,
    pub snapshot: &'a Snapshot<'a>,
    pub visibility: &'a Visibility<'a>,
}

impl Rivals<'_> {
    /// Every version is proved to be earlier than these very bytes, or is a conflict.
    pub fn conflicts(&self, file: &Parts) -> Result<Vec<Conflict>> {
        let latest = self.latest;
        let mut found = match latest.era() {
            None => Vec::new(),
            Some(_) => self.of_its_own_machine(file)?,
        };
        if !self.is_alone {
            found.extend(self.of_earlier_gateways()?);
        }
        let conflict = |(version, cause)| Conflict {
            name: latest.key.name.clone(),
            other_name: latest.key.name.clone(),
            version,
            cause,
        };
        let mut found = Vec::from_iter(found.into_iter().map(conflict));
        if !file.ambiguous().is_empty() {
            self.name_parts(&mut found)?;
        }
        found.extend(self.saved_again(file)?);
        found.retain(|it| !self.visibility.is_settled(it.version));
        Ok(found)
    }

    /// The retracted parts in whose place other parts are read. Only their bytes can show whether they are the same rows.
    fn saved_again(&self, file: &Parts) -> Result<Vec<Conflict>> {
        let (files, visibility, mut found) = (self.files(), self.visibility, Vec::new());
        let is_possible =
            self.latest.details.part.is_some() && visibility.roster.retracted().next().is_some();
        let (mut next, mut seen) = (is_possible.then(|| self.latest.clone()), HashSet::new());
        while let Some(last) = next.filter(|it| seen.len() < MAX_BEGINNINGS && seen.insert(it.file_id())) {
            let Some(part) = last.details.part else { break };
            let is_all_retracted = last.file_id().is_some_and(|id| visibility.roster.is_retracted(&id));
            let mut retracted = Vec::new();
            self.snapshot.parts_backwards(&last, |it| {
                if it.details.size > 0 && visibility.is_retracted(&it) && files.is_trusted(&it) {
                    retracted.push(it);
                }
                !is_all_retracted || retracted.is_empty()
            })?;
            for it in retracted {
                let end = it.part_end().unwrap_or_default();
                if file.layout()?.place_of(end.saturating_sub(it.details.size)..end).is_some() {
                    let (name, other_name, version) = (self.latest.key.name.clone(), it.key.name, it.key.id);
                    found.push(Conflict { name, other_name, version, cause: Cause::SavedAgain });
                }
            }
            // A name may have thousands of files whose gateway could not know the last, but few of those follow another disk.
            let start = if displacement(part) == Displaces::Unknown { files.start_of(&last)? } else { None };
            let Some(start) = start else { break };
            next = files.before(&start, |it| it.file_id() != start.file_id())?;
            if let Some(earlier) = next.as_ref().filter(|_| seen.len() > 1)
                && files.is_on_disk_of(earlier, &start)?
            {
                break;
            }
        }
        Ok(found)
    }

    /// A part of the latest's own file is found only under the name that the file then had.
    fn name_parts(&self, conflicts: &mut [Conflict]) -> Result<()> {
        let mut by_id: HashMap<_, _> = conflicts.iter_mut().map(|it| (it.version, it)).collect();
        self.snapshot.parts_beside(self.latest, 0..=self.latest.part_end().unwrap_or_default(), |part| {
            if let Some(conflict) = by_id.remove(&part.key.id) {
                conflict.other_name = part.key.name;
            }
        })
    }

    /// The greatest version that is proved to be later, though it ranks lower. A copy of a disk may send an old backlog
    /// in a new era, and a later save may pass one that is still in this machine's outbox.
    pub fn proved_later(&self) -> Result<Option<Object>> {
        let unsent = self.latest.details.unsent_dots.as_ref().and_then(|dots| dots.last().copied());
        let Some(dot) = self.latest.dot.or(unsent).filter(|_| !self.is_alone) else { return Ok(None) };
        let is_in = if unsent.is_some() { History::reaches } else { History::covers };
        let (history, mut found) = (self.snapshot.history(self.latest.producer())?, None);
        self.each_own_unproved(&history, Follow::All, |other| {
            if found.is_none() && is_in(&history, &history.past_of(other.dot, Follow::All), dot) {
                found = Some(other.clone());
            }
        })?;
        Ok(found)
    }

    /// Whether its machine has a suspect version that would conflict with it, or replace it, if that were trusted.
    pub fn has_suspect_rival(&self) -> Result<bool> {
        let Self { latest, visibility, .. } = self;
        if self.is_alone || latest.era().is_none() || visibility.roster.member(latest.producer()).is_some() {
            return Ok(false);
        }
        let (history, mut is_found) = (self.snapshot.history(latest.producer())?, false);
        let is_rival = |it: &Object| visibility.awaits_a_decision(it) && !self.is_same(it);
        let past = history.past_of(latest.dot, Follow::All);
        self.each_unproved(&history, past, latest.key.rank, is_rival, |_| is_found = true)?;
        let is_seen = |it: &Object| visibility.shows(it) || is_rival(it);
        Ok(is_found || self.later_by_first_release(&history, &is_seen)?.iter().any(is_rival))
    }

    fn of_its_own_machine(&self, file: &Parts) -> Result<Vec<(ObjectId, Cause)>> {
        let latest = self.latest;
        let mut found = Vec::from_iter(file.ambiguous().iter().map(|&part| (part, Cause::Branch)));
        if self.is_alone {
            return Ok(found);
        }
        let history = self.snapshot.history(latest.producer())?;
        let mut unordered = Vec::new();
        let note = |other: &Object| unordered.extend((!self.is_same(other)).then(|| other.clone()));
        match self.first_save()?.and_then(|it| it.dot) {
            Some(first) => {
                let (past, is_shown) =
                    (history.past_of([first], Follow::All), |it: &Object| self.visibility.shows(it));
                self.each_unproved(&history, past, latest.key.rank, is_shown, note)?;
            }
            None => self.each_own_unproved(&history, Follow::All, note)?,
        }
        found.extend(unordered.iter().map(|other| (other.key.id, Cause::Unordered)));
        if latest.details.part.is_some() {
            // This is no doubt about the order. It only points to rows that the read leaves out.
            let mut others = Vec::new();
            self.each_own_unproved(&history, Follow::Own, |other| others.push(other.clone()))?;
            // Rows that another era added are listed as a file of their own, unless all the labels are old.
            others.retain(|other| other.key.rank == latest.key.rank || is_old(other) && is_old(latest));
            others.extend(self.last_replaced_rows(&history)?);
            for other in others.iter().filter(|other| other.details.file() == latest.details.file()) {
                if found.iter().all(|(id, _)| *id != other.key.id) && !file.descends_from(other)? {
                    found.push((other.key.id, Cause::Branch));
                }
            }
        }
        if let Some(other) = self.sent_by_later_disk()?
            && found.iter().all(|(id, _)| *id != other.key.id)
            && !(other.details.part.is_some()
                && other.details.file() == latest.details.file()
                && file.descends_from(&other)?)
        {
            found.push((other.key.id, Cause::Unordered));
        }
        for last in unordered.iter().filter(|it| self.visibility.is_settled(it.key.id)).chain([latest]) {
            let earlier = self.leading_up_to(last, &unordered)?;
            found.retain(|(id, _)| !earlier.contains(id));
        }
        found.extend(self.on_disks_put_back(&history)?.into_iter().map(|id| (id, Cause::PutBack)));
        let later = self.later_by_first_release(&history, &|it| self.visibility.shows(it))?;
        found.extend(later.iter().map(|it| (it.key.id, Cause::FirstRelease)));
        Ok(found)
    }

    /// The pasts of the last disks to have come back, if they took over from the latest's and do not have it.
    pub fn pasts_without_latest(&self, history: &History) -> Vec<(Point, Past)> {
        let latest = self.latest;
        let Some((era, dot)) = latest.era().zip(latest.dot) else { return Vec::new() };
        let is_trusted =
            |it: &&Comeback| !self.visibility.are_all_suspect(latest.producer(), [&it.account].into_iter());
        let mut trusted = history.comebacks.iter().filter(is_trusted).peekable();
        let last =
            trusted.peek().map(|it| it.follows).filter(|it| Point { era, end: latest.ordinal() } < *it);
        let pasts = trusted.take_while(|it| Some(it.follows) == last);
        let pasts = pasts.map(|it| (it.follows, history.past_of(it.had.iter().copied(), Follow::Own)));
        pasts.filter(|(_, past)| !history.covers(past, dot)).collect()
    }

    /// The watched files that those disks last had under the name. Such a disk saves nothing if it finds the file as it left it,
    /// whether the file was put back along with it, or had been away meanwhile.
    fn on_disks_put_back(&self, history: &History) -> Result<Vec<ObjectId>> {
        let (latest, files, mut found) = (self.latest, self.files(), Vec::new());
        for (follows, past) in self.pasts_without_latest(history) {
            let was_on_it = |it: &Object| it.dot.is_none_or(|dot| history.covers(&past, dot));
            let Some(had) = files.before(latest, |it| it.producer() == latest.producer() && was_on_it(it))?
            else {
                continue;
            };
            let is_its_move =
                |it: &Object| it.key.name != had.key.name && (was_on_it(it) || it.era() > Some(follows.era));
            if had.file_id().is_some_and(|it| Some(it) != latest.file_id())
                && self.visibility.shows(&had)
                && !self.is_same(&had)
                && !files.later_ends(&had)?.iter().any(is_its_move)
            {
                found.push(had.key.id);
            }
        }
        Ok(found)
    }

    /// The part just before the latest, if its disk had saved the same rows with that. A gateway that is killed before it has noted
    /// a part saves it again. No logger wrote anything in between, so what the gateway has heard since ends no conflict.
    pub fn first_save(&self) -> Result<Option<Object>> {
        let (latest, mut before) = (self.latest, None);
        let rows = |it: &Object| it.file_id().filter(|_| it.details.size > 0).zip(it.part_end());
        if rows(latest).is_some() {
            self.snapshot.versions_below(&latest.key.name, latest.key.rank, latest.ordinal(), |it| {
                before = Some(it).filter(|it| rows(it) == rows(latest) && self.visibility.shows(it));
                Ok(false)
            })?;
        }
        let Some(before) = before.filter(|it| it.details.time_ns == latest.details.time_ns) else {
            return Ok(None);
        };
        Ok(self.files().is_on_disk_of(&before, latest)?.then_some(before))
    }

    /// The greatest version, if only a later disk than the latest's has published it. Its link puts it first, and an image
    /// did save it first. But a copy of the running process, whose original lost that link, publishes just the same.
    fn sent_by_later_disk(&self) -> Result<Option<Object>> {
        let greatest = self.greatest_below(Rank { major: i64::MAX, ..self.latest.key.rank })?;
        let sent =
            greatest.filter(|it| it.dot.is_some() && it.era() > self.latest.era() && !self.is_same(it));
        let Some(sent) = sent else { return Ok(None) };
        // Rows that were held keep their mark when they are gathered, which shows that the earlier disk had them too.
        let mut was_gathered = false;
        if let Some(joints) = joints_of(&sent).filter(|_| sent.details.size > 0) {
            self.snapshot.parts_beside(&sent, 0..=joints.start.0, |part| {
                was_gathered |= part.era() <= self.latest.era()
                    && part.details.size > 0
                    && end_joint(&part) == Some(joints.end)
                    && self.files().is_trusted(&part);
            })?;
        }
        Ok(Some(sent).filter(|_| !was_gathered))
    }

    /// Those of `others` whose rows `last` goes on from. Marks prove that order even where a process was copied.
    fn leading_up_to(&self, last: &Object, others: &[Object]) -> Result<HashSet<ObjectId>> {
        let others =
            others.iter().filter(|it| it.details.file() == last.details.file() && it.details.size > 0);
        let others = Vec::from_iter(others.filter_map(|it| Some((it.key.id, end_joint(it)?))));
        let Some((first, joints)) = others.iter().map(|(_, end)| end.0).min().zip(joints_of(last)) else {
            return Ok(HashSet::new());
        };
        let mut starts = HashMap::new();
        self.snapshot.parts_beside(last, first..=joints.start.0, |part| {
            if part.details.size > 0 && self.visibility.counts(&part) && !self.visibility.is_suspect(&part) {
                starts.extend(joints_of(&part).map(|it| (it.end, it.start)));
            }
        })?;
        let line: HashSet<_> = std::iter::successors(Some(joints.start), |end| starts.remove(end)).collect();
        Ok(others.into_iter().filter(|(_, end)| line.contains(end)).map(|(id, _)| id).collect())
    }

    /// Its last part among each stretch of rows that a life is taken to have replaced. Only their bytes can show that.
    fn last_replaced_rows(&self, history: &History) -> Result<Vec<Object>> {
        let (latest, mut found) = (self.latest, Vec::new());
        for rows in &history.replaced {
            let rank = Rank { major: rows.era.number.into(), minor: rows.era.tag.into(), ..latest.key.rank };
            self.snapshot.versions_below(&latest.key.name, rank, rows.ordinals.end, |other| {
                let is_within = other.key.rank == rank && rows.ordinals.start <= other.ordinal();
                let is_it = is_within && other.dot.is_some_and(|dot| rows.has(dot));
                if is_it && other.key.id != latest.key.id && self.visibility.shows(&other) {
                    found.push(other);
                }
                Ok(is_within && !is_it)
            })?;
        }
        Ok(found)
    }

    /// Visits its machine's versions that are not proved to be earlier than the latest.
    fn each_own_unproved(&self, history: &History, follow: Follow, visit: impl FnMut(&Object)) -> Result<()> {
        let is_followed = |dot: &Dot| follow == Follow::All || !dot.is_heard;
        let dots = self.latest.dot.iter().chain(self.latest.details.unsent_dots.iter().flatten()).copied();
        self.each_unproved(
            history,
            history.past_of(dots.filter(is_followed), follow),
            self.latest.key.rank,
            |it| self.visibility.shows(it),
            visit,
        )
    }

    /// Visits one machine's wanted versions that are not in this past, nor proved to be earlier than one that has been visited.
    /// `history` and `any_rank` are that machine's.
    fn each_unproved(
        &self,
        history: &History,
        mut past: Past,
        any_rank: Rank,
        is_wanted: impl Fn(&Object) -> bool,
        mut visit: impl FnMut(&Object),
    ) -> Result<()> {
        let latest = self.latest;
        let mut left = history.outside(&past);
        let eras = Vec::from_iter(left.keys().rev().copied());
        for era in eras {
            let Some(end) = left.get(&era).map(|ordinals| ordinals.end) else { continue };
            let rank = Rank { major: era.number.into(), minor: era.tag.into(), ..any_rank };
            self.snapshot.versions_below(&latest.key.name, rank, end, |other| {
                let is_within = left.get(&era).is_some_and(|ordinals| ordinals.start <= other.ordinal());
                if other.key.rank != rank || !is_within {
                    return Ok(false);
                }
                if let Some(dot) = other.dot
                    && !history.covers(&past, dot)
                    && other.key.id != latest.key.id
                    && is_wanted(&other)
                {
                    visit(&other);
                    history.extend(&mut past, dot);
                    left = history.outside(&past);
                }
                Ok(true)
            })?;
        }
        Ok(())
    }

    /// The first release's batches rank below all others, and have only a clock to show their order. An image from
    /// before an upgrade brings that program back, and then its clock is the only sign that it wrote last. The
    /// clock is not asked about a log that simply went on through the upgrade.
    fn later_by_first_release(
        &self,
        history: &History,
        is_seen: &dyn Fn(&Object) -> bool,
    ) -> Result<Vec<Object>> {
        let mut found = self.dated_later_in_backlogs(is_seen)?;
        found.extend(self.dated_later_without_era(is_seen)?);
        found.retain(|it| it.producer() == self.latest.producer() && !self.is_before_upgrade(it, history));
        Ok(found)
    }

    fn is_before_upgrade(&self, old: &Object, history: &History) -> bool {
        // Another card's upgrade says nothing of the latest, unless that had heard of it.
        let dots = self.latest.dot.iter().chain(self.latest.details.unsent_dots.iter().flatten()).copied();
        let is_since = self.latest.ordinal().abs_diff(old.ordinal()) < ONE_OUTBOX
            || history.has_life_near(&history.past_of(dots, Follow::All), old.ordinal());
        is_since && !old.may_have_twins && history.begins_after(old.ordinal())
    }

    /// A replacement ranks above its predecessors, which may have gone on saving and been vouched for. No life joins two
    /// machines, but the roster does: a batch is older than a record that names it.
    fn of_earlier_gateways(&self) -> Result<Vec<(ObjectId, Cause)>> {
        let (mut found, mut rank) = (Vec::new(), self.latest.key.rank);
        while let Some(above) = rank.least_of_its_machine()
            && let Some(greatest) = self.greatest_below(above)?
        {
            if self.visibility.roster.rests_on_former_admins(self.latest.producer()) {
                return Ok(vec![(greatest.key.id, Cause::UnconfirmedGateway)]);
            }
            let (producer, tips) = (greatest.producer(), self.tips_before_latest(greatest.producer())?);
            let is_within =
                |other: &Object| tips.iter().any(|tip| (tip.start..tip.end).contains(&other.position()));
            // The first release has only positions to go by.
            if greatest.dot.is_none() && !is_within(&greatest) {
                found.push(greatest.key.id);
            }
            let mut dots = Vec::new();
            for tip in &tips {
                dots.extend(self.snapshot.last_dot(producer, tip.end, tip.id)?);
            }
            let history = self.snapshot.history(producer)?;
            let (past, is_shown) =
                (history.past_of(dots, Follow::All), |it: &Object| self.visibility.shows(it));
            self.each_unproved(&history, past, greatest.key.rank, is_shown, |other| {
                if other.may_have_twins || !is_within(other) {
                    found.push(other.key.id);
                }
            })?;
            rank = greatest.key.rank;
        }
        Ok(found.into_iter().map(|id| (id, Cause::OtherGateway)).collect())
    }

    fn files(&self) -> Files<'_> {
        Files { snapshot: self.snapshot, visibility: self.visibility }
    }

    /// The runs of an earlier gateway that the roster had named by the time that the latest was saved.
    fn tips_before_latest(&self, gateway: MachineId) -> Result<Vec<Tip>> {
        let mut tips = Vec::new();
        for NamedRuns { runs, late_record } in
            self.visibility.roster.runs_of_predecessors(self.latest.producer())
        {
            if runs.machine == gateway && late_record.map_or(Ok(true), |record| self.comes_after(record))? {
                tips.extend(runs.tips.iter());
            }
        }
        Ok(tips)
    }

    fn comes_after(&self, record: RecordId) -> Result<bool> {
        let history = self.snapshot.history(self.latest.producer())?;
        Ok(history.names(&history.past_of(self.latest.dot, Follow::All), Dot::of_record(record)))
    }

    /// The version that the name would read as, if it had only those below this rank.
    fn greatest_below(&self, rank: Rank) -> Result<Option<Object>> {
        self.greatest_seen_below(rank, &|it| self.visibility.shows(it))
    }

    fn greatest_seen_below(&self, rank: Rank, is_seen: &dyn Fn(&Object) -> bool) -> Result<Option<Object>> {
        let mut found = None;
        self.snapshot.versions_below(&self.latest.key.name, rank, 0, |other| {
            found = Some(other).filter(|other| other.key.is_named() && is_seen(other));
            Ok(found.is_none())
        })?;
        Ok(found)
    }

    /// The greatest version of each lesser era, if it has no dot and was saved after the latest. That is the first release's
    /// backlog, which was published after an upgrade.
    fn dated_later_in_backlogs(&self, is_seen: &dyn Fn(&Object) -> bool) -> Result<Vec<Object>> {
        let (mut below, mut found) = (self.latest.key.rank, Vec::new());
        for _ in 0..MAX_BEGINNINGS {
            let other = self.greatest_seen_below(below, is_seen)?;
            let Some(other) =
                other.filter(|it| it.producer() == self.latest.producer() && it.era().is_some())
            else {
                break;
            };
            below = other.key.rank;
            if other.dot.is_none() && self.is_dated_later(&other) {
                found.push(other);
            }
        }
        Ok(found)
    }

    /// The greatest version without an era that was saved after the latest. Such a file ranks by when it was begun, and a
    /// card that is put back goes on with an earlier one, so the ends of earlier files are asked too.
    fn dated_later_without_era(&self, is_seen: &dyn Fn(&Object) -> bool) -> Result<Option<Object>> {
        let mut below = Rank { major: i64::MIN, ..self.latest.key.rank };
        for passed in 0..MAX_BEGINNINGS {
            let Some(other) = self.greatest_seen_below(below, is_seen)? else { break };
            if (passed == 0 || other.details.part.is_some()) && self.is_dated_later(&other) {
                return Ok(Some(other));
            }
            if other.producer() != self.latest.producer() {
                break;
            }
            below = Rank { minor: i64::MIN, ..other.key.rank };
        }
        Ok(None)
    }

    fn is_dated_later(&self, other: &Object) -> bool {
        let times = [other.details.saved_ns(), self.latest.details.saved_ns()];
        times[0] > times[1] && !times.into_iter().any(is_time_doubtful)
    }

    /// Whether it would make no difference which of the two was last.
    fn is_same(&self, other: &Object) -> bool {
        end_joint(other).is_some() && end_joint(other) == end_joint(self.latest)
    }
}
