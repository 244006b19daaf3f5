//! The live lists of archives: what this machine holds them to be, and whether some answers are enough in all of them.
//!
//! Archives and laptops tell each other their stage on every connection, with the votes that the other lacks.
//! `succession` says what those votes prove, and `hand_over` casts an archive's own.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Edition, Role, Roster};
use blindmesh_seal::{Heads, MachineId};
use blindmesh_store::{Disk, scan};

use super::proof::Proof;
use super::rule::{Certainty, Heard, Lists, Purpose, Tally};
use super::succession::{List, Succession};
use crate::cx::Cx;
use crate::limits::{CHAIN_VOTES, COPIES, VOTES};
use crate::news::News;
use crate::refusal::Handled;
use crate::wire::{Bulletin, Message, Stage, Step, Vote};
use crate::{ConnId, Refusal};

const FILE: &str = "lists";

#[derive(Default)]
pub(crate) struct LiveLists {
    succession: Succession,
    /// What follows from that and the roster, since it is asked for after every answer.
    view: View,
    /// Our own latest votes, and saved ones whose roster we have lost.
    own_votes: Vec<Vote>,
    saved_votes: Vec<Vote>,
    has_upgraded: bool,
    is_older_than_lists: bool,
    long_dark: Vec<MachineId>,
    peers: BTreeMap<ConnId, Peer>,
    /// An archive's own, from its read since it last may have forgotten something.
    proof: Option<Proof>,
}

#[derive(Default)]
struct View {
    roster: Option<Roster>,
    stage: Stage,
    lists: Lists,
    members: BTreeSet<MachineId>,
    has_rival: bool,
}

/// The last bulletin each way. Of theirs, only the votes that can still matter are kept.
struct Peer {
    id: MachineId,
    heard: Option<Bulletin>,
    told: Option<Bulletin>,
}

/// What a roll call asks.
impl LiveLists {
    pub fn stage(&self) -> &Stage {
        &self.view.stage
    }

    /// Whom to ask: the roster's archives. One that is out never answers, though it may still be on a live list.
    /// One that is on none that we know of may tell us of a later list.
    pub fn members(&self) -> &BTreeSet<MachineId> {
        &self.view.members
    }

    /// Whether the mesh has three archives or more, and no first list yet.
    pub fn is_awaited(&self) -> bool {
        self.succession.completed().is_none() && self.view.members.len() >= COPIES
    }

    /// Whether there is a completed list, and this archive is not on it.
    pub fn leaves_out(&self, archive: MachineId) -> bool {
        self.succession.completed().is_some_and(|list| !list.archives.contains(&archive))
    }

    /// Whether the founder has begun another first list, which ours has yet to take in. Writes may be announced in that alone.
    pub fn has_rival(&self) -> bool {
        self.view.has_rival
    }

    /// Whether the answer of an archive at this stage may be counted. If it knows of a list that we do not, it may not.
    pub fn counts(&self, purpose: Purpose, theirs: &Stage) -> bool {
        let (ours, Some(roster)) = (self.stage(), &self.view.roster) else { return false };
        // No votes can prove a rival's lists to us. So the hand-over that takes them in hears every archive instead.
        if theirs == ours || self.has_rival() && purpose == Purpose::HandOver {
            return true;
        }
        let is_news =
            |heads: &Heads| !ours.proposed.contains(heads) && self.succession.could_follow(roster, heads);
        if theirs.completed.iter().chain(&theirs.proposed).any(is_news) {
            return false;
        }
        let is_on_a_fork = self.is_on_a_fork(roster, theirs);
        match purpose {
            Purpose::Read | Purpose::Announce => !is_on_a_fork,
            // A hand-over is what joins a fork again.
            Purpose::HandOver => {
                let target = self.succession.target(roster);
                is_on_a_fork
                    && theirs.is_firm
                    && target.is_some_and(|it| theirs.proposed.contains(it.heads()))
            }
        }
    }

    /// Whether an archive at this stage, which says that it is sure, is so for our list.
    pub fn is_ours(&self, theirs: &Stage) -> bool {
        theirs.completed == self.stage().completed
    }

    /// What a read is worth to its caller, given what its answers were worth here.
    pub fn worth_of_read(&self, judged: Certainty) -> Certainty {
        if self.stage().completed.is_some() { judged } else { judged.min(Certainty::IfNotGrown) }
    }

    pub fn judge(&self, purpose: Purpose, tally: &Tally) -> Certainty {
        let lists = &self.view.lists;
        let passes = match purpose {
            Purpose::Read | Purpose::Announce if self.is_awaited() || self.has_rival() => false,
            Purpose::Read if lists.is_certain(tally) => true,
            Purpose::Read if lists.is_certain_if_none_lies(tally) => return Certainty::IfNobodyLies,
            Purpose::Read => false,
            Purpose::Announce => lists.is_announced(tally),
            Purpose::HandOver => self.is_handed_over(tally),
        };
        if passes { Certainty::Certain } else { Certainty::Uncertain }
    }

    /// How many more of these archives could go dark with reads still certain. `None` if they are not now.
    pub fn spare(&self, tally: &Tally) -> Option<usize> {
        self.view.lists.spare_for_reads(tally).filter(|_| !self.is_awaited() && !self.has_rival())
    }

    fn is_handed_over(&self, tally: &Tally) -> bool {
        let Some(roster) = &self.view.roster else { return false };
        if self.is_awaited() {
            return self.view.lists.is_announced(tally);
        }
        if self.has_rival() {
            let has_answered = |archive| tally.get(archive).is_some_and(|it| it.is_steady);
            return self.members().iter().all(has_answered) && self.beyond_recall(roster).is_empty();
        }
        let Some(target) = self.succession.target(roster) else { return false };
        self.succession.live().all(|list| {
            let alone = Lists::from_iter([list.archives.clone()]);
            if list.heads() == target.heads() {
                return alone.is_announced(tally);
            }
            let may_lose_half =
                self.stage().proposed.contains(list.heads()) || list.is_given_up_by(roster, &target.edition);
            alone.is_handed_over(tally) || alone.is_forced(&target.archives, may_lose_half, tally)
        })
    }

    /// Whether its completion neither follows ours nor comes before it. That takes more faults than the design allows.
    fn is_on_a_fork(&self, roster: &Roster, theirs: &Stage) -> bool {
        let (Some(ours), Some(heads)) = (self.succession.completed(), &theirs.completed) else {
            return false;
        };
        let is_beside = |it: Edition| !it.is_later_than(&ours.edition) && !ours.edition.is_later_than(&it);
        heads != ours.heads() && roster.edition(heads).is_some_and(is_beside)
    }
}

/// Whether this archive has caught up.
impl LiveLists {
    /// Its own read has just ended. Says whether that will do.
    pub(super) fn prove(&mut self, certainty: Certainty) -> bool {
        self.proof = Proof::of(certainty, self.stage());
        self.is_proved()
    }

    pub(super) fn is_proved(&self) -> bool {
        !self.is_awaited() && self.proof.as_ref().is_some_and(|it| it.holds_at(self.stage()))
    }
}

/// What a hand-over and the alerts ask.
impl LiveLists {
    pub(super) fn succession(&self) -> &Succession {
        &self.succession
    }

    /// The live lists; or, before the first, the roster's own.
    pub fn lists(&self) -> &Lists {
        &self.view.lists
    }

    /// The latest bulletin of each archive that is connected.
    pub fn bulletins<'a, 'b>(
        &'a self,
        cx: &Cx<'b>,
    ) -> impl Iterator<Item = (MachineId, &'a Bulletin)> + use<'a, 'b> {
        let heard = |conn| self.peers.get(&conn)?.heard.as_ref();
        cx.conns.archives().filter_map(move |(conn, open)| Some((open.peer, heard(conn)?)))
    }

    /// Whether the roster calls for a list that is not yet the only live one.
    pub fn is_changing(&self, cx: &Cx) -> bool {
        !self.stage().proposed.is_empty() || self.has_rival() || self.needs_proposal(cx)
    }

    /// Whether no live list is the one to end on.
    pub(super) fn needs_proposal(&self, cx: &Cx) -> bool {
        let Some(latest) = self.succession.latest() else { return self.succession.completed().is_some() };
        let is_restated =
            || cx.roster.edition(cx.roster.heads()).is_some_and(|it| it.restates(&latest.edition));
        let must_join = |(_, it): (_, &Bulletin)| {
            let theirs = || cx.roster.edition(it.stage.completed.as_ref()?);
            self.is_on_a_fork(cx.roster, &it.stage)
                && theirs().is_some_and(|it| !latest.edition.is_later_than(&it))
        };
        !latest.archives.iter().copied().eq(cx.roster.archives().map(|archive| archive.id))
            || is_restated()
            || self.bulletins(cx).any(must_join)
    }

    /// The archives that are not among these, and have not told us themselves that they have announced what they had stored.
    pub fn not_upgraded(&self, known: &BTreeSet<MachineId>) -> BTreeSet<MachineId> {
        let upgraded =
            self.peers.values().filter(|peer| peer.heard.as_ref().is_some_and(|it| it.has_upgraded));
        &(self.members() - known) - &upgraded.map(|peer| peer.id).collect()
    }

    /// The archives that are out, if the completed list has lost half, and no restatement has dealt with that yet.
    /// A list that is only proposed may lose any number, since all that was announced in it is in the completed one too.
    pub fn beyond_recall(&self, roster: &Roster) -> BTreeSet<MachineId> {
        let ours = roster.edition(roster.heads());
        let is_restated = |list: &&List| ours.as_ref().is_some_and(|ours| list.is_given_up_by(roster, ours));
        let has_lost_half =
            |list: &&List| !Lists::from_iter([list.archives.clone()]).keep_most(self.members());
        let stuck =
            self.succession.completed().into_iter().filter(has_lost_half).filter(|list| !is_restated(list));
        stuck.flat_map(|list| &list.archives - self.members()).collect()
    }

    /// Whether more than half of the completed list is among these; or, before the first, of the roster's own.
    pub fn would_keep_most(&self, staying: &BTreeSet<MachineId>) -> bool {
        let list = self.succession.completed().map_or(self.members(), |list| &list.archives);
        Lists::from_iter([list.clone()]).keep_most(staying)
    }

    pub fn said_to_be_long_dark(&self, cx: &Cx) -> BTreeSet<MachineId> {
        self.bulletins(cx).flat_map(|(_, it)| &it.long_dark).chain(&self.long_dark).copied().collect()
    }

    pub(super) fn has_voted(&self, step: Step, roster: &Heads) -> bool {
        self.own_votes.iter().any(|vote| vote.is_for(step, roster))
    }

    pub(super) fn vote(&mut self, cx: &mut Cx, step: Step, roster: &Heads) {
        if !self.has_voted(step, roster) {
            if let Some(proof) = self.proof.as_mut().filter(|_| step == Step::Completion) {
                proof.on_vote(cx.me(), &self.view.stage, roster);
            }
            self.sign(cx, step, roster);
            self.review(cx);
        }
    }

    pub(super) fn say_upgraded(&mut self, cx: &mut Cx, is_older_than_lists: bool) {
        self.is_older_than_lists = is_older_than_lists;
        if !std::mem::replace(&mut self.has_upgraded, true) {
            self.tell_all(cx);
        }
    }

    pub fn say_long_dark(&mut self, cx: &mut Cx, archives: Vec<MachineId>) {
        if self.long_dark != archives {
            self.long_dark = archives;
            self.tell_all(cx);
        }
    }
}

/// Keeping in step with the others.
impl LiveLists {
    pub fn start(&mut self, cx: &mut Cx) {
        if cx.role != Role::Gateway {
            (self.succession, self.saved_votes) = Succession::resume(cx.roster, cx.load_state(FILE));
            self.review(cx);
        }
    }

    pub fn on_roster_changed(&mut self, cx: &mut Cx) {
        if cx.role != Role::Gateway {
            self.review(cx);
            // The members may have changed, though the stage has not.
            cx.tell(News::ListsChanged);
        }
    }

    /// Our stage goes ahead of any roll call, so the votes that we lack come back ahead of its answer.
    pub fn on_opened(&mut self, cx: &mut Cx, conn: ConnId) {
        if let Some(peer) = cx.conns.peer(conn).filter(|peer| ![peer.role, cx.role].contains(&Role::Gateway))
        {
            self.peers.insert(conn, Peer { id: peer.id, heard: None, told: None });
            self.tell(cx, conn);
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.peers.remove(&conn);
    }

    pub fn on_bulletin(&mut self, cx: &mut Cx, conn: ConnId, mut bulletin: Bulletin) -> Handled {
        let Some(peer) = self.peers.get_mut(&conn) else { return Ok(()) };
        bulletin.votes.retain(|vote| self.succession.could_follow(cx.roster, &vote.roster));
        let earlier = peer.heard.iter().flat_map(|it| &it.votes);
        let checked = Vec::from_iter(earlier.chain(self.succession.votes_for_proposals()));
        if !bulletin.votes.iter().all(|vote| checked.contains(&vote) || vote.is_signed(cx.roster.mesh())) {
            return Err(Refusal::BadStatement);
        }
        let has_news = bulletin.votes.iter().any(|vote| !checked.contains(&vote));
        if let Some((proof, earlier)) = self.proof.as_mut().zip(peer.heard.as_ref())
            && self.view.members.contains(&peer.id)
            && let Some(vote) = bulletin.completion_cast_since(earlier, peer.id)
        {
            proof.on_vote(peer.id, &bulletin.stage, &vote.roster);
        }
        peer.heard = Some(bulletin);
        if has_news {
            self.review(cx);
        }
        self.tell(cx, conn);
        cx.wake_by(cx.now);
        Ok(())
    }

    /// Takes whatever the votes in hand now prove, saves it, and passes it on.
    fn review(&mut self, cx: &mut Cx) {
        let heard = self.peers.values().flat_map(|peer| &peer.heard).flat_map(|bulletin| &bulletin.votes);
        let votes = Vec::from_iter(self.own_votes.iter().chain(&self.saved_votes).chain(heard));
        self.succession.take(cx.roster, &votes);
        let earlier = std::mem::replace(&mut self.view, View::of(&self.succession, cx.roster));
        if earlier.stage != self.view.stage {
            self.proof.iter_mut().for_each(|proof| proof.follow(&self.view.stage));
            self.drop_spent_votes(cx.roster);
            cx.save_state_if_changed(FILE, &Vec::from_iter(self.succession.votes().chain(&self.saved_votes)));
            cx.tell(News::ListsChanged);
            cx.wake_by(cx.now);
        }
        if self.second_latest_proposal(cx) {
            return self.review(cx);
        }
        self.tell_all(cx);
    }

    /// A proposal needs votes from every older live list before it is handed over to. Says whether we have just added ours.
    fn second_latest_proposal(&mut self, cx: &mut Cx) -> bool {
        let latest = self.succession.latest().map(|list| list.heads().clone());
        let latest =
            latest.filter(|it| self.stage().proposed.contains(it) && !self.has_voted(Step::Proposal, it));
        latest
            .filter(|_| cx.role == Role::Archive)
            .inspect(|heads| self.sign(cx, Step::Proposal, heads))
            .is_some()
    }

    /// A vote replaces our last for its step, unless that was for a live list.
    fn sign(&mut self, cx: &Cx, step: Step, roster: &Heads) {
        let is_live = |heads: &Heads| self.succession.live().any(|list| list.heads() == heads);
        self.own_votes.retain(|vote| vote.step != step || is_live(&vote.roster));
        self.own_votes.push(Vote::sign(cx.signer, step, roster));
    }

    fn drop_spent_votes(&mut self, roster: &Roster) {
        let heard =
            self.peers.values_mut().flat_map(|peer| &mut peer.heard).map(|bulletin| &mut bulletin.votes);
        for votes in heard.chain([&mut self.own_votes]) {
            votes.retain(|vote| self.succession.could_follow(roster, &vote.roster));
        }
        self.saved_votes.retain(|vote| !roster.knows(&vote.roster));
    }

    fn tell_all(&mut self, cx: &mut Cx) {
        Vec::from_iter(self.peers.keys().copied()).into_iter().for_each(|conn| self.tell(cx, conn));
    }

    fn tell(&mut self, cx: &mut Cx, conn: ConnId) {
        let Some(peer) = self.peers.get(&conn) else { return };
        let mut votes = Vec::new();
        if let Some(theirs) = peer.heard.as_ref().filter(|it| it.stage.completed != self.stage().completed) {
            let chain = self.succession.chain_beyond(cx.roster, theirs.stage.completed.as_ref());
            votes.extend(chain.iter().take(CHAIN_VOTES).cloned());
            // Those in the chain may not be on the list that it knows, and we may.
            let latest = chain.last().filter(|_| cx.role == Role::Archive && chain.len() <= CHAIN_VOTES);
            votes.extend(latest.map(|vote| Vote::sign(cx.signer, Step::Completion, &vote.roster)));
        }
        votes.extend(self.own_votes.iter().chain(self.succession.votes_for_proposals()).cloned());
        votes.truncate(VOTES);
        let (stage, long_dark) = (self.stage().clone(), self.long_dark.clone());
        let is_older_than_lists = self.is_older_than_lists.then_some(true);
        let bulletin =
            Bulletin { stage, votes, has_upgraded: self.has_upgraded, long_dark, is_older_than_lists };
        if peer.told.as_ref() != Some(&bulletin) {
            cx.send(conn, &Message::Lists(bulletin.clone()));
            self.peers.entry(conn).and_modify(|peer| peer.told = Some(bulletin));
        }
    }
}

/// Whether the folders of these archives have, between them, all that was announced before they stopped.
///
/// Any of them may be an old copy, as any archive that has just started may be. A folder whose archive is unknown adds only its votes.
pub fn are_certain_at_rest<'a>(
    roster: &Roster,
    folders: impl IntoIterator<Item = (Option<MachineId>, &'a dyn Disk)>,
) -> bool {
    let (mut tally, mut votes) = (Tally::new(), Vec::new());
    for (archive, disk) in folders {
        let saved = scan::file(disk, FILE).ok().flatten().unwrap_or_default();
        votes.extend(minicbor::decode::<Vec<Vote>>(&saved).unwrap_or_default());
        tally.extend(archive.map(|it| (it, Heard { is_sure: false, is_steady: true })));
    }
    votes.retain(|vote| vote.is_signed(roster.mesh()));
    let (succession, _) = Succession::resume(roster, votes);
    let view = View::of(&succession, roster);
    !view.has_rival && view.lists.is_certain(&tally) && Lists::from_iter([view.members]).is_certain(&tally)
}

impl View {
    fn of(succession: &Succession, roster: &Roster) -> Self {
        let members = BTreeSet::from_iter(roster.archives().map(|archive| archive.id));
        let lists = match succession.completed() {
            Some(_) => succession.live().map(|list| list.archives.clone()).collect(),
            None => Lists::from_iter([members.clone()]),
        };
        let has_rival =
            succession.completed().is_some_and(|list| roster.has_first_list_beside(&list.edition));
        Self { roster: Some(roster.clone()), stage: succession.stage(roster), lists, members, has_rival }
    }
}
