//! A laptop's `put` leaves out a file only if its name reads as those bytes, and that version is safe.

use super::*;

impl Site {
    /// Puts a file from the laptop. Gives its id, and whether it was left out.
    fn put_file(&self, bytes: &[u8], flags: &[&str]) -> Result<(String, bool)> {
        let path = self.fleet.root().join("film.mp4");
        fs::write(&path, bytes)?;
        let line: serde_json::Value =
            self.analyst().json(&[&["put", &path.to_string_lossy()], flags].concat())?;
        Ok((line["id"].as_str().expect("it has an id").to_owned(), line["unchanged"] == true))
    }
}

#[test]
fn a_file_is_left_out_only_while_its_name_reads_as_it() -> Result {
    for is_running in [true, false] {
        let (site, one, other) = (Site::new()?, noise_bytes(0, 300_000), noise_bytes(1, 300_000));
        if !is_running {
            site.analyst().stop();
        }
        let (first, _) = site.put_file(&one, &["--wait"])?;
        assert_eq!(site.put_file(&one, &[])?, (first.clone(), true));
        assert_eq!(site.put_file(&one, &["--wait"])?, (first, true));
        assert!(!site.put_file(&one, &["--wait", "--new-versions"])?.1);

        assert!(!site.put_file(&other, &[])?.1, "it has other bytes");
        assert!(!site.put_file(&one, &["--wait"])?.1, "it has been replaced");
        let (latest, _) = site.put_file(&one, &[])?;
        site.ask(&["retract", &latest])?;
        assert!(!site.put_file(&one, &["--wait"])?.1, "it has been retracted");
        assert!(site.analyst().get("analyst-0/film.mp4")? == one);
    }
    Ok(())
}

#[test]
fn an_unsent_file_is_left_out_unless_it_has_rotted() -> Result {
    let (site, file) = (Site::new()?, noise_bytes(0, 300_000));
    site.analyst().sync()?;
    site.fleet.of(Role::Archive).for_each(|node| _ = node.stop());
    let (first, _) = site.put_file(&file, &[])?;
    assert_eq!(site.put_file(&file, &[])?, (first, true));
    for path in files_under(&site.analyst().data_dir().join("outbox")) {
        if fs::metadata(&path)?.len() > 300_000 {
            fs::File::options().write(true).open(path)?.write_all_at(b"rotten", 100_000)?;
        }
    }
    assert!(!site.put_file(&file, &[])?.1);
    Ok(())
}

#[test]
fn an_unsent_file_from_before_a_start_is_left_out_only_on_the_archives_word() -> Result {
    let (site, file) = (Site::new()?, noise_bytes(0, 300_000));
    site.analyst().sync()?;
    site.analyst().stop();
    let (first, _) = site.put_file(&file, &[])?;
    assert_eq!(site.put_file(&file, &[])?, (first, true));

    let other = noise_bytes(1, 200_000);
    site.fleet.nodes().iter().for_each(|node| _ = node.stop());
    site.put_file(&other, &[])?;
    assert!(!site.put_file(&other, &[])?.1);
    Ok(())
}

#[test]
fn a_file_is_saved_again_if_the_archives_have_lost_it_or_cannot_be_asked() -> Result {
    for is_lost in [true, false] {
        let (site, file) = (Site::new()?, noise_bytes(0, 300_000));
        site.put_file(&file, &["--wait"])?;
        if is_lost {
            site.fleet.converge()?;
            site.analyst().stop();
            fs::remove_file(&files_under(&site.analyst().data_dir().join("large"))[0])?;
            site.lose_large_objects_of_the_archives()?;
        } else {
            site.fleet.nodes().iter().for_each(|node| _ = node.stop());
        }
        assert!(!site.put_file(&file, &[])?.1);
    }
    Ok(())
}
