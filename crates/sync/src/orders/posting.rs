//! Getting a laptop's mail to three archives. No archive pulls from a laptop, or it would have to serve them all.

use std::collections::BTreeSet;
use std::time::Duration;

use super::exchange::{send, send_mail};
use super::{Mailbag, Slot};
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::wire::Post;
use crate::{ConnId, Now};

const MAIL_PER_ROUND: usize = 2048;
/// A further archive is asked after this long, and each one after that twice as late.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Posting {
    unsent: BTreeSet<Slot>,
    round: Option<Round>,
    /// The fewest archives that have kept any round since mail was last given to an idle laptop.
    fewest_copies: Option<usize>,
}

struct Round {
    number: u64,
    slots: Vec<Slot>,
    began_at: Now,
    asked: BTreeSet<ConnId>,
    unanswered: BTreeSet<ConnId>,
    copies: usize,
    patient_until: Now,
}

impl Posting {
    pub fn add(&mut self, slots: impl IntoIterator<Item = Slot>) {
        let was_idle = self.is_idle();
        self.unsent.extend(slots);
        if was_idle && !self.is_idle() {
            self.fewest_copies = None;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.round.is_none() && self.unsent.is_empty()
    }

    /// How much mail has yet to be answered for.
    pub fn backlog(&self) -> usize {
        self.unsent.len() + self.round.as_ref().map_or(0, |round| round.slots.len())
    }

    /// Whether enough archives have kept all of the latest mail.
    pub fn is_kept(&self, cx: &Cx) -> bool {
        self.is_idle() && self.fewest_copies.is_none_or(|copies| copies >= copies_wanted(cx))
    }

    pub fn on_kept(&mut self, conn: ConnId, number: u64, is_kept: bool) {
        if let Some(round) = self.round.as_mut().filter(|round| round.number == number)
            && round.unanswered.remove(&conn)
        {
            round.copies += usize::from(is_kept);
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.round.iter_mut().for_each(|round| _ = round.unanswered.remove(&conn));
    }

    pub fn advance(&mut self, cx: &mut Cx, bag: &Mailbag) {
        while !self.is_idle() && cx.conns.archives().any(|(_, open)| open.their_heads.is_some()) {
            let round = self.round.get_or_insert_with(|| Round {
                number: cx.next_number(),
                slots: std::iter::from_fn(|| self.unsent.pop_first()).take(MAIL_PER_ROUND).collect(),
                began_at: cx.now,
                asked: BTreeSet::new(),
                unanswered: BTreeSet::new(),
                copies: 0,
                patient_until: cx.now + FIRST_PATIENCE,
            });
            if !round.advance(cx, bag) {
                return;
            }
            self.fewest_copies = Some(round.copies.min(self.fewest_copies.unwrap_or(usize::MAX)));
            self.round = None;
        }
    }
}

impl Round {
    /// Says whether it is over. So it is once all in reach have answered: they pass it on when the others are back.
    fn advance(&mut self, cx: &mut Cx, bag: &Mailbag) -> bool {
        let lacking = copies_wanted(cx).saturating_sub(self.copies);
        if lacking == 0 {
            return true;
        }
        let mut more = lacking.saturating_sub(self.unanswered.len());
        if cx.now >= self.patient_until {
            self.patient_until = cx.now + (cx.now - self.began_at);
            more = lacking;
        }
        for conn in best_archives(cx, more, |conn| !self.asked.contains(&conn)) {
            self.asked.insert(conn);
            self.unanswered.insert(conn);
            send_mail(cx, &[conn], self.slots.iter().filter_map(|&slot| bag.get(slot)));
            send(cx, conn, Post::WantKept(self.number));
        }
        self.unanswered.is_empty()
    }
}

pub(super) fn copies_wanted(cx: &Cx) -> usize {
    cx.roster.archives().len().clamp(1, COPIES)
}

/// So many of the archives in reach, the nearest of the reliable ones first.
fn best_archives(cx: &Cx, count: usize, is_wanted: impl Fn(ConnId) -> bool) -> Vec<ConnId> {
    let wanted = cx.conns.archives().filter(|&(conn, open)| open.their_heads.is_some() && is_wanted(conn));
    let ranked = wanted.map(|(conn, open)| (cx.conns.is_unreliable(open, cx.now), open.rtt, conn));
    BTreeSet::from_iter(ranked).into_iter().take(count).map(|(.., conn)| conn).collect()
}
