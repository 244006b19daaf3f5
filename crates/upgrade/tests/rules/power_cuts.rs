//! A model of a gateway's life around the real [`Slots`]. It visits every state that the card can reach, with the power cut,
//! or a write refused, at every step of every event, and with any one file rotten.
//!
//! Release 1 is installed, and each release raises the folder to its own serial.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use blindmesh_upgrade::{Card, Ending, MayRun, Setback, Slot, Slots, Start};

use crate::cast::{may_run, program};

const INSTALLED: u64 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    labels: [Option<Vec<u8>>; 2],
    programs: [Option<Vec<u8>>; 2],
    folder: u64,
    /// The highest serial that has run as the proved program.
    proved: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The power goes, before the step or after it. A program is then half written, or whole.
    Cut { is_done: bool },
    /// The card refuses this step, and takes the next.
    Refusal,
}

pub struct Model {
    state: RefCell<State>,
    fault: Option<(u32, Fault)>,
    steps: Cell<u32>,
    /// A bit for each label, and then for each program, whose reads fail.
    unreadable: u8,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    /// The service starts, and the program that it runs tends the slots and opens the folder.
    Start,
    /// The same, and that program then marks a trial.
    Upgrade(MayRun),
    /// The same, with a patch that makes the wrong bytes.
    Botch(MayRun),
    /// It starts, and a trial ends so.
    Trial(Ending),
}

impl Model {
    pub fn sound() -> Self {
        Self { state: RefCell::default(), fault: None, steps: Cell::new(0), unreadable: 0 }
    }

    fn is_dark(&self) -> bool {
        matches!(self.fault, Some((at, Fault::Cut { .. })) if self.steps.get() > at)
    }

    fn read(&self, file: &Option<Vec<u8>>, bit: u8) -> io::Result<Vec<u8>> {
        let bytes = file.clone().ok_or(io::ErrorKind::NotFound)?;
        if self.unreadable >> bit & 1 == 0 { Ok(bytes) } else { Err(io::ErrorKind::Other.into()) }
    }

    fn step(&self, change: impl FnOnce(&mut State, bool)) -> io::Result<()> {
        if self.is_dark() {
            return Err(io::ErrorKind::Other.into());
        }
        let step = self.steps.replace(self.steps.get() + 1);
        let fault = self.fault.filter(|&(at, _)| at == step).map(|(_, fault)| fault);
        change(&mut self.state.borrow_mut(), fault.is_none_or(|it| it == Fault::Cut { is_done: true }));
        fault.map_or(Ok(()), |_| Err(io::ErrorKind::Other.into()))
    }
}

impl Card for Model {
    fn label(&self, slot: Slot) -> io::Result<Vec<u8>> {
        self.read(&self.state.borrow().labels[slot as usize], slot as u8)
    }

    fn set_label(&self, slot: Slot, label: Option<&[u8]>) -> io::Result<()> {
        self.step(|state, is_done| {
            _ = is_done.then(|| state.labels[slot as usize] = label.map(<[u8]>::to_vec))
        })
    }

    fn program(&self, slot: Slot) -> io::Result<Box<dyn Read + '_>> {
        let bytes = self.read(&self.state.borrow().programs[slot as usize], 2 + slot as u8)?;
        Ok(Box::new(io::Cursor::new(bytes)))
    }

    fn set_program(
        &self,
        slot: Slot,
        write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        write(&mut bytes)?;
        self.step(|state, is_done| {
            state.programs[slot as usize] = Some(if is_done { bytes } else { b"torn".to_vec() })
        })
    }

    fn remove_program(&self, slot: Slot) -> io::Result<()> {
        self.step(|state, is_done| _ = is_done.then(|| state.programs[slot as usize] = None))
    }
}

/// The serial of the bytes that would really run.
fn serial_in(state: &State, slot: Option<Slot>) -> u64 {
    let Some(slot) = slot else { return INSTALLED };
    let signed = (2..=3).find(|&serial| state.programs[slot as usize] == Some(program(serial)));
    signed.unwrap_or_else(|| panic!("bytes that nobody signed would run: {state:?}"))
}

/// Gives the state afterwards, and how many steps there were.
fn play(state: &State, event: Event, fault: Option<(u32, Fault)>) -> (State, u32) {
    let slots = Slots::new(Model { state: RefCell::new(state.clone()), fault, ..Model::sound() }, INSTALLED);
    let (card, start) = (slots.card(), slots.start());
    let slot = match start {
        Start::Proved(slot) => slot,
        Start::OnTrial(slot, trial) => {
            assert!(
                serial_in(&card.state.borrow(), Some(slot)) > state.proved,
                "an older release is on trial"
            );
            if let Event::Trial(ending) = event {
                slots.end(slot, trial, ending);
            }
            return (card.state.borrow().clone(), card.steps.get());
        }
    };
    let serial = serial_in(&card.state.borrow(), slot);
    assert!(serial >= state.folder, "release {serial} cannot open the folder: {state:?}");
    assert!(serial >= state.proved, "the proved serial has fallen to {serial}: {state:?}");
    if !card.is_dark() {
        card.state.borrow_mut().proved = serial;
    }
    if slots.forget_trials().is_ok() && slots.mend(serial).unwrap_or(false) {
        card.step(|state, is_done| _ = is_done.then(|| state.folder = serial)).ok();
    }
    match event {
        Event::Upgrade(next) => {
            _ = slots.begin_trial(&next, 1, false, &mut |to| to.write_all(&program(next.program().serial)))
        }
        Event::Botch(next) => {
            assert!(slots.begin_trial(&next, 1, false, &mut |to| to.write_all(b"wrong")).is_err())
        }
        Event::Start | Event::Trial(_) => {}
    }
    (card.state.borrow().clone(), card.steps.get())
}

fn reachable() -> BTreeSet<State> {
    let endings = [Ending::Proved, Ending::Stopped, Ending::Failed(Setback::Crashed)].map(Event::Trial);
    let events = [
        &endings[..],
        &[Event::Start, Event::Upgrade(may_run(2)), Event::Upgrade(may_run(3)), Event::Botch(may_run(3))],
    ]
    .concat();
    let first = State { folder: INSTALLED, proved: INSTALLED, ..State::default() };
    let (mut seen, mut new) = (BTreeSet::from([first.clone()]), vec![first]);
    while let Some(state) = new.pop() {
        for &event in &events {
            let (whole, steps) = play(&state, event, None);
            let faults = [Fault::Cut { is_done: false }, Fault::Cut { is_done: true }, Fault::Refusal];
            let harmed =
                (0..steps).flat_map(|at| faults.map(|fault| play(&state, event, Some((at, fault))).0));
            new.extend(harmed.chain([whole]).filter(|it| seen.insert(it.clone())));
        }
    }
    seen
}

#[test]
fn after_a_cut_at_any_step_a_signed_program_opens_the_folder_and_the_gateway_can_still_be_upgraded() {
    let (all, last) = (reachable(), may_run(3));
    assert!(
        all.len() > 100 && all.iter().any(|it| it.folder == 3),
        "the model has only {} states",
        all.len()
    );
    for state in all {
        let events = [
            Event::Trial(Ending::Failed(Setback::Hung)),
            Event::Upgrade(last),
            Event::Trial(Ending::Proved),
            Event::Start,
        ];
        let end = events.into_iter().fold(state.clone(), |state, event| play(&state, event, None).0);
        assert_eq!((end.folder, &end.programs), (3, &[Some(program(3)), Some(program(3))]), "from {state:?}");
    }
}

#[test]
fn once_the_folder_is_raised_any_one_file_may_rot_and_is_mended() {
    for state in reachable() {
        let settled = play(&play(&state, Event::Trial(Ending::Proved), None).0, Event::Start, None).0;
        for file in (0..4).filter(|_| settled.folder > INSTALLED) {
            let mut rotten = settled.clone();
            rotten.labels.iter_mut().chain(&mut rotten.programs).nth(file).unwrap().as_mut().unwrap()[3] ^= 1;
            assert_eq!(play(&rotten, Event::Start, None).0, settled);
        }
    }
}

#[test]
fn reads_that_fail_for_a_while_as_the_slots_are_mended_cost_no_proved_program() {
    for state in reachable() {
        let slots = Slots::new(Model { state: RefCell::new(state.clone()), ..Model::sound() }, INSTALLED);
        let Some((_, running)) = slots.proved().filter(|_| slots.failure().is_none()) else { continue };
        for unreadable in 0..16 {
            let slots = Slots::new(
                Model { state: RefCell::new(state.clone()), unreadable, ..Model::sound() },
                INSTALLED,
            );
            let may_raise = slots.mend(running.serial).unwrap_or(false);
            let after = slots.card().state.borrow().clone();
            let copies = after.programs.iter().filter(|it| **it == Some(program(running.serial))).count();
            assert!(!may_raise || copies == 2, "{unreadable} on {state:?}");
            assert_eq!(
                play(&after, Event::Start, None).0.proved,
                running.serial,
                "{unreadable} on {state:?}"
            );
        }
    }
}

#[test]
fn reads_that_fail_for_a_while_as_a_trial_begins_cost_no_proved_program() {
    for state in reachable() {
        let slots_of = |state: &State, unreadable| {
            Slots::new(Model { state: RefCell::new(state.clone()), unreadable, ..Model::sound() }, INSTALLED)
        };
        let proved = |state: &State| slots_of(state, 0).proved().map(|(_, it)| it.serial);
        let rotten = (0..2).map(|slot| {
            let mut rotten = state.clone();
            rotten.programs[slot].iter_mut().for_each(|program| program[3] ^= 1);
            rotten
        });
        for (state, unreadable) in
            rotten.chain([state.clone()]).flat_map(|it| (0..16).map(move |bits| (it.clone(), bits)))
        {
            let slots = slots_of(&state, unreadable);
            slots.begin_trial(&may_run(3), 1, false, &mut |to| to.write_all(&program(3))).ok();
            assert_eq!(proved(&slots.card().state.borrow()), proved(&state), "{unreadable} on {state:?}");
        }
    }
}

#[test]
fn a_trial_that_is_cut_off_at_every_start_ends_by_itself() {
    for state in reachable() {
        let end = (0..11).fold(state, |state, _| play(&state, Event::Start, None).0);
        assert!(
            Slots::new(Model { state: RefCell::new(end), ..Model::sound() }, INSTALLED).trial().is_none()
        );
    }
}
