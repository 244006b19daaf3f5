//! The commands in README.md, docs/RECIPES.md and docs/OPERATIONS.md work, in the order given.
//!
//! A line `MACHINES$ COMMAND`, in a `console` block or a comment, is run in a shell for each machine. The
//! lines after it must be among what it prints. A block of any other kind that follows such a comment is
//! that command's input. Each machine is a folder, and `handbook.sh` stands in for the rest of it.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use blindmesh_lab::harness::{Launcher, PATIENCE, wait_until};
use tempfile::TempDir;

const STAND_INS: &str = include_str!("handbook.sh");
const HANDBOOK: &str = include_str!("../../../docs/OPERATIONS.md");
const FURTHER_GATEWAYS: &str = "## Old files, checked data and cameras";
const HOSTS: [&str; 4] = ["north", "south", "east", "west"];
/// News takes time to travel, so these may be asked again.
const NEWS: [&str; 2] = ["blindmesh status", "blindmesh orders"];
/// A gateway takes time to notice a file in a watched folder, so reads of it may be repeated too.
const WATCHED: [&str; 7] = [
    "blindmesh status",
    "blindmesh tail",
    "blindmesh get gauge/camera",
    "blindmesh ls",
    "mosquitto_pub",
    "rows '*/weather",
    "cat /tmp/practice/alarms",
];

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
    follow(include_str!("../../../README.md"), &NEWS);
}

#[test]
fn the_recipes_connect_a_logger_and_a_camera_and_query_them() {
    follow(include_str!("../../../docs/RECIPES.md"), &WATCHED);
}

#[test]
fn the_handbook_takes_a_fleet_through_every_mishap() {
    follow(HANDBOOK.split_once(FURTHER_GATEWAYS).unwrap().0, &NEWS);
}

#[test]
fn further_gateways_bring_in_old_files_and_keep_a_camera_from_a_guest() {
    let document = [section("## Enrolling a fleet"), section(FURTHER_GATEWAYS)].join("\n");
    follow(&document, &["blindmesh rows", "blindmesh get camera-weir"]);
}

#[test]
fn a_release_is_signed_rolled_out_and_stopped() {
    let document = [&section("## Enrolling a fleet"), include_str!("../../../docs/UPGRADES.md")].join("\n");
    follow(&document, &["blindmesh upgrade --status"]);
}

#[test]
fn the_cure_for_a_stolen_gateway_keeps_the_rows_of_a_busy_replacement() {
    // As the handbook says, a station that has had two gateways is named by the present one.
    let cure = ["remove", "Removed", "vouch", "--replaces"]
        .iter()
        .fold(section("## A stolen gateway"), |it, word| {
            it.replace(&format!("{word} gauge-3"), &format!("{word} heir"))
        });
    cure_on_a_busy_replacement(
        "gauge-3",
        &cure,
        "gauge-3$ echo 9.99 | blindmesh put --name forged.csv - && ! blindmesh sync --allow-held-back --timeout 20s
ada$ ! blindmesh get gauge-3/forged.csv
was not found",
    );
}

#[test]
fn the_cure_for_a_stolen_laptop_keeps_what_a_busy_replacement_held_back() {
    cure_on_a_busy_replacement(
        "gauge-1",
        &section("## A stolen laptop"),
        "gauge-1$ blindmesh sync --allow-held-back && blindmesh export gauge-1.courier
ada$ blindmesh import gauge-1.courier && blindmesh get gauge-1/flood.raw
the only film
ben$ ! blindmesh get --stale gauge-1/flood.raw",
    );
}

#[test]
fn the_cure_for_a_failing_card_keeps_all_that_is_intact_on_a_busy_replacement() {
    let rot = r#"<!-- gauge-1$ systemctl stop blindmesh && head -c 300000 /dev/urandom | blindmesh put --name rots.bin - -->
<!-- gauge-1$ dd if=/dev/zero of="$(ls -S /var/lib/blindmesh/data/outbox/* | head -1)" bs=1000 seek=200 count=1 conv=notrunc -->
<!-- gauge-1$ systemctl start blindmesh && ! blindmesh sync --allow-held-back -->
```console
gauge-1$ blindmesh status --json
saved_lost
```
"#;
    cure_on_a_busy_replacement(
        "gauge-1",
        &(rot.to_owned() + &section("### A failing card")),
        "ada$ blindmesh get gauge-1/flood.raw\nthe only film",
    );
}

#[test]
fn the_cure_for_a_copied_card_keeps_what_both_copies_of_a_busy_replacement_had() {
    cure_on_a_busy_replacement(
        "gauge-2",
        &section("### A copied card"),
        "ada$ for name in flood.raw copy.raw copy.csv gauge-2.csv; do blindmesh get gauge-2/$name || exit; done
the only film",
    );
}

/// From its heading to the next.
fn section(heading: &str) -> String {
    let (_, rest) = HANDBOOK.split_once(&format!("\n{heading}\n")).unwrap();
    rest.split("\n#").next().unwrap().replace("cara$ ", "ada$ ")
}

/// The station's gateway has been replaced by `heir`, which watches a log and holds a film back. All rows must outlast the cure.
fn cure_on_a_busy_replacement(station: &str, cure: &str, checks: &str) {
    let before = format!(
        r#"```console
{station}$ systemctl stop blindmesh && rm -r /var/lib/blindmesh && blindmesh request --role gateway --name heir > heir.request
ada$ blindmesh remove {station} --not-stolen --unclosed --yes
ada$ blindmesh admit --role gateway --replaces {station} --out heir.ticket heir.request
{station}$ blindmesh join heir.ticket && mkdir "$WORLD/logger"
{station}$ printf 'watch = "%s"\nhold-back = ["*.raw"]\n' "$WORLD/logger" > /var/lib/blindmesh/config.toml
{station}$ systemctl start blindmesh && blindmesh sync
{station}$ for n in 1 2 3; do echo 2027-01-0$n,1.$n >> "$WORLD/logger/level.csv"; blindmesh sync || exit; done
{station}$ echo the only film | blindmesh put --name flood.raw - && ! blindmesh sync
held back
```
"#
    );
    let after = format!(
        "```console
{checks}
ada$ blindmesh get {station}/level.csv | xargs -I ROW printf '<%s>' ROW | sed 's/.*/[&]/'
[<2027-01-01,1.1><2027-01-02,1.2><2027-01-03,1.3>]
ada$ blindmesh get {station}/2027/01/04.csv
1.42
```"
    );
    follow(&[&section("## Enrolling a fleet"), &before, cure, &after].join("\n"), &NEWS);
}

fn follow(document: &str, questions: &[&str]) {
    let (world, steps) = (World::new(), steps(document));
    assert!(steps.iter().any(|step| !step.expected.is_empty()), "the document shows no output");
    for step in steps {
        world.take(&step, questions);
    }
}

fn steps(document: &str) -> Vec<Step> {
    let (mut steps, mut in_block) = (Vec::<Step>::new(), false);
    let mut lines = document.lines();
    while let Some(line) = lines.next() {
        let comment = line.strip_prefix("<!-- ").and_then(|rest| rest.strip_suffix(" -->"));
        match comment.unwrap_or(line).split_once("$ ") {
            _ if line.starts_with("```") => in_block = line == "```console",
            Some((machines, command)) if in_block || comment.is_some() => {
                let command = match comment.and_then(|_| input(lines.clone())) {
                    Some(input) => format!("{command} <<'END'\n{input}\nEND"),
                    None => command.into(),
                };
                steps.push(Step { machines: machines.into(), command, expected: Vec::new() });
            }
            None if in_block => steps.last_mut().unwrap().expected.push(line.to_owned()),
            _ => {}
        }
    }
    steps
}

/// The block that comes next, unless that is a `console` block, or there is something before it.
fn input<'a>(rest: impl Iterator<Item = &'a str>) -> Option<String> {
    let mut rest = rest.skip_while(|line| line.is_empty());
    rest.next().filter(|&fence| fence.starts_with("```") && fence != "```console")?;
    Some(rest.take_while(|&line| line != "```").collect::<Vec<_>>().join("\n"))
}

impl World {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("carried")).unwrap();
        let folder = Path::new(env!("CARGO_BIN_EXE_blindmesh")).parent().unwrap();
        let path = format!("{}:{}", folder.display(), std::env::var("PATH").unwrap());
        let shell = Launcher::new("timeout").unwrap().with_env("PATH", path).with_env("WORLD", root.path());
        let shell = shell.with_env("REPOSITORY", concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
        let [a, b, ..] = *blake3::hash(root.path().as_os_str().as_encoded_bytes()).as_bytes();
        Self { shell, network: format!("127.{}.{b}", 0xf2 | a & 0x05), root }
    }

    /// The `questions` may be asked again. Anything else must work at once.
    fn take(&self, step: &Step, questions: &[&str]) {
        let machines =
            Command::new("bash").args(["-c", &format!("echo {}", step.machines)]).output().unwrap();
        for machine in String::from_utf8(machines.stdout).unwrap().split_whitespace() {
            let mut said = String::new();
            let mut works = || {
                let succeeded;
                (succeeded, said) = self.run(machine, &step.command);
                succeeded && step.expected.iter().all(|line| said.contains(line))
            };
            let is_a_question = questions.iter().any(|it| step.command.contains(it));
            let worked = if is_a_question { wait_until("it", || Ok(works())).is_ok() } else { works() };
            assert!(worked, "on {machine}, {step:#?} printed:\n{said}");
        }
    }

    fn run(&self, machine: &str, command: &str) -> (bool, String) {
        let dir = self.root.path().join(machine);
        let mut command = command.replace("/var/lib/blindmesh", dir.to_str().unwrap());
        command = command.replace("$(hostname)", machine);
        command = command.replace("/tmp/practice", self.root.path().to_str().unwrap());
        command = command.replace("127.0.0.1", &format!("{}.1", self.network));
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
