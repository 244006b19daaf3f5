//! Getting a true answer from archives of which any may be dead, frozen or lying: if one is slow, the request is
//! *hedged* by asking the next as well.
//!
//! An archive whose bytes are arriving is not slow, though our own link may be. To ask another would only crowd that link.
//! So a wait is lengthened by the time that the bytes which have come have earned. But one archive alone may be dripping
//! them, or be on a thin line itself. So it earns nothing unless a second is as slow, or has lately been, or the
//! engine finds our own line full. One that the engine finds silent is not waited for at all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_sync::limits::{COPIES, FRAME_BYTES, SLOWEST_REPLY_RATE};
use blindmesh_sync::{Certainty, Penalties, Roll, UsualWait};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Network;

/// Bounds on how long an archive has before another is asked as well.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(20);
/// The least that an archive is given when there is no other to ask.
pub(crate) const SOLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A read goes on without an archive that may have more than the others, once it is this much later than they are.
pub(crate) const LATE: Duration = Duration::from_millis(600);

/// A query is given a second more for each of these that its answer will bring. Asking twice for a few bytes
/// costs nothing, but a read has megabytes on their way, and a moment's stall would fetch them all again.
const BYTES_PER_EXTRA_SECOND: f64 = (256 << 10) as f64;

/// An archive that sends this many times more slowly than the link has lately been seen to carry earns no more time
/// than it takes. So one cannot hold a read up for long by dripping its answer.
const SLOWEST_SHARE: f64 = 32.0;

/// Once two archives have both been slow, our link is held to be so for this many times as long.
const SLOW_LINK_FACTOR: u32 = 16;
/// More than a dial and a question take on a line that is far but not full.
const SLOW_ROLL_CALL: Duration = Duration::from_secs(4);
/// On a line that takes this long for a round trip, an archive's slowness says nothing of the archive.
const FULL_LINE: Duration = Duration::from_secs(1);
/// A question and the start of its answer may each lose a packet, so they have this many of the line's round trips.
pub(crate) const ROUND_TRIPS: u32 = 5;
/// How often a wait that has been lengthened is weighed again.
const REWEIGH: Duration = Duration::from_secs(1);
/// How often a wait asks the engine whether its archives have fallen silent.
const SILENCE_POLL: Duration = Duration::from_millis(25);
/// How many are asked at once for what few may have.
const SEARCH_WIDTH: usize = 8;

/// How long an archive goes to the back of the queue.
const SLOW_PENALTY: Duration = Duration::from_secs(30);
const LIAR_PENALTY: Duration = Duration::from_secs(600);

/// What an archive's answer was worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Nothing more is needed.
    Enough,
    /// It may be honest, but lacks some or all of what is wanted.
    Lacking,
    /// It lacks something small, and nothing says which few archives have it.
    Elsewhere,
    /// It does not match what the producer signed.
    False,
}

/// The archives to ask.
pub(crate) struct Sources {
    /// The best comes first.
    pub ranked: Vec<MachineId>,
    /// Those that are said to have what is wanted. Even a slow one of them comes before any other.
    pub likely: Vec<MachineId>,
}

impl Sources {
    pub fn of(network: &dyn Network, batch: Option<&BatchRef>) -> Self {
        Self { ranked: network.sources(batch), likely: batch.map_or(Vec::new(), |it| network.claimers(it)) }
    }
}

impl From<Vec<MachineId>> for Sources {
    fn from(ranked: Vec<MachineId>) -> Self {
        Self { ranked, likely: Vec::new() }
    }
}

/// Asks one archive after another, and remembers which to ask last next time.
pub(crate) struct Hedger {
    started: Instant,
    penalties: Mutex<Penalties>,
    /// So that a slow link is not made slower.
    usual: Mutex<UsualWait>,
    /// The bytes a second at which answers have lately come, at best.
    rate: Mutex<f64>,
    /// The archives that answered the last roll call.
    awake: Mutex<BTreeSet<MachineId>>,
    /// Until when slowness is blamed on our own link.
    slow_until: Mutex<Option<Instant>>,
    received_from: Box<dyn Fn(MachineId) -> u64 + Send + Sync>,
    line_delay: Box<dyn Fn() -> Duration + Send + Sync>,
    silences: Box<dyn Fn() -> BTreeMap<MachineId, Duration> + Send + Sync>,
}

/// For a link on which no byte is seen until its answer is whole.
#[cfg(test)]
impl Default for Hedger {
    fn default() -> Self {
        Self::new(|_| 0, Duration::default, BTreeMap::new)
    }
}

impl Hedger {
    /// `received_from` counts the bytes that have come from an archive.
    pub fn new(
        received_from: impl Fn(MachineId) -> u64 + Send + Sync + 'static,
        line_delay: impl Fn() -> Duration + Send + Sync + 'static,
        silences: impl Fn() -> BTreeMap<MachineId, Duration> + Send + Sync + 'static,
    ) -> Self {
        let (penalties, usual, rate, awake, slow_until) = Default::default();
        Self {
            started: Instant::now(),
            penalties,
            usual,
            rate,
            awake,
            slow_until,
            received_from: Box::new(received_from),
            line_delay: Box::new(line_delay),
            silences: Box::new(silences),
        }
    }

    /// Asks `archives`, best first, until `judge` has had enough. A silent archive is not given up
    /// on: the next is asked as well. False if all have answered or failed without that.
    /// The answer is expected to be about `bytes` long.
    /// Archives that come within reach meanwhile are asked too, since the first to connect may be the one that lies.
    pub async fn ask_among<A, S: Into<Sources>, F: Future<Output = Option<A>>>(
        &self,
        bytes: u64,
        archives: impl Fn() -> S,
        mut ask: impl FnMut(MachineId) -> F,
        mut judge: impl FnMut(A) -> Verdict,
    ) -> bool {
        let for_bytes = Duration::from_secs_f64(bytes as f64 / BYTES_PER_EXTRA_SECOND);
        let (mut answers, mut tried) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut silent, mut unanswered) = (BTreeMap::new(), 0);
        let mut due = 1;
        loop {
            let (Sources { mut ranked, likely }, silences) = (archives().into(), (self.silences)());
            ranked.retain(|archive| !tried.contains(archive));
            ranked.sort_by_cached_key(|&archive| {
                let penalty = self.penalty_left(archive);
                // A third of the archives may have just frozen. So once one is silent, the next is one that has just spoken.
                let may_be_frozen = !silent.is_empty() && !self.is_awake(archive);
                let has_lied = penalty > LIAR_PENALTY / 2;
                (
                    has_lied,
                    !likely.contains(&archive),
                    silences.contains_key(&archive),
                    penalty,
                    may_be_frozen,
                )
            });
            let others = ranked.split_off(std::mem::replace(&mut due, 1).min(ranked.len()));
            unanswered += u32::from(ranked.iter().any(|archive| !silences.contains_key(archive)));
            for archive in ranked {
                tried.insert(archive);
                let answer = ask(archive);
                answers.push(async move { (archive, answer.await) });
                silent.insert(archive, Instant::now());
            }
            let wait = self.timeout(unanswered) + for_bytes;
            let awaited = Vec::from_iter(silent.keys().copied());
            let next = tokio::select! {
                biased;
                next = self.wait(&awaited, wait, answers.next(), |sent| self.earned_by_rivals(sent)) => next,
                () = self.until_silent(&awaited, for_bytes), if !others.is_empty() => None,
            };
            let Some(next) = next else { continue };
            let Some((archive, answer)) = next else { return false };
            let raced_since = silent.values().max().copied().filter(|_| silent.len() > 1);
            let asked = silent.remove(&archive).unwrap_or_else(Instant::now);
            let Some(answer) = answer else {
                self.penalise(archive, SLOW_PENALTY);
                due = usize::from(silent.is_empty() || !self.is_line_full());
                continue;
            };
            unanswered = 0;
            let overtaken = silent.iter().filter(|(_, since)| **since <= asked);
            overtaken.for_each(|(archive, _)| self.penalise(*archive, SLOW_PENALTY));
            match judge(answer) {
                Verdict::Enough => {
                    self.note_answer(bytes, asked.elapsed());
                    // One that is merely overtaken says nothing of our link.
                    if let Some(since) = raced_since.filter(|it| it.elapsed() > FULL_LINE) {
                        *self.slow_until.lock() = Some(Instant::now() + since.elapsed() * SLOW_LINK_FACTOR);
                    }
                    return true;
                }
                Verdict::Lacking => {}
                Verdict::Elsewhere => due = if self.is_link_slow() { 1 } else { SEARCH_WIDTH },
                Verdict::False => self.penalise(archive, LIAR_PENALTY),
            }
        }
    }

    /// Asks for what only this archive can say, unless it has lied lately.
    pub async fn ask_only<A>(
        &self,
        archive: MachineId,
        answer: impl Future<Output = Option<A>>,
    ) -> Option<A> {
        if self.penalty_left(archive) > SLOW_PENALTY {
            return None;
        }
        self.while_arriving(&[archive], self.timeout(1).max(SOLE_TIMEOUT), answer).await?
    }

    /// Gives up a question that a read can do without, once its archive is [`LATE`].
    pub async fn unless_late<A>(
        &self,
        archive: MachineId,
        answer: impl Future<Output = Option<A>>,
    ) -> Option<A> {
        let archives = [archive];
        tokio::select! {
            biased;
            () = self.until_silent(&archives, LATE) => None,
            answer = answer => answer,
        }
    }

    /// Returns once each of these archives is overdue by more than so long.
    async fn until_silent(&self, archives: &[MachineId], by: Duration) {
        loop {
            let silences = (self.silences)();
            if archives.iter().all(|it| silences.get(it).is_some_and(|&late| late > by))
                && !self.is_line_full()
            {
                return;
            }
            sleep(SILENCE_POLL).await;
        }
    }

    /// For so long, it is asked nothing that only it can say.
    pub fn shun(&self, archive: MachineId, period: Duration) {
        self.penalise(archive, SLOW_PENALTY + period);
    }

    /// Whether it answered the last roll call.
    pub fn is_awake(&self, archive: MachineId) -> bool {
        self.awake.lock().contains(&archive)
    }

    /// Whether slowness is blamed on our own link.
    pub fn is_link_slow(&self) -> bool {
        self.is_line_full() || self.slow_until.lock().is_some_and(|until| Instant::now() < until)
    }

    /// Gives `work` as long as `wait`, and longer while bytes are arriving from any of these archives.
    pub async fn while_arriving<R>(
        &self,
        archives: &[MachineId],
        wait: Duration,
        work: impl Future<Output = R>,
    ) -> Option<R> {
        self.wait(archives, wait, work, |sent| earned(sent.first(), *self.rate.lock())).await
    }

    /// Gives `work` as long as `wait`, and what `earn` makes of the bytes that each archive has sent, the most first.
    async fn wait<R>(
        &self,
        archives: &[MachineId],
        wait: Duration,
        work: impl Future<Output = R>,
        earn: impl Fn(&[u64]) -> Duration,
    ) -> Option<R> {
        let mut work = pin!(work);
        let began = Instant::now();
        let Some(unearned) = began.checked_add(wait) else { return Some(work.await) };
        let counts = || archives.iter().map(|&archive| (self.received_from)(archive));
        let (before, mut deadline) = (Vec::from_iter(counts()), unearned);
        loop {
            if let Ok(result) = timeout_at(deadline, &mut work).await {
                return Some(result);
            }
            let mut sent =
                Vec::from_iter(counts().zip(&before).map(|(now, before)| now.saturating_sub(*before)));
            sent.sort_unstable_by_key(|&bytes| Reverse(bytes));
            let unearned = unearned.max(began + ROUND_TRIPS * (self.line_delay)());
            deadline = (unearned + earn(&sent)).min(Instant::now() + REWEIGH);
            if deadline <= Instant::now() {
                return None;
            }
        }
    }

    fn is_line_full(&self) -> bool {
        (self.line_delay)() > FULL_LINE
    }

    /// How much longer to wait for archives that have all been asked for one thing.
    fn earned_by_rivals(&self, sent: &[u64]) -> Duration {
        // Only so many may lie. If more are as slow, it is our link that has become so.
        if sent.len() >= COPIES || self.is_line_full() {
            return earned(sent.first(), 0.0);
        }
        earned(if self.is_link_slow() { sent.first() } else { sent.get(1) }, *self.rate.lock())
    }

    /// Takes in who answered a roll call. If a certain one was slow, it is our link that is full, and the first bytes of
    /// the next answer will be as long in coming.
    pub fn note_roll_call(&self, roll: &Roll, took: Duration) {
        self.awake.lock().clone_from(&roll.answered);
        if roll.certainty == Certainty::Certain && took > SLOW_ROLL_CALL {
            self.usual.lock().note(took);
            *self.slow_until.lock() = Some(Instant::now() + took * SLOW_LINK_FACTOR);
        }
    }

    fn note_answer(&self, bytes: u64, took: Duration) {
        // The time of a long answer is mostly its bytes', and the next has its own to earn it that.
        self.usual.lock().note(
            took.saturating_sub(Duration::from_secs(bytes) / SLOWEST_REPLY_RATE).max(took.min(SOLE_TIMEOUT)),
        );
        if bytes > 0 {
            let mut rate = self.rate.lock();
            *rate = (bytes as f64 / took.max(MIN_TIMEOUT).as_secs_f64()).max(*rate / 4.0);
        }
    }

    fn penalty_left(&self, archive: MachineId) -> Duration {
        self.penalties.lock().left(archive, self.started.elapsed())
    }

    /// Grows with each query since the last answer, since the fault is then more likely our own link's.
    pub fn timeout(&self, unanswered: u32) -> Duration {
        let wait = self.usual.lock().timeout(MIN_TIMEOUT);
        wait.saturating_mul(unanswered.max(1)).min(MAX_TIMEOUT)
    }

    fn penalise(&self, archive: MachineId, period: Duration) {
        self.penalties.lock().add(archive, self.started.elapsed(), period);
    }
}

/// The time that these bytes earn, on a link that carries `rate` bytes a second.
fn earned(bytes: Option<&u64>, rate: f64) -> Duration {
    let slowest = (rate / SLOWEST_SHARE).max(SLOWEST_REPLY_RATE.into());
    Duration::from_secs_f64(bytes.map_or(0, |&bytes| bytes.min(FRAME_BYTES as u64)) as f64 / slowest)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const FROZEN: MachineId = MachineId::from_bytes([1; 32]);
    const DEAD: MachineId = MachineId::from_bytes([2; 32]);
    const LIAR: MachineId = MachineId::from_bytes([3; 32]);
    const HONEST: MachineId = MachineId::from_bytes([4; 32]);

    /// Whether an answer was found, and who was asked.
    async fn ask_in_turn(hedger: &Hedger, archives: &[MachineId]) -> (bool, Vec<MachineId>) {
        let mut asked = Vec::new();
        let ask = |archive| {
            asked.push(archive);
            async move {
                match archive {
                    FROZEN => std::future::pending().await,
                    DEAD => None,
                    LIAR => Some(Verdict::False),
                    _ => Some(Verdict::Enough),
                }
            }
        };
        (hedger.ask_among(0, || archives.to_vec(), ask, |verdict| verdict).await, asked)
    }

    #[tokio::test(start_paused = true)]
    async fn frozen_dead_and_lying_archives_are_passed_over_and_then_asked_last() {
        let (hedger, all) = (Hedger::default(), [FROZEN, DEAD, LIAR, HONEST]);
        assert_eq!(ask_in_turn(&hedger, &all).await, (true, all.to_vec()));
        assert_eq!(ask_in_turn(&hedger, &all).await, (true, vec![HONEST]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_half_a_second_fetches_a_small_answer_twice_and_a_large_one_once() {
        for (bytes, expected) in [(100, 2), (192 << 10, 1)] {
            let mut queries = 0;
            let ask = |_| {
                queries += 1;
                tokio::time::sleep(Duration::from_millis(500)).map(Some)
            };
            let hedger = Hedger::default();
            hedger.ask_among(bytes, || vec![FROZEN, HONEST], ask, |()| Verdict::Enough).await;
            assert_eq!(queries, expected);
        }
    }

    /// How many are asked for 200 kB, if the first sends at one rate and any other at the second.
    async fn asked_at(hedger: &mut Hedger, bytes_per_s: [u64; 2]) -> usize {
        let (began, mut queries) = (Instant::now(), 0);
        let rate_of = move |archive| bytes_per_s[usize::from(archive != FROZEN)];
        hedger.penalties = Mutex::default();
        hedger.received_from = Box::new(move |it| began.elapsed().as_millis() as u64 * rate_of(it) / 1000);
        let ask = |archive| {
            queries += 1;
            tokio::time::sleep(Duration::from_secs(200_000 / rate_of(archive))).map(Some)
        };
        assert!(hedger.ask_among(200_000, || vec![FROZEN, LIAR, HONEST], ask, |()| Verdict::Enough).await);
        queries
    }

    const SLOW: u64 = 8_000;
    const FAST: u64 = 1_000_000;

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_is_arriving_is_asked_for_once_unless_the_link_is_known_to_be_far_faster() {
        let mut hedger = Hedger::default();
        assert_eq!(asked_at(&mut hedger, [SLOW, SLOW]).await, 2);
        assert_eq!(asked_at(&mut hedger, [SLOW, SLOW]).await, 1);
        assert_eq!(asked_at(&mut hedger, [100, FAST]).await, 2);
        assert_eq!(asked_at(&mut hedger, [SLOW, FAST]).await, 2);
        // Now that the link has been seen to be fast, not even two that are slow pass for it.
        assert_eq!(asked_at(&mut hedger, [SLOW, SLOW]).await, 3);
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_answer_on_a_full_line_is_asked_for_once_though_it_is_long_in_beginning() {
        let (began, delay, mut queries) = (Instant::now(), Duration::from_secs(4), 0);
        let received = move |_| began.elapsed().saturating_sub(2 * delay).as_secs() * SLOW;
        let ask = |_| {
            queries += 1;
            tokio::time::sleep(2 * delay + Duration::from_secs(200_000 / SLOW)).map(Some)
        };
        let hedger = Hedger::new(received, move || delay, BTreeMap::new);
        assert!(hedger.ask_among(200_000, || vec![FROZEN, LIAR, HONEST], ask, |()| Verdict::Enough).await);
        assert_eq!(queries, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn one_archive_that_drips_does_not_pass_for_a_slow_link() {
        let began = Instant::now();
        assert_eq!(asked_at(&mut Hedger::default(), [SLOW, FAST]).await, 2);
        assert!(began.elapsed() < SOLE_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn an_archive_that_connects_while_the_only_other_is_silent_is_asked() {
        let (hedger, began) = (Hedger::default(), Instant::now());
        let connected = || if began.elapsed() < SOLE_TIMEOUT { vec![FROZEN] } else { vec![FROZEN, HONEST] };
        let ask =
            |archive| async move { if archive == FROZEN { std::future::pending().await } else { Some(()) } };
        let asking = hedger.ask_among(0, connected, ask, |()| Verdict::Enough);
        assert_eq!(tokio::time::timeout(MAX_TIMEOUT, asking).await, Ok(true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_is_asked_first_though_it_was_slow_and_is_not_waited_for_while_it_is_silent() {
        let hedger = Hedger::new(|_| 0, Duration::default, || [(FROZEN, MIN_TIMEOUT)].into());
        hedger.penalise(FROZEN, SLOW_PENALTY);
        let (began, mut asked) = (Instant::now(), Vec::new());
        let ask = |archive| {
            asked.push(archive);
            async move { if archive == FROZEN { std::future::pending().await } else { Some(()) } }
        };
        let sources = || Sources { ranked: vec![FROZEN, HONEST], likely: vec![FROZEN] };
        assert!(hedger.ask_among(0, sources, ask, |()| Verdict::Enough).await);
        assert_eq!((asked, began.elapsed()), (vec![FROZEN, HONEST], Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn asking_ends_once_every_archive_has_failed() {
        assert_eq!(ask_in_turn(&Hedger::default(), &[DEAD, LIAR]).await, (false, vec![DEAD, LIAR]));
        assert_eq!(ask_in_turn(&Hedger::default(), &[]).await, (false, vec![]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_soon_stops_being_sent_the_same_query_twice() {
        let hedger = Hedger::default();
        let mut queries = 0;
        for _ in 0..5 {
            queries = 0;
            let ask = |_| {
                queries += 1;
                async {
                    tokio::time::sleep(Duration::from_secs(2)).await;
                    Some(())
                }
            };
            assert!(hedger.ask_among(0, || vec![FROZEN, LIAR, HONEST], ask, |()| Verdict::Enough).await);
        }
        assert_eq!(queries, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn once_an_archive_is_silent_one_that_answered_the_roll_call_is_asked_next() {
        let hedger = Hedger::default();
        hedger.note_roll_call(&Roll { answered: [HONEST].into(), ..Roll::default() }, Duration::ZERO);
        assert_eq!(ask_in_turn(&hedger, &[FROZEN, DEAD, LIAR, HONEST]).await, (true, vec![FROZEN, HONEST]));
    }

    #[test]
    fn a_second_archive_is_not_asked_sooner_than_most_answered_the_roll_call() {
        for (certainty, is_patient) in [(Certainty::Certain, true), (Certainty::Uncertain, false)] {
            let hedger = Hedger::default();
            hedger.note_roll_call(&Roll { certainty, ..Roll::default() }, Duration::from_secs(9));
            assert_eq!(hedger.timeout(1) > SOLE_TIMEOUT, is_patient);
        }
    }
}
