//! `release`: the release key, and what it signs. This needs no node and no network, so it can run in a vault.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use blindmesh_node::upgrade::ReleaseFile;
use blindmesh_platform::WholeFile;
use blindmesh_platform::files::{open_private, sync_dir};
use blindmesh_seal::{MachineKey, MeshId, OsEntropy, Signer};
use blindmesh_upgrade::{Build, Hash, Patch, Release as Paper, Signed, Stamp, patch};
use serde_json::json;
use zeroize::Zeroizing;

use super::Context;
use crate::output::{self, COMMAND, GOOD, paint, say, say_json, size};

const KEY_MARK: &str = "blindmesh-release-key";

#[derive(clap::Subcommand)]
pub enum Release {
    /// Make a release key. Keep it off every admin's laptop, since the two together can run code on all gateways
    Key {
        /// The file to make
        file: PathBuf,
        /// The mesh's id, as `blindmesh charter` prints it
        #[arg(long, value_name = "ID")]
        mesh: MeshId,
    },
    /// Sign programs as one release, with patches from those that gateways run now
    Sign(Sign),
}

#[derive(clap::Args)]
pub struct Sign {
    /// The new programs, one for each platform, or folders of them
    #[arg(value_name = "PROGRAM", required = true)]
    programs: Vec<PathBuf>,
    /// The file that `release key` made
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A program that gateways run now, a folder of them, or an earlier release's file. It can be given more than once
    #[arg(long, value_name = "PATH")]
    from: Vec<PathBuf>,
    /// Give the programs this serial, as to bring older code back [default: their own]
    #[arg(long)]
    serial: Option<u32>,
    /// Leave the whole programs out. A gateway that runs none of --from then refuses the release
    #[arg(long, requires = "from")]
    patches_only: bool,
    /// The file to write
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

impl Release {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Key { file, mesh } => make_key(&file, mesh, context.json),
            Self::Sign(sign) => sign.run(context.json),
        }
    }
}

fn make_key(path: &Path, mesh: MeshId, json: bool) -> Result<()> {
    ensure!(
        path.symlink_metadata().is_err(),
        "{} exists, and may be a key: choose another name",
        path.display()
    );
    let key = MachineKey::generate(&mut OsEntropy);
    let seed = Zeroizing::new(hex::encode(&key.to_seed()[..]));
    let write = || {
        let mut file = open_private(path)?;
        writeln!(file, "{KEY_MARK} {mesh} {}", *seed)?;
        file.sync_all()?;
        std::path::absolute(path)?.parent().map_or(Ok(()), sync_dir)
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    if json {
        return Ok(say_json(&json!({"release_key": key.id(), "mesh": mesh}))?);
    }
    say!("{} a release key in {}. Keep it off every admin's laptop.", paint(GOOD, "Made"), path.display())?;
    Ok(say!(
        "Next, with the recovery phrase: {}",
        paint(COMMAND, format!("blindmesh charter --release-key {}", key.id()))
    )?)
}

fn read_key(path: &Path) -> Result<Signer> {
    let text = crate::folder::read_passphrase(path)?;
    let parse = || {
        let (mesh, seed) = text.strip_prefix(KEY_MARK)?.trim().split_once(' ')?;
        Some(Signer::new(MachineKey::from_seed(hex::FromHex::from_hex(seed).ok()?), mesh.parse().ok()?))
    };
    parse().with_context(|| format!("{} is not a file that `blindmesh release key` made", path.display()))
}

impl Sign {
    fn run(self, json: bool) -> Result<()> {
        let signer = read_key(&self.key)?;
        let mut start = Vec::new();
        if self.output.is_file()
            && fs::File::open(&self.output).and_then(|it| it.take(64).read_to_end(&mut start))? > 0
        {
            ensure!(
                ReleaseFile::is_one(&start),
                "{} exists, and is no release: choose another name",
                self.output.display()
            );
        }
        let (new, old) = (self.new_programs(signer.mesh())?, programs_in(&self.from, signer.mesh())?);
        let Some((Stamp { serial, protocol, oldest_folder, folder, .. }, _)) = new.first() else {
            bail!("there is no program to sign")
        };
        for (earlier, _) in &old {
            ensure!(
                earlier.serial < *serial,
                "--from has {earlier}, and no gateway goes from that to release {serial}: give a higher --serial"
            );
            ensure!(
                new.iter().any(|(it, _)| it.platform == earlier.platform),
                "--from has {earlier}, and there is no new program for that platform"
            );
        }
        let spinner = output::spinner("Making patches");
        let (mut builds, mut spools, mut lines) = (Vec::new(), Vec::new(), Vec::new());
        for (stamp, program) in &new {
            let sources = old
                .iter()
                .filter(|(it, _)| it.platform == stamp.platform)
                .map(|(it, bytes)| (Some(hash(bytes)), (Some(it.serial), &bytes[..])));
            let mut sources = BTreeMap::from_iter(sources);
            sources.extend((!self.patches_only).then_some((None, (None, &[][..]))));
            ensure!(!sources.is_empty(), "--from has no program for {}", stamp.platform);
            let mut patches = Vec::new();
            for (source, (from, bytes)) in sources {
                let patch = patch::make(bytes, program)?;
                ensure!(
                    apply(&patch[..], bytes, program.len() as u64)? == *program,
                    "a patch does not make its program"
                );
                let (spool, pieces) = ReleaseFile::spool(&patch);
                lines.push(json!({"platform": stamp.platform, "from": from, "bytes": spool.size}));
                patches.push(Patch { spool, source });
                spools.push(pieces);
            }
            builds.push(Build {
                platform: stamp.platform.clone(),
                hash: hash(program),
                size: program.len() as u64,
                patches,
            });
        }
        drop(spinner);
        let (serial, protocol, oldest_folder, folder) =
            ((*serial).into(), *protocol, *oldest_folder, *folder);
        let release = Signed::sign(
            &signer,
            &Paper { key: signer.id(), serial, protocol, oldest_folder, folder, builds },
        );
        let bytes =
            ReleaseFile::to_bytes(&release.context("a release cannot have so many patches")?, &spools);
        ensure!(
            bytes.len() as u64 <= ReleaseFile::MOST_BYTES,
            "a release cannot take over {}",
            size(ReleaseFile::MOST_BYTES)
        );
        let write = || {
            WholeFile::create(&self.output)
                .and_then(|mut file| file.write_all(&bytes).and_then(|()| file.commit_durably()))
        };
        write().with_context(|| format!("cannot write {}", self.output.display()))?;
        if json {
            return Ok(say_json(&json!({"serial": serial, "protocol": protocol, "patches": lines}))?);
        }
        say!("{} release {serial}, which speaks protocol {protocol}.", paint(GOOD, "Signed"))?;
        for line in lines {
            let from = line["from"].as_u64().map_or("whole".to_owned(), |it| format!("from release {it}"));
            say!(
                "  {}, {from}: {}",
                line["platform"].as_str().unwrap_or_default(),
                size(line["bytes"].as_u64().unwrap_or_default())
            )?;
        }
        Ok(say!(
            "Next, on an admin's laptop: {}",
            paint(COMMAND, format!("blindmesh upgrade '*' {}", self.output.display()))
        )?)
    }

    /// With the serial that was asked for.
    fn new_programs(&self, mesh: MeshId) -> Result<Vec<(Stamp, Vec<u8>)>> {
        let mut new = programs_in(&self.programs, mesh)?;
        for (stamp, program) in &mut new {
            if let Some((serial, (at, _))) = self.serial.zip(Stamp::find(program)) {
                stamp.serial = serial;
                program[at..][..Stamp::BYTES].copy_from_slice(&stamp.to_line());
            }
        }
        for (index, (one, _)) in new.iter().enumerate() {
            for (other, _) in &new[..index] {
                ensure!(one.platform != other.platform, "there are two programs for {}", one.platform);
                let is_alike = *one == Stamp { platform: one.platform.clone(), ..other.clone() };
                ensure!(is_alike, "these are not builds of one release: {one}, and {other}");
            }
        }
        Ok(new)
    }
}

/// The programs in these files, folders and releases.
fn programs_in(paths: &[PathBuf], mesh: MeshId) -> Result<Vec<(Stamp, Vec<u8>)>> {
    let mut found = Vec::new();
    for path in paths {
        let (before, is_folder) = (found.len(), path.is_dir());
        let mut read = || {
            let files = if is_folder {
                fs::read_dir(path)?.map(|it| Ok(it?.path())).collect::<io::Result<_>>()?
            } else {
                vec![path.clone()]
            };
            for file in files.iter().filter(|it| !is_folder || it.is_file()) {
                let programs = unpack(fs::read(file)?, mesh)?.into_iter();
                found.extend(programs.filter_map(|it| Some((Stamp::find(&it)?.1, it))));
            }
            anyhow::Ok(())
        };
        read().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            found.len() > before,
            "{} has no blindmesh program that can be upgraded. A package or a tar file must be unpacked first",
            path.display()
        );
    }
    found.sort_by(|(a, _), (b, _)| a.platform.cmp(&b.platform));
    Ok(found)
}

/// The whole programs in a release's file. Any other file is itself.
fn unpack(file: Vec<u8>, mesh: MeshId) -> Result<Vec<Vec<u8>>> {
    if !ReleaseFile::is_one(&file) {
        let is_program = file.starts_with(b"\x7fELF") || file.starts_with(b"#!");
        return Ok(Vec::from_iter(is_program.then_some(file)));
    }
    let file = ReleaseFile::parse(mesh, &file.into())?;
    let whole = |build: &Build| {
        let whole = build
            .patches
            .iter()
            .find(|it| it.source.is_none())
            .context("it was signed with --patches-only")?;
        Ok(apply(file.patch(whole.spool), &[], build.size)?)
    };
    file.release.builds.iter().map(whole).collect()
}

fn apply(patch: impl io::Read, old: &[u8], size: u64) -> io::Result<Vec<u8>> {
    let mut new = Vec::new();
    patch::apply(patch, io::Cursor::new(old), size, &mut new).map(|()| new)
}

fn hash(program: &[u8]) -> Hash {
    <[u8; 32]>::from(blake3::hash(program)).into()
}
