//! Changing a running gateway's settings to those that its orders give, and back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_seal::{Priority, saturating_u32};
use blindmesh_sync::orders::OwnSettings;
use parking_lot::Mutex;

use super::WatchTiming;
use super::setting::{
    BUDGET, GATHER_FOR, SETTING_NAMES, SYNC_INTERVAL, Value, WATCH_INTERVAL, WATCH_LOGS, key_of,
};
use crate::budget::Budget;
use crate::driver::Driver;
use crate::{Options, Pattern, Priorities, Role, Saver};

pub(crate) struct Controls {
    own_budget: Option<u64>,
    own_sync_interval: Duration,
    own_timing: Option<WatchTiming>,
    own_priorities: Priorities,
    holds_back_by_itself: bool,
    /// What was last applied, by key.
    values: Mutex<Vec<Value>>,
    has_changed: AtomicBool,
    budget: Arc<Budget>,
    pub(super) saver: Arc<Saver>,
}

impl Controls {
    pub fn new(
        options: &Options,
        holds_back_by_itself: bool,
        budget: Arc<Budget>,
        saver: Arc<Saver>,
    ) -> Self {
        Self {
            own_budget: options.station.monthly_bytes,
            own_sync_interval: options.config(Role::Gateway).sync_interval,
            own_timing: options.station.timing,
            own_priorities: options.priorities.clone(),
            holds_back_by_itself,
            values: Mutex::new(vec![Value::Own; SETTING_NAMES.len()]),
            has_changed: AtomicBool::new(false),
            budget,
            saver,
        }
    }

    pub fn own_settings(&self) -> OwnSettings {
        let ms = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
        OwnSettings {
            monthly_budget: self.own_budget,
            sync_interval_ms: ms(self.own_sync_interval),
            patterns: Priority::ALL
                .map(|priority| saturating_u32(self.own_priorities.patterns_of(priority).count())),
            watch_interval_ms: self.own_timing.map(|it| ms(it.interval)),
            gather_for_ms: self.own_timing.map(|it| ms(it.gather_for)),
        }
    }

    pub(super) fn apply(&self, driver: &Arc<Driver>, values: Vec<Value>) {
        let before = std::mem::replace(&mut *self.values.lock(), values.clone());
        if before == values {
            return;
        }
        self.has_changed.store(true, Relaxed);
        let value = |key: u8| &values[usize::from(key)];
        let has_changed = |key: u8| before[usize::from(key)] != *value(key);

        let patterns_of = |priority| match value(key_of(priority)) {
            Value::Patterns(texts) => {
                texts.iter().filter_map(|it| Some((priority, it.parse().ok()?))).collect()
            }
            _ => Vec::from_iter(self.own_priorities.patterns_of(priority).map(|it| (priority, it.clone()))),
        };
        self.saver.set_priorities(Priority::ALL.into_iter().flat_map(patterns_of).collect());
        if has_changed(BUDGET) {
            self.budget.set_ordered(
                driver,
                if let Value::Bytes(bytes) = value(BUDGET) { Some(*bytes) } else { None },
            );
        }
        driver.with_engine(|engine, now| {
            engine.set_holding_back(match value(key_of(Priority::HeldBack)) {
                Value::Patterns(texts) => !texts.is_empty(),
                _ => self.holds_back_by_itself,
            });
            engine.set_sync_interval(time_in(value(SYNC_INTERVAL)).unwrap_or(self.own_sync_interval));
            if has_changed(GATHER_FOR) {
                // Rows that are held were told to wait for the old time.
                engine.hold_for(now, Duration::ZERO);
            }
            if has_changed(BUDGET) || has_changed(SYNC_INTERVAL) {
                engine.visit_again(now);
            }
        });
    }

    /// Whether any setting has changed since this was last asked.
    pub fn take_change(&self) -> bool {
        self.has_changed.swap(false, Relaxed)
    }

    /// These are added to the gateway's own, so that no order can have a log folded.
    pub fn ordered_logs(&self) -> Vec<Pattern> {
        match &self.values.lock()[usize::from(WATCH_LOGS)] {
            Value::Patterns(texts) => texts.iter().filter_map(|it| it.parse().ok()).collect(),
            _ => Vec::new(),
        }
    }

    /// An order can only shorten the pause between scans, since a file may come and go within a longer one.
    pub fn watch_timing(&self, own: WatchTiming) -> WatchTiming {
        let values = self.values.lock();
        let [interval, gather_for] =
            [WATCH_INTERVAL, GATHER_FOR].map(|key| time_in(&values[usize::from(key)]));
        WatchTiming {
            interval: interval.map_or(own.interval, |ordered| ordered.min(own.interval)),
            gather_for: gather_for.unwrap_or(own.gather_for),
        }
    }
}

fn time_in(value: &Value) -> Option<Duration> {
    if let Value::Millis(ms) = value { Some(Duration::from_millis(*ms)) } else { None }
}
