//! Couriers, and cards that are put back or wiped.

use anyhow::Result;
use blindmesh_lab::harness::{Fleet, Node, Role, wait_until};
use serde_json::Value;

use crate::field::{Image, mend_clock, set_clock};
use crate::office::*;
use crate::support::{bytes, bytes_under, enrolled, start_all_but_gateways};

fn export(fleet: &Fleet, from: &Node, name: &str) -> Result<String> {
    let path = file(fleet, name, b"")?;
    assert_eq!(from.json::<Value>(&["export", &path])?["missing_files"], 0);
    Ok(path)
}

/// Returns how many orders were new.
fn import(to: &Node, path: &str) -> Result<Value> {
    Ok(to.json::<Value>(&["import", path])?["orders"].take())
}

#[test]
fn a_courier_carries_orders_to_a_gateway_that_never_has_a_link_and_its_answers_back() -> Result<()> {
    let mut fleet = enrolled(1, 3)?;
    let courier = fleet.add(Role::Analyst);
    fleet.admit(&fleet[ADA], std::slice::from_ref(&courier), false)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    note_arrivals(&fleet, WEIR)?;
    start_all_but_gateways(&fleet)?;
    courier.stop();
    let come_home = || -> Result<()> {
        import(&courier, &export(&fleet, gateway, "homeward")?)?;
        Ok(courier.sync().map(drop)?)
    };
    come_home()?;
    wait_for_key(ada, WEIR)?;

    let program = [&b"BeginProg of a logger"[..], &bytes(1, 700_000)].concat();
    let set = give(ada, &["set", WEIR, "monthly-budget=1GB"])?;
    let sent = give(ada, &["send", WEIR, &file(&fleet, "logger.cr1", &program)?])?;
    wait_until("the courier to have the file", || {
        Ok(courier.sync().map(|_| bytes_under(&courier.data_dir().join("attachments")))? > 705_000)
    })?;
    let (first_trip, old_card) = (export(&fleet, &courier, "first")?, Image::of(gateway)?);
    assert_eq!(import(gateway, &first_trip)?, 2);
    assert!(inbox(gateway, "logger.cr1") == Some(program));
    assert_eq!(budget(gateway)?, Some(1_000_000_000));
    come_home()?;
    [&set, &sent].into_iter().try_for_each(|order| wait_for_state(ada, WEIR, order, "applied"))?;

    // An old stick brings nothing back, and nor does an old card.
    give(ada, &["set", WEIR, "monthly-budget=2GB"])?;
    courier.sync()?;
    let second_trip = export(&fleet, &courier, "second")?;
    assert_eq!([import(gateway, &second_trip)?, import(gateway, &first_trip)?], [1, 0]);
    old_card.restore(gateway)?;
    come_home()?;
    import(gateway, &export(&fleet, &courier, "third")?)?;
    assert_eq!(import(gateway, &first_trip)?, 0);
    assert_eq!(budget(gateway)?, Some(2_000_000_000));
    assert_eq!(arrivals(&fleet, WEIR).len(), 1);
    Ok(())
}

#[test]
fn a_card_that_is_put_back_or_wiped_gets_the_standing_orders_and_replays_none() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    note_arrivals(&fleet, WEIR)?;
    start_all_but_gateways(&fleet)?;
    gateway.sync()?;
    wait_for_key(ada, WEIR)?;
    let held = give(ada, &["set", WEIR, "hold-back=*.csv"])?;
    give(ada, &["set", WEIR, "monthly-budget=1GB"])?;
    gateway.sync()?;
    let old_card = Image::of(gateway)?;

    give(ada, &["send", WEIR, &file(&fleet, "logger.cr1", b"first")?])?;
    // An archive is put back too, to when it had all of those open.
    fleet["archive-0"].stop();
    let old_archive = Image::of(&fleet["archive-0"])?;
    fleet["archive-0"].start()?;
    fleet.converge()?;
    give(ada, &["orders", "--cancel", &held])?;
    let standing = give(ada, &["set", WEIR, "monthly-budget=2GB"])?;
    gateway.sync()?;
    assert_eq!(arrivals(&fleet, WEIR), ["logger.cr1:first"]);
    fleet.of(Role::Archive).try_for_each(|archive| wait_for_state(archive, WEIR, &held, "cancelled"))?;
    old_archive.restore(&fleet["archive-0"])?;
    fleet["archive-0"].start()?;

    for is_wiped in [false, true] {
        if is_wiped {
            gateway.wipe()?
        } else {
            old_card.restore(gateway)?
        }
        gateway.put("level.csv", b"1.42")?;
        assert_eq!(gateway.sync()?.objects.unreplicated, 0);
        assert_eq!(budget(gateway)?, Some(2_000_000_000));
        wait_for_state(ada, WEIR, &standing, "applied")?;
    }
    fleet.converge()?;
    give(ada, &["send", WEIR, &file(&fleet, "logger.cr1", b"second")?])?;
    gateway.sync()?;
    assert_eq!(arrivals(&fleet, WEIR), ["logger.cr1:first", "logger.cr1:second"]);
    Ok(())
}

#[test]
fn an_order_that_only_its_gateway_still_has_is_shown_as_stuck_and_can_be_cancelled() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    start_all_but_gateways(&fleet)?;
    gateway.sync()?;
    wait_for_key(ada, WEIR)?;
    ada.stop();
    let backup = Image::of(ada)?;
    let lost = give_offline(ada, &["send", WEIR, &file(&fleet, "lost.bin", &bytes(1, 900_000))?])?;
    let stick = export(&fleet, ada, "stick")?;
    std::fs::File::options().write(true).open(&stick)?.set_len(500_000)?;
    assert_eq!(refusal(gateway, &["import", &stick])?.0, 3);
    backup.restore(ada)?;

    give(ada, &["send", WEIR, &file(&fleet, "next.cr1", b"next")?])?;
    gateway.sync()?;
    wait_for_state(ada, WEIR, &lost, "waiting: its file is not known here")?;
    give(ada, &["orders", "--cancel", &lost])?;
    gateway.sync()?;
    assert_eq!(inbox(gateway, "next.cr1").unwrap(), b"next");
    Ok(())
}

#[test]
fn a_restored_laptops_order_is_applied_or_listed_though_its_clock_was_once_fast() -> Result<()> {
    let fleet = enrolled(2, 3)?;
    let ada = &fleet[ADA];
    start_all_but_gateways(&fleet)?;
    for gateway in [WEIR, FORD] {
        fleet[gateway].start()?;
        wait_for_key(ada, gateway)?;
    }
    ada.stop();
    let backup = Image::of(ada)?;
    // The ford's docket gets more wide gaps than it keeps.
    give(ada, &["set", FORD, "sync-interval=1m"])?;
    for days in [1, 100, 150, 170, 180] {
        set_clock(ada, &format!("+{days}d"));
        give_offline(ada, &["set", FORD, "sync-interval=1m"])?;
    }
    mend_clock(ada);
    ada.start()?;
    let mut last = String::new();
    for minutes in 2..36 {
        last = give(ada, &["set", "*", &format!("sync-interval={minutes}m")])?;
    }
    [WEIR, FORD].into_iter().try_for_each(|gateway| wait_for_state(ada, gateway, &last, "applied"))?;
    ada.stop();
    backup.restore(ada)?;

    let order = give_offline(ada, &["set", "*", "monthly-budget=9GB"])?;
    ada.sync()?;
    wait_for_state(ada, WEIR, &order, "applied")?;
    assert_eq!(budget(&fleet[WEIR])?, Some(9_000_000_000));
    wait_for_state(ada, FORD, &order, "unknown: the gateway takes it for one that ended")?;
    let listed =
        || Ok::<_, anyhow::Error>(lines(ada, &["orders", FORD])?.into_iter().find(|it| it["order"] == order));
    assert_eq!(listed()?.unwrap()["set"]["monthly-budget"], "9GB");
    wait_for_state(ada, FORD, &give(ada, &["set", FORD, "monthly-budget=9GB"])?, "applied")?;
    give(ada, &["orders", FORD, "--cancel", &order])?;
    assert_eq!(listed()?, None);
    Ok(())
}

#[test]
fn one_import_carries_out_nothing_that_any_of_its_files_takes_back() -> Result<()> {
    let fleet = Fleet::running(crate::support::BINARY, 2, 3, 2)?;
    let (ada, thief, weir, ford) = (&fleet[ADA], &fleet[BEN], &fleet[WEIR], &fleet[FORD]);
    for gateway in [WEIR, FORD] {
        [ada, thief].into_iter().try_for_each(|admin| wait_for_key(admin, gateway))?;
        fleet[gateway].stop();
        note_arrivals(&fleet, gateway)?;
    }
    let old_card = Image::of(weir)?;
    give(ada, &["send", "*", &file(&fleet, "logger.cr1", b"good")?])?;
    let mistake = give(ada, &["send", "*", &file(&fleet, "mistake", b"oops")?])?;
    import(thief, &export(&fleet, ada, "adas")?)?;
    give(thief, &["send", "*", &file(&fleet, "logger.cr1", b"evil")?])?;
    let old = export(&fleet, thief, "old")?;
    give(ada, &["orders", "--cancel", &mistake])?;
    ada.remove(BEN, &["--sync-timeout", "100s"])?;
    let new = export(&fleet, ada, "new")?;

    let (code, said) = refusal(weir, &["import", &old, &format!("{new}-mistyped")])?;
    assert_eq!(arrivals(&fleet, WEIR), [""; 0]);
    assert!(
        code == 1 && said.contains("new-mistyped") && said.contains("No order was carried out"),
        "{said}"
    );
    lines(weir, &["import", &old, &new])?;
    import(ford, &file(&fleet, "joined", &[std::fs::read(&old)?, std::fs::read(&new)?].concat())?)?;
    for gateway in [WEIR, FORD] {
        assert_eq!(arrivals(&fleet, gateway), ["logger.cr1:good"]);
    }

    import(ada, &export(&fleet, weir, "homeward")?)?;
    old_card.restore(weir)?;
    lines(weir, &["import", &new, &export(&fleet, ada, "newest")?])?;
    assert_eq!(arrivals(&fleet, WEIR).len(), 1);
    Ok(())
}
