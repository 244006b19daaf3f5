//! A node with its link and its disk, and what the lab has done to them.

use std::io;
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use blindmesh_links::Disk;
use parking_lot::{Mutex, RwLock};

use crate::harness::{self, Launcher, Node, Status};
use crate::measure::Usage;
use crate::workload::Name;

/// Long enough to reach the node on a busy machine. The node goes on trying after the command has left.
const NUDGE: [&str; 3] = ["sync", "--timeout", "2s"];
const STATUS_LIMIT: Duration = Duration::from_secs(10);

/// What the lab has done to a machine's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    /// It waits for an `admit` event.
    Unadmitted,
    /// It is not running.
    Down,
    /// It is running.
    Up,
    /// It is frozen.
    Paused,
    /// It is gone for good.
    Destroyed,
}

/// How a machine stands, by the lab's own knowledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Condition {
    /// Its process.
    pub life: Life,
    /// Whether its link is up.
    pub connected: bool,
    /// Its side of the partition, if it is on one.
    pub side: Option<usize>,
    /// Whether it was removed, or its admission is void.
    pub removed: bool,
    /// Who admitted it. Nobody did the founder.
    pub admitted_by: Option<Name>,
    /// When its process last started.
    pub started_at: Option<Instant>,
}

impl Condition {
    /// Whether it is a member, and will run once the faults are healed.
    pub fn is_member(self) -> bool {
        !self.removed && !matches!(self.life, Life::Unadmitted | Life::Destroyed)
    }

    /// Whether it is a member that can talk now.
    pub fn is_live(self) -> bool {
        !self.removed && self.life == Life::Up && self.connected
    }

    /// Whether no partition lies between the two.
    pub fn reaches(self, other: Self) -> bool {
        self.side.zip(other.side).is_none_or(|(ours, theirs)| ours == theirs)
    }
}

/// One machine of a run.
pub struct Machine {
    /// Its name.
    pub name: Name,
    /// Its folder and its process.
    pub node: Arc<Node>,
    /// Its link.
    pub link: blindmesh_links::Node,
    /// Its own file system, if its power is to be cut.
    pub disk: Mutex<Option<Disk>>,
    /// The thread that follows its events.
    pub follower: Mutex<Option<JoinHandle<()>>>,
    condition: Mutex<Condition>,
    /// Read-locked by each command in flight, so that a halt can wait until the folder is idle.
    visitors: RwLock<()>,
    /// The latest nudge.
    hook: Mutex<Option<Child>>,
    earlier_lives: Mutex<Usage>,
}

impl Machine {
    /// A machine that has not been admitted yet.
    pub fn new(name: Name, node: Arc<Node>, link: blindmesh_links::Node, disk: Option<Disk>) -> Self {
        let condition = Condition {
            life: Life::Unadmitted,
            connected: true,
            side: None,
            removed: false,
            admitted_by: None,
            started_at: None,
        };
        let (follower, visitors, hook, earlier_lives) = Default::default();
        Self {
            name,
            node,
            link,
            disk: disk.into(),
            follower,
            condition: condition.into(),
            visitors,
            hook,
            earlier_lives,
        }
    }

    /// How it stands now.
    pub fn condition(&self) -> Condition {
        *self.condition.lock()
    }

    /// Notes a change in how it stands.
    pub fn change(&self, change: impl FnOnce(&mut Condition)) {
        change(&mut self.condition.lock());
    }

    /// Runs commands on the node, if it is up.
    pub fn visit<T>(&self, commands: impl FnOnce(&Node) -> T) -> Option<T> {
        let _visiting = self.visitors.read();
        (self.condition().life == Life::Up).then(|| commands(&self.node))
    }

    /// Its status, if it is up and answers.
    pub fn status(&self) -> Option<Status> {
        self.visit(|node| node.status_within(STATUS_LIMIT))?.ok()
    }

    /// Readies the next nudge. Starting a thousand processes takes the lab up to a second, and real
    /// gateways do not queue for one machine's attention, so a storm's hooks are forked before the clock.
    pub fn arm(&self, launcher: &Launcher) -> io::Result<()> {
        let hook =
            launcher.held(&self.node.command(NUDGE)).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        self.replace_hook(Some(hook));
        Ok(())
    }

    /// Starts what a modem's link-up hook would run, and does not wait for it.
    pub fn nudge(&self) {
        self.visit(|node| {
            let was_armed = self.hook.lock().as_mut().and_then(|hook| hook.stdin.take()).is_some();
            if !was_armed {
                self.replace_hook(
                    node.command(NUDGE).stdout(Stdio::null()).stderr(Stdio::null()).spawn().ok(),
                );
            }
        });
    }

    fn replace_hook(&self, new: Option<Child>) {
        if let Some(mut old) = std::mem::replace(&mut *self.hook.lock(), new) {
            let _ = old.kill();
            let _ = old.wait();
        }
    }

    /// Starts its process on its link. Where links are proxies, it uses its own only if `proxied`.
    pub fn launch(&self, proxied: bool) -> harness::Result<()> {
        self.change(|it| it.started_at = Some(Instant::now()));
        self.node.start_with(|run| {
            if let Some(proxy) = self.link.proxy().filter(|_| proxied) {
                run.args(["--proxy", &format!("socks5://{proxy}")]);
            }
            self.link.enter(|| run.spawn()).map_err(io::Error::other)?
        })
    }

    /// Kills its process, and waits until nothing uses its folder.
    pub fn halt(&self) {
        self.end(Node::kill);
    }

    /// The same with SIGTERM.
    pub fn retire(&self) {
        self.end(|node| _ = node.stop());
    }

    fn end(&self, how: impl FnOnce(&Node)) {
        let usage = self.usage();
        self.change(|it| it.life = Life::Down);
        how(&self.node);
        *self.earlier_lives.lock() = usage;
        drop(self.visitors.write());
        self.replace_hook(None);
        if let Some(follower) = self.follower.lock().take() {
            let _ = follower.join();
        }
    }

    /// What all its `run` processes have cost so far.
    pub fn usage(&self) -> Usage {
        self.earlier_lives.lock().then(self.node.pid().and_then(Usage::of).unwrap_or_default())
    }
}
