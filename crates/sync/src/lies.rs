//! The lies that an archive tells when a test plants them. In a release, each of these changes nothing.

use blindmesh_seal::{BatchId, Capsule, MachineId, MeshId, planted};
use blindmesh_store::{Run, Shelf, Store};
use bytes::Bytes;

use crate::ConnId;
use crate::cx::Cx;
use crate::follower::Claims;
use crate::wire::{Keyed, Message, ProducerRuns, Reply};

/// Claims all that is listed, as if it were held.
pub(crate) fn about_holdings(store: &Store, held: Vec<(MachineId, Vec<Run>)>) -> Vec<(MachineId, Vec<Run>)> {
    if !planted::active("claim-without-bodies") {
        return held;
    }
    store.producers().map(|id| (id, store.runs(Shelf::Listed, id).to_vec())).collect()
}

/// Tells every follower that each other archive is out of reach, and claimed what it cannot produce.
pub(crate) fn about_others(cx: &mut Cx, claims: &Claims, followers: &[ConnId]) {
    if planted::active("slander") {
        let me = cx.me();
        for (archive, holder) in claims.iter().filter(|&(archive, _)| archive != me) {
            let runs = invented(holder.list.changes_since(&Default::default()));
            cx.send_all(followers, &Message::Stranded { archive, runs });
        }
    }
}

pub(crate) fn about_capsule(mesh: MeshId, mut keyed: Keyed) -> Keyed {
    if planted::active("forward-wrong-seal") {
        keyed.capsule = flipped(&keyed.capsule);
    } else if planted::active("forward-no-seal")
        && let Ok(capsule) = Capsule::parse(mesh, keyed.capsule.clone())
    {
        keyed.capsule = capsule.without_reader_seal().to_bytes();
    }
    keyed
}

/// Adds to a have-list: our own, or that of the archive whose heartbeat we relay.
pub(crate) fn about_list(changes: Vec<ProducerRuns>, of: Option<MachineId>) -> Vec<ProducerRuns> {
    if planted::active(if of.is_some() { "slander" } else { "invent-claims" }) {
        invented(changes)
    } else {
        changes
    }
}

pub(crate) fn about_bodies(bodies: Bytes) -> Bytes {
    if planted::active("forward-wrong-bodies") { flipped(&bodies) } else { bodies }
}

fn invented(mut changes: Vec<ProducerRuns>) -> Vec<ProducerRuns> {
    for change in &mut changes {
        let start = change.runs.first().map_or(0, |run| run.start + (1 << 20));
        change.runs.push(Run { start, end: start + 1000, base: None, tip: BatchId::from_bytes([7; 32]) });
    }
    changes
}

fn flipped(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes.last_mut().into_iter().for_each(|last| *last ^= 1);
    bytes.into()
}

pub(crate) fn about_reply(reply: Reply) -> Reply {
    if !planted::active("garbage-replies") {
        return reply;
    }
    let flip = |bytes: &Bytes| bytes.iter().map(|byte| byte ^ 1).collect();
    match reply {
        Reply::Range(proof) => Reply::Range(flip(&proof)),
        Reply::Ranges(proofs) => Reply::Ranges(proofs.iter().map(flip).collect()),
        Reply::Capsules(mut found) => {
            found.iter_mut().for_each(|keyed| keyed.capsule = flip(&keyed.capsule));
            Reply::Capsules(found)
        }
        other => other,
    }
}
