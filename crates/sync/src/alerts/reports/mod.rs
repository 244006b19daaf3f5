//! Each producer's health and latest figures, as archives and analysts keep them.
//!
//! Health is a register that only its producer can write: the signed alarm with the greatest serial stands, however it
//! came. Figures are hearsay, and can only hold up a retirement. Those of the youngest visit stand.

mod earlier;
mod exchange;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Account, MachineId};
use blindmesh_store::Run;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

pub(crate) use self::earlier::EarlierReport;
pub use self::earlier::{earlier_accounts, earlier_losses};
use self::exchange::{Exchange, is_large_fleet};
use super::{Fault, Faults};
use crate::cx::Cx;
use crate::follower::follows;
use crate::wire::{Alarm, Backlog, Message, PartDigest, RelayedReport, Report};
use crate::{ConnId, EARLIER_REPORTS_FILE, Now};

/// A producer's runs, as far as this node knows them.
type RunsOf<'a> = dyn Fn(MachineId) -> Vec<Run> + 'a;

const FILE: &str = "gateway-health";
const CARRIED_FILE: &str = "carried-alarms";
const LETTERS_FILE: &str = "carried-backlogs";
/// Figures are gathered for this long before they are passed on, and alarms before they are saved.
const GATHER_FOR: Duration = Duration::from_secs(2);
const PER_MESSAGE: usize = 1024;

/// What a gateway last said of itself. Sizes are in bytes, to the nearest thousand above.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayReport {
    /// How long ago it said so. Unknown if that was before this node started, and no other node could say.
    pub ago_s: Option<u64>,
    /// The codes of its alerts.
    pub alerts: Vec<String>,
    /// How many objects it then had waiting, that this node does not list yet.
    pub waiting_objects: u64,
    /// About how large those are.
    pub waiting_bytes: u64,
    /// How long ago it last saved an object, as far as it has told.
    pub saved_ago_s: Option<u64>,
    /// What its link had cost that month.
    pub spent: u64,
    /// Its monthly budget.
    pub budget: Option<u64>,
    /// What compression had spared its link that month.
    pub spared: u64,
}

#[derive(Default)]
pub(crate) struct Reports {
    gateways: BTreeMap<MachineId, Known>,
    /// Those whose alarm a courier has brought to this laptop, and no archive has been heard to have.
    carried: BTreeSet<MachineId>,
    /// The positions that each gateway had waiting, by the last of its letters that was imported here.
    lettered: BTreeMap<MachineId, Vec<Range<u64>>>,
    /// Where the losses end that earlier releases reported unsigned, by gateway and by who has that in its folder.
    unsigned_losses: BTreeMap<(MachineId, MachineId), u64>,
    unrelayed: BTreeSet<MachineId>,
    next_relay: Now,
    /// When an alarm or a backlog first differed from that in the file.
    unsaved_since: Option<Now>,
    exchange: Exchange,
}

/// A silent visit has no figures, so it does not take the place of one that had.
#[derive(Default)]
struct Known {
    alarm: Option<Alarm>,
    reported: Option<Visit>,
    silent: Option<Visit>,
    /// Whether it was here that we last heard of it.
    is_our_visitor: bool,
}

#[derive(Clone, Copy)]
struct Visit {
    report: Option<Report>,
    /// How old it was when we learned of it.
    age_ms: Option<u64>,
    learned_at: Now,
}

impl Visit {
    fn age_ms(&self, now: Now) -> Option<u64> {
        let known_for_ms = now.saturating_sub(self.learned_at).as_millis().try_into().unwrap_or(u64::MAX);
        Some(self.age_ms?.saturating_add(known_for_ms))
    }

    /// The younger is the greater, and one of unknown age the least.
    fn rank(&self, now: Now) -> Option<Reverse<u64>> {
        self.age_ms(now).map(Reverse)
    }
}

impl Known {
    fn faults(&self) -> Faults {
        self.alarm.map(|alarm| alarm.faults).unwrap_or_default()
    }

    fn visits(&self) -> impl Iterator<Item = &Visit> {
        self.reported.iter().chain(&self.silent)
    }

    /// What waited at its latest visit.
    fn backlogs(&self, now: Now) -> Vec<Backlog> {
        let latest = self.visits().max_by_key(|visit| visit.rank(now)).and_then(|visit| visit.report);
        latest.iter().flat_map(Report::backlogs).collect()
    }

    fn held_back(&self) -> Option<Range<u64>> {
        Some(self.reported?.report?.held_back?.positions())
    }

    fn saved_ago_s(&self, now: Now) -> Option<u64> {
        let visit = self.reported?;
        Some((visit.age_ms(now)? / 1_000).saturating_add(visit.report?.saved_ago_s?.into()))
    }

    fn take_visit(&mut self, now: Now, report: Option<Report>, age_ms: Option<u64>) {
        let report = report.map(|report| Report { alarm: None, ..report });
        let visit = Visit { report, age_ms, learned_at: now };
        let kept = if report.is_some() { &mut self.reported } else { &mut self.silent };
        if kept.is_none_or(|kept| kept.rank(now) <= visit.rank(now)) {
            *kept = Some(visit);
        }
        if self.visits().all(|known| known.rank(now) <= visit.rank(now)) {
            self.is_our_visitor = false;
        }
    }

    /// A restart loses count. Of two visits with no age the silent one is the later, so it stays only if it was.
    fn forget_ages(&mut self, now: Now) {
        self.silent.take_if(|silent| self.reported.is_some_and(|it| it.rank(now) > silent.rank(now)));
        self.reported.iter_mut().chain(&mut self.silent).for_each(|visit| visit.age_ms = None);
    }

    fn relayed(&self, gateway: MachineId, now: Now) -> impl Iterator<Item = RelayedReport> {
        let of_visit = move |it: &Visit| RelayedReport {
            gateway,
            report: it.report,
            age_ms: it.age_ms(now),
            alarm: None,
            unsigned_loss: None,
        };
        self.alarm
            .map(|alarm| RelayedReport::of_alarm(gateway, alarm))
            .into_iter()
            .chain(self.visits().map(of_visit))
    }
}

impl Reports {
    /// Takes up what was known when an alarm last changed.
    pub fn start(&mut self, cx: &mut Cx) {
        let mut saved: Vec<RelayedReport> = cx.load_state(FILE);
        if saved.is_empty() {
            saved = cx.load_state(EARLIER_REPORTS_FILE);
        }
        for RelayedReport { gateway, report, alarm, age_ms, .. } in saved {
            let known = self.gateways.entry(gateway).or_default();
            match alarm {
                Some(alarm) => known.alarm = Some(alarm),
                None => known.take_visit(cx.now, report, age_ms),
            }
        }
        self.gateways.values_mut().for_each(|known| known.forget_ages(cx.now));
        self.carried = cx.load_state(CARRIED_FILE);
        self.lettered = cx.load_state(LETTERS_FILE);
        let file = cx.store.load_file(EARLIER_REPORTS_FILE).ok().flatten().unwrap_or_default();
        let ends = earlier::unsigned_losses(cx.roster.mesh(), &file);
        self.unsigned_losses = ends.into_iter().map(|(gateway, end)| ((gateway, cx.me()), end)).collect();
    }

    /// A producer has checked in. If its alarm has changed, that is saved at once, and this says so.
    pub fn on_visit(&mut self, cx: &mut Cx, conn: ConnId, mut report: Option<Report>) -> bool {
        let gateway = cx.conns.get(conn).map(|open| open.peer).filter(|&peer| is_recorded(cx.roster, peer));
        let Some(gateway) = gateway else { return false };
        let alarm = report.and_then(|report| report.alarm);
        let has_changed = alarm.is_some_and(|alarm| self.take_alarm(cx, gateway, alarm));
        let known = self.gateways.entry(gateway).or_default();
        // It has forgotten what it signed, or another of its disks has signed a greater serial.
        let faults = alarm.map(|alarm| alarm.faults).unwrap_or_default();
        if let Some(standing) = known.alarm.filter(|standing| standing.faults != faults) {
            cx.send(conn, &Message::Reports(vec![RelayedReport::of_alarm(gateway, standing)]));
        }
        if let Some(report) = &mut report {
            report.saved_ago_s = report.saved_ago_s.or_else(|| known.saved_ago_s(cx.now)?.try_into().ok());
        }
        if !known.backlogs(cx.now).is_empty() || report.is_some_and(|it| it.backlogs().next().is_some()) {
            self.unsaved_since.get_or_insert(cx.now);
        }
        known.take_visit(cx.now, report, Some(0));
        known.is_our_visitor = true;
        self.unrelayed.insert(gateway);
        if has_changed {
            self.save(cx);
        }
        has_changed
    }

    /// A courier has brought an alarm. Its gateway may never visit an archive, so a laptop hands it over.
    pub fn on_carried(&mut self, cx: &mut Cx, gateway: MachineId, alarm: Alarm) {
        if !self.take_alarm(cx, gateway, alarm) {
            return;
        }
        if cx.role == Role::Analyst {
            self.carried.insert(gateway);
            cx.conns.archive_ids().into_iter().for_each(|conn| self.hand_over(cx, conn));
        }
        self.save(cx);
    }

    /// A courier has brought a gateway's signed word on what it has waiting, which may be more than the courier carries.
    pub fn on_letter(&mut self, cx: &mut Cx, gateway: MachineId, waiting: Vec<Range<u64>>) {
        self.lettered.insert(gateway, waiting);
        self.lettered.retain(|&gateway, _| is_recorded(cx.roster, gateway));
        cx.save_state_if_changed(LETTERS_FILE, &self.lettered);
    }

    /// How many objects a gateway has said that it has waiting, at a visit or in a letter, that are not `listed`.
    /// It may have saved more since, so none is no proof of anything.
    pub fn waiting(&self, gateway: MachineId, listed: &[Run], now: Now) -> u64 {
        self.waiting_at(gateway, listed, now).iter().map(|it| it.end - it.start).sum()
    }

    /// The positions of those.
    pub fn waiting_at(&self, gateway: MachineId, listed: &[Run], now: Now) -> RangeSet<u64> {
        let reported = self.gateways.get(&gateway).into_iter().flat_map(|known| known.backlogs(now));
        let lettered = self.lettered.get(&gateway).into_iter().flatten().filter(|it| !it.is_empty());
        let listed: RangeSet<_> = listed.iter().map(Run::positions).collect();
        reported.flat_map(|it| it.unlisted(&listed)).chain(lettered.flat_map(|it| listed.gaps(it))).collect()
    }

    /// Tells an archive what couriers have brought to this laptop.
    pub fn hand_over(&self, cx: &mut Cx, conn: ConnId) {
        send(cx, &[conn], &Vec::from_iter(self.alarms().filter(|it| self.carried.contains(&it.gateway))));
    }

    /// Anyone may pass on alarms, and archives figures too. An archive that has an outdone alarm, or none, is told of ours.
    pub fn on_relayed(&mut self, cx: &mut Cx, conn: ConnId, relayed: Vec<RelayedReport>) {
        let is_from_archive = cx.conns.get(conn).is_some_and(|open| open.is_archive());
        let (mut corrections, mut last_alarmed) = (BTreeMap::new(), None);
        for RelayedReport { gateway, report, age_ms, alarm, unsigned_loss } in
            relayed.into_iter().take(PER_MESSAGE)
        {
            if let Some(end) = unsigned_loss {
                let is_heeded =
                    is_from_archive && cx.role == Role::Analyst && cx.roster.machine(gateway).is_some();
                let teller = cx.conns.get(conn).filter(|_| is_heeded);
                self.unsigned_losses.extend(teller.map(|open| ((gateway, open.peer), end)));
                continue;
            }
            if !is_recorded(cx.roster, gateway) {
                continue;
            }
            let Some(alarm) = alarm else {
                if is_from_archive {
                    let known = self.gateways.entry(gateway).or_default();
                    let held_back = known.held_back();
                    known.take_visit(cx.now, report, age_ms);
                    // Other backlogs change at each visit, so only the archive that was visited saves for those.
                    if known.held_back() != held_back {
                        self.unsaved_since.get_or_insert(cx.now);
                    }
                    // A gateway's alarm comes ahead of its visits. Only an archive that has it can have the gateway end it.
                    if let Some(ours) =
                        known.alarm.filter(|it| !it.faults.is_empty() && last_alarmed != Some(gateway))
                    {
                        corrections.insert(gateway, RelayedReport::of_alarm(gateway, ours));
                    }
                }
                continue;
            };
            last_alarmed = Some(gateway);
            self.take_alarm(cx, gateway, alarm);
            let ours = self.gateways.get(&gateway).and_then(|known| known.alarm);
            if let Some(ours) = ours.filter(|ours| ours.rank() > alarm.rank()) {
                corrections.insert(gateway, RelayedReport::of_alarm(gateway, ours));
            } else if ours == Some(alarm) && self.carried.remove(&gateway) {
                self.unsaved_since.get_or_insert(cx.now);
            }
        }
        if is_from_archive {
            send(cx, &[conn], &Vec::from_iter(corrections.into_values()));
        } else {
            // Whoever has carried it here may forget it now.
            self.save(cx);
        }
    }

    /// Says whether it is news. Everyone passes that on, since not every node reaches every archive.
    fn take_alarm(&mut self, cx: &Cx, gateway: MachineId, alarm: Alarm) -> bool {
        let ours = self.gateways.get(&gateway).and_then(|known| known.alarm);
        let is_news = ours.is_none_or(|ours| ours.rank() < alarm.rank())
            && is_recorded(cx.roster, gateway)
            && alarm.is_signed_by(cx.roster.mesh(), gateway);
        if is_news {
            self.gateways.entry(gateway).or_default().alarm = Some(alarm);
            self.next_relay = cx.now;
            self.unsaved_since.get_or_insert(cx.now);
            self.unrelayed.insert(gateway);
        }
        is_news
    }

    pub fn tick(&mut self, cx: &mut Cx, followers: impl FnOnce(&Cx) -> Vec<ConnId>) {
        if !self.unrelayed.is_empty() && cx.now >= self.next_relay {
            self.next_relay = cx.now + GATHER_FOR;
            let (unrelayed, followers) = (std::mem::take(&mut self.unrelayed), followers(cx));
            let relayed =
                unrelayed.into_iter().flat_map(|gateway| self.gateways[&gateway].relayed(gateway, cx.now));
            let relayed = Vec::from_iter(relayed);
            send(cx, &followers, &relayed);
        }
        self.exchange.tick(cx, |cx| digest_of_alarms(&self.gateways, cx.roster));
        if self.unsaved_since.is_some_and(|since| cx.now >= since + GATHER_FOR) {
            self.save(cx);
        }
    }

    /// Brings a new follower up to date, as far as other archives will not.
    pub fn share(&mut self, cx: &mut Cx, conn: ConnId) {
        let losses =
            self.unsigned_losses.iter().map(|(&(gateway, _), &end)| RelayedReport::of_loss(gateway, end));
        send(cx, &[conn], &Vec::from_iter(losses));
        if !is_large_fleet(cx) {
            return self.share_all(cx, conn);
        }
        let visitors = self.gateways.iter().filter(|(_, known)| known.is_our_visitor);
        let visits = Vec::from_iter(visitors.flat_map(|(&gateway, known)| known.relayed(gateway, cx.now)));
        send(cx, &[conn], &visits);
        cx.send(conn, &Message::Alarms(digest_of_alarms(&self.gateways, cx.roster)));
    }

    /// Tells a follower all that we know, since the archive that heard it may be dark, or have restarted.
    pub fn share_all(&mut self, cx: &mut Cx, conn: ConnId) {
        if self.exchange.serves(conn) {
            let all = self.all(cx.now);
            send(cx, &[conn], &all);
        }
    }

    /// A connection to an archive has opened.
    pub fn on_opened(&mut self, cx: &mut Cx, conn: ConnId) {
        if cx.role != Role::Gateway && follows(cx) {
            self.exchange.on_opened(cx, conn);
        }
    }

    pub fn on_digest(&mut self, conn: ConnId, digest: PartDigest) {
        self.exchange.on_digest(conn, digest);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.exchange.on_closed(conn);
    }

    pub fn save(&mut self, cx: &mut Cx) {
        if self.unsaved_since.take().is_some() {
            let all = self.all(cx.now);
            cx.save_state(FILE, &all);
            cx.save_state_if_changed(CARRIED_FILE, &self.carried);
        }
    }

    fn all(&self, now: Now) -> Vec<RelayedReport> {
        self.gateways.iter().flat_map(|(&gateway, known)| known.relayed(gateway, now)).collect()
    }

    /// The alarm that stands for each producer that has ever signed one.
    pub fn alarms(&self) -> impl Iterator<Item = RelayedReport> {
        self.gateways
            .iter()
            .filter_map(|(&gateway, known)| Some(RelayedReport::of_alarm(gateway, known.alarm?)))
    }

    /// What members know of a gateway's losses from an earlier release, which did not sign them.
    pub fn unsigned_account(&self, gateway: MachineId, roster: &Roster) -> Account {
        let told = self
            .unsigned_losses
            .iter()
            .filter(|((of, by), _)| *of == gateway && roster.member(*by).is_some());
        earlier::unsigned_account(BTreeSet::from_iter(told.map(|(_, &end)| end)))
    }

    /// Whether its last word is that it has sent all that it saved, and saves no more.
    pub fn is_closed(&self, gateway: MachineId) -> bool {
        self.gateways.get(&gateway).is_some_and(|known| known.faults().contains(Fault::Closed))
    }

    /// Whether it has ever signed one. A laptop does only for a loss.
    pub fn has_alarm(&self, producer: MachineId) -> bool {
        self.gateways.get(&producer).is_some_and(|known| known.alarm.is_some())
    }

    /// The gateways that have signed for a fault, and not yet for its end.
    pub fn with_fault(
        &self,
        fault: Fault,
        roster: &Roster,
        runs: &RunsOf,
    ) -> impl Iterator<Item = MachineId> {
        let has_it = move |gateway: &MachineId| self.faults_of(*gateway, roster, runs).contains(fault);
        let signed_for_it = self
            .gateways
            .iter()
            .filter(move |(_, known)| known.alarm.is_some_and(|it| it.faults.contains(fault)));
        signed_for_it.map(|(&gateway, _)| gateway).filter(has_it)
    }

    /// An admin's write-off ends the alert of a loss, since its card may never be heard from again.
    fn faults_of(&self, gateway: MachineId, roster: &Roster, runs: &RunsOf) -> Faults {
        let faults = self.gateways.get(&gateway).map(Known::faults).unwrap_or_default();
        let stands =
            |fault: &Fault| *fault != Fault::SavedLost || !are_losses_written_off(gateway, roster, runs);
        faults.iter().filter(stands).collect()
    }

    pub fn of(&self, gateway: MachineId, roster: &Roster, runs: &RunsOf, now: Now) -> Option<GatewayReport> {
        let known = self.gateways.get(&gateway)?;
        let latest = known.visits().max_by_key(|visit| visit.rank(now));
        let figures = known.reported.and_then(|visit| visit.report).unwrap_or_default();
        let (waiting_objects, waiting_bytes) = known
            .backlogs(now)
            .into_iter()
            .map(|it| unlisted(it, &runs(gateway)))
            .fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        Some(GatewayReport {
            ago_s: latest.and_then(|visit| visit.age_ms(now)).map(|age_ms| age_ms / 1_000),
            alerts: self
                .faults_of(gateway, roster, runs)
                .iter()
                .map(|fault| fault.code().to_owned())
                .collect(),
            waiting_objects,
            waiting_bytes,
            saved_ago_s: known.saved_ago_s(now),
            spent: bytes(figures.spent_kb),
            budget: figures.budget_kb.map(bytes),
            spared: bytes(figures.spared_kb),
        })
    }
}

fn digest_of_alarms(gateways: &BTreeMap<MachineId, Known>, roster: &Roster) -> PartDigest {
    let alarms = gateways.iter().filter_map(|(&gateway, known)| Some((gateway, known.alarm?.rank())));
    let alarms = Vec::from_iter(alarms.filter(|&(gateway, _)| is_recorded(roster, gateway)));
    PartDigest::of("blindmesh 1 alarms", &minicbor::to_vec(alarms).expect("a Vec takes any write"))
}

fn are_losses_written_off(producer: MachineId, roster: &Roster, runs: &RunsOf) -> bool {
    let runs = &runs(producer);
    let mut last = runs.iter().filter(|run| run.is_of_losses() && run.is_last_among(runs)).peekable();
    last.peek().is_some() && last.all(|run| roster.is_retracted(&run.write_off_id(producer)))
}

fn send(cx: &mut Cx, conns: &[ConnId], relayed: &[RelayedReport]) {
    for some in relayed.chunks(PER_MESSAGE) {
        let send = if some.iter().any(|it| it.alarm.is_some() || it.unsigned_loss.is_some()) {
            Cx::send_all
        } else {
            Cx::send_unhurried
        };
        send(cx, conns, &Message::Reports(some.to_vec()));
    }
}

/// A removal ends a gateway's alerts.
fn is_recorded(roster: &Roster, machine: MachineId) -> bool {
    roster.member(machine).is_some_and(|member| member.role != Role::Archive)
}

/// How many of a backlog's objects lie outside the `listed` runs, and their share of its bytes.
fn unlisted(backlog: Backlog, listed: &[Run]) -> (u64, u64) {
    let listed: RangeSet<_> = listed.iter().map(Run::positions).collect();
    let objects: u64 = backlog.unlisted(&listed).into_iter().map(|gap| gap.end - gap.start).sum();
    let size_kb = (u64::from(backlog.size_kb) * objects).div_ceil(backlog.objects.max(1).into());
    (objects, size_kb * 1_000)
}

fn bytes(kb: u32) -> u64 {
    u64::from(kb) * 1_000
}

#[cfg(test)]
mod tests;
