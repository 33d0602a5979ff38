//! How commands and pages put a date and a length of time.

/// The two largest units.
pub fn span(seconds: f64) -> String {
    let whole = humantime::format_duration(std::time::Duration::from_secs(seconds as u64)).to_string();
    whole.split(' ').take(2).collect::<Vec<_>>().join(" ")
}

/// RFC 3339, to the second.
pub fn date(unix_s: f64) -> String {
    /// The end of the year 9999, after which RFC 3339 has no dates.
    const LAST_S: u64 = 253_402_300_799;
    humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + std::time::Duration::from_secs(LAST_S.min(unix_s as u64)))
        .to_string()
}
