//! A set of small numbers that stays in cache where a tree would not.

#[derive(Default)]
pub struct Bits(Vec<u64>);

impl Bits {
    pub fn insert(&mut self, number: u32) {
        let word = (number / u64::BITS) as usize;
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= 1 << (number % u64::BITS);
    }

    pub fn remove(&mut self, number: u32) {
        if let Some(word) = self.0.get_mut((number / u64::BITS) as usize) {
            *word &= !(1 << (number % u64::BITS));
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, number: u32) {
        self.0.get((number / u64::BITS) as usize).inspect(|&word| super::prefetch(word));
    }

    #[inline(always)]
    pub fn contains(&self, number: u32) -> bool {
        self.0.get((number / u64::BITS) as usize).is_some_and(|word| word >> (number % u64::BITS) & 1 == 1)
    }
}
