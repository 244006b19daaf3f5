//! What one part has to tell the others, and who hears it.

use blindmesh_seal::{BatchId, BatchRef, MachineId};
use blindmesh_store::Run;

use crate::cx::cx;
use crate::parcels::holder_view;
use crate::statement::VerifiedReceipt;
use crate::transfer::Stored;
use crate::{ConnId, Engine, Nonce, Now};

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

    // From the publisher.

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
    /// A visitor's challenge is to be put to another archive.
    Challenge {
        asker: ConnId,
        to: ConnId,
        nonce: Nonce,
    },
    /// The relay of a courier's batch has ended, with these receipts.
    Relayed(BatchId, Vec<VerifiedReceipt>),
    /// A commit has ended, and these producers' durable runs have changed.
    Committed(Vec<(MachineId, Vec<Run>)>),
    CommitFailed,
    // From the follower.

    // From keys.
}

impl Engine {
    /// Hands on all news, in order, and any that its handlers add.
    pub(crate) fn route_news(&mut self) {
        while let Some(news) = self.out.next_news() {
            self.route(news);
        }
    }

    fn after_commit(&mut self) {
        self.holder.on_committed(cx!(self));
        self.release_if_stored();
        self.notes_on_committed();
        self.fetch_soon();
    }

    fn route(&mut self, news: News) {
        match news {
            News::Close { conn, flush } => self.close(conn, flush),
            News::Shun { conn, until } => self.conns.shun(conn, until),
            News::Hold(conn) => self.conns.hold(conn),
            // From membership.

            // From the publisher.

            // From transfer and the holder.
            News::Stored(stored) => self.on_stored(stored),
            News::Hashed(batch) => {
                self.holder.advance(cx!(self), holder_view!(self), batch);
                self.fetch_soon();
            }
            News::Push { conn, batch, size } => self.transfer.push(cx!(self), conn, batch, size),
            News::Challenge { asker, to, nonce } => self.pass_on_challenge(asker, to, nonce, false),
            News::Relayed(batch, receipts) => self.on_delivered(batch, &receipts),
            News::Committed(held) => {
                self.claim(held);
                self.after_commit();
            }
            News::CommitFailed => {
                self.holder.on_commit_failed(cx!(self));
                self.after_commit();
            } // From the follower.

              // From keys.
        }
    }
}
