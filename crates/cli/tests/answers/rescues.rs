//! `recover read` of several folders, none of which has everything.

use std::fs;

use crate::field::*;
use crate::whole::rescue;

fn rescue_with_second(fleet: &Fleet) -> Result<(i32, std::collections::BTreeMap<String, String>, String)> {
    rescue(fleet, &["--from", fleet["archive-1"].dir().to_str().unwrap()])
}

fn stop_archives(fleet: &Fleet) {
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
}

#[test]
fn two_folders_make_up_for_each_others_rot() -> Result<()> {
    let fleet = mesh()?;
    let text =
        |seed| String::from_iter(noise_bytes(seed, 3 << 20).iter().map(|byte| char::from(32 + byte % 64)));
    for (name, seed) in [("a", 1), ("b", 2)] {
        fleet["gateway-0"].put_replicated(name, text(seed).as_bytes())?;
    }
    stop_archives(&fleet);
    for (archive, which) in [("archive-0", 0), ("archive-1", 1)] {
        let mut large = files_under(&fleet[archive].data_dir().join("large"));
        large.retain(|path| fs::metadata(path).unwrap().len() > 1 << 20);
        large.sort();
        spoil(&large[which], 1 << 20, 16)?;
    }
    let (code, mut files, said) = rescue(&fleet, &[])?;
    let pieces = Vec::from_iter(files.extract_if(.., |name, _| name.contains("@bytes-")));
    assert!(code == UNHEALTHY && files.len() == 1 && pieces.len() == 2, "{code}: {said}");
    let rotten = text(if files.contains_key("a") { 2 } else { 1 });
    for (name, piece) in &pieces {
        let bounds = Vec::from_iter(name.split('-').skip(1).map(|it| it.parse::<usize>().unwrap()));
        assert!(*piece == rotten[bounds[0]..=bounds[1]], "{name}");
    }
    let lost = rotten.len() - pieces.iter().map(|(_, piece)| piece.len()).sum::<usize>();
    assert!(lost <= 512 << 10, "16 rotten bytes cost {lost}");
    let (code, files, said) = rescue_with_second(&fleet)?;
    assert!(code == 0 && files["a"] == text(1) && files["b"] == text(2), "{code}: {said}");
    Ok(())
}

#[test]
fn an_announced_write_that_no_folder_has_is_named() -> Result<()> {
    let fleet = mesh()?;
    let (archive, image) = (&fleet["archive-0"], fleet.root().join("image"));
    fleet["gateway-0"].put_replicated("level", b"older")?;
    archive.stop();
    assert!(
        std::process::Command::new("cp").arg("-a").arg(archive.data_dir()).arg(&image).status()?.success()
    );
    archive.start()?;
    fleet["gateway-0"].put_replicated("level", b"newer")?;
    stop_archives(&fleet);
    // It has heard of the write and has never held it, as an archive that keeps another share.
    fs::remove_dir_all(image.join("announced"))?;
    fs::rename(archive.data_dir().join("announced"), image.join("announced"))?;
    fs::remove_dir_all(archive.data_dir())?;
    fs::rename(image, archive.data_dir())?;

    let (code, files, said) = rescue(&fleet, &[])?;
    assert!(code == UNHEALTHY && files["level"] == "older" && said.contains("gateway-0"), "{code}: {said}");
    assert_eq!(rescue(&fleet, &["analyst-0/"])?.0, 0);
    let (code, files, said) = rescue_with_second(&fleet)?;
    assert!(code == 0 && files["level"] == "newer", "{code}: {said}");
    Ok(())
}

#[test]
fn a_second_folder_excuses_neither_a_lost_roster_nor_a_folder_that_is_no_archives() -> Result<()> {
    let fleet = mesh()?;
    fleet["gateway-0"].put_replicated("level", b"1.42")?;
    stop_archives(&fleet);
    assert_eq!(rescue_with_second(&fleet)?.0, 0);
    assert_eq!(rescue(&fleet, &["--from", fleet["gateway-0"].dir().to_str().unwrap()])?.0, UNHEALTHY);
    for path in files_under(&fleet["archive-0"].data_dir()) {
        if path.file_name().unwrap().to_string_lossy().starts_with("roster") {
            fs::write(path, b"cut")?;
        }
    }
    assert_eq!(rescue_with_second(&fleet)?.0, UNHEALTHY);
    Ok(())
}

#[test]
fn a_folder_with_no_roster_is_read_by_anothers() -> Result<()> {
    let fleet = mesh()?;
    fleet["gateway-0"].put_replicated("level", b"1.42")?;
    stop_archives(&fleet);
    for path in files_under(fleet["archive-0"].dir()) {
        if path.file_name().unwrap().to_string_lossy().starts_with("roster") {
            fs::remove_file(path)?;
        }
    }
    fs::remove_dir_all(fleet["archive-1"].data_dir().join("segments"))?;
    let (code, files, said) = rescue_with_second(&fleet)?;
    assert!(
        code == UNHEALTHY && files["level"] == "1.42" && said.contains("holds no roster"),
        "{code}: {said}"
    );
    Ok(())
}

#[test]
fn a_retracted_object_is_written_only_if_that_is_asked_for_and_its_copy_always() -> Result<()> {
    let fleet = mesh()?;
    let text = String::from_iter(noise_bytes(1, 400_000).iter().map(|byte| char::from(32 + byte % 64)));
    let gateway = &fleet["gateway-0"];
    gateway.stop();
    gateway.put_replicated("wrong", text.as_bytes())?;
    gateway.put("copy", text.as_bytes())?;
    assert_eq!(exit_code(&fleet["analyst-0"], &["retract", "gateway-0/wrong"])?, 0);
    gateway.sync()?;
    fleet.converge()?;
    let retracted = fleet["analyst-0"].status()?.roster.digest;
    fleet["archive-0"].wait_for("the retraction", |status| status.roster.digest == retracted)?;
    stop_archives(&fleet);
    assert_eq!([rescue(&fleet, &[])?.1.len(), rescue(&fleet, &["--retracted"])?.1.len()], [1, 2]);
    Ok(())
}
