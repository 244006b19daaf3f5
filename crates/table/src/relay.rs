//! Spreads work over threads, and keeps its order.

use std::sync::mpsc;
use std::thread::{self, ScopedJoinHandle};

use anyhow::{Result, anyhow};

const MAX_THREADS: usize = 8;

/// How many to work on at once.
pub fn threads() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS)
}

/// `make` hands out jobs, several are worked on at once, and `take` gets what comes of each in turn. A job gets a thread of
/// its own, so it should last about a millisecond or more.
pub fn relay<T: Send, U: Send>(
    make: impl FnOnce(&mut dyn FnMut(T) -> Result<()>) -> Result<()> + Send,
    work: impl Fn(T) -> Result<U> + Sync,
    mut take: impl FnMut(U) -> Result<()>,
) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let (begin, begun) = mpsc::sync_channel(threads());
        let maker = scope.spawn(move || {
            make(&mut |job| begin.send(scope.spawn(move || work(job))).or(Err(anyhow!("no more is taken"))))
        });
        let taken = begun.into_iter().try_for_each(|it| take(join(it)?));
        taken.and(join(maker))
    })
}

pub fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
