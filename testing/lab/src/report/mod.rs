//! The report of a run. As JSON it has the fields of testing/workloads/README.md; `null` is "does not apply".

mod curve;
mod svg;
mod table;

use std::collections::BTreeMap;

use serde::Serialize;

pub use curve::Curve;

use crate::check::{Evidence, Promise, Verdict};
use crate::measure::{Spread, Trace};
use crate::workload::FleetSize;

/// What a run found. `Display` gives the table.
#[derive(Debug, Serialize)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct Report {
    pub name: String,
    pub scale: f64,
    pub links: &'static str,
    pub fleet: FleetSize,
    pub wait_s: Option<Spread>,
    pub floor_p99_s: Option<f64>,
    pub p99_over_floor: Option<f64>,
    pub lines_floor_p99_s: Option<f64>,
    pub p99_over_lines_floor: Option<f64>,
    pub worst_gateway_over_floor: Option<f64>,
    pub worst_gateway: Option<String>,
    pub fresh_wait_s: Option<Spread>,
    pub converged_s: Option<f64>,
    pub converged_floor_s: f64,
    pub converged_over_floor: Option<f64>,
    pub catalog_s: Option<f64>,
    pub link_bytes_per_payload_byte: Option<f64>,
    pub empty_sync_bytes: Option<u64>,
    pub cpu_us_per_copy: Option<f64>,
    pub disk_bytes_per_copy: Option<f64>,
    pub stored_per_byte: Option<f64>,
    pub peak_rss_mib: ByRole,
    pub save_ms: Option<Spread>,
    pub read_ms: Option<Spread>,
    pub reads_certain: Option<f64>,
    pub live_wait_p99_ms: LiveWait,
    pub idle_bytes_per_day: IdleBytes,
    pub roster_converged_s: Option<f64>,
    pub rewrap_s: Option<f64>,
    pub alarm_s: Option<f64>,
    pub repair_s: Option<f64>,
    pub census: Option<Census>,
    pub promises: BTreeMap<Promise, Verdict>,
    pub evidence: BTreeMap<Promise, Evidence>,
    pub not_applied: Vec<String>,
    pub counts: Counts,
    pub lab: LabCost,
    pub timeline: Vec<Moment>,
    pub curve: Curve,
    pub trace: Option<Trace>,
}

impl Report {
    /// The promises that were broken.
    pub fn broken(&self) -> Vec<Promise> {
        self.promises
            .iter()
            .filter(|(_, verdict)| **verdict == Verdict::Broken)
            .map(|(promise, _)| *promise)
            .collect()
    }
}

/// A figure for each role.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct ByRole {
    pub gateway: f64,
    pub archive: f64,
    pub analyst: f64,
}

/// The p99 wait of live writes.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct LiveWait {
    pub before: Option<f64>,
    pub during_rewrap: Option<f64>,
}

/// The mean machine's traffic on a day with nothing to do.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct IdleBytes {
    pub gateway: Option<f64>,
    pub archive: Option<f64>,
}

/// Objects that a fault held below three live copies.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Census {
    /// How many, by the disks.
    pub below_three: u64,
    /// How many of those had no live copy.
    pub at_none: u64,
    /// The lowest count of any live archive or analyst. One that never heard of an object cannot count it.
    pub least_reported: u64,
    /// From the fault until all their counts matched the disks.
    pub reported_s: f64,
}

/// How much was done.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counts {
    /// Objects of history.
    pub history: u64,
    /// Objects of the backlog and live writes that were saved.
    pub new: u64,
    /// Their plaintext.
    pub new_payload_bytes: u64,
    /// Those that wait forever.
    pub never_replicated: u64,
    /// Those whose only copy the lab destroyed, or whose gateway it removed.
    pub excused: u64,
    /// Those that only `status` called replicated, after their gateway was killed.
    pub replicated_unheard: u64,
    /// Live writes that got an error.
    pub saves_refused: u64,
    /// Live reads.
    pub reads: u64,
    /// Those that got an error.
    pub reads_refused: u64,
    /// Live reads by name.
    pub reads_by_name: u64,
    /// Those of them that gave the right bytes, with no warning.
    pub reads_certain: u64,
}

/// What the lab itself took.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LabCost {
    /// To enrol the fleet, publish the history and save the backlog.
    pub setup_s: f64,
    /// To start the link-up hooks of one event, at worst. The last gateway's waits include it.
    pub nudge_s: f64,
    /// Its CPU time, the links' included, from the clock's start to the last receipt.
    pub cpu_s: f64,
    /// The same as a mean number of busy cores.
    pub cores: Option<f64>,
}

/// Something that the lab did.
#[derive(Clone, Debug, Serialize)]
pub struct Moment {
    /// From the clock's start.
    pub at_s: f64,
    /// What.
    pub what: String,
}
