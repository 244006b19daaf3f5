//! A new program's part in its trial. It only says what it has found. The launcher, which is the old code, judges.

use std::io::Write;
use std::sync::Arc;

use blindmesh_seal::Priority;
use blindmesh_upgrade::{Attempt, Program, Slot, Trial, Word};
use tokio::time::{Instant, sleep};

use super::{Gateway, Launch, Shelf, slots, stamp, times};
use crate::threads::blocking;
use crate::{Meta, OutboxMarks, Result};

/// What a program on trial saves, under its station.
pub const FILE: &str = "blindmesh-release.txt";
/// It speaks so many times in the silence that the launcher allows.
const WORDS_PER_SILENCE: u32 = 60;

/// A pass is for good, so the archives are asked for their rollouts just before it. Their answer serves for one word.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Leave {
    #[default]
    Unasked,
    Asked,
    Given,
}

pub(super) fn contents_of(program: Program) -> String {
    format!("release {} {}\n", program.serial, hex::encode(*program.hash))
}

impl Launch {
    /// Says something to the launcher, if this process is its program on trial.
    pub fn tell(word: Word) {
        if Self::is_trial() {
            // If the launcher has gone, this process is about to go too.
            let mut launcher = std::io::stdout();
            launcher.write_all(&[word as u8]).and_then(|()| launcher.flush()).ok();
        }
    }
}

impl Gateway {
    /// This process's program and the name of its trial, if it is on one.
    pub(super) fn trial(&self) -> Option<(Program, (Attempt, u32))> {
        // A read that fails is tried again, so only an answer is kept.
        self.trial.get().copied().or_else(|| {
            let (_, program, trial) = self.stored_trial()?;
            Some(*self.trial.get_or_init(|| (program, trial.name())))
        })
    }

    fn stored_trial(&self) -> Option<(Slot, Program, Trial)> {
        Launch::is_trial().then(|| slots(self.shelf.driver.cx().folder.path()).trial())?
    }

    pub(super) async fn stand_trial(self: Arc<Self>) {
        let (pause, mut free_at) = (times().silence / WORDS_PER_SILENCE, Instant::now());
        loop {
            // It is silent if the engine, or the threads that wait for the card, are stuck.
            self.shelf.driver.with_engine(|_, _| {});
            let gateway = self.clone();
            let is_due =
                blocking(move || gateway.stored_trial()).await.is_some_and(|(.., it)| it.is_due(&times()));
            // Before the findings, so that those have whatever the calls have brought.
            let leave = *self.leave.lock();
            let word = self.findings().await.unwrap_or_else(|error| {
                tracing::warn!(%error, "the file that would prove this release was not saved");
                Word::Alive
            });
            // The launcher answers `Works` with a restart.
            if !self.is_held() {
                free_at = Instant::now();
            }
            let waits = self.is_held() && free_at.elapsed() < super::gateway::LONGEST_HOLD;
            let is_ready = word == Word::Works && is_due && !waits;
            match leave {
                Leave::Unasked if is_ready => {
                    *self.leave.lock() = Leave::Asked;
                    self.nudge();
                }
                Leave::Given => *self.leave.lock() = Leave::Unasked,
                _ => {}
            }
            let may_pass = is_ready && leave == Leave::Given;
            Launch::tell(if word == Word::Works && !may_pass { Word::Alive } else { word });
            sleep(pause).await;
        }
    }

    async fn findings(&self) -> Result<Word> {
        let driver = &self.shelf.driver;
        let (target, memory) = {
            let papers = self.shelf.papers();
            (papers.rollouts.target(&driver.roster(), driver.cx().signer.id()), papers.memory)
        };
        let wanted = target.as_ref().and_then(|it| it.release().build(&stamp().platform)).map(|it| it.hash);
        // A label that cannot be read just now withdraws nothing.
        let Some((program, name)) = self.trial() else { return Ok(Word::Alive) };
        if Some(program.hash) != wanted {
            return Ok(Word::Withdrawn);
        }
        let marks = OutboxMarks::of_all(self.saver.outboxes());
        // An object also leaves the outbox if it rots. Another is then saved.
        if let Some((_, position, _)) =
            memory.saved_by.filter(|&(by, _, lost)| by == name && lost == marks.lost)
        {
            return Ok(if marks.is_released_through(position + 1) { Word::Works } else { Word::Alive });
        }
        // No backlog is ahead of it at this priority.
        let meta = Meta { priority: Some(Priority::High), ..Meta::named(FILE) };
        let mut upload = self.saver.upload().of(&meta);
        upload.write(contents_of(program).as_bytes()).await?;
        let saved = upload.finish(meta).await?.await?;
        self.shelf.papers().memory.saved_by = Some((name, saved.position, marks.lost));
        self.shelf.run(Shelf::save).await?;
        Ok(Word::Alive)
    }
}
