//! Packing, and unpacking what a stolen gateway may have packed.

use blindmesh_pack::{BLOCK_BYTES, Effort, Planner, pack, unpack, unpack_block, wild_block};
use blindmesh_seal::{Entropy, SeededEntropy};

use super::Input;

const PICTURE: &[u8] = include_bytes!("../../../workloads/sensor/pictures/restarts.jpg");

/// Any text, made into rows by counting up one of its digits. The packer itself asserts that each way of
/// packing it gives it back.
pub fn text(input: &[u8]) -> bool {
    let (mut row, mut rows) = (input[..input.len().min(300)].to_vec(), Vec::new());
    for nth in 0..12 {
        let digits = row.iter_mut().filter(|byte| byte.is_ascii_digit());
        digits.skip(nth % 4).step_by(3).for_each(|digit| *digit = b'0' + (*digit + nth as u8) % 10);
        rows.extend(&row);
    }
    let Some(payload) = pack(&rows, Effort::Thorough) else { return false };
    assert!(unpack(&payload, rows.len() as u64) == Ok(rows));
    true
}

pub fn text_seeds() -> Vec<Vec<u8>> {
    let rows = [
        "2015-10-01 15:00:00,0.0,1004.5666669999999,-21.235,237.5771786833333\n",
        "{\"t\":1548201660000,\"v\":1.4119999409}",
        "  703.142  0.0000e+00;+.5;12,5\r\n",
    ];
    rows.map(Vec::from).into()
}

/// Any picture, at any place across the end of a block.
pub fn picture(input: &[u8]) -> bool {
    let mut input = Input(input);
    let mut planner = Planner::new(Effort::Thorough);
    let cut = (input.number() % (input.0.len() as u64 + 1)) as usize;
    let blocks = [&input.0[..cut], &input.0[cut..]].map(|block| &block[..block.len().min(BLOCK_BYTES)]);
    blocks.map(|block| planner.plan(block).and_then(|plan| plan.pack(block)).is_some()).contains(&true)
}

pub fn picture_seeds() -> Vec<Vec<u8>> {
    [0u64, 300, 900].map(|cut| [&cut.to_le_bytes(), &PICTURE[..2500]].concat()).into()
}

/// A claimed size, and a payload.
pub fn payload(input: &[u8]) -> bool {
    let mut input = Input(input);
    let size = input.number() % (3 * BLOCK_BYTES as u64);
    unpack(input.0, size).map(|plaintext| assert_eq!(plaintext.len() as u64, size)).is_ok()
}

pub fn payload_seeds() -> Vec<Vec<u8>> {
    let rows: String =
        (0..60).map(|n| format!("12:{n:02},{},{}\n", f64::from(n * n) / 1200.0, n % 7)).collect();
    let seed = |(plaintext, effort): (&[u8], _)| {
        [&(plaintext.len() as u64).to_le_bytes()[..], &pack(plaintext, effort).unwrap()].concat()
    };
    let rows = rows.as_bytes();
    let samples = &include_bytes!("../../../workloads/sensor/binary/anmo.mseed")[..1100];
    let records = &include_bytes!("../../../workloads/sensor/binary/mast.tob3")[16..950];
    [
        (samples, Effort::Thorough),
        (&PICTURE[..2000], Effort::Thorough),
        (records, Effort::Thorough),
        (rows, Effort::Thorough),
        (rows, Effort::Quick),
        (&[0; BLOCK_BYTES + 9], Effort::Quick),
    ]
    .map(seed)
    .into()
}

/// A table of columns that is always valid, and any stream.
pub fn columns(input: &[u8]) -> bool {
    let block = wild_block(input);
    let len = block.len() + 1;
    unpack_block(&block, len).map(|text| assert_eq!(text.len(), len)).is_ok()
}

pub fn column_seeds() -> Vec<Vec<u8>> {
    let mut entropy = SeededEntropy::new([0; 32]);
    let inputs = std::iter::repeat_with(|| {
        let mut input = vec![0; 150];
        entropy.fill(&mut input);
        input
    });
    inputs.filter(|input| columns(input)).take(8).collect()
}
