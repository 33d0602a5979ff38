//! Fuzzes [`checks::rollouts`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::rollouts(data));
