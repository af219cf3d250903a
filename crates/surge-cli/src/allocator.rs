//! The process's allocator, and a node's trade-off between its memory and its CPU time.

use std::{ffi::c_long, sync::LazyLock};

use mimalloc::{option_get, option_set, sys};

/// Allocation is a tenth of a loaded node's CPU time with the system allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// From this `budget_rate_bytes_s` on, a node has a memory budget of gigabytes, and is short of CPU time first.
const MIN_FAST_RATE_BYTES_S: u64 = 3_000_000;

/// These return freed memory at once, and use no transparent huge pages.
const COMPACT_OPTIONS: [(sys::mi_option_t, c_long); 5] = [
    (sys::mi_option_purge_delay, 0),
    (sys::mi_option_arena_purge_mult, 1),
    // Most blocks are freed by another thread than their allocator, so no thread keeps a full page.
    (sys::mi_option_page_full_retain, 0),
    (sys::mi_option_page_reclaim_on_free, -1),
    (sys::mi_option_allow_thp, 0),
];

/// Selects [`COMPACT_OPTIONS`] or the allocator's defaults. Those save an eighth of the CPU time for
/// about 170 MiB: see `journal/cpu-per-transaction.md`. The simulator keeps them.
pub fn configure_allocator(budget_rate_bytes_s: u64) {
    static DEFAULT_OPTIONS: LazyLock<[(sys::mi_option_t, c_long); 5]> =
        LazyLock::new(|| COMPACT_OPTIONS.map(|(option, _)| (option, option_get(option))));
    let (default_options, is_compact) = (
        *DEFAULT_OPTIONS,
        budget_rate_bytes_s < MIN_FAST_RATE_BYTES_S,
    );
    for (option, value) in if is_compact {
        COMPACT_OPTIONS
    } else {
        default_options
    } {
        option_set(option, value);
    }
    // This fails only on a kernel that has no such pages.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(is_compact);
}
