//! What follows from the record: which writes are confirmed, which copies may go, and what the archives are to be asked.

use std::ops::Range;

use blindmesh_roster::Roster;
use blindmesh_seal::{MachineId, ONE_OUTBOX, Priority};
use blindmesh_store::Needs;
use rangemap::{RangeMap, RangeSet};

use super::{Fate, Owed};
use crate::cx::Cx;
use crate::limits::{ASKED_STRETCHES, COPIES};
use crate::losses::{set_of, without};
use crate::publisher::WRITES;
use crate::publisher::lineage::Lineage;
use crate::publisher::ranges::{SendRange, SendRanges};
use crate::statement::{key_prefix, short};
use crate::wire::{Question, Standing, Stretch};
use crate::{Confirmed, Keep, Lack};

/// How many stretches of one standing a question names in one log. One place is left for its epoch.
const STRETCHES_OF_A_KIND: usize = (ASKED_STRETCHES - 1) / (3 * Priority::ALL.len());

/// The logs that the record is about.
#[derive(Clone, Copy)]
pub(in crate::publisher) struct Logs<'a> {
    pub ranges: &'a SendRanges,
    pub lineage: &'a Lineage,
}

impl Logs<'_> {
    pub(super) fn all(self) -> impl Iterator<Item = Priority> {
        Priority::ALL.into_iter().filter(move |&log| !self.ranges.of(log).is_empty())
    }

    /// The positions that a log's ranges have passed, in its present outbox and since that was last shifted.
    pub(super) fn landed(self, log: Priority) -> RangeSet<u64> {
        let outbox = self.lineage.outbox(log).unshifted();
        let Some(ours) = self.lineage.in_log(log, outbox.start()..outbox.end()) else {
            return RangeSet::new();
        };
        let ranges = self.ranges.of(log);
        let starts = [ours.start].into_iter().chain(ranges.iter().map(|it| it.end()));
        set_of(starts.zip(ranges).map(|(start, range)| start.max(ours.start)..range.landed.position))
    }

    /// Those that never left. A run that a start has worked out may span them.
    fn holes(self, log: Priority) -> RangeSet<u64> {
        let (shifted, outbox) = (self.lineage.outbox(log), self.lineage.outbox(log).unshifted());
        let holes =
            outbox.rotted_positions().into_iter().chain(outbox.spans_set_aside()).chain(outbox.unused());
        set_of(holes.map(|it| shifted.in_log(it)))
    }

    /// Those of these positions that are in a log, as its outbox numbers them.
    fn in_outbox(self, log: Priority, positions: &RangeSet<u64>) -> Vec<Range<u64>> {
        let (outbox, own) =
            (self.lineage.outbox(log), positions.iter().filter(|it| Priority::at(it.start) == log));
        own.map(|it| outbox.to_outbox(it.start)..outbox.to_outbox(it.end)).collect()
    }
}

impl Owed {
    /// What is lost or unfound, by three archives' word.
    pub(in crate::publisher) fn lacked(&self) -> RangeSet<u64> {
        &self.now.fates.lost() | &self.now.findings.unfound.all()
    }

    /// What only one archive has said that it cannot find.
    pub(in crate::publisher) fn missing(&self) -> RangeSet<u64> {
        without(self.now.findings.missing.clone(), &self.lacked())
    }

    /// What has had its receipts, and has neither a fate nor a run by which to get one.
    pub(in crate::publisher) fn unproved(&self, logs: Logs) -> RangeSet<u64> {
        let known = &(&self.now.fates.all() | &self.lacked()) | &self.now.runs.positions();
        without(self.sent(logs), &known)
    }

    /// Whether a wait can end well only once the archives have answered a question.
    pub(in crate::publisher) fn needs_a_question(&self, logs: Logs) -> bool {
        !self.missing().is_empty()
            || !self.unproved(logs).is_empty()
            || !(&self.now.findings.to_check & &self.now.runs.positions()).is_empty()
    }

    /// What readers can hear of only from this machine: a quorum had its announcement, or it is lost, and has left no trace.
    pub(in crate::publisher) fn traceless(&self) -> RangeSet<u64> {
        let is_traceless = |fate| fate == Fate::Traceless;
        let unfound = &self.now.findings.unfound.positions(is_traceless) & &self.now.fates.announced();
        &self.now.fates.positions(is_traceless) | &unfound
    }

    /// What is lost, and what is unfound, but for what has been written off here or by an admin.
    pub(in crate::publisher) fn untold(&self, roster: &Roster, me: MachineId) -> [RangeSet<u64>; 2] {
        let lost = self.now.fates.positions(|fate| matches!(fate, Fate::Lost | Fate::Traceless));
        [lost, self.now.findings.unfound.all()]
            .map(|it| if it.is_empty() { it } else { without(it, &retracted(roster, me)) })
    }

    /// The names of the archives that may have what is unfound.
    pub(in crate::publisher) fn unheard(&self, roster: &Roster) -> Vec<String> {
        let unheard = roster.archives().filter(|it| self.now.findings.unheard.contains(&key_prefix(it.id)));
        unheard.map(|it| it.name.to_string()).collect()
    }

    pub(in crate::publisher) fn confirmed(&self, logs: Logs) -> Confirmed {
        let accounts = self.now.runs.iter().filter(|run| run.is_of_losses());
        let mut lacks = Vec::from_iter(accounts.map(|run| (run.positions(), Lack::Unannounced)));
        let (mut released, mut rotted) = (Vec::new(), Vec::new());
        let stretches = [
            (self.unannounced(logs), Lack::Unannounced),
            (self.missing(), Lack::Missing),
            (self.now.findings.unfound.all(), Lack::Unfound),
            (self.now.fates.lost(), Lack::Lost),
        ];
        for log in logs.all() {
            let outbox = logs.lineage.outbox(log).unshifted();
            // Read first, since whatever the cursor passes has been judged by then.
            released.push(outbox.cursor().position);
            lacks.extend(outbox.spans_set_aside().into_iter().map(|positions| (positions, Lack::Unsent)));
            rotted.extend(outbox.rotted_positions());
            for (positions, lack) in &stretches {
                lacks.extend(logs.in_outbox(log, positions).into_iter().map(|it| (it, *lack)));
            }
        }
        Confirmed::new(released, lacks, rotted)
    }

    /// It names all that has had its receipts, and the `copies` that the store has. A log with very many holes does not fit, so
    /// that has its latest stretches named, and this `page` of the others.
    pub(in crate::publisher) fn question(&self, logs: Logs, copies: &RangeSet<u64>, page: usize) -> Question {
        let (fates, findings, sent) = (&self.now.fates, &self.now.findings, self.sent(logs));
        let mut standings = RangeMap::new();
        for (positions, standing) in [
            (&sent | copies, Standing::Replicated),
            (without(&fates.announced() & &sent, &self.now.runs.positions()), Standing::Announced),
        ] {
            standings.extend(without(positions, &fates.lost()).into_iter().map(|it| (it, standing)));
        }
        let unproved = without(&self.unproved(logs) | &findings.to_check, &self.lacked());
        let wanted_back = self.lacked().into_iter().chain(unproved);
        let mut tips = findings.tips.clone();
        let fronts = logs.all().map(|log| logs.ranges.front(log));
        tips.extend(fronts.filter_map(|it| Some((it.position, short(it.prev?)))));
        let mut stretches = Vec::new();
        for (positions, standing) in
            standings.clone().into_iter().chain(wanted_back.map(|it| (it, Standing::Lost)))
        {
            let within = findings.tips.range(positions.start + 1..positions.end).map(|(&end, _)| end);
            let mut start = positions.start;
            for end in within.chain([positions.end]) {
                stretches.push(Stretch { start, count: end - start, standing, tip: tips.get(&end).copied() });
                start = end;
            }
        }
        let kind = |it: &Stretch| (Priority::at(it.start), it.standing as u8);
        stretches.sort_by_key(kind);
        let named =
            stretches.chunk_by(|one, next| kind(one) == kind(next)).flat_map(|all| one_page(all, page));
        let earlier = self.earlier_tips.0.iter().filter_map(|&(end, tip)| {
            let standing = *standings.get(&(end - 1))?;
            Some(Stretch { start: end - 1, count: 1, standing, tip: Some(tip) })
        });
        let mut named = Vec::from_iter(named.copied().chain(earlier).take(ASKED_STRETCHES - 1));
        named.sort_by_key(|it| it.start);
        named.extend((!named.is_empty()).then(|| Stretch::of_epoch(findings.epoch)));
        Question(named)
    }

    /// Has no delta rest on what is lost or unfound, and has the watched files saved again that had a part there. Nobody wants back
    /// what an admin has retracted.
    pub(super) fn tell_outboxes(&self, cx: &Cx, logs: Logs) {
        let lacked = self.lacked();
        if lacked.is_empty() && logs.lineage.outboxes().iter().all(|it| it.gone().is_none()) {
            return;
        }
        let wanted = without(lacked.clone(), &retracted(cx.roster, cx.me()));
        for log in logs.all() {
            let outbox = logs.lineage.outbox(log).unshifted();
            let ours = set_of(Some(logs.lineage.outbox(log).in_log(outbox.start()..outbox.end())));
            logs.in_outbox(log, &(&lacked & &ours))
                .into_iter()
                .for_each(|positions| outbox.note_gone(positions));
            outbox.set_to_save_again(logs.in_outbox(log, &(&wanted & &ours)));
        }
    }

    /// Says which of a gateway's copies may not go as spares do. One archive's word must not fill a card, so what is only
    /// missing is kept as if it were not confirmed.
    pub(in crate::publisher) fn tell_store(&self, cx: &mut Cx, logs: Logs) {
        if cx.config.keep != Keep::Own {
            return;
        }
        let mut unconfirmed = &(&self.unannounced(logs) | &self.missing()) | &self.now.findings.to_check;
        // With all that has yet to land, this stays the same from one batch to the next.
        let to_land = |it: &SendRange| {
            it.landed.position..it.end().min(it.landed.position.next_multiple_of(ONE_OUTBOX) + ONE_OUTBOX)
        };
        unconfirmed.extend(set_of(logs.ranges.all().iter().map(to_land)));
        let [lost, unfound] = self.untold(cx.roster, cx.me());
        unconfirmed.extend(&lost | &unfound);
        let needs = Needs { unconfirmed, bases: self.bases.clone(), last_copies: self.last_copies(cx) };
        cx.store.writable(WRITES).set_needs(needs);
    }

    /// What is lost or unfound, unless three archives have stored our copies of it. Then only its keys are lacking, and we have none.
    pub(in crate::publisher) fn last_copies(&self, cx: &Cx) -> RangeSet<u64> {
        let mut stored_by: [RangeSet<u64>; COPIES] = Default::default();
        for theirs in cx.roster.archives().filter_map(|it| self.now.findings.sealed.get(&key_prefix(it.id))) {
            let mut theirs = set_of(theirs.iter().cloned());
            for so_many in &mut stored_by {
                (*so_many, theirs) = (&*so_many | &theirs, &*so_many & &theirs);
            }
        }
        let [lost, unfound] = self.untold(cx.roster, cx.me());
        without(&lost | &unfound, &stored_by[COPIES - 1])
    }

    /// What has had its receipts, and is neither lacked nor known to be announced.
    fn unannounced(&self, logs: Logs) -> RangeSet<u64> {
        &self.now.runs.positions() | &self.unproved(logs)
    }

    /// The positions of the present outboxes that have had their receipts.
    fn sent(&self, logs: Logs) -> RangeSet<u64> {
        let landed = logs.all().flat_map(|log| without(logs.landed(log), &logs.holes(log)));
        without(landed.collect(), &self.now.findings.skipped)
    }
}

fn retracted(roster: &Roster, me: MachineId) -> RangeSet<u64> {
    set_of(roster.retracted_positions(me).map(|at| at..at.saturating_add(1)))
}

/// The latest stretches, and one page of the others.
fn one_page(all: &[Stretch], page: usize) -> impl Iterator<Item = &Stretch> {
    let length = STRETCHES_OF_A_KIND / 2;
    let (older, latest) = all.split_at(all.len().saturating_sub(STRETCHES_OF_A_KIND - length));
    let first = page % older.len().div_ceil(length).max(1) * length;
    older.iter().skip(first).take(length).chain(latest)
}
