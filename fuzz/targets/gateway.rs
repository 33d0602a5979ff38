//! Fuzzes [`checks::gateway`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::gateway(data));
