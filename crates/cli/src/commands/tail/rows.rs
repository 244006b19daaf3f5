//! Cutting a file's bytes into rows. A row ends with a line feed, a carriage return, or both, as it does for a gateway.

use std::collections::BTreeSet;
use std::mem;
use std::ops::Range;

use blindmesh_node::ObjectId;

use super::Row;

/// A line that is as long as this is no row.
pub const MAX_ROW_BYTES: usize = 128 << 10;

/// An object is read this much at a time.
pub const CHUNK_BYTES: u64 = 128 << 10;

/// Among noise, fewer bytes than this can be text by chance.
const SCRAP_BYTES: usize = 12;

/// Text with a little damage has fewer kinds of odd controls than this.
const ODD_CONTROLS: usize = 6;

/// It is a picture, say, or UTF-16.
#[derive(Debug)]
pub struct NotRows;

/// How far one file has been cut.
#[derive(Clone, Default)]
pub struct Cutter {
    /// The line that has no ending yet.
    line: Line,
    follows_a_return: bool,
    /// Whether that line's start is not known, so that it is not given.
    is_in_mid_row: bool,
    /// Once it is, noise costs only the lines that have it.
    is_text: bool,
    /// How many fields its last row had, and whether noise has come since.
    last_fields: usize,
    follows_noise: bool,
}

#[derive(Clone, Default)]
pub struct Line {
    /// Where it lies in its file.
    pub bytes: Range<u64>,
    text: Vec<u8>,
    ended: bool,
    /// Whether it ended in bytes that are mostly not text, so that it must prove to be.
    is_among_noise: bool,
    /// Whether it is short, follows noise, and is unlike the last row. Binary records have such lines by chance.
    is_a_scrap: bool,
}

impl NotRows {
    pub fn words(name: &str) -> String {
        format!("{name} was left out, since it is not rows of UTF-8 or Latin-1 text. `get` reads it.")
    }

    pub fn words_of_lines(name: &str, first: u64) -> String {
        format!(
            "Some lines of {name} were left out, since they are not text. The first is at byte {first}. `get` reads them."
        )
    }
}

pub fn is_ending(byte: &u8) -> bool {
    b"\n\r".contains(byte)
}

/// One run of zeros may only be a row's damage, as after a power cut.
fn is_noise(line: &[u8]) -> bool {
    let controls = || line.split(|&byte| byte >= b' ' || byte == b'\t').filter(|run| !run.is_empty());
    line.len() >= MAX_ROW_BYTES || line.contains(&0) && controls().count() > 1
}

fn is_text(bytes: &[u8]) -> bool {
    let weight = |bytes: &[u8]| bytes.iter().filter(|&&byte| byte != 0).count();
    let noise: usize = bytes.split(is_ending).filter(|line| is_noise(line)).map(weight).sum();
    let has_a_clean_line = || bytes.split(is_ending).any(|line| !line.is_empty() && !line.contains(&0));
    4 * noise <= weight(bytes) && (!bytes.contains(&0) || has_a_clean_line()) && !is_random(bytes)
}

/// Compressed bytes may have no zero for long. But one in fifteen is a control that no logger puts between its fields.
fn is_random(bytes: &[u8]) -> bool {
    let odd = Vec::from_iter(bytes.iter().filter(|byte| matches!(byte, 0x05..=0x08 | 0x0b | 0x0e..=0x19)));
    let is_gzip = bytes.starts_with(b"\x1f\x8b\x08");
    is_gzip || 40 * odd.len() > bytes.len() && BTreeSet::from_iter(odd).len() >= ODD_CONTROLS
}

impl Cutter {
    /// For bytes that begin at this offset, and perhaps within a row.
    pub fn at(offset: u64, is_in_mid_row: bool) -> Self {
        Self { line: Line { bytes: offset..offset, ..Line::default() }, is_in_mid_row, ..Self::default() }
    }

    /// Whether the line that has no ending yet began before the bytes that it was given.
    pub fn is_in_mid_row(&self) -> bool {
        self.is_in_mid_row
    }

    /// Takes the file's next bytes, and gives the lines that end in them.
    pub fn cut(&mut self, bytes: &[u8]) -> Result<Vec<Line>, NotRows> {
        let is_among_noise = !is_text(bytes);
        if !self.is_text && is_among_noise {
            return Err(NotRows);
        }
        self.is_text |= !bytes.is_empty();
        let mut lines = Vec::new();
        for piece in bytes.split_inclusive(is_ending) {
            let ending = piece.last().copied().filter(is_ending);
            let text = &piece[..piece.len() - usize::from(ending.is_some())];
            self.line.is_among_noise = is_among_noise;
            self.line.bytes.end += piece.len() as u64;
            self.line.text.extend(&text[..text.len().min(MAX_ROW_BYTES - self.line.text.len())]);
            let fields = self.line.text.split(|byte| b",;\t ".contains(byte)).count();
            self.line.is_a_scrap =
                self.follows_noise && self.line.text.len() < SCRAP_BYTES && fields != self.last_fields;
            let is_more_ending =
                mem::replace(&mut self.follows_a_return, ending == Some(b'\r')) && text.is_empty();
            if ending.is_some() {
                let next = Self::at(self.line.bytes.end, false).line;
                let line = Line { ended: true, ..mem::replace(&mut self.line, next) };
                if !is_more_ending {
                    self.follows_noise = is_among_noise && !line.is_row();
                    self.last_fields = if self.follows_noise { self.last_fields } else { fields };
                }
                lines.extend((!mem::take(&mut self.is_in_mid_row) && !is_more_ending).then_some(line));
            }
        }
        Ok(lines)
    }

    /// The line that has no ending yet, unless it is only the zeros that a logger has yet to fill.
    pub fn unended(&self) -> Option<Line> {
        (!self.is_in_mid_row && self.line.text.iter().any(|&byte| byte != 0)).then(|| self.line.clone())
    }
}

impl Line {
    /// Without its ending.
    pub fn text(&self) -> &[u8] {
        &self.text
    }

    /// `None` if it is not text.
    pub fn to_row(&self, name: &str, file: ObjectId) -> Option<Row> {
        let offset = self.bytes.start;
        let text =
            self.text.strip_prefix("\u{feff}".as_bytes()).filter(|_| offset == 0).unwrap_or(&self.text);
        let row = str::from_utf8(text)
            .map_or_else(|_| text.iter().copied().map(char::from).collect(), str::to_owned);
        self.is_row().then(|| Row { name: name.to_owned(), file, offset, row, ended: self.ended })
    }

    fn is_row(&self) -> bool {
        let is_plain = |it: &str| !it.is_empty() && !it.contains(|it: char| it.is_control() && it != '\t');
        !is_noise(&self.text)
            && (!self.is_among_noise || !self.is_a_scrap && str::from_utf8(&self.text).is_ok_and(is_plain))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows_of(pieces: &[&[u8]]) -> Vec<(u64, String, bool)> {
        let mut cutter = Cutter::at(0, false);
        let mut lines = Vec::from_iter(pieces.iter().flat_map(|it| cutter.cut(it).unwrap()));
        lines.extend(cutter.unended());
        let rows = lines.iter().filter_map(|it| it.to_row("a", ObjectId::from_bytes([0; 32])));
        rows.map(|it| (it.offset, it.row, it.ended)).collect()
    }

    #[test]
    fn rows_are_the_same_however_a_logger_spells_them_and_wherever_a_part_ends() {
        let bytes = b"\xef\xbb\xbftime,\xc2\xb0C\r\n1,20\xb0\n\n2\r3\r\r\n4,2";
        let expected = [
            (0, "time,°C", true),
            (13, "1,20°", true),
            (19, "", true),
            (20, "2", true),
            (22, "3", true),
            (26, "4,2", false),
        ];
        for at in 0..bytes.len() {
            assert_eq!(
                rows_of(&[&bytes[..at], &bytes[at..]]),
                expected.map(|(offset, row, ended)| (offset, row.to_owned(), ended))
            );
        }
    }

    #[test]
    fn noise_costs_a_log_only_its_own_line_and_other_files_are_not_rows() {
        let rows = rows_of(&[b"1,20\n2,2\x001\n", b"\0\xff\x01\xfe\0\n3,22\n"]);
        assert_eq!(Vec::from_iter(rows.iter().map(|it| &it.1)), ["1,20", "2,2\x001", "3,22"]);
        let rows = rows_of(&[b"header\n", b"\0\xff\x01\xfe\0\n\x9aA\x02\r\x1fB\n"]);
        assert_eq!(Vec::from_iter(rows.iter().map(|it| &it.1)), ["header"]);
        let mut picture = vec![0; 4096];
        blake3::Hasher::new().finalize_xof().fill(&mut picture);
        let wide = Vec::from_iter("1,20\r\n2,21\r\n".encode_utf16().flat_map(u16::to_le_bytes));
        for other in [picture, wide, vec![0; 100], vec![b'x'; MAX_ROW_BYTES]] {
            assert!(Cutter::at(0, false).cut(&other).is_err());
        }
    }
}
