//! Writes the vectors. Every key comes from a fixed seed, so only new cases should show in the diff.

use std::{error::Error, fs, path::Path};

use blindmesh_vectors::{KINDS, THREE_CHUNKS, cases, folder};

fn main() -> Result<(), Box<dyn Error>> {
    fs::write(folder().join(THREE_CHUNKS), cases::three_chunks())?;
    for ((kind, judge), make) in KINDS.into_iter().zip(cases::MAKERS) {
        let json = serde_json::to_string_pretty(&make().into_cases(judge))?;
        fs::write(folder().join(format!("{kind}.json")), json + "\n")?;
    }
    // Their logs have random names, so each is made only once.
    for (name, write) in [("archive", cases::write_archive as fn(&Path) -> _), ("lives", cases::write_lives)]
    {
        if !folder().join(name).exists() {
            let contents = write(&folder().join(name).join("data"))?;
            fs::write(
                folder().join(format!("{name}.json")),
                serde_json::to_string_pretty(&contents)? + "\n",
            )?;
        }
    }
    Ok(())
}
