//! What an archive concludes, and what it keeps, while it or its peers are late.

use blindmesh_store::Band;

use super::*;
use crate::Fault;
use crate::follower::Word;
use crate::limits::{BACKLOG_SPARING_BYTES, SILENCE};
use crate::wire::Overlaps;

const SECOND: Duration = Duration::from_secs(1);

impl Scene {
    /// Like `run_for`, but the first peer reads nothing. Gives the pings that wait for it, and the news.
    fn run_unread(&mut self, time: Duration) -> (Vec<u32>, Vec<News>) {
        let (unread, end) = (self.peers.remove(0), self.kit.now + time);
        let (mut pings, mut news) = (Vec::new(), Vec::new());
        while self.kit.now < end {
            self.run_for(STEP);
            news.extend(self.kit.news());
            let number = |sent| if let Message::Ping(number) = sent { Some(number) } else { None };
            pings.extend(self.kit.sent(unread).into_iter().filter_map(number));
        }
        self.peers.insert(0, unread);
        (pings, news)
    }
}

fn closes(news: &[News]) -> usize {
    news.iter().filter(|news| matches!(news, News::Close { .. })).count()
}

#[test]
fn an_archive_that_reads_a_question_and_later_pings_in_one_go_has_not_ignored_it() {
    let (mut scene, late) = (Scene::new(), id(ARCHIVES[1]));
    scene.claim(0, 1);
    while !scene.kit.news().iter().any(|news| matches!(news, News::Ask { .. })) {
        scene.run_for(STEP);
    }
    let (pings, _) = scene.run_unread(19 * SECOND);
    // Its heartbeats leave at once, and its answer waits for the disk.
    for number in pings {
        scene.follower.on_pong(&mut scene.kit.cx(), scene.peers[0], number, false).unwrap();
    }
    scene.run_for(2 * SECOND);
    assert!(!scene.follower.claims().is_discounted(late));

    // But it cannot put its answer off for ever.
    scene.run_for(120 * SECOND);
    assert!(scene.follower.claims().is_discounted(late));
}

#[test]
fn an_archive_hangs_up_on_nobody_for_a_time_in_which_it_was_not_listening() {
    let mut scene = Scene::new();
    scene.peers.iter().for_each(|&conn| scene.follower.ping(&mut scene.kit.cx(), conn));
    scene.kit.advance(2 * SILENCE);
    assert_eq!(closes(&scene.run_unread(SILENCE / 2).1), 0);
    assert_ne!(closes(&scene.run_unread(SILENCE).1), 0);
}

#[test]
fn a_peer_that_was_too_busy_to_answer_on_a_new_connection_gets_longer_on_the_next() {
    let mut scene = Scene::new();
    let lives = [(); 3].map(|()| {
        scene.lose(0);
        scene.peers[0] = scene.kit.connect(ARCHIVES[1]);
        scene.follower.ping(&mut scene.kit.cx(), scene.peers[0]);
        (1..200).find(|_| closes(&scene.run_unread(SECOND).1) > 0).expect("it is given up in the end")
    });
    assert!(lives[0] <= 6 && lives[1] > 10 && lives[2] > 20, "{lives:?}");
}

#[test]
fn hearsay_is_kept_only_if_it_is_news_and_from_only_a_few_of_those_who_tell_it() {
    let (mut scene, dark, producer) = (Scene::new(), id(ARCHIVES[1]), id(GATEWAYS[0]));
    scene.claim(0, 10);
    let mut kept_of = |end| {
        for sender in (0..100).map(|number| id(&format!("archive-{number}"))) {
            scene.follower.claims.hear_of(dark, Word { sender, witness: sender }, producer, &runs(end));
        }
        scene.follower.claims.get(dark).unwrap().hearsay().count()
    };
    assert_eq!([kept_of(10), kept_of(11)], [0, 3]);
    kept_of(12);
    assert_eq!(scene.follower.claims.runs(dark, producer), runs(12));
}

#[test]
fn questions_to_all_archives_do_not_pile_up_for_one_that_is_not_reading() {
    let mut scene = Scene::new();
    scene.kit.admit_beyond_limits(ADMIN, [crate::kit::request("archive-5", Role::Archive)]);
    for _ in 0..5_000 {
        scene.kit.advance(10 * SECOND);
        scene.follower.end_questions(&mut scene.kit.cx());
        scene.follower.ask_about(&mut scene.kit.cx(), id(GATEWAYS[0]));
    }
    let queued_bytes = scene.kit.cx().out.queued_bytes(scene.peers[0]);
    assert!((BACKLOG_SPARING_BYTES..BACKLOG_SPARING_BYTES + 100).contains(&queued_bytes), "{queued_bytes}");
}

#[test]
fn a_list_that_comes_again_changes_nothing_and_keeps_what_was_told_of_its_forks() {
    let (mut scene, archive, producer) = (Scene::of(ADMIN), id(ARCHIVES[1]), id(GATEWAYS[0]));
    let list = || vec![ProducerRuns { producer, runs: [runs(4), runs(5)].concat() }];
    scene.follower.take_claims(&mut scene.kit.cx(), archive, list(), true);
    let rivals = vec![Band::new(1..4, 1)];
    scene.follower.on_overlaps(archive, vec![(producer, Overlaps { rivals: rivals.clone(), repeated: 0 })]);
    let version = scene.follower.claims.version();
    scene.follower.take_claims(&mut scene.kit.cx(), archive, list(), true);
    assert_eq!(scene.follower.claims.get(archive).unwrap().rivals(producer), rivals);
    assert!(!scene.follower.claims.may_have_changed(producer, version));
}

#[test]
fn an_archive_whose_cold_store_is_down_stops_counting_but_is_believed_until_it_is_disproved() {
    let (mut scene, archive, producer) = (Scene::of(ADMIN), id(ARCHIVES[1]), id(GATEWAYS[0]));
    scene.claim(0, 10);
    let answer_for = |scene: &mut Scene, faults: &[Fault], reply: Reply| {
        scene.follower.on_room(&mut scene.kit.cx(), archive, 1 << 40, faults.iter().copied().collect());
        for _ in 0..100 {
            scene.run_for(SECOND);
            if scene.kit.news().iter().any(|news| matches!(news, News::Ask { asker: Asker::Audit(_), .. })) {
                scene.follower.on_audit_reply(&mut scene.kit.cx(), archive, Some(reply.clone()));
            }
        }
        (scene.follower.claims.counts(archive), scene.follower.claims.believed_runs(producer).count())
    };
    assert_eq!(answer_for(&mut scene, &[Fault::ColdStoreDown], Reply::Behind), (false, 1));
    assert_eq!(answer_for(&mut scene, &[], Reply::Behind), (false, 1));
    assert_eq!(answer_for(&mut scene, &[Fault::ColdStoreDown], Reply::Missing), (false, 0));
}
