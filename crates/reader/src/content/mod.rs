//! What is known only by looking into files: their rows, and how two of them compare.

pub(crate) mod comparing;
pub(crate) mod database;
pub(crate) mod evidence;
pub(crate) mod row_time;
pub(crate) mod table_rows;
