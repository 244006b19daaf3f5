//! What a node says of itself and of the mesh.

#![allow(missing_docs, reason = "docs/INTERFACE.md defines the plain fields")]

use std::collections::BTreeMap;

use blindmesh_roster::{Role, Standing};
use blindmesh_seal::{MachineId, planted};
use blindmesh_store::Shelf;
use serde::{Deserialize, Serialize};

use crate::limits::COPIES;
use crate::{Engine, Keep, Now, Refusal};

/// How many names an alert spells out.
const NAMED: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub role: Role,
    pub state: State,
    pub roster: RosterStatus,
    pub objects: Objects,
    pub holders: Holders,
    pub access: Access,
    pub alerts: Vec<Alert>,
    /// Objects by their number of live copies, which is the index.
    pub copies: Vec<u64>,
    /// How many objects of each producer are below three copies.
    pub below_three_by_producer: BTreeMap<String, u64>,
    pub archives: Vec<ArchiveStatus>,
    /// Members that are not known to have seen every removal.
    pub unaware_of_removal: Vec<String>,
    pub counters: Counters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Stopped,
    CatchingUp,
    Ready,
    Removed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterStatus {
    pub digest: String,
    pub members: usize,
    pub removed: usize,
    /// `None` after concurrent removals, until an admin mints one.
    pub generation: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Objects {
    pub known: u64,
    pub digest: String,
    pub held: u64,
    pub unreplicated: u64,
    pub below_three: u64,
    pub suspect: u64,
    /// Written off on this node, and so in none of the other counts.
    #[serde(default)]
    pub lost: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holders {
    pub live: usize,
    pub total: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Access {
    pub to_rewrap: u64,
    pub to_erase: u64,
}

/// Something that an operator should act on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alert {
    pub code: String,
    pub message: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub id: MachineId,
    pub name: String,
    pub live: bool,
    /// It failed this node's audits.
    pub discounted: bool,
    /// The age of its last heartbeat, if there has been one since this node started.
    pub heard_ago_s: Option<u64>,
    /// How many objects it claims.
    pub held: u64,
}

/// When a member was last heard from, by this node or by an archive that told it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contact {
    pub id: MachineId,
    pub ago_s: Option<u64>,
    pub has_seen_removals: Option<bool>,
    /// How many of its objects this node lists.
    pub objects: u64,
}

/// Totals since this process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub refused: BTreeMap<Refusal, u64>,
    pub batches_received: u64,
    pub objects_received: u64,
    pub receipts_signed: u64,
    /// Partners that were late with a receipt, so that another was asked.
    pub hedges: u64,
    /// Archives that this publisher gave up on.
    pub archives_left: u64,
    pub audits: u64,
    pub damaged: u64,
    pub salvaged: u64,
}

impl Engine {
    /// Takes a census, and reports.
    pub fn status(&mut self, now: Now) -> Status {
        self.now = now;
        self.refresh_liveness();
        let mut status = self.status_without_census();
        let is_alarming = self.role != Role::Gateway && self.add_census(&mut status);
        status.alerts = self.alerts(&status, is_alarming);
        status
    }

    /// Every member's last contact.
    pub fn contacts(&self, now: Now) -> Vec<Contact> {
        let contact = |id| {
            let (age, heads) = self.sightings.of(id, now).unzip();
            let heartbeat = self.claims.get(id).and_then(|holder| holder.heard_at).map(|at| now - at);
            let ago = if id == self.me() { Some(Now::ZERO) } else { age.into_iter().chain(heartbeat).min() };
            let heads = if id == self.me() { Some(self.roster.heads()) } else { heads };
            let has_seen_removals =
                heads.map(|heads| !self.roster.knows(heads) || self.roster.is_up_to_date(heads));
            let objects = self.store.objects(Shelf::Listed, id);
            Contact { id, ago_s: ago.map(|ago| ago.as_secs()), has_seen_removals, objects }
        };
        self.roster.members().map(|member| contact(member.id)).collect()
    }

    fn name_of(&self, id: MachineId) -> String {
        self.roster.machine(id).map_or_else(|| id.to_string(), |machine| machine.name.clone())
    }

    fn status_without_census(&mut self) -> Status {
        let state = match self.roster.standing(self.me()) {
            Standing::Member if self.is_caught_up() => State::Ready,
            Standing::Member => State::CatchingUp,
            _ => State::Removed,
        };
        let is_told = self.config.keep == Keep::Own;
        let summary = if is_told { self.publisher.summary } else { self.summary() };
        let live = if self.role == Role::Gateway {
            self.publisher.summary.live_archives as usize
        } else {
            self.claims.live()
        };
        let producers: Vec<_> = self.store.producers().collect();
        let unreplicated = self.publisher.unreplicated();
        Status {
            name: self.name_of(self.me()),
            role: self.role,
            state,
            roster: RosterStatus {
                digest: hex::encode(self.roster.digest()),
                members: self.roster.members().count(),
                removed: self.roster.with_standing(Standing::Removed).count(),
                generation: self.roster.current_generation().map(|id| id.to_string()),
            },
            objects: Objects {
                known: summary.objects,
                digest: hex::encode(summary.digest),
                held: producers.iter().map(|&id| self.store.objects(Shelf::Held, id)).sum::<u64>()
                    + unreplicated,
                unreplicated,
                below_three: 0,
                lost: producers.iter().map(|&id| self.lost_objects(id)).sum(),
                suspect: producers.iter().map(|&id| self.suspect_objects(id)).sum(),
            },
            holders: Holders { live, total: self.roster.archives().count() },
            access: self.access(),
            alerts: Vec::new(),
            copies: Vec::new(),
            below_three_by_producer: BTreeMap::new(),
            archives: Vec::new(),
            unaware_of_removal: Vec::new(),
            counters: self.counters.clone(),
        }
    }

    /// Fills in what only an archive or an analyst knows, and says whether the census is alarming.
    fn add_census(&mut self, status: &mut Status) -> bool {
        let census = self.census();
        status.copies = vec![0; status.holders.total + 1];
        status.objects.known = 0;
        for (&producer, tally) in &census {
            let (mut twins, mut below) = (tally.twins, 0u64);
            let mut stretches: Vec<_> = tally.stretches.iter().collect();
            // A twin is as safe as its safer batch, so it is taken off the other.
            stretches.sort_by_key(|stretch| stretch.copies);
            for stretch in stretches {
                let doubled = if stretch.is_listed { twins.min(stretch.len()) } else { 0 };
                let objects = stretch.len() - doubled;
                twins -= doubled;
                status.copies[stretch.copies] = status.copies[stretch.copies].saturating_add(objects);
                below = below.saturating_add(if stretch.copies < COPIES { objects } else { 0 });
                // An analyst knows what it can list, and what is in danger.
                if stretch.is_listed || stretch.copies < COPIES || self.role == Role::Archive {
                    status.objects.known = status.objects.known.saturating_add(objects);
                }
            }
            if below > 0 {
                status.objects.below_three = status.objects.below_three.saturating_add(below);
                status.below_three_by_producer.insert(self.name_of(producer), below);
            }
        }
        if self.lists_the_lost(&census) {
            let agreed = if self.role == Role::Archive { self.summary() } else { self.publisher.summary };
            (status.objects.known, status.objects.digest) = (agreed.objects, hex::encode(agreed.digest));
        }
        status.archives = self.archive_statuses();
        if !self.roster.is_up_to_date(&Default::default()) {
            let unaware =
                self.contacts(self.now).into_iter().filter(|contact| contact.has_seen_removals != Some(true));
            status.unaware_of_removal = unaware.map(|contact| self.name_of(contact.id)).collect();
        }
        self.observe(&census)
    }

    fn archive_statuses(&self) -> Vec<ArchiveStatus> {
        let statuses = self.claims.iter().map(|(id, holder)| ArchiveStatus {
            id,
            name: self.name_of(id),
            live: holder.is_live,
            discounted: holder.is_discounted,
            heard_ago_s: if id == self.me() {
                Some(0)
            } else {
                holder.heard_at.map(|at| (self.now - at).as_secs())
            },
            held: holder.list.objects(),
        });
        let mut statuses: Vec<_> = statuses.collect();
        statuses.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        statuses
    }

    /// The worst first.
    fn alerts(&mut self, status: &Status, is_alarming: bool) -> Vec<Alert> {
        let is_dark = |archive: &&ArchiveStatus| {
            self.claims.get(archive.id).is_some_and(|holder| holder.is_dark(self.now))
        };
        let dark = list(status.archives.iter().filter(is_dark).map(|archive| match archive.heard_ago_s {
            Some(seconds) => format!("{} (for {seconds} s)", archive.name),
            None => format!("{} (since this node started)", archive.name),
        }));
        let liars = list(
            status.archives.iter().filter(|archive| archive.discounted).map(|archive| archive.name.clone()),
        );
        let scarce =
            list(status.below_three_by_producer.iter().map(|(name, objects)| format!("{name} ({objects})")));
        let capped = list(self.capped_producers().map(|id| self.name_of(id)));
        let void = list(self.roster.with_standing(Standing::Void).map(|machine| machine.name.clone()));
        let lost = self.publisher.lost();
        let damaged = if self.config.keep == Keep::All { self.store.damaged() } else { Vec::new() };
        let damaged = damaged.iter().filter(|batch| !self.is_written_off(batch)).count();
        let (below, at_none) = (status.objects.below_three, status.copies.first().copied().unwrap_or(0));
        let when = |is_so: bool, message: &str| is_so.then(|| message.to_owned());
        let alerts = [
            (
                "removed",
                when(status.state == State::Removed, "this machine is out of the mesh; ask an admin"),
            ),
            (
                "disk_failed",
                when(self.store.is_failed(), "a write to the disk failed; check it, and restart this node"),
            ),
            (
                "below_three",
                scarce.filter(|_| is_alarming).map(|whose| {
                    format!(
                        "{below} objects have fewer than three live copies, {at_none} of them none: {whose}"
                    )
                }),
            ),
            (
                "saved_lost",
                when(lost > 0, &format!("{lost} saved objects rotted on this disk before they were sent")),
            ),
            (
                "holders_dark",
                dark.filter(|_| !planted::active("never-dark"))
                    .map(|names| format!("dark archives: {names}")),
            ),
            (
                "audit_failed",
                liars.map(|names| {
                    format!("these archives claim what they cannot produce, and do not count: {names}")
                }),
            ),
            (
                "disk_full",
                when(self.store.is_full(), "the disk is full; this node takes and signs nothing more"),
            ),
            (
                "damaged",
                when(
                    damaged > 0,
                    &format!("{damaged} batches on this disk are damaged, and await a good copy"),
                ),
            ),
            ("suspect_cap", capped.map(|names| format!("no more suspect objects are taken from: {names}"))),
            (
                "void_members",
                void.filter(|_| self.roster.is_admin(self.me()))
                    .map(|names| format!("admitted by an admin who was being removed, and so out: {names}")),
            ),
        ];
        alerts
            .into_iter()
            .filter_map(|(code, message)| Some(Alert { code: code.to_owned(), message: message? }))
            .collect()
    }
}

/// Names for a message, or `None` if there are none.
fn list(names: impl Iterator<Item = String>) -> Option<String> {
    let names: Vec<_> = names.collect();
    let named = names.chunks(NAMED).next()?.join(", ");
    Some(if names.len() > NAMED { format!("{named} and {} more", names.len() - NAMED) } else { named })
}
