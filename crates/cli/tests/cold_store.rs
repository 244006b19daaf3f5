//! An archive that keeps its finished files in a real S3 server, in a running mesh.

#[allow(dead_code, unused_imports, reason = "each helper is for whichever tests need it")]
#[path = "answers/field.rs"]
mod field;
#[path = "../../tier/tests/tier/server.rs"]
mod server;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use blindmesh_lab::harness::{Fleet, Node, Role, Saved, files_under, wait_until};
use serde_json::Value;
use server::{LOCATION, Server};

struct Mesh {
    fleet: Fleet,
    server: Server,
    objects: Vec<(Saved, Vec<u8>)>,
}

impl Mesh {
    /// Three archives with some history, all of which `archive-0` has moved to the bucket.
    fn start() -> Result<Self> {
        Self::of(|fleet| Ok(fleet.enrol(Role::Archive, 3).map(drop)?))
    }

    fn of(enrol_archives: fn(&mut Fleet) -> Result<()>) -> Result<Self> {
        let (mut fleet, server) = (Fleet::found(env!("CARGO_BIN_EXE_blindmesh"))?, Server::start());
        enrol_archives(&mut fleet)?;
        fleet.enrol(Role::Gateway, 1)?;
        fleet["archive-0"].add_flags(["--cold-store", LOCATION, "--hot-bytes", "0"]);
        server.environment().iter().for_each(|(name, value)| fleet["archive-0"].set_env(name, value));
        fleet.start_all()?;
        let mut mesh = Self { fleet, server, objects: Vec::new() };
        for size in [100, 30_000, 600_000, 12_000_000] {
            mesh.put(size)?;
        }
        mesh.fleet.converge()?;
        mesh.move_everything()?;
        Ok(mesh)
    }

    fn cold(&self) -> &Node {
        &self.fleet["archive-0"]
    }

    fn put(&mut self, size: usize) -> Result<()> {
        let (name, mut bytes) = (format!("reading-{}", self.objects.len()), vec![0; size]);
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
        self.objects.push((self.fleet["gateway-0"].put_replicated(&name, &bytes)?, bytes));
        Ok(())
    }

    /// A restart finishes the segment that was being written.
    fn move_everything(&self) -> Result<()> {
        self.cold().kill();
        self.cold().start()?;
        let is_empty = |folder| files(&self.cold().data_dir().join(folder)).is_empty();
        wait_until("the files to move", || Ok(is_empty("segments") && is_empty("large")))?;
        Ok(self.fleet.converge()?)
    }

    fn assert_whole(&self, archive: &Node) -> Result<()> {
        for (saved, _) in &self.objects {
            assert_eq!(*blake3::hash(&archive.get_raw(saved.id)?).as_bytes(), saved.id.0);
        }
        Ok(())
    }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn counter(node: &Node, name: &str) -> Result<u64> {
    Ok(node.json::<Value>(&["status"])?["counters"][name].as_u64().expect("a counter"))
}

#[test]
fn the_bucket_alone_refills_two_wiped_archives() -> Result<()> {
    let mesh = Mesh::start()?;
    mesh.fleet["gateway-0"].wipe()?;
    let wiped = [&mesh.fleet["archive-1"], &mesh.fleet["archive-2"]];
    wiped.iter().try_for_each(|archive| archive.wipe())?;
    wiped.iter().try_for_each(|archive| archive.start())?;
    for archive in wiped {
        archive.wait_for("the refill", |status| status.objects.held == 4)?;
        mesh.assert_whole(archive)?;
    }
    Ok(())
}

#[test]
fn a_share_in_the_bucket_counts_against_the_room_and_is_repaired_from_there() -> Result<()> {
    let mut mesh = Mesh::of(|fleet| Ok(fleet.enrol_sharing(&[1 << 30; 3], 3)?))?;
    let is_counted =
        |it: &Value| it["name"] == "archive-0" && it["share"]["used_bytes"].as_u64() > Some(12_600_000);
    wait_until("the bucket's bytes to count", || {
        Ok(mesh.cold().json::<Value>(&["status"])?["archives"].as_array().unwrap().iter().any(is_counted))
    })?;
    mesh.fleet["gateway-0"].wipe()?;
    mesh.fleet.enrol_sharing(&[1 << 30; 2], 3)?;
    let new = [&mesh.fleet["archive-3"], &mesh.fleet["archive-4"]];
    new.iter().try_for_each(|archive| archive.start())?;
    ["archive-1", "archive-2"].iter().for_each(|&name| mesh.fleet[name].kill());
    for archive in new {
        archive.wait_for("the repair", |status| status.objects.held == 4)?;
        mesh.assert_whole(archive)?;
    }
    Ok(())
}

#[test]
fn what_only_the_bucket_has_is_not_called_lost_while_that_is_down() -> Result<()> {
    let mut mesh = Mesh::start()?;
    for name in ["archive-1", "archive-2"] {
        let archive = &mesh.fleet[name];
        archive.add_flags(["--cold-store", LOCATION, "--hot-bytes", "0"]);
        mesh.server.environment().iter().for_each(|(name, value)| archive.set_env(name, value));
        archive.stop();
        archive.start()?;
        wait_until("the files to move", || Ok(files(&archive.data_dir().join("segments")).is_empty()))?;
    }
    mesh.fleet["analyst-0"].wipe()?;
    mesh.server.stop();
    // An archive keeps in memory what it has lately read from the bucket.
    for name in ["archive-0", "archive-1", "archive-2"] {
        mesh.fleet[name].stop();
        mesh.fleet[name].start()?;
    }
    mesh.put(100)?;
    mesh.fleet["gateway-0"].wipe()?;
    mesh.put(100)?;

    let listing = field::attempt(&mesh.fleet["analyst-0"], &["ls"])?;
    let said = String::from_utf8_lossy(&listing.stderr);
    assert!(listing.status.code() == Some(field::UNHEALTHY) && !said.contains(" lost"), "{said}");
    // Nor is it called unsent, or anything else that an admin would give up.
    assert!(said.contains("no archive in reach sends them") && !said.contains("write-off"), "{said}");
    Ok(())
}

#[test]
fn an_analyst_reads_from_the_bucket_alone() -> Result<()> {
    let mesh = Mesh::start()?;
    mesh.fleet["archive-1"].kill();
    mesh.fleet["archive-2"].kill();
    for (saved, bytes) in &mesh.objects {
        assert!(mesh.fleet["analyst-0"].get(format!("gateway-0/{}", saved.name))? == *bytes);
    }
    Ok(())
}

#[test]
fn a_read_goes_on_for_as_long_as_an_archive_says_that_its_bytes_are_on_their_way() -> Result<()> {
    let mut mesh = Mesh::start()?;
    mesh.fleet["analyst-0"].sync()?;
    mesh.fleet["archive-1"].kill();
    mesh.fleet["archive-2"].kill();
    mesh.cold().stop();
    mesh.server.stop();
    mesh.cold().start()?;
    let Mesh { fleet, server, objects } = &mut mesh;
    let read = std::thread::scope(|scope| {
        let read = scope.spawn(|| fleet["analyst-0"].get(objects[3].0.id));
        // The fault: the bucket takes longer than a read waits for what every archive lacks.
        std::thread::sleep(std::time::Duration::from_secs(25));
        server.resume();
        read.join().unwrap()
    });
    assert!(read? == objects[3].1);
    Ok(())
}

#[test]
fn a_read_from_a_bucket_that_is_down_outlasts_any_number_of_short_breaks_in_its_connection() -> Result<()> {
    let mut mesh = Mesh::start()?;
    mesh.fleet["analyst-0"].start()?;
    mesh.fleet["analyst-0"].sync()?;
    mesh.fleet["archive-1"].kill();
    mesh.fleet["archive-2"].kill();
    mesh.cold().stop();
    mesh.server.stop();
    mesh.cold().start()?;
    let (analyst, cold, (saved, bytes)) =
        (&mesh.fleet["analyst-0"], &mesh.fleet["archive-0"], &mesh.objects[3]);
    let read = std::thread::scope(|scope| {
        let read = scope.spawn(|| analyst.get(saved.id));
        for _ in 0..8 {
            std::thread::sleep(std::time::Duration::from_secs(5));
            cold.kill();
            std::thread::sleep(std::time::Duration::from_millis(1200));
            cold.start()?;
        }
        mesh.server.resume();
        read.join().unwrap()
    });
    assert!(read? == *bytes);
    Ok(())
}

#[test]
fn the_phrase_does_not_take_a_segment_that_the_bucket_has_lost_for_an_empty_one() -> Result<()> {
    let mesh = Mesh::start()?;
    mesh.fleet.nodes().iter().for_each(|node| node.kill());
    let is_segment = |path: &PathBuf| path.parent().is_some_and(|folder| folder.ends_with("segments"));
    files_under(&mesh.server.folder()).into_iter().filter(is_segment).try_for_each(fs::remove_file)?;
    let (phrase, output) = (mesh.fleet.root().join("phrase"), mesh.fleet.root().join("recovered"));
    fs::write(&phrase, mesh.fleet.recovery_phrase())?;
    let mut recover = mesh.cold().plain_command(["recover", "read", "--stale"]);
    recover.arg("--phrase-file").arg(phrase).arg("--from").arg(mesh.cold().dir()).arg("-o").arg(&output);
    assert_eq!(recover.output()?.status.code(), Some(3));
    Ok(())
}

/// Rescues an archive whose newest object has not moved, after something has happened to its bucket.
fn assert_the_phrase_recovers_what_is_local(spoil: impl FnOnce(&mut Server)) -> Result<()> {
    let mut mesh = Mesh::start()?;
    mesh.put(500)?;
    mesh.fleet.nodes().iter().for_each(|node| node.kill());
    spoil(&mut mesh.server);
    let (phrase, output) = (mesh.fleet.root().join("phrase"), mesh.fleet.root().join("recovered"));
    fs::write(&phrase, mesh.fleet.recovery_phrase())?;
    let mut recover = mesh.cold().plain_command(["recover", "read", "--stale"]);
    recover.arg("--phrase-file").arg(phrase).arg("--from").arg(mesh.cold().dir()).arg("-o").arg(&output);
    let run = recover.output()?;
    assert_eq!(run.status.code(), Some(3), "{run:?}");
    assert!(String::from_utf8_lossy(&run.stderr).contains("bucket"), "{run:?}");
    let (saved, bytes) = mesh.objects.last().unwrap();
    assert!(fs::read(output.join("gateway-0").join(&saved.name))? == *bytes);
    Ok(())
}

#[test]
fn the_phrase_recovers_what_is_local_when_the_bucket_is_gone() -> Result<()> {
    assert_the_phrase_recovers_what_is_local(|server| {
        files_under(&server.folder()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    })
}

#[test]
fn the_phrase_recovers_what_is_local_when_the_bucket_is_down() -> Result<()> {
    assert_the_phrase_recovers_what_is_local(Server::stop)
}

#[test]
fn the_phrase_recovers_everything_from_the_folder_and_its_bucket() -> Result<()> {
    let mesh = Mesh::start()?;
    mesh.fleet.nodes().iter().for_each(|node| node.kill());
    let (phrase, output) = (mesh.fleet.root().join("phrase"), mesh.fleet.root().join("recovered"));
    fs::write(&phrase, mesh.fleet.recovery_phrase())?;
    let mut recover = mesh.cold().plain_command(["recover", "read", "--stale"]);
    recover.arg("--phrase-file").arg(phrase).arg("--from").arg(mesh.cold().dir()).arg("-o").arg(&output);
    mesh.cold().output(recover)?;
    for (saved, bytes) in &mesh.objects {
        assert!(fs::read(output.join("gateway-0").join(&saved.name))? == *bytes);
    }
    Ok(())
}

#[test]
fn a_removal_does_not_count_on_copies_in_a_bucket_that_is_down() -> Result<()> {
    let mut mesh = Mesh::start()?;
    mesh.fleet.enrol(Role::Archive, 1)?;
    mesh.fleet["archive-3"].start()?;
    mesh.fleet.converge()?;
    mesh.server.stop();
    mesh.cold().kill();
    mesh.cold().add_flags(["--scrub-interval", "1s"]);
    mesh.cold().start()?;
    mesh.fleet["analyst-0"].wait_for("the alert", |status| status.has_alert("archive_cold_store_down"))?;
    let refusal = mesh.fleet["analyst-0"].remove("archive-1", &[]).unwrap_err().to_string();
    assert!(refusal.contains("4 objects"), "{refusal}");

    mesh.server.resume();
    mesh.fleet["analyst-0"].wait_for("its end", |status| !status.has_alert("archive_cold_store_down"))?;
    Ok(mesh.fleet["analyst-0"].remove("archive-1", &[])?)
}

#[test]
fn an_archive_that_has_just_started_does_not_pass_for_one_whose_bucket_answers() -> Result<()> {
    let mut mesh = Mesh::start()?;
    mesh.fleet.enrol(Role::Archive, 1)?;
    mesh.fleet["archive-3"].start()?;
    mesh.fleet.converge()?;
    mesh.fleet["analyst-0"].stop();
    mesh.cold().kill();
    mesh.server.stop();
    mesh.cold().start()?;
    let refusal = mesh.fleet["analyst-0"].remove("archive-1", &[]).unwrap_err().to_string();
    assert!(refusal.contains("4 objects"), "{refusal}");
    Ok(())
}

#[test]
fn an_outage_raises_an_alert_and_costs_no_object_and_no_receipt() -> Result<()> {
    let mut mesh = Mesh::start()?;
    mesh.server.stop();
    mesh.cold().kill();
    mesh.cold().add_flags(["--scrub-interval", "1s"]);
    mesh.cold().start()?;
    // With three archives, each of these needs this one's receipt.
    mesh.put(500)?;
    mesh.put(700_000)?;
    let status = mesh.cold().wait_for("the alert", |status| status.has_alert("cold_store_down"))?;
    assert_eq!(status.objects.held, 6);

    mesh.server.resume();
    mesh.cold().wait_for("the alert to end", |status| !status.has_alert("cold_store_down"))?;
    assert_eq!(mesh.cold().json::<Value>(&["verify"])?["damaged"], 0);
    assert_eq!(counter(mesh.cold(), "damaged")?, 0);
    mesh.move_everything()?;
    mesh.assert_whole(mesh.cold())
}

#[test]
fn audits_pass_while_the_bucket_answers_and_fail_when_it_stays_down() -> Result<()> {
    let mut mesh = Mesh::start()?;
    let auditor = mesh.fleet.nodes().iter().find(|node| node.name() == "archive-1").unwrap().clone();
    auditor.kill();
    auditor.add_flags(["--audit-interval", "100ms"]);
    auditor.start()?;
    wait_until("many audits", || Ok(counter(&auditor, "audits").is_ok_and(|audits| audits >= 30)))?;
    assert!(!auditor.status()?.has_alert("audit_failed"));

    mesh.server.stop();
    mesh.cold().kill();
    mesh.cold().start()?;
    auditor.wait_for("the copies to stop counting", |status| status.has_alert("audit_failed"))?;
    Ok(())
}

#[test]
fn what_the_bucket_loses_is_found_by_the_scrub_and_put_back() -> Result<()> {
    let mesh = Mesh::start()?;
    mesh.cold().kill();
    let prefix = files(&mesh.server.folder()).remove(0);
    let lost = [files(&prefix.join("segments")), files(&prefix.join("large"))].concat();
    lost.iter().try_for_each(fs::remove_file)?;
    mesh.cold().add_flags(["--scrub-interval", "1s"]);
    mesh.cold().start()?;

    wait_until("the large files to be back", || Ok(files(&prefix.join("large")).len() == 2))?;
    mesh.cold().wait_for("the repair", |status| status.objects.held == 4)?;
    mesh.assert_whole(mesh.cold())
}

#[test]
fn verify_looks_at_the_bucket_and_not_at_what_was_lately_read_from_it() -> Result<()> {
    let mesh = Mesh::start()?;
    let verify = || mesh.cold().command(["verify"]).output().map(|output| output.status.code());
    assert_eq!(verify()?, Some(0));
    let prefix = files(&mesh.server.folder()).remove(0);
    fs::remove_file(files(&prefix.join("large")).remove(0))?;
    assert_eq!(verify()?, Some(3));
    Ok(())
}

#[test]
fn a_bucket_cures_a_disk_that_is_full_to_its_last_block() -> Result<()> {
    let (fleet, server) = (field::mesh()?, Server::start());
    let archive = &fleet["archive-0"];
    let saved = fleet["gateway-0"].put_replicated("photo", &field::noise_bytes(0, field::MIB))?;
    archive.stop();
    let Some(_card) = field::move_to_card(archive, 48 * field::MIB, 4096)? else { return Ok(()) };
    archive.add_flags(["--cold-store", LOCATION]);
    server.environment().iter().for_each(|(name, value)| archive.set_env(name, value));
    for start in 0..2 {
        field::fill_to_the_last_block(&archive.dir().join(format!("log-{start}")))?;
        archive.start()?;
        wait_until("the file to move", || Ok(files(&archive.data_dir().join("large")).is_empty()))?;
        assert_eq!(*blake3::hash(&archive.get_raw(saved.id)?).as_bytes(), saved.id.0);
        archive.kill();
    }
    Ok(())
}

#[test]
fn a_bucket_cures_a_disk_that_is_filled_again_before_anything_has_moved() -> Result<()> {
    let (fleet, server) = (field::mesh()?, Server::start());
    let archive = &fleet["archive-0"];
    let saved = fleet["gateway-0"].put_replicated("photo", &field::noise_bytes(0, field::MIB))?;
    archive.stop();
    let Some(_card) = field::move_to_card(archive, 48 * field::MIB, 4096)? else { return Ok(()) };
    archive.add_flags(["--cold-store", LOCATION]);
    server.environment().iter().for_each(|(name, value)| archive.set_env(name, value));
    archive.set_env("AWS_ENDPOINT", "http://127.0.0.1:9");
    field::fill_to_the_last_block(&archive.dir().join("log"))?;
    archive.start()?;
    archive.stop();

    server.environment().iter().for_each(|(name, value)| archive.set_env(name, value));
    field::fill_to_the_last_block(&archive.dir().join("more"))?;
    archive.start()?;
    wait_until("the file to move", || Ok(files(&archive.data_dir().join("large")).is_empty()))?;
    assert_eq!(*blake3::hash(&archive.get_raw(saved.id)?).as_bytes(), saved.id.0);
    archive.kill();
    Ok(())
}

#[test]
fn only_a_running_archive_writes_to_its_bucket() -> Result<()> {
    let (fleet, server) = (field::mesh()?, Server::start());
    let archive = &fleet["archive-0"];
    fleet["gateway-0"].put_replicated("photo", &field::noise_bytes(0, 20 * field::MIB))?;
    archive.stop();
    fs::write(
        archive.dir().join("config.toml"),
        format!("cold-store = \"{LOCATION}\"\nhot-bytes = \"0\"\n"),
    )?;
    server.environment().iter().for_each(|(name, value)| archive.set_env(name, value));
    archive.output(archive.command(["verify"]))?;
    assert!(!server.folder().exists());
    Ok(())
}
