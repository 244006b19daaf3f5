//! Finding or opening the node that stands in for `run`, and holding it for one command.
//!
//! It has a process of its own, so that no command waits for another to end, or fails because another has ended.
//! Where there can be none, it is within the first command, which stays until the others have done.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use blindmesh_node::{Error, Folder, Role};
use blindmesh_platform::fork::{Fork, fork};
use blindmesh_platform::local::Stream;
use blindmesh_platform::process;
use parking_lot::Mutex;

use super::client::{converse_on, cut};
use super::host::{Close, Hold, Host};
use super::{Receiver, Sender, Socket};

/// A fork's exit code if it could not open the node, other than because the folder was in use.
const FAILED: u8 = 1;
const LISTEN_RETRY: Duration = Duration::from_millis(1);

/// A node within this process that other commands still held when this one let go.
static LENT: Mutex<Option<Host>> = Mutex::new(None);

/// One command's hold on a stand-in. If it is the last, dropping it returns once the node has shut down.
pub struct Lease {
    socket: Socket,
    hold: (Sender, Receiver<()>),
    /// If this command opened it.
    opened: Option<Opened>,
}

enum Opened {
    Forked(Fork),
    Within(Host),
}

impl Lease {
    /// Holds the stand-in that is open, if one is.
    pub fn join(folder: &Folder) -> Option<Self> {
        Self::take(folder, Hold { is_opener: false })
    }

    fn take(folder: &Folder, call: Hold) -> Option<Self> {
        let socket = Socket::of_stand_in(folder.path());
        let hold = hold(socket.connect().ok()??, call)?;
        Some(Self { socket, hold, opened: None })
    }

    /// Opens one for an unlocked folder. `None` if another process is opening or closing a node there.
    pub fn open(folder: &Folder) -> Result<Option<Self>> {
        // Nothing is made in a folder that is not a node's, or is too new.
        if folder.role()? != Role::Archive {
            // This process has the unlocked keys too. The node says so if it cannot be done.
            let _ = process::forbid_core_dumps();
        }
        let socket = Socket::of_stand_in(folder.path());
        let child = match socket.claim_now() {
            Ok(None) => return Ok(None),
            Ok(claim) => fork(|tether| stand_in(Host::open(folder, claim, Some(tether)))),
            Err(_) => None,
        };
        while let Some(forked) = &child {
            if let Some(mut lease) = Self::take(folder, Hold { is_opener: true }) {
                lease.opened = child.map(Opened::Forked);
                return Ok(Some(lease));
            }
            match forked.try_wait() {
                None => thread::sleep(LISTEN_RETRY),
                Some(0) => return Ok(None),
                // What went wrong there is met again here, where it can be told.
                Some(_) => break,
            }
        }
        Self::open_within(folder, socket)
    }

    fn open_within(folder: &Folder, socket: Socket) -> Result<Option<Self>> {
        let host = match Host::open(folder, socket.claim_now().unwrap_or_default(), None) {
            Err(error) if is_in_use(&error) => return Ok(None),
            opened => opened?,
        };
        let hold = hold(host.connect()?, Hold { is_opener: true });
        Ok(hold.map(|hold| Self { socket, hold, opened: Some(Opened::Within(host)) }))
    }

    pub fn connect(&self) -> Result<Stream> {
        match &self.opened {
            Some(Opened::Within(host)) => host.connect(),
            _ => self.socket.connect()?.ok_or_else(|| cut(std::io::ErrorKind::ConnectionReset.into())),
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let (sender, replies) = &mut self.hold;
        let is_still_held = sender.end().and_then(|()| sender.flush()).is_ok() && replies.next().is_ok();
        match self.opened.take() {
            Some(Opened::Within(host)) if is_still_held => *LENT.lock() = Some(host),
            Some(Opened::Within(host)) => host.wait(),
            Some(Opened::Forked(child)) if !is_still_held => child.wait(),
            Some(Opened::Forked(_)) | None => {}
        }
    }
}

/// Has a stand-in shut down under those that hold it, and does not wait for that.
pub fn close_stand_in(folder: &Folder) {
    if let Ok(Some(connection)) = Socket::of_stand_in(folder.path()).connect() {
        // It fails if the stand-in is closing already.
        let _ = converse_on(connection, &Close);
    }
}

/// Waits, once this command has said all that it will, for those that use a node within it.
pub fn see_off_others() {
    if let Some(host) = LENT.lock().take() {
        // One of them may be waiting for the end of this command's output.
        let _ = process::close_stdout();
        host.wait();
    }
}

/// `None` if the node is shutting down, or could not be opened.
fn hold(connection: Stream, call: Hold) -> Option<(Sender, Receiver<()>)> {
    let (sender, mut replies) = converse_on(connection, &call).ok()?;
    replies.expect().ok().map(|()| (sender, replies))
}

/// All that a fork does. Returns its exit code.
fn stand_in(opened: Result<Host>) -> u8 {
    match opened.map(Host::wait) {
        Err(error) if !is_in_use(&error) => FAILED,
        _ => 0,
    }
}

fn is_in_use(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::InUse(_)))
}
