//! The exponentially weighted moving average of all components.

use std::ops::{Add, Div, Mul, Sub};

/// Moves `average` toward `sample`, by one part in `length` of their difference.
pub fn update_average<T, N>(average: &mut T, sample: T, length: N)
where
    T: Copy + Add<Output = T> + Mul<N, Output = T> + Div<N, Output = T>,
    N: Copy + From<u8> + Sub<Output = N>,
{
    *average = (*average * (length - N::from(1)) + sample) / length;
}
