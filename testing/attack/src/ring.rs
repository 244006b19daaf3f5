//! Real engines, joined by links that neither delay nor lose.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Chain, LARGE_OBJECT_BYTES, ObjectId, SeededEntropy};
use blindmesh_store::{MemDisk, Options, Outbox, Saved, SavedBody, Store};
use blindmesh_sync::wire::{self, Frame, Message};
use blindmesh_sync::{Action, Config, ConnId, Engine, Event, Now, Roll, SyncId};
use bytes::{Bytes, BytesMut};

use crate::{CAST, Who, encrypt};

/// A connection, as the engine at one end of it names it.
pub type Line = (Who, ConnId);

/// Sees each frame that one engine sends to another, and gives those that arrive in its place.
type Tap = Box<dyn FnMut(Who, Bytes) -> Vec<Bytes>>;

const STEP: Duration = Duration::from_millis(125);

/// A mesh in memory.
pub struct Ring {
    /// The time on every clock.
    pub now: Now,
    /// The objects that their producers took to be replicated.
    pub replicated: BTreeSet<ObjectId>,
    /// What lies on every link.
    pub tap: Tap,
    /// A machine whose disk finishes nothing any more.
    pub stalled: Option<Who>,
    /// A machine whose every dial fails.
    pub offline: Option<Who>,
    /// Who dials whom, and gets no answer until [`Self::answer_dials`].
    pub slow_dials: BTreeSet<(Who, Who)>,
    /// The calls to `sync` that have returned.
    pub synced: BTreeSet<(Who, SyncId)>,
    /// What the roll calls of the tests have found.
    pub rolls: Vec<Roll>,
    /// How each wait for announcements has ended.
    pub announced: Vec<bool>,
    unanswered: Vec<(Who, Action)>,
    /// What a machine starts with, as from its ticket.
    pub roster: Roster,
    engines: BTreeMap<Who, Engine>,
    disks: BTreeMap<Who, MemDisk>,
    outboxes: BTreeMap<Who, Arc<Outbox>>,
    ends: BTreeMap<Line, FarEnd>,
    in_flight: VecDeque<(Line, Bytes)>,
    /// What engines asked for as they were handed frames. It is done at the next step.
    postponed: VecDeque<(Who, Action)>,
    entropy: SeededEntropy,
}

enum FarEnd {
    Engine(Line),
    /// What a thief has been sent.
    Thief(Vec<Bytes>),
}

impl Ring {
    /// Starts these machines, and lets them meet.
    pub fn of(machines: impl IntoIterator<Item = Who>, configure: fn(&mut Config)) -> Self {
        Self::under(CAST.roster.clone(), machines, configure)
    }

    /// The same, with another roster to begin from.
    pub fn under(
        roster: Roster,
        machines: impl IntoIterator<Item = Who>,
        configure: fn(&mut Config),
    ) -> Self {
        let (engines, disks, outboxes, ends, in_flight, postponed, replicated) = Default::default();
        let (entropy, tap) = (SeededEntropy::new([2; 32]), Box::new(|_, frame| vec![frame]));
        let mut ring = Self {
            now: Now::ZERO,
            replicated,
            tap,
            stalled: None,
            offline: None,
            slow_dials: BTreeSet::new(),
            synced: BTreeSet::new(),
            rolls: Vec::new(),
            announced: Vec::new(),
            unanswered: Vec::new(),
            roster,
            engines,
            disks,
            outboxes,
            ends,
            in_flight,
            postponed,
            entropy,
        };
        machines.into_iter().for_each(|who| ring.start(who, configure));
        ring.run_for(8 * STEP);
        ring
    }

    /// Starts a machine on an empty disk.
    pub fn start(&mut self, who: Who, configure: fn(&mut Config)) {
        self.disks.insert(who, MemDisk::new());
        self.boot(who, configure);
    }

    /// Ends a machine's process, and starts another on the same disk, with the usual settings.
    pub fn restart(&mut self, who: Who) {
        self.stop(who);
        self.resume(who);
    }

    /// Starts a machine that was stopped, on the same disk and with the usual settings.
    pub fn resume(&mut self, who: Who) {
        self.boot(who, |_| {});
    }

    /// Starts a machine that is stopped, on the disk that it had.
    pub fn boot(&mut self, who: Who, configure: fn(&mut Config)) {
        let (role, mesh) = (CAST.requests[who].role(), CAST.roster.mesh());
        let (mut config, disk) = (Config::for_role(role), Arc::new(self.disks[&who].clone()));
        configure(&mut config);
        let options = Options { keep_reader_seals: role == Role::Archive, ..Options::default() };
        let store = Store::open(disk.clone(), mesh, options).unwrap();
        if role != Role::Archive {
            self.outboxes.insert(who, Arc::new(Outbox::open(disk, mesh, &mut self.entropy).unwrap()));
        }
        let (signer, outbox) =
            (CAST.signers[who].clone(), self.outboxes.get(&who).map(|it| Arc::new(it.clone().into())));
        let entropy = Box::new(SeededEntropy::new([100 + who as u8; 32]));
        let engine = Engine::new(config, signer, self.roster.clone(), store, outbox, entropy, self.now);
        self.engines.insert(who, engine);
    }

    /// Ends a machine's process.
    pub fn stop(&mut self, who: Who) {
        self.settle();
        self.lines().into_iter().filter(|line| line.0 == who).for_each(|line| self.hang_up(line));
        self.engines.remove(&who);
    }

    /// A running machine's engine.
    pub fn engine(&mut self, who: Who) -> &mut Engine {
        self.engines.get_mut(&who).expect("the machine is running")
    }

    /// A machine's disk.
    pub fn disk(&self, who: Who) -> &MemDisk {
        &self.disks[&who]
    }

    /// A gateway or an analyst saves a small object, and is told to sync.
    pub fn save(&mut self, who: Who) -> ObjectId {
        let (id, now) = (self.save_quietly(who), self.now);
        self.engine(who).sync(now);
        id
    }

    /// The same, as a live write: nobody says that the link has come up.
    pub fn save_quietly(&mut self, who: Who) -> ObjectId {
        self.save_sized(who, 100)
    }

    /// A live write of this many bytes.
    pub fn save_sized(&mut self, who: Who, size: usize) -> ObjectId {
        let (me, now) = (CAST.signers[who].id(), self.now);
        let audience = self.engine(who).roster().audience_for_saving(me);
        let mut chain = Chain::start(CAST.roster.mesh(), me, &audience, &mut self.entropy);
        let (sealed, ciphertext) = encrypt(who, size, &mut self.entropy);
        let id = sealed.item.id;
        let (link, record) = chain.wrap(&sealed.key, &id);
        let body = if ciphertext.len() as u64 > LARGE_OBJECT_BYTES {
            let mut writer = self.outboxes[&who].large_writer().unwrap();
            writer.append(&ciphertext).unwrap();
            SavedBody::Large(writer.finish().unwrap())
        } else {
            SavedBody::Small(ciphertext.into())
        };
        let saved = Saved { item: sealed.item, link, record, body, awaits: None };
        self.outboxes[&who].save(chain.capsule(), &[saved]).unwrap();
        self.engine(who).saved(now);
        id
    }

    /// Connects to a machine with a stolen key, and says `Hello`.
    pub fn break_in(&mut self, stolen: Who, victim: Who) -> Line {
        self.break_in_speaking(wire::VERSION, stolen, victim)
    }

    /// The same, in any version of the protocol.
    pub fn break_in_speaking(&mut self, version: u32, stolen: Who, victim: Who) -> Line {
        self.break_in_with(version, None, stolen, victim)
    }

    /// The same, from an address.
    pub fn break_in_from(&mut self, origin: IpAddr, stolen: Who, victim: Who) -> Line {
        self.break_in_with(wire::VERSION, Some(origin), stolen, victim)
    }

    fn break_in_with(&mut self, version: u32, origin: Option<IpAddr>, stolen: Who, victim: Who) -> Line {
        let now = self.now;
        let line = (victim, self.engine(victim).opened_from(now, CAST.signers[stolen].id(), None, origin));
        self.ends.insert(line, FarEnd::Thief(Vec::new()));
        let (mesh, heads) = (CAST.roster.mesh(), self.roster.heads().clone());
        self.say(line, &Message::hello(version, mesh, heads));
        line
    }

    /// Every open connection.
    pub fn lines(&self) -> Vec<Line> {
        self.ends.keys().copied().collect()
    }

    /// The other end of a connection, unless a thief is there.
    pub fn far_end(&self, line: Line) -> Option<Line> {
        if let Some(FarEnd::Engine(far)) = self.ends.get(&line) { Some(*far) } else { None }
    }

    /// Hands an engine a message at once.
    pub fn say(&mut self, line: Line, message: &Message) {
        let mut bytes = Vec::new();
        wire::put_message(&mut bytes, message);
        self.write(line, &bytes);
    }

    /// Hands an engine whole frames at once.
    pub fn write(&mut self, line: Line, bytes: &[u8]) {
        frames(bytes).for_each(|frame| self.inject(line, frame));
    }

    /// Hands an engine one frame, without its length. As on a node, it is checked before the next.
    pub fn inject(&mut self, (who, conn): Line, frame: Bytes) {
        let now = self.now;
        self.engine(who).receive(now, conn, frame);
        while let Some(action) = self.engine(who).poll(now) {
            match action {
                Action::Run(job) if job.is_brief() => self.engine(who).finished(now, job.run()),
                action => self.postponed.push_back((who, action)),
            }
        }
    }

    /// The messages that a thief has been sent since it last looked.
    pub fn overhear(&mut self, line: Line) -> Vec<Message> {
        let Some(FarEnd::Thief(heard)) = self.ends.get_mut(&line) else { return Vec::new() };
        heard.drain(..).filter_map(message).collect()
    }

    /// Ends a connection at both ends.
    pub fn hang_up(&mut self, (who, conn): Line) {
        let now = self.now;
        self.engine(who).closed(now, conn);
        if let Some(FarEnd::Engine(far)) = self.ends.remove(&(who, conn)) {
            self.hang_up(far);
        }
    }

    /// Loses all that is sent on a connection from now on, and tells neither end.
    pub fn kill_silently(&mut self, line: Line) {
        if let Some(FarEnd::Engine(far)) = self.ends.remove(&line) {
            self.ends.remove(&far);
        }
    }

    /// Lets the slow dials through.
    pub fn answer_dials(&mut self) {
        self.slow_dials.clear();
        self.postponed.extend(self.unanswered.drain(..));
    }

    /// Lets time pass.
    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += STEP;
            let due = self.engines.values_mut().filter(|engine| self.now >= engine.next_tick());
            due.for_each(|engine| engine.tick(self.now));
            self.settle();
        }
    }

    /// Runs until nothing more happens without time passing.
    pub fn settle(&mut self) {
        while self.step() {}
    }

    /// Every engine acts, and what they send arrives. False if there was nothing.
    pub fn step(&mut self) -> bool {
        let now = self.now;
        while let Some((who, action)) = self.postponed.pop_front() {
            self.carry_out(who, action);
        }
        for who in self.engines.keys().copied().collect::<Vec<_>>() {
            while let Some(action) = self.engine(who).poll(now) {
                self.carry_out(who, action);
            }
        }
        let arriving = std::mem::take(&mut self.in_flight);
        let is_busy = !arriving.is_empty();
        arriving.into_iter().for_each(|(line, frame)| self.inject(line, frame));
        is_busy
    }

    fn carry_out(&mut self, who: Who, action: Action) {
        let now = self.now;
        match action {
            Action::Dial { dial, peer, .. } => {
                let far = self.engines.keys().find(|&&far| CAST.signers[far].id() == peer);
                let Some(&far) = far.filter(|_| self.offline != Some(who)) else {
                    return self.engine(who).dial_failed(now, dial);
                };
                if self.slow_dials.contains(&(who, far)) {
                    return self.unanswered.push((who, action));
                }
                let near = (who, self.engine(who).opened(now, peer, Some(dial)));
                let far = (far, self.engine(far).opened(now, CAST.signers[who].id(), None));
                self.ends.extend([(near, FarEnd::Engine(far)), (far, FarEnd::Engine(near))]);
            }
            Action::Wake(conn) => while self.transmit((who, conn)) {},
            Action::Close { conn, .. } => {
                self.transmit((who, conn));
                let last_words = self.in_flight.drain(..).collect::<Vec<_>>();
                last_words.into_iter().for_each(|(line, frame)| self.inject(line, frame));
                self.hang_up((who, conn));
            }
            Action::Run(job) if self.stalled == Some(who) && !job.is_brief() => {}
            Action::Run(job) => self.engine(who).finished(now, job.run()),
            Action::Event(Event::Replicated { ids, .. }) => self.replicated.extend(ids),
            Action::Event(Event::Synced(id)) => _ = self.synced.insert((who, id)),
            Action::Roll { roll, .. } => self.rolls.push(roll),
            Action::Event(Event::Announced { is_announced, .. }) => self.announced.push(is_announced),
            Action::Event(_) | Action::Gather | Action::CancelDial(_) | Action::Reply { .. } => {}
        }
    }

    fn transmit(&mut self, (who, conn): Line) -> bool {
        let (now, mut out) = (self.now, Vec::new());
        self.engine(who).transmit(now, conn, &mut out);
        self.engine(who).unacknowledged(now, conn, 0);
        match self.ends.get_mut(&(who, conn)) {
            Some(FarEnd::Engine(far)) => {
                let tapped = frames(&out).flat_map(|frame| (self.tap)(who, frame));
                self.in_flight.extend(tapped.map(|frame| (*far, frame)));
            }
            Some(FarEnd::Thief(heard)) => heard.extend(frames(&out)),
            None => {}
        }
        !out.is_empty()
    }
}

/// The frames in some bytes, without their lengths.
pub fn frames(bytes: &[u8]) -> impl Iterator<Item = Bytes> + use<> {
    let mut buffer = BytesMut::from(bytes);
    std::iter::from_fn(move || wire::split_frame(&mut buffer).expect("no frame is oversized"))
}

/// A control message as a tap gives it.
pub fn frame(message: &Message) -> Bytes {
    let mut out = Vec::new();
    wire::put_message(&mut out, message);
    Bytes::from(out).split_off(3)
}

/// The control message in a frame, if it has one.
pub fn message(frame: Bytes) -> Option<Message> {
    match Frame::decode(frame) {
        Ok(Frame::Message(message)) => Some(message),
        _ => None,
    }
}
