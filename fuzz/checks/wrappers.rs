//! Base64 and compression, which the issuer and every device undo and redo.

use driftcast_core::patch;

use super::{Edit, edited, input, pick};

macro_rules! sample {
    ($name:literal) => {
        include_bytes!(concat!("../../crates/driftcast-patch/src/wrap/samples/", $name))
    };
}

const PEM_LINE: &[u8] = b"MIIBxjCBrwIBATANBgkqhkiG9w0BAQsFADArMQ4wDAYDVQQKDAVGbGVldDEZMBcG\r\n";

pub fn wrappers(data: &[u8]) {
    let (base, changes, damage, max_len): (u8, Vec<Edit>, Vec<Edit>, u16) = input(data);
    let pem = PEM_LINE.repeat(9);
    let samples: [&[u8]; 6] =
        [sample!("gzip-1.gz"), sample!("go-6.gz"), sample!("7-zip.gz"), sample!("info-zip.zip"), &pem, data];
    let (old, max_len) = (*pick(&samples, base), usize::from(max_len));

    // A wrapped checkpoint whose content is stored, so that edits reach the recipes.
    let stored = |content: &[u8]| [&[9, 0, 0, 0], content].concat();
    let new = edited(old, &changes);
    let content = patch::content(&new);
    if content != new && ![b"\x28\xb5\x2f\xfd", b"\xfd7zX"].iter().any(|magic| new.starts_with(*magic)) {
        assert_eq!(patch::decompress(&stored(&content), new.len()).as_ref(), Ok(&new));
    }
    for bytes in [edited(&stored(&content), &damage), stored(data)] {
        patch::memory_to_apply(old.len(), &bytes, max_len);
        assert!(patch::apply(old, &bytes, max_len).map_or(0, |output| output.len()) <= max_len);
    }
}
