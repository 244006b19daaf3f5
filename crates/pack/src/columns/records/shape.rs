//! Guessing how long a block's records are, and whether they lie in frames. A poor guess costs bytes, and nothing else.

use std::ops::Range;

use super::Group;
use super::fields::Prices;

const LONGEST: usize = 4096;
const FEWEST_RECORDS: usize = 6;
const SAMPLE_BYTES: usize = 8192;
/// What lies between two frames' records in TOB3 and TOB2: a footer and a header.
const GAPS: [usize; 2] = [16, 12];

type Guess = (f64, usize, Vec<Group>);

/// Where the records are, and their groups.
pub(super) fn find(block: &[u8]) -> Option<(Range<usize>, Vec<Group>)> {
    let header =
        block.iter().take_while(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace()).count();
    let unwritten = block.iter().rev().take_while(|&byte| Some(byte) == block.last()).count();
    let end = block.len() - unwritten;
    let body = block.get(header..end)?;
    let likeness = likeness(body);
    let (least, most) = (*likeness.iter().skip(2).min()?, *likeness.iter().max()?);
    let first_above = |tenths| likeness.iter().position(|&it| it > least + (most - least) * tenths / 10);
    if most < 2 * least + 16 {
        return None;
    }
    let mut lengths = Vec::from_iter([5, 7, 9].into_iter().filter_map(first_above));
    lengths.extend(likeness.iter().position(|&it| it == most));
    lengths.dedup();
    let mut guesses = Vec::new();
    for record in lengths {
        guesses.push(plain(body, record));
        let frames = GAPS.into_iter().flat_map(|gap| {
            (2..)
                .map(move |times| (times, gap))
                .take_while(|&(times, gap)| times * record + gap < likeness.len())
        });
        let gain = |&(times, gap): &(usize, usize)| {
            likeness[times * record + gap].saturating_sub(likeness[times * record])
        };
        let enough = frames.clone().map(|frame| gain(&frame) * 2 / 3).fold((most - least) / 8, usize::max);
        let likely = frames.filter(|frame| gain(frame) > enough);
        let scored = Vec::from_iter(
            likely.map(|(times, gap)| (regularity(body, record, times * record + gap), (times, gap))),
        );
        // Three frames are as regular as one, so the best is taken among those that are not much longer than the first good one.
        let best = scored.iter().map(|it| it.0).fold(0.0, f64::max);
        let shortest = scored.iter().filter(|it| it.0 > 0.9 * best).map(|it| it.1.0).min().unwrap_or(0);
        let near = scored.into_iter().filter(|(_, (times, _))| 2 * times < 3 * shortest);
        let frame = near.max_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1);
        guesses.extend(frame.map(|(times, gap)| in_frames(body, record, times, gap)));
    }
    let (_, start, groups) = guesses.into_iter().min_by(|a, b| a.0.total_cmp(&b.0))?;
    Some((header + start..end, groups))
}

/// For each distance, how many bytes of a sample equal the one that far on.
fn likeness(body: &[u8]) -> Vec<usize> {
    let longest = LONGEST.min(body.len() / FEWEST_RECORDS);
    let len = SAMPLE_BYTES.min(body.len() - longest);
    let from = &body[(body.len() - longest - len) / 2..];
    let equal =
        |(a, b): (&[u8], &[u8])| a.iter().zip(b).fold(0u8, |sum, (a, b)| sum.wrapping_add(u8::from(a == b)));
    let at = |distance| {
        from[..len].chunks(128).zip(from[distance..].chunks(128)).map(equal).map(usize::from).sum()
    };
    (0..=longest).map(|distance| if distance < 2 { 0 } else { at(distance) }).collect()
}

/// How often two frames of this length both have, at the same place, a byte that comes again a record on.
fn regularity(body: &[u8], record: usize, frame: usize) -> f64 {
    let (mut counts, mut frames) = (vec![0u8; frame], 0.0);
    for (own, next) in body.chunks_exact(frame).zip(body[record..].chunks_exact(frame)).take(48) {
        for (count, (a, b)) in counts.iter_mut().zip(own.iter().zip(next)) {
            *count = count.wrapping_add(u8::from(a == b));
        }
        frames += 1.0;
    }
    let pairs: u32 = counts.iter().map(|&count| u32::from(count) * u32::from(count.saturating_sub(1))).sum();
    f64::from(pairs) / (frames * (frames - 1.0) * frame as f64)
}

/// The block may begin inside a field.
fn plain(body: &[u8], record: usize) -> Guess {
    let prices = Prices::of(body, (0..body.len() - record - 3).step_by(record), record);
    let priced = (0..4).map(|start| (start, prices.cheapest(start)));
    let (start, (bits, fields)) = priced.min_by(|a, b| a.1.0.total_cmp(&b.1.0)).expect("there are four");
    (bits / record as f64, start, vec![Group { times: 1, fields }])
}

fn in_frames(body: &[u8], record: usize, times: usize, gap: usize) -> Guess {
    let frame = times * record + gap;
    // For each place in a frame, how much more often its byte comes again after a gap, or a frame on, than a record on.
    let (mut before_gap, mut in_gap) = (vec![0; frame], vec![0; frame]);
    for at in 0..(body.len() - frame).min(32 * frame) {
        let again = |distance: usize| i32::from(body[at] == body[at + distance]);
        before_gap[at % frame] += again(record + gap) - again(record);
        in_gap[at % frame] += again(frame) - again(record);
    }
    let sum = |gains: &[i32], places: Range<usize>| places.map(|at| gains[at % frame]).sum::<i32>();
    let fit = |&start: &usize| {
        sum(&before_gap, start + frame - record..start + frame) + sum(&in_gap, start..start + gap)
    };
    let start = (0..frame).max_by_key(fit).expect("a frame has bytes");
    let frames = (start..body.len() - frame - 3).step_by(frame);
    let (gap_bits, between) = Prices::of(body, frames.clone(), gap).cheapest(0);
    let records = frames.flat_map(|at| (at + gap..at + frame).step_by(record));
    let (bits, fields) = Prices::of(body, records, record).cheapest(0);
    let groups = vec![Group { times: 1, fields: between }, Group { times, fields }];
    ((gap_bits + bits * times as f64) / frame as f64, start, groups)
}
