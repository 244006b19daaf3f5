//! What one part has to tell the others, and who hears it.

use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{BatchId, BatchRef, Heads, MachineId};
use blindmesh_store::Run;

use crate::cx::cx;
use crate::membership::Share;
use crate::parcels::holder_view;
use crate::query::{Asker, View};
use crate::statement::VerifiedReceipt;
use crate::transfer::Stored;
use crate::wire::{Query, Reply};
use crate::{ConnId, Engine, Event, Nonce, Now};

/// One part's output, and other parts' input. Grouped by the part that tells it.
pub(crate) enum News {
    // From any part, through `Cx`.
    Close {
        conn: ConnId,
        flush: bool,
    },
    Shun {
        conn: ConnId,
        until: Now,
    },
    /// The connection's frames are to wait for a check.
    Hold(ConnId),
    // From membership.
    /// A peer's `Hello` was in order.
    Greeted(ConnId),
    /// A peer declared its heads.
    Declared {
        conn: ConnId,
        heads: Heads,
    },
    /// Records are to be sent.
    Share(Share),
    /// This is the roster from now on.
    RosterGrew(Roster),
    /// Peers have been sent the new roster, and those that it put out are gone.
    RosterChanged,
    QuorumReached,
    EmbargoLifted,
    // From the publisher.
    Dial(MachineId),
    CancelDial(MachineId),
    /// Its session has shown it the roster of three archives.
    RosterIsFresh,

    // From transfer and the holder.
    Stored(Stored),
    /// A large object's hash has been checked, whatever came of it.
    Hashed(BatchId),
    /// A partner is to be sent a batch.
    Push {
        conn: ConnId,
        batch: BatchRef,
        size: u64,
    },
    /// A partner need no longer be sent it.
    Unpush {
        conn: ConnId,
        batch: BatchRef,
    },
    /// A visitor's challenge is to be put to another archive.
    Challenge {
        asker: ConnId,
        to: ConnId,
        nonce: Nonce,
    },
    /// The relay or the upload of a courier's batch has ended, with these receipts.
    Relayed(BatchId, Vec<VerifiedReceipt>),
    /// A commit has ended, and these producers' durable runs have changed.
    Committed(Vec<(MachineId, Vec<Run>)>),
    CommitFailed,
    /// Reads that were cold are worth trying again.
    Warmed,
    /// The index has been rebuilt, and the store lists all that it has again.
    Indexed,
    /// A batch of this producer came in an answer, and we chose not to take it.
    Declined {
        conn: ConnId,
        producer: MachineId,
    },
    // From the follower.
    /// A heartbeat has given a connection's round trip anew.
    RoundTrip {
        conn: ConnId,
        rtt: Duration,
    },
    /// An archive or an analyst has begun to follow our have-list.
    Followed(ConnId),
    /// An archive that we cannot reach has signed a fresh answer.
    Answered {
        archive: MachineId,
        heads: Heads,
    },
    Ask {
        conn: ConnId,
        asker: Asker,
        query: Query,
    },
    /// An archive's copies no longer count.
    Discounted,
    /// We list an object that no archive has, so our own summary is not the mesh's.
    ListsTheLost,
    /// A scrub found damage.
    Damaged,
    // From queries.
    AuditReply(MachineId, Option<Reply>),
    SalvageReply(Option<Reply>),
}

impl Engine {
    /// Hands on all news, in order, and any that its handlers add.
    pub(crate) fn route_news(&mut self) {
        while let Some(news) = self.out.next_news() {
            self.route(news);
        }
    }

    pub(crate) fn on_warmed(&mut self) {
        self.disk_jobs.go_on_indexing(cx!(self));
        self.transfer.on_warmed(cx!(self));
        self.holder.on_warmed(cx!(self), holder_view!(self));
        self.follower.on_warmed(cx!(self));
        self.responder.on_warmed(cx!(self), View { follower: &self.follower, keys: &self.keys });
        self.keys.on_warmed(cx!(self));
        self.emit(Event::Warmed);
    }

    fn after_commit(&mut self) {
        self.holder.on_committed(cx!(self));
        self.publisher.on_committed(cx!(self));
        self.keys.on_committed(cx!(self));
        self.follower.fetch_soon(cx!(self));
    }

    fn route(&mut self, news: News) {
        match news {
            News::Close { conn, flush } => self.close(conn, flush),
            News::Shun { conn, until } => self.conns.shun(conn, until),
            News::Hold(conn) => self.conns.hold(conn),
            // From membership.
            News::Greeted(conn) => self.on_greeted(conn),
            News::Declared { conn, heads } => self.on_declared(conn, heads),
            News::Share(share) => self.on_share(share),
            News::RosterGrew(roster) => self.on_roster_grew(roster),
            News::RosterChanged => self.on_roster_changed(),
            News::QuorumReached => {
                self.welcome_visitors();
                self.wake_by(self.now);
            }
            News::EmbargoLifted => self.publisher.on_roster_changed(cx!(self)),
            // From the publisher.
            News::Dial(archive) => self.dial(archive),
            News::CancelDial(archive) => self.cancel_dials(|to, _| to == archive),
            News::RosterIsFresh => self.membership.set_quorum_reached(),

            // From transfer and the holder.
            News::Stored(stored) => self.on_stored(stored),
            News::Hashed(batch) => {
                self.holder.advance(cx!(self), holder_view!(self), batch);
                self.follower.fetch_soon(cx!(self));
            }
            News::Push { conn, batch, size } => self.transfer.push(cx!(self), conn, batch, size),
            News::Unpush { conn, batch } => self.transfer.unpush(cx!(self), conn, batch),
            News::Challenge { asker, to, nonce } => {
                self.challenges.pass_on(cx!(self), asker, to, nonce, false)
            }
            News::Relayed(batch, receipts) => self.on_delivered(batch, &receipts),
            News::Committed(held) => {
                self.follower.on_committed(cx!(self), held);
                self.after_commit();
            }
            News::Declined { conn, producer } => self.follower.on_declined(conn, producer),
            News::Warmed => self.on_warmed(),
            News::Indexed => {
                if self.role != blindmesh_roster::Role::Gateway {
                    self.keys.recount(cx!(self));
                }
                self.follower.reconsider(cx!(self));
                self.wake_by(self.now);
            }
            News::CommitFailed => {
                self.holder.on_commit_failed(cx!(self));
                self.after_commit();
            }

            // From the follower.
            News::RoundTrip { conn, rtt } => self.conns.set_rtt(conn, rtt),
            News::Followed(conn) => {
                self.sightings.share(cx!(self), conn);
                self.reports.share(cx!(self), conn);
            }
            News::Answered { archive, heads } => self.membership.on_fresh_heads(cx!(self), archive, heads),
            News::Ask { conn, asker, query } => _ = self.queries.put(cx!(self), conn, asker, query),
            News::Discounted => self.follower.reconsider(cx!(self)),
            News::ListsTheLost => self.publisher.refresh_summary(cx!(self)),
            News::Damaged => {
                cx!(self).commit_now();
                if self.role != blindmesh_roster::Role::Gateway {
                    self.keys.recount(cx!(self));
                }
                self.follower.reconsider(cx!(self));
            }

            // From queries.
            News::AuditReply(archive, reply) => self.follower.on_audit_reply(cx!(self), archive, reply),
            News::SalvageReply(reply) => self.follower.on_salvage_reply(cx!(self), reply),
        }
    }
}
