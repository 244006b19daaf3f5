//! How long copies take beside what the archives' lines allow, by the simulator's clock.
//!
//! `cargo test --release -p blindmesh-sim shares::benchmarks -- --ignored --nocapture`

use std::time::Duration;

use super::mesh::*;
use super::*;
use crate::line::Line;

const KEPT_COPIES: u8 = 6;
const STEP: Duration = Duration::from_millis(500);

/// Archives at five sites, on equal lines.
fn mesh_of(archives: usize, gateways: usize, down_bytes_per_s: u64, up_bytes_per_s: u64) -> Outcome<Mesh> {
    let archives = (0..archives).map(|n| (Some(format!("site-{}", n % 5)), offer(AMPLE_ROOM))).collect();
    Mesh::on_lines(Terms { copies: Some(KEPT_COPIES), archives }, gateways, |role| match role {
        Role::Archive => Line::new(30, down_bytes_per_s, up_bytes_per_s),
        _ => Line::new(50, 2_500_000, 2_500_000),
    })
}

impl Mesh {
    /// The seconds until so many objects have all their copies.
    fn time_until_copied(&mut self, objects: usize) -> Outcome<f64> {
        let began = self.world.now;
        while self.world.status_of(ADMIN).copies[KEPT_COPIES.into()..].iter().sum::<u64>() < objects as u64 {
            self.world.run_for(STEP)?;
            if std::env::var("V").is_ok() && (self.world.now - began).as_millis() % 5000 == 0 {
                let a = self.running_archives();
                println!(
                    "{:?} {:?} up {:?}",
                    self.world.now - began,
                    &self.world.status_of(ADMIN).copies[..10],
                    Vec::from_iter(
                        a.iter().take(20).map(|&n| self.world.machines[n].line.up.carried_bytes / 100_000)
                    )
                );
            } //DBG
            assert!(self.world.now < began + 30 * MINUTE);
        }
        Ok((self.world.now - began).as_secs_f64())
    }

    fn save_on_each(&mut self, objects: usize, bytes: usize) -> Outcome<usize> {
        for gateway in self.gateways.clone() {
            (0..objects).try_for_each(|_| self.save(gateway, bytes).map(drop))?;
        }
        Ok(objects * self.gateways.len())
    }

    fn mean_copies(&self) -> f64 {
        let holders = self.holders();
        holders.values().map(BTreeSet::len).sum::<usize>() as f64 / holders.len() as f64
    }
}

#[test]
#[ignore = "a benchmark"]
fn repair_of_a_lost_archive() -> Outcome {
    const ARCHIVES: usize = 20;
    const OBJECT_BYTES: usize = 50_000;
    const UP_BYTES_PER_S: u64 = 62_500;
    let mut mesh = mesh_of(ARCHIVES, 300, 4 * UP_BYTES_PER_S, UP_BYTES_PER_S)?;
    let mut objects = 0;
    for _ in 0..20 {
        objects += mesh.save_on_each(1, OBJECT_BYTES)?;
        mesh.time_until_copied(objects)?;
    }
    let is_short = |on: &&BTreeSet<usize>| on.contains(&1) && on.len() == KEPT_COPIES.into();
    let lost_bytes = mesh.holders().values().filter(is_short).count() * OBJECT_BYTES;
    let floor_s = lost_bytes as f64 / ((ARCHIVES - 1) as u64 * UP_BYTES_PER_S) as f64;
    mesh.begin_removing(&[1])?;
    let took_s = mesh.time_until_copied(objects)?;
    println!("{took_s} s, where the lines allow {floor_s:.1} s: {:.2} times", took_s / floor_s);
    Ok(())
}

#[test]
#[ignore = "a benchmark"]
fn drain_that_is_bound_by_the_archives_lines() -> Outcome {
    const OBJECT_BYTES: usize = 50_000;
    const BYTES_PER_S: u64 = 250_000;
    for archives in [20, 80] {
        let mut mesh = mesh_of(archives, 400, BYTES_PER_S, BYTES_PER_S)?;
        let objects = mesh.save_on_each(10, OBJECT_BYTES)?;
        let took_s = mesh.time_until_copied(objects)?;
        let floor_s = (usize::from(KEPT_COPIES) * objects * OBJECT_BYTES) as f64
            / (archives as u64 * BYTES_PER_S) as f64;
        mesh.world.run_for(3 * MINUTE)?;
        println!(
            "{archives} archives: {took_s} s, where the lines allow {floor_s} s; {:.2} copies",
            mesh.mean_copies()
        );
    }
    Ok(())
}
