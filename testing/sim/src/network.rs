//! Connections: ordered, over the lines of their two machines. One that is cut goes silent, and never revives.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_sync::{ConnId, DialId, Now, wire};
use bytes::{Bytes, BytesMut};

use crate::Violation;
use crate::line::{Flow, Path};
use crate::machine::Machine;
use crate::world::{Happening, World};

/// How often an engine is told that a frame is still arriving, as its real driver would.
const HEARD_EVERY: Duration = Duration::from_secs(1);

/// How often an engine that wants to know is told what has been acknowledged, as its real driver would.
const LOOK_EVERY: Duration = Duration::from_millis(25);

/// What a real driver sends before a handshake has ended, at most.
const EARLY_BYTES: usize = 13_000;

/// A process: a machine, in one of its lives.
pub type Process = (usize, u32);

#[derive(Default)]
pub struct Network {
    pub ends: BTreeMap<(Process, ConnId), End>,
    pub dials: BTreeMap<(Process, DialId), MachineId>,
    /// What dials have sent before their handshakes ended.
    early_frames: BTreeMap<(Process, DialId), Vec<u8>>,
    /// How many connections each machine has opened.
    pub dials_answered: BTreeMap<usize, u32>,
    /// Pairs of machines, the lower first, whose dials to each other hang.
    pub severed: BTreeSet<(usize, usize)>,
    /// Until when nothing from the first of two machines reaches the second. It is only held up.
    pub stalled: BTreeMap<(usize, usize), Now>,
    /// Archives that never tell a publisher that its witnesses' answers are over.
    pub never_last: BTreeSet<usize>,
    /// If archives are to vouch for any gateway's start: each machine's latest inquiry.
    pub blind_vouching: Option<BTreeMap<usize, blindmesh_sync::Nonce>>,
}

/// One end of a connection.
pub struct End {
    pub peer: (Process, ConnId),
    pub opened_at: Now,
    pub is_cut: bool,
    flow: Flow,
    /// Frames that have yet to leave, and how much is left of each. A liar may have dropped one.
    unsent: VecDeque<(usize, Option<Bytes>)>,
    unsent_bytes: usize,
    /// What has left, in order, and when each lot will be acknowledged.
    in_flight: VecDeque<(Now, usize)>,
    is_look_scheduled: bool,
    /// When its peer's engine last hears of it.
    heard_at: Now,
    is_scheduled: bool,
}

impl End {
    fn new(peer: (Process, ConnId), now: Now) -> Self {
        Self {
            peer,
            opened_at: now,
            is_cut: false,
            flow: Flow::new(now),
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            in_flight: VecDeque::new(),
            is_look_scheduled: false,
            heard_at: now,
            is_scheduled: false,
        }
    }

    fn queue(&mut self, bytes: usize, frame: Option<Bytes>) {
        self.unsent_bytes += bytes;
        self.unsent.push_back((bytes, frame));
    }

    /// Whether it has had time for its `Hello`, and has nothing waiting.
    pub fn is_idle(&self, now: Now) -> bool {
        now > self.opened_at && self.unsent.is_empty()
    }

    /// A paused process's host goes on acknowledging, and a cut one does not.
    fn take_acknowledgements(&mut self, now: Now) {
        while self.in_flight.pop_front_if(|(at, _)| *at <= now).is_some() {}
    }

    fn unacknowledged_bytes(&self) -> usize {
        self.unsent_bytes + self.in_flight.iter().map(|&(_, bytes)| bytes).sum::<usize>()
    }
}

fn path(machines: &mut [Machine], from: usize, to: usize) -> Path<'_> {
    let [from, to] = machines.get_disjoint_mut([from, to]).expect("no machine dials itself");
    Path { from: &mut from.line, to: &mut to.line }
}

impl World {
    fn one_way(&self, from: usize, to: usize) -> Duration {
        self.machines[from].line.delay + self.machines[to].line.delay
    }

    /// A machine listens at port 1 of its name. A dial to anywhere else hangs.
    pub fn dial(&mut self, from: Process, dial: DialId, peer: MachineId, address: &str) {
        self.tell(from.0, format_args!("    dials {address}"));
        let is_there = |it: &Machine| it.id() == peer && address.strip_suffix(":1") == Some(&it.name);
        let Some(to) = self.machines.iter().position(is_there) else { return };
        if self.network.severed.contains(&(to.min(from.0), to.max(from.0))) {
            return;
        }
        self.network.dials.insert((from, dial), peer);
        if self.call(from, |engine, _| engine.wants_head_start()) {
            // Between the steps, the disk has time.
            for eighths in 16..24 {
                self.schedule(eighths * self.one_way(from.0, to) / 8, from, Happening::HeadStart(dial, to));
            }
        }
        self.schedule(4 * self.one_way(from.0, to), from, Happening::Answer(dial, to));
    }

    /// A dial is in its second round trip, if the other host has answered. Its early frames travel later, behind the `Hello`.
    pub fn take_early_frames(&mut self, from: Process, dial: DialId, to: usize) -> Result<(), Violation> {
        let is_answered = self.machines[from.0].side == self.machines[to].side && self.process(to).is_some();
        if !is_answered || !self.network.dials.contains_key(&(from, dial)) {
            return Ok(());
        }
        let earlier = self.network.early_frames.remove(&(from, dial));
        if earlier.is_none() {
            self.call(from, |engine, now| engine.dial_answered(now, dial));
        }
        let mut frames = earlier.unwrap_or_default();
        self.call(from, |engine, now| {
            engine.transmit_early(now, dial, EARLY_BYTES - frames.len(), &mut frames)
        });
        self.network.early_frames.insert((from, dial), frames);
        self.carry_out(from)
    }

    /// A dial has had its two round trips. Into a partition or a frozen process, it just hangs.
    pub fn answer_dial(&mut self, from: Process, dial: DialId, to: usize) -> Result<(), Violation> {
        let hangs =
            self.machines[from.0].side != self.machines[to].side || self.machines[to].paused_until > self.now;
        let early_frames = self.network.early_frames.remove(&(from, dial)).unwrap_or_default();
        if self.network.dials.remove(&(from, dial)).is_none() || hangs {
            return Ok(());
        }
        let Some(accepter) = self.process(to) else {
            return self.drive(from, |engine, now| engine.dial_failed(now, dial));
        };
        *self.network.dials_answered.entry(from.0).or_default() += 1;
        let (dialler_id, accepter_id) = (self.machines[from.0].id(), self.machines[to].id());
        let near = self.call(from, |engine, now| engine.opened(now, accepter_id, Some(dial)));
        let far = self.call(accepter, |engine, now| engine.opened(now, dialler_id, None));
        for (here, there) in [((from, near), (accepter, far)), ((accepter, far), (from, near))] {
            self.network.ends.insert(here, End::new(there, self.now));
        }
        if self.call(from, |engine, _| engine.has_head_start(near)) {
            self.take_lot(from, near)?;
            self.queue_lot(from, near, early_frames)?;
            self.wake(from, near);
        }
        self.carry_out(from)?;
        self.carry_out(accepter)
    }

    pub fn wake(&mut self, process: Process, conn: ConnId) {
        if let Some(end) = self.network.ends.get_mut(&(process, conn)).filter(|end| !end.is_scheduled) {
            end.is_scheduled = true;
            let wait = end.flow.free_at.saturating_sub(self.now);
            self.schedule(wait, process, Happening::Transmit(conn));
        }
    }

    /// Sends a connection's next packets. Like a socket, it takes more only once it has sent what it had.
    pub fn transmit(&mut self, process: Process, conn: ConnId) -> Result<(), Violation> {
        let Some(end) = self.network.ends.get_mut(&(process, conn)) else { return Ok(()) };
        end.is_scheduled = false;
        if end.unsent_bytes == 0 && !self.take_lot(process, conn)? {
            return Ok(());
        }
        let Some(end) = self.network.ends.get_mut(&(process, conn)) else { return Ok(()) };
        let mut path = path(&mut self.machines, process.0, end.peer.0.0);
        let bytes = end.unsent_bytes.min(path.burst_bytes());
        if let Some(arrives_at) = end.flow.send(&mut path, bytes, self.now) {
            let acknowledged_at = if end.is_cut { Now::MAX } else { end.flow.acknowledged_at };
            end.take_acknowledgements(self.now);
            end.in_flight.push_back((acknowledged_at, bytes));
            self.depart(process, conn, bytes, arrives_at);
        }
        self.wake(process, conn);
        self.look_later(process, conn);
        Ok(())
    }

    fn look_later(&mut self, process: Process, conn: ConnId) {
        let is_awaited = self.call(process, |engine, _| engine.awaits_acknowledgement(conn));
        let Some(end) = self.network.ends.get_mut(&(process, conn)) else { return };
        // The looks that would find nothing new are left out.
        let next_at = end.in_flight.front().map_or(Now::MAX, |&(at, _)| at);
        if is_awaited && !end.is_look_scheduled && next_at < Now::MAX {
            end.is_look_scheduled = true;
            self.schedule(next_at.saturating_sub(self.now).max(LOOK_EVERY), process, Happening::Look(conn));
        }
    }

    /// Tells an engine how much of what it sent has yet to be acknowledged.
    pub fn look(&mut self, process: Process, conn: ConnId) -> Result<(), Violation> {
        let Some(end) = self.network.ends.get_mut(&(process, conn)) else { return Ok(()) };
        end.is_look_scheduled = false;
        end.take_acknowledgements(self.now);
        let bytes = end.unacknowledged_bytes() as u64;
        self.call(process, |engine, now| engine.unacknowledged(now, conn, bytes));
        self.look_later(process, conn);
        self.carry_out(process)
    }

    /// Takes the engine's next frames for a connection. Says whether it had any.
    fn take_lot(&mut self, process: Process, conn: ConnId) -> Result<bool, Violation> {
        let mut lot = Vec::new();
        if self.network.ends.contains_key(&(process, conn)) {
            self.call(process, |engine, now| engine.transmit(now, conn, &mut lot));
        }
        self.queue_lot(process, conn, lot)
    }

    fn queue_lot(&mut self, process: Process, conn: ConnId, lot: Vec<u8>) -> Result<bool, Violation> {
        let Some(peer) = self.network.ends.get(&(process, conn)).map(|end| end.peer) else {
            return Ok(false);
        };
        let (has_frames, mut lot) = (!lot.is_empty(), BytesMut::from(Bytes::from(lot)));
        while let Some(frame) = wire::split_frame(&mut lot).expect("the engine frames what it sends") {
            self.witness(process.0, peer.0.0, &frame)?;
            let (bytes, frame) = (frame.len(), self.tamper(process.0, peer.0.0, frame));
            let frame = frame.and_then(|frame| self.twist((process, conn), frame));
            self.network.ends.entry((process, conn)).and_modify(|end| end.queue(bytes, frame));
        }
        Ok(has_frames)
    }

    /// Sends a frame that no engine made.
    pub fn inject(&mut self, process: Process, conn: ConnId, frame: Bytes) {
        self.network.ends.entry((process, conn)).and_modify(|end| end.queue(frame.len(), Some(frame)));
        self.wake(process, conn);
    }

    /// A connection's next bytes are on their way. The frames that they complete arrive with them.
    fn depart(&mut self, process: Process, conn: ConnId, mut bytes: usize, arrives_at: Now) {
        let Some(end) = self.network.ends.get_mut(&(process, conn)) else { return };
        let (peer, mut arrivals) = (end.peer, Vec::new());
        let arrives_at =
            self.network.stalled.get(&(process.0, peer.0.0)).map_or(arrives_at, |&at| at.max(arrives_at));
        end.unsent_bytes -= bytes;
        while let Some((left, frame)) = end.unsent.pop_front_if(|(left, _)| *left <= bytes) {
            bytes -= left;
            arrivals.extend(frame.map(|frame| Happening::Frame(peer.1, frame)));
        }
        if let Some((left, _)) = end.unsent.front_mut() {
            *left -= bytes;
        }
        if arrivals.is_empty() && arrives_at >= end.heard_at + HEARD_EVERY {
            arrivals.push(Happening::Heard(peer.1));
        }
        if !arrivals.is_empty() && !end.is_cut {
            end.heard_at = arrives_at.max(end.heard_at);
            let wait = end.heard_at - self.now;
            arrivals.into_iter().for_each(|arrival| self.schedule(wait, peer.0, arrival));
        }
    }

    fn is_open(&self, process: Process, conn: ConnId) -> bool {
        self.network.ends.get(&(process, conn)).is_some_and(|end| !end.is_cut)
    }

    /// Part of a frame arrives.
    pub fn trickle(&mut self, process: Process, conn: ConnId) {
        if self.is_open(process, conn) {
            self.call(process, |engine, now| engine.heard(now, conn));
        }
    }

    pub fn deliver(&mut self, process: Process, conn: ConnId, frame: Bytes) -> Result<(), Violation> {
        if !self.is_open(process, conn) {
            return Ok(());
        }
        self.tally.frames += 1;
        let hash = blake3::hash(&frame[..frame.len().min(256)]).as_bytes()[0];
        self.tally.trace = self.tally.trace.rotate_left(7) ^ u64::from(hash) ^ self.now.as_nanos() as u64;
        self.drive(process, |engine, now| engine.receive(now, conn, frame))
    }

    /// Without `flush`, the news overtakes what is still queued, as a reset does.
    pub fn hang_up(&mut self, process: Process, conn: ConnId, flush: bool) -> Result<(), Violation> {
        while flush && self.take_lot(process, conn)? {}
        let Some(end) = self.network.ends.get(&(process, conn)) else { return Ok(()) };
        let (peer, bytes) = (end.peer, end.unsent_bytes);
        let mut closed_at = self.now + self.one_way(process.0, peer.0.0);
        if flush {
            closed_at =
                path(&mut self.machines, process.0, peer.0.0).carry(bytes, self.now).max(end.heard_at);
            self.depart(process, conn, bytes, closed_at);
        }
        if self.network.ends.remove(&(process, conn)).is_some_and(|end| !end.is_cut) {
            self.schedule(closed_at - self.now, peer.0, Happening::Closed(peer.1));
        }
        Ok(())
    }

    /// Silently cuts the connections between the pairs of machines that `is_cut` picks.
    pub fn cut(&mut self, is_cut: impl Fn(usize, usize) -> bool) {
        for (((here, _), _), end) in &mut self.network.ends {
            end.is_cut |= is_cut(*here, end.peer.0.0) || is_cut(end.peer.0.0, *here);
        }
    }
}
