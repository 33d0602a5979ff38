//! Fuzzes [`checks::lists`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::lists(data));
