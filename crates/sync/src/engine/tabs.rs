//! Keeping each archive's tab on a gateway, and hanging up on one that has overdrawn it.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use bytes::Bytes;

use crate::limits::WITNESSES;
use crate::peers::{Expense, GRACE_BYTES};
use crate::refusal::Handled;
use crate::wire::{self, Frame, Message};
use crate::{ConnId, Engine, Keep, Refusal};

/// What a visit earns: the welcome and where to resume, and each archive's answer.
const VISIT_BYTES: usize = 1 << 10;
const ANSWER_BYTES: usize = 128;
/// What a frame earns, and each of its bytes. Three receipts are larger than the question that asks for them.
const EARNED_PER_FRAME: usize = 1 << 10;
const EARNED_PER_BYTE: usize = 4;
const FILE: &str = "tabs";

impl Engine {
    /// Whose tab a connection goes on, if anyone's.
    fn debtor(&self, conn: ConnId, expense: Expense) -> Option<MachineId> {
        // A gateway that keeps others' objects has asked to be sent without end.
        let is_kept =
            self.role == Role::Gateway && (self.config.keep == Keep::Own || expense == Expense::Copies);
        self.conns.get(conn).filter(|_| is_kept).map(|open| open.peer)
    }

    pub(super) fn load_tabs(&mut self) {
        if self.role == Role::Gateway {
            self.conns.tabs = cx!(self).load_state(FILE);
            self.conns.tabs.weigh(&self.roster);
        }
    }

    pub(super) fn save_tabs(&mut self) {
        if self.role == Role::Gateway {
            let tabs = self.conns.tabs.to_save();
            cx!(self).save_state_if_changed(FILE, &tabs);
        }
    }

    /// We have sent these frames of our objects.
    pub(super) fn credit(&mut self, conn: ConnId, frames: &[u8]) {
        if let Some(archive) = self.debtor(conn, Expense::Talk) {
            let earned = (EARNED_PER_BYTE * frames.len()).min(EARNED_PER_FRAME * wire::count_frames(frames));
            self.conns.tabs.earn(archive, earned as u64);
        }
    }

    pub(super) fn charge(&mut self, conn: ConnId, expense: Expense, bytes: usize) {
        if let Some(archive) = self.debtor(conn, expense).filter(|_| bytes > 0) {
            self.conns.tabs.add(archive, expense, bytes as u64);
        }
    }

    /// Handles a frame, and charges for it and for whatever we say in answer. It has been paid for by then, and
    /// may be a removal, so it is heard whatever its sender owes.
    pub(super) fn on_charged_frame(
        &mut self,
        conn: ConnId,
        mut frame: Result<Frame, Refusal>,
        bytes: usize,
    ) -> Handled {
        // Whatever we are: a thief can have the peer take us for a gateway.
        if let Ok(Frame::Message(Message::Records { records, .. })) = &mut frame {
            self.membership.lengthen(&self.roster, conn, records);
        }
        if self.role != Role::Gateway {
            return self.on_frame(conn, frame?);
        }
        let expense = frame.as_ref().map_or(Some(Expense::Talk), |frame| self.price(conn, frame, bytes));
        // It was let through on the share for records, whatever it has turned out to be.
        if expense.is_some_and(|it| it != Expense::Records)
            && self.is_long_for_a_shunned_witness(conn, bytes as u64)
        {
            self.charge(conn, Expense::Records, bytes);
        }
        let is_asking_again = matches!(frame, Ok(Frame::Message(Message::Want(_) | Message::Lack(_))));
        let (queued_bytes, first_record) =
            (self.out.queued_bytes(conn), frame.as_ref().ok().and_then(first_record));
        // First, since records that make the roster grow are free.
        expense.inspect(|&expense| self.charge(conn, expense, bytes));
        let handled = frame.and_then(|frame| self.on_frame(conn, frame));
        self.route_news();
        if let Some(record) = first_record.filter(|_| handled.is_ok()) {
            self.note_if_untaken(conn, &record);
        }
        if let Some(expense) = expense {
            self.charge(conn, expense, self.out.queued_bytes(conn).saturating_sub(queued_bytes));
            self.check_tab(conn, expense)?;
        }
        if is_asking_again {
            self.check_copies(conn);
        }
        handled
    }

    /// Where a frame goes on the tab, unless we asked for it.
    fn price(&mut self, conn: ConnId, frame: &Frame, bytes: usize) -> Option<Expense> {
        let (Frame::Message(message), Some(publisher)) = (frame, self.side.publisher()) else {
            return Some(Expense::Talk);
        };
        match *message {
            Message::Reply { number, .. }
                if self.queries.awaits_reply(conn, number) || publisher.awaits_reply(conn, number) =>
            {
                None
            }
            Message::Announced { .. } if bytes < VISIT_BYTES && publisher.awaits_announced(conn) => None,
            Message::Losses { .. } if bytes < VISIT_BYTES && publisher.awaits_losses_on(conn) => None,
            // One that we did not ask for ends the connection.
            Message::Welcome { .. } if bytes < VISIT_BYTES => {
                let earned = VISIT_BYTES + ANSWER_BYTES * self.roster.archives().len().min(WITNESSES);
                let archive = self.debtor(conn, Expense::Talk)?;
                self.conns.tabs.earn(archive, earned as u64);
                None
            }
            // A restatement's past is checked as it comes.
            Message::Past(_) if self.membership.awaits_past(conn) => None,
            Message::Lack(batch) => {
                self.charge(conn, Expense::Copies, publisher.uploaded_bytes(conn, batch));
                Some(Expense::Talk)
            }
            Message::Frontier(_) => Some(Expense::Frontier),
            Message::Hello { .. }
            | Message::Records { .. }
            | Message::KnownRecords(_)
            | Message::WantPast(_)
            | Message::Restatement(_)
            | Message::Removal(..)
            | Message::Envelopes(_)
            | Message::WantEnvelopes => Some(Expense::Records),
            _ => Some(Expense::Talk),
        }
    }

    /// An honest archive offers again what we did not take: a thief's junk if we are full, or any group of an archive
    /// that we take to be out. An admin's signature shows that this is not its doing, so it starts afresh on this connection.
    fn note_if_untaken(&mut self, conn: ConnId, record: &Bytes) {
        if !self.has_shown_untaken(conn)
            && let Some(open) = self.conns.get_mut(conn)
            && let Some(id) = self.roster.lacks_from_an_admin(record)
        {
            let archive = open.peer;
            open.untaken = Some(id);
            self.conns.tabs.forgive_records(archive);
        }
    }

    fn has_shown_untaken(&self, conn: ConnId) -> bool {
        self.conns.get(conn).and_then(|open| open.untaken).is_some_and(|id| !self.roster.contains(&id))
    }

    /// While a thief is at work on the roster, hearing the response matters more than the budget.
    fn may_need_many_records(&self, conn: ConnId) -> bool {
        self.membership.embargo().is_some()
            || self.has_shown_untaken(conn)
            || self.roster.is_full()
            || self.roster.member(self.me()).is_none()
    }

    fn check_tab(&mut self, conn: ConnId, expense: Expense) -> Handled {
        let Some(archive) = self.debtor(conn, expense) else { return Ok(()) };
        let is_excused = expense == Expense::Records
            && self.may_need_many_records(conn)
            && !self.conns.tabs.is_past_any_roster(archive);
        if is_excused || !self.conns.tabs.is_overdrawn(archive, expense) {
            return Ok(());
        }
        self.conns.tabs.shun(&self.roster, archive);
        self.side.with_publisher(|it| it.on_overdrawn(cx!(self), conn));
        Err(Refusal::TooMuch)
    }

    /// One that mends itself has done nothing wrong. If the loss is real, the next archive will ask for the rest.
    fn check_copies(&mut self, conn: ConnId) {
        let Some(archive) = self.debtor(conn, Expense::Copies) else { return };
        let tabs = &mut self.conns.tabs;
        if tabs.is_overdrawn(archive, Expense::Copies) && !tabs.is_shunned(archive) {
            tabs.shun(&self.roster, archive);
            self.side.with_publisher(|it| it.move_on_from(cx!(self), archive));
        }
    }

    /// A frame costs as it arrives. A witness is called even if it is shunned, and a long frame may be a removal.
    /// So it is cut only once its share for records is spent too.
    pub(super) fn check_unframed(&mut self, conn: ConnId) {
        let is_too_long = self.conns.get(conn).is_some_and(|open| {
            self.is_long_for_a_shunned_witness(conn, open.unframed_bytes)
                && open.unframed_bytes > self.conns.tabs.left(open.peer, Expense::Records)
        });
        if is_too_long && !self.may_need_many_records(conn) {
            self.refuse(conn, Refusal::TooMuch);
        }
    }

    fn is_long_for_a_shunned_witness(&self, conn: ConnId, bytes: u64) -> bool {
        bytes > GRACE_BYTES
            && self
                .conns
                .get(conn)
                .is_some_and(|open| open.is_witness && self.conns.tabs.is_shunned(open.peer))
    }

    /// A connection is ending, perhaps inside a frame.
    pub(super) fn close_tab(&mut self, conn: ConnId) {
        if let Some((archive, open)) = self.debtor(conn, Expense::Records).zip(self.conns.get(conn)) {
            let (bytes, is_excused) = (open.unframed_bytes, self.may_need_many_records(conn));
            let tabs = &mut self.conns.tabs;
            tabs.add(archive, Expense::Records, bytes);
            if bytes > GRACE_BYTES && !is_excused && tabs.is_overdrawn(archive, Expense::Records) {
                tabs.shun(&self.roster, archive);
            }
        }
        self.save_tabs();
    }
}

/// Records come parents first, so the first of a group is by an admin that we know.
fn first_record(frame: &Frame) -> Option<Bytes> {
    match frame {
        Frame::Message(Message::Records { records, .. }) => records.first().cloned(),
        Frame::Message(Message::Removal(record, _) | Message::Restatement(record)) => Some(record.clone()),
        _ => None,
    }
}
