//! What whole files cost once a gateway has packed them, and how fast that is on one core. Each is unpacked and compared.
//!
//! ```sh
//! cargo run --release -p blindmesh-pack --example pictures -- FILE...
//! ```

use std::time::Instant;

use blindmesh_pack::{Effort, pack, unpack};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (mut plain, mut packed, mut pack_s, mut read_s) = (0.0, 0.0, 0.0, 0.0);
    for path in std::env::args().skip(1) {
        let (file, started) = (std::fs::read(&path)?, Instant::now());
        let payload = pack(&file, Effort::Thorough);
        pack_s += started.elapsed().as_secs_f64();
        if let Some(payload) = &payload {
            let started = Instant::now();
            assert!(unpack(payload, file.len() as u64)? == file, "{path} has changed");
            read_s += started.elapsed().as_secs_f64();
        }
        let len = payload.map_or(file.len(), |it| it.len()) as f64;
        println!("{:.3} {path}", len / file.len() as f64);
        (plain, packed) = (plain + file.len() as f64, packed + len);
    }
    let [pack, read] = [pack_s, read_s].map(|seconds| plain / seconds / 1e6);
    println!("{:.4} bytes a byte, packed at {pack:.1} MB/s, and read at {read:.1}", packed / plain);
    Ok(())
}
