//! Fetches the statements that a mirror's head names and the node lacks, and then the symbols that its plan wants.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::Uptime;
use driftcast_core::mirror::{BlockReader, Head, StatementFile};
use driftcast_core::node::{Allowance, MirrorState, Order, Traffic};
use driftcast_core::payload::PayloadId;
use hyper::header::{HeaderValue, RANGE};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::answer::{Refusal, Span, span};
use super::client::Reply;
use super::session::{Session, Topic, jittered};
use crate::link::Wiring;
use crate::link::budget::AWAITS_REFILL;

/// A range is sized to take about this long, since an urgent one waits for it.
const RANGE_TIME: Duration = Duration::from_secs(2);
const FIRST_RANGE_BYTES: u64 = 32_000;
/// About what a new connection costs. A shorter rest of an answer is read although it is not wanted.
const CONNECTION_BYTES: u64 = 6_000;
/// The plan is looked at again after this long, and then ever less often. It changes as jobs finish.
const FIRST_LOOK: Duration = Duration::from_millis(10);
const LAST_LOOK: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_millis(100);
/// Once the mirror has refused a payload this often, a dearer route is tried beside it.
const REFUSALS: u32 = 3;
/// A gateway names a release before it has the payloads, so it is given this long to get them.
const PAYLOAD_PATIENCE: Duration = Duration::from_secs(60);
const WITHHELD: &str = "the mirror lacks a payload that this device has needed for over a minute";
const FORGED: &str = "its bytes are not the signed ones";
/// A server that has ignored a range is asked for another after this long. The pause grows fast, since each try can cost a
/// whole receive window.
const FIRST_RANGE_RETRY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Statement(StatementFile),
    Payload(PayloadId),
}

enum Work {
    Statement(StatementFile, Traffic),
    Symbols(Box<Order>),
}

/// What to ask for next, and what cannot be asked for.
struct Outlook {
    work: Option<Work>,
    /// Whether a long payload waits for the budget to refill.
    awaits_refill: bool,
    /// Whether the head leaves out a payload that the device needs, and gives nothing that is as urgent.
    is_withheld: bool,
}

#[derive(Clone, Copy, Default)]
struct Setback {
    failures: u32,
    refusals: u32,
}

/// When the items of one urgency that have failed may be tried again. They share it, so an outage costs the same however
/// many there are.
#[derive(Clone, Copy)]
struct Retry {
    at: Instant,
    pause: Duration,
}

/// How fetching from one head has gone. It is sent to the node's thread with each question.
#[derive(Clone)]
struct Progress {
    head: Arc<Head>,
    since: Uptime,
    /// The statements that the node has been given, and has not refused, and what for. It may drop a revocation that it has
    /// gone past, and then need it again for others.
    given: BTreeSet<(StatementFile, Traffic)>,
    setbacks: BTreeMap<Item, Setback>,
    /// By whether they are urgent.
    retries: BTreeMap<bool, Retry>,
}

struct Fetcher<'a> {
    session: &'a Session,
    range_bytes: u64,
    draw: u32,
    /// Set if the last range that was asked for was answered with all of its file.
    range_retry: Option<Retry>,
    /// It outlasts a head, so that a mirror gains no time by changing that.
    withheld_since: Option<Instant>,
}

pub async fn run(session: &Session) -> Infallible {
    let draw = getrandom::u32().unwrap_or(0);
    let mut fetcher =
        Fetcher { session, range_bytes: FIRST_RANGE_BYTES, draw, range_retry: None, withheld_since: None };
    let mut heads = session.head.subscribe();
    let _ = heads.changed().await;
    loop {
        let head = heads.borrow_and_update().clone().expect("only heads are sent");
        let since = session.ask(|wiring| wiring.now.uptime).await;
        let mut progress = Arc::new(Progress::new(head, since));
        let (mut look, mut retry) = (FIRST_LOOK, FIRST_RETRY);
        while !heads.has_changed().unwrap_or(true) {
            session.client.rest().await;
            // Polls do not wait for the rate, so that news is never behind a transfer. This pays for them.
            let pause_us = session.ask(|wiring| wiring.free_at().since(wiring.now.uptime)).await;
            if pause_us > FIRST_LOOK.as_micros() as u64 {
                sleep(Duration::from_micros(pause_us)).await;
                continue;
            }
            let outcome = tokio::select! {
                outcome = fetcher.step(&mut progress) => outcome,
                () = overtaken(session, heads.clone()) => break,
            };
            let pause = match outcome {
                Some(true) => {
                    (look, retry) = (FIRST_LOOK, FIRST_RETRY);
                    continue;
                }
                Some(false) => jittered(doubling(&mut retry, session.source.poll)),
                None => doubling(&mut look, LAST_LOOK),
            };
            if !heads.has_changed().unwrap_or(true) {
                session.is_idle.send_replace(true);
            }
            let _ = timeout(pause, heads.clone().changed()).await;
        }
    }
}

/// Ends once a routine request has kept the urgent work of a later head waiting for longer than a range should.
async fn overtaken(session: &Session, mut heads: watch::Receiver<Option<Arc<Head>>>) {
    loop {
        let _ = heads.changed().await;
        sleep(3 * RANGE_TIME).await;
        let head = heads.borrow_and_update().clone().expect("only heads are sent");
        let next = |wiring: &mut Wiring| Progress::new(head, wiring.now.uptime).next_work(wiring, FIRST_RANGE_BYTES, 0);
        let is_urgent = session.ask(next).await.work.is_some_and(|work| work.traffic() == Traffic::Urgent);
        if is_urgent && !session.client.route.tally.is_urgent.load(Ordering::Relaxed) {
            return;
        }
    }
}

fn pays_for(allowance: Allowance, traffic: Traffic) -> bool {
    allowance.ordinary_bytes > 0 || (traffic == Traffic::Urgent && allowance.urgent_bytes > 0)
}

fn doubling(pause: &mut Duration, most: Duration) -> Duration {
    std::mem::replace(pause, most.min(2 * *pause))
}

impl Fetcher<'_> {
    /// Makes one request if there is any to make, and says whether the next may follow at once.
    async fn step(&mut self, progress: &mut Arc<Progress>) -> Option<bool> {
        let (session, asked, range_bytes, draw) = (self.session, progress.clone(), self.range_bytes, self.draw);
        let asked_at = Instant::now();
        let Outlook { work, awaits_refill, is_withheld } =
            session.ask(move |wiring| asked.next_work(wiring, range_bytes, draw)).await;
        self.withheld_since = is_withheld.then(|| self.withheld_since.unwrap_or(asked_at));
        let is_overdue = self.withheld_since.is_some_and(|since| since.elapsed() > PAYLOAD_PATIENCE);
        session.note(Topic::Withheld, is_overdue.then(|| WITHHELD.into()));
        session.note(Topic::Budget, awaits_refill.then(|| AWAITS_REFILL.into()));
        let Some(work) = work else {
            // A failed request may have emptied the budget. Its file is then still wanted, and its cause still stands.
            let is_unpaid = awaits_refill || session.allowance().await.ordinary_bytes == 0;
            if !is_unpaid && progress.retries.values().all(|retry| retry.at <= asked_at) {
                session.note(Topic::Fetch, None);
            }
            return None;
        };
        let (item, path) = match &work {
            Work::Statement(file, _) => (Item::Statement(*file), file.path()),
            Work::Symbols(order) => (Item::Payload(order.reader.file().spec.id), order.reader.file().path()),
        };
        let traffic = work.traffic();
        session.client.route.tally.is_urgent.store(traffic == Traffic::Urgent, Ordering::Relaxed);
        let mut is_news = false;
        let outcome = match work {
            Work::Statement(file, _) => self.statement(&progress.head, file).await.map(|is_new| is_news = is_new),
            Work::Symbols(order) => self.symbols(*order, &mut is_news).await,
        };
        // This has the last bytes billed for what they were.
        session.ask(|_| ()).await;
        session.client.route.tally.is_urgent.store(false, Ordering::Relaxed);

        let progress = Arc::make_mut(progress);
        let is_urgent = traffic == Traffic::Urgent;
        if is_news && progress.setbacks.remove(&item).is_some() {
            progress.retries.remove(&is_urgent);
        }
        let Err(error) = outcome else {
            progress.setbacks.remove(&item);
            progress.given.extend(if let Item::Statement(file) = item { Some((file, traffic)) } else { None });
            if progress.setbacks.is_empty() {
                session.note(Topic::Fetch, None);
            }
            return Some(is_news);
        };
        let setback = progress.setbacks.entry(item).or_default();
        if !is_news {
            setback.failures += 1;
            setback.refusals += u32::from(error.is::<Refusal>());
            // First tries do not wait for the pause, so many that fail at once say nothing of how long the trouble lasts.
            let growth = setback.failures.min(2);
            let pause = progress.retries.get(&is_urgent).map_or(FIRST_RETRY, |last| growth * last.pause);
            progress.retries.insert(is_urgent, Retry::after(pause.min(session.source.poll)));
        }
        session.note(Topic::Fetch, Some(format!("cannot get {path}: {error:#}")));
        if setback.failures >= REFUSALS {
            session.judge_server();
        }
        Some(true)
    }

    async fn statement(&self, head: &Head, file: StatementFile) -> Result<bool> {
        let statement = match head.inline(file) {
            Some(inline) => inline.clone(),
            None => {
                let bytes = self.session.client.get(&file.path(), None, Duration::ZERO).await?.whole(b"").await?;
                file.open(&bytes).context("it is not the statement that the head names")?
            }
        };
        Ok(self
            .session
            .ask(|wiring| {
                let now = wiring.now;
                wiring.node_mut().take_fetched(now, statement)
            })
            .await?)
    }

    async fn symbols(&mut self, Order { mut reader, bytes, traffic }: Order, is_news: &mut bool) -> Result<()> {
        let (file, asked_bytes) = (reader.file(), bytes.end - bytes.start);
        let range = (RANGE, HeaderValue::try_from(format!("bytes={}-{}", bytes.start, bytes.end - 1))?);
        let is_whole_paid = file.file_bytes() <= self.session.allowance().await.bytes(traffic).max(asked_bytes);
        let unpaid = "the server ignores ranges, and the budget cannot pay for all of the file";
        if !is_whole_paid && self.range_retry.is_some_and(|retry| !retry.is_due()) {
            bail!(unpaid);
        }
        let mut reply = self.session.client.get(&file.path(), Some(range), Duration::ZERO).await?;
        let mut given = span(&reply.response, &bytes, file.file_bytes());
        if given == Span::Useless {
            drop(reply);
            (reply, given) = (self.session.client.get(&file.path(), None, Duration::ZERO).await?, Span::Whole);
        }
        let (is_ranged, given) =
            if let Span::Part(part) = given { (true, part) } else { (false, 0..file.file_bytes()) };
        if given.start == 0 {
            reader = BlockReader::new(file);
        }
        let early_bytes = if given.start == 0 { 0 } else { bytes.start - given.start };
        let (body_bytes, began) = (given.end - given.start, Instant::now());
        let least_bytes = 2 * (bytes.start - given.start);
        let mut body = Body {
            reader,
            traffic,
            pending: Vec::new(),
            early_bytes,
            left_bytes: body_bytes,
            cut_from_bytes: body_bytes.saturating_sub(least_bytes),
            began,
        };
        let is_unpaid = !is_ranged && !is_whole_paid;
        if is_unpaid {
            // A login page says nothing of ranges.
            body.check_first_record(&mut reply).await?;
        }
        let pause =
            self.range_retry.map_or(FIRST_RANGE_RETRY, |last| if is_unpaid { 4 * last.pause } else { last.pause });
        self.range_retry = (!is_ranged && asked_bytes < file.file_bytes()).then(|| Retry::after(pause));
        let problem = "the server ignores ranges, so a change can cost a whole file";
        self.session.note(Topic::Ranges, self.range_retry.map(|_| problem.into()));
        ensure!(!is_unpaid, unpaid);
        let outcome = self.read(&mut reply, &mut body, is_ranged, is_news).await;
        let speed = (body_bytes - body.left_bytes) as f64 / body.began.elapsed().as_secs_f64();
        self.range_bytes = ((speed * RANGE_TIME.as_secs_f64()) as u64).min(self.range_bytes.max(4 * asked_bytes));
        outcome
    }

    /// Gives the node each record that passes its check, for as long as they are of use and paid for. A whole
    /// file cannot be resumed, so it is begun only if all of it is paid for.
    async fn read(&self, reply: &mut Reply<'_>, body: &mut Body, is_ranged: bool, is_news: &mut bool) -> Result<()> {
        let (file, traffic) = (body.reader.file(), body.traffic);
        while let Some(bytes) = reply.next().await? {
            let is_too_long = bytes.len() as u64 > body.left_bytes;
            let (frames, is_forged) = body.check(&bytes);
            let take = move |wiring: &mut Wiring| {
                let (now, is_paid) = (wiring.now, !is_ranged || pays_for(wiring.allowance(), traffic));
                (wiring.node_mut().take_symbols(now, &frames), is_paid && wiring.node().needs_block(&file))
            };
            let (new, wants_more) = self.session.ask(take).await;
            *is_news |= new > 0;
            ensure!(!is_forged, Refusal(FORGED.into()));
            ensure!(!is_too_long, "the answer goes on past what was asked for");
            // The path has slowed, and a shorter range will leave room for what is urgent.
            let is_overdue =
                is_ranged && body.began.elapsed() > 3 * RANGE_TIME && new > 0 && body.left_bytes <= body.cut_from_bytes;
            if (!wants_more || is_overdue) && body.left_bytes > CONNECTION_BYTES {
                return Ok(());
            }
        }
        ensure!(body.left_bytes == 0, "the answer was cut short");
        Ok(())
    }
}

/// Some records of a block, as they arrive.
struct Body {
    reader: BlockReader,
    traffic: Traffic,
    /// The start of the next record.
    pending: Vec<u8>,
    /// How many bytes have yet to come before the first record, in a range that the server has widened.
    early_bytes: u64,
    left_bytes: u64,
    /// A slow answer is given up only once no more than this is left, so that each brings at least as much as it repeats.
    cut_from_bytes: u64,
    began: Instant,
}

impl Body {
    async fn check_first_record(&mut self, reply: &mut Reply<'_>) -> Result<()> {
        while let Some(bytes) = reply.next().await? {
            match self.check(&bytes) {
                (_, true) => break,
                (frames, _) if !frames.is_empty() => return Ok(()),
                _ => {}
            }
        }
        bail!(Refusal(FORGED.into()))
    }

    /// The frames of the records that `bytes` complete, and whether the next has failed its check.
    fn check(&mut self, bytes: &[u8]) -> (Vec<Vec<u8>>, bool) {
        let expected = &bytes[..bytes.len().min(self.left_bytes as usize)];
        self.left_bytes -= expected.len() as u64;
        let (early, expected) = expected.split_at(expected.len().min(self.early_bytes as usize));
        self.early_bytes -= early.len() as u64;
        self.pending.extend_from_slice(expected);
        let (mut rest, mut is_forged) = (&self.pending[..], false);
        let checked = std::iter::from_fn(|| self.reader.take(&mut rest));
        let frames = checked.map_while(|frame| frame.inspect_err(|_| is_forged = true).ok()).collect();
        self.pending.drain(..self.pending.len() - rest.len());
        (frames, is_forged)
    }
}

impl Work {
    fn traffic(&self) -> Traffic {
        match self {
            Self::Statement(_, traffic) => *traffic,
            Self::Symbols(order) => order.traffic,
        }
    }
}

impl Retry {
    fn after(pause: Duration) -> Self {
        Self { at: Instant::now() + jittered(pause), pause }
    }

    fn is_due(&self) -> bool {
        self.at <= Instant::now()
    }
}

impl Progress {
    fn new(head: Arc<Head>, since: Uptime) -> Self {
        Self { head, since, given: BTreeSet::new(), setbacks: BTreeMap::new(), retries: BTreeMap::new() }
    }

    fn is_due(&self, item: Item, traffic: Traffic) -> bool {
        self.setback(item).failures == 0 || self.retries.get(&(traffic == Traffic::Urgent)).is_none_or(Retry::is_due)
    }

    fn setback(&self, item: Item) -> Setback {
        self.setbacks.get(&item).copied().unwrap_or_default()
    }

    /// Of what is due, the urgent goes first, then what has failed least, and then statements, since they may change the plan.
    fn next_work(&self, wiring: &mut Wiring, range_bytes: u64, draw: u32) -> Outlook {
        let (now, allowance, second_bytes) = (wiring.now, wiring.allowance(), wiring.spec().rate_bps / 8);
        let (relays_all, node) = (wiring.spec().relays_all, wiring.node_mut());
        let is_paid = |file, traffic| pays_for(allowance, traffic) || self.head.inline(file).is_some();
        let rank = |item, traffic| (traffic != Traffic::Urgent, self.setback(item).failures);
        let statement = (node.lacked_statements(&self.head).into_iter())
            .filter(|(file, traffic)| !self.given.contains(&(*file, *traffic)) && is_paid(*file, *traffic))
            .filter(|(file, traffic)| self.is_due(Item::Statement(*file), *traffic))
            .map(|(file, traffic)| (rank(Item::Statement(file), traffic), Work::Statement(file, traffic)))
            .min_by_key(|(rank, _)| *rank);

        let given = self.head.releases.iter().filter_map(|entry| Some(entry.given(node.release_of(entry)?)));
        let given: BTreeSet<_> = given.flatten().map(|spec| spec.id).collect();
        let is_absent = |id| !given.contains(&id) || self.setback(Item::Payload(id)).refusals >= REFUSALS;
        let failures = |id, traffic| {
            (given.contains(&id) && self.is_due(Item::Payload(id), traffic))
                .then(|| self.setback(Item::Payload(id)).failures)
        };
        let most_bytes = range_bytes.min(second_bytes);
        let mirror = MirrorState {
            is_absent: &is_absent,
            failures: &failures,
            since: self.since,
            allowance,
            relays_all,
            most_bytes,
            draw,
        };
        let order = node.next_order(now, &mirror);
        let is_holding_long = order.is_none() && allowance.ordinary_bytes > 0 && allowance.long_bytes == 0;
        let refilled = MirrorState { allowance: Allowance { long_bytes: 1, kept_bytes: 0, ..allowance }, ..mirror };
        let awaits_refill = is_holding_long && node.next_order(now, &refilled).is_some();
        let left_out = MirrorState { failures: &|id, _| (!given.contains(&id)).then_some(0), ..mirror };
        let [lacks_urgent, lacks_routine] = node.lacked_bytes(allowance).map(|bytes| bytes > 0);
        let is_withheld = match order.as_ref().map(|order| order.traffic) {
            Some(Traffic::Urgent) => false,
            Some(_) => lacks_urgent && node.next_order(now, &left_out).is_some_and(|it| it.traffic == Traffic::Urgent),
            None => (lacks_urgent || lacks_routine) && node.next_order(now, &left_out).is_some(),
        };
        let order =
            order.map(|it| (rank(Item::Payload(it.reader.file().spec.id), it.traffic), Work::Symbols(it.into())));
        let work = statement.into_iter().chain(order).min_by_key(|(rank, _)| *rank).map(|(_, work)| work);
        Outlook { work, awaits_refill, is_withheld }
    }
}
