//! A node's private network namespace. It has no name, so it ends with its last user and a crash
//! leaves nothing behind.

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::process::Command;

use parking_lot::Mutex;
use rustix::thread::{LinkNameSpaceType, UnshareFlags};

use super::tun;
use crate::error::{Error, during};
use crate::tool;

const NODE_PORT: u16 = 14_871;
const THIS_THREADS: &str = "/proc/thread-self/ns/net";
/// Deep enough that packets are dropped by the link's queue, and not by the device's.
const DEVICE_QUEUE_PACKETS: usize = 10_000;

pub(crate) struct Namespace {
    ip: Mutex<Ipv4Addr>,
    handle: File,
}

impl Namespace {
    /// Makes a namespace with the address `ip`, and returns it with its TUN device.
    pub(super) fn create(ip: Ipv4Addr) -> io::Result<(Self, File)> {
        let _visit = Visit::begin()?;
        unshare_network()?;
        let device = tun::create()?;
        let name = tun::NAME;
        run_ip("link set lo up")?;
        run_ip(&format!("address add {ip}/8 dev {name}"))?;
        run_ip(&format!("link set {name} up txqueuelen {DEVICE_QUEUE_PACKETS}"))?;
        // Or a new connection would start from what an old one learned of a different link.
        std::fs::write("/proc/sys/net/ipv4/tcp_no_metrics_save", "1")?;
        Ok((Self { ip: Mutex::new(ip), handle: File::open(THIS_THREADS)? }, device))
    }

    pub fn node_address(&self) -> SocketAddr {
        (self.ip(), NODE_PORT).into()
    }

    pub(super) fn ip(&self) -> Ipv4Addr {
        *self.ip.lock()
    }

    pub(super) fn set_ip(&self, new: Ipv4Addr) -> Result<(), Error> {
        let (old, name) = (std::mem::replace(&mut *self.ip.lock(), new), tun::NAME);
        let change = || {
            run_ip(&format!("address delete {old}/8 dev {name}"))?;
            run_ip(&format!("address add {new}/8 dev {name}"))
        };
        self.enter(change)?.map_err(during("change a node's address"))
    }

    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> Result<T, Error> {
        let _visit = Visit::begin().map_err(during("note this thread's network namespace"))?;
        move_into(&self.handle).map_err(during("enter a node's network namespace"))?;
        Ok(work())
    }
}

/// Takes this thread back to the namespace that it is in now, even after a panic.
struct Visit {
    home: File,
}

impl Visit {
    /// Tries the way home first, so that the thread never leaves without one.
    fn begin() -> io::Result<Self> {
        let home = File::open(THIS_THREADS)?;
        move_into(&home)?;
        Ok(Self { home })
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        move_into(&self.home).expect("a thread can enter a namespace that it has entered before");
    }
}

fn move_into(namespace: &File) -> io::Result<()> {
    Ok(rustix::thread::move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
}

#[allow(unsafe_code)]
fn unshare_network() -> io::Result<()> {
    // SAFETY: only unsharing the table of descriptors is unsound, and this leaves it shared.
    Ok(unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET) }?)
}

fn run_ip(arguments: &str) -> io::Result<()> {
    tool::run(Command::new("ip").args(arguments.split(' ')))
}
