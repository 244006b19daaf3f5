//! One object on its way in: leaving out what an earlier one has, and making the memo for the next.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::sync::Arc;

use blindmesh_pack::delta::{Checker, Map, Matcher, Sketcher, versions_to_rest_on};
use blindmesh_seal::{
    Base, BaseRef, Delta, Displaces, Label, MAX_DELTA_BYTES, OwnedItem, leaving_no_plaintext, saturating_u32,
};
use tokio::sync::OwnedSemaphorePermit;

use super::locks::{self, LEAST_WINDOW_BYTES, Picker, Window};
use super::memo::{Losses, Memo, Prospect, Secrets, Subject, Version};
use super::{Draft, Memos, hash_name};
use crate::{Meta, Saver};

/// How much of an object waits while a memo is sought that it opens.
const HEAD_BYTES: usize = 256 << 10;
/// A part is compared with the memos that have most of this much of its file.
const LIKELY_PART_BYTES: u64 = 16 << 20;
/// How many memos' locks are sought at every offset.
const SOUGHT: usize = 2;
/// A chain whose maps have more copies would take too much memory, so its file goes whole.
const MAX_COPIES_IN_CHAIN: usize = 40_000;
/// A file with a change in each stretch of this length may keep no long window.
const SCATTERED_BYTES: u64 = 64 << 10;
/// A whole object that packs to this little gets no memo, since a delta would cost as much.
const CHEAP_BYTES: u64 = 1 << 10;

pub(in crate::save) struct Differ {
    saver: Arc<Saver>,
    memos: Arc<Memos>,
    subject: Subject,
    /// Whether it is to have its priority whatever its size.
    is_priority_fixed: bool,
    size: u64,
    stage: Stage,
    /// The bytes that wait for a memo to be opened.
    waiting: Vec<u8>,
    checker: Checker,
    /// `None` until the head has passed, and if the object is to have no memo.
    notes: Option<Notes>,
    /// What the object rests on, if it copies anything, and the maps of those deltas.
    chain: Vec<Version>,
    maps: Vec<Map>,
    /// The sizes of the later versions that it passes over, and so has bytes of.
    passed_over_bytes: u64,
    room: Option<OwnedSemaphorePermit>,
}

enum Stage {
    Head,
    /// The head opened no memo where it lies. These are of its name, and their windows may have moved.
    Seeking(Vec<Arc<Memo>>),
    Matching(Box<Matcher>),
    /// All the rest is the object's own. This is what was copied before.
    Done(Map),
}

/// What the object's own memo is made from.
struct Notes {
    sketcher: Sketcher,
    picker: Picker,
    losses: Losses,
    changes_throughout: bool,
}

/// What a delta's base means for the log that it goes in.
#[derive(Default)]
pub(in crate::save) struct Resting {
    /// The position of the first object of its chain that is not replicated yet. All the others are in the same log.
    pub awaits: Option<u64>,
    /// As much of it as may only be sent again, and is no change.
    pub repeated_bytes: u64,
    /// Its whole chain.
    pub bases: Vec<BaseRef>,
}

impl Differ {
    pub fn new(saver: Arc<Saver>, memos: Arc<Memos>, meta: &Meta) -> Self {
        let [priority, if_bulky] =
            [0, u64::MAX].map(|size| saver.priority_of(meta.priority, &meta.name, size));
        let subject = Subject {
            name_hash: leaving_no_plaintext(|| hash_name(&meta.name)),
            offset: meta.part.map_or(0, |part| part.offset),
            priority,
            overwrites: meta
                .part
                .is_some_and(|it| it.offset == 0 && it.displaces == Some(Displaces::Version)),
        };
        let (size, waiting, checker, notes, chain, maps, passed_over_bytes, room) = Default::default();
        Self {
            saver,
            memos,
            subject,
            is_priority_fixed: priority == if_bulky,
            size,
            stage: Stage::Head,
            waiting,
            checker,
            notes,
            chain,
            maps,
            passed_over_bytes,
            room,
        }
    }

    /// Takes more plaintext, and returns the bytes that are now known to be the object's own.
    pub async fn update<'a>(&mut self, bytes: &'a [u8]) -> Cow<'a, [u8]> {
        let mut own = Vec::new();
        if !self.find_room(bytes.len()) {
            self.give_up(&mut own);
        }
        self.size += bytes.len() as u64;
        if matches!(self.stage, Stage::Head) {
            self.waiting.extend_from_slice(bytes);
            if self.waiting.len() >= HEAD_BYTES {
                self.end_head(&mut own).await;
            }
            return own.into();
        }
        leaving_no_plaintext(|| {
            self.checker.update(bytes);
            if let Some(notes) = &mut self.notes {
                notes.sketcher.update(bytes);
                notes.picker.update(bytes, &self.memos.secret);
            }
        });
        match &mut self.stage {
            Stage::Done(_) if own.is_empty() => return bytes.into(),
            Stage::Done(_) => own.extend_from_slice(bytes),
            Stage::Matching(matcher) => leaving_no_plaintext(|| matcher.update(bytes, &mut own)),
            Stage::Head | Stage::Seeking(_) => {
                let sought = self.waiting.len();
                self.waiting.extend_from_slice(bytes);
                self.seek(sought).await;
                self.pass_on(&mut own);
            }
        }
        own.into()
    }

    /// Returns the last own bytes and then, if the object is a delta, its recipe.
    pub async fn end(&mut self) -> (Vec<u8>, Option<Delta>) {
        let mut rest = Vec::new();
        if matches!(self.stage, Stage::Head) && self.waiting.len() >= 2 * LEAST_WINDOW_BYTES {
            self.end_head(&mut rest).await;
        }
        let map = self.stop_matching(&mut rest);
        let Some(base) = self.chain.last().map(|it| it.base).filter(|_| map.count() > 0) else {
            (self.chain, self.maps, self.passed_over_bytes) = Default::default();
            return (rest, None);
        };
        let delta = Delta { base, size: self.size, own_len: self.size - map.copied_bytes() };
        let recipe = std::mem::take(&mut self.checker).finish(map);
        recipe.encode(&mut rest);
        self.maps.push(recipe.map);
        (rest, Some(delta))
    }

    pub fn resting(&self) -> Resting {
        let bases = Vec::from_iter(self.chain.iter().map(|it| BaseRef::new(it.base.position, it.base.id)));
        let awaits = bases.iter().map(|it| it.position).find(|&it| !self.memos.is_released(it));
        Resting { awaits, repeated_bytes: self.passed_over_bytes, bases }
    }

    /// The memo of the object that has [`end`](Self::end)ed. If no window could lock that, a delta gets a stub, and any other none.
    pub fn into_draft(
        mut self,
        label: &Label,
        item: &OwnedItem,
        is_demoted: bool,
        is_picture: bool,
    ) -> Option<Draft> {
        let notes = self.notes.filter(|it| !it.picker.windows.is_empty() && self.size <= MAX_DELTA_BYTES / 2);
        if label.delta.is_none() && (notes.is_none() || item.size <= CHEAP_BYTES) {
            return None;
        }
        let (file, rests_on) = (label.part.map(|part| part.file), label.delta.map(|delta| delta.base.hash()));
        let base = Base { id: item.id, position: 0, file, rests_on };
        self.chain.push(Version { base, sent_bytes: item.size, is_demoted });
        let prospect = if self.subject.overwrites {
            Prospect::Changing
        } else if self.chain[0].sent_bytes < self.size / 10 * 9 && !is_picture {
            Prospect::Packable
        } else {
            Prospect::Dense
        };
        let is_scattered = |map: &Map| map.count() as u64 >= self.size / SCATTERED_BYTES;
        let changes_throughout = notes.as_ref().is_some_and(|it| it.changes_throughout)
            && self.maps.last().is_none_or(is_scattered);
        let Self { subject, size, chain, maps, memos, .. } = self;
        let (losses, window_bytes) =
            notes.as_ref().map_or_else(|| (memos.losses(), 0), |it| (it.losses, it.picker.window_bytes));
        let (locks, is_bereft) = Default::default();
        let mut memo = Memo {
            subject,
            size,
            chain,
            losses,
            prospect,
            window_bytes,
            changes_throughout,
            locks,
            is_bereft,
            has_left: false,
        };
        let seal = |it: Notes| memo.seal(Secrets { sketch: it.sketcher.finish(), maps }, &it.picker.windows);
        let sealed = notes.map(seal).unwrap_or_default();
        Some(Draft::new(memos, memo, sealed))
    }

    async fn end_head(&mut self, own: &mut Vec<u8>) {
        let (memos, subject) = (self.memos.clone(), self.subject);
        // Read first, so that no loss of what it rests on can be among them.
        let losses = memos.losses();
        let pick = |head: &[u8], most| leaving_no_plaintext(|| Picker::after(head, most, &memos.secret));
        let mut picker = pick(&self.waiting, usize::MAX);
        let mut likely = memos.like(&subject, &picker.windows).await;
        likely.retain(|memo| memos.may_rest_on(memo, &subject, self.is_priority_fixed));
        likely.sort_by_key(|memo| Reverse(memo.overlap_with(&subject, LIKELY_PART_BYTES)));
        let of_its_name = likely.iter().filter(|memo| memo.overlap_with(&subject, LIKELY_PART_BYTES) > 0);
        let of_its_name = Vec::from_iter(of_its_name.take(SOUGHT).cloned());

        // Two files that only have the same header are better kept apart.
        let is_near = |memo: &&Arc<Memo>| memo.fitting(&picker.windows) * 2 > picker.windows.len();
        if let Some(memo) =
            likely.iter().filter(is_near).min_by_key(|it| Reverse(it.fitting(&picker.windows)))
        {
            self.open(memo, &picker.windows).await;
        }
        if matches!(self.stage, Stage::Head) {
            self.stage = Stage::Seeking(of_its_name.clone());
            self.seek(0).await;
        }
        let has_no_old_window = matches!(self.stage, Stage::Seeking(_)) && !picker.windows.is_empty();
        let changes_throughout =
            of_its_name.first().is_some_and(|it| it.changes_throughout || has_no_old_window);
        if changes_throughout {
            picker = pick(&self.waiting, LEAST_WINDOW_BYTES);
        }
        let mut sketcher = Sketcher::new(memos.seed);
        leaving_no_plaintext(|| (sketcher.update(&self.waiting), self.checker.update(&self.waiting)));
        self.notes = Some(Notes { sketcher, picker, losses, changes_throughout });
        self.pass_on(own);
    }

    /// Looks for the windows that end after the first `sought` bytes that wait.
    async fn seek(&mut self, sought: usize) {
        let Stage::Seeking(likely) = &self.stage else { return };
        if likely.is_empty() {
            self.stage = Stage::Done(Map::default());
            return;
        }
        let search = |memo: &Arc<Memo>| {
            let bytes = &self.waiting[sought.saturating_sub(memo.window_bytes)..];
            let window = locks::search(bytes, memo.window_bytes, &memo.locks, &self.memos.secret)?;
            Some((memo.clone(), vec![window]))
        };
        if let Some((memo, windows)) = leaving_no_plaintext(|| likely.iter().find_map(search)) {
            self.open(&memo, &windows).await;
        }
    }

    /// Begins to match against a memo. If that cannot be, the object goes whole.
    async fn open(&mut self, memo: &Arc<Memo>, windows: &[Window]) {
        self.stage = Stage::Done(Map::default());
        let Some(sealed) = self.memos.sealed_part(memo).await else { return };
        let Some(Secrets { sketch, mut maps }) = memo.open(sealed, windows, self.memos.seed) else { return };
        let count = self.versions_to_rest_on(memo);
        if count == 0 || maps[..count - 1].iter().map(Map::count).sum::<usize>() > MAX_COPIES_IN_CHAIN {
            return;
        }
        let bytes = self.memos.bytes_to_secure(&memo.chain[..count]);
        if bytes > 0 {
            // A base whose second copy does not fit is given parity.
            self.saver.room().until_way_is_made(bytes).await.ok();
        }
        if !self.memos.secure(memo.chain[..count].iter().map(|it| it.base.position).collect()).await {
            return;
        }
        let to_base =
            maps.drain(count - 1..).rev().fold(Map::identity(), |map, of_base| map.through(&of_base));
        let matcher = Matcher::new(sketch, to_base).starting_at(self.size - self.waiting.len() as u64);
        self.passed_over_bytes = memo.chain[count..].iter().map(|it| it.sent_bytes).sum();
        (self.stage, self.chain, self.maps) =
            (Stage::Matching(matcher.into()), memo.chain[..count].to_vec(), maps);
    }

    fn versions_to_rest_on(&self, memo: &Memo) -> usize {
        let count = versions_to_rest_on(&Vec::from_iter(memo.chain.iter().map(|it| it.sent_bytes)));
        let released = memo.chain.iter().take_while(|it| self.memos.is_released(it.base.position)).count();
        // Changes that followed a bulky base into its log would otherwise keep all later ones there, behind the photographs.
        let are_all_demoted = memo.chain[released..].iter().all(|it| it.is_demoted);
        if are_all_demoted { count.min(released) } else { count }
    }

    /// Lets go of as much of what waits as the stage allows.
    fn pass_on(&mut self, own: &mut Vec<u8>) {
        match &mut self.stage {
            Stage::Head => {}
            Stage::Seeking(_) => {
                own.extend(self.waiting.drain(..self.waiting.len().saturating_sub(HEAD_BYTES)))
            }
            Stage::Matching(matcher) => {
                let waiting = std::mem::take(&mut self.waiting);
                leaving_no_plaintext(|| matcher.update(&waiting, own));
            }
            Stage::Done(_) if own.is_empty() => *own = std::mem::take(&mut self.waiting),
            Stage::Done(_) => own.extend(std::mem::take(&mut self.waiting)),
        }
    }

    /// Returns what has been copied.
    fn stop_matching(&mut self, own: &mut Vec<u8>) -> Map {
        let map = match std::mem::replace(&mut self.stage, Stage::Done(Map::default())) {
            Stage::Matching(matcher) => matcher.finish(own),
            Stage::Done(map) => map,
            Stage::Head | Stage::Seeking(_) => Map::default(),
        };
        self.pass_on(own);
        map
    }

    /// The rest goes as it is. The memo that it was compared with stays, and serves the next version.
    fn give_up(&mut self, own: &mut Vec<u8>) {
        self.stage = Stage::Done(self.stop_matching(own));
        (self.notes, self.maps, self.room) = Default::default();
    }

    /// Takes its share of the room that all comparisons have, with this much more plaintext. Says whether it could.
    fn find_room(&mut self, more_bytes: usize) -> bool {
        let of_stage = match &self.stage {
            // What waits is copied once more as it is let go.
            Stage::Head | Stage::Seeking(_) => 2 * (self.waiting.len() + more_bytes),
            Stage::Matching(matcher) => matcher.footprint_bytes(),
            Stage::Done(_) => 0,
        };
        let of_notes =
            self.notes.as_ref().map_or(0, |it| it.sketcher.footprint_bytes() + it.picker.window_bytes);
        let needed = of_stage + of_notes + self.maps.iter().map(Map::footprint_bytes).sum::<usize>();
        let lacking = needed.saturating_sub(self.room.as_ref().map_or(0, OwnedSemaphorePermit::num_permits));
        let Ok(more) = self.memos.room.clone().try_acquire_many_owned(saturating_u32(lacking)) else {
            return false;
        };
        match &mut self.room {
            Some(room) => room.merge(more),
            None => self.room = Some(more),
        }
        true
    }
}
