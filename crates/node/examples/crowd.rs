//! Thousands of gateways in one process, all draining into one archive: what does that archive's memory do?
//!
//! `cargo run --release -p blindmesh-node --example crowd -- BINARY GATEWAYS [BYTES_PER_S]`
//!
//! The archives are processes of `BINARY`. Only the first listens, so it gets every connection.
//! Each gateway takes about ten file descriptors, so raise `ulimit -n` first.

use std::error::Error;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use blindmesh_node::{Folder, Meta, NetOptions, Node, Options, Role, admin};
use tokio::task::JoinSet;

const ADDRESS: &str = "127.0.77.1:7411";
const OBJECTS_EACH: usize = 16;
const OBJECT_BYTES: usize = 29_000;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

struct Archive(Child);

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let (binary, count) = args.next().zip(args.next()).ok_or("usage: crowd BINARY GATEWAYS [BYTES_PER_S]")?;
    let bytes_per_s = args.next().map(|rate| rate.parse()).transpose()?;
    let root = tempfile::tempdir()?;
    let founder = Folder::new(root.path().join("analyst"));
    admin::init(&founder, "analyst")?;
    let founder = Node::open(&founder, Options::default()).await?;
    let archives = enrol(&founder, Role::Archive, 3).await?;
    let gateways = enrol(&founder, Role::Gateway, count.parse()?).await?;
    let archives: Vec<_> =
        archives.iter().map(|folder| Archive::run(&binary, folder)).collect::<Result<_>>()?;
    founder.start(NetOptions::default()).await?;
    founder.sync().await?;

    let backlogs: JoinSet<_> = gateways.into_iter().map(save_backlog).collect();
    let gateways = backlogs.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    println!("before: {}", archives[0].memory()?);
    let started = Instant::now();
    let drain = |node: Node| async move {
        node.start(NetOptions { bytes_per_s, ..NetOptions::default() }).await?;
        node.sync().await.map(|()| started.elapsed())
    };
    let drains: JoinSet<_> = gateways.iter().cloned().map(drain).collect();
    let waits = drains.join_all().await.into_iter().collect::<std::result::Result<Vec<_>, _>>()?;
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    let sent: u64 = gateways.iter().map(|node| node.status().link.sent).sum();
    let overhead = sent as f64 / (gateways.len() * OBJECTS_EACH * OBJECT_BYTES) as f64;
    println!("gateways done: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}; sent {overhead:.3} of the payload");
    println!("after: {}", archives[0].memory()?);
    Ok(())
}

async fn enrol(founder: &Node, role: Role, count: usize) -> Result<Vec<Folder>> {
    let (mut folders, mut requests) = (Vec::new(), String::new());
    for number in 0..count {
        let name = format!("{role}-{number}");
        let folder = Folder::new(founder.folder().path().with_file_name(&name));
        let address = (role == Role::Archive && number == 0).then_some(ADDRESS);
        requests += &format!("{}\n", admin::request(&folder, role, &name, address, None)?);
        folders.push(folder);
    }
    let ticket = founder.admin().admit(admin::Admission::of(requests, role)).await?.ticket;
    folders.iter().try_for_each(|folder| admin::join(folder, &ticket).map(drop))?;
    Ok(folders)
}

async fn save_backlog(folder: Folder) -> Result<Node> {
    let node = Node::open(&folder, Options::default()).await?;
    for number in 0..OBJECTS_EACH {
        node.save(Meta::named(number.to_string()), &[0; OBJECT_BYTES]).await?;
    }
    Ok(node)
}

impl Archive {
    fn run(binary: &str, folder: &Folder) -> Result<Self> {
        Ok(Self(
            Command::new(binary).arg("--dir").arg(folder.path()).arg("run").stderr(Stdio::null()).spawn()?,
        ))
    }

    fn memory(&self) -> Result<String> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let lines = status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"));
        Ok(lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "))
    }
}

impl Drop for Archive {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}
