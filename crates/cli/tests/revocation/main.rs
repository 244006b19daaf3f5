//! Revocation on real processes: removals in partitions, thieves, the rewrap, and recovery.

mod attacker;
mod commands;
mod couriers;
mod memory;
mod mesh;
mod partitions;
mod publishing;
mod recovery;
mod rewrap;
mod suspects;
