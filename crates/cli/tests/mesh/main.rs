//! What must be true of a mesh, shown on real processes with real sockets and disks.

mod couriers;
mod disks;
mod keeping;
mod metered;
mod objects;
mod support;
mod syncing;
