//! The watched files that one connection has listed, and has not read since.
//!
//! A plain `GET` names no listing. But one that follows a listing on the same connection is that client's, which would miss
//! a log that has been rotated between the two.

use std::collections::HashMap;
use std::sync::Arc;

use blindmesh_node::{Reader, Stat, Want};
use hyper::StatusCode;
use hyper::http::Extensions;
use parking_lot::Mutex;
use s3s::{S3Error, S3ErrorCode, S3Result};

use super::error::to_s3;

/// A connection's notes are dropped when there are so many.
const MOST_FILES: usize = 1 << 14;

#[derive(Clone, Default)]
pub(super) struct Unread(Arc<Mutex<HashMap<String, Listed>>>);

struct Listed {
    file: Stat,
    /// Those of its listing.
    prefix: String,
    delimiter: Option<String>,
}

impl Unread {
    pub fn of(request: &Extensions) -> Self {
        request.get::<Self>().cloned().unwrap_or_default()
    }

    pub fn note(&self, files: &[Stat], prefix: &str, delimiter: Option<&str>) {
        let mut unread = self.0.lock();
        if unread.len() >= MOST_FILES {
            unread.clear();
        }
        for file in files.iter().filter(|it| it.file.is_some()) {
            let listed = Listed {
                file: file.clone(),
                prefix: prefix.to_owned(),
                delimiter: delimiter.map(str::to_owned),
            };
            unread.insert(file.name.clone(), listed);
        }
    }

    /// Fails, once, if the rows that a name was listed with are now under another that the listing would have had.
    pub async fn check(&self, reader: &Reader, opened: &Stat) -> S3Result<()> {
        let name = &opened.name;
        let listed = self.0.lock().remove(name).filter(|it| it.file.file != opened.file);
        let Some(Listed { file: Stat { file, size, time_ns, .. }, prefix, delimiter }) = listed else {
            return Ok(());
        };
        let want = Want::Listing { prefix: name.clone(), since_ns: None };
        let (reader, _) = reader.check_for(name, &[want]).await.map_err(to_s3)?;
        let found =
            reader.whereabouts(name, (size, time_ns), move |it| it.file == file).await.map_err(to_s3)?;
        let is_missed = |now: &&String| {
            *now != name
                && now
                    .strip_prefix(&prefix)
                    .is_some_and(|rest| delimiter.as_ref().is_none_or(|it| !rest.contains(it)))
        };
        let Some(now) = found.names().iter().find(is_missed) else { return Ok(()) };
        // Clients would try a 503 again by themselves.
        let message =
            format!("The rows of {name} have moved to {now} since it was listed. List the files again.");
        let mut error = S3Error::with_message(S3ErrorCode::Custom("MovedSinceListed".into()), message);
        error.set_status_code(StatusCode::CONFLICT);
        Err(error)
    }
}
