//! The real engine and store, on simulated disks and links, in virtual time. A seed replays a run.
//!
//! A run has three acts. Machines save objects while faults rain down. Then everything is healed but
//! the liar, and every saved object must become replicated. Then the liar reforms, and all must converge.

mod cards;
mod cast;
mod confirming;
mod erasure;
mod faults;
mod hiding;
#[cfg(test)]
mod idle;
mod ledger;
mod liar;
mod line;
mod lists;
#[cfg(test)]
mod long_copies;
mod losses;
mod machine;
mod mishaps;
mod multitude;
mod network;
#[cfg(test)]
mod overload;
mod processors;
mod quorums;
mod reads;
#[cfg(test)]
mod refills;
mod region;
mod rush;
#[cfg(test)]
mod scenes;
mod shares;
#[cfg(test)]
mod slow_meshes;
#[cfg(test)]
mod speeds;
mod starts;
mod theft;
#[cfg(test)]
mod thin_lines;
mod tricks;
mod verdict;
mod world;

use std::time::Duration;

pub use confirming::run_confirming;
pub use erasure::run_erasure;
pub use hiding::run_hiding;
pub use ledger::Violation;
pub use lists::run_lists;
pub use losses::{run_losses, run_proofs};
pub use mishaps::run_mishaps;
pub use multitude::run_multitude;
pub use quorums::run_quorums;
pub use reads::run_reads;
pub use region::run_region;
pub use rush::run_rush;
pub use shares::{run_reads_of_shares, run_shares};
pub use starts::run_starts;
pub use theft::{run_eclipse, run_siege, run_theft};
pub use tricks::run_tricks;
use world::World;

/// What a run that kept every promise did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Objects saved.
    pub objects: u64,
    /// Faults injected.
    pub faults: u64,
    /// Rewraps made.
    pub rewraps: u64,
    /// The most syncs that a gateway took to hear of the response to a theft.
    pub syncs_to_hear: u64,
    /// Waits that ended with three signatures.
    pub announced: u64,
    /// Deltas that were confirmed once a base that had rotted was mended.
    pub mended_bases: u64,
    /// The bytes of bodies that producers sent because an archive asked for them.
    pub resent_bytes: u64,
    /// Writes that were rightly called lost.
    pub proved_losses: u64,
    /// Reads that were certain, and so were checked.
    pub certain_reads: u64,
    /// Reads by the real reader that gave an answer, and so were checked.
    pub user_reads: u64,
    /// Those that it refused.
    pub refused_reads: u64,
    /// Frames delivered.
    pub frames: u64,
    /// A hash of every byte sent and when. Two runs of one seed have the same.
    pub trace: u64,
}

/// Plays one seed. With `verbose`, it tells the story on standard error.
pub fn run(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    play(World::found(seed, verbose), false)
}

/// The same, while producers' cards fail their reads. Those faults last until all else has been sent.
pub fn run_cards(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    play(World::found(seed, verbose), true)
}

/// The same, while gateways give each object a priority at random. Odd seeds play the story that has the real reader.
pub fn run_priorities(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    if seed % 2 == 1 {
        return quorums::play_with(seed, verbose, true, machine::Machine::use_priorities);
    }
    let mut world = World::found(seed, verbose);
    world.machines.iter_mut().for_each(machine::Machine::use_priorities);
    play(world, false)
}

/// The same as [`run`], among more archives than tell each other everything at once.
pub fn run_crowd(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut dice = fastrand::Rng::with_seed(seed);
    let cast = cast::Cast { archives: dice.usize(7..=14), ..cast::Cast::draw(&mut dice) };
    play(World::of(cast, dice, verbose), false)
}

fn play(mut world: World, has_bad_cards: bool) -> Result<Tally, Violation> {
    for _ in 0..world.dice.usize(10..60) {
        world.act()?;
        if has_bad_cards && world.dice.bool() {
            world.harm_card();
        }
        let pause_ms = [20, 300, 3_000][world.dice.usize(..3)];
        let pause = Duration::from_millis(world.dice.u64(..pause_ms));
        world.run_for(pause)?;
    }
    world.heal()?;
    world.run_until(World::check_drained)?;
    if has_bad_cards {
        world.mend_cards()?;
    }
    world.reform_liar()?;
    world.run_until_converged(World::check_converged)?;
    world.check_disks()?;
    Ok(world.tally)
}
