//! A laptop lists only the stations that it reads. What it has not read is still counted, found, trusted and missed.

use serde_json::Value;

use crate::field::*;
use crate::pins::{succeed, with_no_link};

/// Two gateways that have each sent three batches, and an admin that has synced since, and read nothing.
fn unread_mesh() -> Result<Fleet> {
    let mut mesh = mesh()?;
    mesh.enrol(Role::Gateway, 1)?;
    mesh["analyst-0"].sync()?;
    for gateway in mesh.of(Role::Gateway) {
        (0..3).try_for_each(|number| gateway.put_replicated(&format!("day-{number}"), b"1.42").map(drop))?;
    }
    mesh["analyst-0"].sync()?;
    Ok(mesh)
}

/// The names that a laptop which is not running has on its own disk.
fn names_at_hand(laptop: &Node) -> Result<Vec<String>> {
    let mut names = Vec::new();
    let words = ["ls", "--names", "--stale", "--no-wait"];
    laptop.each_line(&words, |line: Value| names.push(line["name"].as_str().unwrap().to_owned()))?;
    Ok(names)
}

fn suspects_on(archive: &Node) -> Result<u64> {
    Ok(archive.wait_for("the removal", |status| status.roster.removed > 0)?.objects.suspect)
}

/// Runs an admin's command while no archive is up.
fn offline(mesh: &Fleet, words: &[&str]) -> Result<std::process::Output> {
    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    let output = attempt(&mesh["analyst-0"], &[words, &["--yes", "--sync-timeout", "0s"]].concat())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh["analyst-0"].sync().map(|_| output)
}

#[test]
fn a_laptop_lists_only_the_station_that_it_reads_and_still_counts_and_digests_all() -> Result<()> {
    let mesh = unread_mesh()?;
    let laptop = &mesh["analyst-0"];
    assert_eq!(laptop.get("gateway-1/day-0")?, b"1.42");
    let (synced, archive) = (laptop.sync()?, mesh["archive-0"].sync()?);
    for status in [synced, laptop.status()?] {
        assert_eq!((status.objects.known, &status.objects.digest), (6, &archive.objects.digest));
    }
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    assert_eq!(names_at_hand(laptop)?, ["gateway-1/day-0", "gateway-1/day-1", "gateway-1/day-2"]);
    Ok(())
}

#[test]
fn an_id_is_found_in_a_station_that_was_never_read() -> Result<()> {
    let mesh = unread_mesh()?;
    let (laptop, ids) = (&mesh["analyst-0"], mesh["archive-0"].ls()?);
    succeed(laptop, &["retract", &ids[0].id.to_string()])?;
    let (bytes, warnings) = laptop.get_with_warnings(ids[0].id)?;
    assert!(bytes == b"1.42" && warnings.contains("retracted"), "{warnings}");
    Ok(())
}

#[test]
fn a_running_laptop_keeps_a_pin_up_to_date_and_reads_the_rest_without_waiting_for_news() -> Result<()> {
    let mesh = unread_mesh()?;
    let laptop = &mesh["analyst-0"];
    laptop.start()?;
    succeed(laptop, &["pin", "gateway-0/"])?;
    mesh.of(Role::Gateway).try_for_each(|gateway| gateway.put_replicated("day-3", b"1.57").map(drop))?;
    wait_until("the pin to grow", || Ok(laptop.json::<Value>(&["pin"])?["objects"] == 4))?;
    laptop.wait_for("both objects", |status| status.objects.known == 8)?;
    assert_eq!(attempt(laptop, &["get", "--stale", "--no-wait", "gateway-1/day-3"])?.stdout, b"1.57");
    assert_eq!(with_no_link(&mesh, laptop, "gateway-0/day-3").as_deref(), Some(&b"1.57"[..]));
    Ok(())
}

#[test]
fn a_removal_trusts_what_the_archives_have_without_reading_it() -> Result<()> {
    let mesh = unread_mesh()?;
    let laptop = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("day-3", b"1.57")?;
    laptop.remove("gateway-0", &["--not-stolen", "--unclosed"])?;
    assert_eq!((suspects_on(&mesh["archive-0"])?, laptop.sync()?.objects.suspect), (0, 0));
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    assert!(names_at_hand(laptop)?.is_empty());
    Ok(())
}

#[test]
fn a_removal_with_no_link_trusts_the_runs_of_the_last_sync_and_nothing_later() -> Result<()> {
    let mesh = unread_mesh()?;
    let laptop = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("day-2", b"forged")?;
    assert!(offline(&mesh, &["remove", "gateway-0"])?.status.success());
    assert_eq!((suspects_on(&mesh["archive-0"])?, laptop.sync()?.objects.suspect), (1, 1));
    for name in ["gateway-0/day-0", "gateway-0/day-2"] {
        assert_eq!(attempt(laptop, &["get", "--stale", name])?.stdout, b"1.42");
    }
    Ok(())
}

#[test]
fn a_removal_trusts_what_is_announced_though_all_that_hold_it_are_dark() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 7, 1)?;
    let (gateway, laptop, photo) = (&mesh["gateway-0"], &mesh["analyst-0"], noise_bytes(0, 8 * MIB));
    let archives = Vec::from_iter(mesh.of(Role::Archive));
    let (holders, others) = archives.split_at(3);
    gateway.put_replicated("level", b"1.42")?;
    mesh.converge()?;
    laptop.stop();
    others.iter().for_each(|archive| _ = archive.stop());
    gateway.put("photo", &photo)?;
    gateway.wait_for("three receipts", |status| status.objects.unreplicated == 0)?;
    others.iter().for_each(|archive| archive.set_flags(["--rate-limit", "50kB"]));
    others.iter().try_for_each(|archive| archive.start())?;
    wait_until("it to be announced", || Ok(exit_code(gateway, &["sync"])? == 0))?;
    gateway.kill();
    holders.iter().for_each(|archive| archive.kill());
    assert!(others.iter().all(|archive| archive.status().is_ok_and(|status| status.objects.held == 1)));

    attempt(laptop, &["remove", "gateway-0", "--yes", "--not-stolen", "--unclosed"])?;
    holders.iter().try_for_each(|archive| archive.start())?;
    assert_eq!(suspects_on(holders[0])?, 0);
    Ok(())
}

#[test]
fn a_cutoff_with_no_link_is_refused_if_it_would_make_unread_history_suspect() -> Result<()> {
    let mesh = unread_mesh()?;
    let refused = offline(&mesh, &["remove", "gateway-0", "--trust-before", "0s"])?;
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("has not read all"), "{said}");
    assert_eq!(mesh["analyst-0"].status()?.roster.removed, 0);
    Ok(())
}

#[test]
fn a_laptop_that_was_shut_misses_what_every_archive_has_lost_though_it_never_read_that() -> Result<()> {
    let mesh = unread_mesh()?;
    let laptop = &mesh["analyst-0"];
    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    let images = mesh.of(Role::Archive).map(|it| Image::of(it)).collect::<Result<Vec<_>>>()?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh["gateway-0"].put_replicated("day-2", b"1.57")?;
    laptop.sync()?;

    mesh.of(Role::Archive).zip(&images).try_for_each(|(archive, image)| image.restore(archive))?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    assert_eq!(laptop.sync()?.objects.below_three, 1);
    assert_eq!(exit_code(laptop, &["get", "gateway-0/day-2"])?, UNHEALTHY);
    assert_eq!(laptop.get("gateway-1/day-2")?, b"1.42");
    Ok(())
}

#[test]
fn a_lazy_read_gives_what_the_whole_catalog_does_across_a_fork_a_retraction_and_a_theft() -> Result<()> {
    let mut mesh = unread_mesh()?;
    let laptops = mesh.enrol(Role::Analyst, 2)?;
    let ([lazy, full], admin) = (&laptops[..], &mesh["analyst-0"]) else { unreachable!() };
    full.set_flags(["--keep", "catalog"]);
    [lazy, full].into_iter().try_for_each(|laptop| laptop.start())?;
    // What it reads now is out of date by the end.
    lazy.get("gateway-1/day-0")?;

    let (restored, stolen) = (&mesh["gateway-0"], &mesh["gateway-1"]);
    let image = Image::of(restored)?;
    restored.put_replicated("day-0", b"one card")?;
    image.restore(restored)?;
    restored.put_replicated("day-0", b"the other")?;
    let wrong = restored.put_replicated("day-1", b"wrong")?;
    succeed(admin, &["retract", &wrong.id.to_string()])?;
    let honest = stolen.put_replicated("day-0", b"honest")?;
    stolen.put_replicated("day-1", b"forged")?;
    admin.remove("gateway-1", &["--trust-through", &honest.id.to_string()])?;

    mesh.converge()?;
    let (ours, theirs) = (lazy.sync()?.objects, full.sync()?.objects);
    assert_eq!((ours.known, ours.suspect, ours.digest), (11, theirs.suspect, theirs.digest));
    let names = (0..2).flat_map(|gateway| (0..4).map(move |day| format!("gateway-{gateway}/day-{day}")));
    let mut warned = 0;
    for name in names {
        for words in [&["get", &name][..], &["get", "--stale", &name]] {
            let (ours, theirs) = (attempt(lazy, words)?, attempt(full, words)?);
            assert_eq!(ours, theirs, "{words:?}");
            warned += usize::from(!ours.stdout.is_empty() && !ours.stderr.is_empty());
        }
    }
    assert!(warned >= 2, "neither the fork nor the theft was warned of");
    Ok(())
}
