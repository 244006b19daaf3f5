//! A librarian's manifests, for guests.
//!
//! The directory opens every station, and so does the seed of the librarian's own capsule. A guest gets neither. It is handed
//! the address of each of its gateways' roots, from which only that gateway's sheets can be reached.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_seal::{BatchRef, Gift, Handout, MachineId, OsEntropy, Signer};
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::{Query, Reply};
use futures_util::future::join_all;
use parking_lot::Mutex;

use super::sheets::Page;
use super::{Address, Library};
use crate::excerpt::{Remote, Source};
use crate::fetch::hedge::{Hedger, Verdict};
use crate::keys::Keyring;
use crate::keys::guest::now_s;
use crate::{KeyStore, Network};

/// A root is handed out again once it covers this much more. Archives never get back the room of the one that it replaces.
const LEAST_GROWTH: u64 = 1024;
const GATEWAYS_AT_ONCE: usize = 32;

pub(crate) struct GuestManifests {
    network: Arc<dyn Network>,
    keys: Arc<dyn KeyStore>,
    hedger: Arc<Hedger>,
    keyring: Arc<Keyring>,
    signer: Signer,
    /// For each guest and gateway, how many positions the root covers that this process last handed out.
    handed: Mutex<BTreeMap<(MachineId, MachineId), u64>>,
}

impl GuestManifests {
    pub fn new(
        host: &Arc<impl Network + KeyStore>,
        hedger: Arc<Hedger>,
        keyring: Arc<Keyring>,
        signer: Signer,
    ) -> Self {
        Self { network: host.clone(), keys: host.clone(), hedger, keyring, signer, handed: Mutex::default() }
    }

    /// A librarian's part. No read depends on it, so a failure only waits for the next round.
    pub async fn hand_out(&self, remote: &Remote, roots: &Page) {
        let roster = self.network.roster();
        self.handed
            .lock()
            .retain(|&(guest, gateway), _| roster.guests_of(gateway, now_s()).iter().any(|it| it.0 == guest));
        for some in roots.chunks(GATEWAYS_AT_ONCE) {
            join_all(Vec::from_iter(some.iter().map(|root| self.hand_out_one(remote, root)))).await;
        }
    }

    async fn hand_out_one(
        &self,
        remote: &Remote,
        &(producer, positions, ref root): &(MachineId, u64, Address),
    ) {
        // It is later than the manifest, so it has every removal that the gateway had seen when it published any of that.
        let roster = self.network.roster();
        let mut guests = roster.guests_of(producer, now_s());
        guests.retain(|it| {
            self.handed.lock().get(&(it.0, producer)).is_none_or(|last| last + LEAST_GROWTH <= positions)
        });
        let Some(&(first_guest, _)) = guests.first() else { return };
        let secret = minicbor::to_vec(root).expect("a Vec takes any write");
        let seal = |&guest: &_| {
            Handout::seal(&self.signer, guest, producer, (Gift::Manifest(positions), &secret), &mut OsEntropy)
                .expect("an address fits a handout")
        };
        let handouts = Vec::from_iter(guests.iter().map(seal));
        let send = |archive| {
            self.keys.send_handouts(archive, &handouts);
            // An archive takes its messages in order, so its answer shows whether it has them.
            self.network.ask(archive, Query::Manifests(first_guest, producer))
        };
        let judge = |reply| match reply {
            Reply::Manifests(kept) if !kept.is_empty() => {
                self.handed.lock().extend(guests.iter().map(|it| ((it.0, producer), positions)));
                Verdict::Enough
            }
            _ => Verdict::Lacking,
        };
        let holders = self.holders_of(remote, producer);
        self.hedger.ask_among(0, || holders.clone(), send, judge).await;
    }

    /// A guest's part: its manifests of the gateways that a read is about, by whichever of these librarians covers most.
    pub async fn library(&self, remote: &Remote, librarians: &[MachineId]) -> Option<Library> {
        let is_wanted =
            |id: &MachineId| !librarians.is_empty() && remote.roster().is_invited_to(self.signer.id(), *id);
        let (gateways, mut pages) = (
            Vec::from_iter(remote.roll.announced.keys().copied().filter(is_wanted)),
            BTreeMap::<_, Page>::new(),
        );
        for some in gateways.chunks(GATEWAYS_AT_ONCE) {
            let found =
                join_all(Vec::from_iter(some.iter().map(|&gateway| self.roots_of(remote, gateway)))).await;
            for (librarian, root) in found.into_iter().flatten().filter(|it| librarians.contains(&it.0)) {
                pages.entry(librarian).or_default().push(root);
            }
        }
        let libraries = pages.into_iter().map(|(librarian, page)| Library::of_one_page(librarian, page));
        libraries.max_by_key(|it| it.directory.positions)
    }

    async fn roots_of(
        &self,
        remote: &Remote,
        gateway: MachineId,
    ) -> BTreeMap<MachineId, (MachineId, u64, Address)> {
        let open = |bytes| {
            let handout = Handout::parse_trusted(bytes).ok().filter(|it| it.header().producer == gateway)?;
            let Gift::Manifest(positions) = handout.header().gift else { return None };
            let root = minicbor::decode(&self.keyring.open_signed_handout(&handout)?).ok()?;
            Some((handout.header().author, (gateway, positions, root)))
        };
        let (mut roots, holders) = (BTreeMap::new(), self.holders_of(remote, gateway));
        let ask = |archive| self.network.ask(archive, Query::Manifests(self.signer.id(), gateway));
        let judge = |reply| {
            if let Reply::Manifests(handouts) = reply {
                roots.extend(handouts.into_iter().filter_map(open));
            }
            if roots.is_empty() { Verdict::Lacking } else { Verdict::Enough }
        };
        self.hedger.ask_among(0, || holders.clone(), ask, judge).await;
        roots
    }

    fn holders_of(&self, remote: &Remote, producer: MachineId) -> Vec<MachineId> {
        let last = remote.runs_of(producer).pop().map(|run| BatchRef {
            producer,
            first: run.end - 1,
            count: 1,
            id: run.tip,
        });
        self.network.sources(last.as_ref()).into_iter().take(COPIES).collect()
    }
}
