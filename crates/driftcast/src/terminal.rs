//! Messages quote files and peers, so they reach a terminal without control codes.

use std::io::Write;

/// `text` with each control character spelt out, except the ends of lines.
pub fn printable(text: &str) -> String {
    let spelt = |c: char| if c.is_control() && c != '\n' { c.escape_debug().to_string() } else { c.to_string() };
    text.chars().map(spelt).collect()
}

/// Writes [`printable`] text to standard error. A log that is full or closed loses it, and stops no command.
pub fn tell(text: &str) {
    let _ = std::io::stderr().write_all(printable(text).as_bytes());
}

/// Takes the place of the standard macro in this crate, so that every warning goes through [`tell`].
macro_rules! eprintln {
    ($($message:tt)+) => {
        $crate::terminal::tell(&(format!($($message)+) + "\n"))
    };
}

/// Takes the place of the standard macro, which panics on a full or closed log. It is for lines that only tell what a
/// command has done, where the exit status is the answer.
macro_rules! println {
    ($($message:tt)+) => {{
        let _ = std::io::Write::write_all(&mut std::io::stdout(), (format!($($message)+) + "\n").as_bytes());
    }};
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_codes_are_spelt_out_and_other_text_stays() {
        assert_eq!(printable("a\x1b[2J\r\u{9b}b\n\"ü\"\\"), "a\\u{1b}[2J\\r\\u{9b}b\n\"ü\"\\");
    }
}
