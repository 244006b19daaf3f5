//! Reading back the bases that a batch names, before signing for it. One that we lack or cannot read is fetched first.
//!
//! If no archive in reach hands it over, we sign all the same, and the receipt says so. Only the gateway can cure that, by
//! saving the file whole, and the rest of its batch must not wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{BaseRef, BatchRef, MAX_NAMED_BASES, MAX_POSITION, MachineId};
use blindmesh_store::{Error, Shelf};

use super::{Asker, Holder, View};
use crate::cx::Cx;
use crate::limits::{COLD_WAIT, FIRST_WORD, FLIGHTS, HEDGE, PENALTY};
use crate::statement::Unread;
use crate::wire::{Lane, Message};
use crate::{ConnId, Now};

/// How many of one producer's bases are sought at once.
const AT_ONCE: usize = 64;
/// How long an archive has to say whether it holds a base, or to begin to send it. A gateway waits a little longer for receipts.
const ROUND: Duration = Duration::from_secs(4);
/// How long we go on while archives say that they hold a base, and none sends a copy that we can read.
const PATIENCE: Duration = Duration::from_secs(60);
const LONGEST_MEMORY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Bases {
    checks: BTreeMap<MachineId, Checks>,
    /// Whether each recent base could be read, and until when that is believed. Each batch of a backlog names the same ones.
    readings: BTreeMap<MachineId, BTreeMap<BaseRef, (bool, Now)>>,
}

/// What is under way for one producer.
#[derive(Default)]
struct Checks {
    waiting: Vec<Waiting>,
    searches: BTreeMap<BaseRef, Search>,
}

/// A batch that is to be signed for.
struct Waiting {
    batch: BatchRef,
    asker: Asker,
    since: Now,
    /// The bases that have yet to be decided, each with its index.
    open: Vec<(usize, BaseRef)>,
    unread: Unread,
}

struct Search {
    step: Step,
    gives_up_at: Now,
    /// The archives that have been asked to send it, and when the next may be.
    tried: BTreeSet<ConnId>,
    next_pull: Now,
}

enum Step {
    /// Our own copy is to be looked for, which may wait for the disk until then.
    Looking(Now),
    /// It has this many bytes.
    Reading(u64),
    /// Those that have been asked where they hold it, each with its answer once that has come.
    Asking {
        answers: BTreeMap<ConnId, Option<Option<BatchRef>>>,
        until: Now,
    },
    Pulling {
        source: ConnId,
        until: Now,
    },
    /// Whether it could be read, and for how long that is believed.
    Over(bool, Duration),
}

impl Holder {
    /// Signs for a batch that we hold, once its bases have been read back and all is durable.
    pub(super) fn sign_for(&mut self, cx: &mut Cx, batch: BatchRef, bases: &[BaseRef], asker: Asker) {
        if bases.is_empty() {
            return self.sign_when_durable(cx, batch, Unread::default(), asker);
        }
        let waiting = &mut self.bases.checks.entry(batch.producer).or_default().waiting;
        waiting.retain(|it| !matches!(it.asker, Asker::Partner(conn) if cx.conns.get(conn).is_none()));
        if waiting.len() >= 2 * FLIGHTS {
            return self.decline(cx, batch, asker);
        }
        if waiting.iter().all(|it| (it.batch, it.asker) != (batch, asker)) {
            let open = bases.iter().copied().enumerate().collect();
            waiting.push(Waiting { batch, asker, since: cx.now, open, unread: Unread::default() });
        }
        cx.wake_by(cx.now);
    }

    /// Takes every search as far as it goes, and signs for the batches whose bases are decided.
    pub fn seek_bases(&mut self, cx: &mut Cx, view: View) {
        let (mut to_read, mut to_sign) = (Vec::new(), Vec::new());
        self.bases.checks.retain(|&producer, Checks { waiting, searches }| {
            let readings = self.bases.readings.entry(producer).or_default();
            if readings.len() > 2 * MAX_NAMED_BASES {
                readings.clear();
            }
            searches.retain(|&base, search| {
                to_read.extend(search.advance(cx, view, producer, base).map(|batch| (batch, base)));
                let Step::Over(is_intact, memory) = search.step else { return true };
                readings.insert(base, (is_intact, cx.now + memory));
                false
            });
            to_sign.extend(waiting.extract_if(.., |Waiting { open, unread, .. }| {
                open.retain(|&(index, base)| match readings.get(&base).filter(|it| cx.now < it.1) {
                    Some(&(is_intact, _)) => {
                        if !is_intact {
                            unread.add(index);
                        }
                        false
                    }
                    None => {
                        if searches.len() < AT_ONCE && !searches.contains_key(&base) {
                            searches.insert(base, Search::new(cx.now));
                            cx.wake_by(cx.now);
                        }
                        true
                    }
                });
                open.is_empty()
            }));
            !(waiting.is_empty() && searches.is_empty())
        });
        to_read.into_iter().for_each(|(batch, base)| self.reread_base(cx, batch, base));
        for Waiting { batch, asker, unread, .. } in to_sign {
            // A long wait leaves time for rot to be found in the batch itself.
            if cx.store.contains(Shelf::Held, &batch) {
                self.sign_when_durable(cx, batch, unread, asker);
            } else {
                self.decline(cx, batch, asker);
            }
        }
    }

    pub fn on_base_at(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        producer: MachineId,
        base: BaseRef,
        batch: Option<BatchRef>,
    ) {
        if let Some(Search { step: Step::Asking { answers, .. }, .. }) = self.bases.search(producer, base)
            && let Some(answer) = answers.get_mut(&conn)
        {
            *answer = Some(batch.filter(|it| it.producer == producer));
            cx.wake_by(cx.now);
        }
    }

    /// A batch has been stored, by whatever way it came.
    pub fn on_possible_base(&mut self, cx: &mut Cx, batch: BatchRef) {
        for (base, search) in
            self.bases.checks.get_mut(&batch.producer).into_iter().flat_map(|it| &mut it.searches)
        {
            if batch.positions().contains(&base.position) && search.is_fetching() {
                search.step = Step::Looking(cx.now + COLD_WAIT);
                cx.wake_by(cx.now);
            }
        }
    }
}

impl Bases {
    fn search(&mut self, producer: MachineId, base: BaseRef) -> Option<&mut Search> {
        self.checks.get_mut(&producer)?.searches.get_mut(&base)
    }

    /// A reading is believed for ten seconds a megabyte, so that no base takes more than 100 kB a second of our disk.
    pub fn on_read(&mut self, cx: &mut Cx, producer: MachineId, base: BaseRef, is_intact: bool) {
        if let Some(search) = self.search(producer, base)
            && let Step::Reading(bytes) = search.step
        {
            let memory = LONGEST_MEMORY.min(HEDGE + Duration::from_millis(bytes / 100));
            search.step = if is_intact { Step::Over(true, memory) } else { search.asking(cx) };
            cx.wake_by(cx.now);
        }
    }

    fn waiting(&self, batch: BatchRef) -> Option<(&Waiting, &Checks)> {
        let checks = self.checks.get(&batch.producer)?;
        Some((checks.waiting.iter().find(|it| it.batch == batch)?, checks))
    }

    /// Whether our own receipt waits for bases, and has not done so for long.
    pub fn excuses_partners(&self, batch: BatchRef, now: Now) -> bool {
        self.waiting(batch).is_some_and(|(it, _)| now < it.since + ROUND + HEDGE)
    }

    /// Whether it waits for a base that is on its way here. Those that have it can sign sooner.
    pub fn is_slow_to_fetch(&self, batch: BatchRef, now: Now) -> bool {
        let is_pulled = |it: &Search| matches!(it.step, Step::Pulling { .. });
        self.waiting(batch)
            .is_some_and(|(it, checks)| now > it.since + HEDGE && checks.searches.values().any(is_pulled))
    }

    pub fn forget_old(&mut self, now: Now) {
        self.readings.values_mut().for_each(|it| it.retain(|_, &mut (_, until)| now < until));
        self.readings.retain(|_, it| !it.is_empty());
    }

    pub fn forget_readings(&mut self) {
        self.readings.clear();
    }
}

impl Search {
    fn new(now: Now) -> Self {
        Self {
            step: Step::Looking(now + COLD_WAIT),
            gives_up_at: now + PATIENCE,
            tried: BTreeSet::new(),
            next_pull: now,
        }
    }

    fn is_fetching(&self) -> bool {
        matches!(self.step, Step::Asking { .. } | Step::Pulling { .. })
    }

    /// Just after a start, the holders may have yet to connect.
    fn asking(&self, cx: &Cx) -> Step {
        Step::Asking { answers: BTreeMap::new(), until: (cx.now + ROUND).max(cx.started_at + PENALTY) }
    }

    /// Gives the batch that is now to be read back, if any.
    fn advance(&mut self, cx: &mut Cx, view: View, producer: MachineId, base: BaseRef) -> Option<BatchRef> {
        let before = std::mem::discriminant(&self.step);
        match &mut self.step {
            Step::Looking(until) => match our_copy(cx, producer, base) {
                Ok(Some((batch, bytes))) => {
                    self.step = Step::Reading(bytes);
                    return Some(batch);
                }
                Err(Error::Cold) if cx.now < *until => cx.wake_by(cx.now + FIRST_WORD),
                _ => self.step = self.asking(cx),
            },
            Step::Asking { answers, until } => {
                for conn in cx.conns.archive_ids() {
                    answers.entry(conn).or_insert_with(|| {
                        cx.send(conn, &Message::SeekBase { producer, base });
                        None
                    });
                }
                let answered =
                    answers.iter().filter(|it| it.1.is_some()).filter_map(|it| cx.conns.get(*it.0));
                let answered = BTreeSet::from_iter(answered.map(|open| open.peer));
                let has_heard_all =
                    cx.roster.archives().all(|it| it.id == cx.me() || answered.contains(&it.id));
                let is_over = has_heard_all || cx.is_due(*until);
                let sources = answers.iter().filter_map(|(&conn, answer)| Some((conn, (*answer)??)));
                let source = sources.min_by_key(|(conn, _)| self.tried.contains(conn));
                match source.filter(|_| cx.now < self.gives_up_at) {
                    Some((source, batch))
                        if (is_over || !self.tried.contains(&source)) && cx.is_due(self.next_pull) =>
                    {
                        // Once each has had its turn, they begin again.
                        if !self.tried.insert(source) {
                            self.tried = BTreeSet::from([source]);
                        }
                        cx.send(source, &Message::Pull(batch));
                        self.next_pull = cx.now + HEDGE;
                        self.step = Step::Pulling { source, until: cx.now + ROUND };
                    }
                    None if is_over => self.step = Step::Over(false, PENALTY),
                    _ => {}
                }
            }
            Step::Pulling { source, until } => {
                if view.transfer.is_receiving_large(*source, Lane::UrgentLarge) {
                    *until = cx.now + ROUND;
                }
                if cx.is_due(*until) {
                    self.step = Step::Looking(cx.now + COLD_WAIT);
                }
            }
            Step::Reading(_) | Step::Over(..) => {}
        }
        if std::mem::discriminant(&self.step) != before {
            cx.wake_by(cx.now);
        }
        None
    }
}

/// Another archive asks where we hold a base.
pub(crate) fn on_seek_base(cx: &mut Cx, conn: ConnId, producer: MachineId, base: BaseRef) {
    // If we cannot look just now, any batch at its position is a good guess. The asker checks what it is sent.
    let batch = match our_copy(cx, producer, base) {
        Ok(found) => found.map(|(batch, _)| batch),
        Err(_) => held_at(cx, producer, base).ok().and_then(|mut it| it.pop()),
    };
    cx.send(conn, &Message::BaseAt { producer, base, batch });
}

fn held_at(cx: &Cx, producer: MachineId, base: BaseRef) -> blindmesh_store::Result<Vec<BatchRef>> {
    cx.store.at(Shelf::Held, producer, base.position.min(MAX_POSITION))
}

/// The batch in which we hold a base, and the size of its bodies.
fn our_copy(
    cx: &mut Cx,
    producer: MachineId,
    base: BaseRef,
) -> blindmesh_store::Result<Option<(BatchRef, u64)>> {
    for held in held_at(cx, producer, base)? {
        let batch = cx.store.batch(&held)?;
        if base.is_in(&batch) {
            return Ok(Some((held, batch.body_bytes())));
        }
    }
    Ok(None)
}
