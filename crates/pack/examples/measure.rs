//! How small files become, and how fast, on one core. Every object is unpacked and compared.
//!
//! ```sh
//! cargo run --release -p blindmesh-pack --example measure -- 29000 FILE...
//! ```
//!
//! Up to 24 objects of about that many bytes are cut from all over each file, at the ends of lines. A binary file is cut from its start.

use std::time::Instant;

use blindmesh_pack::{Effort, pack, unpack};

const OBJECTS: usize = 24;
/// The fastest of this many reads is taken, so that a busy machine matters less.
const READS: usize = 7;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let size: usize = arguments.next().ok_or("usage: measure BYTES FILE...")?.parse()?;
    println!("{:24} {:>23} {:>7} {:>23}", "", "times smaller", "worst", "MB/s");
    println!("{:24} zstd 19   quick    ours  ÷ zstd   quick    ours    read", "");
    let mut logs = Vec::new();
    for path in arguments {
        let file = std::fs::read(&path)?;
        let objects = cut(&file, size);
        let bytes = objects.iter().map(|object| object.len()).sum::<usize>() as f64;
        let (quick, ours) = (Run::of(&objects, Effort::Quick), Run::of(&objects, Effort::Thorough));
        let zstd: Vec<f64> = objects.iter().map(|object| zstd_19(object)).collect();
        let worst = ours.lens.iter().zip(&zstd).map(|(ours, zstd)| ours / zstd).fold(0.0, f64::max);
        let [zstd, quick_ratio, ratio] =
            [&zstd, &quick.lens, &ours.lens].map(|lens| bytes / lens.iter().sum::<f64>());
        let [quick, ours, read] =
            [quick.pack_s, ours.pack_s, ours.read_s].map(|seconds| bytes / seconds / 1e6);
        let name = path.rsplit('/').next().unwrap_or_default();
        println!(
            "{name:24} {zstd:7.2} {quick_ratio:7.2} {ratio:7.2} {worst:7.3} {quick:7.0} {ours:7.2} {read:7.0}"
        );
        logs.push([zstd.ln(), quick_ratio.ln(), ratio.ln()]);
    }
    let [zstd, quick, ours] =
        [0, 1, 2].map(|at| (logs.iter().map(|log| log[at]).sum::<f64>() / logs.len() as f64).exp());
    println!("{:24} {zstd:7.2} {quick:7.2} {ours:7.3}", "geometric mean");
    Ok(())
}

fn cut(file: &[u8], size: usize) -> Vec<&[u8]> {
    if file.contains(&0) {
        return file.chunks(size).take(OBJECTS).collect();
    }
    let line_end = |at: usize| {
        file[at..].iter().take(2000).position(|&byte| byte == b'\n').map_or(at, |len| at + len + 1)
    };
    let count = (file.len() / size).clamp(1, OBJECTS);
    let starts = (0..count).map(|number| if number == 0 { 0 } else { line_end(file.len() / count * number) });
    starts.map(|start| &file[start..line_end(file.len().min(start + size))]).collect()
}

fn zstd_19(object: &[u8]) -> f64 {
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(object.len()));
    zstd_safe::compress(&mut frame, object, 19).expect("there is room") as f64
}

#[derive(Default)]
struct Run {
    lens: Vec<f64>,
    pack_s: f64,
    read_s: f64,
}

impl Run {
    fn of(objects: &[&[u8]], effort: Effort) -> Self {
        let mut run = Self::default();
        for object in objects {
            let started = Instant::now();
            let payload = pack(object, effort);
            run.pack_s += started.elapsed().as_secs_f64();
            run.lens.push(payload.as_ref().map_or(object.len(), Vec::len) as f64);
            let Some(payload) = payload else { continue };
            let read = |_| {
                let started = Instant::now();
                let plaintext = unpack(&payload, object.len() as u64);
                let seconds = started.elapsed().as_secs_f64();
                assert_eq!(plaintext.as_deref(), Ok(*object));
                seconds
            };
            run.read_s += (0..READS).map(read).fold(f64::MAX, f64::min);
        }
        run
    }
}
