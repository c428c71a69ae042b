//! XXH3 for inputs whose length is known when they are compiled.
//!
//! Every message has three or four such inputs hashed. The library's function is too long to be inlined, so each would go through
//! memory and a branch on its length. This gives the same hashes from registers, in half of the instructions.

use xxhash_rust::xxh3::xxh3_64;

/// The first 64 bytes of the algorithm's default secret.
const SECRET: [[u64; 2]; 4] = [
    [0xbe4b_a423_396c_feb8, 0x1cad_21f7_2c81_017c],
    [0xdb97_9083_e96d_d4de, 0x1f67_b3b7_a4a4_4072],
    [0x78e5_c0cc_4ee6_79cb, 0x2172_ffcc_7dd0_5a82],
    [0x8e24_43f7_7446_08b8, 0x4c26_3a81_e690_35e0],
];

/// As [`xxh3_64`], and quicker for 17 to 64 bytes.
#[inline(always)]
pub fn short_hash(bytes: &[u8]) -> u64 {
    let len @ 17..=64 = bytes.len() else { return xxh3_64(bytes) };
    let mut sum = (len as u64).wrapping_mul(0x9e37_79b1_85eb_ca87);
    sum = sum.wrapping_add(mix(bytes, SECRET[0])).wrapping_add(mix(&bytes[len - 16..], SECRET[1]));
    if len > 32 {
        sum = sum.wrapping_add(mix(&bytes[16..], SECRET[2])).wrapping_add(mix(&bytes[len - 32..], SECRET[3]));
    }
    sum = (sum ^ sum >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
    sum ^ sum >> 32
}

/// Of the first 16 bytes.
#[inline(always)]
fn mix(bytes: &[u8], secret: [u64; 2]) -> u64 {
    let (words, _) = bytes.as_chunks();
    let product = u128::from(u64::from_le_bytes(words[0]) ^ secret[0])
        * u128::from(u64::from_le_bytes(words[1]) ^ secret[1]);
    product as u64 ^ (product >> 64) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_the_library_at_every_length() {
        let noise = Vec::from_iter((0..1_000u32).map(|at| xxh3_64(&at.to_le_bytes()) as u8));
        for bytes in (1..100).flat_map(|len| noise.windows(len)) {
            assert_eq!(short_hash(bytes), xxh3_64(bytes), "{bytes:?}");
        }
    }
}
