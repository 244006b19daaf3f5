//! Spells out what a parser tells.

use blindmesh_rows::{Kind, Line, Options, Parser, Time, Value};

/// One string for each line that is not blank.
pub fn read_with(options: Options, bytes: &[u8], piece_bytes: usize) -> Vec<String> {
    let (mut told, mut last) = (Vec::new(), 0);
    let mut sink = |line: Line| {
        assert_eq!(line.number, last + 1);
        last = line.number;
        told.extend(match line.kind {
            Kind::Row(row) => {
                let values = row.layout.columns.iter().zip(row.values()).map(|(column, value)| match value {
                    Value::Empty => String::new(),
                    Value::Number(number) => format!(" {}={number}", column.name),
                    Value::Text(text) => format!(" {}='{text}'", column.name),
                });
                let remark = row.remark().map_or(String::new(), |it| format!(" !{}", name_of(it)));
                Some(format!("{}{}{remark}", shown(row.time), String::from_iter(values)))
            }
            Kind::Header => Some("header".to_owned()),
            Kind::Blank => None,
            Kind::Unended => Some("unended".to_owned()),
            Kind::NotUnderstood(why) => Some(name_of(why)),
        });
    };
    let mut parser = Parser::new(options);
    bytes.chunks(piece_bytes).for_each(|piece| _ = parser.feed(piece, &mut sink));
    let ended = parser.finish(&mut sink);
    told.extend(ended.err().map(|it| it.to_string()));
    told
}

pub fn shown(time: Time) -> String {
    match time {
        Time::None => "undated".to_owned(),
        Time::Known(it) => format!("{}{}", it.civil, it.offset.map_or(String::new(), |it| it.to_string())),
        Time::Unordered(_) => "unordered".to_owned(),
    }
}

pub fn read(text: impl AsRef<[u8]>) -> Vec<String> {
    let whole = read_with(Options::default(), text.as_ref(), usize::MAX);
    assert_eq!(read_with(Options::default(), text.as_ref(), 1), whole);
    whole
}

pub fn rows(text: impl AsRef<[u8]>) -> Vec<String> {
    read(text).into_iter().filter(|it| it != "header").collect()
}

fn name_of(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}
