//! A set of nearby sequence numbers.

use std::collections::VecDeque;

use selex_types::Sequence;

const WORD_BITS: u64 = u64::BITS as u64;

/// A bitmap that begins at its lowest member.
#[derive(Default)]
pub(super) struct SequenceSet {
    /// The first word is not zero.
    words: VecDeque<u64>,
    /// The index that `words[0]` would have in a bitmap that begins at sequence 0.
    first_word_index: u64,
}

impl SequenceSet {
    pub fn insert(&mut self, sequence: Sequence) {
        if self.words.is_empty() {
            self.first_word_index = sequence.0 / WORD_BITS;
        }
        while self.first_word_index > sequence.0 / WORD_BITS {
            self.words.push_front(0);
            self.first_word_index -= 1;
        }
        let index = (sequence.0 / WORD_BITS - self.first_word_index) as usize;
        self.words.resize(self.words.len().max(index + 1), 0);
        self.words[index] |= 1 << (sequence.0 % WORD_BITS);
    }

    pub fn remove(&mut self, sequence: &Sequence) {
        let Some(index) = (sequence.0 / WORD_BITS).checked_sub(self.first_word_index) else {
            return;
        };
        let Some(word) = self.words.get_mut(index as usize) else { return };
        let bit = 1 << (sequence.0 % WORD_BITS);
        *word &= !bit;
        while self.words.pop_front_if(|word| *word == 0).is_some() {
            self.first_word_index += 1;
        }
    }

    pub fn contains(&self, sequence: Sequence) -> bool {
        let index = (sequence.0 / WORD_BITS).checked_sub(self.first_word_index);
        let word = index.and_then(|index| self.words.get(index as usize));
        word.is_some_and(|word| word >> (sequence.0 % WORD_BITS) & 1 == 1)
    }

    pub fn first(&self) -> Option<Sequence> {
        self.iter().next()
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Sequence> + '_ {
        self.words.iter().zip(self.first_word_index..).flat_map(|(&word, word_index)| {
            let mut remaining = word;
            std::iter::from_fn(move || {
                let bit_index = (remaining != 0).then(|| u64::from(remaining.trailing_zeros()))?;
                remaining &= remaining - 1;
                Some(Sequence(word_index * WORD_BITS + bit_index))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn set_equals_a_tree_after_random_operations() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut set, mut expected, mut last) = (SequenceSet::default(), BTreeSet::new(), 1000);
        for _ in 0..5000 {
            if random.random_ratio(1, 3) {
                last += random.random_range(1..100);
                let inserted = Sequence(last - random.random_range(0..300));
                set.insert(inserted);
                expected.insert(inserted);
            } else {
                let member = expected.iter().nth(random.random_range(0..4)).copied();
                let removed = member.unwrap_or(Sequence(last - 200 + random.random_range(0..400)));
                assert_eq!(set.contains(removed), expected.contains(&removed));
                set.remove(&removed);
                expected.remove(&removed);
            }
            assert!(set.iter().eq(expected.iter().copied()));
        }
    }
}
