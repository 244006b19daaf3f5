//! Asking for what the archives have not told us yet.
//!
//! A publisher that has lost its archive comes to another with batches that are still young. That one asks all the others about
//! this one producer, so that nothing crosses the radio twice.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use super::{Claimant, Follower, follows};
use crate::Now;
use crate::cx::Cx;
use crate::limits::{COPIES, FIRST_WORD, HEDGE};
use crate::news::News;
use crate::wire::Message;

/// For this long after a question about a producer, its every change is told at once.
pub(super) const INTEREST: Duration = Duration::from_secs(10);

/// When we last asked about each producer, for as long as to ask again would add nothing.
#[derive(Default)]
pub(super) struct Questions(BTreeMap<MachineId, Now>);

impl Follower {
    /// Asks one archive for all of its list. [`Claims::is_fresh`](super::Claims::is_fresh) says when that has come.
    pub fn ask_afresh(&mut self, cx: &mut Cx, archive: MachineId) {
        match cx.conns.to_archive(archive) {
            Some(conn) if follows(cx) => self.heartbeats.ask_afresh(cx, conn),
            Some(_) => {}
            None => self.probes.hurry(archive),
        }
    }

    /// The same of every live archive.
    pub fn ask_all_afresh(&mut self, cx: &mut Cx) {
        let others = self.claims.iter().filter(|&(archive, it)| it.is_live && archive != cx.me());
        Vec::from_iter(others.map(|(archive, _)| archive)).into_iter().for_each(|it| self.ask_afresh(cx, it));
    }

    /// An archive has lost something, which may be what it has only pledged.
    pub fn doubt_pledges_by(&mut self, cx: &mut Cx, archive: MachineId) {
        if self.claims.get(archive).is_some_and(Claimant::has_unconfirmed_pledges) {
            self.ask_afresh(cx, archive);
        }
    }

    /// Asks every archive for its latest runs of a producer. [`News::Told`] follows, once they have had time to answer.
    pub fn ask_about(&mut self, cx: &mut Cx, producer: MachineId) {
        if cx.is_small_mesh() || self.questions.0.contains_key(&producer) || !cx.is_writer(producer) {
            return;
        }
        let mut round_trips = Vec::from_iter(cx.conns.archives().map(|(_, open)| open.rtt));
        round_trips.sort_unstable();
        let usual = round_trips.get(round_trips.len() * 3 / 4).copied().unwrap_or_default();
        let until = cx.now + HEDGE.min(FIRST_WORD + 2 * usual);
        self.questions.0.insert(producer, cx.now);
        self.claims.asking_until.insert(producer, until);
        cx.wake_by(until);
        // One that is so far behind would answer long after we had stopped waiting.
        let mut asked = cx.conns.archive_ids();
        asked.retain(|&conn| !cx.out.is_backed_up(conn));
        cx.send_all(&asked, &Message::AskAbout(producer));
    }

    /// The same, unless three archives are known to have what comes just before this position.
    pub fn ask_unless_placed(&mut self, cx: &mut Cx, producer: MachineId, end: u64) {
        let has_it =
            |&(archive, _): &_| self.claims.run_at(archive, producer, end.saturating_sub(1)).is_some();
        if self.claims.live_runs(producer).filter(has_it).count() < COPIES {
            self.ask_about(cx, producer);
        }
    }

    pub(super) fn end_questions(&mut self, cx: &mut Cx) {
        self.questions.0.retain(|_, at| cx.now < *at + INTEREST / 2);
        if self.claims.asking_until.extract_if(.., |_, until| cx.is_due(*until)).count() > 0 {
            cx.tell(News::Told);
        }
    }
}
