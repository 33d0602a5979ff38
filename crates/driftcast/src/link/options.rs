//! The `key=value&...` options of a link, and the units that rates and sizes take.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use driftcast_core::MIN_MTU;

/// The largest UDP payload over IPv4.
pub const MAX_MTU: usize = 65_507;
pub const MAX_RATE_BPS: u64 = 100_000_000_000;
const MIN_RATE_BPS: u64 = 100;

/// The options that have not been claimed yet.
pub struct Options(Vec<(String, String)>);

impl Options {
    pub fn parse(query: &[u8]) -> Self {
        Self(form_urlencoded::parse(query).into_owned().collect())
    }

    pub fn all(&mut self, key: &str) -> Vec<String> {
        self.0.extract_if(.., |(name, _)| name == key).map(|(_, value)| value).collect()
    }

    pub fn one(&mut self, key: &str) -> Result<Option<String>> {
        let mut values = self.all(key);
        ensure!(values.len() <= 1, "{key} is given twice");
        Ok(values.pop())
    }

    pub fn number(&mut self, key: &str, range: RangeInclusive<u64>) -> Result<Option<u64>> {
        self.quantity(key, range, "a whole number", |text| text.parse().ok())
    }

    /// Bytes, bare or with a unit such as `20MB`.
    pub fn size(&mut self, key: &str, range: RangeInclusive<u64>) -> Result<Option<u64>> {
        self.quantity(key, range, "a size in bytes, such as 256 or 20MB,", |text| {
            Some(text.parse::<ByteSize>().ok()?.0)
        })
    }

    pub fn mtu(&mut self) -> Result<Option<usize>> {
        Ok(self.size("mtu", MIN_MTU as u64..=MAX_MTU as u64)?.map(|bytes| bytes as usize))
    }

    /// Bits a second, bare or with a unit such as `4kbit`. A unit of bytes is refused, since it is eight times off.
    pub fn rate_bps(&mut self) -> Result<Option<u64>> {
        self.quantity("rate", MIN_RATE_BPS..=MAX_RATE_BPS, "in bits a second, such as 4000 or 4kbit,", |text| {
            let number = ["bit", "bit/s", "bps"].iter().find_map(|unit| text.strip_suffix(unit)).unwrap_or(text);
            Some(number.parse::<ByteSize>().ok().filter(|_| !number.ends_with(['b', 'B']))?.0)
        })
    }

    pub fn duration(&mut self, key: &str, range: RangeInclusive<Duration>) -> Result<Option<Duration>> {
        let parse = |text: String| {
            let duration = humantime::parse_duration(&text).ok().filter(|duration| range.contains(duration));
            let [least, most] = [*range.start(), *range.end()].map(humantime::format_duration);
            duration.with_context(|| format!("{key} is a time from {least} to {most}, with its unit, not {text:?}"))
        };
        self.one(key)?.map(parse).transpose()
    }

    /// Refuses whatever has not been claimed. `known` tells the reader what could have been.
    pub fn finish(self, known: &str) -> Result<()> {
        match self.0.first() {
            Some((key, _)) => bail!("unknown option {key:?}; {known}"),
            None => Ok(()),
        }
    }

    fn quantity(
        &mut self,
        key: &str,
        range: RangeInclusive<u64>,
        what: &str,
        parse: impl Fn(&str) -> Option<u64>,
    ) -> Result<Option<u64>> {
        let Some(text) = self.one(key)? else { return Ok(None) };
        let number = parse(&text).filter(|number| range.contains(number));
        ensure!(number.is_some(), "{key} is {what} from {} to {}, not {text:?}", range.start(), range.end());
        Ok(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_take_units_of_bits_and_refuse_units_of_bytes() {
        let rate = |text: &str| Options::parse(format!("rate={text}").as_bytes()).rate_bps().ok().flatten();
        let good = ["4000", "4000bit", "4kbit", "4kbit/s", "4kbps", "0.004Mbit", "4k"];
        assert_eq!(good.map(rate), [Some(4_000); 7]);
        assert_eq!(rate("1Gbit"), Some(1_000_000_000));
        assert_eq!(["4kB", "4kBps", "kbit", "-4kbit", "50bit", "1Tbit", ""].map(rate), [None; 7]);
    }

    #[test]
    fn sizes_take_units_of_bytes_and_refuse_units_of_bits() {
        let size = |text: &str| Options::parse(format!("n={text}").as_bytes()).size("n", 0..=1 << 50).ok().flatten();
        assert_eq!(["20MB", "1.5kB", "1KiB", "300"].map(size), [20_000_000, 1_500, 1_024, 300].map(Some));
        assert_eq!(["20Mbit", "lots", "9EB"].map(size), [None; 3]);
    }
}
