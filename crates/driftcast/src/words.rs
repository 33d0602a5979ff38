//! How commands and pages put a length of time.

/// The two largest units.
pub fn span(seconds: f64) -> String {
    let whole = humantime::format_duration(std::time::Duration::from_secs(seconds as u64)).to_string();
    whole.split(' ').take(2).collect::<Vec<_>>().join(" ")
}
