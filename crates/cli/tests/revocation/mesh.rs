//! A fleet whose links can be cut, and the few questions that these tests keep asking of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use blindmesh_lab::harness::{
    Fleet, Launcher, Node, PATIENCE, Result, Role, Saved, side_by_side, wait_until, wait_within,
};
use blindmesh_links::{Kind, Network};
use serde_json::Value;

/// For an admin's command that must not learn or tell anything yet.
pub const OFFLINE: &str = "--sync-timeout=0s";

pub struct Mesh {
    pub fleet: Fleet,
    pub network: Network,
    links: BTreeMap<String, blindmesh_links::Node>,
}

impl Deref for Mesh {
    type Target = Fleet;

    fn deref(&self) -> &Fleet {
        &self.fleet
    }
}

impl Mesh {
    /// Joined, and not yet running. `analyst-0` has admitted everyone, and every analyst is an admin.
    pub fn enrolled(gateways: usize, archives: usize, analysts: usize) -> Result<Self> {
        Self::enrolled_by(env!("CARGO_BIN_EXE_blindmesh"), gateways, archives, analysts)
    }

    pub fn enrolled_by(program: &str, gateways: usize, archives: usize, analysts: usize) -> Result<Self> {
        let fleet = Fleet::empty(Launcher::new(program)?, &std::env::temp_dir())?;
        let mut mesh =
            Self { fleet, network: Network::start(Kind::Stream, 0).unwrap(), links: BTreeMap::new() };
        let founder = mesh.add(Role::Analyst);
        mesh.fleet.init(&founder)?;
        for (role, count) in
            [(Role::Archive, archives), (Role::Analyst, analysts - 1), (Role::Gateway, gateways)]
        {
            let newcomers: Vec<_> = (0..count).map(|_| mesh.add(role)).collect();
            mesh.fleet.admit(&founder, &newcomers, role == Role::Analyst)?;
        }
        Ok(mesh)
    }

    pub fn running(gateways: usize, archives: usize, analysts: usize) -> Result<Self> {
        let mesh = Self::enrolled(gateways, archives, analysts)?;
        mesh.start_all()?;
        mesh.converge()?;
        Ok(mesh)
    }

    /// A machine with a link and no keys. Its commands use the link even when it is not running.
    pub fn add(&mut self, role: Role) -> Arc<Node> {
        let link = self.network.add_node().unwrap();
        let node = self.fleet.add_at(role, (role == Role::Archive).then(|| link.address()));
        std::fs::create_dir_all(node.dir()).unwrap();
        let config = format!("proxy = \"socks5://{}\"\n", link.proxy().unwrap());
        std::fs::write(node.dir().join("config.toml"), config).unwrap();
        self.links.insert(node.name().to_owned(), link);
        node
    }

    /// Has `admin` admit one more machine, on its own side of any partition, and starts it.
    pub fn admit_and_start(&mut self, admin: &str, role: Role) -> Result<Arc<Node>> {
        let node = self.add(role);
        self.link(node.name()).join_side_of(self.link(admin));
        self.fleet.admit(&self[admin], std::slice::from_ref(&node), role == Role::Analyst)?;
        node.start()?;
        Ok(node)
    }

    pub fn link(&self, name: &str) -> &blindmesh_links::Node {
        &self.links[name]
    }

    /// Each side is names with spaces between. A machine on no side reaches all.
    pub fn partition(&self, sides: &[&str]) {
        let side = |names: &&str| names.split(' ').map(|name| self.link(name).clone()).collect();
        self.network.partition(&sides.iter().map(side).collect::<Vec<_>>());
    }

    /// Waits until each of these machines has exactly the roster that `model` has.
    pub fn await_roster_of(&self, model: &str, names: &str) -> Result<()> {
        wait_until(&format!("{names} to have the roster of {model}"), || {
            let digest = self[model].status()?.roster.digest;
            names
                .split(' ')
                .try_fold(true, |all, name| Ok(all && self[name].status()?.roster.digest == digest))
        })
    }

    /// Destroys a machine's disk, keys and all.
    pub fn destroy(&self, name: &str) -> Result<()> {
        self[name].kill();
        Ok(std::fs::remove_dir_all(self[name].dir())?)
    }
}

/// The machines that this node holds to be out.
pub fn out(node: &Node) -> Result<BTreeSet<String>> {
    Ok(node.members()?.into_iter().filter(|member| member.removed).map(|member| member.name).collect())
}

pub fn names(names: &str) -> BTreeSet<String> {
    names.split_whitespace().map(str::to_owned).collect()
}

/// An object that was saved, and what is in it.
pub struct Written {
    pub saved: Saved,
    pub plaintext: Vec<u8>,
}

/// Saves `size` bytes that depend on the name.
pub fn write(node: &Node, name: &str, size: usize) -> Result<Written> {
    let mut plaintext = vec![0; size];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut plaintext);
    Ok(Written { saved: node.put(name, &plaintext)?, plaintext })
}

/// The same, and waits until it is replicated.
pub fn publish(node: &Node, name: &str) -> Result<Written> {
    let written = write(node, name, 300)?;
    node.sync()?;
    Ok(written)
}

/// Waits until the analyst reads each object back, by id.
pub fn await_reads<'a>(analyst: &Node, objects: impl IntoIterator<Item = &'a Written>) -> Result<()> {
    let read = |object: &&Written| {
        let what = format!("{} to read {}", analyst.name(), object.saved.name);
        let bytes = wait_within(PATIENCE, &what, || Ok(analyst.get(object.saved.id).ok()))?;
        assert!(bytes == object.plaintext, "{} read other bytes for {}", analyst.name(), object.saved.name);
        Ok(())
    };
    side_by_side(&Vec::from_iter(objects), read).into_iter().collect()
}

/// What a command said as it failed with exit code 1.
pub fn refusal(mut command: Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(1), "{command:?} said {said}");
    said
}

/// Has a machine write a courier's file.
pub fn export(mesh: &Mesh, name: &str) -> Result<PathBuf> {
    let file = mesh.root().join(format!("from-{name}"));
    mesh[name].json::<Value>(&["export", file.to_str().unwrap()])?;
    Ok(file)
}

pub fn import(node: &Node, file: &Path) -> Result<Value> {
    node.json(&["import", file.to_str().unwrap()])
}

pub fn with_phrase(mesh: &Mesh, node: &Node, phrase: &str, args: &[&str]) -> Command {
    let file = mesh.root().join("phrase");
    std::fs::write(&file, phrase).unwrap();
    let mut command = node.command(["recover"]);
    command.args(args).arg("--phrase-file").arg(file);
    command
}

pub fn recover(mesh: &Mesh, node: &Node, args: &[&str]) -> Result<()> {
    node.output(with_phrase(mesh, node, mesh.recovery_phrase(), args)).map(drop)
}
