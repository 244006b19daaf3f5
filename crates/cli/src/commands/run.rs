//! `run`: the node, its front ends and its socket, until a signal.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
#[cfg(feature = "full")]
use blindmesh_frontends::monitor::Monitor;
use blindmesh_frontends::watch;
use blindmesh_node::upgrade::{Launch, Part, stamp, times};
use blindmesh_node::{Folder, NetOptions, Node, Options, Role};
use blindmesh_platform::files::CAN_SEE_OPEN_FILES;
use blindmesh_platform::local::Listener;
use blindmesh_platform::process;
use blindmesh_upgrade::{Dir, Word};

use super::Context;
use crate::local::{self, Beside, Claim, Socket};
use crate::settings::Settings;
use crate::{folder, logging};

/// Time for a process that has the folder to end.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const COMMAND_RETRY: Duration = Duration::from_millis(20);
/// How soon a socket that has been deleted is made again. A command waits far longer for it.
const LOOK_FOR_SOCKET: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "Any flag can also be a line of DIR/config.toml, such as: sync-interval = \"15m\"")]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    /// Also stop when the pipe on standard input closes, so as not to outlive a parent
    #[arg(long, hide = true)]
    until_stdin_closes: bool,
}

/// What follows the node's end.
enum Next {
    Exit,
    /// A new program is to be tried.
    Launch,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let boot = blindmesh_platform::boot_id().filter(|_| Launch::part() == Part::Proved);
        let _start = boot.map(|boot| Dir::of(context.folder.path()).excuse_power_cut(&boot));
        logging::start(context.json)?;
        let role = context.folder.role()?;
        #[cfg(feature = "full")]
        anyhow::ensure!(
            role != Role::Gateway || self.settings.notify().is_none(),
            "a gateway sends no messages, for they would cost radio bytes: its alerts reach the archives, so set `notify` on one of those"
        );
        let runtime = blindmesh_node::runtime(role)?;
        let folder = folder::unlock(&context.folder)?;
        let mut claim = claim(&folder)?;
        if Launch::part() == Part::Standby {
            // No node is running, and commands are to go on as they do then.
            drop(claim);
            runtime.block_on(self.stand_by(&folder))?;
            runtime.shutdown_background();
            return Err(crate::launcher::launch_again());
        }
        wait_for_commands(&folder, role == Role::Gateway || self.settings.watch.options().is_some());
        if role == Role::Gateway {
            // Opening a full roster takes twice its size for a moment.
            process::shed_code();
        }
        let outcome = runtime.block_on(self.run_node(&folder, &mut claim));
        runtime.shutdown_background();
        drop(claim);
        match outcome? {
            Next::Exit => Ok(()),
            Next::Launch => Err(crate::launcher::launch_again()),
        }
    }

    async fn stand_by(&self, folder: &Folder) -> Result<()> {
        tracing::warn!("the upgraded program does not stay up, so the installed one looks for a fix");
        let node = Node::open(folder, Options { stays_running: true, ..self.settings.options() }).await?;
        let outcome = node.stand_by(self.settings.network()).await;
        node.shutdown().await;
        Ok(outcome?)
    }

    async fn run_node(&self, folder: &Folder, claim: &mut Claim) -> Result<Next> {
        let options = Options {
            lock_timeout: COMMAND_TIMEOUT,
            serves_while_indexing: true,
            moves_files: true,
            stays_running: true,
            ..self.settings.options()
        };
        let node = Node::open(folder, options).await?;
        let outcome = self.serve(&node, claim).await;
        // To systemd the launcher is the same service, which goes on.
        if !matches!(outcome, Ok(Next::Launch)) {
            process::announce_stopping();
        }
        node.shutdown().await;
        outcome.inspect(|_| tracing::info!("stopped"))
    }

    async fn serve(&self, node: &Node, claim: &mut Claim) -> Result<Next> {
        let stop_requested = process::stop_requested()?;
        match self.settings.watch.options() {
            Some(options) if options.delete && !CAN_SEE_OPEN_FILES => anyhow::bail!(
                "--watch-delete works only on Linux: here blindmesh cannot tell whether a logger still has a file open"
            ),
            // What it had saved wrongly would be all that there was.
            Some(options) if Launch::is_trial() => {
                watch::start(node, watch::Options { delete: false, delete_unsent: false, ..options })?
            }
            Some(options) => watch::start(node, options)?,
            None => watch::stand_down(node),
        }
        let listen = match &self.settings.listen {
            Some(at) => Some(at.resolve().await.with_context(|| format!("cannot listen on {at}"))?),
            None => advertised_port(node.folder())?,
        };
        let listening = node.start(NetOptions { listen, ..self.settings.network() }).await?;
        #[cfg(not(feature = "full"))]
        let monitor = None;
        #[cfg(feature = "full")]
        let monitor = self.start_monitor(node).await;
        #[cfg(feature = "full")]
        crate::front_ends::start(node, monitor.clone(), &self.settings).await?;
        let socket = claim.listen().context("cannot make the local socket")?;

        let listening = listening.map(tracing::field::display);
        tracing::info!(name = node.name(), role = %node.role(), listening, version = clap::crate_version!(), release = stamp().serial, "running");
        if node.role() == Role::Gateway {
            process::shed_code();
        }
        process::announce_ready();
        let programs = Dir::of(node.folder().path());
        let stay_up = async {
            if Launch::part() == Part::Proved {
                tokio::time::sleep(times().silence / 10).await;
                programs.forget_starts();
            }
            std::future::pending().await
        };
        tokio::select! {
            () = stay_up => {}
            answered = answer_commands(socket, claim, node, Beside::Run(monitor)) => answered?,
            closed = process::stdin_closed(), if self.until_stdin_closes => closed?,
            () = stop_requested => {}
            () = node.wants_restart() => return Ok(Next::Launch),
        }
        Launch::tell(Word::Stopping);
        programs.forget_starts();
        Ok(Next::Exit)
    }

    /// Stations are watched where a person will see it. Else each `expect` would be needed on every archive.
    #[cfg(feature = "full")]
    async fn start_monitor(&self, node: &Node) -> Option<Monitor> {
        let notify = self.settings.notify();
        let is_seen = match node.role() {
            Role::Analyst => true,
            Role::Archive | Role::Guest => notify.is_some() || self.settings.http.is_some(),
            Role::Gateway => false,
        };
        if is_seen { Some(Monitor::start(node, notify).await) } else { None }
    }
}

/// Answers for ever, and makes the socket again if it is deleted. If that fails the node stops, so as to be restarted.
async fn answer_commands(mut socket: Listener, claim: &mut Claim, node: &Node, beside: Beside) -> Result<()> {
    loop {
        let deleted = async {
            // If the node's own folder has gone, nothing is made in its place: `folder_gone` tells of that.
            while claim.is_found() || !node.is_in_place() {
                tokio::time::sleep(LOOK_FOR_SOCKET).await;
            }
        };
        tokio::select! {
            () = local::accept(socket, node.clone(), beside.clone()) => {}
            () = deleted => tracing::warn!("the local socket was deleted, so it is made again"),
        }
        socket = claim.renew().and_then(|()| claim.listen()).context("cannot make the local socket again")?;
    }
}

fn claim(folder: &Folder) -> Result<Claim> {
    let path = folder.path().display();
    let socket = Socket::of(folder.path());
    let claimed = match socket.claim() {
        Err(error) if error.kind() == std::io::ErrorKind::StorageFull => {
            folder.make_room(COMMAND_TIMEOUT)?;
            socket.claim()
        }
        claimed => claimed,
    };
    claimed.with_context(|| path.to_string())?.with_context(|| {
        format!("{path} is already in use by a running node: ask it with `blindmesh status`, or choose another --dir")
    })
}

/// Returns once no node stands in for this one. A logger does not wait, so nor does its node for long: a command may be
/// waiting for a person, or for input that never ends.
fn wait_for_commands(folder: &Folder, has_logger: bool) {
    let (stand_in, began) = (Socket::of_stand_in(folder.path()), Instant::now());
    if stand_in.is_claimed() {
        tracing::info!("waiting for the commands that are using this folder");
    }
    while stand_in.is_claimed() {
        if has_logger && began.elapsed() > COMMAND_TIMEOUT {
            local::close_stand_in(folder);
        }
        std::thread::sleep(COMMAND_RETRY);
    }
}

/// Others dial the address in the roster, so its port is the one to listen on, on every interface.
fn advertised_port(folder: &Folder) -> Result<Option<SocketAddr>> {
    Ok(folder.profile()?.address.and_then(|address| match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => Some(address),
        Ok(SocketAddr::V6(address)) => Some((Ipv6Addr::UNSPECIFIED, address.port()).into()),
        Ok(SocketAddr::V4(address)) => Some((Ipv4Addr::UNSPECIFIED, address.port()).into()),
        Err(_) => Some(blindmesh_platform::tcp::every_interface(address.rsplit_once(':')?.1.parse().ok()?)),
    }))
}
