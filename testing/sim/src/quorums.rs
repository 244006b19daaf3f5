//! A read that is certain has every write that was announced before it began.
//!
//! Other runs seldom try that, since an announcement reaches every archive in moments. So here a gateway writes inside a
//! split that is about as large as a quorum. Some of those archives then lose their disks, and one lies. A laptop with no
//! memory reads among the archives that know least. Meanwhile two admins change the list.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Request, Role, Roster, Trust};
use blindmesh_seal::{BatchId, BatchRef, MachineKey, ObjectId, Signer};
use blindmesh_store::{MemDisk, Run};
use blindmesh_sync::quorum::{Awaited, quorum_of};
use blindmesh_sync::wire::{Message, Piece};
use blindmesh_sync::{CallId, Certainty, Config, Engine, Keep, Purpose, Receipt, Roll, Scope, SyncId};
use fastrand::Rng;

use crate::cast::{self, ADMINS, Cast, entropy};
use crate::liar::{Liar, Lie};
use crate::line::Line;
use crate::machine::Machine;
use crate::network::Process;
use crate::reads::Readings;
use crate::shares::Terms;
use crate::world::World;
use crate::{Tally, Violation};

pub const SECOND: Duration = Duration::from_secs(1);
/// It is no admin, so it hears of changes only from archives.
pub const READER: usize = ADMINS;
/// The largest list in which a read may do without the margin for a liar.
const SMALL: usize = 5;
/// How many archives may at one time lie, or have lost data and not yet have caught up.
const FAULTS: usize = 2;

/// What has been promised to writers, and which reads must keep that.
#[derive(Default)]
pub struct Promises {
    /// The batch before each that was published.
    pub parents: BTreeMap<BatchId, Option<BatchId>>,
    /// The runs that each publisher last asked about.
    pub awaited: BTreeMap<usize, Vec<Run>>,
    /// How each publisher's last wait ended.
    pub answers: BTreeMap<usize, bool>,
    /// Each wait, with the objects that its gateway had saved by then.
    waits: BTreeMap<(Process, SyncId), usize>,
    /// The batch of each replicated object, and the objects that each gateway has saved.
    replicated: BTreeMap<ObjectId, Vec<BatchRef>>,
    saved: BTreeMap<usize, Vec<ObjectId>>,
    announced: BTreeSet<BatchRef>,
    /// What each read under way must find.
    reads: BTreeMap<(Process, CallId), BTreeSet<BatchRef>>,
    /// The archives that have lost their disks, and have not caught up since.
    forgetful: BTreeSet<usize>,
    /// Whether the list may be, or become, small.
    may_be_small: bool,
    /// An archive that stays cut off from all, and so never hears that it is out.
    pub outcast: Option<usize>,
}

/// Plays one seed.
pub fn run_quorums(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    play(seed, verbose, false)
}

/// With `has_reader`, it is the real reader that reads.
pub fn play(seed: u64, verbose: bool, has_reader: bool) -> Result<Tally, Violation> {
    play_with(seed, verbose, has_reader, |_| ())
}

/// The same, once each machine has been prepared.
pub fn play_with(
    seed: u64,
    verbose: bool,
    has_reader: bool,
    prepare: fn(&mut crate::machine::Machine),
) -> Result<Tally, Violation> {
    play_on(|_, _| Terms::default(), seed, verbose, has_reader, prepare)
}

/// The same, among archives that may keep shares.
pub fn play_on(
    terms: fn(usize, &mut Rng) -> Terms,
    seed: u64,
    verbose: bool,
    has_reader: bool,
    prepare: fn(&mut crate::machine::Machine),
) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let archives = [3, 4, 5, 6, 6, 7, 7, 8, 9, 11][dice.usize(..10)];
    let (recovery, mut machines) = cast::found_on(
        &terms(archives, &mut dice),
        Cast { analysts: ADMINS + 1, archives, gateways: 2 },
        &mut dice,
    );
    machines.iter_mut().for_each(|machine| calm(machine, &mut dice));
    machines.iter_mut().for_each(prepare);
    let readings = has_reader.then(|| Readings::grant(&machines, READER, &mut dice));
    let mut world = World::among(recovery, machines, dice, verbose);
    world.readings = readings;
    let changes = if world.dice.u8(..3) == 0 { world.dice.usize(1..=3) } else { 0 };
    world.promises.may_be_small = archives <= SMALL + changes;
    if world.dice.u8(..3) > 0 && archives > 3 + changes {
        let liar = world.pick(|it| it.role == Role::Archive).expect("there are archives");
        world.fault(liar, "lies");
        world.ledger.liars.insert(world.machines[liar].id());
        world.liar = Some(Liar::telling(liar, Lie::HidesAnnouncements));
    }
    world.join_all(4 * SECOND)?;
    let episodes = world.dice.usize(3..=5);
    for episode in 0..episodes {
        if episodes - episode <= changes {
            world.change_list()?;
        }
        world.episode()?;
    }
    world.reform_liar()?;
    world.join_all(SECOND)?;
    world.run_until(World::check_quorum_is_back)?;
    world.read_with_no_replies(READER)?;
    Ok(world.tally)
}

/// Quick lines and no scrubs or audits, so that a run is nearly all roll calls.
pub fn calm(machine: &mut Machine, dice: &mut Rng) {
    machine.line = Line::new(dice.u64(2..80), 10_000_000, 10_000_000);
    machine.config = Config::for_role(machine.role);
    if machine.role != Role::Archive {
        machine.config.keep = Keep::Own;
    }
}

/// The faults.
impl World {
    pub fn archives(&self) -> Vec<usize> {
        let is_in = |it: &Machine| it.role == Role::Archive && !self.ledger.removed.contains(&it.id());
        (0..self.machines.len()).filter(|&n| is_in(&self.machines[n])).collect()
    }

    fn is_liar(&self, machine: usize) -> bool {
        self.liar.as_ref().is_some_and(|liar| liar.machine == machine)
    }

    /// Leaves only the links that `is_kept` picks. The others hang up, or else fall silent.
    pub fn keep_links(&mut self, is_kept: impl Fn(usize, usize) -> bool) -> Result<(), Violation> {
        let outcast = self.promises.outcast;
        let is_kept = |a, b| is_kept(a, b) && outcast != Some(a) && outcast != Some(b);
        let pairs = (0..self.machines.len()).flat_map(|a| (a + 1..self.machines.len()).map(move |b| (a, b)));
        self.network.severed = pairs.filter(|&(a, b)| !is_kept(a, b)).collect();
        if self.dice.u8(..4) == 0 {
            self.cut(|a, b| a < b && !is_kept(a, b));
            return Ok(());
        }
        let ends =
            self.network.ends.iter().map(|(&(here, conn), end)| (here, conn, end.peer.0.0, end.is_cut));
        let gone =
            Vec::from_iter(ends.filter(|&(here, _, there, is_cut)| {
                is_cut || !is_kept(here.0.min(there), here.0.max(there))
            }));
        for (process, conn, ..) in gone {
            if self.network.ends.remove(&(process, conn)).is_some()
                && self.process(process.0) == Some(process)
            {
                self.drive(process, |engine, now| engine.closed(now, conn))?;
            }
        }
        Ok(())
    }

    pub fn join_all(&mut self, time: Duration) -> Result<(), Violation> {
        self.tell(0, "== all are joined");
        self.keep_links(|_, _| true)?;
        (0..self.machines.len()).for_each(|machine| self.start(machine));
        self.redial()?;
        self.run_for(time)
    }

    /// Spares a run the wait for dials that hang.
    pub fn redial(&mut self) -> Result<(), Violation> {
        for machine in 0..self.machines.len() {
            if let Some(process) =
                self.process(machine).filter(|_| self.machines[machine].role != Role::Gateway)
            {
                self.drive(process, |engine, now| _ = engine.replicate(now))?;
            }
        }
        Ok(())
    }

    fn episode(&mut self) -> Result<(), Violation> {
        let mut archives = self.archives();
        for &archive in &archives {
            if self.dice.u8(..3) == 0 {
                self.take_image(archive);
            }
        }
        self.dice.shuffle(&mut archives);
        // The liar does most harm in both quorums.
        archives.sort_by_key(|&it| !self.is_liar(it));
        let quorum = quorum_of(archives.len());
        let size = [3, quorum - 1, quorum, quorum, quorum, quorum + 1][self.dice.usize(..6)]
            .clamp(3, archives.len());
        let (writers, others) = archives.split_at(size);
        self.write_among(writers)?;

        // Nothing may spread while the disks go.
        self.keep_links(|_, _| false)?;
        let is_power_cut = self.dice.u8(..4) == 0;
        let mut readers = BTreeSet::from_iter(others.iter().copied());
        for &archive in writers {
            let has_forgotten = self.dice.u8(..4) > 0 && self.lose_disk(archive)?;
            if is_power_cut || self.dice.u8(..8) == 0 {
                self.restart(archive)?;
            }
            if has_forgotten || self.is_liar(archive) {
                readers.insert(archive);
            }
        }
        let informed = Vec::from_iter(writers.iter().copied().filter(|it| !readers.contains(it)));
        readers.extend(informed.into_iter().take([0, 0, 1, 1, 2, 9][self.dice.usize(..6)]));
        if self.dice.u8(..4) == 0 {
            others.iter().try_for_each(|&archive| self.restart(archive))?;
        }
        self.read_among(&readers)?;
        let time = Duration::from_millis(self.dice.u64(1_500..5_000));
        self.join_all(time)
    }

    pub fn write_among(&mut self, archives: &[usize]) -> Result<(), Violation> {
        let gateway = self.pick(|it| it.role == Role::Gateway).expect("there are gateways");
        self.fault(gateway, format_args!("== writes among {archives:?}"));
        let is_inside = |it| it == gateway || archives.contains(&it);
        let admin = self.dice.usize(..2 * ADMINS);
        let is_inside = |it| is_inside(it) || it == admin && it < ADMINS;
        self.keep_links(|a, b| is_inside(a) == is_inside(b))?;
        if self.process(gateway).is_none() {
            return Ok(());
        }
        let mut wait = None;
        for _ in 0..self.dice.u8(1..=2) {
            wait = Some(self.save_and_wait(gateway)?);
            let pause = Duration::from_millis(self.dice.u64(..600));
            self.run_for(pause)?;
        }
        wait.map_or(Ok(()), |wait| self.await_end(wait))
    }

    /// Begins a `put --wait` on a gateway that runs.
    pub fn save_and_wait(&mut self, gateway: usize) -> Result<(Process, SyncId), Violation> {
        let (process, plaintext) = (self.process(gateway).expect("it runs"), vec![self.dice.u8(..); 40]);
        let saved = self.machines[gateway]
            .save(std::slice::from_ref(&plaintext), &mut self.dice)
            .expect("its card is sound");
        if let Some(readings) = &mut self.readings {
            readings.note_saved(gateway, saved[0], plaintext);
        }
        self.tally.objects += saved.len() as u64;
        let all = self.promises.saved.entry(gateway).or_default();
        all.extend(saved);
        let count = all.len();
        let id = self.call(process, |engine, now| {
            engine.saved(now);
            engine.replicate(now);
            engine.await_announced(now)
        });
        self.promises.waits.insert((process, id), count);
        self.carry_out(process)?;
        Ok((process, id))
    }

    pub fn await_end(&mut self, wait: (Process, SyncId)) -> Result<(), Violation> {
        self.run_while(12 * SECOND, |world| world.promises.waits.contains_key(&wait))
    }

    pub fn read_among(&mut self, archives: &BTreeSet<usize>) -> Result<(), Violation> {
        // Archives that reach each other catch up, and those that do not stay as ignorant as they are.
        let is_star = self.dice.bool();
        self.fault(READER, format_args!("== reads among {archives:?}; they are apart: {is_star}"));
        self.stop(READER, false)?;
        if self.dice.u8(..4) == 0 {
            self.machines[READER].disk = MemDisk::new();
        }
        self.keep_links(|a, b| archives.contains(&b) && (a == READER || archives.contains(&a) && !is_star))?;
        self.redial()?;
        let pause = Duration::from_millis([0, 0, 300, 300, 2_000, 11_000][self.dice.usize(..6)]);
        self.run_for(pause)?;
        self.start(READER);
        if let Some(process) = self.process(READER).filter(|_| self.readings.is_some()) {
            return self.read_as_a_user(process).map(drop);
        }
        if self.dice.u8(..3) > 0 {
            return self.read(2 * SECOND);
        }
        let call = self.begin_read(8 * SECOND)?;
        self.forget_in_turn(call, archives)
    }

    /// While a read waits, those that have answered it catch up. Another then loses its disk, and answers too.
    fn forget_in_turn(
        &mut self,
        call: Option<(Process, CallId)>,
        asked: &BTreeSet<usize>,
    ) -> Result<(), Violation> {
        let is_open = |world: &Self| call.is_some_and(|call| world.promises.reads.contains_key(&call));
        for archive in self.archives().into_iter().filter(|it| !asked.contains(it)) {
            self.run_while(SECOND, is_open)?;
            if !is_open(self) {
                break;
            }
            self.keep_links(|a, _| a > READER)?;
            self.redial()?;
            self.run_for(2 * SECOND)?;
            self.lose_disk(archive)?;
            self.keep_links(|a, b| (a, b) == (READER, archive))?;
            self.redial()?;
        }
        self.run_while(SECOND, is_open)
    }

    pub fn read(&mut self, patience: Duration) -> Result<(), Violation> {
        let call = self.begin_read(patience)?;
        self.run_while(2 * patience, |world| {
            call.is_some_and(|call| world.promises.reads.contains_key(&call))
        })
    }

    fn begin_read(&mut self, patience: Duration) -> Result<Option<(Process, CallId)>, Violation> {
        let Some(process) = self.process(READER) else { return Ok(None) };
        let gateways = self.machines.iter().filter(|it| it.role == Role::Gateway).map(Machine::id).collect();
        let scope = if self.dice.bool() { Scope::All } else { Scope::Producers(gateways) };
        let call =
            self.call(process, |engine, now| engine.call_roll(now, Purpose::Read, scope, Some(patience)));
        self.promises.reads.insert((process, call), self.promises.announced.clone());
        self.carry_out(process)?;
        Ok(Some((process, call)))
    }

    fn run_while(&mut self, most: Duration, goes_on: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        let deadline = self.now + most;
        while self.now < deadline && goes_on(self) {
            self.run_for(Duration::from_millis(5))?;
        }
        Ok(())
    }

    pub fn restart(&mut self, archive: usize) -> Result<(), Violation> {
        self.fault(archive, "loses power");
        self.note_who_has_caught_up();
        self.stop(archive, true)?;
        self.start(archive);
        Ok(())
    }

    fn note_who_has_caught_up(&mut self) {
        let is_sure = |machine: &Machine| machine.node.as_ref().is_some_and(|node| node.engine.is_sure());
        self.promises.forgetful.retain(|&archive| !is_sure(&self.machines[archive]));
    }

    /// Gives an archive an old or an empty disk, if the design allows one more fault.
    pub fn lose_disk(&mut self, archive: usize) -> Result<bool, Violation> {
        self.note_who_has_caught_up();
        let (forgetful, liars) = (&self.promises.forgetful, usize::from(self.liar.is_some()));
        let is_too_many = forgetful.len() + liars >= FAULTS && !forgetful.contains(&archive);
        // An archive of a small list may catch up from the liar alone. The documents state that limit.
        if is_too_many || self.is_liar(archive) || liars > 0 && self.promises.may_be_small {
            return Ok(false);
        }
        self.promises.forgetful.insert(archive);
        self.ledger.harmed.insert(archive);
        self.replace_disk(archive)?;
        Ok(true)
    }

    /// An admin admits an archive, or removes one, whatever the other has done.
    fn change_list(&mut self) -> Result<(), Violation> {
        let admin = self.dice.usize(..ADMINS);
        let Some(process) = self.process(admin) else { return Ok(()) };
        let (mut roster, signer) = (self.machines[admin].roster.clone(), self.machines[admin].signer.clone());
        let is_known = |&it: &usize| roster.member(self.machines[it].id()).is_some() && !self.is_liar(it);
        let known = Vec::from_iter(self.archives().into_iter().filter(is_known));
        match self.dice.choice(&known).copied().filter(|_| known.len() > 3 && self.dice.bool()) {
            Some(archive) => {
                let machine = self.machines[archive].id();
                self.fault(admin, format!("removes {}", self.machines[archive].name));
                self.ledger.removed.insert(machine);
                roster
                    .remove(&signer, vec![Trust { machine, tips: [].into() }])
                    .expect("an admin may remove");
            }
            None => self.admit(1, &mut roster, &signer),
        }
        self.drive(process, |engine, now| {
            engine.add_roster(now, &roster).expect("its own records are valid")
        })?;
        let pause = Duration::from_millis([0, 100, 400, 1_000][self.dice.usize(..4)]);
        self.run_for(pause)
    }

    /// Admits so many archives with one record, and starts them.
    pub fn admit(&mut self, count: usize, roster: &mut Roster, admin: &Signer) {
        let numbers = self.machines.len()..self.machines.len() + count;
        let new = Vec::from_iter(
            numbers.map(|n| (MachineKey::generate(&mut entropy(&mut self.dice)), format!("new-{n}"))),
        );
        let request = |(key, name): &(MachineKey, String)| {
            Request::new(key, Role::Archive, name, Some(&format!("{name}:1")), None, None)
                .expect("a valid request")
        };
        roster.admit(admin, &Vec::from_iter(new.iter().map(request)), false).expect("an admin may admit");
        for (key, name) in new {
            let (signer, config) = (Signer::new(key, admin.mesh()), Config::for_role(Role::Archive));
            let mut machine =
                Machine::new(name, Role::Archive, signer, config, roster.clone(), &mut self.dice);
            calm(&mut machine, &mut self.dice);
            self.machines.push(machine);
            self.fault(self.machines.len() - 1, "is admitted");
            self.start(self.machines.len() - 1);
        }
    }

    /// The liar says that it is sure, has stored everything, and has nothing that the caller lacks. And it tells a
    /// publisher that its runs are announced, whatever the others have said. False if it says nothing.
    pub fn hide_announcements(&self, liar: usize, to: usize, message: &mut Message) -> bool {
        match message {
            Message::Announcements(_) | Message::Called { piece: Piece::Announcements(_), .. } => {
                return false;
            }
            Message::Called { piece: Piece::Response(response, _), .. } => {
                (response.start_number, response.is_sure, response.is_kept) = (0, true, true);
                response.differing.clear();
            }
            Message::Announced { signatures, .. } if signatures.is_empty() => {
                let runs = self.promises.awaited.get(&to).map_or(&[][..], Vec::as_slice);
                let (signer, awaited) =
                    (&self.machines[liar].signer, Awaited::of(self.machines[to].id(), runs));
                let prefix =
                    u32::from_be_bytes(*signer.id().as_bytes().first_chunk().expect("a key is longer"));
                *signatures = vec![
                    Receipt {
                        signer: prefix,
                        signature: awaited.sign(signer),
                        heads: None,
                        life: None,
                        unread: None
                    };
                    3
                ];
            }
            _ => {}
        }
        true
    }
}

/// The checks.
impl World {
    pub fn note_replicated(&mut self, batch: BatchRef, objects: &[ObjectId]) {
        objects.iter().for_each(|&id| self.promises.replicated.entry(id).or_default().push(batch));
    }

    pub fn on_announced(
        &mut self,
        process: Process,
        wait: SyncId,
        is_announced: bool,
    ) -> Result<(), Violation> {
        self.promises.answers.insert(process.0, is_announced);
        let Some(&saved) = self.promises.waits.get(&(process, wait)) else { return Ok(()) };
        self.promises.waits.retain(|&(whose, id), _| whose != process || id > wait);
        let awaited = self.promises.saved[&process.0][..saved].iter();
        let replicated = Vec::from_iter(awaited.map(|id| self.promises.replicated.get(id).cloned()));
        if replicated.iter().any(Option::is_none) {
            return Err(Violation::Replicated(format!(
                "a wait of {} ended early",
                self.machines[process.0].name
            )));
        }
        if is_announced {
            self.tally.announced += 1;
            self.promises.announced.extend(replicated.into_iter().flatten().flatten());
            if let Some(readings) = &mut self.readings {
                readings.note_announced(process.0, saved);
            }
        }
        Ok(())
    }

    pub fn on_roll(&mut self, process: Process, call: CallId, roll: &Roll) -> Result<(), Violation> {
        let Some(owed) = self.promises.reads.remove(&(process, call)) else { return Ok(()) };
        self.tell(process.0, format_args!("{:?} after {} answers", roll.certainty, roll.answered.len()));
        let least = if self.liar.is_some() { Certainty::Certain } else { Certainty::IfNobodyLies };
        if roll.certainty < least {
            return Ok(());
        }
        self.tally.certain_reads += 1;
        let has = |batch: &&BatchRef| {
            let mut runs = roll.announced.get(&batch.producer).into_iter().flatten();
            runs.any(|it| it.run.start <= batch.first && self.is_behind(batch.id, it.run.tip))
        };
        match owed.iter().find(|batch| !has(batch)) {
            Some(missed) => {
                Err(Violation::Read(format!("a certain read lacks {missed:?}, which was announced")))
            }
            None => Ok(()),
        }
    }

    fn is_behind(&self, batch: BatchId, tip: BatchId) -> bool {
        std::iter::successors(Some(tip), |id| self.promises.parents.get(id).copied().flatten())
            .any(|id| id == batch)
    }

    /// Once the faults have stopped, every archive becomes sure, and reads are certain.
    pub fn check_quorum_is_back(&mut self) -> Result<(), Violation> {
        for archive in self.archives() {
            if !self
                .process(archive)
                .is_some_and(|process| self.call(process, |engine: &mut Engine, _| engine.is_sure()))
            {
                return Err(Violation::Converges(format!(
                    "{} never becomes sure",
                    self.machines[archive].name
                )));
            }
        }
        let before = self.tally.certain_reads;
        self.read(10 * SECOND)?;
        if self.tally.certain_reads == before {
            return Err(Violation::Converges("reads never become certain".to_owned()));
        }
        if let Some(process) = self.process(READER).filter(|_| self.readings.is_some())
            && !self.read_as_a_user(process)?
        {
            return Err(Violation::Converges("a read is refused, or warns, though all are back".to_owned()));
        }
        Ok(())
    }
}
