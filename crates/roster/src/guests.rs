//! Rule 10: a guest reads the gateways of the stations that all its latest invitations name.
//!
//! An invitation ends every earlier one that it has seen, whatever becomes of its author. It gives something only while that
//! author is an admin, but it goes on narrowing those that were given beside it. So nothing that a thief signs or undoes leaves
//! a guest with more than an admin in office has given it, and no removal gives a guest more.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, SealingKey, Signer};

use crate::past::{Index, Past};
use crate::view::View;
use crate::{Deed, Error, Invitation, Role, Roster};

/// What guests may read.
#[derive(Default)]
pub(crate) struct Invitations {
    in_force: BTreeMap<MachineId, InForce>,
    was_any_signed: bool,
}

/// What one guest may read.
pub(crate) struct InForce {
    /// All that its latest invitations agree on.
    pub invitation: Invitation,
    /// The admins in office who gave any of them.
    pub givers: Vec<MachineId>,
    is_one_record: bool,
}

/// Whether the author of one record knew that the author of another was out.
fn knew_to_be_out(view: &View<'_>, record: Index, other: Index) -> bool {
    let (graph, author) = (view.graph, view.graph.record(other).author());
    let leaving_out = graph.restatements.iter().copied().filter(|&it| !graph.spares(it, other, author));
    view.standing_removals(author).chain(leaving_out).any(|it| graph.saw(record, it))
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
        Some(&self.worked_out_invitations().in_force.get(&guest)?.invitation)
    }

    /// Every invitation that is in force, with its guest.
    pub fn invitations(&self) -> impl Iterator<Item = (MachineId, &Invitation)> {
        self.worked_out_invitations().in_force.iter().map(|(&guest, it)| (guest, &it.invitation))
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
        // A gateway that loses its station's name loses the guests of that name too.
        let station = self.station_of(gateway).name;
        hasher.update(station.as_str().as_bytes());
        if self.has_had_guests() {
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
        let in_force = self.worked_out_invitations().in_force.get(&guest);
        let is_repeat = in_force
            .is_some_and(|it| it.is_one_record && it.invitation == *invitation && it.givers == [signer.id()]);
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

    /// What each guest may read, if these admins are in office.
    pub(crate) fn invitations_under(
        &self,
        view: &View<'_>,
        is_in_office: impl Fn(MachineId) -> bool,
    ) -> BTreeMap<MachineId, InForce> {
        let (graph, mut by_guest) = (view.graph, BTreeMap::<_, Vec<_>>::new());
        for (index, record) in graph.records() {
            if let Some((guest, invitation)) = invitation_in(record.deed())
                && self.member(guest).is_some_and(|it| it.role == Role::Guest)
            {
                by_guest.entry(guest).or_default().push((index, invitation));
            }
        }
        let stations = LazyCell::new(|| {
            let gateways = self.machines().filter(|it| it.role == Role::Gateway);
            let names = gateways.map(|it| self.station_of(it.id).name.to_string());
            BTreeSet::from_iter(names.chain(self.disputed_names().map(|it| it.0.to_owned())))
        });
        let in_force = |mut latest: Vec<(Index, &Invitation)>| {
            let mut ended = Past::default();
            latest.iter().for_each(|it| ended.extend(graph.past(it.0)));
            latest.retain(|it| !ended.contains(it.0));
            let counts = |&it: &Index| is_in_office(graph.record(it).author()) && view.may_decide(it);
            let given = Vec::from_iter(latest.iter().map(|it| it.0).filter(counts));
            // A thief could otherwise go on narrowing it for ever.
            latest.retain(|&(it, _)| {
                given.contains(&it) || !given.iter().all(|&one| knew_to_be_out(view, one, it))
            });
            let all = BTreeSet::from_iter(latest.iter().map(|it| it.1));
            let invitation = Invitation::common_to(&all, || &stations)?;
            let givers = given.iter().map(|&it| graph.record(it).author()).collect();
            Some(InForce { invitation, givers, is_one_record: latest.len() == 1 })
        };
        by_guest.into_iter().filter_map(|(guest, all)| Some((guest, in_force(all)?))).collect()
    }

    fn worked_out_invitations(&self) -> &Invitations {
        self.state().invitations.get_or_init(|| {
            if !self.records().any(|record| invitation_in(record.deed()).is_some()) {
                return Invitations::default();
            }
            let view = self.view();
            let in_force = self.invitations_under(&view, |admin| view.has_authority(admin));
            Invitations { in_force, was_any_signed: true }
        })
    }
}
