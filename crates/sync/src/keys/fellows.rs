//! Asking other archives for the rewraps that this one lacks.
//!
//! A rewrap stays with its capsule, so only an archive that holds some of the same producer's data can have it. Most
//! arrive unasked. For the rest, we go through our capsules in *rounds*, and ask about each at two such archives, which
//! are drawn afresh each time. Their answers are ordinary pushes, so nothing waits for one.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::{CapsuleId, MachineId, Note};

use super::{Keys, standing};
use crate::cx::Cx;
use crate::follower::Claims;
use crate::limits::{BACKLOG_PAUSE_BYTES, NOTES_PER_MESSAGE};
use crate::wire::{Message, NoteMessage};
use crate::{ConnId, Now};

const ASKED_EACH: usize = 2;
const PAGE_PAUSE: Duration = Duration::from_millis(100);
/// The pause after a round. It doubles for as long as nothing happens that could give the next another result.
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub(super) struct Rounds {
    /// How far this round has got.
    after: Option<CapsuleId>,
    last_step_at: Now,
    rest: Duration,
}

impl Rounds {
    pub fn note_news(&mut self) {
        self.rest = Duration::ZERO;
    }

    fn next_step_at(&self) -> Now {
        self.last_step_at + if self.after.is_some() { PAGE_PAUSE } else { self.rest.max(FIRST_REST) }
    }
}

impl Keys {
    pub(super) fn ask_fellows(&mut self, cx: &mut Cx, claims: &Claims) {
        let cannot_store = cx.store.is_full() || cx.store.is_failed() || cx.store.is_indexing();
        let may_have_them = self.is_surveying() || self.inbox.is_promising(cx.now);
        if !self.lacks_rewraps() || cannot_store || may_have_them || !cx.is_due(self.rounds.next_step_at()) {
            return;
        }
        let page = Self::capsules_without_rewraps(cx, self.rounds.after, NOTES_PER_MESSAGE);
        let (mut fellows, mut wanted) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for &capsule in &page {
            let Ok(Some(summary)) = cx.store.capsule_summary(&capsule) else { continue };
            let producer = summary.producer;
            let mut unasked =
                fellows.entry(producer).or_insert_with(|| fellows_of(cx, claims, producer)).clone();
            for _ in 0..ASKED_EACH {
                let Some(&conn) = unasked.first().and_then(|_| cx.random_choice(&unasked)) else { break };
                unasked.retain(|&other| other != conn);
                wanted.entry(conn).or_default().push(capsule);
            }
        }
        for (conn, capsules) in wanted {
            cx.send(conn, &Message::Notes(NoteMessage::WantRewraps(capsules)));
        }
        self.rounds.after = page.get(NOTES_PER_MESSAGE - 1).copied();
        self.rounds.last_step_at = cx.now;
        if self.rounds.after.is_none() {
            self.rounds.rest = (2 * self.rounds.rest).clamp(FIRST_REST, LONGEST_REST);
        }
        cx.wake_by(self.rounds.next_step_at());
    }

    /// What finds no room on the connection is asked for again in a later round.
    pub(super) fn give_rewraps(&mut self, cx: &mut Cx, conn: ConnId, capsules: Vec<CapsuleId>) {
        if cx.out.queued_bytes(conn) >= BACKLOG_PAUSE_BYTES / 2 {
            return;
        }
        let read = Vec::from_iter(capsules.iter().map(|capsule| cx.store.rewraps(capsule)));
        if read.iter().any(|rewraps| matches!(rewraps, Err(blindmesh_store::Error::Cold))) {
            self.rewraps_unanswered.insert(conn, capsules);
            return;
        }
        let stored: Vec<Note> = read.into_iter().flatten().flatten().collect();
        let live = Vec::from_iter(standing(cx.roster, &stored).into_iter().cloned());
        self.push_notes(cx, &[conn], &live);
    }
}

/// The connected archives that hold, or are to hold, any of a producer's data.
pub(super) fn fellows_of(cx: &Cx, claims: &Claims, producer: MachineId) -> Vec<ConnId> {
    let is_fellow =
        |archive| cx.shares.is_keeper(producer, archive) || !claims.runs(archive, producer).is_empty();
    let fellows = cx.conns.archives().filter(|(_, open)| is_fellow(open.peer));
    fellows.map(|(conn, _)| conn).collect()
}
