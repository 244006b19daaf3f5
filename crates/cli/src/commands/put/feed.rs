//! Reading files, folders and tar streams, and sending them to the node.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use blindmesh_node::is_key_file;
use blindmesh_platform::files::path_from_bytes;
use blindmesh_platform::process;
use indicatif::ProgressBar;
use walkdir::WalkDir;

use super::Heading;
use super::pax::{Headers, Noting, Records};
use super::seen::Seen;
use super::steady::Steady;
use crate::local::{CHUNK_BYTES, Sender};
use crate::output::{WARN, paint};

/// Where objects come from.
pub enum Source {
    Stdin {
        name: String,
    },
    /// A file, or standard input.
    Tar(Option<PathBuf>),
    File {
        path: PathBuf,
        name: PathBuf,
    },
    Folder {
        path: PathBuf,
        name: PathBuf,
    },
}

struct Feed<'a, 'b> {
    is_awaited: bool,
    new_versions: bool,
    sender: &'a RefCell<&'b mut Sender>,
    progress: &'a ProgressBar,
    chunk: Vec<u8>,
    /// The names that tar streams have had.
    tarred: Seen,
}

/// A stream that may go quiet. All that was sent so far leaves before each wait for more.
struct Live<'a, 'b, R> {
    stream: R,
    sender: &'a RefCell<&'b mut Sender>,
}

/// A stream that knows whether it has been read to its end.
struct Ending<R> {
    stream: R,
    has_ended: bool,
}

impl Source {
    /// A file or a folder, under its own name unless given another.
    pub fn path(path: &Path, name: Option<String>) -> io::Result<Self> {
        // As for `cp`, `card/.` stands for what the folder holds.
        let is_inside =
            path.to_string_lossy().rsplit(std::path::is_separator).find(|it| !it.is_empty()) == Some(".");
        let own_name = path.file_name().filter(|_| !is_inside).unwrap_or_default();
        let name = name.map_or_else(|| own_name.into(), PathBuf::from);
        let path = path.to_owned();
        Ok(if fs::metadata(&path)?.is_dir() {
            Self::Folder { path, name }
        } else {
            Self::File { path, name }
        })
    }
}

/// Refuses if two files would get one name, since the second would then hide the first.
pub fn check_names(sources: &[Source]) -> Result<()> {
    if sources.len() < 2 {
        return Ok(());
    }
    let mut taken = HashMap::new();
    for source in sources {
        let (Source::File { path: root, name } | Source::Folder { path: root, name }) = source else {
            continue;
        };
        // What cannot be read is reported when its turn comes to be saved.
        for file in WalkDir::new(root).into_iter().flatten().filter(|entry| entry.path().is_file()) {
            let name = PathBuf::from_iter(name.join(file.path().strip_prefix(root)?).components());
            let path = file.into_path();
            if let Some(other) = taken.insert(name.clone(), path.clone()).filter(|other| *other != path) {
                bail!(
                    "{other:?} and {path:?} would both be saved as {name:?}, so nothing was saved. \
                     Put a folder that holds them both, or put each on its own with --name."
                );
            }
        }
    }
    Ok(())
}

/// Sends every source.
pub fn all(
    sources: &[Source],
    is_awaited: bool,
    new_versions: bool,
    sender: &mut Sender,
    progress: &ProgressBar,
    scratch: PathBuf,
) -> Result<()> {
    let sender = RefCell::new(sender);
    let tarred = Seen::new(scratch);
    let mut feed =
        Feed { sender: &sender, progress, is_awaited, new_versions, chunk: vec![0; CHUNK_BYTES], tarred };
    sources.iter().try_for_each(|source| feed.source(source))?;
    Ok(sender.into_inner().end()?)
}

impl Feed<'_, '_> {
    fn source(&mut self, source: &Source) -> Result<()> {
        let within = |path: &Path| path.display().to_string();
        match source {
            Source::Stdin { name } => {
                let input = io::stdin().lock();
                match process::stdin_as_file() {
                    Ok(file) => self.object(name, None, Steady::new(input, file)?, None),
                    Err(_) => self.object(name, None, input, None),
                }
            }
            Source::Tar(None) => self.tar(io::stdin().lock()).context("the tar stream"),
            Source::Tar(Some(path)) => self.tar(File::open(path).with_context(|| within(path))?),
            Source::File { path, name } => self.file(path, name),
            Source::Folder { path, name } => self.folder(path, name),
        }
    }

    fn folder(&mut self, folder: &Path, name: &Path) -> Result<()> {
        let mut entries = WalkDir::new(folder).sort_by_file_name().into_iter();
        while let Some(entry) = entries.next().transpose()? {
            if !entry.file_type().is_file() && is_of_a_node(entry.path()) {
                let why = "belongs to a node, whose keys must never be saved";
                ensure!(entry.depth() > 0, "{folder:?} {why}. Name the files in it that you mean");
                self.skip_since(entry.path(), why);
                if entry.file_type().is_dir() {
                    entries.skip_current_dir();
                }
            } else if entry.file_type().is_file() {
                self.file(entry.path(), &name.join(entry.path().strip_prefix(folder)?))?;
            } else if !entry.path().is_dir() || (entry.path_is_symlink() && entry.depth() > 0) {
                self.skip(entry.path());
            }
        }
        Ok(())
    }

    fn file(&mut self, path: &Path, name: &Path) -> Result<()> {
        let mut send = || {
            let file = File::open(path)?;
            // A time before 1970 becomes the nearest that a label can hold, which readers doubt.
            let written = Some(file.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default());
            self.object(&object_name(name)?, written, Steady::new(&file, file.try_clone()?)?, None)
        };
        send().with_context(|| path.display().to_string())
    }

    fn tar(&mut self, stream: impl Read) -> Result<()> {
        let stream = BufReader::with_capacity(CHUNK_BYTES, Live { stream, sender: self.sender });
        let (headers, mut first_link) = (RefCell::new(Headers::default()), None);
        let mut archive =
            tar::Archive::new(Noting { stream: Ending { stream, has_ended: false }, headers: &headers });
        headers.borrow_mut().begin();
        for entry in archive.entries()? {
            let mut entry = entry?;
            let records = headers.borrow_mut().end()?;
            let path = path_of(&mut entry, &records)?;
            let kind = entry.header().entry_type();
            if kind.is_file() || kind.is_gnu_sparse() || kind.is_contiguous() {
                self.tarred_file(&object_name(&path)?, &mut entry, &records)?;
            } else if kind.is_hard_link() {
                // A file that was named twice to `tar` is a link to itself.
                let name = object_name(&path)?;
                let to = records.get("linkpath").map(|it| path_from_bytes(it.to_vec()));
                if to
                    .or(entry.link_name()?.map(Into::into))
                    .is_none_or(|to| !object_name(&to).is_ok_and(|to| to == name))
                {
                    self.skip(&path);
                    first_link.get_or_insert(name);
                }
            } else if !kind.is_dir() && !kind.is_pax_global_extensions() {
                self.skip(&path);
            }
            io::copy(&mut entry, &mut io::sink())?;
            headers.borrow_mut().begin();
        }
        let Ending { stream: rest, has_ended } = archive.into_inner().stream;
        // A whole stream has blocks of zeros after its last file, and the reading stops at the first of them.
        ensure!(
            !has_ended,
            "it breaks off before tar's end marker, so any files after those that are listed are not saved"
        );
        ensure!(
            is_all_zeros(rest)?,
            "it goes on after tar's end marker, and what follows that is not saved. Put each tar stream on its own"
        );
        if let Some(name) = first_link {
            bail!(
                "{name:?} is only a hard link in it, with no bytes, so that name is not saved. The plain files are. Make the \
                 stream with `tar --hard-dereference`, or put the folder itself"
            );
        }
        Ok(())
    }

    fn tarred_file(
        &mut self,
        name: &str,
        entry: &mut tar::Entry<impl Read>,
        records: &Records,
    ) -> Result<()> {
        if is_key_file(name) {
            self.skip_since(name.as_ref(), "is a machine's secret key");
            return Ok(());
        }
        ensure!(
            !records.are_of_a_sparse_file(),
            "{name:?} is a sparse file in a form that cannot be read, so it and the files after it are not \
             saved. Make the stream with `tar --format=gnu`, or put the folder itself"
        );
        let size = entry.size();
        ensure!(
            records.allow_size(size),
            "{name:?} has its size in a form that cannot be read, so it and the files after it are not \
             saved. Make the stream with `tar --format=gnu`, or put the folder itself"
        );
        ensure!(
            self.new_versions || self.tarred.insert(name).context("the names so far could not be noted")?,
            "{name:?} would hide the earlier file of that name, in this or an earlier tar stream, so it and the files \
             after it are not saved. Give one of the two another name, or add --new-versions if it is the next version"
        );
        // Programs that make tar streams give 0 for no time at all.
        let written = entry.header().mtime().ok().filter(|&seconds| seconds > 0).map(Duration::from_secs);
        self.object(name, written, entry, Some(size))
    }

    /// An object that falls short of `expected_size` is never ended, and so never saved.
    fn object(
        &mut self,
        name: &str,
        written: Option<Duration>,
        mut bytes: impl Read,
        expected_size: Option<u64>,
    ) -> Result<()> {
        let written_ns =
            written.map(|time| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX).unsigned_abs());
        let heading = Heading {
            name: name.to_owned(),
            written_ns,
            is_awaited: self.is_awaited,
            is_new_version: self.new_versions,
        };
        self.sender.borrow_mut().message(&heading)?;
        let mut size = 0;
        loop {
            let len = match bytes.read(&mut self.chunk) {
                Ok(0) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                read => read?,
            };
            self.sender.borrow_mut().data(&self.chunk[..len])?;
            self.progress.inc(len as u64);
            size += len as u64;
        }
        ensure!(
            expected_size.is_none_or(|expected| size == expected),
            "it ends inside {name:?}, which is not saved"
        );
        Ok(self.sender.borrow_mut().end()?)
    }

    fn skip(&self, path: &Path) {
        self.skip_since(path, "is not a plain file");
    }

    fn skip_since(&self, path: &Path, why: &str) {
        let warning = format!("{} {path:?} {why}\n", paint(WARN, "skipped:"));
        // That the terminal has gone is no reason to leave the other files unsaved.
        let _ = self.progress.suspend(|| anstream::stderr().write_all(warning.as_bytes()));
    }
}

impl<R: Read> Read for Live<'_, '_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // If the node has gone, the next send finds that out.
        let _ = self.sender.borrow_mut().flush();
        self.stream.read(buffer)
    }
}

impl<R: Read> Read for Ending<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.stream.read(buffer)?;
        self.has_ended |= len == 0 && !buffer.is_empty();
        Ok(len)
    }
}

/// Whether it is any node's folder, or that one's `identity`.
fn is_of_a_node(path: &Path) -> bool {
    [path.to_owned(), path.join("identity")]
        .iter()
        .any(|it| it.join("machine.key").is_file() && it.join("profile.json").is_file())
}

fn is_all_zeros(stream: impl BufRead) -> io::Result<bool> {
    Ok(stream.bytes().find(|byte| !matches!(byte, Ok(0))).transpose()?.is_none())
}

/// The name that these PAX records give an entry, or else the one that it has without them.
fn path_of(entry: &mut tar::Entry<impl Read>, records: &Records) -> Result<PathBuf> {
    if let Some(path) = records.get("path") {
        return Ok(path_from_bytes(path.to_vec()));
    }
    // The `tar` crate may have taken a line within some value for a record.
    let is_misread =
        entry.pax_extensions()?.into_iter().flatten().flatten().any(|it| it.key_bytes() == b"path");
    Ok(if is_misread { entry.header().path()? } else { entry.path()? }.into_owned())
}

/// As `tar` does, this drops a leading `/` or `./`.
fn object_name(path: &Path) -> Result<String> {
    let mut steps = Vec::new();
    for component in path.components() {
        match component {
            Component::Normal(step) => steps.push(blindmesh_seal::escape_name(step.as_encoded_bytes())),
            Component::ParentDir => bail!("{path:?} cannot be a name, because it has `..` in it"),
            Component::Prefix(_) => bail!("{path:?} cannot be a name here, because it begins like a drive"),
            Component::RootDir | Component::CurDir => {}
        }
    }
    Ok(steps.join("/"))
}
