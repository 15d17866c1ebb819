//! Sums positions times their risk arrays (journal/risk-arrays.md).
//!
//! One loop is compiled for each instruction set. Its integer sums cannot overflow, so every
//! processor gets the same result.

use super::RiskArray;

/// Larger positions are multiplied in 128 bits, without vector instructions.
const MAX_NARROW_QUANTITY: u64 = 1 << 22;
/// This many narrow quantities, times profits of at most 2^31, sum to at most 2^62.
const BATCH_POSITION_COUNT: usize = 512;
/// The arrays that one pass over the sums reads, which also overlaps their cache misses.
const STREAM_COUNT: usize = 8;

type NarrowPosition<'a> = (RiskArray<'a>, i32);
type Kernel = fn(&mut [i64], &[NarrowPosition]);

/// Adds each position's quantity times its array to `totals`, which has one amount per scenario.
pub(crate) fn add_profits(totals: &mut [i128], positions: &[(RiskArray, i64)]) {
    let kernel = iter_kernels().next().expect("the last kernel runs on any processor");
    add_with_kernel(kernel, totals, positions);
}

fn add_with_kernel(kernel: Kernel, totals: &mut [i128], positions: &[(RiskArray, i64)]) {
    let mut narrow_positions = Vec::with_capacity(positions.len());
    for &(array, quantity) in positions {
        if quantity.unsigned_abs() <= MAX_NARROW_QUANTITY {
            narrow_positions.push((array, quantity as i32));
            continue;
        }
        for (total, &profit) in totals.iter_mut().zip(array) {
            *total += i128::from(quantity) * i128::from(i32::from_le_bytes(profit));
        }
    }
    for batch in narrow_positions.chunks(BATCH_POSITION_COUNT) {
        let mut sums = vec![0; batch[0].0.len()];
        kernel(&mut sums, batch);
        totals.iter_mut().zip(sums).for_each(|(total, sum)| *total += i128::from(sum));
    }
}

/// Iterates over the kernels that this processor can run, fastest first. The last is for any processor.
#[cfg_attr(
    target_arch = "x86_64",
    expect(unsafe_code, reason = "it selects instructions at run time")
)]
fn iter_kernels() -> impl Iterator<Item = Kernel> {
    #[cfg(target_arch = "x86_64")]
    let vectorized = {
        #[target_feature(enable = "avx512f")]
        fn add_with_avx512(sums: &mut [i64], positions: &[NarrowPosition]) {
            add_batch(sums, positions);
        }
        #[target_feature(enable = "avx2")]
        fn add_with_avx2(sums: &mut [i64], positions: &[NarrowPosition]) {
            add_batch(sums, positions);
        }
        // SAFETY: each is returned only if the processor has the function's target feature.
        let avx512: Kernel = |sums, positions| unsafe { add_with_avx512(sums, positions) };
        // SAFETY: as above.
        let avx2: Kernel = |sums, positions| unsafe { add_with_avx2(sums, positions) };
        let avx512 = is_x86_feature_detected!("avx512f").then_some(avx512);
        avx512.into_iter().chain(is_x86_feature_detected!("avx2").then_some(avx2))
    };
    #[cfg(not(target_arch = "x86_64"))]
    let vectorized = std::iter::empty();
    vectorized.chain([add_batch as Kernel])
}

#[inline(always)]
fn add_batch(sums: &mut [i64], positions: &[NarrowPosition]) {
    let (groups, remainder) = positions.as_chunks::<STREAM_COUNT>();
    for group in groups {
        add_group(sums, group);
    }
    for &position in remainder {
        add_group(sums, &[position]);
    }
}

/// The operations wrap only because overflow checks would prevent vectorization.
#[inline(always)]
fn add_group<const COUNT: usize>(sums: &mut [i64], positions: &[NarrowPosition; COUNT]) {
    let mut positions = *positions;
    for (array, quantity) in &mut positions {
        // Otherwise LLVM widens the quantities together, and then multiplies all 64 bits of each.
        *quantity = std::hint::black_box(*quantity);
        *array = &array[..sums.len()];
    }
    for scenario in 0..sums.len() {
        let mut sum = sums[scenario];
        for &(array, quantity) in &positions {
            let profit = i64::from(i32::from_le_bytes(array[scenario]));
            sum = sum.wrapping_add(profit.wrapping_mul(quantity.into()));
        }
        sums[scenario] = sum;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SCENARIO_COUNT: usize = 80;

    fn assert_exact_sums(positions: &[(Vec<i32>, i64)]) {
        let encode_array = |array: &[i32]| Vec::from_iter(array.iter().map(|it| it.to_le_bytes()));
        let arrays = Vec::from_iter(positions.iter().map(|(array, _)| encode_array(array)));
        let pairs = arrays.iter().zip(positions).map(|(array, position)| (&array[..], position.1));
        let pairs = Vec::from_iter(pairs);
        let expected = std::array::from_fn(|index| {
            positions.iter().map(|it| i128::from(it.0[index]) * i128::from(it.1)).sum::<i128>()
        });
        for (index, kernel) in iter_kernels().enumerate() {
            let mut totals = [0; SCENARIO_COUNT];
            add_with_kernel(kernel, &mut totals, &pairs);
            assert_eq!(totals, expected, "kernel {index}");
        }
    }

    #[test]
    fn largest_narrow_positions_do_not_overflow() {
        let position = (vec![i32::MIN; SCENARIO_COUNT], -(MAX_NARROW_QUANTITY as i64));
        assert_exact_sums(&vec![position; 4 * BATCH_POSITION_COUNT + 1]);
    }

    proptest! {
        #[test]
        fn sums_of_every_kernel_equal_those_in_128_bits(positions in prop::collection::vec(
            (
                prop::collection::vec(any::<i32>(), SCENARIO_COUNT),
                prop_oneof![4 => -5_000_000..5_000_000i64, 1 => -(1i64 << 58)..1 << 58],
            ),
            0..30,
        )) {
            assert_exact_sums(&positions);
        }
    }
}
