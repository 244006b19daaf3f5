//! The work that falls due with time. A running node does each as it does, and so does a `sync` on a machine that has none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use blindmesh_store::files;
use blindmesh_sync::State;
use tokio::time::Instant;

use crate::admin::Admin;
use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::read::LazyReader;
use crate::roster_copy::RosterCopy;
use crate::save::protect_from;
use crate::verify::SmallFiles;
use crate::{Role, Saver, blocking, librarian, scrub};

/// For each duty: when a `sync` last did it, and how long it may then wait, in seconds.
pub(crate) const FILE: &str = "duties";
/// Nothing waits longer than this at first, for a machine that is never on for long.
const FIRST_PAUSE: Duration = Duration::from_secs(60);
/// A log that still grows has its parity written anew this often.
const PARITY_PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    ScrubUnsent,
    ScrubSmallFiles,
    ScrubStore,
    Library,
    Parity,
}

#[derive(Clone)]
pub(crate) struct Duties {
    pub store: LocalStore,
    pub driver: Arc<Driver>,
    pub roster: Arc<RosterCopy>,
    pub small_files: Arc<SmallFiles>,
    pub reader: Arc<LazyReader>,
    pub saver: Option<Arc<Saver>>,
    pub scrub_interval: Duration,
    pub stays_running: bool,
    pub admin: Admin,
    pub since: Instant,
}

impl Duty {
    const ALL: [Self; 5] =
        [Self::Parity, Self::ScrubUnsent, Self::ScrubSmallFiles, Self::ScrubStore, Self::Library];

    fn needs_archives(self) -> bool {
        self == Self::Library
    }
}

impl Duties {
    /// Does them all, for as long as the node runs.
    pub fn start(&self) {
        if let Some(saver) = self.saver.clone() {
            let driver = self.driver.clone();
            self.driver.cx().tasks.spawn(async move {
                if let Some(protecting) = &saver.protecting {
                    protecting.follow_saves(&driver.cx().tasks).await;
                }
            });
        }
        // The engine paces the store's scrub by its own running time.
        for duty in self.all().filter(|&duty| duty != Duty::ScrubStore) {
            let duties = self.clone();
            self.driver.cx().tasks.spawn(async move {
                let mut pause = duties.first_pause(duty);
                loop {
                    let since = Instant::now();
                    duties.driver.tick_after(pause).await;
                    pause = duties.perform(duty, since.elapsed()).await;
                }
            });
        }
    }

    /// Does those that have fallen due since the last `sync`, and that need the archives or do not. Says whether there were any.
    pub async fn catch_up(&self, with_archives: bool) -> bool {
        let duties = Vec::from_iter(self.all().filter(|duty| duty.needs_archives() == with_archives));
        if self.stays_running || duties.is_empty() {
            return false;
        }
        let (disk, now_s) =
            (self.store.disk().clone(), SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs()));
        let saved = blocking(move || files::load(&*disk, FILE)).await.ok().flatten();
        let before: BTreeMap<u8, (u64, u64)> =
            saved.and_then(|it| minicbor::decode(&it).ok()).unwrap_or_default();
        let (mut times, mut has_worked) = (before.clone(), false);
        for duty in duties {
            let (last_s, pause_s) =
                *times.entry(duty as u8).or_insert((now_s, self.first_pause(duty).as_secs()));
            // A clock that has gone back must not put it off.
            let waited_s = now_s.checked_sub(last_s).unwrap_or(pause_s);
            if waited_s >= pause_s {
                // First, so that one which outlasts a sync's timeout does not fail every later sync too.
                times.insert(duty as u8, (now_s, pause_s));
                self.save(&times).await;
                let mut pause = Duration::ZERO;
                while pause.is_zero() {
                    pause = self.perform(duty, Duration::from_secs(waited_s)).await;
                }
                times.insert(duty as u8, (now_s, pause.as_secs()));
                has_worked = true;
            }
        }
        if times != before {
            self.save(&times).await;
        }
        has_worked
    }

    async fn save(&self, times: &BTreeMap<u8, (u64, u64)>) {
        let (disk, bytes) =
            (self.store.disk().clone(), minicbor::to_vec(times).expect("a Vec takes any write"));
        // If this fails, the next sync does them again.
        blocking(move || files::save(&*disk, FILE, &bytes)).await.ok();
    }

    fn all(&self) -> impl Iterator<Item = Duty> + use<> {
        let role = self.driver.cx().role;
        Duty::ALL.into_iter().filter(move |&duty| duty != Duty::Library || role == Role::Analyst)
    }

    fn first_pause(&self, duty: Duty) -> Duration {
        match duty {
            Duty::ScrubUnsent | Duty::ScrubStore => scrub::pause(self.scrub_interval).min(FIRST_PAUSE),
            Duty::ScrubSmallFiles => self.scrub_interval.max(scrub::pause(self.scrub_interval)),
            Duty::Library | Duty::Parity => FIRST_PAUSE,
        }
    }

    /// Does as much as is due after so long, and says when more is.
    async fn perform(&self, duty: Duty, waited: Duration) -> Duration {
        let Self { store, driver, scrub_interval, .. } = self;
        let scrubbed = match duty {
            Duty::ScrubUnsent => scrub::unsent(store, driver, *scrub_interval, waited).await,
            Duty::ScrubStore => scrub::stored(store, driver, *scrub_interval, waited).await,
            Duty::ScrubSmallFiles => {
                let it = self.clone();
                // Each file that has rotted is logged, and mended if it can be.
                driver
                    .cx()
                    .tasks
                    .long_job(move || it.small_files.check(&it.store, &it.driver, &it.roster))
                    .await
                    .ok();
                return self.first_pause(duty);
            }
            Duty::Parity => {
                for outbox in Vec::from_iter(store.outboxes().into_iter().flat_map(|all| all.iter()).cloned())
                {
                    protect_from(&outbox, 0, &driver.cx().tasks).await;
                }
                return PARITY_PAUSE;
            }
            Duty::Library => {
                let Some((reader, saver)) = self.reader.if_laptop().ok().flatten().zip(self.saver.as_ref())
                else {
                    return FIRST_PAUSE;
                };
                if self.stays_running && self.since.elapsed() >= librarian::STAYS_RUNNING_AFTER {
                    let status = self.driver.with_engine(|engine, now| engine.status(now));
                    // One that is cut off may not have heard of another's appointment.
                    if status.state == State::Ready && !status.offline {
                        librarian::volunteer(
                            &self.admin,
                            &self.roster.get(),
                            self.driver.cx().signer.id(),
                            status.objects.known,
                        )
                        .await;
                    }
                }
                return librarian::round(&reader, saver).await.unwrap_or(FIRST_PAUSE);
            }
        };
        if let Err(error) = scrubbed {
            tracing::warn!(%error, "the routine check of this disk had to leave some data out");
        }
        scrub::pause(*scrub_interval)
    }
}
