//! Archives that claim what they do not have, or misreport others.

use blindmesh_sync::Status;

use crate::Result;
use crate::mesh::*;

const HONEST: [&str; 4] = ["archive-1", "archive-2", "archive-3", "analyst-0"];

/// Four archives, of which `archive-0` has these bugs planted.
fn with_liar(plants: &str) -> Result<Mesh> {
    let mesh = Mesh::enrolled(1, 4)?;
    mesh.nodes().iter().for_each(|node| node.add_flags(["--audit-interval=500ms"]));
    mesh["archive-0"].set_env("BLINDMESH_PLANT", plants);
    Ok(mesh)
}

fn discounted(status: &Status) -> Vec<&str> {
    status.archives.iter().filter(|archive| archive.discounted).map(|archive| archive.name.as_str()).collect()
}

fn is_caught(plants: &str) -> Result {
    let mesh = with_liar(plants)?;
    mesh.start_but(&["archive-0"])?;
    let ids = replicate(&mesh["gateway-1"], 0..500, 4 * KIB)?;
    mesh.under_load(|| {
        mesh["archive-0"].start()?;
        for witness in HONEST.map(|name| &mesh[name]) {
            let status = wait_for(witness, "the alert", |status| alert(status, "audit_failed").is_some())?;
            assert!(alert(&status, "audit_failed").unwrap().ends_with(": archive-0"));
            assert_eq!((discounted(&status), status.holders.live), (vec!["archive-0"], 3));
            assert_eq!(copies_of(witness, &ids)?, [Some(3)].into());
            assert_eq!(below_three(&status, "gateway-1"), 0);
        }
        // It is live, and claims them all, and they are below three all the same.
        mesh["archive-3"].kill();
        wait_for(&mesh["archive-1"], "the alarm", |status| below_three(status, "gateway-1") == 500)?;
        mesh["archive-0"].kill();
        Ok(mesh["archive-3"].start()?)
    })
}

#[test]
fn an_archive_that_keeps_no_bodies_fails_its_audits_and_stops_counting() -> Result {
    is_caught("drop-bodies,claim-without-bodies")
}

#[test]
fn an_archive_that_claims_objects_that_nobody_made_is_discounted() -> Result {
    is_caught("invent-claims")
}

#[test]
fn a_liar_cannot_get_an_honest_archive_discounted() -> Result {
    let mesh = with_liar("slander")?;
    // The first two hear of the third only through the liar, until another archive comes up.
    mesh.separate(&["archive-1", "analyst-0"], &["archive-2"]);
    mesh.start_but(&["archive-3"])?;
    let witnesses = ["archive-1", "analyst-0"].map(|name| &mesh[name]);
    let ids = replicate(&mesh["gateway-1"], 0..500, 4 * KIB)?;
    let is_well_audited = |audits: u64| {
        move |status: &Status| {
            assert!(discounted(status).iter().all(|&name| name == "archive-0"), "{status:?}");
            status.counters.audits > audits
        }
    };
    mesh.under_load(|| {
        witnesses.iter().try_for_each(|it| wait_for(it, "audits", is_well_audited(10)).map(drop))?;
        mesh["archive-3"].start()?;
        witnesses.iter().try_for_each(|witness| wait_for_copies(witness, &ids, 4))?;
        mesh.heal();
        for witness in HONEST.map(|name| &mesh[name]) {
            wait_for(witness, "audits", is_well_audited(40))?;
            let status = wait_for(witness, "the alerts to clear", |status| status.alerts.is_empty())?;
            assert_eq!(status.holders.live, 4);
        }
        Ok(())
    })
}
