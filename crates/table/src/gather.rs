//! Fetches what some jobs need, while threads scan one file each.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;

use anyhow::Result;
use blindmesh_rows::Layout;
use parking_lot::{Condvar, Mutex};

use crate::index::Index;
use crate::input::{Mesh, Piece};
use crate::relay::{join, threads};
use crate::scan::{Job, Records, Scan, Scanned};
use crate::sorter::Sorter;

/// So much may be fetched and not yet scanned.
const WAITING_BYTES: usize = 48 << 20;
/// A piece counts for at least so much, since its file's queue takes room too.
const LEAST_BYTES: usize = 4 << 10;
/// A layout that equals one of a thread's last few is shared with it, or a year of daily files would fill the memory.
const SHARED_LAYOUTS: usize = 32;

/// What was found in the file at some place in the listing.
type Found = (usize, (Scanned, Index));

#[derive(Default)]
struct Budget {
    used_bytes: Mutex<usize>,
    freed: Condvar,
}

/// Bytes that count against the budget until they are dropped.
struct Chunk<'a>(Vec<u8>, &'a Budget);

enum Delivery<'a> {
    Bytes(Chunk<'a>),
    End(Result<(), String>),
}

/// One thread's records that have yet to be sorted.
struct Unsorted<'a> {
    records: Vec<u8>,
    sorter: &'a Sorter,
    outcome: Result<()>,
}

pub fn gather(mut jobs: Vec<Job>, mesh: &mut dyn Mesh, sorter: &Sorter) -> Result<Vec<Found>> {
    let idle = Vec::from_iter(jobs.extract_if(.., |it| it.plan.steps.is_empty()));
    let wanted = Vec::from_iter(jobs.iter().map(|it| (it.place.0, it.plan.ranges())));
    let threads = threads().min(jobs.len());
    let budget = Budget::default();
    let (begin, begun) = mpsc::channel();
    let begun = Mutex::new(begun);
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads).map(|_| scope.spawn(|| work(&begun, sorter))));
        let (mut jobs, mut open) = (jobs.into_iter(), None);
        let fetched = mesh.read(&wanted, &mut |piece| {
            let deliveries = open.get_or_insert_with(|| {
                let (deliveries, delivered) = mpsc::channel();
                jobs.next().into_iter().zip([delivered]).for_each(|it| _ = begin.send(it));
                deliveries
            });
            // Only a thread that has panicked takes no more, and joining it tells of that.
            match piece {
                Piece::Bytes(bytes) => _ = deliveries.send(Delivery::Bytes(budget.take(bytes))),
                Piece::End(outcome) => {
                    _ = deliveries.send(Delivery::End(outcome));
                    open = None;
                }
            }
        });
        drop((begin, open));
        let mut nothing = Unsorted { records: Vec::new(), sorter, outcome: Ok(()) };
        let mut all = Vec::from_iter(
            idle.into_iter().map(|it| (it.place.0, Scan::new(it).finish(Ok(()), &mut nothing))),
        );
        for worker in workers {
            all.extend(join(worker)?);
        }
        fetched.map(|()| all)
    })
}

fn work(begun: &Mutex<Receiver<(Job, Receiver<Delivery>)>>, sorter: &Sorter) -> Result<Vec<Found>> {
    let mut layouts = VecDeque::<Arc<Layout>>::new();
    let mut share = |layout: &mut Arc<Layout>| match layouts.iter().find(|it| *it == layout) {
        Some(equal) => *layout = equal.clone(),
        None => {
            layouts.truncate(SHARED_LAYOUTS - 1);
            layouts.push_front(layout.clone());
        }
    };
    let (mut unsorted, mut all) = (Unsorted { records: Vec::new(), sorter, outcome: Ok(()) }, Vec::new());
    let next = || begun.lock().recv().ok();
    while let Some((job, delivered)) = next() {
        let (place, mut scan) = (job.place.0, Scan::new(job));
        for delivery in delivered {
            match delivery {
                Delivery::Bytes(chunk) if unsorted.outcome.is_ok() => scan.feed(&chunk.0, &mut unsorted),
                Delivery::Bytes(_) => {}
                Delivery::End(fetched) => {
                    let (mut found, index) = scan.finish(fetched, &mut unsorted);
                    found
                        .sources
                        .iter_mut()
                        .map(|it| &mut it.layout)
                        .chain(&mut found.layout)
                        .for_each(&mut share);
                    all.push((place, (found, index)));
                    break;
                }
            }
        }
    }
    unsorted.outcome.and_then(|()| sorter.add(&mut unsorted.records)).map(|()| all)
}

impl Records for Unsorted<'_> {
    fn buffer(&mut self) -> &mut Vec<u8> {
        if self.records.len() >= self.sorter.run_bytes {
            if self.outcome.is_ok() {
                self.outcome = self.sorter.add(&mut self.records);
            }
            self.records.clear();
        }
        &mut self.records
    }
}

impl Budget {
    fn take(&self, bytes: &[u8]) -> Chunk<'_> {
        let mut used_bytes = self.used_bytes.lock();
        self.freed.wait_while(&mut used_bytes, |used| *used >= WAITING_BYTES);
        *used_bytes += bytes.len().max(LEAST_BYTES);
        drop(used_bytes);
        Chunk(bytes.to_vec(), self)
    }
}

impl Drop for Chunk<'_> {
    fn drop(&mut self) {
        *self.1.used_bytes.lock() -= self.0.len().max(LEAST_BYTES);
        self.1.freed.notify_one();
    }
}
