//! The watched files that a client has listed, and has not read since.
//!
//! A plain `GET` names no listing. But its client would miss a log that has been rotated since the listing that it goes by.
//! That is taken to be its connection's, and its program's on any other.

use std::collections::HashMap;
use std::sync::Arc;

use blindmesh_node::{Reader, Stat, Want};
use hyper::http::Extensions;
use hyper::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use s3s::{S3Error, S3ErrorCode, S3Result};

use super::error::to_s3;
use super::listings::{Listed, Listings, Program};

/// A connection's notes are dropped when there are so many.
const MOST_FILES: usize = 1 << 14;

/// Those of one connection. Two runs of one program differ in nothing else.
#[derive(Clone, Default)]
pub(super) struct Unread(Arc<Mutex<HashMap<String, Listed>>>);

impl Unread {
    pub fn of(request: &Extensions) -> Self {
        request.get::<Self>().cloned().unwrap_or_default()
    }

    pub fn note(
        &self,
        (listings, headers): (&Listings, &HeaderMap),
        files: &[Stat],
        prefix: &str,
        delimiter: Option<&str>,
    ) {
        let page = files.iter().filter(|it| it.file.is_some()).map(
            |&Stat { ref name, file, size, time_ns, .. }| {
                let delimiter = delimiter.map(str::to_owned);
                (name.as_str(), Listed { file, size, time_ns, prefix_len: prefix.len(), delimiter })
            },
        );
        listings.note(Program::of(headers), page.clone());
        let mut unread = self.0.lock();
        if unread.len() >= MOST_FILES {
            unread.clear();
        }
        unread.extend(page.map(|(name, listed)| (name.to_owned(), listed)));
    }

    /// Fails, once, if the rows that a name was listed with are now under another that the listing would have had.
    pub async fn check(
        &self,
        (listings, headers): (&Listings, &HeaderMap),
        reader: &Reader,
        opened: &Stat,
    ) -> S3Result<()> {
        let (name, program) = (&opened.name, Program::of(headers));
        let (here, last) = (self.0.lock().get(name).cloned(), listings.last_for(program, name));
        let is_first_read = last.as_ref().is_some_and(|(_, is_read)| !is_read);
        let listed = match last {
            // A client with a pool of connections may have listed again on another.
            Some((last, _)) if last.file == opened.file => None,
            Some((last, false)) => Some(last),
            _ => here.filter(|it| it.file != opened.file),
        };
        // If this fails, the client tries again, and its notes must still be there.
        let moved_to = match listed {
            Some(listed) => missed_name(reader, name, listed).await?,
            None => None,
        };
        self.0.lock().remove(name);
        if is_first_read {
            listings.note_read(program, name);
        }
        let Some(now) = moved_to else { return Ok(()) };
        // Clients would try a 503 again by themselves.
        let message =
            format!("The rows of {name} have moved to {now} since it was listed. List the files again.");
        let mut error = S3Error::with_message(S3ErrorCode::Custom("MovedSinceListed".into()), message);
        error.set_status_code(StatusCode::CONFLICT);
        Err(error)
    }
}

/// The name that a listed file has now, if its listing would have had that.
async fn missed_name(reader: &Reader, name: &str, listed: Listed) -> S3Result<Option<String>> {
    let Listed { file, size, time_ns, prefix_len, delimiter } = listed;
    let want = Want::Listing { prefix: name.to_owned(), since_ns: None };
    let (reader, _) = reader.check_for(name, &[want]).await.map_err(to_s3)?;
    let found = reader.whereabouts(name, (size, time_ns), move |it| it.file == file).await.map_err(to_s3)?;
    let is_missed = |now: &&String| {
        let rest = now.strip_prefix(name.get(..prefix_len).unwrap_or_default());
        *now != name && rest.is_some_and(|rest| delimiter.as_ref().is_none_or(|it| !rest.contains(it)))
    };
    Ok(found.names().iter().find(is_missed).cloned())
}
