//! Watches a mirror's head and heartbeats.
//!
//! Every poll asks to be held. Those that bring nothing are limited to one for each `poll` interval, after a short burst.
//! So a server that holds them is always being listened to, and one that answers at once is polled at that interval.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use driftcast_core::budget::Meter;
use driftcast_core::mirror::{FormatError, HEAD, HEARTBEATS, Head, Heartbeats, MAGIC_START};
use driftcast_core::{ClassId, Version};
use driftcast_store::locked;
use hyper::StatusCode;
use hyper::header::{ETAG, HeaderValue, IF_NONE_MATCH};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::answer::Withheld;
use super::client::Reply;
use super::session::{Session, Topic, jittered};
use crate::link::Wiring;

/// How many polls may follow one that brought nothing, before the interval applies.
const BURST: u32 = 4;
/// A cache may keep an answer for this long, and would give it again.
const CACHED: Duration = Duration::from_secs(2);
/// How long the next poll waits for the connection that is fetching the news, before it takes one of its own.
const FETCH_PATIENCE: Duration = Duration::from_secs(3);
/// A poll that lasted this long was held.
const HELD: Duration = Duration::from_secs(10);
/// A poll that has waited this long for a budget's upkeep goes as a probe, so that a revocation still has its ten minutes.
const OVERDUE: Duration = Duration::from_secs(420);
/// A budget pays for this much after the fields that this program knows, since a later one may add some.
const UNKNOWN_BYTES: usize = 1_000;
const FORMER_TAGS: usize = 8;
const FIRST_RETRY: Duration = Duration::from_millis(500);
/// The issuer signs a heartbeat every minute.
const STALE_MS: i64 = 300_000;
/// The longest time without a heartbeat if there is another server to go to. With [`STALE_MS`], it keeps the ten minutes.
const SPOT_CHECK: Duration = Duration::from_secs(240);
const STALE: &str =
    "its heartbeat is over 5 minutes old: the mirror is stale, the issuer has stopped or this device's clock is fast";

struct Poller<'a> {
    session: &'a Session,
    /// What the last head is called in a long poll, and by the server.
    tag: Option<String>,
    etag: Option<HeaderValue>,
    /// The tags of the last few heads, the newest first.
    former_tags: VecDeque<String>,
    /// Names the heartbeats that have come since that head. nginx joins requests only for an address that it has never
    /// answered, so each round of long polls needs a new one, which all its devices must agree on.
    round: Option<String>,
    /// When the polls that brought nothing will have been paid for.
    paid_at: Instant,
    /// Whether the server is taken to hold polls.
    holds: bool,
    heartbeats_at: Option<Instant>,
    have_heartbeats_failed: bool,
    /// How many turns have gone to heartbeats since the last poll.
    heartbeat_turns: u32,
    /// The best that the mirror has had of each class, as far as the node has verified it.
    best: BTreeMap<ClassId, (Version, u32)>,
    /// How many more heads may change without progress, and cost nothing. Each release that replaces another earns a burst of
    /// them, since an honest mirror then drops the former ones and their payloads, one head at a time.
    earned: u32,
    lacked: Option<String>,
    /// How many held polls in a row have ended in an error.
    cuts: u32,
}

enum Answer {
    Head,
    Heartbeats,
    Unchanged,
    /// The poll was given up, since a heartbeat or another server is needed before its end.
    Overtaken,
}

pub async fn run(session: &Session) -> Infallible {
    let (tag, former_tags, etag, round, heartbeats_at, have_heartbeats_failed, best, lacked, cuts) = Default::default();
    let mut poller = Poller {
        session,
        tag,
        former_tags,
        etag,
        round,
        paid_at: Instant::now(),
        holds: true,
        heartbeats_at,
        have_heartbeats_failed,
        heartbeat_turns: 0,
        best,
        earned: 0,
        lacked,
        cuts,
    };
    let (mut network, mut retry) = (session.client.route.network.clone(), None::<Duration>);
    loop {
        session.client.rest().await;
        network.mark_unchanged();
        session.note(Topic::Roots, session.client.renew_roots().err().map(|error| format!("{error:#}")));
        if session.judge_server() && session.has_problem(Topic::Heartbeats) {
            // The next server is judged by its own.
            poller.heartbeats_at = None;
        }
        // After a failure the poll is not held, so that status soon shows whether the mirror is back.
        let Err(error) = poller.turn(retry.is_none()).await else {
            retry = None;
            continue;
        };
        locked(&session.health).is_up = false;
        session.note(Topic::Head, Some(format!("{error:#}")));
        if error.is::<Withheld>() {
            // The signed time may be wrong, and a mirror may give its correction without the secret.
            poller.fetch_heartbeats().await;
        }
        let pause = retry.insert(retry.map_or(FIRST_RETRY, |last| 2 * last).min(session.source.poll));
        let sooner = async {
            sleep(FIRST_RETRY).await;
            network.changed().await
        };
        let _ = timeout(jittered(*pause), sooner).await;
    }
}

impl Poller<'_> {
    /// One poll, and the pause after it.
    async fn turn(&mut self, may_wait: bool) -> Result<()> {
        let (session, source) = (self.session, &self.session.source);
        // Only the head tells of a revocation, so a poll that gave its turn to heartbeats does not wait for another.
        let overdue_at = Instant::now() + if self.heartbeat_turns > 0 { Duration::ZERO } else { OVERDUE };
        let is_paid = move |wiring: &mut Wiring| may_poll(wiring, Instant::now() >= overdue_at, !may_wait);
        // A spent budget also pays for finding a stale server, as long as that leaves enough for polls.
        let (has_choice, asked_at) = (session.client.has_choice(), Instant::now());
        let can_spare = move |wiring: &mut Wiring| has_choice && wiring.meter().is_none_or(Meter::can_spare_probes);
        let may_check = may_wait && self.tag.is_some();
        let is_check_due = || may_check && self.heartbeats_at.is_none_or(|at| at.elapsed() >= SPOT_CHECK);
        while !(session.ask(is_paid).await || (is_check_due() && session.ask(can_spare).await)) {
            sleep(CACHED).await;
        }
        let can_check = (has_choice && asked_at.elapsed() < SPOT_CHECK / 2) || session.ask(can_spare).await;
        let awaits = session.ask(|wiring| is_heartbeat_awaited(wiring)).await;
        let confirm =
            if awaits || self.have_heartbeats_failed { source.hurried_confirm() } else { source.usual_confirm() };
        // Static files may have a cache or a load balancer in front, whose other side is sound.
        let can_spare = !self.holds && source.confirm.is_none() && session.ask(|wiring| wiring.meter().is_none()).await;
        let confirm = if can_spare || session.client.has_choice() { confirm.min(SPOT_CHECK) } else { confirm };
        // An unanswered poll lasts as long as it asked to be held, so a server that has held none is asked for little.
        let wait = source.wait.min(if self.holds { confirm } else { confirm.min(HELD) });
        let may_put_off_poll = self.heartbeat_turns <= u32::from(self.heartbeats_at.is_none());
        if may_wait && self.tag.is_some() && may_put_off_poll {
            let is_due = |at: Instant| is_heartbeat_due(at.elapsed(), confirm, source.poll, self.holds.then_some(wait));
            if self.heartbeats_at.is_none_or(is_due)
                && (awaits || can_check || session.allowance().await.ordinary_bytes > 0)
            {
                self.heartbeat_turns += 1;
                self.fetch_heartbeats().await;
                return Ok(());
            }
        }
        self.heartbeat_turns = 0;
        let wait = self.patience(wait).await;
        let (began, wait) = (Instant::now(), Some(wait).filter(|_| may_wait && self.tag.is_some()));
        let round = self.round.clone();
        let answer = self.poll(wait).await.context("cannot get its head");
        let was_held = self.holds && wait.is_some_and(|wait| began.elapsed() >= HELD.min(wait));
        if was_held {
            self.cuts = if answer.is_ok() { 0 } else { self.cuts + 1 };
            let problem = "long polls are cut off before their end: set wait= below the limit of the proxy or the NAT";
            session.note(Topic::LongPolls, (self.cuts > 1).then(|| problem.into()));
        }
        let answer = answer?;
        if matches!(answer, Answer::Overtaken) {
            return Ok(());
        }
        locked(&session.health).is_up = true;
        session.note(Topic::Head, None);
        let is_news = matches!(answer, Answer::Head) && (self.is_progress().await || self.spend_earned());
        self.judge_head().await;
        if wait.is_some() && !matches!(answer, Answer::Head) {
            self.holds = was_held || matches!(answer, Answer::Heartbeats);
        }
        if !is_news && !was_held && (may_wait || self.cuts == 0) {
            // The poll after a failure costs less, or a few restarts of a server would use up the burst.
            self.paid_at = self.paid_at.max(began) + jittered(source.poll) / if may_wait { 1 } else { BURST };
        }
        if matches!(answer, Answer::Heartbeats) && self.round == round {
            sleep(CACHED.min(source.poll)).await;
        }
        // Where polls are not held, a burst would only cost bytes.
        let burst = if self.holds { source.poll * BURST } else { Duration::ZERO };
        tokio::select! {
            biased;
            () = sleep_until(self.paid_at.checked_sub(burst).unwrap_or(began)) => {}
            // Moves have their own pace, so the number of bad addresses does not multiply this pause.
            () = session.is_time_to_leave() => self.paid_at = Instant::now(),
        }
        Ok(())
    }

    /// How much of `wait` a poll may be held. A server is judged and left only between polls, so one that is in doubt gets less.
    async fn patience(&self, wait: Duration) -> Duration {
        let (session, head) = (self.session, self.session.head.borrow().clone());
        let lacks = move |wiring: &mut Wiring| head.and_then(|head| wiring.node().lacked_by(&head)).is_some();
        let limit = match session.needs_other_head() {
            true => session.client.route.addresses.gap(),
            false => session.ask(lacks).await.then_some(HELD),
        };
        let Some(limit) = limit.filter(|limit| *limit < wait) else { return wait };
        // Every server looks stale while the issuer is silent. A budget then pays for a few early moves, but not for more polls all day.
        let can_pay =
            move |wiring: &mut Wiring| wiring.meter().is_none_or(|it| wait <= SPOT_CHECK && it.can_spare_probes());
        if session.ask(can_pay).await { limit } else { wait }
    }

    async fn poll(&mut self, wait: Option<Duration>) -> Result<Answer> {
        let round = self.round.as_ref().map(|round| format!("&round={round}")).unwrap_or_default();
        let query =
            self.tag.as_ref().zip(wait).map(|(tag, wait)| format!("?after={tag}&wait={}{round}", wait.as_secs()));
        let (path, header) = (format!("{HEAD}{}", query.unwrap_or_default()), self.etag.clone());
        let header = header.map(|etag| (IF_NONE_MATCH, etag));
        let reply = tokio::select! {
            reply = self.session.client.get(&path, header, wait.unwrap_or_default()) => reply,
            () = overtaken(self.session), if wait > Some(self.session.source.hurried_confirm()) => return Ok(Answer::Overtaken),
        };
        if reply.is_err() && wait.is_some() {
            // A cache's worker that has died keeps its lock on that address. All who were waiting there choose the same next.
            self.round = Some(Head::tag(path.as_bytes()));
        }
        let mut reply = reply?;
        let bytes = read(self.session, &mut reply).await?;
        if reply.response.status() == StatusCode::NOT_MODIFIED && self.etag.is_some() {
            return Ok(Answer::Unchanged);
        }
        if let Some(heartbeats) = wait.and_then(|_| Heartbeats::from_bytes(&bytes).ok()) {
            self.take_heartbeats(Ok(heartbeats)).await;
            return Ok(Answer::Heartbeats);
        }
        let head = Head::from_bytes(&bytes).map_err(in_words)?;
        let fleet = self.session.ask(|wiring| wiring.node().trust().fleet()).await;
        ensure!(head.is_of(fleet), "it is another fleet's");
        self.etag = reply.response.headers().get(ETAG).cloned();
        if self.tag.replace(Head::tag(&bytes)) == self.tag {
            return Ok(Answer::Unchanged);
        }
        // A head may return to an earlier one, whose address a cache still answers with the head that followed it.
        self.round = self.former_tags.contains(&Head::tag(&bytes)).then(|| Head::tag(path.as_bytes()));
        self.former_tags.push_front(Head::tag(&bytes));
        self.former_tags.truncate(FORMER_TAGS);
        // A device that was not waiting may be late for the first round, and finds the present one by its heartbeats.
        self.heartbeats_at.take_if(|_| wait.is_none());
        self.session.is_idle.send_replace(false);
        self.session.head.send_replace(Some(Arc::new(head)));
        let _ = timeout(FETCH_PATIENCE, self.session.is_idle.subscribe().wait_for(|is_idle| *is_idle)).await;
        Ok(Answer::Head)
    }

    /// Whether the head has something genuine that none before it had. Only that makes polls free, or a mirror could
    /// spend a device's bytes by changing its head without end.
    async fn is_progress(&mut self) -> bool {
        let head = self.session.head.borrow().clone();
        let verified = self.session.ask(move |wiring| {
            let entries = head.iter().flat_map(|head| &head.releases);
            entries.filter(|entry| wiring.node().release_of(entry).is_some()).copied().collect::<Vec<_>>()
        });
        let mut is_progress = false;
        for entry in verified.await {
            let (best, rank) = (self.best.entry(entry.class).or_default(), (entry.version, entry.given.count_ones()));
            is_progress |= rank > *best;
            if best.0 != Version::NONE && rank.0 > best.0 {
                self.earned = self.earned.saturating_add(BURST);
            }
            *best = rank.max(*best);
        }
        is_progress
    }

    fn spend_earned(&mut self) -> bool {
        self.earned.checked_sub(1).inspect(|left| self.earned = *left).is_some()
    }

    /// Another link may be quicker than the mirror, so it is behind only if it lacks the same at two polls in a row.
    async fn judge_head(&mut self) {
        let head = self.session.head.borrow().clone();
        let lacked = self.session.ask(move |wiring| wiring.node().lacked_by(&*head?)).await;
        let lasting = std::mem::replace(&mut self.lacked, lacked).filter(|last| self.lacked.as_ref() == Some(last));
        // A server may give two heads the same ETag.
        self.etag.take_if(|_| lasting.is_some() || self.session.has_problem(Topic::Withheld));
        self.session
            .note(Topic::Behind, lasting.map(|it| format!("the mirror is stale or has gone back: it lacks {it}")));
    }

    async fn fetch_heartbeats(&mut self) {
        let fetch = async {
            let mut reply = self.session.client.get(HEARTBEATS, None, Duration::ZERO).await?;
            let bytes = read(self.session, &mut reply).await?;
            Heartbeats::from_bytes(&bytes).map_err(in_words)
        };
        let heartbeats = fetch.await;
        self.take_heartbeats(heartbeats).await;
    }

    async fn take_heartbeats(&mut self, heartbeats: Result<Heartbeats>) {
        self.round = heartbeats.as_ref().ok().map(|heartbeats| Head::tag(&heartbeats.to_bytes()));
        let is_stale = match heartbeats {
            Ok(heartbeats) => self.session.ask(|wiring| hear(wiring, heartbeats)).await,
            Err(error) => Err(error.context("cannot get its heartbeats")),
        };
        (self.heartbeats_at, self.have_heartbeats_failed) = (Some(Instant::now()), is_stale.is_err());
        let problem =
            is_stale.map_or_else(|error| Some(format!("{error:#}")), |is_stale| is_stale.then(|| STALE.into()));
        self.session.note(Topic::Heartbeats, problem);
    }
}

/// Whether the next chance could come too late. Where polls are not `held`, that allows for jitter and for the requests.
fn is_heartbeat_due(elapsed: Duration, confirm: Duration, poll: Duration, held: Option<Duration>) -> bool {
    elapsed + held.unwrap_or(poll * 3 / 2) > confirm && elapsed > confirm.min(poll) / 2
}

/// Whether the node needs a fresh heartbeat, or a peer does and the budget can spare it.
fn is_heartbeat_awaited(wiring: &Wiring) -> bool {
    let node = wiring.node();
    node.awaits_heartbeat() || (wiring.allowance().ordinary_bytes > 0 && node.peer_awaits_heartbeat(wiring.now))
}

/// Ends once a heartbeat is awaited or it is time to try another server, but no sooner than a hurried poll would, so that no
/// peer can make polls more frequent.
async fn overtaken(session: &Session) {
    sleep(session.source.hurried_confirm()).await;
    let is_awaited = async {
        while !session.ask(|wiring| is_heartbeat_awaited(wiring)).await {
            sleep(CACHED).await;
        }
    };
    tokio::select! {
        () = is_awaited => {}
        () = session.is_time_to_leave() => {}
    }
}

/// Whether the budget pays for a poll. One that is overdue after a failure may run up a debt, while that is far from the cap.
fn may_poll(wiring: &Wiring, is_overdue: bool, has_failed: bool) -> bool {
    wiring.meter().is_none_or(|meter| {
        let left = meter.allowance();
        let can_spare = left.probe_us_per_byte.is_some() || (has_failed && meter.is_mostly_unspent());
        // Failures can go on for hours, and would take the room that the overdue polls need.
        let is_paid = left.upkeep_bytes != Some(0) && !(has_failed && meter.is_ahead_of_pace());
        meter.longest_answer_bytes() > 0 && (is_paid || (is_overdue && can_spare))
    })
}

/// A head or heartbeats. With a budget, it stops at padding, and at what would pass the cap.
async fn read(session: &Session, reply: &mut Reply<'_>) -> Result<Vec<u8>> {
    let most_bytes = session.ask(|wiring| wiring.meter().map(Meter::longest_answer_bytes)).await;
    let is_padded = |body: &[u8]| {
        let head = Head::from_bytes(body).map(|head| head.to_bytes());
        let known = head.or_else(|_| Heartbeats::from_bytes(body).map(|heartbeats| heartbeats.to_bytes()));
        known.is_ok_and(|known| body.len() > known.len() + UNKNOWN_BYTES)
    };
    reply.until(MAGIC_START, |body| most_bytes.is_some_and(|most| body.len() as u64 > most || is_padded(body))).await
}

/// Gives the node a mirror's heartbeats, and says whether the issuer's is stale.
fn hear(wiring: &mut Wiring, Heartbeats(statements): Heartbeats) -> Result<bool> {
    let (now, node) = (wiring.now, wiring.node_mut());
    let issuers = statements.iter().find_map(|statement| node.trust().verify_heartbeat(statement).ok());
    for statement in statements {
        node.take_fetched(now, statement).context("its heartbeat is refused")?;
    }
    let age_ms = issuers.map_or(0, |it| now.wall_ms.max(node.signed_time().unix_ms()) - it.time.unix_ms());
    Ok(age_ms > STALE_MS)
}

fn in_words(error: FormatError) -> anyhow::Error {
    match error {
        FormatError::Foreign => anyhow!("{error}. The address may be wrong, or a login page may be in the way"),
        other => other.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_pause_between_polls_does_not_put_a_heartbeat_off_beyond_confirm() {
        let [confirm, poll, longest_pause] = [900, 60, 75].map(Duration::from_secs);
        let due_at = (0..).map(Duration::from_secs).find(|at| is_heartbeat_due(*at, confirm, poll, None)).unwrap();
        assert!((confirm - poll..=confirm).contains(&(due_at + longest_pause)));
    }
}
