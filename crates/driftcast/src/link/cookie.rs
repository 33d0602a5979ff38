//! Address cookies: how an unconfigured UDP address shows that it can hear us.
//!
//! Source addresses can be forged, so a stranger is sent only a challenge, never longer than the frame that prompted
//! it, and nothing is remembered about it until the cookie comes back. As in TCP's SYN cookies, the cookie holds the
//! time at which it was made, so its echo also gives the round trip.

use std::net::SocketAddr;

use driftcast_core::Uptime;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

/// Well above the longest round trip that a link supports.
pub const LIFETIME_MS: u64 = 200_000;
/// The low bytes of the time in milliseconds. The tag covers all of it.
const TIME_BYTES: usize = 3;

/// The time, and then the start of a tag.
pub type Cookie = [u8; 8];

/// Makes and checks one daemon's cookies.
pub struct Cookies {
    keyed: Hmac<Sha256>,
    /// Hides the daemon's uptime, by which a listener could tell it from others.
    offset_ms: u64,
}

impl Cookies {
    /// `secret` must be random.
    pub fn new(secret: &[u8; 64]) -> Self {
        let keyed = Hmac::<Sha256>::new(secret.into());
        let offset = keyed.clone().finalize().into_bytes();
        Self { keyed, offset_ms: u32::from_be_bytes([offset[0], offset[1], offset[2], offset[3]]).into() }
    }

    /// The cookie to send to an address.
    pub fn make(&self, now: Uptime, to: SocketAddr) -> Cookie {
        let (made_ms, mut cookie) = (now.0 / 1_000 + self.offset_ms, Cookie::default());
        let (time, tag) = cookie.split_at_mut(TIME_BYTES);
        time.copy_from_slice(&made_ms.to_le_bytes()[..TIME_BYTES]);
        tag.copy_from_slice(&self.mac(made_ms, to).finalize().into_bytes()[..tag.len()]);
        cookie
    }

    /// The cookie's age, if it was made for this address and is still good.
    pub fn age_us(&self, now: Uptime, from: SocketAddr, cookie: &Cookie) -> Option<u64> {
        let now_ms = now.0 / 1_000 + self.offset_ms;
        let age_ms = now_ms.wrapping_sub(u64::from_le_bytes(*cookie)) % (1 << (8 * TIME_BYTES));
        let is_good = age_ms <= LIFETIME_MS
            && self.mac(now_ms.wrapping_sub(age_ms), from).verify_truncated_left(&cookie[TIME_BYTES..]).is_ok();
        is_good.then_some(age_ms * 1_000)
    }

    fn mac(&self, made_ms: u64, address: SocketAddr) -> Hmac<Sha256> {
        self.keyed.clone().chain_update(made_ms.to_be_bytes()).chain_update(address.to_string())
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
}
