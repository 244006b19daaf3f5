//! Which archives a gateway is told to turn to. It is at most three, however many there are.

use std::iter::once;

use blindmesh_seal::MachineId;

use super::Speeds;
use crate::cx::Cx;
use crate::limits::{COPIES, STANDBYS};
use crate::peers::{listens, standbys, succession};
use crate::statement::key_prefix;
use crate::wire::Message;

impl Speeds {
    /// Whether a gateway may be better off at another archive.
    pub fn may_send_on(&self, cx: &Cx, gateway: MachineId) -> bool {
        self.ours_if_thin().is_some() || !cx.shares.is_keeper(gateway, cx.me())
    }

    /// The keepers in reach that would serve a gateway better than we do, the best first: any if we are no keeper of its,
    /// and the fast ones if our line is thin.
    pub fn betters(&self, cx: &Cx, gateway: MachineId) -> Vec<MachineId> {
        let is_stand_in = !cx.shares.is_keeper(gateway, cx.me());
        let mut betters = Vec::new();
        for (conn, open) in cx.conns.archives() {
            let is_fast = self.is_known(conn) && !self.is_thin(conn);
            let is_better = is_stand_in || is_fast && self.ours_if_thin().is_some();
            let is_in_reach = listens(cx.roster, open.peer) && !open.is_being_checked();
            if is_better && is_in_reach && cx.shares.is_keeper(gateway, open.peer) {
                betters.push((!is_fast, succession(cx, gateway, cx.me(), open.peer), open.peer));
            }
        }
        betters.sort_unstable();
        betters.into_iter().take(COPIES).map(|(.., archive)| archive).collect()
    }

    /// Names our betters or, if there are none, this archive and its standbys. `None` if the gateway's own order will do.
    pub fn referral(&self, cx: &Cx, gateway: MachineId) -> Option<Message> {
        let refer = |named: Vec<MachineId>, thin_bytes_per_s| Message::Refer {
            archives: named.into_iter().map(key_prefix).collect(),
            thin_bytes_per_s,
        };
        let betters = self.betters(cx, gateway);
        if !betters.is_empty() {
            return Some(refer(betters, self.ours_if_thin()));
        }
        let peer = |conn| Some(cx.conns.get(conn)?.peer);
        let standbys = Vec::from_iter(standbys(cx, gateway).into_iter().filter_map(peer));
        let others = cx.roster.archives().filter(|it| it.id != cx.me() && it.address.is_some());
        let mut its_own = Vec::from_iter(others.map(|it| it.id));
        its_own.sort_by_cached_key(|&it| succession(cx, gateway, cx.me(), it));
        its_own.truncate(STANDBYS);
        // A gateway cannot tell from the roster who is thin or full.
        let is_news = !its_own.starts_with(&standbys)
            || cx.conns.archives().any(|(conn, open)| self.is_thin(conn) || !cx.shares.is_open(open.peer));
        is_news.then(|| refer(once(cx.me()).chain(standbys).collect(), None))
    }
}
