//! Which program runs: the installed one, or one of two slots. Each step is one change of one label.
//!
//! A label is written only after its program is on the card, and removed before that is touched. A slot is never touched
//! while it has the only copy of the proved program. `tests/rules/power_cuts.rs` cuts the power at each step.

use std::io::{self, ErrorKind, Write};

use minicbor::{Decode, Encode};

use crate::signed::encode;
use crate::{Attempt, Card, Ending, MayRun, Program, Setback, Slot, Trial};

/// A gateway's programs.
#[derive(Clone, Debug)]
pub struct Slots<C> {
    card: C,
    installed_serial: u64,
}

/// `CBOR ‖ its hash`.
#[derive(Clone, Copy, Encode, Decode)]
#[rustfmt::skip]
struct Label {
    #[n(0)] program: Program,
    /// With none, the program is proved.
    #[n(1)] trial: Option<Trial>,
}

/// What a slot has of a proved program, with its serial.
#[derive(Clone, Copy)]
enum Claim {
    /// It is empty, rotten or outranked, or has a trial.
    Nothing,
    Intact(u64),
    /// A read has failed, perhaps only for a while.
    Unread(u64),
}

impl Claim {
    fn serial(self) -> Option<u64> {
        if let Self::Intact(serial) | Self::Unread(serial) = self { Some(serial) } else { None }
    }
}

/// What the launcher is to run.
#[derive(Clone, Copy, Debug)]
pub enum Start {
    /// The program in this slot, or else the installed one.
    Proved(Option<Slot>),
    /// This one, as its parent. The start has been counted.
    OnTrial(Slot, Trial),
}

/// A trial that has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs, reason = "they are as in the trial")]
#[rustfmt::skip]
pub struct Failure {
    #[n(0)] pub serial: u64,
    #[n(1)] pub attempt: Attempt,
    #[n(2)] pub tries: u32,
    #[n(3)] pub setback: Setback,
}

impl<C: Card> Slots<C> {
    /// It touches nothing.
    pub fn new(card: C, installed_serial: u64) -> Self {
        Self { card, installed_serial }
    }

    /// The card.
    pub fn card(&self) -> &C {
        &self.card
    }

    /// The intact, proved program with the highest serial, if that is above the installed one's.
    pub fn proved(&self) -> Option<(Slot, Program)> {
        let mut proved = Vec::from_iter(self.labels().filter(|(_, label)| label.trial.is_none()));
        proved.sort_by_key(|(_, label)| std::cmp::Reverse(label.program.serial));
        proved.into_iter().map(|(slot, label)| (slot, label.program)).find(|&(slot, it)| self.has(slot, it))
    }

    /// The trial that has begun, and has not ended. Its program may have rotted.
    pub fn trial(&self) -> Option<(Slot, Program, Trial)> {
        let mut trials = self.labels().filter_map(|(slot, it)| Some((slot, it.program, it.trial?)));
        trials.find(|(.., trial)| trial.setback.is_none())
    }

    /// Whether a slot is known to have just this program.
    pub fn has(&self, slot: Slot, program: Program) -> bool {
        self.compare(slot, program).unwrap_or(false)
    }

    fn compare(&self, slot: Slot, program: Program) -> io::Result<bool> {
        let Some(stored) = if_there(self.card.program(slot))? else { return Ok(false) };
        Ok(blake3::Hasher::new().update_reader(stored)?.finalize() == *program.hash)
    }

    /// Says what is to run as the node. A trial whose start cannot be counted is not run.
    pub fn start(&self) -> Start {
        if let Some((slot, program, mut trial)) = self.trial() {
            let setback = if !trial.count_start() {
                Setback::TooManyStarts
            } else if self.has(slot, program) && self.note(slot, trial).is_ok() {
                return Start::OnTrial(slot, trial);
            } else {
                Setback::Card
            };
            self.end(slot, trial, Ending::Failed(setback));
        }
        Start::Proved(self.proved().map(|(slot, _)| slot))
    }

    /// Stores how a trial stands.
    pub fn note(&self, slot: Slot, trial: Trial) -> io::Result<()> {
        self.relabel(slot, Some(trial))
    }

    /// Ends one start of a trial. If the card will not take that, the trial is dropped, and the old program comes back.
    pub fn end(&self, slot: Slot, trial: Trial, ending: Ending) {
        let trial = match ending {
            Ending::Proved => None,
            Ending::Failed(setback) => Some(Trial { setback: Some(setback), ..trial }),
            Ending::Stopped => Some(Trial { starts: trial.starts.saturating_sub(1), ..trial }),
        };
        if self.relabel(slot, trial).is_err() {
            // This takes no room. If it fails too, so will the count of the next start.
            self.card.set_label(slot, None).ok();
        }
    }

    /// Writes a new program into the idle slot, checks it, and marks its trial. The next start begins that.
    pub fn begin_trial(
        &self,
        may_run: &MayRun,
        tries: u32,
        is_carried: bool,
        write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        // A label that cannot be read may be the only one of the proved program. `mend` replaces one that stays so.
        let [a, b] = Slot::BOTH.map(|slot| self.claim(slot));
        let (claims, program) = ([(Slot::A, a?), (Slot::B, b?)], may_run.program());
        if claims.iter().any(|(_, it)| program.serial <= it.serial().unwrap_or(self.installed_serial)) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "that release is not newer"));
        }
        let idle = match claims {
            [(idle, Claim::Nothing), _] | [_, (idle, Claim::Nothing)] => idle,
            [(_, Claim::Intact(kept)), (idle, other)] if other.serial() <= Some(kept) => idle,
            [(idle, other), (_, Claim::Intact(kept))] if other.serial() <= Some(kept) => idle,
            _ => return Err(io::Error::other("either slot may have the only copy of the proved program")),
        };
        self.forget_trials()?;
        self.fill(
            idle,
            Label { program, trial: Some(Trial::new(may_run.attempt(), tries, is_carried)) },
            write,
        )
    }

    /// What became of the last trial, for the program that has come back. One that has not ended could not be noted.
    pub fn failure(&self) -> Option<Failure> {
        self.labels().find_map(|(_, Label { program, trial })| {
            let Trial { attempt, tries, setback, .. } = trial?;
            Some(Failure {
                serial: program.serial,
                attempt,
                tries,
                setback: setback.unwrap_or(Setback::Card),
            })
        })
    }

    /// Frees the slot of a trial. Call it once its failure is stored elsewhere.
    pub fn forget_trials(&self) -> io::Result<()> {
        self.labels().filter(|(_, label)| label.trial.is_some()).try_for_each(|(slot, _)| self.empty(slot))
    }

    /// Gives both slots the proved program, and says whether they have it. Only then may the program of this serial, which
    /// is the one that runs, raise the folder's version. It also empties those that the installed program outranks.
    ///
    /// A read may fail only for a while. So nothing is touched unless a program as new as the caller has been found intact.
    pub fn mend(&self, running_serial: u64) -> io::Result<bool> {
        let is_outranked =
            |&slot: &Slot| self.label(slot).is_some_and(|it| it.program.serial <= self.installed_serial);
        Slot::BOTH.into_iter().filter(is_outranked).try_for_each(|slot| self.empty(slot))?;
        if self.labels().any(|(_, label)| label.trial.is_some()) {
            return Ok(false);
        }
        let Some((slot, program)) = self.proved().filter(|(_, it)| it.serial >= running_serial) else {
            return Ok(false);
        };
        let other = slot.other();
        if self.label(other).is_none_or(|it| it.program != program) || !self.has(other, program) {
            let mut copy = |to: &mut dyn Write| io::copy(&mut self.card.program(slot)?, to).map(drop);
            self.fill(other, Label { program, trial: None }, &mut copy)?;
        }
        Ok(true)
    }

    fn fill(
        &self,
        slot: Slot,
        label: Label,
        write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        self.card.set_label(slot, None)?;
        let filled = self.card.set_program(slot, write).and_then(|()| {
            if !self.has(slot, label.program) {
                return Err(io::Error::new(ErrorKind::InvalidData, "the program does not match its hash"));
            }
            self.set_label(slot, label)
        });
        // Readings need the room more.
        filled.inspect_err(|_| drop(self.empty(slot)))
    }

    fn empty(&self, slot: Slot) -> io::Result<()> {
        self.card.set_label(slot, None)?;
        self.card.remove_program(slot)
    }

    /// A package that is installed later outranks the slots that are no newer.
    fn labels(&self) -> impl Iterator<Item = (Slot, Label)> {
        let all = Slot::BOTH.into_iter().filter_map(|slot| Some((slot, self.label(slot)?)));
        all.filter(|(_, label)| label.program.serial > self.installed_serial)
    }

    fn claim(&self, slot: Slot) -> io::Result<Claim> {
        let is_proved = |it: &Label| it.trial.is_none() && it.program.serial > self.installed_serial;
        let Some(Label { program, .. }) = self.read_label(slot)?.filter(is_proved) else {
            return Ok(Claim::Nothing);
        };
        Ok(match self.compare(slot, program) {
            Ok(true) => Claim::Intact(program.serial),
            Ok(false) => Claim::Nothing,
            Err(_) => Claim::Unread(program.serial),
        })
    }

    /// For choosing what to run, where a label that cannot be read is as good as none.
    fn label(&self, slot: Slot) -> Option<Label> {
        self.read_label(slot).ok()?
    }

    fn read_label(&self, slot: Slot) -> io::Result<Option<Label>> {
        Ok(if_there(self.card.label(slot))?.and_then(|bytes| {
            let (cbor, hash) = bytes.split_last_chunk()?;
            minicbor::decode(cbor).ok().filter(|_| blake3::hash(cbor) == *hash as [u8; 32])
        }))
    }

    fn relabel(&self, slot: Slot, trial: Option<Trial>) -> io::Result<()> {
        self.set_label(slot, Label { trial, ..self.label(slot).ok_or(ErrorKind::NotFound)? })
    }

    fn set_label(&self, slot: Slot, label: Label) -> io::Result<()> {
        let cbor = encode(&label);
        self.card.set_label(slot, Some(&[&cbor[..], blake3::hash(&cbor).as_bytes()].concat()))
    }
}

fn if_there<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}
