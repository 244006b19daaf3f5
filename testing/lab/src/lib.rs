//! Plays a workload on real processes, and checks every promise.
//!
//! A [`workload`] file and its seed fix a [`dataset`]. [`play`] drives a fleet through the [`harness`],
//! and writes down all that its clients sent and got in a [`record`]. From that record and the
//! [`disks`], [`measure`] takes the figures and [`check`] the verdicts, for the [`report`].

pub mod check;
pub mod dataset;
pub mod disks;
pub mod harness;
pub mod measure;
pub mod play;
pub mod real_files;
pub mod record;
pub mod report;
pub mod sensor;
pub mod workload;
