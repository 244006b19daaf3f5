//! A mesh with a charter, its vault, and a logger.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use blindmesh_lab::harness::{Fleet, Node, Role, wait_until};
use blindmesh_node::upgrade::stamp;
use blindmesh_upgrade::Stamp;
use serde_json::Value;
use tempfile::TempDir;

pub const ADA: &str = "analyst-0";
pub const BEN: &str = "analyst-1";
pub const WEIR: &str = "gateway-0";
pub const FORD: &str = "gateway-1";
pub const REAL: &str = env!("CARGO_BIN_EXE_blindmesh");
/// A busy machine must not pass for a dead link.
pub const PATIENTLY: [&str; 2] = ["--sync-timeout", "100s"];

/// The launcher's times, in milliseconds: for a proof, for silence, and the two limits.
pub const QUICK_PROOF: &str = "500 3600000 3600000 3600000";
pub const NO_PROOF: &str = "3600000 3600000 7200000 7200000";

pub struct Scene {
    pub fleet: Fleet,
    /// Beside the real program, so that it can be linked there.
    pub desk: TempDir,
}

pub fn installed() -> u64 {
    stamp().serial.into()
}

impl Scene {
    /// Three archives, two admins and some gateways, all running. There is no charter yet.
    pub fn unchartered(gateways: usize, times: &str) -> Result<Self> {
        let desk = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        for (name, times) in [("installed", times), ("talkative", "0 6000 0 0")] {
            fs::hard_link(REAL, desk.path().join(name))?;
            fs::write(desk.path().join(name).with_extension("times"), times)?;
        }
        // A machine whose package has been upgraded has a link beside its folder.
        let (path, installed) = (desk.path().join("blindmesh"), desk.path().join("installed"));
        script(
            &path,
            &format!(
                "[ -e \"$2.program\" ] && exec \"$2.program\" \"$@\"\nexec {} \"$@\"",
                installed.display()
            ),
        )?;
        Ok(Self { fleet: Fleet::running(path, gateways, 3, 2)?, desk })
    }

    pub fn new(gateways: usize, times: &str) -> Result<Self> {
        let scene = Self::unchartered(gateways, times)?;
        scene.charter("vault")?;
        for gateway in scene.fleet.of(Role::Gateway) {
            scene.wait_for(gateway.name(), &format!("running {}", installed()))?;
        }
        Ok(scene)
    }

    pub fn path(&self, name: &str) -> String {
        self.desk.path().join(name).display().to_string()
    }

    pub fn set_times(&self, times: &str) -> Result<()> {
        Ok(fs::write(self.path("installed.times"), times)?)
    }

    pub fn make_key(&self, name: &str) -> Result<String> {
        let charter: Value = self.fleet[ADA].json(&["charter", "--sync-timeout", "0s"])?;
        let made: Value = self.fleet[ADA].json(&[
            "release",
            "key",
            &self.path(name),
            "--mesh",
            charter["mesh"].as_str().unwrap(),
        ])?;
        Ok(made["release_key"].as_str().context("it is printed")?.to_owned())
    }

    /// Makes a key, and names it in the charter.
    pub fn charter(&self, name: &str) -> Result<()> {
        let (key, phrase) = (self.make_key(name)?, self.path("phrase"));
        fs::write(&phrase, self.fleet.recovery_phrase())?;
        let signed: Value = self.fleet[ADA].json(
            &[&["charter", "--release-key", &key, "--phrase-file", &phrase], &PATIENTLY[..]].concat(),
        )?;
        assert_eq!((&signed["synced"], &signed["release_key"]), (&true.into(), &key.into()));
        Ok(())
    }

    /// The last line of a script that is a sound release.
    pub fn sound(&self) -> String {
        format!("exec {} \"$@\"", self.path("talkative"))
    }

    /// Signs a script as the release so many serials on, and gives its file.
    pub fn release(&self, step: u32, body: &str) -> Result<String> {
        self.release_by("vault", Stamp { serial: stamp().serial + step, ..stamp().clone() }, body)
    }

    pub fn release_by(&self, key: &str, stamp: Stamp, body: &str) -> Result<String> {
        let (program, file) = (self.path("script"), self.path(&format!("{key}-{}.release", stamp.serial)));
        script(program.as_ref(), &format!("# {}{body}", str::from_utf8(&stamp.to_line())?))?;
        self.fleet[ADA].json::<Value>(&[
            "release",
            "sign",
            &program,
            "--key",
            &self.path(key),
            "-o",
            &file,
        ])?;
        Ok(file)
    }

    /// A copy of the real program with the next serial, protocol and folder.
    pub fn next_program(&self) -> Result<PathBuf> {
        let (mut bytes, path) = (fs::read(REAL)?, self.desk.path().join("next"));
        let (at, old) = Stamp::find(&bytes).context("it has one stamp")?;
        let new = Stamp { serial: old.serial + 1, protocol: old.protocol + 1, folder: old.folder + 1, ..old };
        bytes[at..][..Stamp::BYTES].copy_from_slice(&new.to_line());
        fs::write(&path, bytes)?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755))?;
        Ok(path)
    }

    /// Upgrades the archives and the laptops, as their owners would.
    pub fn install_in_the_office(&self, program: &Path) -> Result<()> {
        for node in self.fleet.of(Role::Archive).chain(self.fleet.of(Role::Analyst)) {
            node.stop();
            symlink(program, node.dir().with_extension("program"))?;
            node.start()?;
        }
        Ok(())
    }

    /// `upgrade`, which three archives must take.
    pub fn upgrade(&self, admin: &str, words: &[&str]) -> Result<Value> {
        let report: Value = self.fleet[admin].json(&[&["upgrade"], words, &PATIENTLY].concat())?;
        assert_eq!(report["synced"], true, "{report}");
        Ok(report)
    }

    /// A station's line of `upgrade --status`, as `STATE RELEASE` and then any `NEXT: WHY`.
    pub fn standing(&self, node: &str, station: &str) -> Result<String> {
        let output = self.fleet[node].command(["upgrade", "--status"]).output()?;
        let report: Value = serde_json::from_slice(&output.stdout)
            .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?;
        let line = report["gateways"]
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["station"] == station)
            .context("it is listed")?;
        let next = line["next_release"]
            .as_u64()
            .map(|it| format!(" {it}: {}", line["why"].as_str().unwrap_or_default()));
        Ok(format!("{} {}{}", line["state"].as_str().unwrap(), line["release"], next.unwrap_or_default()))
    }

    /// Waits until the office sees a standing that begins so. `+1` stands for the serial after the installed one.
    pub fn wait_for(&self, station: &str, wanted: &str) -> Result<()> {
        self.wait_on(ADA, station, wanted)
    }

    pub fn wait_on(&self, node: &str, station: &str, wanted: &str) -> Result<()> {
        let wanted = (0..4).fold(wanted.to_owned(), |it, step| {
            it.replace(&format!("+{step}"), &(installed() + step).to_string())
        });
        let mut seen = String::new();
        let waited = wait_until(&wanted, || {
            seen = self.standing(node, station).unwrap_or_else(|error| format!("{error:#}"));
            Ok(seen.starts_with(&wanted))
        });
        waited.with_context(|| {
            format!("{node} shows {seen}, and {station} has logged:\n{}", self.fleet[station].log())
        })
    }

    /// The process that is on trial, under a gateway's launcher.
    pub fn child_of(&self, gateway: &str) -> Option<rustix::process::Pid> {
        let launcher = self.fleet[gateway].pid()?;
        let children = fs::read_to_string(format!("/proc/{launcher}/task/{launcher}/children")).ok()?;
        rustix::process::Pid::from_raw(children.split_whitespace().next()?.parse().ok()?)
    }

    /// Waits until the office reads just these bytes.
    pub fn wait_to_read(&self, name: &str, bytes: &[u8]) -> Result<()> {
        Ok(wait_until(name, || Ok(self.fleet[ADA].get(name).is_ok_and(|it| it == bytes)))?)
    }
}

fn script(path: &Path, body: &str) -> Result<()> {
    fs::write(path, format!("#!/bin/sh\n{body}\n"))?;
    Ok(fs::set_permissions(path, fs::Permissions::from_mode(0o755))?)
}

pub fn folder_version(node: &Node) -> u32 {
    let names = fs::read_dir(node.data_dir()).unwrap().map(|it| it.unwrap().file_name());
    let of_data = names.filter_map(|it| it.to_str()?.strip_prefix("version-")?.parse().ok()).max().unwrap();
    let profile: Value =
        serde_json::from_slice(&fs::read(node.dir().join("identity/profile.json")).unwrap()).unwrap();
    u32::try_from(profile["folder_version"].as_u64().unwrap()).unwrap().max(of_data)
}

/// What a command that fails has said.
pub fn refusal(node: &Node, words: &[&str]) -> Result<String> {
    let output = node.plain_command(words).output()?;
    assert!(!output.status.success(), "{words:?} succeeded");
    Ok(String::from_utf8(output.stderr)?)
}

/// Adds rows to a log that a gateway watches, whatever that is doing.
pub struct Logger {
    station: String,
    is_stopped: Arc<AtomicBool>,
    writing: JoinHandle<Vec<u8>>,
}

impl Logger {
    pub fn start(gateway: &Node) -> Result<Self> {
        let (folder, is_stopped) = (gateway.dir().with_extension("logger"), Arc::new(AtomicBool::new(false)));
        fs::create_dir(&folder)?;
        gateway.stop();
        gateway.add_flags([
            "--watch",
            folder.to_str().unwrap(),
            "--watch-interval",
            "200ms",
            "--watch-gather-for",
            "0s",
        ]);
        gateway.start()?;
        let (mut log, stopped) = (fs::File::create(folder.join("level.csv"))?, Arc::downgrade(&is_stopped));
        let writing = thread::spawn(move || {
            let mut all = Vec::new();
            while all.is_empty() || stopped.upgrade().is_some_and(|it| !it.load(Relaxed)) {
                let row = format!("{},1.42\n", all.len());
                log.write_all(row.as_bytes()).unwrap();
                all.extend(row.bytes());
                thread::sleep(Duration::from_millis(50));
            }
            all
        });
        Ok(Self { station: gateway.name().to_owned(), is_stopped, writing })
    }

    /// Stops, and waits until the office reads every row, once and in order.
    pub fn expect_every_row(self, scene: &Scene) -> Result<()> {
        self.is_stopped.store(true, Relaxed);
        scene.wait_to_read(&format!("{}/level.csv", self.station), &self.writing.join().unwrap())
    }
}
