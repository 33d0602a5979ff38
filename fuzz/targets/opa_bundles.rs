//! Fuzzes [`checks::opa_bundles`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::opa_bundles(data));
