//! A set of the pool's indexes, with one bit for each, which keeps it in the CPU cache.

#[derive(Default)]
pub(super) struct IndexSet {
    words: Vec<u64>,
    index_count: usize,
}

impl IndexSet {
    pub fn len(&self) -> usize {
        self.index_count
    }

    /// `index` must be absent.
    pub fn insert(&mut self, index: usize) {
        self.words.resize(self.words.len().max(index / 64 + 1), 0);
        self.words[index / 64] |= 1 << (index % 64);
        self.index_count += 1;
    }

    /// Returns whether `index` was present.
    pub fn remove(&mut self, index: usize) -> bool {
        let bit = 1 << (index % 64);
        let Some(word) = self.words.get_mut(index / 64).filter(|word| **word & bit != 0) else {
            return false;
        };
        *word ^= bit;
        self.index_count -= 1;
        true
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.words.iter().enumerate().flat_map(|(word_index, &word)| {
            let mut bits = word;
            (0..word.count_ones()).map(move |_| {
                let index = 64 * word_index + bits.trailing_zeros() as usize;
                bits &= bits - 1;
                index
            })
        })
    }
}
