//! What a gateway has to do next about its upgrade. It follows from the shelf and the card alone.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use blindmesh_platform::launch::IS_SUPPORTED;
use blindmesh_upgrade::{MayRun, Patch, Program, Slot, Stage, Standing, Target};

use super::{Gateway, Launch, Part, PassphraseSource, slots, stamp};

/// A new program, with its patch, may take this share of the card's free room.
const ROOM_SHARE: u64 = 4;

pub(super) enum Need {
    /// Nothing that the gateway can do.
    Nothing,
    Fetch(Patch),
    Try(Try),
}

#[derive(Clone)]
pub(super) struct Try {
    pub may_run: MayRun,
    pub target: Target,
    pub patch: Patch,
    pub size: u64,
    /// Which try it is, from one.
    pub number: u32,
}

impl Need {
    /// The most that it will write to the card.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Nothing => 0,
            Self::Fetch(patch) => patch.spool.size,
            Self::Try(next) => next.size,
        }
    }
}

impl Gateway {
    /// What is next, and what to report. It blocks.
    pub(super) fn need(&self) -> io::Result<(Need, Standing)> {
        let (need, mut standing) = self.plan()?;
        // That no reading is saved matters more than what has become of the fix, so it is said first.
        if Launch::part() == Part::Standby && matches!(need, Need::Nothing) {
            let of_the_fix = standing.stage.replace(Stage::Failing).map(|_| {
                format!(", and release {} has not mended that: {}", standing.next_serial, standing.why)
            });
            standing.why = format!("it does not stay up{}", of_the_fix.unwrap_or_default());
            standing.next_serial = standing.program.serial;
        }
        Ok((need, standing))
    }

    fn plan(&self) -> io::Result<(Need, Standing)> {
        let (program, driver) = (self.program()?, &self.shelf.driver);
        let papers = self.shelf.papers();
        let target = papers.rollouts.target(&driver.roster(), driver.cx().signer.id());
        let failure = papers.memory.failure.filter(|it| it.serial > program.serial);
        drop(papers);
        let standing = |stage, next_serial, attempt, why: String| Standing {
            program,
            platform: stamp().platform.clone(),
            stage,
            next_serial,
            why,
            attempt,
        };
        let target = target.filter(|it| it.release().serial > program.serial);
        let failure =
            failure.filter(|it| target.as_ref().is_none_or(|target| target.attempt() == it.attempt));
        if Launch::is_trial() {
            let (serial, attempt) = self.trial().map_or((0, 0), |(program, name)| (program.serial, name.0));
            return Ok((Need::Nothing, standing(Some(Stage::OnTrial), serial, attempt, String::new())));
        }
        if let Some(last) = failure.filter(|it| target.is_none() || it.tries >= it.setback.tries()) {
            let went_back =
                standing(Some(Stage::WentBack), last.serial, last.attempt, last.setback.to_string());
            return Ok((Need::Nothing, went_back));
        }
        let Some(target) = target else { return Ok((Need::Nothing, standing(None, 0, 0, String::new()))) };
        let (serial, attempt) = (target.release().serial, target.attempt());
        let (need, stage, why) = match self.next_step(program, target, failure.map_or(1, |it| it.tries + 1)) {
            Ok(need @ Need::Fetch(_)) if self.may_fetch() => (need, Stage::Fetching, String::new()),
            Ok(need @ Need::Fetch(_)) => (need, Stage::Fetching, "its budget has no room".to_owned()),
            Ok(Need::Try(next)) => {
                let why = format!(
                    "until three archives show it a quorum with protocol {}",
                    next.target.release().protocol
                );
                (Need::Try(next), Stage::Waiting, why)
            }
            Ok(Need::Nothing) => (Need::Nothing, Stage::Waiting, "others go first".to_owned()),
            Err(why) => (Need::Nothing, Stage::Refused, why),
        };
        let why = failure.map_or(why, |it| format!("it {}, and will be tried again", it.setback));
        Ok((need, standing(Some(stage), serial, attempt, why)))
    }

    fn next_step(&self, program: Program, target: Target, number: u32) -> Result<Need, String> {
        let (release, platform, folder) =
            (target.release(), &stamp().platform, &self.shelf.driver.cx().folder);
        if Launch::get().is_none() || !IS_SUPPORTED {
            return Err("this program cannot be replaced from afar".to_owned());
        }
        if self.saver.outboxes().is_closed() {
            return Err("it is closed, so it could not save the file that a trial needs".to_owned());
        }
        // A command that stands in for the node may have its passphrase from elsewhere.
        if self.stays_running && !PassphraseSource::would_serve_again() {
            return Err("a restart would need its passphrase, which is in no file".to_owned());
        }
        let build = release.build(platform).ok_or_else(|| format!("it has no build for {platform}"))?;
        let version = folder.version();
        if !(release.oldest_folder..=release.folder).contains(&version) {
            return Err(format!("it cannot write a folder of version {version}"));
        }
        let patch = build.patch_from(program.hash).ok_or("it has no patch from this gateway's program")?;
        let lacking_bytes = patch.spool.size - self.shelf.reach(patch.spool);
        let free_bytes = self.saver.room().at(folder.path()).free_bytes();
        if build.size.saturating_add(lacking_bytes) > free_bytes / ROOM_SHARE {
            return Err("it would take over a quarter of the card's free room".to_owned());
        }
        if lacking_bytes > 0 {
            return Ok(Need::Fetch(patch));
        }
        // Also while others go first, or it would be chosen again as soon as it had lost its place.
        if self.syncs_by_command.load(Relaxed) {
            return Err("its node is not running, and only `blindmesh run` can try a release".to_owned());
        }
        let (size, Some(may_run)) = (build.size, target.may_run(platform)) else { return Ok(Need::Nothing) };
        Ok(Need::Try(Try { may_run, target, patch, size, number }))
    }

    /// The slot that runs, or that a trial would go back to. It blocks.
    pub(super) fn proved(&self) -> Option<(Slot, Program)> {
        (Launch::part() != Part::Installed).then(|| slots(self.shelf.driver.cx().folder.path()).proved())?
    }

    /// The proved program, or else the installed one. It blocks the first time.
    fn program(&self) -> io::Result<Program> {
        if let Some(&known) = self.program.get() {
            return Ok(known);
        }
        let program = match self.proved() {
            Some((_, program)) => program,
            None => {
                let (serial, path) = match Launch::get() {
                    Some(launch) => (launch.installed_serial, launch.installed.clone()),
                    None => (stamp().serial.into(), std::env::current_exe()?),
                };
                let hash = blake3::Hasher::new().update_reader(std::fs::File::open(path)?)?.finalize();
                Program { serial, hash: <[u8; 32]>::from(hash).into() }
            }
        };
        Ok(*self.program.get_or_init(|| program))
    }
}
