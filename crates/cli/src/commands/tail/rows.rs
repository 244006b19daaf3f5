//! Cutting a file's bytes into rows.

use blindmesh_node::ObjectId;

use super::Row;

/// Whatever has a longer line than this is not a file of rows.
pub const MAX_ROW_BYTES: usize = 128 << 10;

/// It is a picture, say, or UTF-16.
pub struct NotRows;

impl NotRows {
    pub fn words(name: &str) -> String {
        format!("{name} was left out, since it is not rows of UTF-8 or Latin-1 text. `get` reads it.")
    }
}

pub fn check_is_text(bytes: &[u8]) -> Result<(), NotRows> {
    let is_row = |line: &[u8]| line.len() <= MAX_ROW_BYTES && !line.contains(&0);
    if bytes.split(|&byte| byte == b'\n').all(is_row) { Ok(()) } else { Err(NotRows) }
}

/// The rows of some bytes, of which the first begins a row at this offset of a file.
pub fn rows_in<'a>(
    name: &'a str,
    file: ObjectId,
    mut offset: u64,
    bytes: &'a [u8],
) -> impl Iterator<Item = Row> + 'a {
    bytes.split_inclusive(|&byte| byte == b'\n').map(move |line| {
        let start = offset;
        offset += line.len() as u64;
        let text = line.strip_suffix(b"\n").map_or(line, |line| line.strip_suffix(b"\r").unwrap_or(line));
        let text = text.strip_prefix("\u{feff}".as_bytes()).filter(|_| start == 0).unwrap_or(text);
        let row = str::from_utf8(text)
            .map_or_else(|_| text.iter().copied().map(char::from).collect(), str::to_owned);
        Row { name: name.to_owned(), file, offset: start, row, ended: line.ends_with(b"\n") }
    })
}

/// Where the last line of some bytes begins, if it has no ending. Otherwise, their end.
pub fn start_of_unended(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_the_same_however_a_logger_spells_them() {
        let bytes = b"\xef\xbb\xbftime,\xc2\xb0C\r\n1,20\xb0\n\n2,2";
        let rows =
            rows_in("a", ObjectId::from_bytes([0; 32]), 0, bytes).map(|it| (it.offset, it.row, it.ended));
        let expected = [(0, "time,°C", true), (13, "1,20°", true), (19, "", true), (20, "2,2", false)];
        assert_eq!(
            Vec::from_iter(rows),
            expected.map(|(offset, row, ended)| (offset, row.to_owned(), ended))
        );
    }
}
