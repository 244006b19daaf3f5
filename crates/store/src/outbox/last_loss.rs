//! Which object was the last to be lost, and which the last to be unreadable. An image of this disk may give its position
//! to another, and readers must not take that one for it.

use blindmesh_seal::{Capsule, Dot, Missed, life_of};

use super::Outbox;
use super::entry::{self, Entry};
use super::scan::Scan;

impl Outbox {
    /// The object at the greatest position that has been lost.
    pub fn last_loss(&self) -> Option<Missed> {
        self.notes.last_loss()
    }

    /// Must follow each loss, while its log is still here.
    pub(super) fn note_last_loss(&self) {
        let noted = self.last_loss().map(|it| it.position);
        let Some(position) = self.view.lock().last_lost().filter(|&it| Some(it) > noted) else { return };
        if let Some(after) = self.just_before(position) {
            self.notes.set_last_loss(Missed { position, after, is_exact: true }).ok();
            return;
        }
        let (newest, last) =
            (self.with_trail(|trail| trail.last_own(self.priority)), self.saved_through(position));
        // If its capsule has rotted too, the one before that is of a life that an image may share.
        let found = self.saved_before(position).filter(|it| last.is_none_or(|last| last.life == it.life));
        let before = match (last, found) {
            (Some(last), _) if position + 1 == self.end() => {
                Some(Dot { end: last.end.saturating_sub(1), ..last })
            }
            (Some(last), Some(found)) => {
                Some(Dot { end: found.end.min(last.end.saturating_sub(1)), ..found })
            }
            // Any life of this disk tells it from an image's. The wrong one only keeps the loss once the object has come.
            _ => found.or(last.or(newest).map(|dot| Dot { end: 0, ..dot })),
        };
        if let Some(after) = before {
            self.notes.set_last_loss(Missed { position, after, is_exact: false }).ok();
        }
    }

    /// All that an object's life had saved before it, if the disk has several logs, and that is known.
    fn just_before(&self, position: u64) -> Option<Dot> {
        if !self.with_trail(|trail| trail.has_counted(0)) {
            return None;
        }
        if let Ok(Some((entry, capsule))) =
            Scan::starting_at(position).next_if(self, |it, _| it.position == position)
        {
            return Some(Dot::own(capsule.id(), entry.link));
        }
        // A note that a power cut left behind is of an earlier object, but then this one was never confirmed.
        let last =
            self.with_trail(|trail| trail.last_own(self.priority)).filter(|_| position + 1 == self.end())?;
        Some(Dot { end: last.end.checked_sub(1)?, ..last })
    }

    /// The position of the last object that this process could not read, and what came before it, if its life is known for sure.
    pub fn last_unread(&self) -> Option<(u64, Dot)> {
        self.last_unread.lock().and_then(|(position, before)| Some((position, before?)))
    }

    pub(super) fn note_last_unread(&self) {
        let noted = self.last_unread.lock().map(|(position, _)| position);
        let last = self.view.lock().unread().last().map(|positions| positions.end - 1);
        // A held row may yet give up its position, and a guessed one may never have had an object.
        let is_settled =
            |it: &u64| Some(*it) != noted && *it < self.held().start && self.guesses.lock().is_empty();
        if let Some(position) = last.filter(is_settled) {
            let before = self.sure_life_at(position).map(|dot| Dot { end: 0, ..dot });
            *self.last_unread.lock() = Some((position, before));
        }
    }

    /// Most unread objects do come, and under the wrong life one would be missed for good.
    fn sure_life_at(&self, position: u64) -> Option<Dot> {
        if position + 1 == self.end() {
            return self.with_trail(|trail| trail.last_own(self.priority));
        }
        let (next, capsule) = self.next_to(position)?;
        match next.link {
            // With other outboxes, the life before may have saved nothing here.
            0 if next.ordinal == next.position => capsule.after().iter().rfind(|dot| !dot.is_heard).copied(),
            // A save that failed may have used up the links before it.
            _ => self.saved_before(position).filter(|dot| dot.life == life_of(capsule.id())),
        }
    }

    /// What the disk's next save knew of the life that had saved this object, or will know.
    fn saved_through(&self, position: u64) -> Option<Dot> {
        if position + 1 == self.end() {
            return self.with_trail(|trail| trail.last_own(self.priority));
        }
        let (next, capsule) = self.next_to(position)?;
        match next.link {
            0 => capsule.after().iter().rfind(|dot| !dot.is_heard).copied(),
            link => Some(Dot::own(capsule.id(), link)),
        }
    }

    fn next_to(&self, position: u64) -> Option<(Entry, Capsule)> {
        Scan::starting_at(position + 1).next_if(self, |next, _| next.position == position + 1).ok()?
    }

    /// An object is under the last capsule before it in its log.
    fn saved_before(&self, position: u64) -> Option<Dot> {
        let mut logs = self.view.lock().logs_before(position + 1);
        logs.extend(self.gate.lock().aside.keys().filter(|log| log.number <= position));
        let log = self.open_either(logs.into_iter().max()?).ok()?;
        let mut before = None;
        for record in log.reader(0, log.file().size().ok()?).map_while(Result::ok) {
            if entry::position(&record) >= Some(position) || entry::group_end(&record) > Some(position) {
                break;
            } else if record.kind == entry::CAPSULE {
                before = Capsule::parse(self.mesh, record.payload).ok().map(|it| Dot::own(it.id(), 0));
            } else if record.kind == entry::OBJECT
                && let Some(entry) = Entry::decode(record.payload)
            {
                before = before.map(|dot| Dot { end: entry.link + 1, ..dot });
            }
        }
        before
    }
}
