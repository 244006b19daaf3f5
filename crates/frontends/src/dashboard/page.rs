//! The page. It answers "is the data safe?" first, and in every list puts trouble on top.

use blindmesh_node::Role;
use maud::{DOCTYPE, Markup, html};

use super::history::{Sample, Span};
use super::overview::{Archive, Overview, Tone};
use super::{chart, machine, stations};
use crate::monitor::Flow;
use crate::words::{ago_s, count, number, size, some_of};

/// Rows beyond these are folded away, so that a thousand machines fit on a screen or two.
const ARCHIVE_ROWS: usize = 6;
const NAMES_SHOWN: usize = 24;

/// What a URL asks for.
pub enum View {
    Front(Span, Vec<Sample>),
    Search(String),
    Machine(String),
    Fleet,
}

pub fn render(overview: &Overview, view: &View) -> Markup {
    let status = &overview.status;
    let searched = if let View::Search(text) = view { text } else { "" };
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (overview.verdict().headline) " · blindmesh" }
                link rel="icon" href="icon.svg";
                link rel="stylesheet" href="style.css";
                script src="refresh.js" defer {}
            }
            body {
                header {
                    img src="icon.svg" alt="" width="22" height="22";
                    a href="." { b { "blindmesh" } }
                    span.faint { "as the " (status.role) " " (status.name) " sees it" }
                    form role="search" {
                        input type="search" name="q" value=(searched) aria-label="Search"
                            placeholder="Find a station, site or alert";
                    }
                    nav { a href="metrics" { "Metrics" } a href="healthz" { "Health" } }
                }
                section #stale .bad role="alert" { (status.name) " has stopped answering. What you see is old." }
                main { (sections(overview, view)) }
                footer.faint { "An object is one file, or the rows that a logger has added to one. Days are in UTC." }
            }
        }
    }
}

fn sections(overview: &Overview, view: &View) -> Markup {
    html! {
        @match view {
            View::Search(text) => section #found data-live { (machine::search(overview, text)) },
            View::Machine(name) => section #machine data-live { (machine::page(overview, name)) },
            View::Fleet => section #found data-live { (super::fleet::page(overview)) },
            View::Front(span, samples) => {
                (verdict(overview))
                section #stations data-live { (stations::summary(overview)) }
                section #removals data-live { (removals(overview)) }
                section #month data-live { (stations::month(&overview.stations)) }
                section #drain data-live { (drain(samples, *span)) }
                section #shares data-live { (super::shares::summary(overview)) }
                section #archives data-live { (archives(overview)) }
                section #copies data-live { (copies(overview)) }
                section #fleet data-live { (super::fleet::summary(overview)) }
                section #releases data-live { (super::releases::summary(overview)) }
            }
        }
    }
}

pub fn link_to(machine: &str) -> String {
    form_urlencoded::Serializer::for_suffix("?".to_owned(), 1).append_pair("machine", machine).finish()
}

/// Alerts are written for a terminal, where what is to be typed stands between backticks.
pub fn with_code(text: &str) -> Markup {
    html! { @for (n, part) in text.split('`').enumerate() { @if n % 2 == 1 { code { (part) } } @else { (part) } } }
}

fn verdict(overview: &Overview) -> Markup {
    let (status, verdict) = (&overview.status, overview.verdict());
    let reports = overview.stations.iter().filter_map(|station| station.figures());
    let waiting_bytes = reports.map(|report| report.waiting_bytes).sum();
    let as_of = if status.role == Role::Gateway { ", at the last sync" } else { "" };
    let share =
        |part: usize, whole: usize| html! { (number(part as u64)) small { " / " (number(whole as u64)) } };
    html! {
        section #verdict .(verdict.tone) data-live {
            div.sign aria-hidden="true" {
                @match verdict.tone { Tone::Good => "✓", Tone::Warn | Tone::Bad => "!", Tone::Unknown => "?" }
            }
            div { h1 { (verdict.headline) } p.faint { (verdict.reason) } }
            dl.figures {
                @if status.role != Role::Gateway {
                    div { dt { "Stations sending" } dd { (share(overview.stations_that_are(Flow::Sending), overview.stations.len())) } }
                    div { dt { "Known to be waiting" } dd { (size(waiting_bytes)) } }
                }
                div { dt { "Archives answering" (as_of) } dd { (share(status.holders.live, status.holders.total)) } }
                @if let Some(reads) = status.reads {
                    div #reads { dt { "Reads" } dd {
                        @if reads.certain { "Certain" small { ", " (reads.spare) " to spare" } } @else { "Not certain" }
                    } }
                }
                div { dt { "Objects" (as_of) } dd { (number(status.objects.known)) } }
            }
            @if !status.alerts.is_empty() {
                dl.alerts {
                    @for alert in &status.alerts { dt { span.tag { (alert.code) } } dd { (with_code(&alert.message)) p.faint { (with_code(&alert.cure)) } } }
                }
            }
        }
    }
}

fn removals(overview: &Overview) -> Markup {
    let removed = overview.machines.iter().filter(|machine| machine.removed);
    let removed: Vec<_> = removed.map(|machine| machine.name.to_string()).collect();
    if removed.is_empty() {
        return html! {};
    }
    let (unaware, access) = (&overview.status.unaware_of_removal, &overview.status.access);
    let tags = |names: &[String]| html! { div.tags { @for name in names { span.tag.warn { (name) } } } };
    let (first, rest) = unaware.split_at(unaware.len().min(NAMES_SHOWN));
    html! {
        h2 {
            @match unaware.len() {
                0 => "Every member has seen every removal",
                1 => "1 member has not seen a removal",
                n => { (count(n as u64, "member")) " have not seen a removal" }
            }
            small {
                "Removed: " (some_of(&removed, 5)) "."
                @if access.to_rewrap > 0 { " " (number(access.to_rewrap)) " keys are still to be changed: leave a laptop running." }
                @if access.to_erase > 0 { " " (count(access.to_erase, "old key")) " still to erase." }
            }
        }
        (tags(first))
        @if !rest.is_empty() { details #more-unaware { summary { (rest.len()) " more" } (tags(rest)) } }
    }
}

fn copies(overview: &Overview) -> Markup {
    let status = &overview.status;
    if super::overview::is_blind(status) {
        return html! { h2 { "Copies of each object" } p.faint { "They cannot be counted while no archive answers." } };
    }
    let with = |copies: std::ops::Range<usize>| -> u64 { copies.filter_map(|n| status.copies.get(n)).sum() };
    let everywhere = (status.holders.live).max(4);
    let rows = [
        ("None".to_owned(), Tone::Bad, with(0..1)),
        ("One".to_owned(), Tone::Bad, with(1..2)),
        ("Two".to_owned(), Tone::Warn, with(2..3)),
        ("Three".to_owned(), Tone::Good, with(3..4)),
        ("Four or more".to_owned(), Tone::Good, with(4..everywhere)),
        (format!("All {everywhere}"), Tone::Good, with(everywhere..status.copies.len())),
    ];
    let live = status.holders.live;
    let is_possible = [true, true, true, true, live > 4, live > 3];
    html! {
        h2 { "Copies of each object" }
        table {
            @for ((label, tone, objects), _) in rows.iter().zip(is_possible).filter(|(_, is)| *is) {
                tr {
                    td { (label) }
                    td.wide { (bar(*tone, *objects, status.objects.known)) }
                    td.right .faint[*objects == 0] { (number(*objects)) }
                }
            }
        }
        p.faint {
            "A copy is live while its archive answers. Three survive the loss of any two machines."
            @if status.objects.suspect > 0 {
                " Suspect: " (count(status.objects.suspect, "object")) " from removed machines."
            }
        }
    }
}

fn drain(samples: &[Sample], span: Span) -> Markup {
    let current = |choice| (span == choice).then_some("page");
    html! {
        h2 {
            "Arriving now"
            nav {
                a href="." aria-current=[current(Span::Recent)] { "10 minutes" }
                a href="?span=day" aria-current=[current(Span::Day)] { "24 hours" }
            }
        }
        (chart::drain(samples))
    }
}

fn archives(overview: &Overview) -> Markup {
    let (first, rest) = overview.archives.split_at(overview.archives.len().min(ARCHIVE_ROWS));
    html! {
        h2 { "Archives" small { "trouble first" } }
        (archive_table(first.iter()))
        @if !rest.is_empty() {
            details #more-archives { summary { (rest.len()) " more" } (archive_table(rest.iter())) }
        }
    }
}

pub fn archive_table<'a>(archives: impl Iterator<Item = &'a Archive>) -> Markup {
    html! {
        table.stacks {
            tr {
                th { "Archive" } th.wide { "State" } th.right { "Behind by" } th.right { "Last heard" }
                th.right { "Room left" } th.right { "Disk full" }
            }
            @for archive in archives {
                tr {
                    td.name {
                        a href=(link_to(&archive.name)) { (archive.name) }
                        @if let Some(site) = &archive.site { " " small { (site) } }
                    }
                    td.state { span.tag .(archive.state.tone()) { (archive.state.word()) } @if let Some(part) = archive.part() { " " small { (part) } } }
                    td.right .faint[archive.behind_by == 0] data-label="Behind by" { (number(archive.behind_by)) }
                    td.right.faint data-label="Last heard" { (ago_s(archive.heard_ago_s)) }
                    td.right data-label="Room left" { (archive.room()) }
                    td.right data-label="Disk full" { (archive.forecast) }
                }
            }
        }
    }
}

pub fn bar(tone: Tone, part: u64, whole: u64) -> Markup {
    let percent = 100.0 * part as f64 / whole.max(1) as f64;
    html! { div.bar { @if part > 0 { span .(tone) style=(format!("width: {percent:.1}%")) {} } } }
}
