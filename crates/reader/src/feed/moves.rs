//! Choosing the news that a follower of some names is given. It follows files, whatever names their parts were saved under.
//!
//! A move is an empty part under the new name. A file that is moved to a followed name brings its earlier rows, and one that
//! is moved away is followed on, since its last rows are often first seen after its rotation. Parts may arrive in any order.

use std::collections::HashSet;

use blindmesh_roster::StationName;
use blindmesh_seal::ObjectId;
use minicbor::{Decode, Encode};

use super::debts::{MissingPart, Turn};
use super::{Arrived, Bookmark, Feed, unfollowed};
use crate::Result;
use crate::excerpt::Tried;

/// A place from which a file's parts may have names that are not followed.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(super) struct Move {
    #[n(0)]
    file: u64,
    #[n(1)]
    offset: u64,
    /// Its position, and when it was saved.
    #[n(2)]
    place: (u64, u64),
    /// Whether the file is known to have had a followed name just before. That is looked up only once it has more rows.
    #[n(3)]
    was_followed: Option<bool>,
    /// Whether rows have been passed over, although a part that has not arrived may have a followed name.
    #[cbor(n(4), default)]
    pub is_undecided: bool,
}

/// What is to be given.
#[derive(Default)]
pub struct Chosen {
    /// In order.
    pub objects: Vec<Arrived>,
    /// The names to which files have been moved whose earlier rows have not all been found.
    pub lacking: Vec<String>,
    /// A name that is not followed, and to which a followed log may have been moved while no card could see that.
    pub stranger: Option<String>,
}

struct Chooser<'a> {
    feed: &'a Feed,
    bookmark: &'a mut Bookmark,
    followed: &'a (dyn Fn(&str) -> bool + Sync),
    /// The bookmark has passed these, and they have yet to be looked at.
    to_come: HashSet<ObjectId>,
    chosen: Chosen,
}

impl Feed {
    /// Those of the news, or of what was owed, that belong to followed files, with whatever has waited for them.
    pub async fn choose(
        &self,
        (station, bookmark): (&StationName, &mut Bookmark),
        news: Vec<Arrived>,
        followed: &(dyn Fn(&str) -> bool + Sync),
    ) -> Result<Chosen> {
        let (to_come, follows_all) = (news.iter().map(Arrived::id).collect(), followed(&station.prefix()));
        let mut chosen = Chosen::default();
        for held in bookmark.release(&news) {
            let (producer, mut held) = (held.batch().producer, vec![held]);
            self.keep_trusted(producer, &mut held).map_err(unfollowed)?;
            chosen.objects.extend(held);
        }
        for object in news.iter().filter(|it| it.size > 0 && !followed(&it.name)) {
            if chosen.stranger.is_none() && self.is_found_by_a_new_card(object, bookmark).await {
                chosen.stranger = Some(object.name.clone());
            }
        }
        let mut chooser = Chooser { feed: self, bookmark, followed, to_come, chosen };
        for object in news {
            let is_due = if follows_all { Ok(true) } else { chooser.is_due(&object).await };
            chooser.to_come.remove(&object.id());
            match is_due {
                Ok(is_due) => chooser.take(object, is_due).await,
                Err(_) if chooser.bookmark.put_off(&object) => {}
                Err(why) => return Err(unfollowed(why)),
            }
        }
        let Chooser { bookmark, mut chosen, .. } = chooser;
        for retracted in chosen.objects.extract_if(.., |it| self.is_retracted(it)) {
            self.withhold(bookmark, &retracted);
        }
        Ok(chosen)
    }
}

impl Bookmark {
    /// Whether a part is given whatever its name, since its file has had a followed one.
    pub(super) fn follows_on(&self, object: &Arrived) -> bool {
        self.debts.moves.iter().any(|it| it.was_followed == Some(true) && it.leads_to(object))
    }

    pub(super) fn follows_file(&self, file: ObjectId) -> bool {
        let is_it =
            |it: &Move| self.runs.keys().any(|&producer| ObjectId::of_file(producer, it.file) == file);
        self.debts.moves.iter().any(|it| it.was_followed == Some(true) && is_it(it))
    }
}

impl Move {
    fn at(object: &Arrived, offset: u64, was_followed: Option<bool>) -> Option<Self> {
        Some(Self {
            file: object.part?.file,
            offset,
            place: (object.position(), object.saved_ns),
            was_followed,
            is_undecided: false,
        })
    }

    pub fn may_matter(&self) -> bool {
        self.was_followed != Some(false) || self.is_undecided
    }

    fn leads_to(&self, object: &Arrived) -> bool {
        object.part.is_some_and(|part| part.file == self.file && self.offset <= part.offset)
    }
}

impl Chooser<'_> {
    /// It first adds what an object shows to be due before it.
    async fn is_due(&mut self, object: &Arrived) -> Tried<bool> {
        let (is_named, is_move) = ((self.followed)(&object.name), object.size == 0 && object.offset > 0);
        if let Turn::Waited(end) = object.turn {
            if is_move {
                self.move_in(object, end, None).await;
            }
            return Ok(true);
        }
        if is_named {
            self.follow_from_end_of(object, is_move).await?;
            // Under old labels, a file's first rows under its new name were all that told of its move.
            let has_one_before = || {
                self.chosen.objects.iter().rev().any(|it| (it.file, it.end()) == (object.file, object.offset))
            };
            if is_move || object.part.is_some_and(|part| part.displaces.is_none()) && !has_one_before() {
                self.move_in(object, object.offset, None).await;
            }
            return Ok(true);
        }
        if is_move {
            return self.move_out(object).await.map(|()| false);
        }
        if self.bookmark.debts.lacks_moves
            && object.offset > 0
            && !self.moves().iter().any(|it| it.leads_to(object))
        {
            let (was_followed, is_undecided) = self.recall(object).await?;
            let recalled = Move::at(object, if was_followed { object.offset } else { 0 }, Some(was_followed));
            recalled.inspect(|&it| self.bookmark.debts.note_move(Move { is_undecided, ..it }));
        }
        let mut last_move = None;
        for index in 0..self.moves().len() {
            if self.moves()[index].leads_to(object) {
                last_move = Some(index);
                if self.was_followed(index, object).await? {
                    self.follow_on(index, Vec::new());
                    return Ok(true);
                }
            }
        }
        last_move.inspect(|&index| self.bookmark.debts.moves[index..].rotate_left(1));
        Ok(object.turn != Turn::News && last_move.is_none())
    }

    /// Follows the rest of a followed object's file, if that is known to have moved there, and adds what has overtaken it.
    async fn follow_from_end_of(&mut self, object: &Arrived, has_moved: bool) -> Tried<()> {
        let Some(end) = Move::at(object, object.end(), None) else { return Ok(()) };
        let known = self
            .moves()
            .iter()
            .find(|it| it.file == end.file && (it.offset == end.offset || it.is_undecided));
        let place = known.filter(|it| it.offset == end.offset && !has_moved).map_or(end.place, |it| it.place);
        if has_moved || known.is_some() {
            let passed = self.passed_since(Move { place, ..end }, object).await?;
            self.chosen.objects.extend(passed);
            self.follow_from(object, end.offset);
        }
        Ok(())
    }

    /// Notes that all the passed parts of an object's file have been given from this offset on, and that any more are to be.
    fn follow_from(&mut self, object: &Arrived, offset: u64) {
        let Some(from) = Move::at(object, offset, Some(true)) else { return };
        self.bookmark.debts.moves.retain(|it| it.file != from.file || it.offset < offset);
        self.bookmark.debts.note_move(from);
    }

    /// Whether an object's file has had a followed name, and if not, whether some of its earlier parts are yet to be seen.
    async fn recall(&self, object: &Arrived) -> Tried<(bool, bool)> {
        let (followed, to_come) = (self.followed, &self.to_come);
        // One that is owed may have been brought by a later move.
        let is_earlier = |it: &Arrived| {
            (it.end() <= object.offset || object.turn != Turn::News) && !to_come.contains(&it.id())
        };
        let mut parts =
            self.feed.passed_parts(self.bookmark, object, |it| is_earlier(it) && followed(&it.name)).await?;
        parts.retain(is_earlier);
        let was_followed = parts.iter().any(|it| followed(&it.name));
        Ok((was_followed, !was_followed && !Arrived::reach(&parts, object.offset)))
    }

    async fn take(&mut self, object: Arrived, is_due: bool) {
        let waiting = self.feed.waiting_for(&object, self.bookmark).await;
        let (moves, rows): (Vec<_>, Vec<_>) = waiting.into_iter().partition(|it| it.size == 0);
        for moved in &moves {
            self.move_in(moved, object.end(), Some(object.clone())).await;
        }
        self.chosen.objects.extend((is_due && object.size > 0).then_some(object).into_iter().chain(rows));
    }

    fn moves(&self) -> &[Move] {
        &self.bookmark.debts.moves
    }

    fn has_passed(&self, object: &Arrived) -> bool {
        let mut runs = self.bookmark.runs.get(&object.batch().producer).into_iter().flatten();
        !self.to_come.contains(&object.id()) && runs.any(|run| run.positions().contains(&object.position()))
    }

    fn is_followed_on(&self, object: &Arrived) -> bool {
        self.bookmark.follows_on(object)
    }

    /// Adds the parts that lead up to `end` under names which are not followed. The `last` of them may be at hand.
    async fn move_in(&mut self, moved: &Arrived, mut end: u64, mut last: Option<Arrived>) {
        let (followed, mut parts) = (self.followed, Vec::<Arrived>::new());
        while end > 0 {
            // An earlier move at the same offset, to a followed name, has brought them all.
            let is_enough = |it: &Arrived| followed(&it.name) || it.size > 0 && end < moved.offset;
            let found = match last.take() {
                Some(last) => Ok(vec![last]),
                None => self.feed.ending_at(parts.last().unwrap_or(moved), end, is_enough).await,
            };
            let (may_have_arrived, found) = (found.is_err(), found.unwrap_or_default());
            if found.iter().any(|it| followed(&it.name)) {
                break;
            }
            let Some(part) = found.into_iter().find(|it| it.size > 0) else {
                if moved.size == 0 {
                    self.bookmark.wait(moved, MissingPart { end, may_have_arrived });
                    self.chosen.lacking.push(moved.name.clone());
                }
                break;
            };
            end = part.offset;
            parts.push(part);
        }
        parts.retain(|it| !self.is_followed_on(it));
        if moved.size == 0 && end < moved.offset {
            parts.retain(|it| self.has_passed(it));
            self.follow_from(moved, end);
        }
        self.chosen
            .objects
            .extend(parts.into_iter().rev().map(|it| Arrived { name: moved.name.clone(), ..it }));
    }

    async fn move_out(&mut self, moved: &Arrived) -> Tried<()> {
        let (Some(new), debts) = (Move::at(moved, moved.offset, None), &mut self.bookmark.debts) else {
            return Ok(());
        };
        let known = debts.moves.extract_if(.., |it| (it.file, it.offset) == (new.file, new.offset)).next();
        debts.note_move(known.unwrap_or(new));
        let index = debts.moves.len() - 1;
        let passed = self.passed_since(self.moves()[index], moved).await?;
        if !passed.is_empty() && self.was_followed(index, moved).await? {
            self.follow_on(index, passed);
        }
        Ok(())
    }

    /// The rows that have overtaken a move, and were passed over for their names. `sibling` is any part of their file.
    async fn passed_since(&self, moved: Move, sibling: &Arrived) -> Tried<Vec<Arrived>> {
        let was_passed_over = |it: &Arrived| {
            moved.leads_to(it)
                && it.size > 0
                && !self.to_come.contains(&it.id())
                && !(self.followed)(&it.name)
                && !self.is_followed_on(it)
        };
        let producer = sibling.batch().producer;
        let runs = self.bookmark.runs.get(&producer).map_or(&[][..], Vec::as_slice);
        let mut parts = self.feed.saved_since((producer, runs), moved.place, was_passed_over).await?;
        self.feed.keep_trusted(producer, &mut parts)?;
        parts.sort_by_key(|it| (it.offset, it.id()));
        parts.dedup_by_key(|it| it.id());
        Ok(parts)
    }

    /// If what came before the move has not arrived, it says so when it is news.
    async fn was_followed(&mut self, index: usize, later: &Arrived) -> Tried<bool> {
        let (Move { offset, was_followed, .. }, followed) = (self.moves()[index], self.followed);
        if let Some(known) = was_followed {
            return Ok(known);
        }
        let is_named = |it: &Arrived| followed(&it.name);
        let found = self.feed.ending_at(later, offset, is_named).await?;
        let (was_followed, is_undecided) = match found.iter().any(is_named) {
            true => (true, false),
            false if self.bookmark.debts.lacks_moves => self.recall(later).await?,
            false => (false, found.iter().all(|it| it.size == 0)),
        };
        let moved = &mut self.bookmark.debts.moves[index];
        *moved = Move { was_followed: Some(was_followed), is_undecided, ..*moved };
        Ok(was_followed)
    }

    fn follow_on(&mut self, index: usize, passed: Vec<Arrived>) {
        let moved = self.bookmark.debts.moves.remove(index);
        self.bookmark.debts.moves.push(Move { was_followed: Some(true), is_undecided: false, ..moved });
        self.chosen.objects.extend(passed);
    }
}
