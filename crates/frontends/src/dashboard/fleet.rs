//! The fleet: what each machine runs, each station's card and settings, and how the orders stand.
//!
//! Patterns and sent files are files' names, so they are only counted here.

use std::collections::BTreeMap;

use blindmesh_node::orders::{MachineFacts, OrderLine, OrderState, SETTING_NAMES, SettingLine};
use blindmesh_node::{Machine, Role};
use maud::{Markup, html};

use super::overview::{Overview, Tone};
use super::page::link_to;
use super::stations;
use crate::words::{count, number, size};

/// A stolen machine can claim any version, so only the commonest are on the front page.
const PROGRAMS_SHOWN: usize = 8;

pub fn summary(overview: &Overview) -> Markup {
    let (mut programs, mut states) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for machine in overview.members() {
        *programs.entry(program(&overview.fleet.facts(machine.id))).or_default() += 1;
        for order in overview.fleet.orders_to(machine.id) {
            *states.entry(order.state).or_default() += 1;
        }
    }
    let mut programs = Vec::from_iter(programs);
    programs.sort_by_key(|&(_, machines)| std::cmp::Reverse(machines));
    html! {
        h2 { "The fleet" nav { a href="?fleet" { "Versions, cards and settings" } } }
        div.tags {
            @for (program, machines) in programs.iter().take(PROGRAMS_SHOWN) {
                span.tag.wraps.unknown { (program) ": " (count(*machines, "machine")) }
            }
            @for (state, orders) in states { span.tag .(tone(state)) { (count(orders, "order")) " " (state.word()) } }
        }
    }
}

pub fn page(overview: &Overview) -> Markup {
    let (gateways, others): (Vec<_>, Vec<_>) = overview.members().partition(|it| it.role == Role::Gateway);
    let reports = BTreeMap::from_iter(overview.stations.iter().map(|it| (it.gateway.as_str(), it.figures())));
    html! {
        h2 { "Stations" small { (number(gateways.len() as u64)) } }
        table.stacks {
            tr {
                th { "Station" } th.wide { "Settings and orders" } th.right { "Program" } th.right { "Stored" }
                th.right { "Free on its card" } th.right { "Radio this month" }
            }
            @for gateway in gateways {
                @let facts = overview.fleet.facts(gateway.id);
                @let report = reports.get(gateway.name.as_str()).copied().flatten();
                tr {
                    td.name { a href=(link_to(gateway.name.as_str())) { (gateway.station) } }
                    td.state { (settings_in_brief(&facts)) (unfinished(&overview.fleet.orders_to(gateway.id))) }
                    td.right data-label="Program" { (program(&facts)) }
                    td.right data-label="Stored" { (told(facts.storage.map(|it| size(it.used_bytes)))) }
                    td.right data-label="Free on its card" { (told(facts.storage.map(|it| size(it.free_bytes)))) }
                    td.right data-label="Radio this month" { (stations::figure(report, stations::spending)) }
                }
            }
        }
        h2 { "Archives and laptops" small { (number(others.len() as u64)) } }
        table.stacks {
            tr { th { "Machine" } th.wide { "Role" } th.right { "Program" } }
            @for machine in others {
                tr {
                    td.name { a href=(link_to(machine.name.as_str())) { (machine.name) } }
                    td.state { (machine.role) }
                    td.right data-label="Program" { (program(&overview.fleet.facts(machine.id))) }
                }
            }
        }
    }
}

/// The end of one machine's page.
pub fn of_machine(overview: &Overview, machine: &Machine) -> Markup {
    let (facts, orders) = (overview.fleet.facts(machine.id), overview.fleet.orders_to(machine.id));
    html! {
        @if !machine.removed {
            dl.figures #program {
                div { dt { "Version" } dd { (told(facts.version.clone())) } }
                div { dt { "Platform" } dd { (told(facts.platform.clone())) } }
                @if let Some(storage) = facts.storage {
                    div { dt { "Stored" } dd { (size(storage.used_bytes)) } }
                    div { dt { "Free on its card" } dd { (size(storage.free_bytes)) } }
                }
            }
        }
        @if !facts.settings.is_empty() {
            h2 { "Settings" }
            table #settings {
                @for (name, setting) in settings(&facts) {
                    tr {
                        td { (name) }
                        td.state.wide {
                            @match setting.without_names(name) {
                                Some(value) => (value),
                                None => span.faint { "ask a laptop, which can read its orders" },
                            }
                            @if let Some(order) = &setting.order { " " span.tag.flow { "by order " (order) } }
                        }
                    }
                }
            }
        }
        @if !orders.is_empty() {
            h2 { "Orders" small { "the latest first" } }
            table #orders {
                @for order in orders.iter().rev() {
                    tr {
                        td { (order.order) }
                        td.state.wide {
                            span.tag .(tone(order.state)) { (order.state.word()) } " from " (order.by)
                            @if let Some(why) = &order.why { ": " (why) }
                        }
                    }
                }
            }
        }
    }
}

/// Such as `0.1.0 on linux-aarch64`.
pub fn program(facts: &MachineFacts) -> String {
    match facts.version.as_ref().zip(facts.platform.as_ref()) {
        Some((version, platform)) => format!("{version} on {platform}"),
        None => "version not told".to_owned(),
    }
}

fn settings(facts: &MachineFacts) -> impl Iterator<Item = (&str, &SettingLine)> {
    SETTING_NAMES.into_iter().filter_map(|name| Some((name, facts.settings.get(name)?)))
}

fn settings_in_brief(facts: &MachineFacts) -> Markup {
    html! {
        @for (name, setting) in settings(facts) {
            @match (setting.without_names(name).as_deref(), &setting.order) {
                (None, _) | (Some("none"), None) => {},
                (Some(value), None) => { span.tag.wraps.unknown { (name) " " (value) } " " },
                (Some(value), Some(_)) => { span.tag.wraps.flow { (name) " " (value) ", by order" } " " },
            }
        }
        @if facts.settings.values().any(|it| it.value.is_none()) { span.tag.flow { "under orders" } " " }
    }
}

fn unfinished(orders: &[OrderLine]) -> Markup {
    html! {
        @for state in [OrderState::Refused, OrderState::Failed, OrderState::Unknown, OrderState::Waiting] {
            @let how_many = orders.iter().filter(|it| it.state == state).count() as u64;
            @if how_many > 0 { span.tag .(tone(state)) { (count(how_many, "order")) " " (state.word()) } " " }
        }
    }
}

fn told(value: Option<String>) -> Markup {
    html! { @match value { Some(value) => (value), None => span.faint { "not told" } } }
}

fn tone(state: OrderState) -> Tone {
    match state {
        OrderState::Refused | OrderState::Failed | OrderState::Unknown => Tone::Bad,
        OrderState::Waiting => Tone::Warn,
        OrderState::Applied => Tone::Good,
        _ => Tone::Unknown,
    }
}
