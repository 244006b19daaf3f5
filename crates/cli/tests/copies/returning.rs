//! Machines that come back with an empty disk, an old one, or another's.

use blindmesh_lab::harness::{self, Id, Node, Role, wait_until};
use blindmesh_sync::State;

use crate::Result;
use crate::mesh::*;

const OBJECT: usize = 16 * KIB;

/// Fills three archives, with a chance to take an image early on. The gateway is then gone for good.
fn filled(early: impl FnOnce(&Mesh) -> Result) -> Result<(Mesh, Vec<Id>)> {
    let mesh = Mesh::running(1, 3)?;
    replicate(&mesh["gateway-1"], 0..100, OBJECT)?;
    mesh.converge()?;
    early(&mesh)?;
    mesh.start_all()?;
    let ids = replicate(&mesh["gateway-1"], 100..2100, OBJECT)?;
    mesh.converge()?;
    mesh["gateway-1"].wipe()?;
    Ok((mesh, ids))
}

/// Whether a read worked. If not, it must have blamed the node, and not the object.
fn is_read(outcome: harness::Result<Vec<u8>>, is_right: impl FnOnce(&[u8]) -> bool) -> bool {
    match outcome {
        Ok(bytes) => assert!(is_right(&bytes)),
        Err(error) => {
            let words = error.to_string();
            assert!(["behind", "catching up", "no archive"].iter().any(|it| words.contains(it)), "{words}");
            return false;
        }
    }
    true
}

fn archive_refills(mesh: &Mesh, lost: &[Id]) -> Result {
    let (archive, last) = (&mesh["archive-0"], *lost.last().unwrap());
    let peers = ["archive-1", "archive-2"];
    let sent = peers.map(|peer| mesh.link(peer).traffic().sent);
    mesh.throttle("archive-0", Some(64 * KIB));
    mesh.under_load(|| {
        archive.start()?;
        // It is live, and it once signed for them all.
        for witness in ["archive-1", "analyst-0"] {
            wait_for(&mesh[witness], "its receipts to stop counting", |status| {
                status.holders.live == 3
                    && below_three(status, "gateway-1") > 1000
                    && alert(status, "below_three").is_some()
            })?;
        }
        assert_eq!(status(archive)?.state, State::CatchingUp);
        assert!(!is_read(archive.get_raw(last), |_| true));

        mesh.throttle("archive-0", None);
        wait_for(archive, "the refill", |status| status.state == State::Ready)?;
        let disk = mesh.on_disk("archive-0")?;
        assert!(lost.iter().all(|id| disk.contains(id)), "it was ready too soon");
        wait_for_copies(&mesh["analyst-0"], lost, 3)
    })?;
    for (peer, before) in peers.into_iter().zip(sent) {
        let share = (mesh.link(peer).traffic().sent - before) as usize;
        assert!(share > lost.len() * OBJECT / 10, "{peer} sent only {share} bytes");
    }
    Ok(())
}

#[test]
fn an_archive_that_returns_empty_stops_counting_and_refills_from_several_peers() -> Result {
    let (mesh, ids) = filled(|_| Ok(()))?;
    mesh["archive-0"].wipe()?;
    archive_refills(&mesh, &ids)
}

#[test]
fn one_producers_history_is_fetched_in_several_stripes_at_once() -> Result {
    let (mesh, ids) = filled(|_| Ok(()))?;
    mesh["archive-0"].wipe()?;
    let peers = ["archive-1", "archive-2"];
    peers.iter().for_each(|peer| mesh.throttle(peer, Some(2 * MIB)));
    mesh["archive-0"].start()?;
    // Only requests that are open side by side can leave a hole.
    wait_until("two stripes", || {
        let disk = mesh.on_disk("archive-0").unwrap_or_default();
        assert!(!ids.iter().all(|id| disk.contains(id)), "it was fetched from one peer at a time");
        Ok(ids.windows(2).any(|pair| !disk.contains(&pair[0]) && disk.contains(&pair[1])))
    })?;
    mesh.wait_until_on_disk("archive-0", &ids)
}

#[test]
fn an_archive_that_returns_from_an_old_image_stops_counting_and_refills() -> Result {
    let (mesh, ids) = filled(|mesh| mesh.take_image("archive-0"))?;
    mesh.restore_image("archive-0")?;
    archive_refills(&mesh, &ids)
}

fn analyst_catches_up(mesh: &Mesh, last: Id) -> Result {
    let analyst = &mesh["analyst-0"];
    let reads = || {
        let is_right = |bytes: &[u8]| bytes == contents(2099, OBJECT);
        is_read(analyst.get("gateway-1/2099"), is_right) & is_read(analyst.get(last), is_right)
    };
    mesh.under_load(|| {
        mesh.link("analyst-0").disconnect();
        analyst.start()?;
        assert_eq!(status(analyst)?.state, State::CatchingUp);
        assert!(!reads());
        mesh.throttle("analyst-0", Some(100 * KIB));
        mesh.link("analyst-0").connect();
        wait_until("a read", || Ok(reads()))?;
        wait_for(analyst, "the catalog", |status| status.state == State::Ready)?;
        assert_eq!(analyst.ls()?.iter().filter(|line| line.producer == "gateway-1").count(), 2100);
        Ok(())
    })
}

#[test]
fn an_analyst_that_returns_empty_never_denies_that_an_object_exists() -> Result {
    let (mesh, ids) = filled(|_| Ok(()))?;
    mesh["analyst-0"].wipe()?;
    analyst_catches_up(&mesh, *ids.last().unwrap())
}

#[test]
fn an_analyst_that_returns_from_an_old_image_never_denies_that_an_object_exists() -> Result {
    let (mesh, ids) = filled(|mesh| mesh.take_image("analyst-0"))?;
    mesh.restore_image("analyst-0")?;
    analyst_catches_up(&mesh, *ids.last().unwrap())
}

/// Every one of these is listed once, and three archives have it.
fn assert_kept(mesh: &Mesh, ids: &[Id]) -> Result {
    mesh.of(Role::Archive).try_for_each(|archive| mesh.wait_until_on_disk(archive.name(), ids))?;
    wait_for_copies(&mesh["analyst-0"], ids, 3)?;
    let listed = mesh["analyst-0"].ls()?;
    assert_eq!(listed.iter().filter(|line| line.producer == "gateway-1").count(), ids.len());
    Ok(())
}

/// Some history that is replicated, and a backlog that is not.
fn with_history_and_backlog(gateway: &Node) -> Result<Vec<Id>> {
    let mut ids = replicate(gateway, 0..200, OBJECT)?;
    gateway.stop();
    ids.extend(save(gateway, 200..500, OBJECT)?);
    Ok(ids)
}

#[test]
fn a_gateway_restored_from_an_old_image_loses_nothing_and_sends_no_history_again() -> Result {
    let mesh = Mesh::running(1, 3)?;
    let gateway = &mesh["gateway-1"];
    mesh.under_load(|| {
        let mut ids = with_history_and_backlog(gateway)?;
        mesh.take_image("gateway-1")?;
        gateway.start()?;
        ids.extend(replicate(gateway, 500..600, OBJECT)?);
        mesh.restore_image("gateway-1")?;

        let sent = mesh.link("gateway-1").traffic().sent;
        ids.extend(save(gateway, 600..610, OBJECT)?);
        gateway.start()?;
        gateway.sync()?;
        assert_kept(&mesh, &ids)?;
        let sent = (mesh.link("gateway-1").traffic().sent - sent) as usize;
        assert!(sent < 20 * OBJECT, "ten new objects cost {sent} bytes");
        Ok(())
    })
}

#[test]
fn a_gateway_and_its_clone_both_lose_nothing_and_send_no_history_again() -> Result {
    let mut mesh = Mesh::running(1, 3)?;
    let mut ids = with_history_and_backlog(&mesh["gateway-1"])?;
    let clone = mesh.clone_gateway("gateway-1")?;
    mesh.under_load(|| {
        mesh["gateway-1"].start()?;
        mesh["gateway-1"].sync()?;
        mesh[&clone].start()?;
        for round in 0..5 {
            for (name, first) in [("gateway-1", 1000 + 2 * round), (&clone, 2000 + 2 * round)] {
                ids.extend(save(&mesh[name], first..first + 2, OBJECT)?);
            }
        }
        mesh["gateway-1"].sync()?;
        mesh[&clone].sync()?;
        assert_kept(&mesh, &ids)?;
        let sent = mesh.link(&clone).traffic().sent as usize;
        assert!(sent < 20 * OBJECT, "ten new objects cost {sent} bytes");
        assert_eq!(mesh["analyst-0"].get("gateway-1/2009")?, contents(2009, OBJECT));
        Ok(())
    })
}

#[test]
fn a_wiped_gateway_saves_offline_and_publishes_only_once_it_has_caught_up() -> Result {
    let mesh = Mesh::running(1, 3)?;
    let gateway = &mesh["gateway-1"];
    mesh.under_load(|| {
        let mut ids = replicate(gateway, 0..100, OBJECT)?;
        gateway.wipe()?;
        ["archive-1", "archive-2"].iter().for_each(|name| mesh[name].kill());
        let later = save(gateway, 100..200, OBJECT)?;
        gateway.start()?;
        assert_eq!(exit_code(gateway, &["sync", "--timeout", "3s"])?, Some(1));
        assert_eq!(status(gateway)?.state, State::CatchingUp);
        assert!(!mesh.on_disk("archive-0")?.contains(&later[0]));

        mesh.start_all()?;
        gateway.sync()?;
        ids.extend(later);
        assert_kept(&mesh, &ids)
    })
}

/// What an admin has to do once half of the archives are out.
fn restate(mesh: &Mesh) -> Result {
    let (analyst, phrase) = (&mesh["analyst-0"], mesh.root().join("phrase"));
    std::fs::write(&phrase, mesh.recovery_phrase())?;
    let mut command = analyst.command(["recover", "restate", "--yes"]);
    command.arg("--phrase-file").arg(phrase);
    Ok(analyst.output(command).map(drop)?)
}

#[test]
fn with_one_archive_left_an_admin_removes_the_dead_and_refills_new_ones() -> Result {
    let mut mesh = Mesh::running(1, 4)?;
    let ids = replicate(&mesh["gateway-1"], 0..500, OBJECT)?;
    mesh.converge()?;
    let dead = ["archive-1", "archive-2", "archive-3"];
    dead.iter().chain(&["gateway-1"]).try_for_each(|name| mesh[name].wipe())?;
    // The survivors restart, so that none of them has heard from enough archives.
    for name in ["archive-0", "analyst-0", BUSY] {
        mesh[name].kill();
        mesh[name].start()?;
    }
    let waiting = save(&mesh[BUSY], 0..100, OBJECT)?;
    dead.iter().try_for_each(|name| mesh["analyst-0"].remove(name, &["--force", "--sync-timeout=1s"]))?;
    restate(&mesh)?;
    mesh.admit(Role::Archive, 2)?;
    mesh.under_load(|| {
        for name in ["archive-4", "archive-5"] {
            mesh[name].start()?;
            mesh.wait_until_on_disk(name, &ids)?;
        }
        mesh[BUSY].sync()?;
        wait_for_copies(&mesh["analyst-0"], &[&ids[..], &waiting].concat(), 3)?;
        wait_for(&mesh["archive-0"], "the alerts to clear", |status| status.alerts.is_empty()).map(drop)
    })?;
    mesh["archive-0"].wipe()?;
    // The three that died could have had a later version, and the gateway can no longer say.
    assert_eq!(mesh["analyst-0"].get_doubted("gateway-1/499")?, contents(499, OBJECT));
    mesh["analyst-0"].output(mesh["analyst-0"].command(["write-off", "gateway-1", "--yes"]))?;
    assert_eq!(mesh["analyst-0"].get("gateway-1/499")?, contents(499, OBJECT));
    Ok(())
}

/// Of six archives, only the three that are now dead have a file's latest version. The rest never heard of it.
fn with_a_version_on_three_dead_archives() -> Result<Mesh> {
    let mesh = Mesh::running(1, 6)?;
    replicate(&mesh["gateway-1"], 0..1, 100)?;
    mesh.converge()?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    let near = ["archive-0", "archive-1", "archive-2", "analyst-0", BUSY];
    let far = ["archive-3", "archive-4", "archive-5", "gateway-1"];
    mesh.separate(&near, &far);
    save(&mesh["gateway-1"], 0..1, 200)?;
    mesh["gateway-1"].sync_without_quorum()?;
    far.iter().for_each(|name| mesh[name].kill());
    Ok(mesh)
}

#[test]
fn one_of_three_dark_archives_is_not_removed_without_force() -> Result {
    let mesh = with_a_version_on_three_dead_archives()?;
    let refusal = mesh["analyst-0"].remove("archive-3", &["--sync-timeout=3s"]).unwrap_err();
    assert!(refusal.to_string().contains("cannot be counted"), "{refusal}");
    Ok(())
}

#[test]
fn nor_are_the_last_two_once_the_first_has_been_forced_out() -> Result {
    let mesh = with_a_version_on_three_dead_archives()?;
    let analyst = &mesh["analyst-0"];
    analyst.remove("archive-3", &["--force", "--sync-timeout=3s"])?;
    for name in ["archive-0", "archive-1", "archive-2"] {
        mesh[name].wait_for("the removal", |status| status.roster.removed == 1)?;
    }
    let refusal = analyst.remove("archive-4", &["--sync-timeout=3s"]).unwrap_err();
    assert!(refusal.to_string().contains("cannot be counted"), "{refusal}");
    Ok(())
}

#[test]
fn reads_do_not_vouch_while_those_that_shared_with_a_removed_archive_are_dark() -> Result {
    let mesh = with_a_version_on_three_dead_archives()?;
    let analyst = &mesh["analyst-0"];
    let is_vouched_for = || -> harness::Result<bool> {
        let read = analyst.command(["get", "gateway-1/0"]).output().expect("the program runs");
        let warning = String::from_utf8_lossy(&read.stderr);
        Ok(read.status.success() && (warning.is_empty() || warning.contains("You still have all")))
    };
    for (removed, count) in [("archive-3", 1), ("archive-4", 2)] {
        analyst.remove(removed, &["--force", "--sync-timeout=3s"])?;
        for name in ["archive-0", "archive-1", "archive-2"] {
            mesh[name].wait_for("the removal", |status| status.roster.removed == count)?;
        }
        assert!(!is_vouched_for()?, "after {removed}");
    }
    analyst.remove("archive-5", &["--force", "--sync-timeout=3s"])?;
    assert!(!is_vouched_for()?, "half of the list is gone");
    restate(&mesh)?;
    wait_until("the list to settle", || Ok(analyst.put_replicated("note", b"1").is_ok()))?;
    assert!(!is_vouched_for()?, "the latest version went with those three");
    analyst.output(analyst.command(["write-off", "gateway-1", "--yes"]))?;
    wait_until("a sure read", is_vouched_for)?;
    // All is settled now, so a dark archive costs no answer.
    ["archive-0", "archive-1", "archive-2"].iter().try_for_each(|name| mesh[name].sync().map(drop))?;
    mesh["archive-2"].kill();
    assert!(is_vouched_for()?);
    Ok(())
}

#[test]
fn a_restart_does_not_end_the_doubt_of_what_two_removed_archives_shared_with_a_dark_one() -> Result {
    let mesh = with_a_version_on_three_dead_archives()?;
    let analyst = &mesh["analyst-0"];
    analyst.remove("archive-3", &["--force", "--sync-timeout=3s"])?;
    analyst.remove("archive-4", &["--force", "--sync-timeout=3s"])?;
    for name in ["archive-0", "archive-1", "archive-2"] {
        mesh[name].wait_for("the removals", |status| status.roster.removed == 2)?;
    }
    for name in ["archive-0", "archive-1"] {
        mesh[name].kill();
        mesh[name].start()?;
        let sync = mesh[name].command(["sync", "--timeout=5s"]).output().expect("the program runs");
        assert!(!sync.status.success(), "{name} takes itself for whole");
    }
    let read = analyst.command(["get", "gateway-1/0"]).output().expect("the program runs");
    let warning = String::from_utf8_lossy(&read.stderr);
    assert!(!warning.is_empty() && !warning.contains("You still have all"), "{read:?}");
    Ok(())
}

#[test]
fn an_emptied_archive_does_not_end_the_doubt_of_what_it_shared_with_a_removed_and_a_dark_one() -> Result {
    let mesh = with_a_version_on_three_dead_archives()?;
    let analyst = &mesh["analyst-0"];
    analyst.remove("archive-3", &["--force", "--sync-timeout=3s"])?;
    mesh["archive-4"].wipe()?;
    mesh.heal();
    mesh["archive-4"].start()?;
    wait_for(&mesh["archive-4"], "it to miss the third", |status| alert(status, "cannot_vouch").is_some())?;
    let read = analyst.command(["get", "gateway-1/0"]).output().expect("the program runs");
    assert!(String::from_utf8_lossy(&read.stderr).contains("archives are dark"), "{read:?}");

    mesh["archive-5"].start()?;
    mesh["archive-4"].sync()?;
    assert_eq!(analyst.get("gateway-1/0")?, contents(0, 200));
    Ok(())
}
