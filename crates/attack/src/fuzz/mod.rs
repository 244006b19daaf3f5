//! The fuzz targets. `fuzz/run.sh` drives them with libFuzzer, and the tests replay their seeds.

mod decoders;
mod disks;
mod engines;
mod samples;
mod state;

/// Something that must take any bytes without a panic.
pub struct Target {
    /// What `fuzz/run.sh` calls it.
    pub name: &'static str,
    /// Takes one input.
    pub run: fn(&[u8]),
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: [Target; 13] = [
    Target { name: "frames", run: decoders::frames, seeds: samples::frames },
    Target { name: "batch", run: decoders::batch, seeds: samples::batches },
    Target { name: "keys", run: decoders::keys, seeds: samples::keys },
    Target { name: "object", run: decoders::object, seeds: samples::objects },
    Target { name: "record", run: decoders::record, seeds: samples::records },
    Target { name: "request", run: decoders::request, seeds: samples::requests },
    Target { name: "ticket", run: decoders::ticket, seeds: samples::tickets },
    Target { name: "courier", run: decoders::courier, seeds: samples::courier_files },
    Target { name: "log", run: disks::log, seeds: disks::raw_seeds },
    Target { name: "folder", run: disks::folder, seeds: disks::seeds },
    Target { name: "store", run: disks::store, seeds: disks::seeds },
    Target { name: "state", run: state::restart, seeds: state::seeds },
    Target { name: "engines", run: engines::play, seeds: engines::seeds },
];
