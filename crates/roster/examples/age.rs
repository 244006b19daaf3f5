//! Ages a roster by so many years of a national fleet's churn: `age MESH ADMINS_KEY_FILE YEARS LOGS <roster >aged`.
//!
//! The same roster and years give the same records, so it can be run again with more. `testing/drivers/ageing.py` uses it.

#[allow(clippy::unwrap_used, clippy::cast_possible_truncation, reason = "it is the tests' code")]
#[path = "../tests/roster/years.rs"]
mod years;

use std::io::{Read, Write, stdin, stdout};

use blindmesh_roster::Roster;
use blindmesh_seal::{MachineKey, Signer};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [mesh, key_file, count, logs] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("give the mesh's id, an admin's key, the years, and how many logs a gateway has".into());
    };
    let (mesh, seed, mut file) = (mesh.parse()?, std::fs::read(key_file)?[..].try_into()?, Vec::new());
    stdin().read_to_end(&mut file)?;
    let heads = Roster::from_bytes(mesh, &file)?.heads().clone();
    let mut years =
        years::Years::begin(&Signer::new(MachineKey::from_seed(seed), mesh), heads, logs.parse()?);
    (0..count.parse()?).for_each(|_: u32| years.pass());
    file.extend(Roster::with_file_parts(&years.records, |parts| parts.concat()));
    Ok(stdout().write_all(&file)?)
}
