//! A retraction hides only what it names, however that was sent.

use blindmesh_lab::harness::Error;

use super::*;

/// A file, and two changes to it.
fn three_versions() -> [Vec<u8>; 3] {
    let first = noise_bytes(0, 300_000);
    let second = with_insertion(&first, 10);
    let third = with_insertion(&second, 20);
    [first, second, third]
}

#[test]
fn later_versions_are_listed_and_stay_until_they_are_named() -> Result {
    for is_watched in [true, false] {
        let (site, files) = (Site::new()?, three_versions());
        let analyst = site.analyst();
        let save = |file: &Vec<u8>| match is_watched {
            true => site.deliver("a.db", file),
            false => Ok(site.gateway().put_replicated("a.db", file)?.id.to_string()),
        };
        let ids = files.iter().map(save).collect::<Result<Vec<_>>>()?;
        assert!(!is_watched || site.cost_of(&ids[2])? < CHANGE_BYTES);
        let said = String::from_utf8(analyst.command(["retract", &ids[0]]).output()?.stderr)?;
        assert!(said.contains("2 later saves") && said.contains(&ids[2]), "{said}");
        assert!(analyst.get_with_warnings(&ids[0])?.1.contains("has been retracted"));
        assert!(analyst.get_with_warnings(&ids[1])? == (files[1].clone(), String::new()));
        assert!(analyst.get("gateway-0/a.db")? == files[2]);
        assert!(fs::read(site.rescue()?.join("gateway-0/a.db"))? == files[2]);
        site.gateway().sync()?;
        assert_eq!(site.versions("a.db")?.len(), 3, "something was sent again");

        site.ask(&["retract", "--undo", &ids[0]])?;
        site.ask(&["retract", "--with-later", &ids[1]])?;
        assert!(analyst.get("gateway-0/a.db")? == files[0]);
        site.ask(&["retract", "--undo", &ids[2]])?;
        assert!(analyst.get("gateway-0/a.db")? == files[2]);
    }
    Ok(())
}

#[test]
fn a_copy_that_went_as_a_change_is_listed_and_stays() -> Result {
    let (site, file) = (Site::new()?, noise_bytes(0, 300_000));
    let changed = with_insertion(&file, 290_000);
    site.deliver("wrong.db", &file)?;
    let copy = site.deliver("right.db", &changed)?;
    assert!(site.cost_of(&copy)? < CHANGE_BYTES);
    let retracted = site.analyst().command(["retract", "--keep-later", "gateway-0/wrong.db"]).output()?;
    let said = String::from_utf8(retracted.stderr)?;
    assert!(said.contains("right.db is still shown") && said.contains(&copy), "{said}");
    assert!(site.analyst().get("gateway-0/wrong.db").is_err());
    assert!(site.analyst().get("gateway-0/right.db")? == changed);
    Ok(())
}

#[test]
fn a_correction_that_rests_on_a_retracted_version_is_confirmed_and_reads() -> Result {
    let (site, [mistake, correction, _]) = (Site::new()?, three_versions());
    site.deliver("a.db", &mistake)?;
    site.ask(&["retract", "gateway-0/a.db"])?;
    let id = site.deliver("a.db", &correction)?;
    assert!(site.cost_of(id)? < CHANGE_BYTES);
    Ok(())
}

#[test]
fn a_logs_version_gives_the_same_bytes_or_none() -> Result {
    let (site, mut rows, mut ids) = (Site::new()?, String::new(), Vec::new());
    for day in 1..=3 {
        let row = format!("2026-11-0{day} 12:00:00,1.0{day}\n");
        let mut log = fs::File::options().create(true).append(true).open(site.folder.join("a.csv"))?;
        std::io::Write::write_all(&mut log, row.as_bytes())?;
        rows += &row;
        site.wait_to_read("a.csv", rows.as_bytes())?;
        ids.push(site.versions("a.csv")?.remove(0));
    }
    let said = String::from_utf8(site.analyst().command(["retract", &ids[1]]).output()?.stderr)?;
    assert!(!said.contains("later save"), "{said}");
    let cited = |words: &[&str], id: &str| {
        let words = [words, &["gateway-0/a.csv", "--version", id]].concat();
        site.analyst().output(site.analyst().plain_command(words))
    };
    for words in [&["get"][..], &["get", "--range=30-"], &["ls", "--exact"]] {
        let Err(Error::Failed { stderr, .. }) = cited(words, &ids[2]) else { panic!("{words:?} went on") };
        assert!(stderr.contains("no longer gives the same bytes"), "{stderr}");
    }
    assert_eq!(cited(&["get"], &ids[0])?, rows.as_bytes()[..rows.len() / 3]);
    assert_eq!(cited(&["get", "--stale"], &ids[2])?.len(), rows.len() / 3 * 2);
    site.ask(&["retract", "--undo", &ids[1]])?;
    assert_eq!(cited(&["get"], &ids[2])?, rows.as_bytes());
    Ok(())
}
