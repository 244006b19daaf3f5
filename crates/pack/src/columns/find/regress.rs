//! Finding a predictor for each column, by least squares, one input at a time.
//!
//! This also discovers the calendar: hours go up when minutes go down, in whatever order they are written.

use std::ops::Range;

use super::{Members, mode};
use crate::columns::Cell;
use crate::columns::header::{MAX_SHIFT, MAX_TERMS, Table};
use crate::columns::model::{bit_length, bits_of_errors};
use crate::columns::series::{Inputs, Predictor, Term, VALUE_BOUND};

/// Inputs are sought among this many columns before, and this many after.
const BEFORE: usize = 12;
const AFTER: usize = 4;
/// A predictor is fitted to at most this many of a column's cells.
const MAX_ROWS: usize = 2048;
/// About what a term adds to the table.
const TERM_BITS: f64 = 24.0;
/// A sum is kept in this many parts, which the processor adds to side by side.
const LANES: usize = 8;

/// Sets each column's predictor. `members` lists each column's cells.
pub(in crate::columns) fn fit(table: &mut Table, members: &[Members], cells: &[Cell]) {
    // One buffer serves all columns, since a gateway pays for each page of a fresh one.
    let most_rows = members.iter().map(|own| own.len().min(MAX_ROWS)).max().unwrap_or_default();
    let mut known = Vec::with_capacity(most_rows * (2 * members.len().min(BEFORE + AFTER + 1) + 2));
    for (number, column) in table.columns.iter_mut().enumerate() {
        let mut rows = Rows::of(number, members, cells, &mut known);
        let plain = Predictor { start: cells[usize::from(members[number][0])].value, ..Predictor::default() };
        let round = Predictor { period: rows.period().unwrap_or_default(), ..plain.clone() };
        let fitted = [rows.regress(&round, false), rows.regress(&plain, true)];
        let candidates = [Some(plain.clone()), rows.counter(&round)].into_iter().chain(fitted).flatten();
        let priced = candidates.map(|predictor| (rows.cost(&predictor), predictor));
        column.predictor = priced.min_by(|a, b| a.0.total_cmp(&b.0)).map_or(plain.clone(), |(_, best)| best);
        let first_errors = rows.errors(&column.predictor).skip(1).take(8);
        column.error_bits = (first_errors.map(bit_length).sum::<u32>().div_ceil(8)) as u8;
    }
}

/// A column's cells, each with what the inputs were just before it.
struct Rows<'a> {
    column: usize,
    /// The inputs that are tried.
    inputs: Range<usize>,
    /// For each of those, what it was at each cell. Then the changes that are to be predicted, and ones.
    known: &'a mut [f64],
    values: Vec<i64>,
    changes: Vec<i64>,
}

impl<'a> Rows<'a> {
    fn of(column: usize, members: &[Members], cells: &[Cell], known: &'a mut Vec<f64>) -> Self {
        let (own, value) = (&members[column][..members[column].len().min(MAX_ROWS)], |at: &u16| {
            cells[usize::from(*at)].value
        });
        let near = column.saturating_sub(BEFORE)..members.len().min(column + AFTER + 1);
        let inputs = Inputs::change_of(near.start)..Inputs::change_of(near.end);
        known.clear();
        known.resize((inputs.len() + 2) * own.len(), 1.0);
        for (theirs, both) in members[near].iter().zip(known.chunks_mut(2 * own.len())) {
            let (changes, drifts) = both.split_at_mut(own.len());
            let (start, mut seen, mut change, mut drift) = (value(&theirs[0]), 0, 0, 0);
            for ((at, known_change), known_drift) in own.iter().zip(changes).zip(drifts) {
                while let Some(earlier) = theirs.get(seen).filter(|&earlier| earlier < at) {
                    (change, drift, seen) =
                        (value(earlier) - start - drift, value(earlier) - start, seen + 1);
                }
                (*known_change, *known_drift) = (change as f64, drift as f64);
            }
        }
        let values = Vec::from_iter(own.iter().map(value));
        let changes =
            std::iter::once(0).chain(values.array_windows().map(|[last, next]| next - last)).collect();
        Self { column, inputs, known, values, changes }
    }

    fn errors(&self, predictor: &Predictor) -> impl Iterator<Item = u64> {
        self.values.iter().enumerate().map(|(row, value)| {
            let input = |input| match input == Inputs::drift_of(self.column) {
                // A float might not hold all of it.
                true => value - self.changes[row] - self.values[0],
                false => self.known[(input - self.inputs.start) * self.values.len() + row] as i64,
            };
            value.abs_diff(predictor.predict(self.column, input))
        })
    }

    /// About how many bits the errors and the predictor take.
    fn cost(&self, predictor: &Predictor) -> f64 {
        bits_of_errors(self.errors(predictor))
            + TERM_BITS * predictor.terms.len() as f64
            + f64::from(bit_length(predictor.bias.unsigned_abs()))
    }

    /// Where the column goes round, if it mostly goes up by one amount, and only ever down by one other.
    fn period(&self) -> Option<u64> {
        let (up, _) = mode(self.changes.iter().filter(|&&change| change > 0))?;
        let downs = || self.changes.iter().filter(|&&change| change < 0);
        let (down, count) = mode(downs())?;
        let period = up.abs_diff(*down);
        let is_within = period < VALUE_BOUND && self.values.iter().all(|&value| (value as u64) < period);
        (is_within && 2 * count > downs().count()).then_some(period)
    }

    /// For a column that mostly changes by the same amount.
    fn counter(&self, base: &Predictor) -> Option<Predictor> {
        let (step, _) = mode(self.changes.iter().copied())?;
        (step.unsigned_abs() < VALUE_BOUND).then(|| Predictor { bias: step, ..base.clone() })
    }

    /// A robust fit pays less heed to large changes, which may be glitches or a code for "missing".
    fn regress(&mut self, base: &Predictor, is_robust: bool) -> Option<Predictor> {
        let mut sizes: Vec<u64> =
            self.changes.iter().map(|change| change.unsigned_abs()).filter(|&size| size > 0).collect();
        let middle = sizes.len().checked_sub(1)? / 2;
        let usual = *sizes.select_nth_unstable(middle).1 as f64;
        let heed =
            |change: i64| if is_robust { 1.0 / (1.0 + (change as f64 / (3.0 * usual)).powi(2)) } else { 1.0 };
        let unwound = |change: i64| if change < 0 { change + base.period as i64 } else { change };

        let count = self.values.len();
        let targets = self.known[self.inputs.len() * count..].iter_mut();
        targets.zip(&self.changes).for_each(|(target, &change)| *target = unwound(change) as f64);
        let mut heeds = Vec::from_iter(self.changes.iter().map(|&change| heed(change)));
        heeds[0] = 0.0;
        let fit = Sums::new(self.known, heeds).select();

        // Weights need be no finer than keeps their rounding well below the errors.
        let widest = fit.terms.iter().map(|term| term.spread).fold(0.0, f64::max);
        let shift = (2.0 * widest / (fit.error + 0.1)).log2().ceil().clamp(0.0, MAX_SHIFT.into());
        let (unit, mut bias, mut terms) = (shift.exp2(), fit.mean, Vec::new());
        for term in &fit.terms {
            let weight = (term.weight * unit).round();
            bias -= weight / unit * term.mean;
            terms.push(Term { input: self.inputs.start + term.input, weight: weight as i64 });
        }
        let bias = ((bias + 0.5) * unit).floor() as i64;
        let is_bounded =
            terms.iter().map(|term| term.weight).chain([bias]).all(|n| n.unsigned_abs() < VALUE_BOUND);
        is_bounded.then(|| Predictor { shift: shift as u8, bias, terms, ..base.clone() })
    }
}

/// Weighted sums of the products of two *series*, of what the chosen ones leave unexplained.
/// Few are ever chosen, so only their sums are worked out.
struct Sums<'a> {
    /// The inputs, the change to be predicted, and one.
    series: Vec<&'a [f64]>,
    heeds: Vec<f64>,
    /// Of each series with itself, and with the change.
    squares: Vec<f64>,
    with_target: Vec<f64>,
    /// Each chosen series, and its weight in the fit of each other.
    chosen: Vec<(usize, Vec<f64>)>,
}

struct Fit {
    terms: Vec<FittedTerm>,
    /// Of the changes.
    mean: f64,
    /// The root of the mean squared error.
    error: f64,
}

struct FittedTerm {
    input: usize,
    weight: f64,
    mean: f64,
    spread: f64,
}

impl<'a> Sums<'a> {
    fn new(known: &'a [f64], heeds: Vec<f64>) -> Self {
        let series = Vec::from_iter(known.chunks(heeds.len()));
        let squares = series.iter().map(|own| dot(&heeded(own, &heeds), own)).collect();
        let mut sums = Self { series, heeds, squares, with_target: Vec::new(), chosen: Vec::new() };
        sums.with_target = sums.products(sums.series.len() - 2);
        sums
    }

    fn products(&self, of: usize) -> Vec<f64> {
        let own = heeded(self.series[of], &self.heeds);
        self.series.iter().map(|other| dot(&own, other)).collect()
    }

    /// Takes the most helpful input for as long as one pays for itself.
    fn select(mut self) -> Fit {
        let (rows, target, one) = (self.heeds.len() as f64, self.series.len() - 2, self.series.len() - 1);
        let total = self.squares[one];
        self.choose(one);
        let (means, spreads) = (self.chosen[0].1.clone(), self.squares.clone());
        while self.chosen.len() <= MAX_TERMS {
            let gain = |input: usize| self.with_target[input].powi(2) / self.squares[input];
            let is_chosen = |at: usize| self.chosen.iter().any(|chosen| chosen.0 == at);
            let fresh =
                (0..target).filter(|&at| !is_chosen(at) && self.squares[at] > 1e-9 * spreads[at] + 1e-6);
            let Some(best) = fresh.max_by(|&a, &b| gain(a).total_cmp(&gain(b))) else { break };
            // Errors far below one step cost as little as none.
            let error = self.squares[target] + 1e-4 * total;
            if rows / 2.0 * (error / (error - gain(best)).max(1e-9)).log2() < TERM_BITS {
                break;
            }
            self.choose(best);
        }
        let term = |&(input, ref weights): &(usize, Vec<f64>)| FittedTerm {
            input,
            weight: weights[target],
            mean: means[input],
            spread: (spreads[input] / total).sqrt(),
        };
        Fit {
            terms: self.chosen[1..].iter().map(term).collect(),
            mean: means[target],
            error: (self.squares[target].max(0.0) / total).sqrt(),
        }
    }

    /// One step of Gauss-Jordan elimination.
    fn choose(&mut self, pivot: usize) {
        let less = |row: &mut [f64], times: f64, other: &[f64]| {
            row.iter_mut().zip(other).for_each(|(sum, other)| *sum -= times * other);
        };
        let whole = self.products(pivot);
        let mut left = whole.clone();
        self.chosen.iter().for_each(|(earlier, weights)| less(&mut left, whole[*earlier], weights));
        let unit = Vec::from_iter(left.iter().map(|sum| sum / left[pivot]));
        less(&mut self.with_target, left[left.len() - 2], &unit);
        less(&mut self.squares, 1.0, &heeded(&left, &unit));
        for (_, weights) in &mut self.chosen {
            let times = weights[pivot];
            less(weights, times, &unit);
        }
        self.chosen.push((pivot, unit));
    }
}

fn heeded(series: &[f64], heeds: &[f64]) -> Vec<f64> {
    series.iter().zip(heeds).map(|(value, heed)| value * heed).collect()
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    let ((a, a_rest), (b, b_rest), mut sums) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>(), [0.0; LANES]);
    for (a, b) in a.iter().zip(b) {
        (0..LANES).for_each(|lane| sums[lane] += a[lane] * b[lane]);
    }
    sums.into_iter().chain(a_rest.iter().zip(b_rest).map(|(a, b)| a * b)).sum()
}
