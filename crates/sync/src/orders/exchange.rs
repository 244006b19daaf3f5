//! Making mailbags alike. Archives tell their digests, and whoever has another *pulls*, from one archive at a time.
//!
//! So a machine gets each piece of mail about once, however many archives have it, and none has to send it to all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, saturating_u32};

use super::{Mail, Mailbag, Slot};
use crate::cx::Cx;
use crate::limits::{COPIES, MAIL_PER_MESSAGE};
use crate::wire::{Message, Post};
use crate::{ConnId, Now};

/// One request asks for further parts only while they have less mail than this.
const MAIL_PER_REQUEST: u32 = 1024;
/// Pulls that nobody waits for are spaced so as to send no more than this.
const ASKING_BYTES_PER_S: u32 = 8_000;
const HASH_BYTES: usize = 9;
/// How many archives that have one digest are pulled from. One of them may lie.
const PULLS_PER_DIGEST: usize = 2;
/// A busy mesh's digests never stand still, so a laptop that waits makes do with this many.
const PULLS_PER_REFRESH: usize = 3;
/// Those that still differ are tried again after this long.
const RETRY: Duration = Duration::from_secs(600);
/// A step of a pull is given up after this much silence, or this long in all.
const STEP_SILENCE: Duration = Duration::from_secs(2);
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
/// A large mesh's archive tells a new digest to so many at each housekeeping. Those then serve others.
const TOLD_AT_ONCE: usize = 2;
const LEAST_WAIT_FOR_THE_REST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Exchange {
    /// On an archive: the digest that each archive and laptop was last told, and when.
    told: BTreeMap<ConnId, (u64, Now)>,
    /// The archives whose last digest has not been ours since, and whether we have pulled since.
    differing: BTreeMap<ConnId, (u64, bool)>,
    pull: Option<Pull>,
    /// The first archives of which we have had all the mail since our start.
    consulted: BTreeSet<MachineId>,
    next_pull: Now,
    next_retry: Now,
    refresh: Option<Refresh>,
}

struct Pull {
    conn: ConnId,
    asked_at: Now,
    /// The parts that have been asked for, and those that are left. There are none until the archive has said which differ.
    asked: Vec<u8>,
    left: Vec<(u8, u32)>,
}

/// Somebody waits for this node to have what the archives have.
struct Refresh {
    began_at: Now,
    unanswered: BTreeSet<ConnId>,
    /// Once one has answered, the rest are given until then.
    patient_until: Option<Now>,
    pulls: usize,
    /// How many requests for mail those have made.
    steps: u64,
}

pub(super) fn send(cx: &mut Cx, conn: ConnId, post: Post) {
    cx.send(conn, &Message::Post(post));
}

pub(super) fn send_mail<'a>(cx: &mut Cx, conns: &[ConnId], mail: impl IntoIterator<Item = &'a Mail>) {
    for some in Vec::from_iter(mail.into_iter().map(|it| it.bytes().clone())).chunks(MAIL_PER_MESSAGE) {
        cx.send_all(conns, &Message::Post(Post::Mail(some.to_vec())));
    }
}

/// An archive's side.
impl Exchange {
    pub fn tell_digest(&mut self, cx: &mut Cx, bag: &mut Mailbag, conn: ConnId) {
        let digest = bag.digest();
        self.told.insert(conn, (digest, cx.now));
        send(cx, conn, Post::BagDigest(digest));
    }

    /// The archives and laptops that are connected.
    pub fn listeners(&self) -> Vec<ConnId> {
        self.told.keys().copied().collect()
    }

    fn tell_changes(&mut self, cx: &mut Cx, bag: &mut Mailbag) {
        let digest = bag.digest();
        let untold =
            self.told.iter().filter(|(_, told)| told.0 != digest).map(|(&conn, told)| (told.1, conn));
        let most = if cx.is_small_mesh() { usize::MAX } else { TOLD_AT_ONCE };
        for (_, conn) in BTreeSet::from_iter(untold).into_iter().take(most) {
            self.tell_digest(cx, bag, conn);
        }
    }

    pub fn on_compare(cx: &mut Cx, bag: &mut Mailbag, conn: ConnId, theirs: &[u64]) {
        let ours = bag.part_digests();
        let differing = (0..).zip(ours.iter().zip(theirs)).filter(|(_, (ours, theirs))| ours != theirs);
        let counted = differing.map(|(part, _)| (part, saturating_u32(bag.part(part).count())));
        send(cx, conn, Post::BagsDiffer(counted.collect()));
    }

    pub fn on_want_mail(cx: &mut Cx, bag: &Mailbag, conn: ConnId, parts: Vec<u8>, have: Vec<u64>) {
        let mut only_theirs = BTreeSet::from_iter(have);
        let ours = BTreeSet::from_iter(parts).into_iter().flat_map(|part| bag.part(part));
        send_mail(cx, &[conn], ours.filter(|mail| !only_theirs.remove(&mail.hash())));
        // We pull from an archive ourselves.
        if cx.conns.get(conn).is_some_and(|open| open.is_archive()) {
            only_theirs.clear();
        }
        send(cx, conn, Post::MailSent(only_theirs.into_iter().collect()));
    }
}

/// The puller's side.
impl Exchange {
    pub fn on_digest(&mut self, cx: &Cx, conn: ConnId, digest: u64) {
        if self.differing.get(&conn).is_none_or(|last| last.0 != digest) {
            self.differing.insert(conn, (digest, false));
        }
        if let Some(refresh) = &mut self.refresh {
            refresh.unanswered.remove(&conn);
            refresh
                .patient_until
                .get_or_insert(cx.now + (cx.now - refresh.began_at) + LEAST_WAIT_FOR_THE_REST);
        }
    }

    /// Begins the next pull, if one is due.
    pub fn advance(&mut self, cx: &mut Cx, bag: &mut Mailbag) {
        if self.differing.is_empty() {
            return;
        }
        let ours = bag.digest();
        for (conn, _) in Vec::from_iter(self.differing.extract_if(.., |_, theirs| theirs.0 == ours)) {
            self.note_consulted(cx, conn);
        }
        let is_awaited =
            self.refresh.as_ref().is_some_and(|it| it.pulls < PULLS_PER_REFRESH) || !self.has_caught_up(cx);
        let is_sparing = cx.frugal && (cx.role != Role::Archive || self.has_caught_up(cx));
        if self.pull.is_some() || is_sparing || cx.now < self.next_pull && !is_awaited {
            return;
        }
        let due = Vec::from_iter(self.due());
        let Some(&conn) = cx.random_choice(&due) else { return };
        self.differing.entry(conn).and_modify(|theirs| theirs.1 = true);
        self.pull = Some(Pull { conn, asked_at: cx.now, asked: Vec::new(), left: Vec::new() });
        let digests = bag.part_digests();
        self.pay(cx.now, digests.len() * HASH_BYTES);
        send(cx, conn, Post::CompareBags(digests));
    }

    fn note_consulted(&mut self, cx: &Cx, conn: ConnId) {
        if self.consulted.len() < COPIES - 1 {
            self.consulted.extend(cx.conns.get(conn).map(|open| open.peer));
        }
    }

    /// Any start may be from an old disk. As for the roster, it takes three archives or a majority, this one included.
    pub fn has_caught_up(&self, cx: &Cx) -> bool {
        self.consulted.len() >= (COPIES - 1).min(cx.roster.archives().len() / 2)
    }

    /// Whether it has caught up, with one archive at least, and no pull or refresh is outstanding.
    pub fn has_what_archives_have(&self, cx: &Cx) -> bool {
        let is_idle = self.pull.is_none() && self.due().next().is_none();
        let has_heard = if self.refresh.is_some() { self.is_fresh(cx) } else { is_idle };
        !cx.frugal && !self.consulted.is_empty() && self.has_caught_up(cx) && has_heard
    }

    fn due(&self) -> impl Iterator<Item = ConnId> {
        let mut pulls = BTreeMap::<u64, usize>::new();
        for &(digest, is_pulled) in self.differing.values() {
            *pulls.entry(digest).or_default() += usize::from(is_pulled);
        }
        let is_due =
            move |&(digest, is_pulled): &(u64, bool)| !is_pulled && pulls[&digest] < PULLS_PER_DIGEST;
        self.differing.iter().filter(move |(_, theirs)| is_due(theirs)).map(|(&conn, _)| conn)
    }

    fn pay(&mut self, now: Now, bytes: usize) {
        self.next_pull = self.next_pull.max(now) + Duration::from_secs(bytes as u64) / ASKING_BYTES_PER_S;
    }

    pub fn on_differing(&mut self, cx: &mut Cx, bag: &Mailbag, conn: ConnId, parts: Vec<(u8, u32)>) {
        if self.pull.take_if(|pull| pull.conn == conn && pull.asked.is_empty()).is_some() {
            self.ask(cx, bag, conn, parts);
        }
    }

    /// Returns what we still have, now that the archive's mail is in, and it says that it lacks.
    pub fn on_mail_sent(&mut self, cx: &mut Cx, bag: &Mailbag, conn: ConnId, lacked: Vec<u64>) -> Vec<Slot> {
        let pull = self.pull.take_if(|pull| pull.conn == conn && !pull.asked.is_empty());
        let Some(Pull { asked, left, .. }) = pull else { return Vec::new() };
        self.ask(cx, bag, conn, left);
        let lacked = BTreeSet::from_iter(lacked);
        let ours = asked.into_iter().flat_map(|part| bag.part(part));
        ours.filter(|mail| lacked.contains(&mail.hash())).map(Slot::of).collect()
    }

    /// Asks for some of the parts that are `left`. With none, the pull is over.
    fn ask(&mut self, cx: &mut Cx, bag: &Mailbag, conn: ConnId, mut left: Vec<(u8, u32)>) {
        let (mut parts, mut have, mut theirs) = (Vec::new(), Vec::new(), 0_u32);
        while theirs.max(saturating_u32(have.len())) < MAIL_PER_REQUEST
            && let Some((part, count)) = left.pop()
        {
            parts.push(part);
            have.extend(bag.part(part).map(Mail::hash));
            theirs = theirs.saturating_add(count);
        }
        if parts.is_empty() {
            self.note_consulted(cx, conn);
            return self.refresh.iter_mut().for_each(|refresh| refresh.pulls += 1);
        }
        self.refresh
            .iter_mut()
            .filter(|it| it.pulls < PULLS_PER_REFRESH)
            .for_each(|refresh| refresh.steps += 1);
        self.pay(cx.now, have.len() * HASH_BYTES);
        self.pull = Some(Pull { conn, asked_at: cx.now, asked: parts.clone(), left });
        send(cx, conn, Post::WantMail { parts, have });
    }

    /// Asks every archive in reach for its digest.
    pub fn refresh(&mut self, cx: &mut Cx) {
        let greeted = cx.conns.archives().filter(|(_, open)| open.their_heads.is_some() && !cx.frugal);
        let asked = Vec::from_iter(greeted.map(|(conn, _)| conn));
        cx.send_all(&asked, &Message::Post(Post::WantBagDigest));
        self.refresh = Some(Refresh {
            began_at: cx.now,
            unanswered: asked.into_iter().collect(),
            patient_until: None,
            pulls: 0,
            steps: 0,
        });
    }

    /// It grows as the last refresh gets on.
    pub fn steps(&self) -> u64 {
        self.refresh.as_ref().map_or(0, |refresh| refresh.steps)
    }

    /// Whether the last refresh is over.
    pub fn is_fresh(&self, cx: &Cx) -> bool {
        let Some(refresh) = self.refresh.as_ref().filter(|_| !cx.frugal) else { return true };
        let has_heard =
            refresh.unanswered.is_empty() || refresh.patient_until.is_some_and(|until| cx.now >= until);
        let has_pulled =
            refresh.pulls >= PULLS_PER_REFRESH || self.pull.is_none() && self.due().next().is_none();
        has_heard && has_pulled
    }

    /// Has every archive that differs pulled from again: what was unfit may now be taken.
    pub fn retry(&mut self) {
        self.differing.values_mut().for_each(|theirs| theirs.1 = false);
    }

    pub fn keep_house(&mut self, cx: &mut Cx, bag: &mut Mailbag, is_news_out: bool) {
        if cx.role == Role::Archive && is_news_out && !cx.frugal {
            self.tell_changes(cx, bag);
        }
        if cx.now >= self.next_retry {
            self.next_retry = cx.now + RETRY;
            self.retry();
        }
        let is_stuck = |pull: &mut Pull| {
            let Some(open) = cx.conns.get(pull.conn) else { return true };
            let is_silent = cx.now > pull.asked_at.max(open.heard_at) + STEP_SILENCE + 3 * open.rtt;
            is_silent || cx.now > pull.asked_at + STEP_TIMEOUT
        };
        if let Some(Pull { conn, .. }) = self.pull.take_if(is_stuck) {
            // It must not count for its digest. It is due again once it has answered this.
            self.differing.remove(&conn);
            send(cx, conn, Post::WantBagDigest);
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.told.remove(&conn);
        self.differing.remove(&conn);
        self.pull.take_if(|pull| pull.conn == conn);
        self.refresh.iter_mut().for_each(|refresh| _ = refresh.unanswered.remove(&conn));
    }
}
