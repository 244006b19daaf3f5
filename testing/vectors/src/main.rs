//! Writes the vectors. Every key comes from a fixed seed, so only new cases should show in the diff.

use std::{error::Error, fs};

use blindmesh_vectors::{KINDS, THREE_CHUNKS, cases, folder};

fn main() -> Result<(), Box<dyn Error>> {
    fs::write(folder().join(THREE_CHUNKS), cases::three_chunks())?;
    for ((kind, judge), make) in KINDS.into_iter().zip(cases::MAKERS) {
        let json = serde_json::to_string_pretty(&make().into_cases(judge))?;
        fs::write(folder().join(format!("{kind}.json")), json + "\n")?;
    }
    // Its logs have random names, so it is made only once.
    if !folder().join("archive").exists() {
        let contents = cases::write_archive(&folder().join("archive/data"))?;
        fs::write(folder().join("archive.json"), serde_json::to_string_pretty(&contents)? + "\n")?;
    }
    Ok(())
}
