//! An object's approximate size in one byte.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::codec::{deserialize_short_list, serialize_short_list};
use crate::limits::MAX_OBJECT_BYTES;

/// Each power of two has 2 to the power of this many classes.
const MANTISSA_BITS: u32 = 3;

/// A size on a logarithmic scale. It only steers placement and admission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SizeClass(pub u8);

impl SizeClass {
    /// The size is not recorded. An empty object has this class too.
    pub const UNKNOWN: Self = Self(0);

    /// Rounds `byte_count` down by less than a ninth.
    pub fn from_byte_count(byte_count: usize) -> Self {
        if byte_count == 0 {
            return Self::UNKNOWN;
        }
        let byte_count = byte_count.clamp(1 << MANTISSA_BITS, MAX_OBJECT_BYTES);
        let shift = byte_count.ilog2() - MANTISSA_BITS;
        Self((shift << MANTISSA_BITS) as u8 + (byte_count >> shift) as u8)
    }

    /// Returns the class's smallest size, which is at most [`MAX_OBJECT_BYTES`] for any value.
    pub fn get_byte_count(self) -> u64 {
        let mantissa = u64::from(self.0 % (1 << MANTISSA_BITS)) + (1 << MANTISSA_BITS);
        ((mantissa << (self.0 >> MANTISSA_BITS)) / 2).min(MAX_OBJECT_BYTES as u64)
    }
}

/// The classes of one request's ordinary objects. Its encoding has a length of one byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SizeClasses(
    #[borsh(serialize_with = "serialize_short_list", deserialize_with = "deserialize_short_list")]
    pub SmallVec<[SizeClass; 16]>,
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn class_rounds_down_by_less_than_a_ninth() {
        for byte_count in (8..MAX_OBJECT_BYTES).step_by(97).chain([MAX_OBJECT_BYTES]) {
            let rounded = SizeClass::from_byte_count(byte_count).get_byte_count() as usize;
            assert!(rounded <= byte_count && rounded * 9 > byte_count * 8, "{byte_count} bytes");
        }
        assert_eq!(SizeClass::from_byte_count(0), SizeClass::UNKNOWN);
        assert_eq!(SizeClass(u8::MAX).get_byte_count(), MAX_OBJECT_BYTES as u64);
    }
}
