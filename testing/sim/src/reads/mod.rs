//! The real reader, in the histories of `quorums`: a read that gives no warning has every write that was announced before it began.
//!
//! `quorums` checks what a roll call finds. This checks what a user gets: the reader calls the roll, fetches and opens the
//! batches, finds the name in its catalog, and fetches the bytes. It runs on a runtime whose clock keeps step with the world's.
//! The seed fixes the faults, but not the order of the reader's own tasks within one instant, so a replay can differ.

mod host;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_reader::{Doubt, Doubts, Error, Reader, Shortcuts, Target};
use blindmesh_roster::Role;
use blindmesh_seal::{Note, ObjectId};
use blindmesh_sync::{CallId, QueryId, Reply, Roll};
use blindmesh_unseal::OpeningKey;
use fastrand::Rng;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use self::host::Laptop;
use crate::cast::{self, Cast, entropy};
use crate::machine::Machine;
use crate::network::Process;
use crate::world::World;
use crate::{Tally, Violation, quorums};

/// The world and the reader take turns of this length.
const STEP: Duration = Duration::from_millis(2);
/// No read takes longer, whatever is dark.
const LONGEST_READ: Duration = Duration::from_secs(180);

/// What a world needs in order to run the real reader.
pub struct Readings {
    key: OpeningKey,
    /// It grants the reader the generation to which all is sealed until the first removal.
    envelope: Note,
    /// Each gateway's versions of its one name, the oldest first.
    versions: BTreeMap<usize, Vec<(ObjectId, Vec<u8>)>>,
    /// How many of those are announced.
    announced: BTreeMap<usize, usize>,
    /// The questions of the read that is under way.
    queries: BTreeMap<QueryId, oneshot::Sender<Option<Reply>>>,
    calls: BTreeMap<CallId, oneshot::Sender<Roll>>,
    /// Roll calls are answered, but every other question fails.
    loses_replies: bool,
}

/// Plays one seed.
pub fn run_reads(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    quorums::play(seed, verbose, true)
}

impl Readings {
    /// Grants the reader the mesh's first generation.
    pub fn grant(machines: &[Machine], reader: usize, dice: &mut Rng) -> Self {
        let (key, secret) = machines[reader].opening_keys.clone().expect("it is an analyst");
        let Machine { signer: founder, roster, .. } = &machines[0];
        let generation = roster.current_generation().expect("it has just been minted");
        let recipient = (machines[reader].id(), &key.sealing_key());
        let envelope =
            secret.seal_envelope(founder, roster.heads(), generation, recipient, &mut entropy(dice));
        let (versions, announced, queries, calls) = Default::default();
        Self { key, envelope, versions, announced, queries, calls, loses_replies: false }
    }

    pub fn note_saved(&mut self, gateway: usize, id: ObjectId, plaintext: Vec<u8>) {
        self.versions.entry(gateway).or_default().push((id, plaintext));
    }

    /// The first so many of a gateway's versions are announced.
    pub fn note_announced(&mut self, gateway: usize, versions: usize) {
        let announced = self.announced.entry(gateway).or_default();
        *announced = versions.max(*announced);
    }

    pub fn on_reply(&mut self, query: QueryId, reply: Option<Reply>) {
        let reply = reply.filter(|_| !self.loses_replies);
        // The reader may have stopped waiting.
        self.queries.remove(&query).map(|asker| asker.send(reply));
    }

    pub fn on_roll(&mut self, call: CallId, roll: Roll) {
        self.calls.remove(&call).map(|caller| caller.send(roll).ok());
    }
}

impl World {
    /// Reads one gateway's name, or now and then an id. True if that gave an answer with no doubt.
    pub fn read_as_a_user(&mut self, process: Process) -> Result<bool, Violation> {
        let gateway = self.pick(|it| it.role == Role::Gateway).expect("there are gateways");
        let readings = self.readings.as_ref().expect("this world has a reader");
        let versions = readings.versions.get(&gateway).cloned().unwrap_or_default();
        let announced = readings.announced.get(&gateway).copied().unwrap_or(0);
        let target = match announced.checked_sub(1).filter(|_| self.dice.u8(..5) == 0) {
            Some(last) => Target::Id(versions[last].0),
            None => Target::Name(format!("{}/level.csv", self.machines[gateway].name)),
        };
        let mut doubts = Doubts::default();
        let read = self.read_anew(process, &target, &mut doubts)?;
        let is_old = match &read {
            Ok(version) => {
                let place = versions.iter().position(|it| it == version);
                place
                    .ok_or_else(|| Violation::Read(format!("{target:?} gave bytes that were never saved")))?
                    + 1
                    < announced
            }
            Err(Error::NotFound { doubts: of_absence, .. }) => {
                doubts = of_absence.clone();
                announced > 0
            }
            Err(refusal) if refusal.is_lack() => {
                self.tell(process.0, format_args!("is refused {target:?}: {refusal}"));
                self.tally.refused_reads += 1;
                return Ok(false);
            }
            Err(error) => return Err(Violation::Read(format!("{target:?} failed: {error}"))),
        };
        self.tell(process.0, format_args!("reads {target:?} as {read:?}, with {doubts:?}"));
        // A small list warns that it does without the margin for a liar.
        let is_excused = self.liar.is_some() && doubts.iter().any(|doubt| matches!(doubt, Doubt::Dark(_)));
        if is_old && !is_excused {
            return Err(Violation::Read(format!(
                "{target:?} lacks version {announced}, which was announced"
            )));
        }
        self.tally.user_reads += 1;
        Ok(doubts.is_empty())
    }

    /// The id and the bytes that a new reader gets.
    pub fn read_anew(
        &mut self,
        process: Process,
        target: &Target,
        doubts: &mut Doubts,
    ) -> Result<Result<(ObjectId, Vec<u8>), Error>, Violation> {
        self.with_reader(process, async |reader| {
            let is_by_id = matches!(target, Target::Id(_));
            let reader = if is_by_id { reader.clone().taking(Shortcuts::Skipping) } else { reader.clone() };
            let file = reader.open(target).await?.tell(doubts);
            let (mut contents, mut bytes) = (file.read(0..file.stat().size)?, Vec::new());
            while let Some(more) = contents.next().await? {
                bytes.extend(more);
            }
            Ok((file.stat().id, bytes))
        })
    }

    /// A read that hears what was announced, and can fetch none of it. Random faults seldom bring that about.
    pub fn read_with_no_replies(&mut self, reader: usize) -> Result<(), Violation> {
        let (Some(process), Some(readings)) = (self.process(reader), &mut self.readings) else {
            return Ok(());
        };
        readings.loses_replies = true;
        self.read_as_a_user(process).map(drop)
    }

    /// Lends the world to a new reader, which has no catalog, and runs both until `work` is done.
    fn with_reader<T>(
        &mut self,
        process: Process,
        work: impl AsyncFnOnce(&Reader) -> T,
    ) -> Result<T, Violation> {
        let machine = &self.machines[process.0];
        let readings = self.readings.as_ref().expect("this world has a reader");
        let (signer, key, envelope) =
            (machine.signer.clone(), readings.key.clone(), readings.envelope.clone());
        let folder = tempfile::tempdir().expect("there is a temporary folder");
        let world = Arc::new(Mutex::new(self.take()));
        let changes = watch::Sender::new(0);
        let laptop = Laptop::new(world.clone(), process, envelope, changes.subscribe());
        // With its clock paused, time passes only while every task waits, and no thread is at work.
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).max_blocking_threads(1).build();
        let outcome = runtime.expect("a runtime needs no more than a thread").block_on(async {
            let reader = Reader::new(laptop, signer, key, folder.path(), blindmesh_reader::Names::InTheClear);
            let passing = async {
                for _ in 0..LONGEST_READ.div_duration_f64(STEP) as u64 {
                    tokio::time::sleep(STEP).await;
                    let mut world = world.lock();
                    if let Err(violation) = world.carry_out(process).and_then(|()| world.run_for(STEP)) {
                        return violation;
                    }
                }
                Violation::Read("a read never ends".to_owned())
            };
            tokio::select! {
                biased;
                done = work(&reader) => Ok(done),
                () = reader.run() => unreachable!("it runs until it is dropped"),
                violation = passing => Err(violation),
            }
        });
        *self = world.lock().take();
        if let Some(readings) = &mut self.readings {
            (readings.queries, readings.calls) = Default::default();
        }
        self.carry_out(process).and(outcome)
    }

    /// Leaves the smallest of worlds, which is never run.
    fn take(&mut self) -> Self {
        let mut dice = Rng::with_seed(0);
        let (recovery, machines) = cast::found(Cast { analysts: 1, archives: 1, gateways: 0 }, &mut dice);
        std::mem::replace(self, Self::among(recovery, machines, dice, false))
    }
}
