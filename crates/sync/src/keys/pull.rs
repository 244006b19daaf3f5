//! Fetching the envelopes that a peer has and we lack, by walking down its tree where it differs from ours.
//!
//! We pull from one peer at a time, since after that the others mostly have nothing new.

use blindmesh_seal::{Note, NoteId};
use bytes::Bytes;

use crate::cx::Cx;
use crate::keys::Keys;
use crate::limits::{HEDGE, NOTE_MESSAGE_BYTES, NOTES_PER_MESSAGE, PULL_TIMEOUT, SUBTREES_PER_MESSAGE};
use crate::refusal::Handled;
use crate::wire::{Branch, Digest, Message, NoteMessage, Subtree};
use crate::{ConnId, Now};

/// A walk down one peer's tree, with one request on its way.
pub(super) struct Pull {
    /// The peer's root, as it last reported it before we began.
    root: Digest,
    /// Numbers the request, so that a late answer to an abandoned pull is not taken for this one's.
    step: u64,
    asked: Vec<Subtree>,
    /// Still to be looked into, depth first, so that there are never many.
    subtrees: Vec<Subtree>,
    lacking: Vec<NoteId>,
    /// Those of the latest `Want`.
    wanted: Vec<NoteId>,
    /// When it began, or last brought a new note. A liar's tree can go on for ever.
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
        if let Some((conn, root)) = self.peer_with_news(cx) {
            let (subtrees, progress_at) = (vec![Subtree::ROOT], cx.now);
            let (asked, lacking, wanted) = Default::default();
            let pull = Pull { root, step: 0, asked, subtrees, lacking, wanted, progress_at };
            self.continue_pull(cx, conn, pull);
        }
    }

    /// Picked at random, so that a peer whose root never stops changing cannot keep us from the rest.
    fn peer_with_news(&mut self, cx: &mut Cx) -> Option<(ConnId, Digest)> {
        let (roster, ours) = (Digest::from(cx.roster.digest()), self.envelopes.root());
        let news = self.peers.iter().filter_map(|(&conn, reports)| {
            let root = reports.received.filter(|report| report.roster == roster)?.envelopes;
            let is_free = !self.pulls.contains_key(&conn);
            (is_free && root != ours && reports.pulled != Some(root)).then_some((conn, root))
        });
        let news: Vec<_> = news.collect();
        if news.is_empty() { None } else { cx.random_choice(&news).copied() }
    }

    fn continue_pull(&mut self, cx: &mut Cx, conn: ConnId, mut pull: Pull) {
        let step = cx.next_number();
        pull.lacking.retain(|id| !cx.store.has_note(id));
        let request = if pull.lacking.len() >= NOTES_PER_MESSAGE || pull.subtrees.is_empty() {
            let ids = pull.lacking.split_off(pull.lacking.len().saturating_sub(NOTES_PER_MESSAGE));
            if ids.is_empty() {
                self.peers.entry(conn).or_default().pulled = Some(pull.root);
                return self.start_pull(cx);
            }
            pull.wanted.clone_from(&ids);
            NoteMessage::Want { step, ids }
        } else {
            pull.asked = pull.subtrees.split_off(pull.subtrees.len().saturating_sub(SUBTREES_PER_MESSAGE));
            NoteMessage::Explore { step, subtrees: pull.asked.clone() }
        };
        cx.send(conn, &Message::Notes(request));
        self.pulls.insert(conn, Pull { step, ..pull });
    }

    fn answered_pull(&mut self, conn: ConnId, step: u64) -> Option<Pull> {
        if self.pulls.get(&conn)?.step == step { self.pulls.remove(&conn) } else { None }
    }

    pub(super) fn on_branches(&mut self, cx: &mut Cx, conn: ConnId, step: u64, branches: Vec<Branch>) {
        if let Some(mut pull) = self.answered_pull(conn, step) {
            for (subtree, branch) in std::mem::take(&mut pull.asked).into_iter().zip(branches) {
                self.envelopes.compare(subtree, branch, &mut pull.subtrees, &mut pull.lacking);
            }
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

    pub(super) fn give_branches(&mut self, cx: &mut Cx, conn: ConnId, step: u64, of: &[Subtree]) {
        let branches = of.iter().map(|&subtree| self.envelopes.branch(subtree)).collect();
        cx.send(conn, &Message::Notes(NoteMessage::Branches { step, branches }));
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
