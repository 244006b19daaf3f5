//! Whether a mirror's other copies have all that one has. A copy is deleted on no other ground.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use blindmesh_frontends::watch::Compression;

/// Whether one of the `others` begins with the copy, or they have each of its lines as often as it does. A compressed copy
/// counts too if what it unpacks to does.
pub fn is_within(copy: &Path, others: &[PathBuf]) -> io::Result<bool> {
    if is_read_within(|| File::open(copy), others)? {
        return Ok(true);
    }
    let Some((how, _)) = copy.to_str().and_then(Compression::of) else { return Ok(false) };
    // More than the others have cannot be within them, and a stolen gateway could send one that never ends.
    let most = others.iter().map(|it| Ok(it.metadata()?.len())).sum::<io::Result<u64>>()? + 1;
    let unpack = || Ok(how.unpack_from(BufReader::new(File::open(copy)?), true)?.take(most));
    let is_whole = unpack().and_then(|mut it| io::copy(&mut it, &mut io::sink())).is_ok_and(|len| len < most);
    Ok(is_whole && is_read_within(unpack, others)?)
}

fn is_read_within<R: Read>(open: impl Fn() -> io::Result<R>, others: &[PathBuf]) -> io::Result<bool> {
    let mut hasher = blake3::Hasher::new();
    let (whole, len) = (hasher.update_reader(open()?)?.finalize(), hasher.count());
    let hash_of_start = |path: &Path| {
        io::Result::Ok(blake3::Hasher::new().update_reader(File::open(path)?.take(len))?.finalize())
    };
    for other in others {
        if hash_of_start(other)? == whole {
            return Ok(true);
        }
    }
    let mut lacking = HashMap::<_, u64>::new();
    each_line(open()?, |line| *lacking.entry(line).or_default() += 1)?;
    for other in others {
        each_line(File::open(other)?, |line| {
            _ = lacking.entry(line).and_modify(|count| *count = count.saturating_sub(1))
        })?;
    }
    Ok(lacking.values().all(|&count| count == 0))
}

/// Visits the hash of each line that is not empty, without its ending. A line may be as long as the file.
fn each_line(file: impl Read, mut visit: impl FnMut(blake3::Hash)) -> io::Result<()> {
    let (mut file, mut line) = (BufReader::new(file.chain(&b"\n"[..])), blake3::Hasher::new());
    loop {
        let block = file.fill_buf()?;
        if block.is_empty() {
            return Ok(());
        }
        let ending = block.iter().position(|byte| matches!(byte, b'\r' | b'\n'));
        let len = ending.unwrap_or(block.len());
        line.update(&block[..len]);
        file.consume(len + usize::from(ending.is_some()));
        if ending.is_some() && line.count() > 0 {
            visit(line.finalize());
            line.reset();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_within_others_only_if_they_have_each_of_its_rows_as_often() {
        for (copy, others, expected) in [
            ("h\n3\n4", &["h\n1\n2\n3\n4\n5\n"][..], true),
            ("h\r1\r2\r", &["h\r1\r", "h\r2\r3\r"], true),
            ("\x01\n\x02", &["\x01\n\x02\x03"], true),
            ("h\n1\n2\n", &["h\n1\n", "h\n22\n"], false),
            ("0.0\n0.0\n", &["1.5\n0.0\n"], false),
            ("h\n1\n", &[], false),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let paths = Vec::from_iter((0..=others.len()).map(|it| folder.path().join(it.to_string())));
            paths
                .iter()
                .zip([&copy].into_iter().chain(others))
                .for_each(|(path, text)| std::fs::write(path, text).unwrap());
            assert_eq!(is_within(&paths[0], &paths[1..]).unwrap(), expected, "{copy:?}");
        }
    }
}
