//! Meshes that are healthy, but so slow that one object takes more than ten minutes. It must arrive, and no
//! machine may say that it stands still, or blame an archive.

use std::time::Duration;

use blindmesh_sync::{Config, Engine, Keep, Status};
use fastrand::Rng;

use crate::Violation;
use crate::cast::Cast;
use crate::line::Line;
use crate::world::World;

const MIB: usize = 1 << 20;
/// 64 kbit/s.
const THIN: u64 = 8_000;
const FAST: u64 = 10_000_000;
const OBJECT_BYTES: usize = 16 * MIB;
const UNTRUE: [&str; 3] = ["no_progress", "slow_archive", "audit_failed"];
const STEP_S: u64 = 5;
const LONGEST_S: u64 = 4 * 3_600;

/// The analyst is machine 0, the archives follow, and the gateway is the last.
struct Scene {
    world: World,
    gateway: usize,
    saved: u64,
}

impl Scene {
    /// `rate` is given each machine's number.
    fn new(archives: usize, rate: impl Fn(usize) -> u64) -> Result<Self, Violation> {
        let mut world = World::of(Cast { analysts: 1, archives, gateways: 1 }, Rng::with_seed(1), false);
        let gateway = archives + 1;
        for n in 0..=gateway {
            let machine = &mut world.machines[n];
            machine.config = Config::for_role(machine.role);
            machine.config.keep = if n == gateway { Keep::Own } else { Keep::All };
            machine.line = Line::new(if n == gateway { 600 } else { 40 }, rate(n), rate(n));
            world.stop(n, false)?;
            world.start(n);
        }
        world.run_for(Duration::from_secs(60))?;
        Ok(Self { world, gateway, saved: 0 })
    }

    fn save(&mut self, bytes: usize) -> Result<(), Violation> {
        let (world, plaintexts) = (&mut self.world, [vec![0; bytes]]);
        let saved =
            world.machines[self.gateway].save(&plaintexts, &mut world.dice).expect("the disk is sound");
        world.ledger.save(saved[0], self.gateway, &plaintexts[0], world.now);
        self.saved += 1;
        world.drive(world.process(self.gateway).expect("it runs"), Engine::saved)
    }

    /// The radio is up for the first `up_s` of every `period_s`, and a hook says when it comes up.
    fn keep_spells(&mut self, second: u64, up_s: u64, period_s: u64) -> Result<(), Violation> {
        let (world, gateway) = (&mut self.world, self.gateway);
        world.machines[gateway].side = u8::from(second % period_s >= up_s);
        if second % period_s == up_s {
            world.cut(|here, _| here == gateway);
        }
        if second.is_multiple_of(period_s) { world.nudge(gateway) } else { Ok(()) }
    }

    /// Calls `meanwhile` every few seconds until all that has been saved is everywhere, and says how many seconds that took.
    fn finish(
        &mut self,
        mut meanwhile: impl FnMut(&mut Self, u64) -> Result<(), Violation>,
    ) -> Result<u64, Violation> {
        for second in (0..LONGEST_S).step_by(STEP_S as usize) {
            meanwhile(self, second)?;
            self.world.run_for(Duration::from_secs(STEP_S))?;
            let statuses = Vec::from_iter((0..=self.gateway).map(|n| self.status(n)));
            for Status { name, alerts, .. } in &statuses {
                let untrue = alerts.iter().find(|alert| UNTRUE.contains(&alert.code.as_str()));
                assert!(untrue.is_none(), "{name}, after {second} s: {untrue:?}");
            }
            let has_all = |status: &Status| status.objects.held == self.saved;
            if statuses[self.gateway].objects.unreplicated == 0
                && statuses[..self.gateway].iter().all(has_all)
            {
                return Ok(second);
            }
        }
        panic!("it never reached every machine");
    }

    fn status(&mut self, machine: usize) -> Status {
        self.world.call((machine, self.world.machines[machine].life), Engine::status)
    }
}

#[test]
fn a_radio_of_one_kilobyte_a_second_tries_few_archives_and_ends_its_upload() -> Result<(), Violation> {
    let mut scene = Scene::new(5, |n| if n > 5 { 1_000 } else { FAST })?;
    scene.save(3 * MIB)?;
    let seconds = scene.finish(|_, _| Ok(()))?;
    assert!(seconds < 4_000 && scene.status(6).counters.archives_left <= 4, "{seconds}");
    Ok(())
}

#[test]
fn so_does_one_that_is_up_for_two_minutes_at_a_time() -> Result<(), Violation> {
    let mut scene = Scene::new(8, |n| if n > 8 { 1_000 } else { FAST })?;
    scene.save(2 * MIB)?;
    scene.finish(|scene, second| scene.keep_spells(second, 120, 300)).map(drop)
}

#[test]
fn a_third_copy_that_takes_half_an_hour_is_progress_at_both_ends() -> Result<(), Violation> {
    (2..=3).try_for_each(|thin| with_one_thin_line(3, thin).map(drop))
}

#[test]
fn a_laptop_that_stumbles_on_a_thin_line_does_not_fetch_an_object_twice_over() -> Result<(), Violation> {
    let seconds = with_one_thin_line(4, 0)?;
    assert!(seconds < 3 * OBJECT_BYTES as u64 / THIN / 2, "{seconds}");
    Ok(())
}

#[test]
fn an_archive_that_falls_ever_further_behind_is_not_standing_still() -> Result<(), Violation> {
    let mut scene = Scene::new(4, |n| if n == 1 { THIN } else { FAST })?;
    scene
        .finish(
            |scene, second| if second % 200 == 0 && second < 1_500 { scene.save(3 * MIB) } else { Ok(()) },
        )
        .map(drop)
}

fn with_one_thin_line(archives: usize, thin: usize) -> Result<u64, Violation> {
    let usual = |n| if n > archives { 100_000 } else { FAST };
    let mut scene = Scene::new(archives, |n| if n == thin { THIN } else { usual(n) })?;
    scene.save(OBJECT_BYTES)?;
    scene.finish(|_, _| Ok(()))
}
