//! Small charts: of what is arriving now, and of the last 30 days.

use std::collections::BTreeMap;
use std::time::Duration;

use maud::{Markup, html};

use super::history::Sample;
use crate::monitor::{DAY_S, DAYS_KEPT, unix_now};
use crate::words::{compact, date, number, span_s};

/// The drawing's own units. It is stretched to fit, so all text is laid out around it.
const SIDE: f64 = 1000.0;
const SHORTEST_WINDOW: Duration = Duration::from_secs(60);

/// A value that held from one moment until the next, each as a share of the window.
struct Step {
    from: f64,
    to: f64,
    value: f64,
}

pub fn drain(samples: &[Sample]) -> Markup {
    let (Some(first), Some(last)) = (samples.first(), samples.last()) else { return html! {} };
    let window = (last.at - first.at).max(SHORTEST_WINDOW);
    let steps = |value: fn(&Sample, &Sample) -> f64| -> Vec<Step> {
        let place = |sample: &Sample| 1.0 - (last.at - sample.at).div_duration_f64(window);
        samples
            .array_windows()
            .map(|[a, b]| Step { from: place(a), to: place(b), value: value(a, b) })
            .collect()
    };
    let arriving =
        steps(|a, b| b.known.saturating_sub(a.known) as f64 / (b.at - a.at).as_secs_f64().max(1.0));
    let spreading = steps(|_, b| b.spreading as f64);
    let below_three = steps(|_, b| b.below_three as f64);
    html! {
        p.legend { span.key.flow {} "Objects arriving, a second" }
        (plot(&[("flow", arriving)]))
        p.legend { span.key.spread {} "Not yet on every live archive" span.key.warn {} "Below three live copies" }
        (plot(&[("spread", spreading), ("warn", below_three)]))
        div.times { span { (span_s(window.as_secs())) " ago" } span { (span_s(window.as_secs() / 2)) " ago" } span { "now" } }
    }
}

/// A bar for each day, up to today. The days are counted from 1970, in UTC.
pub fn month(title: &str, by_day: &BTreeMap<u64, u64>) -> Markup {
    let today = unix_now() / DAY_S;
    let days = (today + 1).saturating_sub(DAYS_KEPT as u64)..=today;
    let value = |day| by_day.get(&day).copied().unwrap_or(0);
    let top = round_up(days.clone().map(value).max().unwrap_or(0) as f64);
    html! {
        p.legend { span.key.flow {} (title) }
        div.plot {
            (axis(top))
            div.days {
                @for day in days.clone() {
                    div title={ (date(day * DAY_S)) ": " (number(value(day))) } {
                        @if value(day) > 0 { span style=(format!("height: {:.1}%", 100.0 * value(day) as f64 / top)) {} }
                    }
                }
            }
        }
        div.times { span { (date(days.start() * DAY_S)) } span { "today" } }
    }
}

fn axis(top: f64) -> Markup {
    html! { div.axis { span { (compact(top)) } span { (compact(top / 2.0)) } span { "0" } } }
}

fn plot(series: &[(&str, Vec<Step>)]) -> Markup {
    let values = series.iter().flat_map(|(_, steps)| steps).map(|step| step.value);
    let top = round_up(values.fold(0.0, f64::max));
    html! {
        div.plot {
            (axis(top))
            svg viewBox={ "0 0 " (SIDE) " " (SIDE) } preserveAspectRatio="none" aria-hidden="true" {
                @for (class, steps) in series { path class=(class) d=(outline(steps, top)) {} }
            }
        }
    }
}

/// A shape for each stretch that is above zero, so that a quiet series draws nothing.
fn outline(steps: &[Step], top: f64) -> String {
    let mut path = String::new();
    for stretch in steps.split(|step| step.value == 0.0) {
        let Some(first) = stretch.first() else { continue };
        path += &format!("M{:.0} {SIDE}", first.from * SIDE);
        for step in stretch {
            path += &format!("V{:.0}H{:.0}", (1.0 - step.value / top) * SIDE, step.to * SIDE);
        }
        path += &format!("V{SIDE}");
    }
    path
}

/// The next number that looks round, and whose half does too.
fn round_up(value: f64) -> f64 {
    let value = value.max(10.0);
    let magnitude = 10f64.powf(value.log10().floor());
    [1.0, 2.0, 4.0, 6.0, 8.0]
        .map(|step| step * magnitude)
        .into_iter()
        .find(|top| *top >= value)
        .unwrap_or(magnitude * 10.0)
}
