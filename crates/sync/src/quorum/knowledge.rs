//! What a node knows of announcements and lists, and whether its disk has that.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use bytes::Bytes;

use super::announcement::{Announcement, Verified};
use super::book::{Added, digest};
use super::book_file::{BookFile, Mark, Saved};
use super::{Book, ListFacts};
use crate::cx::Cx;
use crate::wire::{self, Blobs, PartDigest};

/// A laptop keeps no book on its disk, but must remember which lists are live.
const FACTS_FILE: &str = "list-facts";

#[derive(Default)]
pub(crate) struct Knowledge {
    pub book: Book,
    pub facts: ListFacts,
    /// The facts as they were when we last looked.
    noted_facts: Vec<Bytes>,
    file: BookFile,
    /// An archive draws it afresh whenever it may have forgotten something.
    pub(super) start_number: u64,
    /// Whether it has since made a certain read, and stored the result.
    pub(super) is_sure: bool,
}

impl Knowledge {
    pub(super) fn start(&mut self, cx: &mut Cx) {
        let facts = if cx.role == Role::Archive {
            let (announcements, facts) = BookFile::load(cx);
            for announcement in announcements {
                self.book.add(announcement, cx.roster, &cx.store);
            }
            self.doubt_disk(cx);
            facts
        } else {
            cx.load_state::<Blobs>(FACTS_FILE).0
        };
        self.learn_facts(cx, &facts);
    }

    /// This archive may have forgotten something, or its disk may have.
    pub(super) fn doubt_disk(&mut self, cx: &mut Cx) {
        (self.start_number, self.is_sure) = (cx.random_below(u64::MAX), false);
        self.file.distrust(cx);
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
                Added::New if cx.role == Role::Archive => self.file.note_announcement(cx, announcement),
                Added::New | Added::Known => {}
                Added::NoRoom => has_all = false,
            }
        }
        has_all
    }

    pub(super) fn tidy(&mut self, cx: &Cx, producer: MachineId) {
        self.book.tidy(producer, cx.roster, &cx.store);
    }

    pub(super) fn learn_facts(&mut self, cx: &mut Cx, facts: &[Bytes]) {
        self.facts.learn(cx, facts);
        self.note_facts(cx);
    }

    /// The facts as they are now, with their digest. If they have changed, they are saved.
    pub(super) fn note_facts(&mut self, cx: &mut Cx) -> (&[Bytes], PartDigest) {
        let facts = Blobs(self.facts.to_bytes());
        let encoded = minicbor::to_vec(&facts).expect("a Vec takes any write");
        if facts.0 != self.noted_facts {
            match cx.role {
                Role::Archive => self.file.note_facts(cx),
                _ => cx.save_state_if_changed(FACTS_FILE, &facts),
            }
            self.noted_facts = facts.0;
        }
        (&self.noted_facts, digest("blindmesh 1 facts about lists", &encoded))
    }

    /// Stands for all that is known now.
    pub(super) fn mark(&mut self, cx: &mut Cx) -> Mark {
        self.note_facts(cx);
        self.file.written()
    }

    /// Whether the disk has everything up to a mark. If not, it is saved at once.
    pub(super) fn is_durable(&mut self, cx: &mut Cx, mark: Mark) -> bool {
        self.file.is_durable(cx, mark)
    }

    pub(super) fn cannot_save(&self) -> bool {
        self.file.is_failing()
    }

    pub(super) fn save_if_due(&mut self, cx: &mut Cx) {
        self.file.tick(cx, &self.book, &self.noted_facts);
    }

    pub(super) fn on_saved(&mut self, cx: &mut Cx, saved: Saved) {
        self.file.on_saved(cx, saved);
    }

    pub(super) fn flush(&mut self, cx: &mut Cx) {
        self.note_facts(cx);
        self.file.flush(cx, &self.book, &self.noted_facts);
    }
}
