//! Keeping the mailbag on the disk. It is written whole, by a job of its own, so no receipt waits for it.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use blindmesh_store::{Disk, files};
use bytes::Bytes;

use super::drawer::Drawer;
use super::{Finished, Mail, Mailbag};
use crate::Now;
use crate::cx::Cx;
use crate::job::{Effort, Outcome};
use crate::wire::blob;

const FILE: &str = "mailbag";
/// What comes before the drawer's mail, if there is any.
const DIVIDER: &[u8] = &[];
const LEAST_PAUSE: Duration = Duration::from_secs(2);
/// Saves that nobody waits for are spaced so as to write no more than this. Other machines have what a crash undoes.
const UNHURRIED_BYTES_PER_S: u32 = 10_000;

#[derive(minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
struct Stored(#[cbor(n(0), with = "blob")] Bytes);

#[derive(Default)]
pub(super) struct BagFile {
    /// The edition that the disk has, and the last that it was asked to take.
    saved: u64,
    tried: u64,
    is_saving: bool,
    next_unhurried: Now,
    /// The same as `saved`, for the writers. A flush may come while a job is under way.
    written: Arc<Mutex<u64>>,
}

impl BagFile {
    /// Blocks. A file that cannot be read is as good as none. It gives the mail, and then what was in the drawer.
    pub fn load(cx: &Cx) -> (Mailbag, Drawer) {
        let file = cx.store.load_file(FILE).ok().flatten().unwrap_or_default();
        let stored: Vec<Stored> = minicbor::decode(&file).unwrap_or_default();
        let mut stored = stored.into_iter().map(|it| it.0);
        let bag = stored.by_ref().take_while(|it| *it != DIVIDER).filter_map(Mail::parse).collect();
        (bag, stored.filter_map(Mail::parse).collect())
    }

    pub fn having(edition: u64) -> Self {
        Self { saved: edition, tried: edition, ..Self::default() }
    }

    /// Whether the disk has taken this edition. `None` until it has been tried.
    pub fn has(&self, edition: u64) -> Option<bool> {
        (self.tried >= edition).then_some(self.saved >= edition)
    }

    /// Whether to begin a save of this edition. `awaited` is the latest that somebody waits for.
    pub fn is_due(&self, now: Now, edition: u64, awaited: u64) -> bool {
        !self.is_saving && self.saved < edition && (self.tried < awaited || now >= self.next_unhurried)
    }

    pub fn begin_save<'a>(
        &mut self,
        cx: &mut Cx,
        edition: u64,
        mail: impl Iterator<Item = &'a Mail>,
        drawer: &Drawer,
    ) {
        let (disk, written, stored) = (cx.store.disk().clone(), self.written.clone(), stored(mail, drawer));
        let bytes: u64 = stored.iter().map(|it| it.0.len() as u64).sum();
        self.next_unhurried = cx.now + LEAST_PAUSE.max(Duration::from_secs(bytes) / UNHURRIED_BYTES_PER_S);
        self.is_saving = true;
        cx.run(Effort::Disk, move || {
            Outcome::Orders(Finished::Saved(edition, write(&*disk, &written, edition, &stored)))
        });
    }

    pub fn on_saved(&mut self, edition: u64, is_saved: bool) {
        self.is_saving = false;
        self.note(edition, is_saved);
    }

    /// Blocks.
    pub fn flush<'a>(
        &mut self,
        cx: &Cx,
        edition: u64,
        mail: impl Iterator<Item = &'a Mail>,
        drawer: &Drawer,
    ) {
        if self.saved < edition {
            self.note(edition, write(&**cx.store.disk(), &self.written, edition, &stored(mail, drawer)));
        }
    }

    fn note(&mut self, edition: u64, is_saved: bool) {
        self.tried = self.tried.max(edition);
        if is_saved {
            self.saved = self.saved.max(edition);
        }
    }
}

fn stored<'a>(mail: impl Iterator<Item = &'a Mail>, drawer: &Drawer) -> Vec<Stored> {
    let store = |it: &Mail| Stored(it.bytes().clone());
    let divider = drawer.iter().next().map(|_| Stored(DIVIDER.into()));
    mail.map(store).chain(divider).chain(drawer.iter().map(store)).collect()
}

fn write(disk: &dyn Disk, written: &Mutex<u64>, edition: u64, stored: &[Stored]) -> bool {
    let mut written = written.lock().unwrap_or_else(PoisonError::into_inner);
    if *written < edition {
        match files::save(disk, FILE, &minicbor::to_vec(stored).expect("a Vec takes any write")) {
            Ok(()) => *written = edition,
            Err(error) => tracing::debug!(%error, "the mailbag could not be saved"),
        }
    }
    *written >= edition
}
