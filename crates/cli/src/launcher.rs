//! The installed program is also the launcher. Every command passes through here to the program that the gateway has been
//! upgraded to, and `run` stays here as the parent of one that is on trial.
//!
//! A gateway keeps its launcher for life, so this reads nothing of a later program's flags but `--dir` and the command.

use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context as _, Result};
use blindmesh_node::upgrade::{Launch, Part, stamp, times};
use blindmesh_platform::{files, launch, process};
use blindmesh_upgrade::{Dir, Ending, Setback, Slot, Slots, Start, Trial, Word};

use crate::output;

/// These come before a launched program's own arguments. The first is followed by the launcher's serial and its path.
const LAUNCHED_BY: &str = "--launched-by";
const ON_TRIAL: &str = "--on-trial";
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// No look counts for more, so that a launcher which has been paused with its child does not take that for hung.
const LONGEST_LOOK: Duration = Duration::from_secs(1);
/// A power cut forgets at most this share of the time that a proof takes.
const NOTES_PER_PROOF: u32 = 12;
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// What is to be done with a command line.
pub enum Launched {
    /// This process runs it.
    Here(Vec<OsString>),
    /// Another has, and has been told to stop.
    Ended(ExitCode),
}

/// The arguments of this process, without the launcher's.
static ARGUMENTS: std::sync::OnceLock<Vec<OsString>> = std::sync::OnceLock::new();

/// Returns only if no other program takes this one's place.
pub fn launch(mut arguments: Vec<OsString>) -> Result<Launched> {
    if let [_, flag, serial, installed, rest @ ..] = &arguments[..]
        && flag == LAUNCHED_BY
    {
        let installed_serial = serial.to_string_lossy().parse().context(LAUNCHED_BY)?;
        let is_on_trial = rest.first().is_some_and(|it| it == ON_TRIAL);
        let part = if is_on_trial { Part::OnTrial } else { Part::Proved };
        Launch { installed: installed.into(), installed_serial, part }.declare();
        arguments.drain(1..4 + usize::from(is_on_trial));
    } else if let Ok(installed) = env::current_exe() {
        let ((folder, command), mut part) = (skim(&arguments), Part::Installed);
        if let Ok(folder) = crate::folder::find(folder)
            && Dir::of(folder.path()).has_labels()
        {
            let slots = Slots::new(Dir::of(folder.path()), stamp().serial.into());
            let launcher =
                Launcher { installed: &installed, folder: folder.path(), arguments: &arguments[1..], slots };
            match launcher.hand_over(&command)? {
                Some(own) => part = own,
                None => return Ok(Launched::Ended(ExitCode::SUCCESS)),
            }
        }
        Launch { installed, installed_serial: stamp().serial.into(), part }.declare();
    }
    ARGUMENTS.get_or_init(|| arguments.clone());
    Ok(Launched::Here(arguments))
}

/// Runs the same command line again, through the launcher and as the same process. It returns only if that fails.
pub fn launch_again() -> anyhow::Error {
    let again = Launch::get().zip(ARGUMENTS.get());
    let error = again.map_or(io::ErrorKind::Unsupported.into(), |(launch, arguments)| {
        launch::replace_with(Command::new(&launch.installed).args(&arguments[1..]))
    });
    anyhow::Error::new(error).context("cannot start the installed program again")
}

/// The folder that was asked for, and the command, unless only its help is wanted.
fn skim(arguments: &[OsString]) -> (Option<PathBuf>, OsString) {
    let (mut folder, mut command, mut wants_help) =
        (env::var_os("BLINDMESH_DIR").filter(|it| !it.is_empty()), None, false);
    let mut words = arguments.iter().skip(1).take_while(|it| *it != "--");
    while let Some(word) = words.next() {
        match word.as_encoded_bytes() {
            b"--dir" => folder = words.next().cloned(),
            b"-h" | b"--help" | b"-V" | b"--version" => wants_help = true,
            [b'-', b'-', b'd', b'i', b'r', b'=', path @ ..] => {
                folder = Some(files::path_from_bytes(path.to_vec()).into())
            }
            [b'-', ..] => {}
            _ => command = command.or(Some(word)),
        }
    }
    (folder.map(PathBuf::from), command.filter(|_| !wants_help).cloned().unwrap_or_default())
}

struct Launcher<'a> {
    installed: &'a Path,
    folder: &'a Path,
    arguments: &'a [OsString],
    slots: Slots<Dir>,
}

impl Launcher<'_> {
    /// The part that this process is to play. `None` if a trial has run, and has been told to stop.
    fn hand_over(&self, command: &OsString) -> Result<Option<Part>> {
        let mut installed = Command::new(self.installed);
        installed.args(self.arguments);
        // Before root has opened anything there.
        if launch::hand_to_owner(self.folder, self.slots.card().path(), &mut installed) {
            // A logger's job may save files that only root can read. Every release's node takes this program's `put`.
            if command == "put" {
                return Ok(Some(Part::Installed));
            }
            return Err(launch::replace_with(&mut installed)).context("cannot run as the folder's owner");
        }
        let (slot, is_on_trial) = match self.slots.trial() {
            Some(_) if command == "run" => {
                // Held for as long as the trial runs, so that a command can tell which program has the folder.
                let _lock = self
                    .lock(STOP_TIMEOUT / 10)?
                    .filter(|_| self.wait_for_last_node())
                    .with_context(|| {
                        format!(
                            "{} is already in use by a running node: ask it with `blindmesh status`",
                            self.folder.display()
                        )
                    })?;
                match self.slots.start() {
                    Start::Proved(slot) => (slot, false),
                    Start::OnTrial(slot, trial) if self.supervise(slot, trial)? => return Ok(None),
                    Start::OnTrial(..) => return Err(launch::replace_with(&mut installed).into()),
                }
            }
            Some((slot, program, _))
                if self.lock(Duration::ZERO)?.is_none() && self.slots.has(slot, program) =>
            {
                (Some(slot), true)
            }
            _ => (self.slots.proved().map(|(slot, _)| slot), false),
        };
        if let Some(slot) = slot {
            if command == "run" && self.slots.card().count_start() {
                return Ok(Some(Part::Standby));
            }
            let error = self
                .command(slot, is_on_trial)
                .map_or_else(|error| error, |mut it| launch::replace_with(&mut it));
            output::remark(format!(
                "The upgraded program cannot be run, so this is the installed one: {error}."
            ))?;
        }
        Ok(Some(Part::Installed))
    }

    /// `None` if a trial is running. A command holds it only for a moment.
    fn lock(&self, patience: Duration) -> Result<Option<File>> {
        let (path, began) = (self.slots.card().path(), Instant::now());
        let file = File::open(path).with_context(|| path.display().to_string())?;
        let attempt = || if patience.is_zero() { file.try_lock_shared() } else { file.try_lock() };
        // A file system that cannot lock a folder must not keep the node from starting.
        while let Err(TryLockError::WouldBlock) = attempt() {
            if began.elapsed() >= patience {
                return Ok(None);
            }
            thread::sleep(LOOK_EVERY / 10);
        }
        Ok(Some(file))
    }

    /// The child of a launcher that was killed may still be waiting for the card. A new one would find the folder in use,
    /// and be taken to have crashed. False if that node is still there.
    fn wait_for_last_node(&self) -> bool {
        let (socket, began) = (crate::local::Socket::of(self.folder), Instant::now());
        while socket.is_claimed() && began.elapsed() < STOP_TIMEOUT {
            thread::sleep(LOOK_EVERY);
        }
        began.elapsed() < STOP_TIMEOUT
    }

    fn command(&self, slot: Slot, is_on_trial: bool) -> io::Result<Command> {
        let mut command = launch::program_in(self.folder, &self.slots.card().path_of(slot))?;
        command.arg(LAUNCHED_BY).arg(stamp().serial.to_string()).arg(self.installed);
        command.args(is_on_trial.then_some(ON_TRIAL)).args(self.arguments);
        Ok(command)
    }

    /// Runs one start of a trial to its end, and says whether the service has been told to stop.
    fn supervise(&self, slot: Slot, mut trial: Trial) -> Result<bool> {
        let is_told_to_stop = Arc::new(AtomicBool::new(false));
        process::flag_stop_requests(&is_told_to_stop)?;
        process::announce_ready();
        let spawned =
            self.command(slot, true).and_then(|mut it| launch::spawn_dependant(it.stdout(Stdio::piped())));
        let ending = match spawned {
            Ok(mut child) => {
                let ending = self.watch(&mut child, slot, &mut trial, &is_told_to_stop);
                // First, so that a power cut while it stops costs nothing.
                ending.inspect(|&ending| self.slots.end(slot, trial, ending));
                let was_killed = stop(&mut child, ending == Some(Ending::Failed(Setback::Hung)));
                // A service manager may stop the launcher because the kernel has killed its child for memory.
                if was_killed && ending == Some(Ending::Stopped) {
                    self.slots.end(slot, trial, Ending::Failed(Setback::Crashed));
                }
                ending
            }
            Err(error) => {
                output::remark(format!("The new program cannot be started: {error}.")).ok();
                let ending = Ending::Failed(Setback::CannotStart);
                self.slots.end(slot, trial, ending);
                Some(ending)
            }
        };
        Ok(ending.is_none() || is_told_to_stop.load(Relaxed))
    }

    /// `None` if the program has been stopped behind the launcher's back. That uses up a start.
    fn watch(
        &self,
        child: &mut Child,
        slot: Slot,
        trial: &mut Trial,
        is_told_to_stop: &AtomicBool,
    ) -> Option<Ending> {
        let (said, words) = mpsc::sync_channel(16);
        if let Some(output) = child.stdout.take() {
            let mut all = BufReader::new(output).bytes().map_while(Result::ok).filter_map(Word::of);
            thread::spawn(move || all.try_for_each(|word| said.send(word)));
        }
        // The two together have a gateway's memory.
        process::shed_code();
        let (times, mut is_stopping) = (times(), false);
        let (mut looked_at, mut noted_at) = (Instant::now(), Instant::now());
        loop {
            let has_exited = !matches!(child.try_wait(), Ok(None));
            let word = match words.recv_timeout(LOOK_EVERY) {
                Err(mpsc::RecvTimeoutError::Disconnected) => {
                    thread::sleep(LOOK_EVERY);
                    None
                }
                word => word.ok(),
            };
            is_stopping |= word == Some(Word::Stopping);
            let passed = std::mem::replace(&mut looked_at, Instant::now()).elapsed().min(LONGEST_LOOK);
            let verdict = trial.judge(passed, word.filter(|_| !has_exited), &times);
            if is_told_to_stop.load(Relaxed) {
                return Some(Ending::Stopped);
            } else if has_exited && (word.is_none() || verdict.is_some()) {
                return (!is_stopping).then_some(Ending::Failed(Setback::Crashed));
            } else if verdict.is_some() {
                return verdict;
            } else if noted_at.elapsed() > times.proof / NOTES_PER_PROOF {
                noted_at = Instant::now();
                // If the card will not take this, a later start only runs for longer.
                self.slots.note(slot, *trial).ok();
            }
        }
    }
}

/// Says whether something else had killed it.
fn stop(child: &mut Child, has_hung: bool) -> bool {
    let began = Instant::now();
    if !has_hung && matches!(child.try_wait(), Ok(None)) && launch::ask_to_stop(child).is_ok() {
        while matches!(child.try_wait(), Ok(None)) && began.elapsed() < STOP_TIMEOUT {
            thread::sleep(LOOK_EVERY / 10);
        }
    }
    let was_killed = child.try_wait().ok().flatten().is_some_and(launch::was_killed);
    // A node survives being killed. These fail only if it has gone already.
    child.kill().and_then(|()| child.wait()).ok();
    was_killed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folder_and_the_command_are_found_among_flags_that_a_later_release_has_added() {
        let skim = |line: &str| skim(&Vec::from_iter(line.split(' ').map(OsString::from)));
        assert_eq!(skim("blindmesh --dir run --new status"), (Some("run".into()), "status".into()));
        assert_eq!(skim("blindmesh --json run --new thing --dir=/a"), (Some("/a".into()), "run".into()));
        assert_eq!(skim("blindmesh --dir /a put -- --dir run"), (Some("/a".into()), "put".into()));
        assert_eq!(skim("blindmesh --dir /a run --help"), (Some("/a".into()), "".into()));
    }
}
