//! A mesh on links that can be cut, with a gateway that never stops saving.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::{Deref, Range};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use blindmesh_lab::disks::{self, Holdings};
/// The contents of the object that [`save`] names after a number.
pub use blindmesh_lab::harness::noise_bytes as contents;
use blindmesh_lab::harness::{
    Fleet, Id, Node, PATIENCE, Role, copy_folder, side_by_side, wait_until, wait_within,
};
use blindmesh_links::{self as links, Kind, Link, Network};
use blindmesh_seal::MeshId;
use blindmesh_sync::Status;

use crate::Result;

pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;
/// The gateway that makes the load. Tests have the others to themselves.
pub const BUSY: &str = "gateway-0";

pub struct Mesh {
    fleet: Fleet,
    links: BTreeMap<String, links::Node>,
    network: Network,
}

impl Deref for Mesh {
    type Target = Fleet;

    fn deref(&self) -> &Fleet {
        &self.fleet
    }
}

impl Mesh {
    /// Nothing runs yet. There is one analyst, and one more gateway than asked for: [`BUSY`].
    pub fn enrolled(gateways: usize, archives: usize) -> Result<Self> {
        let fleet = Fleet::found(env!("CARGO_BIN_EXE_blindmesh"))?;
        let mut mesh = Self { fleet, links: BTreeMap::new(), network: Network::start(Kind::Stream, 0)? };
        mesh.wire("analyst-0", mesh.network.add_node()?)?;
        mesh.admit(Role::Archive, archives)?;
        mesh.admit(Role::Gateway, gateways + 1)?;
        Ok(mesh)
    }

    pub fn running(gateways: usize, archives: usize) -> Result<Self> {
        let mesh = Self::enrolled(gateways, archives)?;
        mesh.start_but(&[])?;
        Ok(mesh)
    }

    pub fn admit(&mut self, role: Role, count: usize) -> Result {
        let mut newcomers = Vec::new();
        for _ in 0..count {
            let link = self.network.add_node()?;
            let node = self.fleet.add_at(role, (role == Role::Archive).then(|| link.address()));
            self.wire(node.name(), link)?;
            newcomers.push(node);
        }
        Ok(self.fleet.admit(&self["analyst-0"], &newcomers, false)?)
    }

    /// A second machine with the same keys and the same disk.
    pub fn clone_gateway(&mut self, name: &str) -> Result<String> {
        let clone = self.fleet.add_at(Role::Gateway, None);
        copy_folder(self[name].dir(), clone.dir())?;
        self.wire(clone.name(), self.network.add_node()?)?;
        Ok(clone.name().to_owned())
    }

    fn wire(&mut self, name: &str, link: links::Node) -> Result {
        self[name].add_flags([format!("--proxy=socks5://{}", link.proxy().context("no proxy")?)]);
        self.links.insert(name.to_owned(), link);
        Ok(())
    }

    pub fn start_but(&self, absent: &[&str]) -> Result {
        let present: Vec<_> = self.nodes().iter().filter(|node| !absent.contains(&node.name())).collect();
        side_by_side(&present, |node| node.start()).into_iter().try_for_each(|started| started)?;
        // No gateway publishes before a read is certain, and the first such read takes nearly every archive.
        let (visiting, staying): (Vec<_>, Vec<_>) =
            self.of(Role::Archive).partition(|it| absent.contains(&it.name()));
        if !visiting.is_empty() && staying.len() >= 3 {
            visiting.iter().try_for_each(|archive| archive.start())?;
            staying.iter().try_for_each(|archive| archive.sync().map(drop))?;
            for gateway in self.of(Role::Gateway).filter(|it| it.is_running()) {
                gateway.stop();
                gateway.start()?;
            }
            self.converge()?;
            visiting.iter().for_each(|archive| _ = archive.stop());
            visiting.iter().try_for_each(|archive| archive.wipe())?;
        }
        Ok(self.converge()?)
    }

    pub fn link(&self, name: &str) -> &links::Node {
        &self.links[name]
    }

    /// Applies fully to the connections that are made afterwards.
    pub fn throttle(&self, name: &str, bytes_per_s: Option<usize>) {
        let bits_per_s = bytes_per_s.map(|rate| 8 * rate as u64);
        self.link(name).set_link(Link::new(Duration::from_millis(10), bits_per_s));
    }

    /// Whoever is on neither side reaches both.
    pub fn separate(&self, one: &[&str], other: &[&str]) {
        let side = |names: &[&str]| names.iter().map(|name| self.link(name).clone()).collect();
        self.network.partition(&[side(one), side(other)]);
    }

    pub fn heal(&self) {
        self.network.heal();
    }

    pub fn id(&self) -> Result<MeshId> {
        let profile = blindmesh_node::Folder::new(self["analyst-0"].dir()).profile()?;
        profile.mesh.context("the founder has no mesh")
    }

    /// What is intact on a node's disk, read from outside.
    pub fn on_disk(&self, name: &str) -> Result<Holdings> {
        disks::holdings(self[name].dir(), self.id()?)
    }

    pub fn wait_until_on_disk(&self, name: &str, ids: &[Id]) -> Result {
        let has_all = |disk: Holdings| ids.iter().all(|id| disk.contains(id));
        Ok(wait_until(&format!("{name} to hold them all"), || Ok(self.on_disk(name).is_ok_and(has_all)))?)
    }

    /// Stops a node, and copies its disk.
    pub fn take_image(&self, name: &str) -> Result {
        self[name].kill();
        Ok(copy_folder(&self[name].data_dir(), &self.root().join(format!("{name}.image")))?)
    }

    pub fn restore_image(&self, name: &str) -> Result {
        self[name].wipe()?;
        Ok(fs::rename(self.root().join(format!("{name}.image")), self[name].data_dir())?)
    }

    /// Runs `test` while [`BUSY`] saves. Afterwards every running archive must have all that it saved.
    pub fn under_load<T>(&self, test: impl FnOnce() -> Result<T>) -> Result<T> {
        let (running, ended) = mpsc::channel::<()>();
        let gateway = &self[BUSY];
        let (outcome, saved) = thread::scope(|scope| {
            let load = scope.spawn(move || {
                let mut saved = save(gateway, 0..25, 400)?;
                while ended.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
                    saved.extend(save(gateway, 0..25, 400)?);
                }
                anyhow::Ok(saved)
            });
            // Moved in here, so that a panic ends the load too.
            let running = running;
            let outcome = test();
            drop(running);
            (outcome, load.join().expect("saving does not panic"))
        });
        let (outcome, saved) = (outcome?, saved?);
        gateway.sync()?;
        for archive in self.of(Role::Archive).filter(|archive| archive.is_running()) {
            self.wait_until_on_disk(archive.name(), &saved)?;
        }
        Ok(outcome)
    }
}

pub fn save(gateway: &Node, numbers: Range<u64>, len: usize) -> Result<Vec<Id>> {
    let mut ids = Vec::new();
    let objects = numbers.map(|number| (number.to_string(), contents(number, len)));
    gateway.put_many(&[], objects, |saved| ids.push(saved.id))?;
    Ok(ids)
}

pub fn replicate(gateway: &Node, numbers: Range<u64>, len: usize) -> Result<Vec<Id>> {
    let ids = save(gateway, numbers, len)?;
    gateway.sync()?;
    Ok(ids)
}

/// All that `status` says.
pub fn status(node: &Node) -> Result<Status> {
    Ok(node.json(&["status"])?)
}

pub fn wait_for(node: &Node, what: &str, mut condition: impl FnMut(&Status) -> bool) -> Result<Status> {
    let mut last = None;
    let found = wait_within(PATIENCE, what, || {
        Ok(Some(last.insert(node.json::<Status>(&["status"])?).clone()).filter(&mut condition))
    });
    found.with_context(|| format!("{} says {last:?}", node.name()))
}

pub fn alert<'a>(status: &'a Status, code: &str) -> Option<&'a str> {
    status.alerts.iter().find(|alert| alert.code == code).map(|alert| alert.message.as_str())
}

pub fn below_three(status: &Status, producer: &str) -> u64 {
    status.below_three_by_producer.get(producer).copied().unwrap_or(0)
}

/// The numbers of live copies that `ls` gives for these objects.
pub fn copies_of(node: &Node, ids: &[Id]) -> Result<BTreeSet<Option<u32>>> {
    let mut listed = BTreeMap::new();
    // Copies are counted while archives are dark too.
    node.each_line(&["ls", "--stale"], |line: blindmesh_lab::harness::Listed| {
        _ = listed.insert(line.id, line.copies)
    })?;
    Ok(ids.iter().map(|id| listed.get(id).copied().flatten()).collect())
}

pub fn wait_for_copies(node: &Node, ids: &[Id], copies: u32) -> Result {
    let what = format!("{} to count {copies} copies", node.name());
    Ok(wait_until(&what, || Ok(copies_of(node, ids).is_ok_and(|counts| counts == [Some(copies)].into())))?)
}

pub fn exit_code(node: &Node, args: &[&str]) -> Result<Option<i32>> {
    Ok(node.command(args).output()?.status.code())
}
