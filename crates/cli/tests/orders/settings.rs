//! `set`, and what `members` shows.

use std::fs;
use std::io::Write;

use anyhow::Result;
use blindmesh_lab::harness::{Fleet, Role, wait_until};

use crate::field::set_clock;
use crate::office::*;
use crate::support::{BINARY, bytes, enrolled, put_many, start_all_but_gateways, status_number};

#[test]
fn members_shows_every_machines_version_and_each_stations_settings_card_and_spending() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet[WEIR];
    configure(gateway, "monthly-budget = '2GB'\nhold-back = ['telltale/*', '*.raw']")?;
    fleet.start_all()?;
    gateway.put("photo", &bytes(0, 3_000_000))?;
    gateway.sync()?;
    let version = String::from_utf8(gateway.output(gateway.plain_command(["--version"]))?)?;
    let build = &version.split_once("(build ").unwrap().1[..8];
    for viewer in [ADA, "archive-2"] {
        // Storage is told to within a tenth, and spending to within a megabyte and a quarter.
        wait_until("every version, and the card", || {
            let all = lines(&fleet[viewer], &["members"]).unwrap();
            let platform = format!("{}-{}", std::env::consts::OS, std::env::consts::ARCH);
            let station = all.iter().find(|it| it["name"] == WEIR).unwrap();
            Ok(all.iter().all(|it| it["version"] == env!("CARGO_PKG_VERSION") && it["platform"] == platform)
                && all.iter().all(|it| it["build"] == build)
                && station["storage"]["used_bytes"].as_u64() > Some(2_700_000)
                && station["report"]["spent"].as_u64() > Some(1_750_000))
        })?;
        wait_for_setting(&fleet[viewer], WEIR, "monthly-budget", "2GB")?;
        wait_for_setting(&fleet[viewer], WEIR, "hold-back", "2 patterns")?;
    }
    gateway.stop();
    configure(gateway, "sync-interval = '10m'")?;
    gateway.sync()?;
    wait_for_setting(&fleet[ADA], WEIR, "sync-interval", "10m")
}

#[test]
fn an_order_reaches_a_gateway_whose_budget_is_spent_and_its_backlog_then_drains() -> Result<()> {
    let fleet = enrolled(2, 3)?;
    start_all_but_gateways(&fleet)?;
    for gateway in fleet.of(Role::Gateway) {
        configure(gateway, "monthly-budget = '300kB'")?;
        put_many(gateway, "level", 40, 29_000)?;
        gateway.start()?;
        gateway.wait_for("the budget to be spent", |status| status.has_alert("budget_spent"))?;
        wait_for_key(&fleet[ADA], gateway.name())?;
    }
    // One stays running, and the other runs only for each `sync`.
    fleet[FORD].stop();
    let order = give(&fleet[ADA], &["set", "gateway-*", "monthly-budget=50MB"])?;
    fleet[WEIR].wait_for("the drain", |status| status.objects.unreplicated == 0)?;
    assert_eq!(fleet[FORD].sync()?.objects.unreplicated, 0);
    fleet[WEIR].kill();
    fleet[WEIR].start()?;
    for gateway in [WEIR, FORD] {
        assert_eq!(budget(&fleet[gateway])?, Some(50_000_000));
        wait_for_state(&fleet[ADA], gateway, &order, "applied")?;
        wait_until("its report", || {
            Ok(member(&fleet[ADA], gateway).unwrap()["report"]["budget"] == 50_000_000)
        })?;
    }
    give(&fleet[ADA], &["set", WEIR, "monthly-budget=default"])?;
    fleet[WEIR].wait_for("its own budget again", |status| status.has_alert("budget_spent"))?;
    wait_for_state(&fleet[ADA], WEIR, &order, "replaced")
}

#[test]
fn an_order_releases_rows_that_were_being_gathered_and_changes_what_is_held_back() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway, logger) = (&fleet[ADA], &fleet[WEIR], fleet.root().join("logger"));
    fs::create_dir(&logger)?;
    configure(gateway, &format!("watch = {logger:?}\nwatch-interval = '100ms'\nwatch-gather-for = '20h'"))?;
    fleet.start_all()?;
    let mut log = fs::File::create(logger.join("level.csv"))?;
    let has_rows = |rows: &[u8]| {
        wait_until("the rows", || Ok(ada.get("gateway-0/level.csv").is_ok_and(|it| it == rows)))
    };
    log.write_all(b"1,1.42\n")?;
    has_rows(b"1,1.42\n")?;
    log.write_all(b"2,1.57\n")?;
    gateway.wait_for("the row to be held", |status| status.objects.unreplicated == 1)?;

    let order = give(
        ada,
        &["set", WEIR, "watch-gather-for=0s", "hold-back=*.jpg", "hold-back=*.raw", "--for", "3d"],
    )?;
    has_rows(b"1,1.42\n2,1.57\n")?;
    log.write_all(b"3,2.90\n")?;
    has_rows(b"1,1.42\n2,1.57\n3,2.90\n")?;

    wait_for_setting(ada, WEIR, "hold-back", "*.jpg,*.raw")?;
    gateway.put("bank.raw", b"reeds")?;
    gateway.sync_all_but_held_back()?;
    assert_eq!(status_number(gateway, "/objects/held_back")?, 1);
    give(ada, &["orders", "--cancel", &order])?;
    wait_until("the picture", || Ok(ada.get("gateway-0/bank.raw").is_ok()))?;
    wait_for_state(ada, WEIR, &order, "cancelled")?;
    wait_for_setting(ada, WEIR, "watch-gather-for", "20h")
}

#[test]
fn an_order_declares_a_log_whose_tables_then_stay_listed() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway, logger) = (&fleet[ADA], &fleet[WEIR], fleet.root().join("logger"));
    fs::create_dir(&logger)?;
    configure(gateway, &format!("watch = {logger:?}\nwatch-interval = '100ms'"))?;
    fleet.start_all()?;
    wait_for_key(ada, WEIR)?;
    let order = give(ada, &["set", WEIR, "watch-logs=day.csv"])?;
    wait_for_state(ada, WEIR, &order, "applied")?;
    for day in ["2027-01-01,1.42\n", "2027-01-02,1.57\n"] {
        fs::write(logger.join("day.csv"), day)?;
        gateway.sync()?;
    }
    assert_eq!(lines(ada, &["ls", "gateway-0/day"])?.len(), 2);
    Ok(())
}

#[test]
fn an_order_for_a_while_ends_with_no_link_and_no_clock_and_the_one_before_holds_again() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    set_clock(gateway, "@1970-01-02 00:00:00");
    // So the order's time cannot run out on its way, however busy this machine is.
    set_clock(ada, "+1h");
    fleet.start_all()?;
    give(ada, &["set", WEIR, "monthly-budget=1GB"])?;
    let order = give(ada, &["set", WEIR, "monthly-budget=none", "--for", "4s"])?;
    wait_until("the order", || Ok(lines(gateway, &["orders"]).unwrap().len() == 2))?;
    fleet.of(Role::Archive).for_each(|archive| archive.kill());
    wait_for_state(gateway, WEIR, &order, "expired")?;
    assert_eq!(budget(gateway)?, Some(1_000_000_000));
    Ok(())
}

#[test]
fn a_laptop_whose_clock_is_ahead_does_not_prolong_an_order() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    set_clock(ada, "+1y");
    start_all_but_gateways(&fleet)?;
    gateway.sync()?;
    wait_for_key(ada, WEIR)?;
    give(ada, &["set", WEIR, "monthly-budget=9GB", "--for", "3d"])?;
    for (clock, expected) in [("+0d", Some(9_000_000_000)), ("+2d", Some(9_000_000_000)), ("+4d", None)] {
        set_clock(gateway, clock);
        gateway.sync()?;
        assert_eq!(budget(gateway)?, expected, "{clock}");
    }
    Ok(())
}

#[test]
fn a_gateway_that_was_off_for_days_gets_what_still_stands_with_every_laptop_shut() -> Result<()> {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    wait_for_key(ada, WEIR)?;
    gateway.kill();
    ada.stop();
    note_arrivals(&fleet, WEIR)?;
    let flood = give(ada, &["set", WEIR, "sync-interval=1m", "--for", "3d"])?;
    // More than an archive hands over at once.
    for megabytes in 1..=20 {
        give_offline(ada, &["set", WEIR, &format!("monthly-budget={megabytes}00MB")])?;
    }
    for (name, contents) in [("z.cr1", "old"), ("z.cr1", "new"), ("a.dat", "table")] {
        give_offline(ada, &["send", WEIR, &file(&fleet, name, contents.as_bytes())?])?;
    }
    ada.sync()?;
    wait_for_state(ada, WEIR, &flood, "waiting: the gateway has not fetched it")?;

    // Five days pass, and the gateway's own clock stands still while it is off.
    for archive in fleet.of(Role::Archive) {
        archive.kill();
        set_clock(archive, "+5d");
    }
    fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
    gateway.start()?;
    wait_until("both files", || Ok(arrivals(&fleet, WEIR).len() >= 2))?;
    assert_eq!(arrivals(&fleet, WEIR), ["z.cr1:new", "a.dat:table"]);
    assert_eq!(budget(gateway)?, Some(2_000_000_000));
    wait_for_state(ada, WEIR, &flood, "expired: by the clock")?;
    wait_for_setting(ada, WEIR, "sync-interval", "1h")
}

#[test]
fn an_order_to_a_gateway_that_has_never_checked_in_goes_once_its_key_has_come() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    start_all_but_gateways(&fleet)?;
    ada.stop();
    let order = give(ada, &["set", WEIR, "monthly-budget=1GB"])?;
    give(ada, &["send", WEIR, &file(&fleet, "logger.cr1", b"BeginProg")?])?;
    wait_for_state(ada, WEIR, &order, "waiting: the gateway has to check in once")?;
    gateway.sync()?;
    wait_for_key(ada, WEIR)?;
    ada.sync()?;
    gateway.sync()?;
    assert_eq!(budget(gateway)?, Some(1_000_000_000));
    assert_eq!(inbox(gateway, "logger.cr1").unwrap(), b"BeginProg");
    Ok(())
}

#[test]
fn two_admins_at_once_settle_alike_everywhere_and_a_later_order_wins_whatever_the_clocks_say() -> Result<()> {
    let fleet = Fleet::running(BINARY, 2, 3, 2)?;
    let (ada, ben) = (&fleet[ADA], &fleet[BEN]);
    for admin in [ada, ben] {
        [WEIR, FORD].into_iter().try_for_each(|gateway| wait_for_key(admin, gateway))?;
        admin.stop();
    }
    fleet[FORD].stop();
    set_clock(ben, "+1y");
    let bens = give_offline(ben, &["set", "*", "monthly-budget=2GB"])?;
    let adas = give_offline(ada, &["set", "*", "monthly-budget=1GB", "sync-interval=5m"])?;
    // One gateway gets the winner first, and the other both together.
    ben.sync()?;
    wait_for_state(ben, WEIR, &bens, "applied")?;
    ada.sync()?;
    fleet[FORD].start()?;
    for gateway in [WEIR, FORD] {
        wait_for_state(ben, gateway, &adas, "applied: but another order sets monthly-budget")?;
        assert_eq!(budget(&fleet[gateway])?, Some(2_000_000_000));
    }
    give(ada, &["set", "*", "monthly-budget=3GB"])?;
    for gateway in [WEIR, FORD] {
        wait_for_state(ben, gateway, &bens, "overridden: another")?;
        assert_eq!(budget(&fleet[gateway])?, Some(3_000_000_000));
    }
    Ok(())
}

#[test]
fn a_cancellation_settles_alike_whether_or_not_a_gateway_had_the_order() -> Result<()> {
    let fleet = Fleet::running(BINARY, 2, 3, 1)?;
    let ada = &fleet[ADA];
    [WEIR, FORD].into_iter().try_for_each(|gateway| wait_for_key(ada, gateway))?;
    fleet[FORD].stop();
    give(ada, &["set", "*", "monthly-budget=1GB"])?;
    let second = give(ada, &["set", "*", "monthly-budget=5GB"])?;
    wait_for_state(ada, WEIR, &second, "applied")?;
    give(ada, &["orders", "--cancel", &second])?;
    for gateway in [WEIR, FORD] {
        fleet[gateway].sync()?;
        assert_eq!(budget(&fleet[gateway])?, None, "{gateway}");
    }
    Ok(())
}

#[test]
fn an_order_that_awaits_a_key_is_not_lost_behind_later_ones_that_are_cancelled() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    start_all_but_gateways(&fleet)?;
    ada.stop();
    give_offline(ada, &["set", WEIR, "monthly-budget=1GB"])?;
    for _ in 0..34 {
        give_offline(ada, &["orders", "--cancel", &give_offline(ada, &["set", WEIR, "sync-interval=1m"])?])?;
    }
    ada.sync()?;
    gateway.sync()?;
    wait_for_key(ada, WEIR)?;
    ada.sync()?;
    gateway.sync()?;
    assert_eq!(budget(gateway)?, Some(1_000_000_000));
    Ok(())
}

#[test]
fn a_bad_order_is_refused_as_it_is_typed_and_nothing_of_it_is_given() -> Result<()> {
    let mut fleet = enrolled(1, 3)?;
    let reader = fleet.add(Role::Analyst);
    fleet.admit(&fleet[ADA], std::slice::from_ref(&reader), false)?;
    let huge = file(&fleet, "huge", b"")?;
    fs::File::options().write(true).open(&huge)?.set_len((64 << 20) + 1)?;
    let (hidden, long) = (file(&fleet, ".profile", b"")?, format!("hold-back={}", "x".repeat(900)));
    for (words, code, said) in [
        (&["set", WEIR, "watch=/etc"][..], 2, "an order can set only"),
        (&["set", WEIR, "on-receive=reboot"], 2, "an order can set only"),
        (&["set", WEIR, "monthly-budget=lots"], 2, "expected a size"),
        (&["set", WEIR, "monthly-budget=1GB", "sync-interval=2d"], 2, "from 1s to 1h"),
        (&["set", WEIR, "sync-interval=1m", "sync-interval=2m"], 2, "given twice"),
        (&["set", WEIR, "hold-back=/etc/*"], 2, "expected names"),
        (&["set", WEIR, "hold-back=*.jpg,*.raw"], 2, "once for each pattern"),
        (&["set", WEIR], 2, "KEY=VALUE"),
        (&["set", WEIR, "sync-interval=1m", "--for", "0s"], 2, "at least 1s"),
        (&["set", WEIR, &long], 1, "too much for one order"),
        (&["set", WEIR, "gatewya-*", "sync-interval=1m"], 1, "no station matches"),
        (&["set", "archive-0", "sync-interval=1m"], 1, "only gateways take orders"),
        (&["send", WEIR, "missing.cr1"], 1, "cannot send missing.cr1"),
        (&["send", WEIR, &hidden], 2, "no dot or dash"),
        (&["send", WEIR, &huge], 1, "at most 64 MiB"),
        (&["orders", "--cancel", "0123456789"], 1, "no order 0123456789"),
    ] {
        let refused = refusal(&fleet[ADA], &[words, &["--sync-timeout", "0s"]].concat())?;
        assert!(refused.0 == code && refused.1.contains(said), "{words:?}: {refused:?}");
    }
    for other in [&reader, &fleet[WEIR], &fleet["archive-0"]] as [&blindmesh_lab::harness::Node; 3] {
        let refused = refusal(other, &["set", WEIR, "sync-interval=1m", "--sync-timeout", "0s"])?;
        assert!(refused.0 == 1 && refused.1.contains("on an admin's laptop"), "{refused:?}");
    }
    assert_eq!(lines(&fleet[ADA], &["orders", "--sync-timeout", "0s"])?.len(), 0);
    Ok(())
}

#[test]
fn a_replacement_takes_over_its_stations_open_settings_and_expectations_and_no_file() -> Result<()> {
    let mut fleet = enrolled(1, 3)?;
    fleet.enrol(Role::Analyst, 1)?;
    fleet.start_all()?;
    wait_for_key(&fleet[ADA], WEIR)?;
    wait_for_key(&fleet[BEN], WEIR)?;
    let budgeted = give(&fleet[ADA], &["set", WEIR, "monthly-budget=50MB"])?;
    wait_for_state(&fleet[BEN], WEIR, &budgeted, "applied")?;
    lines(&fleet[ADA], &["expect", WEIR, "--within", "5h"])?;
    fleet[WEIR].kill();
    let paced = give(&fleet[BEN], &["set", WEIR, "sync-interval=10m"])?;
    let cancelled = give(&fleet[ADA], &["set", WEIR, "monthly-budget=7MB", "--for", "3d"])?;
    lines(&fleet[ADA], &["orders", "--cancel", &cancelled])?;
    give(&fleet[ADA], &["send", WEIR, &file(&fleet, "logger.cr1", b"old")?])?;

    // The other admin is away until the station's second replacement.
    fleet[BEN].stop();
    let mut last = WEIR.to_owned();
    for _ in 0..2 {
        let heir = fleet.add(Role::Gateway);
        fleet[ADA].remove(&last, &["--not-stolen", "--unclosed"])?;
        fleet[ADA].kill();
        fleet.admit_with(&fleet[ADA], std::slice::from_ref(&heir), &["--replaces", &last])?;
        fleet[ADA].start()?;
        heir.start()?;
        wait_until("the station's budget", || Ok(budget(&heir).unwrap() == Some(50_000_000)))?;
        last = heir.name().to_owned();
    }
    fleet[BEN].start()?;
    wait_for_setting(&fleet[ADA], &last, "sync-interval", "10m")?;
    let orders = lines(&fleet[last.as_str()], &["orders"])?;
    assert_eq!(Vec::from_iter(orders.iter().map(|it| &it["order"])), [&budgeted, &paced]);
    assert_eq!(lines(&fleet[ADA], &["stations"])?[0]["limit_s"], 5 * 3600);

    lines(&fleet[ADA], &["orders", "--cancel", &budgeted])?;
    Ok(wait_until("its own budget again", || Ok(budget(&fleet[last.as_str()]).unwrap().is_none()))?)
}
