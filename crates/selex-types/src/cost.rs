//! The one formula for what a request costs an executor.

/// The bytes that one core loads, fetches or sends in a microsecond, hashing included.
const BYTES_PER_US: u64 = 1000;

/// Returns the cost of computing for `cpu_us` and moving `byte_count` bytes, in microseconds of
/// one core. It applies to declared and to measured values alike.
pub fn compute_cost_us(cpu_us: u64, byte_count: u64) -> u64 {
    cpu_us.saturating_add(byte_count / BYTES_PER_US)
}
