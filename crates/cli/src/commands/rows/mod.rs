//! `rows`: the readings of every file that matches, as one table.
//!
//! This is the command's side, which has the table made in its own process. `serve` is the node's, and only lists files
//! and sends their bytes, which `remote` asks for.

mod remote;
mod serve;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use blindmesh_node::Shortcuts;
use blindmesh_platform::WholeFile;
use blindmesh_table::{
    Bound, Dataset, DateOrder, Encoding, Follower, Format, Listing, NeedsEveryFile, Notes, Output, Query,
    Session, Zone,
};

use self::remote::Remote;
use self::serve::Ask;
pub use self::serve::Files;
use super::{Context, usage};
use crate::local::{Client, Failure};
use crate::output::{self, count, printable, remark, say};
use crate::selection::Selection;
use crate::stale::StaleFlags;

#[derive(clap::Args)]
pub struct Args {
    /// The start of some names, or a glob such as '*/level*'. A station's matching files are taken to belong together
    pattern: String,
    /// Write to this file, in the format of its ending. With a FOLDER/, keep Parquet files there, by station and month
    #[arg(short, long, value_name = "PATH")]
    output: Option<PathBuf>,
    /// How to spell the table [default: csv]
    #[arg(long, value_enum)]
    format: Option<Spelling>,
    /// Only rows from then on: a day or a time as the rows show it, such as 2027-01-04 or 2027-01-04T18:30, or an age such as 7d
    #[arg(long, value_name = "WHEN")]
    since: Option<Bound>,
    /// Only rows before then. A day includes all of that day
    #[arg(long, value_name = "WHEN")]
    until: Option<Bound>,
    /// Only these columns, parted by commas, and only the rows that have one. Put \ before a comma within a name
    #[arg(long, value_name = "NAMES")]
    columns: Vec<String>,
    /// Only so many of each station's latest rows
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    last: Option<u32>,
    /// List the times at which each station has no rows, and why
    #[arg(long, conflicts_with_all = ["last", "follow"])]
    gaps: bool,
    /// List the lines that are no rows: headers, units, and those that are unended or not understood
    #[arg(long, conflicts_with_all = ["last", "follow", "gaps", "since", "until", "columns"])]
    skipped: bool,
    /// Go on with each new row, until interrupted
    #[arg(short, long)]
    follow: bool,
    /// The zone of times whose files give none, such as UTC, -05:00 or America/Denver. All times are shown in it
    #[arg(long, allow_hyphen_values = true)]
    zone: Option<Zone>,
    /// The order of day, month and year in such a date as 03/04/2027
    #[arg(long, value_enum, value_name = "ORDER")]
    dates: Option<Order>,
    /// The column that gives the rows' time, where several have dates
    #[arg(long, value_name = "COLUMN")]
    time: Option<String>,
    /// That of files with no byte-order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_parser = |label: &str| Encoding::for_label_no_replacement(label.as_bytes()).context("no encoding has that name"))]
    encoding: Option<&'static Encoding>,
    /// Take a file's last line for a row even if it has no line ending, and so may be cut short
    #[arg(long, conflicts_with = "follow")]
    unended: bool,
    #[command(flatten)]
    stale: StaleFlags,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Spelling {
    Csv,
    Json,
    Parquet,
    Arrow,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Order {
    Dmy,
    Mdy,
    Ymd,
}

/// What a user has been told, so that a follower says each thing once for as long as it stays true.
#[derive(Default)]
struct Told(BTreeSet<String>);

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let (query, path) = (self.query()?, self.output.as_deref().filter(|path| path.as_os_str() != "-"));
        let mut session = Session::new(&query, &self.pattern, context.folder.path());
        if let Some(folder) = self.folder() {
            return self.keep_dataset(folder, &mut session, context);
        }
        let format = self.format_of(path, context.json)?;
        let Some(path) = path else {
            return self.write(Output::new(format, io::stdout()), &mut session, context)?;
        };
        let cannot_write = || format!("cannot write {}", path.display());
        let mut file = WholeFile::create(path).with_context(cannot_write)?;
        let verdict = self.write(Output::new(format, &mut file), &mut session, context)?;
        file.commit().with_context(cannot_write)?;
        verdict
    }

    /// That of the dataset which it is to keep.
    fn folder(&self) -> Option<&Path> {
        let is_a_folder = |it: &&Path| it.is_dir() || it.to_string_lossy().ends_with(std::path::is_separator);
        self.output.as_deref().filter(|it| it.as_os_str() != "-").filter(is_a_folder)
    }

    fn query(&self) -> Result<Query> {
        Selection::of_all_time(&self.pattern).map_err(|error| usage(&error.to_string()))?;
        let names = self.columns.iter().flat_map(|list| {
            Vec::from_iter(list.replace("\\,", "\0").split(',').map(|it| it.trim().replace('\0', ",")))
        });
        // Every table has these three.
        let columns = names.filter(|it| !["", "station", "time", "file"].contains(&it.as_str())).collect();
        let order = self.dates.map(|it| match it {
            Order::Dmy => DateOrder::DayFirst,
            Order::Mdy => DateOrder::MonthFirst,
            Order::Ymd => DateOrder::YearFirst,
        });
        let (since, until, zone) = (self.since, self.until.map(Bound::to_its_end), self.zone.clone());
        let query = Query {
            since,
            until,
            columns,
            zone,
            order,
            encoding: self.encoding,
            takes_unended: self.unended,
            time: self.time.as_deref().map(blindmesh_rows::Heading::new),
        };
        if query.is_in_order() { Ok(query) } else { Err(usage("--since must be before --until")) }
    }

    fn format_of(&self, path: Option<&Path>, json: bool) -> Result<Format> {
        let ending = path.and_then(Path::extension).map(|it| it.to_string_lossy().to_lowercase());
        let spelling = match (self.format, ending.as_deref()) {
            (Some(given), _) => given,
            (None, Some("parquet")) => Spelling::Parquet,
            (None, Some("arrows")) => Spelling::Arrow,
            (None, Some("json" | "jsonl" | "ndjson")) => Spelling::Json,
            (None, None) if json => Spelling::Json,
            (None, None | Some("csv" | "txt")) => Spelling::Csv,
            (None, Some(_)) => {
                return Err(usage(
                    "-o takes a .csv, .jsonl or .parquet file, or a FOLDER/. For another name, add --format",
                ));
            }
        };
        let is_on_screen = path.is_none() && io::stdout().is_terminal();
        match spelling {
            _ if self.follow && path.is_some() => {
                Err(usage("--follow prints its rows, or keeps a FOLDER/ current"))
            }
            Spelling::Csv => Ok(if is_on_screen { Format::CsvOnScreen } else { Format::Csv }),
            Spelling::Json => Ok(Format::Json),
            _ if self.follow => Err(usage("--follow prints CSV or JSON. For Parquet, add -o FOLDER/")),
            _ if is_on_screen => Err(usage("that format is no text: add -o FILE")),
            Spelling::Parquet => Ok(Format::Parquet),
            Spelling::Arrow => Ok(Format::Arrow),
        }
    }

    /// Once a table has been written, it returns whether that is whole.
    fn write(&self, mut output: Output, session: &mut Session, context: &Context) -> Result<Result<()>> {
        let last = self.last.map(|it| it as usize);
        let mut follower = Follower::new(last, self.stale.demand().takes_what_is_at_hand());
        let verdict = self.each_listing(context, |listing, mesh| {
            let notes = match last {
                _ if self.follow => session.news(&mut follower, listing, mesh, &mut output),
                _ if self.gaps => session.gaps(listing, mesh, &mut output),
                _ if self.skipped => session.skipped(listing, mesh, &mut output),
                Some(count) => session.last(count, listing, mesh, &mut output),
                None => session.rows(listing, mesh, &mut output),
            };
            session.remember();
            output.flush().and(notes)
        })?;
        output.finish().map(|()| verdict)
    }

    fn keep_dataset(&self, folder: &Path, session: &mut Session, context: &Context) -> Result<()> {
        if self.gaps
            || self.skipped
            || self.last.is_some()
            || self.format.is_some_and(|it| it != Spelling::Parquet)
        {
            return Err(usage("-o FOLDER/ keeps every row, as Parquet. For anything else, give -o a file"));
        }
        let mut dataset = Dataset::open(folder, &self.pattern)?;
        self.each_listing(context, |listing, mesh| {
            let (changed, notes) =
                dataset.update(session, listing, mesh, self.stale.demand().takes_what_is_at_hand())?;
            session.remember();
            if context.json {
                output::say_json(&serde_json::json!({"changed_files": changed}))?;
            } else if changed > 0 || !self.follow {
                say!("Changed {} under {}", count(changed, "file"), folder.display())?;
            }
            Ok(notes)
        })?
    }

    /// Does something with the files that match, and with --follow again whenever they change. It fails within if that was
    /// done, and is not whole.
    fn each_listing(
        &self,
        context: &Context,
        mut take: impl FnMut(&Listing, &mut Remote) -> Result<Notes>,
    ) -> Result<Result<()>> {
        let (demand, mut told, mut last) =
            (self.stale.demand(), Told::default(), None::<(Listing, Vec<String>)>);
        // Only a station's own batches show whether it has a backlog.
        let shortcuts = if self.gaps { Shortcuts::None } else { self.stale.shortcuts() };
        // A follower and a dataset remember which files there were.
        let period = self.query()?.written_period().filter(|_| !self.follow && self.folder().is_none());
        let has_listed = Cell::new(false);
        let mut run = |client: &Client, period: Option<(i64, i64)>| {
            let files =
                Files { pattern: self.pattern.clone(), period, demand, shortcuts, follow: self.follow };
            client.go_online()?;
            let (asks, replies) = client.converse(&files)?;
            let mut remote =
                Remote { asks, replies, shows_progress: !self.follow, is_of_a_period: period.is_some() };
            loop {
                let (listing, mut said, refusal) = remote.listing()?;
                let mut is_short = false;
                has_listed.set(true);
                if let Some(listing) = listing {
                    match &last {
                        Some((earlier, its_notes)) if *earlier == listing => said.extend(its_notes.clone()),
                        _ => {
                            let notes = take(&listing, &mut remote)?;
                            said.extend(notes.lines());
                            (is_short, last) =
                                (notes.is_short, (!notes.may_mend).then(|| (listing, notes.lines())));
                        }
                    }
                }
                remote.ask(&Ask::Done)?;
                told.tell(said.into_iter().chain(refusal.clone().filter(|_| self.follow)))?;
                if !self.follow {
                    remote.replies.next()?;
                    let lacks_rows = (is_short && !demand.takes_what_is_at_hand())
                        .then(|| "the table lacks some rows. To take it as it is, add --stale".to_owned());
                    return Ok(refusal
                        .or(lacks_rows)
                        .map_or(Ok(()), |message| Err(Failure { message, is_lack: true }.into())));
                }
            }
        };
        let client = context.client()?;
        if self.follow {
            return client.following(
                &context.folder,
                |it| it.is_lack || has_listed.get(),
                |client| run(client, None),
            );
        }
        match run(&client, period) {
            Err(error) if error.is::<NeedsEveryFile>() => run(&client, None),
            outcome => outcome,
        }
    }
}

impl Told {
    fn tell(&mut self, all: impl Iterator<Item = String>) -> io::Result<()> {
        let earlier = std::mem::take(&mut self.0);
        for words in all {
            if self.0.insert(words.clone()) && !earlier.contains(&words) {
                words.lines().try_for_each(|line| remark(printable(line)))?;
            }
        }
        Ok(())
    }
}
