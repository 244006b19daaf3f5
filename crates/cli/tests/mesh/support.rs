//! What these tests have in common.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use blindmesh_lab::harness::{Fleet, Id, Node, Result, Role, wait_until};
pub use blindmesh_lab::harness::{copy_folder, files_under, noise, noise_bytes as bytes};
use blindmesh_links::{self as links, Kind, Link, Network};
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");
pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;

/// A founder, archives and gateways, all enrolled and none running.
pub fn enrolled(gateways: usize, archives: usize) -> Result<Fleet> {
    let mut fleet = Fleet::found(BINARY)?;
    fleet.enrol(Role::Archive, archives)?;
    fleet.enrol(Role::Gateway, gateways)?;
    Ok(fleet)
}

/// Starts the archives and the founder, and leaves the gateways to the test.
/// The archives keep three copies, and all but the gateways run.
pub fn sharing(gateways: usize, archives: usize) -> Result<Fleet> {
    let mut fleet = Fleet::found(env!("CARGO_BIN_EXE_blindmesh"))?;
    fleet.enrol_sharing(&vec![1 << 30; archives], 3)?;
    fleet.enrol(Role::Gateway, gateways)?;
    start_all_but_gateways(&fleet).map(|()| fleet)
}

pub fn start_all_but_gateways(fleet: &Fleet) -> Result<()> {
    fleet.nodes().iter().filter(|node| node.role() != Role::Gateway).try_for_each(|node| node.start())?;
    fleet.converge()
}

/// Saves `count` objects named `PREFIX/0` and so on, whose bytes are `bytes(number, len)`.
pub fn put_many(node: &Node, prefix: &str, count: u64, len: usize) -> Result<Vec<Id>> {
    let mut ids = Vec::new();
    let objects = (0..count).map(|number| (format!("{prefix}/{number}"), bytes(number, len)));
    node.put_many(&[], objects, |saved| ids.push(saved.id))?;
    assert_eq!(ids.len() as u64, count);
    Ok(ids)
}

/// What `ls` lists, which must be each object once.
pub fn listed(node: &Node) -> Result<BTreeSet<Id>> {
    let listed = node.ls()?;
    let ids: BTreeSet<_> = listed.iter().map(|object| object.id).collect();
    assert_eq!(ids.len(), listed.len(), "{} lists an object twice", node.name());
    Ok(ids)
}

pub fn held(node: &Node) -> Result<BTreeSet<Id>> {
    Ok(node.ls()?.iter().filter(|object| object.held).map(|object| object.id).collect())
}

pub fn assert_holds(node: &Node, id: Id) -> Result<()> {
    assert_eq!(*blake3::hash(&node.get_raw(id)?).as_bytes(), id.0, "on {}", node.name());
    Ok(())
}

/// A number from `status` that the harness has no field for, by its JSON pointer.
pub fn status_number(node: &Node, pointer: &str) -> Result<u64> {
    Ok(node.json::<Value>(&["status"])?.pointer(pointer).and_then(Value::as_u64).expect(pointer))
}

/// A number from the kernel's account of a running node, such as `Threads`, or `VmHWM` in KiB.
pub fn process_number(node: &Node, field: &str) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid().unwrap())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':')).unwrap();
    line.trim().trim_end_matches(" kB").parse().unwrap()
}

pub fn bytes_under(dir: &Path) -> usize {
    files_under(dir).iter().filter_map(|path| path.metadata().ok()).map(|file| file.len() as usize).sum()
}

/// A gateway's link, measured and cut from outside its process.
pub struct Radio {
    pub link: links::Node,
    _network: Network,
}

impl Radio {
    /// Applies from the gateway's next start.
    pub fn fit(gateway: &Node, bytes_per_s: Option<usize>) -> Self {
        let network = Network::start(Kind::Stream, 0).unwrap();
        let link = network.add_node().unwrap();
        let bits_per_s = bytes_per_s.map(|rate| 8 * rate as u64);
        link.set_link(Link::new(Duration::from_millis(20), bits_per_s));
        gateway.add_flags(["--proxy".to_owned(), format!("socks5://{}", link.proxy().unwrap())]);
        Self { link, _network: network }
    }

    /// Bytes so far, both ways.
    pub fn carried(&self) -> usize {
        self.link.traffic().total() as usize
    }

    pub fn wait_until_carried(&self, bytes: usize) -> Result<()> {
        wait_until("the upload to get under way", || Ok(self.carried() >= bytes))
    }
}
