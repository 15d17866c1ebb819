//! Interest in floating point, in C++ and in Rust. Only integers leave this module.

/// Every integer up to this is exact in an `f64`.
const MAX_BALANCE: f64 = (1_u64 << 53) as f64;

// SAFETY: the signature is that of interest.cpp, whose function accesses no memory and never throws.
unsafe extern "C" {
    safe fn compute_daily_growth(annual_rate: f64, day_count: u16) -> f64;
}

/// Returns `balance` after `day_count` days of daily compounding.
pub fn compound_daily(balance: u64, rate_bp: u16, day_count: u16) -> Result<u64, String> {
    apply_growth(balance, compute_daily_growth(f64::from(rate_bp) / 1e4, day_count))
}

/// Returns `balance` after `day_count` days of continuous compounding.
pub fn compound_continuously(balance: u64, rate_bp: u16, day_count: u16) -> Result<u64, String> {
    // `f64::exp` calls the platform's library, whose last bit varies. The `libm` crate is portable.
    apply_growth(balance, libm::exp(f64::from(rate_bp) / 1e4 * f64::from(day_count) / 365.0))
}

fn apply_growth(balance: u64, growth: f64) -> Result<u64, String> {
    let result = (balance as f64 * growth).floor();
    // The comparison is also false for NaN, whose bits differ between processors.
    if result < MAX_BALANCE {
        Ok(result as u64)
    } else {
        Err(format!("the balance {balance} with interest exceeds {MAX_BALANCE}"))
    }
}
