//! Measures how a store's costs grow with its history.
//!
//! ```text
//! history fill DIR OBJECTS OBJECTS_A_BATCH OBJECT_BYTES BATCHES_A_COMMIT
//! history open DIR
//! ```
//!
//! Each prints one line. `fill` ends as a killed process would, so the first `open` has a tail to read.

#[path = "../tests/store/fixture.rs"]
mod fixture;

use std::path::Path;
use std::time::{Duration, Instant};

use blindmesh_store::{Bodies, FsDisk, IndexLocation, Options, Store};
use fixture::{Parcel, Producer};

const PRODUCERS: u64 = 420;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let numbers: Vec<u64> = arguments.iter().skip(2).map(|text| text.parse().expect("a number")).collect();
    match (arguments.first().map(String::as_str), arguments.get(1), &numbers[..]) {
        (Some("fill"), Some(dir), &[objects, count, bytes, group]) => {
            fill(open(dir), objects, count, bytes, group)
        }
        (Some("open"), Some(dir), []) => {
            let started = Instant::now();
            let store = open(dir);
            println!(
                "open {:.1?}, peak RSS {}, {} producers",
                started.elapsed(),
                peak_rss(),
                store.producers().count()
            );
        }
        _ => eprintln!(
            "usage: history fill DIR OBJECTS OBJECTS_A_BATCH OBJECT_BYTES BATCHES_A_COMMIT | open DIR"
        ),
    }
}

fn open(dir: &str) -> Store {
    let index = IndexLocation::File(Path::new(dir).join("index.db"));
    fixture::open(&FsDisk::new(dir), &Options { index, checkpoint_in_background: true, ..Options::default() })
}

/// The producers take turns. Only the store's calls are timed; for a large object, those include its spool.
fn fill(mut store: Store, objects: u64, count: u64, object_bytes: u64, batches_a_commit: u64) {
    let mut producers: Vec<(Producer, Option<Parcel>)> =
        (0..PRODUCERS).map(|n| (Producer::new(n), None)).collect();
    for (producer, _) in &producers {
        store.put_capsule(&producer.capsule).unwrap();
    }
    let (mut putting, mut commits) = (Duration::ZERO, Vec::new());
    let batches = objects.div_ceil(count);
    for number in 0..batches {
        let (producer, last) = &mut producers[(number % PRODUCERS) as usize];
        let first = last.as_ref().map_or(0, |last| last.batch.end());
        let parcel =
            producer.parcel(first, last.as_ref(), vec![vec![1; object_bytes as usize]; count as usize]);
        putting += match parcel.batch.check_bodies(parcel.bodies.clone()) {
            Ok(small) => timed(|| store.put(&parcel.batch, Bodies::Small(small)).unwrap()),
            Err(_) => timed(|| parcel.put(&mut store).unwrap()),
        };
        *last = Some(parcel);
        if (number + 1) % batches_a_commit == 0 || number + 1 == batches {
            commits.push(timed(|| store.commit().unwrap()));
        }
    }
    commits.sort();
    let [median, p99, worst] = [50, 99, 100].map(|percent| commits[(commits.len() - 1) * percent / 100]);
    let (a_batch, an_object) = (putting.div_f64(batches as f64), putting.div_f64(objects as f64));
    println!(
        "put {a_batch:.1?} a batch, {an_object:.1?} an object; commit median {median:.1?}, p99 {p99:.1?}, worst {worst:.1?}"
    );
}

fn timed<T>(action: impl FnOnce() -> T) -> Duration {
    let started = Instant::now();
    action();
    started.elapsed()
}

fn peak_rss() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim().to_owned()
}
