//! A theft in which the thief tries to keep one gateway from ever hearing the operator's response.
//!
//! After the response, that gateway hears only what its real engine dials for. It can always reach an honest
//! archive, and so must learn of the response within [`BOUND`] syncs.

use blindmesh_roster::Roster;
use blindmesh_seal::RecordId;

use super::cast::*;
use super::engines::Engines;
use super::mesh::Mesh;
use super::plots::Plotter;
use super::thief::Thief;
use super::{LOOT, operator, play};
use crate::{Tally, Violation};

/// What `docs/THREAT_MODEL.md` promises. It is written out, so that a change of the limits cannot loosen it.
pub const BOUND: u64 = 25;
/// The thief goes on signing for at most so many syncs after the response.
const LAST_PLOT: u64 = 30;

/// Plays one seed. With `verbose`, it tells the story on standard error.
pub fn run_eclipse(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut mesh = Mesh::found(seed, verbose);
    let loot = LOOT[mesh.dice.usize(..LOOT.len())];
    give_addresses(&mut mesh, loot);
    let mut thief = Thief::stealing(&mut mesh, loot);
    let mut plotter = Plotter::new(&mesh);
    let mut engines = Engines::start(&mut mesh);

    if mesh.dice.bool() {
        play(&mut mesh, &mut thief)?;
    }
    for _ in 0..mesh.dice.usize(1..8) {
        plotter.plot(&mut mesh);
    }
    mesh.deliver(VICTIM, plotter.roster());
    for _ in 0..[0, 1, 3, 9][mesh.dice.usize(..4)] {
        engines.sync(&mut mesh, plotter.roster())?;
    }

    mesh.away = Some(VICTIM);
    operator::respond(&mut mesh, ADA)?;
    let syncs_to_hear = await_response(&mut mesh, &mut engines, &mut plotter)?;

    mesh.away = None;
    operator::tidy_up(&mut mesh)?;
    mesh.check_outcome()?;
    mesh.check_roles()?;
    let faults = thief.records() + plotter.records();
    Ok(Tally { objects: mesh.published(), faults, syncs_to_hear, ..Tally::default() })
}

/// The honest archives get addresses, and then move. A thief with no admin's key has seized three more.
fn give_addresses(mesh: &mut Mesh, loot: &[usize]) {
    let mut admissions = vec![ARCHIVES.map(old_request).to_vec(), ARCHIVES.map(listening_request).to_vec()];
    mesh.has_thiefs_archives = loot.contains(&BEN) && mesh.dice.u8(..4) > 0;
    if !mesh.has_thiefs_archives {
        admissions.push(HOSTILE.map(listening_request).to_vec());
    }
    for requests in admissions {
        let mut roster = mesh.rosters[ADA].clone();
        roster.admit(signer(ADA), &requests, false).expect("an honest admission");
        (0..FOUNDING).for_each(|who| mesh.update(who, roster.clone()));
    }
}

/// Syncs until the gateway has all that the operator has answered with, and says how many syncs the longest
/// wait took. What the gateway tells the honest archives may call for a further answer, and a further wait.
fn await_response(mesh: &mut Mesh, engines: &mut Engines, plotter: &mut Plotter) -> Result<u64, Violation> {
    let (mut awaited, mut waited, mut longest) = (Vec::new(), 0, 0);
    for sync in 0.. {
        operator::tidy_up(mesh)?;
        let responses = responses_in(mesh, &mesh.rosters[ARCHIVES[0]]);
        if responses != awaited {
            (awaited, waited) = (responses, 0);
        }
        if awaited.iter().all(|response| mesh.rosters[VICTIM].contains(response)) {
            break;
        }
        if waited == BOUND {
            return Err(Violation::Revoked(format!("the gateway has not heard in {BOUND} syncs")));
        }
        if sync < LAST_PLOT && mesh.dice.u8(..4) == 0 {
            plotter.plot(mesh);
        }
        engines.sync(mesh, plotter.roster())?;
        mesh.publish(VICTIM)?;
        waited += 1;
        longest = longest.max(waited);
    }
    Ok(longest)
}

fn responses_in(mesh: &Mesh, roster: &Roster) -> Vec<RecordId> {
    mesh.responses.iter().copied().filter(|response| roster.contains(response)).collect()
}
