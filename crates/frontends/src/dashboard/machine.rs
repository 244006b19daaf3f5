//! Finding a machine, and the page of one.

use blindmesh_node::{Fault, Machine};
use maud::{Markup, html};

use super::overview::{Archive, Overview};
use super::page::{archive_table, link_to, with_code};
use super::{chart, fleet, stations};
use crate::monitor::{Flow, StationView};
use crate::words::{ago_s, number, size, span_s};

/// Every machine whose name, site, state or alerts have the text in them.
pub fn search(overview: &Overview, text: &str) -> Markup {
    let wanted = text.trim().to_lowercase();
    let has = |word: &str| word.to_lowercase().contains(&wanted);
    let is_named = |name: &str| {
        has(name) || overview.machine(name).and_then(|machine| machine.site.as_deref()).is_some_and(has)
    };
    let is_found = |it: &&StationView| {
        has(&it.station)
            || is_named(&it.gateway)
            || has(it.state.word())
            || it.alerts().iter().any(|it| has(it))
    };
    let stations: Vec<_> = overview.stations.iter().filter(is_found).collect();
    let archives = overview.archives.iter().filter(|it| is_named(&it.name) || has(it.state.word()));
    let archives: Vec<_> = archives.collect();
    let is_other = |name| overview.station(name).is_none() && overview.archive(name).is_none();
    let others = overview.machines.iter().filter(|it| has(it.name.as_str()) && is_other(it.name.as_str()));
    let others: Vec<_> = others.collect();
    html! {
        @if stations.is_empty() && archives.is_empty() && others.is_empty() {
            p { "No name, site, state or alert has “" (text) "” in it." }
        }
        @if !stations.is_empty() {
            h2 { "Stations" small { (stations.len()) " of " (overview.stations.len()) } }
            (stations::table(stations.into_iter()))
        }
        @if !archives.is_empty() {
            h2 { "Archives" small { (archives.len()) " of " (overview.archives.len()) } }
            (archive_table(archives.into_iter()))
        }
        @if !others.is_empty() {
            h2 { "Other machines" }
            ul.roll { @for it in others { li { a href=(link_to(it.name.as_str())) { (it.name) } small { (kind(it)) } } } }
        }
    }
}

pub fn page(overview: &Overview, name: &str) -> Markup {
    let Some(machine) = overview.machine(name) else {
        return html! { p { "No machine is named “" (name) "”. Try the search above." } };
    };
    html! {
        h1 {
            (machine.station) " "
            small {
                (kind(machine))
                @if machine.station.as_str() != name { " " (name) }
                @if let Some(site) = &machine.site { " at " (site) }
                ", admitted by " (machine.admitted_by)
            }
        }
        @if overview.status.unaware_of_removal.iter().any(|it| it == name) {
            p.faint { "It is not known to have heard of the last removal yet." }
        }
        @if let Some(it) = overview.station(name) { (station(it)) }
        @if let Some(it) = overview.archive(name) { (archive(it)) }
        (fleet::of_machine(overview, machine))
    }
}

fn kind(machine: &Machine) -> String {
    format!("{}{}", if machine.removed { "removed " } else { "" }, machine.role)
}

fn station(station: &StationView) -> Markup {
    let report = station.figures();
    let faults = Fault::ALL.iter().filter(|fault| station.alerts().iter().any(|code| code == fault.code()));
    html! {
        p { (stations::tags(station)) }
        @if station.state == Flow::Overdue { p { (diagnosis(station)) } }
        @for fault in faults { p { b { "The gateway says: " } (fault.cause()) ". " span.faint { (with_code(fault.cure())) } } }
        dl.figures {
            (fact("Last data", station.last_data()))
            (fact(if station.limit_is_set { "Overdue after (as set)" } else { "Overdue after" }, span_s(station.limit_s)))
            (fact("Last check-in", ago_s(station.contact_ago_s)))
            (fact("Waiting to be sent", stations::figure(report, stations::waiting)))
            (fact("Radio this month", stations::figure(report, stations::spending)))
            (fact("Saved by compression", stations::figure(report, |it| size(it.spared))))
        }
        @if let Some(report) = report { p.faint { "The last three are as the gateway told them, " (ago_s(report.ago_s)) "." } }
        (chart::month("Objects that arrived, each day", &station.objects_by_day))
        p.faint { "To set its limit, or rest it for the winter: " code { "blindmesh expect " (station.station) " --help" } }
    }
}

fn diagnosis(station: &StationView) -> &'static str {
    let is_checking_in = station.contact_ago_s.is_some_and(|ago_s| ago_s <= station.limit_s);
    if !is_checking_in {
        "Its gateway has not checked in either. Look at its power and its radio. Whatever it logs meanwhile is kept."
    } else if station.figures().is_some_and(|report| report.waiting_objects > 0) {
        "Its gateway checks in, and has data that it cannot send. That data is kept."
    } else {
        "Its gateway checks in, and has nothing to send. Look at the logger, and its cable or card."
    }
}

fn archive(archive: &Archive) -> Markup {
    html! {
        p { span.tag .(archive.state.tone()) { (archive.state.word()) } }
        dl.figures {
            (fact("Objects held", number(archive.held)))
            (fact("Behind by", number(archive.behind_by)))
            @if let Some(part) = archive.part() { (fact("Share", part)) }
            (fact("Last heard", ago_s(archive.heard_ago_s)))
            (fact("Room left", archive.room()))
            (fact("Disk full", archive.forecast))
        }
        (chart::month("Bytes of room on its disk, each day", &archive.free_bytes_by_day))
    }
}

fn fact(label: &str, value: impl maud::Render) -> Markup {
    html! { div { dt { (label) } dd { (value) } } }
}
