//! This program: its stamp, and how it came to run.

use std::env::consts::{ARCH, OS};
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, OnceLock};

use blindmesh_upgrade::{Dir, Slots, Stamp, Times};

/// Each published release takes the next hundred, which leaves those between for a mesh's own builds.
const SERIAL: u32 = 100;

static STAMP: [u8; Stamp::BYTES] = Stamp::line(
    [
        SERIAL,
        blindmesh_sync::wire::VERSION,
        crate::folder_version::OLDEST_WRITTEN,
        crate::folder_version::VERSION,
    ],
    &[ARCH, "-", OS],
);

static LAUNCH: OnceLock<Launch> = OnceLock::new();

/// What this program's own file says, since `release sign` may have given it another serial.
pub fn stamp() -> &'static Stamp {
    static READ: LazyLock<Stamp> =
        LazyLock::new(|| Stamp::find(std::hint::black_box(&STAMP)).expect("the stamp is well formed").1);
    &READ
}

/// How the `blindmesh` program came to run. Any other program that has a node in it takes no upgrade.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The installed program, which is the launcher.
    pub installed: PathBuf,
    /// Its serial.
    pub installed_serial: u64,
    /// What this process is.
    pub part: Part,
}

/// The part that a process plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// The installed program, as the node.
    Installed,
    /// A new program that has yet to be proved.
    OnTrial,
    /// One that has been.
    Proved,
    /// The installed program, in the place of a proved one that does not stay up. It only uses the lifeline.
    Standby,
}

impl Launch {
    /// Says so, before any node is opened. The first word stands.
    pub fn declare(self) {
        LAUNCH.get_or_init(|| self);
    }

    /// What was declared.
    pub fn get() -> Option<&'static Self> {
        LAUNCH.get()
    }

    /// Whether this process is on trial, and so must do nothing that the old program could not take over or undo.
    pub fn is_trial() -> bool {
        Self::part() == Part::OnTrial
    }

    /// The part that was declared.
    pub fn part() -> Part {
        Self::get().map_or(Part::Installed, |it| it.part)
    }
}

/// The slots in a node's folder, as the launcher sees them.
pub fn slots(folder: &Path) -> Slots<Dir> {
    Slots::new(Dir::of(folder), Launch::get().map_or(stamp().serial.into(), |it| it.installed_serial))
}

/// How long a trial takes.
#[cfg(not(feature = "testing"))]
pub fn times() -> Times {
    Times::default()
}

/// A test cannot wait for a day. So it links the program into a folder of its own, and puts four numbers of milliseconds
/// in a file beside it. No build for users has this.
#[cfg(feature = "testing")]
pub fn times() -> Times {
    let beside = |program: &Path| {
        let text = std::fs::read_to_string(program.with_extension("times")).ok()?;
        let mut times =
            text.split_whitespace().map_while(|it| it.parse().ok()).map(std::time::Duration::from_millis);
        Some(Times {
            proof: times.next()?,
            silence: times.next()?,
            limit: times.next()?,
            carried_limit: times.next()?,
        })
    };
    let own = std::env::current_exe().ok().and_then(|it| beside(&it)).unwrap_or_default();
    // As in builds for users, a program and its launcher agree on how long a proof takes.
    Launch::get().and_then(|it| beside(&it.installed)).map_or(own, |it| Times { proof: it.proof, ..own })
}
