//! Prints the table of some files on this disk, as one station's, with no mesh. It is for trying the parser on real files.
//!
//!     cargo run --release -p blindmesh-table --example files -- [--parquet] [--dates=dmy|mdy|ymd] FILE...

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::process::ExitCode;

use anyhow::Result;
use blindmesh_table::{DateOrder, Format, Listing, LoggerFile, Mesh, Output, Piece, Query, Session, Version};

struct Disk(Vec<String>);

impl Mesh for Disk {
    fn go_on_from(&mut self, asked: &[(usize, Version)]) -> Result<Vec<bool>> {
        Ok(vec![false; asked.len()])
    }

    fn read(&mut self, wanted: &[(usize, Vec<Range<u64>>)], take: &mut dyn FnMut(Piece)) -> Result<()> {
        let mut buffer = vec![0; 256 << 10];
        for (place, ranges) in wanted {
            let mut file = File::open(&self.0[*place])?;
            for range in ranges {
                file.seek(SeekFrom::Start(range.start))?;
                let mut bytes = (&file).take(range.end - range.start);
                while let len @ 1.. = bytes.read(&mut buffer)? {
                    take(Piece::Bytes(&buffer[..len]));
                }
            }
            take(Piece::End(Ok(())));
        }
        Ok(())
    }
}

fn main() -> Result<ExitCode> {
    let (flags, paths): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|it| it.starts_with("--"));
    let has = |flag: &str| flags.iter().any(|it| it == flag);
    let mut listing = Listing::default();
    for (place, path) in paths.iter().enumerate() {
        let version = Version {
            key: place.to_string(),
            fingerprint: String::new(),
            size: std::fs::metadata(path)?.len(),
        };
        listing.files.push(LoggerFile { name: format!("here/{place}"), version, ..LoggerFile::default() });
    }
    let order =
        ["--dates=dmy", "--dates=mdy", "--dates=ymd"].into_iter().zip(DateOrder::ALL).find(|it| has(it.0));
    let (query, folder) = (Query { order: order.map(|it| it.1), ..Query::default() }, tempfile::tempdir()?);
    let mut output = Output::new(if has("--parquet") { Format::Parquet } else { Format::Csv }, io::stdout());
    let notes = Session::new(&query, "", folder.path()).rows(&listing, &mut Disk(paths), &mut output)?;
    output.finish()?;
    notes.lines().iter().for_each(|line| eprintln!("! {line}"));
    Ok(ExitCode::from(if notes.is_short { 3 } else { 0 }))
}
