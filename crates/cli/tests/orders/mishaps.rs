//! Orders and couriers beside a failing card, a missing clock, and machines that come and go.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindmesh_lab::harness::{Fleet, Node, Role, wait_until};
use serde_json::Value;

use crate::field::set_clock;
use crate::office::*;
use crate::support::{BINARY, bytes, enrolled, start_all_but_gateways};

/// Its gateway has checked in, and is stopped.
fn field_site() -> Result<Fleet> {
    let fleet = enrolled(1, 3)?;
    start_all_but_gateways(&fleet)?;
    fleet[WEIR].sync()?;
    wait_for_key(&fleet[ADA], WEIR)?;
    Ok(fleet)
}

fn carry(fleet: &Fleet, from: &Node, to: &Node) -> Result<Value> {
    let stick = file(fleet, "stick", b"")?;
    from.json::<Value>(&["export", &stick])?;
    Ok(to.json(&["import", &stick])?)
}

#[test]
fn an_order_outlives_a_bad_sector_and_then_another() -> Result<()> {
    let fleet = field_site()?;
    let gateway = &fleet[WEIR];
    give(&fleet[ADA], &["set", WEIR, "monthly-budget=1GB"])?;
    gateway.sync()?;
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    for name in ["files/orders", "files/orders-spare"] {
        fs::write(gateway.data_dir().join(name), [0; 512])?;
        gateway.start()?;
        assert_eq!(budget(gateway)?, Some(1_000_000_000));
        gateway.stop();
    }
    Ok(())
}

#[test]
fn an_order_that_the_card_has_not_taken_fails_the_import_and_is_not_called_applied() -> Result<()> {
    let fleet = field_site()?;
    let (ada, gateway, stick) = (&fleet[ADA], &fleet[WEIR], file(&fleet, "outward", b"")?);
    let order = give(ada, &["set", WEIR, "monthly-budget=1GB"])?;
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    ada.json::<Value>(&["export", &stick])?;
    gateway.start()?;
    let [draft, reserve] = ["new", "reserve"].map(|it| gateway.data_dir().join(format!("files/orders.{it}")));
    fs::remove_file(&reserve).ok();
    [&draft, &reserve].into_iter().try_for_each(fs::create_dir)?;
    let (code, said) = refusal(gateway, &["import", &stick])?;
    assert!(code == 1 && said.contains("could not write its orders"), "{code}: {said}");
    carry(&fleet, gateway, ada)?;
    wait_for_state(ada, WEIR, &order, "waiting: ")?;

    [&draft, &reserve].into_iter().try_for_each(fs::remove_dir)?;
    carry(&fleet, ada, gateway)?;
    carry(&fleet, gateway, ada)?;
    wait_for_state(ada, WEIR, &order, "applied")
}

#[test]
fn power_cuts_do_not_renew_an_order_for_a_while_on_a_gateway_with_no_clock_and_no_link() -> Result<()> {
    let fleet = field_site()?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    ada.stop();
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    // Each command begins at this time, so the order does not age on the way.
    set_clock(ada, "@2031-01-01 00:00:00");
    set_clock(gateway, "@1970-01-02 00:00:00");
    give_offline(ada, &["set", WEIR, "monthly-budget=1GB", "--for", "15s"])?;
    assert_eq!(carry(&fleet, ada, gateway)?["orders"], 1);
    let card = || fs::read(gateway.data_dir().join("files/orders")).unwrap();
    let has_ended = || budget(gateway).unwrap().is_none();
    for _ in 0..30 {
        gateway.start()?;
        let (before, cut_by) = (card(), Instant::now() + Duration::from_secs(5));
        wait_until("the card to note the time", || {
            Ok(has_ended() || card() != before || Instant::now() > cut_by)
        })?;
        if has_ended() {
            return Ok(());
        }
        gateway.kill();
    }
    panic!("the order is still in force");
}

#[test]
fn orders_arrive_though_their_gateway_was_out_for_a_while() -> Result<()> {
    let mut fleet = enrolled(0, 3)?;
    start_all_but_gateways(&fleet)?;
    let [ben, cy, gateway] = [Role::Analyst, Role::Analyst, Role::Gateway].map(|role| fleet.add(role));
    let ada = &fleet[ADA];
    fleet.admit(ada, &[ben.clone(), cy.clone()], true)?;
    ada.sync()?;
    cy.sync()?;
    fleet.admit(&ben, std::slice::from_ref(&gateway), false)?;
    ben.sync()?;
    gateway.sync()?;
    ada.sync()?;
    wait_for_key(ada, WEIR)?;
    let order = give(ada, &["send", WEIR, &file(&fleet, "logger.cr1", b"BeginProg")?])?;
    // Cy has not heard of the gateway, so this voids its admission.
    cy.remove(BEN, &["--sync-timeout", "0s"])?;
    cy.sync()?;
    ada.sync()?;
    lines(ada, &["readmit", WEIR])?;
    ada.sync()?;
    gateway.start()?;
    wait_for_state(ada, WEIR, &order, "applied")?;
    assert_eq!(inbox(&gateway, "logger.cr1").unwrap(), b"BeginProg");
    Ok(())
}

#[test]
fn a_couriers_visit_succeeds_after_a_signer_of_its_receipts_is_retired() -> Result<()> {
    let mut fleet = field_site()?;
    fleet[WEIR].put("level.csv", b"1.42")?;
    assert_eq!(carry(&fleet, &fleet[WEIR], &fleet[ADA])?["delivered"], 1);
    fleet.enrol(Role::Archive, 1)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    fleet["archive-3"].start()?;
    ada.sync()?;
    fleet["archive-3"].sync()?;
    ada.remove("archive-0", &["--sync-timeout", "100s"])?;
    carry(&fleet, ada, gateway)?;
    carry(&fleet, gateway, ada)?;
    assert_eq!(carry(&fleet, ada, gateway)?["unreplicated"], 0);
    Ok(())
}

#[test]
fn an_export_leaves_out_the_sent_files_that_do_not_fit_and_says_so() -> Result<()> {
    let fleet = field_site()?;
    let (ada, stick) = (&fleet[ADA], file(&fleet, "stick", b"")?);
    for (name, size) in [("small", 1_000), ("large", 300_000)] {
        give(ada, &["send", WEIR, &file(&fleet, name, &bytes(1, size))?])?;
    }
    let exported: Value = ada.json(&["export", &stick, "--up-to", "200kB"])?;
    assert!(fs::metadata(&stick)?.len() < 200_000 && exported["unfit_files"] == 1, "{exported}");
    fleet[WEIR].json::<Value>(&["import", &stick])?;
    assert!(inbox(&fleet[WEIR], "small") == Some(bytes(1, 1_000)));
    Ok(())
}

#[test]
fn an_archive_refuses_a_monthly_budget() -> Result<()> {
    let fleet = enrolled(0, 1)?;
    configure(&fleet["archive-0"], "monthly-budget = '1GB'")?;
    let (code, said) = refusal(&fleet["archive-0"], &["status"])?;
    assert!(code != 0 && said.contains("leave `monthly-budget` out"), "{said}");
    Ok(())
}

#[test]
fn a_files_command_can_sync() -> Result<()> {
    let fleet = field_site()?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    configure(gateway, &format!("on-receive = '{BINARY} --dir {} sync'", gateway.dir().display()))?;
    gateway.start()?;
    wait_for_state(
        ada,
        WEIR,
        &give(ada, &["send", WEIR, &file(&fleet, "logger.cr1", b"BeginProg")?])?,
        "applied",
    )
}
