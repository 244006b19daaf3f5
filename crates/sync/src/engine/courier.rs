//! The routes for a courier's files: out of the publisher, and into it or the holder.

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, BatchId, Capsule, Priority, RecordId};
use blindmesh_store::{Bodies, Cut, CutBodies, Error, OutboxCursor};

use super::{Engine, Side};
use crate::SyncId;
use crate::alerts::EarlierReport;
use crate::courier::{
    Announcement, CarriedQuestion, CheckedParcel, Letter, Parcel, Rejection, Underway, check_receipts,
};
use crate::keys::has_sure_keys;
use crate::wire::Sighting;
use crate::{Now, Receipt};

impl Engine {
    /// This machine's letter, for a file whose receipts have these heads. They count only where those are known.
    pub fn letter(&mut self, heads: &[RecordId]) -> Letter {
        // A gateway's clock is the likeliest to be wrong.
        let time = if matches!(self.side, Side::Gateway { .. }) { None } else { (self.config.clock)() };
        let (waiting, roster) =
            (self.side.with_publisher(|it| it.unlanded()), self.roster_to_hand_out_with(heads));
        let mut letter = Letter::sign(&self.signer, waiting, &roster, time);
        let faults = self.faults_to_report().unwrap_or_default();
        let alarm = self.side.with_publisher(|it| Some(it.alarm_for_courier(cx!(self), faults)));
        letter.report = alarm.map(|alarm| EarlierReport::of(alarm).into());
        let standing =
            self.reports.alarms().filter(|it| it.alarm.is_some_and(|alarm| !alarm.faults.is_empty()));
        letter.alarms = Some(Box::from_iter(standing)).filter(|it| !it.is_empty());
        let unannounced = self.side.with_publisher(|it| it.unannounced());
        letter.unannounced = Some(unannounced.into_boxed_slice()).filter(|it| !it.is_empty());
        let announced = self.deliveries.gathered.all(cx!(self)).clone();
        letter.announced = Some(announced.into_boxed_slice()).filter(|it| !it.is_empty());
        if let Side::Gateway { publisher } = &mut self.side {
            let question = Some(publisher.question_to_carry(cx!(self))).filter(|it| !it.0.is_empty());
            letter.question = question.map(|it| Box::new(CarriedQuestion::sign(cx!(self), it)));
        }
        let losses = self.deliveries.questions.answered(cx!(self));
        letter.losses = Some(losses.into_boxed_slice()).filter(|it| !it.is_empty());
        self.with_envelopes(letter, &roster)
    }

    /// Takes a letter's roster, or as much of it as an admin who is still a member stands behind.
    pub fn take_letter(&mut self, now: Now, letter: &Letter) -> Result<(), Rejection> {
        self.begin_activity(now);
        self.take_roster_of(now, letter)?;
        if let Some(time) = letter.time {
            self.side.with_publisher(|it| it.on_time(cx!(self), time));
        }
        Ok(())
    }

    /// Takes a letter's alarms, its author's and this machine's, and notes what its author has waiting and has heard of.
    pub fn take_alarms(&mut self, now: Now, letter: &Letter) {
        self.begin_activity(now);
        self.side.with_publisher(|it| {
            it.on_carried_alarms(cx!(self), letter.alarms.as_deref().unwrap_or_default())
        });
        let is_from_gateway = self.roster.member(letter.author).is_some_and(|it| it.role == Role::Gateway);
        if self.role != Role::Gateway && is_from_gateway && letter.is_signed() {
            self.reports.on_letter(cx!(self), letter.author, letter.all_waiting().cloned().collect());
            let shown = letter.heads().map(|heads| Sighting { machine: letter.author, age_s: 0, heads });
            self.sightings.awareness.on_carried(cx!(self), Vec::from_iter(shown));
        }
        let Some(alarm) = letter.alarm() else { return };
        if let Side::Gateway { publisher } = &mut self.side {
            publisher.carry_alarm(cx!(self), letter.author, alarm);
        } else {
            self.reports.on_carried(cx!(self), letter.author, alarm);
        }
    }

    /// Takes what a letter asks and tells of announcements and losses. The receipts of its file must have been taken.
    pub fn take_announcements(&mut self, now: Now, letter: &Letter) {
        self.begin_activity(now);
        let runs = letter.unannounced.as_deref().unwrap_or_default();
        self.deliveries.announcing.on_letter(cx!(self), letter.author, runs);
        let mut ours =
            Vec::from_iter(letter.announced.iter().flatten().filter(|it| it.producer == self.me()));
        ours.sort_by_key(|it| it.runs.iter().map(|run| run.start).min());
        // A word counts only once all before it has, and one may be of several logs.
        for announced in ours.iter().chain(&ours) {
            self.side.with_publisher(|it| it.take_announced(cx!(self), announced));
        }
        letter.question.iter().for_each(|it| self.deliveries.questions.keep(cx!(self), it));
        for carried in letter.losses.iter().flatten() {
            if let Some(proof) = carried.own_loss(cx!(self)) {
                self.side.with_publisher(|it| it.take_loss(cx!(self), &proof));
            }
        }
    }

    /// Asks whether what has been delivered is announced. [`Event::Delivered`](crate::Event::Delivered) is a reason to ask again.
    pub fn announce_deliveries(&mut self, now: Now) -> Announcement {
        self.begin_activity(now);
        let announcement = self.deliveries.announcing.advance(cx!(self));
        if announcement == Announcement::Asking {
            self.side.with_publisher(|it| it.find_an_archive(cx!(self)));
        }
        announcement
    }

    /// This machine's accounts that are not replicated, for the end of an export.
    pub fn accounts_for_export(&mut self) -> Vec<Parcel> {
        self.side.with_publisher(|it| it.accounts_for_export(cx!(self)))
    }

    /// Whether an archive has all the reports that were taken before the sync `since` began. An archive only has to have
    /// met the others, since it tells each that follows it.
    pub fn has_passed_on_reports(&mut self, now: Now, SyncId(since): SyncId) -> bool {
        self.begin_activity(now);
        match &mut self.side {
            Side::Gateway { publisher } | Side::Analyst { publisher, .. } => {
                publisher.is_visited_since(cx!(self), since)
            }
            Side::Archive { .. } => self.is_caught_up(),
        }
    }

    /// Takes one of this machine's batches from a courier's file. Its signature must have been checked.
    pub fn take_frontier(&mut self, now: Now, batch: &Batch, is_crowded: bool) {
        self.now = now;
        self.side.with_publisher(|it| it.take_frontier(cx!(self), batch, is_crowded));
    }

    /// Takes the last batches of this machine's runs, the greatest first, from a courier's file that says that it has too
    /// many. Each outbox durably begins at one of the `settled` positions.
    pub fn join_one_of(&mut self, now: Now, ends: &[Batch], settled: &[u64]) {
        self.begin_activity(now);
        self.side.with_publisher(|it| it.join_one_of(cx!(self), ends, settled));
    }

    /// Says where an export starts in each outbox. What leaves in it is asked about before it is ever sent by radio.
    pub fn begin_export(&mut self, now: Now) -> Vec<OutboxCursor> {
        self.begin_activity(now);
        self.side.with_publisher(|it| it.begin_export(cx!(self)))
    }

    /// The positions of the outbox at which an export that begins now has to end a batch. The last is its own end.
    pub fn export_ends(&mut self, log: Priority) -> Vec<u64> {
        self.side.with_publisher(|it| it.export_ends(cx!(self), log))
    }

    /// The moment of publishing, for a courier. `None` on an archive, which publishes nothing.
    ///
    /// `earlier` is a batch and its cover from an earlier export. It leaves again if it is this very cut, and still safe.
    /// A new cover is given too, to be kept for that.
    pub fn sign_for_export(
        &mut self,
        cut: &Cut,
        prev: Option<BatchId>,
        earlier: Option<(Batch, Capsule)>,
    ) -> Option<(Batch, Option<Capsule>, Parcel)> {
        self.side.with_publisher(|it| Some(it.sign_for_export(cx!(self), cut, prev, earlier)))
    }

    /// Lets go of the objects that three receipts show to be replicated, and says how many they were.
    pub fn take_receipts(
        &mut self,
        now: Now,
        batch: &Batch,
        receipts: Vec<Receipt>,
    ) -> Result<u64, Rejection> {
        self.begin_activity(now);
        if self.side.publisher().is_some_and(|it| it.awaits_receipts_for(batch)) {
            let receipts = check_receipts(&self.roster, batch, receipts)?;
            self.side.with_publisher(|it| it.land_exported_account(cx!(self), batch, receipts));
            return Ok(0);
        }
        let waiting = self.side.with_publisher(|it| it.unlanded())[Priority::at(batch.first())].clone();
        let waiting = waiting.unwrap_or_default();
        if batch.producer() != self.me() || batch.end() <= waiting.start || waiting.end <= batch.first() {
            return Ok(0);
        }
        let receipts = check_receipts(&self.roster, batch, receipts)?;
        let landed = self.side.with_publisher(|it| it.land_exported(cx!(self), batch, &receipts));
        if landed > 0 { Ok(landed) } else { Err(Rejection::OutOfTurn) }
    }

    /// Begins a delivery. Wait for [`Underway::has_room`] first. One that is refused just yields no proof.
    ///
    /// False if the store has to read something first. It is then to be begun again.
    pub fn deliver(&mut self, now: Now, parcel: CheckedParcel) -> bool {
        self.begin_activity(now);
        let (batch, outline) = (parcel.batch.reference(), crate::transfer::Outline::of(&parcel.batch));
        if !self.deliveries.begin(&parcel.batch) {
            return true;
        }
        if let Side::Gateway { publisher } | Side::Analyst { publisher, .. } = &mut self.side {
            publisher.take_carried(cx!(self), parcel);
            return true;
        }
        let bases = parcel.batch.bases().to_vec();
        let stored = self.store_carried(parcel);
        if matches!(stored, Ok(true)) {
            self.side
                .with_holder(|it| it.start_relay(cx!(self), holder_view!(self), None, batch, outline, bases));
        } else {
            self.deliveries.on_ended(cx!(self), batch.id, &[]);
        }
        match stored {
            Err(Error::Cold | Error::Index) => return false,
            Err(error) => {
                tracing::warn!(%error, "data from a courier's file could not be stored on this disk; make room, and import the file again")
            }
            Ok(_) => {}
        }
        true
    }

    /// Says how the deliveries stand. [`Event::Delivered`](crate::Event::Delivered) is a reason to ask again.
    pub fn underway(&mut self) -> Underway {
        match self.side.publisher() {
            Some(publisher) => {
                self.deliveries.underway(publisher.has_room_to_carry(), publisher.carried_bytes_sent())
            }
            None => self.deliveries.underway(self.membership.has_quorum(), 0),
        }
    }

    /// Gives up on those that are open.
    pub fn abandon_deliveries(&mut self, now: Now) {
        self.now = now;
        let open = self.deliveries.abandon();
        if !open.is_empty() {
            self.side.with_holder(|it| open.into_iter().for_each(|id| it.end_relay(cx!(self), id, None)));
            self.side.with_publisher(|it| it.drop_carried(cx!(self)));
        }
    }

    /// False if it is refused. The delivery then yields no proof, and the producer keeps its objects.
    fn store_carried(
        &mut self,
        CheckedParcel { batch, capsule, cover, bodies }: CheckedParcel,
    ) -> Result<bool, Error> {
        let Some(cost) = self.admit(&batch, true) else { return Ok(false) };
        if capsule.iter().chain(&cover).any(|it| self.take_capsule(it, Vec::new(), true).is_err()) {
            return Ok(false);
        }
        let bodies = match bodies {
            CutBodies::Small(bytes) => Bodies::Small(batch.check_bodies(bytes).or(Err(Error::Damaged))?),
            CutBodies::Large(file) => Bodies::Large(file.into_verified()),
        };
        self.store.put_afresh(&batch, &bodies)?;
        self.follower.pay(batch.producer(), cost);
        has_sure_keys(cx!(self), &batch)
    }
}
