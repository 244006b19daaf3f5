//! The operator, who does what `docs/OPERATIONS.md` says, and no more.
//!
//! It knows the names of what was stolen, and can tell its own machines from others by their ids. It does not
//! know what the thief has signed.

use blindmesh_reader::envelope_for;
use blindmesh_roster::{Deed, Error, Roster, Standing, Trust};
use blindmesh_seal::MachineId;
use blindmesh_unseal::OpeningKey;

use super::cast::*;
use super::mesh::Mesh;
use crate::Violation;

/// Each round of alerts may bring news that raises others.
const ROUNDS: usize = 8;

/// `blindmesh remove`, online or not; or `recover restate`, if the thief has got this laptop removed.
pub fn respond(mesh: &mut Mesh, admin: usize) -> Result<(), Violation> {
    if mesh.dice.bool() {
        ARCHIVES.into_iter().for_each(|archive| mesh.exchange(admin, archive));
    }
    if !mesh.rosters[admin].is_admin(id(admin)) {
        return restate(mesh);
    }
    let stolen = named(mesh, &mesh.rosters[admin], &mesh.stolen)?;
    remove(mesh, admin, &stolen, true)
}

/// `blindmesh recover restate`, without all that is gone.
fn restate(mesh: &mut Mesh) -> Result<(), Violation> {
    restate_without(mesh, &mesh.gone.clone(), true)
}

/// The command names the machines that would return, and is given another `--without` for each that must not.
/// It is given a `--keep` for each of the operator's own that the plan would leave out.
pub fn restate_without(mesh: &mut Mesh, gone: &[usize], is_response: bool) -> Result<(), Violation> {
    let mut roster = mesh.rosters[ADA].clone();
    let mut without = named(mesh, &roster, gone)?;
    let first = roster.plan_restatement(id(ADA), &without, &[]);
    without.extend(first.returning.iter().filter(|&&id| !is_ours(mesh, id)));
    let stay = roster.plan_restatement(id(ADA), &without, &[]).stay;
    let keep = ours(mesh, roster.machines().map(|machine| machine.id).filter(|id| !stay.contains(id)));
    let plan = roster.plan_restatement(id(ADA), &without, &keep);
    mesh.tell(|| format!("ada restates, and lists {}", names(&plan.stay)));
    roster.restate_as_planned(signer(RECOVERY), &plan, Vec::new()).map_err(refused)?;
    enact(mesh, ADA, roster, is_response);
    Ok(())
}

/// The end of a `keep` of the thief's laptop, at its worst: it has today's secrets, and the roster of its plan.
pub fn say_yes_to_keep(mesh: &mut Mesh, admin: usize, planned_on: &Roster) {
    let Some(kept) = planned_on.analysts().find(|analyst| mesh.is_thiefs(analyst.id)) else { return };
    if mesh.gone.contains(&admin) {
        return;
    }
    let secret = OpeningKey::from_seed([0; 32]);
    for (generation, _) in mesh.rosters[admin].generations() {
        if envelope_for(kept.id, (generation, &secret), planned_on, signer(admin)).is_some() {
            mesh.leaked.insert(generation);
        }
    }
}

/// Lets the honest machines talk, and answers alerts until there are none.
pub fn tidy_up(mesh: &mut Mesh) -> Result<(), Violation> {
    for _ in 0..ROUNDS {
        gossip(mesh);
        let before = mesh.rosters[ADA].record_count();
        answer_alerts(mesh)?;
        if mesh.rosters[ADA].record_count() == before {
            return Ok(());
        }
    }
    Err(Violation::Converges("the alerts never end".to_owned()))
}

fn gossip(mesh: &mut Mesh) {
    let known = |mesh: &Mesh| mesh.rosters.iter().map(Roster::record_count).sum::<usize>();
    loop {
        let before = known(mesh);
        for machine in mesh.honest() {
            ARCHIVES.into_iter().for_each(|archive| mesh.exchange(machine, archive));
        }
        if known(mesh) == before {
            return;
        }
    }
}

fn answer_alerts(mesh: &mut Mesh) -> Result<(), Violation> {
    let (mut roster, me) = (mesh.rosters[ADA].clone(), id(ADA));
    // Any machine that holds itself to be removed has that alert.
    let is_removed =
        |who| [ADA, who].iter().any(|&it| mesh.rosters[it].standing(id(who)) == Standing::Removed);
    // One that is away raises none, but `members` shows it.
    let is_shown_removed = |who| roster.standing(id(who)) == Standing::Removed;
    if !roster.is_admin(me)
        || mesh.honest().into_iter().any(is_removed)
        || mesh.away.is_some_and(is_shown_removed)
    {
        return restate(mesh);
    }
    let contested =
        roster.disputed_names().filter(|(_, owner, _)| owner.is_none()).flat_map(|(.., machines)| machines);
    let contested: Vec<_> = contested.filter(|&id| roster.member(id).is_some()).collect();
    let in_doubt = [roster.unaccounted(me), roster.doubted(me), contested.clone()].concat();
    let strangers: Vec<_> = in_doubt.iter().copied().filter(|&id| mesh.is_thiefs(id)).collect();
    if !strangers.is_empty() {
        return remove(mesh, ADA, &strangers, false);
    }
    let void = ours(mesh, roster.with_standing(Standing::Void).map(|machine| machine.id));
    let misnamed = ours(mesh, roster.members().filter(|it| it.name != name(who(it.id))).map(|it| it.id));
    if [&void, &in_doubt, &misnamed].iter().any(|machines| !machines.is_empty()) {
        mesh.tell(|| {
            format!(
                "ada readmits {}, and keeps {}",
                names(&void),
                names(&[&in_doubt[..], &misnamed].concat())
            )
        });
        // It calls each of its own by its true name.
        for machine in ours(mesh, roster.machines().map(|machine| machine.id)) {
            if roster.has_several_names(machine) && roster.standing(machine) != Standing::Removed {
                roster.give_name(signer(ADA), machine, name(who(machine)), None).map_err(refused)?;
            }
        }
        roster.readmit(signer(ADA), &void, false).map_err(refused)?;
        roster.keep(signer(ADA), &[&in_doubt[..], &misnamed].concat()).map_err(refused)?;
        roster.settle(signer(ADA), &misnamed).map_err(refused)?;
        enact(mesh, ADA, roster, false);
    }
    Ok(())
}

/// `blindmesh remove`, with a `--keep` for each of its own analysts that the plan would take.
fn remove(mesh: &mut Mesh, admin: usize, targets: &[MachineId], is_response: bool) -> Result<(), Violation> {
    let mut roster = mesh.rosters[admin].clone();
    let keep = ours(mesh, roster.plan_removal(id(admin), targets, &[]).dependants.into_iter());
    let plan = roster.plan_removal(id(admin), targets, &keep);
    let leaving = [&plan.targets[..], &plan.dependants].concat();
    mesh.tell(|| format!("{} removes {}, and keeps {}", name(admin), names(&leaving), names(&keep)));
    if leaving.is_empty() {
        // "Already removed". Whoever has seen what this laptop has should then be safe.
        mesh.responses
            .extend(roster.heads().iter().take(1).filter(|_| is_response && roster.heads().len() == 1));
        return Ok(());
    }
    let trusted = leaving.into_iter().map(|machine| Trust { machine, tips: [].into() }).collect();
    roster.remove_as_planned(signer(admin), &plan, trusted).map_err(refused)?;
    enact(mesh, admin, roster, is_response);
    Ok(())
}

fn enact(mesh: &mut Mesh, admin: usize, roster: Roster, is_response: bool) {
    let signed = roster.beyond(mesh.rosters[admin].ids());
    let barriers = signed.iter().filter(|it| matches!(it.deed(), Deed::Remove { .. } | Deed::Restate { .. }));
    mesh.responses.extend(barriers.map(|record| record.id()).filter(|_| is_response));
    mesh.update(admin, roster);
    if mesh.dice.bool() {
        mesh.exchange(admin, ARCHIVES[0]);
    }
}

/// What the operator gets by typing these machines' names. Asked which it means, it gives each that is not
/// one of its own that it still has.
fn named(mesh: &Mesh, roster: &Roster, machines: &[usize]) -> Result<Vec<MachineId>, Violation> {
    let mut found = Vec::new();
    for name in machines.iter().map(|&who| name(who)) {
        match roster.identify(name) {
            Ok(machine) => found.push(machine),
            Err(Error::AmbiguousName { .. }) => {
                found.extend(roster.namesakes(name).into_iter().filter(|&id| !is_ours(mesh, id)));
            }
            Err(error) => return Err(refused(error)),
        }
    }
    Ok(found)
}

fn is_ours(mesh: &Mesh, machine: MachineId) -> bool {
    !mesh.is_thiefs(machine) && !mesh.gone.contains(&who(machine))
}

fn ours(mesh: &Mesh, machines: impl Iterator<Item = MachineId>) -> Vec<MachineId> {
    machines.filter(|&machine| is_ours(mesh, machine)).collect()
}

fn names(machines: &[MachineId]) -> String {
    format!("{:?}", Vec::from_iter(machines.iter().map(|&machine| name(who(machine)))))
}

fn refused(error: Error) -> Violation {
    Violation::Converges(format!("the command fails: {error}"))
}
