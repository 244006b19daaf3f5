//! Nothing is deleted without proof, and what cannot be read is kept.

use super::*;
use crate::log::{Log, LogName};

impl Producer {
    /// Has every stray replicated, and gives their positions and ids.
    fn send_strays(&self) -> BTreeMap<u64, ObjectId> {
        let (mut sent, mut from) = (BTreeMap::new(), 0);
        self.outbox.review();
        while let Some(cut) = self.outbox.cut_strays(from, usize::MAX) {
            sent.extend(cut.positions().zip(cut.draft.items.iter().map(|item| item.id)));
            from = cut.positions().end;
            self.land(&cut);
        }
        self.outbox.review();
        sent
    }

    fn log_path(&self) -> String {
        self.files().into_iter().map(|(path, _)| path).find(|path| !path.contains("large")).unwrap()
    }

    fn zero(&self, path: &str, bytes: Range<u64>) {
        let zeros = vec![0; (bytes.end - bytes.start) as usize];
        self.disk.open(path).unwrap().write_at(bytes.start, &[&zeros]).unwrap();
    }

    /// Saves three objects, of which the second lies on a bad sector. Returns their ids.
    fn save_over_a_bad_sector(&mut self) -> Vec<ObjectId> {
        let ids = self.save(&[10, 20_000, 10]).unwrap();
        let (path, len) = self.files().remove(0);
        self.disk.spoil_sector(&path, len - 10_000);
        ids
    }
}

#[test]
fn what_a_wrong_cursor_passes_is_set_aside_until_it_is_proved() {
    for seed in 0..8 {
        let mut producer = Producer::new();
        let (start, ids) = (producer.outbox.end(), producer.save(&[10, LARGE, 10]).unwrap());
        producer.release_unproved(start + 3).unwrap();
        assert_eq!((producer.outbox.aside().strays, producer.outbox.lost()), (3, 0));
        producer.disk.crash(seed);
        let producer = producer.restart(1);
        assert_eq!(producer.outbox.write_off().unwrap(), 0);

        assert_eq!(producer.send_strays(), (start..).zip(ids).collect());
        assert_eq!((producer.files(), producer.outbox.lost()), (vec![], 0));
    }
}

#[test]
fn an_object_that_is_passed_without_proof_is_noticed_while_its_log_is_still_in_use() {
    let mut producer = Producer::new();
    let (start, ids) = (producer.outbox.end(), producer.save(&[10, 10]).unwrap());
    producer.release_unproved(start + 1).unwrap();
    assert_eq!(producer.outbox.aside().strays, 1);
    assert_eq!(producer.send_strays(), [(start, ids[0])].into());
    assert_eq!((producer.outbox.aside().first, producer.ids()), (None, ids[1..].to_vec()));
}

#[test]
fn read_errors_that_pass_cost_nothing_and_their_alert_ends() {
    for is_restarted in [false, true] {
        let mut producer = Producer::new();
        let start = producer.outbox.end();
        let ids = [producer.save(&[250_000; 17]).unwrap(), producer.save(&[LARGE, 10]).unwrap()].concat();
        producer.disk.fail_all_reads(true);
        producer.release(producer.outbox.end()).unwrap();
        assert!(producer.send_strays().is_empty());
        assert_eq!((producer.outbox.lost_not_written_off(), producer.outbox.rotted()), (19, 0));

        producer.disk.fail_all_reads(false);
        let producer = if is_restarted { producer.restart(1) } else { producer };
        assert_eq!(producer.send_strays(), (start..).zip(ids).collect());
        assert_eq!((producer.files(), producer.outbox.lost()), (vec![], 0));
    }
}

#[test]
fn what_was_read_ahead_during_errors_is_read_again() {
    let mut producer = Producer::new();
    let ids = producer.save(&[250_000; 17]).unwrap();
    let later = producer.save(&[10]).unwrap();
    let (end, newest) = (producer.outbox.end(), producer.files().remove(1).0);
    producer.disk.fail_reads(&newest, Some((0, ErrorKind::InvalidData)));
    assert_eq!(producer.outbox.cut(end - 2, 0).unwrap().unwrap().draft.items[0].id, ids[16]);
    producer.disk.fail_reads(&newest, None);
    assert_eq!(producer.outbox.cut(end - 1, 0).unwrap().unwrap().draft.items[0].id, later[0]);
}

#[test]
fn a_bad_sector_holds_up_no_later_data_and_is_kept_until_it_is_written_off() {
    let mut producer = Producer::new();
    let ids = producer.save_over_a_bad_sector();
    assert_eq!(producer.ids(), [ids[0], ids[2]]);
    let end = producer.outbox.end();
    assert!(producer.outbox.is_in_doubt(end - 3..end));
    producer.release(end).unwrap();
    assert!(producer.outbox.is_in_doubt(end - 3..end));
    let producer = producer.restart(1);
    assert!(producer.send_strays().is_empty());
    assert_eq!((producer.files().len(), producer.outbox.lost_not_written_off()), (1, 1));

    assert_eq!(producer.outbox.write_off().unwrap(), 1);
    let producer = producer.restart(2);
    assert_eq!(producer.files(), [("outbox/written-off".to_owned(), 1)]);
    assert_eq!((producer.outbox.rotted(), producer.outbox.lost_not_written_off()), (1, 0));
}

#[test]
fn a_sector_that_fails_and_then_gives_other_bytes_is_counted_as_rot() {
    for is_set_aside in [false, true] {
        let mut producer = Producer::new();
        producer.save_over_a_bad_sector();
        producer.cuts(usize::MAX).iter().for_each(|cut| producer.land(cut));
        let (end, sector) = (producer.outbox.end(), (producer.files()[0].1 - 10_000) / 4096 * 4096);
        if is_set_aside {
            producer.release_unproved(end).unwrap();
        }
        producer.zero(&producer.log_path(), sector..sector + 4096);
        producer.release_unproved(end).unwrap();
        producer.outbox.review();
        assert_eq!((producer.files(), producer.restart(1).outbox.lost_not_written_off()), (vec![], 1));
    }
}

#[test]
fn a_large_body_that_cannot_be_read_is_kept() {
    let mut producer = Producer::new();
    let (start, ids) = (producer.outbox.end(), producer.save(&[LARGE]).unwrap());
    let (path, CutBodies::Large(file)) = (staged::large_path(start), producer.cuts(0).remove(0).bodies)
    else {
        unreachable!()
    };
    producer.disk.fail_reads(&path, Some((100_000, ErrorKind::InvalidData)));
    producer.outbox.read_large(&file, 0, LARGE).unwrap_err();
    producer.release_unproved(start + 1).unwrap();
    assert!(producer.send_strays().is_empty());
    assert_eq!(producer.outbox.lost_not_written_off(), 1);

    producer.disk.fail_reads(&path, None);
    assert_eq!(producer.restart(1).send_strays(), [(start, ids[0])].into());
    assert_eq!(producer.files(), []);
}

#[test]
fn a_log_that_cannot_be_opened_stops_no_start_and_is_kept() {
    let mut producer = Producer::new();
    let (start, ids) = (producer.outbox.end(), producer.save(&[10]).unwrap());
    let path = producer.log_path();
    producer.disk.fail_opening(&path, true);
    let mut producer = producer.restart(1);
    let later = producer.save(&[10]).unwrap();
    assert_eq!(producer.ids(), later);
    producer.release(producer.outbox.end()).unwrap();
    assert_eq!(producer.outbox.lost_not_written_off(), 1);

    producer.disk.fail_opening(&producer.log_path(), false);
    assert_eq!(producer.send_strays(), [(start, ids[0])].into());
}

#[test]
fn a_log_that_is_set_aside_keeps_only_the_seal_that_its_gap_may_need() {
    let mut producer = Producer::new();
    producer.save(&[10]).unwrap();
    let mut producer = producer.restart(1);
    let (needed, name) = (producer.chain.capsule().id(), LogName::list(&producer.disk, DIR).unwrap()[0]);
    producer.save_over_a_bad_sector();
    producer.release(producer.outbox.end()).unwrap();
    producer.outbox.review();

    let log = Log::open_at(&producer.disk, &producer.log_path(), name).unwrap();
    let records = log.reader(0, u64::MAX).map(Result::unwrap).filter(|it| it.kind == entry::CAPSULE);
    let capsules: Vec<_> = records.map(|it| Capsule::parse(MESH, it.payload).unwrap().id()).collect();
    assert_eq!(capsules, [needed; 2]);

    // With no proofs, what was under the other does not pass for rot.
    producer.landed.lock().clear();
    let producer = producer.restart(2);
    producer.send_strays();
    assert_eq!(producer.outbox.rotted(), 0);
}

#[test]
fn a_log_that_is_deleted_or_replaced_leaves_no_seal_in_its_blocks() {
    for is_held in [false, true] {
        let mut producer = Producer::new();
        producer.hold(5);
        let log = Log::open(&producer.disk, DIR, LogName::list(&producer.disk, DIR).unwrap()[0]).unwrap();
        let capsules =
            || log.reader(0, u64::MAX).map(Result::unwrap).filter(|it| it.kind == entry::CAPSULE).count();
        assert_eq!(capsules(), 2);
        if is_held {
            let gathered = producer.seal(60).unwrap();
            let id = gathered.item.id;
            producer
                .outbox
                .replace_held(producer.outbox.held(), producer.chain.capsule(), &[gathered])
                .unwrap();
            assert_eq!(producer.ids(), [id]);
        } else {
            producer.outbox.let_go();
            producer.release(producer.outbox.end()).unwrap();
        }
        assert_eq!(capsules(), 0);
    }
}

#[test]
fn a_crash_at_any_step_of_deleting_or_replacing_a_log_leaves_no_seal_and_loses_nothing() {
    for (is_held, step) in
        [false, true].into_iter().flat_map(|is_held| (0..40).map(move |step| (is_held, step)))
    {
        let mut producer = Producer::new();
        producer.hold(5);
        // A further name shows what becomes of its blocks.
        let name = LogName::list(&producer.disk, DIR).unwrap()[0];
        producer
            .disk
            .create_dir("blocks")
            .and_then(|()| producer.disk.link(&name.path(DIR), &name.path("blocks")))
            .unwrap();
        let gathered = producer.seal(600).unwrap();
        let id = gathered.item.id;
        if is_held {
            producer.disk.halt_after(step);
            producer.outbox.replace_held(producer.outbox.held(), producer.chain.capsule(), &[gathered]).ok();
        } else {
            producer.outbox.let_go();
            producer.disk.halt_after(step);
            producer.release(producer.outbox.end()).ok();
        }
        let producer = producer.restart(1);
        producer.outbox.let_go();
        let is_needed = producer.ids().iter().any(|&it| it != id);
        let log = Log::open(&producer.disk, "blocks", name).unwrap();
        let capsules =
            log.reader(0, u64::MAX).map(Result::unwrap).filter(|it| it.kind == entry::CAPSULE).count();
        assert_eq!((capsules, producer.outbox.lost()), (2 * usize::from(is_needed), 0), "{is_held}, {step}");
        assert!(!is_held || !producer.ids().is_empty());
    }
}

#[test]
fn no_one_sector_has_both_copies_of_a_capsule() {
    for sector in 0..3 {
        let mut producer = Producer::new();
        producer.save(&[20_000]).unwrap();
        producer.zero(&producer.log_path(), sector * 4096..(sector + 1) * 4096);
        let ids = producer.save(&[10]).unwrap();
        assert_eq!(producer.ids().last(), ids.last(), "sector {sector}");
    }
}

#[test]
fn no_save_rests_on_a_capsule_that_is_damaged_though_nothing_has_read_it() {
    let mut producer = Producer::new();
    producer.save(&[20_000]).unwrap();
    producer.zero(&producer.log_path(), 0..16_384);
    let ids = producer.save(&[10]).unwrap();
    assert_eq!(producer.restart(1).ids(), ids);
}

#[test]
fn no_save_rests_on_a_capsule_that_was_found_damaged() {
    let mut producer = Producer::new();
    producer.outbox.expect_saves_under(Some(producer.chain.capsule().id())).unwrap();
    producer.save(&[10]).unwrap();
    let (path, len) = producer.files().remove(0);
    producer.zero(&path, 0..len);
    producer.release(producer.outbox.end()).unwrap();
    let ids = producer.save(&[10]).unwrap();
    assert_eq!(producer.ids(), ids);
}

/// Leaves a backlog, and then a log with only its capsule.
fn tear_the_first_write_to_a_log(seed: u64) -> (Producer, Vec<ObjectId>) {
    let mut producer = Producer::on(MemDisk::with_seed(seed), 0);
    let ids = producer.save(&[10]).unwrap();
    let reach = producer.outbox.notes.reach();
    producer.hold(1);
    let (path, len) = producer.files().remove(1);
    producer.disk.open(&path).unwrap().truncate(len - 50).unwrap();
    producer.outbox.notes.set_reach(reach).unwrap();
    (producer, ids)
}

#[test]
fn a_log_whose_first_write_was_torn_shares_its_number_with_no_other() {
    let (producer, ids) = tear_the_first_write_to_a_log(0);
    let mut producer = producer.restart(1);
    let ids = [ids, producer.hold(1)].concat();
    assert_eq!(producer.files().len(), 2);
    assert_eq!(producer.ids(), ids);
}

#[test]
fn two_logs_that_an_earlier_version_gave_one_number_lose_nothing() {
    for seed in 0..8 {
        let (producer, ids) = tear_the_first_write_to_a_log(seed);
        let (twin, torn) = (LogName::list(&producer.disk, DIR).unwrap()[1], producer.files().remove(1).0);
        producer.disk.rename(&torn, "outbox/away").unwrap();
        let mut producer = producer.restart(1);
        let ids = [ids, producer.hold(1)].concat();
        producer.disk.rename("outbox/away", &twin.path(DIR)).unwrap();

        let producer = producer.restart(2);
        assert_eq!((producer.ids(), producer.outbox.lost()), (ids, 0), "seed {seed}");
    }
}

#[test]
fn held_objects_that_the_cursor_has_passed_cannot_be_replaced() {
    let mut producer = Producer::new();
    let (_, gathered) = (producer.hold(5), producer.seal(60).unwrap());
    producer.release(producer.outbox.end() - 1).unwrap();
    producer.outbox.replace_held(producer.outbox.held(), producer.chain.capsule(), &[gathered]).unwrap_err();
}

#[test]
fn a_second_power_cut_is_no_rot_though_the_first_took_a_commit_record() {
    let mut producer = Producer::new();
    producer.save(&[10]).unwrap();
    let reach = producer.outbox.notes.reach();
    producer.save(&[10]).unwrap();
    let (path, len) = producer.files().remove(0);
    producer.disk.open(&path).unwrap().truncate(len - 20).unwrap();
    producer.outbox.notes.set_reach(reach).unwrap();
    let producer = producer.restart(1);

    let len = producer.files()[0].1;
    producer.zero(&path, len..len + 5000);
    let producer = producer.restart(2);
    assert_eq!((producer.ids().len(), producer.outbox.lost()), (2, 0));
}

#[test]
fn an_unconfirmed_end_that_cannot_be_read_is_not_cut_off() {
    let mut producer = Producer::new();
    producer.save(&[10]).unwrap();
    let reach = producer.outbox.notes.reach();
    producer.save_over_a_bad_sector();
    producer.outbox.notes.set_reach(reach).unwrap();
    let (end, files) = (producer.outbox.end(), producer.files());
    let producer = producer.restart(1);
    assert_eq!((producer.outbox.end(), producer.files()), (end, files));
}

#[test]
fn a_trail_that_a_start_has_completed_outlasts_the_log_that_it_came_from() {
    let mut producer = Producer::new();
    producer.save(&[10]).unwrap();
    // As a kill between the save's two fsyncs leaves it.
    producer.outbox.notes.set_trail(&Trail::default()).unwrap();
    let saved = Dot::own(producer.chain.capsule().id(), 1);
    let producer = producer.restart(1);
    producer.outbox.recover_trail();
    producer.release(producer.outbox.end()).unwrap();
    assert!(producer.restart(2).outbox.with_trail(|trail| trail.has(saved)));
}

#[test]
fn a_trail_that_a_failed_fsync_dropped_is_written_again_before_its_log_goes() {
    let mut producer = Producer::new();
    producer.save(&[10]).unwrap();
    producer.disk.refuse_next_sync("outbox/cursor");
    assert!(matches!(producer.save(&[10]), Err(Error::Unconfirmed)));
    producer.release(producer.outbox.end()).unwrap();
    let saved = Dot::own(producer.chain.capsule().id(), 2);
    assert!(producer.restart(1).outbox.with_trail(|trail| trail.has(saved)));
}

#[test]
fn a_write_that_the_disk_dropped_before_a_kill_stops_no_start() {
    let mut producer = Producer::new();
    let ids = producer.save(&[10]).unwrap();
    producer.disk.refuse_next_sync(&producer.log_path());
    assert_eq!(producer.restart(1).ids(), ids);
}

#[test]
fn a_note_is_durable_though_another_threads_fsync_was_told_of_its_failure() {
    let producer = Producer::new();
    let notes = &producer.outbox.notes;
    notes.set_let_go(7).unwrap();
    producer.disk.refuse_next_sync("outbox/cursor");
    notes.0.sync().unwrap_err();
    notes.0.sync().unwrap();
    assert_eq!(producer.restart(1).outbox.notes.let_go(), 7);
}

#[test]
fn a_bad_sector_in_the_cursor_stops_nothing_even_on_a_full_disk() {
    for (offset, is_full, is_restarted) in (0..8).map(|it| (it % 2 * 4096, it & 2 != 0, it & 4 != 0)) {
        let mut producer = Producer::new();
        producer.save(&[10]).unwrap();
        producer.release(producer.outbox.end()).unwrap();
        let ids = producer.save(&[50_000]).unwrap();
        producer.disk.spoil_sector("outbox/cursor", offset);
        // A file has the whole of its last block.
        let used = producer.files().iter().map(|(_, len)| len).sum::<u64>() + 8192;
        producer.disk.set_capacity(is_full.then_some(used));

        let mut producer = if is_restarted { producer.restart(1) } else { producer };
        assert_eq!(producer.ids(), ids);
        producer.release(producer.outbox.end()).unwrap();
        let ids = producer.save(&[10]).unwrap();
        let producer = producer.restart(2);
        assert_eq!((producer.ids(), producer.outbox.lost()), (ids, 0));
    }
}

#[test]
fn a_bad_sector_at_the_end_of_a_log_refuses_one_save_at_most() {
    let mut producer = Producer::new();
    producer.save(&[10]).unwrap();
    let (path, len) = producer.files().remove(0);
    producer.disk.spoil_sector(&path, len);
    let ids = producer.save(&[10]).or_else(|_| producer.save(&[10])).unwrap();
    assert_eq!(producer.ids().last(), ids.last());
}

#[test]
fn a_body_that_was_deleted_with_proof_does_not_pass_for_rot_once_that_proof_is_gone() {
    let mut producer = Producer::new();
    let start = producer.outbox.end();
    producer.save(&[LARGE, LARGE]).unwrap();
    let ids = producer.save_over_a_bad_sector();
    producer.release(start + 1).unwrap();
    let producer = producer.restart(2);
    producer.release(producer.outbox.end()).unwrap();
    producer.outbox.review();

    producer.landed.lock().clear();
    producer.disk.mend_reads();
    let producer = producer.restart(1);
    assert_eq!(Vec::from_iter(producer.send_strays().into_values()), ids);
    assert_eq!((producer.files(), producer.outbox.lost()), (vec![], 0));
}

#[test]
fn nor_does_it_after_a_crash_at_any_step_of_setting_its_log_aside() {
    for step in 0..60 {
        let mut producer = Producer::new();
        let start = producer.outbox.end();
        producer.save(&[10, LARGE, 10, 10]).unwrap();
        producer.release(start + 3).unwrap();
        producer.landed.lock().clear();
        producer.disk.halt_after(step);
        if let Ok(outbox) =
            Outbox::open(Arc::new(producer.disk.clone()), MESH, &mut SeededEntropy::new([9; 32]))
        {
            outbox.clear_released().ok();
            outbox.review();
        }
        let producer = producer.restart(1);
        producer.outbox.review();
        assert_eq!(producer.outbox.lost(), 0, "step {step}");
    }
}

#[test]
fn an_old_write_off_hides_no_new_loss_after_the_cursor_is_lost() {
    let mut producer = Producer::new();
    producer.save_over_a_bad_sector();
    producer.release(producer.outbox.end()).unwrap();
    assert_eq!(producer.outbox.write_off().unwrap(), 1);
    producer.zero("outbox/cursor", 0..8192);

    let mut producer = producer.restart(1);
    producer.save(&[10, 20_000, 10]).unwrap();
    let (path, len) = producer.files().remove(0);
    producer.zero(&path, len - 10_000..len - 9_000);
    producer.outbox.forget_read_ahead();
    assert_eq!((producer.ids().len(), producer.outbox.lost_not_written_off()), (2, 1));
}

#[test]
fn a_bad_sector_in_the_cursor_and_a_spell_of_read_errors_leave_no_gap() {
    let mut producer = Producer::new();
    let ids = producer.save(&[10, 20_000]).unwrap();
    let (path, end) = (producer.log_path(), producer.outbox.end());
    producer.disk.spoil_sector("outbox/cursor", 0);
    producer.disk.fail_reads(&path, Some((0, std::io::ErrorKind::InvalidData)));
    let producer = producer.restart(1);
    assert_eq!(producer.outbox.end(), end);

    producer.disk.fail_reads(&path, None);
    assert_eq!((producer.ids(), producer.outbox.lost()), (ids, 0));
}

#[test]
fn a_gap_that_a_start_had_to_leave_is_no_loss_once_the_log_reads_unless_its_end_has_rotted() {
    for case in 0..16 {
        let [saves, is_passed, restarts, rots] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut producer = Producer::new();
        let mut ids = producer.save(&[10, 20_000]).unwrap();
        let (path, end) = (producer.log_path(), producer.outbox.end());
        producer.zero("outbox/cursor", 0..8192);
        producer.disk.fail_reads(&path, Some((0, ErrorKind::InvalidData)));
        let mut producer = producer.restart(1);
        let gap = end..producer.outbox.end();
        ids.extend(producer.save(&[10][..saves.into()]).unwrap());
        if is_passed {
            producer.release(producer.outbox.end()).unwrap();
        }

        let aside = path.replace('/', "/aside-");
        let path = if producer.disk.open(&path).is_ok() { &path } else { &aside };
        producer.disk.fail_reads(path, None);
        if rots {
            producer.zero(path, 10_000..producer.disk.open(path).unwrap().size().unwrap());
        }
        let producer = if restarts { producer.restart(2) } else { producer };
        producer.release(producer.outbox.end()).unwrap();
        producer.send_strays();
        let producer = producer.restart(3);
        producer.outbox.review();
        assert_eq!(producer.outbox.lost() > 0, rots, "{case}");
        assert_eq!(producer.outbox.unused(), Vec::from_iter((!rots).then_some(gap)), "{case}");
        assert!(rots || ids.iter().all(|id| producer.landed.lock().contains(id)), "{case}");
    }
}

#[test]
fn a_backup_that_is_copied_over_the_folder_makes_no_loss_and_hides_none() {
    for (has_backlog, has_loss, has_vanished) in (0..8).map(|it| (it & 1 != 0, it & 2 != 0, it & 4 != 0)) {
        let mut producer = Producer::new();
        producer.save(&[10]).unwrap();
        producer.release(producer.outbox.end() - u64::from(has_backlog)).unwrap();
        let read =
            |(path, _): (String, _)| (producer.disk.open(&path).unwrap().read_at(0, 1 << 20).unwrap(), path);
        let backup = Vec::from_iter(producer.disk.files().into_iter().map(read));
        producer.release(producer.outbox.end()).unwrap();
        producer.save(&[10, LARGE, 10]).unwrap();
        if has_loss {
            producer.find_rot_in(producer.outbox.end() - 2);
        }
        producer.release(producer.outbox.end()).unwrap();
        let mut ids = producer.save(&[10]).unwrap();
        if has_vanished {
            producer.disk.remove(&producer.log_path()).unwrap();
            producer = producer.restart(2);
            ids = producer.save(&[10]).unwrap();
        }
        for (bytes, path) in backup {
            producer.disk.create(&path).unwrap().write_at(0, &[&bytes]).unwrap();
        }
        let producer = producer.restart(1);
        let lost = u64::from(has_loss) + u64::from(has_vanished);
        assert_eq!((producer.ids(), producer.outbox.lost()), (ids, lost));
    }
}
