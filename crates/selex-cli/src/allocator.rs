//! The memory allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 300_000;

/// Keeps freed memory for five minutes instead of one second, unless `MIMALLOC_PURGE_DELAY` is set.
/// Otherwise buffers and the prefaulted cache fault their pages in again, on the protocol thread.
#[allow(unsafe_code)]
pub fn delay_purging() {
    // SAFETY: the call is unsafe only concurrently with other threads, and `main` makes it first.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}
