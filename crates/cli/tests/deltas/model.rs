//! Seeded lives of a real gateway whose files keep changing. The seed picks the events, and not their timing.
//!
//! Every version must read as a state that its file had, and may fail to only if it was saved before a loss was known. The
//! next version of each file must always read. `BLINDMESH_SEEDS=N` plays N lives.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, ensure};
use blindmesh_lab::harness::{at_most, copy_folder, noise_bytes, wait_until};

use crate::{Result, Site, with_insertion};

const NAMES: [&str; 3] = ["a.db", "b.db", "copy.db"];
const STEPS: usize = 50;

struct Life {
    site: Site,
    draws: std::vec::IntoIter<u8>,
    files: BTreeMap<&'static str, Vec<u8>>,
    /// Every state that each file has had, and the versions that have been compared with those.
    states: Vec<(&'static str, Vec<u8>)>,
    checked: Vec<String>,
    /// What is saved and not yet checked, by id, with its bytes if they are known.
    unchecked: Vec<(String, Option<Vec<u8>>)>,
    /// Whether the watcher has nothing else to save. A gateway lists no names, so only then is a new id surely the file's.
    is_idle: bool,
    /// Whether an object has been spoilt, and the gateway may not know yet.
    has_rot: bool,
    image_has_rot: bool,
    /// The same of a card that has been taken out since. That excuses its own versions, and none that is saved later.
    had_rot: bool,
    story: Vec<&'static str>,
}

impl Life {
    fn draw(&mut self, below: usize) -> usize {
        self.draws.by_ref().take(4).fold(0, |sum, byte| sum << 8 | usize::from(byte)) % below
    }

    fn put(&mut self, name: &'static str, file: Vec<u8>) -> Result {
        self.unchecked.push((self.site.save(name, &file)?, self.is_idle.then(|| file.clone())));
        self.states.push((name, file.clone()));
        self.files.insert(name, file);
        Ok(())
    }

    fn edit(&mut self, name: &'static str) -> Result {
        let seed = self.draw(1 << 30) as u64;
        let mut file = self.files.remove(name).unwrap_or_else(|| noise_bytes(seed, 330_000));
        let at = self.draw(file.len() - 2000);
        file.splice(at..at + self.draw(2000), noise_bytes(seed + 1, self.draw(2000)));
        self.put(name, file)
    }

    fn step(&mut self) -> Result<&'static str> {
        let (name, is_online, choice) = (NAMES[self.draw(3)], self.draw(2) == 0, self.draw(24));
        let (data, image) = (self.site.gateway().data_dir(), self.site.fleet.root().join("image"));
        self.is_idle &= matches!(choice, 0..8 | 12..15);
        match choice {
            0..8 => return self.edit(name).map(|()| "edit"),
            8..12 => return self.site.record("w.nc", 20).map(|_| "record"),
            12 => {
                return self
                    .put("copy.db", with_insertion(&self.files["a.db"], 300_000 + self.states.len()))
                    .map(|()| "copy");
            }
            13 | 14 => {
                self.files.remove(name);
                return self.edit(name).map(|()| "replace");
            }
            15 | 16 => return self.check().map(|()| "check"),
            _ => self.site.gateway().kill(),
        }
        let event = match choice {
            // No memo is made durable, so a power cut may leave any start of each.
            17 => {
                for memo in self.site.memos() {
                    let bytes = fs::read(&memo)?;
                    fs::write(memo, &bytes[..bytes.len().min(self.draw(2 * bytes.len() + 1))])?;
                }
                "power cut"
            }
            18 | 19 => {
                self.has_rot |= self.site.rot_outbox()?;
                "rot"
            }
            20 | 21 if image.exists() => {
                fs::remove_dir_all(&data)?;
                fs::rename(&image, &data)?;
                self.unchecked.clear();
                (self.had_rot, self.has_rot) = (self.had_rot || self.has_rot, self.image_has_rot);
                "old card"
            }
            20 | 21 => {
                copy_folder(&data, &image)?;
                self.image_has_rot = self.has_rot;
                "image"
            }
            _ => "kill",
        };
        self.site.restart(is_online).map(|()| event)
    }

    /// Once the gateway has sent all, it knows of every loss.
    fn check(&mut self) -> Result {
        self.site.restart(true)?;
        self.read_back()?;
        (self.is_idle, self.has_rot, self.had_rot) = (!self.has_rot && !self.had_rot, false, false);
        NAMES.into_iter().try_for_each(|name| self.edit(name))?;
        self.read_back()?;
        let (site, record) = (&self.site, fs::read(self.site.folder.join("w.nc"))?);
        let mut files = self.files.iter().map(|(name, bytes)| (*name, bytes)).chain([("w.nc", &record)]);
        files.try_for_each(|(name, bytes)| site.wait_to_read_despite_a_loss(name, bytes))
    }

    fn read_back(&mut self) -> Result {
        // A `sync` fails until a loss is written off.
        let gateway = self.site.gateway();
        wait_until("all to be sent", || {
            gateway.output(gateway.command(["write-off"])).ok();
            Ok(gateway.sync().is_ok())
        })?;
        for (id, bytes) in std::mem::take(&mut self.unchecked) {
            self.compare(&id, self.has_rot, |read| bytes.is_none_or(|bytes| bytes == read))?;
        }
        for name in NAMES {
            for id in self.site.versions(name)? {
                if !self.checked.contains(&id) {
                    self.compare(&id, self.has_rot || self.had_rot, |read| {
                        self.states.contains(&(name, read))
                    })?;
                    self.checked.push(id);
                }
            }
        }
        Ok(())
    }

    fn compare(&self, id: &str, may_be_lost: bool, is_right: impl FnOnce(Vec<u8>) -> bool) -> Result {
        match self.site.analyst().get(id) {
            Ok(read) => ensure!(is_right(read), "{id} has other bytes than were saved"),
            Err(error) => ensure!(may_be_lost, "{id} cannot be read, though nothing was lost: {error}"),
        }
        Ok(())
    }
}

fn live(seed: u64) -> Result {
    let (files, states, checked, unchecked, is_idle, has_rot, image_has_rot, had_rot, story) =
        Default::default();
    let (site, draws) = (Site::new()?, noise_bytes(seed, 1 << 16).into_iter());
    let mut life = Life {
        site,
        draws,
        files,
        states,
        checked,
        unchecked,
        is_idle,
        has_rot,
        image_has_rot,
        had_rot,
        story,
    };
    life.site.restart(seed.is_multiple_of(2))?;
    life.site.record("w.nc", 300_000)?;
    life.edit("a.db")?;
    let lived = (0..STEPS).try_for_each(|_| life.step().map(|event| life.story.push(event)));
    lived.and_then(|()| life.check()).with_context(|| format!("seed {seed}, after {:?}", life.story))
}

#[test]
fn no_kill_power_cut_old_card_or_loss_leaves_a_file_unreadable() -> Result {
    let seeds = Vec::from_iter(0..std::env::var("BLINDMESH_SEEDS").map_or(Ok(3), |count| count.parse())?);
    at_most(6, &seeds, |&seed| live(seed)).into_iter().collect()
}
