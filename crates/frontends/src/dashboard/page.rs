//! The page. It answers "is the data safe?" first, and in every list puts trouble on top.

use blindmesh_node::Role;
use maud::{DOCTYPE, Markup, html};

use super::chart;
use super::history::{Sample, Span};
use super::overview::{Archive, Gateway, Overview, Tone};
use crate::words::{ago, count, number, some_of};

/// Rows beyond these are folded away, so that a thousand machines fit on a screen or two.
const ARCHIVE_ROWS: usize = 10;
const GATEWAY_ROWS: usize = 6;
const NAMES_SHOWN: usize = 24;
const FEW_GATEWAYS: usize = 120;

pub fn render(overview: &Overview, samples: &[Sample], span: Span) -> Markup {
    let status = &overview.status;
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
                    b { "blindmesh" }
                    span.faint { "as the " (status.role) " " (status.name) " sees it" }
                    nav { a href="metrics" { "Metrics" } a href="healthz" { "Health" } }
                }
                section #stale .bad role="alert" { (status.name) " has stopped answering. What you see is old." }
                main {
                    (verdict(overview))
                    section #removals data-live { (removals(overview)) }
                    section #copies data-live { (copies(overview)) }
                    section #drain data-live { (drain(samples, span)) }
                    section #archives data-live { (archives(overview)) }
                    section #gateways data-live { (gateways(&overview.gateways)) }
                }
            }
        }
    }
}

fn verdict(overview: &Overview) -> Markup {
    let (status, verdict) = (&overview.status, overview.verdict());
    let heard = overview.gateways.iter().filter(|gateway| gateway.tone() == Tone::Good).count();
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
                div { dt { "Objects" (as_of) } dd { (number(status.objects.known)) } }
                div { dt { "Archives live" (as_of) } dd { (share(status.holders.live, status.holders.total)) } }
                div { dt { "Gateways in touch" } dd { (share(heard, overview.gateways.len())) } }
            }
            @if !status.alerts.is_empty() {
                dl.alerts {
                    @for alert in &status.alerts { dt { span.tag { (alert.code) } } dd { (alert.message) } }
                }
            }
        }
    }
}

fn removals(overview: &Overview) -> Markup {
    if overview.removed.is_empty() {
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
                "Removed: " (some_of(&overview.removed, 5)) "."
                @if access.to_rewrap > 0 { " " (number(access.to_rewrap)) " still to rewrap." }
                @if access.to_erase > 0 { " " (count(access.to_erase, "old seal")) " still to erase." }
            }
        }
        (tags(first))
        @if !rest.is_empty() { details #more-unaware { summary { (rest.len()) " more" } (tags(rest)) } }
    }
}

fn copies(overview: &Overview) -> Markup {
    let status = &overview.status;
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
        h2 { "Objects by live copies" }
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
            "A copy is live while its archive's heartbeat is fresh."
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
            "The drain"
            nav {
                a href="." aria-current=[current(Span::Recent)] { "10 minutes" }
                a href="?span=day" aria-current=[current(Span::Day)] { "24 hours" }
            }
        }
        (chart::drain(samples))
    }
}

fn archives(overview: &Overview) -> Markup {
    let known = overview.status.objects.known;
    let table = |archives: &[Archive]| {
        html! {
            table {
                tr { th { "Archive" } th { "State" } th.wide.holds { "Holds" } th.right { "Behind by" } th.right { "Heard" } }
                @for archive in archives { (archive_row(archive, known)) }
            }
        }
    };
    let (first, rest) = overview.archives.split_at(overview.archives.len().min(ARCHIVE_ROWS));
    html! {
        h2 { "Archives" small { "trouble first" } }
        (table(first))
        @if !rest.is_empty() { details #more-archives { summary { (rest.len()) " more" } (table(rest)) } }
    }
}

fn archive_row(archive: &Archive, known: u64) -> Markup {
    let tone = if archive.is_live() { archive.state.tone() } else { Tone::Unknown };
    html! {
        tr {
            td.name { (archive.name) @if let Some(site) = &archive.site { " " small { (site) } } }
            td { span.tag .(archive.state.tone()) { (archive.state.word()) } }
            td.holds { (bar(tone, archive.held, known)) }
            td.right .faint[archive.held >= known] { (number(known.saturating_sub(archive.held))) }
            td.right.faint { (ago(archive.silent_for)) }
        }
    }
}

fn gateways(gateways: &[Gateway]) -> Markup {
    let with = |tone| gateways.iter().filter(|gateway| gateway.tone() == tone).count();
    let kinds = [
        (Tone::Unknown, "not heard"),
        (Tone::Bad, "over 3 days"),
        (Tone::Warn, "over 3 hours"),
        (Tone::Good, "in touch"),
    ];
    let (first, rest) = gateways.split_at(gateways.len().min(GATEWAY_ROWS));
    html! {
        h2 { "Gateways" small { "silent first" } }
        div.cells .many[gateways.len() > FEW_GATEWAYS] {
            @for gateway in gateways {
                span .(gateway.tone()) title={ (gateway.name) ": " (ago(gateway.silent_for)) } {}
            }
        }
        p.legend {
            @for (tone, label) in kinds { @if with(tone) > 0 { span.key .(tone) {} (with(tone)) " " (label) } }
        }
        table {
            tr { th.wide { "Gateway" } th.right { "Objects" } th.right { "Last contact" } }
            @for gateway in first { (gateway_row(gateway)) }
        }
        @if !rest.is_empty() {
            details #more-gateways {
                summary { (rest.len()) " more" }
                ul.roll { @for gateway in rest { li { (gateway.name) small { (ago(gateway.silent_for)) } } } }
            }
        }
    }
}

fn gateway_row(gateway: &Gateway) -> Markup {
    html! {
        tr {
            td.name { span.key .(gateway.tone()) {} (gateway.name) }
            td.right.faint { (number(gateway.objects)) }
            td.right { (ago(gateway.silent_for)) }
        }
    }
}

fn bar(tone: Tone, part: u64, whole: u64) -> Markup {
    let percent = 100.0 * part as f64 / whole.max(1) as f64;
    html! { div.bar { @if part > 0 { span .(tone) style=(format!("width: {percent:.1}%")) {} } } }
}
