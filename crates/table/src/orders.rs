//! In which order the numbers of such a date as `03/04/2027` are read.
//!
//! A file's own dates decide that if they can. Otherwise the station's other files with the same columns may, unless they
//! disagree, or the file's own rows lie closer together in another order.

use std::collections::HashMap;

use blindmesh_rows::{DateOrder, Layout};
use serde::{Deserialize, Serialize};

use crate::index::Index;
use crate::input::LoggerFile;
use crate::query::Span;

/// What a file shows of such dates.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Orders {
    /// A bit for each order in which all of them can be read.
    pub possible: u8,
    /// Their times in each order.
    pub times: [Span; DateOrder::ALL.len()],
    /// Stands for the names of its columns.
    family: u64,
}

/// The order of one file.
#[derive(Clone, Copy)]
pub struct Order {
    /// Its place among all.
    pub number: u8,
    /// Whether only other files show it.
    pub is_borrowed: bool,
}

impl Orders {
    pub fn any(layout: &Layout) -> Self {
        let mut hasher = blake3::Hasher::new();
        layout.columns.iter().for_each(|it| _ = hasher.update(it.name.as_bytes()).update(b"\0"));
        let family =
            u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"));
        Self { possible: u8::MAX, times: Default::default(), family }
    }

    fn is_closest(&self, number: usize) -> bool {
        let length = |at: usize| self.times[at].1.saturating_sub(self.times[at].0);
        (0..self.times.len()).all(|other| self.possible & 1 << other == 0 || length(number) <= length(other))
    }
}

impl Order {
    fn first_of(possible: u8, is_borrowed: bool) -> Self {
        Self { number: possible.trailing_zeros() as u8, is_borrowed }
    }

    pub fn of_dates(self) -> DateOrder {
        DateOrder::ALL[usize::from(self.number)]
    }

    pub fn words(self) -> &'static str {
        match self.of_dates() {
            DateOrder::DayFirst => "day first",
            DateOrder::MonthFirst => "month first",
            DateOrder::YearFirst => "year first",
        }
    }
}

/// That of each file, if it needs one and that can be told.
pub fn orders_of(files: &[LoggerFile], indexes: &[Index]) -> Vec<Option<Order>> {
    let (all, mut of_families) = (|| files.iter().zip(indexes.iter().map(|it| it.orders)), HashMap::new());
    for (file, orders) in all().filter(|it| !it.0.is_retracted).filter_map(|(file, it)| Some((file, it?))) {
        *of_families.entry((file.station(), orders.family)).or_insert(u8::MAX) &= orders.possible;
    }
    let order = |file: &LoggerFile, own: Orders| {
        if own.possible.is_power_of_two() {
            return Some(Order::first_of(own.possible, false));
        }
        let shared = Some(of_families.get(&(file.station(), own.family))? & own.possible);
        let order = Order::first_of(shared.filter(|it| it.is_power_of_two())?, true);
        own.is_closest(order.number.into()).then_some(order)
    };
    all().map(|(file, it)| order(file, it?)).collect()
}

/// For one station's files, an order that each allows, and that is the same for like files if it can be.
pub fn orders_or_any(files: &[LoggerFile], indexes: &[Index]) -> Vec<Option<Order>> {
    let mut of_families = HashMap::new();
    for (file, orders) in files.iter().zip(indexes).filter_map(|(file, it)| Some((file, it.orders?))) {
        let shared = of_families.entry(orders.family).or_insert(u8::MAX);
        *shared &= if file.is_retracted { u8::MAX } else { orders.possible };
    }
    let order = |own: Orders| {
        let shared = Some(of_families[&own.family] & own.possible).filter(|&it| it != 0);
        Order::first_of(shared.unwrap_or(own.possible), shared.is_some())
    };
    indexes.iter().map(|it| it.orders.map(order)).collect()
}
