//! `run --watch`: what a logger writes on a gateway, an analyst reads back.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use blindmesh_lab::harness::{
    Error, Fleet, Node, Result, Role, copy_folder, files_under, noise_bytes, wait_until,
};

struct Site {
    fleet: Fleet,
    folder: PathBuf,
}

impl Site {
    fn new(flags: &[&str]) -> Result<Self> {
        Self::with_interval("5ms", flags)
    }

    fn with_interval(interval: &str, flags: &[&str]) -> Result<Self> {
        let mut fleet = Fleet::found(env!("CARGO_BIN_EXE_blindmesh"))?;
        fleet.enrol(Role::Archive, 3)?;
        fleet.enrol(Role::Gateway, 1)?;
        let folder = fleet.root().join("logger");
        fs::create_dir(&folder)?;
        fleet["gateway-0"]
            .add_flags([format!("--watch={}", folder.display()), format!("--watch-interval={interval}")]);
        fleet["gateway-0"].add_flags(flags.iter().copied());
        fleet.start_all()?;
        Ok(Self { fleet, folder })
    }

    fn gateway(&self) -> &Node {
        &self.fleet["gateway-0"]
    }

    fn append(&self, name: &str, text: &str) -> Result<()> {
        Ok(File::options()
            .create(true)
            .append(true)
            .open(self.folder.join(name))?
            .write_all(text.as_bytes())?)
    }

    /// Waits until the analyst's copy of a name satisfies `condition`.
    fn wait_for(&self, name: &str, mut condition: impl FnMut(&[u8]) -> bool) -> Result<()> {
        wait_until(&format!("the analyst to have {name}"), || {
            self.gateway().sync()?;
            match self.fleet["analyst-0"].get(format!("gateway-0/{name}")) {
                Err(Error::Failed { .. }) => Ok(false),
                bytes => Ok(condition(&bytes?)),
            }
        })
    }

    fn wait_to_read(&self, name: &str, expected: impl AsRef<[u8]>) -> Result<()> {
        self.wait_for(name, |bytes| bytes == expected.as_ref())
    }

    /// The plaintext of every object, each as often as it was saved.
    fn bytes_saved(&self) -> Result<usize> {
        let analyst = &self.fleet["analyst-0"];
        self.gateway().sync()?;
        analyst.sync()?;
        analyst.ls()?.iter().map(|object| Ok(analyst.get(object.id)?.len())).sum()
    }
}

fn rows(tag: &str, count: usize) -> String {
    (0..count).map(|row| format!("{tag},{row:06},12.5\n")).collect()
}

#[test]
fn a_growing_file_comes_back_whole_and_only_new_whole_lines_are_sent() -> Result<()> {
    let site = Site::new(&[])?;
    let mut expected = rows("first", 30_000);
    site.append("level.csv", &format!("{expected}half a "))?;
    site.wait_to_read("level.csv", &expected)?;

    site.gateway().stop();
    site.append("level.csv", "line\nand another ")?;
    site.gateway().start()?;
    expected += "half a line\n";
    site.wait_to_read("level.csv", &expected)?;

    site.append("level.csv", "one\n")?;
    expected += "and another one\n";
    site.wait_to_read("level.csv", &expected)?;
    assert_eq!(site.bytes_saved()?, expected.len());
    Ok(())
}

#[test]
fn a_file_rotated_while_the_gateway_is_off_keeps_its_last_lines_and_is_not_sent_again() -> Result<()> {
    let site = Site::new(&[])?;
    let (old, new) = (rows("old", 1000), rows("new", 2000));
    site.append("level.csv", &old)?;
    site.wait_to_read("level.csv", &old)?;

    site.gateway().stop();
    site.append("level.csv", "last\n")?;
    fs::rename(site.folder.join("level.csv"), site.folder.join("level.csv.1"))?;
    site.append("level.csv", &new)?;
    site.gateway().start()?;

    let old = old + "last\n";
    site.wait_to_read("level.csv.1", &old)?;
    site.wait_to_read("level.csv", &new)?;
    assert_eq!(site.bytes_saved()?, old.len() + new.len());
    Ok(())
}

#[test]
fn kills_while_the_logger_writes_and_rotates_lose_no_row_and_repeat_none() -> Result<()> {
    // With no pause between scans, some kills fall between a part's saving and its cursor's move.
    let site = Site::with_interval("0s", &[])?;
    let is_done = AtomicBool::new(false);
    let kill_again_and_again = || {
        for _ in 0..100 {
            let before = site.gateway().status()?.objects.held;
            site.gateway().wait_for("another part", |status| status.objects.held > before)?;
            site.gateway().kill();
            site.gateway().start()?;
        }
        Ok::<_, Error>(())
    };
    thread::scope(|scope| {
        let logger = scope.spawn(|| write_and_rotate(&site, &is_done));
        let killed = kill_again_and_again();
        is_done.store(true, Relaxed);
        logger.join().expect("the logger does not panic").and(killed)
    })?;

    for path in files_under(&site.folder) {
        site.wait_to_read(&path.file_name().unwrap().to_string_lossy(), fs::read(&path)?)?;
    }
    Ok(())
}

/// Writes rows in two halves, as a logger's buffer may, and rotates at least three times.
fn write_and_rotate(site: &Site, is_done: &AtomicBool) -> Result<()> {
    const ROWS_IN_A_FILE: usize = 400;
    for row in 1.. {
        site.append("level.csv", &format!("{row:09},{:040}", row * row))?;
        // This sets the logger's pace. Nothing waits on it.
        thread::sleep(std::time::Duration::from_micros(500));
        site.append("level.csv", ",12.5\n")?;
        if row > 3 * ROWS_IN_A_FILE && is_done.load(Relaxed) {
            break;
        }
        if row % ROWS_IN_A_FILE == 0 {
            fs::rename(site.folder.join("level.csv"), site.folder.join(format!("level.csv-{row}")))?;
        }
    }
    Ok(())
}

#[test]
fn once_files_are_saved_and_deleted_a_stolen_gateway_holds_no_name_and_no_plaintext() -> Result<()> {
    let site = Site::new(&["--watch-delete-unsent", "--watch-finished-after=0s"])?;
    site.fleet.of(Role::Archive).for_each(|archive| archive.kill());
    let (staging, table) = (site.fleet.root().join("staging"), rows("telltale", 100) + "unended");
    let photo = [b"telltale\0".repeat(100_000), noise_bytes(0, 900_000)].concat();
    fs::create_dir(&staging)?;
    fs::write(staging.join("telltale.csv"), &table)?;
    fs::write(staging.join("telltale.raw"), &photo)?;
    fs::rename(staging, site.folder.join("telltale"))?;

    wait_until("the files to be deleted", || Ok(files_under(&site.folder).is_empty()))?;
    site.gateway().kill();
    assert_no_telltale(site.gateway())?;

    site.fleet.start_all()?;
    site.wait_to_read("telltale/telltale.csv", table)?;
    site.wait_to_read("telltale/telltale.raw", photo)
}

#[test]
fn the_cursor_of_a_live_file_holds_no_name_and_no_plaintext() -> Result<()> {
    let site = Site::new(&[])?;
    site.append("telltale.csv", "telltale\ntelltale, unended")?;
    site.wait_to_read("telltale.csv", "telltale\n")?;
    site.append(&format!("telltale{}.csv", "\u{7}".repeat(240)), "a name that is refused\n")?;
    wait_until("the warning", || Ok(site.gateway().log().contains("watch_unsaved")))?;
    site.gateway().kill();
    assert!(!files_under(&site.gateway().data_dir().join("watch")).is_empty());
    assert_no_telltale(site.gateway())
}

fn assert_no_telltale(node: &Node) -> Result<()> {
    assert!(!node.log().contains("telltale"));
    for path in files_under(node.dir()) {
        let bytes = [path.as_os_str().as_encoded_bytes(), &fs::read(&path)?].concat();
        assert_eq!(memchr::memmem::find(&bytes, b"telltale"), None, "{}", path.display());
    }
    Ok(())
}

#[test]
fn a_gateway_restored_from_an_image_never_splices_the_rows_of_its_two_lives() -> Result<()> {
    let site = Site::new(&[])?;
    let (data, image) = (site.gateway().data_dir(), site.fleet.root().join("image"));
    let early = rows("early", 10);
    site.append("level.csv", &early)?;
    site.wait_to_read("level.csv", &early)?;
    site.gateway().stop();
    copy_folder(&data, &image)?;
    site.append("level.csv", "from the first life\n")?;
    site.gateway().start()?;
    site.wait_to_read("level.csv", early.clone() + "from the first life\n")?;

    site.gateway().wipe()?;
    fs::rename(image, data)?;
    let restored = early + &rows("second", 10);
    fs::write(site.folder.join("level.csv"), &restored)?;
    site.gateway().start()?;
    let (analyst, mut read) = (&site.fleet["analyst-0"], Vec::new());
    wait_until("the second life's rows", || {
        site.gateway().sync()?;
        read = analyst.plain_command(["get", "--stale", "gateway-0/level.csv"]).output()?.stdout;
        Ok(read.len() == restored.len())
    })?;
    assert_eq!(String::from_utf8_lossy(&read), restored);
    // The first life's rows are listed aside, and a read warns that both files have the early ones.
    let listed = analyst.plain_command(["ls", "gateway-0/"]).output()?;
    let names = String::from_utf8_lossy(&listed.stdout);
    let aside = names.split_whitespace().find(|it| it.starts_with("gateway-0/level~")).expect("it is listed");
    let first = analyst.plain_command(["get", aside]).output()?;
    let said = String::from_utf8_lossy(&first.stderr);
    assert!(said.contains(&format!("{aside} may have rows that gateway-0/level.csv has too")), "{said}");
    assert_eq!(String::from_utf8_lossy(&first.stdout), rows("early", 10) + "from the first life\n");
    Ok(())
}

#[test]
fn a_file_whose_part_rots_before_it_is_sent_is_saved_again() -> Result<()> {
    let (site, table) = (Site::new(&["--no-compress"])?, rows("first", 60_000));
    site.fleet.of(Role::Archive).for_each(|archive| archive.kill());
    site.append("level.tmp", &table)?;
    fs::rename(site.folder.join("level.tmp"), site.folder.join("level.csv"))?;
    site.gateway().wait_for("the part", |status| status.objects.unreplicated == 1)?;
    site.append("level.csv", "last\n")?;
    site.gateway().wait_for("the next", |status| status.objects.unreplicated == 2)?;
    let outbox = files_under(&site.gateway().data_dir().join("outbox"));
    let part = outbox.into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    blindmesh_lab::harness::lose_parity(&part);
    File::options().write(true).open(part)?.write_all_at(b"rotten", 500_000)?;

    site.fleet.start_all()?;
    assert!(site.gateway().sync().unwrap_err().to_string().contains("rotted"));
    site.gateway().output(site.gateway().command(["write-off"]))?;
    site.wait_to_read("level.csv", table + "last\n")
}

#[test]
fn a_node_will_not_watch_its_own_keys() -> Result<()> {
    let fleet = Fleet::found(env!("CARGO_BIN_EXE_blindmesh"))?;
    for folder in [fleet.root().to_owned(), fleet["analyst-0"].data_dir().join("not-there")] {
        let mut run = fleet["analyst-0"].plain_command(["run", "--watch"]);
        run.arg(folder);
        let outcome = fleet["analyst-0"].output(run);
        assert!(
            matches!(&outcome, Err(Error::Failed { stderr, .. }) if stderr.contains("overlaps")),
            "{outcome:?}"
        );
    }
    Ok(())
}

#[test]
fn a_laptop_reads_its_own_rows_while_they_wait_and_after_they_have_left() -> Result<()> {
    let site = Site::new(&[])?;
    let laptop = &site.fleet["analyst-0"];
    site.fleet.nodes().iter().for_each(|node| node.kill());
    laptop.add_flags([format!("--watch={}", site.folder.display()), "--watch-interval=5ms".to_owned()]);
    laptop.start()?;
    let mut written = String::new();
    let mut append_and_read = |tag: &str| {
        site.append("notes.csv", &rows(tag, 1))?;
        written += &rows(tag, 1);
        let get = || laptop.output(laptop.plain_command(["get", "--stale", "analyst-0/notes.csv"]));
        wait_until(tag, || Ok(get().is_ok_and(|bytes| bytes == written.as_bytes())))
    };
    ["one", "two", "three", "four", "five"].into_iter().try_for_each(&mut append_and_read)?;
    site.fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
    laptop.sync()?;
    append_and_read("six")
}

#[test]
fn the_settings_file_gives_several_folders_and_what_to_ignore() -> Result<()> {
    let mut fleet = Fleet::found(env!("CARGO_BIN_EXE_blindmesh"))?;
    fleet.enrol(Role::Archive, 3)?;
    fleet.enrol(Role::Gateway, 1)?;
    let site = Site { folder: fleet.root().join("data"), fleet };
    for folder in ["logger", "camera", "other/camera"] {
        fs::create_dir_all(site.folder.join(folder))?;
        site.append(&format!("{folder}/a.bak"), "ignored\n")?;
        site.append(&format!("{folder}/a.csv"), &rows(folder, 1))?;
    }
    let configure = |folders: &[&str]| {
        let folders = Vec::from_iter(folders.iter().map(|it| site.folder.join(it)));
        fs::write(
            site.gateway().dir().join("config.toml"),
            format!("watch = {folders:?}\nwatch-ignore = ['*.bak']"),
        )
    };
    for (last, complaint) in [("other/camera", "has another name"), ("camera/inner", "overlaps another")] {
        configure(&["logger", "camera", last])?;
        let run = site.gateway().command(["run"]).output()?;
        assert!(String::from_utf8_lossy(&run.stderr).contains(complaint), "{run:?}");
    }
    configure(&["logger", "camera"])?;
    site.fleet.start_all()?;
    site.wait_to_read("a.csv", rows("logger", 1))?;
    site.wait_to_read("camera/a.csv", rows("camera", 1))?;
    assert_eq!(site.bytes_saved()?, rows("logger", 2).len());
    Ok(())
}

#[test]
fn a_file_that_is_added_to_another_and_deleted_leaves_a_mirror() -> Result<()> {
    let site = Site::new(&[])?;
    let mirror = site.fleet.root().join("mirror");
    let wait_for_copies = |count| {
        wait_until("the mirror to have each row once", || {
            site.gateway().sync()?;
            let mut get = site.fleet["analyst-0"].plain_command(["get", "-r", "gateway-0/", "-o"]);
            Ok(get.arg(&mirror).output()?.status.success() && files_under(&mirror).len() == count)
        })
    };
    site.append("day.csv", &rows("1", 5))?;
    site.append("hour.csv", &rows("2", 5))?;
    wait_for_copies(2)?;
    site.append("day.csv", &rows("2", 5))?;
    fs::remove_file(site.folder.join("hour.csv"))?;
    wait_for_copies(1)?;
    site.wait_to_read("day.csv", rows("1", 5) + &rows("2", 5))
}
