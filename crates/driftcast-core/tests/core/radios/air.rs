//! A radio on which not all hear each other. Frames that overlap at a receiver are lost there.

use driftcast_core::node::{LinkConfig, LinkKind};
use fastrand::Rng;

use crate::rig::{Device, Published, SECOND};

pub fn link(rate_bps: u64, mtu: usize) -> LinkConfig {
    LinkConfig { kind: LinkKind::Shared, rate_bps, mtu, frame_overhead: 0 }
}

/// Is told the time, and each frame that it hears with its sender. It returns the frames to send.
pub type Liar = Box<dyn FnMut(u64, Option<(usize, &[u8])>) -> Vec<Vec<u8>>>;

enum Radio {
    Honest(Box<Device>),
    /// It is asked for frames at this pace, and after each that it hears.
    Lying {
        liar: Liar,
        gap_us: u64,
        due_us: u64,
    },
}

struct Station {
    radio: Radio,
    hears: Vec<usize>,
    queue: Vec<Vec<u8>>,
    /// When it next listens for a free channel.
    tries_us: u64,
    /// When the first frame of the queue ends, if it is on the air, and who is still getting it.
    sending: Option<(u64, Vec<usize>)>,
    airtime_us: u64,
}

pub struct Air {
    pub link: LinkConfig,
    pub loss: f64,
    pub senses_carrier: bool,
    stations: Vec<Station>,
    now_us: u64,
    rng: Rng,
}

impl Air {
    pub fn new(link: LinkConfig, seed: u64) -> Self {
        Self { link, loss: 0.0, senses_carrier: true, stations: Vec::new(), now_us: 0, rng: Rng::with_seed(seed) }
    }

    pub fn join(&mut self, mut device: Device) -> usize {
        device.pass(self.now_us - device.now.uptime.0);
        self.add(Radio::Honest(device.into()))
    }

    pub fn join_liar(&mut self, gap_us: u64, liar: Liar) -> usize {
        self.add(Radio::Lying { liar, gap_us, due_us: self.now_us })
    }

    fn add(&mut self, radio: Radio) -> usize {
        let (hears, queue, tries_us, sending, airtime_us) = Default::default();
        self.stations.push(Station { radio, hears, queue, tries_us, sending, airtime_us });
        self.stations.len() - 1
    }

    pub fn meet(&mut self, places: &[usize]) {
        for place in places {
            let hears = &mut self.stations[*place].hears;
            hears.extend(places.iter().filter(|other| *other != place));
            hears.sort();
            hears.dedup();
        }
    }

    pub fn device(&mut self, place: usize) -> &mut Device {
        let Radio::Honest(device) = &mut self.stations[place].radio else { panic!("{place} is a liar") };
        device
    }

    /// The share of the time so far for which the station has been sending.
    pub fn share(&self, place: usize) -> f64 {
        self.stations[place].airtime_us as f64 / self.now_us as f64
    }

    pub fn wait(&mut self, seconds: u64) {
        let until_us = self.now_us + seconds * SECOND;
        while self.now_us < until_us {
            self.step();
        }
    }

    /// Checks that the devices at `places` have the release within `seconds`.
    #[track_caller]
    pub fn deliver(&mut self, places: &[usize], published: &Published, seconds: u64) {
        let began_us = self.now_us;
        while let Some(place) = places.iter().find(|place| !self.device(**place).has(published)) {
            if self.now_us - began_us >= seconds * SECOND {
                let Device { node, now, .. } = self.device(*place);
                panic!("not there after {seconds} s: {:?}", node.status(*now).classes.get(&published.release.class));
            }
            self.wait(1);
        }
    }

    fn step(&mut self) {
        (0..self.stations.len()).for_each(|place| self.try_to_send(place));
        let next_us = self.stations.iter().map(Station::next_us).min().unwrap().max(self.now_us + 1);
        for station in &mut self.stations {
            if let Radio::Honest(device) = &mut station.radio {
                device.pass(next_us - self.now_us);
            }
        }
        self.now_us = next_us;
        for place in 0..self.stations.len() {
            let Some((_, listeners)) = self.stations[place].sending.take_if(|it| it.0 <= next_us) else { continue };
            let frame = self.stations[place].queue.remove(0);
            for listener in listeners.into_iter().filter(|_| self.rng.f64() >= self.loss) {
                let Station { radio, queue, .. } = &mut self.stations[listener];
                match radio {
                    Radio::Honest(device) => device.hear(&frame),
                    Radio::Lying { liar, .. } => queue.extend(liar(next_us, Some((place, &frame)))),
                }
            }
        }
    }

    fn try_to_send(&mut self, place: usize) {
        let (now_us, Station { radio, queue, .. }) = (self.now_us, &mut self.stations[place]);
        match radio {
            Radio::Honest(device) if queue.is_empty() => queue.extend(device.speak()),
            Radio::Lying { liar, gap_us, due_us } if queue.is_empty() && *due_us <= now_us => {
                queue.extend(liar(now_us, None));
                *due_us = now_us + *gap_us;
            }
            _ => {}
        }
        let station = &self.stations[place];
        if station.queue.is_empty() || station.sending.is_some() || station.tries_us > now_us {
            return;
        }
        let airtime_us = |len: usize| (len as u64 * 8 * SECOND).div_ceil(self.link.rate_bps);
        let busy_until = station.hears.iter().filter_map(|other| Some(self.stations[*other].sending.as_ref()?.0)).max();
        if let Some(until_us) = busy_until.filter(|_| self.senses_carrier) {
            self.stations[place].tries_us = until_us + self.rng.u64(..=airtime_us(20));
            return;
        }
        let (airtime_us, reach) =
            (airtime_us(station.queue[0].len() + self.link.frame_overhead), station.hears.clone());
        let mut listeners = reach.clone();
        for (other, Station { sending, hears, .. }) in self.stations.iter_mut().enumerate() {
            if let Some((_, theirs)) = sending {
                listeners.retain(|listener| *listener != other && !hears.contains(listener));
                theirs.retain(|listener| *listener != place && !reach.contains(listener));
            }
        }
        self.stations[place].sending = Some((now_us + airtime_us, listeners));
        self.stations[place].airtime_us += airtime_us;
    }
}

impl Station {
    fn next_us(&self) -> u64 {
        let waits_us = self.sending.as_ref().map_or(self.tries_us, |sending| sending.0);
        let busy_us = (!self.queue.is_empty()).then_some(waits_us);
        match &self.radio {
            Radio::Honest(device) => {
                let sends_us = busy_us.or_else(|| Some(device.node.send_at(device.link)?.0));
                device.node.wake_at().0.min(sends_us.unwrap_or(u64::MAX))
            }
            Radio::Lying { due_us, .. } => busy_us.unwrap_or(*due_us),
        }
    }
}
