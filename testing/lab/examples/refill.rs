//! Refilling an empty archive, against a plain TCP copy of the same bytes with fsync.
//!
//! `cargo build --release && cargo run --release -p blindmesh-lab --example refill`
//!
//! Both are timed in turn over an archive's usual link, and then over bare loopback.

mod history;

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use blindmesh_lab::disks;
use blindmesh_lab::harness::{Fleet, Node, Role, State};
use blindmesh_links::{Kind, Link, Network};
use clap::Parser;
use history::{History, cpu};

const LINK: Link = Link::new(Duration::from_millis(30), Some(1_000_000_000));
const ROUNDS: usize = 3;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    history: History,
}

fn main() -> Result<()> {
    let Args { history } = Args::parse();
    let mut fleet = Fleet::found(history.binary.canonicalize()?)?;
    let full = fleet.enrol(Role::Archive, 3)?;
    // It only dials, so that all its traffic crosses its own link.
    let empty = fleet.add_at(Role::Archive, None);
    fleet.admit(&fleet["analyst-0"], std::slice::from_ref(&empty), false)?;
    fleet.enrol(Role::Gateway, history.gateways)?;
    full.iter().try_for_each(|archive| archive.start())?;
    fleet["analyst-0"].start()?;
    fleet.converge()?;
    fleet["analyst-0"].stop();
    let objects = history.publish(&fleet, history.objects)?;

    let network = Network::start(Kind::Stream, 0)?;
    let link = network.add_node()?;
    link.set_link(LINK);
    let files = stored_files(&full[0]);
    println!("objects  MB     link      copy s  refill s  ratio  its CPU s");
    for (name, proxy) in [("1 Gbit/s", link.proxy()), ("loopback", None)] {
        for _ in 0..ROUNDS {
            let (bytes, copy_s) = plain_copy(&files, proxy, &fleet.root().join("copy"))?;
            let (refill_s, cpu_s) = refill(&empty, proxy, objects)?;
            let (mb, ratio) = (bytes / 1_000_000, refill_s / copy_s);
            println!("{objects:<8} {mb:<6} {name}  {copy_s:<7.2} {refill_s:<9.2} {ratio:<6.2} {cpu_s:.2}");
        }
    }
    Ok(())
}

/// The batches, bodies and capsules, without the index.
fn stored_files(archive: &Node) -> Vec<PathBuf> {
    ["segments", "large", "keys"].iter().flat_map(|dir| disks::files(&archive.data_dir().join(dir))).collect()
}

/// From the start of its process until it claims every object, which it does only after fsync.
fn refill(archive: &Node, proxy: Option<SocketAddr>, objects: u64) -> Result<(f64, f64)> {
    let start = Instant::now();
    archive.start_with(|run| run.args(proxy.map(|proxy| format!("--proxy=socks5://{proxy}"))).spawn())?;
    loop {
        let status: serde_json::Value = archive.json(&["status"])?;
        let mut archives = status["archives"].as_array().into_iter().flatten();
        if archives.any(|it| it["name"] == archive.name() && it["held"] == objects) {
            break;
        }
        thread::sleep(Duration::from_millis(50));
    }
    let figures = (start.elapsed().as_secs_f64(), cpu(archive)?.as_secs_f64());
    archive.wait_for("it to be ready", |status| status.state == State::Ready)?;
    archive.wipe()?;
    Ok(figures)
}

fn plain_copy(files: &[PathBuf], proxy: Option<SocketAddr>, to: &Path) -> Result<(u64, f64)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (address, files) = (listener.local_addr()?, files.to_vec());
    let sender = thread::spawn(move || {
        let (mut stream, _) = listener.accept()?;
        files.iter().try_for_each(|path| io::copy(&mut File::open(path)?, &mut stream).map(drop))
    });
    let (start, mut file) = (Instant::now(), File::create(to)?);
    let bytes = io::copy(&mut BufReader::with_capacity(1 << 20, dial(address, proxy)?), &mut file)?;
    file.sync_all()?;
    let seconds = start.elapsed().as_secs_f64();
    sender.join().ok().context("the sender panicked")??;
    fs::remove_file(to)?;
    Ok((bytes, seconds))
}

fn dial(to: SocketAddr, proxy: Option<SocketAddr>) -> Result<TcpStream> {
    let (Some(proxy), SocketAddr::V4(to)) = (proxy, to) else { return Ok(TcpStream::connect(to)?) };
    let (mut stream, mut replies) = (TcpStream::connect(proxy)?, [0; 12]);
    // SOCKS5: the greeting with no authentication, and then CONNECT to an IPv4 address.
    stream.write_all(&[&[5, 1, 0, 5, 1, 0, 1][..], &to.ip().octets(), &to.port().to_be_bytes()].concat())?;
    stream.read_exact(&mut replies)?;
    if replies[3] != 0 {
        bail!("the proxy refused the connection");
    }
    Ok(stream)
}
