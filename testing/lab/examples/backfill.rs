//! Writes what connected gateways would have published straight into a stopped archive's store, for
//! `testing/drivers/long_history.py`.

use blindmesh_lab::disks::Backfill;
use clap::Parser;

fn main() -> anyhow::Result<()> {
    Backfill::parse().write()
}
