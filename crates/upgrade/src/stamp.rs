//! What a program says of itself, as a line of text in its own file. A program for another processor can be read too.

use std::fmt;

const MARK: &[u8] = b"blindmesh stamp: ";
const DIGITS: usize = 10;
const NUMBERS: usize = 4;
const PLATFORM_AT: usize = MARK.len() + NUMBERS * (DIGITS + 1);

/// A program's serial, and what it can speak and write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// A gateway only ever moves to a higher one.
    pub serial: u32,
    /// The version of the protocol.
    pub protocol: u32,
    /// The oldest version of the folder that it can go on writing.
    pub oldest_folder: u32,
    /// The version to which it raises a folder.
    pub folder: u32,
    /// Such as `arm-linux`.
    pub platform: String,
}

impl Stamp {
    /// The length of every stamp.
    pub const BYTES: usize = PLATFORM_AT + 32;

    /// The stamp with this serial, protocol, oldest folder and folder, and a platform in parts.
    pub const fn line(numbers: [u32; NUMBERS], platform: &[&str]) -> [u8; Self::BYTES] {
        let mut line = [b' '; Self::BYTES];
        let (mut at, mut index) = (put(&mut line, 0, MARK), 0);
        while index < NUMBERS {
            let (mut number, mut digit) = (numbers[index], DIGITS);
            while digit > 0 {
                digit -= 1;
                (line[at + digit], number) = (b"0123456789"[(number % 10) as usize], number / 10);
            }
            (at, index) = (at + DIGITS + 1, index + 1);
        }
        index = 0;
        while index < platform.len() {
            (at, index) = (put(&mut line, at, platform[index].as_bytes()), index + 1);
        }
        line[Self::BYTES - 1] = b'\n';
        line
    }

    /// The stamp in a program, and where it is. `None` unless there is exactly one.
    pub fn find(program: &[u8]) -> Option<(usize, Self)> {
        let marked = program.windows(Self::BYTES).enumerate().filter(|(_, it)| it[0] == MARK[0]);
        let mut found = marked.filter_map(|(at, line)| Some((at, Self::parse(line)?)));
        found.next().filter(|_| found.next().is_none())
    }

    /// Its line.
    pub fn to_line(&self) -> [u8; Self::BYTES] {
        Self::line([self.serial, self.protocol, self.oldest_folder, self.folder], &[&self.platform])
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(line.strip_prefix(MARK)?).ok()?.split_whitespace();
        let mut number = || words.next().filter(|it| it.len() == DIGITS)?.parse().ok();
        let (serial, protocol, oldest_folder, folder) = (number()?, number()?, number()?, number()?);
        let stamp = Self { serial, protocol, oldest_folder, folder, platform: words.next()?.to_owned() };
        (stamp.platform.len() < Self::BYTES - PLATFORM_AT && stamp.to_line() == line).then_some(stamp)
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "release {}, protocol {}, {}", self.serial, self.protocol, self.platform)
    }
}

const fn put(line: &mut [u8], at: usize, bytes: &[u8]) -> usize {
    line.split_at_mut(at).1.split_at_mut(bytes.len()).0.copy_from_slice(bytes);
    at + bytes.len()
}
