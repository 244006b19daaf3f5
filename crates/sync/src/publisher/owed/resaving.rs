//! Having the watched files saved again of which the archives have lost a part, while the logger still has them.
//!
//! One archive's word is enough, and it may lie. So the word counts only for what had been saved when a loss was first told.
//! A file that is saved again lies beyond that, and so goes once at most until the operator runs `write-off`.

use std::ops::Range;

use blindmesh_seal::Priority;

use super::Ledger;
use crate::publisher::lineage::Lineage;
use crate::publisher::ranges::SendRanges;

impl Ledger {
    pub(super) fn have_losses_saved_again(&mut self, ranges: &SendRanges, lineage: &Lineage) {
        let mut ends = Vec::new();
        for log in Priority::ALL.into_iter().filter(|&log| !ranges.of(log).is_empty()) {
            let (shifted, outbox) = (lineage.outbox(log), lineage.outbox(log).unshifted());
            let (start, end) = (outbox.start(), outbox.end());
            let own = |stretches: &[Range<u64>], end: u64| {
                let of_log = stretches.iter().filter(|it| Priority::at(it.start) == log);
                let within = of_log
                    .map(|it| shifted.to_outbox(it.start).max(start)..shifted.to_outbox(it.end).min(end));
                Vec::from_iter(within.filter(|it| !it.is_empty()))
            };
            let noted = self.ends_at_first_loss.iter().copied().find(|it| (start..=end).contains(it));
            let limit = noted.unwrap_or(end);
            let mut told = [own(&self.gone, limit), own(&self.forgotten, limit)].concat();
            let mut lost = own(&self.written_off, end);
            told.retain(|it| !lost.iter().any(|known| known.start <= it.start && it.end <= known.end));
            ends.extend(noted.or((!told.is_empty()).then_some(end)));
            lost.extend(told);
            outbox.set_to_save_again(lost);
        }
        self.ends_at_first_loss = ends;
    }
}
