//! A read that skips, or goes by a manifest, must give what the whole catalog gives, and at least its warnings.
//!
//! A finished history's batches are signed, and reach an archive in their order. Meanwhile a librarian does its rounds, an
//! admin retracts things, and the gateway may turn out to have been stolen.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use anyhow::{Error, Result, ensure};
use blindmesh_reader::model::Archive;
use blindmesh_reader::{Shortcuts, Want};
use blindmesh_roster::{Request, Role, Roster, Tip, Trust};
use blindmesh_seal::{
    AccessRecord, Batch, CapsuleId, Dot, Draft, Label, LabelCipher, Life, MachineKey, ObjectId, ObjectKey,
    OwnedItem, SeededEntropy, Signer, aside_name,
};
use blindmesh_unseal::RecoveryKey;
use fastrand::Rng;

use crate::oracle::Tally;
use crate::record::{Record, id_bytes, index_of};

pub static ROSTER: LazyLock<Roster> = LazyLock::new(|| {
    let key = RecoveryKey::generate(&mut SeededEntropy::new([1; 32]));
    let founder = Request::new(&ADMIN(), Role::Analyst, "ada", None, None, Some(key.sealing_key())).unwrap();
    let mut roster = Roster::found(&key.signer(), key.sealing_key(), &founder).unwrap();
    let gateway = Request::new(&GATEWAY(), Role::Gateway, "gauge", None, None, None).unwrap();
    roster.admit(&Signer::new(ADMIN(), roster.mesh()), &[gateway], false).unwrap();
    roster
});
const ADMIN: fn() -> MachineKey = || MachineKey::from_seed([8; 32]);
pub const GATEWAY: fn() -> MachineKey = || MachineKey::from_seed([9; 32]);

struct Mesh<'a> {
    record: &'a Record,
    dice: Rng,
    archive: Archive,
    /// What has arrived: each object's position, and its index in the record.
    objects: Vec<(u64, usize)>,
    tally: &'a mut Tally,
}

pub fn compare_lazy_reads(record: &mut Record, tally: &mut Tally) -> Result<()> {
    if !record.is_read_lazily {
        return Ok(());
    }
    let (dice, archive) = (record.dice.fork(), Archive::new(ROSTER.clone().into(), GATEWAY().id()));
    let mesh = Mesh { record, dice, archive, objects: Vec::new(), tally };
    tokio::runtime::Builder::new_current_thread().build()?.block_on(mesh.play())
}

impl Mesh<'_> {
    async fn play(mut self) -> Result<()> {
        let (has_retractions, is_stolen, mut before_theft) = (self.one_in(3), self.one_in(3), Vec::new());
        let forgetful = self.forgetful_lives();
        for batch in signed(self.record, &forgetful) {
            let indices = Vec::from_iter(batch.items().map(|item| index_of(&item.id)));
            self.objects.extend((batch.first()..).zip(indices.iter().copied()));
            let (after, record) = (&self.record.lives[&batch.dot().life], self.record);
            let after = if forgetful.contains(&batch.dot().life) { &[][..] } else { after };
            self.record.tell(format_args!(
                "{indices:?} arrive at {}, in {:.6} after {:.6?}",
                batch.first(),
                batch.id(),
                batch.prev()
            ));
            self.archive.add(batch, after, indices.iter().map(|&index| record.objects[index].bytes.clone()));
            if has_retractions && self.one_in(8) {
                self.retract()?;
            }
            if self.one_in(4) {
                self.record.tell(format_args!("a librarian's round"));
                self.archive.update_manifest().await.map_err(Error::msg)?;
            }
            if self.one_in(4) {
                before_theft = self.archive.tips();
            }
            if self.one_in(12) {
                self.compare().await?;
            }
        }
        self.compare().await?;
        if is_stolen {
            self.remove(&before_theft)?;
            self.compare().await?;
        }
        Ok(())
    }

    /// The lives whose disks had lost their trails and their cursors.
    fn forgetful_lives(&mut self) -> BTreeSet<Life> {
        let record = self.record;
        record
            .lives
            .keys()
            .copied()
            .filter(|_| record.forgets && self.one_in(5) && self.dice.bool())
            .collect()
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.dice.u32(..count) == 0
    }

    /// An object or its whole file, with its place or, as earlier releases did, without.
    fn retract(&mut self) -> Result<()> {
        let (position, index) = self.objects[self.dice.usize(..self.objects.len())];
        let file =
            self.record.objects[index].label.part.map(|part| ObjectId::of_file(GATEWAY().id(), part.file));
        let (id, has_place) = (
            file.filter(|_| self.one_in(3)).unwrap_or(ObjectId::from_bytes(id_bytes(index))),
            !self.one_in(4),
        );
        self.record.tell(format_args!("{id} is retracted, for object {index}. With a place: {has_place}"));
        let (roster, admin) = (self.archive.roster_mut(), Signer::new(ADMIN(), ROSTER.mesh()));
        if has_place {
            roster.retract_at(&admin, &[(id, Some((GATEWAY().id(), position)))])?
        } else {
            roster.retract(&admin, &[id])?
        };
        Ok(())
    }

    fn remove(&mut self, trusted: &[Tip]) -> Result<()> {
        self.record.tell(format_args!("the gateway is removed, and these are trusted: {trusted:?}"));
        let trust = Trust { machine: GATEWAY().id(), tips: trusted.into() };
        self.archive.roster_mut().cut_off(&Signer::new(ADMIN(), ROSTER.mesh()), vec![trust])?;
        Ok(())
    }

    async fn compare(&mut self) -> Result<()> {
        for want in self.wants() {
            let whole =
                self.archive.give(&want, Shortcuts::None).await.map_err(Error::msg)?.unwrap_or_default();
            for way in [Shortcuts::Skipping, Shortcuts::Manifests] {
                let given = self
                    .archive
                    .give(&want, way)
                    .await
                    .map_err(|why| Error::msg(format!("lazy: {way:?}, {want:?}: {why}")))?;
                let Some(given) = given else { continue };
                self.tally.lazy_reads += 1;
                self.tally.that_skipped += u64::from(given.has_skipped);
                ensure!(
                    given.files == whole.files,
                    "lazy: {way:?}, {want:?}: it gives {:?}, and not {:?}",
                    given.files,
                    whole.files
                );
                let unsaid = whole.warnings.difference(&given.warnings).next();
                ensure!(
                    unsaid.is_none(),
                    "lazy: {way:?}, {want:?}: it does not warn {unsaid:?}, but {:?}",
                    given.warnings
                );
                self.tally.with_more_warnings += u64::from(given.warnings != whole.warnings);
            }
        }
        Ok(())
    }

    /// Every name, and a few listings, versions and files that may be aside.
    fn wants(&mut self) -> Vec<Want> {
        let full = |name: &str| format!("gauge/{name}");
        let mut names = BTreeSet::from_iter(
            self.objects.iter().map(|&(_, index)| full(&self.record.objects[index].label.name)),
        );
        let mut wants = vec![Want::Listing { prefix: full(""), since_ns: None }];
        if let Some(&(_, index)) = self.dice.choice(&self.objects) {
            let Label { name, part, time_ns, written_ns, .. } = &self.record.objects[index].label;
            names.extend(part.map(|part| aside_name(&full(name), part.file)));
            wants.push(Want::Version { name: full(name), id: ObjectId::from_bytes(id_bytes(index)) });
            wants.push(Want::Listing { prefix: full(name), since_ns: None });
            wants.push(Want::Listing { prefix: full(""), since_ns: Some(written_ns.unwrap_or(*time_ns)) });
        }
        wants.extend(names.into_iter().map(|name| Want::File { name, last_bytes: None }));
        wants
    }
}

/// The record's batches in their order, each naming one that its disk could have signed just before it.
fn signed(record: &Record, forgetful: &BTreeSet<Life>) -> Vec<Batch> {
    let (signer, mut drafts) = (Signer::new(GATEWAY(), ROSTER.mesh()), Vec::new());
    let item_at = |&at: &usize| item(at, &record.objects[at].label, record.objects[at].bytes.len(), &signer);
    for batch in &record.batches {
        let (dot, mut first) =
            (|index: &usize| (record.objects[*index].life, record.objects[*index].link), batch.first);
        for indices in batch.objects.chunk_by(|a, b| (dot(a).0, dot(a).1 + 1) == dot(b)) {
            let ((life, link), mut capsule) = (dot(&indices[0]), [0; 32]);
            capsule[..8].copy_from_slice(&life.to_le_bytes());
            drafts.push(Draft {
                era: batch.era,
                items: indices.iter().map(item_at).collect(),
                records: vec![AccessRecord::from_bytes([0; 32]); indices.len()],
                ..Draft::new(first, CapsuleId::from_bytes(capsule), link)
            });
            first += indices.len() as u64;
        }
    }
    let (mut order, mut batches) = (Vec::from_iter(0..drafts.len()), vec![None::<Batch>; drafts.len()]);
    order.sort_by_key(|&index| drafts[index].first);
    for index in order {
        let draft = &drafts[index];
        let own = Dot::own(draft.capsule, draft.first_link);
        let had_saved = |dot: Dot| {
            let earlier = record.lives[&own.life].iter().filter(|_| !forgetful.contains(&own.life));
            earlier.chain([&own]).any(|it| !it.is_heard && it.includes(dot))
        };
        let before = batches.iter().flatten().filter(|it| it.end() == draft.first && had_saved(it.dot()));
        let prev = before
            .filter(|it| it.era().is_some_and(|era| era.id <= draft.era.id))
            .max_by_key(|it| it.point());
        batches[index] = Some(draft.sign(&signer, prev.map(Batch::id), None));
    }
    batches.into_iter().flatten().collect()
}

pub fn item(index: usize, label: &Label, bytes: usize, signer: &Signer) -> OwnedItem {
    let id = ObjectId::from_bytes(id_bytes(index));
    let cipher = LabelCipher::new(&ObjectKey::from_bytes(id_bytes(index)), signer.mesh(), signer.id(), &id);
    let label = cipher.seal(&Label { packed: Some(bytes as u64), ..label.clone() }).unwrap();
    OwnedItem { id, size: 100, label, label_version: Default::default() }
}
