//! What this disk knows to have been saved, which is what its next capsule names.
//!
//! Every entry is a true statement about the past, so it stays true when the disk is copied or restored. Forgetting
//! one can make a read warn, and can never keep it from warning.

use blindmesh_seal::{Dot, Life, MAX_DOTS, MAX_POSITION, PerPriority, Priority, life_of};
use bytes::{Buf, BufMut};

use super::{Cut, Outbox};

/// The most batches of other disks that are remembered until a life has named them.
pub const MAX_NEWS: usize = 32;
const DOT_BYTES: usize = 8 + 4;
/// The digest, two counts and the dots. A life that has begun adds its own to those that it names.
pub(super) const MAX_TRAIL_BYTES: usize = 4 + 2 + (MAX_DOTS + 1 + MAX_NEWS) * DOT_BYTES + MAX_LOGS_BYTES;
const MAX_LOGS_BYTES: usize = 8 + 8 + Priority::ALL.len() * (1 + DOT_BYTES);

/// What a disk knows to have been saved, less what a replicated capsule already says.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trail {
    /// Oldest first. Each life of this disk names all that is before it here.
    dots: Vec<Dot>,
    /// Heard of, and not yet named by any life.
    news: Vec<Dot>,
    /// How often another disk has been heard of since the start. It is not written down.
    hearings: u64,
    /// An archive's digest of the other disks' runs that it has shown.
    shown: u32,
    /// The last life with an object that is not held. The outbox shows which that is, so it is not written down.
    last_unheld: Option<Life>,
    /// `None` while all has been saved in the normal outbox.
    logs: Option<Logs>,
}

/// What a disk with several outboxes keeps besides.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Logs {
    /// Each outbox notes the trail along with its own saves. This tells which note is the latest.
    revision: u64,
    next_ordinal: u64,
    /// The last object of each outbox.
    lasts: PerPriority<Option<Dot>>,
}

impl Trail {
    /// Whether something has been heard of that no life has named.
    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    /// It grows with each piece of news of another disk. Any news that an earlier process left counts as one.
    pub fn hearings(&self) -> u64 {
        self.hearings
    }

    /// What a later process would begin with.
    pub fn as_read_back(&self) -> Self {
        Self { hearings: self.has_news().into(), ..self.clone() }
    }

    /// What a new life is to name. Held rows may be saved again in it, and are no later for that, so while
    /// there are any it names no news.
    pub fn begin_life(&mut self, is_holding: bool) -> Vec<Dot> {
        if !is_holding {
            self.dots.append(&mut self.news);
        }
        // The held-back log has lives of its own, which may go on after a replicated one has named them.
        let held_back = self.logs.as_ref().and_then(|logs| logs.lasts[Priority::HeldBack]);
        held_back.into_iter().for_each(|last| self.add(last));
        self.trim_to(MAX_DOTS);
        self.dots.clone()
    }

    /// This disk has these objects.
    pub fn note_saved(&mut self, saved: Dot) {
        self.add(saved);
        self.trim_to(MAX_DOTS + 1);
    }

    /// Whether this disk has had these objects. Of lives before its last replicated one, it no longer knows.
    pub fn has(&self, objects: Dot) -> bool {
        self.dots.iter().any(|dot| !dot.is_heard && dot.life == objects.life && dot.end >= objects.end)
    }

    /// The dots of all that this disk has had.
    pub fn own(&self) -> Vec<Dot> {
        let mut trail = self.clone();
        trail.begin_life(true).into_iter().filter(|dot| !dot.is_heard).collect()
    }

    /// Whether it lacks a life of this disk that is not yet replicated, though it has had room for all.
    pub fn has_forgotten(&self, life: Life) -> bool {
        self.dots.len() < MAX_DOTS && self.dots.iter().all(|dot| dot.life != life)
    }

    /// Whether this disk has several outboxes, and this is a note from after it gave out this ordinal.
    pub fn has_counted(&self, ordinal: u64) -> bool {
        self.logs.as_ref().is_some_and(|logs| ordinal < logs.next_ordinal)
    }

    /// What the life of an outbox's last object had saved by then.
    pub(super) fn last_own(&self, priority: Priority) -> Option<Dot> {
        match &self.logs {
            Some(logs) => logs.lasts[priority],
            None => self.dots.iter().rfind(|dot| !dot.is_heard).copied(),
        }
    }

    /// An outbox's last object is now this one. Another outbox may have taken a later one of the same group already.
    pub(super) fn note_last(&mut self, position: u64, saved: Dot, ordinal: u64) {
        let has_several_logs = ordinal != position;
        if has_several_logs && self.logs.is_none() {
            let lasts = PerPriority::from_fn(|it| self.last_own(it).filter(|_| it.is_normal()));
            self.logs = Some(Logs { lasts, ..Logs::default() });
        }
        if let Some(logs) = &mut self.logs {
            logs.lasts[Priority::at(position)] = Some(saved);
            logs.next_ordinal = logs.next_ordinal.max(ordinal + 1);
        }
        self.note_saved(saved);
    }

    /// The objects from this ordinal on were held, and have been replaced before any left.
    pub(super) fn take_back_from(&mut self, ordinal: u64) {
        self.logs.iter_mut().for_each(|logs| logs.next_ordinal = ordinal);
    }

    /// Takes an outbox's note in its place, unless that is older.
    pub(super) fn catch_up(&mut self, noted: Self) {
        let revision = |trail: &Self| trail.logs.as_ref().map(|logs| logs.revision);
        if revision(&noted) >= revision(self) {
            *self = noted;
        }
    }

    /// These objects are in a batch that this disk has been shown.
    pub fn hear(&mut self, Dot { life, end, .. }: Dot) {
        let is_known = self.dots.iter().chain(&self.news).any(|dot| dot.life == life && dot.end >= end);
        if is_known {
            return;
        }
        self.news.retain(|dot| dot.life != life);
        if self.news.len() == MAX_NEWS {
            self.news.remove(0);
        }
        self.news.push(Dot { life, end, is_heard: true });
    }

    /// The same, if another disk saved them.
    pub fn hear_of_another(&mut self, objects: Dot) {
        let before = self.news.last().copied();
        self.hear(objects);
        self.hearings += u64::from(self.news.last().copied() != before);
    }

    /// A batch of this life is replicated, so its capsule speaks for all before it.
    pub fn note_replicated(&mut self, life: Life) {
        if let Some(index) = self.dots.iter().position(|dot| dot.life == life && !dot.is_heard) {
            self.dots.drain(..index);
        }
    }

    /// An archive's digest of the other disks' runs that it has shown.
    pub fn shown(&self) -> u32 {
        self.shown
    }

    /// The last batch of each run in this digest has been heard.
    pub fn set_shown(&mut self, digest: u32) {
        self.shown = digest;
    }

    fn add(&mut self, new: Dot) {
        match self.dots.iter_mut().find(|dot| (dot.life, dot.is_heard) == (new.life, new.is_heard)) {
            Some(dot) => dot.end = dot.end.max(new.end),
            None => self.dots.push(new),
        }
    }

    /// The first dot stays, since it is the one whose capsule readers are sure to have. So does that of the last unheld
    /// object: the lives after it may have their rows gathered, and then publish nothing that leads back to it.
    /// And so does that of each outbox's last object, since the lives after it may save only in logs that wait.
    fn trim_to(&mut self, most: usize) {
        while self.dots.len() > most {
            let lasts =
                || self.logs.iter().flat_map(|logs| logs.lasts.values().flatten()).map(|dot| dot.life);
            let may_go =
                |&index: &usize| lasts().chain(self.last_unheld).all(|life| life != self.dots[index].life);
            let oldest = (1..self.dots.len()).find(may_go).unwrap_or(1);
            self.dots.remove(oldest);
        }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = self.shown.to_le_bytes().to_vec();
        encode_dots(&mut bytes, &self.dots);
        encode_dots(&mut bytes, &self.news);
        if let Some(logs) = &self.logs {
            bytes.put_u64_le(logs.revision);
            bytes.put_u64_le(logs.next_ordinal);
            logs.lasts.values().for_each(|last| encode_dots(&mut bytes, last.as_slice()));
        }
        bytes
    }

    pub(super) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let shown = bytes.try_get_u32_le().ok()?;
        let dots = decode_dots(&mut bytes, MAX_DOTS + 1)?;
        let news = decode_dots(&mut bytes, MAX_NEWS)?;
        Some(Self {
            shown,
            dots,
            hearings: (!news.is_empty()).into(),
            news,
            last_unheld: None,
            logs: Logs::decode(bytes),
        })
    }
}

impl Logs {
    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let revision = bytes.try_get_u64_le().ok()?;
        let next_ordinal = bytes.try_get_u64_le().ok().filter(|&next| next <= MAX_POSITION)?;
        let mut lasts = PerPriority::default();
        for last in lasts.values_mut() {
            *last = decode_dots(&mut bytes, 1)?.pop();
        }
        Some(Self { revision, next_ordinal, lasts })
    }
}

fn encode_dots(bytes: &mut Vec<u8>, dots: &[Dot]) {
    #[expect(
        clippy::cast_possible_truncation,
        reason = "there are at most `MAX_DOTS` and one, or `MAX_NEWS`"
    )]
    bytes.put_u8(dots.len() as u8);
    for dot in dots {
        bytes.put_u64_le(dot.life);
        bytes.put_u32_le(dot.end << 1 | u32::from(dot.is_heard));
    }
}

fn decode_dots(bytes: &mut &[u8], most: usize) -> Option<Vec<Dot>> {
    let count = bytes.try_get_u8().ok().filter(|&count| usize::from(count) <= most)?;
    let dot = |_| {
        let (life, rest) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u32_le().ok()?);
        Some(Dot { life, end: rest >> 1, is_heard: rest & 1 == 1 })
    };
    (0..count).map(dot).collect()
}

impl Outbox {
    /// Reads or changes the trail, in memory. Saves are added to it unasked.
    pub fn with_trail<T>(&self, using: impl FnOnce(&mut Trail) -> T) -> T {
        using(&mut self.trail.lock())
    }

    /// The ordinal of the disk's next object. Ask the normal outbox.
    pub(super) fn next_ordinal(&self) -> u64 {
        let counted = self.trail.lock().logs.as_ref().map_or(0, |logs| logs.next_ordinal);
        counted.max(self.end())
    }

    /// What a new capsule is to name.
    pub fn begin_life(&self) -> Vec<Dot> {
        let held = self.held();
        let is_holding = !held.is_empty();
        // If that object cannot be read, its life is kept no longer than any other, and a read may warn.
        let before = held.start.checked_sub(1).filter(|_| is_holding).and_then(|at| self.cut(at, 0).ok()?);
        let mut trail = self.trail.lock();
        // The lives since the last of this outbox may have saved only what is held back, and publish nothing for months.
        let last_here = trail.last_own(self.priority).filter(|_| !is_holding).map(|dot| dot.life);
        trail.last_unheld = before.map(|cut| life_of(cut.capsule.id())).or(last_here);
        trail.begin_life(is_holding)
    }

    /// Writes the trail down, with no fsync of its own.
    pub fn note_trail(&self) {
        let _one_at_a_time = self.noting_trail.lock();
        let trail = self.with_trail(|trail| {
            trail.logs.iter_mut().for_each(|logs| logs.revision = logs.revision.saturating_add(1));
            trail.clone()
        });
        // An older trail is true too, and the next start completes it.
        self.notes.set_trail(&trail).ok();
    }

    /// After a power cut the note may be behind. The last object, and its capsule, have the rest.
    pub fn recover_trail(&self) {
        self.last_cut().into_iter().for_each(|last| self.recover_trail_from(last));
    }

    /// `None` also if that object has rotted. The note is then all there is.
    pub(super) fn last_cut(&self) -> Option<Cut> {
        self.cut(self.end().saturating_sub(1), 0).ok()?
    }

    pub(super) fn recover_trail_from(&self, Cut { draft, capsule, .. }: Cut) {
        let mut trail = self.trail.lock();
        if trail.logs.is_some()
            && trail.last_own(self.priority) == Some(Dot::own(capsule.id(), draft.first_link + 1))
        {
            // The note has it, and has dropped its life if a later one of another outbox is replicated.
            return;
        }
        if !trail.has(Dot::own(capsule.id(), 0)) {
            capsule.after().iter().for_each(|&dot| trail.add(dot));
        }
        trail.note_last(draft.first, Dot::own(capsule.id(), draft.first_link + 1), draft.ordinal());
        drop(trail);
        // That object's log may go before anything else is saved.
        self.note_trail();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn own(life: Life, end: u32) -> Dot {
        Dot { life, end, is_heard: false }
    }

    #[test]
    fn a_life_names_every_life_since_the_last_that_is_replicated() {
        let mut trail = Trail::default();
        (1..=3).for_each(|life| trail.note_saved(own(life, 5)));
        trail.note_replicated(2);
        assert_eq!(trail.begin_life(false), [own(2, 5), own(3, 5)]);
    }

    #[test]
    fn a_life_that_may_save_held_rows_again_names_no_news() {
        let mut trail = Trail::default();
        trail.hear(own(7, 1));
        assert_eq!(trail.begin_life(true), []);
        assert_eq!(trail.begin_life(false), [Dot { is_heard: true, ..own(7, 1) }]);
        assert!(!trail.has_news() && !trail.has(own(7, 1)));
    }

    #[test]
    fn a_life_names_that_of_each_outboxs_last_object_however_many_came_between() {
        let mut trail = Trail::default();
        for life in 0..200 {
            let log = if life == 5 { Priority::Low } else { Priority::HeldBack };
            trail.note_last(log.first_position() + life, own(life, 1), life);
        }
        assert!(trail.begin_life(false).contains(&own(5, 1)));
    }

    #[test]
    fn the_longest_trail_fits_its_note_and_keeps_its_first_life() {
        let mut trail = Trail::default();
        for life in 0..1000 {
            trail.note_saved(own(life, 65_536));
            trail.hear(own(1000 + life, 1));
        }
        Priority::ALL.into_iter().for_each(|log| trail.note_last(log.first_position(), own(999, 65_536), 7));
        assert_eq!(trail.encode().len(), MAX_TRAIL_BYTES);
        assert_eq!(Trail::decode(&trail.encode()), Some(trail.as_read_back()));
        let named = trail.begin_life(false);
        assert_eq!((named.len(), named[0].life), (MAX_DOTS, 0));
    }
}
