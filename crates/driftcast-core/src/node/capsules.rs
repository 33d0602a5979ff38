//! Makes a release's capsule from what a node holds, and opens another node's with it.

use super::catalog::{Catalog, Class};
use super::ending::Ending;
use super::holding::Holdings;
use crate::Bytes;
use crate::capsule::{self, Capsule, MAX_SYMBOL_BYTES, MAX_SYMBOLS, Shape, Shard, Solver, TRAILER_BYTES};
use crate::statement::{Release, Statement};

/// The ending of a release's newest payload, if that is whole. A partial one's is only that of its known start.
fn ending<'a>(holdings: &'a Holdings, release: &Release) -> Option<&'a Ending> {
    holdings.get(&release.capsule_payload()?.0.id).filter(|holding| holding.partial().is_none())?.ending.done()
}

/// How many of the last bytes of a release's newest payload are neighbours in the log.
fn gapless_bytes(release: &Release) -> usize {
    let last_run = release.stretches().last().and_then(|(offsets, _)| release.positions(offsets).last());
    last_run.map_or(0, |run| (run.end - run.start) as usize)
}

/// Whether a capsule's header shows that it goes on from a log that is held, with more than a statement. It costs no hash.
pub fn adds_steps(catalog: &Catalog, holdings: &Holdings, shape: Shape) -> bool {
    catalog.classes.iter().filter(|(id, _)| shape.may_be_of(**id)).any(|(_, class)| {
        if let Some(newest) = class.newest.as_ref().filter(|newest| newest.rollout.is_some()) {
            return may_end_rollout(newest, shape);
        }
        let general = class.known_releases().filter(|it| !it.is_staged());
        let held = general.filter(|it| it.segments.is_empty() || ending(holdings, it).is_some());
        held.max_by_key(|release| release.tip()).is_some_and(|release| goes_on_from(class, release, shape))
    })
}

/// What ends a rollout starts after the gap for the staged steps, or has them. Its statement is shorter than the rollout's,
/// so its length shows nothing, except that it is not the rollout's own capsule.
fn may_end_rollout(general: &Release, shape: Shape) -> bool {
    let own_len = |is_abridged| own_len(general, shape.bytes_before(general.tip())?, is_abridged);
    general.staged().is_some_and(|staged| shape.bytes_before(staged.position()).is_some())
        && ![true, false].map(own_len).contains(&Some(shape.capsule_bytes()))
}

/// The length of a release's own capsule, if that starts so many `known` bytes before its tip.
fn own_len(held: &Release, known: usize, is_abridged: bool) -> Option<usize> {
    // The held release's tail is among the known bytes, so it must not count again as part of its statement.
    Some(known + held.packed_bytes(is_abridged)?.saturating_sub(held.tail.len()) + TRAILER_BYTES)
}

fn goes_on_from(class: &Class, held: &Release, shape: Shape) -> bool {
    let Some(known) = shape.bytes_before(held.tip()) else { return false };
    let own_len = |is_abridged| own_len(held, known, is_abridged);
    // A new step may be shorter than what abridging saves, so only the exact length shows the held statement in full.
    Some(shape.capsule_bytes()) > own_len(true)
        && (is_abridged(class.history.other_setting_at, held, held.tip().saturating_sub(known as u64))
            || Some(shape.capsule_bytes()) != own_len(false))
}

/// A capsule's statement is abridged unless a version from position `start` on is known to have had another setting.
fn is_abridged(other_setting_at: Option<u64>, release: &Release, start: u64) -> bool {
    !release.segments.is_empty() && release.checkpoint.position <= start && other_setting_at < Some(start)
}

/// The size up to `room` that meets all of `needs` in the least airtime, if each symbol costs `overhead` bytes more.
/// It is one that leaves some need with no padding.
fn symbol_size(needs: &[usize], room: usize, overhead: usize) -> Option<usize> {
    let airtime = |size: &usize| needs.iter().map(|need| need.div_ceil(*size) * (size + overhead)).sum::<usize>();
    needs.iter().map(|need| need.div_ceil(need.div_ceil(room))).min_by_key(airtime)
}

/// What a release's capsules are made from.
#[derive(Clone)]
pub struct Makings {
    release: Release,
    /// See [`History::other_setting_at`](super::history::History::other_setting_at).
    other_setting_at: Option<u64>,
    /// The end of the newest payload, without the tail that the statement has.
    bytes: Bytes,
    /// How many of those a device lacks that is one version behind, two, and so on.
    lacks: Vec<usize>,
}

impl Makings {
    /// `None` if the release's last step is too large, or its payload is not whole and read yet.
    pub fn of(catalog: &Catalog, holdings: &Holdings, release: &Release) -> Option<Self> {
        let (class, ending) = (catalog.classes.get(&release.class.id())?, ending(holdings, release)?);
        let bytes = ending.bytes.slice(..ending.bytes.len().checked_sub(release.tail.len())?);
        let gapless_bytes = gapless_bytes(release);
        let starts = ending.step_starts.iter().filter(|start| **start <= gapless_bytes);
        let lacks = starts.filter_map(|start| start.checked_sub(release.tail.len()));
        let lacks: Vec<_> = lacks.chain(release.segments.is_empty().then_some(bytes.len())).collect();
        let other_setting_at = class.history.other_setting_at;
        (!lacks.is_empty()).then(|| Self { release: release.clone(), other_setting_at, bytes, lacks })
    }

    /// The frame that alone brings the release to a device with the version before, if it fits in `mtu`.
    pub fn frame(&self, mtu: usize) -> Option<Vec<u8>> {
        self.frame_of(self.lacks[0], mtu)
    }

    /// The same, but it also serves as many of the recent versions before that as `mtu` allows.
    pub fn wide_frame(&self, mtu: usize) -> Option<Vec<u8>> {
        self.typical().iter().rev().filter(|lacked| **lacked < mtu).find_map(|lacked| self.frame_of(*lacked, mtu))
    }

    /// The fewest frames of at most `mtu` bytes that bring the release to a device which lacks so many of the payload's
    /// last bytes, if all of them arrive.
    pub fn frames(&self, lacked_bytes: usize, mtu: usize) -> Option<Vec<Vec<u8>>> {
        let lacked = lacked_bytes.saturating_sub(self.release.tail.len());
        let reach = *self.lacks.iter().find(|reach| **reach >= lacked).filter(|reach| lacked > 0 || **reach == 0)?;
        let statement = self.statement(reach)?;
        let room = mtu.checked_sub(capsule::part_bytes(mtu, 0) - mtu)?.clamp(1, MAX_SYMBOL_BYTES);
        let size = symbol_size(&[reach + statement.len() + TRAILER_BYTES], room, 0)?;
        let capsule = self.capsule(reach, &statement, size)?;
        let shard = |point| {
            let mut frame = Vec::new();
            capsule.write_shard(&mut frame, point as u8, &[]);
            frame
        };
        Some((0..capsule.shape().symbols(0)).map(shard).collect())
    }

    /// The largest step that a capsule can have.
    pub fn largest_step_bytes(&self) -> usize {
        self.lacks.windows(2).map(|pair| pair[1] - pair[0]).fold(self.lacks[0], usize::max)
    }

    /// What devices lack that have had a version in the last half hour, or the one before this.
    fn typical(&self) -> &[usize] {
        let recent = self.lacks.iter().take_while(|lacked| Some(**lacked as u64) <= self.release.recent_bytes);
        &self.lacks[..recent.count().max(1)]
    }

    fn frame_of(&self, lacked: usize, mtu: usize) -> Option<Vec<u8>> {
        let (statement, mut frame) = (self.statement(lacked)?, Vec::new());
        self.capsule(lacked, &statement, lacked + statement.len() + TRAILER_BYTES)?.write_shard(&mut frame, 0, &[]);
        (frame.len() <= mtu).then_some(frame)
    }

    /// A capsule that reaches as many versions back as its limits allow, and how many shards bring its last step.
    /// Each shard fits in `mtu` with so many `names`, and the link adds `overhead` bytes to it.
    pub fn coded(&self, mtu: usize, overhead: usize, names: usize) -> Option<(Capsule, usize)> {
        let header = capsule::part_bytes(mtu, names) - mtu;
        let room = mtu.checked_sub(header)?.clamp(1, MAX_SYMBOL_BYTES);
        self.lacks.iter().rev().find_map(|&reach| {
            let statement = self.statement(reach)?;
            let need = |lacked: &usize| lacked + statement.len() + TRAILER_BYTES;
            let typical = self.typical().iter().filter(|lacked| **lacked <= reach);
            let needs: Vec<_> = typical.map(need).collect();
            let size =
                symbol_size(&needs, room, header + overhead).filter(|size| need(&reach) <= size * MAX_SYMBOLS)?;
            Some((self.capsule(reach, &statement, size)?, needs[0].div_ceil(size)))
        })
    }

    /// Where in the log a capsule with `reach` bytes of the payload starts. A checkpoint has its version's position.
    fn start(&self, reach: usize) -> u64 {
        let step_bytes = if self.release.segments.is_empty() { 0 } else { reach + self.release.tail.len() };
        self.release.tip() - step_bytes as u64
    }

    fn statement(&self, reach: usize) -> Option<Vec<u8>> {
        self.release.pack(is_abridged(self.other_setting_at, &self.release, self.start(reach)))
    }

    fn capsule(&self, reach: usize, statement: &[u8], symbol_size: usize) -> Option<Capsule> {
        let bytes = &self.bytes[self.bytes.len() - reach..];
        Capsule::new(self.release.class.id(), self.start(reach), bytes, statement, symbol_size)
    }
}

/// A release that may be an earlier one of a capsule's class, and the capsule's first bytes as it gives them.
#[derive(Default)]
pub struct Base<'a> {
    release: Option<&'a Release>,
    known: &'a [u8],
}

impl<'a> Base<'a> {
    /// One for each class that the capsule may be of, or else one that knows nothing. Those that need more than so
    /// many `shards` are left out.
    pub fn all(catalog: &'a Catalog, holdings: &'a Holdings, shape: Shape, shards: usize) -> Vec<Self> {
        let of_release = |release: &'a Release| {
            let before = shape.bytes_before(release.tip()).filter(|before| *before <= gapless_bytes(release))?;
            let bytes = ending(holdings, release).map_or(&[][..], |ending| &ending.bytes);
            Some(&bytes[bytes.len().checked_sub(before)?..])
        };
        let of_class = |class: &'a Class| {
            let within = class.known_releases().filter_map(|release| Some((Some(release), of_release(release)?)));
            let (release, known) = within.max_by_key(|(_, known)| known.len()).unwrap_or((class.newest.as_ref(), &[]));
            Self { release, known }
        };
        let classes = catalog.classes.iter().filter(|(id, _)| shape.may_be_of(**id));
        let mut bases: Vec<_> = classes.map(|(_, class)| of_class(class)).collect();
        bases.extend(bases.is_empty().then(Self::default));
        bases.retain(|base| shape.symbols(base.known.len()) <= shards);
        bases
    }

    pub fn knows_some(&self) -> bool {
        !self.known.is_empty()
    }

    /// The capsule that `shards` give. Nothing in it has been checked.
    pub fn solve(&self, shards: &[Shard<'_>]) -> Option<Capsule> {
        // A release's own capsule leaves its tail out.
        let sure_bytes = self.known.len().saturating_sub(self.release.map_or(0, |release| release.tail.len()));
        Solver::new(&self.known[..sure_bytes], shards).map(Solver::capsule)
    }

    /// The capsule that `shards` give, and its statement, if that has a right stamp. Nothing else has been checked.
    pub fn open(&self, catalog: &Catalog, shards: &[Shard<'_>]) -> Option<(Statement, Solver)> {
        let capsule = Solver::new(self.known, shards)?;
        let unpack = |earlier| {
            let statement = Statement::unpack(capsule.statement(), earlier)?;
            statement.head().stamp(catalog.trust.stamp_bits_of(&statement.head()).ok()?)?;
            Some(statement)
        };
        // A step that starts where the staged steps end may lead on from either of the rollout's releases.
        let general = self.release.filter(|release| release.is_staged()).map(Release::general_body);
        let statement = unpack(self.release.map(|release| &**release)).or_else(|| unpack(Some(general?)))?;
        Some((statement, capsule))
    }
}
