//! The stations: which have sent no data lately, what waits on each, and what its radio has cost.

use std::collections::BTreeMap;

use blindmesh_node::GatewayReport;
use maud::{Markup, html};

use super::chart;
use super::overview::{Overview, Tone};
use super::page::link_to;
use crate::monitor::{Flow, StationView};
use crate::words::{ago_s, number, size};

/// Rows beyond these are on a page of their own, so that a thousand stations fit on a screen or two.
const ROWS: usize = 8;
const FEW: usize = 120;

pub fn summary(overview: &Overview) -> Markup {
    let stations = &overview.stations;
    if stations.is_empty() {
        return html! {};
    }
    let with = |flow| stations.iter().filter(|station| station.state == flow).count();
    html! {
        h2 { "Stations" small { "trouble first" } nav { a href="?q=" { "All " (number(stations.len() as u64)) } } }
        div.cells .many[stations.len() > FEW] {
            @for it in stations {
                a .(Tone::of(it.state)) href=(link_to(&it.gateway)) tabindex="-1"
                    title={ (it.station) ": " (it.state.word()) } {}
            }
        }
        p.legend {
            @for flow in Flow::ALL.into_iter().filter(|&flow| with(flow) > 0) {
                a href={ "?q=" (flow.word().replace(' ', "+")) } {
                    span.key .(Tone::of(flow)) {} (with(flow)) " " (flow.word())
                }
            }
        }
        (table(stations.iter().take(ROWS)))
    }
}

pub fn table<'a>(stations: impl Iterator<Item = &'a StationView>) -> Markup {
    html! {
        table.stacks {
            tr {
                th { "Station" } th.wide { "State" } th.right { "Last data" } th.right { "Last check-in" }
                th.right { "Waiting to be sent" } th.right { "Radio this month" } th.right { "Saved by compression" }
            }
            @for station in stations {
                @let report = station.figures();
                tr {
                    td.name { a href=(link_to(&station.gateway)) { (station.station) } }
                    td.state { (tags(station)) }
                    td.right data-label="Last data" { (station.last_data()) }
                    td.right.faint data-label="Last check-in" { (ago_s(station.contact_ago_s)) }
                    td.right data-label="Waiting" { (figure(report, waiting)) }
                    td.right data-label="Radio this month" { (figure(report, spending)) }
                    td.right data-label="Saved by compression" { (figure(report, |it| size(it.spared))) }
                }
            }
        }
    }
}

pub fn tags(station: &StationView) -> Markup {
    html! {
        span.tag .(Tone::of(station.state)) { (station.state_in_words()) }
        @for code in station.alerts() { " " span.tag.bad { (code) } }
    }
}

/// A figure that a gateway has not given must not pass for a zero.
pub fn figure(report: Option<&GatewayReport>, words: impl Fn(&GatewayReport) -> String) -> Markup {
    html! { @match report { Some(report) => (words(report)), None => span.faint { "not told" } } }
}

pub fn waiting(report: &GatewayReport) -> String {
    if report.waiting_objects == 0 { "nothing".to_owned() } else { size(report.waiting_bytes) }
}

pub fn spending(report: &GatewayReport) -> String {
    match report.budget {
        Some(budget) => format!("{} of {}", size(report.spent), size(budget)),
        None => size(report.spent),
    }
}

pub fn month(stations: &[StationView]) -> Markup {
    if stations.is_empty() {
        return html! {};
    }
    let (mut senders, mut objects) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for (&day, arrived) in stations.iter().flat_map(|station| &station.objects_by_day) {
        *senders.entry(day).or_default() += 1;
        *objects.entry(day).or_default() += arrived;
    }
    html! {
        h2 { "The last 30 days" small { "since this machine began to watch" } }
        (chart::month("Stations that sent data, each day", &senders))
        (chart::month("Objects that arrived, each day", &objects))
    }
}
