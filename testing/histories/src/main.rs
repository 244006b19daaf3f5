//! Seeded lives of one gateway and its logger, with every read by name compared with a model.
//!
//! A logger appends, rotates, truncates and renames, while the gateway is killed, wiped, restored, cloned,
//! filled and rotted, and its clock says anything at all.
//!
//! These are the product's own: the watcher, on real files; the outbox, on a disk in memory; the eras; and the
//! catalog, with its order, stitching and conflicts. Encryption, the network and the archives are not: the
//! simulator has those.
//!
//! - `logger` writes the files, `gateway` saves them, and `publish` signs batches into the `record`.
//! - `history` chooses what happens, and `oracle` judges the reads.
//! - With `--rows`, `loggers` writes as real loggers do, and `rows` checks that a listing has each of their rows once.
//! - With `--arrivals`, `habits` writes as misleading loggers do, and `arrivals` checks the listing after each object comes.
//! - Both check the `promises` at each delivery.
//! - With `--seen`, `seen` gives the gateway one scan to see each reading, and checks that none is dropped in silence.
//! - With `--lazy`, `lazy` reads each finished history again, as a laptop does that has not listed it.

mod arrivals;
#[cfg(test)]
mod cards;
mod gateway;
mod habits;
mod history;
mod lazy;
mod logger;
mod loggers;
mod oracle;
mod promises;
mod publish;
mod record;
mod rows;
mod seen;
mod table;
#[cfg(test)]
mod unproved;
#[cfg(test)]
mod unsent;

use std::panic::{self, AssertUnwindSafe};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::anyhow;
use clap::Parser;

use crate::arrivals::Arrivals;
use crate::history::History;
use crate::oracle::Tally;
use crate::record::Record;
use crate::rows::Station;
use crate::seen::Seen;

const LIVE_GATHER_FOR: Duration = Duration::from_secs(20);

/// Plays seeded histories, and prints a line for each that breaks a rule.
#[derive(Parser)]
struct Args {
    /// How many to play
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// Stop at the first that fails
    #[arg(long)]
    fail_fast: bool,
    /// No archive tells the time, so more disks share an era
    #[arg(long)]
    without_clocks: bool,
    /// The link is mostly up, and rows leave unasked, gathered for a few scans
    #[arg(long)]
    live: bool,
    /// Cursors rest beyond this many, and a scan takes up half as many files, as in a very large folder
    #[arg(long, value_name = "COUNT")]
    many_cursors: Option<usize>,
    /// Most pieces wait in the spool, as large ones do, and the packer falls behind
    #[arg(long)]
    spool: bool,
    /// The watcher never learns that its card has heard of another. The older seeds need this to keep their stories
    #[arg(long)]
    without_vouching: bool,
    /// The watcher always deletes, and the logger pauses often
    #[arg(long)]
    deleting: bool,
    /// It deletes a file only once that is confirmed, as `watch-delete` does
    #[arg(long, requires = "deleting")]
    once_confirmed: bool,
    /// Loggers as in the field, and all that is listed must have each row once
    #[arg(long)]
    rows: bool,
    /// Go on past a row that is listed twice, which would otherwise end a history before it can lose one
    #[arg(long, requires = "rows")]
    past_doubles: bool,
    /// Objects arrive in any order, and no row that has come may be hidden
    #[arg(long, conflicts_with = "rows")]
    arrivals: bool,
    /// Files are overwritten at any pace, and all that a scan saw must be listed
    #[arg(long, conflicts_with_all = ["rows", "arrivals", "lazy"])]
    seen: bool,
    /// Also compare the reads that skip history, or go by a manifest, with those that do not
    #[arg(long)]
    lazy: bool,
    /// For those reads, some starts have lost their notes of earlier lives and of the last batch
    #[arg(long, requires = "lazy")]
    forgetful: bool,
    /// Play only this seed, and tell its story
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let seeds = args.replay.map_or(args.from..args.from + args.seeds, |seed| seed..seed + 1);
    let (next, failures, tally) =
        (AtomicU64::new(seeds.start), AtomicU64::new(0), Mutex::new(Tally::default()));
    let take_seed = || {
        let goes_on = !args.fail_fast || failures.load(Relaxed) == 0;
        Some(next.fetch_add(1, Relaxed)).filter(|seed| goes_on && seeds.contains(seed))
    };
    let gather_for = if args.live { LIVE_GATHER_FOR } else { Duration::ZERO };
    let play = || {
        while let Some(seed) = take_seed() {
            let mut record = Record::new(seed, !args.without_clocks, gather_for, args.replay.is_some());
            (record.awaits_confirmation, record.vouches) = (args.once_confirmed, !args.without_vouching);
            (record.many_cursors, record.is_deleting) = (args.many_cursors, args.deleting);
            (record.has_real_loggers, record.goes_past_doubles) = (args.rows, args.past_doubles);
            (record.is_read_lazily, record.forgets, record.spools) = (args.lazy, args.forgetful, args.spool);
            let play = if args.arrivals {
                Arrivals::play
            } else if args.seen {
                Seen::play
            } else if args.rows {
                Station::play
            } else {
                History::play
            };
            let played = panic::catch_unwind(AssertUnwindSafe(|| play(record)));
            match played.unwrap_or_else(|_| Err(anyhow!("it panicked"))) {
                Ok(more) => tally.lock().expect("no player panics").add(&more),
                Err(error) => {
                    failures.fetch_add(1, Relaxed);
                    println!("seed {seed}: {error:#}");
                }
            }
        }
    };
    thread::scope(|scope| (0..args.threads).for_each(|_| _ = scope.spawn(play)));
    println!("{} failed. {:?}", failures.load(Relaxed), tally.lock().expect("no player panics"));
    if failures.into_inner() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
