//! A few hundred seeds. `cargo run --release -p blindmesh-sim -- --seeds N` runs more.

fn play(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        if let Err(violation) = blindmesh_sim::run(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it: cargo run -p blindmesh-sim -- --replay {seed}");
        }
    }
}

#[test]
fn a_seed_replays_the_same_run() {
    let [first, again, other] = [1, 1, 2].map(|seed| blindmesh_sim::run(seed, false).unwrap());
    assert_eq!(first, again);
    assert_ne!(first.trace, other.trace);
}

#[test]
fn seeds_that_once_failed_keep_every_promise() {
    let lines = include_str!("once-failed.txt").lines().filter(|line| !line.starts_with('#'));
    play(lines.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap()));
}

#[test]
fn the_first_three_hundred_seeds_keep_every_promise() {
    std::thread::scope(|scope| {
        (0..6).for_each(|part| _ = scope.spawn(move || play(50 * part..50 * (part + 1))))
    });
}

#[test]
fn after_a_storm_that_took_a_region_each_sync_succeeds_though_its_connections_die() {
    for seed in 0..2 {
        if let Err(violation) = blindmesh_sim::run_region(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --region --replay {seed}");
        }
    }
}

#[test]
fn archives_that_tell_each_other_little_keep_every_promise() {
    for seed in 0..20 {
        if let Err(violation) = blindmesh_sim::run_crowd(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --crowd --replay {seed}");
        }
    }
}

#[test]
fn erasure_leaves_a_way_in_and_nothing_for_a_thief() {
    // These found torn and rotten seals that were left in the files. The last found a rotten rewrap that was not fetched again.
    let once_failed = [15, 61, 65, 69, 118, 175, 276, 382, 479, 495, 550, 4_321_580];
    let rewraps = (0..15).chain(5_000_001..5_000_011).chain(once_failed).map(|seed| {
        match blindmesh_sim::run_erasure(seed, false) {
            Ok(tally) => tally.rewraps,
            Err(violation) => panic!("seed {seed}: {violation}\nreplay it with --erasure --replay {seed}"),
        }
    });
    assert!(rewraps.sum::<u64>() > 0);
}

#[test]
fn a_hostile_archive_costs_time_and_nothing_else_whatever_tricks_it_draws() {
    // These found a claim of a queue that earned its two minutes again and again, and a drip that held up `sync` for good.
    // The last three found an alert that outlasted its end, and a `sync` that gave up on slow dials.
    for seed in [50, 109, 180, 199, 414, 4_102_195, 4_129_522, 4_156_093].into_iter().chain(0..30) {
        if let Err(violation) = blindmesh_sim::run_tricks(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --tricks --replay {seed}");
        }
    }
}

#[test]
fn no_mishap_of_an_outbox_loses_a_later_save() {
    // In the last, an archive has a batch on its disk that is not durable yet.
    for seed in (0..60).chain([73_000_520]) {
        if let Err(violation) = blindmesh_sim::run_mishaps(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --mishaps --replay {seed}");
        }
    }
}

#[test]
fn gateways_with_a_log_for_each_priority_keep_every_promise() {
    for seed in 0..40 {
        if let Err(violation) = blindmesh_sim::run_priorities(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --priorities --replay {seed}");
        }
    }
}

#[test]
fn the_handbook_ends_every_theft() {
    for seed in [720, 1024, 1157, 9163, 32943, 83_004_462].into_iter().chain(2_000..4_000) {
        if let Err(violation) = blindmesh_sim::run_theft(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --theft --replay {seed}");
        }
    }
}

#[test]
fn no_page_opens_to_a_thief_once_its_gateway_should_know_of_the_response() {
    // These found a flooded gateway whose requests queued behind the flood that it was passing on.
    // The last found an archive that sent a longer group of records than a gateway would hold.
    for seed in [9, 196, 701, 72_000_078].into_iter().chain(10..60) {
        if let Err(violation) = blindmesh_sim::run_siege(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --siege --replay {seed}");
        }
    }
}

#[test]
fn a_gateway_that_starts_in_an_old_mesh_hears_a_removal_whatever_a_thief_has_admitted_and_removed() {
    for seed in 0..12 {
        if let Err(violation) = blindmesh_sim::run_starts(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --starts --replay {seed}");
        }
    }
}

#[test]
fn archives_that_cut_a_publisher_off_hide_a_removal_for_at_most_ninety_seconds() {
    for seed in 0..12 {
        if let Err(violation) = blindmesh_sim::run_hiding(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --hiding --replay {seed}");
        }
    }
}

#[test]
fn every_gateway_that_can_reach_an_honest_archive_hears_the_response_to_a_theft() {
    // These found archives that hung up on each other over a recast role, a sync that ended before its turn was
    // on the disk, a round of dials that never came to an archive's true address, and an archive that hung up
    // on a gateway's call when the same gateway dialled again.
    let once_failed = [11, 356, 1680, 55809, 79600, 81555];
    for seed in once_failed.into_iter().chain(100..200) {
        if let Err(violation) = blindmesh_sim::run_eclipse(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --eclipse --replay {seed}");
        }
    }
}

#[test]
fn cards_that_fail_their_reads_lose_nothing() {
    for seed in 0..60 {
        if let Err(violation) = blindmesh_sim::run_cards(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --cards --replay {seed}");
        }
    }
}

/// Its end was stamped too early, or only another laptop still knew the stamp of its beginning.
#[test]
fn a_laptop_says_again_that_its_alert_has_ended() {
    for seed in [105, 2800, 60503, 61075] {
        if let Err(violation) = blindmesh_sim::run_cards(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --cards --replay {seed}");
        }
    }
}

#[test]
fn the_real_reader_gives_every_announced_write_or_refuses() {
    let tallies = (0..24).map(|seed| match blindmesh_sim::run_reads(seed, false) {
        Ok(tally) => (tally.user_reads, tally.refused_reads),
        Err(violation) => panic!("seed {seed}: {violation}\nreplay it with --reads --replay {seed}"),
    });
    let (answered, refused): (Vec<u64>, Vec<u64>) = tallies.unzip();
    // Each history ends with one read of a mesh that has healed.
    assert!(answered.iter().any(|&reads| reads > 1) && refused.iter().any(|&reads| reads > 0));
}

#[test]
fn a_certain_read_has_all_that_was_announced_across_splits_lost_disks_a_liar_and_changes_of_the_list() {
    let (mut announced, mut certain_reads) = (0, 0);
    for seed in 0..100 {
        match blindmesh_sim::run_quorums(seed, false) {
            Ok(tally) => {
                (announced, certain_reads) =
                    (announced + tally.announced, certain_reads + tally.certain_reads)
            }
            Err(violation) => panic!("seed {seed}: {violation}\nreplay it with --quorums --replay {seed}"),
        }
    }
    assert!(announced > 100 && certain_reads > 200, "{announced} announced, {certain_reads} certain");
}

#[test]
fn archives_in_a_rush_keep_every_promise() {
    let (mut announced, mut certain_reads) = (0, 0);
    for seed in 0..48 {
        match blindmesh_sim::run_rush(seed, false) {
            Ok(tally) => {
                (announced, certain_reads) =
                    (announced + tally.announced, certain_reads + tally.certain_reads)
            }
            Err(violation) => panic!("seed {seed}: {violation}\nreplay it with --rush --replay {seed}"),
        }
    }
    assert!(announced > 50 && certain_reads > 50, "{announced} announced, {certain_reads} certain");
}

#[test]
fn archives_that_keep_shares_keep_every_promise() {
    for seed in 0..40 {
        if let Err(violation) = blindmesh_sim::run_shares(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --shares --replay {seed}");
        }
    }
}

#[test]
fn a_read_from_archives_that_keep_shares_has_all_that_was_announced() {
    let reads = (0..6).map(|seed| match blindmesh_sim::run_reads_of_shares(seed, false) {
        Ok(tally) => tally.user_reads,
        Err(violation) => panic!("seed {seed}: {violation}\nreplay it with --shares --reads --replay {seed}"),
    });
    assert!(reads.sum::<u64>() > 0);
}

#[test]
fn whatever_is_confirmed_could_be_read_with_any_quorum() {
    let (mut confirmed, mut mended) = (0, 0);
    for seed in (0..40).chain([89, 165]) {
        match blindmesh_sim::run_confirming(seed, false) {
            Ok(tally) => (confirmed, mended) = (confirmed + tally.announced, mended + tally.mended_bases),
            Err(violation) => panic!("seed {seed}: {violation}\nreplay it with --confirming --replay {seed}"),
        }
    }
    assert!(confirmed > 400 && mended > 20, "{confirmed} confirmed, {mended} on a base that was mended");
}

#[test]
fn a_loss_is_told_on_a_forked_log_and_what_dark_archives_hold_is_never_called_lost() {
    let told = (0..30).map(|seed| match blindmesh_sim::run_proofs(seed, false) {
        Ok(tally) => tally.proved_losses,
        Err(violation) => {
            panic!("seed {seed}: {violation}\nreplay it with --losses --proofs --replay {seed}")
        }
    });
    assert!(told.sum::<u64>() > 30);
}

#[test]
fn what_every_archive_has_lost_is_sent_again_or_called_lost_and_an_outage_does_neither() {
    let (mut resent_bytes, mut proved) = (0, 0);
    for seed in 0..40 {
        match blindmesh_sim::run_losses(seed, false) {
            Ok(tally) => {
                (resent_bytes, proved) = (resent_bytes + tally.resent_bytes, proved + tally.proved_losses)
            }
            Err(violation) => panic!("seed {seed}: {violation}\nreplay it with --losses --replay {seed}"),
        }
    }
    assert!(
        resent_bytes > 20_000 && proved > 20,
        "{resent_bytes} bytes sent again, {proved} writes called lost"
    );
}

#[test]
fn a_certain_read_has_all_that_was_announced_across_first_lists_restored_founders_and_forced_removals() {
    for seed in 0..80 {
        if let Err(violation) = blindmesh_sim::run_lists(seed, false) {
            panic!("seed {seed}: {violation}\nreplay it with --lists --replay {seed}");
        }
    }
}
