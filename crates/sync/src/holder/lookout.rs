//! Watching another archive for a gateway, which is connected to both: see `publisher/standby.rs`.
//!
//! An archive that has been quiet for a moment gets a knock, and the gateway is told if no answer comes.
//! One knock serves all who watch that archive, and none is needed while it is sending us anything.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use super::Holder;
use crate::cx::Cx;
use crate::limits::{PROGRESS, WATCH_FOR};
use crate::news::News;
use crate::statement::key_prefix;
use crate::wire::Message;
use crate::{ConnId, Now};

/// How long a gateway's home may be quiet before its standby knocks. The other way round, nothing is lost by waiting longer.
const HOME_QUIET: Duration = Duration::from_millis(400);
const STANDBY_QUIET: Duration = PROGRESS;
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Lookout {
    /// By the gateway's connection.
    watches: BTreeMap<ConnId, Watch>,
    knocked_at: BTreeMap<MachineId, Now>,
    next_look: Now,
}

struct Watch {
    archive: MachineId,
    longest_quiet: Duration,
    until: Now,
}

impl Holder {
    /// A gateway asks us to watch the archive whose key starts with `named`.
    pub fn on_watch(&mut self, cx: &mut Cx, gateway: ConnId, named: u32) {
        let Some(archive) = cx.roster.archives().map(|it| it.id).find(|&id| key_prefix(id) == named) else {
            return;
        };
        let longest_quiet = if self.was_visited_on(gateway) { STANDBY_QUIET } else { HOME_QUIET };
        self.lookout.watches.insert(gateway, Watch { archive, longest_quiet, until: cx.now + WATCH_FOR });
        cx.wake_by(self.lookout.next_look);
    }

    pub fn look_out(&mut self, cx: &mut Cx) {
        let Lookout { watches, knocked_at, next_look } = &mut self.lookout;
        if watches.is_empty() || !cx.is_due(*next_look) {
            return;
        }
        *next_look = cx.now + LOOK_EVERY;
        cx.wake_by(*next_look);
        watches.retain(|&gateway, watch| cx.now < watch.until && cx.conns.get(gateway).is_some());
        watches.retain(|&gateway, watch| {
            let is_silent = watch.finds_silence(cx, knocked_at.entry(watch.archive).or_default());
            if is_silent {
                cx.send(gateway, &Message::Silent(key_prefix(watch.archive)));
            }
            !is_silent
        });
    }
}

impl Watch {
    /// Knocks, if it is time to.
    fn finds_silence(&self, cx: &mut Cx, knocked_at: &mut Now) -> bool {
        let conn = cx.conns.to_archive(self.archive);
        let Some((conn, open)) = conn.and_then(|conn| Some((conn, cx.conns.get(conn)?))) else { return true };
        if *knocked_at > open.heard_at {
            let is_silent = cx.now > *knocked_at + open.first_word_time();
            if is_silent && !open.is_being_checked() {
                // The gateway's next batches must not be relayed to it, or to any that failed with it.
                cx.tell(News::CheckArchives(*knocked_at));
            }
            return is_silent;
        }
        if cx.now > open.heard_at + self.longest_quiet {
            *knocked_at = cx.now;
            cx.send(conn, &Message::Knock);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, id};

    /// Two gateways watch an archive for ten seconds. Gives the knocks that it got, and the reports that each gateway got.
    fn watch(answers: bool) -> (usize, [usize; 2]) {
        let (mut kit, mut holder, mut knocks) = (Kit::new(ARCHIVES[0]), Holder::default(), 0);
        let (watched, gateways) = (kit.connect(ARCHIVES[1]), GATEWAYS.map(|name| kit.connect(name)));
        for gateway in gateways {
            holder.on_watch(&mut kit.cx(), gateway, key_prefix(id(ARCHIVES[1])));
        }
        for _ in 0..100 {
            kit.advance(LOOK_EVERY);
            holder.look_out(&mut kit.cx());
            let sent = kit.sent(watched).len();
            if sent > 0 && answers {
                kit.conns.get_mut(watched).unwrap().heard_at = kit.now;
            }
            knocks += sent;
        }
        (knocks, gateways.map(|gateway| kit.sent(gateway).len()))
    }

    #[test]
    fn gateways_share_the_knocks_and_each_is_told_once_if_one_goes_unanswered() {
        assert_eq!(watch(true), (20, [0, 0]));
        assert_eq!(watch(false), (1, [1, 1]));
    }
}
