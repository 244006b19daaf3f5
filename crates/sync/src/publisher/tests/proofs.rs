//! What the record calls confirmed, lost or owed, and what it takes to change that.

use blindmesh_store::{Options, Run, Shelf, Store, files};

use super::*;
use crate::losses::Asked;
use crate::quorum::Awaited;
use crate::statement::{key_prefix, short};
use crate::wire::{Found, Loss, Question, SignedLoss, Standing, Unheard, Verdict};
use crate::{Confirmed, Lack, Receipt, SyncId};

fn receipts_of(sign: impl Fn(&str) -> blindmesh_seal::BundledSignature) -> Vec<Receipt> {
    let receipt = |&it: &&str| Receipt {
        signer: key_prefix(kit::id(it)),
        signature: sign(it),
        heads: None,
        life: None,
        unread: None,
    };
    ARCHIVES[..3].iter().map(receipt).collect()
}

impl Gateway {
    fn confirmed(&self) -> Confirmed {
        self.publisher.confirmed(&self.kit.roster, kit::id(ME))
    }

    /// Lands one small write, and gives its position.
    fn land(&mut self, conn: ConnId, signers: &[&str]) -> u64 {
        self.save(100);
        let batch = self.upload(conn).batches.remove(0);
        self.receipts(conn, &batch, signers);
        self.commit();
        self.do_tasks();
        batch.first()
    }

    /// The runs that a wait which began at this end of the outbox names.
    fn named_for(&mut self, conn: ConnId, end: u64) -> Vec<Run> {
        self.publisher.await_announced(&mut self.kit.cx(), SyncId(1), &[end]);
        self.publisher.tick(&mut self.kit.cx());
        let runs = |it| if let Message::AwaitAnnounced(runs) = it { Some(runs) } else { None };
        self.kit.sent(conn).into_iter().find_map(runs).unwrap_or_default()
    }

    fn confirm(&mut self, conn: ConnId, runs: &[Run]) {
        let awaited = Awaited::of(kit::id(ME), runs);
        let signatures = receipts_of(|it| awaited.sign(&kit::signer(it)));
        self.publisher.on_announced(&mut self.kit.cx(), conn, awaited.prefix(), &signatures).unwrap();
    }

    /// Asks what is lost, and is told that this is missing, with three signatures for any `loss`.
    fn hear(&mut self, conn: ConnId, missing: Option<u64>, loss: Option<Loss>) -> Question {
        self.publisher.ask_what_is_lost();
        self.publisher.awaits_losses(&mut self.kit.cx());
        let question = |it| if let Message::WhatIsLost { question, .. } = it { Some(question) } else { None };
        let question = self.kit.sent(conn).into_iter().rev().find_map(question).unwrap();
        let asked = Asked::of(kit::id(ME), &question);
        let signed = |loss| SignedLoss {
            signatures: receipts_of(|it| asked.sign(&kit::signer(it), &loss).into()),
            loss,
        };
        let missing = Vec::from_iter(missing.map(|at| at..at + 1));
        self.publisher.on_losses(
            &mut self.kit.cx(),
            conn,
            asked.prefix(),
            &missing,
            loss.map(signed).map(Verdict::Lost),
            &[],
        );
        self.commit();
        question
    }

    fn with_a_confirmed_write() -> (Self, ConnId, u64) {
        let mut gateway = Self::new();
        let conn = gateway.check_in(ARCHIVES[0]);
        let at = gateway.land(conn, &ARCHIVES[..3]);
        let runs = gateway.named_for(conn, at + 1);
        gateway.confirm(conn, &runs);
        gateway.commit();
        assert!(gateway.confirmed().covers(at..at + 1));
        (gateway, conn, at)
    }

    /// A removal gives the backlog other ids than were foretold. Then so many of its objects land.
    fn with_a_wrong_forecast(objects: usize) -> (Self, ConnId) {
        let mut gateway = Self::new();
        gateway.save_backlog(40);
        gateway.remove_an_archive();
        let (conn, mut landed) = (gateway.check_in(ARCHIVES[0]), 0);
        while landed < objects {
            landed += gateway.replicate_one(conn).unwrap().len();
        }
        (gateway, conn)
    }
}

fn one(at: u64) -> Vec<std::ops::Range<u64>> {
    Vec::from_iter(Some(at..at + 1))
}

fn found(at: u64) -> Option<Loss> {
    Some(Loss { found: Some(Found { held: one(at), announced: one(at) }), ..Loss::default() })
}

#[test]
fn a_start_joins_no_runs_by_a_foretold_id_whichever_record_it_finds() {
    let (mut gateway, conn) = Gateway::with_a_wrong_forecast(10);
    let record = files::load(&gateway.kit.disk, "unannounced").unwrap().unwrap();
    gateway.drain(conn);
    let stored =
        Vec::from_iter(gateway.kit.store.runs(Shelf::Held, kit::id(ME)).iter().map(|it| (it.start, it.tip)));
    assert_eq!(stored.len(), 2);
    // The second is what a start of an earlier release made of the first.
    let joined = Run { start: stored[0].0, end: gateway.outbox.end(), base: None, tip: stored[1].1 };
    let stuck = (vec![(joined, 0)], None::<u8>, [0_u8; 0], Vec::from_iter(Some(joined.end..u64::MAX)));
    for record in [record.to_vec(), minicbor::to_vec(stuck).unwrap()] {
        files::save(&gateway.kit.disk, "unannounced", &record).unwrap();
        gateway.restart();
        let mut owed = Vec::from_iter(gateway.publisher.unannounced().iter().map(|it| (it.start, it.tip)));
        owed.sort_unstable();
        assert_eq!(owed, stored);
    }
}

#[test]
fn a_question_names_no_batch_that_was_only_foretold() {
    let mut gateway = Gateway::new();
    gateway.save_backlog(40);
    gateway.remove_an_archive();
    let (conn, mut batches) = (gateway.check_in(ARCHIVES[0]), Vec::new());
    let newest = gateway.outbox.end();
    while let uploaded @ [_, ..] = &gateway.upload(conn).batches[..] {
        for batch in uploaded.iter().filter(|it| it.end() < newest) {
            gateway.receipts(conn, batch, &ARCHIVES[..3]);
            batches.push(batch.clone());
        }
    }
    let last = batches.iter().max_by_key(|it| it.end()).unwrap();
    assert_eq!(last.end(), newest - 1, "all but the newest has landed");
    let question = gateway.publisher.question_to_carry(&mut gateway.kit.cx());
    assert_eq!(Vec::from_iter(question.0.iter().map(|it| it.tip)), [Some(short(last.id())), None]);
    assert_eq!(question.0[1], crate::wire::Stretch::of_epoch(0));
}

#[test]
fn a_kill_does_not_forget_that_a_write_is_missing() {
    let (mut gateway, conn, at) = Gateway::with_a_confirmed_write();
    gateway.hear(conn, Some(at), None);
    gateway.restart();
    assert_eq!(gateway.confirmed().lack_of(at..at + 1), Some(Lack::Missing));
}

#[test]
fn only_signatures_end_a_loss_and_an_old_proof_does_not_bring_it_back() {
    for (unheard, lack) in [(None, Lack::Lost), (Some(Unheard(vec![7])), Lack::Unfound)] {
        let (mut gateway, conn, at) = Gateway::with_a_confirmed_write();
        let loss = Loss { announced: one(at), unheard, ..Loss::default() };
        let first = gateway.hear(conn, Some(at), Some(loss.clone()));
        gateway.hear(conn, None, None);
        assert_eq!(gateway.confirmed().lack_of(at..at + 1), Some(lack));
        assert_eq!(gateway.confirmed().has_untold_loss(), lack == Lack::Lost);
        gateway.hear(conn, None, found(at));
        let asked = Asked::of(kit::id(ME), &first);
        let old =
            SignedLoss { signatures: receipts_of(|it| asked.sign(&kit::signer(it), &loss).into()), loss };
        let old =
            crate::losses::ProvedLoss::verify(&gateway.kit.roster, (kit::id(ME), &first), &old).unwrap();
        gateway.publisher.take_loss(&mut gateway.kit.cx(), &old);
        assert_eq!(gateway.confirmed().lack_of(at..at + 1), Some(Lack::Unannounced));
    }
}

#[test]
fn what_came_before_a_loss_in_its_run_is_confirmed_only_by_signatures() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    let [first, second] = [(); 2].map(|()| gateway.land(conn, &ARCHIVES[..3]));
    gateway.hear(conn, Some(second), Some(Loss { traceless: one(second), ..Loss::default() }));
    assert_eq!(gateway.confirmed().lack_of(first..second), Some(Lack::Unannounced));
    gateway.hear(conn, Some(second), found(first));
    assert!(gateway.confirmed().covers(first..second));
}

#[test]
fn nothing_is_confirmed_by_a_record_that_is_gone_until_the_archives_have_signed_again() {
    let (mut gateway, conn, first) = Gateway::with_a_confirmed_write();
    gateway.land(conn, &ARCHIVES[..3]);
    // So are its copies.
    gateway.kit.store = Kit::new(ME).store;
    gateway.restart();
    assert_eq!(gateway.confirmed().lack_of(first..first + 1), Some(Lack::Unannounced));
    let question = gateway.publisher.question_to_carry(&mut gateway.kit.cx());
    assert!(question.positions(|it| it == Standing::Lost).contains(&first));
}

#[test]
fn a_wait_names_no_later_write_and_no_young_run_that_no_three_archives_have_whole() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    let landed =
        Vec::from_iter((0..40).map(|n| gateway.land(conn, &[ARCHIVES[0], ARCHIVES[1], ARCHIVES[2 + n % 2]])));
    let runs = gateway.named_for(conn, landed[2]);
    assert_eq!(Vec::from_iter(runs.iter().map(Run::positions)), [landed[0]..landed[1], landed[1]..landed[2]]);
    gateway.confirm(conn, &runs);
    assert!(gateway.kit.events().iter().any(|it| matches!(it, Event::Announced { is_announced: true, .. })));
}

#[test]
fn a_copy_outlasts_its_budget_until_it_is_confirmed_and_by_courier_until_the_next_word() {
    let mut kit = Kit::new(ME);
    let options = Options { budget_bytes: Some(1), is_spare: true, ..Options::default() };
    kit.store = Store::open(Arc::new(kit.disk.clone()), kit.roster.mesh(), options).unwrap();
    let mut gateway = Gateway::of(kit, ME);
    let conn = gateway.check_in(ARCHIVES[0]);
    let at = gateway.land(conn, &ARCHIVES[..3]);
    let is_kept = |gateway: &mut Gateway| {
        // The newest segment is never dropped, so more must follow.
        gateway.save(100_000);
        gateway.drain(conn);
        gateway.commit();
        !gateway.kit.store.at(Shelf::Held, kit::id(ME), at).unwrap().is_empty()
    };
    let run = gateway.publisher.unannounced()[0];
    assert!(is_kept(&mut gateway));
    gateway.publisher.flights.owed.on_carried_word(run, true);
    assert!(is_kept(&mut gateway) && gateway.confirmed().covers(at..at + 1));
    gateway.hear(conn, None, found(at));
    assert!(!is_kept(&mut gateway));
}

#[test]
fn every_stretch_of_a_log_with_many_holes_is_asked_about_in_time() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    let landed = Vec::from_iter((0..200).map(|_| gateway.land(conn, &ARCHIVES[..3])));
    let owed = &mut gateway.publisher.flights.owed;
    let run = owed.runs().iter().next().unwrap();
    owed.on_announced(&[run]);
    landed.iter().skip(1).step_by(2).for_each(|&at| owed.on_hole(at..at + 1));
    let mut named = rangemap::RangeSet::new();
    for _ in 0..200 {
        let question = gateway.publisher.question_to_carry(&mut gateway.kit.cx());
        assert!(question.0.len() < 50);
        named.extend(question.positions(|it| it == Standing::Announced));
    }
    assert_eq!(named.len(), 100);
}

#[test]
fn a_lost_writes_copy_is_the_last_until_three_members_have_stored_it_with_no_keys() {
    let (mut gateway, conn, at) = Gateway::with_a_confirmed_write();
    let lost = || Some(Loss { traceless: one(at), ..Loss::default() });
    let is_last = |it: &mut Gateway| it.publisher.flights.owed.last_copies(&it.kit.cx()).contains(&at);
    let store = |it: &mut Gateway, archive, positions| {
        it.publisher.flights.owed.on_sealed(kit::id(archive), &crate::losses::set_of(positions));
        it.publisher.flights.keep_owed(&mut it.kit.cx());
        it.commit();
    };
    gateway.hear(conn, Some(at), lost());
    for archive in [ARCHIVES[0], ARCHIVES[1], ARCHIVES[1], ME] {
        store(&mut gateway, archive, one(at));
        assert!(is_last(&mut gateway));
    }
    store(&mut gateway, ARCHIVES[2], one(at));
    assert!(!is_last(&mut gateway));
    store(&mut gateway, ARCHIVES[0], Vec::new());
    assert!(is_last(&mut gateway));
    store(&mut gateway, ARCHIVES[0], one(at));
    gateway.restart();
    assert!(!is_last(&mut gateway) && gateway.confirmed().has_untold_loss());
}
