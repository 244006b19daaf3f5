//! Finding a predictor for each column, by least squares, one input at a time.
//!
//! This also discovers the calendar: hours go up when minutes go down, in whatever order they are written.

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
/// So many rows are added to the sums in one pass, since to load and store a sum takes longer than to add to it.
const ROWS_PER_PASS: usize = 8;

/// Sets each column's predictor. `members` lists each column's cells.
pub(in crate::columns) fn fit(table: &mut Table, members: &[Members], cells: &[Cell]) {
    for (number, column) in table.columns.iter_mut().enumerate() {
        let rows = Rows::of(number, members, cells);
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
struct Rows {
    column: usize,
    /// The inputs that are tried.
    inputs: Vec<usize>,
    /// A row of those for each cell.
    known: Vec<i64>,
    values: Vec<i64>,
    changes: Vec<i64>,
}

impl Rows {
    fn of(column: usize, members: &[Members], cells: &[Cell]) -> Self {
        let own = &members[column][..members[column].len().min(MAX_ROWS)];
        let near = column.saturating_sub(BEFORE)..members.len().min(column + AFTER + 1);
        let inputs: Vec<usize> = (Inputs::change_of(near.start)..Inputs::change_of(near.end)).collect();
        let (mut state, mut seen) = (Inputs::new(members.len()), vec![0; members.len()]);
        let (known, value) =
            (Vec::with_capacity(own.len() * inputs.len()), |at: u16| cells[usize::from(at)].value);
        let mut rows = Self { column, inputs, known, values: Vec::new(), changes: Vec::new() };
        for &at in own {
            for other in near.clone() {
                while let Some(&earlier) = members[other].get(seen[other]).filter(|&&earlier| earlier < at) {
                    state.record(other, value(earlier) - value(members[other][0]));
                    seen[other] += 1;
                }
            }
            rows.known.extend(rows.inputs.iter().map(|&input| state.get(input)));
            rows.changes.push(value(at) - rows.values.last().unwrap_or(&value(at)));
            rows.values.push(value(at));
        }
        rows
    }

    fn errors(&self, predictor: &Predictor) -> impl Iterator<Item = u64> {
        self.known.chunks(self.inputs.len()).zip(&self.values).map(|(known, value)| {
            value.abs_diff(predictor.predict(self.column, |input| known[input - self.inputs[0]]))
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
    fn regress(&self, base: &Predictor, is_robust: bool) -> Option<Predictor> {
        let mut sizes: Vec<u64> =
            self.changes.iter().map(|change| change.unsigned_abs()).filter(|&size| size > 0).collect();
        let middle = sizes.len().checked_sub(1)? / 2;
        let usual = *sizes.select_nth_unstable(middle).1 as f64;
        let heed =
            |change: i64| if is_robust { 1.0 / (1.0 + (change as f64 / (3.0 * usual)).powi(2)) } else { 1.0 };
        let unwound = |change: i64| if change < 0 { change + base.period as i64 } else { change };

        let mut sums = Sums::new(self.inputs.len());
        let mut rows = self.known.chunks(self.inputs.len()).zip(&self.changes).skip(1);
        while rows.len() > 0 {
            sums.add_next(rows.by_ref().map(|(known, &change)| (known, unwound(change), heed(change))));
        }
        let fit = sums.select(self.values.len() as f64);

        // Weights need be no finer than keeps their rounding well below the errors.
        let widest = fit.terms.iter().map(|term| term.spread).fold(0.0, f64::max);
        let shift = (2.0 * widest / (fit.error + 0.1)).log2().ceil().clamp(0.0, MAX_SHIFT.into());
        let (unit, mut bias, mut terms) = (shift.exp2(), fit.mean, Vec::new());
        for term in &fit.terms {
            let weight = (term.weight * unit).round();
            bias -= weight / unit * term.mean;
            terms.push(Term { input: self.inputs[term.input], weight: weight as i64 });
        }
        let bias = ((bias + 0.5) * unit).floor() as i64;
        let is_bounded =
            terms.iter().map(|term| term.weight).chain([bias]).all(|n| n.unsigned_abs() < VALUE_BOUND);
        is_bounded.then(|| Predictor { shift: shift as u8, bias, terms, ..base.clone() })
    }
}

/// Weighted sums of the products of each two of: the inputs, the change to be predicted, and one.
struct Sums {
    side: usize,
    products: Vec<f64>,
    /// Room for the rows of one pass.
    rows: [Vec<f64>; ROWS_PER_PASS],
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

impl Sums {
    fn new(inputs: usize) -> Self {
        let side = inputs + 2;
        Self { side, products: vec![0.0; side * side], rows: std::array::from_fn(|_| vec![1.0; side]) }
    }

    /// Adds one pass's rows, each given as its inputs, its change and its heed. Fills only the lower triangle.
    fn add_next<'a>(&mut self, next: impl Iterator<Item = (&'a [i64], i64, f64)>) {
        // What is left of the last pass gets no heed.
        let mut heeds = [0.0; ROWS_PER_PASS];
        for (nth, (known, change, heed)) in next.take(ROWS_PER_PASS).enumerate() {
            self.rows[nth].iter_mut().zip(known).for_each(|(place, &input)| *place = input as f64);
            (self.rows[nth][known.len()], heeds[nth]) = (change as f64, heed);
        }
        for (at, products) in self.products.chunks_mut(self.side).enumerate() {
            let sums = &mut products[..at + 1];
            let rows: [&[f64]; ROWS_PER_PASS] = std::array::from_fn(|nth| &self.rows[nth][..sums.len()]);
            let scaled: [f64; ROWS_PER_PASS] = std::array::from_fn(|nth| rows[nth][at] * heeds[nth]);
            for other in 0..sums.len() {
                sums[other] =
                    (0..ROWS_PER_PASS).fold(sums[other], |sum, nth| sum + scaled[nth] * rows[nth][other]);
            }
        }
    }

    /// Takes the most helpful input for as long as one pays for itself over `rows` cells.
    fn select(mut self, rows: f64) -> Fit {
        let (side, target, one) = (self.side, self.side - 2, self.side - 1);
        for (a, b) in (0..side).flat_map(|a| (0..a).map(move |b| (a, b))) {
            self.products[b * side + a] = self.at(a, b);
        }
        let total = self.at(one, one);
        self.eliminate(one);
        let (means, spreads): (Vec<f64>, Vec<f64>) =
            (0..=target).map(|at| (self.at(one, at), self.at(at, at))).unzip();

        let mut chosen = Vec::new();
        while chosen.len() < MAX_TERMS {
            let gain = |input: usize| self.at(input, target).powi(2) / self.at(input, input);
            let fresh = (0..target)
                .filter(|at| !chosen.contains(at) && self.at(*at, *at) > 1e-9 * spreads[*at] + 1e-6);
            let Some(best) = fresh.max_by(|&a, &b| gain(a).total_cmp(&gain(b))) else { break };
            // Errors far below one step cost as little as none.
            let error = self.at(target, target) + 1e-4 * total;
            if rows / 2.0 * (error / (error - gain(best)).max(1e-9)).log2() < TERM_BITS {
                break;
            }
            self.eliminate(best);
            chosen.push(best);
        }
        let term = |input| FittedTerm {
            input,
            weight: self.at(input, target),
            mean: means[input],
            spread: (spreads[input] / total).sqrt(),
        };
        Fit {
            terms: chosen.into_iter().map(term).collect(),
            mean: means[target],
            error: (self.at(target, target).max(0.0) / total).sqrt(),
        }
    }

    /// One step of Gauss-Jordan elimination. The pivot's row then holds its weight in each other's fit.
    fn eliminate(&mut self, pivot: usize) {
        let scale = self.at(pivot, pivot);
        let unit: Vec<f64> = (0..self.side).map(|at| self.at(pivot, at) / scale).collect();
        for (at, row) in self.products.chunks_mut(self.side).enumerate() {
            let times = row[pivot];
            row.iter_mut()
                .zip(&unit)
                .for_each(|(sum, unit)| *sum = if at == pivot { *unit } else { *sum - times * unit });
        }
    }

    fn at(&self, a: usize, b: usize) -> f64 {
        self.products[a * self.side + b]
    }
}
