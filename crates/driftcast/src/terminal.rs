//! Messages quote files and peers, so they reach a terminal without control codes.

/// `text` with each control character spelt out, except the ends of lines.
pub fn printable(text: &str) -> String {
    let spelt = |c: char| if c.is_control() && c != '\n' { c.escape_debug().to_string() } else { c.to_string() };
    text.chars().map(spelt).collect()
}

/// Takes the place of the standard macro in this crate, so that no warning can leave out [`printable`].
macro_rules! eprintln {
    ($($message:tt)+) => {
        std::eprintln!("{}", $crate::terminal::printable(&format!($($message)+)))
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_codes_are_spelt_out_and_other_text_stays() {
        assert_eq!(printable("a\x1b[2J\r\u{9b}b\n\"ü\"\\"), "a\\u{1b}[2J\\r\\u{9b}b\n\"ü\"\\");
    }
}
