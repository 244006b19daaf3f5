//! Finding the steps that a column's numbers go in, and the forms that write them as they were written.
//!
//! Many of a logger's digits say nothing. 63.61666667 is a mean of twelve readings, and so a whole number
//! of 1,200ths. 1.4119999409 is 1.412, after a float of 32 bits. The coarsest steps are the cheapest.

use super::scan::Number;
use super::{by_frequency, mode};
use crate::columns::Cell;
use crate::columns::form::{Decimal, Form, MAX_DIGITS, MAX_PLACES, Rounding, TENS};
use crate::columns::header::Column;
use crate::columns::model::bit_length;
use crate::columns::series::{Ladder, VALUE_BOUND};
use crate::columns::style::{MAX_WIDTH, Style};

/// How many of a column's numbers are looked at to choose its steps.
const SAMPLE: usize = 48;
/// Means of 6, 12, 60 or 900 readings have these factors, besides those of ten.
const FACTORS: [u64; 3] = [1, 3, 9];
/// A number with fewer digits shows no trace of a mean or a float.
const TELLING_DIGITS: u8 = 6;
/// A number with this many digits is a double, written in full.
const FULL_DIGITS: u8 = 15;
const MAX_NUDGE: u8 = 8;
/// About what it costs to say that a number is between two steps.
const MISS_BITS: f64 = 6.0;

/// A guess at how a column's numbers came about.
#[derive(Clone, Copy)]
struct Grid {
    divisor: u64,
    /// How its numbers are rounded, as a rule.
    rounding: Rounding,
    /// The fewest places that write every step exactly, if any do.
    exact_places: Option<usize>,
}

/// A column with no links or predictor yet. `found` is told each number's cell, and the number with its padding.
pub(super) fn fit(
    text: &[u8],
    numbers: &[Number],
    mut found: impl FnMut(usize, Number, Cell),
) -> Option<Column> {
    let sample = sample(numbers);
    let largest = numbers.iter().map(|number| magnitude(number.decimal())).fold(1.0, f64::max);
    let grid = Grid::best(&sample, numbers.len(), largest);
    let styles = Styles::of(text, numbers);

    let values = Vec::from_iter(numbers.iter().map(|number| grid.value(number.decimal())));
    let mut forms = Vec::with_capacity(numbers.len());
    for (number, &value) in numbers.iter().zip(&values) {
        let decimal = || number.decimal().trimmed();
        let form = grid.plain_form(value, number.places).or_else(|| grid.form(value, decimal()));
        forms.push(Form {
            style: styles.of_number(text, number),
            ..form.or_else(|| grid.slack(value, decimal()))?
        });
    }
    let (distinct, choices) = by_frequency(forms.iter().copied());
    for (nth, (number, &value)) in numbers.iter().zip(&values).enumerate() {
        let Form { rounding, slack_bits, style, .. } = forms[nth];
        let correction = match slack_bits {
            0 => 0,
            _ => number.decimal().trimmed().digits - rounding.apply(value, grid.divisor)?.digits,
        };
        found(nth, number.padded_to(style.width), Cell { value, form: choices[nth], correction, link: 0 });
    }
    let ladder = ladder(values.iter().copied());
    Some(Column { forms: distinct, divisor: grid.divisor, ladder, ..Column::default() })
}

/// Some of the numbers that are not zero, which fits any steps. They are taken at uneven distances, or
/// they might all be of one time of day.
fn sample(numbers: &[Number]) -> Vec<Decimal> {
    let all: Vec<&Number> = numbers.iter().filter(|number| number.decimal().digits != 0).collect();
    let count = all.len().min(SAMPLE);
    let pick =
        |nth: usize| all[nth * all.len() / count + nth * nth / 2 % (all.len() / count)].decimal().trimmed();
    (0..count).map(pick).collect()
}

impl Grid {
    fn new(divisor: u64, rounding: Rounding) -> Self {
        Self { divisor, rounding, exact_places: TENS.iter().position(|ten| ten % u128::from(divisor) == 0) }
    }

    /// `sample` is some of `count` numbers, none of which is beyond `largest`.
    fn best(sample: &[Decimal], count: usize, largest: f64) -> Self {
        let rounding = usual_rounding(sample);
        let is_telling =
            sample.iter().any(|number| number.places > 0 && count_digits(*number) >= TELLING_DIGITS);
        let max_places = sample.iter().map(|number| number.places).max().unwrap_or_default().min(17);
        let kinds = FACTORS.map(|factor| (factor, false)).into_iter().chain([(1, true)]);
        let candidates =
            kinds.take(if is_telling { usize::MAX } else { 1 }).flat_map(|(factor, is_single)| {
                let rounding = Rounding { is_single, ..rounding };
                (0..=max_places)
                    .map(move |places| Self::new(factor * TENS[usize::from(places)] as u64, rounding))
            });
        let fits =
            |grid: &Self| grid.divisor == 1 || grid.divisor as f64 * largest < (VALUE_BOUND / 2) as f64;
        let priced = candidates.filter(fits).map(|grid| (grid.cost(sample), grid));
        let (mut cost, mut best) =
            priced.min_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((0.0, Self::new(1, rounding)));
        // Coarser steps fit a few small numbers by chance, and are not worth a longer description.
        let worth = 24.0 / count as f64;
        for prime in [5, 2] {
            while best.divisor % prime == 0 {
                let coarser = Self::new(best.divisor / prime, best.rounding);
                let coarser_cost = coarser.cost(sample);
                if coarser_cost + worth >= cost {
                    break;
                }
                (cost, best) = (coarser_cost, coarser);
            }
        }
        best
    }

    /// The mean bits that these steps spend on what follows a number's point.
    fn cost(self, sample: &[Decimal]) -> f64 {
        let values: Vec<i64> = sample.iter().map(|&number| self.value(number)).collect();
        let (ladder, step_bits) = (ladder(values.iter().copied()), (self.divisor as f64).log2());
        let digit_bits = |digits: u32| f64::from(digits) * std::f64::consts::LOG2_10;
        let costs = sample.iter().zip(values).map(|(&number, value)| match self.form(value, number) {
            Some(_) => step_bits - digit_bits(ladder.rank(value).1),
            None => step_bits.max(digit_bits(number.places.into())) + MISS_BITS,
        });
        costs.sum::<f64>() / sample.len().max(1) as f64
    }

    /// The nearest step.
    fn value(self, number: Decimal) -> i64 {
        let below = TENS[usize::from(number.places)];
        if below == self.divisor.into() {
            return number.digits;
        }
        let steps = (u128::from(number.digits.unsigned_abs()) * u128::from(self.divisor) + below / 2) / below;
        steps as i64 * number.digits.signum()
    }

    /// What [`form`](Self::form) would give for most numbers: those that are a whole count of decimal steps.
    fn plain_form(self, value: i64, places: u8) -> Option<Form> {
        let exact = self
            .exact_places
            .filter(|&exact| TENS[exact] == self.divisor.into() && exact >= places.into())?;
        let rounding = Rounding { is_single: false, places: exact as u8, digits: MAX_DIGITS };
        let is_plain =
            !self.rounding.is_single && value.unsigned_abs() < TENS[usize::from(MAX_DIGITS)] as u64;
        is_plain.then_some(Form { rounding, ..Form::default() })
    }

    /// A form that makes `number` of `value`.
    fn form(self, value: i64, number: Decimal) -> Option<Form> {
        let full = Rounding { places: MAX_PLACES, digits: MAX_DIGITS, ..self.rounding };
        let exact = self.exact_places.filter(|&places| places <= MAX_PLACES.into() && !full.is_single);
        let exact = exact.map(|places| Rounding { places: places as u8, ..full });
        [exact.unwrap_or(self.rounding), self.rounding, full].into_iter().find_map(|rounding| {
            let rounded = rounding.apply(value, self.divisor)?;
            if rounded.digits.unsigned_abs() >= TENS[usize::from(MAX_DIGITS)] as u64 {
                return None;
            }
            let nudge = if rounded.trimmed() == number { None } else { Some(nudge(rounded, number)?) };
            Some(Form { rounding, nudge, ..Form::default() })
        })
    }

    /// A form for a number between two steps.
    fn slack(self, value: i64, number: Decimal) -> Option<Form> {
        let rounding = Rounding { is_single: false, places: number.places, digits: MAX_DIGITS };
        let rounded =
            rounding.apply(value, self.divisor).filter(|rounded| rounded.places == number.places)?;
        let correction = number.digits - rounded.digits;
        // As wide as any between these steps, so that such numbers can share a form.
        let step =
            (TENS[usize::from(number.places)] / u128::from(self.divisor)).min(VALUE_BOUND.into()) as u64;
        let slack_bits = bit_length(step.max(2 * correction.unsigned_abs())) as u8;
        Some(Form { rounding, slack_bits, ..Form::default() })
    }
}

/// The nudge that makes `number` of `rounded`.
fn nudge(rounded: Decimal, number: Decimal) -> Option<i8> {
    if count_digits(number) < FULL_DIGITS {
        return None;
    }
    let (from, to) = (rounded.nearest_double()?.0, number.nearest_double()?.0);
    let nudge =
        i8::try_from(to as i64 - from as i64).ok().filter(|nudge| nudge.unsigned_abs() <= MAX_NUDGE)?;
    (rounded.as_double(nudge)?.trimmed() == number).then_some(nudge)
}

/// The places and digits that nearly all the numbers keep within, apart from a double's noise.
fn usual_rounding(sample: &[Decimal]) -> Rounding {
    let clean = |number: &Decimal| {
        let rounding = Rounding { is_single: false, places: number.places, digits: FULL_DIGITS - 1 };
        let rounded = rounding.apply(number.digits, u64::try_from(TENS[usize::from(number.places)]).ok()?)?;
        Some(rounded.trimmed()).filter(|&rounded| count_digits(rounded) < FULL_DIGITS - 2)
    };
    let nearly_most = |measure: fn(Decimal) -> u8| {
        let mut measures: Vec<u8> = sample.iter().filter_map(clean).map(measure).collect();
        measures.sort_unstable();
        measures.get(measures.len() * 24 / 25).copied().unwrap_or_default()
    };
    Rounding {
        is_single: false,
        places: nearly_most(|number| number.places),
        digits: nearly_most(count_digits),
    }
}

/// The lowest ladder that has all these values, if it skips anything for a fair share of them.
fn ladder(values: impl ExactSizeIterator<Item = i64> + Clone) -> Ladder {
    let without_zeros =
        |value: i64| Decimal { digits: value, places: MAX_DIGITS }.trimmed().digits.unsigned_abs();
    let most = |most: u64, value: i64| {
        if value.unsigned_abs() > most { most.max(without_zeros(value)) } else { most }
    };
    let least = values.clone().fold(0, most) / 10 + 1;
    // A round number is likelier to be the logger's own, and to be shared with other columns.
    let knee = least.next_multiple_of(TENS[least.ilog10() as usize] as u64);
    let beyond = values.clone().filter(|value| value.unsigned_abs() / 10 >= knee).count();
    Ladder { knee: if beyond > 4 + values.len() / 32 { knee } else { 0 } }
}

fn count_digits(number: Decimal) -> u8 {
    number.digits.unsigned_abs().checked_ilog10().map_or(0, |log| log as u8 + 1)
}

fn magnitude(number: Decimal) -> f64 {
    number.digits.unsigned_abs() as f64 / TENS[usize::from(number.places)] as f64
}

/// How a column's numbers are padded, as a rule.
struct Styles {
    usual: Style,
}

impl Styles {
    fn of(text: &[u8], numbers: &[Number]) -> Self {
        // Zeros that are written though they need not be show the least that is ever written.
        let least = |forced: fn(&Number) -> bool, measure: fn(&Number) -> u8| {
            mode(numbers.iter().filter(|number| forced(number)).map(measure)).map(|(usual, _)| usual)
        };
        let spaced = mode(numbers.iter().map(|number| spaces_before(text, number)));
        let lens = numbers.iter().map(|number| spaces_before(text, number) + number.span().len());
        let padded = spaced.filter(|spaced| spaced.1 < numbers.len()).and_then(|_| mode(lens));
        let width =
            padded.zip(spaced).filter(|(padded, spaced)| padded.1 > spaced.1 && padded.0 <= MAX_WIDTH);
        let usual = Style {
            sign: numbers.iter().map(|number| text[number.span().start]).find(|&first| first == b'+'),
            min_whole: least(has_spare_whole, |number| number.whole)
                .unwrap_or(numbers.iter().all(|number| number.whole > 0).into()),
            min_places: least(has_spare_places, |number| number.places).unwrap_or(0),
            has_comma: numbers.iter().any(|number| has_comma(text, number)),
            width: width.map_or(0, |(padded, _)| padded.0 as u8),
        };
        Self { usual }
    }

    /// A number's style: the usual one, as far as that will do.
    fn of_number(&self, text: &[u8], number: &Number) -> Style {
        let (span, mut style) = (number.span(), self.usual);
        if style.min_places > number.places || style.min_places < number.places && has_spare_places(number) {
            style.min_places = number.places;
        }
        let least_whole = style.min_whole.max((number.places == 0).into());
        if least_whole > number.whole || least_whole < number.whole && has_spare_whole(number) {
            style.min_whole = number.whole;
        }
        if number.places > 0 {
            style.has_comma = has_comma(text, number);
        }
        if number.decimal().digits >= 0 {
            style.sign = Some(text[span.start]).filter(|first| b"+-".contains(first));
        }
        let padding = usize::from(style.width).saturating_sub(span.len());
        if padding > 0 && padding > spaces_before(text, number) { Style { width: 0, ..style } } else { style }
    }
}

/// Whether it begins with a zero.
fn has_spare_whole(number: &Number) -> bool {
    let least = || TENS.get(usize::from(number.whole + number.places) - 1).copied().unwrap_or(u128::MAX);
    number.whole > 0 && u128::from(number.decimal().digits.unsigned_abs()) < least()
}

/// Whether its fraction ends with a zero.
fn has_spare_places(number: &Number) -> bool {
    number.places > 0 && number.decimal().digits % 10 == 0
}

fn has_comma(text: &[u8], number: &Number) -> bool {
    number.places > 0 && text[number.span().end - usize::from(number.places) - 1] == b','
}

fn spaces_before(text: &[u8], number: &Number) -> usize {
    text[..number.span().start].iter().rev().take_while(|&&byte| byte == b' ').count()
}
