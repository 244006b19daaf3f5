//! Opening every object straight from an archive's disk, with the recovery key.
//!
//! That proves that each one is whole and has what a reader needs. It also yields every secret of the
//! mesh, so that the disks can be searched for them.

use std::collections::HashMap;

use anyhow::Result;
use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, Capsule, CapsuleId, ChainSeed, Item, Link, Note, ObjectKey, Subject};
use blindmesh_unseal::{OpeningKey, open_label, open_plaintext};

use super::needles::{Needle, Needles, Secret};
use super::{Case, Promise, cores};
use crate::disks::{self, Keys, Parcel};
use crate::harness::{Id, Role, at_most};

/// The chains' seeds.
pub type Seeds = HashMap<CapsuleId, ChainSeed>;

/// The dataset, laid open.
pub struct Opened {
    /// Every batch of the fullest archive, or of all the archives if they keep shares.
    pub parcels: Vec<Parcel>,
    /// Every capsule and note on any disk.
    pub keys: Keys,
    /// The latest roster.
    pub roster: Roster,
    /// All that opens anything.
    pub secrets: Needles,
}

impl Case<'_> {
    pub(super) fn open_everything(&self) -> Result<Opened> {
        let mesh = self.recovery.mesh_id();
        let held = |number| self.record.custody(number).looks().last().map(|look| look.holdings.len());
        let fullest = self.of(Role::Archive).max_by_key(|it| (it.is_member, held(it.name.number)));
        let folder = fullest.expect("a workload has archives").node.dir();
        let (mut parcels, roster) = (disks::parcels(folder, mesh)?, disks::roster(folder, mesh)?);
        for archive in self.members(Role::Archive).filter(|_| self.has_rooms()) {
            parcels.extend(disks::parcels(archive.node.dir(), mesh)?);
            parcels.sort_by_key(|parcel| parcel.batch.reference());
            parcels.dedup_by_key(|parcel| parcel.batch.reference());
        }

        // Gateways count too: a capsule that was never published still guards what was saved under it.
        let folders: Vec<_> =
            self.witnesses.iter().map(|it| it.node.dir()).chain(self.seized.iter().map(|it| &**it)).collect();
        let keys: Keys = at_most(cores(), &folders, |folder| disks::keys(folder, mesh))
            .into_iter()
            .collect::<Result<_>>()?;
        let capsules: Vec<_> = keys.capsules.values().collect();
        let seeds: Seeds =
            at_most(cores(), &capsules, |capsule| self.recover(capsule)).into_iter().flatten().collect();

        let expected: HashMap<_, _> =
            self.record.survivors().into_iter().map(|(_, it)| (it.id, it.object)).collect();
        let mut secrets = at_most(cores(), &parcels, |parcel| self.open(parcel, &seeds, &expected)).concat();
        for (id, seed) in &seeds {
            secrets.extend([
                (*seed.as_bytes(), Secret::CapsuleSeed),
                (*seed.first_link(id).as_bytes(), Secret::ChainLink),
            ]);
        }
        let analysts =
            self.of(Role::Analyst).filter_map(|analyst| disks::opening_key(analyst.node.dir()).ok());
        let own_keys: Vec<_> = analysts.chain([self.recovery.opening_key().clone()]).collect();
        let generations = self.generations(&own_keys, &keys, &roster);
        secrets.extend(own_keys.iter().chain(&generations).map(|key| (*key.to_seed(), Secret::OpeningKey)));
        Ok(Opened { parcels, keys, roster, secrets: Needles::new(secrets) })
    }

    fn recover(&self, capsule: &Capsule) -> Option<(CapsuleId, ChainSeed)> {
        Some((capsule.id(), ChainSeed::from_bytes(*self.recovery.open_capsule(capsule).ok()?.as_bytes())))
    }

    /// The key of every generation that any envelope gives to any of `holders`, whoever it is addressed to.
    pub(super) fn generations(
        &self,
        holders: &[OpeningKey],
        keys: &Keys,
        roster: &Roster,
    ) -> Vec<OpeningKey> {
        let envelopes: Vec<_> =
            keys.notes.values().filter(|it| matches!(it.subject(), Subject::Envelope { .. })).collect();
        let open = |note: &&Note| {
            let expected = roster.generation_key(note.generation())?;
            holders.iter().find_map(|key| key.open_envelope(roster.mesh(), note, expected).ok())
        };
        let mut found: Vec<_> = at_most(cores(), &envelopes, open).into_iter().flatten().collect();
        found.sort_by_key(|key| *key.to_seed());
        found.dedup_by_key(|key| *key.to_seed());
        found
    }

    /// Compares a batch's objects with what was written, and returns the secrets that opened them.
    fn open(&self, parcel: &Parcel, seeds: &Seeds, expected: &HashMap<Id, usize>) -> Vec<Needle> {
        let batch = &parcel.batch;
        if batch.account().is_some() {
            return Vec::new();
        }
        let Some(seed) = seeds.get(&batch.capsule()) else {
            self.findings.broken(Promise::Replicated, format!("no disk has a capsule that opens {batch:?}"));
            return Vec::new();
        };
        let cover = cover_link(batch, seeds);
        let bodies = parcel.bodies().unwrap_or_else(|error| {
            self.findings.broken(Promise::Saved, format!("the bodies of {batch:?} cannot be read: {error}"));
            Vec::new()
        });
        let (mut secrets, mut right) = (Vec::new(), 0);
        for ((item, link, key), body) in unwrap(batch, seed, cover.as_ref()).zip(bodies) {
            secrets.extend([(*link.as_bytes(), Secret::ChainLink), (*key.as_bytes(), Secret::ObjectKey)]);
            let Some(&object) = expected.get(&item.id.into()) else { continue };
            if self.is_as_written(batch, &item, &key, &body, object) {
                right += 1;
            } else {
                self.findings.broken(
                    Promise::Saved,
                    format!("{} does not open to the name and bytes that were saved", item.id),
                );
            }
        }
        self.findings.count(Promise::Saved, "objects opened from an archive's disk, and compared", right);
        secrets.extend(cover.map(|link| (*link.as_bytes(), Secret::ChainLink)));
        secrets
    }

    fn is_as_written(&self, batch: &Batch, item: &Item, key: &ObjectKey, body: &[u8], object: usize) -> bool {
        let (mesh, producer) = (self.recovery.mesh_id(), batch.producer());
        open_label(mesh, producer, key, item).is_ok_and(|label| label.name == self.dataset.name(object))
            && open_plaintext(mesh, producer, key, item, body)
                .is_ok_and(|bytes| bytes == self.dataset.bytes(object))
    }
}

fn links(seed: &ChainSeed, capsule: CapsuleId) -> impl Iterator<Item = Link> + use<> {
    std::iter::successors(Some(seed.first_link(&capsule)), |link| Some(link.next()))
}

/// The link that covers a batch's records, if it has one and its seed is known.
pub fn cover_link(batch: &Batch, seeds: &Seeds) -> Option<Link> {
    let capsule = batch.cover()?;
    links(seeds.get(&capsule)?, capsule).nth(batch.cover_link()? as usize)
}

/// What these secrets make of each access record. Unlike a reader, it does not insist on the cover.
pub fn unwrap<'a>(
    batch: &'a Batch,
    seed: &ChainSeed,
    cover: Option<&'a Link>,
) -> impl Iterator<Item = (Item<'a>, Link, ObjectKey)> + use<'a> {
    let links = links(seed, batch.capsule()).skip(batch.first_link() as usize);
    batch.entries().zip(links).map(move |((item, record), link)| {
        let record = cover.map_or(record, |cover| cover.mask_record(&item.id, &record));
        let key = ObjectKey::from_bytes(link.mask_key(&item.id, record.as_bytes()));
        (item, link, key)
    })
}
