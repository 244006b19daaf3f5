//! The latest report of each gateway, as archives and analysts keep it.
//!
//! The archive that a gateway visits stamps what it hears, and tells its followers. The greater stamp wins, so all
//! agree however late, or by whatever way, a report comes.
//!
//! Reports are hearsay, with three safeguards. Trouble is passed on only with the signature of the machine that heard of it,
//! and is forgotten when that is removed. And a loss stops reads only if its gateway has signed it,
//! and is then kept whatever is said later, but for a later loss on the same disk. And an alert that it has signed stands
//! until it signs that it has ended.

mod lost;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{EraId, MachineId, ONE_OUTBOX};
use blindmesh_store::{Disk, files};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use self::lost::{Lost, LostObjects};
use super::{Fault, Faults};
use crate::cx::Cx;
use crate::limits::CARRIED_REPORTS;
use crate::wire::{Alarm, Backlog, LostObject, Message, RelayedReport, Report, Span, Takeover, Unused};
use crate::{ConnId, HAD_LOSSES_FILE, Now, REPORTS_FILE, START_OF_2020};

/// Figures are gathered for this long before they are passed on, and alerts before they are saved.
const GATHER_FOR: Duration = Duration::from_secs(2);
const PER_MESSAGE: usize = 1024;
/// More than any clock can show.
const CLOCK_LIMIT_MS: u64 = 1 << 43;
/// Of how many of a gateway's disks a loss is kept.
const DISKS: usize = 8;
/// An alarm with a greater serial has it from a clock.
const COUNTED_SERIALS: u64 = 1 << 24;

/// What a gateway last said of itself. Sizes are in bytes, to the nearest thousand above.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayReport {
    /// How long ago it said so. Unknown if that was before this node started, and no other node could say.
    pub ago_s: Option<u64>,
    /// The codes of its alerts.
    pub alerts: Vec<String>,
    /// How many objects it then had waiting, that this node does not list yet.
    pub waiting_objects: u64,
    /// About how large those are.
    pub waiting_bytes: u64,
    /// How long ago it last saved an object, as far as it has told.
    pub saved_ago_s: Option<u64>,
    /// What its link had cost that month.
    pub spent: u64,
    /// Its monthly budget.
    pub budget: Option<u64>,
    /// What compression had spared its link that month.
    pub spared: u64,
}

/// What a producer has said of the holes in its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// If it has lost objects, or cannot read some: the position before which it has nothing left to send, but
    /// what is `kept`. Unlike the absence of a backlog, that stays true however old the report is.
    pub done_before: Option<u64>,
    /// Whether it has yet to write those off.
    pub has_alert: bool,
    /// Whether those two are its own word, and not only an archive's. Those below always are.
    pub is_signed: bool,
    /// As in its [`Report`].
    pub kept: Option<Span>,
    /// As in its [`Report`].
    pub takeover: Option<Takeover>,
    /// As in its [`Report`].
    pub unused: Option<Unused>,
    /// Whether the loss is from a report that a later visit has overruled, as another disk's does.
    pub is_overruled: bool,
    /// The losses that it has signed for, and that its latest report leaves out: one for each disk.
    pub overruled: [Option<SignedLoss>; DISKS],
    /// Objects that it has signed that it lost, whenever that was.
    pub lost: LostObjects,
}

/// One disk's last word on what it had lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedLoss {
    /// As in its [`Report`].
    pub done_before: u64,
    /// If not, it was only unable to read some, and may have read them since.
    pub is_sure: bool,
    /// Whether it had yet to write the loss off.
    pub has_alert: bool,
    /// Its era, if it had yet to publish anything that shows that era.
    pub unshown_era: Option<EraId>,
}

impl Account {
    pub(crate) fn of(report: &Report, has_alert: bool, is_signed: bool) -> Self {
        let (done_before, kept, takeover, unused) = report.of_holes();
        // A gap that nothing follows is no loss at the log's end.
        let last_gap = unused.into_iter().flatten().find(|gap| Some(gap.end) == done_before);
        let done_before = last_gap.map(|gap| gap.start).or(done_before);
        Self { done_before, has_alert, is_signed, kept, takeover, unused, ..Self::default() }
    }
}

#[derive(Default)]
pub(crate) struct Reports {
    gateways: BTreeMap<MachineId, Visits>,
    unrelayed: BTreeSet<MachineId>,
    next_relay: Now,
    /// When the alerts or losses first differed from those in the file.
    unsaved_since: Option<Now>,
    /// Whether a signed loss is among that. A rescue of this folder would miss it, so it is not gathered.
    has_unsaved_loss: bool,
}

/// A gateway's latest visit of each kind. A silent one has no figures, so it must not take the place of one that had.
#[derive(Clone, Default)]
struct Visits {
    reported: Option<Heard>,
    silent: Option<Heard>,
    /// The furthest loss that each of its disks has signed for, with the one last reported at the end. Any archive could
    /// make up a later report that has none, or repeat another disk's.
    losses: Vec<Heard>,
    lost: Lost,
    /// The last that it has signed of its alerts.
    alarm: Option<RelayedReport>,
}

#[derive(Clone, Copy)]
struct Heard {
    visit: RelayedReport,
    learned_at: Now,
}

impl Heard {
    fn faults(&self) -> Faults {
        self.visit.report.map(|report| report.faults).unwrap_or_default()
    }

    fn troubles(&self) -> impl PartialEq {
        (self.faults(), self.visit.report.unwrap_or_default().of_holes())
    }

    /// `unused` is what has turned out since to have had no object.
    fn signed_loss(&self, unused: Option<Unused>) -> Option<SignedLoss> {
        let report = self.visit.word_on_holes()?;
        let report = Report { unused: report.unused.or(unused), ..report };
        let Account { done_before, kept, takeover, .. } = Account::of(&report, false, true);
        let (has_alert, unshown_era) = (report.faults.contains(Fault::SavedLost), takeover.map(|it| it.era));
        Some(SignedLoss { done_before: done_before?, is_sure: kept.is_none(), has_alert, unshown_era })
    }

    fn signed_end(&self) -> Option<u64> {
        self.visit.word_on_holes()?.done_before
    }

    /// Of two with one stamp, the one with more alerts wins, and then the one whose age is known.
    fn rank(&self) -> (u64, Faults, bool) {
        (self.visit.stamp_ms, self.faults(), self.visit.age_ms.is_some())
    }

    /// Whether this is later than the alarm of our report, and leaves out one of its alerts. A report that its gateway has
    /// signed is left to [`Reports::correct`], since a courier may have brought it.
    fn is_ended_by(&self, later: &Alarm) -> bool {
        let own = self.visit.report.and_then(|it| it.alarm).filter(|_| !self.visit.is_gateways_word());
        own.is_some_and(|it| it.is_ended_by(later))
    }

    /// Trouble that nobody has signed for would become our word, and outlast whoever made it up.
    fn may_pass_on(&self) -> bool {
        !self.visit.tells_of_trouble() || self.visit.signature.is_some() || self.visit.is_gateways_word()
    }

    fn known_for_ms(&self, now: Now) -> u64 {
        now.saturating_sub(self.learned_at).as_millis().try_into().unwrap_or(u64::MAX)
    }

    fn age_ms(&self, now: Now) -> Option<u64> {
        Some(self.visit.age_ms?.saturating_add(self.known_for_ms(now)))
    }
}

impl Visits {
    fn iter(&self) -> impl Iterator<Item = &Heard> {
        self.reported.iter().chain(&self.silent)
    }

    /// The same, behind the signed losses that have since been overruled.
    fn all(&self) -> impl Iterator<Item = &Heard> {
        let is_overruled = |loss: &&Heard| self.reported.is_none_or(|it| it.rank() != loss.rank());
        self.losses.iter().filter(is_overruled).chain(self.iter())
    }

    /// Keeps a signed loss if it goes further than ours of that disk, or `is_latest` and does not fall short. Says whether
    /// it is another.
    fn note_loss(&mut self, heard: Heard, is_latest: bool) -> bool {
        let Some(theirs) = heard.signed_end() else { return false };
        let is_same_disk =
            |it: &Heard| it.signed_end().is_some_and(|ours| ours.abs_diff(theirs) < ONE_OUTBOX);
        let ours = self.losses.iter().filter(|it| is_same_disk(it)).filter_map(Heard::signed_end).max();
        let is_full = ours.is_none() && self.losses.len() == DISKS;
        let is_kept = ours < Some(theirs) && !is_full || is_latest && ours <= Some(theirs);
        if is_kept {
            self.losses.retain(|it| !is_same_disk(it));
            self.losses.drain(..usize::from(is_full));
            self.losses.insert(if is_latest || ours.is_some() { self.losses.len() } else { 0 }, heard);
        }
        is_kept && ours != Some(theirs)
    }

    fn latest(&self) -> Option<&Heard> {
        self.iter().max_by_key(|heard| heard.rank())
    }

    /// Those of its latest visit. A courier can bring a report late, and its alarm then shows that it has been outdone.
    /// Only a clock orders two disks' alarms.
    fn faults(&self) -> Faults {
        let own =
            self.latest().and_then(|it| it.visit.report?.alarm).filter(|it| it.serial > COUNTED_SERIALS);
        match self.alarm.and_then(|it| it.alarm).zip(own) {
            Some((standing, own)) if standing.serial > own.serial => standing.faults,
            _ => self.latest().map(Heard::faults).unwrap_or_default(),
        }
    }

    fn signed_faults(&self) -> Faults {
        self.alarm.and_then(|it| it.alarm).map(|alarm| alarm.faults).unwrap_or_default()
    }

    /// Whether this is later than the alerts that it has signed, and leaves one of them out.
    fn is_ended_by(&self, later: &Alarm) -> bool {
        self.alarm.and_then(|it| it.alarm).is_some_and(|it| it.is_ended_by(later))
    }

    /// Moves its visits back together, until none is stamped later than this. Says whether any was.
    fn take_stamps_back(&mut self, to_ms: u64) -> bool {
        let ahead_ms = self.latest().map_or(0, |it| it.visit.stamp_ms.saturating_sub(to_ms));
        for heard in self.reported.iter_mut().chain(&mut self.silent) {
            heard.visit.stamp_ms = heard.visit.stamp_ms.saturating_sub(ahead_ms);
        }
        ahead_ms > 0
    }

    /// Those of its latest visit, and those that it has signed and not ended.
    fn alerts(&self) -> Faults {
        self.faults().iter().chain(self.signed_faults().iter()).collect()
    }

    /// What it has signed apart from any report.
    fn words(&self) -> impl Iterator<Item = RelayedReport> {
        self.lost.relayed().chain(self.alarm)
    }

    fn report(&self) -> Report {
        self.reported.and_then(|heard| heard.visit.report).unwrap_or_default()
    }

    /// Whether the gateway has signed a later word on its holes than this, which it made when its outbox began at `front`.
    fn outdates(&self, report: &Report, front: u64) -> bool {
        let Some(ours) = self.reported.and_then(|heard| heard.visit.word_on_holes()) else { return false };
        let reach = report.done_before.unwrap_or(front.saturating_sub(1));
        let rank = |takeover: Takeover| (takeover.era, takeover.waiting.start);
        ours.done_before.is_some_and(|done| reach < done && done - reach < ONE_OUTBOX)
            || ours.takeover.zip(report.takeover).is_some_and(|(ours, theirs)| rank(ours) > rank(theirs))
    }

    fn saved_ago_s(&self, now: Now) -> Option<u64> {
        let heard = self.reported?;
        Some((heard.age_ms(now)? / 1_000).saturating_add(heard.visit.report?.saved_ago_s?.into()))
    }

    /// Whether it has ever signed for a loss.
    fn has_losses(&self) -> bool {
        !self.losses.is_empty() || self.lost.relayed().next().is_some()
    }

    fn relayed(&self, now: Now) -> impl Iterator<Item = RelayedReport> {
        let passed_on = self.all().filter(|heard| heard.may_pass_on());
        let passed_on =
            passed_on.map(move |heard| RelayedReport { age_ms: heard.age_ms(now), ..heard.visit });
        self.words().chain(passed_on)
    }
}

impl Reports {
    /// Takes up what was known when an alert last began or ended.
    pub fn start(&mut self, cx: &mut Cx) {
        // So that it is written only if it is missing.
        cx.load_state::<bool>(HAD_LOSSES_FILE);
        for visit in cx.load_state::<Vec<RelayedReport>>(REPORTS_FILE) {
            if self.take_word(cx, &visit) {
                continue;
            }
            // Earlier versions did not note who had told them.
            let is_ours = visit.tells_of_trouble() && visit.heard_by.is_none();
            let visit = if is_ours { visit.vouched_for(cx.signer) } else { visit };
            self.take(cx.now, RelayedReport { age_ms: None, ..visit });
        }
        (self.unrelayed, self.unsaved_since, self.has_unsaved_loss) = Default::default();
        self.mark_losses(cx);
        self.on_roster_changed(cx);
    }

    pub fn on_roster_changed(&mut self, cx: &Cx) {
        for visits in self.gateways.values_mut() {
            if visits.reported.take_if(|heard| !has_backing(cx.roster, &heard.visit)).is_some() {
                self.unsaved_since.get_or_insert(cx.now);
            }
        }
        self.take_stamps_back(cx);
    }

    /// A laptop tells no archive of its stamps, so none would ever run on from one that a liar told it alone. It takes
    /// them back to its own clock, and the lie then ends with the first report after the liar's removal.
    fn take_stamps_back(&mut self, cx: &Cx) {
        if cx.role != Role::Analyst || (cx.config.clock)().is_none() {
            return;
        }
        for visits in self.gateways.values_mut() {
            if visits.take_stamps_back(clock_ms(cx)) {
                self.unsaved_since.get_or_insert(cx.now);
            }
        }
    }

    /// An honest stamp may have run on from a lie that the archives have since dropped, and no later one would pass it.
    /// So once a gateway has signed the end of an alert, a laptop lets its report yield to the latest visit that comes with
    /// that word. The word alone will not do, since it may be an earlier disk's.
    fn give_way(&mut self, cx: &Cx, relayed: &[RelayedReport]) {
        for (gateway, alarm) in relayed.iter().filter_map(|it| Some((it.gateway, it.alarm?))) {
            let Some(visits) = self.gateways.get_mut(&gateway) else { continue };
            let Some(ours) = visits.latest().filter(|it| it.is_ended_by(&alarm)) else { continue };
            let theirs = relayed.iter().filter(|it| it.gateway == gateway).map(|it| it.stamp_ms).max();
            if let Some(stamp_ms) = theirs.filter(|it| (1..ours.visit.stamp_ms).contains(it))
                && alarm.is_signed_by(cx.roster.mesh(), gateway)
            {
                visits.take_stamps_back(stamp_ms - 1);
                self.unsaved_since.get_or_insert(cx.now);
            }
        }
    }

    /// A gateway has checked in with us, or an analyst has, and may have a loss to report. If its alerts or losses have
    /// changed, they are saved at once, and this says so.
    pub fn on_visit(&mut self, cx: &mut Cx, conn: ConnId, report: Option<Report>) -> bool {
        let unsaved_since = self.unsaved_since.take();
        self.take_visit(cx, conn, report);
        let has_changed = self.unsaved_since.is_some();
        if has_changed {
            self.save(cx);
        } else {
            self.unsaved_since = unsaved_since;
        }
        has_changed
    }

    fn take_visit(&mut self, cx: &mut Cx, conn: ConnId, report: Option<Report>) {
        let gateway = cx.conns.get(conn).map(|open| open.peer).filter(|&peer| is_recorded(cx.roster, peer));
        let Some(gateway) = gateway else { return };
        for lost in report.into_iter().flat_map(Report::lost_objects) {
            self.take_lost(cx, gateway, lost, None);
        }
        let Report { faults, alarm, .. } = report.unwrap_or_default();
        alarm.into_iter().for_each(|alarm| self.take_alarm(cx, gateway, alarm));
        // Its visitor has forgotten what it signed, or has not been heard to end it.
        let standing = self.gateways.get(&gateway).filter(|known| known.signed_faults() != faults);
        if let Some(standing) = standing.and_then(|known| known.alarm) {
            cx.send(conn, &Message::Reports(vec![standing]));
        }
        let visit = self.stamp(cx, gateway, report.map(|report| report.checked(cx.roster.mesh(), gateway)));
        self.take(cx.now, if visit.tells_of_trouble() { visit.vouched_for(cx.signer) } else { visit });
        self.unrelayed.insert(gateway);
    }

    /// A courier has brought the report of a gateway whose outbox began at `front`. It may be weeks old, so it counts only
    /// for a loss or the end of one, and not if we know of a later loss; or if its number shows that it ends an alert.
    pub fn on_carried(&mut self, cx: &mut Cx, gateway: MachineId, report: Report, front: u64) {
        let report = report.checked(cx.roster.mesh(), gateway);
        let known = self.gateways.get(&gateway).cloned().unwrap_or_default();
        let is_stale = known.outdates(&report, front);
        let is_of_loss = report.tells_of_holes() || known.alerts().contains(Fault::SavedLost);
        let is_cure = |it: Alarm| known.is_ended_by(&it) && it.is_signed_by(cx.roster.mesh(), gateway);
        let is_cure = report.alarm.is_some_and(|alarm| alarm.faults == report.faults && is_cure(alarm));
        let counts = is_of_loss && !is_stale || is_cure;
        let is_taken = report.signature.is_some() && is_recorded(cx.roster, gateway) && counts;
        if is_taken {
            report.alarm.into_iter().for_each(|alarm| self.take_alarm(cx, gateway, alarm));
            let visit = RelayedReport { age_ms: None, ..self.stamp(cx, gateway, Some(report)) };
            self.take(cx.now, visit.vouched_for(cx.signer));
        }
        let news = report.lost_objects().filter(|&lost| self.take_lost(cx, gateway, lost, None)).count();
        if is_taken || news > 0 {
            self.save(cx);
            let archives: Vec<_> = cx.conns.archives().map(|(conn, _)| conn).collect();
            archives.into_iter().for_each(|conn| self.hand_over(cx, conn));
        }
    }

    /// A gateway has imported these from couriers' files. It chooses no stamp, and its own reports come with its visits.
    pub fn on_carried_by_gateway(&mut self, cx: &mut Cx, from: MachineId, carried: Vec<RelayedReport>) {
        for visit in carried.into_iter().take(CARRIED_REPORTS).filter(|it| it.gateway != from) {
            if let Some(report) = visit.report {
                self.on_carried(cx, visit.gateway, report, front_in(&report));
            }
        }
    }

    /// Tells an archive what couriers have brought here, since those gateways may never visit one.
    pub fn hand_over(&self, cx: &mut Cx, conn: ConnId) {
        let me = Some(cx.me());
        let is_carried = |heard: Heard| heard.visit.heard_by == me && heard.visit.is_gateways_word();
        send(cx, &[conn], self.gateways.values().filter(|visits| visits.reported.is_some_and(is_carried)));
        // That all is well is not worth repeating at each connection.
        let others = self.gateways.values().filter(|visits| !visits.reported.is_some_and(is_carried));
        let words =
            others.flat_map(Visits::words).filter(|it| it.alarm.is_none_or(|it| !it.faults.is_empty()));
        send_reports(cx, &[conn], &Vec::from_iter(words));
    }

    /// Has a laptop tell an archive of each signed alert that outranks all that it has just said of that gateway. Whoever
    /// stamped it may have forgotten, and then no later stamp would run on from it.
    pub fn correct(&self, cx: &mut Cx, conn: ConnId, relayed: &[RelayedReport]) {
        let outranks = |ours: Heard| {
            let theirs = relayed.iter().filter(|it| it.gateway == ours.visit.gateway).map(|it| it.stamp_ms);
            theirs.max().is_some_and(|stamp_ms| stamp_ms < ours.visit.stamp_ms)
        };
        let standing = self.gateways.values().filter(|visits| !visits.faults().is_empty());
        let is_news = |ours: Heard| ours.visit.is_gateways_word() && outranks(ours);
        send(cx, &[conn], standing.filter(|visits| visits.reported.is_some_and(is_news)));
    }

    fn stamp(&self, cx: &Cx, gateway: MachineId, mut report: Option<Report>) -> RelayedReport {
        let known = self.gateways.get(&gateway).cloned().unwrap_or_default();
        if let Some(report) = &mut report {
            // These are passed on by themselves, but here an alarm dates the faults.
            (report.lost, report.unread) = (None, None);
            report.alarm.take_if(|alarm| alarm.faults.is_empty());
            report.saved_ago_s = report.saved_ago_s.or_else(|| known.saved_ago_s(cx.now)?.try_into().ok());
        }
        // The last stamp runs on, so that a wrong clock does no harm. Our clock is for the visits that we have missed.
        let running_ms =
            known.latest().map_or(0, |it| it.visit.stamp_ms.saturating_add(it.known_for_ms(cx.now)));
        let stamp_ms = running_ms.max(clock_ms(cx)).saturating_add(1);
        RelayedReport {
            gateway,
            report,
            age_ms: Some(0),
            stamp_ms,
            heard_by: None,
            signature: None,
            lost: None,
            alarm: None,
        }
    }

    /// A laptop may pass on only what a gateway has signed.
    pub fn on_relayed(&mut self, cx: &mut Cx, from: MachineId, relayed: Vec<RelayedReport>) {
        let is_from_archive = is_archive(cx.roster, from);
        if is_from_archive && cx.role == Role::Analyst {
            self.give_way(cx, &relayed[..relayed.len().min(PER_MESSAGE)]);
        }
        // A liar must not leave a stamp that no later one can pass. This bound grows faster than stamps do.
        let greatest_ms = CLOCK_LIMIT_MS + 2 * clock_ms(cx);
        let mut relayed = relayed.into_iter().take(PER_MESSAGE).peekable();
        // A gateway's alarm comes just ahead of its report.
        let mut cured = None;
        while let Some(visit) = relayed.next() {
            let known = self.gateways.get(&visit.gateway);
            if let Some(alarm) = visit.alarm.filter(|it| known.is_some_and(|known| known.is_ended_by(it))) {
                cured = Some((visit.gateway, alarm.faults))
                    .filter(|_| alarm.is_signed_by(cx.roster.mesh(), visit.gateway));
            }
            if !self.take_word(cx, &visit)
                && is_producer(cx.roster, visit.gateway)
                && visit.stamp_ms <= greatest_ms
            {
                let visit = checked(cx.roster, from, visit);
                // A removal ends a gateway's alerts, but brings back nothing that it had lost.
                if !is_recorded(cx.roster, visit.gateway) && visit.word_on_holes().is_none() {
                    continue;
                }
                // Its sender knows that this one is overruled, and needs no correcting.
                let is_later = |next: &RelayedReport| next.gateway == visit.gateway && next.report.is_some();
                if visit.word_on_holes().is_some() && relayed.peek().is_some_and(is_later) {
                    self.take_loss(Heard { visit, learned_at: cx.now }, false);
                } else if (is_from_archive || visit.is_gateways_word()) && has_backing(cx.roster, &visit) {
                    let is_cure = visit.report.is_some_and(|it| cured == Some((visit.gateway, it.faults)));
                    self.take_relayed(cx, from, visit, is_cure);
                }
            }
        }
        if self.has_unsaved_loss {
            self.save(cx);
        }
    }

    /// A laptop may not know the last stamp of a gateway whose loss it has carried. So an archive stamps that afresh,
    /// and the laptop holds on to it until it hears it back.
    fn take_relayed(&mut self, cx: &Cx, from: MachineId, visit: RelayedReport, is_cure: bool) {
        let known = self.gateways.entry(visit.gateway).or_default();
        let is_current_loss =
            visit.word_on_holes().is_some_and(|it| is_cure || !known.outdates(&it, front_in(&it)));
        let is_carried_by = |laptop: MachineId, visit: &RelayedReport| {
            visit.heard_by == Some(laptop)
                && visit.word_on_holes().is_some()
                && !is_archive(cx.roster, laptop)
        };
        if known.reported.is_some_and(|ours| is_carried_by(cx.me(), &ours.visit)) {
            if is_current_loss {
                known.reported = None;
                self.take(cx.now, visit);
            }
        } else if !is_carried_by(from, &visit) {
            self.take(cx.now, visit);
        } else if is_current_loss {
            let stamped = RelayedReport { age_ms: None, ..self.stamp(cx, visit.gateway, visit.report) };
            self.take(cx.now, stamped.vouched_for(cx.signer));
            self.unrelayed.insert(visit.gateway);
        }
    }

    /// A change of alerts or losses is passed on by everyone, since not every node reaches every archive.
    /// So is what we have, if somebody tells us otherwise under a lesser stamp. Later stamps then run on from ours.
    fn take(&mut self, now: Now, visit: RelayedReport) {
        let (heard, visits) =
            (Heard { visit, learned_at: now }, self.gateways.entry(visit.gateway).or_default());
        let (faults, of_holes) = (visits.faults(), visits.report().of_holes());
        let kept = if visit.report.is_some() { &mut visits.reported } else { &mut visits.silent };
        let is_news = kept.is_none_or(|kept| kept.rank() < heard.rank());
        let is_overruled = kept
            .filter(Heard::may_pass_on)
            .is_some_and(|kept| kept.rank() > heard.rank() && kept.troubles() != heard.troubles());
        if is_news {
            *kept = Some(heard);
        }
        if visits.faults() != faults || visits.report().of_holes() != of_holes {
            self.next_relay = now;
            self.unsaved_since.get_or_insert(now);
            self.unrelayed.insert(visit.gateway);
        } else if is_news && heard.faults() != faults || is_overruled {
            self.unrelayed.insert(visit.gateway);
        }
        self.take_loss(heard, is_news);
    }

    fn take_loss(&mut self, heard: Heard, is_latest: bool) {
        if self.gateways.entry(heard.visit.gateway).or_default().note_loss(heard, is_latest) {
            self.unsaved_since.get_or_insert(heard.learned_at);
            self.has_unsaved_loss = true;
            self.unrelayed.insert(heard.visit.gateway);
        }
    }

    /// Takes what a gateway has signed apart from any report. False if this stands for a visit instead.
    fn take_word(&mut self, cx: &Cx, relayed: &RelayedReport) -> bool {
        relayed
            .lost
            .into_iter()
            .for_each(|lost| _ = self.take_lost(cx, relayed.gateway, lost, Some(relayed.stamp_ms)));
        relayed.alarm.into_iter().for_each(|alarm| self.take_alarm(cx, relayed.gateway, alarm));
        relayed.lost.is_some() || relayed.alarm.is_some()
    }

    fn take_alarm(&mut self, cx: &Cx, gateway: MachineId, alarm: Alarm) {
        let known = self.gateways.get(&gateway).and_then(|visits| visits.alarm?.alarm);
        if known.is_none_or(|known| (known.serial, known.faults) < (alarm.serial, alarm.faults))
            && is_recorded(cx.roster, gateway)
            && alarm.is_signed_by(cx.roster.mesh(), gateway)
        {
            self.gateways.entry(gateway).or_default().alarm = Some(RelayedReport::of_alarm(gateway, alarm));
            self.next_relay = cx.now;
            self.unsaved_since.get_or_insert(cx.now);
            self.unrelayed.insert(gateway);
        }
    }

    /// Says whether it is news. It has no stamp if it comes from its gateway.
    fn take_lost(&mut self, cx: &Cx, gateway: MachineId, lost: LostObject, stamp_ms: Option<u64>) -> bool {
        let is_news = is_producer(cx.roster, gateway) && {
            let known = &mut self.gateways.entry(gateway).or_default().lost;
            known.note(cx.roster.mesh(), gateway, lost, stamp_ms.unwrap_or(known.next_stamp(clock_ms(cx))))
        };
        if is_news {
            (self.next_relay, self.has_unsaved_loss) = (cx.now, true);
            self.unsaved_since.get_or_insert(cx.now);
            self.unrelayed.insert(gateway);
        }
        is_news
    }

    pub fn tick(&mut self, cx: &mut Cx, followers: impl FnOnce(&Cx) -> Vec<ConnId>) {
        if !self.unrelayed.is_empty() && cx.now >= self.next_relay {
            self.next_relay = cx.now + GATHER_FOR;
            let (unrelayed, followers) = (std::mem::take(&mut self.unrelayed), followers(cx));
            send(cx, &followers, unrelayed.iter().filter_map(|gateway| self.gateways.get(gateway)));
        }
        if self.unsaved_since.is_some_and(|since| cx.now >= since + GATHER_FOR) {
            self.save(cx);
        }
    }

    /// Tells a new follower all that we know, since the archive that heard it may be dark, or have restarted.
    pub fn share(&self, cx: &mut Cx, conn: ConnId) {
        send(cx, &[conn], self.gateways.values());
    }

    /// Tells a laptop that follows nobody of these producers, ahead of their runs, if they have ever signed for a loss.
    pub fn share_losses(&self, cx: &mut Cx, conn: ConnId, producers: &[MachineId]) {
        let asked = BTreeSet::from_iter(producers).into_iter().filter_map(|it| self.gateways.get(it));
        send(cx, &[conn], asked.filter(|it| it.has_losses()));
    }

    pub fn save(&mut self, cx: &mut Cx) {
        self.has_unsaved_loss = false;
        if self.unsaved_since.take().is_some() {
            let mut visits: Vec<_> =
                self.gateways.values().flat_map(Visits::all).map(|it| it.visit).collect();
            visits.extend(self.gateways.values().flat_map(Visits::words));
            cx.save_state(REPORTS_FILE, &visits);
            self.mark_losses(cx);
        }
    }

    fn mark_losses(&self, cx: &mut Cx) {
        if cx.role == Role::Archive && self.gateways.values().any(Visits::has_losses) {
            cx.save_state_if_changed(HAD_LOSSES_FILE, &true);
        }
    }

    /// The objects that a producer has named as lost, or that any has. Its other disks are to hear of them.
    pub fn named_losses(&self, producer: Option<MachineId>) -> Vec<RelayedReport> {
        let producers = producer.map_or(self.gateways.range(..), |it| self.gateways.range(it..=it));
        producers.flat_map(|(_, visits)| visits.lost.relayed()).collect()
    }

    /// The gateways that have reported a fault, and not yet its end.
    pub fn with_fault(&self, fault: Fault) -> impl Iterator<Item = MachineId> {
        let reported = self.gateways.iter().filter(move |(_, visits)| visits.alerts().contains(fault));
        reported.map(|(&gateway, _)| gateway)
    }

    /// The position before which a gateway that has lost objects has nothing left to send.
    pub fn done_before(&self, gateway: MachineId) -> Option<u64> {
        self.gateways.get(&gateway)?.report().done_before
    }

    /// Whether what we know of a gateway's losses has its own signature.
    pub fn is_signed(&self, gateway: MachineId) -> bool {
        let heard = self.gateways.get(&gateway).and_then(|visits| visits.reported);
        heard.is_some_and(|heard| heard.visit.is_gateways_word())
    }

    pub fn account(&self, gateway: MachineId) -> Account {
        let visits = self.gateways.get(&gateway).cloned().unwrap_or_default();
        let (has_alert, is_signed) = (visits.faults().contains(Fault::SavedLost), self.is_signed(gateway));
        let (latest, loss) = (visits.report(), visits.losses.last().and_then(|heard| heard.visit.report));
        let is_overruled = |it: &&Heard| !is_signed || it.signed_end() != latest.done_before;
        let mut overruled =
            visits.losses.iter().filter(is_overruled).filter_map(|it| it.signed_loss(latest.unused));
        let account = match loss.filter(|loss| !is_signed || loss.done_before != latest.done_before) {
            // A disk that has had a loss makes no silent visit.
            None => {
                let is_overruled = visits.latest().is_some_and(|heard| heard.visit.report.is_none());
                Account { is_overruled, ..Account::of(&latest, has_alert, is_signed) }
            }
            // What it only could not read may since have been read, or have gone with its disk, so that just warns.
            Some(Report { done_before, kept, .. }) => {
                let report = Report { done_before, kept: None, ..latest };
                Account { is_overruled: true, ..Account::of(&report, has_alert && is_signed, kept.is_none()) }
            }
        };
        Account { overruled: std::array::from_fn(|_| overruled.next()), lost: visits.lost.all(), ..account }
    }

    pub fn of(&self, gateway: MachineId, arrived: &RangeSet<u64>, now: Now) -> Option<GatewayReport> {
        let visits = self.gateways.get(&gateway)?;
        let latest = visits.latest()?;
        let figures = visits.report();
        let backlog = latest.visit.report.and_then(|report| report.backlog);
        let (waiting_objects, waiting_bytes) = backlog.map_or((0, 0), |backlog| unlisted(backlog, arrived));
        Some(GatewayReport {
            ago_s: latest.age_ms(now).map(|age_ms| age_ms / 1_000),
            alerts: visits.alerts().iter().map(|fault| fault.code().to_owned()).collect(),
            waiting_objects,
            waiting_bytes,
            saved_ago_s: visits.saved_ago_s(now),
            spent: bytes(figures.spent_kb),
            budget: figures.budget_kb.map(bytes),
            spared: bytes(figures.spared_kb),
        })
    }
}

/// What each producer has said of its holes, by the reports on a node's disk. Blocks.
pub fn stored_accounts(disk: &dyn Disk, roster: &Roster) -> BTreeMap<MachineId, Account> {
    let saved = files::load(disk, REPORTS_FILE).ok().flatten().unwrap_or_default();
    let mut reports = Reports::default();
    for mut visit in minicbor::decode::<Vec<RelayedReport>>(&saved).unwrap_or_default() {
        visit.report = visit.report.map(|report| report.checked(roster.mesh(), visit.gateway));
        if let Some(lost) = visit.lost {
            reports.gateways.entry(visit.gateway).or_default().lost.note(
                roster.mesh(),
                visit.gateway,
                lost,
                visit.stamp_ms,
            );
        } else if let Some(alarm) = visit.alarm {
            let is_signed = alarm.is_signed_by(roster.mesh(), visit.gateway);
            reports.gateways.entry(visit.gateway).or_default().alarm = is_signed.then_some(visit);
        } else if has_backing(roster, &visit) {
            reports.take(Now::ZERO, visit);
        }
    }
    reports.gateways.keys().map(|&gateway| (gateway, reports.account(gateway))).collect()
}

/// The alerts that these reports leave standing for a machine.
pub(crate) fn faults_said_of(machine: MachineId, relayed: &[RelayedReport]) -> Faults {
    let latest = relayed.iter().filter(|visit| visit.gateway == machine).max_by_key(|visit| visit.stamp_ms);
    latest.and_then(|visit| visit.report).unwrap_or_default().faults
}

fn send<'a>(cx: &mut Cx, conns: &[ConnId], gateways: impl Iterator<Item = &'a Visits>) {
    let now = cx.now;
    let relayed: Vec<_> = gateways.flat_map(|visits| visits.relayed(now)).collect();
    send_reports(cx, conns, &relayed);
}

fn send_reports(cx: &mut Cx, conns: &[ConnId], relayed: &[RelayedReport]) {
    relayed.chunks(PER_MESSAGE).for_each(|some| cx.send_all(conns, &Message::Reports(some.to_vec())));
}

/// Drops the signatures that are not good. Trouble that no known machine has signed for is its sender's word.
fn checked(roster: &Roster, from: MachineId, mut visit: RelayedReport) -> RelayedReport {
    visit.report = visit.report.map(|report| report.checked(roster.mesh(), visit.gateway));
    if visit.voucher(roster.mesh()).and_then(|voucher| roster.machine(voucher)).is_none() {
        (visit.heard_by, visit.signature) = (visit.tells_of_trouble().then_some(from), None);
    }
    visit
}

/// A true loss must outlast the archive that heard of it. Nothing else does.
fn has_backing(roster: &Roster, visit: &RelayedReport) -> bool {
    visit.is_gateways_word() || visit.heard_by.is_none_or(|voucher| roster.member(voucher).is_some())
}

fn is_archive(roster: &Roster, machine: MachineId) -> bool {
    roster.member(machine).is_some_and(|member| member.role == Role::Archive)
}

/// Where its author's outbox began, if it says.
fn front_in(report: &Report) -> u64 {
    report.takeover.map_or(0, |it| it.waiting.start)
}

/// Since 2020. Whole seconds would not order a gateway's visits to two archives that come close together.
fn clock_ms(cx: &Cx) -> u64 {
    let exact_ms = (cx.config.clock_ns)().and_then(|ns| (ns / 1_000_000).checked_sub(START_OF_2020 * 1_000));
    (cx.config.clock)().map_or(0, |seconds| exact_ms.unwrap_or(u64::from(seconds) * 1_000))
}

/// An analyst reports only losses. Its other visits are kept too, since they say that a loss has been made good.
fn is_recorded(roster: &Roster, machine: MachineId) -> bool {
    roster.member(machine).is_some_and(|member| member.role != Role::Archive)
}

/// The same, or it was once.
fn is_producer(roster: &Roster, machine: MachineId) -> bool {
    roster.machine(machine).is_some_and(|it| it.role != Role::Archive)
}

/// How many of a backlog's objects lie outside the `listed` positions, and their share of its bytes.
fn unlisted(backlog: Backlog, listed: &RangeSet<u64>) -> (u64, u64) {
    let objects: u64 = listed.gaps(&backlog.positions()).map(|gap| gap.end - gap.start).sum();
    let size_kb = (u64::from(backlog.size_kb) * objects).div_ceil(backlog.objects.max(1).into());
    (objects, size_kb * 1_000)
}

fn bytes(kb: u32) -> u64 {
    u64::from(kb) * 1_000
}

#[cfg(test)]
mod tests;
