//! Predicting a column's next value, from its own past and from the other columns.
//!
//! Sums wrap at 64 bits. A prediction that has wrapped is a poor one, but the same on every machine.

/// No value is as large as this, either side of zero.
pub(super) const VALUE_BOUND: u64 = 1 << 60;

/// The last value, plus a weighted sum of a few *inputs*.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Predictor {
    /// The value that the column is taken to have had before its first.
    pub start: i64,
    /// If not zero, predictions go round at this, as minutes do at 60.
    pub period: u64,
    /// The bias and the weights are in units of two to the minus this.
    pub shift: u8,
    pub bias: i64,
    pub terms: Vec<Term>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Term {
    pub input: usize,
    pub weight: i64,
}

/// What is known of every column: its latest change, and how far it is from its start.
pub(super) struct Inputs(Vec<i64>);

impl Inputs {
    pub fn new(columns: usize) -> Self {
        Self(vec![0; 2 * columns])
    }

    pub fn change_of(column: usize) -> usize {
        2 * column
    }

    pub fn drift_of(column: usize) -> usize {
        2 * column + 1
    }

    #[inline]
    pub fn get(&self, input: usize) -> i64 {
        self.0[input]
    }

    #[inline]
    pub fn record(&mut self, column: usize, drift: i64) {
        self.0[Self::change_of(column)] = drift - self.0[Self::drift_of(column)];
        self.0[Self::drift_of(column)] = drift;
    }
}

impl Predictor {
    /// `input` gives the value of each input, by its number.
    #[inline]
    pub fn predict(&self, column: usize, input: impl Fn(usize) -> i64) -> i64 {
        let add = |sum: i64, term: &Term| sum.wrapping_add(term.weight.wrapping_mul(input(term.input)));
        let last = self.start + input(Inputs::drift_of(column));
        let next = last.wrapping_add(self.terms.iter().fold(self.bias, add) >> self.shift);
        match next.unsigned_abs() {
            VALUE_BOUND.. => 0,
            _ if self.period > 0 => next.rem_euclid(self.period as i64),
            _ => next,
        }
    }
}

/// The values that a column can have. Many loggers keep a fixed number of digits, so that 7.998 and
/// 7.999 are followed by 8.00 and 8.01. Errors are counted in *ranks*, which skip what cannot occur.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Ladder {
    /// From ten times this, values go in tens; from a hundred times, in hundreds. Zero means never.
    pub knee: u64,
}

impl Ladder {
    /// The rank of `value`, rounded towards zero, and how many digits are dropped there.
    #[inline]
    pub fn rank(self, value: i64) -> (i64, u32) {
        let (mut kept, mut dropped) = (value.unsigned_abs(), 0);
        while self.knee > 0 && kept / 10 >= self.knee {
            (kept, dropped) = (kept / 10, dropped + 1);
        }
        ((kept + u64::from(dropped) * 9 * self.knee) as i64 * value.signum(), dropped)
    }

    /// The value that has this rank, unless it is out of bounds.
    #[inline]
    pub fn value(self, rank: i64) -> Option<i64> {
        let (mut kept, mut step) = (rank.unsigned_abs(), 1u64);
        while self.knee > 0 && kept / 10 >= self.knee {
            (kept, step) = (kept - 9 * self.knee, step.checked_mul(10)?);
        }
        kept.checked_mul(step).filter(|&value| value < VALUE_BOUND).map(|value| value as i64 * rank.signum())
    }
}
