//! `get -r`, the node's side: listing what matches, and sending what the command wants of it.

use std::collections::BTreeSet;
use std::mem;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindmesh_node::{
    Answer, Browse, Doubt, Doubts, Entry, File, Hint, KeptUp, Node, ReadError, Reader, Stat, Step, Want,
    Warn, Whereabouts,
};
use blindmesh_seal::{ObjectId, name_before_aside};
use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};
use tokio::sync::watch::Receiver;

use super::folder::{Heading, Mirror, Offer, PAGE_FILES, Reply, Traced, Wanted};
use super::{length, ranges_to_read};
use crate::destination::{Stamp, Stamper};
use crate::local::{Call, Caller, Output};
use crate::moves::Moves;
use crate::selection::Selection;

/// Under `--follow`, the pause after a pass is this long, or as many times longer than the pass took.
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const PAUSE_FACTOR: u32 = 4;
/// The archives are asked this often even if nothing new has come unasked.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// Without `--follow`, it fails if files move during each of so many passes.
const MAX_PASSES: usize = 16;

/// What one call keeps from pass to pass.
struct Source {
    reader: Reader,
    selection: Selection,
    stamper: Stamper,
    warnings: Warnings,
    /// The first doubt of this pass that spoils the listing, about a name that is not fetched.
    spoilers: Doubts,
    moves: Moves,
    /// Whether a file has moved between two pages of this pass, and was on neither.
    is_short: bool,
}

/// Says each thing once for as long as it stays true, though the listing and the read of a file both come on it.
#[derive(Default)]
struct Warnings {
    last_pass: BTreeSet<String>,
    this_pass: BTreeSet<String>,
    unsaid: Vec<String>,
    /// Whether a doubt of this pass says that something replicated may be missing.
    may_hide_replicated: bool,
}

/// What goes before a file's bytes, with the doubts that are told then and which watched file it is; and which bytes those are.
type Planned = ((Heading, Doubts, Option<ObjectId>), Result<(File, Vec<Range<u64>>), ReadError>);

impl Call for Mirror {
    const NAME: &str = "get-all";
    type Reply = Reply;

    /// Every file that is whole is sent, even if the folder is not.
    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let mut source = Source {
            reader: node.reader()?.demanding(self.demand).taking(self.shortcuts),
            selection: Selection::new(&self.pattern, self.period)?,
            stamper: Stamper::of(node.folder())?,
            warnings: Warnings::default(),
            spoilers: Doubts::default(),
            moves: Moves::default(),
            is_short: false,
        };
        let mut kept_up = source.selection.keep_up(&source.reader);
        let (mut changes, mut passes) = (node.changes(), 1..MAX_PASSES);
        loop {
            changes.mark_unchanged();
            (source.spoilers, source.moves, source.is_short) = Default::default();
            // The folder may have copies of any date, whose files may have moved.
            let doubts;
            (source.reader, doubts) = source
                .selection
                .check(&source.reader, |prefix| Want::Listing { prefix, since_ns: None })
                .await?;
            let (verdict, began) = (source.reader.demand().accept(doubts.clone()), Instant::now());
            source.warnings.warn_of(&doubts.for_listing());
            if verdict.is_err() && !self.follow {
                // The failure at the end says these.
                source.warnings.unsaid.clear();
            }
            let can_list = !source.reader.demand().refuses_any(&doubts.of_the_mesh());
            let selected = if can_list { source.send_changes(&doubts, caller).await? } else { 0 };
            caller.output.message(&Reply::Passed).await?;
            source.warnings.add(source.selection.take_warning());
            source.warnings.say(&mut caller.output).await?;
            source.warnings.end_pass();
            if !self.follow {
                if source.is_short
                    || !source.moves.take_new_names(&source.reader, &source.selection).await?.is_empty()
                {
                    passes.next().context(
                        "files kept moving while they were read, so some are missing: run this again",
                    )?;
                    continue;
                }
                verdict?;
                source.reader.demand().accept(source.spoilers)?;
                if selected == 0 && self.period.is_all_time() {
                    source.reader.demand().accept_absence(&self.pattern, &doubts)?;
                }
                return Ok(());
            }
            caller.output.flush().await?;
            if !doubts.is_cut_off() {
                kept_up.note_pass(&source.reader);
            }
            wait_for_news(began, &mut changes, &mut kept_up).await;
        }
    }
}

/// Waits between two passes, of which the last `began` then.
pub async fn wait_for_news<T>(began: Instant, changes: &mut Receiver<T>, kept_up: &mut KeptUp) {
    tokio::time::sleep(SHORTEST_PAUSE.max(began.elapsed() * PAUSE_FACTOR).min(LONGEST_PAUSE)).await;
    tokio::select! {
        _ = changes.changed() => {}
        () = kept_up.news() => {}
        // With no news it looks again all the same.
        () = tokio::time::sleep(LONGEST_PAUSE) => {}
    }
}

impl Source {
    /// Returns how many files were selected, changed or not.
    async fn send_changes(&mut self, doubts: &Doubts, caller: &mut Caller) -> Result<usize> {
        let (mut offers, mut selected, mut of_pages) = (Vec::new(), 0, Doubts::default());
        for prefix in self.selection.prefixes(&self.reader) {
            let mut request = Some(Browse { prefix, limit: PAGE_FILES, ..Browse::default() });
            while let Some(asked) = request {
                let page = self.reader.browse_knowing(asked.clone(), doubts.written_off()).await;
                if matches!(page, Err(ReadError::MovedMeanwhile)) {
                    (self.is_short, request) = (true, Some(Browse { seam: None, ..asked }));
                    continue;
                }
                let page = page?.tell(&mut of_pages);
                request = asked.following(&page);
                for entry in self.with_doubts_of_reads(page.files).await {
                    let Some((name, offer)) = self.offer(entry).await? else { continue };
                    selected += usize::from(matches!(offer, Offer::Selected(_) | Offer::Doubtful));
                    offers.push((name, offer));
                }
                self.warnings.say(&mut caller.output).await?;
                caller.output.message(&Reply::Page(mem::take(&mut offers))).await?;
            }
        }
        self.warnings.warn_of(&of_pages.with_folds_under(|name| self.selection.has_name(name)));
        self.warnings.say(&mut caller.output).await?;
        let mut question = Reply::Listed(self.selection.prefixes(&self.reader));
        while let Some(copies) = ask(&question, caller).await? {
            question = Reply::Traced(self.trace(copies, doubts).await?);
        }
        while let Some(wanted) = ask(&Reply::Ready, caller).await? {
            self.send_files(wanted, doubts, &mut caller.output).await?;
        }
        Ok(selected)
    }

    async fn trace(&self, copies: Vec<Wanted>, known: &Doubts) -> Result<Traced> {
        let mut traced = Traced::default();
        for (name, copy) in copies.into_iter().filter_map(|it| Some((it.name, it.stamp?))) {
            let is_selected = self.selection.has_name(&name);
            // A copy follows its file out of the pattern, and a run that is interrupted may leave one aside.
            let is_aside = name_before_aside(&name).is_some_and(|(first, _)| self.selection.has_name(&first));
            let is_rotated =
                name.rsplit_once(['.', '-']).is_some_and(|(first, _)| self.selection.has_name(first));
            if !(is_selected || is_aside || is_rotated) {
                continue;
            }
            // Another laptop gives a copy's time other last digits.
            let is_it =
                move |file: &Stat| (copy.fingerprint, copy.size) == (Some(file.fingerprint), file.size);
            let found = self.reader.whereabouts(&name, (copy.size, copy.time_ns), is_it).await?;
            if copy.fingerprint.is_some()
                && self.reader.is_copy_suspect(&name, (copy.size, copy.time_ns), is_it).await?
            {
                traced.suspect.push(name);
                continue;
            }
            match found {
                Whereabouts::Unknown => {
                    if let Some(Err(ReadError::NotFound { hint: Hint::Moved(now), .. })) =
                        self.open(&name, known).await
                    {
                        traced.strays.push((name, now));
                    }
                }
                Whereabouts::Listed(listed) if listed == name => {
                    if !is_selected
                        && let Some(Ok(file)) = self.open(&name, known).await
                        && !is_it(file.despite_doubts().stat())
                    {
                        traced.behind.push(name);
                    }
                }
                found => traced.moved.push((name, found)),
            }
        }
        Ok(traced)
    }

    async fn open(&self, name: &str, known: &Doubts) -> Option<Result<Answer<File>, ReadError>> {
        self.reader.open_some(vec![name.to_owned()], known).await.pop()
    }

    /// A copy that is current is not read again, so its entry gets the doubts that only its bytes show.
    async fn with_doubts_of_reads(&self, entries: Vec<Entry>) -> Vec<(Entry, Doubts)> {
        let is_compared = |it: &Entry| it.is_compared_when_read && self.selection.may_have(it);
        let names = entries.iter().filter(|it| is_compared(it)).map(|it| it.name.clone()).collect();
        let mut doubts = self.reader.doubts_of_reads(names).await.into_iter();
        let with_doubts = |it: Entry| {
            let own = if is_compared(&it) { doubts.next() } else { None };
            (it, own.unwrap_or_default().only(Doubt::is_of_compared_rows))
        };
        entries.into_iter().map(with_doubts).collect()
    }

    /// A name of another date is offered too: the folder may have a copy from when its date was different.
    async fn offer(
        &mut self,
        (Entry { name, answer, .. }, mut doubts): (Entry, Doubts),
    ) -> Result<Option<(String, Offer)>> {
        if !self.selection.has_name(&name) {
            return Ok(None);
        }
        let offer = match answer.tell(&mut doubts) {
            Some(file) if doubts.keep_it_out_of_a_folder() => Offer::Harmful(self.stamper.stamp(&file)),
            Some(file) if self.selection.has_file(&self.reader, &file).await? => {
                self.moves.note_listed(&name, &file);
                if self.reader.demand().refuses_any(&doubts) {
                    // Its read tells of them.
                    return Ok(Some((name, Offer::Doubtful)));
                }
                Offer::Selected(self.stamper.stamp(&file))
            }
            Some(file) => Offer::OtherDate(self.stamper.stamp(&file)),
            None => Offer::Hidden,
        };
        self.warnings.warn_of(&doubts);
        if self.spoilers.is_empty() {
            self.spoilers = doubts.only(Doubt::spoils_listing);
        }
        Ok(Some((name, offer)))
    }

    async fn send_files(&mut self, wanted: Vec<Wanted>, doubts: &Doubts, output: &mut Output) -> Result<()> {
        let (mut steps, mut is_open) = (self.reader.read_many(self.open_all(wanted, doubts.clone())), false);
        while let Some(step) = output.flush_unless_ready(steps.next()).await? {
            match step {
                Step::Begin((heading, doubts, opened)) => {
                    self.moves.note_opened(&heading.name, opened);
                    if is_open {
                        output.end(Ok(())).await?;
                    }
                    is_open = true;
                    self.warnings.warn_of(&doubts);
                    self.warnings.say(output).await?;
                    output.message(&Reply::File(heading)).await?;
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

    fn open_all(&self, wanted: Vec<Wanted>, doubts: Doubts) -> impl Stream<Item = Planned> + use<> {
        let start = (self.reader.clone(), self.stamper, wanted, doubts);
        let some = stream::unfold(start, async |(reader, stamper, mut wanted, doubts)| {
            wanted.first()?;
            let files = reader.open_some(wanted.iter().map(|it| it.name.clone()).collect(), &doubts).await;
            let opened = wanted.drain(..files.len()).zip(files);
            let planned = join_all(opened.map(|(it, file)| plan(&reader, stamper, it, file))).await;
            Some((stream::iter(planned), (reader, stamper, wanted, doubts)))
        });
        some.flatten()
    }
}

/// The command's answer, unless that is empty.
async fn ask(question: &Reply, Caller { input, output, .. }: &mut Caller) -> Result<Option<Vec<Wanted>>> {
    output.message(question).await?;
    output.flush().await?;
    Ok(input.message::<Vec<Wanted>>().await?.filter(|answer| !answer.is_empty()))
}

async fn plan(
    reader: &Reader,
    stamper: Stamper,
    Wanted { name, stamp }: Wanted,
    file: Result<Answer<File>, ReadError>,
) -> Planned {
    let mut doubts = Doubts::default();
    let file = match file {
        Ok(answer) => answer.tell(&mut doubts),
        Err(error) => {
            let is_gone = matches!(error, ReadError::NotFound { .. });
            return ((Heading { name, is_gone, ..Heading::default() }, doubts, None), Err(error));
        }
    };
    let at = match stamp {
        Some(copy) if stamper.is_start_of(&file, copy).await => copy.size,
        _ => 0,
    };
    let ranges = ranges_to_read(reader, &file, at..file.stat().size);
    // With a gap left out it is shorter than the file, and so is fetched again next time.
    let stamp = Stamp { size: at + length(&ranges), ..stamper.stamp(file.stat()) };
    (
        (
            Heading { name, at, stamp, is_watched: file.stat().file.is_some(), is_gone: false },
            doubts,
            file.stat().file,
        ),
        Ok((file, ranges)),
    )
}

impl Warn for Warnings {
    fn warn_of(&mut self, doubts: &Doubts) {
        self.may_hide_replicated |= doubts.may_hide_replicated();
        doubts.iter().for_each(|doubt| self.add(doubt.words(self.may_hide_replicated)));
    }
}

impl Warnings {
    fn add(&mut self, line: String) {
        if !self.last_pass.contains(&line) && !self.this_pass.contains(&line) {
            self.unsaid.push(line.clone());
        }
        self.this_pass.insert(line);
    }

    async fn say(&mut self, output: &mut Output) -> Result<()> {
        output.warn(&mem::take(&mut self.unsaid).join("\n")).await
    }

    fn end_pass(&mut self) {
        self.last_pass = mem::take(&mut self.this_pass);
        self.may_hide_replicated = false;
    }
}
