//! Signing records. Each builder signs on all that this roster has seen, adds the result to it, and
//! returns it. After an error nothing has changed. After a flood it first signs records that join the
//! heads, so pass on all that the roster has gained, and not only what was returned.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{Heads, MAX_HEADS, MachineId, ObjectId, RecordId, SealingKey, Signer};

use crate::graph::Graph;
use crate::limits::{MAX_EXTRA_TIPS, MAX_RETRACTED, MAX_TIPS, MAX_TIPS_OF_ALL};
use crate::record::NOTHING;
use crate::trust::Decisions;
use crate::{
    Deed, Error, Member, Profile, Record, Request, Role, Roster, Seat, Standing, Tip, Tips, Trust, merge,
};

/// Even the longest profiles of gateways or archives fit one record, and analysts are few.
const MACHINES_PER_ADMISSION: usize = 750;
const MACHINES_PER_SETTLEMENT: usize = 12_000;

impl Roster {
    /// Founds a mesh whose first admin is `founder`. It has no generation yet.
    pub fn found(recovery: &Signer, recovery_key: SealingKey, founder: &Request) -> Result<Self, Error> {
        Self::found_with(recovery, recovery_key, founder, &[])
    }

    /// The same, with its first archives. Three or more make [the first list](Self::first_list). They come before the
    /// founder, so no admin can sign anything that has not seen them.
    pub fn found_with(
        recovery: &Signer,
        recovery_key: SealingKey,
        founder: &Request,
        archives: &[Request],
    ) -> Result<Self, Error> {
        let founding = Record::sign_wary(recovery, Heads::default(), Deed::Found { recovery: recovery_key })?;
        let mut roster =
            Self::of(recovery.mesh(), merge::with(recovery.mesh(), Graph::default(), &[founding])?)?;
        roster.admit(recovery, archives, false)?;
        roster.admit(recovery, std::slice::from_ref(founder), true)?;
        Ok(roster)
    }

    /// Signs a record that does nothing but have seen all the others. The founder's makes [the first list](Self::first_list).
    pub fn acknowledge(&mut self, signer: &Signer) -> Result<Record, Error> {
        self.sign(signer, NOTHING)
    }

    /// Admits the machines. Those that are already what they ask to be need no record, so an
    /// admission can be repeated for a new ticket. Admitting an analyst again as an admin promotes it.
    pub fn admit(
        &mut self,
        signer: &Signer,
        requests: &[Request],
        admin: bool,
    ) -> Result<Vec<Record>, Error> {
        self.admit_profiles(signer, requests.iter().map(Request::profile), admin)
    }

    /// Admits a gateway that takes over the station of a removed one. It may have the same name.
    pub fn replace(
        &mut self,
        signer: &Signer,
        request: &Request,
        old: MachineId,
    ) -> Result<Vec<Record>, Error> {
        // A void one may be a thief's, and must hold up nobody.
        let mut mates = self.station_mates(old).into_iter().map(|it| it.id);
        let last = mates.rfind(|&id| id == old || !self.is_void_successor(id));
        if request.profile().role != Role::Gateway
            || last.is_none_or(|last| last != old && last != request.id())
        {
            return Err(Error::CannotReplace(request.name().to_owned()));
        }
        self.admit_profiles(
            signer,
            [Profile { replaces: Some(old.into()), ..request.profile() }].into_iter(),
            false,
        )
    }

    pub(crate) fn admit_profiles(
        &mut self,
        signer: &Signer,
        profiles: impl Iterator<Item = Profile>,
        admin: bool,
    ) -> Result<Vec<Record>, Error> {
        let mut new = BTreeMap::new();
        for mut profile in profiles {
            let known = self.profile(profile.id);
            profile.replaces = profile.replaces.or_else(|| known?.replaces.clone());
            // Admitting a key again says which of its names it has, if that is contested.
            let is_settled =
                |member: &&Member| self.contestants(&profile.name).iter().all(|it| it.id != member.id);
            let member = self.member(profile.id).filter(is_settled);
            if known != Some(&profile) || member.is_none_or(|member| admin && !member.admin) {
                new.insert(profile.id, profile);
            }
        }
        self.sign_all(signer, admissions(new.into_values().collect(), admin))
    }

    /// Takes responsibility for members, by admitting them again as they are. That ends any doubt about them.
    /// One that [has several names](Self::has_several_names) is passed over, since a thief may have chosen how it is described.
    /// A guest whose only invitation has lapsed is given that again.
    pub fn keep(&mut self, signer: &Signer, machines: &[MachineId]) -> Result<Vec<Record>, Error> {
        let records = self.admit_again(signer, machines)?;
        self.invite_again(signer, machines).map(|()| records)
    }

    /// The same, but it invites nobody.
    pub(crate) fn admit_again(
        &mut self,
        signer: &Signer,
        machines: &[MachineId],
    ) -> Result<Vec<Record>, Error> {
        let (mut admins, mut others) = (Vec::new(), Vec::new());
        for &machine in BTreeSet::from_iter(machines.iter().filter(|&&it| !self.has_several_names(it))) {
            let profile = self.profile(machine).ok_or(Error::UnknownMachine(machine))?.clone();
            // A void appointment must not come back.
            let is_admin = self.view().valid_grants_to(machine).any(|grant| grant.admin);
            if is_admin {
                admins.push(profile);
            } else {
                others.push(profile);
            }
        }
        self.sign_all(signer, [admissions(admins, true), admissions(others, false)].concat())
    }

    /// Admits a gateway again, under one of the names that it has been admitted under, and for one of those stations.
    /// If it has been removed, a settlement chooses that admission instead.
    pub fn give_name(
        &mut self,
        signer: &Signer,
        gateway: MachineId,
        name: &str,
        station: Option<&str>,
    ) -> Result<Vec<Record>, Error> {
        let (graph, is_removed) = (self.graph(), self.standing(gateway) == Standing::Removed);
        let is_so_named = |profile: &Profile| {
            ((profile.role == Role::Gateway || is_removed) && profile.name == name)
                && station.is_none_or(|station| self.station_offered(profile) == station)
        };
        let grants = graph.grants_to(gateway).filter(|grant| is_so_named(graph.profile(grant)));
        let grant = grants.max_by_key(|grant| (graph.profile(grant).role, graph.rank(grant.admission())));
        let grant = grant.ok_or_else(|| Error::UnknownName(name.to_owned()))?;
        if is_removed {
            return self.choose(signer, &[(gateway, graph.record(grant.admission()).id())].into());
        }
        self.sign_all(signer, admissions(vec![graph.profile(grant).clone()], false))
    }

    /// Says which admission of each of these removed machines is true, for as long as the signer is an admin.
    pub(crate) fn choose(
        &mut self,
        signer: &Signer,
        admissions: &BTreeMap<MachineId, RecordId>,
    ) -> Result<Vec<Record>, Error> {
        let choices = admissions.iter().map(|(&machine, &record)| Some(Box::new((machine, record))));
        let deeds = choices.map(|choice| Deed::Settle { machines: Vec::new(), parted: None, choice });
        self.sign_all(signer, deeds.collect())
    }

    /// Makes an analyst an admin, with a record even if it is one.
    pub(crate) fn promote(&mut self, signer: &Signer, analyst: MachineId) -> Result<Record, Error> {
        let profile = self.profile(analyst).ok_or(Error::UnknownMachine(analyst))?.clone();
        self.sign(signer, Deed::Admit { admin: true, machines: vec![profile] })
    }

    /// Gives each of these machines the name that it asked for, for as long as the signer is an admin.
    /// A member among them gets its station too.
    pub fn settle(&mut self, signer: &Signer, machines: &[MachineId]) -> Result<Vec<Record>, Error> {
        let (named, parted) = self.settlement_for(machines);
        self.sign_settlement(signer, &named, &parted)
    }

    /// The partings come last, since a settlement that names a gateway undoes each that has not seen it.
    pub(crate) fn sign_settlement(
        &mut self,
        signer: &Signer,
        named: &[MachineId],
        parted: &[MachineId],
    ) -> Result<Vec<Record>, Error> {
        let (named, parted) = (ascending(named), ascending(parted));
        let naming = |ids: &[_]| Deed::Settle { machines: ids.to_vec(), parted: None, choice: None };
        let parting =
            |ids: &[_]| Deed::Settle { machines: Vec::new(), parted: Some(ids.to_vec()), choice: None };
        let deeds = named
            .chunks(MACHINES_PER_SETTLEMENT)
            .map(naming)
            .chain(parted.chunks(MACHINES_PER_SETTLEMENT).map(parting));
        self.sign_all(signer, deeds.collect())
    }

    /// Sets the allowance of these producers or, if there are none, of all that have none of their own.
    pub fn allow(
        &mut self,
        signer: &Signer,
        producers: &[MachineId],
        monthly_bytes: u64,
    ) -> Result<Record, Error> {
        self.sign(signer, Deed::Allow { producers: ascending(producers), monthly_bytes })
    }

    /// Sets how many copies the archives keep. With `None`, every archive that has room keeps everything.
    pub fn set_copies(&mut self, signer: &Signer, copies: Option<u8>) -> Result<Record, Error> {
        self.sign(signer, Deed::Copies { copies })
    }

    /// Has other archives take over all that this one holds, or ends that.
    pub fn drain(&mut self, signer: &Signer, archive: MachineId, is_draining: bool) -> Result<Record, Error> {
        self.sign(signer, Deed::Drain { archive, is_draining })
    }

    /// Admits void machines again, as they first asked to be (rule 2). It passes over the same as [`Self::keep`].
    pub fn readmit(
        &mut self,
        signer: &Signer,
        machines: &[MachineId],
        admin: bool,
    ) -> Result<Vec<Record>, Error> {
        let mut void = Vec::new();
        for &machine in machines.iter().collect::<BTreeSet<_>>() {
            let entry = self.state().membership.get(machine).ok_or(Error::UnknownMachine(machine))?;
            if entry.standing != Standing::Member && !self.has_several_names(machine) {
                void.push(self.graph().profile(&entry.grant).clone());
            }
        }
        let records = self.sign_all(signer, admissions(void, admin))?;
        self.invite_again(signer, machines).map(|()| records)
    }

    /// Removes exactly these machines; see [`Self::plan_removal`]. No generation is usable until the
    /// next [`Self::mint`]. Of a target's runs, the longest [`MAX_TIPS`] are trusted.
    pub fn remove(&mut self, signer: &Signer, targets: Vec<Trust>) -> Result<Record, Error> {
        self.sign(signer, Deed::Remove { targets: tidy(targets) })
    }

    /// The same, where the operator has chosen what to trust. That prevails over the records that had not seen it.
    pub fn cut_off(&mut self, signer: &Signer, targets: Vec<Trust>) -> Result<Record, Error> {
        self.sign_as(signer, Deed::Remove { targets: tidy(targets) }, Record::sign_wary)
    }

    /// Adds a generation, whose id is the record's.
    pub fn mint(&mut self, signer: &Signer, key: SealingKey) -> Result<Record, Error> {
        self.sign(signer, Deed::Generation { key })
    }

    /// Trusts more batches of machines that are out.
    pub fn vouch(&mut self, signer: &Signer, trusted: Vec<Trust>) -> Result<Vec<Record>, Error> {
        self.sign_all(signer, in_parts(&trusted).map(|part| Deed::Vouch { trusted: vec![part] }).collect())
    }

    /// Names these runs, unless a record does already, so that a replacement is proved to come after them.
    pub fn date(&mut self, signer: &Signer, mut runs: Trust) -> Result<Vec<Record>, Error> {
        let dated = self.dated_runs(&[runs.machine].into());
        let named: BTreeSet<_> = dated.iter().flat_map(|(_, it)| it.tips.iter()).collect();
        runs.tips = runs.tips.iter().filter(|tip| !named.contains(tip)).collect();
        self.sign_all(signer, in_parts(&[runs]).map(|part| Deed::Date { runs: vec![part] }).collect())
    }

    /// Makes an admin a librarian, or ends that.
    pub fn name_librarian(
        &mut self,
        signer: &Signer,
        machine: MachineId,
        is_named: bool,
    ) -> Result<Record, Error> {
        self.sign(signer, Deed::Librarian { machine, is_named })
    }

    /// Hides objects from reads by name. Each comes with its producer and its position, unless the id is of no object or file.
    pub fn retract_at(
        &mut self,
        signer: &Signer,
        objects: &[(ObjectId, Option<(MachineId, u64)>)],
    ) -> Result<Vec<Record>, Error> {
        let deed = |some: &[(ObjectId, Option<_>)]| Deed::Retract {
            objects: Vec::from_iter(some.iter().map(|it| it.0))[..].into(),
            places: Some(some.iter().filter_map(|it| it.1).collect()),
        };
        self.sign_all(signer, objects.chunks(MAX_RETRACTED / 4).map(deed).collect())
    }

    /// The same with no places, for objects that another record has named.
    pub fn retract(&mut self, signer: &Signer, objects: &[ObjectId]) -> Result<Vec<Record>, Error> {
        let deeds = objects
            .chunks(MAX_RETRACTED)
            .map(|objects| Deed::Retract { objects: objects.into(), places: None });
        self.sign_all(signer, deeds.collect())
    }

    /// Undoes retractions.
    pub fn restore(&mut self, signer: &Signer, objects: &[ObjectId]) -> Result<Vec<Record>, Error> {
        let deeds = objects.chunks(MAX_RETRACTED).map(|objects| Deed::Restore { objects: objects.into() });
        self.sign_all(signer, deeds.collect())
    }

    /// Rule 3: says, with the recovery key, who stays. `trusted` gives the trusted runs of members
    /// that it leaves out. What would still be trusted or retracted if those were removed is carried
    /// forward, with vouchings for up to [`MAX_EXTRA_TIPS`] runs that its own record has no room for.
    /// No generation is usable until the next [`Self::mint`].
    pub fn restate(
        &mut self,
        recovery: &Signer,
        stay: &[MachineId],
        trusted: Vec<Trust>,
    ) -> Result<Vec<Record>, Error> {
        let seat = |&id: &MachineId| {
            let machine = self.machine(id).ok_or(Error::UnknownMachine(id))?;
            Ok(Seat { id, role: machine.role, admin: machine.admin })
        };
        let stay: BTreeSet<_> = stay.iter().copied().collect();
        let seats = stay.iter().map(seat).collect::<Result<_, _>>()?;
        let left_out = self.machines().map(|machine| machine.id).filter(|id| !stay.contains(id));
        let view = self.view().reinstating(stay.clone());
        let decisions =
            Decisions::heeding(&view, |admin| stay.contains(&admin) || admin == self.recovery_id());
        let carried =
            left_out.map(|machine| Trust { machine, tips: decisions.carried(&view, machine, &stay).into() });
        let wanted = merged(carried.chain(trusted).filter(|trust| trust.tips != Tips::NONE).collect());

        let mut next = self.clone();
        let (mut trusted, share) = (tidy(wanted.clone()), MAX_TIPS_OF_ALL / wanted.len().max(1));
        trusted.iter_mut().for_each(|trust| trust.tips = trust.tips.iter().take(share.max(1)).collect());
        let mut records = vec![next.sign(recovery, Deed::Restate { seats, trusted })?];
        records.extend(next.vouch(recovery, next.still_untrusted(wanted))?);
        let mut lapsed = decisions.retracted(&view);
        lapsed.retain(|object| !next.is_retracted(object));
        records.extend(next.retract(recovery, &lapsed)?);
        *self = next;
        Ok(records)
    }

    /// Those of these runs that are not trusted yet, up to [`MAX_EXTRA_TIPS`] in all.
    pub(crate) fn still_untrusted(&self, mut wanted: Vec<Trust>) -> Vec<Trust> {
        let mut room = MAX_EXTRA_TIPS;
        for Trust { machine, tips } in &mut wanted {
            let trusted = self.trusted(*machine);
            let is_untrusted = |tip: &Tip| trusted.as_ref().is_some_and(|it| it.binary_search(tip).is_err());
            *tips = tips.iter().filter(is_untrusted).take(room).collect();
            room -= tips.iter().count();
        }
        wanted
    }

    pub(crate) fn sign(&mut self, signer: &Signer, deed: Deed) -> Result<Record, Error> {
        let is_wary = matches!(deed, Deed::Restate { .. });
        self.sign_as(signer, deed, if is_wary { Record::sign_wary } else { Record::sign })
    }

    pub(crate) fn sign_as(
        &mut self,
        signer: &Signer,
        deed: Deed,
        sign: impl FnOnce(&Signer, Heads, Deed) -> Result<Record, Error>,
    ) -> Result<Record, Error> {
        let is_recovery = signer.id() == self.recovery_id();
        if self.is_full() && !is_recovery {
            return Err(Error::Flooded);
        }
        let is_urgent = is_recovery || matches!(deed, Deed::Remove { .. } | Deed::Generation { .. });
        let mut graph = self.graph().clone();
        while graph.heads.len() > MAX_HEADS {
            let join = Record::sign(signer, graph.parents_to_join(signer.id()), NOTHING)?;
            graph = merge::with(self.mesh(), graph, &[join])?;
        }
        let parents = Heads::new(graph.heads.iter().map(|&head| graph.record(head).id()));
        let record = sign(signer, parents, deed)?;
        let graph = merge::with(self.mesh(), graph, std::slice::from_ref(&record))?;
        if graph.is_nearly_full() && !is_urgent {
            return Err(Error::Full("records"));
        }
        if !is_recovery && self.is_beyond_its_share(&record, &graph) {
            return Err(Error::NoRoomToRetract);
        }
        *self = Self::of(self.mesh(), graph)?;
        Ok(record)
    }

    fn sign_all(&mut self, signer: &Signer, deeds: Vec<Deed>) -> Result<Vec<Record>, Error> {
        if !self.view().has_authority(signer.id()) {
            return Err(Error::NotAdmin(signer.id()));
        }
        self.check_room_for(&deeds)?;
        let mut next = self.clone();
        let records = deeds.into_iter().map(|deed| next.sign(signer, deed)).collect::<Result<_, _>>()?;
        *self = next;
        Ok(records)
    }

    /// Refuses admissions beyond a role's limit, before anything is signed. Concurrent admins can still pass it between them.
    fn check_room_for(&self, deeds: &[Deed]) -> Result<(), Error> {
        let admitted = deeds.iter().flat_map(|deed| match deed {
            Deed::Admit { machines, .. } => &machines[..],
            _ => &[],
        });
        for role in Role::ALL.into_iter().chain([Role::Guest]) {
            let new = admitted.clone().filter(|it| it.role == role && self.member(it.id).is_none()).count();
            let shares_the_limit = |other: Role| other == role || other.reads() && role.reads();
            let count = new + self.members().filter(|it| shares_the_limit(it.role)).count();
            if new > 0 && count > role.most_members() {
                return Err(Error::TooMany { role, count });
            }
        }
        Ok(())
    }
}

/// Each of these fits a record.
fn in_parts(runs: &[Trust]) -> impl Iterator<Item = Trust> {
    runs.iter().flat_map(|&Trust { machine, ref tips }| {
        Vec::from_iter(tips.to_vec().chunks(MAX_TIPS).map(|tips| Trust { machine, tips: tips.into() }))
    })
}

fn ascending(machines: &[MachineId]) -> Vec<MachineId> {
    BTreeSet::from_iter(machines).into_iter().copied().collect()
}

fn admissions(machines: Vec<Profile>, admin: bool) -> Vec<Deed> {
    let parts = machines.chunks(MACHINES_PER_ADMISSION);
    parts.map(|machines| Deed::Admit { admin, machines: machines.to_vec() }).collect()
}

/// One entry for each machine, in order of id, with its longest runs.
pub(crate) fn tidy(trusted: Vec<Trust>) -> Vec<Trust> {
    let mut trusted = merged(trusted);
    trusted.iter_mut().for_each(|trust| trust.tips = trust.tips.iter().take(MAX_TIPS).collect());
    trusted
}

/// One entry for each machine, in order of id, with all its runs, longest first.
fn merged(trusted: Vec<Trust>) -> Vec<Trust> {
    let mut merged: BTreeMap<MachineId, Vec<_>> = BTreeMap::new();
    for trust in trusted {
        merged.entry(trust.machine).or_default().extend(trust.tips.iter());
    }
    for tips in merged.values_mut() {
        tips.sort_unstable_by_key(|tip| (Reverse(tip.end.saturating_sub(tip.start)), *tip));
        tips.dedup();
    }
    merged.into_iter().map(|(machine, tips)| Trust { machine, tips: tips.into() }).collect()
}
