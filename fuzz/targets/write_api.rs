//! Fuzzes [`checks::write_api`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::write_api(data));
