//! Living within a limit on the address space, as `ulimit -v` or systemd's `LimitAS` sets.
//!
//! Both allocators reserve far more than they use: mimalloc a gigabyte at a time, and the C library's 64 MiB for each thread.
//! They take that whenever it fits, which can leave nothing for the next thread's stack.

#![allow(unsafe_code)]

use anyhow::ensure;

/// `mi_option_arena_reserve`, in KiB, which the bindings leave unnamed.
const ARENA_RESERVE: libmimalloc_sys::mi_option_t = 23;
const SMALL_ARENA_KIB: libc::c_long = 64 << 10;
/// A primary of a venue with no customers needs about half of this.
const LEAST_MIB: u64 = 512;

pub fn limit_mib() -> Option<u64> {
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: it only fills that struct.
    unsafe { libc::getrlimit(libc::RLIMIT_AS, &raw mut limit) };
    (limit.rlim_cur != libc::RLIM_INFINITY).then_some(limit.rlim_cur >> 20)
}

/// Rust's runtime allocates before `main`, and the first allocation makes the first reservation.
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = reserve_little;

/// Does nothing without a limit.
extern "C" fn reserve_little() {
    if limit_mib().is_some() {
        // SAFETY: it stores one number, and no other thread runs yet.
        unsafe { libmimalloc_sys::mi_option_set(ARENA_RESERVE, SMALL_ARENA_KIB) };
        // SAFETY: likewise.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::mallopt(libc::M_ARENA_MAX, 1)
        };
    }
}

/// Fails if no node can run within the limit. Any other is logged, since a node that outgrows it can say little.
pub fn check_for_a_node() -> anyhow::Result<()> {
    let Some(mib) = limit_mib() else { return Ok(()) };
    let limit = format!("this process's address space is limited to {mib} MiB by `ulimit -v` or `LimitAS`");
    ensure!(mib >= LEAST_MIB, "{limit}, and a node needs at least {LEAST_MIB}. Raise the limit, or lift it");
    tracing::warn!("{limit}. The node will abort if it outgrows that");
    Ok(())
}
