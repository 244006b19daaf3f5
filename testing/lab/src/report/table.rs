//! The report for people. A row that does not apply is left out.

use std::fmt;

use super::{ByRole, Census, Counts, LabCost, Report};
use crate::measure::{Busy, Drain, Finish, Group, Shares, Spent, Spread, Trace};
use crate::workload::FleetSize;

const LABEL_WIDTH: usize = 28;

type Row = (&'static str, Option<String>);

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FleetSize { gateways, archives, analysts, .. } = self.fleet;
        let Counts { history, new, new_payload_bytes, .. } = self.counts;
        writeln!(f, "{}, at scale {} on {} links", self.name, self.scale, self.links)?;
        writeln!(f, "{gateways} gateways, {archives} archives, {analysts} analysts")?;
        writeln!(f, "{new} new objects ({}) over {history} of history\n", bytes(new_payload_bytes as f64))?;
        write!(f, "{}", self.curve)?;
        section(f, "The drain", &self.drain())?;
        self.trace.iter().try_for_each(|trace| write_trace(f, trace))?;
        section(f, "Costs", &self.costs())?;
        section(f, "Live load", &self.live())?;
        section(f, "Faults", &self.faults())?;
        self.write_promises(f)?;
        if !self.not_applied.is_empty() {
            writeln!(f, "\nNot applied\n  {}", self.not_applied.join("\n  "))?;
        }
        Ok(())
    }
}

impl Report {
    fn drain(&self) -> Vec<Row> {
        let over = |ratio: Option<f64>, floor_s: Option<f64>| {
            ratio.zip(floor_s).map(|(ratio, floor_s)| format!("{ratio:.3} (floor {floor_s:.2} s)"))
        };
        let worst = self.worst_gateway_over_floor.zip(self.worst_gateway.as_ref());
        vec![
            ("wait", self.wait_s.map(|it| spread(it, "s"))),
            ("p99 over floor", over(self.p99_over_floor, self.floor_p99_s)),
            ("p99 over the lines' floor", over(self.p99_over_lines_floor, self.lines_floor_p99_s)),
            ("worst gateway over floor", worst.map(|(ratio, name)| format!("{ratio:.3} ({name})"))),
            ("fresh wait", self.fresh_wait_s.map(|it| spread(it, "s"))),
            ("never replicated", some(self.counts.never_replicated)),
            ("converged", Some(self.converged_s.map_or("never".into(), seconds))),
            ("converged over floor", over(self.converged_over_floor, Some(self.converged_floor_s))),
            ("catalog", Some(self.catalog_s.map_or("never".into(), seconds))),
        ]
    }

    fn costs(&self) -> Vec<Row> {
        let ByRole { gateway, archive, analyst } = self.peak_rss_mib;
        let LabCost { setup_s, nudge_s, cpu_s, cores } = self.lab;
        let idle = self.idle_bytes_per_day.gateway.zip(self.idle_bytes_per_day.archive);
        vec![
            ("link bytes a payload byte", self.link_bytes_per_payload_byte.map(|it| format!("{it:.4}"))),
            ("empty sync", self.empty_sync_bytes.map(|it| format!("{it} B"))),
            ("archive CPU a copy", self.cpu_us_per_copy.map(|it| format!("{it:.2} µs"))),
            (
                "archive disk a copy",
                self.disk_bytes_per_copy.map(|it| format!("{it:.0} B beyond the payload")),
            ),
            ("stored for each new byte", self.stored_per_byte.map(|it| format!("{it:.2} B"))),
            (
                "peak memory",
                Some(format!("gateway {gateway:.1}, archive {archive:.1}, analyst {analyst:.1} MiB")),
            ),
            (
                "idle bytes a day",
                idle.map(|(gateway, archive)| {
                    format!("gateway {}, archive {}", bytes(gateway), bytes(archive))
                }),
            ),
            (
                "the lab's CPU in the drain",
                Some(format!("{cpu_s:.1} s, or {:.2} cores", cores.unwrap_or(0.0))),
            ),
            ("the lab's slowest nudge", Some(seconds(nudge_s))),
            ("setting up", Some(seconds(setup_s))),
        ]
    }

    fn live(&self) -> Vec<Row> {
        let millis = |time: f64| format!("{time:.1} ms");
        vec![
            ("save", self.save_ms.map(|it| spread(it, "ms"))),
            ("read", self.read_ms.map(|it| spread(it, "ms"))),
            ("reads by name, certain", self.reads_certain.map(|it| format!("{:.2}%", 100.0 * it))),
            ("saves refused", some(self.counts.saves_refused)),
            (
                "reads refused",
                some(self.counts.reads_refused).map(|it| format!("{it} of {}", self.counts.reads)),
            ),
            ("p99 wait before any fault", self.live_wait_p99_ms.before.map(millis)),
            ("p99 wait during the rewrap", self.live_wait_p99_ms.during_rewrap.map(millis)),
        ]
    }

    fn faults(&self) -> Vec<Row> {
        let census = |Census { below_three, at_none, least_reported, reported_s }| {
            format!(
                "{below_three} ({at_none} at none); all reported at least {least_reported} after {reported_s:.2} s"
            )
        };
        vec![
            ("roster converged", self.roster_converged_s.map(seconds)),
            ("rewrap", self.rewrap_s.map(seconds)),
            ("alarm", self.alarm_s.map(seconds)),
            ("repair", self.repair_s.map(seconds)),
            ("held below three copies", self.census.map(census)),
            ("lost with their gateway", some(self.counts.excused)),
            ("replicated with no event", some(self.counts.replicated_unheard)),
        ]
    }

    fn write_promises(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nPromises")?;
        for (promise, verdict) in &self.promises {
            writeln!(f, "  {:<12}{verdict}", promise.to_string())?;
            for line in self.evidence.get(promise).into_iter().flat_map(|evidence| evidence.lines()) {
                writeln!(f, "{:16}{line}", "")?;
            }
        }
        Ok(())
    }
}

fn section(f: &mut fmt::Formatter<'_>, title: &str, rows: &[Row]) -> fmt::Result {
    if rows.iter().any(|(_, value)| value.is_some()) {
        writeln!(f, "\n{title}")?;
    }
    let mut rows = rows.iter().filter_map(|(label, value)| Some((label, value.as_ref()?)));
    rows.try_for_each(|(label, value)| writeln!(f, "  {label:<LABEL_WIDTH$}{value}"))
}

fn write_trace(f: &mut fmt::Formatter<'_>, trace: &Trace) -> fmt::Result {
    let groups = [
        ("All objects, and those furthest behind their floors", &trace.all),
        ("The slowest 1%", &trace.slowest),
        ("The slowest 1% of fresh readings", &trace.slowest_fresh),
        ("The worst 1% of gateways", &trace.worst_gateways),
    ];
    let last_tenth = trace.drain.iter().map(|it| ("The last tenth of the backlogs", &it.last_tenth));
    for (title, Group { mean, examples }) in groups.into_iter().chain(last_tenth) {
        writeln!(f, "\n{title}\n  {:<LABEL_WIDTH$}{}", "mean", spent(mean))?;
        for it in examples {
            let time_of_day = it.from.split_once('T').map_or("", |(_, time)| time);
            writeln!(f, "  {:<LABEL_WIDTH$}{}", format!("{} {time_of_day}", it.gateway), spent(&it.spent))?;
        }
    }
    trace.drain.iter().try_for_each(|drain| write_drain(f, drain))
}

fn write_drain(f: &mut fmt::Formatter<'_>, drain: &Drain) -> fmt::Result {
    let Drain { phases, until_p90, gateways, archives, analysts, .. } = drain;
    let finish = |Finish { p50, p90, last }| Some(format!("half {p50:.2}, 90% {p90:.2}, last {last:.2} s"));
    let steps = [
        ("connected", finish(phases.connected)),
        ("checked", finish(phases.checked)),
        ("first receipt", finish(phases.first_receipt)),
        ("drained", finish(phases.drained)),
        ("floor", finish(phases.floor)),
    ];
    section(f, "The gateways that had a backlog", &steps)?;
    let shares = |Shares { computing, on_disk, sending, receiving }| {
        let [computing, on_disk, sending, receiving] =
            [computing, on_disk, sending, receiving].map(|it| it * 100.0);
        Some(format!("computing {computing:.1}%, disk {on_disk:.1}%, up {sending:.1}%, down {receiving:.1}%"))
    };
    let busy = |mean, most, it: &Busy| [(mean, shares(it.mean)), (most, shares(it.most))];
    let rows = [
        &[("a gateway's activities", Some(spent(until_p90)))][..],
        &busy("gateways, mean", "gateways, most", gateways),
        &busy("archives, mean", "archives, most", archives),
        &busy("analysts, mean", "analysts, most", analysts),
    ];
    section(f, "Until 90% had drained", &rows.concat())
}

/// The longest activities come first, and those under 1% are left out.
fn spent(Spent { wait_s, floor_s, on }: &Spent) -> String {
    let mut parts = Vec::from_iter(on.iter().filter(|(_, time)| **time >= wait_s / 100.0));
    parts.sort_by(|a, b| b.1.total_cmp(a.1));
    let parts = Vec::from_iter(parts.iter().map(|(activity, time)| format!("{activity} {time:.2}")));
    format!("{wait_s:.2} s (floor {floor_s:.2}): {}", parts.join(", "))
}

fn some(count: u64) -> Option<String> {
    (count > 0).then(|| count.to_string())
}

fn seconds(time: f64) -> String {
    format!("{time:.2} s")
}

fn spread(Spread { p50, p99, max }: Spread, unit: &str) -> String {
    format!("p50 {p50:.2}, p99 {p99:.2}, max {max:.2} {unit}")
}

fn bytes(count: f64) -> String {
    let (unit, size) =
        [("GB", 1e9), ("MB", 1e6)].into_iter().find(|(_, size)| count >= *size).unwrap_or(("kB", 1e3));
    format!("{:.1} {unit}", count / size)
}
