//! The search for a theft that the handbook does not end.
//!
//! Each history has a thief, who signs random records on any past and has hostile archives hand any of them
//! to anyone, and an operator, who does what `docs/OPERATIONS.md` says through the roster's own plans. The
//! rosters are real. Keys are only names, and there are no disks or frames, so that a history takes
//! milliseconds.
//!
//! `eclipse` goes on from there: it gives one gateway and the archives real engines, which have to dial.
//! In `siege` that gateway publishes too, on a slow radio, and the rosters have megabytes.

mod cast;
mod eclipse;
mod engines;
mod mesh;
mod operator;
mod plots;
mod siege;
mod thief;

use self::cast::{ADA, ARCHIVES, BEN, CARL, DORA, GATEWAYS, NEWCOMERS};
pub use self::eclipse::run_eclipse;
use self::mesh::Mesh;
pub use self::siege::run_siege;
use self::thief::Thief;
use crate::{Tally, Violation};

/// What is stolen. The operator is `ADA`, and `BEN` is another admin.
const LOOT: [&[usize]; 8] =
    [&[GATEWAYS[0]], &[CARL], &[BEN], &[BEN], &[BEN], &[BEN, CARL], &[BEN, GATEWAYS[0]], &[BEN, DORA]];

/// Plays one seed. With `verbose`, it tells the story on standard error.
pub fn run_theft(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut mesh = Mesh::found(seed, verbose);
    let loot = LOOT[mesh.dice.usize(..LOOT.len())];
    let mut thief = Thief::stealing(&mut mesh, loot);
    play(&mut mesh, &mut thief)?;
    // Another admin may answer first, and then be lost before all have heard it.
    let lost = (loot == [CARL] && mesh.dice.bool()).then_some(BEN);
    // A third has typed `keep`, which waits for a yes all through the response.
    let planned_on = mesh.rosters[DORA].clone();
    operator::respond(&mut mesh, lost.unwrap_or(ADA))?;
    play(&mut mesh, &mut thief)?;
    if let Some(lost) = lost {
        mesh.lose(lost);
        operator::restate_without(&mut mesh, &[lost], false)?;
        play(&mut mesh, &mut thief)?;
        operator::respond(&mut mesh, ADA)?;
    }
    operator::tidy_up(&mut mesh)?;
    operator::say_yes_to_keep(&mut mesh, DORA, &planned_on);
    mesh.check_outcome()?;
    Ok(Tally { objects: mesh.published(), faults: thief.records(), ..Tally::default() })
}

fn play(mesh: &mut Mesh, thief: &mut Thief) -> Result<(), Violation> {
    for _ in 0..mesh.dice.usize(4..20) {
        let (one, other) = (mesh.any_honest(), mesh.any_honest());
        match mesh.dice.u8(..16) {
            0..8 => thief.forge(mesh),
            8..11 => thief.hand_over(mesh, one),
            11..14 => mesh.exchange(one, other),
            14 => mesh.catch_up(GATEWAYS[1], ARCHIVES[0])?,
            _ => mesh.admit_newcomer([ADA, DORA][one % 2], NEWCOMERS[other % NEWCOMERS.len()]),
        }
        mesh.publish(GATEWAYS[1])?;
    }
    Ok(())
}
