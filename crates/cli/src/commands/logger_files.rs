//! A reader's files, as a table of rows is told of them.

use std::collections::BTreeSet;

use blindmesh_node::{File, ObjectId, ReadError, Reader, RetractedFile, Written};
pub use blindmesh_rows::is_no_text;
use blindmesh_table::{Gap, LoggerFile, Version};

/// A file that is shown. It `follows` the one that had its name before it.
pub async fn describe(file: &File, follows: Option<ObjectId>) -> Result<(LoggerFile, File), ReadError> {
    let (described, written) = as_written(file.stat().name.clone(), file.as_written().await?);
    Ok((LoggerFile { follows: follows.map(|it| it.to_string()), ..described }, written))
}

/// The retracted files that bear on these files of one station. See [`Reader::retracted_files`].
pub async fn retracted_beside(
    reader: &Reader,
    station: &str,
    shown: Vec<&(LoggerFile, File)>,
    is_one_of_them: impl Fn(&str) -> bool,
) -> Result<Vec<(LoggerFile, File)>, ReadError> {
    let describe = |RetractedFile { written, settled_by, spares }| {
        let (described, file) = as_written(written.file.stat().name.clone(), written);
        // A name stands for all its files, since one that is overwritten has thousands.
        let borne = (0..shown.len()).filter(|at| !spares.contains(at));
        let borne = BTreeSet::from_iter(borne.map(|at| &shown[at].0.name));
        let words =
            |it: &LoggerFile| if borne.contains(&it.name) { it.version.key.clone() } else { it.name.clone() };
        let (settled_by, spares) =
            (settled_by.to_string(), spares.iter().map(|&at| words(&shown[at].0)).collect());
        (LoggerFile { is_retracted: true, settled_by, spares, ..described }, file)
    };
    let files = Vec::from_iter(shown.iter().map(|it| &it.1));
    let all = reader.retracted_files(station, files.into_iter(), is_one_of_them).await?;
    Ok(all.into_iter().map(describe).filter(|it| !is_no_text(&it.0.name)).collect())
}

fn as_written(name: String, Written { file, cuts, gaps }: Written) -> (LoggerFile, File) {
    let stat = file.stat();
    let (key, fingerprint) = (stat.file.unwrap_or(stat.id).to_string(), hex::encode(stat.fingerprint));
    let gaps = gaps.into_iter().map(|(bytes, ends_in_a_line)| Gap { bytes, ends_in_a_line }).collect();
    let outside = file.lines_outside_period();
    let version = Version { key, fingerprint, size: stat.size };
    (LoggerFile { name, version, time_ns: stat.time_ns, gaps, cuts, outside, ..LoggerFile::default() }, file)
}

/// See [`blindmesh_table::Mesh::go_on_from`].
pub async fn goes_on_from(file: &File, other: &Version) -> Result<bool, ReadError> {
    let (size, fingerprint) = (other.size, other.fingerprint.clone());
    if size <= file.stat().size && file.has_ended_at(size, |it, _| hex::encode(it) == fingerprint).await? {
        return Ok(true);
    }
    file.is_in_line_with(size, move |it| hex::encode(it) == fingerprint).await
}
