//! Lepton's bytes and speed for each folder. A picture that it refuses counts whole.

use std::io::Cursor;
use std::time::Instant;

use lepton_jpeg::{EnabledFeatures, SingleThreadPool, decode_lepton, encode_lepton_verify};

fn main() {
    let features = EnabledFeatures { max_partitions: 1, ..EnabledFeatures::compat_lepton_vector_write() };
    let (mut plain, mut packed, mut refused, mut pack_s, mut read_s, mut taken) = (0, 0, 0, 0.0, 0.0, 0);
    for path in std::env::args().skip(1) {
        let (file, started) = (std::fs::read(&path).unwrap(), Instant::now());
        plain += file.len();
        match encode_lepton_verify(&file, &features, &SingleThreadPool {}) {
            Ok((bytes, _)) => {
                pack_s += started.elapsed().as_secs_f64();
                let (mut back, started) = (Vec::new(), Instant::now());
                decode_lepton(&mut Cursor::new(&bytes), &mut back, &features, &SingleThreadPool {}).unwrap();
                read_s += started.elapsed().as_secs_f64();
                assert!(back == file);
                (packed, taken) = (packed + bytes.len(), taken + file.len());
            }
            Err(error) => {
                eprintln!("{path}: {:?}", error.exit_code());
                (packed, refused) = (packed + file.len(), refused + 1);
            }
        }
    }
    let [pack, read] = [pack_s, read_s].map(|seconds| taken as f64 / seconds / 1e6);
    println!("{:.4} bytes a byte, {refused} refused, packed at {pack:.1} MB/s, and read at {read:.1}", packed as f64 / plain as f64);
}
