//! A long history, published as a fleet would: a few objects at a time.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use blindmesh_lab::harness::{Fleet, Node, Role, side_by_side};
use blindmesh_lab::measure::Usage;

#[derive(clap::Args)]
pub struct History {
    /// The `blindmesh` binary
    #[arg(long, default_value = "target/release/blindmesh")]
    pub binary: PathBuf,
    /// How many objects there are in the end
    #[arg(long, default_value_t = 2_000_000)]
    pub objects: usize,
    /// How many gateways share them
    #[arg(long, default_value_t = 420)]
    pub gateways: usize,
    /// The bytes of plaintext in each
    #[arg(long, default_value_t = 64)]
    size: usize,
    /// How many a gateway sends at a time
    #[arg(long, default_value_t = 57)]
    per_sync: usize,
}

impl History {
    /// Publishes at least `objects` more through the archives that are running, and says how many.
    pub fn publish(&self, fleet: &Fleet, objects: usize) -> Result<u64> {
        let (each, body) = (objects.div_ceil(self.gateways), vec![0; self.size]);
        let publish = |gateway: &&Node| {
            gateway.start()?;
            for first in (0..each).step_by(self.per_sync) {
                let numbers = first..each.min(first + self.per_sync);
                gateway.put_many(&["--wait"], numbers.map(|n| (format!("level/{n}.csv"), &body)), drop)?;
            }
            gateway.stop();
            anyhow::Ok(())
        };
        let gateways: Vec<_> = fleet.of(Role::Gateway).map(|node| &**node).collect();
        side_by_side(&gateways, publish).into_iter().collect::<Result<()>>()?;
        fleet.converge()?;
        Ok((each * self.gateways) as u64)
    }
}

/// The CPU time that a running node has used.
pub fn cpu(node: &Node) -> Result<Duration> {
    Ok(node.pid().and_then(Usage::of).context("the node is not running")?.cpu)
}
