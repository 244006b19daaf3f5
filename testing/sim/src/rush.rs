//! Archives that share work among writes, and confirm them in one round, still miss no write in a certain read.
//!
//! Three seeds in four play other modes' stories, with every archive in a rush. The rest have the clerks reach just a quorum.
//! Half of those play the race that a second round guards against: an archive stores an announcement, loses its disk, and catches
//! up from others that have yet to get it. In the other half, the read comes while the announcement is still in the trays.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_sync::quorum::quorum_of;
use fastrand::Rng;

use crate::cast::{self, ADMINS, Cast};
use crate::liar::{Liar, Lie};
use crate::line::Line;
use crate::machine::Machine;
use crate::quorums::{self, SECOND};
use crate::shares::Terms;
use crate::world::World;
use crate::{Tally, Violation};

/// Plays one seed.
pub fn run_rush(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    match seed % 4 {
        0 => play_narrowly(seed, verbose),
        1 => quorums::play_with(seed, verbose, false, hurry),
        2 => quorums::play_on(Terms::draw, seed, verbose, true, hurry),
        _ => {
            let mut dice = Rng::with_seed(seed);
            let cast = Cast { archives: dice.usize(3..=9), ..Cast::draw(&mut dice) };
            let mut world = World::of(cast, dice, verbose);
            world.machines.iter_mut().for_each(hurry);
            (0..world.machines.len()).try_for_each(|machine| world.restart_cleanly(machine))?;
            crate::play(world, false)
        }
    }
}

fn hurry(machine: &mut Machine) {
    machine.config.is_always_rushed = machine.role == Role::Archive;
}

fn play_narrowly(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let cast = Cast { analysts: ADMINS + 1, archives: dice.usize(9..=11), gateways: 1 };
    let (recovery, mut machines) = cast::found_on(&Terms::default(), cast, &mut dice);
    machines.iter_mut().for_each(|machine| quorums::calm(machine, &mut dice));
    machines.iter_mut().for_each(hurry);
    let mut world = World::among(recovery, machines, dice, verbose);
    let gateway = world.pick(|it| it.role == Role::Gateway).expect("there is a gateway");

    // The clerks reach just a quorum.
    let mut archives = world.archives();
    archives.sort_by_key(|&it| world.machines[it].id());
    let (quorum, rest) = archives.split_at(quorum_of(archives.len()));
    let (clerks, &[liar, forgetter], late) = (&quorum[..3], &quorum[3..5], &quorum[5..]) else {
        unreachable!("the slice has two")
    };
    // So the clerks are each other's partners too, and the others hear of a write from their calls alone.
    for &archive in &archives {
        let delay_ms = if clerks.contains(&archive) { 2 } else { world.dice.u64(30..60) };
        world.machines[archive].line = Line::new(delay_ms, 10_000_000, 10_000_000);
    }
    world.fault(liar, "lies");
    world.ledger.liars.insert(world.machines[liar].id());
    world.liar = Some(Liar::telling(liar, Lie::HidesAnnouncements));
    world.join_all(4 * SECOND)?;
    let is_with_clerks = |a, b| {
        [(a, b), (b, a)]
            .into_iter()
            .any(|(clerk, other)| clerks.contains(&clerk) && (quorum.contains(&other) || other == gateway))
    };
    world.keep_links(is_with_clerks)?;
    // After these the clerks know each archive's spell, and which are gone.
    for _ in 0..3 {
        let wait = world.save_and_wait(gateway)?;
        world.await_end(wait)?;
    }
    let mut heard = BTreeSet::from_iter(rest.iter().copied().chain([liar, forgetter]));
    if seed.is_multiple_of(8) {
        let wait = world.save_and_wait(gateway)?;
        world.await_end(wait)?;
        world.keep_links(|_, _| false)?;
        if seed.is_multiple_of(16) {
            heard.extend(late);
            late.iter().chain([&forgetter]).try_for_each(|&archive| world.restart(archive))?;
        }
    } else {
        if world.dice.bool() {
            world.take_image(forgetter);
        }

        let until = world.now + Duration::from_millis(world.dice.u64(3_500..4_800));
        world.fault(gateway, format_args!("== writes, and {late:?} hear of it late"));
        world
            .network
            .stalled
            .extend(clerks.iter().flat_map(|&from| late.iter().map(move |&to| ((from, to), until))));
        let wait = world.save_and_wait(gateway)?;
        let pause = Duration::from_millis(world.dice.u64(700..2_200));
        world.run_for(pause)?;
        let is_a_source = |it| it == liar || late.contains(&it) || rest.contains(&it);
        world.keep_links(|a, b| match (a == forgetter, b == forgetter) {
            (true, _) => is_a_source(b),
            (_, true) => is_a_source(a),
            _ => is_with_clerks(a, b),
        })?;
        world.lose_disk(forgetter)?;
        world.redial()?;
        world.await_end(wait)?;
    }
    world.read_among(&heard)?;
    world.reform_liar()?;
    world.join_all(SECOND)?;
    world.run_until(World::check_quorum_is_back)?;
    Ok(world.tally)
}

impl World {
    /// Has a machine that runs take up its settings.
    fn restart_cleanly(&mut self, machine: usize) -> Result<(), Violation> {
        if self.process(machine).is_some() {
            self.stop(machine, false)?;
            self.start(machine);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seven archives and one gateway, which has had a write confirmed.
    fn settled(prepare: fn(&mut Machine)) -> Result<(World, usize), Violation> {
        let mut dice = Rng::with_seed(1);
        let cast = Cast { analysts: ADMINS + 1, archives: 7, gateways: 1 };
        let (recovery, mut machines) = cast::found_on(&Terms::default(), cast, &mut dice);
        machines.iter_mut().for_each(|machine| quorums::calm(machine, &mut dice));
        machines.iter_mut().for_each(prepare);
        let mut world = World::among(recovery, machines, dice, false);
        world.join_all(4 * SECOND)?;
        let gateway = world.pick(|it| it.role == Role::Gateway).expect("there is a gateway");
        time_a_write(&mut world, gateway)?;
        Ok((world, gateway))
    }

    fn time_a_write(world: &mut World, gateway: usize) -> Result<Duration, Violation> {
        let (began, before, wait) = (world.now, world.tally.announced, world.save_and_wait(gateway)?);
        world.await_end(wait)?;
        assert_eq!(world.tally.announced, before + 1);
        Ok(world.now - began)
    }

    #[test]
    fn a_wait_behind_a_busy_logger_does_not_sit_out_the_gap_when_a_holder_dies() -> Result<(), Violation> {
        for victim in 0..7 {
            let (mut world, gateway) = settled(|_| ())?;
            let log = |world: &mut World| {
                let rows = [vec![0; 50]];
                world.machines[gateway].save(&rows, &mut world.dice).expect("its card is sound");
                world.drive(world.process(gateway).expect("it runs"), |engine, now| engine.saved(now))?;
                world.run_for(SECOND / 5)
            };
            (0..45).try_for_each(|_| log(&mut world))?;
            world.stop(world.archives()[victim], false)?;
            let (began, before) = (world.now, world.tally.announced);
            world.save_and_wait(gateway)?;
            while world.tally.announced == before {
                assert!(world.now < began + 6 * SECOND, "archive {victim}");
                log(&mut world)?;
            }
        }
        Ok(())
    }

    #[test]
    fn writes_in_a_rush_are_confirmed_though_the_clerks_fall_silent() -> Result<(), Violation> {
        let (mut world, gateway) = settled(hurry)?;
        let mut archives = world.archives();
        archives.sort_by_key(|&it| world.machines[it].id());
        archives[..2].iter().try_for_each(|&clerk| world.stop(clerk, true))?;
        (0..3).try_for_each(|_| time_a_write(&mut world, gateway).map(drop))
    }
}
