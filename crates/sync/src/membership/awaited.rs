//! Removals that a gateway or a laptop has been shown ahead of their past.
//!
//! A record is taken only with its whole past, and a thief can fill that with more junk than a radio carries in a day.
//! But the signature alone shows that an admin has removed somebody. So an archive sends such records first, and the
//! gateway publishes nothing until it has them in its roster, or a restatement has left their authors out.
//!
//! It makes no difference that an author has been removed: the thief may have signed that. So a record that is awaited is
//! taken even if neither its author nor its bearer is a member. Nothing else would end the wait.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Deed, Record, Role, Roster};
use blindmesh_seal::{Heads, MachineId, RecordId};
use blindmesh_store::files;
use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::Refusal;
use crate::cx::Cx;
use crate::limits::{FRAME_BYTES, PENDING_RECORD_BYTES};
use crate::peers::Conn;
use crate::refusal::Handled;
use crate::wire::{Blobs, Message};

const FILE: &str = "awaited-removals";
const LINES_FILE: &str = "awaited-lines";
/// Room for some dozens of removals in each of those.
const RESERVED_BYTES: usize = 4 << 10;
/// A thief can sign any number, and must not take the places of an honest admin's.
const MOST_PER_AUTHOR: usize = 16;
/// It can also appoint any number of admins. Honest ones never come to this many records between them.
const MOST_IN_LINES: usize = 1024;

#[derive(Default)]
pub(super) struct AwaitedRemovals {
    by_author: BTreeMap<MachineId, BTreeSet<RecordId>>,
    lines: Lines,
}

/// The removals of admins whose appointments we have only been shown, and those for which an author has no place left.
#[derive(Default, Encode, Decode)]
struct Lines {
    /// The id and the author of each removal, and then of the appointments behind it.
    #[n(0)]
    all: BTreeSet<Vec<(RecordId, MachineId)>>,
    /// If there was no room for one, how many restatements the roster had. Only the next can end the wait.
    #[n(1)]
    overflowed_at: Option<usize>,
}

impl AwaitedRemovals {
    pub fn load(cx: &mut Cx) -> Self {
        let mut awaited = Self { by_author: cx.load_state(FILE), lines: cx.load_state(LINES_FILE) };
        for (author, ids) in earlier::<BTreeMap<_, BTreeSet<RecordId>>>(cx, FILE).flatten() {
            awaited.by_author.entry(author).or_default().extend(ids);
        }
        for Lines { all, overflowed_at } in earlier(cx, LINES_FILE) {
            awaited.lines.all.extend(all);
            awaited.lines.overflowed_at = awaited.lines.overflowed_at.max(overflowed_at);
        }
        awaited.review(cx);
        awaited
    }

    pub fn is_empty(&self) -> bool {
        self.by_author.is_empty() && self.lines.is_empty()
    }

    pub fn ids(&self) -> BTreeSet<RecordId> {
        let in_lines = self.lines.all.iter().filter_map(|line| Some(line.first()?.0));
        self.by_author.values().flatten().copied().chain(in_lines).collect()
    }

    pub fn on_removal(&mut self, cx: &mut Cx, bytes: &[u8], appointments: &[Bytes]) -> Handled {
        let record =
            Record::verify(cx.roster.mesh(), bytes).ok().filter(removes).ok_or(Refusal::BadRecord)?;
        if cx.roster.contains(&record.id()) {
            return Ok(());
        }
        let is_unplaced = cx.roster.may_remove(record.author()) && !self.add(record.id(), record.author());
        let behind = cx.roster.line_to(appointments, record.author());
        if is_unplaced || !behind.is_empty() {
            self.lines.add(cx.roster, [vec![(record.id(), record.author())], behind].concat());
        }
        self.review(cx);
        Ok(())
    }

    /// Forgets those that have come, and those whose authors a restatement has left out.
    pub fn review(&mut self, cx: &mut Cx) {
        self.lines.review(cx.roster);
        self.by_author.retain(|&author, ids| {
            ids.retain(|id| !cx.roster.contains(id));
            cx.roster.may_remove(author) && !ids.is_empty()
        });
        cx.save_state_if_changed(FILE, &self.by_author);
        cx.save_state_if_changed(LINES_FILE, &self.lines);
    }

    /// Says whether it has a place.
    fn add(&mut self, removal: RecordId, author: MachineId) -> bool {
        let ids = self.by_author.entry(author).or_default();
        if ids.len() < MOST_PER_AUTHOR {
            ids.insert(removal);
        }
        ids.contains(&removal)
    }
}

impl Lines {
    fn is_empty(&self) -> bool {
        self.all.is_empty() && self.overflowed_at.is_none()
    }

    fn add(&mut self, roster: &Roster, line: Vec<(RecordId, MachineId)>) {
        if self.all.iter().map(Vec::len).sum::<usize>() + line.len() <= MOST_IN_LINES {
            self.all.insert(line);
        } else if !self.all.contains(&line) {
            self.overflowed_at = Some(roster.restatement_count());
        }
    }

    /// A restatement may be older than a line, and so ends it only by leaving out whoever it rests on.
    fn review(&mut self, roster: &Roster) {
        self.overflowed_at.take_if(|&mut count| count < roster.restatement_count());
        self.all.retain(|line| {
            let mut lacking = line.iter().take_while(|(id, _)| !roster.contains(id));
            lacking.any(|&(_, author)| roster.may_remove(author))
        });
    }
}

/// Sees that a full disk will not refuse the note of a removal that is awaited. Blocks.
pub(crate) fn reserve_for_awaited(cx: &Cx) {
    for file in [FILE, LINES_FILE] {
        if let Err(error) = files::reserve(&**cx.store.disk(), file, RESERVED_BYTES) {
            tracing::debug!(%error, file, "no room is set aside");
        }
    }
}

/// What to show a peer that may lack these records: if it publishes, each admin's latest removal among them.
/// The shortest come first, so that a thief's long ones hold up no other.
pub(super) fn ahead_of(roster: &Roster, lacking: &[Record], open: &Conn, heads: &Heads) -> Vec<Message> {
    let (peer, role) = (open.peer, roster.role_asked_by(open.peer));
    if !matches!(role, Some(Role::Gateway | Role::Analyst | Role::Guest)) {
        return Vec::new();
    }
    // A machine that is out is sent only the proof of that. A thief may have signed it, to hide its own removal.
    let proof: Option<BTreeSet<_>> =
        roster.member(peer).is_none().then(|| roster.proof_for(peer).iter().map(Record::id).collect());
    let is_shown =
        |record: &&Record| removes(record) && proof.as_ref().is_none_or(|proof| proof.contains(&record.id()));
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

/// What was noted in a file that the disk could not read for a while.
fn earlier<T: for<'b> Decode<'b, ()>>(cx: &Cx, file: &str) -> impl Iterator<Item = T> + use<T> {
    files::load_earlier(&**cx.store.disk(), file)
        .into_iter()
        .filter_map(|bytes| minicbor::decode(&bytes).ok())
}

fn removes(record: &Record) -> bool {
    matches!(record.deed(), Deed::Remove { .. } | Deed::Restate { .. })
}
