//! Lends a [`Cx`] to a test, so that one part can be tried with no other.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use blindmesh_roster::{Offer, Request, Role, Roster};
use blindmesh_seal::{
    Batch, BatchId, Capsule, Chain, Draft, Encryptor, Entropy, Label, MachineId, MachineKey, MeshId, Note,
    SealingKey, SeededEntropy, Signer, Subject,
};
use blindmesh_store::{Bodies, MemDisk, Options, Store};
use bytes::{Bytes, BytesMut};

use crate::cx::Cx;
use crate::job::Outcome;
use crate::lateness::Lateness;
use crate::lent::LentStore;
use crate::news::News;
use crate::outputs::Outputs;
use crate::peers::{Conn, Conns, Peer};
use crate::wire::{self, Frame, Message};
use crate::{Action, Config, ConnId, Counters, Embargo, Event, Now, Shares};

/// The analyst who founded the mesh.
pub const ADMIN: &str = "admin";
pub const ARCHIVES: [&str; 5] = ["archive-0", "archive-1", "archive-2", "archive-3", "archive-4"];
pub const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];
const RECOVERY: &str = "recovery";

/// Any name has a key. Only those above are members.
pub fn id(name: &str) -> MachineId {
    key(name).id()
}

pub fn signer(name: &str) -> Signer {
    Signer::new(key(name), MeshId::of(id(RECOVERY), &sealing_key(RECOVERY)))
}

pub fn key(name: &str) -> MachineKey {
    MachineKey::from_seed(blake3::hash(name.as_bytes()).into())
}

pub fn sealing_key(name: &str) -> SealingKey {
    SealingKey::from_seed(blake3::hash(name.as_bytes()).as_bytes())
}

pub fn request(name: &str, role: Role) -> Request {
    let address = (role == Role::Archive).then(|| format!("{name}:1"));
    let sealing_key = role.reads().then(|| sealing_key(name));
    Request::new(&key(name), role, name, address.as_deref(), None, sealing_key).unwrap()
}

/// The roster as it was before anybody was admitted.
pub fn founded() -> Roster {
    Roster::found(&signer(RECOVERY), sealing_key(RECOVERY), &request(ADMIN, Role::Analyst)).unwrap()
}

static ROSTER: LazyLock<Roster> = LazyLock::new(|| {
    let mut roster = founded();
    roster.admit(&signer(ADMIN), &ARCHIVES.map(|name| request(name, Role::Archive)), false).unwrap();
    roster.admit(&signer(ADMIN), &GATEWAYS.map(|name| request(name, Role::Gateway)), false).unwrap();
    roster.mint(&signer(ADMIN), sealing_key("first generation")).unwrap();
    roster
});

/// One machine's surroundings. A test may change any of the public fields between calls.
pub struct Kit {
    pub now: Now,
    pub lost_time: Duration,
    pub lateness: Lateness,
    pub has_quorum: bool,
    pub embargo: Option<Embargo>,
    pub frugal: bool,
    pub config: Config,
    pub roster: Roster,
    pub shares: Shares,
    pub conns: Conns,
    pub disk: MemDisk,
    pub store: Store,
    pub counters: Counters,
    role: Role,
    pub signer: Signer,
    entropy: SeededEntropy,
    out: Outputs,
    /// Actions that were passed over in the search for others.
    actions: Vec<Action>,
}

impl Kit {
    /// The named member, with an empty disk, a quorum and no connections.
    pub fn new(me: &str) -> Self {
        let role = ROSTER.member(id(me)).expect("a member's name").role;
        let (config, disk) = (Config::for_role(role), MemDisk::new());
        let options = Options { keep_reader_seals: role == Role::Archive, ..Options::default() };
        let mut out = Outputs::default();
        out.sleep_until(Now::MAX);
        Self {
            now: Now::ZERO,
            lost_time: Duration::ZERO,
            lateness: Lateness::default(),
            has_quorum: true,
            embargo: None,
            frugal: false,
            config,
            roster: ROSTER.clone(),
            shares: Shares::of(&ROSTER),
            conns: Conns::default(),
            store: Store::open(Arc::new(disk.clone()), ROSTER.mesh(), options).unwrap(),
            disk,
            counters: Counters::default(),
            role,
            signer: signer(me),
            entropy: SeededEntropy::new([1; 32]),
            out,
            actions: Vec::new(),
        }
    }

    /// Admits any number of machines, as a thief can with records that it signs by hand.
    pub fn admit_beyond_limits(&mut self, admin: &str, requests: impl IntoIterator<Item = Request>) {
        let mut machines = Vec::from_iter(requests.into_iter().map(|request| request.profile()));
        machines.sort_by_key(|machine| machine.id);
        for machines in machines.chunks(750) {
            let deed = blindmesh_roster::Deed::Admit { admin: false, machines: machines.to_vec() };
            let record =
                blindmesh_roster::Record::sign(&signer(admin), self.roster.heads().clone(), deed).unwrap();
            self.roster.merge(&[record.bytes().clone()], true).unwrap();
        }
    }

    pub fn cx(&mut self) -> Cx<'_> {
        Cx {
            now: self.now,
            started_at: Now::ZERO,
            lost_time: self.lost_time,
            lateness: self.lateness,
            role: self.role,
            has_quorum: self.has_quorum,
            embargo: self.embargo,
            frugal: self.frugal,
            config: &self.config,
            signer: &self.signer,
            roster: &self.roster,
            shares: &self.shares,
            conns: &self.conns,
            store: LentStore::new(&mut self.store),
            entropy: &mut self.entropy,
            counters: &mut self.counters,
            out: &mut self.out,
        }
    }

    /// Has every archive offer the same room, and keep a share.
    pub fn set_copies(&mut self, copies: u8) {
        let offer = Offer { room: std::num::NonZeroU64::new(1 << 40), ..Offer::default() };
        let requests = ARCHIVES.map(|name| request(name, Role::Archive).offering(&key(name), offer).unwrap());
        self.roster.admit(&signer(ADMIN), &requests, false).unwrap();
        self.roster.set_copies(&signer(ADMIN), Some(copies)).unwrap();
        self.shares = Shares::of(&self.roster);
    }

    /// Opens a connection, on which both ends have declared our heads.
    pub fn connect(&mut self, peer: &str) -> ConnId {
        let (conn, heads) = (ConnId(self.out.next_number()), self.roster.heads());
        let role = self.roster.member(id(peer)).map(|member| member.role);
        let mut open = Conn::new(id(peer), role, heads.clone(), None, self.now);
        open.their_heads = Some(heads.clone());
        self.conns.insert(conn, open);
        conn
    }

    /// The same for a member, as the handlers of its messages know it.
    pub fn peer(&mut self, name: &str) -> Peer {
        let conn = self.connect(name);
        self.conns.peer(conn).expect("a member's name")
    }

    pub fn disconnect(&mut self, conn: ConnId) {
        self.conns.remove(conn);
    }

    /// Lets time pass, as before a tick: the deadlines asked for so far are forgotten.
    pub fn advance(&mut self, time: Duration) {
        self.now += time;
        self.out.sleep_until(Now::MAX);
    }

    /// Takes the messages queued on a connection.
    pub fn sent(&mut self, conn: ConnId) -> Vec<Message> {
        let message = |frame| if let Frame::Message(message) = frame { Some(message) } else { None };
        frames(&self.out.take_queue(conn)).into_iter().filter_map(message).collect()
    }

    /// Takes the news. None of it has had any effect.
    pub fn news(&mut self) -> Vec<News> {
        std::iter::from_fn(|| self.out.next_news()).collect()
    }

    /// Takes the events.
    pub fn events(&mut self) -> Vec<Event> {
        let events = self.take_actions(|action| matches!(action, Action::Event(_))).into_iter();
        events
            .filter_map(|action| if let Action::Event(event) = action { Some(event) } else { None })
            .collect()
    }

    /// Runs the jobs that are waiting. The test hands their outcomes back to its part.
    pub fn run_jobs(&mut self) -> Vec<Outcome> {
        let jobs = self.take_actions(|action| matches!(action, Action::Run(_))).into_iter();
        jobs.filter_map(|action| if let Action::Run(job) = action { Some(job.run().outcome) } else { None })
            .collect()
    }

    pub fn take_actions(&mut self, wanted: impl Fn(&Action) -> bool) -> Vec<Action> {
        self.actions.extend(std::iter::from_fn(|| self.out.next_action()));
        self.actions.extract_if(.., |action| wanted(action)).collect()
    }
}

/// The frames in what was transmitted.
pub fn frames(bytes: &[u8]) -> Vec<Frame> {
    let mut buffer = BytesMut::from(bytes);
    let frames = std::iter::from_fn(|| wire::split_frame(&mut buffer).unwrap());
    frames.map(|frame| Frame::decode(frame).unwrap()).collect()
}

/// A signed batch of one object, and all that travels with it.
pub struct Sample {
    pub batch: Batch,
    pub capsule: Capsule,
    pub body: Bytes,
}

impl Sample {
    /// The object is about `size` bytes, and differs with `first`, its position.
    pub fn new(producer: &str, first: u64, size: usize) -> Self {
        Self::from_seed(producer, first, size, [first as u8; 32])
    }

    /// Each seed gives another capsule.
    pub fn from_seed(producer: &str, first: u64, size: usize, seed: [u8; 32]) -> Self {
        let (signer, mut entropy) = (signer(producer), SeededEntropy::new(seed));
        let mut chain = Chain::start(signer.mesh(), signer.id(), &ROSTER.audience(), &mut entropy);
        let (mut encryptor, mut body) =
            (Encryptor::new(signer.mesh(), signer.id(), &mut entropy), Vec::new());
        let mut noise = vec![0; size];
        entropy.fill(&mut noise);
        encryptor.update(&noise, &mut body);
        let sealed = encryptor.finish(&Label::new("level.csv", 0), &mut body).unwrap();
        let records = vec![chain.wrap(&sealed.key, &sealed.item.id).1];
        let capsule = chain.capsule().clone();
        let draft = Draft { items: vec![sealed.item], records, ..Draft::new(first, capsule.id(), 0) };
        Self { batch: draft.sign(&signer, None, None), capsule, body: body.into() }
    }

    /// The same object, signed at another position and after another batch.
    pub fn moved(&self, producer: &str, first: u64, prev: Option<BatchId>) -> Self {
        let (items, records) = self.batch.entries().map(|(item, record)| (item.to_owned(), record)).unzip();
        let draft = Draft { items, records, ..Draft::new(first, self.capsule.id(), 0) };
        let batch = draft.sign(&signer(producer), prev, None);
        Self { batch, capsule: self.capsule.clone(), body: self.body.clone() }
    }

    /// Puts a removed laptop's garbage rewrap in the place of its capsule's reader seal.
    pub fn strip(&self, store: &mut Store) {
        let (subject, generation) =
            (Subject::Rewrap { capsule: self.capsule.id() }, self.capsule.generation());
        let garbage = vec![0; subject.payload_len()];
        let note = Note::sign(&signer("removed"), ROSTER.heads(), generation.unwrap(), subject, &garbage);
        store.put_capsule(&self.capsule).unwrap();
        store.put_note(&note.unwrap()).unwrap();
        store.erase(&[self.capsule.id()], &[]).unwrap();
    }

    /// Writes a small one, and does not commit.
    pub fn put(&self, store: &mut Store) {
        store.put_capsule(&self.capsule).unwrap();
        store.put(&self.batch, Bodies::Small(self.batch.check_bodies(self.body.clone()).unwrap())).unwrap();
    }
}
