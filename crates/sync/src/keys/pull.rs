//! Fetching the envelopes that a peer has and we lack, by comparing their ids.
//!
//! We pull from one peer at a time, since after that the others mostly have nothing new.

use blindmesh_seal::{Note, NoteId};
use bytes::Bytes;

use crate::cx::Cx;
use crate::keys::Keys;
use crate::limits::{HEDGE, IDS_PER_MESSAGE, NOTE_MESSAGE_BYTES, NOTES_PER_MESSAGE, PULL_TIMEOUT};
use crate::refusal::Handled;
use crate::wire::{Digest, Message, NoteMessage};
use crate::{ConnId, Now};

/// A pull from one peer, with one request on its way.
pub(super) struct Pull {
    /// The peer's digest, as it last reported it before we began.
    digest: Digest,
    /// Numbers the request, so that a late answer to an abandoned pull is not taken for this one's.
    step: u64,
    /// Where the next comparison begins, if one is left.
    rest: Option<Option<NoteId>>,
    lacking: Vec<NoteId>,
    /// Those of the latest `Want`.
    wanted: Vec<NoteId>,
    /// When it began, or last brought a new note. A liar's ids can go on for ever.
    progress_at: Now,
}

impl Keys {
    pub(super) fn tick_pulls(&mut self, cx: &mut Cx) {
        let now = cx.now;
        self.pulls.retain(|_, pull| now < pull.progress_at + PULL_TIMEOUT);
        self.start_pull(cx);
    }

    /// A pull that has stalled does not keep another from starting.
    pub(super) fn start_pull(&mut self, cx: &mut Cx) {
        let is_busy = self.pulls.values().any(|pull| cx.now < pull.progress_at + HEDGE);
        if is_busy || cx.store.is_full() || cx.store.is_failed() {
            return;
        }
        if let Some((conn, digest)) = self.peer_with_news(cx) {
            let (lacking, wanted) = Default::default();
            let pull = Pull { digest, step: 0, rest: Some(None), lacking, wanted, progress_at: cx.now };
            self.continue_pull(cx, conn, pull);
        }
    }

    /// Picked at random, so that a peer whose digest never stops changing cannot keep us from the rest.
    fn peer_with_news(&mut self, cx: &mut Cx) -> Option<(ConnId, Digest)> {
        let (roster, ours) = (Digest::from(cx.roster.digest()), self.envelopes.digest());
        let news = self.peers.iter().filter_map(|(&conn, reports)| {
            let digest = reports.received.filter(|report| report.roster == roster)?.envelopes;
            let is_free = !self.pulls.contains_key(&conn);
            (is_free && digest != ours && reports.pulled != Some(digest)).then_some((conn, digest))
        });
        let news: Vec<_> = news.collect();
        if news.is_empty() { None } else { cx.random_choice(&news).copied() }
    }

    fn continue_pull(&mut self, cx: &mut Cx, conn: ConnId, mut pull: Pull) {
        let step = cx.next_number();
        pull.lacking.retain(|id| !cx.store.has_note(id));
        let ids = pull.lacking.split_off(pull.lacking.len().saturating_sub(NOTES_PER_MESSAGE));
        let request = if !ids.is_empty() {
            pull.wanted.clone_from(&ids);
            NoteMessage::Want { step, ids }
        } else if let Some(after) = pull.rest.take() {
            NoteMessage::Compare { step, digests: self.envelopes.part_digests(), after }
        } else {
            self.peers.entry(conn).or_default().pulled = Some(pull.digest);
            return self.start_pull(cx);
        };
        cx.send(conn, &Message::Notes(request));
        self.pulls.insert(conn, Pull { step, ..pull });
    }

    fn answered_pull(&mut self, conn: ConnId, step: u64) -> Option<Pull> {
        if self.pulls.get(&conn)?.step == step { self.pulls.remove(&conn) } else { None }
    }

    pub(super) fn on_unlike(&mut self, cx: &mut Cx, conn: ConnId, step: u64, ids: Vec<NoteId>) {
        if let Some(mut pull) = self.answered_pull(conn, step) {
            (pull.rest, pull.lacking) = (ids.get(IDS_PER_MESSAGE - 1).map(|&last| Some(last)), ids);
            self.continue_pull(cx, conn, pull);
        }
    }

    pub(super) fn on_given_notes(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        step: u64,
        notes: Vec<Bytes>,
    ) -> Handled {
        // The rest may not have fitted.
        if let Some(pull) = self.pulls.get_mut(&conn).filter(|pull| pull.step == step)
            && notes.iter().map(Bytes::len).sum::<usize>() >= NOTE_MESSAGE_BYTES
            && let Some(Ok(last)) = notes.last().map(|it| Note::parse_trusted(cx.roster.mesh(), it.clone()))
        {
            pull.lacking.extend(pull.wanted.drain(..).skip_while(|id| *id != last.id()).skip(1));
        }
        if !self.pulls.contains_key(&conn) {
            return self.queue_notes(cx, conn, notes);
        }
        let new = self.take_live_notes(cx, notes)?;
        cx.commit_now();
        self.after_given_notes(cx, conn, step, !new.is_empty());
        Ok(())
    }

    fn after_given_notes(&mut self, cx: &mut Cx, conn: ConnId, step: u64, has_news: bool) {
        if let Some(mut pull) = self.answered_pull(conn, step) {
            if has_news {
                pull.progress_at = cx.now;
            }
            self.continue_pull(cx, conn, pull);
        }
    }

    pub(super) fn give_notes(&mut self, cx: &mut Cx, conn: ConnId, step: u64, ids: Vec<NoteId>) {
        let read: Vec<_> = ids.iter().map(|id| cx.store.note(id)).collect();
        if read.iter().any(|note| matches!(note, Err(blindmesh_store::Error::Cold))) {
            self.unanswered.insert(conn, (step, ids));
        } else {
            // One that cannot be read is left out, and the peer pulls it from another.
            let notes = Vec::from_iter(read.into_iter().flatten().flatten());
            let notes = super::lots(&notes).next().unwrap_or_default();
            cx.send(conn, &Message::Notes(NoteMessage::Give { step, notes }));
        }
    }
}
