//! Only what has changed crosses the radio, and every way of reading gives the whole file.

mod bases;
mod changes;
mod model;
mod put;
mod retraction;
mod unchanged;
mod watched;

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use blindmesh_lab::harness::{Fleet, Node, Role, files_under, noise_bytes, wait_until};

type Result<T = ()> = anyhow::Result<T>;

/// What one change may cost.
const CHANGE_BYTES: usize = 4000;

struct Site {
    fleet: Fleet,
    folder: PathBuf,
    /// A proxy that never answers, and so keeps the gateway offline.
    dead_end: TcpListener,
}

impl Site {
    fn new() -> Result<Self> {
        let fleet = Fleet::running(env!("CARGO_BIN_EXE_blindmesh"), 1, 3, 1)?;
        let site =
            Self { folder: fleet.root().join("logger"), dead_end: TcpListener::bind("127.0.0.1:0")?, fleet };
        fs::create_dir(&site.folder)?;
        site.restart(true)?;
        Ok(site)
    }

    fn gateway(&self) -> &Node {
        &self.fleet["gateway-0"]
    }

    fn analyst(&self) -> &Node {
        &self.fleet["analyst-0"]
    }

    fn restart(&self, is_online: bool) -> Result {
        self.gateway().stop();
        self.gateway()
            .set_flags([format!("--watch={}", self.folder.display()), "--watch-interval=10ms".into()]);
        if !is_online {
            self.gateway().add_flags([format!("--proxy=socks5://{}", self.dead_end.local_addr()?)]);
        }
        Ok(self.gateway().start()?)
    }

    fn ask(&self, args: &[&str]) -> Result<Vec<u8>> {
        Ok(self.analyst().output(self.analyst().plain_command(args))?)
    }

    /// The length of an object's ciphertext.
    fn cost_of(&self, id: impl std::fmt::Display) -> Result<usize> {
        Ok(self.gateway().get_raw(id)?.len())
    }

    /// The folder in which `recover read` has put all that one archive has.
    fn rescue(&self) -> Result<PathBuf> {
        let (phrase, out) = (self.fleet.root().join("phrase"), self.fleet.root().join("out"));
        fs::write(&phrase, self.fleet.recovery_phrase())?;
        let mut rescue = self.analyst().plain_command(["recover", "read", "--stale", "--from"]);
        rescue.arg(self.fleet["archive-0"].dir()).arg("-o").arg(&out).arg("--phrase-file").arg(phrase);
        self.analyst().output(rescue)?;
        Ok(out)
    }

    fn memos(&self) -> Vec<PathBuf> {
        files_under(&self.gateway().data_dir().join("memos"))
    }

    fn wait_to_read(&self, name: &str, bytes: &[u8]) -> Result {
        Ok(wait_until(&format!("{name} to read as it is"), || {
            self.gateway().sync()?;
            Ok(self.analyst().get(format!("gateway-0/{name}")).is_ok_and(|read| read == bytes))
        })?)
    }

    /// Moves a file into the watched folder, whole.
    fn drop_in(&self, name: &str, bytes: &[u8]) -> Result {
        let (draft, path) = (self.fleet.root().join("next"), self.folder.join(name));
        fs::create_dir_all(path.parent().expect("it is in the folder"))?;
        fs::write(&draft, bytes)?;
        Ok(fs::rename(draft, path)?)
    }

    /// The same, and waits only until the gateway has saved an object. Gives its id.
    fn save(&self, name: &str, bytes: &[u8]) -> Result<String> {
        let ids = || self.gateway().ls().map(|all| Vec::from_iter(all.iter().map(|it| it.id.to_string())));
        let (before, mut new) = (ids()?, None);
        self.drop_in(name, bytes)?;
        wait_until("a save", || {
            new = ids()?.into_iter().find(|id| !before.contains(id));
            Ok(new.is_some())
        })?;
        Ok(new.expect("it was waited for"))
    }

    /// The same, and waits until it reads. Gives the version's id.
    fn deliver(&self, name: &str, bytes: &[u8]) -> Result<String> {
        self.drop_in(name, bytes)?;
        self.wait_to_read(name, bytes)?;
        Ok(self.versions(name)?.remove(0))
    }

    /// The ids of a name's versions, the latest first.
    fn versions(&self, name: &str) -> Result<Vec<String>> {
        let mut ids = Vec::new();
        self.analyst().each_line(
            &["ls", "--versions", "--stale", &format!("gateway-0/{name}")],
            |line: serde_json::Value| {
                ids.extend(line["id"].as_str().map(str::to_owned));
            },
        )?;
        Ok(ids)
    }

    /// Adds records to a watched file that counts them in its header, as NetCDF and WAV do. Returns all its bytes.
    fn record(&self, name: &str, len: usize) -> Result<Vec<u8>> {
        let file =
            fs::File::options().create(true).truncate(false).write(true).open(self.folder.join(name))?;
        let end = file.metadata()?.len();
        file.write_all_at(&(end + len as u64).to_be_bytes(), 0)?;
        file.write_all_at(&noise_bytes(end, len), end.max(8))?;
        Ok(fs::read(self.folder.join(name))?)
    }

    /// Spoils every copy of every large object that is replicated, and waits until each archive knows that none is left.
    fn lose_large_objects(&self) -> Result {
        self.fleet.converge()?;
        self.lose_large_objects_of_the_archives()
    }

    fn lose_large_objects_of_the_archives(&self) -> Result {
        let archives = Vec::from_iter(self.fleet.of(Role::Archive).map(|it| &**it));
        self.gateway().stop();
        for node in archives.iter().copied().chain([self.gateway()]) {
            for path in files_under(&node.data_dir().join("large")) {
                fs::File::options().write(true).open(path)?.write_all_at(b"rotten", 100_000)?;
            }
        }
        for archive in &archives {
            archive.command(["verify"]).output()?;
        }
        for archive in archives {
            wait_until("an archive to know of the loss", || {
                let status = archive.output(archive.plain_command(["status"]))?;
                Ok(String::from_utf8_lossy(&status).contains("are on none"))
            })?;
        }
        Ok(())
    }

    /// Waits until all that the gateway has saved is announced. An archive announces nothing for a while after it has met rot.
    fn sync_after_rot(&self) -> Result {
        Ok(wait_until("the announcement", || match self.gateway().sync() {
            Err(error) if error.to_string().contains("readers may not see it yet") => Ok(false),
            synced => synced.map(|_| true),
        })?)
    }

    /// A sync that has told of an orphan is not the last to fail for it.
    fn fails_until_written_off(&self) -> Result {
        let said = self.gateway().sync().expect_err("it still cannot be read").to_string();
        assert!(said.contains("1 file went as a change"), "{said}");
        Ok(self.gateway().output(self.gateway().plain_command(["write-off"])).map(drop)?)
    }

    /// No read is certain meanwhile, either.
    fn wait_to_read_after_rot(&self, name: &str, bytes: &[u8]) -> Result {
        self.sync_after_rot()?;
        Ok(wait_until(name, || {
            Ok(self.analyst().get(format!("gateway-0/{name}")).is_ok_and(|it| it == bytes))
        })?)
    }

    /// Until the loss is written off, a `sync` may fail, and reads are in doubt.
    fn wait_to_read_despite_a_loss(&self, name: &str, bytes: &[u8]) -> Result {
        Ok(wait_until(name, || {
            self.gateway().sync().ok();
            Ok(self.analyst().get_stale(format!("gateway-0/{name}")).is_ok_and(|it| it == bytes))
        })?)
    }

    /// Spoils every large object that waits to be sent. Says whether there was any.
    fn rot_outbox(&self) -> Result<bool> {
        let mut large = files_under(&self.gateway().data_dir().join("outbox"));
        large.retain(|path| {
            path.to_string_lossy().contains("/large-") && fs::metadata(path).is_ok_and(|it| it.len() > 0)
        });
        for path in &large {
            blindmesh_lab::harness::lose_parity(path);
            fs::File::options()
                .write(true)
                .open(path)?
                .write_all_at(b"rotten", fs::metadata(path)?.len() / 2)?;
        }
        Ok(!large.is_empty())
    }
}

fn with_insertion(file: &[u8], at: usize) -> Vec<u8> {
    [&file[..at], b"one more reading", &file[at..]].concat()
}
