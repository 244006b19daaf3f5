//! An archive's part in changing the list. Nobody leads: each votes for itself, and three votes decide.
//!
//! 1. It votes for a proposal of its roster's list, once a quorum of that list is in reach.
//! 2. Once that is live, it calls the roll of every live list, and so learns all that they have announced.
//! 3. It calls again, until they have stored all that. It then votes for the completion.
//!
//! If its stage changes meanwhile, another hand-over has been there, and it begins again.
//!
//! A mesh from before there were lists has no older one to call. A write there may be on any three archives. So each
//! first announces what it has stored, and the hand-over begins once all but two have said so. But newcomers may be all
//! but two of a mesh that has long had a list. So an earlier set of archives that could have made one must be heard too.
//!
//! A founder whose laptop is put back can begin a second first list. Nothing is read or announced by whoever knows of both,
//! so no proposal is needed. Every archive is heard, and the voters on each side complete one list of them all.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::{Edition, FirstList};
use blindmesh_seal::{Heads, MachineId};
use blindmesh_wait::Backoff;

use super::book_file::BookFile;
use super::lists::LiveLists;
use super::rule::{Certainty, Heard, Lists, Purpose, Tally};
use super::succession::List;
use crate::Now;
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::wire::{Stage, Step};

const UPGRADED_FILE: &str = "upgraded-archives";
const OLDER_FILE: &str = "older-than-lists";
/// A roll call asks everybody, so only this many voters begin at once. The next as many begin a turn later.
const AT_ONCE: usize = COPIES + 1;
const TURN: Duration = Duration::from_millis(500);
const RETRIES: Backoff = Backoff::new(TURN, Duration::from_secs(8));

#[derive(Default)]
pub(crate) struct HandOver {
    attempt: Option<Attempt>,
    /// Whether a roll call of ours has yet to end. Its attempt may have been dropped.
    is_calling: bool,
    /// The archives that have announced what they stored before there were lists. They need not be up together.
    upgraded: BTreeSet<MachineId>,
    /// Whether this archive held data under a release that had no lists.
    is_older_than_lists: bool,
}

struct Attempt {
    goal: Goal,
    progress: Progress,
    /// How long to wait if it fails.
    backoff: Backoff,
}

#[derive(PartialEq, Eq)]
enum Goal {
    AnnounceStored,
    Complete { roster: Heads, stage: Stage },
}

#[derive(Clone, Copy)]
enum Progress {
    DueAt(Now),
    Learning,
    Carrying,
}

/// What the engine knows of the other parts.
pub(crate) struct Outlook {
    /// The archives that can be asked now, and this one.
    pub in_reach: BTreeSet<MachineId>,
    /// Those of them that have said that they are sure.
    pub sure: BTreeSet<MachineId>,
    pub has_announced_stored: bool,
}

impl Outlook {
    /// What a roll call would give, if all in reach answered it.
    fn tally(&self, is_sure: impl Fn(MachineId) -> bool) -> Tally {
        self.in_reach.iter().map(|&it| (it, Heard { is_sure: is_sure(it), is_steady: true })).collect()
    }
}

impl HandOver {
    pub fn start(&mut self, cx: &mut Cx) {
        self.upgraded = cx.load_state(UPGRADED_FILE);
        if cx.roster.first_list() == FirstList::ByArchives {
            let has_data = cx.store.is_indexing() || cx.store.producers().next().is_some();
            self.is_older_than_lists = cx.load_state(OLDER_FILE) || has_data && BookFile::is_absent(cx);
            cx.save_state_if_changed(OLDER_FILE, &self.is_older_than_lists);
        }
    }

    pub fn upgraded(&self) -> &BTreeSet<MachineId> {
        &self.upgraded
    }

    /// Says whether to call the roll now, for [`Purpose::HandOver`].
    #[must_use]
    pub fn advance(&mut self, cx: &mut Cx, lists: &mut LiveLists, outlook: &Outlook) -> bool {
        propose(cx, lists, outlook);
        self.note_upgrades(cx, lists);
        let goal = self.goal(cx, lists, outlook);
        self.attempt.take_if(|attempt| Some(&attempt.goal) != goal.as_ref());
        let Some(goal) = goal.filter(|_| !self.is_calling && could_pass(cx, lists, &outlook.in_reach)) else {
            return false;
        };
        let attempt = self.attempt.get_or_insert_with(|| {
            let progress = Progress::DueAt(cx.now + wait_for_turn(cx, lists, &goal, &outlook.in_reach));
            Attempt { goal, progress, backoff: RETRIES }
        });
        self.is_calling = match attempt.progress {
            Progress::DueAt(at) if !cx.is_due(at) => false,
            Progress::DueAt(_) => {
                attempt.progress = Progress::Learning;
                true
            }
            Progress::Learning | Progress::Carrying => true,
        };
        self.is_calling
    }

    /// The roll call has ended. Call [`Self::advance`] next.
    pub fn on_called(&mut self, cx: &mut Cx, lists: &mut LiveLists, certainty: Certainty) {
        self.is_calling = false;
        let Some(attempt) = &mut self.attempt else { return };
        match (&attempt.goal, attempt.progress) {
            (Goal::Complete { stage, .. }, _) if stage != lists.stage() => self.attempt = None,
            _ if certainty != Certainty::Certain => {
                attempt.progress = Progress::DueAt(cx.now + attempt.backoff.fail());
            }
            (Goal::AnnounceStored, _) => _ = self.upgraded.insert(cx.me()),
            (Goal::Complete { roster, .. }, Progress::Carrying) => lists.vote(cx, Step::Completion, roster),
            (Goal::Complete { .. }, _) => attempt.progress = Progress::Carrying,
        }
    }

    fn goal(&self, cx: &Cx, lists: &LiveLists, outlook: &Outlook) -> Option<Goal> {
        let roster = if lists.has_rival() {
            let voters = lists.succession().voters(cx.roster, &cx.roster.edition(cx.roster.heads())?);
            voters.contains(&cx.me()).then(|| cx.roster.heads())?
        } else if !is_upgrading(cx, lists) {
            let succession = lists.succession();
            let is_voter = |it: &&List| succession.voters(cx.roster, &it.edition).contains(&cx.me());
            succession.target(cx.roster).filter(is_voter)?.heads()
        } else if !self.upgraded.contains(&cx.me()) {
            return outlook.has_announced_stored.then_some(Goal::AnnounceStored);
        } else {
            self.may_make_first_list(cx, lists).then(|| cx.roster.heads())?
        };
        let goal = || Goal::Complete { roster: roster.clone(), stage: lists.stage().clone() };
        (!lists.has_voted(Step::Completion, roster)).then(goal)
    }

    /// Whether all but two archives have announced what they stored, and those two cannot be hiding a list from the rest.
    ///
    /// Any set of archives that the mesh has had may have made one, unless a later archive is itself older than lists.
    /// Enough of that set for a certain read would have told us of it.
    fn may_make_first_list(&self, cx: &Cx, lists: &LiveLists) -> bool {
        let silent = lists.not_upgraded(&self.upgraded);
        if silent.len() >= COPIES {
            return false;
        }
        let said =
            lists.bulletins(cx).filter(|(_, it)| it.is_older_than_lists == Some(true)).map(|(id, _)| id);
        let older = BTreeSet::from_iter(said.chain(self.is_older_than_lists.then(|| cx.me())));
        let restarted = |&archive| (archive, Heard { is_sure: false, is_steady: true });
        let heard = Tally::from_iter(lists.members().difference(&silent).map(restarted));
        cx.roster.archives_before_each_admission().all(|earlier| {
            earlier.is_disjoint(&silent)
                || earlier.len() < COPIES
                || !older.is_subset(&earlier)
                || Lists::from_iter([earlier]).is_certain(&heard)
        })
    }

    fn note_upgrades(&mut self, cx: &mut Cx, lists: &mut LiveLists) {
        if is_upgrading(cx, lists) {
            self.upgraded.extend(lists.bulletins(cx).filter(|(_, it)| it.has_upgraded).map(|(id, _)| id));
            cx.save_state_if_changed(UPGRADED_FILE, &self.upgraded);
            if self.upgraded.contains(&cx.me()) {
                lists.say_upgraded(cx, self.is_older_than_lists);
            }
        }
    }
}

pub(super) fn is_upgrading(cx: &Cx, lists: &LiveLists) -> bool {
    lists.is_awaited() && cx.roster.first_list() == FirstList::ByArchives
}

/// A live list must pass in every read. So one whose archives have not started yet is not proposed.
fn propose(cx: &mut Cx, lists: &mut LiveLists, outlook: &Outlook) {
    let roster = cx.roster;
    if lists.has_rival() || !lists.needs_proposal(cx) || lists.has_voted(Step::Proposal, roster.heads()) {
        return;
    }
    // An archive that has not caught up, or is on no list yet, can then do so only by a certain read of the new one.
    let is_sure = |archive| lists.lists().contains(archive) && outlook.sure.contains(&archive);
    let heard = outlook.tally(is_sure);
    let new = Lists::from_iter([lists.members().clone()]);
    let has_quorum = new.is_announced(&heard) && new.is_certain_if_none_lies(&heard);
    // Newcomers that have yet to start, or to catch up, are no reason to give up the last archive that a working list can
    // spare. One that we count may have died already. Those that have caught up stay sure while both lists are live.
    let live = lists.lists().archives();
    let newcomers = lists.members() - &live;
    let have_all_started = newcomers.is_subset(&outlook.in_reach);
    let can_wait = live.is_subset(lists.members())
        && !(have_all_started && newcomers.is_subset(&outlook.sure))
        && lists.lists().is_announced(&heard);
    let with_newcomers = outlook.tally(|it| is_sure(it) || have_all_started && outlook.sure.contains(&it));
    if can_wait && new.spare_for_reads(&with_newcomers) == Some(0) {
        return;
    }
    // A flood of records can keep some out of the heads.
    let is_latest = |ours: Edition| lists.succession().live().all(|list| ours.is_later_than(&list.edition));
    if has_quorum && roster.edition(roster.heads()).is_some_and(is_latest) {
        lists.vote(cx, Step::Proposal, roster.heads());
    }
}

/// Whether a roll call could pass, as far as the bulletins show. An archive that is reached through another sends none.
fn could_pass(cx: &Cx, lists: &LiveLists, in_reach: &BTreeSet<MachineId>) -> bool {
    let elsewhere = lists.bulletins(cx).filter(|(_, it)| !lists.counts(Purpose::HandOver, &it.stage));
    let ready = in_reach - &elsewhere.map(|(archive, _)| archive).collect();
    lists.judge(Purpose::HandOver, &at_best(ready)) == Certainty::Certain
}

/// What a roll call of these archives would give, if none has just started.
pub(crate) fn at_best(archives: impl IntoIterator<Item = MachineId>) -> Tally {
    archives.into_iter().map(|archive| (archive, Heard { is_sure: true, is_steady: true })).collect()
}

fn wait_for_turn(cx: &Cx, lists: &LiveLists, goal: &Goal, in_reach: &BTreeSet<MachineId>) -> Duration {
    let Goal::Complete { roster, .. } = goal else { return Duration::ZERO };
    let voters = cx.roster.edition(roster).map(|edition| lists.succession().voters(cx.roster, &edition));
    let ahead = in_reach.range(..cx.me()).filter(|id| voters.as_ref().is_some_and(|it| it.contains(id)));
    TURN * u32::try_from(ahead.count() / AT_ONCE).unwrap_or(u32::MAX)
}
