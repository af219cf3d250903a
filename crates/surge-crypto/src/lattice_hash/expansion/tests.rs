use super::*;

fn list_levels() -> Vec<Level> {
    let mut levels = vec![Level::new(), Level::baseline()];
    #[cfg(target_arch = "x86_64")]
    levels.extend(Level::new().as_avx2().map(Level::Avx2));
    #[cfg(target_arch = "x86_64")]
    levels.extend(Level::new().as_sse4_2().map(Level::Sse4_2));
    levels.dedup_by_key(|level| std::mem::discriminant(level));
    levels
}

#[test]
fn every_simd_level_matches_the_library_at_every_length() {
    let bytes = Vec::from_iter((0..2 * CHUNK_LEN).map(|index| (index % 251) as u8));
    let (mut expected, mut actual) = ([0; OUTPUT_BYTES], [0; OUTPUT_BYTES]);
    for length in 0..=bytes.len() {
        let element = &bytes[..length];
        expand_with_library(element, &mut expected);
        expand_element(element, &mut actual);
        assert_eq!(actual, expected, "{length} bytes");
        for level in list_levels().into_iter().filter(|_| length <= CHUNK_LEN) {
            actual.fill(0);
            dispatch!(level, simd => expand_chunk(simd, element, &mut actual));
            assert_eq!(actual, expected, "{length} bytes with {level:?}");
        }
    }
}
