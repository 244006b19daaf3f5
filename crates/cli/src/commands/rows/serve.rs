//! `rows`, the node's side: listing every file that has ever matched, and sending what the command wants of those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::upgrade::TRIAL_FILE;
use blindmesh_node::{Demand, Doubt, Doubts, File, Flaw, FormerFile, Node, Reader, Shortcuts, Step, Want};
use blindmesh_table::{LoggerFile, Version};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::commands::get::wait_for_news;
use crate::commands::logger_files::{describe, goes_on_from, is_no_text, retracted_beside};
use crate::local::{Call, Caller, Output};
use crate::output::count;
use crate::selection::Selection;

pub const PAGE_FILES: usize = 16_384;
const PREFIXES_AT_ONCE: usize = 12;

#[derive(Serialize, Deserialize)]
pub struct Files {
    pub pattern: String,
    /// Files that have no row from the first of these times to the second may be left out.
    pub period: Option<(i64, i64)>,
    pub demand: Demand,
    pub shortcuts: Shortcuts,
    pub follow: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Page(Vec<LoggerFile>),
    /// That was all. The command now asks what it likes.
    Listed {
        /// False if a follower has no archive in reach, say.
        is_listed: bool,
        backlogged: BTreeSet<String>,
        with_losses: BTreeSet<String>,
        unsure: BTreeSet<String>,
        warnings: Vec<String>,
        /// Why the answer is not whole.
        refusal: Option<String>,
    },
    GoOn(Vec<bool>),
}

/// A file is known by its place in the last listing.
#[derive(Serialize, Deserialize)]
pub enum Ask {
    GoOn(Vec<(usize, Version)>),
    /// A stream of bytes follows for each file. One can fail, and the rest go on.
    Read(Vec<(usize, Vec<Range<u64>>)>),
    /// A follower is then sent the next listing.
    Done,
}

/// What one pass has found.
#[derive(Default)]
struct Found {
    files: Vec<(LoggerFile, File)>,
    doubts: Doubts,
    /// The names of the pictures and databases.
    no_text: BTreeSet<String>,
}

impl Call for Files {
    const NAME: &str = "rows";
    type Reply = Reply;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let mut reader = node.reader()?.demanding(self.demand).taking(self.shortcuts);
        let mut selection = Selection::of_all_time(&self.pattern)?;
        let (mut kept_up, mut changes) = (selection.keep_up(&reader), node.changes());
        loop {
            changes.mark_unchanged();
            let known;
            let want = |prefix| match self.period {
                Some(period) => Want::Rows { prefix, period },
                None => Want::Listing { prefix, since_ns: None },
            };
            (reader, known) = selection.check(&reader, want).await?;
            let (demand, began) = (reader.demand(), Instant::now());
            let is_listed = !demand.refuses_any(&known.of_the_mesh());
            let found = if is_listed { find(&reader, &selection, &known).await? } else { Found::default() };
            let mut has_a_match = !found.files.is_empty();
            if !has_a_match && is_listed && self.period.is_some() {
                let (all, _) =
                    selection.check(&reader, |prefix| Want::Listing { prefix, since_ns: None }).await?;
                has_a_match = !find(&all, &selection, &known).await?.files.is_empty();
            }
            if !has_a_match && !self.follow {
                demand.accept(known.clone())?;
                demand.accept(found.doubts.clone())?;
                ensure!(
                    found.no_text.is_empty(),
                    "only pictures or databases match {:?}, and `get` reads those",
                    self.pattern
                );
                demand.accept_absence(&self.pattern, &known)?;
                anyhow::bail!("no name matches {:?}: see `blindmesh ls`", self.pattern);
            }
            // A retracted file may name thousands that it spares.
            let lots = found.files.chunk_by(|one, next| !one.0.is_retracted && !next.0.is_retracted);
            for page in lots.flat_map(|it| it.chunks(PAGE_FILES)) {
                caller.output.message(&Reply::Page(page.iter().map(|it| it.0.clone()).collect())).await?;
            }
            caller.output.message(&found.verdict(&reader, &known, is_listed)).await?;
            found.answer(&reader, caller).await?;
            if !self.follow {
                return Ok(());
            } else if !known.is_cut_off() {
                kept_up.note_pass(&reader);
            }
            wait_for_news(began, &mut changes, &mut kept_up).await;
        }
    }
}

async fn find(reader: &Reader, selection: &Selection, known: &Doubts) -> Result<Found> {
    let mut found = Found::default();
    let prefixes = selection.prefixes(reader);
    // No logger wrote the file by which a release proves itself.
    let is_wanted =
        |name: &str| selection.has_name(name) && name.split_once('/').is_none_or(|it| it.1 != TRIAL_FILE);
    let lists = prefixes.iter().map(|it| reader.every_file(it, is_wanted, known).boxed());
    for list in stream::iter(Vec::from_iter(lists)).buffered(PREFIXES_AT_ONCE).try_collect::<Vec<_>>().await?
    {
        for FormerFile { file, follows } in list.tell(&mut found.doubts) {
            let mut doubts = Doubts::default();
            let file = file.tell(&mut doubts);
            let name = &file.stat().name;
            if is_no_text(name) {
                found.no_text.insert(name.clone());
            } else if !file.stat().is_folder_marker() {
                // The table tells of these itself, if they fall in its period.
                found
                    .doubts
                    .extend(doubts.only(|it| !matches!(it, Doubt::Flaw(_, Flaw::Gap(_) | Flaw::HalfRow(_)))));
                found.files.push(describe(&file, follows).await?);
            }
        }
    }
    let (mut by_station, mut retracted) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for both @ (described, _) in &found.files {
        by_station
            .entry(described.name.split_inclusive('/').next().unwrap_or_default())
            .or_default()
            .push(both);
    }
    for (station, shown) in by_station {
        retracted.extend(retracted_beside(reader, station, shown, is_wanted).await?);
    }
    found.files.extend(retracted);
    Ok(found)
}

/// Whether a listing may lack files, or their ends, that another will have.
fn may_pass(doubt: &Doubt) -> bool {
    doubt.is_real() && matches!(doubt.code(), "behind" | "sealed" | "damaged" | "uninvited")
}

impl Found {
    fn stations(&self) -> BTreeSet<String> {
        self.files.iter().filter_map(|it| Some(it.0.name.split_once('/')?.0.to_owned())).collect()
    }

    fn verdict(&self, reader: &Reader, known: &Doubts, is_listed: bool) -> Reply {
        let mut doubts = known.for_listing();
        doubts.extend(self.doubts.clone());
        let refusal = reader.demand().accept(doubts.clone()).err().map(|it| it.to_string());
        // A refusal says them all.
        let mut warnings =
            Vec::from_iter(Some(doubts.to_string()).filter(|it| refusal.is_none() && !it.is_empty()));
        if let Some(name) = self.no_text.first() {
            let names = count(self.no_text.len() as u64, "name");
            warnings.push(format!("Left out {names} of pictures or databases, such as {name}."));
        }
        let stations_that = |have: &dyn Fn(String) -> bool| {
            self.stations().into_iter().filter(|it| have(format!("{it}/"))).collect()
        };
        let has_losses = |prefix: String| known.under(&[prefix]).iter().any(|it| it.code() == "lost");
        // What is suspect comes if an admin vouches for it.
        let has_suspects = |prefix: &str| {
            let is_of_it = |it: &Doubt| matches!(it, Doubt::Flaw(name, _) if name.starts_with(prefix));
            self.doubts.iter().any(|it| it.code() == "suspect" && is_of_it(it))
        };
        let backlogged = stations_that(&|prefix| {
            has_suspects(&prefix)
                || if has_losses(prefix.clone()) {
                    reader.has_backlog_under(&prefix)
                } else {
                    reader.has_holes_under(&prefix)
                }
        });
        let passing = known.only(may_pass);
        let unsure = reader.folders().into_iter().filter(|it| !passing.under(&[it.prefix()]).is_empty());
        let unsure = unsure.map(|it| it.as_str().to_owned()).collect();
        Reply::Listed {
            is_listed,
            backlogged,
            with_losses: stations_that(&has_losses),
            unsure,
            warnings,
            refusal,
        }
    }

    async fn answer(&self, reader: &Reader, Caller { input, output, .. }: &mut Caller) -> Result<()> {
        let file =
            |place: usize| self.files.get(place).map(|it| it.1.clone()).context("no such file was listed");
        loop {
            output.flush().await?;
            match input.message().await? {
                Some(Ask::GoOn(asked)) => {
                    let mut answers = Vec::new();
                    for (place, earlier) in asked {
                        answers.push(goes_on_from(&file(place)?, &earlier).await?);
                    }
                    output.message(&Reply::GoOn(answers)).await?;
                }
                Some(Ask::Read(wanted)) => {
                    let wanted = wanted.into_iter().map(|(place, ranges)| Ok((file(place)?, ranges)));
                    send(reader, wanted.collect::<Result<_>>()?, output).await?;
                }
                Some(Ask::Done) | None => return Ok(()),
            }
        }
    }
}

async fn send(reader: &Reader, wanted: Vec<(File, Vec<Range<u64>>)>, output: &mut Output) -> Result<()> {
    let (mut steps, mut is_open) = (reader.read_side_by_side(wanted), false);
    while let Some(step) = output.flush_unless_ready(steps.next()).await? {
        match step {
            Step::Begin(()) if is_open => output.end(Ok(())).await?,
            Step::Begin(()) => is_open = true,
            Step::More(Ok(bytes)) => output.data(&bytes).await?,
            Step::More(Err(error)) => {
                is_open = false;
                output.end(Err(error.into())).await?;
            }
        }
    }
    if is_open { output.end(Ok(())).await } else { Ok(()) }
}
