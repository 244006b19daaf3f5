//! The part of a plan that says what the admins who leave have signed, and what becomes of it.

use std::io::{self, Write};

use blindmesh_node::admin::{DeedsOutline, NamedObject, Retrusted, Tally};

use super::{MAX_NAMES_SHOWN, SEE_ALL};
use crate::commands::invitation::in_words;
use crate::output::{COMMAND, count, number, paint, printable, size};

pub fn show_deeds(out: &mut dyn Write, deeds: &DeedsOutline) -> io::Result<()> {
    let DeedsOutline { are_kept, removed, altered, replacements, ended, .. } = deeds;
    let ending = decisions(deeds)?;
    if !ending.is_empty() {
        let heading = if *are_kept {
            "You keep these decisions of theirs, which now count as your own:"
        } else {
            "These decisions of theirs end, since a thief may have made any of them. If all are honest, add --keep-deeds:"
        };
        writeln!(out, "{heading}")?;
        out.write_all(&ending)?;
    }

    if !removed.is_empty() {
        let (vouch, restate) =
            (paint(COMMAND, "blindmesh vouch NAME"), paint(COMMAND, "blindmesh recover restate --keep NAME"));
        writeln!(
            out,
            "They removed these machines, which stay removed. To bring back one that a thief removed, run {restate}, which asks for the recovery phrase. To leave it out but read its data again, run {vouch}:"
        )?;
    }
    show_trust(out, removed)?;
    if let Some(ended) = ended {
        show_ended(out, ended)?;
    }
    for (name, station) in replacements {
        let remove = paint(COMMAND, format!("blindmesh remove {name}"));
        writeln!(
            out,
            "They made {name} the gateway of {station}/, so its files are read as that station's latest. If it is yours, run `blindmesh keep {name}`. If it is not: {remove}"
        )?;
    }
    if !altered.is_empty() {
        let (names, members) = (altered.join(", "), paint(COMMAND, "blindmesh members"));
        writeln!(
            out,
            "They made these admins, or changed their address or site, and that stays: {names}. Check each with {members}."
        )?;
    }
    Ok(())
}

/// A line for each decision that counts only while its author is an admin.
fn decisions(deeds: &DeedsOutline) -> io::Result<Vec<u8>> {
    let DeedsOutline { are_kept, retracted, restored, trust, allowances, settled, parted, chosen, .. } =
        deeds;
    let mut lines = Vec::new();
    show_objects(&mut lines, "retracted", "read by name again, with a warning", retracted, *are_kept)?;
    show_objects(&mut lines, "brought back", "hidden again, with a warning", restored, *are_kept)?;
    for Retrusted { with, without } in trust {
        let (theirs, others) = (count(with.trusted, "object"), number(without.trusted));
        writeln!(lines, "  They trusted {theirs} of {}. Without their word, it is {others}.", with.name)?;
    }
    for (producer, monthly_bytes) in allowances {
        let whom = producer.as_deref().unwrap_or("every other machine");
        writeln!(lines, "  They allowed {whom} {} a month.", size(*monthly_bytes))?;
    }
    if !settled.is_empty() {
        writeln!(lines, "  They settled a contested name in favour of {}.", settled.join(", "))?;
    }
    if !parted.is_empty() {
        writeln!(lines, "  They settled a contested station against {}.", parted.join(", "))?;
    }
    if !chosen.is_empty() {
        writeln!(lines, "  They chose the name and the station of {}.", chosen.join(", "))?;
    }
    for (guest, invitation) in &deeds.invitations {
        writeln!(lines, "  They invited the guest {guest} to {}.", in_words(invitation))?;
    }
    Ok(lines)
}

fn show_ended(out: &mut dyn Write, ended: &DeedsOutline) -> io::Result<()> {
    writeln!(
        out,
        "By removing other admins, they have ended these decisions of those admins, and --keep-deeds does not undo that. Make again any that should stand, with `vouch`, `retract`, `allow` or `readmit`:"
    )?;
    out.write_all(&decisions(ended)?)?;
    if !ended.removed.is_empty() {
        writeln!(out, "  They admitted these machines, which are now void:")?;
    }
    show_trust(out, &ended.removed)
}

fn show_trust(out: &mut dyn Write, machines: &[Tally]) -> io::Result<()> {
    machines.iter().try_for_each(|Tally { name, trusted, suspect, .. }| {
        writeln!(out, "  {name}: {} trusted, {} suspect", count(*trusted, "object"), number(*suspect))
    })
}

fn show_objects(
    out: &mut dyn Write,
    deed: &str,
    outcome: &str,
    objects: &[NamedObject],
    are_kept: bool,
) -> io::Result<()> {
    if objects.is_empty() {
        return Ok(());
    }
    let outcome = if are_kept { String::new() } else { format!(", which will be {outcome}") };
    writeln!(out, "  They {deed} {}{outcome}:", count(objects.len() as u64, "object"))?;
    for NamedObject { id, name } in objects.iter().take(MAX_NAMES_SHOWN) {
        writeln!(out, "    {id}  {}", printable(name.as_deref().unwrap_or_default()))?;
    }
    if objects.iter().take(MAX_NAMES_SHOWN).any(|object| object.name.is_none()) {
        writeln!(
            out,
            "    An id with no name may stand for a whole file that grows, for one machine's listing of an object, or for a `settle`, which hid nothing and only ended a warning."
        )?;
    }
    if objects.len() > MAX_NAMES_SHOWN {
        writeln!(out, "    {SEE_ALL}")?;
    }
    Ok(())
}
