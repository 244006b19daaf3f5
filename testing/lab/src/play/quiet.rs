//! What a converged mesh costs when there is nothing to do.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::machine::Machine;
use super::stage::Stage;
use crate::harness::{Role, at_most, side_by_side};
use crate::report::IdleBytes;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// The lab leaves `--sync-interval` alone, and docs/INTERFACE.md promises at most an hour.
const SYNCS_PER_DAY: f64 = 24.0;
const GATEWAYS_AT_ONCE: usize = 256;
const STILL_FOR: Duration = Duration::from_millis(200);

impl Stage {
    /// Reconnects each gateway, which has nothing new, and returns what each spent.
    pub(super) fn empty_syncs(&self) -> Result<Vec<u64>> {
        let reconnect = |gateway: &&Machine| {
            gateway.link.disconnect();
            let before = gateway.link.traffic().total();
            gateway.link.connect();
            let synced = self.sync(gateway);
            if let Err(error) = &synced {
                self.record
                    .could_not_apply(format!("the empty sync of {}, which failed: {error:#}", gateway.name));
            }
            self.rest(STILL_FOR + 2 * self.workload.link_of(gateway.name).rtt)?;
            Ok(synced.is_ok().then(|| gateway.link.traffic().total() - before))
        };
        at_most(GATEWAYS_AT_ONCE, &self.members(Role::Gateway), reconnect)
            .into_iter()
            .filter_map(Result::transpose)
            .collect()
    }

    /// The mean machine's traffic in a quiet spell, scaled to a day. Gateways pay for their syncs too.
    pub(super) fn idle_bytes(&self, empty_syncs: &[u64]) -> Result<IdleBytes> {
        if self.options.quiet_spell.is_zero() {
            return Ok(IdleBytes::default());
        }
        self.say("listening to the idle mesh");
        let (start, before) =
            (Instant::now(), [Role::Gateway, Role::Archive].map(|role| self.mean_traffic(role)));
        self.rest(self.options.quiet_spell)?;
        let spells_per_day = DAY.div_duration_f64(start.elapsed());
        let per_day = |role, before: Option<f64>| Some((self.mean_traffic(role)? - before?) * spells_per_day);
        let syncs = mean(empty_syncs).unwrap_or(0.0) * SYNCS_PER_DAY;
        Ok(IdleBytes {
            gateway: per_day(Role::Gateway, before[0]).map(|bytes| bytes + syncs),
            archive: per_day(Role::Archive, before[1]),
        })
    }

    /// Archives that talk past the lab's proxies have to be asked.
    fn mean_traffic(&self, role: Role) -> Option<f64> {
        let traffic = |machine: &&Machine| {
            if role == Role::Gateway || self.workload.troubles_the_core() || machine.link.proxy().is_none() {
                return Some(machine.link.traffic().total());
            }
            machine.status().map(|status| status.link.sent + status.link.received)
        };
        mean(&side_by_side(&self.members(role), traffic).into_iter().collect::<Option<Vec<_>>>()?)
    }
}

fn mean(values: &[u64]) -> Option<f64> {
    (!values.is_empty()).then(|| values.iter().sum::<u64>() as f64 / values.len() as f64)
}
