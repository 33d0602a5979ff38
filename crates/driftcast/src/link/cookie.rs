//! Address cookies: how an unconfigured UDP address shows that it can hear us.
//!
//! Source addresses can be forged, so a stranger is sent only a challenge, never longer than the frame that prompted
//! it, and nothing is remembered about it until the cookie comes back. As in TCP's SYN cookies, the cookie holds the
//! time at which it was made, so its echo also gives the round trip.

use std::net::{IpAddr, SocketAddr};

use driftcast_core::Uptime;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

/// Well above the longest round trip that a link supports.
pub const LIFETIME_MS: u64 = 200_000;
/// How long a link makes cookies with one key.
pub const KEY_LIFETIME_US: u64 = 3_600_000_000;
/// The low bytes of the time in milliseconds. The tag covers all of it.
const TIME_BYTES: usize = 3;

/// The time, and then the start of a tag.
pub type Cookie = [u8; 8];

/// A key that ties a number to an address.
#[derive(Clone)]
pub(super) struct Secret(Hmac<Sha256>);

impl Secret {
    pub fn tag<const N: usize>(&self, number: u64, address: SocketAddr) -> [u8; N] {
        let tag = self.mac(number, address).finalize().into_bytes();
        std::array::from_fn(|place| tag[place])
    }

    pub fn has_made(&self, tag: &[u8], number: u64, address: SocketAddr) -> bool {
        self.mac(number, address).verify_truncated_left(tag).is_ok()
    }

    fn mac(&self, number: u64, address: SocketAddr) -> Hmac<Sha256> {
        let mac = self.0.clone().chain_update(number.to_be_bytes()).chain_update(address.port().to_be_bytes());
        match address.ip() {
            IpAddr::V4(ip) => mac.chain_update(ip.octets()),
            IpAddr::V6(ip) => mac.chain_update(ip.octets()),
        }
    }
}

/// Makes and checks one link's cookies.
#[derive(Clone)]
pub struct Cookies {
    secret: Secret,
    /// The key before, and when it was replaced.
    previous: Option<(Secret, Uptime)>,
    /// Hides the daemon's uptime, by which a listener could tell it from others.
    offset_ms: u64,
}

impl Cookies {
    /// `secret` must be random.
    pub fn new(secret: &[u8; 64]) -> Self {
        let keyed = Hmac::<Sha256>::new(secret.into());
        let offset = keyed.clone().finalize().into_bytes();
        let offset_ms = u32::from_be_bytes([offset[0], offset[1], offset[2], offset[3]]).into();
        Self { secret: Secret(keyed), previous: None, offset_ms }
    }

    /// Replaces the key. Cookies that have been sent stay good for their lifetime.
    pub fn rotate(&mut self, now: Uptime, secret: &[u8; 64]) {
        self.previous = Some((std::mem::replace(&mut self.secret, Self::new(secret).secret), now));
    }

    /// Whether neither has been rotated since one was copied from the other.
    pub(super) fn has_key_of(&self, other: &Self) -> bool {
        self.previous.as_ref().map(|(_, at)| at) == other.previous.as_ref().map(|(_, at)| at)
    }

    /// A key for one use. No tag of it is a cookie's, since it covers a message of another length.
    pub(super) fn secret_for(&self, number: u64) -> Secret {
        Secret(self.secret.0.clone().chain_update(number.to_be_bytes()))
    }

    /// The cookie to send to an address.
    pub fn make(&self, now: Uptime, to: SocketAddr) -> Cookie {
        let made_ms = now.0 / 1_000 + self.offset_ms;
        let mut cookie = made_ms.to_le_bytes();
        cookie[TIME_BYTES..].copy_from_slice(&self.secret.tag::<{ size_of::<Cookie>() - TIME_BYTES }>(made_ms, to));
        cookie
    }

    /// The cookie's age, if it was made for this address and is still good.
    pub fn age_us(&self, now: Uptime, from: SocketAddr, cookie: &Cookie) -> Option<u64> {
        let now_ms = now.0 / 1_000 + self.offset_ms;
        let age_ms = now_ms.wrapping_sub(u64::from_le_bytes(*cookie)) % (1 << (8 * TIME_BYTES));
        let previous = self.previous.iter().filter(|(_, until)| now.since(*until) / 1_000 <= age_ms);
        let mut secrets = std::iter::once(&self.secret).chain(previous.map(|(secret, _)| secret));
        let is_good = age_ms <= LIFETIME_MS
            && secrets.any(|secret| secret.has_made(&cookie[TIME_BYTES..], now_ms.wrapping_sub(age_ms), from));
        is_good.then_some(age_ms * 1_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_serves_one_address_of_one_daemon_for_its_lifetime_and_tells_its_age() {
        let (truck, victim) = ("192.0.2.1:7000".parse().unwrap(), "192.0.2.1:7001".parse().unwrap());
        let (cookies, now) = (Cookies::new(&[7; 64]), Uptime(100_000_000));
        let cookie = cookies.make(now, truck);
        assert_eq!(cookies.age_us(now + 90_000_000, truck, &cookie), Some(90_000_000));
        for late_ms in [LIFETIME_MS + 1, 1 << 24] {
            assert_eq!(cookies.age_us(now + late_ms * 1_000, truck, &cookie), None);
        }
        assert_eq!(cookies.age_us(now, victim, &cookie), None);
        assert_eq!(Cookies::new(&[8; 64]).age_us(now, truck, &cookie), None);
    }

    #[test]
    fn a_replaced_key_serves_only_the_cookies_that_it_made_before() {
        let (truck, old, now) = ("192.0.2.1:7000".parse().unwrap(), Cookies::new(&[7; 64]), Uptime(100_000_000));
        let mut cookies = old.clone();
        cookies.rotate(now + 1_000_000, &[8; 64]);
        let ages = [old.make(now, truck), old.make(now + 2_000_000, truck), cookies.make(now + 2_000_000, truck)]
            .map(|cookie| cookies.age_us(now + 3_000_000, truck, &cookie));
        assert_eq!(ages, [Some(3_000_000), None, Some(1_000_000)]);
    }
}
