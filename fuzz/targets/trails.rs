//! Fuzzes [`checks::trails`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::trails(data));
