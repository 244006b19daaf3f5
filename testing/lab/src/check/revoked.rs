//! Playing the thief: with every secret on the removed machines' disks, and every byte that any other
//! machine holds, it tries to open each object, and heeds no policy.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use blindmesh_seal::{Capsule, ChainSeed, Subject, Target};
use blindmesh_unseal::{OpeningKey, Seed, open_label};

use super::needles::{Needle, Secret};
use super::opening::{Opened, Seeds, cover_link, unwrap};
use super::{Case, Promise, cores};
use crate::dataset::Phase;
use crate::disks::{self, Parcel};
use crate::harness::{Id, Role, at_most};
use crate::record::Save;

impl Case<'_> {
    pub(super) fn attack_with_removed_disks(&self, opened: &Opened) -> Result<()> {
        let removed: Vec<_> = self.record.removals.lock().iter().map(|(name, _)| *name).collect();
        if !removed.iter().any(|name| name.role == Role::Analyst) {
            return Ok(());
        }
        let mut loot = Vec::new();
        for file in
            removed.iter().filter_map(|name| self.witness(*name)).flat_map(|it| disks::files(it.node.dir()))
        {
            disks::read_overlapping(&file, |piece| loot.extend(opened.secrets.find(piece)))?;
        }
        let seeds = self.stolen_seeds(&loot, opened);
        // An analyst keeps none of these, or the rewrap would be pointless once its laptop is stolen.
        if let Some((_, kind)) = loot.iter().find(|(_, kind)| *kind != Secret::OpeningKey) {
            self.findings.broken(Promise::Revoked, format!("a removed disk holds a secret: {kind:?}"));
        }
        let open: HashSet<Id> = at_most(cores(), &opened.parcels, |parcel| self.opens(parcel, &seeds))
            .concat()
            .into_iter()
            .collect();

        let closed = self.published_after_every_removal();
        for id in closed.iter().filter(|id| open.contains(id)) {
            self.findings.broken(
                Promise::Revoked,
                format!("a removed disk opens {id}, which was published after the removal"),
            );
        }
        // An attack that opens nothing at all may be a broken attack, and proves nothing.
        if !open.is_empty() && !closed.is_empty() {
            self.findings.count(
                Promise::Revoked,
                "later objects attacked with all that the removed disks hold",
                closed.len(),
            );
            self.findings.count(Promise::Revoked, "objects that the same attack opens", open.len());
        }
        Ok(())
    }

    /// What a gateway saved after it was seen to have the removals; and all the new objects of one that
    /// first connected when every archive had them, since a publisher syncs the roster first.
    fn published_after_every_removal(&self) -> Vec<Id> {
        let (informed, spread) =
            (self.informed.iter().copied().collect::<HashMap<_, _>>(), self.record.marks().roster_spread);
        let mut ids = Vec::new();
        for (gateway, book) in self.record.books().enumerate() {
            let came_late =
                spread.zip(book.first_connect()).is_some_and(|(spread, connect)| connect > spread);
            let is_later = |save: &&Save| came_late || informed.get(&gateway).is_some_and(|at| save.at > *at);
            ids.extend(
                book.replicated().filter(|it| it.phase != Phase::History).filter(is_later).map(|it| it.id),
            );
        }
        ids
    }

    /// Every seed that the loot opens: by a reader's seal or by a rewrap.
    fn stolen_seeds(&self, loot: &[Needle], opened: &Opened) -> Seeds {
        let own: HashSet<_> =
            loot.iter().filter(|(_, kind)| *kind == Secret::OpeningKey).map(|(bytes, _)| *bytes).collect();
        let mut keys: Vec<_> = own.into_iter().map(OpeningKey::from_seed).collect();
        keys.extend(self.generations(&keys, &opened.keys, &opened.roster));

        let capsules: Vec<_> = opened.keys.capsules.values().collect();
        let unseal = |capsule: &&Capsule| {
            Some((capsule.id(), bare(keys.iter().find_map(|key| open_reader_seal(key, capsule))?)))
        };
        let mut seeds: Seeds = at_most(cores(), &capsules, unseal).into_iter().flatten().collect();
        let mut notes: Vec<_> = opened.keys.notes.values().cloned().collect();
        while let Some(note) = notes.pop() {
            let Subject::Rewrap { capsule } = note.subject() else { continue };
            let Some(capsule) = opened.keys.capsules.get(&capsule) else { continue };
            let mut seed = keys.iter().find_map(|key| key.open_rewrap(&note, capsule).ok());
            if let Some(retired) =
                keys.iter().find_map(|key| key.open_reseal(opened.roster.mesh(), &note).ok())
            {
                let whole = retired.seal.and_then(|seal| capsule.with_reader_seal(&seal).ok());
                seed = whole.and_then(|whole| keys.iter().find_map(|key| open_reader_seal(key, &whole)));
                notes.extend(retired.notes);
            }
            seeds.extend(seed.map(|seed| (capsule.id(), bare(seed))));
        }
        seeds
    }

    fn opens(&self, parcel: &Parcel, seeds: &Seeds) -> Vec<Id> {
        let batch = &parcel.batch;
        let Some(seed) = seeds.get(&batch.capsule()) else { return Vec::new() };
        let cover = cover_link(batch, seeds);
        let opens = |(item, _, key): &(_, _, _)| {
            open_label(self.recovery.mesh_id(), batch.producer(), key, item).is_ok()
        };
        unwrap(batch, seed, cover.as_ref()).filter(opens).map(|(item, ..)| item.id.into()).collect()
    }
}

fn open_reader_seal(key: &OpeningKey, capsule: &Capsule) -> Option<Seed> {
    match capsule.target() {
        Target::Generation(_) => key.open_capsule(capsule).ok(),
        Target::Direct(analysts) => {
            analysts.iter().find_map(|analyst| key.open_direct_capsule(*analyst, capsule).ok())
        }
    }
}

fn bare(seed: Seed) -> ChainSeed {
    ChainSeed::from_bytes(*seed.as_bytes())
}
