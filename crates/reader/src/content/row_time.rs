//! Whether a row can come only once. Only then does it show that two files are of one log.

use minicbor::{Decode, Encode};

/// What a row says of when it was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum RowTime {
    /// Nothing that is known for a time.
    #[default]
    #[n(0)]
    None,
    /// So the same row may come again each day.
    #[n(1)]
    OfDay,
    /// So no later row is like it.
    #[n(2)]
    Date,
}

impl RowTime {
    /// That of one line, in any encoding.
    pub fn of(line: &[u8]) -> Self {
        let text = Vec::from_iter(line.iter().copied().filter(|&byte| byte != 0));
        let runs = Vec::from_iter(text.chunk_by(|one, other| one.is_ascii_digit() == other.is_ascii_digit()));
        let digits = |run: &[u8]| if run[0].is_ascii_digit() { run.len() } else { 0 };
        // Such as 2027-01-04, 4.1.27 or 2027年01月04日.
        let has_three_numbers = runs.windows(5).any(|it| {
            let are_joined = it[1] == it[3] && matches!(it[1], b"-" | b"/" | b".")
                || digits(it[0]) == 4
                    && it[0].starts_with(b"20")
                    && !it[1][0].is_ascii()
                    && !it[3][0].is_ascii();
            are_joined && digits(it[0]) <= 4 && digits(it[2]) <= 2 && (2..=4).contains(&digits(it[4]))
        });
        // Such as 20270104, or seconds since 1970.
        let has_one_number = runs.iter().enumerate().any(|(at, run)| {
            let is_a_fraction = at > 0 && runs[at - 1] == b".";
            !is_a_fraction
                && (digits(run) >= 8 && run.starts_with(b"20") || digits(run) >= 10 && run[0] == b'1')
        });
        if has_three_numbers || has_one_number {
            Self::Date
        } else if runs.windows(3).any(|it| it[1] == b":" && digits(it[2]) == 2) {
            Self::OfDay
        } else {
            Self::None
        }
    }
}
