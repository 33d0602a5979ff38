//! Wrapped bundles come back bit for bit, cost about what their content costs, and cannot be used as bombs.

use std::io::Write;

use ::base64::Engine;
use ::base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use bytes::Bytes;
use flate2::Compression;
use flate2::write::{GzEncoder, ZlibEncoder};
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate as patch;
use crate::tests::{checked_diff, digest, id_list, noise, prose, rules};

/// `rules(1800)`, as the program in each name compressed it.
const SAMPLES: [&[u8]; 8] = [
    include_bytes!("samples/gzip-1.gz"),
    include_bytes!("samples/gzip-9.gz"),
    include_bytes!("samples/go-2.gz"),
    include_bytes!("samples/go-6.gz"),
    include_bytes!("samples/info-zip.zip"),
    include_bytes!("samples/7-zip.gz"),
    include_bytes!("samples/zstd-19.zst"),
    include_bytes!("samples/xz-6.xz"),
];

fn gzip(bytes: &[u8], level: u32) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(level));
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn zlib(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn pem(bytes: &[u8], width: usize, line_break: &str) -> Vec<u8> {
    let digits = STANDARD.encode(bytes);
    let lines = digits.as_bytes().chunks(width).map(|line| std::str::from_utf8(line).unwrap());
    let lines: Vec<_> =
        ["-----BEGIN X509 CRL-----"].into_iter().chain(lines).chain(["-----END X509 CRL-----", ""]).collect();
    lines.join(line_break).into()
}

fn jws(bytes: &[u8]) -> Vec<u8> {
    format!("eyJhbGciOiJub25lIn0.{}.", URL_SAFE_NO_PAD.encode(bytes)).into()
}

type Wrapper = fn(&[u8]) -> Vec<u8>;

/// Each with how many bytes it may add to the patch of its content.
const WRAPPERS: [(Wrapper, usize); 11] = [
    (|bytes| pem(bytes, 64, "\n"), 50),
    (|bytes| pem(bytes, 76, "\r\n"), 50),
    (|bytes| pem(bytes, 70, "\n    "), 50),
    (|bytes| pem(bytes, 64, "\\n"), 50),
    (jws, 50),
    (|bytes| gzip(bytes, 0), 200),
    (|bytes| gzip(bytes, 6), 3000),
    (|bytes| gzip(bytes, 9), 3000),
    (|bytes| jws(&[&b"{\"lst\":\""[..], &jws(&zlib(bytes))[20..], b"\"}"].concat()), 3000),
    (|bytes| zstd::encode_all(bytes, 3).unwrap(), 50),
    (|bytes| liblzma::encode_all(bytes, 1).unwrap(), 150),
];

#[test]
fn a_small_change_inside_a_wrapper_is_a_small_patch() {
    let old = prose(400_000);
    let new = [&old[..1000], b"deny 17", &old[1000..200_000], &old[200_020..]].concat();
    let content_len = checked_diff(&old, &new).len();
    for (index, (wrap, allowance)) in WRAPPERS.iter().enumerate() {
        let len = checked_diff(&wrap(&old), &wrap(&new)).len();
        assert!(len <= content_len + allowance, "wrapper {index} took {len} bytes");
    }
}

#[test]
fn a_class_can_change_its_wrapper_and_a_run_of_patches_gives_the_last_version() {
    let plain: Wrapper = |bytes| bytes.to_vec();
    let wrappers = [plain, plain, WRAPPERS[0].0, WRAPPERS[7].0, WRAPPERS[9].0, WRAPPERS[10].0, WRAPPERS[4].0, plain];
    let versions: Vec<_> = wrappers.iter().zip(0..).map(|(wrap, i)| wrap(&id_list(i..3000 + i))).collect();
    let patches: Vec<_> = versions.windows(2).map(|pair| checked_diff(&pair[0], &pair[1])).collect();
    let patches: Vec<&[u8]> = patches.iter().map(Vec::as_slice).collect();
    for (count, version) in versions.iter().enumerate() {
        assert!(
            patch::apply_all(Bytes::from(versions[0].clone()), &patches[..count], version.len()).unwrap() == version
        );
    }
}

#[test]
fn known_compressors_are_predicted_almost_exactly() {
    for sample in &SAMPLES[..5] {
        let found = pieces::unwrap(sample, usize::MAX);
        assert!(found.wrapped_bytes > sample.len() * 9 / 10 && found.recipe_bytes < 24, "{}", found.recipe_bytes);
    }
    for sample in &SAMPLES[6..] {
        assert!(checked_diff(&rules(1800), sample).len() < 100);
    }
}

/// Both ends must unwrap alike, and wrap alike. See `mod.rs` before changing these.
#[test]
fn golden_wrappers_are_undone_and_redone_the_same_on_every_machine() {
    let texts = [pem(&rules(1800), 64, "\r\n"), jws(SAMPLES[3])];
    let bundles = SAMPLES.into_iter().chain(texts.iter().map(Vec::as_slice));
    let digests = bundles.map(|bundle| {
        assert_eq!(checked_diff(&rules(1800), bundle)[0], FORM_WRAPPED);
        format!("{}:{}", digest(&unwrap_old(bundle).pieces), digest(&patch::compress(bundle)))
    });
    let expected = [
        "dfb81a6b030f2773:228bb576a41eae51",
        "ebd719b896a924f0:6a0f0dfec6c66513",
        "7d5616091312f42d:ef716c87ebee8889",
        "b41f2f3009f36c84:a06c497d5ec73794",
        "e61a51ca5637951f:df47be373abc2ce2",
        "fae86d49a285aa38:5aedb6c75fe77c69",
        "1fd90c9b8704164f:19d30f14f19dee71",
        "1fd90c9b8704164f:f2c34d2f999640a3",
        "17f0efd9c9f9937f:b2a30cb188c7580b",
        "6a7fb1caf3c88278:3c27254706f8db12",
    ];
    assert_eq!(digests.collect::<Vec<_>>(), expected);
    // The first release of format 2 made these, with a larger model.
    for (bundle, expected) in [(SAMPLES[0], "b7c94eb81e794530"), (&texts[0], "64869e71cb3195c0")] {
        assert!(patch::reproduce(bundle, |checkpoint| digest(checkpoint) == expected).is_some());
    }
}

#[test]
fn a_checkpoint_stays_wrapped_if_the_smallest_device_could_not_wrap_it_again() {
    let forms = [1 << 20, 7 << 20].map(|len| patch::compress(&gzip(&prose(len), 1))[0] == FORM_WRAPPED);
    assert_eq!(forms, [true, false]);
}

#[test]
fn a_bomb_stays_wrapped() {
    let bomb = |byte| gzip(&vec![byte; 40 << 20], 9);
    assert_eq!(obstacle(&bomb(0)), Some(Obstacle::TooLarge("deflate", 32 << 20)));
    assert_ne!(checked_diff(&bomb(0), &bomb(1))[0], FORM_WRAPPED);
    assert_ne!(patch::compress(&bomb(0))[0], FORM_WRAPPED);
    let bomb = zstd::encode_all(&vec![0; 9 << 20][..], 1).unwrap();
    assert_eq!(obstacle(&bomb), Some(Obstacle::TooLarge("zstd", 8 << 20)));

    let many = gzip(&[7; 1 << 20], 9).repeat(1000);
    assert!(unwrap_old(&many).pieces.len() < 34 << 20);
    let deep = (0..20).fold(prose(5000), |bytes, _| gzip(&bytes, 1));
    assert_eq!(pieces::wrap(&unwrap_old(&deep).pieces, deep.len(), 1 << 20), Ok(deep));
    assert!(pieces::unwrap(&b"\x1f\x8b\x08\0\0\0\0\0\0\0\x07".repeat(100_000), 32 << 20).ran_out);
}

#[test]
fn a_wrapped_patch_keeps_to_its_limit_and_names_an_unknown_wrapper() {
    let (old, new) = (jws(&prose(9000)), jws(&prose(9001)[1..]));
    let mut step = checked_diff(&old, &new);
    assert_eq!(patch::apply(&old, &step, new.len() - 1), Err(PatchError::TooLong { max_len: new.len() - 1 }));
    step[2] = 77;
    assert_eq!(patch::apply(&old, &step, new.len()), Err(PatchError::UnknownWrapper(77)));
}

fn damaged(mut bytes: Vec<u8>, damage: &[(usize, u8)], near: usize) -> Vec<u8> {
    for (at, flip) in damage {
        let len = bytes.len().min(near);
        bytes[at % len] ^= flip;
    }
    bytes
}

proptest! {
    /// The issuer would catch a wrong round trip too, but only by giving up the small patch.
    #[test]
    fn whatever_is_unwrapped_wraps_to_the_same_bytes(
        content in vec(prop_oneof![0..4u8, any::<u8>()], 0..3000), repeats in 1..40usize, level in 0..10u32,
        wrapper in 0..9usize, damage in vec((any::<usize>(), any::<u8>()), 0..3), near in 20..2000usize
    ) {
        let content = [content.repeat(repeats), noise(1, 20 * repeats)].concat();
        for bundle in [gzip(&content, level), WRAPPERS[wrapper].0(&content), SAMPLES[wrapper % 6].to_vec()] {
            let bundle = damaged(bundle, &damage, near);
            let found = pieces::unwrap(&bundle, 1 << 20);
            prop_assert!(pieces::wrap(&found.pieces, bundle.len(), 1 << 20) == Ok(bundle));
        }
    }

    #[test]
    fn a_damaged_recipe_never_panics_or_passes_the_limit(
        sample in 0..6usize, damage in vec((any::<usize>(), any::<u8>()), 1..4), near in 20..3000usize
    ) {
        let pieces = damaged(pieces::unwrap(SAMPLES[sample], 1 << 20).pieces, &damage, near);
        prop_assert!(pieces::wrap(&pieces, 20_000, 1 << 20).map_or(true, |out| out.len() <= 20_000));
    }
}
