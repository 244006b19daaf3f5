//! One round of watching, from the scan to the deletions.

use std::ops::Range;
use std::time::Instant;

use blindmesh_node::OutboxMarks;

use super::piece::Piece;
use super::tracker::Tracker;
use super::trouble::Trouble;

/// Where pieces go: a node, or a test's stand-in for one.
pub trait Outlet {
    /// The time, by a clock that never goes back.
    fn now(&self) -> Instant;
    /// How far the outbox has come.
    fn marks(&self) -> OutboxMarks;
    /// Whether what is saved now would be sent now.
    fn is_link_up(&self) -> bool;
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
    /// Lets the held objects go as they are.
    fn let_go(&self) -> impl Future<Output = ()>;
}

/// Saves what is new. The tracker then has whatever trouble there was.
pub async fn round(outlet: &impl Outlet, tracker: Tracker) -> Tracker {
    let (now, marks) = (outlet.now(), outlet.marks());
    let (mut tracker, pieces) = lend(outlet, tracker, move |tracker| tracker.scan(now, marks)).await;
    let hold = !outlet.is_link_up() && tracker.may_hold(&pieces, outlet.marks().held());
    if !hold && !pieces.is_empty() {
        tracker = replace_held(outlet, tracker).await;
    }
    let saved = outlet.save(pieces, hold, tracker.trouble()).await;
    let held = outlet.marks().held();
    (tracker, ()) = lend(outlet, tracker, move |tracker| tracker.settle(&saved, held)).await;
    if tracker.is_deletion_due() {
        tracker = replace_held(outlet, tracker).await;
        (tracker, ()) = lend(outlet, tracker, Tracker::delete_finished).await;
    }
    tracker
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
    match tracker.gathered(&held) {
        Some(pieces) if outlet.replace_held(held.clone(), &pieces).await => {
            lend(outlet, tracker, move |tracker| tracker.note_gathered(&pieces, held.start)).await.0
        }
        _ => {
            outlet.let_go().await;
            tracker
        }
    }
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
