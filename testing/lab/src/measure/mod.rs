//! From the record to the figures of testing/workloads/README.md.

mod disk_floor;
mod lines;
mod spread;
mod trace;
mod usage;
mod waits;

pub use disk_floor::DiskFloor;
pub use lines::Lines;
pub use spread::Spread;
pub use trace::{Activities, Group, Spent, Trace};
pub use usage::{Usage, disk_bytes, own_cpu};
pub use waits::{Wait, Waits};
