//! From the record to the figures of testing/workloads/README.md.

mod busy;
mod disk_floor;
mod lines;
mod phases;
mod spread;
mod trace;
mod usage;
mod waits;

pub use busy::{Busy, Sample, Shares, is_on_disk};
pub use disk_floor::DiskFloor;
pub use lines::Lines;
pub use phases::{Backlog, Finish, Phases};
pub use spread::Spread;
pub use trace::{Activities, Drain, Group, Sampled, Spent, Trace};
pub use usage::{Usage, disk_bytes, own_cpu};
pub use waits::{Wait, Waits};
