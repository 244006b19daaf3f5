//! Rule 10: a guest reads the gateways of the stations that its latest invitation names.
//!
//! An invitation ends every earlier one that it has seen, whatever becomes of its author. It counts only while that author
//! is an admin. So nothing that a thief signs or undoes leaves a guest with more than an admin in office has given it.

use std::collections::BTreeMap;

use blindmesh_seal::{MachineId, SealingKey, Signer};

use crate::past::{Index, Past};
use crate::view::View;
use crate::{Deed, Error, Invitation, Role, Roster};

/// The records that decide what guests may read.
#[derive(Default)]
pub(crate) struct Invitations {
    /// One for each guest that has an invitation in force, in the order of their ids.
    in_force: Vec<Index>,
    was_any_signed: bool,
}

/// For each guest, the invitation that is in force if these admins are in office.
pub(crate) fn in_force(
    view: &View<'_>,
    is_in_office: impl Fn(MachineId) -> bool,
) -> BTreeMap<MachineId, Index> {
    let (graph, mut by_guest) = (view.graph, BTreeMap::<_, Vec<_>>::new());
    for (index, record) in graph.records() {
        if let Deed::Invite { guest, .. } = *record.deed() {
            by_guest.entry(guest).or_default().push(index);
        }
    }
    let latest = |all: Vec<Index>| {
        let mut ended = Past::default();
        all.iter().for_each(|&index| ended.extend(graph.past(index)));
        let counts = |&index: &Index| is_in_office(graph.record(index).author()) && view.is_authorised(index);
        all.into_iter()
            .filter(|&index| !ended.contains(index))
            .filter(counts)
            .max_by_key(|&it| graph.rank(it))
    };
    by_guest.into_iter().filter_map(|(guest, all)| Some((guest, latest(all)?))).collect()
}

fn invitation_in(deed: &Deed) -> Option<(MachineId, &Invitation)> {
    if let Deed::Invite { guest, invitation } = deed { Some((*guest, invitation)) } else { None }
}

impl Roster {
    /// Whether a machine was admitted as a guest, whether or not it still belongs.
    pub fn is_guest(&self, machine: MachineId) -> bool {
        self.role_asked_by(machine) == Some(Role::Guest)
    }

    /// Whether any guest was ever invited.
    pub fn has_had_guests(&self) -> bool {
        self.worked_out_invitations().was_any_signed
    }

    /// A member's invitation, if one is in force. It may have run out.
    pub fn invitation(&self, guest: MachineId) -> Option<&Invitation> {
        let in_force = &self.worked_out_invitations().in_force;
        let at = in_force.binary_search_by_key(&guest, |&index| self.invitation_at(index).0).ok()?;
        Some(self.invitation_at(in_force[at]).1)
    }

    /// Every invitation that is in force, with its guest.
    pub fn invitations(&self) -> impl Iterator<Item = (MachineId, &Invitation)> {
        self.worked_out_invitations().in_force.iter().map(|&index| self.invitation_at(index))
    }

    /// Whether a guest's answers must account for a producer. An analyst is never among them, whatever it is called, since a
    /// librarian's objects open every station.
    pub fn is_invited_to(&self, guest: MachineId, producer: MachineId) -> bool {
        self.role_asked_by(producer) == Some(Role::Gateway)
            && self.invitation(guest).is_some_and(|it| it.names(self.station_of(producer).name.as_str()))
    }

    /// The guests that may be handed a producer's keys at this time, each with its public key. Nothing else gives out that key.
    pub fn guests_of(&self, producer: MachineId, now_s: u64) -> Vec<(MachineId, &SealingKey)> {
        let current = self.invitations().filter(|(_, invitation)| !invitation.is_over(now_s));
        current
            .filter(|&(guest, _)| self.is_invited_to(guest, producer) && !self.is_station_in_doubt(producer))
            .filter_map(|(guest, _)| Some((guest, self.profile(guest)?.sealing_key.as_ref()?)))
            .collect()
    }

    /// Whether a laptop was admitted with this public key.
    pub fn was_admitted_with(&self, laptop: MachineId, key: &SealingKey) -> bool {
        self.profile(laptop).is_some_and(|profile| profile.sealing_key.as_ref() == Some(key))
    }

    /// Changes when a guest stops being invited to a gateway, and so must not get more from the seed that it has.
    pub fn former_guests_digest(&self, gateway: MachineId, now_s: u64) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        if self.has_had_guests() {
            let station = self.station_of(gateway).name;
            let is_current = |it: &Invitation| it.names(station.as_str()) && !it.is_over(now_s);
            for (guest, invitation) in self.records().filter_map(|record| invitation_in(record.deed())) {
                if invitation.names(station.as_str()) && !self.invitation(guest).is_some_and(is_current) {
                    hasher.update(guest.as_bytes());
                }
            }
        }
        hasher.finalize().into()
    }

    /// Says what a guest may read from now on. It takes no record to repeat the signer's own word.
    pub fn invite(
        &mut self,
        signer: &Signer,
        guest: MachineId,
        invitation: &Invitation,
    ) -> Result<(), Error> {
        invitation.check()?;
        let is_repeat = self.worked_out_invitations().in_force.iter().any(|&index| {
            self.invitation_at(index) == (guest, invitation)
                && self.graph().record(index).author() == signer.id()
        });
        if !is_repeat {
            self.sign(signer, Deed::Invite { guest, invitation: Box::new(invitation.clone()) })?;
        }
        Ok(())
    }

    /// Invites those of these machines again that are guests with no invitation in force. One whose invitations differ is passed
    /// over, since any of them may be a thief's.
    pub(crate) fn invite_again(&mut self, signer: &Signer, machines: &[MachineId]) -> Result<(), Error> {
        for &guest in machines {
            if !self.is_guest(guest) || self.member(guest).is_none() || self.invitation(guest).is_some() {
                continue;
            }
            if let [only] = &self.invitations_ever_of(guest)[..] {
                self.invite(signer, guest, only)?;
            }
        }
        Ok(())
    }

    /// Each different invitation that a guest has had.
    pub fn invitations_ever_of(&self, guest: MachineId) -> Vec<Invitation> {
        let all = self.records().filter_map(|record| invitation_in(record.deed()));
        let mut its_own = Vec::from_iter(all.filter(|it| it.0 == guest).map(|it| it.1.clone()));
        its_own.sort_unstable();
        its_own.dedup();
        its_own
    }

    /// A thief can admit a gateway again under a guest's name, or do that to one that it replaced, even after its own removal.
    /// A read can take that back once an admin has chosen, and a handout cannot.
    pub fn is_station_in_doubt(&self, gateway: MachineId) -> bool {
        let mates = self.station_mates(gateway);
        let line = mates.iter().map(|mate| mate.id).take_while(|&id| id != gateway);
        line.chain([gateway]).any(|id| self.has_several_names(id) || self.is_contestant(id))
    }

    pub(crate) fn invitation_at(&self, index: Index) -> (MachineId, &Invitation) {
        invitation_in(self.graph().record(index).deed()).expect("only invitations are in force")
    }

    fn worked_out_invitations(&self) -> &Invitations {
        self.state().invitations.get_or_init(|| {
            if !self.records().any(|record| invitation_in(record.deed()).is_some()) {
                return Invitations::default();
            }
            let view = self.view();
            let mut in_force = in_force(&view, |admin| view.has_authority(admin));
            in_force.retain(|&guest, _| self.member(guest).is_some_and(|it| it.role == Role::Guest));
            Invitations { in_force: in_force.into_values().collect(), was_any_signed: true }
        })
    }
}
