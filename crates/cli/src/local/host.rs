//! A node that one command opens for itself, because none is running.

use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::Result;
use blindmesh_frontends::watch;
use blindmesh_node::{Folder, NetOptions, Node};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::settings::Settings;

/// The node, and the thread that drives it. Dropping this shuts both down.
pub struct Host {
    node: Node,
    runtime: Handle,
    network: NetOptions,
    online: AtomicBool,
    driver: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Host {
    /// The folder must be unlocked.
    pub fn open(folder: &Folder) -> Result<Self> {
        let settings = Settings::from_file(folder)?;
        let runtime = blindmesh_node::runtime(folder.role()?)?;
        let node = runtime.block_on(Node::open(folder, settings.options()))?;
        watch::stand_in(&node);

        let (handle, driven) = (runtime.handle().clone(), node.clone());
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().spawn(move || {
            runtime.block_on(async {
                let _ = stopped.await;
                driven.shutdown().await;
            });
            runtime.shutdown_background();
        })?;
        let network = NetOptions { listen: None, ..settings.network() };
        Ok(Self { node, runtime: handle, network, online: false.into(), driver: Some((stop, thread)) })
    }

    pub fn go_online(&self) -> Result<()> {
        if !self.online.swap(true, Ordering::Relaxed) {
            self.runtime.block_on(self.node.start(self.network.clone()))?;
        }
        Ok(())
    }

    pub fn connect(&self) -> Result<UnixStream> {
        let (ours, theirs) = UnixStream::pair()?;
        theirs.set_nonblocking(true)?;
        let _entered = self.runtime.enter();
        self.runtime.spawn(super::answer(tokio::net::UnixStream::from_std(theirs)?, self.node.clone()));
        Ok(ours)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.driver.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}
