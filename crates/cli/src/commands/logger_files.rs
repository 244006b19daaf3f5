//! A reader's files, as a table of rows is told of them.

use blindmesh_node::{File, Written};
pub use blindmesh_rows::is_no_text;
use blindmesh_table::{Gap, LoggerFile, Version};

pub fn describe(
    name: String,
    Written { file, cuts, gaps }: Written,
    is_retracted: bool,
) -> (LoggerFile, File) {
    let stat = file.stat();
    let (key, fingerprint) = (stat.file.unwrap_or(stat.id).to_string(), hex::encode(stat.fingerprint));
    let gaps = gaps.into_iter().map(|(bytes, ends_in_a_line)| Gap { bytes, ends_in_a_line }).collect();
    let outside = file.lines_outside_period();
    let version = Version { key, fingerprint, size: stat.size };
    (LoggerFile { name, version, time_ns: stat.time_ns, gaps, cuts, is_retracted, outside }, file)
}

/// Whether a file begins with all of an earlier version.
pub async fn goes_on_from(file: &File, earlier: &Version) -> Result<bool, blindmesh_node::ReadError> {
    file.has_ended_at(earlier.size, |it, _| hex::encode(it) == earlier.fingerprint).await
}
