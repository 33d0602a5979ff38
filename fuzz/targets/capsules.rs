//! Fuzzes [`checks::capsules`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::capsules(data));
