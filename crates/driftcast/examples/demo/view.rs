//! The demo's live picture: who is where, and who holds what.

use std::fmt::Write;
use std::io::IsTerminal;
use std::net::SocketAddr;

use serde_json::Value;

use crate::support::Device;
use crate::{PLACES, STOLEN_CARD};

const BAR_WIDTH: usize = 30;
/// Without a terminal, a line is printed this often.
const LOG_EVERY_S: u64 = 3;

pub struct Row {
    name: String,
    place: Option<usize>,
    /// Whether the device says that the stolen card is listed, if it can tell.
    listed: Option<bool>,
    has_maps: bool,
}

impl Row {
    /// Asks the device's API about the card. Fails if a program on the device could read anything that was never signed.
    pub fn read(
        name: String,
        place: Option<usize>,
        (device, api): (&Device, SocketAddr),
        maps: &[u8],
        is_revoked: bool,
    ) -> Result<Self, String> {
        let client = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        let reply = client.get(format!("http://{api}/lists/cards/{STOLEN_CARD}")).call();
        let answer = reply.ok().and_then(|reply| serde_json::from_reader(reply.into_body().into_reader()).ok());
        let (listed, active) = (answer.and_then(|answer: Value| answer["listed"].as_bool()), device.active("maps"));
        if active.as_ref().is_some_and(|active| active != maps) || (listed == Some(true) && !is_revoked) {
            return Err(format!("FAILED: {name} has something that was never published."));
        }
        Ok(Self { name, place, listed, has_maps: active.is_some() })
    }

    pub fn is_current(&self) -> bool {
        self.listed == Some(true) && self.has_maps
    }

    fn cell(&self) -> String {
        let card = match self.listed {
            Some(true) => "\x1b[1;31mR\x1b[0m",
            Some(false) => "c",
            None => "\x1b[2m?\x1b[0m",
        };
        format!("{}{card}{} ", self.name, if self.has_maps { "\x1b[1;32mM\x1b[0m" } else { "\x1b[2m.\x1b[0m" })
    }
}

#[derive(Default)]
pub struct View {
    lines_drawn: usize,
    next_log_s: u64,
}

impl View {
    /// Prints a line that stays, above the picture.
    pub fn tell(&mut self, at_s: u64, news: &str) {
        self.draw("");
        println!("{at_s:3} s  {news}");
    }

    pub fn show(&mut self, at_s: u64, rows: &[Row]) {
        let [clear, revoked] = [false, true].map(|listed| rows.iter().filter(|row| row.listed == Some(listed)).count());
        let maps = rows.iter().filter(|row| row.has_maps).count();
        if !std::io::stdout().is_terminal() {
            if at_s >= self.next_log_s {
                self.next_log_s = at_s + LOG_EVERY_S;
                println!(
                    "{at_s:3} s  the card is clear on {clear:2} devices and revoked on {revoked:2}; maps on {maps:2}"
                );
            }
            return;
        }
        let mut picture =
            format!("\n{at_s:3} s  t: truck  s: sensor  the card is  ?: unknown  c: clear  R: revoked  M: maps\n\n");
        for (place, name) in
            PLACES.into_iter().enumerate().map(|(place, name)| (Some(place), name)).chain([(None, "on the road")])
        {
            let cells: String = rows.iter().filter(|row| row.place == place).map(Row::cell).collect();
            let _ = writeln!(picture, "{name:>12}  {cells}");
        }
        picture.push('\n');
        for (class, count) in [("card clear", clear), ("card revoked", revoked), ("maps", maps)] {
            let bar = "#".repeat(count * BAR_WIDTH / rows.len());
            let _ = writeln!(picture, "{class:>12}  [{bar:BAR_WIDTH$}] {count}/{}", rows.len());
        }
        self.draw(&picture);
    }

    /// Replaces the last picture. Wrapping is off meanwhile, so that its lines can be counted.
    fn draw(&mut self, picture: &str) {
        if std::io::stdout().is_terminal() {
            print!("{}\x1b[J\x1b[?7l{picture}\x1b[?7h", "\x1b[A".repeat(self.lines_drawn));
            self.lines_drawn = picture.lines().count();
        }
    }
}
