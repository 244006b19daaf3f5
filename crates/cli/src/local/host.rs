//! A node that stands in for `run`, for as long as any command holds it.

use std::future::pending;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use blindmesh_frontends::watch;
use blindmesh_node::{Folder, NetOptions, Node};
use blindmesh_platform::fork::{self, Tether};
use blindmesh_platform::local::{self, Listener, Stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch::Sender;
use tokio::sync::{Notify, OnceCell};

use super::server::Beside;
use super::{Call, Caller, Claim};
use crate::settings::Settings;

/// The node, and the thread that drives it until the last command has let go.
pub struct Host {
    node: Node,
    runtime: Handle,
    stand_in: Arc<StandIn>,
    driver: JoinHandle<()>,
}

/// What a [`Host`]'s calls share.
pub struct StandIn {
    /// Its way to the peers is opened when that is first needed.
    network: NetOptions,
    started: OnceCell<()>,
    holders: Sender<Holders>,
    /// The last to hold it has been killed, perhaps as it waited for the shutdown.
    abandoned: Notify,
    is_forked: bool,
    /// A fork dies with the command that opened it, until another holds it too.
    tether: Mutex<Option<Tether>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Holders {
    Awaited,
    Present(usize),
    Gone,
}

/// Keeps a stand-in open until the caller ends its input. It replies once, and ends well unless this was the last.
#[derive(Serialize, Deserialize)]
pub struct Hold {
    pub is_opener: bool,
}

/// Shuts a stand-in down, whoever holds it.
#[derive(Serialize, Deserialize)]
pub struct Close;

/// Lets a stand-in reach its peers.
#[derive(Serialize, Deserialize)]
pub struct GoOnline;

impl Host {
    /// The folder must be unlocked. With a claim, other commands can use the node too.
    pub fn open(folder: &Folder, claim: Option<Claim>, tether: Option<Tether>) -> Result<Self> {
        let (holders, is_forked) = (Sender::new(Holders::Awaited), tether.is_some());
        let settings = Settings::from_file(folder)?;
        let runtime = blindmesh_node::runtime(folder.role()?)?;
        let listener = runtime.block_on(async { claim.as_ref().map(Claim::listen).transpose() });
        // Where there can be no socket, a command's own node still serves that command.
        let listener = if is_forked { listener? } else { listener.unwrap_or_default() };
        let mut options = settings.options();
        // `run` may have been given them as flags.
        options.station.watched.extend(watch::last_folders(folder).into_iter().flatten());
        let node = runtime.block_on(Node::open(folder, options))?;
        watch::stand_in(&node);
        // It must not look, for `run` may have been given patterns to ignore as flags.
        if let Ok(saver) = node.saver()
            && (settings.watch.options().is_some() || watch::was_watching(&node))
        {
            saver.looks().lack_watcher();
        }

        let network = NetOptions { listen: None, ..settings.network() };
        let (started, abandoned, tether) = (OnceCell::new(), Notify::new(), Mutex::new(tether));
        let stand_in = Arc::new(StandIn { network, started, holders, abandoned, is_forked, tether });
        let (handle, driven, served) = (runtime.handle().clone(), node.clone(), stand_in.clone());
        let driver = thread::Builder::new().spawn(move || {
            runtime.block_on(served.serve(&driven, listener, claim));
            runtime.shutdown_background();
        })?;
        Ok(Self { node, runtime: handle, stand_in, driver })
    }

    pub fn connect(&self) -> Result<Stream> {
        let (ours, theirs) = local::pair(&self.runtime)?;
        self.runtime.spawn(super::answer(theirs, self.node.clone(), Beside::StandIn(self.stand_in.clone())));
        Ok(ours)
    }

    /// Returns once no command holds it, and it has shut down.
    pub fn wait(self) {
        // A panic there has been printed already.
        let _ = self.driver.join();
    }
}

impl StandIn {
    async fn serve(self: Arc<Self>, node: &Node, listener: Option<Listener>, claim: Option<Claim>) {
        if let Some(listener) = listener {
            node.spawn(super::accept(listener, node.clone(), Beside::StandIn(self.clone())));
        }
        let mut holders = self.holders.subscribe();
        let gone = holders.wait_for(|it| *it == Holders::Gone);
        let shutdown = async {
            // The sender is ours, so it cannot fail.
            let _ = gone.await.map(drop);
            node.shutdown().await;
        };
        tokio::select! {
            biased;
            // Killing a command must stop its work at once, as if the node were within it.
            () = self.abandoned.notified(), if self.is_forked => {
                drop(claim);
                fork::exit_at_once(0);
            }
            () = shutdown => {}
        }
    }

    /// Says whether any command holds it afterwards.
    fn change(&self, next: impl FnOnce(Holders) -> Holders) -> bool {
        let mut is_held = false;
        self.holders.send_modify(|holders| {
            *holders = next(*holders);
            is_held = matches!(holders, Holders::Present(_));
        });
        is_held
    }

    fn enter(&self) -> bool {
        self.change(|holders| match holders {
            Holders::Awaited => Holders::Present(1),
            Holders::Present(count) => Holders::Present(count + 1),
            Holders::Gone => Holders::Gone,
        })
    }

    fn leave(&self) -> bool {
        self.change(|holders| match holders {
            Holders::Present(count @ 2..) => Holders::Present(count - 1),
            _ => Holders::Gone,
        })
    }
}

impl Call for Hold {
    const NAME: &str = "hold";
    const IS_TIMELESS: bool = true;
    const OUTLIVES_CALLER: bool = true;
    type Reply = ();

    async fn serve(self, _: &Node, caller: &mut Caller) -> Result<()> {
        let stand_in = caller.stand_in().context("a running node needs no holding")?;
        if !self.is_opener {
            stand_in.tether.lock().take().into_iter().for_each(Tether::cut);
        }
        if stand_in.enter() {
            let held: Result<_> = async {
                caller.output.message(&()).await?;
                caller.output.flush().await?;
                Ok(caller.input.message::<()>().await?)
            }
            .await;
            if stand_in.leave() {
                if stand_in.is_forked {
                    // It may be that of the command which has just left.
                    fork::close_stderr();
                }
                return Ok(());
            }
            if held.is_ok() {
                caller.input.hung_up().await;
            }
            stand_in.abandoned.notify_one();
        }
        // The caller sees the connection end once the node has shut down.
        pending().await
    }
}

impl Call for Close {
    const NAME: &str = "close";
    const IS_TIMELESS: bool = true;
    const OUTLIVES_CALLER: bool = true;
    type Reply = ();

    async fn serve(self, _: &Node, caller: &mut Caller) -> Result<()> {
        caller.stand_in().context("a running node is stopped by a signal")?.change(|_| Holders::Gone);
        Ok(())
    }
}

impl Call for GoOnline {
    const NAME: &str = "go-online";
    const IS_TIMELESS: bool = true;
    type Reply = ();

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        Self::now(node, caller).await?;
        caller.output.message(&()).await
    }
}

impl GoOnline {
    /// For a call that finds out only beside the node that it needs a link.
    pub async fn now(node: &Node, caller: &mut Caller) -> Result<()> {
        Self::with(node, caller.stand_in()).await
    }

    /// The same, given the caller's stand-in.
    pub(crate) async fn with(node: &Node, stand_in: Option<Arc<StandIn>>) -> Result<()> {
        if let Some(stand_in) = stand_in {
            let start = || async { node.start(stand_in.network.clone()).await.map(drop) };
            stand_in.started.get_or_try_init(start).await?;
        }
        Ok(())
    }
}
