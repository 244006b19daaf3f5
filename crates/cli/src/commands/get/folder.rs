//! `get -r`: keeping a plain folder current.
//!
//! The node lists a page of files, the command answers with those that it lacks, and the node sends them. A file
//! that has only grown is sent from where the folder's copy ends.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::mem;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::{Browse, Doubt, Doubts, File, Node, ReadError, Reader, Stat, Step};
use futures_util::{Stream, StreamExt, stream};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{copy, length, stretches};
use crate::destination::{Destination, Stamp};
use crate::local::{Call, Caller, Client, Failure, Receiver, Sender};
use crate::output::{self, BAD, count, paint, printable, say, say_json, size};
use crate::selection::{Period, Selection};

const PAGE_FILES: usize = 4096;

/// Under `--follow`, the pause after a pass is this long, or as many times longer than the pass took.
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const PAUSE_FACTOR: u32 = 4;
/// The archives are asked this often even if nothing new has come unasked.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub struct Mirror {
    pub pattern: String,
    pub period: Period,
    pub stale: bool,
    pub follow: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// Names, and what a current copy of each is like. The command answers with a list of [`Wanted`].
    Page(Vec<(String, Stamp)>),
    /// A stream of bytes follows, which goes `at` this offset. One stream can fail, and the rest go on.
    File { name: String, at: u64, stamp: Stamp },
    /// A pass through all the files has ended.
    Passed,
}

#[derive(Serialize, Deserialize)]
struct Wanted {
    name: String,
    /// The copy that is there now.
    stamp: Option<Stamp>,
}

/// The command's side of one pass.
struct Pass<'a> {
    destination: Destination<'a>,
    bar: ProgressBar,
    json: bool,
    written: u64,
    bytes: u64,
    unchanged: u64,
    failed: BTreeSet<String>,
    is_lack: bool,
}

impl Mirror {
    pub fn run(&self, client: &Client, folder: &Path, json: bool) -> Result<()> {
        let (mut wants, mut replies) = client.converse(self)?;
        let (mut pass, mut last) = (Pass::new(folder, json), None::<Pass<'_>>);
        while let Some(reply) = replies.next()? {
            match reply {
                Reply::Page(files) => pass.answer(files, &mut wants)?,
                Reply::File { name, at, stamp } => {
                    pass.receive(&name, at, stamp, &mut replies, last.as_ref())?
                }
                Reply::Passed => {
                    pass.summarise(folder, last.is_none())?;
                    last = Some(mem::replace(&mut pass, Pass::new(folder, json)));
                }
            }
        }
        let Pass { written, unchanged, failed, is_lack, .. } = last.context("the node sent nothing")?;
        let message = format!("{} could not be read or written", count(failed.len() as u64, "file"));
        ensure!(failed.is_empty(), Failure { message, is_lack });
        ensure!(
            written + unchanged > 0 || !self.period.is_all_time(),
            "no name matches {:?}: see `blindmesh ls`",
            self.pattern
        );
        Ok(())
    }
}

impl<'a> Pass<'a> {
    fn new(folder: &'a Path, json: bool) -> Self {
        let (destination, bar, failed) = (Destination::new(folder), ProgressBar::hidden(), BTreeSet::new());
        Self { destination, bar, json, written: 0, bytes: 0, unchanged: 0, failed, is_lack: false }
    }

    fn answer(&mut self, files: Vec<(String, Stamp)>, wants: &mut Sender) -> Result<()> {
        let mut wanted = Vec::new();
        for (name, current) in files {
            match self.destination.stamp_of(&name) {
                stamp if stamp == Some(current) && self.destination.keep(&name) => self.unchanged += 1,
                stamp => wanted.push(Wanted { name, stamp }),
            }
        }
        if !wanted.is_empty() && !self.json && self.bar.is_hidden() {
            self.bar = output::byte_bar("Reading", None);
        }
        Ok(wants.message(&wanted).and_then(|()| wants.flush())?)
    }

    /// Takes one stream off the socket, whether or not it can be written. A failure is told once, and not at each pass.
    fn receive(
        &mut self,
        name: &str,
        at: u64,
        stamp: Stamp,
        replies: &mut Receiver<Reply>,
        last: Option<&Self>,
    ) -> Result<()> {
        let mut is_taken = false;
        let fill = |file: &mut dyn Write| copy(replies, file, &self.bar).map(|()| is_taken = true);
        let Err(error) = self.destination.update(name, at, stamp, fill) else {
            (self.written, self.bytes) = (self.written + 1, self.bytes + stamp.size - at);
            let line = json!({"name": name, "size": stamp.size, "fetched": stamp.size - at});
            return Ok(self.json.then(|| say_json(&line)).transpose().map(drop)?);
        };
        if !is_taken && !error.is::<Failure>() {
            let _ = copy(replies, &mut io::sink(), &self.bar);
        }
        self.is_lack |= crate::is_lack(&error);
        if self.failed.insert(name.to_owned()) && last.is_none_or(|last| !last.failed.contains(name)) {
            let said = printable(&format!("{name}: {}", crate::describe(&error).replace('\n', " ")));
            self.bar.suspend(|| writeln!(anstream::stderr(), "{} {said}", paint(BAD, "failed:")))?;
        }
        Ok(())
    }

    fn summarise(&self, folder: &Path, is_first: bool) -> io::Result<()> {
        self.bar.finish_and_clear();
        let wrote = format!(
            "Wrote {} ({}) under {}",
            count(self.written, "file"),
            size(self.bytes),
            folder.display()
        );
        match (self.written, self.unchanged) {
            _ if self.json => Ok(()),
            (0, unchanged) if unchanged == 0 || !is_first => Ok(()),
            (_, 0) => say!("{wrote}"),
            (_, unchanged) => say!("{wrote}, and left {} unchanged", output::number(unchanged)),
        }
    }
}

impl Call for Mirror {
    const NAME: &str = "get-all";
    type Reply = Reply;

    /// Every file that is whole is sent, even if the folder is not.
    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let (reader, mut selection) =
            (node.reader()?.at_hand_if(self.stale), Selection::new(&self.pattern, self.period)?);
        let (mut changes, mut warned) = (node.changes(), String::new());
        loop {
            changes.mark_unchanged();
            let doubts = selection.check(&reader).await?;
            let (verdict, began) = (reader.accept(doubts.clone()), Instant::now());
            let matched = match verdict.is_ok() || !doubts.is_cut_off() {
                true => send_changes(&reader, &mut selection, &doubts, caller).await?,
                false => 0,
            };
            caller.output.message(&Reply::Passed).await?;
            if !self.follow {
                verdict?;
                if matched == 0 && self.period.is_all_time() {
                    reader.accept_absence(&self.pattern, &doubts)?;
                }
            }
            let warning = format!("{doubts}\n{}", selection.take_warning()).trim().to_owned();
            if mem::replace(&mut warned, warning) != warned {
                caller.output.warn(&warned).await?;
            }
            if !self.follow {
                return Ok(());
            }
            caller.output.flush().await?;
            let news = async {
                tokio::time::sleep(SHORTEST_PAUSE.max(began.elapsed() * PAUSE_FACTOR).min(LONGEST_PAUSE))
                    .await;
                tokio::time::timeout(LONGEST_PAUSE, changes.changed()).await
            };
            tokio::select! {
                _ = news => {}
                () = caller.input.hung_up() => return Ok(()),
            }
        }
    }
}

/// Returns how many files matched, changed or not.
async fn send_changes(
    reader: &Reader,
    selection: &mut Selection,
    doubts: &Doubts,
    caller: &mut Caller,
) -> Result<usize> {
    let (mut listed, mut matched) = (Vec::new(), 0);
    for prefix in selection.prefixes(reader) {
        let mut request = Some(Browse { prefix, limit: PAGE_FILES, ..Browse::default() });
        while let Some(asked) = request {
            let page = reader.browse(asked.clone()).await?;
            listed.extend(page.files.into_iter().filter(|file| selection.has(&file.name, file.time_ns)));
            if listed.len() >= PAGE_FILES {
                matched += listed.len();
                send_page(reader, mem::take(&mut listed), doubts, caller).await?;
            }
            request = page.next.map(|last| Browse { after: Some(last), ..asked });
        }
    }
    matched += listed.len();
    send_page(reader, listed, doubts, caller).await?;
    Ok(matched)
}

async fn send_page(
    reader: &Reader,
    listed: Vec<Stat>,
    doubts: &Doubts,
    Caller { input, output }: &mut Caller,
) -> Result<()> {
    let page = listed.iter().map(|file| (file.name.clone(), Stamp::of(file)));
    output.message(&Reply::Page(page.collect())).await?;
    output.flush().await?;
    let wanted: Vec<Wanted> = input.message().await?.unwrap_or_default();
    let (mut steps, mut is_open) =
        (reader.read_many(open_all(reader.clone(), wanted, doubts.clone())), false);
    while let Some(step) = output.flush_unless_ready(steps.next()).await? {
        match step {
            Step::Begin((heading, warnings)) => {
                if mem::replace(&mut is_open, true) {
                    output.end(Ok(())).await?;
                }
                output.warn(&warnings).await?;
                output.message(&heading).await?;
            }
            Step::More(Ok(bytes)) => output.data(&bytes).await?,
            Step::More(Err(error)) => {
                is_open = false;
                output.end(Err(error.into())).await?;
            }
        }
    }
    if is_open { output.end(Ok(())).await } else { Ok(()) }
}

/// What goes before a file's bytes, and which bytes those are.
type Planned = ((Reply, String), Result<(File, Vec<Range<u64>>), ReadError>);

fn open_all(reader: Reader, wanted: Vec<Wanted>, doubts: Doubts) -> impl Stream<Item = Planned> {
    let some = stream::unfold((reader, wanted, doubts), async |(reader, mut wanted, doubts)| {
        wanted.first()?;
        let files =
            reader.open_some(wanted.iter().map(|wanted| &*wanted.name).collect::<Vec<_>>(), &doubts).await;
        let planned: Vec<_> =
            wanted.drain(..files.len()).zip(files).map(|(it, file)| plan(&reader, it, file)).collect();
        Some((stream::iter(planned), (reader, wanted, doubts)))
    });
    some.flatten()
}

/// What the warnings about the whole folder do not say.
fn own_warnings(file: &File) -> String {
    let line = |doubt: &Doubt| match doubt {
        Doubt::Gap(_) => Some(format!("{}: {doubt}\n", file.stat().name)),
        Doubt::Conflict(_) => Some(format!("{doubt}\n")),
        _ => None,
    };
    file.doubts().iter().filter_map(line).collect()
}

fn plan(reader: &Reader, Wanted { name, stamp }: Wanted, file: Result<File, ReadError>) -> Planned {
    let file = match file {
        Ok(file) => file,
        Err(error) => {
            return ((Reply::File { name, at: 0, stamp: Stamp::default() }, String::new()), Err(error));
        }
    };
    let is_earlier = |old: &Stamp| {
        file.ending_at(old.size).is_some_and(|(id, time_ns)| Stamp::new(id, time_ns, old.size) == *old)
    };
    let at = stamp.filter(is_earlier).map_or(0, |old| old.size);
    let stretches = stretches(reader, &file, at..file.stat().size);
    // With a gap left out it is shorter than the file, and so is fetched again next time.
    let stamp = Stamp { size: at + length(&stretches), ..Stamp::of(file.stat()) };
    ((Reply::File { name, at, stamp }, own_warnings(&file)), Ok((file, stretches)))
}
