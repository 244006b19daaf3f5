//! Runs as many seeds as asked, on every core.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use blindmesh_sim::{Tally, Violation};
use clap::Parser;

/// Plays the real protocol and storage code under random faults, in virtual time.
#[derive(Parser)]
#[command(args_override_self = true)]
struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once. The default is one a core.
    #[arg(long)]
    threads: Option<usize>,
    /// Also rewrap after removals, and erase the old seals.
    #[arg(long)]
    erasure: bool,
    /// Play thefts instead: only rosters, with a thief who signs and an operator who answers.
    #[arg(long, conflicts_with = "erasure")]
    theft: bool,
    /// Play thefts in which a real gateway has to dial its way past the thief's archives.
    #[arg(long, conflicts_with_all = ["erasure", "theft"])]
    eclipse: bool,
    /// Play thefts in which that gateway publishes too, with large rosters, slow radios and restored cards.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse"])]
    siege: bool,
    /// Also give producers' cards read errors that pass, and sectors that stay bad.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege"])]
    cards: bool,
    /// Have one archive play every known trick, at random, until it is removed.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps"])]
    tricks: bool,
    /// Play one mishap of a gateway's outbox instead: a spoilt capsule, a torn first write, or receipts for held rows.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards"])]
    mishaps: bool,
    /// Play writes and reads on the two sides of splits instead, with lost disks, a liar and changes of the list.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks"])]
    quorums: bool,
    /// The same, with the real reader on the laptop.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums"])]
    reads: bool,
    /// Have the archives keep shares, and make some of them too small. It goes with `--reads` too.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums"])]
    shares: bool,
    /// Also have gateways give each object a priority at random.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads"])]
    priorities: bool,
    /// Play the usual faults among 7 to 14 archives.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads"])]
    crowd: bool,
    /// Play a storm that takes the nearest archives too, and the gateways' power.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads", "crowd"])]
    region: bool,
    /// Check each write as it is confirmed, under splits, kills and rot in the bases of deltas.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads", "shares", "priorities", "crowd", "region"])]
    confirming: bool,
    /// Play writes and reads while a mesh grows from nothing, forces an archive out, and has its founder restored.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads", "shares", "priorities", "crowd", "region"])]
    lists: bool,
    /// Play an outage, and then the loss of confirmed writes by every archive that had them.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads", "shares", "priorities", "crowd", "region", "confirming", "lists"])]
    losses: bool,
    /// With that, put the producer's card back first, or strand a write on dark archives.
    #[arg(long, requires = "losses")]
    proofs: bool,
    /// Have one or two archives keep away from a removal, and cut a running publisher off from the others.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads", "shares", "priorities", "crowd", "region"])]
    hiding: bool,
    /// Have archives share work among writes as they do in a rush, and race the one round of a write against a lost disk.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads", "shares", "priorities", "crowd", "region", "confirming", "lists", "losses", "hiding"])]
    rush: bool,
    /// Start a gateway whose card lacks an admin's removal, in an old mesh, beside that thief's archives.
    #[arg(long, conflicts_with_all = ["erasure", "theft", "eclipse", "siege", "cards", "mishaps", "tricks", "quorums", "reads", "shares", "priorities", "crowd", "region", "confirming", "lists", "losses", "hiding", "rush"])]
    starts: bool,
    /// Instead, start this many archives, and say how long they take to meet, to count copies, and to miss one.
    #[arg(long, exclusive = true, value_parser = clap::value_parser!(u16).range(4..=300))]
    archives: Option<u16>,
    /// Instead, replay this one seed and tell its story.
    #[arg(long)]
    replay: Option<u64>,
}

impl Args {
    fn run(&self, seed: u64, verbose: bool) -> Result<Tally, Violation> {
        if self.theft {
            blindmesh_sim::run_theft(seed, verbose)
        } else if self.eclipse {
            blindmesh_sim::run_eclipse(seed, verbose)
        } else if self.starts {
            blindmesh_sim::run_starts(seed, verbose)
        } else if self.hiding {
            blindmesh_sim::run_hiding(seed, verbose)
        } else if self.siege {
            blindmesh_sim::run_siege(seed, verbose)
        } else if self.erasure {
            blindmesh_sim::run_erasure(seed, verbose)
        } else if self.tricks {
            blindmesh_sim::run_tricks(seed, verbose)
        } else if self.mishaps {
            blindmesh_sim::run_mishaps(seed, verbose)
        } else if self.confirming {
            blindmesh_sim::run_confirming(seed, verbose)
        } else if self.rush {
            blindmesh_sim::run_rush(seed, verbose)
        } else if self.proofs {
            blindmesh_sim::run_proofs(seed, verbose)
        } else if self.losses {
            blindmesh_sim::run_losses(seed, verbose)
        } else if self.quorums {
            blindmesh_sim::run_quorums(seed, verbose)
        } else if self.shares && self.reads {
            blindmesh_sim::run_reads_of_shares(seed, verbose)
        } else if self.shares {
            blindmesh_sim::run_shares(seed, verbose)
        } else if self.reads {
            blindmesh_sim::run_reads(seed, verbose)
        } else if self.priorities {
            blindmesh_sim::run_priorities(seed, verbose)
        } else if self.lists {
            blindmesh_sim::run_lists(seed, verbose)
        } else if self.region {
            blindmesh_sim::run_region(seed, verbose)
        } else if self.crowd {
            blindmesh_sim::run_crowd(seed, verbose)
        } else if self.cards {
            blindmesh_sim::run_cards(seed, verbose)
        } else {
            blindmesh_sim::run(seed, verbose)
        }
    }
}

#[derive(Default)]
struct Totals {
    started: AtomicU64,
    failed: AtomicU64,
    objects: AtomicU64,
    faults: AtomicU64,
    rewraps: AtomicU64,
    announced: AtomicU64,
    certain_reads: AtomicU64,
    user_reads: AtomicU64,
    refused_reads: AtomicU64,
    /// How many histories took each number of syncs.
    syncs_to_hear: Mutex<BTreeMap<u64, u64>>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(archives) = args.archives {
        let outcome = blindmesh_sim::run_multitude(archives.into());
        match &outcome {
            Ok([met, counted, missed]) => {
                println!("met in {met:?}, counted every copy in {counted:?}, missed one in {missed:?}")
            }
            Err(violation) => println!("{violation}"),
        }
        return ExitCode::from(u8::from(outcome.is_err()));
    }
    if let Some(seed) = args.replay {
        let outcome = args.run(seed, true);
        outcome.as_ref().map_or_else(|violation| println!("{violation}"), |tally| println!("{tally:?}"));
        return ExitCode::from(u8::from(outcome.is_err()));
    }
    let totals = Totals::default();
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(|| play(&args, &totals))));
    let [failed, objects, faults, rewraps] =
        [totals.failed, totals.objects, totals.faults, totals.rewraps].map(AtomicU64::into_inner);
    println!("{} seeds, {objects} objects, {faults} faults, {rewraps} rewraps: {failed} failed", args.seeds);
    if args.quorums || args.lists {
        let [announced, reads] = [totals.announced, totals.certain_reads].map(AtomicU64::into_inner);
        println!("{announced} writes were announced, and {reads} reads were certain");
    }
    if args.reads {
        let [answered, refused] = [totals.user_reads, totals.refused_reads].map(AtomicU64::into_inner);
        println!("{answered} reads were answered, and {refused} were refused");
    }
    if args.eclipse || args.siege {
        let counts = totals.syncs_to_hear.into_inner().expect("nothing panics with it locked");
        println!("histories, by the syncs that the gateway took to hear: {counts:?}");
    }
    ExitCode::from(u8::from(failed > 0))
}

fn play(args: &Args, totals: &Totals) {
    for n in std::iter::repeat_with(|| totals.started.fetch_add(1, Relaxed)).take_while(|&n| n < args.seeds) {
        let seed = args.from + n;
        let outcome =
            std::panic::catch_unwind(|| args.run(seed, false).map_err(|violation| violation.to_string()));
        match outcome.unwrap_or_else(|_| Err("panicked".to_owned())) {
            Ok(tally) => {
                totals.objects.fetch_add(tally.objects, Relaxed);
                totals.rewraps.fetch_add(tally.rewraps, Relaxed);
                totals.announced.fetch_add(tally.announced, Relaxed);
                totals.certain_reads.fetch_add(tally.certain_reads, Relaxed);
                totals.user_reads.fetch_add(tally.user_reads, Relaxed);
                totals.refused_reads.fetch_add(tally.refused_reads, Relaxed);
                totals.faults.fetch_add(tally.faults, Relaxed);
                let mut counts = totals.syncs_to_hear.lock().expect("nothing panics with it locked");
                *counts.entry(tally.syncs_to_hear).or_default() += 1;
            }
            Err(violation) => {
                totals.failed.fetch_add(1, Relaxed);
                println!("seed {seed}: {:.100}", violation.lines().next().unwrap_or_default());
            }
        }
    }
}
