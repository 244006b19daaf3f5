//! Where the longest waits went, by what each gateway's debug log says that it was doing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use blindmesh_links::Link;
use serde::Serialize;

use super::{Backlog, Busy, Phases, Sample, Shares, Wait, Waits};
use crate::harness::Role;
use crate::workload::Name;

/// How many of the worst waits of each kind are given singly.
const EXAMPLES: usize = 8;

/// Where the time went, for each figure of the drain.
#[derive(Debug, Serialize)]
pub struct Trace {
    /// All new objects.
    pub all: Group,
    /// The 1% of them that waited longest.
    pub slowest: Group,
    /// The 1% of the fresh readings that waited longest.
    pub slowest_fresh: Group,
    /// The last objects of the 1% of gateways that were furthest over their floors.
    pub worst_gateways: Group,
    /// The gateways that had a backlog, if any did.
    pub drain: Option<Drain>,
}

/// Where the time went while the backlogs drained.
#[derive(Debug, Serialize)]
pub struct Drain {
    /// When the gateways got through each step.
    pub phases: Phases,
    /// The mean gateway's activities, until it had drained or 90% had.
    pub until_p90: Spent,
    /// How busy those gateways were meanwhile.
    pub gateways: Busy,
    /// How busy the archives were, from the first `connect` until 90% of the gateways had drained.
    pub archives: Busy,
    /// The same for the laptops.
    pub analysts: Busy,
    /// The tenth of the gateways that took longest.
    pub last_tenth: Group,
}

/// A machine, and what it was seen to use.
pub struct Sampled<'a> {
    /// Which it is.
    pub name: Name,
    /// Its line.
    pub link: Link,
    /// In the order of their times.
    pub samples: &'a [Sample],
}

impl Drain {
    fn new(waits: &Waits, activities: &[Activities], machines: &[Sampled]) -> Option<Self> {
        let backlogs = Backlog::all(waits);
        let phases = Phases::new(&backlogs, activities)?;
        let p90_s = phases.drained.p90;
        let spans = BTreeMap::from_iter(backlogs.iter().map(|it| (it.gateway, it.span(p90_s))));
        let whole = spans.values().map(|it| it.start).min()?..spans.values().map(|it| it.end).max()?;
        let busy = |role: Role| {
            let shares = |it: &Sampled| {
                let span = if role == Role::Gateway { spans.get(&it.name.number)? } else { &whole };
                Shares::of(it.samples, span, it.link)
            };
            machines.iter().filter(|it| it.name.role == role).filter_map(shares).collect()
        };
        let cut = Vec::from_iter(backlogs.iter().map(|it| (it.gateway, it.last.cut_at(p90_s))));
        let lasts = backlogs.iter().map(|it| (it.gateway, it.last));
        Some(Self {
            phases,
            until_p90: Spent::mean(activities, &Vec::from_iter(cut.iter().map(|(number, it)| (*number, it)))),
            gateways: busy(Role::Gateway),
            archives: busy(Role::Archive),
            analysts: busy(Role::Analyst),
            last_tenth: Group::worst(activities, lasts, 10, |wait| wait.wait_s),
        })
    }
}

/// Some waits.
#[derive(Debug, Serialize)]
pub struct Group {
    /// Their mean.
    pub mean: Spent,
    /// The worst, with at most one for each gateway.
    pub examples: Vec<Example>,
}

/// One wait.
#[derive(Debug, Serialize)]
pub struct Example {
    /// Whose it was.
    pub gateway: String,
    /// When it began, as the gateway's log writes the time.
    pub from: String,
    /// Where it went.
    pub spent: Spent,
}

/// A wait, or the mean of several.
#[derive(Debug, Default, Serialize)]
pub struct Spent {
    /// Its length.
    pub wait_s: f64,
    /// Its floor.
    pub floor_s: f64,
    /// The seconds of each activity.
    pub on: BTreeMap<String, f64>,
}

/// What one gateway did, and from when.
#[derive(Debug, Default)]
pub struct Activities(Vec<(SystemTime, String)>);

impl Activities {
    /// Reads the lines that `sync/publisher/activity.rs` writes.
    pub fn parse(log: &str) -> Self {
        let mut changes: Vec<(SystemTime, String)> = Vec::new();
        for (since, activity) in log.lines().filter_map(parse_line) {
            while changes.pop_if(|(at, _)| *at >= since).is_some() {}
            changes.push((since, activity.to_owned()));
        }
        Self(changes)
    }

    /// The seconds for which a wait began with nothing but these activities.
    pub(super) fn lead_s(&self, wait: &Wait, only: &[&str]) -> f64 {
        let from = wall_time(wait.start());
        let mut changes = self.0.iter().zip(self.0.iter().skip(1).map(|(at, _)| Some(*at)).chain([None]));
        let other = changes.find(|((_, activity), end)| {
            end.is_none_or(|end| end > from) && !only.contains(&activity.as_str())
        });
        other.map_or(wait.wait_s, |((at, _), _)| at.duration_since(from).unwrap_or_default().as_secs_f64())
    }

    fn between(&self, from: SystemTime, to: SystemTime) -> impl Iterator<Item = (&str, Duration)> {
        let ends = self.0.iter().skip(1).map(|(at, _)| *at).chain([to]);
        self.0.iter().zip(ends).filter_map(move |((start, activity), end)| {
            Some((activity.as_str(), end.min(to).duration_since(from.max(*start)).ok()?))
        })
    }
}

fn parse_line(line: &str) -> Option<(SystemTime, &str)> {
    let (activity, for_ms) = line.split_once(" publishing activity=")?.1.split_once(" for_ms=")?;
    let at = humantime::parse_rfc3339(line.split(' ').next()?).ok()?;
    Some((at - Duration::from_millis(for_ms.parse().ok()?), activity))
}

impl Trace {
    /// `activities` are those of each gateway, by its number.
    pub fn new(waits: &Waits, activities: &[Activities], machines: &[Sampled]) -> Self {
        let all = || waits.by_gateway().flat_map(|(number, waits)| waits.iter().map(move |it| (number, it)));
        let fresh = all().filter(|(_, wait)| wait.fresh_wait_s.is_some());
        let last = waits.by_gateway().filter_map(|(number, waits)| Some((number, waits.last()?)));
        Self {
            all: Group::worst(activities, all(), 1, |wait| wait.wait_s - wait.floor_s),
            slowest: Group::worst(activities, all(), 100, |wait| wait.wait_s),
            slowest_fresh: Group::worst(activities, fresh, 100, |wait| wait.fresh_wait_s.unwrap_or(0.0)),
            worst_gateways: Group::worst(activities, last, 100, |wait| wait.wait_s / wait.floor_s),
            drain: Drain::new(waits, activities, machines),
        }
    }
}

impl Group {
    /// The worst one in every `one_in` of those waits that ended.
    fn worst<'a>(
        activities: &[Activities],
        waits: impl Iterator<Item = (usize, &'a Wait)>,
        one_in: usize,
        badness: impl Fn(&Wait) -> f64,
    ) -> Self {
        let mut waits = Vec::from_iter(waits.filter(|(_, wait)| wait.wait_s.is_finite()));
        waits.sort_by(|a, b| badness(b.1).total_cmp(&badness(a.1)));
        let counted = waits.len().div_ceil(one_in);
        let mut examples: Vec<Example> = Vec::new();
        for &(number, wait) in &waits {
            let gateway = Name::gateway(number).to_string();
            if examples.len() < EXAMPLES && examples.iter().all(|it| it.gateway != gateway) {
                let from = humantime::format_rfc3339_millis(wall_time(wait.start())).to_string();
                examples.push(Example { gateway, from, spent: Spent::mean(activities, &[(number, wait)]) });
            }
        }
        Self { mean: Spent::mean(activities, &waits[..counted]), examples }
    }
}

impl Spent {
    fn mean(activities: &[Activities], waits: &[(usize, &Wait)]) -> Self {
        let (mut mean, count) = (Self::default(), waits.len() as f64);
        for &(gateway, wait) in waits {
            mean.wait_s += wait.wait_s / count;
            mean.floor_s += wait.floor_s / count;
            let from = wall_time(wait.start());
            for (activity, time) in
                activities[gateway].between(from, from + Duration::from_secs_f64(wait.wait_s))
            {
                *mean.on.entry(activity.to_owned()).or_default() += time.as_secs_f64() / count;
            }
        }
        mean
    }
}

fn wall_time(at: Instant) -> SystemTime {
    SystemTime::now() - at.elapsed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silence_that_is_told_late_replaces_what_was_logged_meanwhile() {
        let activities = Activities::parse(
            "2027-01-01T00:00:01.000000Z DEBUG publishing activity=Sending for_ms=0\n\
             2027-01-01T00:00:02.000000Z DEBUG a batch has left first=7\n\
             2027-01-01T00:00:05.000000Z DEBUG publishing activity=Receipts for_ms=0\n\
             2027-01-01T00:00:07.000000Z DEBUG publishing activity=Silence for_ms=3000\n",
        );
        let at = |second| humantime::parse_rfc3339(&format!("2027-01-01T00:00:0{second}Z")).unwrap();
        let spent = Vec::from_iter(activities.between(at(2), at(9)).map(|(it, time)| (it, time.as_secs())));
        assert_eq!(spent, [("Sending", 2), ("Silence", 5)]);
    }
}
