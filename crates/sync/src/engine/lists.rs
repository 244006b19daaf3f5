//! Keeping the list of archives: driving its hand-over, the reads of the roster that others ask for, and its alerts.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Side;
use super::alerts::list;
use crate::limits::SILENCE;
use crate::quorum::{
    Absences, CallId, Caller, HandOver, Inquiries, Lists, Outlook, Purpose, Scope, Tally, at_best, is_small,
};
use crate::{Engine, Fault, Now};

/// A hand-over takes a second or so. One that has taken this long waits for something.
const SLOW_HAND_OVER: Duration = Duration::from_secs(60);
/// With so few archives to spare, the next failures could leave too few to remove the dead.
const FEW_TO_SPARE: usize = 2;

/// The parts that look after the list.
#[derive(Default)]
pub(super) struct ListKeepers {
    pub hand_over: HandOver,
    pub inquiries: Inquiries,
    absences: Absences,
    unsettled_since: Option<Now>,
    /// Whether the list was settled when we last looked, and no roster or bulletin has come since. It spares each tick a look.
    pub is_at_rest: bool,
}

/// What stands in the way of removing some archives without force.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// Too few of those that stay are in reach. These are not.
    Dark(Vec<MachineId>),
    /// No more than half of the list would stay.
    HalfWouldGo,
}

/// What the driver may ask.
impl Engine {
    /// Why the mesh could not go on to a list without these archives, as things stand.
    pub fn obstacle_to_removing(&mut self, now: Now, leaving: &[MachineId]) -> Option<Obstacle> {
        self.now = now;
        let leaving = BTreeSet::from_iter(leaving.iter().copied());
        let (mut up, lists) = (&self.archives_in_reach() - &leaving, &self.roll_calls.knowledge.lists);
        // A hand-over counts only those that have stored it.
        up.retain(|&id| self.follower.claims().get(id).is_none_or(|it| it.can_write()));
        let staying = lists.members() - &leaving;
        if !lists.would_keep_most(&staying) && !lists.is_awaited() {
            return Some(Obstacle::HalfWouldGo);
        }
        let tally = at_best(up.iter().copied());
        // A small list has no margin, so any archive that leaves it is forced out.
        let passes = |list: &BTreeSet<MachineId>| {
            let alone = Lists::from_iter([list.clone()]);
            alone.is_handed_over(&tally) || is_small(list.len()) && alone.is_forced(&staying, true, &tally)
        };
        let has_successor = Lists::from_iter([staying.clone()]).is_announced(&tally);
        (!has_successor || !lists.lists().iter().all(passes))
            .then(|| Obstacle::Dark(Vec::from_iter(&staying - &up)))
    }

    /// Whether the archives that were heard are enough to order a removal among others: any two such sets share an archive.
    /// It asks no more than the hand-over will, so a list that can announce nothing can still be rid of its dead.
    pub fn can_order_removals(&self, heard: &BTreeSet<MachineId>, leaving: &[MachineId]) -> bool {
        let lists = &self.roll_calls.knowledge.lists;
        let staying = lists.members() - &leaving.iter().copied().collect();
        lists.would_keep_most(heard) && lists.lists().speak_for_each(heard, &staying)
    }

    /// Whether a read or an announcement must still pass in a list that has this archive.
    pub fn is_on_a_live_list(&self, archive: MachineId) -> bool {
        self.roll_calls.knowledge.lists.lists().contains(archive)
    }

    /// Whether the mesh has a list, and has yet to hand over to one that has this machine.
    pub(super) fn is_yet_to_be_listed(&self) -> bool {
        self.roll_calls.knowledge.lists.leaves_out(self.me())
    }

    /// Whether the list is changing, and all that it takes are in reach.
    pub fn is_handing_over(&mut self, now: Now) -> bool {
        self.roll_calls.knowledge.lists.is_changing(cx!(self))
            && self.obstacle_to_removing(now, &[]).is_none()
    }

    /// What the mesh waits for, if it has no first list or two, or can change its list only with the recovery phrase.
    pub fn list_trouble(&self) -> Option<String> {
        let lists = &self.roll_calls.knowledge.lists;
        if lists.has_rival() {
            return Some(format!(
                "{} has begun two lists of archives, as a laptop does that is put back from an early backup, and every archive must be up, or removed, for those to be joined",
                self.name_of(self.roster.founder()?)
            ));
        }
        if !lists.is_awaited() {
            return Some(format!(
                "half of the archives on its list are out of the mesh, so it takes `blindmesh recover restate` to go on without them: {}",
                self.list_names(&lists.beyond_recall(&self.roster))?
            ));
        }
        if self.roster.awaits_founder() {
            let founder = self.name_of(self.roster.founder()?);
            return Some(format!(
                "{founder}, which founded the mesh, has yet to hear of its archives: import a courier's file there, and run `blindmesh sync`"
            ));
        }
        let awaited = lists.not_upgraded(self.list_keepers.hand_over.upgraded());
        let names = self.list_names(&awaited).map(|it| format!(": {it}"));
        Some(format!(
            "the mesh has been upgraded, and more archives must start and announce what they hold{}",
            names.unwrap_or_default()
        ))
    }
}

impl Engine {
    pub(super) fn start_keeping_lists(&mut self) {
        if self.role == Role::Archive {
            self.list_keepers.hand_over.start(cx!(self));
            self.list_keepers.absences = Absences::load(cx!(self));
        }
    }

    pub(super) fn tick_lists(&mut self) {
        match &mut self.side {
            Side::Gateway { .. } => {}
            Side::Analyst { .. } => self.sign_first_list(),
            Side::Archive { responder, .. } => {
                if responder.note_read(self.roll_calls.best_read()) {
                    self.on_warmed();
                }
                self.tick_hand_over();
                if self.list_keepers.inquiries.advance(cx!(self), self.roll_calls.knowledge.lists.lists()) {
                    let call = self.read_roster(Caller::Inquiry);
                    self.list_keepers.inquiries.on_read_begun(self.now, call);
                }
            }
        }
    }

    pub(super) fn keep_lists_house(&mut self) {
        if self.role == Role::Gateway {
            return;
        }
        let since = self.list_keepers.unsettled_since.unwrap_or(self.now);
        self.list_keepers.unsettled_since = self.is_list_unsettled().then_some(since);
        self.list_keepers.is_at_rest = self.list_keepers.unsettled_since.is_none();
        if self.role == Role::Archive {
            let (in_reach, dark) = (self.archives_in_reach(), self.dark_archives());
            let long_dark = self.list_keepers.absences.review(cx!(self), &in_reach, &dark);
            self.roll_calls.knowledge.lists.say_long_dark(cx!(self), long_dark);
        }
    }

    /// Makes a read of the roster alone, for a publisher's start.
    pub(super) fn read_roster(&mut self, caller: Caller) -> CallId {
        let scope = Scope::Producers(BTreeSet::new());
        self.roll_calls.begin(cx!(self), caller, Purpose::Read, scope, Some(SILENCE))
    }

    fn tick_hand_over(&mut self) {
        self.list_keepers.is_at_rest = self.list_keepers.is_at_rest || !self.is_list_unsettled();
        if self.list_keepers.is_at_rest {
            return;
        }
        let has_announced_stored =
            self.earlier_losses.is_empty() && self.roll_calls.has_announced_stored_runs(cx!(self));
        let sure =
            self.tally_of_the_live().into_iter().filter(|(_, it)| it.is_sure).map(|(id, _)| id).collect();
        let outlook = Outlook { in_reach: self.archives_in_reach(), sure, has_announced_stored };
        if self.list_keepers.hand_over.advance(cx!(self), &mut self.roll_calls.knowledge.lists, &outlook) {
            self.roll_calls.begin(cx!(self), Caller::HandOver, Purpose::HandOver, Scope::All, None);
        }
    }

    /// Another admin has admitted the first archives. A founder whose disk is old may have signed for others, so it syncs first.
    fn sign_first_list(&mut self) {
        let is_ours_to_sign = self.roll_calls.knowledge.lists.is_awaited()
            && self.has_quorum()
            && self.roster.founder() == Some(self.me())
            && self.roster.is_admin(self.me())
            && self.roster.awaits_founder();
        if is_ours_to_sign {
            let mut signed = self.roster_to_hand_out();
            if let Err(error) =
                signed.acknowledge(&self.signer).and_then(|_| self.add_roster(self.now, &signed))
            {
                tracing::debug!(%error, "the first list of archives could not be signed");
            }
        }
    }

    fn is_list_unsettled(&mut self) -> bool {
        let lists = &self.roll_calls.knowledge.lists;
        lists.is_awaited() || lists.is_changing(cx!(self))
    }

    fn archives_in_reach(&mut self) -> BTreeSet<MachineId> {
        let mut in_reach = BTreeSet::from_iter(self.tally_of_the_live().into_keys());
        in_reach.extend(self.conns.archives().map(|(_, open)| open.peer));
        in_reach.extend((self.role == Role::Archive).then(|| self.me()));
        in_reach
    }

    fn dark_archives(&self) -> BTreeSet<MachineId> {
        self.roster
            .archives()
            .map(|archive| archive.id)
            .filter(|&id| self.follower.calls_dark(self.now, id))
            .collect()
    }
}

/// The alerts.
impl Engine {
    pub(super) fn list_unsettled(&mut self) -> Option<String> {
        if !self.is_in_touch() {
            return None;
        }
        let is_slow =
            self.list_keepers.unsettled_since.is_some_and(|since| self.now >= since + SLOW_HAND_OVER);
        let is_upgrading = self.roll_calls.knowledge.lists.is_awaited() && !self.roster.awaits_founder();
        let why = match self.list_trouble() {
            Some(_) if is_upgrading && !is_slow => return None,
            Some(trouble) => trouble,
            None if is_slow => match self.list_names(&self.dark_archives()) {
                Some(dark) => format!("it waits for archives that do not answer: {dark}"),
                // A laptop that follows no archive cannot tell which are dark.
                None if self.role != Role::Archive => return None,
                None => {
                    "all the archives answer, so look for one whose disk is full or has failed".to_owned()
                }
            },
            None => return None,
        };
        Some(format!("{}: {why}", Fault::ListUnsettled.cause()))
    }

    pub(super) fn quorum_at_risk(&mut self) -> Option<String> {
        if !self.is_in_touch() {
            return None;
        }
        let (dark, live) = (self.dark_archives(), self.tally_of_the_live());
        let lists = &self.roll_calls.knowledge.lists;
        let said = lists.said_to_be_long_dark(cx!(self));
        let long_dark =
            self.list_names(&(&said & &dark)).map(|names| format!("dark for over a week: {names}"));
        // A small list never has more to spare, so `holders_dark` says it all.
        let not_dark: Tally = at_best(lists.members() - &dark).into_iter().chain(live).collect();
        let spare = lists.lists().spare_for_writes(&not_dark);
        let is_thin = !is_small(lists.members().len()) && spare <= Some(FEW_TO_SPARE);
        let thin = self.list_names(&dark).filter(|_| is_thin).map(|names| match spare {
            Some(0) => format!("no more can be spared, with these dark: {names}"),
            Some(spare) => format!("only {spare} more can be spared, with these dark: {names}"),
            None => format!("too few answer for new data to be announced, with these dark: {names}"),
        });
        let reasons = Vec::from_iter(thin.into_iter().chain(long_dark));
        (!reasons.is_empty()).then(|| format!("{}: {}", Fault::QuorumAtRisk.cause(), reasons.join("; ")))
    }

    fn list_names(&self, archives: &BTreeSet<MachineId>) -> Option<String> {
        list(BTreeSet::from_iter(archives.iter().map(|&id| self.name_of(id))).into_iter())
    }

    /// A laptop that reaches no archive cannot tell how the list stands.
    fn is_in_touch(&self) -> bool {
        let is_member = self.roster.member(self.me()).is_some();
        is_member
            && (self.role == Role::Archive
                || self.role == Role::Analyst && self.conns.archives().next().is_some())
    }
}
