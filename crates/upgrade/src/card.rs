//! Where the two slots are kept. Each has a program, and a small label that says what that is.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use blindmesh_platform::files::{create_private_dir, drop_cache, open_private, sync_dir};
use blindmesh_platform::launch::create_program;

const MOST_LABEL_BYTES: u64 = 4 << 10;

/// One of the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are alike")]
pub enum Slot {
    A,
    B,
}

/// What [`Slots`](crate::Slots) needs of a disk. Each change is durable once it has returned.
pub trait Card {
    /// It fails with [`ErrorKind::NotFound`] only if there is none, and so does [`program`](Self::program).
    fn label(&self, slot: Slot) -> io::Result<Vec<u8>>;
    /// Replaces or removes a label. A power cut leaves the old or the new.
    fn set_label(&self, slot: Slot, label: Option<&[u8]>) -> io::Result<()>;
    /// Opens a slot's program.
    fn program(&self, slot: Slot) -> io::Result<Box<dyn Read + '_>>;
    /// Replaces a program. A power cut may leave anything.
    fn set_program(
        &self,
        slot: Slot,
        write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()>;
    /// Frees a program's room, if there is one.
    fn remove_program(&self, slot: Slot) -> io::Result<()>;
}

/// The folder `programs`, in a node's folder.
#[derive(Clone, Debug)]
pub struct Dir(PathBuf);

impl Slot {
    /// Both.
    pub const BOTH: [Self; 2] = [Self::A, Self::B];

    pub(crate) fn other(self) -> Self {
        if self == Self::A { Self::B } else { Self::A }
    }
}

impl Dir {
    /// That of the node in `folder`. It touches nothing.
    pub fn of(folder: &Path) -> Self {
        Self(folder.join("programs"))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Where a slot's program is.
    pub fn path_of(&self, slot: Slot) -> PathBuf {
        self.0.join(if slot == Slot::A { "blindmesh-a" } else { "blindmesh-b" })
    }

    /// Whether either slot has a label. It opens nothing.
    pub fn has_labels(&self) -> bool {
        Slot::BOTH
            .into_iter()
            .any(|slot| self.path_of(slot).with_extension("label").symlink_metadata().is_ok())
    }

    /// Makes it, durably, unless the node's folder has gone.
    pub fn create(&self) -> io::Result<()> {
        let folder = self.0.parent().unwrap_or(&self.0);
        if !self.0.is_dir() {
            fs::metadata(folder)?;
            create_private_dir(&self.0)?;
            sync_dir(folder)?;
        }
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| sync_dir(&self.0)),
        }
    }
}

impl Card for Dir {
    fn label(&self, slot: Slot) -> io::Result<Vec<u8>> {
        let (file, mut label) = (File::open(self.path_of(slot).with_extension("label"))?, Vec::new());
        file.take(MOST_LABEL_BYTES).read_to_end(&mut label).map(|_| label)
    }

    fn set_label(&self, slot: Slot, label: Option<&[u8]>) -> io::Result<()> {
        let [path, draft] = ["label", "draft"].map(|it| self.path_of(slot).with_extension(it));
        let Some(label) = label else { return self.remove(&path) };
        let mut file = open_private(&draft)?;
        file.set_len(0)?;
        file.write_all(label)?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        sync_dir(&self.0)
    }

    fn program(&self, slot: Slot) -> io::Result<Box<dyn Read + '_>> {
        Ok(Box::new(File::open(self.path_of(slot))?))
    }

    fn set_program(
        &self,
        slot: Slot,
        write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        self.create()?;
        // A command may still be running from the old file.
        self.remove_program(slot)?;
        let mut writer = BufWriter::new(create_program(&self.path_of(slot))?);
        write(&mut writer)?;
        let file = writer.into_inner()?;
        file.sync_all()?;
        // So that the hash is of what the card has.
        drop_cache(&file).ok();
        sync_dir(&self.0)
    }

    fn remove_program(&self, slot: Slot) -> io::Result<()> {
        self.remove(&self.path_of(slot))
    }
}
