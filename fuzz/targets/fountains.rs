//! Fuzzes [`checks::fountains`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::fountains(data));
