//! One simulated machine: a disk, a clock of its own, and perhaps a running node.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{
    Capsule, Chain, Encryptor, Entropy, LARGE_OBJECT_BYTES, Label, MachineId, ObjectId, Priority, Signer,
};
use blindmesh_store::disk::Snapshot;
use blindmesh_store::{MemDisk, Options, Outbox, Outboxes, QueuedIo, Saved, SavedBody, Store};
use blindmesh_sync::{Config, Engine, Now};
use blindmesh_unseal::OpeningKey;
use fastrand::Rng;

use crate::cards::Card;
use crate::cast::entropy;
use crate::line::Line;

pub struct Machine {
    pub name: String,
    pub role: Role,
    pub signer: Signer,
    /// An analyst's own key, and that of the mesh's first generation.
    pub opening_keys: Option<(OpeningKey, OpeningKey)>,
    pub config: Config,
    /// The copy in its identity folder, which a wipe leaves alone.
    pub roster: Roster,
    pub disk: MemDisk,
    pub image: Option<(Snapshot, Roster, Now)>,
    pub node: Option<Node>,
    /// Counts its starts, so that what an earlier process was waiting for is dropped.
    pub life: u32,
    pub paused_until: Now,
    /// Its side of a partition.
    pub side: u8,
    /// How fast its clock runs, in thousandths.
    clock_rate: u32,
    pub line: Line,
    /// Whether each object that it saves goes in a log that is drawn at random.
    pub has_priorities: bool,
}

pub struct Node {
    pub engine: Engine,
    pub outboxes: Option<Arc<Outboxes>>,
    /// The normal one.
    pub outbox: Option<Arc<Outbox>>,
    pub card: Card,
    /// The reads and writes that wait for the disk.
    pub queued_io: QueuedIo,
    chain: Option<Chain>,
    started_at: Now,
    /// When its next tick is on the agenda.
    pub tick_at: Option<Now>,
    /// Before its first tick, an engine may wait for its disk.
    pub has_ticked: bool,
}

impl Machine {
    pub fn new(
        name: String,
        role: Role,
        signer: Signer,
        config: Config,
        roster: Roster,
        dice: &mut Rng,
    ) -> Self {
        Self {
            name,
            role,
            signer,
            opening_keys: None,
            config,
            roster,
            disk: MemDisk::with_seed(dice.u64(..)),
            image: None,
            node: None,
            life: 0,
            paused_until: Now::ZERO,
            side: 0,
            clock_rate: dice.u32(800..1250),
            line: Line::draw(role, dice),
            has_priorities: false,
        }
    }

    pub fn id(&self) -> MachineId {
        self.signer.id()
    }

    /// What its clock shows.
    pub fn clock(&self, now: Now) -> Now {
        self.node.as_ref().map_or(Now::ZERO, |node| (now - node.started_at) * self.clock_rate / 1000)
    }

    /// Its clock has stood still for the last `time`.
    pub fn lose_time(&mut self, time: Duration) {
        self.node.iter_mut().for_each(|node| node.started_at += time);
    }

    /// When its clock will show at least `shown`.
    pub fn when(&self, shown: Now) -> Now {
        self.node.as_ref().map_or(Now::ZERO, |node| {
            node.started_at + shown * 1000 / self.clock_rate + Duration::from_micros(1)
        })
    }

    /// A start can fail only while its disk does.
    pub fn start(&mut self, now: Now, dice: &mut Rng) -> blindmesh_store::Result<()> {
        let (disk, mesh) = (Arc::new(self.disk.clone()), self.signer.mesh());
        let options = Options {
            keep_reader_seals: self.role == Role::Archive,
            segment_bytes: 256 << 10,
            reserve_bytes: 64 << 10,
            // The index is in memory, so each start rebuilds it. Every other one serves meanwhile.
            start_bytes: if self.role == Role::Archive && self.life % 2 == 1 { 64 << 10 } else { u64::MAX },
            ..Options::default()
        };
        let store = Store::open(disk, mesh, options)?;
        let queued_io = store.standing_io();
        let card = Card::new(self.disk.clone(), mesh);
        let outboxes = (self.role != Role::Archive)
            .then(|| Outboxes::open(Arc::new(card.clone()), mesh, &mut entropy(dice)))
            .transpose()?
            .inspect(Outboxes::recover_trail)
            .map(Arc::new);
        let (config, signer, roster) = (self.config.clone(), self.signer.clone(), self.roster.clone());
        let mut engine =
            Engine::new(config, signer, roster, store, outboxes.clone(), Box::new(entropy(dice)), Now::ZERO);
        if self.has_priorities {
            engine.set_holding_back(false);
        }
        self.life += 1;
        self.node = Some(Node {
            engine,
            outbox: outboxes.as_ref().map(|all| all.normal().clone()),
            outboxes,
            card,
            queued_io,
            chain: None,
            started_at: now,
            tick_at: None,
            has_ticked: false,
        });
        Ok(())
    }

    /// Has a gateway use all its logs, and hold none back.
    pub fn use_priorities(&mut self) {
        self.has_priorities = self.role == Role::Gateway;
        self.node.iter_mut().for_each(|node| node.engine.set_holding_back(false));
    }

    /// Saves objects with one fsync, as `put` does.
    pub fn save(&mut self, plaintexts: &[Vec<u8>], dice: &mut Rng) -> blindmesh_store::Result<Vec<ObjectId>> {
        let draw = |_| {
            if self.has_priorities {
                Priority::ALL[dice.usize(..Priority::ALL.len())]
            } else {
                Priority::Normal
            }
        };
        let priorities = Vec::from_iter(plaintexts.iter().map(draw));
        self.seal_and_write(plaintexts, dice, |outboxes, capsule, saved, entropy| {
            let outcomes =
                outboxes.save(capsule, priorities.into_iter().zip(saved).collect(), entropy, || ());
            let error = outcomes.into_iter().find_map(Result::err);
            error.map_or(Ok(()), |error| Err(Arc::into_inner(error).expect("the other outcomes are dropped")))
        })
    }

    /// The same, but `write` puts them into the outbox.
    pub fn save_by(
        &mut self,
        plaintexts: &[Vec<u8>],
        dice: &mut Rng,
        write: impl FnOnce(&Outbox, &Capsule, &[Saved]) -> blindmesh_store::Result<()>,
    ) -> blindmesh_store::Result<Vec<ObjectId>> {
        self.seal_and_write(plaintexts, dice, |outboxes, capsule, saved, _| {
            write(outboxes.normal(), capsule, &saved)
        })
    }

    pub fn seal_and_write(
        &mut self,
        plaintexts: &[Vec<u8>],
        dice: &mut Rng,
        write: impl FnOnce(&Outboxes, &Capsule, Vec<Saved>, &mut dyn Entropy) -> blindmesh_store::Result<()>,
    ) -> blindmesh_store::Result<Vec<ObjectId>> {
        let (mesh, me, mut entropy) = (self.signer.mesh(), self.id(), entropy(dice));
        let Some(Node { engine, outboxes: Some(outboxes), outbox: Some(outbox), chain, .. }) = &mut self.node
        else {
            return Ok(Vec::new());
        };
        chain.take_if(|chain| !engine.roster().suits_saving(chain.capsule()) || dice.u8(..8) == 0);
        if outbox.with_trail(|trail| trail.has_news()) {
            *chain = None;
        }
        let chain = chain.get_or_insert_with(|| {
            let after = outbox.with_trail(|trail| trail.begin_life(false));
            Chain::start_after(mesh, me, &engine.roster().audience_for_saving(me), &after, &mut entropy)
        });
        let mut saved = Vec::new();
        for plaintext in plaintexts {
            let (mut encryptor, mut ciphertext) = (Encryptor::new(mesh, me, &mut entropy), Vec::new());
            encryptor.update(plaintext, &mut ciphertext);
            let label = Label::new("level.csv", 0);
            let sealed = encryptor.finish(&label, &mut ciphertext).expect("a valid label");
            let (link, record) = chain.wrap(&sealed.key, &sealed.item.id);
            let body = if ciphertext.len() as u64 > LARGE_OBJECT_BYTES {
                let mut writer = outbox.large_writer()?;
                writer.append(&ciphertext)?;
                SavedBody::Large(writer.finish()?)
            } else {
                SavedBody::Small(ciphertext.into())
            };
            saved.push(Saved { item: sealed.item, link, record, body, awaits: None });
        }
        let ids = saved.iter().map(|saved| saved.item.id).collect();
        write(outboxes, chain.capsule(), saved, &mut entropy)?;
        outbox.note_trail();
        Ok(ids)
    }
}
