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

/// A bookmark has no more moves than this.
const MOST_MOVES: usize = 64;

/// A file's move to a name that is not followed.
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
}

/// What is to be given.
#[derive(Default)]
pub struct Chosen {
    /// In order.
    pub objects: Vec<Arrived>,
    /// The names to which files have been moved whose earlier rows have not all been found.
    pub lacking: Vec<String>,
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
        let mut chooser = Chooser { feed: self, bookmark, followed, to_come, chosen: Chosen::default() };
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

impl Move {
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
            let key = object.part.map(|part| (part.file, object.end()));
            if let Some(index) = self.moves().iter().position(|it| Some((it.file, it.offset)) == key) {
                let passed = self.passed_since(self.moves()[index], object).await?;
                self.follow_on(index, passed);
            }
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
        let mut has_moved = false;
        for index in 0..self.moves().len() {
            if self.moves()[index].leads_to(object) {
                has_moved = true;
                if self.was_followed(index, object).await? {
                    self.follow_on(index, Vec::new());
                    return Ok(true);
                }
            }
        }
        Ok(object.turn == Turn::Owed && !has_moved)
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

    fn is_followed_on(&self, object: &Arrived) -> bool {
        self.moves().iter().any(|it| it.was_followed == Some(true) && it.leads_to(object))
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
        self.chosen
            .objects
            .extend(parts.into_iter().rev().map(|it| Arrived { name: moved.name.clone(), ..it }));
    }

    async fn move_out(&mut self, moved: &Arrived) -> Tried<()> {
        let Some(part) = moved.part else { return Ok(()) };
        let moves = &mut self.bookmark.debts.moves;
        let known = moves.extract_if(.., |it| (it.file, it.offset) == (part.file, part.offset)).next();
        moves.drain(..moves.len().saturating_sub(MOST_MOVES - 1));
        let (index, place) = (moves.len(), (moved.position(), moved.saved_ns));
        moves.push(known.unwrap_or(Move { file: part.file, offset: part.offset, place, was_followed: None }));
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
        let trusted = self.feed.runs_of(producer)?;
        parts.retain(|it| trusted.iter().any(|run| run.positions().contains(&it.position())));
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
        Ok(*self.bookmark.debts.moves[index].was_followed.insert(found.iter().any(is_named)))
    }

    fn follow_on(&mut self, index: usize, passed: Vec<Arrived>) {
        let moved = self.bookmark.debts.moves.remove(index);
        self.bookmark.debts.moves.push(Move { was_followed: Some(true), ..moved });
        self.chosen.objects.extend(passed);
    }
}
