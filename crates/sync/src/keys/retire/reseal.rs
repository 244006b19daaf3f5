//! Closing what is stale to the machines that are out, without taking it from the members.

use blindmesh_seal::{CapsuleId, Note, Retired};
use blindmesh_store::{Error, Result};

use super::Openers;
use crate::cx::Cx;
use crate::keys::{WRITES, are_trustworthy};

/// Erases what is stale of a capsule. The commit that overwrites it first syncs the reseal.
pub(super) fn retire(cx: &mut Cx, capsule: CapsuleId, openers: Openers) -> Result<()> {
    let is_new_reseal_needed = needs_new_reseal(cx, &openers);
    let Openers { has_stale_seal, mut stale, closed, .. } = openers;
    if is_new_reseal_needed {
        stale.extend(closed);
        let reseal = reseal(cx, capsule, has_stale_seal, &stale)?;
        cx.store.writable(WRITES).put_note(&reseal)?;
    }
    let stale = Vec::from_iter(stale.iter().map(Note::id));
    cx.store.writable(WRITES).erase(has_stale_seal.then_some(capsule).as_slice(), &stale).map(drop)
}

/// Each makes the capsule larger for good. So rewraps that are doubly replaced just go.
fn needs_new_reseal(cx: &Cx, openers: &Openers) -> bool {
    openers.has_stale_seal
        || openers.closed.is_empty()
        || openers.stale.iter().any(Note::is_reseal)
        || !are_trustworthy(cx.roster, &openers.live)
}

fn reseal(cx: &mut Cx, capsule: CapsuleId, with_seal: bool, notes: &[Note]) -> Result<Note> {
    let seal = if with_seal { cx.store.capsule(&capsule)?.and_then(|it| it.reader_seal()) } else { None };
    let mut notes = Vec::from_iter(notes.iter().filter(|note| !note.is_blank()).cloned());
    notes.sort_by_key(|note| !note.is_reseal());
    // The first, which came with the removal. A thief can mint a later one that becomes the current one.
    let generation = cx.roster.first_closed_generation().ok_or(Error::Missing)?;
    Ok(Retired { seal, notes }.reseal(cx.signer, cx.roster.heads(), generation, capsule, cx.entropy))
}
