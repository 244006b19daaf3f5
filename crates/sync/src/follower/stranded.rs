//! What dark archives left stranded. It is saved and passed on, so that even a node that never heard
//! them reports the loss.
//!
//! Hearsay ends with its teller's removal, so it is never passed on as our own. What an archive has told us at first hand
//! goes on under that archive's name. What came at second hand goes no further.
//!
//! To an archive that is cut off, all that it lacks is stranded. So a long list is told a little at a time, and most of it
//! is never told, since the others have been heard again before its turn.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::announce::in_frames;
use super::claims::Word;
use super::need::Ours;
use super::{Claims, producers};
use crate::chores::{Backlog, Slice};
use crate::cx::Cx;
use crate::limits::STRANDED_RUNS;
use crate::wire::{Message, ProducerRuns};
use crate::{ConnId, Now};

/// What dark archives told us themselves, and what others told us of them.
const STRANDED_FILE: &str = "stranded";
const HEARSAY_FILE: &str = "hearsay";
/// New followers are told of this many producers at once, if every archive comes to follow us together.
const PRODUCERS_IN_GREETINGS: usize = 4_096;
/// In a round, all followers together are told of so many. That is about a megabit a second.
const PRODUCERS_PER_ROUND: usize = 1_024;
const ROUND: Duration = Duration::from_secs(1);

/// Goes up with each change to what is stranded.
type Serial = u64;

#[derive(Default)]
pub(super) struct Stranded {
    /// What no live archive claims, and when that last changed.
    to_tell: BTreeMap<MachineId, (Serial, Vec<DarkRuns>)>,
    by_serial: BTreeMap<Serial, MachineId>,
    serial: Serial,
    /// Each follower has been told of every change up to here.
    told: BTreeMap<ConnId, Serial>,
    /// When the present round ends, and how many producers it may yet tell of.
    round: (Now, usize),
    /// What we lack, of all that dark archives told us themselves.
    to_save: BTreeMap<MachineId, Vec<DarkRuns>>,
    is_unsaved: bool,
    /// The version of the claims in which those were found, but for the `backlog`. `None` if all have to be found again.
    found_in: Option<u64>,
    backlog: Backlog,
}

/// Some runs of one producer on a dark archive.
#[derive(PartialEq)]
struct DarkRuns {
    archive: MachineId,
    witness: MachineId,
    runs: Vec<Run>,
}

impl Stranded {
    pub fn load(cx: &mut Cx, claims: &mut Claims) {
        for (archive, runs) in cx.load_state::<BTreeMap<_, _>>(STRANDED_FILE) {
            Self::on_stranded(cx, claims, archive, Word { sender: cx.me(), witness: cx.me() }, runs);
        }
        for (archive, word, runs) in cx.load_state::<Vec<_>>(HEARSAY_FILE) {
            Self::on_stranded(cx, claims, archive, word, vec![runs]);
        }
    }

    /// Hearsay. It can show that objects exist, and so raise the alarm, but never counts as a copy.
    pub fn on_stranded(
        cx: &Cx,
        claims: &mut Claims,
        archive: MachineId,
        word: Word,
        stranded: Vec<ProducerRuns>,
    ) {
        if claims.get(word.sender).is_none() || claims.get(word.witness).is_none() {
            return;
        }
        if claims.get(archive).is_none_or(|holder| holder.is_live) || cx.conns.to_archive(archive).is_some() {
            return;
        }
        for ProducerRuns { producer, mut runs } in stranded {
            if cx.is_writer(producer) {
                runs.truncate(STRANDED_RUNS);
                claims.hear_of(archive, word, producer, &runs);
            }
        }
    }

    /// Begins to bring a new follower up to date.
    pub fn greet(&mut self, cx: &mut Cx, conn: ConnId) {
        self.told.insert(conn, 0);
        self.tell(cx, conn, PRODUCERS_IN_GREETINGS.div_ceil(cx.roster.archives().len().max(1)));
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.told.remove(&conn);
    }

    pub fn on_roster_changed(&mut self) {
        self.found_in = None;
    }

    /// Saves what only dark archives had, and tells followers, so that every node reports the same loss.
    pub fn announce(&mut self, cx: &mut Cx, claims: &Claims, slice: &Slice) {
        if !self.is_under_way() && self.found_in != Some(claims.version()) {
            let since = self.found_in.replace(claims.version());
            let has_changed = |&it: &MachineId| since.is_none_or(|since| claims.may_have_changed(it, since));
            self.backlog.extend(producers(cx.roster).filter(has_changed));
            self.is_unsaved |= since.is_none();
        }
        let mut backlog = std::mem::take(&mut self.backlog);
        slice.work_off(&mut backlog, |lot| self.find_changes(cx, claims, lot));
        self.backlog = backlog;
        if self.is_under_way() {
            return;
        }
        if std::mem::take(&mut self.is_unsaved) {
            self.save(cx);
        }
        save_hearsay(cx, claims);
        if cx.now >= self.round.0 {
            self.round = (cx.now + ROUND, PRODUCERS_PER_ROUND);
        }
        let mut behind = Vec::from_iter(self.told.iter().map(|(&conn, &told)| (told, conn)));
        behind.sort_unstable();
        for (_, conn) in behind {
            self.round.1 -= self.tell(cx, conn, self.round.1);
        }
    }

    pub fn is_under_way(&self) -> bool {
        !self.backlog.is_empty()
    }

    fn find_changes(&mut self, cx: &Cx, claims: &Claims, producers: Vec<MachineId>) {
        let me = cx.me();
        for producer in producers {
            let live = claims.live_runs(producer).flat_map(|(_, runs)| runs).map(Run::positions);
            self.set(
                producer,
                find(cx, claims, producer, |word| word.sender == word.witness, live.collect()),
            );
            // Those that are live now may be dark by our next start, and any teller removed. So what we save counts on neither.
            let own = find(cx, claims, producer, |word| word.sender == me, RangeSet::new());
            self.is_unsaved |= self.to_save.remove(&producer).unwrap_or_default() != own;
            self.to_save.extend((!own.is_empty()).then_some((producer, own)));
        }
    }

    fn set(&mut self, producer: MachineId, stranded: Vec<DarkRuns>) {
        if self.to_tell.get(&producer).is_some_and(|(_, before)| *before == stranded) {
            return;
        }
        if let Some((serial, _)) = self.to_tell.remove(&producer) {
            self.by_serial.remove(&serial);
        }
        if !stranded.is_empty() {
            self.serial += 1;
            self.by_serial.insert(self.serial, producer);
            self.to_tell.insert(producer, (self.serial, stranded));
        }
    }

    /// Tells a follower of so many more producers at `most`, and says how many.
    fn tell(&mut self, cx: &mut Cx, conn: ConnId, most: usize) -> usize {
        let Some(told) = self.told.get_mut(&conn).filter(|_| !cx.out.is_backed_up(conn)) else { return 0 };
        let (mut news, mut count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for (&serial, &producer) in self.by_serial.range((Excluded(*told), Unbounded)).take(most) {
            for DarkRuns { archive, witness, runs } in &self.to_tell[&producer].1 {
                news.entry((*archive, *witness))
                    .or_default()
                    .push(ProducerRuns { producer, runs: runs.clone() });
            }
            (*told, count) = (serial, count + 1);
        }
        for ((archive, witness), runs) in news {
            let witness = Some(witness).filter(|&witness| witness != cx.me());
            in_frames(runs)
                .into_iter()
                .for_each(|runs| cx.send(conn, &Message::Stranded { archive, runs, witness }));
        }
        count
    }

    fn save(&self, cx: &mut Cx) {
        let mut by_archive = BTreeMap::<_, Vec<_>>::new();
        for (&producer, stranded) in &self.to_save {
            for DarkRuns { archive, runs, .. } in stranded {
                by_archive.entry(*archive).or_default().push(ProducerRuns { producer, runs: runs.clone() });
            }
        }
        cx.save_state_if_changed(STRANDED_FILE, &by_archive);
    }
}

fn save_hearsay(cx: &mut Cx, claims: &Claims) {
    let mut hearsay = Vec::new();
    for (archive, holder) in claims.iter().filter(|(_, holder)| holder.is_believed()) {
        for (word, producer, runs) in holder.hearsay().filter(|(word, ..)| word.sender != cx.me()) {
            if !Ours::on(&cx.store, Shelf::Listed, producer).gaps(runs).is_empty() {
                hearsay.push((archive, word, ProducerRuns { producer, runs: runs.to_vec() }));
            }
        }
    }
    cx.save_state_if_changed(HEARSAY_FILE, &hearsay);
}

/// The dark archives' runs of a producer that have an object which is neither ours nor `known`. One archive's word for
/// each is enough. A node that is far behind, and takes twenty archives for dark, would otherwise have twenty
/// whole have-lists to tell.
fn find(
    cx: &Cx,
    claims: &Claims,
    producer: MachineId,
    is_told: impl Fn(Word) -> bool,
    mut known: RangeSet<u64>,
) -> Vec<DarkRuns> {
    let (own, mut stranded) = (Word { sender: cx.me(), witness: cx.me() }, Vec::new());
    for (archive, holder) in claims.claimers_of(producer).filter(|(_, it)| !it.is_live && it.is_believed()) {
        let words = [(own, holder.first_hand(producer))].into_iter().chain(holder.hearsay_of(producer));
        for (word, claimed) in words.filter(|&(word, _)| is_told(word)) {
            let mut unknown = Ours::on(&cx.store, Shelf::Listed, producer).gaps(claimed);
            known.iter().for_each(|positions| unknown.remove(positions.clone()));
            if !unknown.is_empty() {
                let runs = runs_to_tell(claimed, &unknown);
                known.extend(runs.iter().map(Run::positions));
                stranded.push(DarkRuns { archive, witness: word.witness, runs });
            }
        }
    }
    stranded.shrink_to_fit();
    stranded
}

/// A liar may have claimed anything before it went dark. So of many runs only a few are told: enough to
/// raise the alarm.
fn runs_to_tell(claimed: &[Run], unknown: &RangeSet<u64>) -> Vec<Run> {
    let is_told = |run: &&Run| claimed.len() <= STRANDED_RUNS || unknown.overlaps(&run.positions());
    claimed.iter().filter(is_told).take(STRANDED_RUNS).copied().collect()
}

#[cfg(test)]
mod tests {
    use blindmesh_roster::Role;
    use blindmesh_seal::BatchId;

    use super::*;
    use crate::chores::Chores;
    use crate::kit::{ADMIN, ARCHIVES, Kit, id, request};

    #[test]
    fn a_long_list_is_told_a_little_at_a_time_and_only_while_it_is_true() {
        let (mut kit, mut claims, mut stranded) =
            (Kit::new(ARCHIVES[0]), Claims::default(), Stranded::default());
        let names = Vec::from_iter((0..2_000).map(|number| format!("gauge-{number}")));
        kit.admit_beyond_limits(ADMIN, names.iter().map(|name| request(name, Role::Gateway)));
        claims.set_archives(&kit.roster, id(ARCHIVES[0]), kit.now);
        let runs = vec![Run { start: 0, end: 1, base: None, tip: BatchId::from_bytes([1; 32]) }];
        let list = names.iter().map(|name| ProducerRuns { producer: id(name), runs: runs.clone() });
        claims.apply(id(ARCHIVES[1]), list.collect(), true);
        Chores::run(&mut kit.cx(), |cx, slice| stranded.announce(cx, &claims, slice));
        let told = |kit: &mut Kit, conn| {
            let count = |it| if let Message::Stranded { runs, .. } = it { runs.len() } else { 0 };
            kit.advance(ROUND);
            kit.sent(conn).into_iter().map(count).sum::<usize>()
        };

        let [early, late] = [ARCHIVES[2], ARCHIVES[3]].map(|name| kit.connect(name));
        stranded.greet(&mut kit.cx(), early);
        for expected in [820, 1_024, 156, 0] {
            assert_eq!(told(&mut kit, early), expected);
            Chores::run(&mut kit.cx(), |cx, slice| stranded.announce(cx, &claims, slice));
        }

        stranded.greet(&mut kit.cx(), late);
        assert_eq!(told(&mut kit, late), 820);
        claims.excuse(id(ARCHIVES[1]), Now::MAX, true);
        claims.refresh_liveness(kit.now);
        Chores::run(&mut kit.cx(), |cx, slice| stranded.announce(cx, &claims, slice));
        assert_eq!(told(&mut kit, late), 0);
    }
}
