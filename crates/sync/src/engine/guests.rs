//! In the protocol a guest plays an analyst's part. This is all that it may not say in that part.
//!
//! No secret rests on this gate, since a guest's key opens only its handouts. Nor does the rule that it cannot write: no node
//! takes a batch whose producer is a guest, from anybody.

use blindmesh_seal::MachineId;

use crate::wire::{Frame, Message};
use crate::{Engine, Query};

impl Engine {
    /// Whether this machine is a guest that is still a member, and may read nothing.
    pub(super) fn is_uninvited_guest(&self) -> bool {
        let (me, now_s) = (self.signer.id(), self.config.now_s());
        self.roster.is_guest(me)
            && self.roster.member(me).is_some()
            && self.roster.invitation(me).is_none_or(|invitation| invitation.is_over(now_s))
    }
}

pub(super) fn is_forbidden(guest: MachineId, frame: &Frame) -> bool {
    match frame {
        Frame::Data(..) | Frame::Batch(..) => true,
        Frame::Message(Message::Offer { .. } | Message::Capsule(_) | Message::WantParking(_)) => true,
        Frame::Message(Message::Notes(_) | Message::Post(_)) => true,
        Frame::Message(Message::Query { query, .. } | Message::PassOn { query, .. }) => match *query {
            // It could take these to a removed analyst, which still has the old generations.
            Query::Capsules(_) | Query::Rewrapped(_) => true,
            Query::Due(_) | Query::Unkeyed | Query::Unhanded(_) => true,
            Query::Handouts(whose, _) | Query::Manifests(whose, _) => whose != guest,
            _ => false,
        },
        _ => false,
    }
}
