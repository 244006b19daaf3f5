//! The last rows of every file that matches.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::ops::Range;

use anyhow::{Result, anyhow};
use blindmesh_node::{
    Browse, Doubt, Doubts, File, Flaw, ObjectId, ReadError, Reader, Skimmer, Step, Want, Warn,
};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};

use super::rows::{Cutter, Line, NotRows};
use super::{Reply, Row, Tail};
use crate::local::{Failure, Output};
use crate::moves::Moves;
use crate::output::count;
use crate::selection::Selection;

/// The first guess at a row's length. A file whose rows are longer is asked for again.
const ROW_BYTES: u64 = 80;
/// A file is not called binary for fewer of its last bytes than this, which may only be a log's damage. Zeros do not count.
const SAMPLE_BYTES: u64 = 8 << 10;
const STATIONS_AT_ONCE: usize = 32;
/// The ends of files are read so much at a time. Their rows take several times that.
const BYTES_AT_ONCE: u64 = 16 << 20;
const PAGE_FILES: usize = 4096;

/// What was sent.
pub struct Sent {
    /// The bytes of each file that its rows came from, as its logger wrote them.
    pub bytes: HashMap<ObjectId, Range<u64>>,
    /// For a follower, the latest time of those rows at each station.
    pub latest: HashMap<String, Option<i64>>,
    /// An error, if that was not all that was asked for.
    pub verdict: Result<()>,
}

/// What came of reading the end of one file.
enum Ending {
    Rows(LastRows),
    TooShort,
    NotRows,
}

struct LastRows {
    file: Box<File>,
    /// Where they begin.
    start: u64,
    /// `None` if they are too long to hold, and must be read again.
    lines: Option<Vec<Line>>,
    /// The gap for which they are too few.
    gap: Option<Range<u64>>,
}

/// Cuts the rest of a file into lines, a stretch at a time.
struct Stretches<'a> {
    file: &'a File,
    from: u64,
    cutter: Cutter,
    /// The next stretch, if it has been read.
    at_hand: Option<Vec<u8>>,
}

struct Sender<'a> {
    tail: &'a Tail,
    output: &'a mut Output,
    bytes: HashMap<ObjectId, Range<u64>>,
    latest: HashMap<String, Option<i64>>,
    /// The ids that several files have, since a card was put back.
    forked: BTreeSet<ObjectId>,
    /// The names that opened nothing.
    absent: BTreeSet<String>,
    moves: Moves,
    takes_what_is_at_hand: bool,
    found: u64,
    failed: u64,
    is_lack: bool,
}

pub async fn send_last_rows(tail: &Tail, reader: &Reader, output: &mut Output) -> Result<Sent> {
    let selection = Selection::new(&tail.pattern, tail.period)?;
    let mut sender = Sender {
        tail,
        output,
        bytes: HashMap::new(),
        latest: HashMap::new(),
        forked: BTreeSet::new(),
        absent: BTreeSet::new(),
        moves: Moves::default(),
        takes_what_is_at_hand: reader.demand().takes_what_is_at_hand(),
        found: 0,
        failed: 0,
        is_lack: false,
    };
    // A name that is given in full takes only the end of each station's log.
    let (mut names, mut last_bytes) = (selection.exact_names(reader).await, (tail.lines + 1) * ROW_BYTES);
    while !names.is_empty() {
        let wants = Vec::from_iter(
            names.iter().map(|it| Want::File { name: it.clone(), last_bytes: Some(last_bytes) }),
        );
        let (reader, doubts) = reader.check_for(selection.start(), &wants).await?;
        reader.demand().accept(doubts.of_the_mesh())?;
        (names, last_bytes) = (sender.send(&reader, names, &doubts, last_bytes).await?, last_bytes * 4);
    }
    let mut verdict = Ok(());
    if sender.found + sender.failed == 0 {
        verdict = sender.send_listed(check(reader, selection).await?).await?;
        if verdict.is_ok() && sender.found + sender.failed == 0 && tail.period.is_all_time() {
            verdict = Err(anyhow!("no name matches {:?}: see `blindmesh ls`", tail.pattern));
        }
    } else {
        // At the other stations, it may be the start of some names.
        let checks =
            Vec::from_iter(sender.absent.iter().map(|it| check(reader, Selection::of_prefix(it)).boxed()));
        let all: Vec<_> = stream::iter(checks).buffered(STATIONS_AT_ONCE).try_collect().await?;
        for checked in all {
            verdict = verdict.and(sender.send_listed(checked).await?);
        }
    }
    sender.bytes.retain(|file, _| !sender.forked.contains(file));
    if sender.failed > 0 {
        let message = format!("{} could not be read", count(sender.failed, "file"));
        verdict = Err(Failure { message, is_lack: sender.is_lack }.into());
    }
    Ok(Sent { bytes: sender.bytes, latest: sender.latest, verdict })
}

async fn check(reader: &Reader, mut selection: Selection) -> Result<(Selection, Reader, Doubts)> {
    let since_ns = selection.since();
    let (reader, doubts) = selection.check(reader, |prefix| Want::Listing { prefix, since_ns }).await?;
    Ok((selection, reader, doubts))
}

impl Sender<'_> {
    /// The inner error says that the listing was not whole.
    async fn send_listed(
        &mut self,
        (mut selection, reader, doubts): (Selection, Reader, Doubts),
    ) -> Result<Result<()>> {
        let since_ns = selection.since();
        reader.demand().accept(doubts.of_the_mesh())?;
        let (mut names, mut spoilers, mut of_pages) = (Vec::new(), Doubts::default(), Doubts::default());
        for prefix in selection.prefixes(&reader) {
            let mut request = Some(Browse { prefix, limit: PAGE_FILES, since_ns, ..Browse::default() });
            while let Some(asked) = request {
                let page = reader.browse(asked.clone()).await?.tell(&mut of_pages);
                request = asked.following(&page);
                for entry in
                    page.files.into_iter().filter(|it| selection.has_name(&it.name)).collect::<Vec<_>>()
                {
                    let mut its_doubts = Doubts::default();
                    match entry.answer.tell(&mut its_doubts) {
                        // Its read tells of its doubts.
                        Some(file) if selection.has_file(&reader, &file).await? => {
                            self.moves.note_listed(&entry.name, &file);
                            names.push(entry.name);
                        }
                        _ => spoilers.extend(its_doubts.only(Doubt::spoils_listing)),
                    }
                }
            }
        }
        self.output.warn_of(&of_pages.with_folds_under(|name| selection.has_name(name)));
        let mut last_bytes = (self.tail.lines + 1) * ROW_BYTES;
        while !names.is_empty() {
            names = self.send(&reader, names, &doubts, last_bytes).await?;
            names.extend(self.moves.take_new_names(&reader, &selection).await?);
            last_bytes = last_bytes.saturating_mul(4);
        }
        self.output.warn(&selection.take_warning()).await?;
        spoilers.extend(doubts.for_listing());
        let verdict = reader.demand().accept(spoilers).map(|doubts| self.output.warn_of(&doubts));
        Ok(verdict.map_err(Into::into))
    }

    /// Sends the rows of those files that have enough in so many of their last bytes, and returns the names of the others.
    async fn send(
        &mut self,
        reader: &Reader,
        mut names: Vec<String>,
        known: &Doubts,
        last_bytes: u64,
    ) -> Result<Vec<String>> {
        let (mut too_short, lines, mut told) = (Vec::new(), self.tail.lines, Doubts::default());
        let at_once = blindmesh_seal::saturating_usize(BYTES_AT_ONCE / last_bytes).clamp(1, PAGE_FILES);
        while !names.is_empty() {
            let files = reader.open_some(names.iter().take(at_once).cloned().collect(), known).await;
            let from = |file: &File| file.stat().size.saturating_sub(last_bytes);
            let tell = |answer: blindmesh_node::Answer<File>| {
                let mut doubts = Doubts::default();
                let file = answer.tell(&mut doubts);
                // What lies further back was not asked for, and may not have been fetched.
                let doubts =
                    doubts.only(|it| !matches!(it, Doubt::Flaw(_, Flaw::Gap(gap)) if gap.end <= from(&file)));
                (file, doubts)
            };
            let files = Vec::from_iter(files.into_iter().map(|it| it.map(tell)));
            let wanted = files
                .iter()
                .flatten()
                .map(|(it, _)| (it.clone(), vec![Stretches::of_end(it, from(it)).range()]));
            let mut firsts = read_together(reader, wanted.collect()).await.into_iter();
            for (name, opened) in Vec::from_iter(names.drain(..files.len())).into_iter().zip(files) {
                let ending = async {
                    let (file, doubts) = opened?;
                    let first = firsts.next().expect("each file that opened was read")?;
                    Ok((id_of(&file), ending_of(&file, lines, from(&file), first).await?, doubts))
                };
                match ending.await {
                    Ok((_, Ending::TooShort, _)) => too_short.push(name),
                    Ok((file, ending, doubts)) => {
                        told.extend(doubts);
                        self.moves.note_opened(&name, Some(file));
                        self.send_ending(&name, file, ending).await?;
                    }
                    Err(ReadError::NotFound { .. } | ReadError::NotAtHand(_)) => {
                        self.moves.note_opened(&name, None);
                        self.absent.insert(name);
                    }
                    Err(error) => {
                        (self.failed, self.is_lack) = (self.failed + 1, self.is_lack || error.is_lack());
                        self.output.warn(&format!("{name}: {error}")).await?;
                    }
                }
            }
        }
        self.output.warn_of(&told);
        Ok(too_short)
    }

    async fn send_ending(&mut self, name: &str, file: ObjectId, ending: Ending) -> Result<()> {
        self.found += 1;
        let Ending::Rows(LastRows { file: opened, start, lines, gap }) = ending else {
            return self.output.warn(&NotRows::words(name)).await;
        };
        self.forked.extend(opened.is_branch().then_some(file));
        let size = opened.stat().size;
        // One that has moved may have been met under its other name, and one that has taken up another's rows before it had them.
        let sent = self.bytes.insert(file, opened.written_at(start)..opened.written_at(size));
        let sent_until = sent.filter(|_| !self.forked.contains(&file)).map_or(0, |it| it.end);
        let mut rest = Stretches::new(&opened, if lines.is_some() { size } else { start }, false);
        let (mut next, mut noise) = (Some(Ok(lines.unwrap_or_default())), None);
        let mut skimmer = self.tail.follow.then(Skimmer::default);
        while let Some(lines) = next {
            let Ok(lines) = lines else { return self.output.warn(&NotRows::words(name)).await };
            for line in lines {
                skimmer.iter_mut().for_each(|it| it.feed(&[line.text(), b"\n"].concat()));
                let offset = opened.written_at(line.bytes.start);
                match line.to_row(&opened.stat().name, file) {
                    Some(_) if offset < sent_until => {}
                    Some(row) => self.output.message(&Reply::Row(Row { offset, ..row })).await?,
                    None => noise = noise.or(Some(line.bytes.start)),
                }
            }
            next = rest.next().await?;
        }
        if let Some((skimmer, (station, _))) = skimmer.zip(name.split_once('/')) {
            let latest = self.latest.entry(station.to_owned()).or_default();
            *latest = (*latest).max(skimmer.finish().and_then(|it| it.last()));
        }
        if let Some(offset) = noise {
            self.output.warn(&NotRows::words_of_lines(name, offset)).await?;
        }
        if let Some(Range { start, end }) = gap.filter(|_| !self.takes_what_is_at_hand) {
            (self.failed, self.is_lack) = (self.failed + 1, true);
            let said =
                format!("{name} lacks some of its last rows: bytes {start} to {end} have not arrived.");
            self.output.warn(&said).await?;
        }
        Ok(())
    }
}

fn id_of(file: &File) -> ObjectId {
    file.stat().file.unwrap_or(file.stat().id)
}

/// Thousands of reads of their own would go in turns, a few in each round trip.
async fn read_together(
    reader: &Reader,
    wanted: Vec<(File, Vec<Range<u64>>)>,
) -> Vec<Result<Vec<u8>, ReadError>> {
    let (mut steps, mut all) = (reader.read_side_by_side(wanted), Vec::new());
    while let Some(step) = steps.next().await {
        match (step, all.last_mut()) {
            (Step::Begin(()), _) => all.push(Ok(Vec::new())),
            (Step::More(Ok(bytes)), Some(Ok(so_far))) => so_far.extend_from_slice(&bytes),
            (Step::More(Err(error)), Some(outcome)) => *outcome = Err(error),
            (Step::More(_), _) => unreachable!("bytes come only between a file's beginning and its failure"),
        }
    }
    all
}

/// A file's last rows, from no further back than `asked_from`. `first` are the bytes of the first stretch of that.
async fn ending_of(file: &File, lines: u64, asked_from: u64, first: Vec<u8>) -> Result<Ending, ReadError> {
    let mut rest = Stretches { at_hand: Some(first), ..Stretches::of_end(file, asked_from) };
    let (from, size, most) = (rest.from, file.stat().size, blindmesh_seal::saturating_usize(lines));
    let is_from_a_start = is_a_start(from, asked_from);
    let (mut starts, mut last) = (VecDeque::new(), Vec::new());
    while let Some(cut) = rest.next().await? {
        last = match cut {
            Ok(lines) => lines,
            Err(sampled) if is_from_a_start || sampled >= SAMPLE_BYTES || size - from >= BYTES_AT_ONCE => {
                return Ok(Ending::NotRows);
            }
            Err(_) => return Ok(Ending::TooShort),
        };
        last.drain(..last.len().saturating_sub(most));
        starts.extend(last.iter().map(|it| it.bytes.start));
        starts.drain(..starts.len().saturating_sub(most));
    }
    let is_short = starts.len() < most;
    if is_short && !is_from_a_start {
        return Ok(Ending::TooShort);
    }
    let (start, gap) = (starts.front().copied().unwrap_or(size), file.gaps().last().filter(|_| is_short));
    let lines = (last.len() == starts.len()).then_some(last);
    Ok(Ending::Rows(LastRows { file: Box::new(file.clone()), start, lines, gap }))
}

/// A gap that ends just where the read began may only be what was not fetched.
fn is_a_start(from: u64, asked_from: u64) -> bool {
    from == 0 || asked_from < from
}

impl<'a> Stretches<'a> {
    fn new(file: &'a File, from: u64, is_in_mid_row: bool) -> Self {
        Self { file, from, cutter: Cutter::at(from, is_in_mid_row), at_hand: None }
    }

    /// From no further back than `asked_from`. The rows before a gap are not among a file's last.
    fn of_end(file: &'a File, asked_from: u64) -> Self {
        let from = asked_from.max(file.gaps().last().map_or(0, |gap| gap.end));
        Self::new(file, from, !is_a_start(from, asked_from))
    }

    /// That of the next stretch.
    fn range(&self) -> Range<u64> {
        self.from..self.file.stat().size.min(self.from + BYTES_AT_ONCE)
    }

    /// The next stretch's lines. If it is not text, how many of its bytes are not zeros.
    async fn next(&mut self) -> Result<Option<Result<Vec<Line>, u64>>, ReadError> {
        let (size, stretch) = (self.file.stat().size, self.range());
        if stretch.is_empty() {
            return Ok(None);
        }
        self.from = stretch.end;
        let bytes = match self.at_hand.take() {
            Some(bytes) => bytes,
            None => self.file.read(stretch)?.into_stream().try_collect::<Vec<_>>().await?.concat(),
        };
        Ok(Some(match self.cutter.cut(&bytes) {
            Ok(mut lines) => {
                lines.extend(self.cutter.unended().filter(|_| self.from == size));
                Ok(lines)
            }
            Err(NotRows) => Err(bytes.iter().filter(|&&byte| byte != 0).count() as u64),
        }))
    }
}
