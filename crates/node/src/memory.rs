//! Keeping what a machine has saved out of its freed memory and its core dumps.
//!
//! `blindmesh-seal` looks after the keys. This covers the plaintext and the names, which pass through
//! buffers that other crates own.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::with_exposed_provenance_mut;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use blindmesh_platform::process::{forbid_core_dumps, give_back_free_pages};
use blindmesh_roster::Role;

use crate::spare::{Block, Spares};

static IS_WIPING: AtomicBool = AtomicBool::new(false);
/// Only blocks that have been wiped are kept here.
static SPARES: Spares = Spares::new();

/// The system's allocator, except that on a gateway it overwrites each block as it is freed, and uses a few large ones again.
///
/// A program that embeds a gateway should make this its `#[global_allocator]`.
pub struct WipingAllocator;

#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: every block comes from `System`, and goes back to it with the layout that it was given.
unsafe impl GlobalAlloc for WipingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are those that `System` asks for.
        reuse(layout).unwrap_or_else(|| unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as for `alloc`. A reused block has this layout.
        unsafe {
            let reused = reuse(layout).inspect(|block| block.write_bytes(0, layout.size()));
            reused.unwrap_or_else(|| System.alloc_zeroed(layout))
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block has this layout, and is the caller's until it is passed on.
        unsafe {
            if !IS_WIPING.load(Relaxed) {
                return System.dealloc(block, layout);
            }
            block.write_bytes(0, layout.size());
            // The compiler would otherwise drop a write to memory that is about to be freed.
            zeroize::optimization_barrier(std::slice::from_raw_parts(block, layout.size()));
        }
        SPARES.keep(Block { address: block.expose_provenance(), layout }, release);
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller promises that `new_size` makes a valid layout, and the blocks are distinct.
        unsafe {
            if !IS_WIPING.load(Relaxed) {
                return System.realloc(block, layout, new_size);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// A spare block, resized to this layout. It keeps its pages.
#[allow(unsafe_code, reason = "it is part of the allocator")]
fn reuse(layout: Layout) -> Option<*mut u8> {
    let spare = SPARES.take_like(layout)?;
    // SAFETY: as for `release`. The two layouts have the same alignment.
    let block =
        unsafe { System.realloc(with_exposed_provenance_mut(spare.address), spare.layout, layout.size()) };
    if block.is_null() {
        release(spare);
        return None;
    }
    Some(block)
}

#[allow(unsafe_code, reason = "it is part of the allocator")]
fn release(spare: Block) {
    // SAFETY: only `dealloc` makes a `Block`, and `SPARES` gives each out once. So it is `System`'s, with this layout, and unused.
    unsafe { System.dealloc(with_exposed_provenance_mut(spare.address), spare.layout) }
}

/// Gives the system all memory that is not in use, before a job that needs much.
pub(crate) fn make_room() {
    SPARES.take_all().for_each(release);
    give_back_free_pages();
}

/// Sets this process up for a node of this role. An archive has no secret but its signing key.
pub(crate) fn protect(role: Role) {
    if role == Role::Archive {
        return;
    }
    IS_WIPING.store(role == Role::Gateway, Relaxed);
    if let Err(error) = forbid_core_dumps() {
        tracing::warn!(%error, "a crash could write keys to the disk, in a core dump");
    }
    if !blindmesh_seal::keys_are_locked_in_ram() {
        tracing::warn!("keys could be written to swap: raise the limit on locked memory, or turn swap off");
    }
}
