//! `blindmesh demo` tells its whole story, can be played with, and leaves nothing behind.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use blindmesh_lab::harness::{Launcher, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");

/// A demo that has told its story, and stayed up.
struct Staying {
    process: Child,
    folder: PathBuf,
    temp: TempDir,
    _launcher: Launcher,
}

impl Staying {
    fn start() -> Self {
        let (temp, launcher) = (tempfile::tempdir().unwrap(), Launcher::new(BINARY).unwrap());
        let mut demo = launcher.command();
        demo.args(["demo", "--stay"]).env("TMPDIR", temp.path()).stdout(Stdio::piped());
        let mut process = demo.spawn().unwrap();
        let mut story = BufReader::new(process.stdout.as_mut().unwrap()).lines();
        assert!(story.any(|line| line.unwrap().contains("Ctrl-C")), "the demo ended early");
        let folder = fs::read_dir(&temp).unwrap().next().unwrap().unwrap().path();
        Self { process, folder, temp, _launcher: launcher }
    }
}

/// How many live processes work in a folder.
fn processes_in(folder: &Path) -> usize {
    let working_folders =
        fs::read_dir("/proc").unwrap().flatten().flat_map(|pid| pid.path().join("cwd").read_link());
    working_folders.filter(|working| working.starts_with(folder)).count()
}

#[test]
fn it_reads_the_storm_back_after_two_archives_die() {
    let temp = tempfile::tempdir().unwrap();
    let demo = Launcher::new(BINARY).unwrap();
    let output = demo.command().arg("demo").env("TMPDIR", temp.path()).output().unwrap();
    let story = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{story}{}", String::from_utf8_lossy(&output.stderr));
    assert!(story.lines().next().unwrap().contains("http://127.0.0.1:"), "{story}");
    assert!(story.contains("All 72 files came back"), "{story}");
    assert!(story.contains("station,time,file,rain_mmday,gwhead_m"), "{story}");
    assert_eq!((processes_in(temp.path()), fs::read_dir(&temp).unwrap().count()), (0, 0));
}

#[test]
fn it_stays_up_for_commands_until_it_is_interrupted() {
    let mut demo = Staying::start();
    assert_eq!(processes_in(&demo.folder), 11, "13 machines, less the two that were killed");
    let mut get = Command::new(BINARY);
    get.current_dir(&demo.folder).args(["--dir", "ben", "get", "rain-gauge/2014/07/24.csv"]);
    assert!(
        String::from_utf8(get.output().unwrap().stdout).unwrap().contains("2014-07-24 18:00:00,2056.549")
    );

    kill_process(Pid::from_child(&demo.process), Signal::INT).unwrap();
    assert!(demo.process.wait().unwrap().success());
    assert_eq!((processes_in(demo.temp.path()), demo.folder.exists()), (0, false));
}

#[test]
fn even_killing_it_leaves_no_process() {
    let mut demo = Staying::start();
    demo.process.kill().unwrap();
    demo.process.wait().unwrap();
    wait_until("the nodes to end", || Ok(processes_in(demo.temp.path()) == 0)).unwrap();
}
