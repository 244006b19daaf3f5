//! What a publisher has to hear after a start, before its first page may leave. Its bodies do not wait.
//!
//! Its card may have been put back from an image, or have refused its last writes, so it may have forgotten a removal.
//! Nothing on the card can show that it has not. So every start needs a certain read of the roster, however long that takes,
//! which finds any removal that was announced. A laptop calls the roll itself, and a gateway gets three `findings`.
//! If every archive has answered, no read could add anything.
//!
//! A removal may not be announced yet, and the only members may be a thief's. So the first members, and every archive that is out,
//! must also have answered, or have been dialled in vain.
//! A gateway is spared those dials if the holders of the roster's seats vouch, since no thief can have chosen them.
//! A gateway that runs only to sync asks for all this only if it has something to publish, or to export.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Address, Seats};
use blindmesh_seal::{Heads, MachineId};

use super::calls::{Calls, MOST_AT_ONCE};
use super::findings::Findings;
use super::session::Session;
use super::witnesses::Answers;
use crate::cx::Cx;
use crate::limits::{COPIES, SENIOR_ADDRESSES, SILENCE, WITNESSES};
use crate::membership::{rosters_needed, rosters_needed_of};
use crate::news::News;
use crate::statement::key_prefix;
use crate::wire::Finding;
use crate::{ConnId, Now};

/// A witness shows any removal right after its `Hello`. One that drips holds up pages for no longer than this.
const LONGEST_HOLD: Duration = Duration::from_secs(20);
/// A link may always drop before a dial that hangs is given up. So no address is waited for after this many calls.
const MOST_CUT_CALLS: usize = 8;
const FEW_ANSWERS: usize = 12;
/// A laptop's pause after a read that was not certain.
const READ_AGAIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Clearance {
    is_granted: bool,
    /// The archives all of whose records we have had, since the start.
    heard: BTreeSet<MachineId>,
    dialled: BTreeSet<Address>,
    /// How often each was called, since the last try that ran to its end.
    called: BTreeMap<Address, usize>,
    answers: Answers,
    /// The starts of the keys of those that our archive has called silent, in this try.
    silent: Vec<u32>,
    /// The archives that a laptop has dialled in vain, in this try.
    missed: BTreeSet<MachineId>,
    /// Since when a laptop has awaited each archive, in this try.
    awaited: BTreeMap<MachineId, Now>,
    /// Since when nothing but this has held up a gateway's page.
    held_since: Option<Now>,
    /// Whether all have been tried, and too few have answered. Then, when to try again.
    is_stalled: bool,
    retry_at: Option<Now>,
    /// Those that visits have named. Where one cannot name all, each further try takes the next few.
    named: BTreeSet<MachineId>,
    findings: Findings,
    /// Whether the seats have had their chance, and have not vouched.
    are_seats_in_vain: bool,
    /// Whether the last findings came while too few had been heard. If they were uncertain, that was nobody's fault.
    were_findings_early: bool,
    read: Read,
    /// Whether an export waits for this.
    is_demanded: bool,
    /// Whether the node is online only for that, and so is to send none of its backlog.
    pub is_only_checking: bool,
}

/// A laptop's roll call.
#[derive(Default, PartialEq, Eq)]
enum Read {
    #[default]
    Unmade,
    Open,
    /// It is made again at this time.
    Uncertain(Now),
    Certain,
}

impl Clearance {
    /// An export waits, so a try is due even if nothing could be sent.
    pub fn demand(&mut self) {
        self.is_demanded = true;
        if std::mem::take(&mut self.is_stalled) {
            self.try_afresh();
        }
    }

    pub fn is_demanded(&self) -> bool {
        self.is_demanded && !self.is_granted && !self.is_stalled
    }

    /// Whether the check can go on over this session. An export needs no room at its archive.
    pub fn can_use(&self, session: &Session) -> bool {
        if self.is_demanded() { session.has_shown_fresh_roster() } else { session.has_fresh_roster() }
    }

    pub fn is_granted(&self) -> bool {
        self.is_granted
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled && !self.is_granted
    }

    pub fn holds_uploads(&self) -> bool {
        self.is_stalled() || self.is_only_checking
    }

    pub fn has_unasked(&self) -> bool {
        !self.is_granted && self.answers == Answers::Unasked
    }

    /// The archives whose answers the next visit should ask for, if it should.
    pub fn take_unasked(&mut self, cx: &Cx) -> Option<Vec<MachineId>> {
        self.has_unasked().then(|| {
            self.answers = Answers::Awaited;
            self.findings.ask_again();
            let mut unheard = self.worth_naming(cx);
            if !self.is_stalled || unheard.iter().all(|it| self.named.contains(it)) {
                self.named.clear();
            }
            unheard.retain(|it| !self.named.contains(it));
            unheard.truncate(WITNESSES);
            self.named.extend(&unheard);
            unheard
        })
    }

    /// The answers that a gateway with nothing to publish asks for. It takes them while they can be had, so that a later split does not stop it.
    pub fn wanted_early(&self, cx: &Cx) -> Vec<MachineId> {
        let is_wanted = cx.config.stays_running && !self.is_granted && !self.has_read(cx);
        if is_wanted { self.worth_naming(cx).into_iter().take(WITNESSES).collect() } else { Vec::new() }
    }

    /// Silence proves nothing once the link may have been down.
    pub fn try_afresh(&mut self) {
        (self.answers, self.retry_at) = (Answers::Unasked, None);
        self.awaited.clear();
        self.findings.try_afresh();
        self.dialled.clear();
        self.missed.clear();
        self.silent.clear();
    }

    pub fn on_sync(&mut self) {
        if self.retry_at.is_some() {
            self.try_afresh();
        }
    }

    pub fn on_heard(&mut self, archive: MachineId) {
        if !self.is_granted {
            self.heard.insert(archive);
        }
    }

    pub fn on_silent_witnesses(&mut self, named: Vec<u32>) {
        self.silent.extend(named);
        self.silent.truncate(WITNESSES);
    }

    pub fn on_last_answers(&mut self) {
        self.answers.end();
    }

    /// Grants it, if no dial is wanting.
    pub fn recount(&mut self, cx: &Cx) {
        self.is_granted = self.is_granted
            || self.have_seats_vouched(cx)
            || self.unheard(cx).next().is_none() && self.has_read(cx);
    }

    /// For a visit that asks for our answers. It saves a round trip if those are not likely to be enough, as after a storm.
    pub fn inquire_early(&mut self, cx: &mut Cx, conn: ConnId, has_crashed: bool) {
        let is_asking = self.answers == Answers::Awaited || cx.config.stays_running;
        let may_lack_answers = has_crashed || cx.roster.archives().len() > WITNESSES;
        if self.answers == Answers::Unasked {
            self.findings.ask_again();
        }
        let is_wanted = self.hoped_seats(cx).is_some() || may_lack_answers && !self.has_read(cx);
        if is_asking && is_wanted && !self.is_granted {
            self.findings.inquire(cx, conn);
        }
    }

    /// A gateway with nothing to publish asks too, for the same reason as in [`Self::wanted_early`]. It first hears its
    /// archive, since one of the first release would hang up on an inquiry before it had told its version.
    pub fn inquire_if_idle(&mut self, cx: &mut Cx, conn: ConnId) {
        if cx.config.stays_running && self.has_unasked() && !self.has_read(cx) {
            self.findings.inquire(cx, conn);
        }
    }

    /// Gives the heads that were signed.
    pub fn on_findings(&mut self, cx: &Cx, declared: &Heads, findings: &[Finding]) -> Vec<Heads> {
        self.were_findings_early = !self.has_heard_enough(cx);
        self.findings.on_findings(cx, declared, findings)
    }

    /// A laptop's roll call has ended.
    pub fn on_read(&mut self, now: Now, is_certain: bool) {
        self.read = if is_certain { Read::Certain } else { Read::Uncertain(now + READ_AGAIN) };
        self.is_stalled = !is_certain;
    }

    /// For when an archive has just welcomed us, over this round trip, and nothing else holds up a page.
    /// Says whether only that archive's findings are wanting, so that another should be tried.
    pub fn advance(&mut self, cx: &mut Cx, calls: &mut Calls, conn: ConnId, rtt: Duration) -> bool {
        if self.is_granted || self.answers == Answers::Unasked {
            return false;
        }
        let held_since = *self.held_since.get_or_insert(cx.now);
        let awaits_answers = self.answers != Answers::Over && !cx.is_due(held_since + SILENCE + 6 * rtt);
        if let Some(seats) = self.hoped_seats(cx) {
            // A thorough read may have to wait for a silent archive, as we would.
            let could_vouch = !cx.is_due(self.findings.asked_at() + 3 * SILENCE / 2 + 3 * rtt)
                && (self.findings.are_withheld() || self.have_seats_read(cx, seats))
                && (self.answers != Answers::Over || seats.are_most(|it| self.heard.contains(&it)));
            if could_vouch {
                return false;
            }
            let (are_withheld, have_read) = (self.findings.are_withheld(), self.have_seats_read(cx, seats));
            tracing::debug!(are_withheld, have_read, "the seats have not vouched");
            self.are_seats_in_vain = true;
            if self.all_unheard(cx).iter().any(|it| !self.named.contains(it)) {
                (self.answers, self.held_since) = (Answers::Unasked, None);
                return false;
            }
        }
        // The dials may run beside the wait for answers, but neither is cut short by the other.
        let mut is_waiting = awaits_answers;
        if (!awaits_answers || !self.silent.is_empty()) && !self.has_read(cx) {
            self.findings.inquire(cx, conn);
            is_waiting |= self.findings.are_awaited(cx);
        }
        let is_due = |it: &&Address| {
            !awaits_answers
                || cx.roster.member(it.archive).is_none()
                || self.silent.contains(&key_prefix(it.archive))
        };
        for address in Vec::from_iter(self.unheard(cx).filter(is_due).cloned()) {
            if !self.dialled.contains(&address) {
                if calls.began_at(&address).is_none() {
                    let call_count = self.called.entry(address.clone()).or_default();
                    if *call_count == MOST_CUT_CALLS {
                        continue;
                    }
                    if !calls.has_spare_room() {
                        is_waiting = true;
                        break;
                    }
                    *call_count += 1;
                }
                calls.dial(cx, address.clone(), true);
                self.dialled.insert(address.clone());
            }
            is_waiting |= calls.began_at(&address).is_some_and(|at| !cx.is_due(at + LONGEST_HOLD + 6 * rtt));
        }
        if is_waiting {
            return false;
        }
        self.called.clear();
        let is_to_blame = self.findings.are_withheld() || self.has_heard_enough(cx);
        self.grant_or_stall(cx) && is_to_blame
    }

    pub fn on_dial_failed(&mut self, cx: &mut Cx, archive: MachineId) {
        if !self.is_granted && self.awaited.contains_key(&archive) {
            self.missed.insert(archive);
            cx.wake_by(cx.now);
        }
    }

    /// The same as [`Self::advance`], for a laptop.
    pub fn await_dials(&mut self, cx: &mut Cx, rtt: Duration) {
        if self.is_granted {
            return;
        }
        for (_, open) in cx.conns.iter() {
            if open.their_heads.as_ref().is_some_and(|heads| cx.roster.has_caught_up_with(heads)) {
                self.heard.insert(open.peer);
            }
        }
        let has_read = self.has_read(cx);
        if !has_read
            && (self.read == Read::Unmade || matches!(self.read, Read::Uncertain(at) if cx.is_due(at)))
        {
            self.read = Read::Open;
            cx.tell(News::ReadRoster);
        }
        let mut waiting = 0;
        for archive in Vec::from_iter(self.unheard(cx).map(|address| address.archive)) {
            let is_connected = cx.conns.of_peer(archive).next().is_some();
            // One that is out is dialled seldom, and the link may have been down the last time.
            let needs_dial = !is_connected && cx.roster.member(archive).is_none();
            let since = *self.awaited.entry(archive).or_insert_with(|| {
                needs_dial.then(|| cx.tell(News::Dial { archive, fast_open: false }));
                cx.now
            });
            let longest = if is_connected { LONGEST_HOLD } else { SILENCE };
            let is_missed = !is_connected && self.missed.contains(&archive);
            waiting += usize::from(!is_missed && !cx.is_due(since + longest + 6 * rtt));
            if waiting == MOST_AT_ONCE {
                break;
            }
        }
        self.is_granted = has_read && waiting == 0;
    }

    /// Ends a try. Time proves nothing, so one that has heard too few is only followed by another. Says whether that has begun after a pause.
    fn grant_or_stall(&mut self, cx: &mut Cx) -> bool {
        self.is_granted = self.has_read(cx);
        if self.is_granted {
            return false;
        }
        if self.has_heard_enough(cx) && std::mem::take(&mut self.were_findings_early) {
            self.try_afresh();
            cx.wake_by(cx.now);
            return false;
        }
        self.is_stalled = true;
        let held_for = cx.now - *self.held_since.get_or_insert(cx.now);
        let pause = (held_for / 2).min(cx.config.sync_interval).max(SILENCE);
        let is_due = cx.is_due(*self.retry_at.get_or_insert(cx.now + pause));
        if is_due {
            self.try_afresh();
            cx.wake_by(cx.now);
        }
        is_due
    }

    /// The seats, while they may yet spare us the dials.
    fn hoped_seats<'a>(&self, cx: &Cx<'a>) -> Option<&'a Seats> {
        cx.roster.seats_known_to(cx.me()).filter(|_| !self.are_seats_in_vain)
    }

    /// One honest holder's thorough read has every announced removal, and any other that an archive in touch with it has.
    /// Most holders must answer too, so that it takes more than a few seized archives, or a quorum that a thief has padded.
    fn have_seats_vouched(&self, cx: &Cx) -> bool {
        let has_vouched =
            |it: &Seats| self.have_seats_read(cx, it) && it.are_most(|it| self.heard.contains(&it));
        cx.roster.seats_known_to(cx.me()).is_some_and(has_vouched)
    }

    fn have_seats_read(&self, cx: &Cx, seats: &Seats) -> bool {
        let thorough = seats.holders.iter().filter(|&&it| self.findings.is_thorough(cx, it));
        thorough.count() >= COPIES
    }

    /// Whether our roster has every removal that was announced before our start. Only the seats can stand in for this.
    fn has_read(&self, cx: &Cx) -> bool {
        let has_heard_all = cx.roster.archives().all(|archive| self.heard.contains(&archive.id));
        has_heard_all || self.read == Read::Certain || self.is_vouched_for(cx)
    }

    /// Whether findings are all that is wanting, since most archives have answered.
    fn has_heard_enough(&self, cx: &Cx) -> bool {
        let seniors = Vec::from_iter(cx.roster.archives_by_seniority().take(SENIOR_ADDRESSES));
        2 * seniors.iter().filter(|it| self.heard.contains(it)).count() > seniors.len()
    }

    /// Whether enough archives have signed, and they are not merely a thief's. Those would be later than the honest ones.
    /// So the signers must be among some number of the earliest archives, of which most have answered. That is more than
    /// half of the seniors among them, or else two thirds of all. Later archives that have never started thus stop nothing.
    /// The first three need only the two signers that they did as a whole mesh, and the third may then be a later one.
    fn is_vouched_for(&self, cx: &Cx) -> bool {
        let in_all = rosters_needed(cx.roster);
        if cx.roster.archives().filter(|it| self.findings.is_certain(cx, it.id)).count() < in_all {
            return false;
        }
        let (mut signers, mut heard, mut heard_seniors) = (0, 0, 0);
        (1..).zip(cx.roster.archives_by_seniority()).any(|(count, archive)| {
            let needed = in_all.min(rosters_needed_of(COPIES.max(count)));
            let has_signed = self.findings.is_certain(cx, archive);
            signers += usize::from(has_signed);
            heard += usize::from(has_signed || self.heard.contains(&archive));
            heard_seniors = if count <= SENIOR_ADDRESSES { heard } else { heard_seniors };
            signers >= needed && (2 * heard_seniors > count.min(SENIOR_ADDRESSES) || 3 * heard >= 2 * count)
        })
    }

    /// Each answer costs the radio, so the holders of seats are asked alone at first. A few more save a round trip if that fails.
    fn worth_naming(&self, cx: &Cx) -> Vec<MachineId> {
        let mut unheard = self.all_unheard(cx);
        if let Some(seats) = self.hoped_seats(cx) {
            unheard.sort_by_key(|it| !seats.holders.contains(it));
            unheard.truncate(seats.holders.len().max(FEW_ANSWERS));
        }
        unheard
    }

    /// The members that would be dialled, and then the others, with or without an address. No answer can come from one that is out.
    fn all_unheard(&self, cx: &Cx) -> Vec<MachineId> {
        let mut seen = self.heard.clone();
        let all = first_members(cx).map(|address| address.archive).chain(cx.roster.archives_by_seniority());
        all.filter(|&archive| seen.insert(archive)).collect()
    }

    fn unheard<'a>(&self, cx: &Cx<'a>) -> impl Iterator<Item = &'a Address> {
        first_members(cx).chain(those_out(cx)).filter(|address| !self.heard.contains(&address.archive))
    }
}

/// Any of these may be an honest one that a thief has removed, however many were retired before it. Only a restatement shows otherwise.
fn those_out<'a>(cx: &Cx<'a>) -> impl Iterator<Item = &'a Address> + use<'a> {
    let roster = cx.roster;
    let is_out = move |&(place, it): &(usize, &Address)| {
        roster.member(it.archive).is_none() && (place < SENIOR_ADDRESSES || !roster.is_left_out(it.archive))
    };
    roster.addresses().iter().enumerate().filter(is_out).map(|(_, address)| address)
}

/// Later archives take the places of those that are retired, or in the end none would be left to ask.
fn first_members<'a>(cx: &Cx<'a>) -> impl Iterator<Item = &'a Address> + use<'a> {
    let roster = cx.roster;
    roster.addresses().iter().filter(|it| roster.member(it.archive).is_some()).take(SENIOR_ADDRESSES)
}

pub(super) fn seniors<'a>(cx: &Cx<'a>) -> impl Iterator<Item = &'a Address> + use<'a> {
    cx.roster.addresses().iter().take(SENIOR_ADDRESSES)
}
