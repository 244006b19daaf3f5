//! The list of archives changes with no coordinator, and a removed admin can neither capture nor stop it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_roster::{Deed, Record, Roster};
use blindmesh_seal::{Heads, MachineId};
use blindmesh_sync::wire::{Bulletin, Message, Piece, Stage, Step, Vote};
use blindmesh_sync::{Certainty, Obstacle, Purpose, Scope};

const SECOND: Duration = Duration::from_secs(1);

fn id(who: Who) -> MachineId {
    CAST.signers[who].id()
}

fn spares(count: usize) -> Vec<Who> {
    SPARES.take(count).collect()
}

fn admit(roster: &mut Roster, by: Who, machines: &[Who]) {
    let requests = Vec::from_iter(machines.iter().map(|&who| CAST.requests[who].clone()));
    roster.admit(&CAST.signers[by], &requests, machines == [COLLEAGUE]).unwrap();
}

fn without(roster: &mut Roster, machines: &[Who]) {
    roster.remove(&CAST.signers[ADMIN], machines.iter().map(|&who| distrust(who)).collect()).unwrap();
}

fn restate_with(roster: &mut Roster, archives: &[Who]) {
    let stay = Vec::from_iter(archives.iter().chain(&[ADMIN, GATEWAY]).map(|&who| id(who)));
    roster.restate(&CAST.recovery.signer(), &stay, Vec::new()).unwrap();
}

/// A mesh with an admin, a gateway and no archives.
fn founded() -> Roster {
    let recovery = &CAST.recovery;
    let mut roster =
        Roster::found(&recovery.signer(), recovery.sealing_key(), &CAST.requests[ADMIN]).unwrap();
    admit(&mut roster, ADMIN, &[GATEWAY]);
    roster
}

/// The same, as a release from before there were lists founded it.
fn founded_long_ago() -> Roster {
    let (recovery, deed) = (CAST.recovery.signer(), Deed::Found { recovery: CAST.recovery.sealing_key() });
    let founding = Record::sign(&recovery, Heads::default(), deed).unwrap();
    let mut roster = Roster::from_records(recovery.mesh(), [&founding.bytes()[..]].into_iter()).unwrap();
    roster.admit(&recovery, &CAST.requests[ADMIN..=ADMIN], true).unwrap();
    admit(&mut roster, ADMIN, &[GATEWAY]);
    roster
}

/// Running archives that are the mesh's first list, and that hold one announced object.
fn mesh_of(archives: &[Who]) -> Ring {
    let mut roster = founded();
    admit(&mut roster, ADMIN, archives);
    let mut ring = Ring::under(roster, archives.iter().copied(), |_| {});
    assert!(write(&mut ring));
    ring
}

/// Signs a change, hands it to one archive, and gives the mesh time.
fn change(ring: &mut Ring, through: Who, deed: impl FnOnce(&mut Roster)) {
    deed(&mut ring.roster);
    let (now, roster) = (ring.now, ring.roster.clone());
    ring.engine(through).add_roster(now, &roster).unwrap();
    ring.run_for(5 * SECOND);
}

fn join(ring: &mut Ring, through: Who, archives: &[Who]) {
    change(ring, through, |roster| admit(roster, ADMIN, archives));
    archives.iter().for_each(|&archive| ring.start(archive, |_| {}));
    ring.run_for(10 * SECOND);
}

/// Whether a gateway's next object is announced.
fn write(ring: &mut Ring) -> bool {
    ring.start(GATEWAY, |_| {});
    ring.save(GATEWAY);
    let now = ring.now;
    ring.engine(GATEWAY).await_announced(now);
    ring.run_for(30 * SECOND);
    ring.stop(GATEWAY);
    ring.announced.pop() == Some(true)
}

/// How many objects a running laptop finds, if its read is certain.
fn read_on(ring: &mut Ring, laptop: Who) -> Option<u64> {
    let now = ring.now;
    ring.engine(laptop).call_roll(now, Purpose::Read, Scope::All, None);
    ring.run_for(15 * SECOND);
    let roll = ring.rolls.pop().expect("a roll call ends");
    let objects = roll.announced.values().flatten().map(|it| it.run.end - it.run.start).sum();
    (roll.certainty != Certainty::Uncertain).then_some(objects)
}

/// The same for one that has just joined with this ticket.
fn read_from(ring: &mut Ring, ticket: &Roster) -> Option<u64> {
    let latest = std::mem::replace(&mut ring.roster, ticket.clone());
    ring.start(ADMIN, |_| {});
    ring.roster = latest;
    let objects = read_on(ring, ADMIN);
    ring.stop(ADMIN);
    objects
}

fn read(ring: &mut Ring) -> Option<u64> {
    read_from(ring, &ring.roster.clone())
}

fn live(ring: &mut Ring, on: Who, among: impl IntoIterator<Item = Who>) -> Vec<Who> {
    among.into_iter().filter(|&who| ring.engine(on).is_on_a_live_list(id(who))).collect()
}

fn alert(ring: &mut Ring, on: Who, code: &str) -> Option<String> {
    let now = ring.now;
    ring.engine(on).status(now).alerts.into_iter().find(|it| it.code == code).map(|it| it.message)
}

#[test]
fn a_mesh_that_doubles_can_be_read_and_written_however_few_of_the_new_archives_have_started() {
    let archives = spares(6);
    let (old, new) = archives.split_at(3);
    let mut ring = mesh_of(old);
    change(&mut ring, old[0], |roster| admit(roster, ADMIN, new));
    for (objects, &archive) in (2..).zip(new) {
        ring.start(archive, |_| {});
        ring.run_for(10 * SECOND);
        assert!(write(&mut ring), "object {objects} is not announced");
        assert_eq!(read(&mut ring), Some(objects));
    }
    assert_eq!(live(&mut ring, old[0], SPARES), archives);
}

#[test]
fn a_mesh_grows_one_archive_at_a_time_and_can_be_read_at_every_size() {
    let mut ring = Ring::under(founded(), [], |_| {});
    let archives = spares(7);
    for (count, &archive) in (1..).zip(&archives) {
        admit(&mut ring.roster, ADMIN, &[archive]);
        ring.start(archive, |_| {});
        ring.run_for(10 * SECOND);
        assert!(count < 3 || write(&mut ring), "{count} archives");
        assert_eq!(read(&mut ring), Some(u64::saturating_sub(count, 2)), "{count} archives");
    }
    assert_eq!(live(&mut ring, archives[0], SPARES), archives);
}

#[test]
fn what_was_announced_outlasts_every_archive_of_its_list() {
    let all = spares(6);
    let (old, new) = all.split_at(3);
    let mut ring = mesh_of(old);
    join(&mut ring, old[0], new);
    for &archive in old {
        change(&mut ring, new[0], |roster| without(roster, &[archive]));
        ring.stop(archive);
    }
    assert_eq!(live(&mut ring, new[0], SPARES), new);
    // A new laptop starts from the founder's list, of which nobody is left.
    assert_eq!(read(&mut ring), Some(1));
}

#[test]
fn a_laptop_with_an_old_list_does_not_miss_what_only_the_new_one_has() {
    let all = spares(9);
    let (old, new) = all.split_at(3);
    let mut ring = mesh_of(old);
    let ticket = ring.roster.clone();
    join(&mut ring, old[0], new);
    old.iter().for_each(|&archive| ring.stop(archive));
    assert!(write(&mut ring));
    new.iter().for_each(|&archive| ring.stop(archive));
    old.iter().for_each(|&archive| ring.resume(archive));
    assert_eq!(read_from(&mut ring, &ticket), None);
    new[..3].iter().for_each(|&archive| ring.resume(archive));
    assert_eq!(read_from(&mut ring, &ticket), Some(2));
}

#[test]
fn archives_that_never_start_stop_nothing() {
    let all = spares(12);
    let mut ring = mesh_of(&all[..3]);
    change(&mut ring, all[0], |roster| admit(roster, ADMIN, &all[3..]));
    assert_eq!(live(&mut ring, all[0], SPARES), &all[..3]);
    assert!(write(&mut ring));
    assert_eq!(read(&mut ring), Some(2));
    ring.run_for(60 * SECOND);
    assert!(alert(&mut ring, all[0], "list_unsettled").is_some_and(|it| it.contains("archive-12")));
}

#[test]
fn two_admins_change_the_list_at_once() {
    let all = spares(10);
    let mut ring = mesh_of(&all[..6]);
    change(&mut ring, all[0], |roster| admit(roster, ADMIN, &[COLLEAGUE]));
    let (mut one, mut other, now) = (ring.roster.clone(), ring.roster.clone(), ring.now);
    admit(&mut one, COLLEAGUE, &all[6..8]);
    without(&mut other, &all[..1]);
    admit(&mut other, ADMIN, &all[8..]);
    for (roster, through, new) in [(one, all[1], &all[6..8]), (other, all[5], &all[8..])] {
        ring.engine(through).add_roster(now, &roster).unwrap();
        ring.roster = roster;
        new.iter().for_each(|&archive| ring.start(archive, |_| {}));
    }
    ring.run_for(10 * SECOND);
    for &archive in &all[1..] {
        assert_eq!(live(&mut ring, archive, SPARES), &all[1..]);
        let now = ring.now;
        assert!(!ring.engine(archive).is_handing_over(now));
    }
    assert_eq!(read(&mut ring), Some(1));
}

#[test]
fn thirteen_dead_archives_of_thirty_are_removed_by_the_rest_just_after_they_restart() {
    let all = spares(30);
    let (dead, rest) = all.split_at(13);
    let mut ring = mesh_of(&all);
    dead.iter().for_each(|&archive| ring.stop(archive));
    rest.iter().for_each(|&archive| ring.restart(archive));
    ring.run_for(30 * SECOND);
    assert!(
        alert(&mut ring, rest[0], "quorum_at_risk")
            .is_some_and(|it| it.contains("only 1 more can be spared"))
    );
    change(&mut ring, rest[0], |roster| without(roster, dead));
    assert_eq!(live(&mut ring, rest[0], SPARES), rest);
    assert_eq!(alert(&mut ring, rest[0], "quorum_at_risk"), None);
    assert_eq!(read(&mut ring), Some(1));
}

#[test]
fn a_dead_archive_of_three_is_replaced_and_its_successor_signs_before_it_is_removed() {
    let all = spares(4);
    let mut ring = mesh_of(&all[..3]);
    ring.stop(all[0]);
    join(&mut ring, all[1], &all[3..]);
    assert!(!write(&mut ring), "the old list has only two");
    assert_eq!(ring.replicated.len(), 2);
    let now = ring.now;
    assert_eq!(ring.engine(all[1]).obstacle_to_removing(now, &[id(all[0])]), None);
    change(&mut ring, all[1], |roster| without(roster, &all[..1]));
    assert!(write(&mut ring));
    assert_eq!(read(&mut ring), Some(3));
}

#[test]
fn without_a_quorum_the_list_is_handed_over_only_once_every_silent_archive_is_removed() {
    let all = spares(7);
    let mut ring = mesh_of(&all);
    all[..3].iter().for_each(|&archive| ring.stop(archive));
    ring.run_for(30 * SECOND);
    let now = ring.now;
    assert!(matches!(ring.engine(all[6]).obstacle_to_removing(now, &[id(all[0])]), Some(Obstacle::Dark(_))));
    change(&mut ring, all[6], |roster| without(roster, &all[..2]));
    assert!(!write(&mut ring));
    change(&mut ring, all[6], |roster| without(roster, &all[2..3]));
    assert_eq!(live(&mut ring, all[6], SPARES), &all[3..]);
    assert!(write(&mut ring));
    assert_eq!(read(&mut ring), Some(3));
}

#[test]
fn losing_half_of_the_archives_takes_the_recovery_key() {
    let all = spares(6);
    let (dead, rest) = all.split_at(3);
    let mut ring = mesh_of(&all);
    dead.iter().for_each(|&archive| ring.stop(archive));
    let now = ring.now;
    let leaving = Vec::from_iter(dead.iter().map(|&it| id(it)));
    assert_eq!(ring.engine(rest[0]).obstacle_to_removing(now, &leaving), Some(Obstacle::HalfWouldGo));
    change(&mut ring, rest[0], |roster| without(roster, dead));
    assert_eq!(read(&mut ring), None);
    assert!(alert(&mut ring, rest[0], "list_unsettled").is_some_and(|it| it.contains("recover restate")));
    change(&mut ring, rest[0], |roster| restate_with(roster, rest));
    assert_eq!(read(&mut ring), Some(1));
    assert_eq!(alert(&mut ring, rest[0], "list_unsettled"), None);
}

/// The thief's archives have all voted for its roster, and so has one of the mesh's, which hands that on.
fn show_forgery(ring: &mut Ring, liar: Who, victim: Who, forged: &Roster, voters: &[Who]) {
    let line = ring.break_in(liar, victim);
    let records = forged.records().map(|record| record.bytes().clone()).collect();
    ring.say(line, &Message::Records { records, heads: Some(forged.heads().clone()) });
    let vote = |step| voters.iter().map(move |&who| Vote::sign(&CAST.signers[who], step, forged.heads()));
    let votes = vote(Step::Proposal).chain(vote(Step::Completion)).collect();
    let stage = Stage { completed: Some(forged.heads().clone()), ..Stage::default() };
    ring.say(line, &Message::Lists(Bulletin { stage, votes, ..Bulletin::default() }));
    assert!(ring.engine(victim).roster().knows(forged.heads()));
}

#[test]
fn a_removed_admins_forty_archives_neither_capture_nor_stop_the_list() {
    let all = spares(47);
    let (honest, thiefs) = all.split_at(7);
    let mut ring = mesh_of(honest);
    change(&mut ring, honest[0], |roster| admit(roster, ADMIN, &[COLLEAGUE]));
    let (ticket, mut forged) = (ring.roster.clone(), ring.roster.clone());
    change(&mut ring, honest[0], |roster| without(roster, &[COLLEAGUE]));
    admit(&mut forged, COLLEAGUE, thiefs);
    let (liar, voters) = (honest[0], &[&honest[..2], thiefs].concat());
    ring.stop(liar);

    // A laptop that has not heard of the removal reaches only the thief's archives, which have nothing.
    let latest = std::mem::replace(&mut ring.roster, forged.clone());
    ring.slow_dials
        .extend(thiefs.iter().chain(&[ADMIN]).flat_map(|&from| honest.iter().map(move |&to| (from, to))));
    ring.slow_dials.extend(honest.iter().flat_map(|&from| thiefs.iter().map(move |&to| (from, to))));
    thiefs.iter().for_each(|&archive| ring.start(archive, |_| {}));
    ring.roster = ticket;
    ring.start(ADMIN, |_| {});
    show_forgery(&mut ring, liar, ADMIN, &forged, voters);
    ring.run_for(10 * SECOND);
    assert_eq!(read_on(&mut ring, ADMIN), None);

    ring.roster = latest;
    honest[1..].iter().for_each(|&archive| show_forgery(&mut ring, liar, archive, &forged, voters));
    ring.answer_dials();
    assert!(write(&mut ring));
    assert_eq!(read_on(&mut ring, ADMIN), Some(2));
    assert_eq!(live(&mut ring, ADMIN, SPARES), honest);
}

#[test]
fn a_restatement_ends_for_good_a_list_that_a_thief_had_swamped() {
    let all = spares(12);
    let (honest, thiefs) = all.split_at(4);
    let mut ring = mesh_of(honest);
    change(&mut ring, honest[0], |roster| admit(roster, ADMIN, &[COLLEAGUE]));
    let unswamped = ring.roster.clone();
    change(&mut ring, honest[0], |roster| admit(roster, COLLEAGUE, &thiefs[..6]));
    thiefs[..6].iter().for_each(|&archive| ring.start(archive, |_| {}));
    ring.run_for(10 * SECOND);
    let mut forged = std::mem::replace(&mut ring.roster, unswamped);
    thiefs[..6].iter().for_each(|&archive| ring.stop(archive));
    change(&mut ring, honest[0], |roster| without(roster, &[COLLEAGUE]));
    assert_eq!(read(&mut ring), None);

    // One archive is taken down the thief's fork before the restatement comes.
    admit(&mut forged, COLLEAGUE, &thiefs[6..7]);
    show_forgery(&mut ring, honest[0], honest[1], &forged, thiefs);
    assert_eq!(live(&mut ring, honest[1], [thiefs[6]]), [thiefs[6]]);
    change(&mut ring, honest[0], |roster| restate_with(roster, honest));
    assert_eq!(
        read(&mut ring),
        None,
        "the operator was not shown the archives that go, which could be honest"
    );
    ring.roster = ring.engine(honest[0]).roster().clone();
    change(&mut ring, honest[0], |roster| restate_with(roster, honest));
    ring.run_for(10 * SECOND);
    assert_eq!(read(&mut ring), Some(1));

    admit(&mut forged, COLLEAGUE, &thiefs[7..]);
    show_forgery(&mut ring, honest[0], honest[1], &forged, thiefs);
    assert!(write(&mut ring));
    assert_eq!(live(&mut ring, honest[1], SPARES), honest);
}

#[test]
fn a_second_admins_archives_announce_nothing_until_the_founder_has_heard_of_them() {
    let (mut roster, archives) = (founded(), spares(3));
    admit(&mut roster, ADMIN, &[COLLEAGUE]);
    admit(&mut roster, COLLEAGUE, &archives);
    let mut ring = Ring::under(roster, archives.iter().copied(), |_| {});
    assert!(!write(&mut ring));
    assert_eq!(ring.replicated.len(), 1);
    assert!(alert(&mut ring, archives[0], "list_unsettled").is_some_and(|it| it.contains("analyst-0")));
    ring.start(ADMIN, |_| {});
    ring.run_for(5 * SECOND);
    assert_eq!(read_on(&mut ring, ADMIN), Some(1));
    assert!(write(&mut ring));
}

#[test]
fn an_upgraded_mesh_makes_its_first_list_once_all_but_two_have_been_up_at_some_time() {
    let (mut roster, all) = (founded_long_ago(), spares(9));
    admit(&mut roster, ADMIN, &all);
    let mut ring = Ring::under(roster, all[..6].iter().copied(), |_| {});
    // No gateway passes its check yet, so this stands for what one had sent before the upgrade.
    let parcel = Thief::with_key(CAST.signers[GATEWAY].clone(), &ring.roster)
        .forge(0, None, 100)
        .parcel(blindmesh_sync::wire::Lane::Bulk);
    for &holder in &all[1..4] {
        let line = ring.break_in(all[8], holder);
        ring.write(line, &parcel);
        ring.run_for(SECOND);
        ring.hang_up(line);
    }
    assert!(!write(&mut ring));
    assert_eq!(read(&mut ring), None);
    ring.run_for(60 * SECOND);
    assert!(
        alert(&mut ring, all[1], "list_unsettled")
            .is_some_and(|it| it.contains("upgraded") && it.contains("archive-17"))
    );
    ring.stop(all[0]);
    all[1..6].iter().for_each(|&archive| ring.restart(archive));
    ring.start(all[6], |_| {});
    ring.run_for(20 * SECOND);
    assert_eq!(read(&mut ring), Some(1));
    assert!(write(&mut ring));
}

#[test]
fn an_archive_that_has_been_dark_for_a_week_is_named_to_a_laptop_that_was_shut() {
    static CLOCK_S: AtomicU32 = AtomicU32::new(1_000);
    let with_clock: fn(&mut blindmesh_sync::Config) =
        |config| config.clock = || Some(CLOCK_S.load(Ordering::Relaxed));
    let (mut roster, all) = (founded(), spares(4));
    admit(&mut roster, ADMIN, &all);
    let mut ring = Ring::under(roster, all[1..].iter().copied(), with_clock);
    ring.start(ADMIN, |_| {});
    ring.run_for(60 * SECOND);
    CLOCK_S.fetch_add(6 * 24 * 3600, Ordering::Relaxed);
    ring.run_for(SECOND);
    assert_eq!(alert(&mut ring, ADMIN, "quorum_at_risk"), None);
    CLOCK_S.fetch_add(24 * 3600, Ordering::Relaxed);
    ring.run_for(SECOND);
    assert!(
        alert(&mut ring, ADMIN, "quorum_at_risk").is_some_and(|it| it.ends_with("over a week: archive-9"))
    );
    ring.start(all[0], with_clock);
    ring.run_for(5 * SECOND);
    assert_eq!(alert(&mut ring, ADMIN, "quorum_at_risk"), None);
}

/// Starts a gateway on its old disk, has it save, and says whether that is replicated.
fn sends_after_start(ring: &mut Ring, was_clean: bool) -> bool {
    ring.start(GATEWAY, |_| {});
    if was_clean {
        ring.engine(GATEWAY).flush();
    }
    ring.restart(GATEWAY);
    let object = ring.save(GATEWAY);
    ring.run_for(60 * SECOND);
    ring.stop(GATEWAY);
    ring.replicated.contains(&object)
}

#[test]
fn a_gateway_that_starts_where_no_read_is_certain_sends_nothing_however_it_stopped() {
    let all = spares(7);
    let mut ring = mesh_of(&all);
    all[..3].iter().for_each(|&archive| ring.stop(archive));
    assert!(sends_after_start(&mut ring, false), "four that are sure make a certain read");
    all[3..].iter().for_each(|&archive| ring.restart(archive));
    assert!(!sends_after_start(&mut ring, false), "four that may have old disks do not");
    assert!(!sends_after_start(&mut ring, true), "its card may be an image of a clean stop");
    ring.resume(all[0]);
    assert!(sends_after_start(&mut ring, true));
}

#[test]
fn among_five_an_archive_that_may_have_an_old_disk_does_not_let_a_gateway_start() {
    let all = spares(5);
    let mut ring = mesh_of(&all);
    all[..2].iter().for_each(|&archive| ring.stop(archive));
    assert!(sends_after_start(&mut ring, false));
    ring.restart(all[2]);
    assert!(!sends_after_start(&mut ring, false));
}

#[test]
fn a_gateway_that_lost_power_sends_beside_archives_that_have_never_started() {
    let all = spares(12);
    let mut ring = mesh_of(&all[..3]);
    change(&mut ring, all[0], |roster| admit(roster, ADMIN, &all[3..]));
    ring.start(all[11], |_| {});
    assert!(sends_after_start(&mut ring, false));
}

#[test]
fn replacements_that_die_before_the_hand_over_can_be_removed_with_the_archive_that_they_were_for() {
    for failures in 1..=2 {
        let all = spares(4 + failures);
        let (dead, last) = (&all[2..3 + failures], all[3 + failures]);
        let mut ring = mesh_of(&all[..3]);
        ring.stop(dead[0]);
        for &replacement in &dead[1..] {
            join(&mut ring, all[0], &[replacement]);
            ring.stop(replacement);
        }
        join(&mut ring, all[0], &[last]);
        change(&mut ring, all[0], |roster| without(roster, dead));
        assert!(write(&mut ring), "{failures} failures");
        assert_eq!(read(&mut ring), Some(2));
        assert_eq!(live(&mut ring, last, SPARES), [all[0], all[1], last]);
    }
}

#[test]
fn a_gateway_gets_three_findings_at_its_start_and_leaves_an_archive_that_withholds_them() {
    let all = spares(9);
    let mut ring = mesh_of(&all);
    ring.stop(all[0]);
    let (withholder, delivered) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(0)));
    let counted = delivered.clone();
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Findings(_)) if withholder.get().is_none_or(|it| it == from) => {
            withholder.set(Some(from));
            Vec::new()
        }
        Some(Message::Findings(findings)) => {
            counted.set(counted.get() + findings.len());
            vec![sent]
        }
        _ => vec![sent],
    });
    assert!(sends_after_start(&mut ring, true));
    assert_eq!(delivered.get(), 3);
}

#[test]
fn more_proposals_than_can_be_live_do_not_keep_out_the_one_that_ends_them() {
    let all = spares(45);
    let mut ring = mesh_of(&all[..5]);
    ring.stop(all[0]);
    for &archive in &all[5..] {
        change(&mut ring, all[1], |roster| admit(roster, ADMIN, &[archive]));
        change(&mut ring, all[1], |roster| without(roster, &[archive]));
    }
    assert_eq!(read(&mut ring), Some(1));
    change(&mut ring, all[1], |roster| without(roster, &all[..1]));
    assert_eq!(live(&mut ring, all[1], SPARES), &all[1..5]);
}

#[test]
fn the_model_of_the_rule_finds_no_fault() {
    let model = concat!(env!("CARGO_MANIFEST_DIR"), "/../../experiments/model/quorum_model.py");
    let played = std::process::Command::new("python3").args(["-B", model, "check", "50"]).output().unwrap();
    assert!(played.status.success(), "{played:?}");
}

#[test]
fn a_wait_goes_on_to_another_archive_if_its_own_cannot_gather_three_signatures() {
    let all = spares(3);
    for (one, other) in [(all[0], all[1]), (all[1], all[2]), (all[2], all[0])] {
        let mut ring = mesh_of(&all);
        ring.start(GATEWAY, |_| {});
        ring.save_quietly(GATEWAY);
        ring.run_for(5 * SECOND);
        ring.slow_dials.extend([(one, other), (other, one)]);
        for line in ring.lines().into_iter().filter(|line| line.0 == one) {
            if ring.far_end(line).is_some_and(|far| far.0 == other) {
                ring.hang_up(line);
            }
        }
        ring.run_for(10 * SECOND);
        let now = ring.now;
        ring.engine(GATEWAY).await_announced(now);
        ring.run_for(30 * SECOND);
        assert_eq!(ring.announced, [true]);
    }
}

#[test]
fn a_hand_over_that_waits_for_an_archive_which_cannot_store_is_an_alert() {
    let all = spares(5);
    let (mut ring, full) = (mesh_of(&all[..4]), all[0]);
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Called { nonce, piece: Piece::Response(mut response, signature) }) if from == full => {
            response.is_kept = false;
            vec![frame(&Message::Called { nonce, piece: Piece::Response(response, signature) })]
        }
        _ => vec![sent],
    });
    join(&mut ring, all[1], &all[4..]);
    ring.run_for(60 * SECOND);
    assert!(alert(&mut ring, all[1], "list_unsettled").is_some_and(|it| it.contains("disk is full")));
}

#[test]
fn no_list_is_proposed_that_could_not_be_read_until_archives_start_which_never_do() {
    let (mut roster, all) = (founded(), spares(5));
    admit(&mut roster, ADMIN, &all[..3]);
    admit(&mut roster, ADMIN, &all[3..]);
    let mut ring = Ring::under(roster, all[..3].iter().copied(), |_| {});
    ring.run_for(30 * SECOND);
    assert!(write(&mut ring));
    assert_eq!(read(&mut ring), Some(1));
}

#[test]
fn a_gateway_starts_and_sends_to_the_last_of_three_archives_and_two_that_are_on_no_list_yet() {
    let all = spares(5);
    let mut ring = mesh_of(&all[..3]);
    all[..2].iter().for_each(|&archive| ring.stop(archive));
    join(&mut ring, all[2], &all[3..]);
    assert!(sends_after_start(&mut ring, false));
}

#[test]
fn a_gateway_starts_beside_a_dead_archive_its_replacement_and_spares_that_have_never_run() {
    let all = spares(7);
    let mut ring = mesh_of(&all[..3]);
    ring.stop(all[0]);
    ring.run_for(60 * SECOND);
    change(&mut ring, all[2], |roster| admit(roster, ADMIN, &all[3..6]));
    join(&mut ring, all[2], &all[6..]);
    assert!(sends_after_start(&mut ring, false));
}

#[test]
fn archives_that_have_never_run_do_not_use_up_all_that_a_list_can_spare() {
    let all = spares(6);
    let mut ring = mesh_of(&all[..4]);
    change(&mut ring, all[1], |roster| admit(roster, ADMIN, &all[4..]));
    ring.stop(all[0]);
    assert!(write(&mut ring));
    assert_eq!(read(&mut ring), Some(2));
}
