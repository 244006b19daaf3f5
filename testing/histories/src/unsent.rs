//! Cards with four logs are wiped and put back, and every read must tell of what they took with them.
//!
//! The outboxes, the batches and the reader are the product's. A read may be silent about a lost object only if nothing
//! that was saved after it on its card has come, or if it gives a later version. With nothing missing, none may warn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use blindmesh_reader::model::Archive;
use blindmesh_reader::{Shortcuts, Want};
use blindmesh_seal::{
    Account, Batch, Chain, Era, EraId, Heard, Label, LabelCipher, ObjectId, ObjectKey, OwnedItem, Point,
    Priority, SeededEntropy, Signer,
};
use blindmesh_store::{MemDisk, OutboxCursor, Outboxes, Saved, SavedBody};
use fastrand::Rng;

use crate::lazy::{GATEWAY, ROSTER};
use crate::record::{id_bytes, index_of};

const NAMES: [&str; 3] = ["a", "b", "c"];

struct Object {
    name: &'static str,
    /// All that its card had saved before it.
    after: BTreeSet<usize>,
    batch: Option<Batch>,
}

struct Card {
    disk: MemDisk,
    saved: BTreeSet<usize>,
    account: Option<Batch>,
}

struct Station {
    dice: Rng,
    entropy: SeededEntropy,
    signer: Signer,
    card: Card,
    images: Vec<Card>,
    outboxes: Outboxes,
    chain: Option<Chain>,
    era: EraId,
    /// What the card heard of when it was put in, and how many objects there were at the start before that.
    heard: Option<(Point, usize)>,
    objects: Vec<Object>,
    archive: Archive,
}

impl Card {
    fn blank() -> Self {
        Self { disk: MemDisk::new(), saved: BTreeSet::new(), account: None }
    }

    fn copy(&self) -> Self {
        let disk = MemDisk::new();
        disk.restore(&self.disk.snapshot());
        Self { disk, saved: self.saved.clone(), account: self.account.clone() }
    }

    fn open(&self, entropy: &mut SeededEntropy) -> Outboxes {
        let outboxes = Outboxes::open(Arc::new(self.disk.clone()), ROSTER.mesh(), entropy).unwrap();
        outboxes.recover_trail();
        outboxes
    }
}

impl Station {
    fn new(seed: u64) -> Self {
        let (card, mut entropy) = (Card::blank(), SeededEntropy::new(id_bytes(seed as usize)));
        Self {
            dice: Rng::with_seed(seed),
            signer: Signer::new(GATEWAY(), ROSTER.mesh()),
            outboxes: card.open(&mut entropy),
            entropy,
            card,
            images: Vec::new(),
            chain: None,
            era: EraId::default(),
            heard: None,
            objects: Vec::new(),
            archive: Archive::new(ROSTER.clone().into(), GATEWAY().id()),
        }
    }

    fn step(&mut self) {
        let log = Priority::ALL[self.dice.usize(..4)];
        match self.dice.u32(..20) {
            0..7 => self.save(),
            7..15 => (0..self.dice.u32(1..4)).for_each(|_| self.send(log)),
            15 => self.restart(),
            16 | 17 => self.images.push(self.card.copy()),
            18 => self.swap(Card::blank()),
            _ => self.dice.choice(&self.images).map(Card::copy).into_iter().for_each(|card| self.swap(card)),
        }
    }

    fn save(&mut self) {
        let (mesh, me, mut group) = (ROSTER.mesh(), self.signer.id(), Vec::new());
        let chain = self.chain.get_or_insert_with(|| {
            let after = self.outboxes.normal().begin_life();
            Chain::start_after(mesh, me, &ROSTER.audience(), &after, &mut self.entropy)
        });
        for _ in 0..self.dice.u32(1..4) {
            let (index, name) = (self.objects.len(), NAMES[self.dice.usize(..NAMES.len())]);
            let (id, key) = (ObjectId::from_bytes(id_bytes(index)), ObjectKey::from_bytes(id_bytes(index)));
            let label = Label { packed: Some(text_of(index).len() as u64), ..Label::new(name, 0) };
            let label = LabelCipher::new(&key, mesh, me, &id).seal(&label).unwrap();
            let item = OwnedItem { id, size: 100, label, label_version: Default::default() };
            let ((link, record), body) = (chain.wrap(&key, &id), SavedBody::Small(vec![0; 100].into()));
            group.push((
                Priority::ALL[self.dice.usize(..4)],
                Saved { item, link, record, body, awaits: None },
            ));
            self.objects.push(Object { name, after: self.card.saved.clone(), batch: None });
            self.card.saved.insert(index);
        }
        let outcomes = self.outboxes.save(chain.capsule(), group, &mut self.entropy, || ());
        assert!(outcomes.iter().all(Result::is_ok));
    }

    /// The oldest object of a log. If a copy of the card has sent it, its batch is adopted.
    fn send(&mut self, log: Priority) {
        let Some(outbox) = self.outboxes.get(log) else { return };
        let Some(mut cut) = outbox.cut(outbox.cursor().position, 0).unwrap() else { return };
        let id = cut.draft.items[0].id;
        let batch = self.objects[index_of(&id)].batch.get_or_insert_with(|| {
            let heard = |(frontier, older)| Heard {
                frontier,
                eras: 1,
                is_return: false,
                predates_start: index_of(&id) < older,
            };
            (cut.draft.era, cut.draft.outbox_start) =
                (Era { id: self.era, heard: self.heard.map(heard) }, Some(outbox.start()));
            let batch = cut.draft.sign(&self.signer, outbox.cursor().prev, None);
            self.archive.add(batch.clone(), cut.capsule.after(), [text_of(index_of(&id)).into()].into_iter());
            batch
        });
        outbox.prove([id]);
        outbox.release(OutboxCursor { position: batch.end(), prev: Some(batch.id()) }).unwrap();
    }

    fn restart(&mut self) {
        (self.outboxes, self.chain) = (self.card.open(&mut self.entropy), None);
    }

    /// The next card may save before its first sync, and sends nothing in that.
    fn swap(&mut self, card: Card) {
        self.card = card;
        self.restart();
        let older = self.objects.len();
        if self.dice.bool() {
            self.save();
        }
        let others = self.objects.iter().enumerate().filter(|(index, _)| !self.card.saved.contains(index));
        let others = Vec::from_iter(others.filter_map(|(_, it)| it.batch.as_ref()));
        others.iter().for_each(|batch| self.outboxes.normal().with_trail(|trail| trail.hear(batch.dot())));
        self.outboxes.normal().note_trail();
        (self.era.number, self.chain) = (self.era.number + 1, None);
        self.heard = others.iter().filter_map(|it| it.point()).max().map(|frontier| (frontier, older));
        let follows = others.iter().map(|it| Point { end: it.ordinal() + 1, ..it.point().unwrap() }).max();
        if follows.is_some() {
            let account = Account { follows, ..Account::default() };
            let batch =
                account.sign(&self.signer, self.outboxes.normal().start(), self.card.account.as_ref());
            self.archive.add(self.card.account.insert(batch).clone(), &[], [].into_iter());
        }
    }

    /// Says how many reads had to warn.
    async fn check(&self) -> Result<usize, String> {
        let shown = self.objects.iter().filter(|it| it.batch.is_some()).flat_map(|it| &it.after);
        let missing = BTreeSet::from_iter(shown.copied().filter(|&it| self.objects[it].batch.is_none()));
        let lost = missing.difference(&self.card.saved).map(|&index| (self.objects[index].name, index));
        let (last_lost, mut warned) = (BTreeMap::from_iter(lost), 0);
        for (name, way) in NAMES.into_iter().flat_map(|it| [(it, Shortcuts::None), (it, Shortcuts::Skipping)])
        {
            let want = Want::File { name: format!("gauge/{name}"), last_bytes: None };
            let Some(given) = self.archive.give(&want, way).await? else { continue };
            let is_given = |index| given.files.iter().any(|it| it.contains(&text_of(index)));
            let is_old = last_lost
                .get(name)
                .is_some_and(|&lost| !(0..self.objects.len()).any(|it| is_given(it) && it > lost));
            let warns = given.warnings.iter().any(|it| it.contains("unsent"));
            if is_old && given.warnings.is_empty() || warns && missing.is_empty() {
                return Err(format!(
                    "{way:?}, {name}: {given:?}, with {missing:?} missing and {last_lost:?} lost"
                ));
            }
            warned += usize::from(is_old);
        }
        Ok(warned)
    }
}

fn text_of(index: usize) -> String {
    format!("<{index}>")
}

#[test]
fn no_read_is_old_in_silence_for_what_a_card_took_with_it() {
    let (runtime, mut warned) = (tokio::runtime::Builder::new_current_thread().build().unwrap(), 0);
    for seed in 0..300 {
        let mut station = Station::new(seed);
        for step in 1..=40 {
            station.step();
            if step % 10 == 0 {
                warned += runtime
                    .block_on(station.check())
                    .unwrap_or_else(|why| panic!("seed {seed}, step {step}: {why}"));
            }
        }
    }
    assert!(warned > 100, "{warned}");
}
