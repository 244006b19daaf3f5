//! One simulated machine: a disk, a clock of its own, and perhaps a running node.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Capsule, Chain, Encryptor, LARGE_OBJECT_BYTES, Label, MachineId, ObjectId, Signer};
use blindmesh_store::disk::Snapshot;
use blindmesh_store::{MemDisk, Options, Outbox, QueuedIo, Saved, SavedBody, Store};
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
}

pub struct Node {
    pub engine: Engine,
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
        }
    }

    pub fn id(&self) -> MachineId {
        self.signer.id()
    }

    /// What its clock shows.
    pub fn clock(&self, now: Now) -> Now {
        self.node.as_ref().map_or(Now::ZERO, |node| (now - node.started_at) * self.clock_rate / 1000)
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
        let outbox = (self.role != Role::Archive)
            .then(|| Outbox::open(Arc::new(card.clone()), mesh, &mut entropy(dice)))
            .transpose()?
            .inspect(Outbox::recover_trail)
            .map(Arc::new);
        let (config, signer, roster) = (self.config.clone(), self.signer.clone(), self.roster.clone());
        let engine = Engine::new(
            config,
            signer,
            roster,
            store,
            outbox.clone().map(|it| Arc::new(it.into())),
            Box::new(entropy(dice)),
            Now::ZERO,
        );
        self.life += 1;
        self.node = Some(Node {
            engine,
            outbox,
            card,
            queued_io,
            chain: None,
            started_at: now,
            tick_at: None,
            has_ticked: false,
        });
        Ok(())
    }

    /// Saves objects with one fsync, as `put` does.
    pub fn save(&mut self, plaintexts: &[Vec<u8>], dice: &mut Rng) -> blindmesh_store::Result<Vec<ObjectId>> {
        self.save_by(plaintexts, dice, |outbox, capsule, saved| outbox.save(capsule, saved).map(drop))
    }

    /// The same, but `write` puts them into the outbox.
    pub fn save_by(
        &mut self,
        plaintexts: &[Vec<u8>],
        dice: &mut Rng,
        write: impl FnOnce(&Outbox, &Capsule, &[Saved]) -> blindmesh_store::Result<()>,
    ) -> blindmesh_store::Result<Vec<ObjectId>> {
        let (mesh, me, mut entropy) = (self.signer.mesh(), self.id(), entropy(dice));
        let Some(Node { engine, outbox: Some(outbox), chain, .. }) = &mut self.node else {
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
        write(outbox, chain.capsule(), &saved)?;
        outbox.note_trail();
        Ok(saved.iter().map(|saved| saved.item.id).collect())
    }
}
