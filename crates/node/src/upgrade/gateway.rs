//! A gateway's side of upgrades: when it calls, what it fetches, and the beginning of a trial.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use blindmesh_seal::{Entropy, MachineId, OsEntropy};
use blindmesh_sync::limits::COPIES;
use blindmesh_upgrade::{Attempt, Failure, Program, Report, Setback, Signed, Spool, patch};
use blindmesh_wait::Backoff;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use minicbor::bytes::ByteVec;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::call::Call;
use super::need::{Need, Try};
use super::proof::Leave;
use super::release_file::Unspooled;
use super::{Launch, Part, Shelf, number_after, slots, stamp};
use crate::Saver;
use crate::budget::Budget;
use crate::threads::blocking;

const HOUR: Duration = Duration::from_secs(3600);
/// It calls this often unbeckoned, in case the ordinary protocol is what needs mending. It then checks its slots too.
const CALL_EVERY: Duration = Duration::from_secs(24 * 3600);
/// The pauses after calls that have changed nothing.
const VAIN_CALLS: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(6 * 3600));
/// How often an idle gateway looks at its budget and its room.
const LOOK_EVERY: Duration = Duration::from_secs(600);
/// Another archive is dialled once a call has taken this long, up to so many in a round.
const STAGGER: Duration = Duration::from_secs(8);
const MOST_DIALS: usize = 12;
/// A restart waits this long for commands that it would cut off. Their input may never end.
pub(super) const LONGEST_HOLD: Duration = HOUR;
const LOOK_WHILE_HELD: Duration = Duration::from_secs(5);
/// The same for one that began while the new program was being written.
const LAST_HOLD: Duration = Duration::from_secs(30);
/// Lets the command that has brought a release print its last line.
const BEFORE_RESTART: Duration = Duration::from_secs(1);

pub(crate) struct Gateway {
    pub shelf: Arc<Shelf>,
    pub(super) saver: Arc<Saver>,
    budget: Arc<Budget>,
    pub(super) stays_running: bool,
    pub(super) program: OnceLock<Program>,
    pub(super) trial: OnceLock<(Program, (Attempt, u32))>,
    pub(super) leave: Mutex<Leave>,
    is_nudged: AtomicBool,
    /// Whether a command does its syncs, in the place of a node that could restart.
    pub(super) syncs_by_command: AtomicBool,
    /// Shared by the commands that a restart would cut off.
    pub holds: Arc<()>,
    /// Held for a step.
    calls: tokio::sync::Mutex<Calls>,
    /// Set once the launcher is to run again.
    pub restart: SetOnce<()>,
}

struct Calls {
    paused_until: Instant,
    vain: Backoff,
    /// When the next is due for no reason, and when the next because the archives speak another protocol.
    routine_at: Instant,
    turned_away_at: Instant,
    /// The last beckon that it has followed.
    followed: u64,
    /// Whether its last step found archives of another protocol.
    was_turned_away: bool,
    /// If nobody answered its last calls, how many greetings the engine had had by then.
    unanswered_at: Option<u64>,
    /// Since when a command has kept a trial from beginning.
    held_since: Option<Instant>,
    /// The shelf's count of news when it last hurried for a courier's sake.
    carried_news: u64,
}

impl Gateway {
    pub fn new(shelf: Arc<Shelf>, saver: Arc<Saver>, budget: Arc<Budget>, stays_running: bool) -> Arc<Self> {
        let now = Instant::now();
        let routine_at = if stays_running { now } else { now + CALL_EVERY };
        let calls = Calls {
            paused_until: now,
            vain: VAIN_CALLS,
            routine_at,
            turned_away_at: now,
            followed: 0,
            was_turned_away: false,
            unanswered_at: None,
            held_since: None,
            carried_news: u64::MAX,
        };
        let (program, trial, leave, is_nudged, syncs_by_command, holds, restart) = Default::default();
        Arc::new(Self {
            shelf,
            saver,
            budget,
            stays_running,
            program,
            trial,
            leave,
            is_nudged,
            syncs_by_command,
            holds,
            calls: calls.into(),
            restart,
        })
    }

    pub(super) fn start(self: &Arc<Self>) {
        let (driver, gateway) = (self.shelf.driver.clone(), self.clone());
        if self.stays_running && Launch::is_trial() {
            driver.cx().tasks.spawn(self.clone().stand_trial());
        }
        driver.clone().cx().tasks.spawn(async move {
            let (mut news, mut tended_at) = (driver.order_news(), None::<Instant>);
            while !gateway.restart.initialized() {
                if gateway.stays_running
                    && !Launch::is_trial()
                    && tended_at.is_none_or(|at| at.elapsed() > CALL_EVERY)
                {
                    tended_at = Some(Instant::now());
                    gateway.long_work(Self::tend_slots).await.unwrap_or_else(|error| warn(&error));
                }
                let again_at = gateway.step().await;
                tokio::select! {
                    _ = news.changed() => {}
                    () = driver.tick_after(LOOK_EVERY) => {}
                    () = sleep_until(again_at.unwrap_or_else(Instant::now)), if again_at.is_some() => {}
                }
            }
        });
    }

    /// Calls for as long as that gets a fix further, or until its trial is marked.
    pub async fn stand_by(self: &Arc<Self>) {
        self.long_work(Self::tend_slots).await.unwrap_or_else(|error| warn(&error));
        while let Some(again_at) = self.step().await
            && !self.restart.initialized()
            && self.calls.lock().await.vain.failures() == 0
        {
            sleep_until(again_at).await;
        }
    }

    /// For a `sync`, which says that the link is up.
    pub(super) fn nudge(&self) {
        self.is_nudged.store(true, Relaxed);
        self.shelf.driver.note_order_news();
    }

    /// A node that stands in for one command has no later time for its calls.
    pub(super) async fn settle(self: &Arc<Self>) {
        if !self.stays_running {
            self.syncs_by_command.store(true, Relaxed);
            self.is_nudged.store(true, Relaxed);
            self.step().await;
        }
    }

    /// A courier's file has rollouts, which have been taken, and says which protocol the archives speak.
    pub fn note_carried(&self, rollouts: &[ByteVec], protocol: u32) {
        let (driver, trial) = (&self.shelf.driver, self.trial());
        let mut papers = self.shelf.papers();
        let target = papers.rollouts.target(&driver.roster(), driver.cx().signer.id());
        // An old file must not vouch for a later rollout.
        let is_current = papers.rollouts.iter().all(|it| rollouts.contains(&it.to_blob()));
        papers.memory.carried =
            target.filter(|it| is_current && it.release().protocol == protocol).map(|it| it.attempt());
        if let Some((_, name)) = trial.filter(|_| is_current) {
            papers.memory.heard_by = Some(name);
            self.nudge();
        }
    }

    /// The spool that it lacks, if any. It blocks.
    pub fn wanted_spool(&self) -> Option<Spool> {
        if let Ok((Need::Fetch(patch), _)) = self.need() { Some(patch.spool) } else { None }
    }

    /// Brings its report up to date.
    pub async fn describe(self: &Arc<Self>) {
        self.review().await;
    }

    /// Signs a report if there is news for one, stores the papers, and says what is next.
    async fn review(self: &Arc<Self>) -> Need {
        // One that has reported before must say what the end of the charter's key has done.
        if !self.is_chartered() && self.report().is_none() {
            return Need::Nothing;
        }
        let review = |gateway: &Self| {
            let (shelf, (need, standing)) = (&gateway.shelf, gateway.need()?);
            match &need {
                Need::Fetch(patch) | Need::Try(Try { patch, .. }) => shelf.keep_only(&[patch.spool].into()),
                Need::Nothing if standing.stage.is_none() => shelf.keep_only(&BTreeSet::new()),
                Need::Nothing => {}
            }
            let (signer, last) = (&shelf.driver.cx().signer, gateway.report());
            if last.as_ref().is_none_or(|it| it.standing != standing) {
                let report =
                    Report { gateway: signer.id(), number: number_after(last.map(|it| it.number)), standing };
                shelf.take_reports(
                    &Vec::from_iter(Signed::sign(signer, &report).map(|it| it.to_blob())),
                    true,
                );
            }
            // A full card must still say why it cannot be upgraded.
            shelf.save().unwrap_or_else(|error| tracing::debug!(%error, "rollouts could not be stored"));
            Ok(need)
        };
        let need = self.work(review).await.inspect_err(warn).unwrap_or(Need::Nothing);
        if need.bytes() > 0 {
            // If there is none, the step itself fails, and says so.
            self.saver.room().until_way_is_made(need.bytes()).await.ok();
        }
        need
    }

    fn report(&self) -> Option<Signed<Report>> {
        self.shelf.papers().reports.get(&self.shelf.driver.cx().signer.id()).map(|it| it.report.clone())
    }

    pub(super) fn is_held(&self) -> bool {
        Arc::strong_count(&self.holds) > 1
    }

    fn is_chartered(&self) -> bool {
        self.shelf.driver.roster().charter().release_key.is_some()
    }

    /// Whether the lifeline is all that it has.
    fn is_turned_away(&self) -> bool {
        Launch::part() == Part::Standby
            || self.shelf.driver.with_engine(|engine, _| !engine.archives_of_other_protocols().is_empty())
    }

    /// A patch is as bulky as a photograph. But while no reading can leave, there is nothing to keep a reserve for.
    pub(super) fn may_fetch(&self) -> bool {
        self.budget.has_bulky_room() || self.is_turned_away() && !self.budget.spending().is_exhausted()
    }

    async fn work<T: Send + 'static>(self: &Arc<Self>, work: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let gateway = self.clone();
        blocking(move || work(&gateway)).await
    }

    async fn long_work(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let gateway = self.clone();
        self.shelf.driver.cx().tasks.long_job(move || work(&gateway)).await
    }

    /// Does what is due, and says when to look again if something is left.
    async fn step(self: &Arc<Self>) -> Option<Instant> {
        let (calls, driver) = (&mut *self.calls.lock().await, &self.shelf.driver);
        let (mut need, now, is_turned_away) = (self.review().await, Instant::now(), self.is_turned_away());
        let greetings = || driver.with_engine(|engine, _| engine.greetings());
        let is_link_back = calls.unanswered_at.take_if(|it| *it != greetings()).is_some();
        if self.is_nudged.swap(false, Relaxed) || is_link_back || is_turned_away && !calls.was_turned_away {
            (calls.paused_until, calls.turned_away_at) = (now, now);
        }
        calls.was_turned_away = is_turned_away;
        let digest = self.shelf.papers().rollouts.digest();
        let beckons = driver.with_engine(|engine, _| engine.beckons()).into_iter();
        let beckon = beckons.map(|(_, it)| it).find(|it| ![0, digest, calls.followed].contains(it));
        let asks_leave = *self.leave.lock() == Leave::Asked;
        let is_routine = asks_leave || self.is_chartered() && now >= calls.routine_at;
        let is_cut_off = is_turned_away && now >= calls.turned_away_at;
        // It waits before it asks the archives, so that their word is fresh when the new program starts.
        let is_held = matches!(need, Need::Try(_)) && self.is_held();
        calls.held_since = is_held.then(|| calls.held_since.unwrap_or(now));
        let is_held = calls.held_since.is_some_and(|since| now < since + LONGEST_HOLD);
        let may_switch = self.stays_running && !is_held;
        let is_worth_asking = |next: &Try| {
            let is_carried = self.is_carried(next);
            may_switch
                && (is_routine
                    || is_turned_away
                    || is_carried
                    || next.target.release().protocol == stamp().protocol)
        };
        let is_untold = || self.shelf.papers().first_hand().next().is_some();
        let has_work = |need: &Need| match need {
            Need::Fetch(_) if self.may_fetch() => true,
            Need::Try(next) if is_worth_asking(next) => true,
            _ => is_untold(),
        };
        // Once the budget is spent it calls only for the roster's sake, or a thief's rollouts could cost without end.
        let has_news = (beckon.is_some() || has_work(&need)) && !self.budget.spending().is_exhausted();
        if !(is_routine || is_cut_off || has_news) {
            return is_held.then_some(now + LOOK_WHILE_HELD);
        }
        let is_new_by_courier = matches!(&need, Need::Try(next) if self.is_carried(next))
            && std::mem::replace(&mut calls.carried_news, *self.shelf.changes.borrow()) != calls.carried_news;
        if now < calls.paused_until && !(is_cut_off || is_new_by_courier) {
            return Some(calls.paused_until);
        }

        let before = self.progress(&need).await;
        let sync_interval = driver.with_engine(|engine, _| engine.config().sync_interval);
        calls.turned_away_at = now + sync_interval.min(HOUR);
        let wanted = |need: &Need| match need {
            Need::Try(next) if is_worth_asking(next) => COPIES,
            Need::Fetch(_) => 1,
            // An archive that withholds a removal, or swallows a report, is then one of three.
            _ if asks_leave || is_cut_off || is_untold() => COPIES,
            _ => 1,
        };
        let mut answered = self.call(wanted(&need), calls.vain.failures() < 2).await;
        calls.unanswered_at = answered.is_empty().then(greetings);
        if !answered.is_empty() {
            (calls.routine_at, calls.followed) = (now + CALL_EVERY, beckon.unwrap_or(calls.followed));
        }
        if asks_leave && self.may_pass(&answered) {
            *self.leave.lock() = Leave::Given;
        }
        need = self.review().await;
        if let Need::Fetch(patch) = need {
            self.fetch(&mut answered, patch.spool).await;
            need = self.review().await;
        } else if let Need::Try(next) = &need
            && may_switch
            && (self.has_leave(next, &answered) || answered.is_empty() && self.is_carried(next))
        {
            self.switch(next.clone(), answered.is_empty()).await;
        }
        if self.progress(&need).await == before {
            calls.paused_until = Instant::now() + calls.vain.fail();
        } else {
            calls.vain.reset();
            calls.paused_until = Instant::now() + VAIN_CALLS.after(0) / 4;
        }
        Some(calls.paused_until)
    }

    fn is_carried(&self, next: &Try) -> bool {
        self.stays_running && self.shelf.papers().memory.carried == Some(next.target.attempt())
    }

    /// Changes whenever a call has been of use.
    async fn progress(&self, need: &Need) -> (u64, usize, u64, usize) {
        let reach = if let &Need::Fetch(patch) = need {
            self.shelf.run(move |it| it.reach(patch.spool)).await
        } else {
            0
        };
        let untold = self.shelf.papers().first_hand().count();
        (*self.shelf.changes.borrow(), self.shelf.driver.roster().record_count(), reach, untold)
    }

    /// Calls archives until so many have answered. Those that are out come last, and may only show that they are not.
    async fn call(&self, wanted: usize, prefers_own: bool) -> Vec<Call> {
        let (driver, roster) = (&self.shelf.driver, self.shelf.driver.roster());
        let own = driver.with_engine(|engine, _| engine.beckons());
        let mut addresses = roster.addresses().to_vec();
        addresses.sort_by_cached_key(|it| {
            let mut random = [0; 4];
            OsEntropy.fill(&mut random);
            let is_own = prefers_own && own.iter().any(|&(archive, _)| archive == it.archive);
            (roster.member(it.archive).is_none(), !is_own, random)
        });
        let report = self.report();
        let (mut waiting, mut calling) = (addresses.into_iter().take(MOST_DIALS), FuturesUnordered::new());
        let (mut answered, mut is_late) = (Vec::<Call>::new(), false);
        while answered.len() < wanted {
            while (std::mem::take(&mut is_late) || answered.len() + calling.len() < wanted)
                && let Some(next) = waiting.next()
            {
                calling.push(Call::make(
                    self.shelf.clone(),
                    (next.archive, next.host_and_port),
                    report.as_slice(),
                    None,
                ));
            }
            let next = timeout(STAGGER, calling.next()).await;
            let is_new = |archive: MachineId| {
                driver.roster().member(archive).is_some() && answered.iter().all(|it| it.archive() != archive)
            };
            match next {
                Ok(Some(Ok(call))) if is_new(call.archive()) => answered.push(call),
                Ok(Some(Ok(_))) => {}
                Ok(Some(Err(error))) => tracing::debug!(%error, "a call on the lifeline failed"),
                Ok(None) => break,
                Err(_) => is_late = true,
            }
        }
        if !answered.is_empty() {
            let mut papers = self.shelf.papers();
            papers.note_passed_on(report.as_slice());
            papers.memory.carried = None;
        }
        answered
    }

    async fn fetch(&self, calls: &mut [Call], spool: Spool) {
        let may_go_on = |bytes| {
            self.budget.add_bulky(bytes);
            self.may_fetch()
        };
        for call in calls {
            match call.fetch(spool, may_go_on).await {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => tracing::debug!(%error, "a patch was cut off"),
            }
        }
    }

    /// Whether three archives have just shown all that they know, and that a quorum speaks the release's protocol.
    /// So a trial is judged only by a link that has just worked.
    fn has_leave(&self, next: &Try, answered: &[Call]) -> bool {
        let agreeing =
            answered.iter().filter(|it| it.protocol == Some(next.target.release().protocol)).count();
        self.are_enough(agreeing) && !self.budget.spending().is_exhausted()
    }

    /// Whether a stop would have been heard of in these calls. With no link, a courier's word must do.
    fn may_pass(&self, answered: &[Call]) -> bool {
        let is_carried =
            self.trial().is_some_and(|(_, name)| self.shelf.papers().memory.heard_by == Some(name));
        self.are_enough(answered.iter().filter(|it| it.protocol.is_some()).count())
            || answered.is_empty() && is_carried
    }

    fn are_enough(&self, archives: usize) -> bool {
        let listening = self.shelf.driver.roster().archives().filter(|it| it.address.is_some()).count();
        // One of three may be dark. Of any two, one is honest.
        archives >= if listening > COPIES { COPIES } else { listening.clamp(1, COPIES - 1) }
    }

    async fn switch(self: &Arc<Self>, next: Try, is_carried: bool) {
        let driver = &self.shelf.driver;
        // A removal that is known to be missing may be that of the rollout's author.
        if driver.roster_is_stored().await.is_err()
            || driver.with_engine(|engine, _| engine.embargo().is_some())
        {
            return;
        }
        let serial = next.may_run.program().serial;
        match self.long_work(move |gateway| gateway.begin_trial(&next, is_carried)).await {
            Ok(()) => {
                tracing::info!(serial, "starting again, to try a new release");
                let marked_at = Instant::now();
                while marked_at.elapsed() < if self.is_held() { LAST_HOLD } else { BEFORE_RESTART } {
                    sleep(BEFORE_RESTART).await;
                }
                self.restart.set(()).ok();
            }
            Err(error) => warn(&error),
        }
    }

    fn begin_trial(&self, next: &Try, is_carried: bool) -> io::Result<()> {
        let (shelf, spool) = (&self.shelf, next.patch.spool);
        let slots = slots(shelf.driver.cx().folder.path());
        let old = match self.proved() {
            Some((slot, _)) => slots.card().path_of(slot),
            None => Launch::get().ok_or(ErrorKind::Unsupported)?.installed.clone(),
        };
        let mut write = |new: &mut dyn Write| {
            let pieces = Unspooled::new(spool, |offset| shelf.read(spool, offset, 16));
            patch::apply(pieces, File::open(&old)?, next.size, new)
        };
        // The new program must find the rollout that asks for it, and nothing that an earlier trial has done.
        {
            let memory = &mut shelf.papers().memory;
            (memory.heard_by, memory.saved_by) = (None, None);
        }
        shelf.save()?;
        slots.begin_trial(&next.may_run, next.number, is_carried, &mut write).inspect_err(|_| {
            // A spool that has rotted is only fetched again.
            if shelf.reach(spool) == spool.size {
                let (serial, attempt) = (next.may_run.program().serial, next.target.attempt());
                shelf.papers().memory.failure =
                    Some(Failure { serial, attempt, tries: next.number, setback: Setback::Card });
            }
        })
    }

    /// Takes note of a trial that has failed, and gives both slots the proved program.
    fn tend_slots(&self) -> io::Result<()> {
        let slots = slots(self.shelf.driver.cx().folder.path());
        if let Some(failure) = slots.failure() {
            tracing::warn!(serial = failure.serial, why = %failure.setback, "went back from a new release");
            self.shelf.papers().memory.failure = Some(failure);
            self.shelf.save()?;
            slots.forget_trials()?;
        }
        Launch::get().map_or(Ok(()), |_| slots.mend(stamp().serial.into()).map(drop))
    }
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "an upgrade is held up by the card");
}
