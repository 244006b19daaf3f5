//! Which release each gateway runs, and how the rollouts stand.

use std::collections::BTreeMap;

use blindmesh_node::upgrade::Progress;
use maud::{Markup, html};

use super::overview::{Overview, Tone};
use crate::words::{count, number, some_of};

const NAMES_SHOWN: usize = 8;

/// Nothing, in a mesh whose gateways take no upgrade.
pub fn summary(Overview { upgrades, .. }: &Overview) -> Markup {
    let serial = |it: Option<u64>| it.map(|it| it.to_string()).unwrap_or_default();
    let tone = |state: Progress| match state {
        Progress::Running => Tone::Good,
        Progress::Unheard => Tone::Unknown,
        _ if state.is_trouble() => Tone::Bad,
        _ => Tone::Warn,
    };
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for it in &upgrades.gateways {
        groups
            .entry((!it.state.is_trouble(), it.state, it.release, it.next_release, &it.why))
            .or_default()
            .push(it.station.clone());
    }
    html! {
        @if upgrades.release_key.is_some() {
            h2 {
                "Releases"
                @for it in &upgrades.rollouts {
                    small { (it.admin) " is rolling release " (it.serial) " out to " (count(it.gateways as u64, "gateway")) "." }
                }
            }
            table {
                thead { tr { th { "State" } th { "Gateways" } th { "Release" } th { "Next" } th { "Why" } th { "Stations" } } }
                tbody {
                    @for ((_, state, release, next, why), stations) in groups {
                        tr {
                            td { span.tag.(tone(state)) { (state.words()) } }
                            td { (number(stations.len() as u64)) }
                            td { (serial(release)) }
                            td { (serial(next)) }
                            td { (why.as_deref().unwrap_or_default()) }
                            td { (some_of(&stations, NAMES_SHOWN)) }
                        }
                    }
                }
            }
        }
    }
}
