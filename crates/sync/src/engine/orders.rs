//! The routes of orders, and what the node asks about them.

use std::time::Duration;

use bytes::Bytes;

use super::Engine;
use crate::orders::{
    Attachment, Finished, Mail, Mailbag, NoRoom, PostOffice, PostalState, Program, Recipient, Session,
};
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::Post;
use crate::{ConnId, Now};

/// What a request for pieces and the framing of its answer take.
const PIECES_OVERHEAD_BYTES: usize = 100;

/// An engine has no part in orders until its node has opened one.
#[derive(Default)]
pub(super) enum Postal {
    #[default]
    Closed,
    Office(Box<PostOffice>),
    Recipient(Box<Recipient>),
}

impl Postal {
    pub fn with_office<T: Default>(&mut self, call: impl FnOnce(&mut PostOffice) -> T) -> T {
        if let Self::Office(office) = self { call(office) } else { T::default() }
    }

    pub fn with_recipient<T: Default>(&mut self, call: impl FnOnce(&mut Recipient) -> T) -> T {
        if let Self::Recipient(recipient) = self { call(recipient) } else { T::default() }
    }

    pub fn fetched_bytes(&self) -> u64 {
        if let Self::Recipient(recipient) = self { recipient.fetched_bytes() } else { 0 }
    }
}

/// On an archive or a laptop.
impl Engine {
    /// Reads the mailbag from the disk. It blocks, so it is for a start.
    pub fn open_mailbag(&mut self) {
        self.postal = Postal::Office(PostOffice::open(cx!(self)).into());
    }

    /// Tells the mesh what this machine runs.
    pub fn describe_program(&mut self, program: Program) {
        self.postal.with_office(|it| it.describe(cx!(self), program));
    }

    /// `None` on a gateway.
    pub fn mailbag(&self) -> Option<&Mailbag> {
        if let Postal::Office(office) = &self.postal { Some(office.bag()) } else { None }
    }

    /// The orders and transcripts that this laptop had of admins who are out.
    pub fn lapsed_mail(&mut self) -> Vec<Mail> {
        self.postal.with_office(|it| it.lapsed().cloned().collect())
    }

    /// What the mailbag has dropped, and still matters: descriptions by gateways' other cards, and this laptop's
    /// orders whose end no docket has told, with their transcripts.
    pub fn mail_in_drawer(&mut self) -> Vec<Mail> {
        self.postal.with_office(|it| it.drawer().cloned().collect())
    }

    /// Stores what this laptop has signed, and sends it to three archives when it can.
    pub fn post(&mut self, now: Now, mail: &[Mail]) -> Result<(), NoRoom> {
        self.begin_activity(now);
        self.postal.with_office(|it| Some(it.post(cx!(self), mail))).unwrap_or(Err(NoRoom))
    }

    /// Asks the archives in reach whether they have other mail.
    pub fn refresh_mailbag(&mut self, now: Now) {
        self.begin_activity(now);
        self.postal.with_office(|it| it.refresh(cx!(self)));
    }

    /// How far that has come, and what was posted.
    pub fn postal_state(&mut self, now: Now) -> PostalState {
        self.now = now;
        self.postal.with_office(|it| it.state(cx!(self)))
    }
}

/// On a gateway.
impl Engine {
    /// Looks for the spools of these files, and will delete any other. It blocks, so it is for a start.
    pub fn open_for_orders(&mut self, wanted: Vec<Attachment>) {
        self.postal = Postal::Recipient(Recipient::open(cx!(self), wanted).into());
    }

    /// Gives the description that archives are to have. One that `is_urgent` is worth a dial.
    pub fn describe_station(&mut self, now: Now, description: Mail, is_urgent: bool) {
        self.now = now;
        let session = self.session();
        let is_told_now = session.filter(|_| is_urgent).map(|it| it.conn);
        self.side.with_publisher(|it| it.set_description(description.short_hash(), is_told_now));
        self.postal.with_recipient(|it| it.describe(cx!(self), session, description, is_urgent));
    }

    /// Sends a description that was waiting for the next visit, since the link is known to be up.
    pub fn tell_description(&mut self, now: Now) {
        self.now = now;
        if let Some(conn) = self.side.with_publisher(|it| it.take_untold_description().map(|it| it.0)) {
            self.postal.with_recipient(|it| it.tell(cx!(self), conn));
        }
    }

    /// Takes the orders and reminders that have come. Nothing about them has been checked but their address.
    pub fn take_arrived_mail(&mut self) -> Vec<Mail> {
        let session = self.session();
        self.postal.with_recipient(|it| it.take_arrived(cx!(self), session))
    }

    /// So many bytes of those were genuine and new, so they do not stay on the archive's tab.
    pub fn credit_mail(&mut self, bytes: usize) {
        if let Some(archive) = self.session().and_then(|it| self.conns.peer(it.conn)) {
            self.conns.tabs.earn(archive.id, bytes as u64);
        }
    }

    /// Says which files the open orders have.
    pub fn want_attachments(&mut self, now: Now, files: Vec<Attachment>) {
        self.now = now;
        self.postal.with_recipient(|it| it.files.want(files));
        self.advance_recipient();
    }

    /// Whether a file has arrived whole.
    pub fn has_attachment(&mut self, file: Attachment) -> bool {
        self.postal.with_recipient(|it| it.files.is_whole(file))
    }

    /// A spool that was whole has rotted, so the rest of it is fetched again.
    pub fn doubt_attachment(&mut self, file: Attachment) {
        self.postal.with_recipient(|it| it.files.doubt(file));
        self.advance_recipient();
    }

    /// Whether the budget has room for files.
    pub fn may_fetch_attachments(&mut self) -> bool {
        self.postal.with_recipient(|it| it.may_fetch(cx!(self)))
    }

    /// Whether orders, files or the word on them are on their way over the link, or to the disk.
    pub fn is_taking_orders(&mut self, now: Now) -> bool {
        self.now = now;
        self.postal.with_recipient(|it| it.is_busy(cx!(self)))
    }

    /// Takes a setting from an order. It holds from the next visit on.
    pub fn set_sync_interval(&mut self, interval: Duration) {
        self.config.sync_interval = interval;
    }

    /// Visits the archive again, if there is one, so that it has new figures.
    pub fn visit_again(&mut self, now: Now) {
        self.begin_activity(now);
        let number = self.out.next_number();
        self.side.with_publisher(|it| it.visit_after(cx!(self), number));
    }
}

/// From a courier's file, on any machine.
impl Engine {
    /// Takes mail for the archives.
    pub fn take_carried_mail(&mut self, now: Now, mail: &[Mail]) {
        self.begin_activity(now);
        self.postal.with_office(|it| it.take_carried(cx!(self), mail));
        self.postal.with_recipient(|it| it.carry(cx!(self), mail));
    }

    /// Takes pieces of a file, if it is wanted. False if they are to be given again in a moment.
    pub fn take_carried_pieces(&mut self, file: Attachment, offset: u64, pieces: &Bytes) -> bool {
        match &mut self.postal {
            Postal::Closed => true,
            Postal::Office(office) => {
                office.advance(cx!(self));
                office.files.take(cx!(self), file, offset, pieces)
            }
            Postal::Recipient(recipient) => {
                recipient.files.advance(cx!(self), false);
                recipient.files.take(cx!(self), file, offset, pieces)
            }
        }
    }

    /// Whether a spool is being read or written.
    pub fn is_spooling(&mut self) -> bool {
        self.postal.with_office(|it| it.files.is_using_disk())
            || self.postal.with_recipient(|it| it.files.is_using_disk())
    }
}

impl Engine {
    fn session(&self) -> Option<Session> {
        let publisher = self.side.publisher()?;
        let (conn, has_fresh_roster) = publisher.session_state()?;
        Some(Session { conn, has_fresh_roster, is_uploading: publisher.sendable() > 0 })
    }

    pub(super) fn on_post(&mut self, peer: Peer, post: Post) -> Handled {
        let is_of_session = self.session().is_some_and(|session| session.conn == peer.conn);
        match &mut self.postal {
            Postal::Office(office) => office.on_post(cx!(self), peer, post)?,
            Postal::Recipient(recipient) if is_of_session => {
                match recipient.on_post(cx!(self), peer.conn, post) {
                    Ok(0) => self.advance_recipient(),
                    Ok(bytes) => self.credit_mail(bytes + PIECES_OVERHEAD_BYTES),
                    Err(refusal) => {
                        self.side.with_publisher(|it| it.move_on_from(cx!(self), peer.id));
                        return Err(refusal);
                    }
                }
            }
            Postal::Recipient(_) | Postal::Closed => {}
        }
        Ok(())
    }

    pub(super) fn on_orders_job(&mut self, finished: Finished) {
        match (&mut self.postal, finished) {
            (Postal::Office(office), finished) => office.on_finished(cx!(self), finished),
            (Postal::Recipient(recipient), Finished::Spool(finished)) => {
                recipient.on_finished(cx!(self), finished);
                self.advance_recipient();
            }
            _ => {}
        }
    }

    /// The session is about to be ended for the budget's sake. Another is to follow, since an order may raise that.
    pub(super) fn stay_in_reach_of_orders(&mut self) {
        if self.session().is_some() {
            self.postal.with_recipient(|it| it.dial_again(self.now));
        }
    }

    /// Call it while the publisher still has its session.
    pub(super) fn end_post(&mut self, conn: ConnId) {
        self.postal.with_office(|it| it.on_closed(conn));
        if self.session().is_some_and(|session| session.conn == conn) {
            self.postal.with_recipient(|it| it.on_session_ended(cx!(self), conn));
        }
    }

    pub(super) fn advance_recipient(&mut self) {
        if !matches!(self.postal, Postal::Recipient(_)) {
            return;
        }
        let session = self.session();
        if let Some(slow) =
            self.postal.with_recipient(|it| it.overdue(cx!(self), session)).and_then(|it| self.conns.peer(it))
        {
            return self.side.with_publisher(|it| it.move_on_from(cx!(self), slow.id));
        }
        if self.postal.with_recipient(|it| it.advance(cx!(self), session)) {
            self.side.with_publisher(|it| it.find_an_archive(cx!(self)));
        }
    }
}
