//! Speaking the protocol by hand, over real TLS, with keys read from a stolen disk.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use blindmesh_lab::harness::{Node, PATIENCE};
use blindmesh_node::{Folder, IdentityFile};
use blindmesh_roster::{Record, Roster};
use blindmesh_seal::{BatchId, Heads, MachineId, MachineKey, MeshId, Signer};
use blindmesh_store::Run;
use blindmesh_sync::wire::{self, Frame, Message, Want};
use bytes::BytesMut;
use rustls::Connection;

use crate::tls;

/// One connection to a victim.
pub struct Intruder {
    pub victim: MachineId,
    tls: Connection,
    socket: TcpStream,
    inbox: BytesMut,
}

impl Intruder {
    /// Connects with any key, and says `Hello`.
    pub fn dial(key: &MachineKey, victim: &Node) -> io::Result<Self> {
        Self::dial_knowing(key, victim, &Heads::default())
    }

    /// The same, claiming to have the roster behind `heads`.
    pub fn dial_knowing(key: &MachineKey, victim: &Node, heads: &Heads) -> io::Result<Self> {
        let tls = tls::Tls::new(key).unwrap().client_offering(key_of(victim).id(), None).unwrap();
        Self::greet(tls, TcpStream::connect(victim.address().unwrap())?, mesh_of(victim), heads)
    }

    /// Answers a victim that dialled the machine whose key this is.
    pub fn answer(key: &MachineKey, socket: TcpStream, roster: &Roster) -> io::Result<Self> {
        Self::greet(tls::Tls::new(key).unwrap().server().unwrap(), socket, roster.mesh(), roster.heads())
    }

    fn greet(mut tls: Connection, mut socket: TcpStream, mesh: MeshId, heads: &Heads) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        socket.set_write_timeout(Some(PATIENCE))?;
        while tls.is_handshaking() {
            tls.complete_io(&mut socket)?;
        }
        let victim = tls::peer(&tls).ok_or(ErrorKind::InvalidData)?;
        let mut intruder = Self { victim, tls, socket, inbox: BytesMut::new() };
        intruder.say(Message::hello(wire::VERSION, mesh, heads.clone()))?;
        Ok(intruder)
    }

    /// Gives up on a write as soon as the victim stops reading.
    pub fn impatient(self) -> Self {
        self.socket.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        self
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        for part in bytes.chunks(16 << 10) {
            self.tls.writer().write_all(part)?;
            while self.tls.wants_write() {
                let mut records = Vec::new();
                self.tls.write_tls(&mut records)?;
                self.socket.write_all(&records)?;
            }
        }
        Ok(())
    }

    pub fn say(&mut self, message: Message) -> io::Result<()> {
        self.write(&frames([message]))
    }

    pub fn hand_over(&mut self, records: &[Record]) -> io::Result<()> {
        let lot = |record: &Record| Message::Records { records: vec![record.bytes().clone()], heads: None };
        self.write(&frames(records.iter().map(lot)))
    }

    pub fn next_frame(&mut self) -> io::Result<Frame> {
        loop {
            // The first frames can come with the end of the handshake, so this goes before any read.
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let start = self.inbox.len();
            self.inbox.resize(start + state.plaintext_bytes_to_read(), 0);
            self.tls.reader().read_exact(&mut self.inbox[start..])?;
            if let Some(frame) = wire::split_frame(&mut self.inbox).unwrap() {
                return Ok(Frame::decode(frame).unwrap());
            }
            match self.tls.read_tls(&mut self.socket) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
    }

    /// Waits for a message that `pick` takes. Pings are answered, so that the victim keeps us.
    pub fn hear<T>(&mut self, mut pick: impl FnMut(Message) -> Option<T>) -> io::Result<T> {
        loop {
            match self.next_frame()? {
                Frame::Message(Message::Ping(number) | Message::Beat { number, .. }) => {
                    self.say(Message::Pong(number, None))?
                }
                Frame::Message(message) => {
                    if let Some(picked) = pick(message) {
                        return Ok(picked);
                    }
                }
                Frame::Data(..) | Frame::Batch(..) | Frame::Unknown => {}
            }
        }
    }

    /// Returns once the victim has dealt with all that it was sent. Every role answers a `Want`.
    pub fn settle(&mut self) -> io::Result<()> {
        let (producer, run) = (self.victim, made_up(0, 1, 0));
        let (newest_first, bodies, max_bytes) = Default::default();
        let want = Want { number: 0, producer, run, positions: 0..1, newest_first, bodies, max_bytes };
        self.say(Message::Want(want))?;
        self.hear(|heard| matches!(heard, Message::Served(0)).then_some(()))
    }
}

pub fn frames(messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    let mut out = Vec::new();
    messages.into_iter().for_each(|message| wire::put_message(&mut out, &message));
    out
}

/// Thirty-two bytes that differ for each number.
pub fn id_bytes(number: u64) -> [u8; 32] {
    blake3::hash(&number.to_le_bytes()).into()
}

/// A run that nobody signed.
pub fn made_up(start: u64, end: u64, tip: u64) -> Run {
    Run { start, end, base: None, tip: BatchId::from_bytes(id_bytes(tip)) }
}

pub fn key_of(node: &Node) -> MachineKey {
    Folder::new(node.dir()).machine_key().unwrap()
}

pub fn signer_of(node: &Node) -> Signer {
    Signer::new(key_of(node), mesh_of(node))
}

pub fn roster_of(node: &Node) -> Roster {
    let bytes = Folder::new(node.dir()).read_identity(IdentityFile::Roster).unwrap().unwrap();
    Roster::from_bytes(mesh_of(node), &bytes).unwrap()
}

fn mesh_of(node: &Node) -> MeshId {
    Folder::new(node.dir()).profile().unwrap().mesh.unwrap()
}

pub fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}
