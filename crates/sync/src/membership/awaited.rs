//! Removals that a gateway has been shown ahead of their past.
//!
//! A record is taken only with its whole past, and a thief can fill that with more junk than a radio carries in a day.
//! But the signature alone shows that an admin has removed somebody. So an archive sends such records first, and the
//! gateway publishes nothing until it has them in its roster, or a restatement has left their authors out.
//!
//! It makes no difference that an author has been removed: the thief may have signed that.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Deed, Record, Role, Roster};
use blindmesh_seal::{Heads, MachineId, RecordId};
use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::Refusal;
use crate::cx::Cx;
use crate::limits::{FRAME_BYTES, PENDING_RECORD_BYTES};
use crate::refusal::Handled;
use crate::wire::{Blobs, Message};

const FILE: &str = "awaited-removals";
const NEWCOMERS_FILE: &str = "awaited-newcomers";
/// A thief can sign any number, and must not take the places of an honest admin's.
const MOST_PER_AUTHOR: usize = 16;
/// It can also appoint any number of admins. Honest ones never come to this many removals between them.
const MOST_BY_NEWCOMERS: usize = 256;

#[derive(Default)]
pub(super) struct AwaitedRemovals {
    by_author: BTreeMap<MachineId, BTreeSet<RecordId>>,
    newcomers: Newcomers,
}

/// The removals of admins whose appointments we have only been shown.
#[derive(Default, Encode, Decode)]
struct Newcomers {
    #[n(0)]
    authors: BTreeMap<RecordId, MachineId>,
    /// Whether there was no room for one, so that only a restatement can end the wait.
    #[n(1)]
    has_overflowed: bool,
    /// How many the roster had. The next leaves out every newcomer that it does not bring.
    #[n(2)]
    restatements: usize,
}

impl AwaitedRemovals {
    pub fn load(cx: &mut Cx) -> Self {
        let mut awaited = Self { by_author: cx.load_state(FILE), newcomers: cx.load_state(NEWCOMERS_FILE) };
        awaited.review(cx);
        awaited
    }

    pub fn is_empty(&self) -> bool {
        self.by_author.is_empty() && self.newcomers.is_empty()
    }

    pub fn on_removal(&mut self, cx: &mut Cx, bytes: &[u8], appointments: &[Bytes]) -> Handled {
        let record =
            Record::verify(cx.roster.mesh(), bytes).ok().filter(removes).ok_or(Refusal::BadRecord)?;
        if cx.roster.contains(&record.id()) {
            return Ok(());
        }
        if cx.roster.may_remove(record.author()) {
            self.add(record.id(), record.author());
        } else if cx.roster.is_appointed_by(appointments, record.author()) {
            self.newcomers.add(cx.roster, &record);
        }
        self.review(cx);
        Ok(())
    }

    /// Forgets those that have come, and those whose authors a restatement has left out.
    pub fn review(&mut self, cx: &mut Cx) {
        self.newcomers.authors.retain(|id, _| !cx.roster.contains(id));
        if self.newcomers.is_empty() || self.newcomers.restatements < cx.roster.restatement_count() {
            let authors = std::mem::take(&mut self.newcomers).authors;
            authors.into_iter().for_each(|(id, author)| self.add(id, author));
        }
        self.by_author.retain(|&author, ids| {
            ids.retain(|id| !cx.roster.contains(id));
            cx.roster.may_remove(author) && !ids.is_empty()
        });
        cx.save_state_if_changed(FILE, &self.by_author);
        cx.save_state_if_changed(NEWCOMERS_FILE, &self.newcomers);
    }

    fn add(&mut self, removal: RecordId, author: MachineId) {
        let ids = self.by_author.entry(author).or_default();
        if ids.len() < MOST_PER_AUTHOR {
            ids.insert(removal);
        }
    }
}

impl Newcomers {
    fn is_empty(&self) -> bool {
        self.authors.is_empty() && !self.has_overflowed
    }

    fn add(&mut self, roster: &Roster, removal: &Record) {
        self.restatements = roster.restatement_count();
        if self.authors.len() < MOST_BY_NEWCOMERS {
            self.authors.insert(removal.id(), removal.author());
        } else {
            self.has_overflowed = true;
        }
    }
}

/// What to show a peer that may lack these records: if it is a gateway, each admin's latest removal among them.
/// The shortest come first, so that a thief's long ones hold up no other.
pub(super) fn ahead_of(roster: &Roster, lacking: &[Record], peer: MachineId, heads: &Heads) -> Vec<Message> {
    if roster.role_asked_by(peer) != Some(Role::Gateway) {
        return Vec::new();
    }
    // A machine that is out is sent restatements, and no other admin's removals.
    let is_shown = |record: &&Record| match record.deed() {
        Deed::Restate { .. } => true,
        Deed::Remove { .. } => roster.member(peer).is_some(),
        _ => false,
    };
    let latest: BTreeMap<_, _> = lacking.iter().filter(is_shown).map(|it| (it.author(), it)).collect();
    let appointments = roster.appointments_beyond(heads);
    let sized = |(author, record): (_, _)| {
        Some((appointments.bytes_of(author)? + Record::bytes(record).len(), record))
    };
    let mut removals = Vec::from_iter(latest.into_iter().filter_map(sized));
    removals.sort_by_key(|&(bytes, _)| bytes);

    let (mut messages, mut room) = (Vec::new(), PENDING_RECORD_BYTES);
    for (bytes, record) in removals {
        // Only a thief makes a line of appointments so long. The gateway may know the author all the same.
        let fits = bytes < FRAME_BYTES * 3 / 4 && bytes <= room;
        room = room.saturating_sub(bytes);
        let line = if fits { appointments.of(record.author()) } else { Vec::new() };
        messages.push(Message::Removal(record.bytes().clone(), (!line.is_empty()).then_some(Blobs(line))));
    }
    messages
}

fn removes(record: &Record) -> bool {
    matches!(record.deed(), Deed::Remove { .. } | Deed::Restate { .. })
}
