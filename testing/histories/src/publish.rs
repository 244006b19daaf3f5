//! A session with an archive, reduced to what bears on order: the frontier, adoption, and signing.

use blindmesh_store::OutboxCursor;

use crate::gateway::{Gateway, Process};
use crate::record::{Batch, Record, index_of};

/// How a session goes.
#[derive(Clone, Copy, Debug)]
pub struct Session {
    /// How many of the published batches the archive has. A courier tells of none.
    pub archive_has: usize,
    pub is_newest_first: bool,
    /// The link drops after this many batches, and before any receipt.
    pub drops_after: Option<usize>,
}

impl Session {
    pub fn perfect(record: &Record) -> Self {
        Self { archive_has: record.batches.len(), is_newest_first: false, drops_after: None }
    }
}

/// Objects that follow each other in the outbox.
struct Cut {
    first: u64,
    objects: Vec<usize>,
}

impl Gateway {
    pub fn publish(&mut self, session: Session, record: &mut Record) {
        let Some(process) = &mut self.process else { return };
        if process.hear(&record.batches[..session.archive_has], record.dice.u32(..)) {
            record.tell(format_args!("it hears of a frontier, and has {:?}", process.eras));
            self.saved_eras = Some(process.eras.clone());
        }
        let (mut cuts, end) = (process.cuts(record), process.outbox.held().start);
        if session.is_newest_first && !cuts.is_empty() {
            cuts.rotate_right(1);
        }
        for cut in cuts.into_iter().take(session.drops_after.unwrap_or(usize::MAX)) {
            process.send(cut, session, record);
        }
        if session.drops_after.is_none() {
            // On a full disk the objects stay, and are sent again.
            process.outbox.release(OutboxCursor { position: end, prev: None }).ok();
        }
    }
}

impl Process {
    /// Says whether the archive's frontier was news.
    fn hear(&mut self, archive: &[Batch], tag: u32) -> bool {
        let frontier = archive.iter().max_by_key(|batch| batch.point());
        let Some(frontier) = frontier.filter(|batch| self.eras.is_news(batch.point())) else { return false };
        let last = frontier.end() - 1;
        let ours = self.outbox.cut(last, 0).ok().flatten().filter(|cut| cut.draft.first == last);
        let is_in_outbox =
            ours.is_some_and(|cut| Some(index_of(&cut.draft.items[0].id)) == frontier.at(last));
        if !(is_in_outbox && self.eras.recognise(frontier.point())) {
            self.eras.succeed(frontier.era, frontier.end(), self.outbox.end(), tag);
        }
        self.eras.release(self.outbox.cursor().position);
        true
    }

    /// All that may be sent, in batches of random sizes.
    fn cuts(&self, record: &mut Record) -> Vec<Cut> {
        let (mut cuts, mut from, end) = (Vec::new(), self.outbox.cursor().position, self.outbox.held().start);
        while let Some(cut) =
            self.outbox.cut(from, usize::MAX).ok().flatten().filter(|it| it.draft.first < end)
        {
            let first = cut.draft.first;
            let until =
                self.eras.next_start(first).unwrap_or(end).min(end).min(first + record.dice.u64(1..5));
            let indices = cut.ending_by(until).draft.items.into_iter().map(|item| index_of(&item.id));
            let mut objects: Vec<_> = indices.collect();
            let process = |index: usize| record.objects[index].process;
            objects
                .truncate(objects.iter().take_while(|&&index| process(index) == process(objects[0])).count());
            from = first + objects.len() as u64;
            cuts.push(Cut { first, objects });
        }
        cuts
    }

    fn send(&mut self, Cut { first, objects }: Cut, session: Session, record: &mut Record) {
        let archive = &record.batches[..session.archive_has];
        let is_there = |(position, &index)| archive.iter().any(|batch| batch.at(position) == Some(index));
        let is_adopted = (first..).zip(&objects).all(is_there);
        let batch = Batch { era: self.eras.at(first), first, objects };
        self.eras.note_signed(batch.end());
        if !is_adopted {
            record.tell(format_args!("it signs {:?} at {first} in {:?}", batch.objects, batch.era.id));
            record.batches.push(batch);
        }
    }
}
