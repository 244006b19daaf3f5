//! A small archive's folder, with one of everything that a reader must cope with.

use std::{error::Error, fs, path::Path, sync::Arc};

use blindmesh_roster::{Roster, Tip, Trust};
use blindmesh_seal::{
    Batch, Chain, Cipher, Dot, Draft, Era, LARGE_OBJECT_BYTES, Label, Part, Point, SealingKey,
};
use blindmesh_store::{Bodies, Disk, FsDisk, LargeWriter, Options, Store};
use serde_json::{Value, json};

use super::{Mesh, first_version, flipped, rosters::Founded};

pub(super) type Result<T> = std::result::Result<T, Box<dyn Error>>;

pub(super) const FIRST_POSITION: u64 = 1 << 40;

/// Fills `data`, and returns the phrase and the files that can be read by name.
pub fn write_archive(data: &Path) -> Result<Value> {
    fs::create_dir_all(data)?;
    let founded = Founded::new();
    let mut roster = founded.roster();
    let Founded { mesh, ada, .. } = founded;
    let mut archive = Archive::new(mesh, &roster, data)?;
    let whole = |name: &str, time_ns, text: &str| (Label::new(name, time_ns), text.as_bytes().to_vec());
    let part = |name, file, offset, text| {
        let (label, plaintext) = whole(name, 9, text);
        (Label { part: Some(Part { file, offset, ..Part::default() }), ..label }, plaintext)
    };
    let photo: Vec<u8> = (0..LARGE_OBJECT_BYTES).map(|at| (at % 251) as u8).collect();

    archive.publish(&[whole("notes.txt", 2, "later\n"), whole("notes.txt", 1, "earlier\n")], None)?;
    archive.publish(&[(Label::new("photo.raw", 3), photo.clone())], None)?;
    archive.publish(&[part("level.csv", 5, 0, "1\n"), part("level.csv", 5, 2, "2\n")], None)?;
    let rotated =
        [part("level.csv", 5, 2, "2\n"), part("level.csv.1", 5, 4, "3\n"), part("level.csv", 6, 0, "4\n")];
    archive.publish(&rotated, None)?;
    let (_, rotten) =
        archive.publish(&[whole("rotten.txt", 4, "lost\n"), whole("sound.txt", 4, "kept\n")], None)?;
    let (retracted, _) = archive.publish(&[whole("notes.txt", 7, "retracted\n")], None)?;
    roster.retract(&ada, &retracted.items().map(|item| item.id).collect::<Vec<_>>())?;
    roster.mint(&ada, SealingKey::from_seed(&[9; 32]))?;
    let mut cover = archive.mesh.chain_in(&roster);
    let (last, _) = archive.publish(&[whole("covered.txt", 8, "covered\n")], Some(&mut cover))?;
    let tips = vec![Tip { start: FIRST_POSITION, end: last.end(), id: last.id() }];
    roster.remove(&ada, vec![Trust { machine: last.producer(), tips: tips.into() }])?;
    archive.publish(&[whole("notes.txt", 9, "suspect\n")], None)?;

    let phrase = archive.close(&roster)?;
    damage(data, &rotten)?;
    let file = |bytes: &[u8]| json!({ "len": bytes.len(), "blake3": blake3::hash(bytes).to_string() });
    let files = json!({
        "gauge-7/covered.txt": file(b"covered\n"),
        "gauge-7/level.csv": file(b"4\n"),
        "gauge-7/level.csv.1": file(b"1\n2\n3\n"),
        "gauge-7/notes.txt": file(b"later\n"),
        "gauge-7/photo.raw": file(&photo),
        "gauge-7/rotten.txt": null,
        "gauge-7/sound.txt": file(b"kept\n"),
    });
    Ok(json!({ "phrase": phrase, "files": files }))
}

/// Flips a bit in the first object of `bodies`, and tears the end of the segment.
fn damage(data: &Path, bodies: &[u8]) -> Result<()> {
    let path = fs::read_dir(data.join("segments"))?.next().ok_or("no segment")??.path();
    let segment = fs::read(&path)?;
    let at = segment.windows(bodies.len()).position(|window| window == bodies).ok_or("no such bodies")?;
    Ok(fs::write(path, [&flipped(&segment, at + 36), &segment[..40]].concat())?)
}

impl Mesh {
    fn chain_in(&mut self, roster: &Roster) -> Chain {
        Chain::start(self.id, self.gateway.id(), &roster.audience(), &mut self.entropy)
    }
}

pub(super) struct Archive {
    mesh: Mesh,
    disk: Arc<FsDisk>,
    store: Store,
    chain: Chain,
    published: Vec<Batch>,
}

impl Archive {
    pub(super) fn new(mut mesh: Mesh, roster: &Roster, data: &Path) -> Result<Self> {
        let disk = Arc::new(FsDisk::new(data));
        let store = Store::open(disk.clone(), mesh.id, Options::default())?;
        Ok(Self { chain: mesh.chain_in(roster), mesh, disk, store, published: Vec::new() })
    }

    /// Stores the gateway's next batch. Returns it, and its bodies.
    pub(super) fn publish(
        &mut self,
        objects: &[(Label, Vec<u8>)],
        mut cover: Option<&mut Chain>,
    ) -> Result<(Batch, Vec<u8>)> {
        let first = self.published.last().map_or(FIRST_POSITION, Batch::end);
        let (capsule, first_link) = (self.chain.capsule().id(), self.chain.next_link());
        let (mut draft, mut bytes) = (Draft::new(first, capsule, first_link), vec![]);
        for (label, plaintext) in objects {
            let (ciphertext, sealed) = self.mesh.encrypt(Cipher::ChaCha20Poly1305, plaintext, label);
            draft.records.push(self.chain.wrap(&sealed.key, &sealed.item.id).1);
            draft.items.push(sealed.item);
            bytes.extend(ciphertext);
        }
        let batch = first_version::sign(
            &draft,
            &self.mesh.gateway,
            self.published.last().map(Batch::id),
            cover.as_deref_mut(),
        );
        for chain in [Some(&self.chain), cover.as_deref()].into_iter().flatten() {
            self.store.put_capsule(chain.capsule())?;
        }
        self.put(&batch, &bytes)?;
        Ok((batch, bytes))
    }

    /// Begins a chain, as a process does that knows these objects to have been saved.
    pub(super) fn begin_life(&mut self, roster: &Roster, after: &[Dot]) -> Result<()> {
        let Mesh { id, gateway, entropy, .. } = &mut self.mesh;
        self.chain = Chain::start_after(*id, gateway.id(), &roster.audience(), after, entropy);
        self.store.put_capsule(self.chain.capsule())?;
        Ok(())
    }

    /// All that the present chain has saved, as the same disk knows it.
    pub(super) fn saved(&self) -> Dot {
        Dot::own(self.chain.capsule().id(), self.chain.next_link())
    }

    /// Stores a batch that has an era, from position `first` on. Returns where it ends.
    pub(super) fn publish_in(&mut self, era: Era, first: u64, objects: &[(Label, Vec<u8>)]) -> Result<Point> {
        let (mut draft, mut bytes) =
            (Draft { era, ..Draft::new(first, self.chain.capsule().id(), self.chain.next_link()) }, vec![]);
        for (label, plaintext) in objects {
            let mut encryptor = self.mesh.encryptor();
            encryptor.update(plaintext, &mut bytes);
            let sealed = encryptor.finish(label, &mut bytes)?;
            draft.records.push(self.chain.wrap(&sealed.key, &sealed.item.id).1);
            draft.items.push(sealed.item);
        }
        let prev = self.published.iter().find(|batch| batch.end() == first).map(Batch::id);
        let batch = first_version::sign_third(&draft, &self.mesh.gateway, prev, None);
        self.put(&batch, &bytes)?;
        Ok(Point { era: era.id, end: batch.end() })
    }

    fn put(&mut self, batch: &Batch, bytes: &[u8]) -> Result<()> {
        self.published.push(batch.clone());
        if batch.is_large() {
            let mut writer = LargeWriter::create(&*self.disk, "draft")?;
            writer.append(bytes)?;
            self.store.put(batch, Bodies::Large(writer.finish()?.into_verified()))?;
            self.disk.remove("draft")?;
        } else {
            self.store.put(batch, Bodies::Small(batch.check_bodies(bytes.to_vec().into())?))?;
        }
        Ok(())
    }

    /// Returns the recovery phrase.
    pub(super) fn close(mut self, roster: &Roster) -> Result<String> {
        self.store.save_file("roster", &roster.to_bytes())?;
        self.store.commit()?;
        Ok(self.mesh.recovery.phrase().to_string())
    }
}
