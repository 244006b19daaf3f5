//! What the schedule of witnesses promises, and what it costs.

use blindmesh_roster::Address;

use super::*;
use crate::limits::{JUNIORS_PER_SYNC, SENIOR_ADDRESSES, TURNS, TURNS_AFTER_DIAL};
use crate::publisher::schedule::{Outcome as Asked, Schedule};
use crate::publisher::witnesses::Witnesses;

/// Plays syncs in which every witness is asked with this outcome, and gives each one's witnesses.
fn play(kit: &Kit, schedule: &mut Schedule, syncs: u32, outcome: Asked) -> Vec<Vec<Address>> {
    let sync = |_| {
        let witnesses = schedule.begin_sync(&kit.roster);
        witnesses.iter().for_each(|witness| schedule.note(witness, outcome));
        witnesses
    };
    (0..syncs).map(sync).collect()
}

fn admit_archives(kit: &mut Kit, count: usize) {
    let requests = (0..count).map(|number| kit::request(&format!("more-{number}"), Role::Archive));
    kit.admit_beyond_limits(ADMIN, requests);
}

#[track_caller]
fn assert_asked_every(syncs: usize, addresses: &[Address], played: &[Vec<Address>]) {
    for address in addresses {
        assert!(played.windows(syncs).all(|window| window.iter().any(|sync| sync.contains(address))));
    }
}

#[test]
fn thirty_archives_are_heard_in_six_syncs_for_five_answers_each() {
    let (mut kit, mut schedule) = (Kit::new(ME), Schedule::default());
    admit_archives(&mut kit, 30 - ARCHIVES.len());
    let played = play(&kit, &mut schedule, 100, Asked::Heard);
    assert_asked_every(TURNS as usize, kit.roster.addresses(), &played);
    assert!(played.iter().all(|witnesses| witnesses.len() <= 5));
}

#[test]
fn a_sync_asks_for_no_more_answers_among_120_archives_than_among_thirty() {
    for (archives, most) in [(60, 5), (120, 5), (300, 13)] {
        let (mut kit, mut schedule) = (Kit::new(ME), Schedule::default());
        admit_archives(&mut kit, archives - ARCHIVES.len());
        let played = play(&kit, &mut schedule, 100, Asked::Heard);
        assert_asked_every(TURNS_AFTER_DIAL as usize, kit.roster.addresses(), &played);
        assert!(played.iter().all(|witnesses| witnesses.len() <= most), "{archives} archives");
    }
}

#[test]
fn each_of_a_thousand_more_archives_is_asked_within_the_bound_and_no_sync_has_much_more_than_its_share() {
    for outcome in [Asked::Dialled, Asked::Silent] {
        let (mut kit, mut schedule) = (Kit::new(ME), Schedule::default());
        admit_archives(&mut kit, 1_000);
        let played = play(&kit, &mut schedule, 100, outcome);
        assert_asked_every(TURNS_AFTER_DIAL as usize, kit.roster.addresses(), &played);
        assert!(played.iter().all(|witnesses| witnesses.len() <= 15 + 1_000 / TURNS_AFTER_DIAL as usize));
    }
}

#[test]
fn thousands_of_archives_are_called_a_few_at_a_time() {
    let mut gateway = Gateway::new();
    admit_archives(&mut gateway.kit, 5_000);
    gateway.restart();
    let conn = gateway.check_in(ARCHIVES[0]);
    let at_first = dials(&gateway.wait(SECOND, Some(conn))).len();
    assert!(at_first <= 2 * SENIOR_ADDRESSES);
    assert!(
        at_first + dials(&gateway.wait(20 * SECOND, Some(conn))).len() >= 5_000 / TURNS_AFTER_DIAL as usize
    );
}

/// Whom a gateway calls in so many syncs, if every call is cut after its handshake.
fn calls_that_are_cut(mut gateway: Gateway, syncs: u32) -> Vec<MachineId> {
    let conn = gateway.check_in(ARCHIVES[0]);
    let (witnesses, kit) = (&mut gateway.publisher.witnesses, &mut gateway.kit);
    let mut calls = Vec::new();
    for _ in 0..syncs {
        kit.advance(60 * SECOND);
        witnesses.on_sync(&mut kit.cx());
        kit.conns.get_mut(conn).unwrap().heard_at = kit.now;
        witnesses.take_unasked(&kit.cx(), false);
        witnesses.on_last_answers();
        witnesses.tick(&mut kit.cx(), false);
        for action in kit.take_actions(|action| matches!(action, Action::Dial { .. })) {
            let Action::Dial { dial, peer, .. } = action else { continue };
            witnesses.on_opened(&kit.cx(), dial, ConnId(u64::MAX));
            witnesses.end_call(&mut kit.cx(), dial);
            calls.push(peer);
        }
        witnesses.tick(&mut kit.cx(), false);
        kit.store.commit().unwrap();
        witnesses.tick(&mut kit.cx(), false);
    }
    calls
}

#[test]
fn an_archive_whose_calls_are_cut_at_once_is_called_at_every_sync() {
    let calls = calls_that_are_cut(Gateway::new(), TURNS_AFTER_DIAL);
    let count = calls.iter().filter(|&&peer| peer == kit::id(ARCHIVES[1])).count();
    assert!(count >= (TURNS_AFTER_DIAL - TURNS) as usize, "{count} calls");
}

#[test]
fn so_are_a_few_junior_ones_but_not_a_thiefs_hundreds() {
    let day = TURNS_AFTER_DIAL as usize;
    for (count, least, most) in [(1, day, 2 * day), (200, 0, 5 * 200 + 2 * day * JUNIORS_PER_SYNC)] {
        let mut gateway = Gateway::new();
        admit_archives(&mut gateway.kit, SENIOR_ADDRESSES - ARCHIVES.len() + count);
        let juniors =
            Vec::from_iter(gateway.kit.roster.addresses()[SENIOR_ADDRESSES..].iter().map(|it| it.archive));
        let calls = calls_that_are_cut(gateway, 2 * TURNS_AFTER_DIAL);
        let count = calls.iter().filter(|peer| juniors.contains(peer)).count();
        assert!((least..=most).contains(&count), "{count} calls");
    }
}

#[test]
fn a_thousand_archives_that_are_left_out_neither_delay_the_first_nor_make_a_sync_much_dearer() {
    let (mut kit, mut schedule) = (Kit::new(ME), Schedule::default());
    let stay = Vec::from_iter(kit.roster.members().map(|it| it.id));
    admit_archives(&mut kit, 1_000);
    kit.roster.restate(&kit::signer("recovery"), &stay, Vec::new()).unwrap();
    let played = play(&kit, &mut schedule, 600, Asked::Dialled);
    let (seniors, juniors) = kit.roster.addresses().split_at(SENIOR_ADDRESSES);
    assert_asked_every(TURNS_AFTER_DIAL as usize, seniors, &played);
    assert_asked_every(TURNS_AFTER_DIAL as usize + juniors.len() / JUNIORS_PER_SYNC, juniors, &played);
    assert!(played.iter().all(|witnesses| witnesses.len() <= 15));
}

#[test]
fn archives_that_are_gone_for_good_are_dialled_once_a_day_and_no_more() {
    let (kit, mut schedule) = (Kit::new(ME), Schedule::default());
    let played = play(&kit, &mut schedule, 2 * 365 * 24, Asked::Silent);
    assert_asked_every(TURNS_AFTER_DIAL as usize, kit.roster.addresses(), &played);
    assert!(played.concat().len() <= (2 * 365 + 1) * ARCHIVES.len());
}

#[test]
fn retired_archives_that_are_silent_keep_their_turns_and_take_them_in_few_syncs() {
    let (mut kit, mut schedule) = (Kit::new(ME), Schedule::default());
    admit_archives(&mut kit, 120);
    let retired = kit.roster.addresses()[ARCHIVES.len()..].to_vec();
    let targets = retired.iter().map(|it| Trust { machine: it.archive, tips: [].into() });
    kit.roster.remove(&kit::signer(ADMIN), targets.collect()).unwrap();
    let day = TURNS_AFTER_DIAL as usize;
    let played = play(&kit, &mut schedule, 4 * TURNS_AFTER_DIAL, Asked::Silent);
    assert_asked_every(day, &retired, &played);
    let counts = played[3 * day..].iter().map(|sync| sync.iter().filter(|it| retired.contains(it)).count());
    assert_eq!(Vec::from_iter(counts.filter(|&count| count > 0)), [32, 32, 29, 27]);
}

#[test]
fn a_call_that_is_cut_short_is_made_again_at_the_next_sync_but_only_once() {
    let (kit, mut schedule) = (Kit::new(ME), Schedule::default());
    let played = play(&kit, &mut schedule, TURNS_AFTER_DIAL, Asked::CutShort);
    for address in kit.roster.addresses() {
        let syncs = Vec::from_iter((0..played.len()).filter(|&sync| played[sync].contains(address)));
        assert_eq!(syncs, [syncs[0], syncs[0] + 1]);
    }
}

/// A gateway among six archives, which has an object to send, and has heard three since a start that followed a crash.
fn hearing_half() -> (Gateway, ConnId) {
    let mut publisher = Gateway::new();
    admit_archives(&mut publisher.kit, 1);
    let conn = start_hearing_half(&mut publisher);
    (publisher, conn)
}

fn start_hearing_half(publisher: &mut Gateway) -> ConnId {
    publisher.restart();
    publisher.save(100);
    let (conn, nonce) = publisher.connect(ARCHIVES[0]);
    publisher.answer(conn, nonce, &ARCHIVES[..3]);
    publisher.welcome(conn);
    conn
}

/// Answers each visit and inquiry in that time for these archives, which are all that reach each other, and says whether a page leaves.
fn publishes_within(seconds: u32, publisher: &mut Gateway, conn: ConnId, answering: &[&str]) -> bool {
    (0..seconds).any(|_| {
        publisher.kit.advance(SECOND);
        publisher.kit.conns.get_mut(conn).unwrap().heard_at = publisher.kit.now;
        publisher.publisher.tick(&mut publisher.kit.cx());
        for message in publisher.kit.sent(conn) {
            if let Message::Visit { challenge, .. } = message {
                challenge.into_iter().for_each(|nonce| publisher.answer(conn, nonce, answering));
                publisher.welcome(conn);
            } else if let Message::Inquiry(nonce) = message {
                let is_certain = 2 * answering.len() > publisher.kit.roster.archives().len();
                find(publisher, conn, nonce, &answering[..3], is_certain);
            }
        }
        !publisher.upload(conn).batches.is_empty()
    })
}

fn find(gateway: &mut Gateway, conn: ConnId, nonce: Nonce, archives: &[&str], is_certain: bool) {
    let heads = gateway.kit.roster.heads().clone();
    let search = if is_certain { Search::Certain } else { Search::Uncertain };
    let sign = |name: &&str| crate::wire::Finding::sign(&kit::signer(name), nonce, search, &heads);
    gateway.publisher.on_findings(&mut gateway.kit.cx(), conn, &Vec::from_iter(archives.iter().map(sign)));
}

#[test]
fn among_hundreds_of_archives_a_page_waits_for_three_certain_findings_on_its_own_nonce() {
    let mut gateway = Gateway::new();
    admit_archives(&mut gateway.kit, 295);
    gateway.restart();
    gateway.save(100);
    let conn = gateway.kit.connect(ARCHIVES[0]);
    gateway.publisher.begin_session(&mut gateway.kit.cx());
    let [Message::Visit { challenge: Some(challenge), .. }, Message::Inquiry(nonce)] =
        gateway.kit.sent(conn)[..]
    else {
        panic!("the inquiry goes with the first visit");
    };
    let seniors = gateway.kit.roster.addresses()[..SENIOR_ADDRESSES].iter();
    let seniors = Vec::from_iter(seniors.map(|it| gateway.kit.roster.name_of(it.archive).to_string()));
    gateway.answer(conn, challenge, &Vec::from_iter(seniors.iter().map(String::as_str)));
    gateway.welcome(conn);
    find(&mut gateway, conn, challenge, &ARCHIVES[..3], true);
    let sent = gateway.upload(conn);
    assert!(sent.body_bytes > 0 && sent.batches.is_empty(), "only the page waits");
    find(&mut gateway, conn, nonce, &ARCHIVES[..3], true);
    assert!(!gateway.upload(conn).batches.is_empty());
}

#[test]
fn after_a_run_that_did_not_end_cleanly_no_page_leaves_until_most_archives_have_answered_however_long_that_takes()
 {
    let (mut publisher, conn) = hearing_half();
    assert!(!publishes_within(7_200, &mut publisher, conn, &ARCHIVES[..3]));
    assert!(matches!(publisher.publisher.alert(), Some((Fault::TooFewAnswer, _))));
    assert!(publishes_within(3_700, &mut publisher, conn, &ARCHIVES[..4]));
    assert_eq!(publisher.publisher.alert(), None);
}

#[test]
fn an_archive_is_not_left_for_findings_that_it_made_while_most_archives_were_dark() {
    let mut gateway = Gateway::new();
    admit_archives(&mut gateway.kit, 2);
    gateway.restart();
    gateway.save(100);
    let conn = gateway.kit.connect(ARCHIVES[0]);
    gateway.publisher.begin_session(&mut gateway.kit.cx());
    let [Message::Visit { challenge: Some(challenge), .. }, Message::Inquiry(nonce)] =
        gateway.kit.sent(conn)[..]
    else {
        panic!("the inquiry goes with the first visit");
    };
    gateway.answer(conn, challenge, &ARCHIVES[..3]);
    gateway.welcome(conn);
    find(&mut gateway, conn, nonce, &ARCHIVES[..3], false);
    gateway.answer(conn, challenge, &ARCHIVES[3..]);
    let is_inquiry = |message: &Message| matches!(message, Message::Inquiry(_));
    let asks_again = (0..30).any(|_| {
        let news = gateway.wait(SECOND, Some(conn));
        assert!(
            !news.iter().any(|news| matches!(news, News::Close { .. })),
            "what it has parked would be lost"
        );
        gateway.kit.sent(conn).iter().any(is_inquiry)
    });
    assert!(asks_again);
}

#[test]
fn an_archive_that_came_after_many_that_are_retired_is_asked_after_a_start() {
    let mut gateway = Gateway::new();
    admit_archives(&mut gateway.kit, 100);
    let last = gateway.kit.roster.addresses().last().unwrap().archive;
    let retired = gateway.kit.roster.addresses()[ARCHIVES.len()..].iter().filter(|it| it.archive != last);
    let retired = Vec::from_iter(retired.map(|it| Trust { machine: it.archive, tips: [].into() }));
    gateway.kit.roster.remove(&kit::signer(ADMIN), retired).unwrap();
    gateway.save(100);
    assert!(gateway.challenge(ARCHIVES[0]).1.witnesses.contains(&crate::statement::key_prefix(last)));
}

#[test]
fn no_page_leaves_on_the_word_of_a_thiefs_archives_until_each_that_is_out_has_been_dialled() {
    let (mut gateway, thiefs) = (Gateway::new(), ["thiefs-0", "thiefs-1", "thiefs-2"]);
    admit_archives(&mut gateway.kit, 600);
    let honest = Vec::from_iter(gateway.kit.roster.archives().map(|it| it.id));
    gateway.kit.admit_beyond_limits(ADMIN, thiefs.map(|name| kit::request(name, Role::Archive)));
    let targets = honest.iter().map(|&machine| Trust { machine, tips: [].into() });
    gateway.kit.roster.remove(&kit::signer(ADMIN), targets.collect()).unwrap();
    gateway.restart();
    gateway.save(100);
    let (conn, nonce) = gateway.connect(thiefs[0]);
    gateway.answer(conn, nonce, &thiefs);
    gateway.welcome(conn);
    let mut dialled = std::collections::BTreeSet::new();
    let has_left = (0..60).any(|_| {
        let at_once = dials(&gateway.wait(SECOND, Some(conn)));
        assert!(at_once.len() <= 4 * SENIOR_ADDRESSES);
        dialled.extend(at_once);
        !gateway.upload(conn).batches.is_empty()
    });
    assert!(has_left && dialled.into_iter().eq(honest));
}

#[test]
fn an_idle_gateway_asks_for_every_answer_at_its_start_only_if_it_stays_running() {
    for stays_running in [false, true] {
        let mut gateway = Gateway::new();
        gateway.kit.config.stays_running = stays_running;
        assert_eq!(gateway.challenge(ARCHIVES[0]).1.witnesses.len() == ARCHIVES.len(), stays_running);
    }
}

#[test]
fn a_link_that_drops_before_a_hanging_dial_is_given_up_still_lets_a_page_out() {
    let mut gateway = Gateway::new();
    gateway.restart();
    gateway.save(100);
    let spell = |_: &u32| {
        let (conn, nonce) = gateway.connect(ARCHIVES[0]);
        gateway.answer(conn, nonce, &ARCHIVES[..3]);
        gateway.welcome(conn);
        gateway.vouch(conn);
        gateway.wait(2 * SECOND, Some(conn));
        let has_left = !gateway.upload(conn).batches.is_empty();
        gateway.hang_up(conn);
        gateway.wait(10 * SECOND, None);
        has_left
    };
    let first = (0..20).find(spell);
    assert!(first.is_some_and(|spells| spells >= 8), "the page left in spell {first:?}");
}

#[test]
fn a_gateway_whose_card_refuses_a_removal_calls_every_archive_once_to_leave_it_there() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.wait(SECOND, Some(conn));
    gateway.kit.embargo = Some(crate::Embargo::Unstored);
    let mut dialled = dials(&gateway.wait(20 * SECOND, Some(conn)));
    dialled.sort();
    let mut archives = ARCHIVES.map(kit::id);
    archives.sort();
    assert_eq!(dialled, archives);
}

#[test]
fn a_laptops_first_page_waits_until_each_archive_has_answered_or_cannot_be_reached() {
    let mut laptop = Gateway::named(ADMIN);
    laptop.save(100);
    let (conn, nonce) = laptop.connect(ARCHIVES[0]);
    laptop.answer(conn, nonce, &ARCHIVES[..3]);
    laptop.welcome(conn);
    laptop.publisher.on_roster_read(&mut laptop.kit.cx(), true);
    let slow = laptop.kit.connect(ARCHIVES[3]);
    let heads = laptop.kit.conns.get_mut(slow).unwrap().their_heads.take();
    laptop.wait(10 * SECOND, Some(conn));
    assert!(laptop.upload(conn).batches.is_empty(), "a page left on the word of three");
    laptop.kit.conns.get_mut(slow).unwrap().their_heads = heads;
    laptop.wait(SECOND, Some(conn));
    assert!(!laptop.upload(conn).batches.is_empty());
}

#[test]
fn a_laptops_first_page_waits_for_a_certain_read_and_for_dials_that_hang() {
    for uncertain_reads in [0, 10] {
        let mut laptop = Gateway::named(ADMIN);
        laptop.save(100);
        let (conn, nonce) = laptop.connect(ARCHIVES[0]);
        laptop.answer(conn, nonce, &ARCHIVES[..3]);
        laptop.welcome(conn);
        laptop.publisher.tick(&mut laptop.kit.cx());
        assert!(laptop.kit.news().iter().any(|news| matches!(news, News::ReadRoster)));
        assert!(laptop.upload(conn).batches.is_empty());
        for _ in 0..uncertain_reads {
            laptop.publisher.on_roster_read(&mut laptop.kit.cx(), false);
            assert!(laptop.wait(5 * SECOND, Some(conn)).iter().any(|news| matches!(news, News::ReadRoster)));
            assert!(laptop.upload(conn).batches.is_empty());
            assert!(matches!(laptop.publisher.alert(), Some((Fault::TooFewAnswer, _))));
        }
        laptop.publisher.on_roster_read(&mut laptop.kit.cx(), true);
        if uncertain_reads == 0 {
            laptop.wait(4 * SECOND, Some(conn));
            assert!(
                laptop.upload(conn).batches.is_empty(),
                "a slow archive may be the only one with a removal"
            );
        }
        assert!(publishes_within(11, &mut laptop, conn, &ARCHIVES[..3]));
    }
}

#[test]
fn after_a_clean_stop_too_a_page_waits_for_a_certain_read() {
    let mut gateway = Gateway::new();
    gateway.publisher.flush(&mut gateway.kit.cx());
    admit_archives(&mut gateway.kit, 1);
    let conn = start_hearing_half(&mut gateway);
    assert!(!publishes_within(60, &mut gateway, conn, &ARCHIVES[..3]));
    assert!(publishes_within(60, &mut gateway, conn, &ARCHIVES[..4]));
}

#[test]
fn a_page_leaves_with_the_earliest_third_of_the_archives_dark_whichever_have_addresses() {
    for (archives, homes) in [(9, 3), (30, 10), (30, 18), (300, 100)] {
        let mut gateway = Gateway::new();
        admit_archives(&mut gateway.kit, archives - homes - ARCHIVES.len());
        let home = |name: String| {
            blindmesh_roster::Request::new(&kit::key(&name), Role::Archive, &name, None, None, None)
        };
        gateway
            .kit
            .admit_beyond_limits(ADMIN, (0..homes).map(|number| home(format!("home-{number}")).unwrap()));
        let roster = gateway.kit.roster.clone();
        let live = Vec::from_iter(
            roster.archives_by_seniority().skip(archives / 3).map(|it| roster.name_of(it).to_string()),
        );
        let live = Vec::from_iter(
            live.iter().map(|name| (name.as_str(), crate::statement::key_prefix(kit::id(name)))),
        );
        let nearest = [0, 1, 2].map(|number| live[number].0);
        gateway.restart();
        gateway.save(100);
        let conn = gateway.kit.connect(nearest[0]);
        gateway.publisher.begin_session(&mut gateway.kit.cx());
        let has_published = (0..300).any(|_| {
            for message in gateway.kit.sent(conn) {
                if let Message::Visit { challenge, witnesses, .. } = message {
                    let named =
                        live.iter().filter(|(_, prefix)| witnesses.iter().flatten().any(|it| it == prefix));
                    let answering = Vec::from_iter(nearest.into_iter().chain(named.map(|&(name, _)| name)));
                    challenge.into_iter().for_each(|nonce| gateway.answer(conn, nonce, &answering));
                    gateway.welcome(conn);
                } else if let Message::Inquiry(nonce) = message {
                    find(&mut gateway, conn, nonce, &nearest, true);
                }
            }
            gateway.wait(SECOND, Some(conn));
            gateway.publisher.witnesses.clearance().is_granted()
        });
        assert!(has_published, "{archives} archives, of which {homes} are homes");
    }
}

#[test]
fn with_half_the_archives_gone_no_number_of_starts_lets_a_page_out_but_removing_one_does() {
    let (mut gateway, mut conn) = hearing_half();
    let is_cleared = |gateway: &mut Gateway, conn| {
        publishes_within(30, gateway, conn, &ARCHIVES[..3]);
        gateway.publisher.witnesses.clearance().is_granted()
    };
    for _ in 0..2 * TURNS_AFTER_DIAL {
        assert!(!is_cleared(&mut gateway, conn));
        gateway.publisher.flush(&mut gateway.kit.cx());
        conn = start_hearing_half(&mut gateway);
    }
    let gone = Trust { machine: kit::id(ARCHIVES[4]), tips: [].into() };
    gateway.kit.roster.remove(&kit::signer(ADMIN), vec![gone]).unwrap();
    gateway.kit.conns.get_mut(conn).unwrap().their_heads = Some(gateway.kit.roster.heads().clone());
    assert!(is_cleared(&mut gateway, conn));
}

#[test]
fn syncs_while_the_link_is_down_cost_no_dial_and_use_up_no_turn() {
    let mut gateway = Gateway::new();
    let (conn, before) = gateway.challenge(ARCHIVES[0]);
    gateway.hang_up(conn);
    for _ in 0..100 {
        gateway.publisher.witnesses.on_sync(&mut gateway.kit.cx());
        gateway.kit.advance(3600 * SECOND);
        gateway.publisher.witnesses.tick(&mut gateway.kit.cx(), false);
    }
    assert!(gateway.kit.take_actions(|action| matches!(action, Action::Dial { .. })).is_empty());
    assert_eq!(gateway.challenge(ARCHIVES[0]).1.witnesses, before.witnesses);
}

/// An archive hangs up once a restatement has made room, and by then may have sent only the removal that goes ahead.
#[test]
fn a_gateway_that_is_stopped_comes_straight_back_when_its_archive_hangs_up() {
    for embargo in [None, Some(crate::Embargo::Awaited), Some(crate::Embargo::Flooded)] {
        let mut gateway = Gateway::new();
        let conn = gateway.check_in(ARCHIVES[0]);
        gateway.wait(SECOND, Some(conn));
        gateway.kit.embargo = embargo;
        gateway.hang_up(conn);
        assert_eq!(dials(&gateway.wait(SECOND, None)).is_empty(), embargo.is_none());
    }
}

#[test]
fn a_run_on_a_full_card_does_not_spare_the_next_its_check() {
    let mut gateway = Gateway::new();
    gateway.publisher.flush(&mut gateway.kit.cx());
    admit_archives(&mut gateway.kit, 1);
    let disk = gateway.kit.disk.clone();
    disk.set_capacity(Some(disk.files().iter().map(|(_, bytes)| bytes).sum()));
    gateway.restart();
    disk.set_capacity(None);
    let conn = start_hearing_half(&mut gateway);
    assert!(!publishes_within(60, &mut gateway, conn, &ARCHIVES[..3]));
}

/// Whom a gateway among 105 archives names or dials in the first sync after a start, in which it learns of one more.
fn asked_after_a_start(change: impl FnOnce(&mut crate::Config)) -> usize {
    let mut gateway = Gateway::new();
    (gateway.kit.config.stays_running, gateway.kit.config.clock) = (false, || Some(0));
    admit_archives(&mut gateway.kit, 100);
    gateway.restart();
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.wait(60 * SECOND, Some(conn));
    change(&mut gateway.kit.config);
    gateway.restart();
    gateway.kit.roster.admit(&kit::signer(ADMIN), &[kit::request("far", Role::Archive)], false).unwrap();
    gateway.publisher.on_roster_changed(&mut gateway.kit.cx());
    gateway.publisher.witnesses.take_unasked(&gateway.kit.cx(), false).unwrap().len()
}

#[test]
fn a_card_that_is_a_day_old_or_a_copy_asks_every_archive_at_its_start() {
    assert!(asked_after_a_start(|config| config.clock = || Some(3600)) <= 15);
    assert_eq!(asked_after_a_start(|config| config.clock = || Some(24 * 3600)), 106);
    assert_eq!(asked_after_a_start(|config| config.folder_made_ns = 1), 106);
}

#[test]
fn a_gateway_that_boots_from_one_image_with_a_stopped_clock_comes_to_ask_every_later_archive() {
    let mut gateway = Gateway::new();
    (gateway.kit.config.stays_running, gateway.kit.config.clock) = (false, || Some(0));
    admit_archives(&mut gateway.kit, 100);
    gateway.restart();
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.wait(60 * SECOND, Some(conn));
    let (image, mut later) = (gateway.kit.roster.clone(), gateway.kit.roster.clone());
    later.admit(&kit::signer(ADMIN), &[kit::request("far", Role::Archive)], false).unwrap();

    let mut unasked = Vec::from_iter(later.addresses()[SENIOR_ADDRESSES..].iter().map(|it| it.archive));
    // Nobody is heard in these starts, so the schedule on the disk stays as it is.
    for _ in 0..20 * TURNS_AFTER_DIAL {
        let mut witnesses = Witnesses::default();
        gateway.kit.roster = image.clone();
        witnesses.start(&mut gateway.kit.cx());
        gateway.kit.roster = later.clone();
        witnesses.on_roster_changed(&mut gateway.kit.cx());
        let asked = witnesses.take_unasked(&gateway.kit.cx(), false).unwrap();
        assert!(asked.len() < 25);
        unasked.retain(|archive| !asked.contains(archive));
    }
    assert_eq!(unasked, []);
}

#[test]
fn a_round_that_outlasts_several_intervals_leaves_their_turns_to_the_next() {
    let mut gateway = Gateway::new();
    admit_archives(&mut gateway.kit, 30 - ARCHIVES.len());
    gateway.kit.config.stays_running = false;
    gateway.restart();
    gateway.kit.advance(gateway.kit.config.sync_interval * TURNS);
    let conn = gateway.kit.connect(ARCHIVES[0]);
    let (witnesses, kit) = (&mut gateway.publisher.witnesses, &mut gateway.kit);
    let (heads, first) = (kit.roster.heads().clone(), witnesses.take_unasked(&kit.cx(), false).unwrap());
    witnesses.listen_to(&mut kit.cx(), conn);
    first.iter().for_each(|&archive| witnesses.on_answer(&kit.cx(), archive, &heads));
    // The next round is due, so a tick after the end would begin it.
    for _ in 0..3 {
        if !witnesses.is_done() {
            witnesses.tick(&mut kit.cx(), false);
            kit.store.commit().unwrap();
        }
    }
    assert!(witnesses.is_done());
    kit.advance(SECOND);
    witnesses.on_sync(&mut kit.cx());
    let second = witnesses.take_unasked(&kit.cx(), false).unwrap();
    assert!(
        kit.roster.addresses().iter().all(|it| second.contains(&it.archive) || first.contains(&it.archive))
    );

    // They are not overdue, so their answers are awaited before any is dialled.
    kit.conns.get_mut(conn).unwrap().heard_at = kit.now;
    witnesses.tick(&mut kit.cx(), false);
    assert!(kit.take_actions(|action| matches!(action, Action::Dial { .. })).is_empty());
}
