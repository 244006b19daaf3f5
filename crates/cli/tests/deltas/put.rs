//! What is put goes whole, and leaves nothing on the card that follows from its bytes.

use super::*;

#[test]
fn a_large_file_that_is_put_again_goes_whole_with_a_warning_and_has_no_memo() -> Result {
    let site = Site::new()?;
    let (gateway, path) = (site.gateway(), site.fleet.root().join("file"));
    gateway.stop();
    let mut warnings = Vec::new();
    for (name, size) in [("a.db", 300_000), ("b.db", 300_000), ("a.db", 300_000), ("c", 900), ("c", 900)] {
        fs::write(&path, noise_bytes(0, size))?;
        let put = gateway.command(["put", "--name", name, &path.to_string_lossy()]).output()?;
        let line: serde_json::Value = serde_json::from_slice(&put.stdout)?;
        assert!(site.cost_of(line["id"].as_str().expect("it has an id"))? > size);
        warnings.push(String::from_utf8(put.stderr)?.contains("watched folder"));
    }
    assert_eq!(warnings, [false, false, true, false, false]);
    assert!(site.memos().is_empty());
    Ok(())
}

#[test]
fn a_laptop_keeps_no_memo() -> Result {
    let site = Site::new()?;
    site.analyst().put_replicated("a.db", &noise_bytes(0, 300_000))?;
    site.analyst().stop();
    assert!(!site.analyst().data_dir().join("memos").exists());
    Ok(())
}
