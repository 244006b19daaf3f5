//! A stolen admin's laptop, a stolen gateway, and curious archives.

use std::fs;

use anyhow::Result;
use blindmesh_lab::harness::{Fleet, Node, Role, files_under, wait_until};
use blindmesh_node::Folder;
use blindmesh_seal::Signer;
use blindmesh_store::{FsDisk, files};
use blindmesh_sync::orders::{Mail, Stage};
use blindmesh_unseal::OrderSecret;
use minicbor::bytes::ByteVec;

use crate::office::*;
use crate::support::{BINARY, bytes_under};

#[test]
fn a_thiefs_orders_lapse_with_its_removal_and_lose_no_data() -> Result<()> {
    let fleet = Fleet::running(BINARY, 2, 3, 2)?;
    let (ada, thief, reached, away) = (&fleet[ADA], &fleet[BEN], &fleet[WEIR], &fleet[FORD]);
    let honest = give(ada, &["set", "*", "monthly-budget=1GB"])?;
    [WEIR, FORD].into_iter().try_for_each(|gateway| wait_for_state(thief, gateway, &honest, "applied"))?;
    away.stop();
    note_arrivals(&fleet, FORD)?;

    // The worst that the list allows.
    let worst =
        ["monthly-budget=0", "sync-interval=1h", "hold-back=*", "watch-gather-for=24h", "watch-interval=1h"];
    let choke = give(thief, &[&["set", "*"][..], &worst].concat())?;
    let trojan = give(thief, &["send", FORD, &file(&fleet, "trojan.cr1", b"evil")?])?;
    reached.wait_for("the order", |status| status.has_alert("budget_spent"))?;
    reached.put("level.csv", b"1.42")?;
    wait_for_state(ada, WEIR, &honest, "overridden: another")?;
    wait_for_state(ada, FORD, &trojan, "waiting: the gateway has not")?;

    ada.remove(BEN, &["--sync-timeout", "100s"])?;
    wait_until("the reading", || Ok(ada.get("gateway-0/level.csv").is_ok()))?;
    away.sync()?;
    for gateway in [WEIR, FORD] {
        wait_for_state(ada, gateway, &choke, "lapsed")?;
        wait_for_state(ada, gateway, &honest, "applied")?;
        assert_eq!(budget(&fleet[gateway])?, Some(1_000_000_000));
    }
    wait_for_state(ada, FORD, &trojan, "lapsed")?;
    assert_eq!((inbox(away, "trojan.cr1"), arrivals(&fleet, FORD).len()), (None, 0));
    Ok(())
}

fn mailbag(archive: &Node) -> Result<Vec<Mail>> {
    let file = files::load(&FsDisk::new(archive.data_dir()), "mailbag")?.unwrap();
    let stored: Vec<ByteVec> = minicbor::decode(&file)?;
    Ok(stored.into_iter().map(|bytes| Mail::parse(Vec::from(bytes).into()).unwrap()).collect())
}

#[test]
fn archives_read_no_order_and_a_stolen_gateway_opens_only_its_own() -> Result<()> {
    let fleet = Fleet::running(BINARY, 2, 3, 1)?;
    let (ada, stolen) = (&fleet[ADA], &fleet[WEIR]);
    fleet[FORD].stop();
    configure(&fleet[FORD], "priority-low = ['telltale-own']")?;
    fleet[FORD].sync()?;
    [WEIR, FORD].into_iter().try_for_each(|gateway| wait_for_key(ada, gateway))?;
    give(ada, &["set", FORD, "priority-high=telltale-pattern"])?;
    give(ada, &["send", FORD, &file(&fleet, "telltale-name", b"telltale-contents")?])?;
    wait_for_state(ada, WEIR, &give(ada, &["set", WEIR, "priority-high=its-own"])?, "applied")?;

    for machine in fleet.of(Role::Archive).map(|it| &**it).chain([stolen as &Node]) {
        machine.stop();
        for path in files_under(machine.dir()).into_iter().chain([machine.log_path().to_owned()]) {
            assert!(!fs::read(&path)?.windows(8).any(|it| it == b"telltale"), "{}", path.display());
        }
    }
    let folder = Folder::new(stolen.dir());
    let signer = Signer::new(folder.machine_key()?, folder.profile()?.mesh.unwrap());
    let (secret, mut opened) = (OrderSecret::of(&signer), Vec::new());
    for order in mailbag(&fleet["archive-0"])?.iter().filter_map(Mail::order) {
        let Stage::Sealed(sealed) = &order.stage else { panic!("both keys were known") };
        let is_opened = secret.open(sealed, &order.id.context_for(signer.mesh(), order.gateway)).is_ok();
        opened.push((order.gateway == signer.id(), is_opened));
    }
    opened.sort();
    assert_eq!(opened, [(false, false), (false, false), (true, true)]);
    Ok(())
}

#[test]
fn a_restated_admins_settings_and_files_stand_whether_or_not_a_gateway_heard_of_its_removal() -> Result<()> {
    let fleet = Fleet::running(BINARY, 2, 3, 2)?;
    let (ada, thief, reached, away) = (&fleet[ADA], &fleet[BEN], &fleet[WEIR], &fleet[FORD]);
    let set = give(ada, &["set", "*", "monthly-budget=7GB"])?;
    for gateway in [WEIR, FORD] {
        wait_for_state(ada, gateway, &set, "applied")?;
        fleet[gateway].stop();
    }
    let sent = give(ada, &["send", "*", &file(&fleet, "logger.cr1", b"program")?])?;
    thief.remove(ADA, &["--keep", BEN, "--force", "--sync-timeout", "100s"])?;
    reached.sync()?;
    assert_eq!([budget(reached)?, budget(away)?], [None, Some(7_000_000_000)]);
    ada.wait_for("its removal", |status| status.has_alert("removed"))?;
    wait_until("the others to drop the file", || {
        let mut others = fleet.of(Role::Archive).map(|it| it.data_dir()).chain([thief.data_dir()]);
        Ok(others.all(|data| bytes_under(&data.join("attachments")) == 0))
    })?;
    ada.stop();
    ada.start()?;

    let phrase = file(&fleet, "phrase", fleet.recovery_phrase().as_bytes())?;
    let restate = ["restate", "--without", BEN, "--keep", ADA, "--undo-removals", "--yes"];
    lines(ada, &[&["recover", "--phrase-file", &phrase][..], &restate].concat())?;
    for gateway in [reached, away] {
        gateway.start()?;
        [&sent, &set].into_iter().try_for_each(|it| wait_for_state(ada, gateway.name(), it, "applied"))?;
        assert_eq!(budget(gateway)?, Some(7_000_000_000));
        assert_eq!(inbox(gateway, "logger.cr1").unwrap(), b"program");
    }
    Ok(())
}
