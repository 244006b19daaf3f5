//! The publisher alone. The tests play its archives.

mod checks;
mod crawls;
mod grants;
mod head_starts;
mod newest;
mod parking;
mod priorities;
mod proofs;
mod receipts;
mod referrals;
mod sessions;
mod shifts;
mod standbys;
mod strays;
mod witnesses;

use std::time::Duration;

use blindmesh_roster::Trust;
use blindmesh_seal::{Batch, Chain, Encryptor, LARGE_OBJECT_BYTES, Label, ObjectId, SeededEntropy};
use blindmesh_store::{Outbox, Outboxes, Saved, SavedBody};

use super::*;
use crate::holder::Challenge;
use crate::job::Outcome;
use crate::kit::{self, ADMIN, ARCHIVES, GATEWAYS, Kit};
use crate::statement::{VerifiedReceipt, prefix};
use crate::wire::{Contents, Frame, Message, Reply, Search};
use crate::{Answer, Event, Nonce};

const ME: &str = GATEWAYS[0];
const SECOND: Duration = Duration::from_secs(1);

struct Gateway {
    kit: Kit,
    publisher: Publisher,
    outbox: Arc<Outbox>,
    outboxes: Arc<Outboxes>,
    chain: Chain,
    entropy: SeededEntropy,
    listener: crate::wire::Listener,
    /// The one that went with the latest challenge.
    inquiry: Option<Nonce>,
}

/// What one or more turns of uploading sent.
#[derive(Default)]
struct Upload {
    messages: Vec<Message>,
    body_bytes: usize,
    /// Of all its frames.
    bytes: usize,
    batches: Vec<Batch>,
}

impl Gateway {
    fn new() -> Self {
        Self::named(ME)
    }

    /// A laptop publishes too.
    fn named(me: &str) -> Self {
        Self::of(Kit::new(me), me)
    }

    fn of(kit: Kit, me: &str) -> Self {
        let mut entropy = SeededEntropy::new([7; 32]);
        let (mesh, audience) = (kit.roster.mesh(), kit.roster.audience());
        let outbox = Arc::new(Outbox::open(Arc::new(kit.disk.clone()), mesh, &mut entropy).unwrap());
        let outboxes = Arc::new(Outboxes::from(outbox.clone()));
        let chain = Chain::start(mesh, kit::id(me), &audience, &mut entropy);
        let mut gateway = Self {
            publisher: Publisher::new(outboxes.clone()),
            kit,
            outbox,
            outboxes,
            chain,
            entropy,
            listener: Default::default(),
            inquiry: None,
        };
        gateway.restart();
        gateway
    }

    fn restart(&mut self) {
        self.kit.conns.ids().into_iter().for_each(|conn| self.kit.disconnect(conn));
        if !Arc::ptr_eq(self.outboxes.normal(), &self.outbox) {
            self.outboxes = Arc::new(self.outbox.clone().into());
        }
        self.publisher = Publisher::new(self.outboxes.clone());
        self.publisher.start(&mut self.kit.cx());
    }

    fn seal(&mut self, size: usize) -> Saved {
        let mut encryptor = Encryptor::new(self.kit.roster.mesh(), self.kit.cx().me(), &mut self.entropy);
        let mut ciphertext = Vec::new();
        encryptor.update(&vec![0; size], &mut ciphertext);
        let sealed = encryptor.finish(&Label::new("level.csv", 0), &mut ciphertext).unwrap();
        let (link, record) = self.chain.wrap(&sealed.key, &sealed.item.id);
        let body = if ciphertext.len() as u64 > LARGE_OBJECT_BYTES {
            let mut writer = self.outbox.large_writer().unwrap();
            writer.append(&ciphertext).unwrap();
            SavedBody::Large(writer.finish().unwrap())
        } else {
            SavedBody::Small(ciphertext.into())
        };
        Saved { item: sealed.item, link, record, body, awaits: None }
    }

    fn save(&mut self, size: usize) -> ObjectId {
        let object = self.seal(size);
        let id = object.item.id;
        self.outbox.save(self.chain.capsule(), &[object]).unwrap();
        self.publisher.on_saved(&mut self.kit.cx());
        id
    }

    /// Opens a session, and gives the nonce of its challenge.
    fn connect(&mut self, archive: &str) -> (ConnId, Nonce) {
        let (conn, challenge) = self.challenge(archive);
        (conn, challenge.nonce)
    }

    fn challenge(&mut self, archive: &str) -> (ConnId, Challenge) {
        let conn = self.kit.connect(archive);
        self.publisher.begin_session(&mut self.kit.cx());
        (conn, self.challenge_on(conn))
    }

    fn challenge_on(&mut self, conn: ConnId) -> Challenge {
        let challenge = |sent| match sent {
            Message::Visit { challenge: Some(nonce), witnesses, .. } => {
                Some(Challenge { nonce, witnesses: witnesses.unwrap_or_default(), has_backlog: false })
            }
            _ => None,
        };
        let sent = self.kit.sent(conn);
        self.inquiry =
            sent.iter().find_map(|it| if let Message::Inquiry(nonce) = it { Some(*nonce) } else { None });
        sent.into_iter().find_map(challenge).unwrap()
    }

    /// Three archives make the certain read that was asked for with the latest challenge, if one was.
    fn vouch(&mut self, conn: ConnId) {
        let Some(nonce) = self.inquiry else { return };
        let sign = |name| {
            crate::wire::Finding::sign(&kit::signer(name), nonce, Search::Certain, self.kit.roster.heads())
        };
        let findings = [ARCHIVES[0], ARCHIVES[1], ARCHIVES[2]].map(sign);
        self.publisher.on_findings(&mut self.kit.cx(), conn, &findings);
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
        self.kit.disconnect(conn);
        self.publisher.on_closed(&mut self.kit.cx(), conn);
    }

    /// Transmits once, and does the tasks that this asks for. False if there was nothing to do.
    fn turn(&mut self, conn: ConnId, upload: &mut Upload) -> bool {
        let mut out = Vec::new();
        self.publisher.transmit(&mut self.kit.cx(), conn, &mut out);
        upload.bytes += out.len();
        for frame in kit::frames(&out) {
            upload.batches.extend(self.listener.hear(self.kit.roster.mesh(), &frame).map(Result::unwrap));
            match frame {
                Frame::Message(message) => upload.messages.push(message),
                Frame::Data(_, bytes) => upload.body_bytes += bytes.len(),
                Frame::Batch(..) | Frame::Unknown => {}
            }
        }
        self.do_tasks() || !out.is_empty()
    }

    fn do_tasks(&mut self) -> bool {
        let outcomes = self.kit.run_jobs();
        let were_any = !outcomes.is_empty();
        for outcome in outcomes {
            let Outcome::Publisher(log, finished) = outcome else { unreachable!("no other part is here") };
            self.publisher.on_finished(&mut self.kit.cx(), log, finished);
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

    /// Lets time pass, with a word from the archive each second if it is `talking`. Gives the news, in
    /// which a dial to a witness stands as any other.
    fn wait(&mut self, time: Duration, talking: Option<ConnId>) -> Vec<News> {
        for _ in 0..time.as_secs() {
            self.publisher.tick(&mut self.kit.cx());
            self.kit.advance(SECOND);
            if let Some(open) = talking.and_then(|conn| self.kit.conns.get_mut(conn)) {
                open.heard_at = self.kit.now;
            }
        }
        self.publisher.tick(&mut self.kit.cx());
        let actions = self.kit.take_actions(|action| matches!(action, Action::Dial { .. })).into_iter();
        let dial = |action| {
            if let Action::Dial { peer, .. } = action {
                Some(News::Dial { archive: peer, fast_open: false })
            } else {
                None
            }
        };
        self.kit.news().into_iter().chain(actions.filter_map(dial)).collect()
    }

    fn commit(&mut self) {
        if let Some(commit) = self.kit.store.begin_commit() {
            self.kit.store.end_commit(commit.run()).unwrap();
        }
        self.publisher.on_committed(&mut self.kit.cx());
    }

    fn remove_an_archive(&mut self) {
        let trust = Trust { machine: kit::id(ARCHIVES[4]), tips: [].into() };
        self.kit.roster.remove(&kit::signer(ADMIN), vec![trust]).unwrap();
        self.publisher.on_roster_changed(&mut self.kit.cx());
    }
}

fn closes(news: &[News]) -> bool {
    news.iter().any(|news| matches!(news, News::Close { flush: false, .. }))
}

fn dials(news: &[News]) -> Vec<MachineId> {
    news.iter()
        .filter_map(|news| if let News::Dial { archive, .. } = news { Some(*archive) } else { None })
        .collect()
}
