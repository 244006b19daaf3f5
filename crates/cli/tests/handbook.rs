//! The commands in README.md and docs/OPERATIONS.md work, in the order given.
//!
//! A line `MACHINES$ COMMAND`, in a `console` block or a comment, is run in a shell for each machine. The
//! lines after it must be among what it prints. Each machine is a folder, and `handbook.sh` stands in for
//! the rest of it.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use blindmesh_lab::harness::{Launcher, PATIENCE, wait_until};
use tempfile::TempDir;

const STAND_INS: &str = include_str!("handbook.sh");
const HOSTS: [&str; 4] = ["north", "south", "east", "west"];

#[derive(Debug)]
struct Step {
    machines: String,
    command: String,
    expected: Vec<String>,
}

struct World {
    shell: Launcher,
    /// The first three parts of its own addresses on loopback.
    network: String,
    root: TempDir,
}

#[test]
fn the_readme_deploys_a_mesh() {
    follow(include_str!("../../../README.md"));
}

#[test]
fn the_handbook_takes_a_fleet_through_every_mishap() {
    follow(include_str!("../../../docs/OPERATIONS.md"));
}

fn follow(document: &str) {
    let (world, steps) = (World::new(), steps(document));
    assert!(steps.iter().any(|step| !step.expected.is_empty()), "the document shows no output");
    for step in steps {
        world.take(&step);
    }
}

fn steps(document: &str) -> Vec<Step> {
    let (mut steps, mut in_block) = (Vec::<Step>::new(), false);
    for line in document.lines() {
        let comment = line.strip_prefix("<!-- ").and_then(|rest| rest.strip_suffix(" -->"));
        match comment.unwrap_or(line).split_once("$ ") {
            _ if line.starts_with("```") => in_block = line == "```console",
            Some((machines, command)) if in_block || comment.is_some() => {
                steps.push(Step { machines: machines.into(), command: command.into(), expected: Vec::new() });
            }
            None if in_block => steps.last_mut().unwrap().expected.push(line.to_owned()),
            _ => {}
        }
    }
    steps
}

impl World {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("carried")).unwrap();
        let folder = Path::new(env!("CARGO_BIN_EXE_blindmesh")).parent().unwrap();
        let path = format!("{}:{}", folder.display(), std::env::var("PATH").unwrap());
        let shell = Launcher::new("timeout").unwrap().with_env("PATH", path).with_env("WORLD", root.path());
        let [a, b, ..] = *blake3::hash(root.path().as_os_str().as_encoded_bytes()).as_bytes();
        Self { shell, network: format!("127.{}.{b}", 0xf2 | a & 0x05), root }
    }

    /// News takes time to travel, so `status` and `orders` may be asked again. Anything else must work at once.
    fn take(&self, step: &Step) {
        let machines =
            Command::new("bash").args(["-c", &format!("echo {}", step.machines)]).output().unwrap();
        for machine in String::from_utf8(machines.stdout).unwrap().split_whitespace() {
            let mut said = String::new();
            let mut works = || {
                let succeeded;
                (succeeded, said) = self.run(machine, &step.command);
                succeeded && step.expected.iter().all(|line| said.contains(line))
            };
            let is_a_question =
                ["blindmesh status", "blindmesh orders"].iter().any(|it| step.command.contains(it));
            let worked = if is_a_question { wait_until("it", || Ok(works())).is_ok() } else { works() };
            assert!(worked, "on {machine}, {step:#?} printed:\n{said}");
        }
    }

    fn run(&self, machine: &str, command: &str) -> (bool, String) {
        let dir = self.root.path().join(machine);
        let mut command = command.replace("/var/lib/blindmesh", dir.to_str().unwrap());
        command = command.replace("$(hostname)", machine);
        for (host, number) in HOSTS.iter().zip(1..) {
            command = command.replace(&format!("{host}.example.org"), &format!("{}.{number}", self.network));
        }
        // A file, because a node left in the background would hold a pipe open.
        let output = tempfile::NamedTempFile::new_in(self.root.path()).unwrap();
        let file = || File::options().append(true).open(&output).unwrap();
        let mut shell = self.shell.command();
        shell.args(["--foreground", &PATIENCE.as_secs().to_string(), "bash", "-o", "pipefail", "-c"]);
        shell.arg(format!("{STAND_INS}\n{command}")).current_dir(self.root.path().join("carried"));
        let status = shell.env("BLINDMESH_DIR", dir).stdout(file()).stderr(file()).status().unwrap();
        (status.success(), fs::read_to_string(&output).unwrap())
    }
}
