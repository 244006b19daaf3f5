//! What dark archives left stranded. It is saved and passed on, so that even a node that never heard
//! them reports the loss.
//!
//! Hearsay ends with its teller's removal, so it is never passed on as our own. What an archive has told us at first hand
//! goes on under that archive's name. What came at second hand goes no further.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::announce::in_frames;
use super::claims::Word;
use super::need::Ours;
use super::{Claims, unheard_archives};
use crate::cx::Cx;
use crate::limits::{HEARTBEAT, STRANDED_RUNS, heartbeat_among};
use crate::wire::{Message, ProducerRuns};
use crate::{ConnId, Now};

/// What dark archives told us themselves, and what others told us of them.
const STRANDED_FILE: &str = "stranded";
const HEARSAY_FILE: &str = "hearsay";

/// By dark archive and witness, and then in the order of the producers.
type Stranded = BTreeMap<(MachineId, MachineId), Vec<ProducerRuns>>;

#[derive(Default)]
pub(super) struct DarkArchives {
    /// As our followers last heard them.
    unreachable: BTreeSet<MachineId>,
    /// Those that we have reached again since the last round, of which only some followers have heard.
    found: BTreeSet<MachineId>,
    /// A loss is not worth a packet to every follower before this.
    next_outcry: Now,
    stranded: Stranded,
}

impl DarkArchives {
    pub fn load(cx: &mut Cx, claims: &mut Claims) {
        for (archive, runs) in cx.load_state::<BTreeMap<_, _>>(STRANDED_FILE) {
            Self::on_stranded(cx, claims, archive, Word { sender: cx.me(), witness: cx.me() }, runs);
        }
        for (archive, word, runs) in cx.load_state::<Vec<_>>(HEARSAY_FILE) {
            Self::on_stranded(cx, claims, archive, word, vec![runs]);
        }
    }

    /// Brings a new follower up to date.
    pub fn share(&self, cx: &mut Cx, conn: ConnId) {
        cx.send(conn, &Message::Unreachable(self.unreachable.iter().copied().collect()));
        send_stranded(cx, &[conn], self.stranded.clone());
    }

    /// Analysts pass their queries to an archive through us, so they are told at once that we can reach it.
    /// Many archives wait for the next round: when all of them meet at once, each meeting would be told to each.
    pub fn on_opened(&mut self, cx: &mut Cx, archive: MachineId, followers: &[ConnId]) {
        if !self.unreachable.remove(&archive) {
            return;
        }
        let mut followers = followers.to_vec();
        if !cx.is_small_mesh() {
            followers.retain(|&conn| cx.conns.peer(conn).is_some_and(|peer| peer.role == Role::Analyst));
            self.found.insert(archive);
        }
        self.tell_reach(cx, &followers, Vec::new(), vec![archive]);
    }

    fn tell_reach(&mut self, cx: &mut Cx, followers: &[ConnId], lost: Vec<MachineId>, found: Vec<MachineId>) {
        if lost.is_empty() && found.is_empty() {
            return;
        }
        if cx.is_small_mesh() {
            return cx.send_all(followers, &Message::Unreachable(self.unreachable.iter().copied().collect()));
        }
        let period = heartbeat_among(cx.roster.archives().len());
        // An overloaded archive loses connections all the time. If it told hundreds of each, it would overload them too.
        let is_outcry = !lost.is_empty() && cx.now >= self.next_outcry;
        if is_outcry {
            self.next_outcry = cx.now + period.saturating_sub(2 * HEARTBEAT);
        }
        // Among many, whom we have found can wait, if the follower has an address and so meets that archive itself.
        let is_urgent = |conn: &ConnId| {
            let peer = cx.conns.peer(*conn).and_then(|peer| cx.roster.member(peer.id));
            is_outcry || peer.is_none_or(|peer| peer.address.is_none()) || period == HEARTBEAT
        };
        let (urgent, others): (Vec<_>, Vec<_>) = followers.iter().copied().partition(is_urgent);
        let message = Message::Reach { lost, found };
        cx.send_all(&urgent, &message);
        cx.send_unhurried(&others, &message);
    }

    /// Hearsay. It can show that objects exist, and so raise the alarm, but never counts as a copy.
    pub fn on_stranded(
        cx: &Cx,
        claims: &mut Claims,
        archive: MachineId,
        word: Word,
        stranded: Vec<ProducerRuns>,
    ) {
        if claims.get(word.sender).is_none() || claims.get(word.witness).is_none() {
            return;
        }
        if claims.get(archive).is_none_or(|holder| holder.is_live) || cx.conns.to_archive(archive).is_some() {
            return;
        }
        for ProducerRuns { producer, mut runs } in stranded {
            if cx.is_writer(producer) {
                runs.truncate(STRANDED_RUNS);
                claims.hear_of(archive, word, producer, &runs);
            }
        }
    }

    /// Shares whom we cannot reach, and what only they had, so that every node reports the same loss.
    pub fn announce(&mut self, cx: &mut Cx, claims: &Claims, followers: &[ConnId]) {
        let before = std::mem::replace(&mut self.unreachable, BTreeSet::from_iter(unheard_archives(cx)));
        let found = &(&before | &std::mem::take(&mut self.found)) - &self.unreachable;
        self.tell_reach(cx, followers, Vec::from_iter(&self.unreachable - &before), Vec::from_iter(found));
        save(cx, claims);
        let live =
            |producer| claims.live_runs(producer).flat_map(|(_, runs)| runs).map(Run::positions).collect();
        let stranded = find_stranded(cx, claims, |word| word.sender == word.witness, live);
        if stranded != self.stranded {
            send_stranded(cx, followers, self.news_in(&stranded));
            self.stranded = stranded;
        }
    }

    /// Hearsay is only ever added to, so what followers have heard is not sent again.
    fn news_in(&self, stranded: &Stranded) -> Stranded {
        let news = |(&key, runs): (_, &Vec<ProducerRuns>)| {
            let told = self.stranded.get(&key).map_or(&[][..], Vec::as_slice);
            let is_told = |it: &ProducerRuns| {
                told.binary_search_by_key(&it.producer, |told| told.producer).is_ok_and(|at| told[at] == *it)
            };
            (key, runs.iter().filter(|it| !is_told(it)).cloned().collect())
        };
        stranded.iter().map(news).collect()
    }
}

/// Those that are live now may be dark by our next start, and any teller removed. So what we save counts on neither.
fn save(cx: &mut Cx, claims: &Claims) {
    let me = cx.me();
    let own = find_stranded(cx, claims, |word| word.sender == me, |_| RangeSet::new());
    let own: BTreeMap<_, _> = own.into_iter().map(|((archive, _), runs)| (archive, runs)).collect();
    cx.save_state_if_changed(STRANDED_FILE, &own);
    let mut hearsay = Vec::new();
    for (archive, holder) in claims.iter().filter(|(_, holder)| !holder.is_discounted) {
        for (word, producer, runs) in holder.hearsay().filter(|(word, ..)| word.sender != me) {
            if !Ours::on(&cx.store, Shelf::Listed, producer).gaps(runs).is_empty() {
                hearsay.push((archive, word, ProducerRuns { producer, runs: runs.to_vec() }));
            }
        }
    }
    cx.save_state_if_changed(HEARSAY_FILE, &hearsay);
}

/// The dark archives' runs that have an object which is neither ours nor `elsewhere`. One archive's word for
/// each is enough. A node that is far behind, and takes twenty archives for dark, would otherwise have twenty
/// whole have-lists to tell.
fn find_stranded(
    cx: &Cx,
    claims: &Claims,
    is_told: impl Fn(Word) -> bool,
    elsewhere: impl Fn(MachineId) -> RangeSet<u64>,
) -> Stranded {
    let mut stranded = Stranded::new();
    let own = Word { sender: cx.me(), witness: cx.me() };
    let mut known = BTreeMap::<MachineId, RangeSet<u64>>::new();
    for (archive, holder) in claims.iter().filter(|(_, holder)| !holder.is_live && !holder.is_discounted) {
        let first_hand = holder.list.producers().map(|producer| (own, producer, holder.first_hand(producer)));
        let words = first_hand.chain(holder.hearsay());
        for (word, producer, claimed) in
            words.filter(|&(word, producer, _)| is_told(word) && cx.is_writer(producer))
        {
            let mut unknown = Ours::on(&cx.store, Shelf::Listed, producer).gaps(claimed);
            if unknown.is_empty() {
                continue;
            }
            let known = known.entry(producer).or_insert_with(|| elsewhere(producer));
            known.iter().for_each(|positions| unknown.remove(positions.clone()));
            if !unknown.is_empty() {
                let runs = runs_to_tell(claimed, &unknown);
                known.extend(runs.iter().map(Run::positions));
                stranded.entry((archive, word.witness)).or_default().push(ProducerRuns { producer, runs });
            }
        }
    }
    stranded
}

/// A liar may have claimed anything before it went dark. So of many runs only a few are told: enough to
/// raise the alarm.
fn runs_to_tell(claimed: &[Run], unknown: &RangeSet<u64>) -> Vec<Run> {
    let is_told = |run: &&Run| claimed.len() <= STRANDED_RUNS || unknown.overlaps(&run.positions());
    claimed.iter().filter(is_told).take(STRANDED_RUNS).copied().collect()
}

fn send_stranded(cx: &mut Cx, conns: &[ConnId], stranded: Stranded) {
    for ((archive, witness), runs) in stranded.into_iter().filter(|(_, runs)| !runs.is_empty()) {
        let witness = Some(witness).filter(|&witness| witness != cx.me());
        in_frames(runs)
            .into_iter()
            .for_each(|runs| cx.send_all(conns, &Message::Stranded { archive, runs, witness }));
    }
}
