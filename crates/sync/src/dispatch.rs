//! Where frames come in: who may say what to whom, and which rule hears it.

use blindmesh_roster::Role;
use bytes::Bytes;

use crate::cx::cx;
use crate::parcel::ResumePoint;
use crate::refusal::Handled;
use crate::wire::{Frame, Message};
use crate::{ConnId, Engine, Now, Refusal};

impl Engine {
    /// Takes one frame, as `split_frame` gave it.
    pub fn receive(&mut self, now: Now, conn: ConnId, frame: Bytes) {
        self.heard(now, conn);
        let Some(open) = self.conns.get_mut(conn) else { return };
        open.framed_at = now;
        if let Some(frame) = open.turnstile.admit(frame) {
            self.take_frame(conn, frame);
        }
    }

    pub(crate) fn take_frame(&mut self, conn: ConnId, frame: Bytes) {
        if let Err(reason) = Frame::decode(frame).and_then(|frame| self.on_frame(conn, frame)) {
            self.refuse(conn, reason);
        }
        self.route_news();
    }

    fn on_frame(&mut self, conn: ConnId, frame: Frame) -> Handled {
        let Some(open) = self.conns.get(conn) else { return Ok(()) };
        let (greeted, role) = (open.their_heads.is_some(), open.role);
        match (frame, role) {
            (Frame::Message(Message::Hello { version, mesh, heads }), _) if !greeted => {
                self.on_hello(conn, version, mesh, heads)
            }
            _ if !greeted => Err(Refusal::Unexpected),
            (Frame::Message(Message::Records { records, heads }), _) => self.on_records(conn, records, heads),
            (Frame::Message(Message::KnownRecords(ids)), _) => self.on_known_records(conn, ids),
            // It may have been admitted by a record that is still on its way, and be speaking in good faith.
            (_, None) => Ok(()),
            (Frame::Data(lane, bytes), _) => self.on_data(conn, lane, &bytes),
            (Frame::Batch(lane, bytes), _) => self.on_batch(conn, lane, bytes),
            (Frame::Message(message), Some(role)) => self.on_message(conn, role, message),
        }
    }

    /// One table, so that no message is heard from a role that may not send it.
    fn on_message(&mut self, conn: ConnId, sender: Role, message: Message) -> Handled {
        use Message::*;
        let (from_archive, to_archive) = (sender == Role::Archive, self.role == Role::Archive);
        let no_gateway = sender != Role::Gateway && self.role != Role::Gateway;
        match message {
            Offer { lane, contents, offset, producer } => {
                self.on_offer(conn, lane, contents, offset, producer)
            }
            Abort(lane) => self.on_abort(conn, lane),
            Capsule(keyed) => self.on_capsule(conn, keyed),
            Resume { contents, offset, owner } => {
                self.on_resume(conn, contents, ResumePoint { offset, owner })
            }
            Want(want) => self.on_want(conn, want),
            Served(number) => self.on_served(conn, number),

            Forward { producer, id, size, offset, bytes } if to_archive && from_archive => {
                self.on_forward(conn, producer, (id, size), offset, &bytes)
            }
            Attest(batch) if to_archive && from_archive => self.on_partner_attest(conn, batch),
            Receipts { batch, receipts } if to_archive && from_archive => {
                self.on_partner_receipts(conn, batch, receipts)
            }
            Lack(batch) if to_archive && from_archive => self.on_partner_lack(conn, batch),
            Decline { batch, takes_others } if to_archive && from_archive => {
                self.on_partner_decline(conn, batch, takes_others)
            }
            Challenge { nonce, with_list } if to_archive && from_archive => {
                self.on_challenge(conn, nonce, with_list)
            }

            Visit { challenge, runs, progress_ms, report } if to_archive && !from_archive => {
                self.reports.on_visit(cx!(self), conn, report);
                self.on_visit(conn, challenge, runs, progress_ms)
            }
            Knock if to_archive && !from_archive => self.on_knock(conn),
            Attest(batch) if to_archive => self.on_publisher_attest(conn, batch),
            Welcome { summary, has_room } if from_archive => self.on_welcome(conn, summary, has_room),
            Crowded if from_archive => self.on_crowded(conn),
            Queue(length) if from_archive => self.on_queue(conn, length),
            Busy if from_archive => self.on_busy(),
            Progress(bytes) if from_archive => self.on_progress(conn, bytes),
            Receipts { batch, receipts } if from_archive => self.on_receipts(conn, batch, receipts),
            Lack(batch) if from_archive => self.on_lack(conn, batch),
            Lack(_) => self.on_follower_lack(conn),
            Decline { takes_others, .. } if from_archive => self.on_decline(conn, takes_others),

            Ping(number) if to_archive => self.on_ping(conn, number),
            Pong(number) if from_archive => self.on_pong(conn, number),
            Probe { nonce, archive } if to_archive && no_gateway => self.on_probe(conn, nonce, archive),
            Answer(answer) if from_archive => self.on_answer(conn, answer),
            Deaf(archives) if from_archive => self.on_deaf(conn, archives),
            Reports(reports) if from_archive && no_gateway => self.reports.on_relayed(cx!(self), reports),
            Sightings(sightings) if from_archive => self.sightings.on_sightings(cx!(self), sightings),

            Follow(digest) if to_archive => self.on_follow(conn, digest),
            Have { changes, fresh, of } if from_archive => self.on_have(conn, changes, fresh, of),
            Stranded { archive, runs } if from_archive && no_gateway => self.on_stranded(archive, runs),

            Query { number, query } if to_archive => self.on_query(conn, sender, number, query),
            Reply { number, reply } if from_archive => self.on_reply(conn, number, reply),
            Notes(message) if no_gateway => self.on_note_message(conn, message),
            _ => Err(Refusal::Unexpected),
        }
    }
}
