//! The *clerks*: the three archives that check for all the others, while a large mesh is crowded with checks.
//!
//! Each check is a roll call, which every archive answers. If all ask the same three, then all waiting writes share each call.
//! Nobody elects them, and no promise rests on them: the word of any three archives is as good.

use std::time::Duration;

use blindmesh_seal::MachineId;

use super::{LiveLists, View};
use crate::cx::Cx;
use crate::limits::{COPIES, HEDGE, SILENCE};
use crate::peers::{Conn, listens};
use crate::rush::Pace;

/// How long a publisher's archive puts off its own check: until the runs are in its book, and again once it has asked the clerks.
/// The second is long, since clerks that are all slow are overloaded, and more calls would make that worse.
pub(super) const TO_ANNOUNCE: Duration = HEDGE;
pub(super) const TO_ANSWER: Duration = SILENCE;

/// Counts the writes that other archives' checks have had us store.
#[derive(Default)]
pub(super) struct Crowd(Pace<50, 60>);

impl Crowd {
    pub fn note(&mut self, cx: &Cx, writes: usize) {
        self.0.spend(cx.now, writes);
    }

    pub fn needs_clerks(&self, cx: &Cx) -> bool {
        !cx.is_small_mesh() && (cx.config.is_always_rushed || self.0.is_rush(cx.now))
    }
}

type Rank = (bool, bool, bool, MachineId);

/// The lowest are the clerks. They send every announcement to every archive, so thin lines come last.
/// Those that are declared fast come after the others, since a storm's uploads already keep their processors busy.
pub(super) fn rank(cx: &Cx, view: View, lists: &LiveLists, open: &Conn) -> Rank {
    rank_of(cx, lists, open.peer, view.follower.claims().is_last_choice(cx, open) || open.is_thin)
}

fn rank_of(cx: &Cx, lists: &LiveLists, archive: MachineId, is_unfit: bool) -> Rank {
    let is_fast = cx.roster.member(archive).is_some_and(|it| it.offer.is_fast);
    (is_unfit || lists.leaves_out(archive), !listens(cx.roster, archive), is_fast, archive)
}

pub(super) fn include_us(cx: &Cx, view: View, lists: &LiveLists) -> bool {
    let ours = rank_of(cx, lists, cx.me(), false);
    cx.conns.archives().filter(|(_, open)| rank(cx, view, lists, open) < ours).nth(COPIES - 1).is_none()
}
