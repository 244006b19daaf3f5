//! The honest machines, what each has seen, and what must be true of them.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use blindmesh_roster::{Deed, Record, Role, Roster};
use blindmesh_seal::{GenerationId, Heads, MachineId, Readers, RecordId};
use bytes::Bytes;

use super::cast::*;
use crate::Violation;

/// A mesh's rosters as it was enrolled, for each version of record, and with either admin as its founder.
static ENROLMENTS: LazyLock<[Vec<Roster>; 4]> = LazyLock::new(|| {
    [
        enrol(Record::sign, ADA),
        enrol(Record::sign, BEN),
        enrol(Record::sign_version_1, ADA),
        enrol(Record::sign_version_1, BEN),
    ]
});

pub type Sign = fn(&blindmesh_seal::Signer, Heads, Deed) -> Result<Record, blindmesh_roster::Error>;

fn enrol(sign: Sign, founder: usize) -> Vec<Roster> {
    let admit =
        |who| Deed::Admit { admin: [ADA, BEN, DORA].contains(&who), machines: vec![request(who).profile()] };
    let mut deeds =
        vec![(RECOVERY, Deed::Found { recovery: CAST.sealing_key.clone() }), (RECOVERY, admit(founder))];
    deeds.extend((0..FOUNDING).filter(|&who| who != founder).map(|who| (founder, admit(who))));
    deeds.push((founder, Deed::Generation { key: CAST.sealing_key.clone() }));
    let mut records: Vec<Record> = Vec::new();
    for (author, deed) in deeds {
        records.push(
            sign(signer(author), Heads::new(records.last().map(Record::id)), deed).expect("a small record"),
        );
    }
    let roster =
        |count| Roster::from_records(signer(ADA).mesh(), records[..count].iter().map(|it| &it.bytes()[..]));
    (2..=records.len()).map(|count| roster(count).expect("honest records")).collect()
}

pub struct Mesh {
    pub dice: fastrand::Rng,
    pub verbose: bool,
    /// The roster of each founding machine.
    pub rosters: Vec<Roster>,
    /// Every roster that there has been, any of which a thief can sign on.
    pub pasts: Vec<Roster>,
    pub stolen: Vec<usize>,
    /// Stolen, or lost with no thief.
    pub gone: Vec<usize>,
    /// Whether the `HOSTILE` archives owe their place to the thief. If not, the operator takes them for its own.
    pub has_thiefs_archives: bool,
    /// A gateway that hears nothing, for now, but through its engine.
    pub away: Option<usize>,
    /// The removals and restatements with which an operator has answered.
    pub responses: Vec<RecordId>,
    /// Generations that the thief minted, or that an honest analyst granted to it.
    pub leaked: BTreeSet<GenerationId>,
    /// Generations that a publisher could seal to after it had seen a response.
    relied_on: BTreeSet<GenerationId>,
    published: u64,
}

impl Mesh {
    pub fn found(seed: u64, verbose: bool) -> Self {
        let mut dice = fastrand::Rng::with_seed(seed);
        let pasts = ENROLMENTS[dice.usize(..4)].clone();
        let rosters = vec![pasts[pasts.len() - 1].clone(); FOUNDING];
        let (stolen, gone, responses, leaked, relied_on) = Default::default();
        Self {
            dice,
            verbose,
            rosters,
            pasts,
            stolen,
            gone,
            responses,
            leaked,
            relied_on,
            published: 0,
            has_thiefs_archives: false,
            away: None,
        }
    }

    pub fn tell(&self, story: impl FnOnce() -> String) {
        if self.verbose {
            eprintln!("{}", story());
        }
    }

    pub fn published(&self) -> u64 {
        self.published
    }

    pub fn lose(&mut self, who: usize) {
        self.tell(|| format!("{} is gone", name(who)));
        self.gone.push(who);
    }

    pub fn honest(&self) -> Vec<usize> {
        (0..FOUNDING).filter(|&who| !self.gone.contains(&who) && self.away != Some(who)).collect()
    }

    pub fn any_honest(&mut self) -> usize {
        let honest = self.honest();
        honest[self.dice.usize(..honest.len())]
    }

    pub fn is_thiefs(&self, machine: MachineId) -> bool {
        let who = who(machine);
        let is_its_archive = DUMMIES.contains(&who) || self.has_thiefs_archives && HOSTILE.contains(&who);
        self.stolen.contains(&who) || MADE_UP.contains(&who) || is_its_archive
    }

    /// Gives a machine a new roster. An analyst then mints and grants, as it does unasked.
    pub fn update(&mut self, who: usize, mut roster: Roster) {
        if roster.record_count() == self.rosters[who].record_count() {
            return;
        }
        let is_wanted = roster.current_generation().is_none() || roster.has_unnamed_heads();
        if is_wanted && roster.is_admin(id(who)) {
            roster.mint(signer(who), CAST.sealing_key.clone()).expect("an admin can mint");
        }
        if MACHINES[who].1 == Role::Analyst && roster.analysts().any(|analyst| self.is_thiefs(analyst.id)) {
            self.leaked.extend(roster.generations().map(|(generation, _)| generation));
        }
        self.pasts.push(roster.clone());
        self.rosters[who] = roster;
    }

    /// As from a member, which a hostile archive is.
    pub fn deliver(&mut self, to: usize, records: &Roster) {
        if !self.rosters[to].knows(records.heads()) || records.has_unnamed_heads() {
            let mut roster = self.rosters[to].clone();
            roster.absorb(records).expect("valid records");
            self.update(to, roster);
        }
    }

    /// Two machines trade records under rule 7.
    pub fn exchange(&mut self, one: usize, other: usize) {
        for (from, to) in [(one, other), (other, one)] {
            let (theirs, mut ours) = (self.rosters[from].clone(), self.rosters[to].clone());
            let (is_owed_all, from_member) =
                (theirs.member(id(to)).is_some(), ours.member(id(from)).is_some());
            if is_owed_all && from_member {
                self.deliver(to, &theirs);
            } else {
                let records = if is_owed_all { theirs.beyond(ours.ids()) } else { theirs.proof_for(id(to)) };
                // Records that nobody stands behind are refused, as they should be.
                let _ = ours.merge(&bytes(&records), from_member);
                self.update(to, ours);
            }
        }
    }

    pub fn admit_newcomer(&mut self, admin: usize, newcomer: usize) {
        let mut roster = self.rosters[admin].clone();
        if !self.gone.contains(&admin)
            && roster.admit(signer(admin), &[request(newcomer).clone()], false).is_ok()
        {
            self.tell(|| format!("{} admits {}", name(admin), name(newcomer)));
            self.update(admin, roster);
        }
    }

    /// A gateway hears an honest archive's heads through a hostile one, which hands over only what those
    /// lead to. If that convinces it, it must be as safe as if it had all that the honest one has.
    pub fn catch_up(&mut self, gateway: usize, archive: usize) -> Result<(), Violation> {
        let (honest, mut roster) = (self.rosters[archive].clone(), self.rosters[gateway].clone());
        let withheld: BTreeSet<_> = honest.beyond(honest.heads().iter()).iter().map(Record::id).collect();
        let mut records = honest.beyond(roster.ids());
        records.retain(|record| !withheld.contains(&record.id()));
        roster.merge(&bytes(&records), true).expect("valid records");
        self.update(gateway, roster);
        let is_convinced = self.rosters[gateway].has_caught_up_with(honest.heads());
        if is_convinced && self.has_response(&honest) { self.seal(gateway) } else { Ok(()) }
    }

    pub fn publish(&mut self, gateway: usize) -> Result<(), Violation> {
        if self.has_response(&self.rosters[gateway]) { self.seal(gateway) } else { Ok(()) }
    }

    fn has_response(&self, roster: &Roster) -> bool {
        self.responses.iter().any(|response| roster.contains(response))
    }

    /// A backlog may have been sealed to any generation, and leaves as it is if that is usable.
    fn seal(&mut self, gateway: usize) -> Result<(), Violation> {
        let roster = &self.rosters[gateway];
        if roster.is_flooded() {
            return Ok(());
        }
        self.published += 1;
        self.relied_on
            .extend(roster.generations().map(|(id, _)| id).filter(|&id| roster.is_usable_generation(id)));
        if let Readers::Direct(readers) = roster.audience().readers
            && let Some((reader, _)) = readers.iter().find(|(reader, _)| self.is_thiefs(*reader))
        {
            return Err(Violation::Revoked(format!(
                "a capsule is sealed straight to {}",
                name(who(*reader))
            )));
        }
        self.check_leaks()
    }

    fn check_leaks(&self) -> Result<(), Violation> {
        match self.relied_on.intersection(&self.leaked).next() {
            Some(generation) => Err(Violation::Revoked(format!("the thief has generation {generation:?}"))),
            None => Ok(()),
        }
    }

    /// Every honest machine has the role that it asked for.
    pub fn check_roles(&self) -> Result<(), Violation> {
        for honest in self.honest() {
            let role = self.rosters[ADA].member(id(honest)).map(|member| member.role);
            if role != Some(MACHINES[honest].1) {
                return Err(Violation::Converges(format!("{} ends as {role:?}", name(honest))));
            }
        }
        Ok(())
    }

    /// All honest machines agree, are members under their own names, and can publish. None is the thief's.
    pub fn check_outcome(&mut self) -> Result<(), Violation> {
        self.seal(GATEWAYS[1])?;
        let roster = &self.rosters[ADA];
        let wrong = |what: String| Err(Violation::Converges(what));
        for honest in self.honest() {
            let theirs = &self.rosters[honest];
            if theirs.digest() != roster.digest() || !theirs.members().eq(roster.members()) {
                return wrong(format!("{} does not agree with ada", name(honest)));
            }
            let station = roster.member(id(honest)).map(|member| roster.station_of(member.id).name);
            if station.as_ref().is_none_or(|station| station.as_str() != name(honest)) {
                return wrong(format!("{} ends as {station:?}", name(honest)));
            }
        }
        match roster.members().find(|member| self.is_thiefs(member.id)) {
            Some(member) => wrong(format!("the thief's {} is still a member", member.name)),
            None if roster.current_generation().is_none() => wrong("there is no generation".into()),
            None => Ok(()),
        }
    }
}

pub fn bytes(records: &[Record]) -> Vec<Bytes> {
    records.iter().map(|record| record.bytes().clone()).collect()
}
