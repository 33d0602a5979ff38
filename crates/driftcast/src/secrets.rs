//! Keeps secrets out of error messages.

/// An error may quote any argument, such as a PKCS#11 URI with its PIN, or a mirror's address with a login or a token.
pub fn without_secrets(message: &str) -> String {
    let value_at = |word: &str| {
        ["pin-value=", "?token=", "&token="].iter().filter_map(|key| Some(word.find(key)? + key.len())).min()
    };
    let hide = |word: &str| match value_at(&word.to_ascii_lowercase()) {
        Some(at) => format!("{}...{}", &word[..at], &word[word.trim_end().len()..]),
        None => match word.split_once("://").zip(word.rsplit_once('@')) {
            Some(((scheme, _), (_, rest))) if scheme.starts_with(['\'', '"']) && scheme[1..].starts_with("http") => {
                format!("{scheme}://...@{rest}")
            }
            _ => word.into(),
        },
    };
    message.split_inclusive(char::is_whitespace).map(hide).collect()
}
