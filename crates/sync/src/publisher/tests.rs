//! The publisher alone. The tests play its archives.

use std::time::Duration;

use blindmesh_roster::Trust;
use blindmesh_seal::{Batch, Chain, Encryptor, LARGE_OBJECT_BYTES, Label, ObjectId, SeededEntropy};
use blindmesh_store::{Saved, SavedBody};

use super::*;
use crate::job::Outcome;
use crate::kit::{self, ADMIN, ARCHIVES, GATEWAYS, Kit};
use crate::limits::{RECEIPTS_DUE, TURNS};
use crate::statement::{VerifiedReceipt, prefix};
use crate::wire::{Frame, Message};
use crate::{Answer, Event, Nonce};

const ME: &str = GATEWAYS[0];
const SECOND: Duration = Duration::from_secs(1);

struct Gateway {
    kit: Kit,
    publisher: Publisher,
    outbox: Arc<Outbox>,
    chain: Chain,
    entropy: SeededEntropy,
    listener: crate::wire::Listener,
}

/// What one or more turns of uploading sent.
#[derive(Default)]
struct Upload {
    messages: Vec<Message>,
    body_bytes: usize,
    batches: Vec<Batch>,
}

impl Gateway {
    fn new() -> Self {
        let (kit, mut entropy) = (Kit::new(ME), SeededEntropy::new([7; 32]));
        let (mesh, audience) = (kit.roster.mesh(), kit.roster.audience());
        let outbox = Arc::new(Outbox::open(Arc::new(kit.disk.clone()), mesh, &mut entropy).unwrap());
        let chain = Chain::start(mesh, kit::id(ME), &audience, &mut entropy);
        Self {
            publisher: Publisher::new(Some(outbox.clone())),
            kit,
            outbox,
            chain,
            entropy,
            listener: Default::default(),
        }
    }

    fn restart(&mut self) {
        self.kit.conns.ids().into_iter().for_each(|conn| self.kit.disconnect(conn));
        self.publisher = Publisher::new(Some(self.outbox.clone()));
        self.publisher.start(&mut self.kit.cx());
    }

    fn save(&mut self, size: usize) -> ObjectId {
        let mut encryptor = Encryptor::new(self.kit.roster.mesh(), kit::id(ME), &mut self.entropy);
        let mut ciphertext = Vec::new();
        encryptor.update(&vec![0; size], &mut ciphertext);
        let sealed = encryptor.finish(&Label::new("level.csv", 0), &mut ciphertext).unwrap();
        let (id, (link, record)) = (sealed.item.id, self.chain.wrap(&sealed.key, &sealed.item.id));
        let body = if ciphertext.len() as u64 > LARGE_OBJECT_BYTES {
            let mut writer = self.outbox.large_writer().unwrap();
            writer.append(&ciphertext).unwrap();
            SavedBody::Large(writer.finish().unwrap())
        } else {
            SavedBody::Small(ciphertext.into())
        };
        self.outbox.save(self.chain.capsule(), &[Saved { item: sealed.item, link, record, body }]).unwrap();
        self.publisher.on_saved(&mut self.kit.cx());
        id
    }

    /// Opens a session, and gives its challenge.
    fn connect(&mut self, archive: &str) -> (ConnId, Nonce) {
        let conn = self.kit.connect(archive);
        self.publisher.begin_session(&mut self.kit.cx());
        let challenge = |sent| if let Message::Visit { challenge, .. } = sent { challenge } else { None };
        (conn, self.kit.sent(conn).into_iter().find_map(challenge).unwrap().nonce)
    }

    fn answer(&mut self, conn: ConnId, nonce: Nonce, archives: &[&str]) {
        let heads = self.kit.roster.heads().clone();
        let sign = |name: &&str| Answer::sign(&kit::signer(name), nonce, &heads, None).in_brief(&heads);
        self.publisher
            .on_answers(&mut self.kit.cx(), conn, archives.iter().map(sign).collect(), true)
            .unwrap();
    }

    fn welcome(&mut self, conn: ConnId) {
        self.publisher.on_welcome(&mut self.kit.cx(), conn, Summary::default(), true).unwrap();
    }

    /// Opens a session in which pages may leave.
    fn check_in(&mut self, archive: &str) -> ConnId {
        let (conn, nonce) = self.connect(archive);
        self.answer(conn, nonce, &ARCHIVES);
        self.welcome(conn);
        conn
    }

    fn hang_up(&mut self, conn: ConnId) {
        let peer = self.kit.conns.get(conn).unwrap().peer;
        self.kit.disconnect(conn);
        self.publisher.on_closed(&mut self.kit.cx(), conn, peer);
    }

    /// Transmits once, and does the tasks that this asks for. False if there was nothing to do.
    fn turn(&mut self, conn: ConnId, upload: &mut Upload) -> bool {
        let mut out = Vec::new();
        self.publisher.transmit(&mut self.kit.cx(), conn, &mut out);
        for frame in kit::frames(&out) {
            upload.batches.extend(self.listener.hear(self.kit.roster.mesh(), &frame).map(Result::unwrap));
            match frame {
                Frame::Message(message) => upload.messages.push(message),
                Frame::Data(_, bytes) => upload.body_bytes += bytes.len(),
                Frame::Batch(..) => {}
            }
        }
        self.do_tasks() || !out.is_empty()
    }

    fn do_tasks(&mut self) -> bool {
        let outcomes = self.kit.run_jobs();
        let were_any = !outcomes.is_empty();
        for outcome in outcomes {
            let Outcome::Publisher(finished) = outcome else { unreachable!("no other part is here") };
            self.publisher.on_finished(&mut self.kit.cx(), finished);
        }
        were_any
    }

    /// All that can be sent before the archive says more.
    fn upload(&mut self, conn: ConnId) -> Upload {
        let mut upload = Upload::default();
        while self.turn(conn, &mut upload) {}
        upload.messages.extend(self.kit.sent(conn));
        upload
    }

    /// Hands over receipts, and gives the objects that are then called replicated.
    fn receipts(&mut self, conn: ConnId, batch: &Batch, archives: &[&str]) -> Vec<ObjectId> {
        let heads = self.kit.roster.heads().clone();
        let sign =
            |name: &&str| VerifiedReceipt::sign(&kit::signer(name), batch.id(), &heads).to_wire(&heads);
        let (start, receipts) = (prefix(batch.id().as_bytes()), archives.iter().map(sign).collect());
        self.publisher.on_receipts(&mut self.kit.cx(), conn, start, receipts).unwrap();
        let ids = |event| if let Event::Replicated { ids, .. } = event { ids } else { Vec::new() };
        self.kit.events().into_iter().flat_map(ids).collect()
    }

    /// Lets time pass, with a word from the archive each second if it is `talking`. Gives the news.
    fn wait(&mut self, time: Duration, talking: Option<ConnId>) -> Vec<News> {
        for _ in 0..time.as_secs() {
            self.publisher.tick(&mut self.kit.cx());
            self.kit.advance(SECOND);
            if let Some(open) = talking.and_then(|conn| self.kit.conns.get_mut(conn)) {
                open.heard_at = self.kit.now;
            }
        }
        self.publisher.tick(&mut self.kit.cx());
        self.kit.news()
    }

    fn remove_an_archive(&mut self) {
        let trust = Trust { machine: kit::id(ARCHIVES[4]), tips: Vec::new() };
        self.kit.roster.remove(&kit::signer(ADMIN), vec![trust]).unwrap();
        self.publisher.on_roster_changed(&mut self.kit.cx());
    }
}

fn closes(news: &[News]) -> bool {
    news.iter().any(|news| matches!(news, News::Close { flush: false, .. }))
}

fn dials(news: &[News]) -> Vec<MachineId> {
    news.iter()
        .filter_map(|news| if let News::Dial(archive) = news { Some(*archive) } else { None })
        .collect()
}

#[test]
fn bodies_go_at_once_and_the_page_only_after_the_roster_of_three() {
    let mut gateway = Gateway::new();
    gateway.save(1_000);
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    gateway.welcome(conn);
    gateway.answer(conn, nonce, &[ARCHIVES[0], ARCHIVES[1], ARCHIVES[1], ADMIN]);
    let early = gateway.upload(conn);
    assert!(early.body_bytes > 1_000 && early.batches.is_empty());

    gateway.answer(conn, nonce, &[ARCHIVES[2]]);
    assert_eq!(gateway.upload(conn).batches.len(), 1);
}

#[test]
fn only_receipts_from_three_different_archives_replicate() {
    let mut gateway = Gateway::new();
    let (object, conn) = (gateway.save(100), gateway.check_in(ARCHIVES[0]));
    let batch = gateway.upload(conn).batches.remove(0);
    assert_eq!(gateway.receipts(conn, &batch, &[ARCHIVES[0], ARCHIVES[1], ARCHIVES[0]]), []);
    assert_eq!(gateway.receipts(conn, &batch, &[ADMIN, GATEWAYS[1]]), []);
    assert_eq!(gateway.receipts(conn, &batch, &[ARCHIVES[2]]), [object]);
    assert_eq!(gateway.publisher.unreplicated(), 0);
}

#[test]
fn the_outbox_keeps_an_object_until_the_stores_copy_is_durable() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let conn = gateway.check_in(ARCHIVES[0]);
    let batch = gateway.upload(conn).batches.remove(0);
    gateway.receipts(conn, &batch, &ARCHIVES[..3]);
    gateway.do_tasks();
    assert_eq!(gateway.outbox.pending(), 1);

    let commit = gateway.kit.store.begin_commit().unwrap();
    gateway.kit.store.end_commit(commit.run()).unwrap();
    gateway.publisher.on_committed(&mut gateway.kit.cx());
    gateway.do_tasks();
    assert_eq!(gateway.outbox.pending(), 0);
}

#[test]
fn a_removal_recalls_a_page_from_the_socket_and_it_leaves_again_under_a_cover() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let conn = gateway.check_in(ARCHIVES[0]);
    let first = gateway.upload(conn).batches.remove(0);
    gateway.remove_an_archive();
    assert!(closes(&gateway.kit.news()));

    gateway.hang_up(conn);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.upload(conn);
    gateway.publisher.on_lack(&mut gateway.kit.cx(), conn, first.id()).unwrap();
    assert_eq!(gateway.upload(conn).batches[0].capsules().count(), 2);
}

#[test]
fn the_next_archive_is_asked_about_a_batch_and_not_sent_it() {
    let mut gateway = Gateway::new();
    let (object, conn) = (gateway.save(100), gateway.check_in(ARCHIVES[0]));
    let batch = gateway.upload(conn).batches.remove(0);
    gateway.hang_up(conn);

    let conn = gateway.check_in(ARCHIVES[1]);
    let again = gateway.upload(conn);
    assert!(again.body_bytes == 0 && matches!(again.messages[..], [Message::Attest(_)]));
    assert_eq!(gateway.receipts(conn, &batch, &ARCHIVES[..3]), [object]);
}

#[test]
fn a_restart_adopts_what_was_published_and_sends_the_rest() {
    let mut gateway = Gateway::new();
    let (published, conn) = (gateway.save(100), gateway.check_in(ARCHIVES[0]));
    let batch = gateway.upload(conn).batches.remove(0);
    gateway.save(5_000);
    gateway.restart();

    let conn = gateway.check_in(ARCHIVES[0]);
    for reply in [Reply::Batches(vec![batch.bytes().clone()]), Reply::Missing] {
        let asked = gateway.upload(conn);
        assert!(asked.body_bytes == 0 && matches!(asked.messages.last(), Some(Message::Query { .. })));
        gateway.publisher.on_reply(&mut gateway.kit.cx(), reply).unwrap();
    }
    assert_eq!(gateway.upload(conn).batches[0].prev(), Some(batch.id()));
    assert_eq!(gateway.receipts(conn, &batch, &ARCHIVES[..3]), [published]);
}

#[test]
fn a_large_object_goes_on_from_where_the_archive_has_it() {
    let (mut gateway, size) = (Gateway::new(), 2 << 20);
    let (id, conn) = (gateway.save(size), gateway.check_in(ARCHIVES[0]));
    gateway.publisher.on_resume(conn, Contents::Large { id, size: 0 }, 1_500_000);
    let upload = gateway.upload(conn);
    assert_eq!(upload.body_bytes as u64, upload.batches[0].body_bytes() - 1_500_000);
}

#[test]
fn silence_has_a_rival_dialled_and_one_word_calls_that_off() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.upload(conn);
    assert!(!gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[1])));

    let news = gateway.wait(4 * SECOND, None);
    assert!(!closes(&news) && dials(&news)[0] != kit::id(ARCHIVES[0]));
    assert!(gateway.wait(SECOND, Some(conn)).iter().any(|news| matches!(news, News::CancelDial(_))));
    assert!(!gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[1])));
}

#[test]
fn an_archive_that_talks_is_left_over_whatever_it_fails_to_give() {
    type Stall = fn(&mut Gateway) -> ConnId;
    let roster: Stall = |gateway| gateway.connect(ARCHIVES[0]).0;
    let receipts: Stall = |gateway| gateway.check_in(ARCHIVES[0]);
    let reply: Stall = |gateway| {
        gateway.restart();
        gateway.check_in(ARCHIVES[0])
    };
    for stall in [roster, receipts, reply] {
        let mut gateway = Gateway::new();
        gateway.save(100);
        let conn = stall(&mut gateway);
        gateway.upload(conn);
        gateway.publisher.on_progress(conn, u64::MAX).unwrap();
        assert!(!closes(&gateway.wait(RECEIPTS_DUE, Some(conn))));
        assert!(closes(&gateway.wait(RECEIPTS_DUE, Some(conn))));
    }
}

#[test]
fn an_idle_gateway_has_no_doubts() {
    let mut gateway = Gateway::new();
    gateway.check_in(ARCHIVES[0]);
    let news = gateway.wait(600 * SECOND, None);
    assert!(!closes(&news) && dials(&news).is_empty());
}

/// Plays one sync with an archive that passes on no witness's answer, and gives those that are then dialled.
fn sync_with_a_liar(gateway: &mut Gateway) -> Vec<MachineId> {
    gateway.publisher.on_nudge(&mut gateway.kit.cx());
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    gateway.answer(conn, nonce, &ARCHIVES[..3]);
    gateway.welcome(conn);
    assert!(!gateway.publisher.is_visited_since(&mut gateway.kit.cx(), 0), "the sync ended too soon");
    let dialled = dials(&gateway.wait(60 * SECOND, None));
    assert!(gateway.publisher.is_visited_since(&mut gateway.kit.cx(), 0));
    dialled
}

#[test]
fn every_archive_is_dialled_within_a_few_syncs_whatever_a_thief_admits_and_however_often_we_restart() {
    let (mut gateway, mut dialled) = (Gateway::new(), Vec::new());
    for sync in 0..TURNS {
        let request = |number| kit::request(&format!("thief-{sync}-{number}"), Role::Archive);
        gateway.kit.roster.admit(&kit::signer(ADMIN), &Vec::from_iter((0..31).map(request)), false).unwrap();
        gateway.restart();
        dialled.extend(sync_with_a_liar(&mut gateway));
    }
    assert!(ARCHIVES[3..].iter().all(|honest| dialled.contains(&kit::id(honest))));
}

#[test]
fn witnesses_whose_answers_come_are_not_dialled() {
    let mut gateway = Gateway::new();
    for _ in 0..TURNS {
        gateway.restart();
        gateway.check_in(ARCHIVES[0]);
        assert_eq!(dials(&gateway.wait(60 * SECOND, None)), []);
    }
}
