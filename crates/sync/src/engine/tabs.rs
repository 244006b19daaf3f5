//! Keeping each archive's tab on a gateway, and hanging up on one that has overdrawn it.

use blindmesh_roster::Role;

use crate::wire::{Frame, Message};
use crate::{ConnId, Engine, Keep, Refusal};

/// What a visit earns: the welcome, the other archives' answers, and where to resume.
const VISIT_BYTES: usize = 16 << 10;
const EARNED_PER_BYTE: usize = 4;

impl Engine {
    /// The publisher has sent these bytes. Three receipts are larger than the question that asks for them.
    pub(super) fn credit(&mut self, conn: ConnId, bytes: usize) {
        if let Some(open) = self.conns.get_mut(conn) {
            open.tab.earn(EARNED_PER_BYTE * bytes);
        }
    }

    /// A gateway that keeps others' objects has asked to be sent without end.
    pub(super) fn charge(&mut self, conn: ConnId, frame: Frame, bytes: usize) -> Result<Frame, Refusal> {
        if self.role != Role::Gateway || self.config.keep != Keep::Own {
            return Ok(frame);
        }
        let is_awaited = |number| {
            self.queries.awaits_reply(conn, number)
                || self.side.publisher().is_some_and(|it| it.awaits_reply(conn, number))
        };
        let Some(tab) = self.conns.get_mut(conn).map(|open| &mut open.tab) else { return Ok(frame) };
        match frame {
            Frame::Message(Message::Reply { number, .. }) if is_awaited(number) => {}
            // One that we did not ask for ends the connection.
            Frame::Message(Message::Welcome { .. }) if bytes < VISIT_BYTES => tab.earn(VISIT_BYTES),
            // A restatement's past is asked for, and checked as it comes.
            Frame::Message(Message::Past(_)) => {}
            // An archive that mends itself may have to ask very often.
            Frame::Message(Message::Want(_)) => {}
            Frame::Message(
                Message::Records { .. }
                | Message::KnownRecords(_)
                | Message::WantPast(_)
                | Message::Restatement(_)
                | Message::Removal(..)
                | Message::Frontier(_),
            ) => tab.add_records(bytes),
            _ => tab.add_talk(bytes),
        }
        if tab.is_overdrawn() {
            self.side.with_publisher(|it| it.on_overdrawn(cx!(self), conn));
            return Err(Refusal::TooMuch);
        }
        Ok(frame)
    }
}
