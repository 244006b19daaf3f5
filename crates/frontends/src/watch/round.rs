//! One round of watching, from the scan to the deletions.

use std::ops::Range;
use std::time::{Duration, Instant};

use blindmesh_node::{Confirmed, Memos, OutboxMarks};

use super::piece::Piece;
use super::tracker::Tracker;
use super::trouble::Trouble;

/// Where pieces go: a node, or a test's stand-in for one.
pub trait Outlet {
    /// The time, by a clock that never goes back.
    fn now(&self) -> Instant;
    /// How far the outbox has come.
    fn marks(&self) -> OutboxMarks;
    /// Whether rows that were held now would be asked for at once, so that holding them would gain nothing.
    fn would_gather(&self) -> bool;
    /// Keeps the link from asking for held rows for this long.
    fn hold_for(&self, wait: Duration);
    /// Does a step that may wait for a disk. The round may be dropped just before it.
    fn step<R>(&self, work: impl FnOnce() -> R) -> impl Future<Output = R>;
    /// Returns the pieces that are durable, each with its position. With `hold`, they may be replaced later.
    fn save(
        &self,
        pieces: Vec<Piece>,
        hold: bool,
        trouble: &mut Trouble,
    ) -> impl Future<Output = Vec<(Piece, u64)>>;
    /// Puts all these pieces in place of the held objects, and lets them go; or changes nothing, and says false.
    fn replace_held(&self, held: Range<u64>, pieces: &[Piece]) -> impl Future<Output = bool>;
    /// Reads the objects at these positions, so that any which have rotted are counted as lost. Says false if it could not.
    fn verify(&self, positions: Range<u64>, trouble: &mut Trouble) -> impl Future<Output = bool>;
    /// Lets the held objects go as they are.
    fn let_go(&self) -> impl Future<Output = ()>;
    /// What it remembers of earlier pieces, if it saves deltas.
    fn memos(&self) -> Option<&Memos> {
        None
    }
    /// Which of its objects are known to be confirmed.
    fn confirmed(&self) -> Confirmed {
        Confirmed::default()
    }
    /// Where the archives have lost writes, if that is news.
    fn take_lost(&self) -> Vec<Range<u64>> {
        Vec::new()
    }
    /// Has the archives asked to confirm what they have. It does not wait.
    fn ask_to_confirm(&self) {}
    /// Has these pieces saved in any order, after the rows that are held by then. It does not wait.
    fn pack(&self, pieces: Vec<Piece>);
    /// Those that have come to an end since this was last asked.
    fn take_packed(&self) -> impl Future<Output = Vec<(Piece, Packed)>>;
}

/// What has become of a piece that was left to be packed.
pub enum Packed {
    /// It is durable, at this position.
    At(u64),
    /// It could not be saved, and may be tried again.
    Failed(String),
    /// Its bytes have changed or gone, or reading them gave this error.
    Unreadable(Option<String>),
}

/// Saves what is new. The tracker then has whatever trouble there was.
pub async fn round(outlet: &impl Outlet, tracker: &mut Tracker) {
    note_packed(outlet, tracker).await;
    if tracker.needs_proof() {
        tracker.note_confirmed(outlet.confirmed());
    }
    let lost = outlet.take_lost();
    if !lost.is_empty() {
        outlet.step(|| tracker.save_again_among(&lost)).await;
    }
    let (now, marks) = (outlet.now(), outlet.marks());
    let pieces = outlet.step(|| tracker.scan(now, marks)).await;
    let (pieces, later) = tracker.sort_out(pieces);
    if !later.is_empty() {
        let later = outlet.step(|| tracker.spool(later)).await;
        if tracker.has_held_rows_before(&later, &outlet.marks().held()) {
            replace_held(outlet, tracker).await;
        }
        tracker.enqueue(later, now);
    }
    let saved = if pieces.is_empty() { Vec::new() } else { save(outlet, tracker, pieces).await };
    let held = outlet.marks().held();
    outlet.step(|| tracker.settle(&saved, held)).await;
    outlet.pack(tracker.take_for_the_packer(true));
    // These keep their files open, and an open file is not deleted.
    drop(saved);
    if tracker.is_deletion_due() {
        tend(outlet, tracker).await;
        delete_finished(outlet, tracker).await;
    }
    if tracker.needs_proof() && tracker.wants_proof() {
        outlet.ask_to_confirm();
    }
    tend(outlet, tracker).await;
}

/// Moves the cursors of the pieces that have been packed, and lets those follow that waited for them.
pub async fn note_packed(outlet: &impl Outlet, tracker: &mut Tracker) {
    let (packed, now) = (outlet.take_packed().await, outlet.now());
    if !packed.is_empty() {
        outlet.step(|| tracker.note_packed(packed, now)).await;
        outlet.pack(tracker.take_for_the_packer(false));
    }
}

async fn tend(outlet: &impl Outlet, tracker: &mut Tracker) {
    if let Some(memos) = outlet.memos() {
        outlet.step(|| tracker.tend(memos)).await;
    }
}

async fn save(outlet: &impl Outlet, tracker: &mut Tracker, pieces: Vec<Piece>) -> Vec<(Piece, u64)> {
    // Held alone, such a row would only be late, and cost the card twice as many fsyncs.
    if tracker.has_been_quiet(outlet.now()) && outlet.marks().held().is_empty() {
        outlet.hold_for(Duration::ZERO);
    }
    let hold = !outlet.would_gather() && tracker.may_hold(&pieces, outlet.marks().held());
    if !hold {
        replace_held(outlet, tracker).await;
    }
    let saved = outlet.save(pieces, hold, tracker.trouble()).await;
    if saved.iter().any(|(piece, _)| piece.is_of_a_stream) {
        tracker.note_rows(outlet.now());
        if outlet.marks().held().is_empty() {
            outlet.hold_for(tracker.hold());
        }
    }
    saved
}

/// A file is the only other copy of its unsent parts. So it goes only once those have been read back.
async fn delete_finished(outlet: &impl Outlet, tracker: &mut Tracker) {
    let closed = outlet.step(|| tracker.closed_and_done_with()).await;
    if closed.is_empty() {
        return;
    }
    if !tracker.needs_proof() {
        replace_held(outlet, tracker).await;
    }
    for positions in tracker.unsent_of(&closed) {
        if !outlet.verify(positions, tracker.trouble()).await {
            return;
        }
    }
    let marks = outlet.marks();
    outlet.step(|| tracker.delete_finished(&closed, marks)).await;
}

/// Lets the held rows go, gathered if they can be.
pub async fn gather(outlet: &impl Outlet, tracker: &mut Tracker) {
    if !outlet.marks().held().is_empty() {
        let now = outlet.now();
        outlet.step(|| tracker.look(now)).await;
        replace_held(outlet, tracker).await;
    }
}

async fn replace_held(outlet: &impl Outlet, tracker: &mut Tracker) {
    let held = outlet.marks().held();
    if held.is_empty() {
        return;
    }
    if let Some(pieces) = outlet.step(|| tracker.prepare_to_gather(&held)).await
        && outlet.replace_held(held.clone(), &pieces).await
    {
        outlet.step(|| tracker.note_gathered(&pieces, held.start)).await;
    } else {
        outlet.let_go().await;
    }
    outlet.hold_for(tracker.hold());
}
