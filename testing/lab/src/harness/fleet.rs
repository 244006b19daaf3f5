//! A mesh of nodes in one temporary folder.

use std::fs;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Index;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Deserialize;
use tempfile::{NamedTempFile, TempDir};

use super::{Launcher, Node, Result, Role, Status, side_by_side, wait_until};

/// Below the ephemeral range, so that no connection takes an archive's port while it restarts.
const ARCHIVE_PORT: u16 = 7411;

/// The nodes of one mesh, named `gateway-0` and so on. Dropping it ends them and deletes their folders.
#[derive(Debug)]
pub struct Fleet {
    nodes: Vec<Arc<Node>>,
    recovery_phrase: String,
    /// Each fleet has its own stretch of 127.0.0.0/8, so that many can run side by side.
    first_address: u32,
    _claim: UnixDatagram,
    launcher: Arc<Launcher>,
    root: TempDir,
}

#[derive(Deserialize)]
struct Founded {
    recovery_phrase: String,
}

#[derive(Deserialize)]
struct Requested {
    request: String,
}

impl Fleet {
    /// Founds a mesh, whose only member is `analyst-0`. Nothing runs yet.
    pub fn found(binary: impl Into<PathBuf>) -> Result<Self> {
        let mut fleet = Self::empty(Launcher::new(binary)?, &std::env::temp_dir())?;
        let founder = fleet.add(Role::Analyst);
        fleet.init(&founder)?;
        Ok(fleet)
    }

    /// Founds a mesh of this size, starts it, and waits until all agree. Every analyst is an admin.
    pub fn running(
        binary: impl Into<PathBuf>,
        gateways: usize,
        archives: usize,
        analysts: usize,
    ) -> Result<Self> {
        let mut fleet = Self::found(binary)?;
        fleet.enrol(Role::Archive, archives)?;
        fleet.enrol(Role::Analyst, analysts.saturating_sub(1))?;
        fleet.enrol(Role::Gateway, gateways)?;
        fleet.start_all()?;
        fleet.converge()?;
        Ok(fleet)
    }

    /// A fleet with no nodes, in a new folder under `parent`, for those who take the steps themselves.
    pub fn empty(launcher: Launcher, parent: &Path) -> Result<Self> {
        let (first_address, _claim) = claim_addresses()?;
        Ok(Self {
            nodes: Vec::new(),
            recovery_phrase: String::new(),
            first_address,
            _claim,
            launcher: Arc::new(launcher),
            root: tempfile::Builder::new().prefix("blindmesh-").tempdir_in(parent)?,
        })
    }

    /// Names the next machine of a role, which has no keys yet. An archive gets an address.
    pub fn add(&mut self, role: Role) -> Arc<Node> {
        let ip = Ipv4Addr::from(self.first_address + self.of(role).count() as u32);
        self.add_at(role, (role == Role::Archive).then_some((ip, ARCHIVE_PORT).into()))
    }

    /// Like [`add`](Self::add), at a chosen address. An archive with none only dials.
    pub fn add_at(&mut self, role: Role, address: Option<SocketAddr>) -> Arc<Node> {
        let name = format!("{role}-{}", self.of(role).count());
        let node = Arc::new(Node::new(self.launcher.clone(), self.root(), name, role, address));
        self.nodes.push(node.clone());
        node
    }

    /// `init`, on a machine that was just added.
    pub fn init(&mut self, founder: &Node) -> Result<()> {
        self.recovery_phrase = founder.json::<Founded>(&["init", "--name", founder.name()])?.recovery_phrase;
        Ok(())
    }

    /// Has `analyst-0` admit more machines. Enrol archives first: the others learn of them by their tickets.
    pub fn enrol(&mut self, role: Role, count: usize) -> Result<Vec<Arc<Node>>> {
        self.enrol_by("analyst-0", role, count)
    }

    /// Enrols archives that declare these rooms, and asks for so many copies of each object.
    pub fn enrol_sharing(&mut self, rooms: &[u64], copies: usize) -> Result<()> {
        let archives = Vec::from_iter(rooms.iter().map(|_| self.add(Role::Archive)));
        archives.iter().zip(rooms).for_each(|(archive, &room)| archive.set_room(room));
        let admin = &self["analyst-0"];
        admin.output(admin.command(["copies", &copies.to_string(), "--yes"]))?;
        self.admit(admin, &archives, false)
    }

    /// Has an admin admit more machines. They have joined, and are not running.
    pub fn enrol_by(&mut self, admin: &str, role: Role, count: usize) -> Result<Vec<Arc<Node>>> {
        let newcomers: Vec<_> = (0..count).map(|_| self.add(role)).collect();
        self.admit(&self[admin], &newcomers, role == Role::Analyst)?;
        Ok(newcomers)
    }

    /// `request`, one `admit` and `join`, for machines of one role that were just added.
    pub fn admit(&self, admin: &Node, newcomers: &[Arc<Node>], as_admins: bool) -> Result<()> {
        self.admit_with(admin, newcomers, if as_admins { &["--admin"] } else { &[] })
    }

    /// The same, with any flags for `admit`.
    pub fn admit_with(&self, admin: &Node, newcomers: &[Arc<Node>], flags: &[&str]) -> Result<()> {
        let Some(role) = newcomers.first().map(|node| node.role()) else { return Ok(()) };
        let lines: Result<String> = side_by_side(newcomers, |node| request(node)).into_iter().collect();
        let requests = NamedTempFile::new_in(self.root())?;
        fs::write(&requests, lines?)?;

        let ticket = requests.path().with_extension("ticket");
        let mut admit = admin.command(["admit", "--role", role.as_str()]);
        admit.args(flags).arg("--out").arg(&ticket).arg(requests.path());
        admin.output(admit)?;

        let join = |node: &Arc<Node>| node.output(node.command(["join".as_ref(), ticket.as_os_str()]));
        side_by_side(newcomers, join).into_iter().try_for_each(|joined| joined.map(drop))
    }

    /// Starts every node that is not running, archives first.
    pub fn start_all(&self) -> Result<()> {
        [Role::Archive, Role::Analyst, Role::Gateway].into_iter().try_for_each(|role| {
            side_by_side(&self.of(role).collect::<Vec<_>>(), |node| node.start()).into_iter().collect()
        })
    }

    /// Waits until all running members are ready and agree, and every archive holds everything.
    pub fn converge(&self) -> Result<()> {
        wait_until("the mesh to converge", || {
            if let Some(node) = self.nodes.iter().find(|node| node.has_crashed()) {
                return Err(node.exited());
            }
            let running: Vec<_> = self.nodes.iter().filter(|node| node.is_running()).collect();
            let mut all: Vec<_> =
                side_by_side(&running, |node| refreshed(node)).into_iter().collect::<Result<_>>()?;
            all.retain(|status| status.state != super::State::Removed);
            Ok(all.iter().all(|status| status.is_settled() && status.agrees_with(&all[0])))
        })
    }

    /// Every node, in the order in which they were added.
    pub fn nodes(&self) -> &[Arc<Node>] {
        &self.nodes
    }

    /// The nodes of one role.
    pub fn of(&self, role: Role) -> impl Iterator<Item = &Arc<Node>> {
        self.nodes.iter().filter(move |node| node.role() == role)
    }

    /// The phrase that `init` printed.
    pub fn recovery_phrase(&self) -> &str {
        &self.recovery_phrase
    }

    /// The folder that holds every node's folder and log. Tests may put files of their own in it.
    pub fn root(&self) -> &Path {
        self.root.path()
    }

    /// What starts this fleet's processes.
    pub fn launcher(&self) -> &Arc<Launcher> {
        &self.launcher
    }

    /// Leaves the folder behind when the fleet is dropped.
    pub fn keep_files(&mut self) {
        self.root.disable_cleanup(true);
    }
}

impl Index<&str> for Fleet {
    type Output = Node;

    fn index(&self, name: &str) -> &Node {
        self.nodes
            .iter()
            .find(|node| node.name() == name)
            .unwrap_or_else(|| panic!("no node is named {name}"))
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.launcher.kill_all();
        self.nodes.iter().for_each(|node| node.kill());
    }
}

fn request(node: &Node) -> Result<String> {
    let address = node.address().map(|address| address.to_string());
    let (site, room) = (node.site(), node.room_bytes().map(|bytes| format!("{bytes}B")));
    let mut args = vec!["request", "--role", node.role().as_str(), "--name", node.name()];
    args.extend(address.iter().flat_map(|address| ["--address", address]));
    args.extend(site.iter().flat_map(|site| ["--site", site]));
    args.extend(room.iter().flat_map(|room| ["--room", room]));
    args.extend(node.is_fast().then_some("--fast"));
    Ok(node.json::<Requested>(&args)?.request + "\n")
}

/// A gateway learns the digest of the whole set only when it syncs. Whether the sync ends is no matter.
fn refreshed(node: &Node) -> Result<Status> {
    if node.role() == Role::Gateway {
        node.command(["sync", "--timeout", "2s"]).output()?;
    }
    node.status()
}

/// The first of 256 loopback addresses that no other fleet on this host takes while the socket is open.
fn claim_addresses() -> io::Result<(u32, UnixDatagram)> {
    loop {
        let first = u32::from(Ipv4Addr::new(127, 1, 0, 1)) + (rand::random_range(0..0xf000) << 8);
        let name = unix::SocketAddr::from_abstract_name(format!("blindmesh-fleet-{first}"))?;
        match UnixDatagram::bind_addr(&name) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            claim => return Ok((first, claim?)),
        }
    }
}
