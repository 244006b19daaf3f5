//! The parser of loggers' text.

use blindmesh_rows::{Kind, Line, Options, Parser};

/// The first byte says into what pieces the rest is cut. Each line must be told once, in order.
pub fn parse(input: &[u8]) -> bool {
    let Some((&piece_bytes, text)) = input.split_first() else { return false };
    let (mut parser, mut last, mut has_a_row) = (Parser::new(Options::default()), 0, false);
    let mut sink = |line: Line| {
        last += 1;
        assert_eq!(line.number, last);
        if let Kind::Row(row) = line.kind {
            std::hint::black_box((row.id(), row.bare_id(), row.is_dated()));
            has_a_row = true;
        }
    };
    text.chunks(usize::from(piece_bytes) + 1).for_each(|piece| _ = parser.feed(piece, &mut sink));
    parser.finish(&mut sink).is_ok() && has_a_row
}

pub fn seeds() -> Vec<Vec<u8>> {
    let texts = [
        "\"TOA5\",\"a\",\"b\",\"1\"\r\n\"TIMESTAMP\",\"RECORD\"\r\n\"TS\",\"RN\"\r\n\"\",\"\"\r\n\"2027-01-04 24:00:00\",1\r\n",
        "Serial number: 7\nDate;Time [UTC];m\n04.01.27;1:30:00.5 PM;1,5\n",
        "#YY MM DD hh mm level\n2027 01 04 10 30 1e-3\n",
        "{\"ts\":1799067600.25,\"air\":{\"t\":NaN}}\n{\"time\":\"Mon Jan 4 10:00:00 GMT-04:00 2027\"}\n",
    ];
    texts.map(|text| [b"\x10", text.as_bytes()].concat()).into()
}
