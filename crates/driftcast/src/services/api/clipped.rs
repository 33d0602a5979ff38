//! JSON with its long strings emptied, since a parser holds each string whole.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read};

pub struct Clipped<R> {
    json: R,
    max_string_bytes: usize,
    /// The start of the string that is being read, as it is written.
    string: Option<Vec<u8>>,
    is_escaped: bool,
    ready: VecDeque<u8>,
}

impl<R> Clipped<R> {
    pub fn new(json: R, max_string_bytes: usize) -> Self {
        Self { json, max_string_bytes, string: None, is_escaped: false, ready: VecDeque::new() }
    }
}

impl<R: BufRead> Read for Clipped<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.ready.is_empty()
            && let piece @ [_, ..] = self.json.fill_buf()?
        {
            for &byte in piece {
                match &mut self.string {
                    None => {
                        self.ready.push_back(byte);
                        self.string = (byte == b'"').then(Vec::new);
                    }
                    Some(string) if byte == b'"' && !self.is_escaped => {
                        if string.len() <= self.max_string_bytes {
                            self.ready.extend(&*string);
                        }
                        self.ready.push_back(byte);
                        self.string = None;
                    }
                    Some(string) => {
                        self.is_escaped = byte == b'\\' && !self.is_escaped;
                        string.extend((string.len() <= self.max_string_bytes).then_some(byte));
                    }
                }
            }
            let len = piece.len();
            self.json.consume(len);
        }
        self.ready.read(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_strings_are_emptied_wherever_the_pieces_end() {
        let json = r#"{"a\"b": "long \" and \\", "too long": ["\\", "é", 12345678], "c": "\ud83d\ude00"}"#;
        for piece in 1..json.len() {
            let clipped = Clipped::new(io::BufReader::with_capacity(piece, json.as_bytes()), 4);
            assert_eq!(io::read_to_string(clipped).unwrap(), r#"{"a\"b": "", "": ["\\", "é", 12345678], "c": ""}"#);
        }
    }
}
