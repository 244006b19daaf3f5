//! Plays a workload on real processes, and checks every promise.

pub mod harness;
