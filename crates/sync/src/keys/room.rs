//! How many envelopes a node keeps. They are all in memory, and a thief can sign one for each of its generations,
//! analysts and authors.
//!
//! Those that spread are the first [`ENVELOPE_BYTES`] in an order that follows from the roster, so nodes agree on them.
//! A thief can get ahead in that order while it is a member. So a node also keeps as many of those that reached it first,
//! which no thief can precede, and they spread again once it is out.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use blindmesh_roster::Roster;
use blindmesh_seal::{MachineId, Note, NoteId, Subject};

use super::relay::is_by_a_member;
use crate::limits::ENVELOPE_BYTES;

/// Whether it is an envelope that names more than twenty heads, as none does that comes with its generation.
pub(super) fn is_bulky(note: &Note) -> bool {
    matches!(note.subject(), Subject::Envelope { .. }) && note.bytes().len() > 2 << 10
}

/// Which of these may spread.
pub(super) fn those_that_fit(roster: &Roster, mut live: Vec<&Note>) -> BTreeSet<NoteId> {
    if live.iter().map(|note| note.bytes().len()).sum::<usize>() > ENVELOPE_BYTES {
        live.sort_by_cached_key(|note| (rank(roster, note), note.id()));
    }
    first_that_fit(live.into_iter()).map(Note::id).collect()
}

/// Which of those that are stored, in the order of their arrival, are kept for no reason.
pub(super) fn surplus(me: MachineId, stored: &[Note], spreading: &BTreeSet<NoteId>) -> Vec<NoteId> {
    let (earliest, mut own) = (first_that_fit(stored.iter()).count(), BTreeSet::new());
    let mut is_first_of_mine = |note: &Note| {
        note.subject() == Subject::Envelope { recipient: me }
            && !is_bulky(note)
            && own.insert(note.generation())
    };
    let later = stored.iter().enumerate().filter(|&(at, note)| !is_first_of_mine(note) && at >= earliest);
    later.map(|(_, note)| note.id()).filter(|id| !spreading.contains(id)).collect()
}

/// How many bytes members can still grant, without pushing out what members have granted that ranks as high.
/// That is first for the generations that need no rewrap, and then for the others.
pub fn room_for_grants(roster: &Roster, stored: &[Note]) -> [usize; 2] {
    [Rank::Closed, Rank::ByAMember].map(|lowest| {
        let granted =
            stored.iter().filter(|note| super::is_live(roster, note) && rank(roster, note) <= lowest);
        ENVELOPE_BYTES.saturating_sub(granted.map(|note| note.bytes().len()).sum())
    })
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Current,
    /// There is one for each generation, so the phrase opens them all, whatever a thief signs.
    ForThePhrase,
    /// No rewrap will ever stand in for these.
    Closed,
    ByAMember,
    /// The latest generation first. A thief's flood stays for good, and must not push out what came after its removal.
    ByOneOut(Reverse<Option<usize>>),
}

fn rank(roster: &Roster, note: &Note) -> Rank {
    let is_by_minter = || {
        !is_bulky(note) && roster.record(&note.generation()).is_some_and(|it| it.author() == note.author())
    };
    let is_by_a_member = is_by_a_member(roster, note);
    if is_by_a_member && Some(note.generation()) == roster.current_generation() {
        Rank::Current
    } else if note.subject() == (Subject::Envelope { recipient: roster.recovery_id() }) && is_by_minter() {
        Rank::ForThePhrase
    } else if is_by_a_member && roster.is_closed_to_those_out(note.generation()) {
        Rank::Closed
    } else if is_by_a_member {
        Rank::ByAMember
    } else {
        Rank::ByOneOut(Reverse(roster.depth(&note.generation())))
    }
}

/// With the one that crosses the line, so that the outcome does not depend on any that is left out.
fn first_that_fit<'a>(notes: impl Iterator<Item = &'a Note>) -> impl Iterator<Item = &'a Note> {
    let mut bytes = 0;
    notes.take_while(move |note| {
        let has_room = bytes < ENVELOPE_BYTES;
        bytes += note.bytes().len();
        has_room
    })
}
