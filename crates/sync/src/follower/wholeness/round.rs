//! Whether a whole archive also has all that was replicated elsewhere by some moment. Its `sync` waits for that.
//!
//! It has what it signed for, and what removed archives did. Anything else is on three others. So it fetches lists that
//! were asked for after that moment: from all the others, or from all but two if each of those holds all that it signed for.

use super::Sources;
use crate::Now;
use crate::cx::Cx;
use crate::follower::Follower;
use crate::limits::COPIES;
use crate::wire::Footing;

/// One round is under way at a time, however many wait for one.
#[derive(Default)]
pub(in crate::follower) struct Rounds {
    /// When it began, and what it has fetched.
    open: Option<(Now, Sources)>,
    /// When the last one that ended had begun.
    done: Option<Now>,
}

impl Rounds {
    /// Where a heartbeat counts that was asked for at this time.
    pub(super) fn sources_for(&mut self, asked_at: Now) -> Option<&mut Sources> {
        self.open.as_mut().filter(|(began, _)| asked_at >= *began).map(|(_, sources)| sources)
    }
}

impl Follower {
    /// Whether this archive has all that was replicated before `since`.
    pub fn has_all_replicated(&mut self, cx: &mut Cx, since: Now) -> bool {
        if !self.is_whole(cx.roster, &cx.store) {
            return false;
        }
        while self.rounds.done < Some(since) {
            let (began, mut sources) = self.rounds.open.take().unwrap_or_else(|| self.begin_round(cx));
            sources.check(cx, self);
            if sources.short_of(cx, Footing::Partial) > 0 && sources.short_of(cx, Footing::Doubting) >= COPIES
            {
                self.rounds.open = Some((began, sources));
                return false;
            }
            self.rounds.done = Some(began);
        }
        true
    }

    fn begin_round(&mut self, cx: &mut Cx) -> (Now, Sources) {
        self.ping_all(cx);
        (cx.now, Sources::default())
    }
}
