//! What one cell holds.

/// The value of one cell.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    /// Nothing, or a word for nothing, such as `NAN`.
    Empty,
    /// A decimal number, or an infinity.
    Number(f64),
    /// Anything else. That includes digits that are a name, such as `02177000`, or too many for a float.
    Text(&'a str),
}

/// The mark of a table's fractions. It matters only for such a number as `1,234`, where the other may part thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decimal {
    Point,
    Comma,
}

const POWERS: [f64; 16] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15];

impl<'a> Value<'a> {
    pub(crate) fn of(cell: &'a str, decimal: Decimal) -> Self {
        let (is_negative, digits) = match cell.as_bytes() {
            [] => return Self::Empty,
            [b'-', rest @ ..] | [0xe2, 0x88, 0x92, rest @ ..] => (true, rest),
            [b'+', rest @ ..] => (false, rest),
            all => (false, all),
        };
        let signed = |size: f64| Self::Number(if is_negative && size != 0.0 { -size } else { size });
        let (mut sum, mut mark) = (0u64, None);
        for (at, &byte) in digits.iter().enumerate() {
            match byte {
                b'0'..=b'9' => sum = sum.wrapping_mul(10).wrapping_add(u64::from(byte - b'0')),
                b'.' | b',' if mark.is_none() => mark = Some(at),
                b'e' | b'E' if at > 0 => {
                    // Programs write a power with a mark or a sign, or as 1e21 or 25E3. Such a cell as 24E124 is a code.
                    let is_a_power = mark.is_some()
                        || matches!(digits[at + 1..], [b'+' | b'-', ..])
                        || matches!(digits, [b'1'..=b'9', b'e', b'1'..=b'9', ..]) && digits.len() <= 4
                        || matches!(
                            digits,
                            [b'1'..=b'9', _, b'1'..=b'9'] | [b'1'..=b'9', b'0'..=b'9', _, b'1'..=b'9']
                        ) && at + 2 == digits.len();
                    return slowly(digits).filter(|_| is_a_power).map_or(Self::Text(cell), signed);
                }
                _ if at == 0 => return word(cell, digits, signed),
                _ => return grouped(cell, digits.len()).map_or(Self::Text(cell), signed),
            }
        }
        let Some(mark) = mark else {
            let is_a_name =
                digits.len() > 15 || digits.len() > 4 && digits[0] == b'0' && digits.len() == cell.len();
            return if digits.is_empty() || is_a_name { Self::Text(cell) } else { signed(sum as f64) };
        };
        let is_foreign = (digits[mark] == b',') != (decimal == Decimal::Comma);
        if digits.len() == 1 || is_foreign && may_part_thousands(digits, mark) {
            Self::Text(cell)
        } else if digits.len() <= 16 {
            // Both are exact, so the quotient is rounded once.
            signed(sum as f64 / POWERS[digits.len() - mark - 1])
        } else {
            slowly(digits).map_or(Self::Text(cell), signed)
        }
    }
}

impl Decimal {
    /// The mark that a cell proves.
    pub fn shown_by(cell: &str) -> Option<Self> {
        let is_a_number = |decimal| matches!(Value::of(cell, decimal), Value::Number(_));
        let mark = cell.bytes().find(|it| b".,".contains(it))?;
        (is_a_number(Self::Point) && is_a_number(Self::Comma)).then_some(if mark == b',' {
            Self::Comma
        } else {
            Self::Point
        })
    }
}

pub fn is_a_number(cell: &str) -> bool {
    let decimal = if cell.contains(',') { Decimal::Comma } else { Decimal::Point };
    matches!(Value::of(cell, decimal), Value::Number(_))
        || !cell.is_empty() && cell.bytes().all(|it| it.is_ascii_digit())
}

/// Whether a cell mixes digits and the letters of hexadecimal, as `00A0` does.
pub fn is_a_code(cell: &str) -> bool {
    cell.bytes().any(|it| it.is_ascii_alphabetic())
        && cell.bytes().all(|it| it.is_ascii_hexdigit())
        && cell.bytes().any(|it| it.is_ascii_digit())
        && !is_a_number(cell)
}

fn may_part_thousands(digits: &[u8], mark: usize) -> bool {
    (1..=3).contains(&mark) && digits.len() == mark + 4 && digits[0] != b'0'
}

/// The size of such a number as `1,200.5` or `1 200,5`, whose two marks show which is which. `len` is that without its sign.
fn grouped(cell: &str, len: usize) -> Option<f64> {
    let unsigned = cell.get(cell.len() - len..)?;
    let (mark, point) = unsigned.rmatch_indices(['.', ',']).next()?;
    let (whole, fraction) = (&unsigned[..mark], &unsigned[mark + 1..]);
    let parting = whole.chars().find(|it| !it.is_ascii_digit()).filter(|it| !point.contains(*it))?;
    let are_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let is_a_group = |(at, it): (usize, &str)| are_digits(it) && (it.len() == 3 || at == 0 && it.len() < 3);
    let is_one = ".,' \u{a0}\u{202f}".contains(parting)
        && are_digits(fraction)
        && whole.split(parting).enumerate().all(is_a_group);
    slowly(is_one.then(|| format!("{}.{fraction}", whole.replace(parting, "")))?.as_bytes())
}

fn slowly(digits: &[u8]) -> Option<f64> {
    let mut buffer = [0; 64];
    let pointed = buffer.get_mut(..digits.len())?;
    pointed.iter_mut().zip(digits).for_each(|(to, &byte)| *to = if byte == b',' { b'.' } else { byte });
    str::from_utf8(pointed).ok()?.parse().ok().filter(|it: &f64| it.is_finite())
}

fn word<'a>(cell: &'a str, unsigned: &[u8], signed: impl Fn(f64) -> Value<'a>) -> Value<'a> {
    if unsigned.eq_ignore_ascii_case(b"nan") || ["NA", "N/A", "#N/A", "null", "NULL"].contains(&cell) {
        Value::Empty
    } else if unsigned.eq_ignore_ascii_case(b"inf") {
        signed(f64::INFINITY)
    } else {
        Value::Text(cell)
    }
}
