//! Doing what an event says to disks, after taking note of what was on them.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;

use super::machine::{Life, Machine};
use super::stage::Stage;
use crate::dataset::Draw;
use crate::disks;
use crate::harness::{Role, copy_folder};

impl Stage {
    /// Keeps the evidence on a disk that nothing is writing to, which a restart might tidy away.
    pub(super) fn examine(&self, machine: &Machine, then_harmed: bool) -> Result<()> {
        match machine.name.role {
            Role::Archive => {
                let holdings = disks::audit(machine.node.dir(), self.recovery.mesh_id())?.holdings;
                self.record.custody(machine.name.number).looked(holdings, then_harmed);
            }
            Role::Gateway => {
                let image = self.image(machine)?;
                self.seized.lock().push(image);
            }
            Role::Analyst | Role::Guest => {}
        }
        Ok(())
    }

    pub(super) fn wipe(&self, machine: &Machine) -> Result<()> {
        self.examine(machine, true)?;
        machine.node.wipe()?;
        if machine.name.role == Role::Gateway {
            self.record.update(machine.name.number, |book| book.lose(|_| true));
        }
        Ok(())
    }

    pub(super) fn snapshot(&self, machine: &Machine) -> Result<()> {
        let image = self.image(machine)?;
        if let Some((older, _)) = self.snapshots.lock().insert(machine.name, (image, Instant::now())) {
            fs::remove_dir_all(older)?;
        }
        Ok(())
    }

    pub(super) fn roll_back(&self, machine: &Machine) -> Result<()> {
        let Some((image, taken_at)) = self.snapshots.lock().get(&machine.name).cloned() else {
            self.record.could_not_apply(format!("the rollback of {}, which had no snapshot", machine.name));
            return Ok(());
        };
        self.examine(machine, true)?;
        machine.node.wipe()?;
        copy_folder(&image, machine.node.dir())?;
        // An image is on the disk for good; a later power cut must not take it back.
        rustix::fs::syncfs(fs::File::open(machine.node.dir())?)?;
        if machine.name.role == Role::Gateway {
            self.record.update(machine.name.number, |book| book.lose(|save| save.at > taken_at));
        }
        Ok(())
    }

    /// A running node is frozen for as long as it takes, and is told nothing.
    pub(super) fn corrupt(&self, machine: &Machine, share: f64) -> Result<()> {
        let running = machine.condition().life == Life::Up;
        machine.node.pause();
        self.examine(machine, true)?;
        let mut rng = self.dataset.rng(
            Draw::Damage,
            machine.name.number * Role::ALL.len() + Role::ALL.partition_point(|&it| it < machine.name.role),
        );
        let damaged = disks::corrupt(machine.node.dir(), self.recovery.mesh_id(), share, &mut rng)?;
        self.record.note(format_args!("{} objects rot on {}", damaged.len(), machine.name));
        if damaged.is_empty() {
            self.record.could_not_apply(format!("the corruption of {}, which held nothing", machine.name));
        }
        *self.record.damaged.lock() += damaged.len();
        if machine.name.role == Role::Archive {
            self.rotted.lock().entry(machine.name).or_default().extend(&damaged);
        }
        match machine.name.role {
            Role::Gateway => self.record.update(machine.name.number, |book| book.rot(damaged)),
            Role::Archive if running => self.record.custody(machine.name.number).runs_again(Instant::now()),
            _ => {}
        }
        if running {
            machine.node.resume();
        }
        Ok(())
    }

    fn image(&self, machine: &Machine) -> io::Result<PathBuf> {
        let image = tempfile::Builder::new()
            .prefix(&format!("{}.image-", machine.name))
            .tempdir_in(self.fleet.root())?
            .keep();
        copy_folder(machine.node.dir(), &image)?;
        Ok(image)
    }
}
