//! What a node knows of announcements and lists, and whether its disk has that.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, MeshId};
use blindmesh_store::WriteNumber;

use super::announcement::{Announcement, Verified};
use super::book::{Added, Parts};
use super::book_file::{self, BookFile, Saved};
use super::rounds::Spell;
use super::tray::Tray;
use super::{Announced, Book, LiveLists};
use crate::cx::Cx;
use crate::news::News;
use crate::wire;

/// Stands for all that was known at some moment.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    book: book_file::Mark,
    lists: WriteNumber,
}

#[derive(Default)]
pub(crate) struct Knowledge {
    pub book: Book,
    tray: Tray,
    pub lists: LiveLists,
    /// The store has the lists once this write is durable. Only an archive stores its book, and does so itself.
    lists_written: WriteNumber,
    file: BookFile,
    /// An archive draws it afresh whenever it may have forgotten something.
    pub(super) start_number: u64,
    /// Whether it has since made a certain read, and stored the result.
    pub(super) has_stored_read: bool,
    /// How many calls it has answered of archives that were catching up, or handing over.
    pub(super) consulted: u64,
    /// What each archive has last said of itself in a call.
    pub(super) spells: BTreeMap<MachineId, Spell>,
}

impl Knowledge {
    pub(super) fn start(&mut self, cx: &mut Cx) {
        self.lists.start(cx);
        if cx.role == Role::Archive {
            let (checked, unchecked) = BookFile::load(cx);
            for announcement in checked {
                self.book.add(announcement, cx.roster, &cx.store);
            }
            unchecked.into_iter().for_each(|it| self.tray.put(cx.now, it));
            for producer in self.tray.producers() {
                self.empty_pile(cx, producer, |ours, cx, it| ours.add(cx, vec![it]));
            }
            self.book.iter().for_each(|it| cx.tell(News::Booked(it.producer(), it.run().positions())));
            self.doubt_disk(cx);
        }
    }

    /// This archive may have forgotten something, or its disk may have.
    pub(super) fn doubt_disk(&mut self, cx: &mut Cx) {
        (self.start_number, self.has_stored_read) = (cx.random_below(u64::MAX), false);
        self.file.distrust(cx);
    }

    pub(super) fn spell(&self) -> Spell {
        Spell { start_number: self.start_number, consulted: self.consulted }
    }

    /// Whether this archive has caught up, in the list that is completed now.
    pub(super) fn is_sure(&self) -> bool {
        self.has_stored_read && self.lists.is_proved()
    }

    /// Those that are well formed, and would add something.
    pub(super) fn news_among(&self, cx: &Cx, sent: Vec<wire::Announcement>) -> Vec<Announcement> {
        let parsed = sent.into_iter().filter_map(|it| Announcement::parse(cx.roster.mesh(), it));
        parsed.filter(|it| self.is_news(cx, it)).collect()
    }

    pub(super) fn is_news(&self, cx: &Cx, announcement: &Announcement) -> bool {
        announcement.has_rightful_signers(cx.roster) && !self.book.has(announcement, cx.roster, &cx.store)
    }

    /// Says whether the book now covers them all.
    pub(super) fn add(&mut self, cx: &mut Cx, announcements: Vec<Verified>) -> bool {
        let mut has_all = true;
        for announcement in announcements {
            match self.book.add(announcement.clone(), cx.roster, &cx.store) {
                Added::New if cx.role == Role::Archive => {
                    cx.tell(News::Booked(announcement.producer(), announcement.run().positions()));
                    self.file.note_announcement(cx, &announcement);
                }
                Added::New | Added::Known => {}
                Added::NoRoom => has_all = false,
            }
        }
        has_all
    }

    /// Adds announcements that have only just been made, and so also tell who holds their runs now.
    pub(super) fn add_fresh(&mut self, cx: &mut Cx, announcements: Vec<Verified>) -> bool {
        announcements.iter().for_each(|it| cx.tell(News::Announced(it.producer(), it.pledged_runs())));
        self.add(cx, announcements)
    }

    /// Stores fresh announcements in the tray, and gives back those that are to be checked at once. Those that we have
    /// pledged are, since our other parts wait for them.
    pub(super) fn put_off(&mut self, cx: &mut Cx, mut news: Vec<Announcement>) -> Vec<Announcement> {
        news.retain(|it| {
            if self.tray.has(it) {
                return false;
            }
            let can_wait = !it.is_pledged_by(cx.me())
                && self.tray.has_room_for(it)
                && self.book.has_room_to_spare(it.producer());
            if can_wait {
                self.file.note_unchecked(cx, it);
                self.tray.put(cx.now, it.clone());
            }
            !can_wait
        });
        news
    }

    /// Has the book cover all that we have stored of these parts. This comes before any word on them.
    pub(super) fn empty_tray(&mut self, cx: &mut Cx, parts: &Parts) {
        self.empty_piles(cx, parts.named().unwrap_or_else(|| self.tray.producers()));
    }

    pub(super) fn keep_house(&mut self, cx: &mut Cx) {
        self.empty_piles(cx, self.tray.due(cx.now));
    }

    fn empty_piles(&mut self, cx: &mut Cx, producers: Vec<MachineId>) {
        for producer in producers {
            self.empty_pile(cx, producer, |ours, cx, it| ours.add_fresh(cx, vec![it]));
        }
    }

    fn empty_pile(
        &mut self,
        cx: &mut Cx,
        producer: MachineId,
        add: fn(&mut Self, &mut Cx, Verified) -> bool,
    ) {
        for checked in self.tray.take(cx.roster.mesh(), producer) {
            if add(self, cx, checked.announcement.clone()) {
                let runs = Vec::from_iter(self.book.of(producer).iter().map(|it| it.run()));
                runs.iter()
                    .filter(|run| checked.covers(run))
                    .for_each(|run| self.book.drop_covered(producer, run));
            }
        }
    }

    /// What we would tell a reader of a producer.
    pub fn announced(&self, mesh: MeshId, producer: MachineId) -> Vec<Announced> {
        let checked = self.tray.peek(mesh, producer);
        let all = self.book.of(producer).iter().chain(checked.iter().map(|it| &it.announcement));
        all.map(|it| it.announced()).collect()
    }

    pub(super) fn tidy(&mut self, cx: &Cx, producer: MachineId) {
        self.book.tidy(producer, cx.roster, &cx.store);
    }

    pub(super) fn on_lists_changed(&mut self, cx: &Cx) {
        self.lists_written = cx.store.written();
    }

    pub(super) fn mark(&self) -> Mark {
        Mark { book: self.file.written(), lists: self.lists_written }
    }

    /// Whether the disk has everything up to a mark. If not, it is saved at once.
    pub(super) fn is_durable(&mut self, cx: &mut Cx, mark: Mark) -> bool {
        let has_lists = mark.lists <= cx.store.durable();
        if !has_lists && cx.store.can_commit() {
            cx.commit_now();
        }
        self.file.is_durable(cx, mark.book) && has_lists
    }

    pub(super) fn cannot_save(&self) -> bool {
        self.file.is_failing()
    }

    pub(super) fn save_if_due(&mut self, cx: &mut Cx) {
        self.file.tick(cx, &self.book, &self.tray);
    }

    pub(super) fn on_saved(&mut self, cx: &mut Cx, saved: Saved) {
        self.file.on_saved(cx, saved);
    }

    pub(super) fn flush(&mut self, cx: &mut Cx) {
        self.empty_piles(cx, self.tray.producers());
        self.file.flush(cx, &self.book, &self.tray);
    }
}
