//! Connections: ordered, with delay and a rate. One that is cut goes silent, and never revives.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_sync::{ConnId, DialId, Now, wire};
use bytes::{Bytes, BytesMut};

use crate::Violation;
use crate::world::{Happening, World};

/// A process: a machine, in one of its lives.
pub type Process = (usize, u32);

#[derive(Default)]
pub struct Network {
    pub ends: BTreeMap<(Process, ConnId), End>,
    pub dials: BTreeMap<(Process, DialId), MachineId>,
}

/// One end of a connection.
pub struct End {
    pub peer: (Process, ConnId),
    pub is_cut: bool,
    /// When what it has been given to send will have left.
    pub free_at: Now,
    pub is_scheduled: bool,
}

impl World {
    fn one_way(&self, from: usize, to: usize) -> Duration {
        self.machines[from].delay + self.machines[to].delay
    }

    pub fn dial(&mut self, from: Process, dial: DialId, peer: MachineId) {
        let Some(to) = self.machines.iter().position(|machine| machine.id() == peer) else { return };
        self.network.dials.insert((from, dial), peer);
        self.schedule(4 * self.one_way(from.0, to), from, Happening::Answer(dial, to));
    }

    /// A dial has had its two round trips. Into a partition or a frozen process, it just hangs.
    pub fn answer_dial(&mut self, from: Process, dial: DialId, to: usize) -> Result<(), Violation> {
        let hangs =
            self.machines[from.0].side != self.machines[to].side || self.machines[to].paused_until > self.now;
        if self.network.dials.remove(&(from, dial)).is_none() || hangs {
            return Ok(());
        }
        let Some(accepter) = self.process(to) else {
            return self.drive(from, |engine, now| engine.dial_failed(now, dial));
        };
        let (dialler_id, accepter_id) = (self.machines[from.0].id(), self.machines[to].id());
        let near = self.call(from, |engine, now| engine.opened(now, accepter_id, Some(dial)));
        let far = self.call(accepter, |engine, now| engine.opened(now, dialler_id, None));
        for (here, there) in [((from, near), (accepter, far)), ((accepter, far), (from, near))] {
            self.network
                .ends
                .insert(here, End { peer: there, is_cut: false, free_at: self.now, is_scheduled: false });
        }
        self.carry_out(from)?;
        self.carry_out(accepter)
    }

    pub fn wake(&mut self, process: Process, conn: ConnId) {
        if let Some(end) = self.network.ends.get_mut(&(process, conn)).filter(|end| !end.is_scheduled) {
            end.is_scheduled = true;
            let wait = end.free_at.saturating_sub(self.now);
            self.schedule(wait, process, Happening::Transmit(conn));
        }
    }

    /// Sends one lot. Says whether there was one.
    pub fn transmit(&mut self, process: Process, conn: ConnId) -> Result<bool, Violation> {
        let Some(end) = self.network.ends.get_mut(&(process, conn)) else { return Ok(false) };
        end.is_scheduled = false;
        let (peer, is_cut, mut free_at) = (end.peer, end.is_cut, end.free_at.max(self.now));
        let mut lot = Vec::new();
        self.call(process, |engine, now| engine.transmit(now, conn, &mut lot));
        let (has_sent, mut lot) = (!lot.is_empty(), BytesMut::from(Bytes::from(lot)));
        let rate = self.machines[process.0].bytes_per_s.min(self.machines[peer.0.0].bytes_per_s);
        while let Some(frame) = wire::split_frame(&mut lot).expect("the engine frames what it sends") {
            self.witness(process.0, peer.0.0, &frame)?;
            free_at += Duration::from_secs_f64(frame.len() as f64 / rate as f64);
            if let Some(frame) = self.tamper(process.0, frame).filter(|_| !is_cut) {
                let wait = free_at - self.now + self.one_way(process.0, peer.0.0);
                self.schedule(wait, peer.0, Happening::Frame(peer.1, frame));
            }
        }
        self.network.ends.entry((process, conn)).and_modify(|end| end.free_at = free_at);
        if has_sent {
            self.wake(process, conn);
        }
        Ok(has_sent)
    }

    pub fn deliver(&mut self, process: Process, conn: ConnId, frame: Bytes) -> Result<(), Violation> {
        if self.network.ends.get(&(process, conn)).is_none_or(|end| end.is_cut) {
            return Ok(());
        }
        self.tally.frames += 1;
        let hash = blake3::hash(&frame[..frame.len().min(256)]).as_bytes()[0];
        self.tally.trace = self.tally.trace.rotate_left(7) ^ u64::from(hash) ^ self.now.as_nanos() as u64;
        self.drive(process, |engine, now| engine.receive(now, conn, frame))
    }

    /// Without `flush`, the news overtakes what is still queued, as a reset does.
    pub fn hang_up(&mut self, process: Process, conn: ConnId, flush: bool) -> Result<(), Violation> {
        while flush && self.transmit(process, conn)? {}
        if let Some(End { peer, is_cut: false, free_at, .. }) = self.network.ends.remove(&(process, conn)) {
            let queued = if flush { free_at.saturating_sub(self.now) } else { Duration::ZERO };
            self.schedule(queued + self.one_way(process.0, peer.0.0), peer.0, Happening::Closed(peer.1));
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
