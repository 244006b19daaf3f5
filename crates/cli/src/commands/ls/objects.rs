//! `ls --objects`, and `ls --json`: every object that the node knows of, once.

use std::io::{self, Write};

use anyhow::Result;
use blindmesh_node::{KnownObject, Listed, Node, Reader, is_time_doubtful};
use serde::{Deserialize, Serialize};

use crate::local::Output;
use crate::output::{BAD, DIM, WARN, paint, printable, size};
use crate::selection::Selection;

pub const HEADING: &str =
    "ID                                                                      SIZE  COPIES  HELD  NAME";

#[derive(Serialize, Deserialize)]
pub struct Line {
    #[serde(flatten)]
    object: KnownObject,
    /// Only an analyst can read it, or the time.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time_ns: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    retracted: bool,
}

pub async fn list_named(
    node: &Node,
    reader: &Reader,
    selection: &mut Selection,
    output: &mut Output,
) -> Result<()> {
    for prefix in selection.prefixes(reader) {
        let mut listing = reader.objects(&prefix);
        let mut before: Option<(String, u64)> = None;
        while let Some(page) = listing.next_page().await? {
            for it in page {
                let Listed { id, producer, name, size, time_ns, held, copies, suspect, retracted, .. } = it;
                let named = name.as_ref().zip(time_ns);
                let is_selected = named.map_or(!selection.needs_names(), |(name, time_ns)| {
                    let earlier = before.replace((name.clone(), time_ns)).filter(|(other, _)| other == name);
                    let went_back = earlier.is_some_and(|(_, it)| time_ns < it && !is_time_doubtful(it));
                    selection.has_dated(
                        name,
                        time_ns,
                        went_back || is_time_doubtful(time_ns) && !it.is_put_when_old,
                    )
                });
                if is_selected && selection.has_arrived(name.as_deref().unwrap_or_default(), id) {
                    let (station, producer) = (node.station_of(producer), node.name_of(producer));
                    let object = KnownObject { id, producer, station, size, held, copies, suspect };
                    output.message(&Line { object, name, time_ns, retracted }).await?;
                }
            }
        }
    }
    Ok(())
}

/// A machine that reads no names matches the pattern against each object's station.
pub async fn list_blind(node: &Node, selection: &Selection, output: &mut Output) -> Result<()> {
    let mut listing = node.known();
    while let Some(page) = listing.next_page().await? {
        for object in page.into_iter().filter(|object| selection.has_name(&object.station.prefix())) {
            output.message(&Line { object, name: None, time_ns: None, retracted: false }).await?;
        }
    }
    Ok(())
}

impl Line {
    pub fn describe(&self, has_count: bool, out: &mut dyn Write) -> io::Result<()> {
        let KnownObject { id, station, copies, held, suspect, .. } = &self.object;
        let style = if has_count && *copies < 3 { WARN } else { anstyle::Style::new() };
        let copies = paint(style, if has_count { copies.to_string() } else { "?".to_owned() });
        let held = if *held { "yes" } else { "no" };
        write!(out, "{}  {:>10}  {copies:>6}  {held:<4}  ", paint(DIM, id), size(self.object.size))?;
        match &self.name {
            Some(name) => write!(out, "{}", printable(name))?,
            None => write!(out, "{}{}", printable(&station.prefix()), paint(DIM, "(sealed)"))?,
        }
        for (_, mark) in [(*suspect, "suspect"), (self.retracted, "retracted")].iter().filter(|(is, _)| *is) {
            write!(out, "  {}", paint(BAD, mark))?;
        }
        writeln!(out)
    }
}
