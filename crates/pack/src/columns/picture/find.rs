//! Finding the tiles of JPEGs in a stream, wherever they are: in a picture, its thumbnail, a tar file or a film.
//!
//! This is guesswork, and no part of the format. It does not follow a file's structure, but heeds whatever looks like
//! one of five segments. What it misses or misreads costs bytes, and nothing else.

use std::sync::Arc;

use memchr::memmem;

use super::huffman::{Code, MARKER, Reader, Tile};
use super::scan::{Component, MAX_COMPONENTS, MAX_DISTANCE, MAX_SLOTS, Place, Scan, Slot};

const BASELINE_FRAME: u8 = 0xc0;
const PROGRESSIVE_FRAME: u8 = 0xc2;
const CODES: u8 = 0xc4;
const START_OF_IMAGE: u8 = 0xd8;
const END_OF_IMAGE: u8 = 0xd9;
const START_OF_SCAN: u8 = 0xda;
const STEPS: u8 = 0xdb;
const RESTART_INTERVAL: u8 = 0xdd;
const SECOND_APPLICATION: u8 = 0xe2;

/// No tile is longer, and no segment that matters.
const CARRIED_BYTES: usize = 2560;
/// A run that is shorter does not pay for its description.
const MIN_RUN_BYTES: usize = 256;
/// Each may have tables of its own, so this bounds their memory.
const MAX_RUNS: usize = 64;
/// No picture has this many blocks of other things before its tiles.
const MAX_BLOCKS_WITHOUT: usize = 16;

/// Is shown each block of a stream in turn, and says where it has pictures. It holds a few kilobytes between blocks.
#[derive(Default)]
pub struct Finder {
    /// `None` until a picture begins, and again once none has shown for long. Other bytes are so passed over quickly.
    tables: Option<Box<Tables>>,
    blocks_without: usize,
    /// The scan that the last block ended in, and how many bits of `carried` it has taken.
    scan: Option<(Arc<Scan>, Place, u32)>,
    /// The start of a tile or a segment that the last block cut off.
    carried: Vec<u8>,
}

/// What a [`Finder`] has found in one block.
#[derive(Default)]
pub struct Pictures(pub(super) Vec<Run>);

/// Tiles that lie wholly in one block.
pub(super) struct Run {
    pub scan: Arc<Scan>,
    pub place: Place,
    /// A byte of the block, and how many of its bits come before the first tile.
    pub start: (usize, u32),
    pub tiles: usize,
    len_bytes: usize,
}

impl Pictures {
    /// Whether the block has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How much of the block they take.
    pub fn len_bytes(&self) -> usize {
        self.0.iter().map(|run| run.len_bytes).sum()
    }
}

impl Finder {
    /// Takes the stream's next block.
    pub fn find(&mut self, block: &[u8]) -> Pictures {
        let (mut runs, mut from) = (Vec::new(), 0);
        while from < block.len() {
            from = self.find_from(block, from, &mut runs);
        }
        self.blocks_without = if runs.is_empty() { self.blocks_without + 1 } else { 0 };
        self.tables.take_if(|_| self.blocks_without > MAX_BLOCKS_WITHOUT);
        Pictures(runs)
    }

    /// Goes on to the block's end, or past an interruption. Returns where that is.
    fn find_from(&mut self, block: &[u8], from: usize, runs: &mut Vec<Run>) -> usize {
        let (mut joined, mut at) = (std::mem::take(&mut self.carried), 0);
        let before = joined.len();
        joined.extend_from_slice(if before == 0 { &[] } else { &block[from..] });
        let bytes = if before == 0 { &block[from..] } else { &joined };
        loop {
            if let Some((scan, place, skip)) = self.scan.take() {
                let (run, reader) = read_run(scan.clone(), Reader::new(bytes, (at, skip), place), before);
                let (end, skip) = reader.position();
                let run = run.filter(|run| run.len_bytes >= MIN_RUN_BYTES && runs.len() < MAX_RUNS);
                at = end;
                let is_long = run.is_some();
                runs.extend(run.map(|run| Run { start: (from + run.start.0, run.start.1), ..run }));
                if let Some((len, gap)) = cut_off(&bytes[at..]).filter(|&(_, gap)| gap == 0 || is_long) {
                    (self.scan, self.carried) =
                        (Some((scan, reader.place, skip)), bytes[at..][..len].to_vec());
                    return from + at + len + gap - before;
                }
            }
            let rest = &bytes[at..];
            at += match self.tables {
                Some(_) => memchr::memchr(MARKER, rest).unwrap_or(rest.len()),
                None => memmem::find(rest, &[MARKER, START_OF_IMAGE, MARKER])
                    .unwrap_or(rest.len().saturating_sub(2)),
            };
            let Some(len) = self.heed(&bytes[at..]) else {
                self.carried = bytes[at..].to_vec();
                return block.len();
            };
            at += len;
        }
    }

    /// How many bytes to pass over, or `None` if there are too few to tell.
    fn heed(&mut self, bytes: &[u8]) -> Option<usize> {
        let &[_, kind, high, low] = bytes.first_chunk()?;
        let len = 2 + usize::from(u16::from_be_bytes([high, low]));
        if (kind, high) == (START_OF_IMAGE, MARKER) {
            (self.tables.get_or_insert_default().interval, self.blocks_without) = (0, 0);
        }
        let Some(tables) = &mut self.tables else { return Some(1) };
        if kind == END_OF_IMAGE {
            tables.interval = 0;
        }
        let matters = matches!(
            kind,
            BASELINE_FRAME..=PROGRESSIVE_FRAME | CODES | START_OF_SCAN | STEPS | RESTART_INTERVAL
        );
        if !matters || !(6..CARRIED_BYTES).contains(&len) {
            return Some(1);
        }
        let body = bytes.get(4..len)?;
        let heeded = match kind {
            CODES => tables.take_codes(body),
            STEPS => tables.take_steps(body),
            RESTART_INTERVAL => body.try_into().ok().map(|it| tables.interval = u16::from_be_bytes(it)),
            START_OF_SCAN => tables.scan(body).map(|it| self.scan = Some((it.into(), Place::default(), 0))),
            _ => Frame::of(body).map(|frame| tables.frame = (kind != PROGRESSIVE_FRAME).then_some(frame)),
        };
        Some(heeded.map_or(1, |()| len))
    }
}

/// Reads all the tiles that it can. Those that begin in the first `before` bytes belong to no run.
fn read_run(scan: Arc<Scan>, mut reader: Reader, before: usize) -> (Option<Run>, Reader) {
    let (mut start, mut tiles, mut tile) = (None, 0, Tile::default());
    loop {
        if start.is_none() {
            let (at, skip) = reader.position();
            start = at.checked_sub(before).map(|at| ((at, skip), reader.place));
        }
        let mut next = reader;
        if next.read(&scan, &mut tile).is_none() {
            let len_from = |at| reader.position().0 - before - at;
            return (
                start.map(|(start, place)| Run { scan, place, start, tiles, len_bytes: len_from(start.0) }),
                reader,
            );
        }
        (reader, tiles) = (next, tiles + usize::from(start.is_some()));
    }
}

/// If `rest` may begin with a tile that is cut off: how many bytes that has, and how many lie before its next.
fn cut_off(rest: &[u8]) -> Option<(usize, usize)> {
    let near = &rest[..rest.len().min(CARRIED_BYTES)];
    match near.array_windows().position(|pair| matches!(pair, [MARKER, 1..0xd0 | 0xd8..=0xfe])) {
        None => (rest.len() < CARRIED_BYTES).then_some((rest.len(), 0)),
        // Trail cameras spread a preview over several segments.
        Some(at) => matches!(rest[at..], [_, SECOND_APPLICATION, _, _, ..]).then_some((at, 4)),
    }
}

/// The latest of each kind of segment.
#[derive(Default)]
struct Tables {
    steps: [Option<[u8; 64]>; 4],
    /// For first coefficients, and for the others.
    codes: [[Vec<u8>; 4]; 2],
    frame: Option<Frame>,
    interval: u16,
}

struct Frame {
    width: usize,
    components: Vec<Sampling>,
}

#[derive(Clone, Copy)]
struct Sampling {
    id: u8,
    across: usize,
    down: usize,
    steps: usize,
}

impl Frame {
    fn of(body: &[u8]) -> Option<Self> {
        let (&[8, _, _, high, low, count], rest) = body.split_first_chunk()? else { return None };
        let sampling = |&[id, both, steps]: &[u8; 3]| {
            let (across, down) = (usize::from(both / 16), usize::from(both % 16));
            let is_sound = (1..=4).contains(&across) && (1..=4).contains(&down) && steps < 4;
            is_sound.then_some(Sampling { id, across, down, steps: steps.into() })
        };
        let components = rest.as_chunks().0.iter().map(sampling).collect::<Option<_>>()?;
        let width = u16::from_be_bytes([high, low]).into();
        (rest.len() == 3 * usize::from(count) && width > 0).then_some(Self { width, components })
    }
}

impl Tables {
    fn take_codes(&mut self, mut body: &[u8]) -> Option<()> {
        while let Some(&which) = body.split_off_first() {
            let place = self.codes.get_mut(usize::from(which / 16))?.get_mut(usize::from(which % 16))?;
            *place = Code::take(&mut body).ok()?.bytes;
        }
        Some(())
    }

    fn take_steps(&mut self, mut body: &[u8]) -> Option<()> {
        let mut all = self.steps;
        while let Some(&which) = body.split_off_first() {
            let width = Some(usize::from(which / 16) + 1).filter(|&width| width <= 2)?;
            let steps = body.split_off(..64 * width)?;
            let step = |at: usize| {
                if width == 2 && steps[2 * at] > 0 { u8::MAX } else { steps[width * (at + 1) - 1].max(1) }
            };
            *all.get_mut(usize::from(which % 16))? = Some(std::array::from_fn(step));
        }
        self.steps = all;
        Some(())
    }

    fn scan(&self, body: &[u8]) -> Option<Scan> {
        let (frame, (&count, rest)) = (self.frame.as_ref()?, body.split_first()?);
        let (choices, [_]) = rest.get(..rest.len().checked_sub(2)?)?.as_chunks::<2>() else { return None };
        if choices.len() != usize::from(count) || !(1..=MAX_COMPONENTS).contains(&choices.len()) {
            return None;
        }
        let (mut components, mut samplings) = (Vec::new(), Vec::new());
        for &[id, codes] in choices {
            let sampling = *frame.components.iter().find(|it| it.id == id)?;
            let code =
                |kind: usize, at: u8| Code::take(&mut &self.codes[kind].get(usize::from(at))?[..]).ok();
            let steps = self.steps[sampling.steps]?;
            components.push(Component { steps, dc: code(0, codes / 16)?, ac: code(1, codes % 16)? });
            samplings.push(sampling);
        }
        let widest = frame.components.iter().map(|it| it.across).max()?;
        let mut rounds_across = frame.width.div_ceil(8 * widest);
        if let [only] = &mut samplings[..] {
            rounds_across = (frame.width * only.across).div_ceil(8 * widest);
            (only.across, only.down) = (1, 1);
        }
        let slots = slots(&samplings, rounds_across);
        let interval = u32::from(self.interval) * slots.len() as u32;
        (slots.len() <= MAX_SLOTS).then_some(Scan { components, slots, interval })
    }
}

fn slots(samplings: &[Sampling], rounds_across: usize) -> Vec<Slot> {
    let round: usize = samplings.iter().map(|it| it.across * it.down).sum();
    let mut slots = Vec::new();
    for (component, &Sampling { across, down, .. }) in samplings.iter().enumerate() {
        for (row, column) in (0..down).flat_map(|row| (0..across).map(move |column| (row, column))) {
            let left = if column > 0 { 1 } else { round - (across - 1) };
            let above = if row > 0 { across } else { rounds_across * round - (down - 1) * across };
            slots.push(Slot { component, above: if above > MAX_DISTANCE { left } else { above }, left });
        }
    }
    slots
}
