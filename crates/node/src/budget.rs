//! What a metered link has cost this month, and what happens once that is too much.
//!
//! The count is of IP packets, both ways, as a carrier's is: headers add 5% to pictures, and 60% to a lone row.
//!
//! Bulky files stop early, and leave a *reserve* for the small ones.
//!
//! The month is that of this machine's clock, until two archives agree on another. From then on it is theirs.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use blindmesh_seal::MachineId;
use blindmesh_store::{FsDisk, files};
use blindmesh_sync::{LinkCosts, START_OF_2020};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::context::Context;
use crate::driver::Driver;
use crate::net::Meter;
use crate::{Fault, LinkStatus, Role};

/// How often the calendar is looked at, and a save that failed is tried again.
const CHECK_EVERY: Duration = Duration::from_secs(20);
/// The engine is told the count whenever it has grown by this much, so that the visit after an upload reports it.
const TELL_EVERY_BYTES: u64 = 250_000;
/// The count is saved this often. Each save costs the card two fsyncs.
const SAVE_EVERY: Duration = Duration::from_secs(3600);
/// It is also saved this many times in the course of a budget, so a crash forgets 1% of it at most.
const SAVES_PER_BUDGET: u64 = 100;
/// How often a spent budget that waits for the archives' next month asks another of them.
const DOUBT_EVERY: Duration = Duration::from_secs(24 * 3600);
/// The reserve is at least this share of the budget, since a flood brings more readings than the days before it.
const LEAST_RESERVE_SHARE: u64 = 5;
const DAYS_IN_MONTH: u64 = 31;
const FILE: &str = "spending";
/// Where earlier releases kept the count, with no checksum.
const EARLIER_FILE: &str = "spending.json";
/// A crash forgets no more than an eighth of what was spent since the start, or else this much.
const LEAST_STEP_BYTES: u64 = 4 << 10;
/// A clock before this has not been set. A board that boots into 1970 has not been given a new budget.
const FIRST_MONTH: &str = "2025-01";

/// What the link has cost in a calendar month (UTC).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spending {
    /// Such as `2027-01`.
    pub month: String,
    /// Bytes, both ways.
    pub spent: u64,
    /// The most that may be spent on anything but roster news.
    pub budget: Option<u64>,
    /// How many bytes smaller compression made what was saved.
    #[serde(default)]
    pub spared: u64,
    /// How much of what was spent went on files of low priority.
    #[serde(default)]
    pub spent_on_bulky: u64,
    /// What all else cost in the month before.
    #[serde(default)]
    pub needed_last_month: u64,
    /// Whether the month is the archives', since this machine's clock was found to be wrong.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_archives: bool,
    /// An archive that has named another month, and that month.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disputed: Option<(MachineId, String)>,
    /// The months from which the clock has gone back since the count began. A return to one renews nothing.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub left_months: BTreeSet<String>,
}

impl Spending {
    /// Whether only roster news is now exchanged.
    pub fn is_exhausted(&self) -> bool {
        self.budget.is_some_and(|budget| self.spent >= budget)
    }

    /// How much may have been spent before bulky files stop. What that leaves is half as much again as the rest of the
    /// month needs, at this month's pace or the last's. It goes by whole days, so that they do not stop and go all day.
    fn bulky_limit(&self, now: SystemTime) -> Option<u64> {
        let budget = self.budget?;
        // A clock that has the wrong month tells no day either, so most of the month may be left.
        let day = day_of(now).filter(|_| month_of(now) == self.month);
        let (days_gone, days_left) =
            day.map_or((DAYS_IN_MONTH / 2, DAYS_IN_MONTH), |day| (day, DAYS_IN_MONTH + 1 - day));
        let daily = (self.needed() / days_gone).max(self.needed_last_month / DAYS_IN_MONTH);
        let reserve = (daily.saturating_mul(3 * days_left) / 2).max(budget / LEAST_RESERVE_SHARE);
        Some(budget.saturating_sub(reserve))
    }

    fn needed(&self) -> u64 {
        self.spent.saturating_sub(self.spent_on_bulky)
    }

    /// The count goes along to an earlier month, so one wrong reading of 2099 does not silence a gateway for good.
    fn move_to(&mut self, month: String) {
        let before = std::mem::replace(&mut self.month, month);
        if self.month < before {
            self.left_months.insert(before);
        } else if !self.left_months.remove(&self.month) {
            (self.needed_last_month, self.spent, self.spent_on_bulky, self.spared) = (self.needed(), 0, 0, 0);
            self.left_months.clear();
        }
    }

    /// Whether only the word of an archive, or of one more, can renew the budget.
    fn waits_for_archives(&self) -> bool {
        self.is_exhausted() && (self.by_archives || self.disputed.is_some())
    }

    fn add(&mut self, month: String, bytes: u64) {
        if !self.by_archives && month != self.month && month.as_str() >= FIRST_MONTH {
            self.move_to(month);
        }
        self.spent = self.spent.saturating_add(bytes);
    }

    /// Takes an archive's month, and says whether to ask another. One alone could renew the budget at every visit.
    fn hear(&mut self, archive: MachineId, month: String) -> bool {
        if month == self.month || month.as_str() < FIRST_MONTH {
            return false;
        }
        if self.month.is_empty() {
            (self.month, self.by_archives) = (month, true);
            return false;
        }
        match self.disputed.take() {
            Some((first, said)) if first != archive && said == month => {
                self.move_to(month);
                self.by_archives = true;
                // Whatever later month the clock has shown was wrong, and is still to come.
                self.left_months.clear();
                false
            }
            before => {
                self.disputed = Some((archive, month));
                self.disputed != before
            }
        }
    }
}

pub(crate) struct Budget {
    /// Set once the node is started.
    meter: OnceLock<Arc<Meter>>,
    account: Mutex<Account>,
    /// What the file says. Held while that is written.
    saved: Mutex<Spending>,
    has_save_failed: AtomicBool,
    has_new_limit: tokio::sync::Notify,
    cx: Arc<Context>,
}

struct Account {
    spending: Spending,
    /// The limit that the node was started with, and any that an order has put in its place.
    own_limit: Option<u64>,
    ordered_limit: Option<Option<u64>>,
    /// The meter's total when it was last read.
    counted_bytes: u64,
    /// The same for the engine's count of what it has sent of bulky files.
    counted_bulky_bytes: u64,
    /// When another archive was last asked for the month though there was no news, since the start.
    asked_at: Option<Instant>,
}

impl Account {
    /// Takes an archive's month, and says whether to ask another. A gateway stays with one, whose clock may be stuck.
    fn hear(&mut self, archive: MachineId, month: String) -> bool {
        let is_disputed = self.spending.hear(archive, month);
        let is_due = self.asked_at.is_none_or(|at| at.elapsed() >= DOUBT_EVERY);
        let asks = is_disputed || is_due && self.spending.waits_for_archives();
        // An archive that is asked to settle a dispute may be the stuck one.
        if asks && !is_disputed {
            self.asked_at = Some(Instant::now());
        }
        asks
    }
}

impl Budget {
    pub fn load(cx: Arc<Context>) -> Self {
        // A count that cannot be read starts again, which must not stop a gateway.
        let data = cx.folder.data_dir();
        let saved = || Some(files::load(&FsDisk::for_reading(&data), FILE).ok()??.to_vec());
        let json = std::fs::read(data.join(EARLIER_FILE)).ok().or_else(saved).unwrap_or_default();
        let spending: Spending = serde_json::from_slice(&json).unwrap_or_default();
        let account = Mutex::new(Account {
            spending: spending.clone(),
            own_limit: None,
            ordered_limit: None,
            counted_bytes: 0,
            counted_bulky_bytes: 0,
            asked_at: None,
        });
        Self {
            meter: OnceLock::new(),
            account,
            saved: Mutex::new(spending),
            has_save_failed: false.into(),
            has_new_limit: tokio::sync::Notify::new(),
            cx,
        }
    }

    /// Call it before the engine can use the link.
    pub fn start(&self, meter: Arc<Meter>, monthly_bytes: Option<u64>, driver: &Arc<Driver>) {
        self.meter.get_or_init(|| meter);
        self.account.lock().own_limit = monthly_bytes;
        self.take_up_limit(driver);
    }

    /// With `None`, the node's own limit holds again.
    pub fn set_ordered(&self, driver: &Arc<Driver>, limit: Option<Option<u64>>) {
        self.account.lock().ordered_limit = limit;
        if self.meter.get().is_some() {
            self.take_up_limit(driver);
            self.has_new_limit.notify_one();
        } else if let Some(limit) = limit {
            self.account.lock().spending.budget = limit;
        }
    }

    fn take_up_limit(&self, driver: &Arc<Driver>) {
        let mut account = self.account.lock();
        account.spending.budget = account.ordered_limit.unwrap_or(account.own_limit);
        drop(account);
        self.enforce(driver);
    }

    pub fn spending(&self) -> Spending {
        self.count().0
    }

    /// The spending, and the meter's total that it takes in.
    fn count(&self) -> (Spending, u64) {
        let Account { spending, counted_bytes, .. } = &mut *self.account.lock();
        let total = self.meter.get().map_or(0, |meter| meter.total());
        spending.add(month_of(SystemTime::now()), total - *counted_bytes);
        *counted_bytes = total;
        (spending.clone(), total)
    }

    /// Takes the engine's total.
    pub fn count_bulky(&self, total: u64) {
        let Account { spending, counted_bulky_bytes, .. } = &mut *self.account.lock();
        let new_bytes = total - std::mem::replace(counted_bulky_bytes, total);
        spending.spent_on_bulky = spending.spent_on_bulky.saturating_add(new_bytes);
    }

    /// Counts bytes of a patch, which the meter has counted too.
    pub fn add_bulky(&self, bytes: u64) {
        let spending = &mut self.account.lock().spending;
        spending.spent_on_bulky = spending.spent_on_bulky.saturating_add(bytes);
    }

    /// Whether bulky files may still use the link.
    pub fn has_bulky_room(&self) -> bool {
        let spending = self.spending();
        spending.bulky_limit(SystemTime::now()).is_none_or(|limit| spending.spent < limit)
    }

    pub fn link_status(&self, refused: u64) -> LinkStatus {
        let (sent, received) = self.meter.get().map_or((0, 0), |meter| (meter.sent(), meter.received()));
        LinkStatus { sent, received, refused, spending: self.spending() }
    }

    /// Wakes when there is enough new spending to save, or to end the budget.
    pub async fn keep(self: Arc<Self>, driver: Arc<Driver>) {
        let meter = &driver.network().await.meter;
        let mut times = driver.times();
        times.mark_changed();
        let tell_every_bytes = if self.cx.role == Role::Gateway { TELL_EVERY_BYTES } else { u64::MAX };
        loop {
            let total = meter.total();
            let step = match self.enforce(&driver) {
                Spending { spent, budget: Some(budget), .. } if spent < budget => (budget - spent)
                    .min(budget.div_ceil(SAVES_PER_BUDGET))
                    .min(LEAST_STEP_BYTES.max(total / 8)),
                _ => u64::MAX,
            };
            let budget = self.clone();
            driver.cx().tasks.spawn_blocking(move || budget.save());
            let save_at = Instant::now() + SAVE_EVERY;
            let save_at_bytes = total.saturating_add(step);
            while Instant::now() < save_at {
                tokio::select! {
                    () = meter.reaches(save_at_bytes.min(meter.total().saturating_add(tell_every_bytes))) => {
                        if meter.total() >= save_at_bytes {
                            break;
                        }
                    }
                    () = self.has_new_limit.notified() => break,
                    () = driver.tick_after(CHECK_EVERY) => {}
                    Ok(()) = times.changed() => {
                        let time = *times.borrow_and_update();
                        if time.is_some_and(|(archive, seconds)| self.hear_time(&driver, archive, seconds)) {
                            break;
                        }
                    }
                }
                self.enforce(&driver);
                if self.has_save_failed.swap(false, Relaxed) {
                    break;
                }
            }
        }
    }

    /// Says whether that has changed anything.
    fn hear_time(&self, driver: &Arc<Driver>, archive: MachineId, seconds_since_2020: u32) -> bool {
        let since_1970 = Duration::from_secs(START_OF_2020 + u64::from(seconds_since_2020));
        let before = self.spending();
        if before.budget.is_none() {
            return false;
        }
        if self.account.lock().hear(archive, month_of(SystemTime::UNIX_EPOCH + since_1970)) {
            driver.with_engine(|engine, now| engine.seek_second_opinion(now, archive));
        }
        let after = self.spending();
        (before.month, before.disputed) != (after.month, after.disputed)
    }

    /// Counts what compression has spared the link on one object.
    pub fn note_spared(&self, bytes: u64) {
        let spending = &mut self.account.lock().spending;
        // A new month begins first, or it would wipe this out.
        spending.add(month_of(SystemTime::now()), 0);
        spending.spared = spending.spared.saturating_add(bytes);
    }

    pub fn save(&self) {
        let mut saved = self.saved.lock();
        let spending = self.spending();
        // A month in which nothing has happened is not worth a write.
        let month = if spending.by_archives { &spending.month } else { &saved.month };
        if (Spending { month: month.clone(), ..spending.clone() }) == *saved {
            return;
        }
        let (json, data) = (serde_json::to_vec(&spending).expect("it has no map"), self.cx.folder.data_dir());
        // Or the folder would be made again, which would hide that it has gone.
        let written = std::fs::metadata(&data).map_err(Into::into);
        let written = written.and_then(|_| files::save(&FsDisk::new(&data), FILE, &json));
        if written.is_ok() {
            // If it stays, the next save tries again.
            std::fs::remove_file(data.join(EARLIER_FILE)).ok();
        }
        self.has_save_failed.store(written.is_err(), Relaxed);
        if self.cx.alerts.track_about(Fault::DiskErrors, FILE, written).is_some() {
            *saved = spending;
        }
    }

    fn enforce(&self, driver: &Arc<Driver>) -> Spending {
        // The count is read under the engine's lock, so that an old one undoes nothing that a connection has found.
        driver.with_engine(|engine, now| {
            self.count_bulky(engine.bulky_bytes_sent());
            let (spending, total) = self.count();
            let Spending { spent, budget, spared, .. } = spending;
            if let Some(meter) = self.meter.get() {
                let left = budget.map(|it| it.saturating_sub(spent));
                meter.set_spent_at(left.map_or(u64::MAX, |it| total.saturating_add(it)));
                // Any other machine dials dark archives while it talks to the rest.
                meter.vain_dials.set_budget(budget.zip(left).filter(|_| self.cx.role == Role::Gateway));
            }
            // What the engine has sent may have yet to reach the meter.
            let used = spent.max(spending.spent_on_bulky);
            let bulky_room = spending.bulky_limit(SystemTime::now()).map(|limit| limit.saturating_sub(used));
            engine.set_link_costs(LinkCosts { spent, budget, spared, bulky_room });
            engine.set_frugal(now, spending.is_exhausted());
            spending
        })
    }
}

fn day_of(time: SystemTime) -> Option<u64> {
    let date = humantime::format_rfc3339_seconds(time.max(SystemTime::UNIX_EPOCH)).to_string();
    date.get("2027-01-".len().."2027-01-31".len())?.parse().ok()
}

fn month_of(time: SystemTime) -> String {
    let date = humantime::format_rfc3339_seconds(time.max(SystemTime::UNIX_EPOCH));
    date.to_string().chars().take("2027-01".len()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_budget_returns_with_the_next_month_and_not_with_a_clock_that_is_unset() {
        let month = |date| month_of(humantime::parse_rfc3339(date).unwrap());
        let mut spending = Spending { budget: Some(10), ..Spending::default() };
        spending.add(month("2027-12-31T23:59:59Z"), 10);
        spending.add(month("1970-01-01T00:00:00Z"), 0);
        assert!(spending.is_exhausted());
        spending.add(month("2028-01-01T00:00:00Z"), 1);
        let expected = Spending {
            month: "2028-01".into(),
            spent: 1,
            budget: Some(10),
            needed_last_month: 10,
            ..Spending::default()
        };
        assert_eq!(spending, expected);
    }

    #[test]
    fn the_reserve_follows_what_small_files_need_for_the_rest_of_the_month() {
        let limit = |day: &str, spent, spent_on_bulky, needed_last_month| {
            let (month, budget) = ("2027-01".to_owned(), Some(10_000));
            let spending =
                Spending { month, spent, budget, spent_on_bulky, needed_last_month, ..Spending::default() };
            spending.bulky_limit(humantime::parse_rfc3339(&format!("{day}T12:00:00Z")).unwrap()).unwrap()
        };
        assert_eq!(limit("2027-01-02", 5_000, 5_000, 0), 8_000);
        // Small files take 100 a day, by this month's pace or by the last's.
        assert_eq!(limit("2027-01-02", 5_200, 5_000, 0), 10_000 - 30 * 150);
        assert_eq!(limit("2027-01-02", 0, 0, 3_100), 10_000 - 30 * 150);
        assert_eq!(limit("2027-01-30", 0, 0, 3_100), 8_000);
        assert_eq!(limit("1970-01-30", 0, 0, 3_100), 10_000 - 31 * 150);
        assert_eq!(limit("2027-01-02", 0, 0, 9_000), 0);
    }

    #[test]
    fn only_two_archives_that_agree_on_a_later_month_renew_a_budget() {
        let [liar, first, second] = [1, 2, 3].map(|byte| MachineId::from_bytes([byte; 32]));
        let mut spending = Spending { budget: Some(10), spent: 10, ..Spending::default() };
        for (archive, month) in [(liar, "2099-01"), (liar, "2099-02"), (liar, "2099-02"), (first, "2027-01")]
        {
            spending.hear(archive, month.into());
        }
        spending.hear(second, "2027-01".into());
        spending.add("2026-03".into(), 0);
        assert!(spending.is_exhausted());
        assert_eq!([first, first].map(|archive| spending.hear(archive, "2027-02".into())), [true, false]);
        assert!(spending.is_exhausted());
        spending.hear(second, "2027-02".into());
        assert!(!spending.is_exhausted());
    }

    #[test]
    fn a_clock_that_boots_into_an_earlier_month_renews_no_budget() {
        let mut spending = Spending { budget: Some(10), ..Spending::default() };
        let months = ["2027-01", "2026-06", "2027-01", "2026-06", "2027-02", "2099-01", "2027-02", "2027-03"];
        let spent = months.map(|month| {
            spending.add(month.into(), 1);
            spending.spent
        });
        assert_eq!(spent, [1, 2, 3, 4, 1, 1, 2, 1]);
    }
}
