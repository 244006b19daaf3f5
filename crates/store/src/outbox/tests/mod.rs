mod disks;
mod gate;
mod mending;

use std::collections::BTreeMap;
use std::io::ErrorKind;

use blindmesh_seal::{
    Audience, Chain, Encryptor, Heads, LARGE_OBJECT_BYTES, Label, MachineKey, ObjectId, Readers, RecordId,
    SealingKey, SeededEntropy, Signer,
};

use super::*;
use crate::{Error, MemDisk};

const MESH: MeshId = MeshId::from_bytes([1; 32]);
const LARGE: usize = LARGE_OBJECT_BYTES as usize + 1;

struct Producer {
    disk: MemDisk,
    outbox: Outbox,
    signer: Signer,
    chain: Chain,
    entropy: SeededEntropy,
    /// What a gateway's store would have.
    landed: Arc<Mutex<Vec<ObjectId>>>,
}

impl Producer {
    fn new() -> Self {
        Self::on(MemDisk::new(), 0)
    }

    fn on(disk: MemDisk, life: u8) -> Self {
        let mut entropy = SeededEntropy::new([life; 32]);
        let signer = Signer::new(MachineKey::from_seed([2; 32]), MESH);
        let key = SealingKey::from_seed(&[3; 32]);
        let readers = Readers::Generation(RecordId::from_bytes([4; 32]), key.clone());
        let audience = Audience { heads: Heads::default(), recovery: key, readers };
        let chain = Chain::start(MESH, signer.id(), &audience, &mut entropy);
        let outbox = Outbox::open(Arc::new(disk.clone()), MESH, &mut entropy).unwrap();
        Self { disk, outbox, signer, chain, entropy, landed: Arc::default() }
    }

    fn restart(&self, life: u8) -> Self {
        self.disk.revive();
        let next = Self { landed: self.landed.clone(), ..Self::on(self.disk.clone(), life) };
        next.outbox.prove(next.landed.lock().clone());
        next.outbox.clear_released().unwrap();
        next
    }

    fn seal(&mut self, size: usize) -> Result<Saved> {
        let mut ciphertext = Vec::new();
        let mut encryptor = Encryptor::new(MESH, self.signer.id(), &mut self.entropy);
        encryptor.update(&vec![7; size], &mut ciphertext);
        let sealed = encryptor.finish(&Label::new("level.csv", 0), &mut ciphertext).unwrap();
        let (link, record) = self.chain.wrap(&sealed.key, &sealed.item.id);
        let body = if sealed.item.size > LARGE_OBJECT_BYTES {
            let mut writer = self.outbox.large_writer()?;
            writer.append(&ciphertext)?;
            SavedBody::Large(writer.finish()?)
        } else {
            SavedBody::Small(ciphertext.into())
        };
        Ok(Saved { item: sealed.item, link, record, body, awaits: None })
    }

    fn save(&mut self, sizes: &[usize]) -> Result<Vec<ObjectId>> {
        let objects = sizes.iter().map(|&size| self.seal(size)).collect::<Result<Vec<_>>>()?;
        self.outbox.save(self.chain.capsule(), &objects)?;
        Ok(objects.iter().map(|object| object.item.id).collect())
    }

    /// Every unreleased batch, each checked as an archive would check it.
    fn cuts(&self, max_bytes: usize) -> Vec<Cut> {
        let mut cuts = Vec::new();
        let mut from = 0;
        while let Some(cut) = self.outbox.cut(from, max_bytes).unwrap() {
            let batch = cut.draft.sign(&self.signer, None, None);
            assert_eq!(batch.capsule(), cut.capsule.id());
            match &cut.bodies {
                CutBodies::Small(bodies) => drop(batch.check_bodies(bodies.clone()).unwrap()),
                CutBodies::Large(file) => {
                    assert_eq!(ObjectId::of(&file.read(0, 1 << 20).unwrap()), file.id())
                }
            }
            from = batch.end();
            cuts.push(cut);
        }
        cuts
    }

    fn objects(&self) -> BTreeMap<u64, ObjectId> {
        let drafts = self.cuts(usize::MAX).into_iter().map(|cut| cut.draft);
        drafts.flat_map(|draft| (draft.first..).zip(draft.items.into_iter().map(|item| item.id))).collect()
    }

    fn ids(&self) -> Vec<ObjectId> {
        self.objects().into_values().collect()
    }

    fn counts(&self, max_bytes: usize) -> Vec<usize> {
        self.cuts(max_bytes).iter().map(|cut| cut.draft.items.len()).collect()
    }

    fn land(&self, cut: &Cut) {
        let ids = cut.draft.items.iter().map(|item| item.id);
        self.outbox.prove(ids.clone());
        self.landed.lock().extend(ids);
    }

    /// Has all that can be sent before `position` replicated, and then releases that far.
    fn release(&self, position: u64) -> Result<()> {
        let mut from = 0;
        while let Some(cut) = self.outbox.cut(from, usize::MAX)?.filter(|cut| cut.draft.first < position) {
            from = cut.positions().end;
            self.land(&cut.ending_by(position));
        }
        self.release_unproved(position)
    }

    /// Spoils a large body, and reads it as an upload would.
    fn find_rot_in(&self, position: u64) {
        let file = self.disk.open(&staged::large_path(position)).unwrap();
        file.write_at(0, &[&[0; 32]]).unwrap();
        if let Some(CutBodies::Large(file)) = self.outbox.cut(position, 0).unwrap().map(|cut| cut.bodies) {
            self.outbox.read_large(&file, 0, 1).ok();
        }
    }

    fn release_unproved(&self, position: u64) -> Result<()> {
        self.outbox.release(OutboxCursor { position, prev: Some(BatchId::from_bytes([5; 32])) })
    }

    fn files(&self) -> Vec<(String, u64)> {
        self.disk
            .files()
            .into_iter()
            .filter(|(path, _)| path.starts_with("outbox/") && path != "outbox/cursor")
            .collect()
    }
}

#[test]
fn a_batch_ends_at_its_bounds_a_large_object_or_a_new_chain() {
    let mut producer = Producer::new();
    producer.save(&[0; 1030]).unwrap();
    producer.save(&[1, LARGE, 100_000, 100_000, 100_000]).unwrap();
    let mut producer = producer.restart(1);
    producer.save(&[1]).unwrap();
    assert_eq!(producer.counts(usize::MAX), [1024, 7, 1, 2, 1, 1]);
    assert_eq!(producer.counts(0), [1; 1036]);
}

#[test]
fn a_cut_can_start_anywhere_in_any_log_and_sees_later_saves() {
    let mut producer = Producer::new();
    let start = producer.outbox.end();
    let mut ids = Vec::new();
    for _ in 0..12 {
        let from = producer.outbox.end();
        assert!(producer.outbox.cut(from, 0).unwrap().is_none());
        ids.extend(producer.save(&[100_000; 10]).unwrap());
        assert_eq!(producer.ids(), ids);
    }
    assert!(producer.files().len() > 2);
    for (index, id) in ids.iter().enumerate().rev() {
        assert_eq!(producer.outbox.cut(start + index as u64, 0).unwrap().unwrap().draft.items[0].id, *id);
    }
    assert_eq!(producer.outbox.lost(), 0);
}

#[test]
fn releasing_deletes_files_and_positions_go_on_from_there() {
    let mut producer = Producer::new();
    let ids: Vec<_> =
        (0..5).flat_map(|_| producer.save(&[[200_000; 10], [LARGE; 10]].concat()).unwrap()).collect();
    let (end, files) = (producer.outbox.end(), producer.files().len());
    producer.release(end - 5).unwrap();
    assert_eq!(producer.files().len(), files - 45 - 1);
    assert_eq!(producer.ids(), ids[95..]);

    producer.release(end).unwrap();
    assert_eq!(producer.files(), []);
    let cursor = producer.outbox.cursor();
    producer.disk.crash(0);
    let mut producer = producer.restart(1);
    assert_eq!((producer.outbox.cursor(), producer.files()), (cursor, vec![]));
    let id = producer.save(&[1]).unwrap()[0];
    assert_eq!(producer.objects(), [(end, id)].into());
}

#[test]
fn a_drained_log_stays_open_and_a_release_costs_no_fsync_for_as_long_as_its_capsule_is_in_use() {
    let mut producer = Producer::new();
    producer.outbox.expect_saves_under(Some(producer.chain.capsule().id())).unwrap();
    let mut ids = producer.save(&[1]).unwrap();
    // Two for each save: its log's, and its note's.
    producer.disk.fail_syncs_after(20);
    for _ in 0..10 {
        producer.release(producer.outbox.end()).unwrap();
        ids.extend(producer.save(&[1]).unwrap());
        assert_eq!(producer.ids(), ids[ids.len() - 1..]);
    }
    producer.disk.fail_syncs(false);
    producer.release(producer.outbox.end()).unwrap();
    let kept = producer.disk.snapshot();
    producer.outbox.expect_saves_under(None).unwrap();
    assert_eq!(producer.files(), []);

    producer.disk.restore(&kept);
    assert_eq!(producer.restart(1).files(), []);
    producer.disk.restore(&kept);
    producer.disk.crash(0);
    let producer = producer.restart(1);
    // The last release is undone. The earlier ones became durable with the notes of the saves after them.
    assert_eq!((producer.ids(), producer.outbox.lost()), (ids.split_off(10), 0));
}

#[test]
fn a_crash_at_any_moment_keeps_every_saved_object_at_its_position() {
    for (changes, seed) in (0..60).flat_map(|changes| (0..16).map(move |seed| (changes, seed))) {
        let mut producer = Producer::new();
        let (mut saved, mut released) = (BTreeMap::new(), 0);
        producer.disk.halt_after(changes);
        let mut work = || -> Result<()> {
            for (sizes, keep) in [(&[3000, 3000, 3000][..], 2), (&[LARGE, 1], 0), (&[5000, 5000], 1)] {
                saved.extend((producer.outbox.end()..).zip(producer.save(sizes)?));
                released = producer.outbox.end() - keep;
                producer.release(released)?;
            }
            Ok(())
        };
        let finished = work().is_ok();
        assert!(finished || changes < 59, "the last cases must outlast the work");
        producer.disk.crash(seed);

        let mut producer = producer.restart(1);
        let newer = producer.save(&[1]).unwrap()[0];
        let objects = producer.objects();
        assert!(saved.range(released..).all(|(position, id)| objects.get(position) == Some(id)));
        assert!(objects.iter().all(|(position, id)| saved.get(position).is_none_or(|saved| saved == id)));
        assert_eq!(objects.values().next_back(), Some(&newer));
        assert!(producer.files().iter().all(|(path, _)| !path.contains("staged")));
        assert_eq!(producer.outbox.lost(), 0, "{changes} changes, seed {seed}");
    }
}

#[test]
fn one_flipped_bit_costs_one_object_at_most_and_never_a_position() {
    let mut producer = Producer::new();
    let ids = [producer.save(&[10, 10]).unwrap(), producer.save(&[10, 10]).unwrap()].concat();
    let (end, image) = (producer.outbox.end(), producer.disk.snapshot());
    let mut losses = 0;
    for (path, len) in producer.disk.files() {
        for byte in (0..len).step_by(41) {
            producer.disk.restore(&image);
            producer.disk.flip_two_bits(&path, byte * 8);
            let producer = producer.restart(1);
            let missing = (ids.len() - producer.ids().len()) as u64;
            assert!(missing <= 1);
            let outbox = &producer.outbox;
            assert_eq!((outbox.end(), outbox.lost(), outbox.pending()), (end, missing, 4 - missing));
            losses += missing;
        }
    }
    assert!(losses > 0);
}

#[test]
fn rot_over_the_last_objects_and_their_commit_is_counted() {
    for is_read_error in [false, true] {
        let mut producer = Producer::new();
        let mut ids = producer.save(&[10]).unwrap();
        let (path, intact) = producer.files().remove(0);
        producer.save(&[5000, 5000]).unwrap();
        let end = producer.outbox.end();
        if is_read_error {
            producer.disk.fail_reads(&path, Some((intact, ErrorKind::InvalidData)));
        } else {
            let file = producer.disk.open(&path).unwrap();
            file.write_at(intact, &[&vec![0; (file.size().unwrap() - intact) as usize]]).unwrap();
        }

        let mut producer = producer.restart(1);
        ids.extend(producer.save(&[1]).unwrap());
        assert_eq!(producer.ids(), ids);
        assert_eq!((producer.outbox.end(), producer.outbox.lost()), (end + 1, 2));
    }
}

#[test]
fn an_end_that_cannot_be_read_is_neither_cut_off_nor_given_to_other_objects() {
    let mut producer = Producer::new();
    let mut ids = producer.save(&[10]).unwrap();
    let (path, intact) = producer.files().remove(0);
    ids.extend(producer.save(&[0; 100]).unwrap());
    producer.disk.crash(0);
    producer.disk.fail_reads(&path, Some((intact, ErrorKind::InvalidData)));

    let mut producer = producer.restart(1);
    assert!(producer.ids() == ids[..1] && producer.outbox.lost() >= 100);
    ids.extend(producer.save(&[1]).unwrap());
    producer.disk.fail_reads(&path, None);
    assert_eq!(producer.restart(2).ids(), ids);
}

#[test]
fn a_torn_save_is_not_counted_as_lost() {
    let mut producer = Producer::new();
    let ids = producer.save(&[10]).unwrap();
    let (path, intact) = producer.files().remove(0);
    // The power fails after the group's one write, and before its fsync.
    producer.disk.halt_after(1);
    producer.save(&[5000]).unwrap_err();
    producer.disk.revive();
    let log = producer.disk.open(&path).unwrap();
    assert!(log.size().unwrap() > intact + 5000);
    log.truncate(intact + 1000).and_then(|()| log.sync()).unwrap();
    producer.disk.crash(0);
    let producer = producer.restart(1);
    assert_eq!((producer.ids(), producer.outbox.lost()), (ids, 0));
}

#[test]
fn rot_is_not_taken_for_a_tear_where_the_note_is_behind() {
    let mut producer = Producer::new();
    producer.save(&[10]).unwrap();
    let (reach, (path, intact)) = (producer.outbox.notes.reach(), producer.files().remove(0));
    producer.save(&[10]).unwrap();
    let last = producer.save(&[10]).unwrap();
    producer.outbox.notes.set_reach(reach).unwrap();
    producer.disk.flip_two_bits(&path, 8 * (intact + 30));
    let producer = producer.restart(1);
    assert_eq!((&producer.ids()[1..], producer.outbox.lost()), (&last[..], 1));
}

#[test]
fn whatever_happens_to_the_last_group_after_a_kill_or_a_power_cut_is_counted_at_the_start() {
    type Harm = fn(&MemDisk, &str, Range<u64>);
    let zero: Harm = |disk, path, bytes| {
        let zeros = vec![0; (bytes.end - bytes.start) as usize];
        disk.open(path).unwrap().write_at(bytes.start, &[&zeros]).unwrap();
    };
    let cut_short: Harm = |disk, path, bytes| disk.open(path).unwrap().truncate(bytes.start).unwrap();
    let delete: Harm = |disk, path, _| disk.remove(path).unwrap();
    let kill: fn(&MemDisk) = MemDisk::revive;
    let cut_power: fn(&MemDisk) = |disk| disk.crash(0);
    let cut_power_and_start: fn(&MemDisk) = |disk| {
        disk.crash(0);
        Producer::on(disk.clone(), 1);
    };
    let cases = [kill, cut_power, cut_power_and_start]
        .into_iter()
        .flat_map(|stop| [zero, cut_short, delete].map(|it| (stop, it)));
    for (case, (stop, harm)) in cases.enumerate() {
        let mut producer = Producer::new();
        producer.save(&[10]).unwrap();
        let (path, intact) = producer.files().remove(0);
        producer.save(&[10, 10]).unwrap();
        stop(&producer.disk);
        harm(&producer.disk, &path, intact..producer.files()[0].1);
        assert!(producer.restart(2).outbox.lost() >= 2, "case {case}");
    }
}

#[test]
fn a_loss_that_was_found_is_known_after_a_restart_and_counts_once() {
    let mut producer = Producer::new();
    producer.save(&[LARGE, LARGE, 1]).unwrap();
    let end = producer.outbox.end();
    producer.find_rot_in(end - 3);
    let producer = producer.restart(1);
    assert_eq!(producer.outbox.lost(), 1);
    [end - 3, end - 2].into_iter().for_each(|position| producer.find_rot_in(position));
    producer.release(end).unwrap();
    assert_eq!((producer.outbox.lost(), producer.restart(2).outbox.lost()), (2, 2));
}

#[test]
fn a_loss_that_is_written_off_hides_no_other_that_is_found_before_it_after_a_restart() {
    for is_power_cut in [false, true] {
        let mut producer = Producer::new();
        producer.save(&[LARGE, LARGE, 1]).unwrap();
        let end = producer.outbox.end();
        producer.find_rot_in(end - 2);
        assert_eq!(producer.outbox.write_off().unwrap(), 1);
        if is_power_cut {
            producer.disk.crash(0);
        }
        let producer = producer.restart(1);
        producer.find_rot_in(end - 3);
        assert_eq!(producer.outbox.lost_not_written_off(), 1);
        producer.find_rot_in(end - 2);
        producer.release(end).unwrap();
        assert_eq!(producer.restart(2).outbox.lost(), 2);
    }
}

#[test]
fn a_write_off_of_more_than_was_lost_hides_no_later_loss() {
    let producer = Producer::new();
    super::written_off::save(&*producer.outbox.disk, Priority::Normal, 1).unwrap();
    let mut producer = producer.restart(1);
    producer.save(&[LARGE, 1]).unwrap();
    producer.find_rot_in(producer.outbox.end() - 2);
    assert_eq!(producer.outbox.lost_not_written_off(), 1);
    producer.outbox.note_losses().unwrap();
    assert_eq!(producer.restart(2).outbox.lost_not_written_off(), 1);
}

#[test]
fn the_last_loss_is_known_by_its_life_and_link_once_its_log_has_gone() {
    let mut first = Producer::new();
    let start = first.outbox.end();
    first.save(&[LARGE, 1, LARGE]).unwrap();
    let mut second = first.restart(1);
    second.save(&[1, LARGE]).unwrap();
    let lives = [&first, &second].map(|it| it.chain.capsule().id());
    assert_eq!(second.outbox.last_loss().map(|it| (it.position, it.after)), None);
    [start + 2, start].into_iter().for_each(|position| second.find_rot_in(position));
    assert_eq!(
        second.outbox.last_loss().map(|it| (it.position, it.after)),
        Some((start + 2, Dot::own(lives[0], 2)))
    );
    second.find_rot_in(start + 4);
    second.release(start + 5).unwrap();
    assert_eq!(
        second.restart(2).outbox.last_loss().map(|it| (it.position, it.after)),
        Some((start + 4, Dot::own(lives[1], 1)))
    );
}

#[test]
fn a_large_object_that_is_marked_lost_is_stepped_over_and_remembered() {
    let mut producer = Producer::new();
    let start = producer.outbox.end();
    let ids = producer.save(&[LARGE, 1]).unwrap();
    producer.find_rot_in(start);
    assert_eq!(producer.ids(), ids[1..]);
    producer.release(start + 2).unwrap();
    assert_eq!(producer.restart(1).outbox.lost(), 1);
}

#[test]
fn a_full_disk_refuses_saves_until_a_release_makes_room() {
    let mut producer = Producer::new();
    let ids = producer.save(&[50_000]).unwrap();
    producer.disk.set_capacity(Some(producer.disk.files().iter().map(|(_, len)| len).sum::<u64>() + 100));
    assert!(matches!(producer.save(&[10_000]), Err(Error::Full)));
    assert!(matches!(producer.save(&[LARGE]), Err(Error::Full)));
    assert_eq!(producer.ids(), ids);

    producer.release(producer.outbox.end()).unwrap();
    let ids = producer.save(&[10_000]).unwrap();
    assert_eq!(producer.ids(), ids);
}

/// Two logs for one position would be in no order, and a restart could take the empty one for the newest.
#[test]
fn a_log_that_a_full_disk_left_empty_costs_no_later_save() {
    for seed in 0..8 {
        let mut producer = Producer::on(MemDisk::with_seed(seed), 0);
        producer.save(&[250_000; 17]).unwrap();
        producer.disk.set_capacity(Some(0));
        assert!(matches!(producer.save(&[1]), Err(Error::Full)));
        assert_eq!(producer.files().len(), 2, "the refused save began a log");
        producer.disk.set_capacity(None);
        producer.release(producer.outbox.end()).unwrap();

        let ids = producer.save(&[1]).unwrap();
        assert_eq!(producer.restart(1).ids(), ids, "seed {seed}");
    }
}

#[test]
fn no_save_is_confirmed_until_the_note_of_its_reach_is_durable() {
    let mut producer = Producer::new();
    producer.save(&[1]).unwrap();
    assert!(!producer.outbox.is_reach_unnoted());
    producer.disk.fail_syncs_after(1);
    assert!(matches!(producer.save(&[1]), Err(Error::Unconfirmed)));
    assert!(producer.outbox.is_reach_unnoted());

    let end = producer.outbox.end();
    assert!(producer.save(&[1]).is_err());
    assert_eq!(producer.outbox.end(), end, "a save that is tried again and again would fill the disk");

    producer.disk.fail_syncs(false);
    producer.save(&[1]).unwrap();
    assert!(!producer.outbox.is_reach_unnoted());
}

#[test]
fn after_a_failed_fsync_nothing_more_is_acknowledged() {
    let mut producer = Producer::new();
    let ids = producer.save(&[1]).unwrap();
    producer.disk.fail_syncs(true);
    assert!(matches!(producer.save(&[1]), Err(Error::Failed)));
    producer.disk.fail_syncs(false);
    assert!(matches!(producer.save(&[1]), Err(Error::Failed)));
    assert_eq!(producer.restart(1).ids(), ids);
}

impl Producer {
    fn hold(&mut self, rows: usize) -> Vec<ObjectId> {
        let objects: Vec<_> = (0..rows).map(|_| self.seal(20).unwrap()).collect();
        objects.chunks(1).for_each(|row| _ = self.outbox.hold(self.chain.capsule(), row).unwrap());
        objects.iter().map(|object| object.item.id).collect()
    }

    fn held_count(&self) -> usize {
        self.outbox.held().count()
    }
}

#[test]
fn held_objects_stay_held_across_a_restart_until_they_are_let_go_or_anything_else_is_saved() {
    let releases: [fn(&mut Producer); 2] = [|it| it.outbox.let_go(), |it| drop(it.save(&[1]).unwrap())];
    for release in releases {
        let mut producer = Producer::new();
        let ids = [producer.save(&[1]).unwrap(), producer.hold(3)].concat();
        let mut producer = producer.restart(1);
        assert_eq!((producer.held_count(), producer.ids()), (3, ids));

        release(&mut producer);
        assert_eq!((producer.held_count(), producer.restart(2).held_count()), (0, 0));
    }
}

#[test]
fn a_power_cut_at_any_step_of_a_replacement_leaves_the_held_objects_or_the_new_ones() {
    for (steps, seed) in (0..12).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
        let mut producer = Producer::new();
        let (first, rows, gathered) =
            (producer.save(&[1]).unwrap(), producer.hold(5), producer.seal(60).unwrap());
        let (before, after) = ([first.clone(), rows].concat(), [first, vec![gathered.item.id]].concat());
        producer.disk.halt_after(steps);
        let replaced =
            producer.outbox.replace_held(producer.outbox.held(), producer.chain.capsule(), &[gathered]);
        assert!(replaced.is_ok() || steps < 11);
        producer.disk.crash(seed);

        let producer = producer.restart(1);
        let found = (producer.ids(), producer.held_count());
        assert!(
            found == (after, 0) || replaced.is_err() && found == (before, 5),
            "{steps} steps, seed {seed}"
        );
        assert_eq!(producer.outbox.lost(), 0);
    }
}

#[test]
fn held_objects_that_cannot_be_replaced_can_still_be_sent_from_a_full_disk() {
    let mut producer = Producer::new();
    let (rows, gathered) = (producer.hold(5), producer.seal(60).unwrap());
    producer.disk.set_capacity(Some(producer.disk.files().iter().map(|(_, len)| len).sum()));
    assert!(
        producer.outbox.replace_held(producer.outbox.held(), producer.chain.capsule(), &[gathered]).is_err()
    );
    producer.outbox.let_go();
    assert_eq!((producer.held_count(), producer.ids()), (0, rows));
}

#[test]
fn a_held_log_with_rot_in_it_is_not_held_after_a_restart() {
    let mut producer = Producer::new();
    producer.hold(5);
    let (path, len) = producer.files().remove(0);
    producer.disk.flip_two_bits(&path, 8 * (len - 500));
    assert_eq!(producer.restart(1).held_count(), 0);
}
