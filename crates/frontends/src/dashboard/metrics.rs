//! `/metrics`, in Prometheus's text format. packaging/prometheus/alerts.yml has rules for them.

use std::fmt::Display;

use blindmesh_node::orders::OrderState;
use blindmesh_node::upgrade::{self, GatewayRelease};
use blindmesh_node::{ArchiveShare, GatewayReport, Machine, Status};

use super::overview::{Overview, is_blind, why_it_cannot_tell};
use crate::monitor::{DAY_S, Flow, StationView, is_in_touch};

pub const MEDIA_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

#[derive(Default)]
struct Metrics(String);

pub fn render(overview: &Overview) -> String {
    let mut metrics = Metrics::default();
    metrics.objects(&overview.status);
    metrics.machines(overview);
    metrics.shares(overview);
    metrics.stations(&overview.stations, is_in_touch(&overview.status));
    metrics.fleet(overview);
    metrics.releases(&overview.upgrades);
    metrics.this_node(&overview.status);
    metrics.0
}

impl Metrics {
    fn objects(&mut self, status: &Status) {
        let objects = &status.objects;
        self.one(
            "objects_known",
            "Objects in the dataset; on a gateway, as of its last sync.",
            objects.known,
        );
        self.one("objects_held", "Objects on this node's disk.", objects.held);
        self.one(
            "objects_unreplicated",
            "This node's own objects that lack three receipts.",
            objects.unreplicated,
        );
        self.one(
            "objects_suspect",
            "Objects of removed machines that nobody has vouched for.",
            objects.suspect,
        );
        if !is_blind(status) {
            self.one(
                "objects_below_three",
                "Objects with fewer than three live copies.",
                objects.below_three,
            );
            self.each(
                "objects_by_copies",
                "Objects by live copies.",
                "copies",
                status.copies.iter().enumerate(),
            );
        }
        self.one("access_to_rewrap", "What a removal has left to rewrap.", status.access.to_rewrap);
        self.one("access_to_erase", "Old seals that are yet to be erased.", status.access.to_erase);
    }

    fn machines(&mut self, Overview { status, archives, stations, .. }: &Overview) {
        self.one("members", "Machines in the roster.", status.roster.members);
        self.one("members_removed", "Machines that were removed.", status.roster.removed);
        let unaware = status.unaware_of_removal.len();
        self.one("members_unaware_of_removal", "Members not known to have seen every removal.", unaware);
        self.one("archives", "Archives in the roster.", status.holders.total);
        self.one(
            "archives_live",
            "Archives whose copies count; on a gateway, as of its last sync.",
            status.holders.live,
        );

        if let Some(reads) = status.reads {
            self.one(
                "reads_certain",
                "Whether enough archives answer for a certain read.",
                u8::from(reads.certain),
            );
            self.one(
                "archives_spare",
                "How many more archives could go dark, with reads still certain.",
                reads.spare,
            );
        }

        let live = archives.iter().map(|archive| (&archive.name, u8::from(archive.is_live())));
        self.each("archive_live", "Whether an archive's copies count.", "archive", live);
        let behind = archives.iter().map(|archive| (&archive.name, archive.behind_by));
        self.each("archive_behind_objects", "Objects that an archive lacks.", "archive", behind);
        let free = archives.iter().filter_map(|it| Some((&it.name, it.free_bytes?)));
        self.each("archive_free_bytes", "Room on an archive's disk.", "archive", free);
        let left = archives.iter().filter_map(|it| Some((&it.name, it.days_left()?.saturating_mul(DAY_S))));
        self.each("archive_full_in_seconds", "Time until a disk that is filling is full.", "archive", left);
        let seconds = |ago_s: Option<u64>| ago_s.map_or("+Inf".to_owned(), |ago_s| ago_s.to_string());
        let silent = stations.iter().map(|it| (&it.gateway, seconds(it.contact_ago_s)));
        self.each("gateway_silent_seconds", "Time since an archive heard from a gateway.", "gateway", silent);
    }

    fn shares(&mut self, Overview { status, archives, .. }: &Overview) {
        let Some(shares) = &status.shares else { return };
        if let Some(copies) = shares.copies {
            self.one("copies_wanted", "How many archives keep each object.", copies);
        }
        self.one("objects_short", "Objects with fewer copies than they are repaired to.", shares.short);
        self.one("room_bytes", "The room that archives have declared.", shares.room_bytes);
        self.one("room_used_bytes", "How much of that room is used.", shares.used_bytes);
        if let Some(days) = shares.full_in_days {
            self.one(
                "mesh_full_in_seconds",
                "Time until new data lacks room for its copies.",
                days.saturating_mul(DAY_S),
            );
        }
        let mut each = |name, help, value: fn(&ArchiveShare) -> Option<u64>| {
            let values = archives.iter().filter_map(|it| Some((&it.name, value(it.share.as_ref()?)?)));
            self.each(name, help, "archive", values);
        };
        each("archive_room_bytes", "The room that an archive has declared.", |it| it.room_bytes);
        each("archive_used_bytes", "What an archive stores.", |it| it.used_bytes);
        each("archive_draining_objects", "Objects that others have yet to take over.", |it| {
            it.draining.then_some(it.short)
        });
    }

    /// A figure that is not known is left out.
    fn stations(&mut self, stations: &[StationView], can_judge: bool) {
        let mut each = |name, help, value: &dyn Fn(&StationView) -> Option<u64>| {
            self.each(
                name,
                help,
                "station",
                stations.iter().filter_map(|it| Some((&it.station, value(it)?))),
            );
        };
        let is = |flow| move |it: &StationView| Some(u64::from(it.state == flow));
        let told = |figure: fn(&GatewayReport) -> Option<u64>| move |it: &StationView| figure(it.figures()?);
        // The rules take the least of all scraped nodes, so one that cannot judge must not say 0.
        let overdue = |it: &StationView| match it.state {
            Flow::Overdue => Some(1),
            Flow::Resting => Some(0),
            Flow::NotKnown => None,
            Flow::Sending | Flow::NoDataYet => can_judge.then_some(0),
        };
        each("station_overdue", "Whether a station has sent no data for too long.", &overdue);
        each("station_resting", "Whether nothing is expected of a station.", &is(Flow::Resting));
        each("station_data_age_seconds", "Time since a station's last data.", &|it| it.data_ago_s);
        each("station_limit_seconds", "The silence after which it is overdue.", &|it| Some(it.limit_s));
        each(
            "station_waiting_objects",
            "Objects that it has yet to send.",
            &told(|it| Some(it.waiting_objects)),
        );
        each("station_waiting_bytes", "Bytes that it has yet to send.", &told(|it| Some(it.waiting_bytes)));
        each("station_spent_bytes", "What its link has cost this month.", &told(|it| Some(it.spent)));
        each("station_budget_bytes", "Its monthly budget.", &told(|it| it.budget));
        each("station_spared_bytes", "What compression has saved this month.", &told(|it| Some(it.spared)));

        self.describe("station_alert", "The alerts that a station's gateway has reported.");
        for view @ StationView { station, .. } in stations {
            for code in view.alerts() {
                self.0 += &format!("blindmesh_station_alert{{station=\"{station}\",code=\"{code}\"}} 1\n");
            }
        }
    }

    /// A gateway's own words for why are left out, since any text would be a new series.
    fn releases(&mut self, upgrades: &upgrade::Overview) {
        let all = || upgrades.gateways.iter().filter(|_| upgrades.release_key.is_some());
        let serials = all().filter_map(|it| Some((&it.station, it.release?)));
        self.each(
            "station_release",
            "The serial of the release that a gateway has proved.",
            "station",
            serials,
        );
        self.describe("station_upgrade", "How a gateway's upgrade stands.");
        for GatewayRelease { station, state, .. } in all() {
            self.0 +=
                &format!("blindmesh_station_upgrade{{station=\"{station}\",state=\"{}\"}} 1\n", state.code());
        }
    }

    /// A version and a platform have no character that needs escaping: a description that has one is refused.
    fn fleet(&mut self, overview: &Overview) {
        let all =
            Vec::from_iter(overview.members().map(|machine| (machine, overview.fleet.facts(machine.id))));
        self.describe("machine_info", "What each machine has said that it runs.");
        for (Machine { name, role, .. }, facts) in &all {
            if let Some((version, platform)) = facts.version.as_ref().zip(facts.platform.as_ref()) {
                let labels =
                    format!(r#"machine="{name}",role="{role}",version="{version}",platform="{platform}""#);
                self.0 += &format!("blindmesh_machine_info{{{labels}}} 1\n");
            }
        }
        let cards = || all.iter().filter_map(|(machine, facts)| Some((&machine.station, facts.storage?)));
        let used = cards().map(|(station, card)| (station, card.used_bytes));
        self.each("station_stored_bytes", "What its objects take of a gateway's card.", "station", used);
        let free = cards().map(|(station, card)| (station, card.free_bytes));
        self.each("station_free_bytes", "Room on a gateway's card.", "station", free);

        self.describe(
            "station_setting",
            "A setting that a gateway runs with, in bytes, seconds or patterns.",
        );
        for (Machine { station, .. }, facts) in &all {
            for (name, value) in facts.settings.iter().filter_map(|(name, it)| Some((name, it.number?))) {
                self.0 += &format!(
                    "blindmesh_station_setting{{station=\"{station}\",setting=\"{name}\"}} {value}\n"
                );
            }
        }
        self.describe("station_orders", "A station's open orders and its latest others, by how they stand.");
        for (Machine { id, station, .. }, _) in &all {
            let mut states = Vec::from_iter(overview.fleet.orders_to(*id).iter().map(|it| it.state));
            states.sort();
            for alike in states.chunk_by(OrderState::eq) {
                let (state, orders) = (alike[0].word(), alike.len());
                self.0 += &format!(
                    "blindmesh_station_orders{{station=\"{station}\",state=\"{state}\"}} {orders}\n"
                );
            }
        }
    }

    fn this_node(&mut self, status: &Status) {
        let (link, counters) = (&status.link, &status.counters);
        let is_ready = why_it_cannot_tell(status).is_none();
        self.one(
            "ready",
            "Whether this node has caught up, and can tell whether all is well.",
            u8::from(is_ready),
        );
        self.each(
            "alert",
            "The alerts of status.",
            "code",
            status.alerts.iter().map(|alert| (&alert.code, 1)),
        );
        self.one("sent_bytes_total", "Bytes sent.", link.sent);
        self.one("received_bytes_total", "Bytes received.", link.received);
        self.one("month_bytes", "Bytes spent this month, both ways.", link.spending.spent);
        self.one("received_objects_total", "Objects received.", counters.objects_received);
        self.one("receipts_total", "Receipts signed.", counters.receipts_signed);
        self.one("audits_total", "Audits of archives.", counters.audits);
        self.one("damaged_total", "Records found rotten on this disk.", counters.damaged);
        let refused = counters.refused.iter().map(|(reason, times)| (format!("{reason:?}"), *times));
        let refused = refused.chain([("Handshake".to_owned(), link.refused)]);
        self.each("refused_total", "Things from peers that were refused.", "reason", refused);
    }

    fn one(&mut self, name: &str, help: &str, value: impl Display) {
        self.describe(name, help);
        self.0 += &format!("blindmesh_{name} {value}\n");
    }

    fn each(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        values: impl Iterator<Item = (impl Display, impl Display)>,
    ) {
        self.describe(name, help);
        for (key, value) in values {
            // A machine's name has no character that needs escaping: the roster refuses them.
            self.0 += &format!("blindmesh_{name}{{{label}=\"{key}\"}} {value}\n");
        }
    }

    fn describe(&mut self, name: &str, help: &str) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        self.0 += &format!("# HELP blindmesh_{name} {help}\n# TYPE blindmesh_{name} {kind}\n");
    }
}
