//! What a producer says of the holes in its log. Only it can know whether one is on its way, held up, or lost.

use blindmesh_seal::MachineId;
use blindmesh_store::outbox::MAX_NEWS;

use super::Publisher;
use crate::cx::Cx;
use crate::wire::{LostObject, RelayedReport, Report, Span, Takeover, Unused};
use crate::{Account, ConnId, Fault, Faults};

impl Publisher {
    /// An analyst knows this of itself before it has reported it.
    pub fn account(&self) -> Account {
        Account::of(&self.word_on_holes(), self.outbox().lost_not_written_off() > 0, true)
    }

    /// A report with nothing but that.
    pub fn word_on_holes(&self) -> Report {
        let (outbox, lineage) = (self.flights.outbox(), self.flights.lineage());
        // A job may be reading meanwhile, and what it finds or loses then must not pass for given up.
        let was_kept = self.outbox().kept();
        let done_before = (self.outbox().lost() > 0).then(|| self.waiting_from().unwrap_or(outbox.end()));
        let kept = self.outbox().kept().or(was_kept).map(|span| outbox.in_log(span).into());
        let waiting = || Span { start: self.unlanded().start, end: outbox.end() };
        let takeover = lineage.unshown_era().map(|era| Takeover { era, waiting: waiting() });
        Report { done_before, kept, takeover, unused: self.unused(), ..Report::default() }
    }

    /// After a shift, a gap's place in the log may be another boot's.
    fn unused(&self) -> Option<Unused> {
        let gaps = self.outbox().unused();
        let span = |index: usize| gaps.get(index).cloned().unwrap_or_default().into();
        (!gaps.is_empty() && self.flights.shift() == 0).then(|| std::array::from_fn(span))
    }

    /// The report for a courier's file.
    pub fn report_for_courier(&mut self, cx: &mut Cx, faults: Faults) -> Report {
        let (waiting_from, word) = (self.waiting_from(), self.word_on_holes());
        let word = Report { alarm: Some(self.alarm.for_courier(cx, faults)), ..word };
        self.sign_report(cx, self.reporter.describe(cx.now, faults, self.outbox(), waiting_from, word))
    }

    /// An archive has what this machine once signed of its alerts. If that is outdated, another visit puts it right.
    pub fn on_reports(&mut self, cx: &mut Cx, conn: ConnId, reports: &[RelayedReport]) {
        self.hear_losses(cx, reports);
        let standing = reports.iter().find_map(|it| it.alarm.filter(|_| it.gateway == cx.me()));
        if let Some(standing) = standing.filter(|it| it.faults != self.faults_to_tell(&self.word_on_holes()))
        {
            self.alarm.on_shown(cx, conn, standing);
            self.stir(cx);
        }
    }

    /// Any of this machine's disks may have signed these. What it saves from now on is to be proved later.
    pub fn hear_losses(&self, cx: &mut Cx, reports: &[RelayedReport]) {
        let (mesh, me) = (cx.roster.mesh(), cx.me());
        let own = reports.iter().filter(|it| it.gateway == me).filter_map(|it| it.lost);
        for lost in own.take(MAX_NEWS).filter(|lost| lost.is_signed_by(mesh, me)) {
            self.flights.lineage().hear_loss(cx, &lost);
        }
    }

    /// The alerts are from the last tick, and one of them could pass for a loss that nothing explains.
    fn faults_to_tell(&self, word: &Report) -> Faults {
        let has_loss = word.done_before.is_some() && self.outbox().lost_not_written_off() > 0;
        let stands = |fault: &Fault| *fault != Fault::SavedLost || has_loss;
        self.faults.unwrap_or_default().iter().filter(stands).collect()
    }

    /// Keeps what another machine has signed of its holes, for the next archive that this gateway visits.
    pub fn carry_report(&mut self, cx: &mut Cx, author: MachineId, report: Report) {
        self.carried_reports.add(cx, author, report);
        self.tell_carried_reports(cx);
        self.stir(cx);
    }

    pub(super) fn tell_carried_reports(&mut self, cx: &mut Cx) -> Option<u64> {
        self.carried_reports.tell(cx, self.session.as_ref()?.conn())
    }

    fn sign_report(&self, cx: &Cx, report: Report) -> Report {
        let sign = |object, is_kept| {
            Some(LostObject::sign(cx.signer, self.flights.lineage().in_log(object?)?, is_kept))
        };
        let lost = sign(self.outbox().last_loss(), false);
        let unread = sign(report.kept.and(self.outbox().last_unread()), true);
        Report { lost, unread, ..report }.signed(cx.signer)
    }

    pub(super) fn report(&mut self, cx: &mut Cx) -> Option<Report> {
        self.told = self.word_on_holes();
        let faults = self.faults_to_tell(&self.told);
        self.told.alarm = self.alarm.for_visit(cx, faults);
        if self.faults.is_none() && !self.told.tells_of_holes() && self.told.alarm.is_none() {
            return None;
        }
        let (waiting_from, outbox) = (self.waiting_from(), self.flights.outbox().unshifted());
        let report = self.reporter.report(cx.now, faults, outbox, waiting_from, self.told)?;
        // A signature costs radio bytes, so only a word on holes has one.
        Some(if report.tells_of_holes() { self.sign_report(cx, report) } else { report })
    }

    /// Whether readers need a visit to learn something that neither a batch nor a change of alerts will show them.
    pub(super) fn owes_word(&self) -> bool {
        let word = self.word_on_holes();
        let era = |word: Report| word.takeover.map(|it| it.era);
        let has_taken_over = era(word) > era(self.told) && self.unreplicated() == 0;
        has_taken_over
            || self.alarm.is_asked_for()
            || word.unused != self.told.unused
            || self.outbox().rotted() > 0 && word.kept.is_some() != self.told.kept.is_some()
    }

    /// The same, or that visit has yet to be welcomed.
    pub(super) fn is_word_unheard(&self) -> bool {
        let is_visiting = self.session.as_ref().is_some_and(|session| session.is_visiting_since(0));
        self.owes_word() || is_visiting && (self.told.tells_of_holes() || self.told.alarm.is_some())
    }

    /// Whether a word on its alerts is owed, or has yet to be welcomed. `since` is when that was first so. Any later visit
    /// will do, or a liar could go on asking for another.
    pub fn is_alarm_unheard(&self, cx: &mut Cx, since: &mut Option<u64>) -> bool {
        let is_visiting = self.session.as_ref().is_some_and(|session| session.is_visiting_since(0));
        (self.alarm.is_asked_for() || is_visiting && self.told.alarm.is_some())
            && self.welcomed < *since.get_or_insert_with(|| cx.next_number())
    }

    /// What is known to be lost is not waiting, even before the cutter has come to it.
    fn waiting_from(&self) -> Option<u64> {
        let is_waiting = self.unreplicated() > 0 && self.outbox().pending() > 0;
        is_waiting.then(|| self.flights.outbox().cursor().position)
    }
}
