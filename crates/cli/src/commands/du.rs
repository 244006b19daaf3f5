//! `du`: how much each station and folder holds. It adds up what `ls` would list, so a librarian's manifests spare it the history.

use std::io::{self, Write};
use std::mem;

use anyhow::Result;
use blindmesh_node::{Browse, Demand, Doubts, Node, Shortcuts, Want, Warn};
use serde::{Deserialize, Serialize};

use super::ls::Flaws;
use super::{Context, usage};
use crate::local::{Call, Caller};
use crate::output::{DIM, number, paint, printable, size};
use crate::selection::{Period, Selection};
use crate::stale::StaleFlags;

const HEADING: &str = "      SIZE        FILES  FOLDER";
const PAGE_FILES: usize = 4096;

#[derive(clap::Args)]
pub struct Args {
    /// The start of the names to count, or a glob such as 'gauge-*/2027/'
    #[arg(default_value = "", hide_default_value = true)]
    pattern: String,
    /// How many levels of folders to show below each station. With 0, only stations [default: one below the pattern]
    #[arg(long, short, value_name = "LEVELS")]
    depth: Option<usize>,
    #[command(flatten)]
    period: Period,
    #[command(flatten)]
    stale: StaleFlags,
}

#[derive(Serialize, Deserialize)]
pub struct Measure {
    pattern: String,
    depth: usize,
    period: Period,
    demand: Demand,
    shortcuts: Shortcuts,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    /// It ends with a slash. The last line's is empty, and that line is the total.
    folder: String,
    files: u64,
    /// The bytes that reading them all would give.
    size: u64,
}

/// The total, and each folder that the last file was in, the outermost first. Names come in order, so no other can still grow.
struct OpenFolders {
    lines: Vec<Line>,
    depth: usize,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { pattern, depth, period, stale } = self;
        Selection::new(&pattern, period).map_err(|error| usage(&error.to_string()))?;
        let depth = depth.unwrap_or(pattern.matches('/').count().max(1));
        let client = context.client()?;
        if context.folder.role()?.reads() {
            client.go_online()?;
        }
        let (measure, mut is_first) =
            (Measure { pattern, depth, period, demand: stale.demand(), shortcuts: stale.shortcuts() }, true);
        client.call(&measure)?.print(context.json, |line, out| {
            if mem::take(&mut is_first) {
                writeln!(out, "{}", paint(DIM, HEADING))?;
            }
            line.describe(out)
        })
    }
}

impl Call for Measure {
    const NAME: &str = "du";
    type Reply = Line;

    /// A sum does not show what it lacks, so one that is known to be short is not begun.
    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let mut selection = Selection::new(&self.pattern, self.period)?;
        let reader = node.reader()?.demanding(self.demand).taking(self.shortcuts);
        let since_ns = selection.since();
        let (reader, doubts) = selection.check(&reader, |prefix| Want::Listing { prefix, since_ns }).await?;
        let (losses, doubts) = (doubts.written_off(), reader.demand().accept(doubts.for_listing())?);
        let (mut open, mut flaws) =
            (OpenFolders { lines: vec![Line::of("")], depth: self.depth }, Flaws::default());
        let mut of_pages = Doubts::default();
        for prefix in selection.prefixes(&reader) {
            let mut next = Some(Browse { prefix, limit: PAGE_FILES, since_ns, ..Browse::default() });
            while let Some(request) = next {
                let page = reader.browse_knowing(request.clone(), losses.clone()).await?.tell(&mut of_pages);
                next = request.following(&page);
                for entry in page.files {
                    if selection.has_name(&entry.name)
                        && let Some(file) = entry.answer.tell(&mut flaws)
                        && selection.has_file(&reader, &file).await?
                    {
                        for finished in open.add(&file.name, file.size) {
                            output.message(&finished).await?;
                        }
                    }
                }
            }
        }
        flaws.warn_of(&of_pages.with_folds_under(|name| selection.has_name(name)));
        let spoilers = mem::take(&mut flaws.spoilers);
        output.warn(&flaws.into_text()).await?;
        output.warn(&selection.take_warning()).await?;
        reader.demand().accept(spoilers)?;
        for line in open.lines.iter().rev() {
            output.message(line).await?;
        }
        output.warn(&doubts.to_string()).await?;
        if !self.pattern.is_empty() && !selection.has_station(&reader) {
            output.warn("No station has such names: `blindmesh members` lists them.").await?;
        }
        Ok(())
    }
}

impl OpenFolders {
    /// Counts a file. Returns the folders that it has left, the innermost first.
    fn add(&mut self, name: &str, size: u64) -> Vec<Line> {
        let finished =
            std::iter::from_fn(|| self.lines.pop_if(|line| !name.starts_with(&line.folder))).collect();
        let folders = name.match_indices('/').map(|(at, _)| &name[..=at]).take(self.depth.saturating_add(1));
        self.lines.extend(folders.skip(self.lines.len() - 1).map(Line::of));
        for line in &mut self.lines {
            (line.files, line.size) = (line.files + 1, line.size.saturating_add(size));
        }
        finished
    }
}

impl Line {
    fn of(folder: &str) -> Self {
        Self { folder: folder.to_owned(), files: 0, size: 0 }
    }

    fn describe(&self, out: &mut dyn Write) -> io::Result<()> {
        let folder = if self.folder.is_empty() { "in all".to_owned() } else { printable(&self.folder) };
        writeln!(out, "{:>10}  {:>11}  {folder}", size(self.size), number(self.files))
    }
}
