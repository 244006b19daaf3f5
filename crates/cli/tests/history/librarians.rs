//! Manifests and repacks, and the librarians that forge them, hide things in them, or are stolen.

use std::{fs, io};

use blindmesh_node::{Desk, SheetLock};
use blindmesh_seal::Filing;
use futures_util::future::BoxFuture;

use crate::*;

const DAY_TWO: &str = "gateway-0/2026/01/02.csv";

/// Saves what a librarian would, once a thief has changed it.
struct Tampering(blindmesh_node::Node, fn(&mut [u8]));

impl Desk for Tampering {
    fn save(
        &self,
        mut bytes: Vec<u8>,
        filing: Filing,
        lock: Option<SheetLock>,
    ) -> BoxFuture<'_, io::Result<(ObjectId, u64)>> {
        if let Some(lock) = lock {
            self.1(&mut bytes);
            bytes = lock.close(bytes, true);
        }
        Box::pin(async move {
            let mut upload = self.0.upload().unwrap();
            upload.write(&bytes).await.unwrap();
            let saved = upload
                .finish(Meta { filing: Some(filing), ..Meta::named("library") })
                .await
                .unwrap()
                .await
                .unwrap();
            Ok((saved.id, saved.position))
        })
    }
}

/// A second admin, which is a librarian.
pub fn new_librarian(fleet: &mut Fleet) -> Result<Arc<Node>> {
    let librarian = fleet.add(Role::Analyst);
    fleet.admit(&fleet["analyst-0"], std::slice::from_ref(&librarian), true)?;
    run(&fleet["analyst-0"], &["librarian", "appoint", librarian.name()])?;
    Ok(librarian)
}

fn tamper(librarian: &Node, change: fn(&mut [u8])) -> Result {
    as_node(librarian, async |node| {
        Ok(node.reader()?.update_library(Arc::new(Tampering(node.clone(), change))).await?)
    })
    .map(drop)
}

/// If these are a leaf's bytes: where each of its batches ends, and where that one's keys do.
fn ends_in_leaf(bytes: &[u8]) -> Option<Vec<(usize, usize)>> {
    let mut cbor = minicbor::Decoder::new(bytes);
    let (_version, _fields, count) = (cbor.u8().ok()?, cbor.array().ok()?, cbor.array().ok()??);
    let mut end = |is_batch: bool| {
        is_batch.then(|| cbor.array());
        cbor.bytes().ok().map(|_| cbor.position())
    };
    (0..count).map(|_| end(true).zip(end(false))).collect()
}

/// Spoils the key of each leaf's last object, so that its label does not open.
fn hide_last_object(bytes: &mut [u8]) {
    if let Some(&(_, end)) = ends_in_leaf(bytes).unwrap_or_default().last() {
        bytes[end - 1] ^= 1;
    }
}

fn has_caught_one(laptop: &Node) -> Result<bool> {
    Ok(status(laptop)?["alerts"].as_array().unwrap().iter().any(|alert| alert["code"] == "false_manifest"))
}

/// A station whose last write is the second version of `state`, after enough others to be worth an excerpt.
fn mesh_with_two_versions() -> Result<Fleet> {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    fleet["gateway-0"].put_many(&[], (0..300).map(|number| (format!("photo-{number}"), b"photo")), drop)?;
    fleet["gateway-0"].put("state", b"old")?;
    fleet["gateway-0"].put_replicated("state", b"new")?;
    Ok(fleet)
}

#[test]
fn the_stations_are_listed_without_their_names_but_for_one_whose_files_may_all_be_hidden() -> Result {
    let mut fleet = mesh_with_history(1, 1)?;
    let others = fleet.enrol(Role::Gateway, 3)?;
    others[0].put_replicated("kept", b"kept")?;
    others[1].put_replicated("wrong", b"wrong")?;
    run(&fleet["analyst-0"], &["retract", &format!("{}/wrong", others[1].name())])?;
    let (listed, bytes) = cost_of(&*new_laptop(&mut fleet)?, &["ls", "--shallow", "--json"])?;
    let folders = ["gateway-0", others[0].name()].map(|it| format!("{{\"folder\":\"{it}/\"}}"));
    assert_eq!(Vec::from_iter(listed.lines()), folders);
    assert!(bytes < DAY_BYTES / 8, "{bytes}");
    Ok(())
}

#[test]
fn with_a_librarian_a_listing_an_old_file_and_a_missing_one_cost_no_history() -> Result {
    let mut fleet = mesh_with_history(1, 8)?;
    fleet["analyst-0"].sync()?;
    assert_eq!(status(&fleet["analyst-0"])?["librarian_would_help"], true);
    let librarian = new_librarian(&mut fleet)?;
    run(&librarian, &["librarian", "update"])?;
    fleet["gateway-0"].sync()?;
    fleet["gateway-0"].put_replicated("since.txt", b"after the round")?;
    let laptop = new_laptop(&mut fleet)?;
    assert_eq!(status(&laptop)?["librarians"][0], librarian.name());

    let (listed, bytes) = cost_of(&laptop, &["ls", "--names", "--json"])?;
    assert!(listed.lines().count() == 9 && bytes < DAY_BYTES / 4, "{bytes}: {listed}");
    let (recent, bytes) = cost_of(&laptop, &["ls", "--since", "1h"])?;
    assert!(recent.lines().count() == 2 && recent.contains("since.txt") && bytes < DAY_BYTES / 4, "{bytes}");
    let (day, bytes) = cost_of(&laptop, &["get", DAY_TWO])?;
    assert!(is_day(&day, 2) && bytes < DAY_BYTES / 6, "{bytes}");
    let (missing, bytes) = cost_of(&laptop, &["ls", "--exact", "gateway-0/2026/01/02.txt"])?;
    assert!(missing.is_empty() && bytes < DAY_BYTES / 10, "{bytes}");
    // The last day's file may still be growing, so it has no repack yet.
    let mirror = fleet.root().join("mirror");
    let (_, bytes) =
        cost_of(&laptop, &["get", "-r", "gateway-0/2026/01/0[1-7].csv", "-o", mirror.to_str().unwrap()])?;
    assert!(bytes < DAY_BYTES, "{bytes}");

    assert_eq!(run(&laptop, &["ls", "--names", "--json", "--from-batches"])?, listed);
    for name in (1..=7).map(|day| format!("gateway-0/2026/01/0{day}.csv")) {
        assert!(
            run(&laptop, &["get", "--from-batches", &name])? == fs::read_to_string(mirror.join(&name))?,
            "{name}"
        );
    }
    run(&laptop, &["librarian", "check"])?;
    Ok(())
}

#[test]
fn with_a_librarian_the_rows_of_a_period_cost_no_others_and_are_the_same() -> Result {
    let mut fleet = mesh_with_history(1, 8)?;
    fleet["gateway-0"].put_replicated("2026/late.csv", b"time,level\n2026-01-02T12:00:30Z,9.5\n")?;
    run(&*new_librarian(&mut fleet)?, &["librarian", "update"])?;
    fleet["gateway-0"].put_replicated("2026/later.csv", b"time,level\n2026-01-02T13:00:30Z,8.5\n")?;
    let (laptop, other) = (new_laptop(&mut fleet)?, new_laptop(&mut fleet)?);
    leave_one_archive(&fleet, &laptop)?;
    let words = |day| ["rows", "gateway-0/2026/", "--since", day, "--until", day];
    let (table, bytes) = cost_of(&laptop, &words("2026-01-02"))?;
    assert!(table.lines().count() == ROWS_A_DAY + 3 && bytes < DAY_BYTES / 4, "{bytes}: {table:.300}");
    fleet.of(Role::Archive).skip(1).try_for_each(|archive| archive.start())?;
    // The third day lies in two leaves, and the last has no rows.
    for day in ["2026-01-02", "2026-01-03", "2025-01-01"] {
        assert_eq!(
            run(&laptop, &words(day))?,
            run(&other, &[&words(day)[..], &["--from-batches"]].concat())?
        );
    }
    run(&laptop, &["librarian", "check", "gateway-0"])?;
    Ok(())
}

#[test]
fn repacks_that_are_each_sent_once_cost_a_tenth_of_their_batches() -> Result {
    let mut fleet = mesh_with_history(1, 8)?;
    run(&*new_librarian(&mut fleet)?, &["librarian", "update"])?;
    let (laptop, mirror) = (new_laptop(&mut fleet)?, fleet.root().join("mirror"));
    run(&laptop, &["ls", "--names"])?;
    leave_one_archive(&fleet, &laptop)?;
    let (day, bytes) = cost_of(&laptop, &["get", DAY_TWO])?;
    assert!(is_day(&day, 2) && bytes < DAY_BYTES / 10, "{bytes}");
    let (_, bytes) =
        cost_of(&laptop, &["get", "-r", "gateway-0/2026/01/0[1-7].csv", "-o", mirror.to_str().unwrap()])?;
    assert!(bytes < DAY_BYTES / 2, "{bytes}");
    Ok(())
}

#[test]
fn a_row_that_is_retracted_after_it_was_repacked_is_left_out() -> Result {
    let mut fleet = mesh_with_history(1, 3)?;
    run(&*new_librarian(&mut fleet)?, &["librarian", "update"])?;
    let objects = run(&fleet["analyst-0"], &["ls", "--objects", "--json", DAY_TWO])?;
    let noon: Value = serde_json::from_str(objects.lines().nth(ROWS_A_DAY / 2).unwrap())?;
    run(&fleet["analyst-0"], &["retract", noon["id"].as_str().unwrap()])?;

    let (rows, warnings) = new_laptop(&mut fleet)?.get_with_warnings(DAY_TWO)?;
    let rows = String::from_utf8(rows)?;
    assert!(
        rows.lines().count() == ROWS_A_DAY - 1
            && !rows.contains("T12:00:00Z")
            && warnings.contains("retracted")
    );
    Ok(())
}

#[test]
fn a_copy_that_ends_among_the_parts_that_a_manifest_leaves_out_is_only_added_to() -> Result {
    let mut fleet = mesh_with_history(1, 2)?;
    let (mirror, text) =
        (fleet.root().join("mirror"), String::from_iter((0..5).map(|row| format!("{row}\n"))));
    let words = ["get", "-r", "--json", "gateway-0/log.csv", "-o", mirror.to_str().unwrap()];
    let (librarian, laptop) = (new_librarian(&mut fleet)?, new_laptop(&mut fleet)?);
    run(&librarian, &["librarian", "update"])?;
    as_node(&fleet["gateway-0"], async |node| {
        for offset in (0..10).step_by(2) {
            let marks = Some(Marks { before: offset, after: offset + 2, follows_unmarked: false });
            let (part, mut upload) =
                (Some(Part { file: 7, offset, marks, ..Part::default() }), node.upload()?);
            upload.write(&text.as_bytes()[offset as usize..][..2]).await?;
            upload.finish(Meta { part, ..Meta::named("log.csv") }).await?.await?;
            node.sync().await?;
            if offset == 4 {
                run(&laptop, &words)?;
            }
        }
        Ok(())
    })?;
    run(&librarian, &["librarian", "update"])?;
    let written: Value = serde_json::from_str(&run(&laptop, &words)?)?;
    assert!(written["fetched"] == 4 && written["replaced"] == false, "{written}");
    assert_eq!(fs::read_to_string(mirror.join("gateway-0/log.csv"))?, text);
    Ok(())
}

#[test]
fn forged_rows_and_forged_batches_are_caught_by_the_read_that_meets_them() -> Result {
    let forge_a_row: fn(&mut [u8]) = |bytes| {
        if bytes.starts_with(b"2026") {
            bytes[6_022] ^= 1;
        }
    };
    let forge_a_batch: fn(&mut [u8]) = |bytes| {
        for (end, _) in ends_in_leaf(bytes).unwrap_or_default() {
            // This is in its label, just before its signature.
            bytes[end - 70] ^= 1;
        }
    };
    let mut fleet = mesh_with_history(1, 3)?;
    for forgery in [forge_a_row, forge_a_batch] {
        let (librarian, laptop) = (new_librarian(&mut fleet)?, new_laptop(&mut fleet)?);
        tamper(&librarian, forgery)?;
        assert!(
            run(&laptop, &["get", DAY_TWO])?
                == run(&fleet["analyst-0"], &["get", "--from-batches", DAY_TWO])?
        );
        assert!(has_caught_one(&laptop)?);
        laptop.stop();
        laptop.start()?;
        blindmesh_lab::harness::wait_until("the alert again", || Ok(has_caught_one(&laptop).unwrap()))?;

        run(&fleet["analyst-0"], &["librarian", "dismiss", librarian.name()])?;
        blindmesh_lab::harness::wait_until("the alert to end", || Ok(!has_caught_one(&laptop).unwrap()))?;
    }
    Ok(())
}

/// The known issue K19.
#[test]
#[should_panic(expected = "it is believed")]
fn a_read_is_not_misled_by_a_librarian_that_hides_a_version() {
    let mut fleet = mesh_with_two_versions().unwrap();
    let (liar, laptop) = (new_librarian(&mut fleet).unwrap(), new_laptop(&mut fleet).unwrap());
    tamper(&liar, hide_last_object).unwrap();
    let read = laptop.plain_command(["get", "gateway-0/state"]).output().unwrap();
    assert!(!read.status.success() || read.stdout == b"new", "it is believed");
}

#[test]
fn a_librarian_that_hides_a_version_is_caught_by_a_check_by_syncs_and_by_a_second_librarian() -> Result {
    let mut fleet = mesh_with_two_versions()?;
    let (liar, second) = (new_librarian(&mut fleet)?, new_librarian(&mut fleet)?);
    let [deceived, wary, syncing] =
        [new_laptop(&mut fleet)?, new_laptop(&mut fleet)?, new_laptop(&mut fleet)?];
    as_node(&second, async |node| {
        node.reader()?.check_other_librarians().await?;
        tokio::task::spawn_blocking(move || tamper(&liar, hide_last_object)).await??;
        node.reader()?.check_other_librarians().await?;
        assert!(node.status().has_alert(blindmesh_node::Fault::FalseManifest));
        Ok(())
    })?;

    // This is the trust that a librarian has: until it is checked, it is believed.
    assert_eq!(run(&deceived, &["get", "gateway-0/state"])?, "old");
    assert_eq!(run(&wary, &["get", "--from-batches", "gateway-0/state"])?, "new");
    assert!(failure(&deceived, &["librarian", "check", "gateway-0"], 3)?.contains("does not match"));
    assert!(has_caught_one(&deceived)? && run(&deceived, &["get", "gateway-0/state"])? == "new");

    blindmesh_lab::harness::wait_until("a sync to meet the false leaf", || {
        syncing.plain_command(["sync"]).output()?;
        Ok(has_caught_one(&syncing).unwrap())
    })?;
    assert_eq!(run(&syncing, &["get", "gateway-0/state"])?, "new");
    Ok(())
}

#[test]
fn nothing_that_a_stolen_librarian_wrote_counts_once_it_is_removed() -> Result {
    let mut fleet = mesh_with_two_versions()?;
    let (stolen, laptop) = (new_librarian(&mut fleet)?, new_laptop(&mut fleet)?);

    run(&stolen, &["librarian", "update"])?;

    fleet["gateway-0"].put_replicated("state", b"newest")?;
    tamper(&stolen, hide_last_object)?;
    assert_eq!(run(&laptop, &["get", "gateway-0/state"])?, "new");

    fleet["analyst-0"].remove(stolen.name(), &["--trust-nothing"])?;
    assert_eq!(run(&laptop, &["get", "gateway-0/state"])?, "newest");
    assert_eq!(run(&laptop, &["ls", "--names", "--json"])?.lines().count(), 301);
    Ok(())
}

#[test]
fn only_an_admin_can_be_a_librarian_and_its_library_shares_no_capsule_with_what_a_pin_keeps() -> Result {
    let mut fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let (librarian, laptop) = (new_librarian(&mut fleet)?, fleet.add(Role::Analyst));
    fleet.admit(&fleet["analyst-0"], std::slice::from_ref(&laptop), false)?;
    assert!(
        failure(&fleet["analyst-0"], &["librarian", "appoint", laptop.name()], 1)?.contains("not an admin's")
    );
    assert!(failure(&fleet["analyst-0"], &["librarian", "update"], 1)?.contains("not a librarian"));

    librarian.start()?;
    librarian.put_replicated("before.txt", b"1")?;
    run(&librarian, &["librarian", "update"])?;
    librarian.put_replicated("after.txt", b"2")?;
    run(&laptop, &["pin", &format!("{}/", librarian.name())])?;
    assert_eq!(run(&laptop, &["ls", "--names", "--json"])?.lines().count(), 2);

    fleet["archive-0"].stop();
    let parcels = blindmesh_lab::disks::parcels(fleet["archive-0"].dir(), mesh_of(&fleet)?)?;
    let mut batches = Vec::from_iter(parcels.into_iter().map(|it| it.batch));
    batches.sort_by_key(|it| it.first());
    let kept = Vec::from_iter(
        walkdir::WalkDir::new(laptop.data_dir().join("pins"))
            .into_iter()
            .flat_map(|it| fs::read(it.unwrap().path()).unwrap_or_default()),
    );
    let is_kept = Vec::from_iter(
        batches.iter().map(|it| memchr::memmem::find(&kept, it.capsule().as_bytes()).is_some()),
    );
    assert!(
        matches!(&is_kept[..], [true, library @ .., true] if library.len() >= 4 && !library.contains(&true)),
        "{is_kept:?}"
    );
    Ok(())
}
