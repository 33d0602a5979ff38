//! A publication replaces only what was committed before its command began, however late it reads the state.
//!
//! The disks and clocks are real, since a simulated disk has no time. No outcome depends on how long a step takes.

use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use crate::support::{Rig, START, class, exported, noise, quick, versions};
use driftcast_core::{Bytes, Now, Timestamp, Uptime};
use driftcast_issuer::store::{ClockReading, Directory, Head, Store};
use driftcast_issuer::{
    Content, Decision, Feed, HEARTBEAT_PERIOD_US, Issuer, IssuerError, Joining, Moment, Paths, Setup, Stage, keys,
};
use driftcast_store::RealDisk;

type Result<T> = std::result::Result<T, IssuerError>;

/// A bucket whose clock is read in whole seconds.
struct Ticking {
    files: Directory,
    born: Moment,
    stepped_s: AtomicU64,
    /// After this many more writes, it refuses them.
    writes_left: AtomicU32,
    /// Runs before each swap that it does not make itself.
    meanwhile: Mutex<Box<dyn FnMut() + Send>>,
}

impl Store for Ticking {
    fn address(&self) -> String {
        self.files.address()
    }

    fn clock(&self) -> Option<ClockReading> {
        let (asked, seconds) = (Moment::now(), START.0 / 100 + self.born.elapsed().as_secs());
        let date = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds + self.stepped_s.load(Ordering::Relaxed));
        Some(ClockReading::of(date, Duration::from_secs(1), asked, Moment::now()))
    }

    fn head(&self) -> Result<Option<Head>> {
        self.files.head()
    }

    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool> {
        let left = self.writes_left.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1));
        left.map_err(|_| IssuerError::Unavailable { address: self.address(), cause: "no answer".into() })?;
        let _ = self.meanwhile.try_lock().map(|mut meanwhile| meanwhile());
        self.files.swap(old, new)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.files.get(name)
    }

    fn put(&self, files: &[(String, Bytes)]) -> Result<()> {
        self.files.put(files)
    }

    fn list(&self, dir: &str) -> Result<Vec<String>> {
        self.files.list(dir)
    }

    fn remove(&self, names: &[String]) -> Result<()> {
        self.files.remove(names)
    }
}

fn init(dir: &Path, setup: &Setup) -> Issuer {
    let rig = Rig::new(1);
    Issuer::init(Arc::new(RealDisk), &Paths::beside(dir.join("first")), setup, START, &mut || rig.secret()).unwrap()
}

fn pair(dir: &Path) -> ([Issuer; 2], Arc<Ticking>) {
    let files = Directory::new(Arc::new(RealDisk), dir.join("catalog"));
    let bucket = Arc::new(Ticking {
        files,
        born: Moment::now(),
        stepped_s: 0.into(),
        writes_left: u32::MAX.into(),
        meanwhile: Mutex::new(Box::new(|| ())),
    });
    let first = init(dir, &Setup { store: Some(bucket.clone()), ..quick() });
    let held = std::fs::read_dir(first.paths().keys()).unwrap();
    let held: Vec<_> = held.map(|file| keys::read(&RealDisk, &file.unwrap().path()).unwrap()).collect();
    let (paths, file) = (Paths::beside(dir.join("second")), first.trust().unwrap().into());
    let second = Issuer::join(Arc::new(RealDisk), &paths, Joining::Sharing(bucket.clone()), &file, &held).unwrap();
    ([first, second], bucket)
}

/// Returns whether it was published. Every decision has the same date, which therefore shows nothing.
fn publish(issuer: &Issuer, began: Moment, bundle: &Bytes, urgent: bool) -> bool {
    let decision = Decision { content: Content::Bundle(bundle.clone()), urgent, now: Timestamp(START.0 - 100_000) };
    match issuer.decide(issuer.begin_at(&class("list"), began).unwrap(), &decision, &|_| ()) {
        Err(IssuerError::Superseded { .. }) => false,
        outcome => outcome.map(|_| true).unwrap(),
    }
}

/// A job on `late` reads nothing until `prompt` has published.
fn overtake(prompt: &Issuer, late: &Issuer) {
    let [first, second] = versions();
    for (is_first_urgent, is_job_urgent) in [(true, false), (false, false), (true, true), (false, true)] {
        let began = Moment::now();
        assert!(publish(prompt, Moment::now(), &first, is_first_urgent));
        // Its daemon hears of that first, so it is in the machine's own replica too.
        late.heartbeat(START).ok();
        let may_replace = is_job_urgent && !is_first_urgent;
        assert_eq!(publish(late, began, &second, is_job_urgent), may_replace);
        assert_eq!(exported(late, "list").unwrap().1 == second, may_replace);
        assert!(publish(late, Moment::now(), &second, is_job_urgent), "it works when it is run again");
        prompt.finish().unwrap();
    }
}

#[test]
fn a_job_that_reads_a_directory_late_fails_for_what_came_since_it_began() {
    let dir = tempfile::tempdir().unwrap();
    let issuer = init(dir.path(), &quick());
    overtake(&issuer, &issuer);
}

#[test]
fn a_job_that_reads_a_bucket_late_fails_for_what_came_since_it_began() {
    let dir = tempfile::tempdir().unwrap();
    let ([first, second], _) = pair(dir.path());
    overtake(&first, &second);
}

#[test]
fn a_job_without_the_bucket_fails_for_what_came_to_its_machine_since_it_began() {
    let (dir, [deny, routine]) = (tempfile::tempdir().unwrap(), versions());
    let ([first, second], _) = pair(dir.path());
    assert!(publish(&first, Moment::now(), &deny, true));
    let began = Moment::now();
    second.finish().unwrap();
    assert!(!publish(&second.without_store(), began, &routine, false));
    assert!(publish(&second.without_store(), Moment::now(), &routine, false));
}

#[test]
fn a_job_fails_for_a_revocation_that_was_only_overheard_when_it_began_and_has_reached_the_log_since() {
    for reads_late in [false, true] {
        let (dir, [deny, routine]) = (tempfile::tempdir().unwrap(), versions());
        let ([runner, cut_off], _) = pair(dir.path());
        assert!(publish(&cut_off, Moment::now(), &routine, false));
        let revocation = cut_off.without_store().publish(&class("list"), deny, true, START).unwrap().release;
        runner.adopt(&runner.trust().unwrap(), &[revocation], None).unwrap();
        runner.finish().unwrap();
        let began = Moment::now();
        let early = (!reads_late).then(|| runner.begin_at(&class("list"), began).unwrap());
        cut_off.finish().unwrap();
        runner.finish().unwrap();
        let start = early.unwrap_or_else(|| runner.begin_at(&class("list"), began).unwrap());
        let decision = Decision { content: Content::Bundle(routine.clone()), urgent: false, now: START };
        assert!(matches!(runner.decide(start, &decision, &|_| ()), Err(IssuerError::Superseded { .. })));
        assert!(publish(&runner, Moment::now(), &routine, false), "it works when it is run again");
    }
}

#[test]
fn a_revocation_that_begins_after_another_has_ended_works_however_slow_its_first_answer() {
    let (dir, [deny, more]) = (tempfile::tempdir().unwrap(), versions());
    let ([first, second], _) = pair(dir.path());
    assert!(publish(&first, Moment::now(), &deny, true));
    // A reader finds the tick of the bucket's clock less closely on a busy machine, and this makes up for all of that.
    std::thread::sleep(Duration::from_secs(1));
    let began = Moment::now();
    std::thread::sleep(Duration::from_millis(1200));
    assert!(publish(&second, began, &more, true));
}

#[test]
fn a_commit_that_its_writer_could_not_date_fails_one_job_and_not_the_next() {
    let (dir, [deny, routine]) = (tempfile::tempdir().unwrap(), versions());
    let ([first, second], bucket) = pair(dir.path());
    let began = Moment::now();
    bucket.writes_left.store(1, Ordering::Relaxed);
    assert!(publish(&first, Moment::now(), &deny, true));
    bucket.writes_left.store(u32::MAX, Ordering::Relaxed);
    assert!(!publish(&second, began, &routine, false));
    assert!(publish(&second, Moment::now(), &routine, false));
}

#[test]
fn a_bucket_that_lacks_a_decision_which_it_once_had_was_set_back_whatever_has_been_written_since() {
    let (dir, [old, lost]) = (tempfile::tempdir().unwrap(), versions());
    let ([first, runner], _) = pair(dir.path());
    assert!(publish(&runner, Moment::now(), &old, false));
    let backup = std::fs::read(dir.path().join("catalog")).unwrap();
    assert!(publish(&first, Moment::now(), &lost, true));
    std::fs::write(dir.path().join("catalog"), backup).unwrap();
    (0..5).for_each(|_| drop(runner.heartbeat(START).unwrap()));
    assert!(!runner.status().unwrap().is_restored && first.status().unwrap().is_restored);
}

#[test]
fn a_writer_that_is_slower_than_the_heartbeats_gets_its_turn_and_gives_it_back() {
    let (dir, [deny, _]) = (tempfile::tempdir().unwrap(), versions());
    let ([daemon, runner], bucket) = pair(dir.path());
    let (feed, mut uptime) = (Feed::new(daemon), Uptime::default());
    *bucket.meanwhile.lock().unwrap() = Box::new({
        let feed = Feed::new(feed.issuer().clone());
        move || {
            std::thread::sleep(Duration::from_millis(250));
            uptime = uptime + HEARTBEAT_PERIOD_US;
            feed.heartbeat(Now { uptime, wall_ms: 0, wall_trusted: true }).unwrap();
        }
    });
    assert!(publish(&runner, Moment::now(), &deny, true));
    *bucket.meanwhile.lock().unwrap() = Box::new(|| ());
    let ended = Moment::now();
    while feed.heartbeat(Now { uptime: feed.due_at(), wall_ms: 0, wall_trusted: true }).unwrap().is_none() {
        assert!(ended.elapsed() < Duration::from_secs(30), "the turn was left to expire");
    }
}

#[test]
fn a_job_fails_for_a_revocation_that_came_since_it_began_although_the_buckets_clock_then_steps() {
    let (dir, [deny, routine]) = (tempfile::tempdir().unwrap(), versions());
    let ([first, second], bucket) = pair(dir.path());
    let began = Moment::now();
    assert!(publish(&first, Moment::now(), &deny, true));
    bucket.stepped_s.store(600, Ordering::Relaxed);
    assert!(!publish(&second, began, &routine, false));
    assert!(publish(&second, Moment::now(), &routine, false), "it works when it is run again");
}

#[test]
fn a_machine_with_a_slow_clock_signs_above_what_a_restored_bucket_has_forgotten() {
    let (dir, [deny, routine]) = (tempfile::tempdir().unwrap(), versions());
    let ([first, second], _) = pair(dir.path());
    let slow = Timestamp(START.0 - 30_000);
    first.publish(&class("list"), routine.clone(), false, START).unwrap();
    let backup = std::fs::read(dir.path().join("catalog")).unwrap();
    let forgotten = first.publish(&class("list"), deny, true, slow).unwrap().release.version;
    std::fs::write(dir.path().join("catalog"), backup).unwrap();
    assert!(second.publish(&class("list"), routine, false, slow).unwrap().release.version > forgotten);
}

#[test]
fn a_machine_whose_swaps_have_failed_does_not_ask_for_the_turn() {
    let (dir, [deny, _]) = (tempfile::tempdir().unwrap(), versions());
    let ([_, runner], bucket) = pair(dir.path());
    bucket.writes_left.store(0, Ordering::Relaxed);
    runner.publish(&class("list"), deny.clone(), true, START).unwrap_err();
    bucket.writes_left.store(1, Ordering::Relaxed);
    let turn = dir.path().join("turn");
    *bucket.meanwhile.lock().unwrap() = Box::new(move || {
        std::thread::sleep(Duration::from_secs(7));
        assert!(!turn.exists());
    });
    assert!(publish(&runner, Moment::now(), &deny, true));
}

#[test]
fn a_heartbeat_waits_for_a_writer_for_five_minutes_at_most() {
    let dir = tempfile::tempdir().unwrap();
    let ([daemon, _], bucket) = pair(dir.path());
    let feed = Feed::new(daemon);
    let signs_at = |seconds: u64| {
        let expiry_s = START.0 / 100 + bucket.born.elapsed().as_secs() + 40;
        std::fs::write(dir.path().join("turn"), format!("{expiry_s}000000")).unwrap();
        feed.heartbeat(Now { uptime: Uptime(seconds * 1_000_000), wall_ms: 0, wall_trusted: true }).unwrap().is_some()
    };
    assert_eq!([0, 290, 300, 360].map(signs_at), [false, false, true, false]);
}

#[test]
fn a_decision_that_may_have_come_after_the_start_holds_up_every_bundle_but_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let (([issuer, _], _), [first, second, other]) = (pair(dir.path()), versions());
    let decide = |content: &Content, urgent| {
        let decision = Decision { content: content.clone(), urgent, now: START };
        issuer.decide(issuer.begin(&class("list"))?, &decision, &|_| ())
    };
    let earlier = Content::Earlier(decide(&Content::Bundle(first), false).unwrap().release.version);
    for (content, urgent) in [(Content::Bundle(second), false), (earlier, true), (Content::Nothing, false)] {
        let began = Moment::now();
        let unseen = decide(&content, urgent).unwrap();
        let decision = Decision { content, urgent, now: START };
        let again = issuer.decide(issuer.begin_at(&class("list"), began).unwrap(), &decision, &|_| ()).unwrap();
        assert_eq!(again.release.sha256, unseen.release.sha256);
        assert!(!publish(&issuer, began, &other, urgent));
    }
}

/// Starts a routine job, and gives it the time to end. One that gives way, or is slow, is left running.
fn race(issuer: &Issuer, name: &str, jobs: &Mutex<Vec<JoinHandle<()>>>) {
    let (issuer, name, (running, ended)) = (issuer.clone(), class(name), mpsc::channel::<()>());
    let mut jobs = jobs.lock().unwrap();
    let bundle = noise(jobs.len() as u64, 100);
    jobs.push(thread::spawn(move || drop((issuer.publish(&name, bundle, false, START), running))));
    let _ = ended.recv_timeout(Duration::from_secs(3));
}

#[test]
fn a_revocation_that_is_slower_to_build_than_the_jobs_of_its_class_is_not_built_for_ever() {
    let (rig, [deny, _], jobs) = (Rig::new(1), versions(), Mutex::new(Vec::new()));
    let decision = Decision { content: Content::Bundle(deny), urgent: true, now: START };
    let slowly = |stage| {
        if stage == Stage::Signing {
            assert!(jobs.lock().unwrap().len() < 10, "it starves");
            race(&rig.issuer, "list", &jobs);
        }
    };
    rig.issuer.decide(rig.issuer.begin(&class("list")).unwrap(), &decision, &slowly).unwrap();
    jobs.into_inner().unwrap().into_iter().for_each(|job| job.join().unwrap());
}

#[test]
fn a_job_that_is_slower_to_commit_than_those_of_another_class_gets_its_turn() {
    let (dir, [bundle, _], jobs) = (tempfile::tempdir().unwrap(), versions(), Arc::new(Mutex::new(Vec::new())));
    let ([issuer, _], bucket) = pair(dir.path());
    let (other, others, slow) = (issuer.clone(), jobs.clone(), thread::current().id());
    *bucket.meanwhile.lock().unwrap() = Box::new(move || {
        if thread::current().id() == slow {
            assert!(others.lock().unwrap().len() < 20, "it starves");
            race(&other, "other", &others);
        }
    });
    assert!(publish(&issuer, Moment::now(), &bundle, false));
    jobs.lock().unwrap().drain(..).for_each(|job| job.join().unwrap());
}
