//! Tracing how much of our side of a fork the archives lack.
//!
//! After a card has been put back, they hold another card's batches at our positions. So they can tell only of a batch whose id we
//! name that it is missing. Once one is, we name those before it, twice as many each time, until they have one.

use blindmesh_store::{Result, Run, Shelf};

use super::Owed;
use crate::cx::Cx;
use crate::statement::short;

const MOST_NAMED: usize = 64;

impl Owed {
    /// Says whether there are batches to name that the last question did not. What the index cannot show yet is traced for the next.
    pub(in crate::publisher) fn trace_sides(&mut self, cx: &Cx) -> bool {
        let count = (2 * self.earlier_tips.1).clamp(1, MOST_NAMED);
        let mut earlier = Vec::new();
        for (end, tip) in self.now.findings.tips.clone() {
            earlier.extend(self.trace_side(cx, end, tip, count).into_iter().flatten());
        }
        let lacked = self.lacked();
        earlier.retain(|(end, _)| !lacked.contains(&(end - 1)));
        earlier.sort_unstable_by(|one, other| other.cmp(one));
        earlier.dedup();
        // The last of a stretch speaks for all of it.
        self.now.findings.tips.retain(|end, _| !lacked.contains(end));
        let is_next = |&&(end, _): &&(u64, u32)| lacked.contains(&end);
        let is_news = earlier.iter().filter(is_next).any(|it| !self.earlier_tips.0.contains(it));
        if is_news || earlier.is_empty() {
            self.earlier_tips = (earlier, if is_news { count } else { 0 });
        }
        is_news
    }

    /// Widens a stretch that is lacked to the start of its first batch, and gives so many of the batches before that.
    fn trace_side(&mut self, cx: &Cx, end: u64, tip: u32, count: usize) -> Result<Vec<(u64, u32)>> {
        let copies = cx.store.at(Shelf::Listed, cx.me(), end - 1)?;
        let last = copies.iter().find(|it| (it.end(), short(it.id)) == (end, tip));
        let Some((last, lacked)) = last.zip(self.lacked().get(&(end - 1)).cloned()) else {
            return Ok(Vec::new());
        };
        let run = Run { start: 0, end, base: None, tip: last.id };
        let chain = cx.store.chain(Shelf::Listed, cx.me(), &run, 0..lacked.start + 1, true, 1 + count)?;
        let Some((first, _)) = chain.first().filter(|(first, _)| first.end() > lacked.start) else {
            return Ok(Vec::new());
        };
        if first.first < lacked.start {
            self.now.fates.extend_back(first.first..lacked.start + 1);
            self.now.findings.unfound.extend_back(first.first..lacked.start + 1);
            self.now.findings.supplanted.insert(first.positions());
            self.has_changed = true;
        }
        Ok(chain[1..].iter().map(|(batch, _)| (batch.end(), short(batch.id))).collect())
    }
}
