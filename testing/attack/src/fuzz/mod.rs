//! The fuzz targets. `testing/fuzz/run.sh` drives them with libFuzzer, and the tests replay their seeds.
//!
//! A fuzzer can guess neither a checksum nor a signature, so inputs are given good ones, as an attacker's
//! would be. `testing/fuzz/README.md` says which decoders each target reaches.

mod catalog;
mod disks;
mod engines;
mod files;
mod index;
mod local;
mod network;
pub mod numbers;
mod objects;
mod packing;
mod readings;
mod rosters;
mod samples;
mod shaped;
mod state;

/// Something that must take any bytes without a panic.
pub struct Target {
    /// What `testing/fuzz/run.sh` calls it.
    pub name: &'static str,
    /// Takes one input, and says whether a decoder accepted it. One that never does is testing little.
    pub run: fn(&[u8]) -> bool,
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// Every target, the slowest first.
pub const TARGETS: &[Target] = &[
    Target { name: "engines", run: engines::play, seeds: engines::seeds },
    Target { name: "gateway", run: shaped::gateway, seeds: shaped::seeds },
    Target { name: "sequels", run: shaped::sequels, seeds: shaped::seeds },
    Target { name: "state", run: state::restart, seeds: state::seeds },
    Target { name: "index", run: index::rows, seeds: index::row_seeds },
    Target { name: "store", run: disks::store, seeds: disks::seeds },
    Target { name: "pack", run: packing::text, seeds: packing::text_seeds },
    Target { name: "rows", run: readings::parse, seeds: readings::seeds },
    Target { name: "deeds", run: rosters::deeds, seeds: rosters::deed_seeds },
    Target { name: "catalog", run: catalog::rows, seeds: catalog::seeds },
    Target { name: "table", run: index::table, seeds: index::table_seeds },
    Target { name: "outbox", run: disks::outbox, seeds: disks::outbox_seeds },
    Target { name: "trail", run: disks::trail, seeds: disks::trail_seeds },
    Target { name: "ticket", run: rosters::ticket, seeds: rosters::ticket_seeds },
    Target { name: "record", run: rosters::record, seeds: rosters::record_seeds },
    Target { name: "request", run: rosters::request, seeds: rosters::request_seeds },
    Target { name: "courier", run: network::courier, seeds: samples::courier_files },
    Target { name: "folder", run: disks::folder, seeds: disks::seeds },
    Target { name: "log", run: disks::log, seeds: disks::raw_seeds },
    Target { name: "config", run: local::config, seeds: local::config_seeds },
    Target { name: "socket", run: local::socket, seeds: local::socket_seeds },
    Target { name: "http", run: local::http, seeds: local::http_seeds },
    Target { name: "identity", run: files::identity, seeds: files::identity_seeds },
    Target { name: "watch", run: files::watch, seeds: files::watch_seeds },
    Target { name: "stubs", run: files::stubs, seeds: files::stub_seeds },
    Target { name: "phrase", run: files::phrase, seeds: files::phrase_seeds },
    Target { name: "picture", run: packing::picture, seeds: packing::picture_seeds },
    Target { name: "unpack", run: packing::payload, seeds: packing::payload_seeds },
    Target { name: "columns", run: packing::columns, seeds: packing::column_seeds },
    Target { name: "range", run: objects::range, seeds: objects::range_seeds },
    Target { name: "object", run: objects::object, seeds: objects::object_seeds },
    Target { name: "label", run: shaped::label, seeds: shaped::seeds },
    Target { name: "lives", run: shaped::lives, seeds: shaped::seeds },
    Target { name: "batch", run: objects::batch, seeds: samples::batches },
    Target { name: "keys", run: objects::keys, seeds: samples::keys },
    Target { name: "frames", run: network::frames, seeds: samples::frames },
    Target { name: "dial", run: network::dial, seeds: network::dial_seeds },
];

/// Cuts an input into numbers and slices. Past its end, these are zero and empty.
struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn take(&mut self, len: usize) -> &'a [u8] {
        self.0.split_off(..len.min(self.0.len())).unwrap_or_default()
    }

    fn byte(&mut self) -> u8 {
        self.take(1).first().copied().unwrap_or(0)
    }

    fn number(&mut self) -> u64 {
        self.take(8).try_into().map_or(0, u64::from_le_bytes)
    }

    /// What [`piece`] wrote.
    fn piece(&mut self) -> &'a [u8] {
        let len = u16::from_le_bytes([self.byte(), self.byte()]);
        self.take(len.into())
    }

    fn pieces(mut self) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || (!self.0.is_empty()).then(|| self.piece()))
    }
}

/// Bytes, behind their length.
fn piece(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_le_bytes(), bytes].concat()
}

/// A piece that reaches to the end of the input, and so may grow.
fn last_piece(bytes: &[u8]) -> Vec<u8> {
    [&u16::MAX.to_le_bytes(), bytes].concat()
}

fn pick<T>(choices: &[T], byte: u8) -> &T {
    &choices[usize::from(byte) % choices.len()]
}
