//! `blindmesh demo`: a small mesh of real processes, put through a storm.
//!
//! Every claim that it prints has just been checked, and it fails if one is false.

mod mesh;
mod readings;

use std::fs;
use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use memchr::memmem;
use walkdir::WalkDir;

use self::mesh::Mesh;
use self::readings::GATEWAYS;
use crate::output::{BOLD, COMMAND, DIM, GOOD, count, paint, say, size};

const ARCHIVES: [&str; 5] = ["archive-1", "archive-2", "archive-3", "archive-4", "archive-5"];
const ADMIN: &str = "ada";
const COLLEAGUE: &str = "ben";
const STORM_FILE: &str = "rain-gauge/2014/07/24.csv";

/// The time that a person gets to read each step.
const READING_TIME: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct Args {
    /// Leave the mesh up at the end, until interrupted [default: on a terminal]
    #[arg(long)]
    stay: bool,
    /// Stop the mesh at the end
    #[arg(long, conflicts_with = "stay")]
    exit: bool,
}

struct Demo {
    mesh: Mesh,
    dashboard: String,
    steps_told: usize,
    objects: u64,
}

pub fn run(args: Args) -> Result<()> {
    let mut mesh = Mesh::new()?;
    let mut demo = Demo { dashboard: mesh.free_address()?, mesh, steps_told: 0, objects: 0 };
    say!("{}  Dashboard: {}", paint(BOLD, "blindmesh demo"), demo.dashboard_link())?;
    demo.enrol()?;
    demo.save_offline()?;
    demo.drain()?;
    demo.search_an_archive()?;
    demo.lose_two_archives()?;
    demo.ask_for_rows()?;
    if args.stay || (!args.exit && io::stdin().is_terminal() && io::stdout().is_terminal()) {
        demo.stay()?;
    }
    drop(demo);
    Ok(say!("\nEvery process has ended, and the demo's folder is deleted.")?)
}

impl Demo {
    fn enrol(&mut self) -> Result<()> {
        self.step("Ada founds a mesh, and admits 5 archives, 6 gateways and Ben's laptop")?;
        self.shown(ADMIN, &["init", "--name", ADMIN])?;
        let addresses: Vec<_> = ARCHIVES.iter().map(|_| self.mesh.free_address()).collect::<Result<_>>()?;
        self.admit("archive", &ARCHIVES, &addresses)?;
        self.admit("gateway", &GATEWAYS, &[])?;
        self.admit("analyst", &[COLLEAGUE], &[])?;

        for (archive, address) in ARCHIVES.iter().zip(&addresses) {
            self.mesh.start(archive, &["--listen", address])?;
        }
        self.mesh.start(ADMIN, &["--http", &self.dashboard])?;
        self.mesh.start(COLLEAGUE, &[])?;
        for analyst in [ADMIN, COLLEAGUE] {
            self.mesh.wait_for(analyst, "hear all archives", |status| status["holders"]["live"] == 5)?;
        }
        found("Each machine is a process with its own folder and keys. None is in charge.")
    }

    fn admit(&self, role: &str, names: &[&str], addresses: &[String]) -> Result<()> {
        let mut requests = String::new();
        for (index, name) in names.iter().enumerate() {
            let mut request = vec!["request", "--role", role, "--name", name];
            request.extend(addresses.get(index).into_iter().flat_map(|address| ["--address", address]));
            requests += self.mesh.json(name, &request)?["request"].as_str().context("no request")?;
            requests += "\n";
        }
        let (file, ticket) = (format!("{role}s.txt"), format!("{role}s.ticket"));
        fs::write(self.mesh.root().join(&file), requests)?;
        self.shown(ADMIN, &["admit", "--role", role, "--out", &ticket, &file])?;
        names.iter().try_for_each(|name| self.mesh.output(name, &["join", &ticket]).map(drop))
    }

    fn save_offline(&mut self) -> Result<()> {
        self.step("A storm takes the radio down. The gateways go on saving their readings")?;
        for (index, gateway) in GATEWAYS.iter().enumerate() {
            let logger = self.mesh.root().join(format!("{gateway}-logger"));
            fs::create_dir_all(logger.join("2014/07"))?;
            readings::files(index).iter().try_for_each(|(name, text)| fs::write(logger.join(name), text))?;
            self.shown(gateway, &["put", &format!("{gateway}-logger/2014")])?;
            fs::remove_dir_all(logger)?;
            self.objects +=
                self.mesh.json(gateway, &["status"])?["objects"]["unreplicated"].as_u64().unwrap_or(0);
        }
        found(format!("{} are saved and sealed, with no network at all.", count(self.objects, "file")))?;
        note(
            "They are real: the Schwingbach catchment, 20 to 31 July 2014 (Justus-Liebig-University Giessen).",
        )
    }

    fn drain(&mut self) -> Result<()> {
        self.step("The radio comes back")?;
        let start = Instant::now();
        GATEWAYS.iter().try_for_each(|gateway| self.mesh.start(gateway, &[]))?;
        for gateway in GATEWAYS {
            self.shown(gateway, &["sync", "--timeout", "2m"])?;
        }
        found(format!(
            "In {:.1} s, every file has signed receipts from three archives.",
            start.elapsed().as_secs_f32()
        ))?;
        let all = self.objects;
        for archive in ARCHIVES {
            self.mesh.wait_for(archive, "get everything", |status| status["objects"]["held"] == all)?;
        }
        found(format!("The archives passed them on, and all five hold all {all}."))
    }

    fn search_an_archive(&mut self) -> Result<()> {
        self.step("Somebody looks into a rented archive, and into a stolen gateway")?;
        let archive = ARCHIVES[0];
        let listed = self.mesh.json(archive, &["ls"])?;
        let id = listed["id"].as_str().context("the archive listed nothing")?;
        show(archive, &["get", "--raw", &format!("{}…", &id[..12.min(id.len())])])?;
        let raw = self.mesh.output(archive, &["get", "--raw", id])?;
        note(&format!("{}…", hex::encode(&raw[..raw.len().min(44)])))?;
        ensure!(self.mesh.output(archive, &["get", id]).is_err(), "an archive opened an object");

        for machine in [archive, GATEWAYS[0]] {
            let searched = size(self.search(machine, &["2014-07-24", "07/24.csv", "rain_mmday"])?);
            found(format!("No reading and no file's name is in the {searched} of {machine}'s folder."))?;
        }
        Ok(())
    }

    /// Returns how many bytes were searched, or fails if any of `secrets` is among them.
    fn search(&self, machine: &str, secrets: &[&str]) -> Result<u64> {
        let mut searched = 0;
        for entry in WalkDir::new(self.mesh.root().join(machine)).into_iter().flatten() {
            // The node is running, so a file may be gone by now.
            let Some(Ok(bytes)) = entry.file_type().is_file().then(|| fs::read(entry.path())) else {
                continue;
            };
            let leaks = secrets.iter().any(|secret| memmem::find(&bytes, secret.as_bytes()).is_some());
            ensure!(!leaks, "{} holds plaintext", entry.path().display());
            searched += bytes.len() as u64;
        }
        Ok(searched)
    }

    fn lose_two_archives(&mut self) -> Result<()> {
        self.step("Two archives die (kill -9). Ben, who has read nothing yet, wants the storm")?;
        ARCHIVES[..2].iter().try_for_each(|archive| self.mesh.kill(archive))?;
        self.shown(COLLEAGUE, &["sync", "--timeout", "2m"])?;
        let mut series = Vec::new();
        for (index, gateway) in GATEWAYS.iter().enumerate() {
            self.shown(COLLEAGUE, &["get", "-r", &format!("{gateway}/"), "-o", "read"])?;
            let mut values = Vec::new();
            for (name, written) in readings::files(index) {
                let read = fs::read_to_string(self.mesh.root().join("read").join(gateway).join(&name))?;
                ensure!(read == written, "{gateway}/{name} came back changed");
                values.extend(readings::values(&read));
            }
            series.push(values);
        }
        found(format!("All {} came back, byte for byte.\n", count(self.objects, "file")))?;
        for (gateway, values) in GATEWAYS.iter().zip(&series) {
            say!("   {gateway:<12} {}", paint(COMMAND, readings::sparkline(values, 4)))?;
        }
        let days: String = (20..=31).map(|day| format!("{day:<6}")).collect();
        note(&format!("{:<12} {}", "July 2014", days.trim_end()))
    }

    fn ask_for_rows(&mut self) -> Result<()> {
        self.step("Ben asks for the storm's worst hours, as one table")?;
        let (since, until) = ("2014-07-24T17:00", "2014-07-24T20:00");
        let asked = ["rows", "{rain-gauge,well}/", "--since", since, "--until", until];
        show(COLLEAGUE, &[&["rows", "'{rain-gauge,well}/'"], &asked[2..]].concat())?;
        let table = String::from_utf8(self.mesh.output(COLLEAGUE, &asked)?)?;
        table.lines().try_for_each(|line| say!("   {line}"))?;
        ensure!(
            table.lines().count() == 7 && table.contains("18:00:00,2014/07/24.csv,2056.549"),
            "the table is wrong"
        );
        found("Each reading is there once, under its logger's name for it.")
    }

    fn stay(&mut self) -> Result<()> {
        self.step("The mesh is still up. Try it from another terminal")?;
        let commands = [
            format!("cd {}; alias blindmesh={}", self.mesh.root().display(), self.mesh.binary().display()),
            format!("blindmesh --dir {COLLEAGUE} status"),
            format!("blindmesh --dir {COLLEAGUE} ls well/"),
            format!("blindmesh --dir {COLLEAGUE} get {STORM_FILE}"),
            format!("blindmesh --dir {COLLEAGUE} rows '*/2014/' --last 1"),
            "echo 238.1 | blindmesh --dir well put --wait --name note.txt -".to_owned(),
            format!("blindmesh --dir {ADMIN} remove rain-gauge"),
        ];
        commands.iter().try_for_each(|command| say!("   {}", paint(COMMAND, command)))?;
        say!("\n   The dashboard is at {}. Ctrl-C ends it all.", self.dashboard_link())?;
        self.mesh.rest(Duration::MAX);
        Ok(())
    }

    fn dashboard_link(&self) -> String {
        paint(COMMAND.underline(), format!("http://{}/", self.dashboard)).to_string()
    }

    fn step(&mut self, title: &str) -> Result<()> {
        if self.steps_told > 0 && io::stdout().is_terminal() {
            self.mesh.rest(READING_TIME);
        }
        self.steps_told += 1;
        Ok(say!("\n{}", paint(BOLD, format!("{}. {title}", self.steps_told)))?)
    }

    fn shown(&self, machine: &str, args: &[&str]) -> Result<()> {
        show(machine, args)?;
        self.mesh.output(machine, args).map(drop)
    }
}

fn show(machine: &str, args: &[&str]) -> Result<()> {
    note(&format!("{machine:>11}$ blindmesh {}", args.join(" ")))
}

fn note(text: &str) -> Result<()> {
    Ok(say!("   {}", paint(DIM, text))?)
}

fn found(text: impl AsRef<str>) -> Result<()> {
    Ok(say!(" {} {}", paint(GOOD, "✓"), text.as_ref())?)
}
