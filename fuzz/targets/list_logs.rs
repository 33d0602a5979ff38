//! Fuzzes [`checks::list_logs`].
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| checks::list_logs(data));
