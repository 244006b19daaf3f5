//! A laptop that has listed a logger's file and fetched none of it, and a thief who has the gateway's key too.

use std::fs::{self, File};
use std::io::Write;

use blindmesh_lab::harness::{Node, Result, files_under, wait_until};
use memchr::memmem;

use crate::mesh::*;

/// The kernel dates a write before it adds the bytes. A scan in between saves an empty part, which is not a row.
fn parts_with_bytes(node: &Node) -> Result<usize> {
    let mut parts = 0;
    node.each_line(&["ls"], |object: serde_json::Value| parts += usize::from(object["size"] != 0))?;
    Ok(parts)
}

/// How many right guesses at a file's first rows the laptop's folder confirms.
fn confirmed_guesses(planted_bug: &str) -> Result<usize> {
    let mesh = Mesh::enrolled(1, 3, 1)?;
    let (gateway, laptop, logger) = (&mesh["gateway-0"], &mesh["analyst-0"], tempfile::tempdir()?);
    gateway.add_flags([format!("--watch={}", logger.path().display()), "--watch-interval=20ms".to_owned()]);
    gateway.set_env("BLINDMESH_PLANT", planted_bug);
    let (mut file, mut rows, mut guesses) =
        (File::create(logger.path().join("level.csv"))?, String::new(), Vec::new());
    for saved in 1..=5 {
        let row = format!("{saved},1.42\n");
        file.write_all(row.as_bytes())?;
        if saved == 1 {
            mesh.start_all()?;
        }
        wait_until("the row", || Ok(parts_with_bytes(gateway)? >= saved))?;
        gateway.sync()?;
        rows += &row;
        guesses.push(blake3::keyed_hash(&[0; 32], rows.as_bytes()));
    }
    laptop.sync()?;
    assert_eq!(parts_with_bytes(laptop)?, guesses.len());

    let key =
        blake3::derive_key("blindmesh/3 digests", &fs::read(gateway.dir().join("identity/machine.key"))?);
    let disk: Vec<u8> = files_under(laptop.dir()).iter().flat_map(fs::read).flatten().collect();
    let is_confirmed = |guess: &&blake3::Hash| {
        [**guess, blake3::keyed_hash(&key, guess.as_bytes())].iter().any(|hash| {
            let digest = u64::from_le_bytes(*hash.as_bytes().first_chunk().unwrap());
            [digest.to_le_bytes(), digest.to_be_bytes()].iter().any(|it| memmem::find(&disk, it).is_some())
        })
    };
    Ok(guesses.iter().filter(is_confirmed).count())
}

#[test]
fn a_laptop_and_a_gateways_key_confirm_no_guess_at_rows_that_were_only_listed() -> Result<()> {
    assert_eq!(confirmed_guesses("")?, 0);
    Ok(())
}

/// Shows that the test above can fail.
#[test]
fn marks_that_follow_from_the_rows_confirm_every_guess() -> Result<()> {
    assert_eq!(confirmed_guesses("marks-from-contents")?, 5);
    Ok(())
}
