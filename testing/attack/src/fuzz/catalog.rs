//! The rows of an analyst's catalog.

use blindmesh_reader::fuzz::{Rows, ask};
use minicbor::bytes::ByteArray;

use super::index::value;
use super::{Input, piece};

/// A question, a column to spoil or none, the numbers and the name of an object, and its details.
pub fn rows(input: &[u8]) -> bool {
    let mut input = Input(input);
    let (question, column, spoiled) = (input.byte(), input.byte(), input.piece());
    let spoiled = (column > 0).then(|| (column, value(spoiled)));
    let numbers = [(); 6].map(|()| input.number() as i64);
    let name = String::from_utf8_lossy(input.piece());
    ask(&Rows { numbers, name: &name, details: input.0, spoiled }, question)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let numbers = [7, 1, 9, 10, 7, 0].map(i64::to_le_bytes).concat();
    let details = minicbor::to_vec((10, 9, "text/csv", ByteArray::from([5; 16]))).unwrap();
    let rest = [piece(&[1; 9]), numbers, piece(b"gauge/level.csv"), details].concat();
    (0..6).map(|question| [&[question, 0], &rest[..]].concat()).collect()
}
