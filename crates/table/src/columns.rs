//! The table's columns, which are those of all its loggers' headers, by name.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::scan::Source;
use crate::trouble::Notes;

pub const OWN_COLUMNS: [&str; 3] = ["station", "time", "file"];
const MAX_COLUMNS: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Columns {
    pub all: Vec<Column>,
    /// Whether any time has no zone, and whether any has one.
    pub zones: [bool; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// The logger's.
    pub name: String,
    pub unit: String,
    pub has_numbers: bool,
    pub has_text: bool,
}

impl Columns {
    /// For a table that is not of readings. Each name comes with whether its values are text.
    pub fn of(names: &[(&str, bool)]) -> Self {
        let column = |&(name, has_text): &(&str, bool)| Column {
            name: name.to_owned(),
            has_text,
            ..Column::default()
        };
        Self { all: names.iter().map(column).collect(), zones: [false; 2] }
    }

    /// Takes in the columns of some sources, or only those that are asked for. Returns where each of each source's goes.
    pub fn widen(&mut self, sources: &[&Source], asked: &[String]) -> Result<Vec<Vec<Option<usize>>>> {
        let mut units = HashMap::<String, BTreeSet<String>>::new();
        let of_sources = sources.iter().flat_map(|it| &it.layout.columns).map(|it| (&it.name, &it.unit));
        for (name, unit) in
            self.all.iter().map(|it| (&it.name, &it.unit)).chain(of_sources).filter(|it| !it.1.is_empty())
        {
            if !units.get(name).is_some_and(|known| known.contains(unit)) {
                units.entry(name.clone()).or_default().insert(unit.clone());
            }
        }
        // A header that gives no unit is taken to mean the only one that any gives.
        let unit_of = |name: &str, unit: &str| {
            let only = units.get(name).filter(|it| it.len() == 1).and_then(BTreeSet::first);
            only.map_or(unit, String::as_str).to_owned()
        };
        self.all.iter_mut().for_each(|it| it.unit = unit_of(&it.name, &it.unit));
        for name in asked {
            let known = units.get(name).cloned().unwrap_or_else(|| [String::new()].into());
            for unit in known {
                if !self.all.iter().any(|it| it.name == *name && it.unit == unit) {
                    self.all.push(Column { name: name.clone(), unit, ..Column::default() });
                }
            }
        }
        let mut places =
            HashMap::<_, _>::from_iter(self.all.iter().map(|it| (it.name.clone(), it.unit.clone())).zip(0..));
        let mut maps = Vec::new();
        for source in sources {
            let place = |(column, [has_numbers, has_text]): (&blindmesh_rows::Column, &[bool; 2])| {
                let name = Some(column.name.clone()).filter(|it| asked.is_empty() || asked.contains(it))?;
                let at = *places.entry((name, unit_of(&column.name, &column.unit))).or_insert_with_key(
                    |(name, unit)| {
                        self.all.push(Column { name: name.clone(), unit: unit.clone(), ..Column::default() });
                        self.all.len() - 1
                    },
                );
                self.all[at].has_numbers |= has_numbers;
                self.all[at].has_text |= has_text;
                Some(at)
            };
            maps.push(source.layout.columns.iter().zip(&source.kinds).map(place).collect());
            self.zones = [0, 1].map(|at| self.zones[at] || source.zones[at]);
            ensure!(
                self.all.len() <= MAX_COLUMNS,
                "these files have over 10,000 columns: choose some with --columns"
            );
        }
        Ok(maps)
    }

    /// What each is called in the table. No two differ only in case, which SQL would not tell apart.
    pub fn titles(&self) -> Vec<String> {
        let mut uses = HashMap::<_, usize>::new();
        self.all.iter().for_each(|it| *uses.entry(&it.name).or_default() += 1);
        let mut taken = HashSet::from(OWN_COLUMNS.map(str::to_owned));
        let title = |Column { name, unit, .. }: &Column| {
            let plain =
                if uses[name] > 1 && !unit.is_empty() { format!("{name} [{unit}]") } else { name.clone() };
            let mut titles =
                [plain.clone()].into_iter().chain((2..).map(|number| format!("{plain}_{number}")));
            titles.find(|it| taken.insert(it.to_lowercase())).expect("there is no end to them")
        };
        self.all.iter().map(title).collect()
    }

    pub fn tell(&self, notes: &mut Notes) {
        let mut first_titles = HashMap::new();
        for (column, title) in self.all.iter().zip(self.titles()) {
            if column.has_numbers && column.has_text {
                notes.warn("kinds", format!("The column {title} has text among its numbers, so all of it is text in Parquet and in Python."));
            }
            let first = first_titles.entry(&column.name).or_insert_with(|| title.clone());
            if *first != title {
                notes.warn(
                    "units",
                    format!(
                        "The unit of {} changes, so it is two columns: {first} and {title}.",
                        column.name
                    ),
                );
            }
        }
    }
}
