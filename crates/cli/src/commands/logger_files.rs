//! A reader's files, as a table of rows is told of them.

use blindmesh_node::{File, Written};
use blindmesh_table::{Gap, LoggerFile, Version};

/// Files with these endings are not fetched, since a camera's could be most of a station's bytes.
const NO_TEXT: [&str; 11] =
    ["jpg", "jpeg", "png", "tif", "tiff", "mp4", "avi", "wav", "db", "sqlite", "sqlite3"];

pub fn is_no_text(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, ending)| NO_TEXT.contains(&&*ending.to_lowercase()))
}

pub fn describe(
    name: String,
    Written { file, cuts, gaps }: Written,
    is_retracted: bool,
) -> (LoggerFile, File) {
    let stat = file.stat();
    let (key, fingerprint) = (stat.file.unwrap_or(stat.id).to_string(), hex::encode(stat.fingerprint));
    let gaps = gaps.into_iter().map(|(bytes, ends_in_a_line)| Gap { bytes, ends_in_a_line }).collect();
    let version = Version { key, fingerprint, size: stat.size };
    (LoggerFile { name, version, time_ns: stat.time_ns, gaps, cuts, is_retracted }, file)
}

/// Whether a file begins with all of an earlier version.
pub async fn goes_on_from(file: &File, earlier: &Version) -> Result<bool, blindmesh_node::ReadError> {
    file.has_ended_at(earlier.size, |it, _| hex::encode(it) == earlier.fingerprint).await
}
