//! The mesh's room, and how it is shared.

use maud::{Markup, html};

use super::overview::{Overview, Tone};
use super::page::bar;
use crate::monitor::Forecast;
use crate::words::{number, size};

/// Nothing, in a mesh whose archives simply keep everything.
pub fn summary(overview: &Overview) -> Markup {
    let Some(shares) = &overview.status.shares else { return html! {} };
    let kept_on =
        |copies: Option<usize>| copies.map_or("All that have room".to_owned(), |it| format!("{it} archives"));
    let tone =
        if overview.status.has_alert(blindmesh_node::Fault::RoomLow) { Tone::Warn } else { Tone::Good };
    html! {
        h2 { "Room" small { (size(shares.used_bytes)) " used, of the " (size(shares.room_bytes)) " that archives have declared" } }
        (bar(tone, shares.used_bytes, shares.room_bytes))
        dl.figures {
            div { dt { "Each object is kept on" } dd { (kept_on(shares.copies)) } }
            @if shares.copies_asked != shares.copies {
                div { dt { "Within 30 days" } dd { (kept_on(shares.copies_asked)) } }
            }
            div { dt { "Objects short of copies" } dd { (number(shares.short)) } }
            div { dt { "Mesh full" } dd { (shares.full_in_days.map_or(Forecast::Unknown, Forecast::FullIn)) } }
        }
    }
}
