//! `ls` for people: each name once, with the size and the time of what it reads as.

use std::io::{self, Write};

use anyhow::Result;
use blindmesh_node::{Browse, Doubts, ObjectId, Page, ReadError, Reader, Stat, Target, Warn};
use futures_util::future::OptionFuture;
use serde::{Deserialize, Serialize};

use super::{Asker, Flaws};
use crate::local::Output;
use crate::output::{BAD, paint, printable, size, time};
use crate::selection::Selection;

pub const HEADING: &str = "      SIZE  WRITTEN (UTC)        NAME";

const PAGE_FILES: usize = 4096;

#[derive(Serialize, Deserialize)]
pub struct Line {
    name: String,
    size: u64,
    time_ns: u64,
    /// Whether the clock that gave the time cannot have been right.
    time_doubtful: bool,
    /// What `get --version` takes.
    id: ObjectId,
    /// It changes whenever the bytes do, as when a part is retracted. `get --fingerprint` takes it.
    fingerprint: String,
}

/// A line of `--shallow`.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Entry {
    File(Line),
    Folder { folder: String },
}

/// Names that have the delimiter after the selection's prefix are rolled up into folders.
pub async fn list(
    reader: &Reader,
    selection: &mut Selection,
    delimiter: Option<&str>,
    asker: Asker,
    losses: &Doubts,
    flaws: &mut Flaws,
    output: &mut Output,
) -> Result<()> {
    let mut of_pages = Doubts::default();
    for prefix in selection.prefixes(reader) {
        let delimiter = delimiter.map(str::to_owned);
        let request =
            Browse { prefix, delimiter, limit: PAGE_FILES, since_ns: selection.since(), ..Browse::default() };
        let browse = |request| reader.browse_knowing(request, losses.clone());
        let mut found = Some(browse(request.clone()).await);
        while let Some(answer) = found {
            let page = answer?.tell(&mut of_pages);
            let next = request.following(&page).map(browse);
            // The next page is looked up while this one is printed.
            let (next, sent) = tokio::join!(
                OptionFuture::from(next),
                send_page(reader, page, asker, selection, flaws, output)
            );
            sent?;
            found = next;
        }
    }
    flaws.warn_of(&of_pages.with_folds_under(|name| selection.has_name(name)));
    Ok(())
}

async fn send_page(
    reader: &Reader,
    page: Page,
    asker: Asker,
    selection: &mut Selection,
    flaws: &mut Flaws,
    output: &mut Output,
) -> Result<()> {
    for folder in page.folders {
        output.message(&Entry::Folder { folder }).await?;
    }
    for entry in page.files {
        if !selection.has_name(&entry.name) {
            continue;
        }
        // Its doubts are told whatever its date, since they may be about which version's date counts.
        if let Some(file) = entry.answer.tell(flaws)
            && selection.has_file(reader, &file).await?
        {
            if asker == Asker::Query {
                reader.note_listed([&file]);
            }
            output.message(&Line::of(file)).await?;
        }
    }
    Ok(())
}

/// Opens the name as `get` does, so nothing is said that concerns only its neighbours.
pub async fn list_one(reader: &Reader, target: &Target, output: &mut Output) -> Result<()> {
    match reader.open(target).await {
        Ok(mut answer) => {
            if matches!(target, Target::Version(..)) {
                answer = reader.demand().accept_as_cited(answer)?;
            }
            let file = answer.tell(output);
            output.message(&Line::of(file.stat().clone())).await
        }
        Err(error) => tell_if_absent(error, output).await,
    }
}

/// A name that is not there has no line, and that is no failure.
pub async fn tell_if_absent(error: ReadError, output: &mut Output) -> Result<()> {
    match error {
        ReadError::NotFound { doubts, .. } => output.warn(&doubts.to_string()).await,
        ReadError::Hidden(_) | ReadError::NotAtHand(_) => output.warn(&error.to_string()).await,
        error => Err(error.into()),
    }
}

impl Line {
    pub fn of(file: Stat) -> Self {
        let (time_doubtful, Stat { name, size, time_ns, id, fingerprint, .. }) =
            (file.is_time_doubtful(), file);
        Self { name, size, time_ns, time_doubtful, id, fingerprint: hex::encode(fingerprint) }
    }

    pub fn describe(&self, out: &mut dyn Write) -> io::Result<()> {
        write!(out, "{:>10}  {}  {}", size(self.size), time(self.time_ns), printable(&self.name))?;
        if self.time_doubtful {
            write!(out, "  {}", paint(BAD, "wrong clock"))?;
        }
        writeln!(out)
    }
}

impl Entry {
    pub fn describe(&self, out: &mut dyn Write) -> io::Result<()> {
        match self {
            Self::File(line) => line.describe(out),
            Self::Folder { folder } => writeln!(out, "{:33}{}", "", printable(folder)),
        }
    }
}
