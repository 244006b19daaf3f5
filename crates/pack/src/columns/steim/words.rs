//! Steim's frames: sixteen words, of which the first says how many differences each of the others has.

pub(super) const FRAME_BYTES: usize = 64;

/// How one word holds its differences.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    /// Its two bits in the frame's first word.
    pub code: u32,
    /// Its own top two bits, where those are no data.
    top: Option<u32>,
    pub count: usize,
    bits: u32,
}

const fn shape(code: u32, top: Option<u32>, count: usize, bits: u32) -> Shape {
    Shape { code, top, count, bits }
}

const EMPTY: Shape = shape(0, None, 0, 1);

/// Those of Steim's first and second schemes, the fullest first.
pub(super) const SHAPES: [&[Shape]; 2] = [
    &[shape(1, None, 4, 8), shape(2, None, 2, 16), shape(3, None, 1, 32), EMPTY],
    &[
        shape(3, Some(2), 7, 4),
        shape(3, Some(1), 6, 5),
        shape(3, Some(0), 5, 6),
        shape(1, None, 4, 8),
        shape(2, Some(3), 3, 10),
        shape(2, Some(2), 2, 15),
        shape(2, Some(1), 1, 30),
        EMPTY,
    ],
];

impl Shape {
    /// The word that has the low bits of these differences.
    pub fn word(self, differences: &[i32]) -> u32 {
        let push = |word: u32, &next: &i32| {
            word.unbounded_shl(self.bits) | next as u32 & (u32::MAX >> (32 - self.bits))
        };
        differences.iter().fold(0, push) | self.top.unwrap_or(0) << 30
    }

    pub fn differences(self, word: u32) -> impl Iterator<Item = i32> {
        (1..=self.count as u32)
            .rev()
            .map(move |nth| (word << (32 - nth * self.bits)) as i32 >> (32 - self.bits))
    }

    /// Whether this is a word of this shape, with no stray bit.
    pub fn is_of(self, code: u32, word: u32) -> bool {
        let data = self.count as u32 * self.bits;
        code == self.code && word.unbounded_shr(data).unbounded_shl(data) == self.top.unwrap_or(0) << 30
    }
}

/// Which shape a recorder would choose for the next word: the first that can hold what comes.
pub(super) fn expected(shapes: &[Shape], coming: &[i32]) -> usize {
    let holds = |shape: &Shape| {
        let fits = |difference: &i32| matches!(difference >> (shape.bits - 1), -1 | 0);
        coming.get(..shape.count).is_some_and(|differences| differences.iter().all(fits))
    };
    shapes.iter().position(holds).expect("the last holds nothing")
}
