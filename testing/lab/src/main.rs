//! `blindmesh-lab`: the command line.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use blindmesh_lab::dataset::Dataset;
use blindmesh_lab::play::{Options, play};
use blindmesh_lab::workload::{Name, Workload};
use blindmesh_links::Kind;
use clap::{Args, Parser, ValueEnum};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Plays a workload on real blindmesh processes, and checks every promise.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Plays a workload file and reports. Exits 1 if a promise was broken, and 2 if it could not be played.
    Run(Run),
    /// Writes a workload's backlog as files, with a folder for each gateway, for other programs to send.
    Backlog(Backlog),
}

#[derive(Args)]
struct Backlog {
    /// The workload; see testing/workloads/README.md
    file: PathBuf,
    /// Where the gateways' folders go
    out: PathBuf,
    /// The folder of pictures and rows, for a workload with `data = "files"`
    #[arg(long, value_name = "DIR")]
    files: Option<PathBuf>,
}

#[derive(Args)]
struct Run {
    /// The workload; see testing/workloads/README.md
    file: PathBuf,
    /// Prints the report as JSON
    #[arg(long)]
    json: bool,
    /// Multiplies the counts of objects, for small machines
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = positive)]
    scale: f64,
    /// The folder of pictures and rows, for a workload with `data = "files"`
    #[arg(long, value_name = "DIR")]
    files: Option<PathBuf>,
    /// The blindmesh binary to measure [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// How traffic is carried
    #[arg(long, value_enum, default_value = "stream")]
    links: Links,
    /// On packet links, the hosts take TCP Fast Open, as they do once the Debian package is installed
    #[arg(long)]
    fast_open: bool,
    /// Also says where the longest waits went. Every node then keeps a debug log
    #[arg(long)]
    trace: bool,
    /// Also draws the drain against its floor, as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Also writes the JSON report to a file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Where the nodes' folders go [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
    /// Leaves the nodes' folders and logs behind
    #[arg(long)]
    keep: bool,
    /// How long to listen to the idle mesh after it has converged; 0s skips that
    #[arg(long, value_name = "TIME", default_value = "15s", value_parser = humantime::parse_duration)]
    quiet_spell: Duration,
    /// How long anything may stand still before the run gives up on it
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = humantime::parse_duration)]
    patience: Duration,
}

#[derive(Clone, Copy, ValueEnum)]
enum Links {
    /// A proxy shapes and counts TCP payload; needs no privilege
    Stream,
    /// Whole IP packets are shaped, counted and lost, in private network namespaces
    Packet,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .ok_or("give a number above zero")
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Run(run) => run.execute(),
        Command::Backlog(backlog) => backlog.write().map(|()| ExitCode::SUCCESS),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn read_workload(path: &Path) -> Result<Workload> {
    let file = path.display();
    let text = fs::read_to_string(path).with_context(|| format!("could not read {file}"))?;
    text.parse().with_context(|| format!("{file} is not a workload"))
}

impl Backlog {
    fn write(self) -> Result<()> {
        let dataset = Dataset::new(&read_workload(&self.file)?, self.files.as_deref())?;
        for (gateway, objects) in dataset.backlog.iter().enumerate() {
            let folder = self.out.join(Name::gateway(gateway).to_string());
            fs::create_dir_all(&folder).with_context(|| format!("could not make {}", folder.display()))?;
            for object in objects.clone() {
                fs::write(folder.join(object.to_string()), dataset.bytes(object))?;
            }
        }
        Ok(())
    }
}

impl Run {
    fn execute(self) -> Result<ExitCode> {
        let workload = read_workload(&self.file)?;
        let options = self.options()?;
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, options.interrupt.clone())?;
        }

        let report = play(workload, options)?;
        let json = serde_json::to_string(&report)? + "\n";
        print!("{}", if self.json { json.clone() } else { report.to_string() });
        for (path, contents) in [(&self.plot, report.to_svg()), (&self.report, json)] {
            if let Some(path) = path {
                fs::write(path, contents).with_context(|| format!("could not write {}", path.display()))?;
            }
        }
        Ok(if report.broken().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn options(&self) -> Result<Options> {
        let beside_us = || std::env::current_exe().map(|lab| lab.with_file_name("blindmesh"));
        Ok(Options {
            scale: self.scale,
            files: self.files.clone(),
            links: match self.links {
                Links::Stream => Kind::Stream,
                Links::Packet => Kind::Packet,
            },
            fast_open: self.fast_open,
            work_dir: self.work_dir.clone().unwrap_or_else(std::env::temp_dir),
            keep_files: self.keep,
            quiet_spell: self.quiet_spell,
            patience: self.patience,
            trace: self.trace,
            verbose: true,
            ..Options::new(self.binary.as_ref().map_or_else(beside_us, std::path::absolute)?)
        })
    }
}
