//! Where frames come in: who may say what to whom, and which rule hears it.

use blindmesh_roster::Role;
use bytes::Bytes;

use crate::cx::cx;
use crate::parcels::holder_view;
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::transfer::ResumePoint;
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
        let (greeted, peer) = (open.their_heads.is_some(), self.conns.peer(conn));
        match (frame, peer) {
            (Frame::Message(Message::Hello { version, mesh, heads }), _) if !greeted => {
                self.membership.on_hello(cx!(self), conn, version, mesh, heads)
            }
            _ if !greeted => Err(Refusal::Unexpected),
            (Frame::Message(Message::Records { records, heads }), _) => {
                self.membership.on_records(cx!(self), conn, records, heads)
            }
            (Frame::Message(Message::KnownRecords(ids)), _) => {
                self.membership.on_known_records(cx!(self), conn, ids)
            }
            // Even from a stranger: the records that make it a member may be waiting for the echo.
            (Frame::Message(Message::Mark), _) => {
                self.send(conn, &Message::Echo);
                Ok(())
            }
            // It may have been admitted by a record that is still on its way, and be speaking in good faith.
            (_, None) => Ok(()),
            (Frame::Data(lane, bytes), Some(peer)) => self.transfer.on_data(cx!(self), peer, lane, &bytes),
            (Frame::Batch(lane, bytes), Some(peer)) => self.transfer.on_batch(cx!(self), peer, lane, bytes),
            (Frame::Message(message), Some(peer)) => self.on_message(peer, message),
        }
    }

    /// One table, so that no message is heard from a role that may not send it.
    fn on_message(&mut self, peer: Peer, message: Message) -> Handled {
        use Message::*;
        let Peer { conn, role: sender, .. } = peer;
        let (from_archive, to_archive) = (sender == Role::Archive, self.role == Role::Archive);
        let no_gateway = sender != Role::Gateway && self.role != Role::Gateway;
        match message {
            Offer { lane, contents, offset, producer } => {
                self.on_offer(peer, lane, contents, ResumePoint { offset, owner: producer })
            }
            Abort(lane) => self.transfer.on_abort(conn, lane),
            Capsule(keyed) => self.transfer.on_capsule(cx!(self), conn, keyed),
            Resume { contents, offset, owner } => {
                self.publisher.on_resume(conn, contents, offset);
                self.transfer.on_resume(cx!(self), peer, contents, ResumePoint { offset, owner })
            }
            Want(want) if to_archive && self.transfer.is_booked_up(&self.uplink) => {
                self.send(conn, &Later(want.number));
                Ok(())
            }
            Want(want) | Insist(want) => self.transfer.on_want(cx!(self), &self.uplink, conn, want),
            Withdraw(number) => self.transfer.on_withdraw(cx!(self), conn, number),
            Later(number) if from_archive => self.follower.on_later(cx!(self), conn, number),
            Echo => self.uplink.on_echo(cx!(self), conn),
            Full if from_archive => self.follower.on_full(cx!(self), conn),
            Served(number) => self.on_served(conn, number),

            Forward { producer, id, size, offset, bytes } if to_archive && from_archive => {
                self.transfer.on_forward(cx!(self), conn, producer, (id, size), offset, &bytes)
            }
            Attest(batch) if to_archive && from_archive => {
                self.holder.on_partner_attest(cx!(self), conn, batch)
            }
            Receipts { batch, receipts } if to_archive && from_archive => {
                self.holder.on_partner_receipts(cx!(self), peer, batch, receipts)
            }
            Lack(batch) if to_archive && from_archive => {
                self.transfer.forget_capsules(conn);
                self.holder.on_partner_lack(cx!(self), holder_view!(self), conn, batch)
            }
            Decline { batch, takes_others } if to_archive && from_archive => {
                self.transfer.forget_capsules(conn);
                self.holder.on_partner_decline(cx!(self), holder_view!(self), conn, batch, takes_others)
            }
            Challenge { nonce, with_list } if to_archive && from_archive => {
                self.on_challenge(conn, nonce, with_list)
            }

            Visit { challenge, runs, progress_ms, report, tip } if to_archive && !from_archive => {
                self.reports.on_visit(cx!(self), conn, report);
                self.on_visit(peer, challenge, runs, tip, progress_ms)
            }
            Knock if to_archive && !from_archive => {
                self.send(conn, &Progress(self.transfer.received_bytes(conn)));
                Ok(())
            }
            Attest(batch) if to_archive => {
                self.holder.on_publisher_attest(cx!(self), holder_view!(self), conn, batch)
            }
            Frontier(batch) if from_archive => self.publisher.on_frontier(cx!(self), batch),
            Welcome { summary, has_room } if from_archive => {
                self.publisher.on_welcome(cx!(self), conn, summary, has_room)
            }
            Answers { answers, is_last } if from_archive => {
                self.publisher.on_answers(cx!(self), conn, answers, is_last)
            }
            Crowded if from_archive => self.publisher.on_crowded(cx!(self), conn),
            Queue(length) if from_archive => self.publisher.on_queue(conn, length),
            Busy if from_archive => self.follower.on_busy(cx!(self)),
            Progress(bytes) if from_archive => self.publisher.on_progress(conn, bytes),
            Receipts { batch, receipts } if from_archive => {
                self.publisher.on_receipts(cx!(self), conn, batch, receipts)
            }
            Lack(batch) => {
                self.transfer.forget_capsules(conn);
                self.publisher.on_lack(cx!(self), conn, batch)
            }
            Decline { takes_others, .. } if from_archive => {
                self.publisher.on_decline(cx!(self), conn, takes_others)
            }

            Ping(number) if to_archive => self.follower.on_ping(cx!(self), conn, number),
            Pong(number) if from_archive => self.follower.on_pong(cx!(self), conn, number),
            Probe { nonce, archive } if to_archive && no_gateway => self.on_probe(conn, nonce, archive),
            Answer(answer) if from_archive => self.on_answer(conn, answer),
            Deaf(archives) if from_archive => self.follower.on_deaf(cx!(self), conn, archives),
            Reports(reports) if from_archive && no_gateway => self.reports.on_relayed(cx!(self), reports),
            Sightings(sightings) if from_archive => self.sightings.on_sightings(cx!(self), sightings),

            Follow(digest) if to_archive => self.follower.on_follow(cx!(self), conn, digest),
            Have { changes, fresh, of } if from_archive => {
                self.follower.on_have(cx!(self), conn, changes, fresh, of)
            }
            Stranded { archive, runs } if from_archive && no_gateway => {
                self.follower.on_stranded(cx!(self), archive, runs)
            }

            Query { number, query } if to_archive => {
                if matches!(query, crate::Query::Runs(_)) {
                    self.follower.announce_to(cx!(self), peer.conn);
                }
                let view = crate::query::View { follower: &self.follower, keys: &self.keys };
                self.responder.on_query(cx!(self), view, peer, number, query)
            }
            PassOn { number, archive, query } if to_archive && sender == Role::Analyst => {
                self.queries.on_pass_on(cx!(self), conn, number, archive, query)
            }
            Reply { number, reply } if self.publisher.awaits_reply(conn, number) => {
                self.publisher.on_reply(cx!(self), number, reply)
            }
            Reply { number, reply } if from_archive => self.queries.on_reply(cx!(self), conn, number, reply),
            Notes(message) if no_gateway && !self.admits_notes(peer, &message) => Ok(()),
            Notes(message) if no_gateway => self.keys.on_message(cx!(self), peer, message),
            _ => Err(Refusal::Unexpected),
        }
    }
}
