//! Each program's last listing of each watched file's name, on any connection. It outlasts a restart.
//!
//! All clients sign with one key, so only its `User-Agent` tells one program from another.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use blindmesh_node::{Node, ObjectId};
use hyper::HeaderMap;
use hyper::header::USER_AGENT;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::recent::Recent;

/// For so long, a program that has not listed a name itself may have been handed it by another.
const HANDED_ON_WITHIN: Duration = Duration::from_secs(3600);
const MOST_PROGRAMS: usize = 8;
/// The file is written afresh once it has this many lines more than twice its names.
const SPARE_LINES: usize = 4096;

/// A kind of client, such as `Boto3` or `rclone`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Program(u32);

impl Program {
    pub fn of(request: &HeaderMap) -> Self {
        let agent = request.get(USER_AGENT).map_or(&[][..], |it| it.as_bytes());
        Self(crc32fast::hash(agent.split(|&byte| byte == b'/').next().unwrap_or_default()))
    }
}

/// What a listing gave for a name.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Listed {
    pub file: Option<ObjectId>,
    pub size: u64,
    pub time_ns: u64,
    /// How much of the name was the listing's prefix.
    pub prefix_len: usize,
    pub delimiter: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Listing {
    by: Program,
    at: SystemTime,
    listed: Listed,
    read_by: Vec<Program>,
}

pub(super) struct Listings {
    /// Names are kept only as hashes under this, since a passphrase may protect them.
    key: [u8; 32],
    path: PathBuf,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// The latest comes last.
    by_name: Recent<Vec<Listing>>,
    /// Each line of the file has all of one name's listings, and replaces its earlier lines.
    lines: usize,
}

impl Listings {
    pub fn load(node: &Node, secret: &str) -> Self {
        let (path, mut kept) = (node.folder().data_dir().join("s3-listings"), Kept::default());
        for line in fs::read(&path).unwrap_or_default().split(|&byte| byte == b'\n') {
            if let Ok((name, listings)) = serde_json::from_slice::<(String, _)>(line) {
                kept.by_name.insert(&name, listings);
                kept.lines += 1;
            }
        }
        Self {
            key: blake3::derive_key("blindmesh/1 s3 listings", secret.as_bytes()),
            path,
            kept: kept.into(),
        }
    }

    pub fn note<'a>(&self, by: Program, page: impl Iterator<Item = (&'a str, Listed)>) {
        let (mut kept, at, mut lines) = (self.kept.lock(), SystemTime::now(), Vec::new());
        for (name, listed) in page {
            let name = self.hash(name);
            let listings = kept.by_name.get_or_insert_with(&name, Vec::new);
            listings.retain(|it| it.by != by);
            listings.push(Listing { by, at, listed, read_by: Vec::new() });
            listings.drain(..listings.len().saturating_sub(MOST_PROGRAMS));
            lines.push(line_of(&name, listings));
        }
        self.save(&mut kept, &lines);
    }

    /// The listing by which a program knows a name, and whether it has read the name since.
    pub fn last_for(&self, reader: Program, name: &str) -> Option<(Listed, bool)> {
        let mut kept = self.kept.lock();
        let listing = known_to(reader, kept.by_name.get_mut(&self.hash(name))?)?;
        Some((listing.listed.clone(), listing.read_by.contains(&reader)))
    }

    pub fn note_read(&self, reader: Program, name: &str) {
        let (mut kept, name) = (self.kept.lock(), self.hash(name));
        let Some(listings) = kept.by_name.get_mut(&name) else { return };
        if let Some(Listing { read_by, .. }) = known_to(reader, listings) {
            read_by.push(reader);
            read_by.drain(..read_by.len().saturating_sub(MOST_PROGRAMS));
            let line = line_of(&name, listings);
            self.save(&mut kept, &[line]);
        }
    }

    fn hash(&self, name: &str) -> String {
        hex::encode(&blake3::keyed_hash(&self.key, name.as_bytes()).as_bytes()[..16])
    }

    /// A full disk stops no read. Nothing is synced, since a power cut ends the client too.
    fn save(&self, kept: &mut Kept, lines: &[Vec<u8>]) {
        if !lines.is_empty()
            && let Err(error) = self.append(kept, lines)
        {
            tracing::debug!(%error, "a restart will forget an S3 listing");
        }
    }

    fn append(&self, kept: &mut Kept, lines: &[Vec<u8>]) -> io::Result<()> {
        kept.lines += lines.len();
        if kept.lines < 2 * kept.by_name.len() + SPARE_LINES {
            return File::options().create(true).append(true).open(&self.path)?.write_all(&lines.concat());
        }
        let (all, next) = (kept.by_name.iter(), self.path.with_extension("new"));
        fs::write(&next, Vec::from_iter(all.flat_map(|(name, listings)| line_of(name, listings))))?;
        kept.lines = kept.by_name.len();
        fs::rename(next, &self.path)
    }
}

/// Its own listing, or else the latest of another's.
fn known_to(reader: Program, listings: &mut [Listing]) -> Option<&mut Listing> {
    match listings.iter().position(|it| it.by == reader) {
        Some(own) => listings.get_mut(own),
        None => listings.last_mut().filter(|it| it.at.elapsed().unwrap_or_default() < HANDED_ON_WITHIN),
    }
}

/// It begins with its line break, so a line that a full disk has cut short spoils no other.
fn line_of(name: &str, listings: &[Listing]) -> Vec<u8> {
    [vec![b'\n'], serde_json::to_vec(&(name, listings)).unwrap_or_default()].concat()
}
