//! What the first archive takes, and what it sends on, in a storm.

use blindmesh_roster::Role;
use blindmesh_seal::BatchRef;

use super::*;
use crate::kit::{ADMIN, request};
use crate::limits::{INTAKE_BYTES, LEAST_INTAKE_BYTES};

#[test]
fn an_archive_takes_no_more_uploads_while_many_wait_for_their_receipts_but_not_for_ever() {
    let mut scene = Scene::new();
    let (batch, outline, gateway) =
        (scene.sample.batch.reference(), Outline::of(&scene.sample.batch), scene.gateway.conn);
    for number in 0..=255 {
        let batch = BatchRef { id: BatchId::from_bytes([number; 32]), ..batch };
        scene
            .call(|holder, cx, view| holder.start_relay(cx, view, Some(gateway), batch, outline, Vec::new()));
    }
    let takes_uploads = [1, 2, 30].map(|seconds| {
        scene.kit.advance(Duration::from_secs(seconds));
        scene.holder.intake_bytes(&scene.kit.cx()) > 0
    });
    assert_eq!(takes_uploads, [true, false, true]);
}

#[test]
fn uploads_get_only_the_memory_that_a_large_roster_leaves() {
    let mut scene = Scene::new();
    assert!(scene.holder.intake_bytes(&scene.kit.cx()) > INTAKE_BYTES * 99 / 100);
    let gauges = (0..10_000).map(|number| request(&format!("gauge-{number}"), Role::Gateway));
    scene.kit.admit_beyond_limits(ADMIN, gauges);
    assert!(
        (LEAST_INTAKE_BYTES..2 * LEAST_INTAKE_BYTES).contains(&scene.holder.intake_bytes(&scene.kit.cx()))
    );
}

#[test]
fn in_a_storm_a_live_write_is_sent_to_more_than_a_third_of_the_archives() {
    for (is_storm, further_copies) in [(false, 0), (true, 1)] {
        let (mut scene, more) = (Scene::new(), ["archive-5", "archive-6", "archive-7", "archive-8"]);
        scene.kit.admit_beyond_limits(ADMIN, more.map(|name| request(name, Role::Archive)));
        scene.kit.shares = crate::Shares::of(&scene.kit.roster);
        scene.partners.extend(more.map(|name| (scene.kit.peer(name), name)));
        scene.holder.set_upload_arriving(is_storm);
        scene.store_from(scene.gateway);
        scene.commit();
        let partners = scene.pushed();
        partners.iter().for_each(|&conn| scene.hear_receipt(conn));
        let further = scene.pushed();
        assert_eq!((partners.len(), further.len()), (2, further_copies));
        assert!(further.iter().all(|conn| !partners.contains(conn)));
    }
}
