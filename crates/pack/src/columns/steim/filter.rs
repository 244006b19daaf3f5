//! Predicting a sample's difference from those before it.

pub(super) const ORDER: usize = 24;
const SHIFT: u32 = 12;

/// The weights of the last differences, the oldest first.
pub(super) type Weights = [i32; ORDER];

/// `earlier` are all the differences so far. Sums wrap at 64 bits.
#[inline]
pub(super) fn predict(weights: &Weights, earlier: &[i32]) -> i32 {
    let Some(last) = earlier.last_chunk::<ORDER>() else { return 0 };
    let products =
        last.iter().zip(weights).map(|(&difference, &weight)| i64::from(difference) * i64::from(weight));
    (products.fold(1 << (SHIFT - 1), i64::wrapping_add) >> SHIFT) as i32
}

/// By Burg's method, which is no part of the format. It needs no window, which would blur the steep spectra of ground motion.
pub(super) fn fit(differences: &[i32]) -> Weights {
    const SAMPLE: usize = 16_384;
    let sample = differences[differences.len().saturating_sub(SAMPLE) / 2..].iter().take(SAMPLE);
    let mut forward = Vec::from_iter(sample.map(|&it| f64::from(it)));
    let (mut backward, mut weights) = (forward.clone(), [0.0; ORDER]);
    for order in 0..ORDER.min(forward.len() / 64) {
        let pairs = forward[order + 1..].iter().zip(&backward);
        let (cross, power) =
            pairs.fold((0.0, 1.0), |(cross, power), (f, b)| (cross + f * b, power + f * f + b * b));
        let (reflection, before) = (2.0 * cross / power, weights);
        (0..order).for_each(|at| weights[at] -= reflection * before[order - 1 - at]);
        weights[order] = reflection;
        for (f, b) in forward[order + 1..].iter_mut().zip(&mut backward) {
            (*f, *b) = (*f - reflection * *b, *b - reflection * *f);
        }
    }
    weights.reverse();
    weights.map(|weight| (weight * f64::from(1 << SHIFT)).round() as i32)
}
