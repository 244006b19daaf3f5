//! Someone with a stolen laptop, who tries every key on everything and obeys no policy.
//!
//! It never asks whether a generation is usable or a note authorised, and it does not rely on the
//! product's reader: it masks and unmasks with the format's own primitives.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use blindmesh_lab::harness::files_under;
use blindmesh_lab::harness::{Node, Result, Role};
use blindmesh_node::{Folder, IdentityFile};
use blindmesh_roster::Roster;
use blindmesh_seal::{
    Batch, Capsule, CapsuleId, ChainSeed, Handout, Link, MachineId, Note, ObjectId, ObjectKey,
};
use blindmesh_store::{FsDisk, scan};
use blindmesh_sync::courier::{Entry, Found, Scanner};
use blindmesh_sync::wire::{self, Frame, Message};
use blindmesh_unseal::{OpeningKey, Seed, object_key, open_label, open_plaintext};
use bytes::{Bytes, BytesMut};

use crate::mesh::{Mesh, Written, await_reads, publish};

const UNFLOODED_ROSTER_BYTES: usize = 64 << 10;

pub struct Attacker {
    roster: Roster,
    /// Each stolen laptop's id and decryption key.
    laptops: Vec<(MachineId, OpeningKey)>,
    /// Every file of the stolen laptops, in case a seed or a key lies about in one.
    stolen_files: Vec<Vec<u8>>,
    batches: Vec<Batch>,
    capsules: Vec<Capsule>,
    notes: Vec<Note>,
    handouts: Vec<Handout>,
    /// The plaintext of other objects that it has opened, in which more keys may lie.
    loot: Vec<Vec<u8>>,
}

impl Attacker {
    /// Takes every secret on these laptops, as they are now.
    pub fn stealing(laptops: &[&Node]) -> Self {
        let mut attacker = Self {
            roster: roster_of(laptops[0]),
            laptops: Vec::new(),
            stolen_files: Vec::new(),
            batches: Vec::new(),
            capsules: Vec::new(),
            notes: Vec::new(),
            handouts: Vec::new(),
            loot: Vec::new(),
        };
        for laptop in laptops {
            let folder = Folder::new(laptop.dir());
            attacker.laptops.push((folder.machine_key().unwrap().id(), folder.opening_key().unwrap()));
            // A flooded roster is megabytes of public ids and signatures, too many to try as keys.
            let is_flood = |path: &Path, bytes: &[u8]| {
                path.file_stem().is_some_and(|stem| stem == "roster") && bytes.len() > UNFLOODED_ROSTER_BYTES
            };
            let read = |path: PathBuf| fs::read(&path).ok().filter(|bytes| !is_flood(&path, bytes));
            attacker.stolen_files.extend(files_under(laptop.dir()).into_iter().filter_map(read));
            let envelopes = folder.read_identity(IdentityFile::Envelopes).unwrap().unwrap_or_default();
            for line in str::from_utf8(&envelopes).unwrap().lines() {
                attacker
                    .notes
                    .push(Note::verify(attacker.roster.mesh(), hex::decode(line).unwrap().into()).unwrap());
            }
            attacker.read_disk(laptop);
        }
        attacker
    }

    /// Takes every batch, capsule and note on a machine's disk, and its roster.
    pub fn read_disk(&mut self, node: &Node) {
        let (disk, mesh) = (FsDisk::new(node.data_dir()), self.roster.mesh());
        let records: Vec<_> = roster_of(node).records().map(|record| record.bytes().clone()).collect();
        self.roster.merge(&records, true).unwrap();
        let keys = scan::keys(&disk, mesh).unwrap();
        self.capsules.extend(keys.capsules.into_values());
        self.notes.extend(keys.notes);
        self.handouts.extend(keys.handouts);
        let take = |found: scan::Found| {
            self.batches.push(found.batch);
            Ok::<_, blindmesh_store::Error>(())
        };
        scan::batches(&disk, mesh, take).unwrap();
    }

    /// Takes every byte that a node has sent since [`tap`], as if TLS hid nothing.
    pub fn overhear(&mut self, node: &Node) {
        self.listen(node, true);
    }

    /// The same, less the batches that it published before it had seen any removal.
    pub fn overhear_since_removal(&mut self, node: &Node) {
        self.listen(node, false);
    }

    fn listen(&mut self, node: &Node, keeps_earlier_batches: bool) {
        let mesh = self.roster.mesh();
        let mut listener = wire::Listener::default();
        for (file, keeps_batches) in [("wiretap", keeps_earlier_batches), ("wiretap-after-removal", true)] {
            // A node that has sent nothing since a removal has no second file.
            let mut sent = BytesMut::from(&fs::read(node.dir().join(file)).unwrap_or_default()[..]);
            while let Some(frame) = wire::split_frame(&mut sent).unwrap() {
                let frame = Frame::decode(frame).unwrap();
                let batch = listener.hear(mesh, &frame).map(Result::unwrap);
                if keeps_batches {
                    self.batches.extend(batch);
                }
                if let Frame::Message(Message::Capsule(keyed)) = frame {
                    self.capsules.push(Capsule::parse(mesh, keyed.capsule.clone()).unwrap());
                    self.notes.extend(keyed.notes().map(|note| Note::verify(mesh, note).unwrap()));
                }
            }
        }
    }

    /// Takes every batch and capsule in a courier's file.
    pub fn waylay(&mut self, file: &Path) {
        let mut scanner = Scanner::default();
        scanner.push(&fs::read(file).unwrap());
        while let Some(found) = scanner.scan() {
            if let Found::Entry(Entry::Parcel(parcel)) = found {
                self.batches.push(parcel.batch(&self.roster).unwrap());
                let parse = |bytes| Capsule::parse(self.roster.mesh(), bytes).unwrap();
                self.capsules.extend(parcel.capsules.into_iter().map(parse));
            }
        }
    }

    /// Whether a batch that holds this object has come its way. If not, failing to open it proves little.
    pub fn has_seen(&self, object: &Written) -> bool {
        self.places(object).next().is_some()
    }

    /// Whether it can decrypt the object, given its ciphertext from `holder` for nothing.
    pub fn opens(&self, object: &Written, holder: &Node) -> bool {
        let ciphertext = Bytes::from(holder.get_raw(object.saved.id).unwrap());
        let seeds = self.seeds();
        self.places(object).any(|(batch, index)| {
            let mut keys =
                keys_from(&seeds, batch, index).into_iter().chain(self.keys_lying_about(batch, index));
            let (mesh, item) = (self.roster.mesh(), batch.items().nth(index as usize).unwrap());
            let opened =
                keys.find_map(|key| open_plaintext(mesh, batch.producer(), &key, &item, &ciphertext).ok());
            opened.is_some_and(|plaintext| plaintext == object.plaintext)
        })
    }

    /// What opens the object, and so must not be found on its gateway: its chain's seed, its link and its key.
    /// Then the link that follows.
    pub fn secrets_of(&self, object: &Written) -> ([[u8; 32]; 3], [u8; 32]) {
        let (batch, index) = self.places(object).next().expect("its batch was seen");
        let seed = *self.seeds()[&batch.capsule()].as_bytes();
        let first_link = ChainSeed::from_bytes(seed).first_link(&batch.capsule());
        let link = (0..batch.first_link() + index).fold(first_link.clone(), |link, _| link.next());
        ([seed, *link.as_bytes(), *unmask(first_link, batch, index).as_bytes()], *link.next().as_bytes())
    }

    /// The machines of which it can open any capsule.
    pub fn producers_with_seeds(&self) -> BTreeSet<String> {
        self.seeds().values().map(|seed| self.roster.name_of(seed.producer()).to_string()).collect()
    }

    /// Opens all that it can of a librarian's objects, by its seeds, and by any 32 bytes in a handout or in what it has opened so far. Returns
    /// how many it opened, and how many stay shut.
    pub fn ransack_library(&mut self, librarian: &Node, holder: &Node) -> (usize, usize) {
        let (mesh, librarian) = (self.roster.mesh(), self.roster.find(librarian.name()).unwrap().id);
        let batches = self.batches.iter().filter(|batch| batch.producer() == librarian);
        let mut shut = BTreeMap::from_iter(batches.flat_map(Batch::items).map(|item| (item.id, item)));
        let handed = self
            .laptops
            .iter()
            .flat_map(|(_, key)| self.handouts.iter().flat_map(|it| key.open_handout(mesh, it)));
        let (mut loot, count, mut next) =
            (Vec::from_iter(handed.map(|secret| secret.to_vec())), shut.len(), 0);
        let (seeds, mut known) = (self.seeds(), BTreeSet::<[u8; 32]>::new());
        for batch in self.batches.iter().filter(|batch| batch.producer() == librarian) {
            let keys = (0..batch.items().count() as u32).flat_map(|index| keys_from(&seeds, batch, index));
            loot.extend(keys.map(|key| [&[0x58, 32], &key.as_bytes()[..]].concat()));
        }
        let mut locked = Vec::new();
        while let Some(bytes) = loot.get(next).cloned() {
            next += 1;
            // In a sheet, as in all CBOR, these two bytes come before any string of 32.
            let strings = bytes.array_windows::<34>().filter_map(|window| window.strip_prefix(&[0x58, 32]));
            for key in strings.map(|key| ObjectKey::from_bytes(key.try_into().unwrap())) {
                let as_latch = |number: u64| {
                    blake3::derive_key(
                        "blindmesh/8 sheet lock",
                        &[&key.as_bytes()[..], &number.to_le_bytes()].concat(),
                    )
                };
                known.extend((0..count as u64).map(as_latch).chain([*key.as_bytes()]));
                for (id, item) in
                    shut.extract_if(.., |_, item| open_label(mesh, librarian, &key, item).is_ok())
                {
                    let ciphertext = Bytes::from(holder.get_raw(id).unwrap());
                    locked.push(open_plaintext(mesh, librarian, &key, &item, &ciphertext).unwrap().to_vec());
                    loot.extend(locked.last().cloned());
                }
            }
            locked.retain(|bytes| {
                let sheet =
                    known.iter().find_map(|key| blindmesh_node::SheetLock::open(key, bytes, u64::MAX));
                sheet.map(|sheet| loot.push(sheet)).is_none()
            });
        }
        self.loot = loot;
        (count - shut.len(), shut.len())
    }

    /// Takes the reader seal that follows any known capsule in a stolen file, as it does in an outbox. Returns how many.
    pub fn take_seals_lying_about(&mut self) -> usize {
        let mut found = Vec::new();
        for capsule in &self.capsules {
            let bare = capsule.without_reader_seal().to_bytes();
            for file in &self.stolen_files {
                let rest = memchr::memmem::find(file, &bare).map_or(&[][..], |at| &file[at + bare.len()..]);
                found.extend(
                    (1..rest.len().min(4096)).find_map(|len| capsule.with_reader_seal(&rest[..len]).ok()),
                );
            }
        }
        self.capsules.extend(found.iter().cloned());
        found.len()
    }

    /// Every reader seal that has come its way.
    pub fn reader_seals(&self) -> Vec<Bytes> {
        self.capsules.iter().filter_map(Capsule::reader_seal).collect()
    }

    fn places(&self, object: &Written) -> impl Iterator<Item = (&Batch, u32)> {
        let id = ObjectId::from_bytes(object.saved.id.0);
        self.batches
            .iter()
            .filter_map(move |batch| Some((batch, batch.items().position(|item| item.id == id)? as u32)))
    }

    /// The laptops' own keys, and every generation that any envelope gives them.
    fn opening_keys(&self) -> Vec<OpeningKey> {
        let own = self.laptops.iter().map(|(_, key)| key);
        let granted = self.notes.iter().flat_map(|note| {
            let expected = self.roster.generation_key(note.generation());
            own.clone().filter_map(move |key| key.open_envelope(self.roster.mesh(), note, expected?).ok())
        });
        own.clone().cloned().chain(granted).collect()
    }

    /// Every capsule and note, with all that any key gets out of any reseal.
    fn unsealed(&self, keys: &[OpeningKey]) -> (Vec<Capsule>, Vec<Note>) {
        let (mut capsules, mut notes, mut next) = (self.capsules.clone(), self.notes.clone(), 0);
        while let Some(note) = notes.get(next).cloned() {
            next += 1;
            for retired in keys.iter().filter_map(|key| key.open_reseal(self.roster.mesh(), &note).ok()) {
                let rejoin = |capsule: &Capsule| capsule.with_reader_seal(retired.seal.as_ref()?).ok();
                capsules.extend(self.capsules.iter().filter_map(rejoin));
                notes.extend(retired.notes);
            }
        }
        (capsules, notes)
    }

    /// Tries every key on every seal, rewrap, reseal and handout.
    fn seeds(&self) -> BTreeMap<CapsuleId, Seed> {
        let keys = self.opening_keys();
        let (capsules, notes) = self.unsealed(&keys);
        let open = |capsule: &Capsule| {
            let sealed = keys.iter().map(|key| key.open_capsule(capsule));
            let direct = self.laptops.iter().map(|(id, key)| key.open_direct_capsule(*id, capsule));
            let rewrapped =
                keys.iter().flat_map(|key| notes.iter().map(|note| key.open_rewrap(note, capsule)));
            let handed = keys.iter().flat_map(|key| {
                self.handouts.iter().map(|handout| key.open_handed_seed(self.roster.mesh(), handout, capsule))
            });
            sealed.chain(direct).chain(rewrapped).chain(handed).find_map(|opened| opened.ok())
        };
        capsules.iter().filter_map(|capsule| Some((capsule.id(), open(capsule)?))).collect()
    }

    /// Any 32 bytes on a stolen disk, tried as the object's key and as the seed of its capsule.
    fn keys_lying_about<'a>(&'a self, batch: &'a Batch, index: u32) -> impl Iterator<Item = ObjectKey> + 'a {
        let capsule = self.capsules.iter().find(|capsule| capsule.id() == batch.capsule());
        let windows = self.stolen_files.iter().chain(&self.loot).flat_map(|file| file.array_windows::<32>());
        windows.filter(|window| looks_random(window)).flat_map(move |window| {
            let seed = ChainSeed::from_bytes(*window);
            let is_seed = capsule.is_some_and(|capsule| seed.commitment() == *capsule.commitment());
            let by_seed = is_seed.then(|| unmask(seed.first_link(&batch.capsule()), batch, index));
            by_seed.into_iter().chain([ObjectKey::from_bytes(*window)])
        })
    }
}

/// The key by the honest route. Also, in case a cover hides nothing, by the inner seed alone.
fn keys_from(seeds: &BTreeMap<CapsuleId, Seed>, batch: &Batch, index: u32) -> Vec<ObjectKey> {
    let Some(seed) = seeds.get(&batch.capsule()) else { return Vec::new() };
    let honest = object_key(batch, index, seed, batch.cover().and_then(|cover| seeds.get(&cover)));
    let first_link = ChainSeed::from_bytes(*seed.as_bytes()).first_link(&batch.capsule());
    honest.into_iter().chain([unmask(first_link, batch, index)]).collect()
}

fn unmask(first_link: Link, batch: &Batch, index: u32) -> ObjectKey {
    let link = (0..batch.first_link() + index).fold(first_link, |link, _| link.next());
    let (item, record) = batch.entries().nth(index as usize).unwrap();
    ObjectKey::from_bytes(link.mask_key(&item.id, record.as_bytes()))
}

/// Skips text and empty pages. A key fails this less than once in a million times.
fn looks_random(window: &[u8; 32]) -> bool {
    !window.is_ascii() && window.iter().filter(|&&byte| byte == 0).count() < 6
}

/// Makes a node copy all that it sends into a file, from its next start.
pub fn tap(node: &Node) {
    node.set_env("BLINDMESH_PLANT", "wiretap");
}

/// How many batches a tapped node sent before it had seen any removal.
pub fn batches_sent_before_removal(node: &Node) -> usize {
    let mut sent = BytesMut::from(&fs::read(node.dir().join("wiretap")).unwrap()[..]);
    let frames = std::iter::from_fn(|| wire::split_frame(&mut sent).unwrap());
    let (mesh, mut listener) = (roster_of(node).mesh(), wire::Listener::default());
    frames.filter_map(|frame| listener.hear(mesh, &Frame::decode(frame).unwrap())).count()
}

pub fn roster_of(node: &Node) -> Roster {
    let folder = Folder::new(node.dir());
    let bytes = folder.read_identity(IdentityFile::Roster).unwrap().unwrap();
    Roster::from_bytes(folder.profile().unwrap().mesh.unwrap(), &bytes).unwrap()
}

/// The bytes of every file under a folder.
pub fn contents_under(folder: &Path) -> Vec<Vec<u8>> {
    files_under(folder).into_iter().filter_map(|path| fs::read(path).ok()).collect()
}

/// Has `gateway-0` publish. `analyst-0` must read it, and these laptops must not, with every archive's disk.
pub fn assert_new_objects_are_closed_to(mesh: &Mesh, laptops: &[&str]) -> Result<()> {
    let later = publish(&mesh["gateway-0"], "later")?;
    let mut thief = Attacker::stealing(&Vec::from_iter(laptops.iter().map(|&name| &mesh[name])));
    mesh.of(Role::Archive).for_each(|archive| thief.read_disk(archive));
    assert!(thief.has_seen(&later) && !thief.opens(&later, &mesh["gateway-0"]));
    mesh["analyst-0"].start()?;
    await_reads(&mesh["analyst-0"], [&later])
}
