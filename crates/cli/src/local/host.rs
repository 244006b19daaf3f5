//! A node that one command opens for itself, because none is running.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use blindmesh_frontends::watch;
use blindmesh_node::{Folder, NetOptions, Node};
use blindmesh_platform::local::{self, Stream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::{Claim, Socket};
use crate::settings::Settings;

/// The node, and the thread that drives it. Dropping this shuts both down.
pub struct Host {
    node: Node,
    runtime: Handle,
    network: NetOptions,
    online: AtomicBool,
    /// Set once other commands can use the node too.
    claim: Option<Claim>,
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
                // Nothing is ever sent: the signal is that the sender is dropped.
                let _ = stopped.await;
                driven.shutdown().await;
            });
            runtime.shutdown_background();
        })?;
        let network = NetOptions { listen: None, ..settings.network() };
        Ok(Self {
            node,
            runtime: handle,
            network,
            online: false.into(),
            claim: None,
            driver: Some((stop, thread)),
        })
    }

    pub fn go_online(&self) -> Result<()> {
        if !self.online.swap(true, Ordering::Relaxed) {
            self.runtime.block_on(self.node.start(self.network.clone()))?;
        }
        Ok(())
    }

    /// Answers other commands, as `run` would, until this is dropped.
    pub fn share(&mut self) -> Result<()> {
        // If a `run` has the claim, it is waiting for the folder, and will say so when it gives up.
        let Some(claim) = Socket::of(self.node.folder().path()).claim()? else { return Ok(()) };
        let _entered = self.runtime.enter();
        let listener = claim.listen().context("cannot make the local socket")?;
        self.node.spawn(super::accept(listener, self.node.clone(), None));
        self.claim = Some(claim);
        Ok(())
    }

    pub fn connect(&self) -> Result<Stream> {
        let (ours, theirs) = local::pair(&self.runtime)?;
        self.runtime.spawn(super::answer(theirs, self.node.clone(), None));
        Ok(ours)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.driver.take() {
            drop(stop);
            // A panic there has been printed already.
            let _ = thread.join();
        }
    }
}
