//! What a guest may read, as an admin types it and is told it.

use std::collections::BTreeSet;
use std::io;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use blindmesh_node::{Machine, StationName};
use blindmesh_roster::{Invitation, Role};

use super::usage;
use crate::output::{COMMAND, count, paint, remark, say, time};
use crate::selection::{DAY, moment_ahead_s};

const NANOS_PER_S: u64 = 1_000_000_000;
const STATIONS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct GuestFlags {
    /// The gateways' stations that these guests may read, now or admitted later: names or patterns such as 'gauge-*', with commas between them. Admitting a guest again replaces them
    #[arg(long, value_name = "PATTERN", value_delimiter = ',', required_if_eq("role", "guest"))]
    stations: Vec<String>,
    /// When their reading ends: a last day or a time in UTC, such as 2027-06-30, or a span such as 90d. It goes by each machine's clock, and `remove` does not
    #[arg(long, value_name = "DATE", requires = "stations", value_parser = end_s)]
    until: Option<u64>,
}

impl GuestFlags {
    pub fn invitation(&self, role: Role) -> Result<Option<Invitation>> {
        if self.stations.is_empty() {
            return Ok(None);
        }
        if role != Role::Guest {
            return Err(usage("--stations is only for --role guest: an analyst reads every station"));
        }
        let patterns = Vec::from_iter(self.stations.iter().map(|it| it.trim().trim_end_matches('/')));
        let invitation = Invitation { stations: patterns.join(","), until_s: self.until };
        invitation.check().map_err(|error| usage(&error.to_string()))?;
        Ok(Some(invitation))
    }
}

pub fn in_words(Invitation { stations, until_s }: &Invitation) -> String {
    let until = until_s.map(|until_s| format!(", until {} UTC", time(until_s.saturating_mul(NANOS_PER_S))));
    format!("{stations}{}", until.unwrap_or_default())
}

/// Such a pattern may be meant for a station that is yet to be admitted, or may be mistyped.
pub fn warn_of_idle_patterns(invitation: &Invitation, stations: &BTreeSet<StationName>) -> io::Result<()> {
    for pattern in invitation.patterns() {
        let alone = Invitation { stations: pattern.to_owned(), until_s: None };
        if !stations.iter().any(|station| alone.names(station.as_str())) {
            remark(format!(
                "No gateway's station matches {pattern} so far. `blindmesh members` lists them. An analyst's own files are never shared."
            ))?;
        }
    }
    Ok(())
}

pub fn say_what_is_shared(invitation: &Invitation, stations: &BTreeSet<StationName>) -> io::Result<()> {
    say!("They may read {}.", in_words(invitation))?;
    if !stations.is_empty() {
        let shown = Vec::from_iter(stations.iter().take(STATIONS_SHOWN).map(StationName::as_str)).join(", ");
        let more = if stations.len() > STATIONS_SHOWN { ", ..." } else { "" };
        say!("So far that is all the history of {}: {shown}{more}", count(stations.len() as u64, "station"))?;
    }
    let (sync, run) = (paint(COMMAND, "blindmesh sync"), paint(COMMAND, "blindmesh run"));
    say!(
        "Their keys come from an analyst's laptop. Run {sync} here now and then every day, or leave {run} going."
    )
}

pub fn say_if_guest(Machine { name, stations, until_s, removed, .. }: &Machine) -> io::Result<()> {
    let Some(patterns) = stations.as_ref().filter(|_| !removed) else { return Ok(()) };
    let invitation = Invitation { stations: patterns.join(","), until_s: *until_s };
    if patterns.is_empty() {
        say!(
            "The guest {name} may read nothing: its invitation lapsed with the admin who gave it, or two admins' have no station in common. Admit it again, or remove it."
        )
    } else if invitation.is_over(now_s()) {
        say!("The guest {name} could read {}. That has expired, so remove it.", in_words(&invitation))
    } else {
        say!("The guest {name} may read {}.", in_words(&invitation))
    }
}

fn end_s(text: &str) -> Result<u64> {
    let end_s = moment_ahead_s(text, DAY, u64::MAX / 1_000_000_000)?;
    ensure!(now_s() < end_s, "that is in the past. To end a guest's reading now, use `blindmesh remove`");
    Ok(end_s)
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
}
