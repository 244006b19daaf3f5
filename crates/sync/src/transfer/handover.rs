//! Bringing what a cut has left of an upload to the archive at which its publisher goes on.
//!
//! The start of a parcel is at the old archive and at its standbys. But a publisher goes on wherever a dial is answered first, and
//! after two failures that is seldom one of them. So it names the parcels that were cut, and its new archive asks the others for them.
//! The bytes are as unchecked as any that are forwarded.

use blindmesh_seal::MachineId;
use bytes::Bytes;

use super::Transfer;
use super::forward::beyond;
use super::staging::Place;
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::BACKLOG_PAUSE_BYTES;
use crate::peers::Peer;
use crate::wire::{Contents, Forward, Lane, Message};

/// A publisher is told again where to resume only if that saves it this much.
const WORTH_TELLING_BYTES: u64 = 2 << 10;

impl Transfer {
    /// A publisher names the small parcels that it had begun on earlier connections. Every archive is asked, so it may do that only once.
    pub fn on_cut(&mut self, cx: &mut Cx, publisher: Peer, mut parcels: Vec<Contents>) {
        parcels.retain(|it| matches!(it, Contents::Small { .. }) && it.is_well_formed());
        let named = &mut self.inbound.entry(publisher.conn).or_default().cut;
        if parcels.is_empty() || !named.is_empty() {
            return;
        }
        named.extend(parcels.iter().map(|&it| (it, self.staging.cut_short(publisher.id, it).len() as u64)));
        let mut wanted = Vec::new();
        for contents in parcels {
            // Its last connection may have been to us, and we may not have seen that end.
            let kept_bytes = self.staging.cut_short(publisher.id, contents).len() as u64;
            if let Some(rest) = self.rest_of(cx, publisher.id, contents, kept_bytes) {
                self.take_small_forward(cx, &rest);
            }
            let kept_bytes = self.staging.cut_short(publisher.id, contents).len() as u64;
            if kept_bytes < contents.size() {
                wanted.push((contents, kept_bytes));
            }
        }
        if !wanted.is_empty() {
            cx.send_all(
                &cx.conns.archive_ids(),
                &Message::WantCut { producer: publisher.id, parcels: wanted },
            );
        }
    }

    /// Another archive has so many bytes of each of these parcels, and wants any more that we have.
    pub fn on_want_cut(&self, cx: &mut Cx, asker: ConnId, producer: MachineId, parcels: &[(Contents, u64)]) {
        for &(contents, offset) in parcels {
            if self.is_crowded || cx.out.queued_bytes(asker) > BACKLOG_PAUSE_BYTES / 2 {
                return;
            }
            if let Some(rest) = self.rest_of(cx, producer, contents, offset) {
                cx.send(asker, &Message::Forward(rest));
            }
        }
    }

    /// Keeps forwarded bytes of a small parcel, and tells a publisher that has named it. Says how much we have of it.
    pub(super) fn take_small_forward(&mut self, cx: &mut Cx, forward: &Forward) -> Option<u64> {
        let &Forward { producer, lane, contents, offset, ref bytes } = forward;
        let kept_bytes = self.staging.extend_cut_short(producer, lane, contents, offset, bytes)?;
        for (conn, _) in cx.conns.of_peer(producer) {
            let told_bytes = self.inbound.get_mut(&conn).and_then(|it| it.cut.get_mut(&contents));
            // Each word costs the radio, and an archive could forward a byte at a time.
            if let Some(told_bytes) = told_bytes.filter(|told| kept_bytes >= **told + WORTH_TELLING_BYTES) {
                *told_bytes = kept_bytes;
                cx.send(conn, &Message::Resume { contents, offset: kept_bytes, owner: None });
            }
        }
        Some(kept_bytes)
    }

    /// What we have of a parcel beyond `offset`, wherever it lies.
    fn rest_of(&self, cx: &Cx, producer: MachineId, contents: Contents, offset: u64) -> Option<Forward> {
        let mut longest = self.staging.cut_short(producer, contents);
        for inbound in cx.conns.of_peer(producer).filter_map(|(conn, _)| self.inbound.get(&conn)) {
            for staged in inbound.lanes.iter().flatten().chain(&inbound.parking.parcels) {
                if let Place::Memory(buffer) = &staged.place
                    && staged.contents == contents
                    && buffer.bytes.len() > longest.len()
                {
                    longest = &buffer.bytes;
                }
            }
        }
        let bytes = Bytes::copy_from_slice(beyond(offset, 0, longest));
        (!bytes.is_empty()).then_some(Forward { producer, lane: Lane::Urgent, contents, offset, bytes })
    }
}
