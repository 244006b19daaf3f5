//! A node that one command opens for itself, because none is running.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use blindmesh_frontends::watch;
use blindmesh_node::{Folder, NetOptions, Node};
use blindmesh_platform::local::{self, Stream};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, oneshot};

use super::pipes::Guests;
use super::{Claim, Socket};
use crate::settings::Settings;

/// The node, and the thread that drives it. Dropping this shuts both down.
pub struct Host {
    node: Node,
    runtime: Handle,
    network: Arc<Network>,
    /// Set once other commands can use the node too.
    claim: Option<Claim>,
    driver: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

/// Its node's way to the peers, which is opened when it is first needed.
pub struct Network {
    options: NetOptions,
    started: OnceCell<()>,
}

impl Network {
    pub async fn start(&self, node: &Node) -> Result<()> {
        self.started.get_or_try_init(|| async { node.start(self.options.clone()).await.map(drop) }).await?;
        Ok(())
    }
}

impl Host {
    /// The folder must be unlocked.
    pub fn open(folder: &Folder) -> Result<Self> {
        let settings = Settings::from_file(folder)?;
        let runtime = blindmesh_node::runtime(folder.role()?)?;
        let node = runtime.block_on(Node::open(folder, settings.options()))?;
        watch::stand_in(&node);

        let options = NetOptions { listen: None, ..settings.network() };
        let (network, guests) = (Arc::new(Network { options, started: OnceCell::new() }), Guests::default());
        node.spawn(guests.clone().serve(node.clone(), network.clone()));

        let (handle, driven) = (runtime.handle().clone(), node.clone());
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().spawn(move || {
            runtime.block_on(async {
                // Nothing is ever sent: the signal is that the sender is dropped.
                let _ = stopped.await;
                guests.see_off().await;
                driven.shutdown().await;
            });
            runtime.shutdown_background();
        })?;
        Ok(Self { node, runtime: handle, network, claim: None, driver: Some((stop, thread)) })
    }

    pub fn go_online(&self) -> Result<()> {
        self.runtime.block_on(self.network.start(&self.node))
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
