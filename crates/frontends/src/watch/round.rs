//! One round of watching, from the scan to the deletions.

use std::ops::Range;
use std::time::{Duration, Instant};

use blindmesh_node::OutboxMarks;

use super::files;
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
    /// Does work that may wait for a disk.
    fn blocking<R: Send + 'static>(
        &self,
        work: impl FnOnce() -> R + Send + 'static,
    ) -> impl Future<Output = R>;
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
}

/// Saves what is new. The tracker then has whatever trouble there was.
pub async fn round(outlet: &impl Outlet, tracker: Tracker) -> Tracker {
    let (now, marks) = (outlet.now(), outlet.marks());
    let (mut tracker, pieces) = lend(outlet, tracker, move |tracker| tracker.scan(now, marks)).await;
    let hold = !outlet.would_gather() && tracker.may_hold(&pieces, outlet.marks().held());
    if !hold && !pieces.is_empty() {
        tracker = replace_held(outlet, tracker).await;
    }
    let saved = outlet.save(pieces, hold, tracker.trouble()).await;
    let held = outlet.marks().held();
    if held.is_empty() && saved.iter().any(|(piece, _)| files::has_lines(&piece.name)) {
        outlet.hold_for(tracker.hold());
    }
    (tracker, ()) = lend(outlet, tracker, move |tracker| tracker.settle(&saved, held)).await;
    if tracker.is_deletion_due() {
        tracker = delete_finished(outlet, tracker).await;
    }
    tracker
}

/// A file is the only other copy of its unsent parts. So it goes only once those have been read back.
async fn delete_finished(outlet: &impl Outlet, tracker: Tracker) -> Tracker {
    let (tracker, closed) = lend(outlet, tracker, |tracker| tracker.closed_and_done_with()).await;
    if closed.is_empty() {
        return tracker;
    }
    let mut tracker = replace_held(outlet, tracker).await;
    for positions in tracker.unsent_of(&closed) {
        if !outlet.verify(positions, tracker.trouble()).await {
            return tracker;
        }
    }
    let marks = outlet.marks();
    lend(outlet, tracker, move |tracker| tracker.delete_finished(&closed, marks)).await.0
}

/// Lets the held rows go, gathered if they can be.
pub async fn gather(outlet: &impl Outlet, tracker: Tracker) -> Tracker {
    if outlet.marks().held().is_empty() {
        return tracker;
    }
    let now = outlet.now();
    let (tracker, ()) = lend(outlet, tracker, move |tracker| tracker.look(now)).await;
    replace_held(outlet, tracker).await
}

async fn replace_held(outlet: &impl Outlet, tracker: Tracker) -> Tracker {
    let held = outlet.marks().held();
    if held.is_empty() {
        return tracker;
    }
    let positions = held.clone();
    let (tracker, gathered) =
        lend(outlet, tracker, move |tracker| tracker.prepare_to_gather(&positions)).await;
    let tracker = match gathered {
        Some(pieces) if outlet.replace_held(held.clone(), &pieces).await => {
            lend(outlet, tracker, move |tracker| tracker.note_gathered(&pieces, held.start)).await.0
        }
        _ => {
            outlet.let_go().await;
            tracker
        }
    };
    outlet.hold_for(tracker.hold());
    tracker
}

/// Lends `state` to a thread that may wait for a disk.
pub async fn lend<S: Send + 'static, R: Send + 'static>(
    outlet: &impl Outlet,
    mut state: S,
    work: impl FnOnce(&mut S) -> R + Send + 'static,
) -> (S, R) {
    let work = move || {
        let result = work(&mut state);
        (state, result)
    };
    outlet.blocking(work).await
}
