//! The threads that carry traffic, and what they cost.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Resource, Rlimit};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::error::{Error, during};

const MAX_THREADS: usize = 16;
const EXPECTED_DESCRIPTORS: u64 = 16_384;
const HEAP_BLOCKS: usize = 256;
const HEAP_BLOCK_BYTES: usize = 64 << 10;
const NICENESS: i32 = -10;

/// A runtime apart from the caller's, so that nothing the caller does can hold up a link.
pub(crate) struct Threads {
    runtime: Option<Runtime>,
    handle: Handle,
    ids: Arc<Mutex<Vec<Pid>>>,
}

impl Threads {
    pub fn start() -> Result<Self, Error> {
        use_all_allowed_files();
        grow_descriptor_table();
        let ids = Arc::new(Mutex::new(Vec::new()));
        let started = Arc::clone(&ids);
        let runtime = Builder::new_multi_thread()
            .worker_threads(std::thread::available_parallelism().map_or(2, usize::from).min(MAX_THREADS))
            .thread_name("links")
            .on_thread_start(move || {
                let id = rustix::thread::gettid();
                // A real link does not slow down when its nodes are busy. Only root may ask for this.
                let _ = rustix::process::setpriority_process(Some(id), NICENESS);
                started.lock().push(id);
                grow_heap();
            })
            .enable_all()
            .build()
            .map_err(during("start the network's threads"))?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime), ids })
    }

    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    pub fn cpu_time(&self) -> Duration {
        let ticks: u64 = self.ids.lock().iter().filter_map(|&id| cpu_ticks(id)).sum();
        Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // Waiting for the threads would panic if the caller is itself an async task.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// A thread's user and system time: fields 14 and 15 in proc_pid_stat(5).
fn cpu_ticks(id: Pid) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/self/task/{}/stat", id.as_raw_nonzero())).ok()?;
    let (_, from_third_field) = stat.rsplit_once(')')?;
    from_third_field.split_whitespace().skip(11).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum()
}

/// Each node and each connection takes descriptors, and the usual soft limit is only 1,024.
fn use_all_allowed_files() {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    // If this fails, so will the first node that does not fit, with a better message.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Each time the table doubles, every thread that wants a descriptor stalls for tens of milliseconds.
/// Better now than while a thousand nodes dial.
fn grow_descriptor_table() {
    let allowed = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = allowed.min(EXPECTED_DESCRIPTORS).saturating_sub(1);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32);
}

/// The C library grows a thread's heap a page at a time, under a lock that the whole process shares.
/// When a thousand queues filled at once, that made links half a second late. Growth is kept.
fn grow_heap() {
    let blocks: Vec<_> = (0..HEAP_BLOCKS).map(|_| Vec::<u8>::with_capacity(HEAP_BLOCK_BYTES)).collect();
    std::hint::black_box(blocks);
}
