//! In the protocol a guest plays an analyst's part. This is all that it may say in that part, beyond keeping its roster.
//! So a new message or query is closed to guests until it is listed here.
//!
//! No secret rests on this gate, since a guest's key opens only its handouts. Nor does the rule that it cannot write: no node
//! takes a batch whose producer is a guest, from anybody.

use blindmesh_seal::MachineId;

use crate::wire::{Frame, Message, NoteMessage};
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

pub(super) fn may_send(guest: MachineId, frame: &Frame) -> bool {
    use Message::*;
    let Frame::Message(message) = frame else { return false };
    match message {
        // Checking in, and who is alive and well.
        Visit { .. } | Knock | Ping(_) | Beat { .. } | Probe { .. } | Reports(_) | WantReports => true,
        // The envelopes that go with a generation's record. No other note is taken.
        Notes(NoteMessage::Push(_)) => true,
        // Who has what.
        Follow(_) | FollowLike(_) | Explain(_) | AskAbout(_) => true,
        // Certain reads.
        Lists(_) | Call { .. } | PassCall { .. } => true,
        // Ciphertext.
        Want(_) | Withdraw(_) | Resume { .. } | Lack(_) => true,
        Query { query, .. } | PassOn { query, .. } => may_ask(guest, query),
        _ => false,
    }
}

/// No capsule's seals are among these. A guest could take them to a removed analyst, which still has the old generations.
fn may_ask(guest: MachineId, query: &Query) -> bool {
    match *query {
        Query::Range { .. } | Query::Ranges(_) => true,
        Query::Runs(..) | Query::Batches { .. } | Query::Head { .. } | Query::HeldBefore(..) => true,
        Query::Handouts(whose, _) | Query::Manifests(whose, _) => whose == guest,
        Query::Find { guest: whose, .. } => whose == Some(guest),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::id;
    use crate::wire::{Lane, Post};

    #[test]
    fn a_guest_may_say_only_what_a_read_needs() {
        let (guest, other) = (id("guest"), id("other"));
        let may_say = |message| may_send(guest, &Frame::Message(message));
        let find = |guest| Message::Query {
            number: 0,
            query: Query::Find { id: blindmesh_seal::ObjectId::of(b""), guest },
        };
        assert!(may_say(find(Some(guest))) && !may_say(find(Some(other))) && !may_say(find(None)));
        let writers = [Message::Cut(vec![]), Message::Abort(Lane::Urgent), Message::AwaitAnnounced(vec![])];
        let others = [Message::WantParking(1), Message::WantEnvelopes, Message::Post(Post::WantBagDigest)];
        for message in writers.into_iter().chain(others) {
            assert!(!may_say(message.clone()), "{message:?}");
        }
        let closed =
            [Query::Capsules(vec![]), Query::Stamps(other), Query::Handouts(other, vec![]), Query::Unkeyed];
        let open = [Query::Handouts(guest, vec![]), Query::Runs(vec![], None)];
        for (query, is_open) in closed.map(|it| (it, false)).into_iter().chain(open.map(|it| (it, true))) {
            assert_eq!(may_say(Message::Query { number: 0, query: query.clone() }), is_open, "{query:?}");
            assert_eq!(may_say(Message::PassOn { number: 0, archive: other, query }), is_open);
        }
    }
}
