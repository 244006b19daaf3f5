//! A gateway that watches a logger's folder, and an analyst that reads it.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use blindmesh_lab::harness::files_under;
use blindmesh_seal::name_before_aside;
use serde::Deserialize;

use crate::field::*;

pub struct Station {
    pub mesh: Fleet,
    pub logger: PathBuf,
}

/// What `get` gave. If there are rivals, that took `--stale`.
#[derive(Debug, PartialEq, Eq)]
pub struct Read {
    pub text: String,
    /// The text of each conflicting version that it warned of.
    pub rivals: Vec<String>,
}

#[derive(Deserialize)]
pub struct Version {
    pub id: String,
    pub latest: bool,
    pub time_doubtful: bool,
}

impl Read {
    /// With no warning.
    pub fn plainly(text: &str) -> Self {
        Self::against(text, &[])
    }

    pub fn against(text: &str, rivals: &[&str]) -> Self {
        Self { text: text.to_owned(), rivals: rivals.iter().map(|&rival| rival.to_owned()).collect() }
    }
}

impl Station {
    pub fn new() -> Result<Self> {
        let mesh = mesh()?;
        let logger = mesh.root().join("logger");
        fs::create_dir(&logger)?;
        Ok(Self { mesh, logger })
    }

    pub fn gateway(&self) -> &Node {
        &self.mesh["gateway-0"]
    }

    pub fn analyst(&self) -> &Node {
        &self.mesh["analyst-0"]
    }

    /// Starts the gateway, or starts it again.
    pub fn watch(&self, flags: &[&str]) -> Result<()> {
        watch(self.gateway(), &self.logger, flags)
    }

    /// Appends to a file, and waits until the gateway has saved something more.
    pub fn log(&self, name: &str, rows: &str) -> Result<()> {
        log(self.gateway(), &self.logger.join(name), rows)
    }

    /// Replicates all that the gateway has saved, and then kills it.
    pub fn sync_and_kill(&self) -> Result<()> {
        self.gateway().sync()?;
        self.gateway().kill();
        Ok(())
    }

    pub fn read(&self, name: &str) -> Result<Read> {
        let name = format!("gateway-0/{name}");
        let plain = attempt(self.analyst(), &["get", &name])?;
        let said = text(plain.stderr.clone());
        let got = if said.is_empty() { plain } else { doubted(self.analyst(), &["get", &name])? };
        assert!(
            got.status.success() && said.lines().skip(1).all(|line| line.contains("conflicting")),
            "{said}"
        );
        let offers =
            said.split("To read that: `get ").skip(1).filter_map(|rest| rest.split_once(" --version "));
        let rivals = offers.map(|(name, id)| {
            Ok(text(attempt(self.analyst(), &["get", name, "--version", &id[..64]])?.stdout))
        });
        Ok(Read { rivals: rivals.collect::<Result<_>>()?, text: text(got.stdout) })
    }

    /// Syncs the gateway until a name reads as `text`, and then reads it once more.
    pub fn wait_to_read(&self, name: &str, text: &str) -> Result<Read> {
        self.wait_to_read_from(self.gateway(), name, text)
    }

    /// The same, for the gateway or a clone of it.
    pub fn wait_to_read_from(&self, gateway: &Node, name: &str, text: &str) -> Result<Read> {
        wait_until(&format!("{name} to read {text:.80?}"), || {
            gateway.sync()?;
            Ok(insisting(self.analyst(), &["get", &format!("gateway-0/{name}")])?.stdout == text.as_bytes())
        })?;
        self.read(name)
    }

    /// Syncs the gateway until a new mirror of the station has just these files. A file that is aside has `~` after
    /// the name that it had. Returns how many warnings there are of rows that two files may share. It allows no other.
    pub fn wait_to_list(&self, expected: &[(&str, &str)]) -> Result<usize> {
        let said = self.warnings_once_it_lists(expected)?;
        assert!(said.lines().all(|line| line.contains("may have rows that")), "{said}");
        Ok(said.lines().count())
    }

    /// The same, but the one warning must be of a guess under just this name.
    pub fn wait_to_list_with_a_guess(&self, expected: &[(&str, &str)], name: &str) -> Result<()> {
        let said = self.warnings_once_it_lists(expected)?;
        let warning = format!("not listed under gateway-0/{name}, because they were overwritten");
        assert!(said.lines().count() == 1 && said.contains(&warning), "{said}");
        Ok(())
    }

    pub fn warnings_once_it_lists(&self, expected: &[(&str, &str)]) -> Result<String> {
        let mut expected =
            Vec::from_iter(expected.iter().map(|&(name, text)| (name.to_owned(), text.to_owned())));
        expected.sort();
        let (mut files, mut said) = (Vec::new(), String::new());
        let waited = wait_until("the station's files", || {
            self.gateway().sync()?;
            let mirror = tempfile::tempdir_in(self.mesh.root())?;
            let got = attempt(
                self.analyst(),
                &["get", "-r", "gateway-0/", "-o", &mirror.path().to_string_lossy()],
            )?;
            let folder = mirror.path().join("gateway-0");
            files.clear();
            for path in files_under(&folder) {
                let name = path.strip_prefix(&folder).expect("it is in there").to_string_lossy().into_owned();
                files.push((
                    name_before_aside(&name).map_or(name, |(name, _)| name + "~"),
                    text(fs::read(path)?),
                ));
            }
            files.sort();
            said = text(got.stderr);
            Ok(got.status.success() && files == expected)
        });
        let brief = Vec::from_iter(files.iter().map(|(name, text)| format!("{name}: {text:.80}")));
        assert!(waited.is_ok(), "{waited:?}: it has {brief:?}, and says {said}");
        Ok(said)
    }

    pub fn versions(&self, name: &str) -> Result<Vec<Version>> {
        let mut versions = Vec::new();
        self.analyst()
            .each_line(&["ls", "--versions", &format!("gateway-0/{name}")], |line| versions.push(line))?;
        Ok(versions)
    }
}

pub fn watch(gateway: &Node, folder: &Path, flags: &[&str]) -> Result<()> {
    gateway.kill();
    gateway.set_flags([format!("--watch={}", folder.display()), "--watch-interval=20ms".to_owned()]);
    gateway.add_flags(flags.iter().copied());
    gateway.start()
}

pub fn log(gateway: &Node, path: &Path, rows: &str) -> Result<()> {
    let before = objects_with_bytes(gateway)?;
    File::options().create(true).append(true).open(path)?.write_all(rows.as_bytes())?;
    wait_until("the rows to be saved", || {
        Ok(objects_with_bytes(gateway)?.iter().any(|id| !before.contains(id)))
    })
}

/// The kernel dates a write before it adds the bytes. A scan in between saves an empty part, which is not the rows.
fn objects_with_bytes(gateway: &Node) -> Result<Vec<serde_json::Value>> {
    let mut ids = Vec::new();
    gateway.each_line(&["ls"], |object: serde_json::Value| {
        if object["size"] != 0 {
            ids.push(object["id"].clone());
        }
    })?;
    Ok(ids)
}

fn text(bytes: Vec<u8>) -> String {
    String::from_utf8_lossy(&bytes).into_owned()
}
