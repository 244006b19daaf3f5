//! Keeping what a machine has saved out of its freed memory and its core dumps.
//!
//! `blindmesh-seal` looks after the keys. This covers the plaintext and the names, which pass through
//! buffers that other crates own.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use blindmesh_platform::process::forbid_core_dumps;
use blindmesh_roster::Role;

static IS_WIPING: AtomicBool = AtomicBool::new(false);

/// The system's allocator, except that on a gateway it overwrites each block as it is freed.
///
/// A program that embeds a gateway should make this its `#[global_allocator]`.
pub struct WipingAllocator;

#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: every block comes from `System`, and goes back to it with the layout that it was given.
unsafe impl GlobalAlloc for WipingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are those that `System` asks for.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as for `alloc`.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block has this layout, and is the caller's until `System` has it.
        unsafe {
            if IS_WIPING.load(Relaxed) {
                block.write_bytes(0, layout.size());
                // The compiler would otherwise drop a write to memory that is about to be freed.
                zeroize::optimization_barrier(std::slice::from_raw_parts(block, layout.size()));
            }
            System.dealloc(block, layout);
        }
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
