//! Compresses a job's state for a link that may be too narrow for it.
//!
//! State is mostly floats, of which only the byte with the exponent repeats. So the bytes of each block are sorted by their place
//! in a word of four, and each such *plane* gets a code of its own. `journal/bugs/saving/a-notice-that-the-bytes-just-fit.md` has the gains.

use std::io;

use zstd::bulk::{Compressor, Decompressor};
use zstd::stream::raw::CParameter;

const WORD_BYTES: usize = 4;
/// Weights and moments have different exponents, so a block should seldom hold both.
const BLOCK_WORDS: usize = 8 << 10;
/// The fastest that codes single bytes.
const LEVEL: i32 = 1;
/// Shorter repeats among exponents are chance, and cost more than their bytes.
const MATCH_BYTES_MIN: u32 = 7;
const SAMPLE_BYTES: usize = 256;
/// A sample of noise has about 162 different values. Passing over such planes saves most of the time.
const DIFFERENT_BYTES_MAX: usize = 128;

/// Each plane follows its length, and is compressed unless that is its full one. The bytes after the last word come last.
pub(super) fn compress(content: &[u8]) -> io::Result<Vec<u8>> {
    let (mut compressor, mut compressed) = (Compressor::new(LEVEL)?, Vec::with_capacity(content.len()));
    compressor.set_parameter(CParameter::MinMatch(MATCH_BYTES_MIN))?;
    let ((words, rest), mut plane) = (content.as_chunks::<WORD_BYTES>(), Vec::new());
    for block in words.chunks(BLOCK_WORDS) {
        for place in 0..WORD_BYTES {
            plane.clear();
            plane.extend(block.iter().map(|word| (u32::from_le_bytes(*word) >> (8 * place)) as u8));
            let coded = (!is_noise(&plane)).then(|| compressor.compress(&plane)).transpose()?;
            let shorter = coded.as_ref().filter(|coded| coded.len() < plane.len()).unwrap_or(&plane);
            compressed.extend((shorter.len() as u16).to_le_bytes());
            compressed.extend_from_slice(shorter);
        }
    }
    compressed.extend_from_slice(rest);
    Ok(compressed)
}

fn is_noise(plane: &[u8]) -> bool {
    let mut is_seen = [false; 256];
    let sample = plane.iter().step_by(plane.len().div_ceil(SAMPLE_BYTES));
    sample.for_each(|&byte| is_seen[usize::from(byte)] = true);
    is_seen.iter().filter(|&&it| it).count() > DIFFERENT_BYTES_MAX
}

/// It makes exactly so many `bytes`, or nothing.
pub(super) fn decompress(mut compressed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let (mut decompressor, mut content) = (Decompressor::new().ok()?, vec![0; bytes]);
    let (words, rest) = content.as_chunks_mut::<WORD_BYTES>();
    for block in words.chunks_mut(BLOCK_WORDS) {
        for place in 0..WORD_BYTES {
            let length = u16::from_le_bytes(compressed.split_off(..2)?.try_into().ok()?);
            let stored = compressed.split_off(..usize::from(length))?;
            let decoded = (stored.len() != block.len()).then(|| decompressor.decompress(stored, block.len()));
            let decoded = decoded.transpose().ok()?;
            let plane = Some(decoded.as_deref().unwrap_or(stored)).filter(|it| it.len() == block.len())?;
            block.iter_mut().zip(plane).for_each(|(word, byte)| word[place] = *byte);
        }
    }
    (compressed.len() == rest.len()).then(|| rest.copy_from_slice(compressed))?;
    Some(content)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn noise(bytes: usize) -> Vec<u8> {
        let mut noise = vec![0; bytes];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        noise
    }

    #[test]
    fn floats_shrink_at_any_offset_and_noise_hardly_grows() {
        let noise = noise(1 << 20);
        let weight = |word: &[u8; 4]| i32::from_le_bytes(*word) as f32 * 1e-11;
        let floats = Vec::from_iter(noise.as_chunks().0.iter().map(weight).flat_map(f32::to_le_bytes));
        for offset in 0..WORD_BYTES {
            assert!(compress(&floats[offset..]).unwrap().len() < floats.len() * 85 / 100);
        }
        assert!(compress(&noise).unwrap().len() < noise.len() * 1001 / 1000);
    }

    proptest! {
        #[test]
        fn any_length_comes_back_and_half_of_it_is_refused(bytes in 16..12 * BLOCK_WORDS, mask: u8) {
            let content = Vec::from_iter(noise(bytes).into_iter().map(|byte| byte & mask));
            let compressed = compress(&content).unwrap();
            prop_assert!(decompress(&compressed, bytes).unwrap() == content);
            prop_assert!(decompress(&compressed[..compressed.len() / 2], bytes).is_none());
        }
    }
}
