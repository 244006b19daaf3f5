//! What is sealed opens for its readers, and for no one else. Refusals of malformed bytes are
//! pinned one by one in the frozen vectors.

mod batches;
mod bounds;
mod capsules;
mod mesh;
mod objects;
