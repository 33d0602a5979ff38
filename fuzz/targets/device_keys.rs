//! Fuzzes [`checks::device_keys`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::device_keys(data));
