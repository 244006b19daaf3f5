//! How long each station has sent no data, and whether that is unusual. It is handed the time.
//!
//! Data has arrived when this node lists more of a station's objects than it did. Those are signed, so
//! neither a gateway that only checks in nor a lying archive can make a silent station look alive.

use std::collections::{BTreeMap, HashMap};

use blindmesh_node::{Contact, GatewayReport, MachineId, Node, Role};
use serde::{Deserialize, Serialize};

use super::clock::Jump;
use super::{DAY_S, DAYS_KEPT};
use crate::words::{ago_s, date};

const HOUR_S: u64 = 3_600;

/// The limit of a station whose habits are not known yet. Days without a link are normal.
const FIRST_LIMIT_S: u64 = 3 * DAY_S;
/// A gateway may sync only once an hour, so a shorter limit has to be asked for.
const LEAST_LIMIT_S: u64 = 3 * HOUR_S;
/// Habits are learned from no fewer days with data than this.
const DAYS_TO_LEARN: usize = 3;

/// What the node knows now of each station's gateway, by the station's name.
pub type Sightings = BTreeMap<String, Sighting>;

pub struct Sighting {
    gateway: String,
    contact: Contact,
}

/// What an operator can say of a station.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Expectation {
    /// It is overdue after twice its usual silence.
    AsUsual,
    /// It is overdue after this many seconds.
    Within(u64),
    /// It rests until this Unix time. Its limit counts from then.
    NothingUntil(u64),
}

/// Whether a station's data is coming. The worst is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flow {
    /// It has sent nothing for longer than its limit.
    Overdue,
    /// It has never sent anything, and its limit has not passed.
    NoDataYet,
    /// This node has not watched it for long enough, or is not watching now.
    NotKnown,
    /// An operator expects nothing of it for now.
    Resting,
    /// Its last data came within its limit.
    Sending,
}

/// A line of `stations`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StationView {
    /// The prefix of its files.
    pub station: String,
    /// The machine that stands there now.
    pub gateway: String,
    /// Whether its data is coming.
    pub state: Flow,
    /// How long ago its last data came, unless none has since this node began to watch it.
    pub data_ago_s: Option<u64>,
    /// How long ago its gateway last checked in, if this node has heard of that.
    pub contact_ago_s: Option<u64>,
    /// The silence after which it is overdue.
    pub limit_s: u64,
    /// Whether an operator set that.
    pub limit_is_set: bool,
    /// The Unix time at which its rest ends, while it rests.
    pub resting_until: Option<u64>,
    /// What its gateway last said of itself.
    pub report: Option<GatewayReport>,
    /// How many objects arrived on each of the last 30 days with any, by days since 1970 in UTC.
    #[serde(skip)]
    pub objects_by_day: BTreeMap<u64, u64>,
}

/// All times are Unix seconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Stations {
    /// One whose gateway was removed is kept, for its replacement.
    by_name: BTreeMap<String, Station>,
    looked_at: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Station {
    /// Its gateway at the last look, and how many objects of that were listed.
    listed: Option<(MachineId, u64)>,
    /// These three keep their age when the clock is set back, and so can lie before 1970.
    watched_since: i64,
    last_data: Option<i64>,
    /// The last days on which data came, by their number.
    days: BTreeMap<i64, Day>,
    set_limit_s: Option<u64>,
    rest_ends: u64,
    is_overdue: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Day {
    objects: u64,
    /// The longest that ended on this day.
    silence_s: u64,
}

pub fn sight(node: &Node) -> Sightings {
    let mut contacts: HashMap<_, _> = node.contacts().into_iter().map(|it| (it.id, it)).collect();
    let gateways = node.members().into_iter().filter(|machine| machine.role == Role::Gateway);
    let sightings = gateways.filter_map(|machine| {
        let sighting = Sighting { gateway: machine.name.to_string(), contact: contacts.remove(&machine.id)? };
        Some((machine.station.to_string(), sighting))
    });
    sightings.collect()
}

impl Stations {
    /// Takes note of what has arrived. Call it only while the node would hear of that.
    pub fn observe(&mut self, sightings: &Sightings, now: u64) {
        for (name, station) in &mut self.by_name {
            if !sightings.contains_key(name) {
                station.is_overdue = false;
            }
        }
        // The clock has gone back while nobody watched it.
        if now < self.looked_at {
            let by_s = now.cast_signed() - self.looked_at.cast_signed();
            self.by_name.values_mut().for_each(|station| station.shift(by_s));
        }
        let looked_at = self.looked_at.min(now);
        for (name, sighting) in sightings {
            self.entry(name, now).observe(&sighting.contact, looked_at, now);
        }
        self.looked_at = now;
    }

    /// Keeps a jump of this machine's clock from passing for a silence.
    pub fn allow_for(&mut self, jump: Jump) {
        self.looked_at = jump.mend(self.looked_at);
        for station in self.by_name.values_mut() {
            station.allow_for(jump, self.looked_at);
        }
    }

    /// Whether [`mark_overdue`](Self::mark_overdue) might find anything, if nothing more were to arrive.
    pub fn is_any_falling_due(&self, sightings: &Sightings, now: u64) -> bool {
        let mut watched = self.by_name.iter().filter(|(name, _)| sightings.contains_key(*name));
        watched.any(|(_, station)| !station.is_overdue && station.is_past_limit(now))
    }

    pub fn mark_overdue(&mut self, sightings: &Sightings, now: u64) {
        for (name, station) in &mut self.by_name {
            station.is_overdue = sightings.contains_key(name) && station.is_past_limit(now);
        }
    }

    pub fn overdue(&self) -> impl Iterator<Item = &String> {
        self.by_name.iter().filter(|(_, station)| station.is_overdue).map(|(name, _)| name)
    }

    pub fn expect(&mut self, name: &str, expectation: Expectation, now: u64) {
        let station = self.entry(name, now);
        (station.set_limit_s, station.rest_ends) = match expectation {
            Expectation::AsUsual => (None, 0),
            Expectation::Within(limit_s) => (Some(limit_s), 0),
            Expectation::NothingUntil(time) => (station.set_limit_s, time),
        };
        station.is_overdue = station.is_overdue && station.is_past_limit(now);
    }

    pub fn views(&self, sightings: &Sightings, now: u64) -> Vec<StationView> {
        let unwatched = Station::default();
        let view = |(name, sighting): (&String, &Sighting)| {
            let station = self.by_name.get(name).unwrap_or(&unwatched);
            StationView {
                station: name.clone(),
                gateway: sighting.gateway.clone(),
                state: station.flow(sighting.contact.objects, now),
                data_ago_s: station.last_data.map(|at| now.saturating_sub_signed(at)),
                contact_ago_s: sighting.contact.ago_s,
                limit_s: station.limit_s(),
                limit_is_set: station.set_limit_s.is_some(),
                resting_until: Some(station.rest_ends).filter(|&end| end > now),
                report: sighting.contact.report.clone(),
                objects_by_day: station
                    .days
                    .iter()
                    .filter_map(|(&number, day)| Some((number.try_into().ok()?, day.objects)))
                    .collect(),
            }
        };
        sightings.iter().map(view).collect()
    }

    fn entry(&mut self, name: &str, now: u64) -> &mut Station {
        let new = || Station { watched_since: now.cast_signed(), ..Station::default() };
        self.by_name.entry(name.to_owned()).or_insert_with(new)
    }
}

impl Station {
    fn allow_for(&mut self, jump: Jump, looked_at: u64) {
        let mend = |at: i64| u64::try_from(at).map_or(at, |at| jump.mend(at).cast_signed());
        let (watched_since, last_data) = (mend(self.watched_since), self.last_data.map(mend));
        // A time that would be left in the future was not read from a better clock than the later ones.
        if jump.by_s > 0 || last_data.unwrap_or(watched_since) > looked_at.cast_signed() {
            self.shift(jump.by_s);
        } else {
            (self.watched_since, self.last_data) = (watched_since, last_data);
        }
    }

    /// Moves its whole history, so that its silence and its habits stay as they are.
    fn shift(&mut self, by_s: i64) {
        self.watched_since = self.watched_since.saturating_add(by_s);
        self.last_data = self.last_data.map(|at| at.saturating_add(by_s));
        let by_days = (by_s + DAY_S.cast_signed() / 2).div_euclid(DAY_S.cast_signed());
        self.days = self.days.iter().map(|(number, &day)| (number + by_days, day)).collect();
    }

    fn observe(&mut self, contact: &Contact, looked_at: u64, now: u64) {
        // If this clock has been set back, a time in its future would put the alert off for as long.
        self.watched_since = self.watched_since.min(now.cast_signed());
        self.last_data = self.last_data.map(|at| at.min(now.cast_signed()));
        self.days.retain(|&number, _| number <= (now / DAY_S).cast_signed());

        let saved_ago_s = contact.report.as_ref().and_then(|report| report.saved_ago_s);
        let saved_at = saved_ago_s.map(|ago| now.saturating_sub(ago));
        let new_objects = match self.listed {
            Some((gateway, before)) if gateway == contact.id => contact.objects.saturating_sub(before),
            // At the very first look, what is listed may be years old.
            None if looked_at == 0 => 0,
            _ => contact.objects,
        };
        self.listed = Some((contact.id, contact.objects));
        if new_objects > 0 {
            // It came since the last look. If that was days ago, the gateway's own word narrows it down.
            self.note_arrival(new_objects, saved_at.filter(|&at| at > looked_at).unwrap_or(now));
        } else if self.last_data.is_none() && contact.objects > 0 {
            // Only the gateway can say how old, and its report may come after the first look.
            self.last_data = saved_at.map(u64::cast_signed);
        }
        self.is_overdue = self.is_overdue && self.is_past_limit(now);
    }

    fn note_arrival(&mut self, objects: u64, at: u64) {
        let silence_s = self.last_data.map_or(0, |last| at.saturating_sub_signed(last));
        let day = self.days.entry((at / DAY_S).cast_signed()).or_default();
        *day = Day { objects: day.objects.saturating_add(objects), silence_s: day.silence_s.max(silence_s) };
        if self.days.len() > DAYS_KEPT {
            self.days.pop_first();
        }
        self.last_data = Some(at.cast_signed());
    }

    /// Twice the usual silence, which is the second longest: one outage, or one winter, is no habit.
    fn limit_s(&self) -> u64 {
        if let Some(limit_s) = self.set_limit_s {
            return limit_s;
        }
        let mut silences: Vec<_> = self.days.values().map(|day| day.silence_s).collect();
        if silences.len() < DAYS_TO_LEARN {
            return FIRST_LIMIT_S;
        }
        silences.sort_unstable();
        silences[silences.len() - 2].saturating_mul(2).max(LEAST_LIMIT_S)
    }

    fn is_past_limit(&self, now: u64) -> bool {
        let silent_since = self.last_data.unwrap_or(self.watched_since).max(self.rest_ends_at());
        now.saturating_sub_signed(silent_since) > self.limit_s()
    }

    fn rest_ends_at(&self) -> i64 {
        if self.rest_ends == 0 { i64::MIN } else { self.rest_ends.try_into().unwrap_or(i64::MAX) }
    }

    fn flow(&self, objects: u64, now: u64) -> Flow {
        if self.is_overdue {
            Flow::Overdue
        } else if self.rest_ends > now {
            Flow::Resting
        } else if objects == 0 && self.last_data.is_none() {
            Flow::NoDataYet
        } else if self.last_data.is_none() || self.is_past_limit(now) {
            Flow::NotKnown
        } else {
            Flow::Sending
        }
    }
}

impl StationView {
    /// Such as `resting until 2027-04-01`.
    pub fn state_in_words(&self) -> String {
        let until = self.resting_until.map(|time| format!(" until {}", date(time)));
        format!("{}{}", self.state.word(), until.unwrap_or_default())
    }

    /// Such as `3 h ago`.
    pub fn last_data(&self) -> String {
        if self.data_ago_s.is_some() { ago_s(self.data_ago_s) } else { "none seen".to_owned() }
    }

    /// The codes of its gateway's own alerts.
    pub fn alerts(&self) -> &[String] {
        self.report.as_ref().map_or(&[], |report| &report.alerts)
    }

    /// The report, if it has figures. One that outlived a restart has only alerts, and a visit with nothing to say has none.
    pub fn figures(&self) -> Option<&GatewayReport> {
        self.report.as_ref().filter(|it| it.spent > 0 || it.spared > 0 || it.waiting_objects > 0)
    }
}

impl Flow {
    /// The worst first.
    pub const ALL: [Self; 5] = [Self::Overdue, Self::NoDataYet, Self::NotKnown, Self::Resting, Self::Sending];

    /// What a person is shown.
    pub fn word(self) -> &'static str {
        match self {
            Self::Overdue => "overdue",
            Self::NoDataYet => "no data yet",
            Self::NotKnown => "not known",
            Self::Resting => "resting",
            Self::Sending => "sending",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One station, whose gateway checks in all the time.
    struct Weir {
        stations: Stations,
        contact: Contact,
        now: u64,
    }

    impl Weir {
        fn new() -> Self {
            let id = MachineId::from_bytes([1; 32]);
            let contact = Contact { id, ago_s: Some(0), has_seen_removals: None, objects: 0, report: None };
            let mut weir = Self { stations: Stations::default(), contact, now: 20_000 * DAY_S };
            weir.look();
            weir
        }

        /// Says whether it is overdue.
        fn look(&mut self) -> bool {
            let sighting = Sighting { gateway: "weir".into(), contact: self.contact.clone() };
            let sightings = [("weir".to_owned(), sighting)].into();
            self.stations.observe(&sightings, self.now);
            self.stations.mark_overdue(&sightings, self.now);
            self.stations.overdue().count() == 1
        }

        /// Says how many of these silences were too long.
        fn send_after(&mut self, silence_h: u64, times: usize) -> usize {
            let send = |_: &usize| {
                self.now += silence_h * HOUR_S;
                let was_overdue = self.look();
                self.contact.objects += 1;
                assert!(!self.look());
                was_overdue
            };
            (0..times).filter(send).count()
        }

        fn report_saved(&mut self, ago_s: u64) {
            self.contact.report = Some(GatewayReport {
                saved_ago_s: Some(ago_s),
                ago_s: Some(0),
                alerts: Vec::new(),
                waiting_objects: 0,
                waiting_bytes: 0,
                spent: 0,
                budget: None,
                spared: 0,
            });
        }

        fn hours_until_overdue(&mut self) -> u64 {
            let start = self.now;
            while !self.look() {
                self.now += 600;
            }
            (self.now - start) / HOUR_S
        }
    }

    #[test]
    fn a_station_that_has_never_sent_is_overdue_after_three_days() {
        assert_eq!(Weir::new().hours_until_overdue(), 72);
    }

    #[test]
    fn each_station_is_held_to_its_own_habit() {
        for (every_h, false_alarms, limit_h) in [(1, 0, 3), (24, 0, 48), (168, 3, 336)] {
            let mut weir = Weir::new();
            assert_eq!(weir.send_after(every_h, 100), false_alarms);
            assert_eq!(weir.hours_until_overdue(), limit_h);
        }
    }

    #[test]
    fn one_outage_is_no_habit_and_two_are_until_a_month_has_passed() {
        let mut weir = Weir::new();
        weir.send_after(1, 100);
        assert_eq!([weir.send_after(50, 1), weir.send_after(50, 1), weir.send_after(50, 1)], [1, 1, 0]);
        weir.send_after(1, 31 * 24);
        assert_eq!(weir.hours_until_overdue(), 3);
    }

    #[test]
    fn a_rest_ends_by_itself_and_the_limit_counts_from_then() {
        let mut weir = Weir::new();
        weir.stations.expect("weir", Expectation::Within(5 * HOUR_S), weir.now);
        assert_eq!(weir.hours_until_overdue(), 5);
        weir.stations.expect("weir", Expectation::NothingUntil(weir.now + 100 * HOUR_S), weir.now);
        assert_eq!(weir.hours_until_overdue(), 105);
    }

    #[test]
    fn a_replacement_takes_over_the_silence_and_ends_it_with_its_first_object() {
        let mut weir = Weir::new();
        weir.send_after(1, 100);
        weir.hours_until_overdue();
        weir.stations.observe(&Sightings::new(), weir.now);
        assert_eq!(weir.stations.overdue().count(), 0, "a station with no gateway is closed");
        (weir.contact.id, weir.contact.objects) = (MachineId::from_bytes([2; 32]), 0);
        assert_eq!(weir.send_after(0, 1), 1);
        assert_eq!(weir.hours_until_overdue(), 3);
    }

    #[test]
    fn a_laptop_that_was_shut_does_not_take_old_data_for_new() {
        let mut weir = Weir::new();
        weir.send_after(1, 100);
        weir.now += 7 * DAY_S;
        weir.contact.objects += 24;
        weir.report_saved(6 * DAY_S);
        assert!(weir.look());
    }

    #[test]
    fn data_that_came_just_before_the_first_look_is_dated_once_its_gateway_has_reported() {
        let mut weir = Weir::new();
        (weir.stations, weir.contact.objects) = (Stations::default(), 1);
        let flow = |weir: &mut Weir| {
            weir.look();
            weir.stations.by_name["weir"].flow(1, weir.now)
        };
        assert_eq!(flow(&mut weir), Flow::NotKnown);
        weir.report_saved(2);
        assert_eq!(flow(&mut weir), Flow::Sending);
    }

    #[test]
    fn a_clock_that_is_set_back_does_not_put_the_alert_off() {
        let mut weir = Weir::new();
        weir.stations.expect("weir", Expectation::Within(5 * HOUR_S), weir.now);
        weir.send_after(1, 100);
        weir.now -= 1_000 * DAY_S;
        assert_eq!(weir.hours_until_overdue(), 5);
    }

    #[test]
    fn a_boot_with_a_slow_clock_ends_no_alert_and_forgets_no_habit() {
        for slow_s in [HOUR_S, 200 * DAY_S, 20_004 * DAY_S + 7 * HOUR_S] {
            let mut weir = Weir::new();
            weir.send_after(1, 100);
            weir.hours_until_overdue();
            weir.now -= slow_s;
            assert!(weir.look());
            weir.now += slow_s;
            weir.stations.allow_for(Jump { since: 1, by_s: slow_s.cast_signed() });
            assert_eq!(weir.send_after(0, 1), 1);
            assert_eq!(weir.hours_until_overdue(), 3);
        }
    }
}
