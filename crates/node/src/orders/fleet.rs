//! What a mailbag tells of the machines and their orders, in the words that `members`, `orders` and the dashboard use.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;
use blindmesh_sync::orders::{
    Description, Mail, Mailbag, Order, OrderId, Outcome, OwnSettings, Paper, Slot, Stage, Storage,
};
use serde::{Deserialize, Serialize};

use super::instruction::Instruction;
use super::setting::{
    BUDGET, GATHER_FOR, PATTERNS, SETTING_NAMES, SYNC_INTERVAL, Value, WATCH_INTERVAL, WATCH_LOGS,
};
use super::{Setting, clock, this_program};

/// The fleet as one machine knew it at one moment.
pub struct Fleet {
    me: MachineId,
    roster: Arc<Roster>,
    bag: Mailbag,
    /// By gateway.
    lapsed: BTreeMap<MachineId, Vec<OrderId>>,
    /// This laptop's orders whose end no docket has told.
    drawer: Mailbag,
    /// Those whose transcripts this machine can open.
    instructions: BTreeMap<OrderId, Instruction>,
}

/// What a machine last said of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineFacts {
    /// Such as `0.1.0`. `None` until it has told.
    pub version: Option<String>,
    /// Such as `3fa9c2d1`, as `--version` prints it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub build: Option<String>,
    /// Such as `linux-aarch64`.
    pub platform: Option<String>,
    /// A gateway's card, to within a tenth or a megabyte.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage: Option<Storage>,
    /// The settings that a gateway runs with, of those that an order can change.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub settings: BTreeMap<String, SettingLine>,
}

/// One setting of a gateway.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SettingLine {
    /// As it would be typed. A gateway's own patterns are only counted. `None` if an order that cannot be read here may set it.
    pub value: Option<String>,
    /// The same in bytes, seconds or patterns. A budget with no limit has none.
    pub number: Option<f64>,
    /// The order that sets it, unless it is the gateway's own.
    pub order: Option<String>,
}

/// How an order stands at one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "docs/ORDERS.md says what each means")]
pub enum OrderState {
    Refused,
    Failed,
    Unknown,
    Waiting,
    Applied,
    Overridden,
    Replaced,
    Expired,
    Cancelled,
    Lapsed,
}

/// An order to one gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderLine {
    /// What it is called. All the gateways of one command share that.
    pub order: String,
    /// It grows with each order of one admin, and as a rule with time.
    pub serial: u64,
    /// The gateway's station.
    pub station: String,
    /// The admin who gave it.
    pub by: String,
    /// How it stands.
    pub state: OrderState,
    /// Why, where the state does not say it all.
    pub why: Option<String>,
    /// When it was given, in seconds since 1970. An archive knows neither this nor what follows.
    pub given_at: Option<u64>,
    /// When it ends, if it is for a while.
    pub until: Option<u64>,
    /// What it sets.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub set: BTreeMap<String, String>,
    /// The name of the file that it delivers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    /// That file's size.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
}

impl OrderState {
    /// As it is in JSON.
    pub fn word(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Fleet {
    pub(super) fn new(
        me: MachineId,
        roster: Arc<Roster>,
        bag: Mailbag,
        lapsed_mail: Vec<Mail>,
        drawer: Vec<Mail>,
        open: impl Fn(&Mail) -> Option<Instruction>,
    ) -> Self {
        let (mut lapsed, mut instructions) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for order in lapsed_mail.iter().filter_map(Mail::order) {
            lapsed.entry(order.gateway).or_default().push(order.id);
        }
        for mail in bag.iter().chain(&lapsed_mail).chain(&drawer) {
            if let Paper::Transcript(transcript) = mail.paper() {
                instructions.extend(open(mail).map(|it| (transcript.id, it)));
            }
        }
        Self { me, roster, bag, lapsed, drawer: drawer.into_iter().collect(), instructions }
    }

    /// A gateway knows only of itself.
    pub(super) fn of_gateway(
        me: MachineId,
        roster: Arc<Roster>,
        description: Option<Mail>,
        instructions: BTreeMap<OrderId, Instruction>,
    ) -> Self {
        Self {
            me,
            roster,
            bag: description.into_iter().collect(),
            lapsed: BTreeMap::new(),
            drawer: Mailbag::default(),
            instructions,
        }
    }

    /// What a gateway that is out last said is no longer so.
    fn description(&self, machine: MachineId) -> Option<&Description> {
        self.bag.description(machine).filter(|_| machine == self.me || self.roster.member(machine).is_some())
    }

    /// What is known of a machine.
    pub fn facts(&self, machine: MachineId) -> MachineFacts {
        let description = self.description(machine);
        let program =
            if machine == self.me { Some(this_program()) } else { description.map(|it| it.program.clone()) };
        let build = program.as_ref().and_then(|it| it.build.clone());
        let (version, platform) = program.map(|it| (it.version, it.platform)).unzip();
        let station = description.and_then(|it| it.station);
        let settings = station.map(|it| self.settings(machine, it.settings)).unwrap_or_default();
        MachineFacts { version, build, platform, storage: station.and_then(|it| it.storage), settings }
    }

    fn settings(&self, gateway: MachineId, own: OwnSettings) -> BTreeMap<String, SettingLine> {
        let (mut ordered, mut has_unread_order) = (BTreeMap::new(), false);
        for (id, outcome) in self.bag.description(gateway).into_iter().flat_map(|it| it.docket.lines()) {
            let Outcome::InForce(bits @ 1..) = outcome else { continue };
            match self.instructions.get(&id) {
                Some(instruction) => {
                    ordered.extend(in_force(instruction, bits).map(|it| (it.key, (&it.value, id))))
                }
                None => has_unread_order = true,
            }
        }
        let is_heeded = |key, value: &Value| match (key, value) {
            (_, Value::Own) => false,
            (WATCH_INTERVAL, &Value::Millis(ms)) => own.watch_interval_ms.is_none_or(|own| ms <= own),
            _ => true,
        };
        let line = |key| match ordered.get(&key) {
            Some(&(value, id)) if is_heeded(key, value) => {
                Some(SettingLine { order: Some(id.label()), ..SettingLine::of(value) })
            }
            None if has_unread_order => own_line(own, key).map(|_| SettingLine::default()),
            _ => own_line(own, key),
        };
        (0..).zip(SETTING_NAMES).filter_map(|(key, name)| Some((name.to_owned(), line(key)?))).collect()
    }

    /// A gateway's open orders and its latest others, the oldest first.
    pub fn orders_to(&self, gateway: MachineId) -> Vec<OrderLine> {
        let mut all = BTreeMap::<OrderId, (Option<&Order>, Option<Outcome>)>::new();
        let docket = self.description(gateway).map(|it| &it.docket);
        let lapsed = self.lapsed.get(&gateway).into_iter().flatten();
        all.extend(
            lapsed.filter(|&&id| docket.is_none_or(|it| !it.has_ended(id))).map(|&id| (id, (None, None))),
        );
        all.extend(
            self.bag
                .orders_to(gateway)
                .chain(self.drawer.orders_to(gateway))
                .map(|(order, _)| (order.id, (Some(order), None))),
        );
        for (id, outcome) in docket.into_iter().flat_map(|it| it.lines()) {
            all.entry(id).or_default().1 = Some(outcome);
        }
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|(id, _)| id.serial);
        all.into_iter()
            .map(|(id, (order, outcome))| self.line(gateway, id, self.judge(gateway, id, order, outcome)))
            .collect()
    }

    fn line(&self, gateway: MachineId, id: OrderId, (state, why): (OrderState, Option<String>)) -> OrderLine {
        let instruction = self.instructions.get(&id);
        let settings = instruction.into_iter().flat_map(Instruction::settings);
        let file = instruction.and_then(Instruction::file);
        OrderLine {
            order: id.label(),
            serial: id.serial,
            station: self.roster.station_of(gateway).name.to_string(),
            by: self.roster.name_of(id.author).to_string(),
            state,
            why,
            given_at: instruction.map(|it| it.given_at_s),
            until: instruction.and_then(Instruction::until_s),
            set: settings.map(|it| (it.name().to_owned(), it.value.to_string())).collect(),
            file: file.map(|it| it.name.clone()),
            size: file.map(|it| it.size),
        }
    }

    /// The gateway's word on an end stands. Short of that, the roster, a cancellation or the clock may know better than its last word.
    fn judge(
        &self,
        gateway: MachineId,
        id: OrderId,
        order: Option<&Order>,
        outcome: Option<Outcome>,
    ) -> (OrderState, Option<String>) {
        use OrderState::*;
        let because = |state, why: &str| (state, Some(why.to_owned()));
        let instruction = self.instructions.get(&id);
        let unconfirmed = outcome.map(|_| "the gateway has yet to confirm that".to_owned());
        let has_expired =
            instruction.and_then(Instruction::until_s).is_some_and(|until| until <= clock().as_secs());
        match (outcome, order.map(|it| &it.stage)) {
            (Some(Outcome::Delivered), _) => (Applied, None),
            (Some(Outcome::CommandBegun), _) => {
                because(Applied, "its command has begun, and has not been seen to end")
            }
            (Some(Outcome::CommandFailed(None)), _) => {
                because(Failed, "the file is there, but its command was killed, or could not be run")
            }
            (Some(Outcome::CommandFailed(Some(code))), _) => {
                because(Failed, &format!("the file is there, but its command exited with {code}"))
            }
            (Some(Outcome::Refused(reason)), _) => because(Refused, &reason.to_string()),
            (Some(Outcome::Replaced), _) => (Replaced, None),
            (Some(Outcome::Expired), _) if instruction.is_some() && !has_expired => {
                because(Expired, "by the clock of the gateway or its archive, which is ahead of this one")
            }
            (Some(Outcome::Expired), _) => (Expired, None),
            (Some(Outcome::Lapsed), _) if !self.roster.is_admin(id.author) => (Lapsed, None),
            (Some(Outcome::Cancelled), _) => (Cancelled, None),
            (None, _) if self.drawer.get(Slot::Order(gateway, id)).is_some() => because(
                Unknown,
                "the gateway takes it for one that ended long ago, and may never have had it if this laptop is from a backup: \
                 sync and give it again, or cancel it",
            ),
            _ if !self.roster.is_admin(id.author) => (Lapsed, unconfirmed),
            (_, Some(Stage::Cancelled)) => (Cancelled, unconfirmed),
            _ if has_expired => (Expired, unconfirmed),
            (Some(Outcome::InForce(0)), _) if instruction.is_some_and(|it| it.until_s().is_some()) => {
                because(Overridden, "another order sets the same, or one archive says that its time is up")
            }
            (Some(Outcome::InForce(0)), _) => because(Overridden, "another order sets the same"),
            (Some(Outcome::InForce(bits)), _) => {
                (Applied, instruction.and_then(|it| self.reservation(gateway, it, bits)))
            }
            (Some(Outcome::Receiving), None) if gateway != self.me => because(
                Waiting,
                "its file is not known here, and later ones wait: sync the laptop that gave it, or cancel it",
            ),
            (Some(Outcome::Receiving), _) => because(Waiting, "the gateway is receiving the file"),
            (Some(Outcome::AwaitsBudget), _) => {
                because(Waiting, "the gateway's monthly budget has no room for the file")
            }
            (Some(Outcome::Lapsed), _) => {
                because(Waiting, "the gateway has yet to hear that its author is back")
            }
            (Some(Outcome::Mislaid), _) => {
                because(Waiting, "the gateway's card was replaced, and it is getting the order again")
            }
            (None, Some(Stage::Unsealed)) => {
                let author = self.roster.name_of(id.author);
                because(Waiting, &format!("the gateway has to check in once, and then {author} has to sync"))
            }
            (None, _) => because(Waiting, "the gateway has not fetched it yet"),
        }
    }

    /// What is not so of an order that is in force.
    fn reservation(&self, gateway: MachineId, instruction: &Instruction, bits: u16) -> Option<String> {
        let overridden = Vec::from_iter(in_force(instruction, !bits).map(Setting::name));
        if !overridden.is_empty() {
            return Some(format!("but another order sets {}", overridden.join(" and ")));
        }
        let own_ms = self.bag.description(gateway)?.station?.settings.watch_interval_ms;
        instruction.settings().iter().find_map(|setting| match (setting.key, &setting.value, own_ms) {
            (WATCH_INTERVAL | GATHER_FOR | WATCH_LOGS, Value::Millis(_) | Value::Patterns(_), None) => {
                Some("but the gateway watches no folder".to_owned())
            }
            (WATCH_INTERVAL, &Value::Millis(ms), Some(own_ms)) if ms > own_ms => Some(format!(
                "but an order cannot lengthen the gateway's own watch-interval of {}",
                Value::Millis(own_ms)
            )),
            _ => None,
        })
    }
}

fn in_force(instruction: &Instruction, bits: u16) -> impl Iterator<Item = &Setting> {
    (0..u16::BITS).zip(instruction.settings()).filter(move |(place, _)| bits >> place & 1 == 1).map(|it| it.1)
}

fn own_line(own: OwnSettings, key: u8) -> Option<SettingLine> {
    let value = match key {
        BUDGET => Value::Bytes(own.monthly_budget),
        SYNC_INTERVAL => Value::Millis(own.sync_interval_ms),
        WATCH_INTERVAL => Value::Millis(own.watch_interval_ms?),
        GATHER_FOR => Value::Millis(own.gather_for_ms?),
        PATTERNS.. => {
            let count = f64::from(*own.patterns.get(usize::from(key - PATTERNS))?);
            return Some(SettingLine {
                value: Some(SettingLine::count_of_patterns(count)),
                number: Some(count),
                order: None,
            });
        }
    };
    Some(SettingLine::of(&value))
}

impl SettingLine {
    fn of(value: &Value) -> Self {
        let number = match value {
            Value::Own | Value::Bytes(None) | Value::Key(_) => None,
            Value::Bytes(Some(bytes)) => Some(*bytes as f64),
            Value::Millis(ms) => Some(*ms as f64 / 1e3),
            Value::Patterns(list) => Some(list.len() as f64),
        };
        Self { value: Some(value.to_string()), number, order: None }
    }

    /// The value of the setting with this name, for a place in which no file's name may show.
    pub fn without_names(&self, name: &str) -> Option<String> {
        let has_names = SETTING_NAMES[usize::from(PATTERNS)..].contains(&name);
        if has_names { self.number.map(Self::count_of_patterns) } else { self.value.clone() }
    }

    fn count_of_patterns(count: f64) -> String {
        match count {
            0.0 => "none".to_owned(),
            1.0 => "1 pattern".to_owned(),
            _ => format!("{count} patterns"),
        }
    }
}
