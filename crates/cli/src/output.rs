//! What people read: colours on a terminal, sizes, counts, tables and progress.

use std::fmt::{self, Display};
use std::io::{self, IsTerminal, Write};
use std::time::{Duration, UNIX_EPOCH};

use anstyle::{AnsiColor, Style};
pub use blindmesh_frontends::words::{count, number};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const GOOD: Style = AnsiColor::Green.on_default().bold();
pub const WARN: Style = AnsiColor::Yellow.on_default().bold();
pub const BAD: Style = AnsiColor::Red.on_default().bold();
pub const COMMAND: Style = AnsiColor::Cyan.on_default();

/// Like `println!`, but drops colours when they are unwanted, and returns a closed pipe as an error.
macro_rules! say {
    ($($arguments:tt)*) => {
        std::io::Write::write_fmt(
            &mut anstream::stdout(),
            format_args!("{}\n", format_args!($($arguments)*)),
        )
    };
}
pub(crate) use say;

/// Prints one line of JSON.
pub fn say_json(value: &impl Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string(value)?)
}

/// Something that a person should know, on standard error so that no script trips over it.
pub fn remark(text: impl Display) -> io::Result<()> {
    writeln!(anstream::stderr(), "{} {text}", paint(WARN, "!"))
}

/// Says that one file of many could not be read or written.
pub fn failed(name: &str, error: &anyhow::Error) -> io::Result<()> {
    let said = printable(&format!("{name}: {}", crate::describe(error).replace('\n', " ")));
    writeln!(anstream::stderr(), "{} {said}", paint(BAD, "failed:"))
}

/// Standard output for many lines: buffered, and coloured only on a terminal. JSON is left as it is.
pub fn lines(json: bool) -> impl Write {
    let stream = if json { anstream::AutoStream::always_ansi(io::stdout()) } else { anstream::stdout() };
    io::BufWriter::with_capacity(64 << 10, stream)
}

/// `text` in a style, which keeps any width that the format asks for.
pub fn paint(style: Style, text: impl Display) -> impl Display {
    fmt::from_fn(move |f| {
        write!(f, "{style}")?;
        text.fmt(f)?;
        write!(f, "{style:#}")
    })
}

/// Text that another machine chose, which must not be able to steer the terminal.
pub fn printable(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

/// `12.30 MB`: decimal, as a radio is billed.
pub fn size(bytes: u64) -> String {
    indicatif::DecimalBytes(bytes).to_string()
}

/// `2027-01-04 18:30:00`, in UTC.
pub fn time(unix_ns: u64) -> String {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(unix_ns));
    time.to_string().replace('T', " ").replace('Z', "")
}

/// The start of an id: enough to compare by eye.
pub fn short(id: impl Display) -> String {
    id.to_string().chars().take(12).collect()
}

/// Prints rows under a heading, with each column as wide as its widest cell.
pub fn table<const N: usize>(heading: [&str; N], rows: &[[String; N]]) -> io::Result<()> {
    let heading = heading.map(|title| paint(DIM, title).to_string());
    let all = || [&heading].into_iter().chain(rows);
    let width = |cell: &str| anstream::adapter::strip_str(cell).to_string().chars().count();
    let widths: [usize; N] = std::array::from_fn(|i| all().map(|row| width(&row[i])).max().unwrap_or(0));

    let mut out = lines(false);
    for row in all() {
        let padded =
            row.iter().zip(widths).map(|(cell, full)| cell.clone() + &" ".repeat(full - width(cell)));
        writeln!(out, "{}", padded.collect::<Vec<_>>().join("  ").trim_end())?;
    }
    out.flush()
}

/// A bar of bytes on standard error, or a spinner if their total is unknown. Hidden off a terminal.
pub fn byte_bar(doing: &'static str, total: Option<u64>) -> ProgressBar {
    match total {
        Some(_) => {
            progress(doing, total, "{prefix} {bar:30.cyan/blue} {decimal_bytes}/{decimal_total_bytes}")
        }
        None => progress(doing, total, "{spinner:.cyan} {prefix} {decimal_bytes}"),
    }
}

/// A sign of life on standard error, with a message that can change. Hidden off a terminal.
pub fn spinner(doing: &'static str) -> ProgressBar {
    progress(doing, None, "{spinner:.cyan} {prefix} {msg} {elapsed:.dim}")
}

fn progress(doing: &'static str, total: Option<u64>, template: &str) -> ProgressBar {
    if !io::stderr().is_terminal() {
        return ProgressBar::hidden();
    }
    let bar = total.map_or_else(ProgressBar::no_length, ProgressBar::new);
    bar.set_style(ProgressStyle::with_template(template).unwrap_or_else(|_| ProgressStyle::default_bar()));
    bar.enable_steady_tick(Duration::from_millis(100));
    bar.with_prefix(doing).with_finish(indicatif::ProgressFinish::AndClear)
}
