//! What each machine keeps, and what it may drop.

use std::collections::BTreeSet;

use blindmesh_lab::harness::{Result, wait_until};

use crate::support::*;

#[test]
fn a_gateway_keeps_its_own_objects_or_the_catalog_or_everything() -> Result<()> {
    let fleet = enrolled(4, 3)?;
    let [writer, own, catalog, all] = [0, 1, 2, 3].map(|number| &fleet[&format!("gateway-{number}")]);
    catalog.add_flags(["--keep", "catalog"]);
    all.add_flags(["--keep", "all"]);
    let mut ids = BTreeSet::from_iter(put_many(writer, "level", 20, 100)?);
    let large = writer.put("photo", &bytes(0, MIB))?.id;
    ids.insert(large);
    fleet.start_all()?;
    fleet.converge()?;
    [own, catalog, all].iter().try_for_each(|gateway| gateway.sync().map(drop))?;

    assert_eq!((own.status()?.objects.known, listed(own)?.len()), (21, 0));
    for node in [catalog, &fleet["analyst-0"]] {
        assert_eq!((listed(node)?, held(node)?.len()), (ids.clone(), 0));
    }
    assert_eq!((held(writer)?, held(all)?), (ids.clone(), ids));
    assert_holds(all, large)
}

#[test]
fn a_disk_budget_drops_only_what_is_replicated() -> Result<()> {
    const BUDGET: usize = 8 * MIB;
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    gateway.add_flags(["--disk-budget", &BUDGET.to_string()]);
    gateway.start()?;
    let mut ids = BTreeSet::from_iter(put_many(gateway, "level", 500, 29_000)?);
    ids.extend(put_many(gateway, "photo", 10, MIB)?);

    // Two copies are not three.
    ["archive-0", "archive-1"].iter().try_for_each(|name| fleet[name].start())?;
    assert!(!gateway.command(["sync", "--timeout", "3s"]).output()?.status.success());
    assert_eq!(held(gateway)?, ids);

    fleet.start_all()?;
    fleet.converge()?;
    wait_until("the gateway to make room", || Ok(bytes_under(&gateway.data_dir()) <= BUDGET + MIB))?;
    assert!((1..ids.len()).contains(&held(gateway)?.len()));
    assert_eq!(held(&fleet["archive-2"])?, ids);
    gateway.put_replicated("later", b"1.42").map(drop)
}

#[test]
fn a_gateway_that_is_to_keep_everything_says_that_it_cannot_where_archives_keep_shares() -> Result<()> {
    let fleet = sharing(1, 4)?;
    let gateway = &fleet["gateway-0"];
    gateway.add_flags(["--keep", "all"]);
    gateway.start()?;
    gateway.put_replicated("level.csv", b"1.42")?;
    gateway.wait_for("its alert", |it| it.alerts.iter().any(|alert| alert.code == "keeps_part")).map(drop)
}
