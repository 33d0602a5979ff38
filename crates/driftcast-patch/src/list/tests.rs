use std::collections::BTreeSet;

use bytes::Bytes;
use driftcast_base::hash::sha256;
use fastrand::Rng;
use proptest::prelude::*;

use super::id::Key;
use super::*;

const START_S: u64 = 1_800_000_000;

fn id(text: &str) -> Id {
    text.parse().unwrap()
}

fn hex_ids(rng: &mut Rng, count: usize) -> Vec<Id> {
    (0..count).map(|_| id(&format!("{:032x}", rng.u128(..)))).collect()
}

/// The same id for the same number, in one of several spellings.
fn mixed_id(number: u32) -> Id {
    let bits = Rng::with_seed(number.into()).u128(..);
    id(&match number % 5 {
        0 => format!("4000{number:012}"),
        1 => format!("urn:badge:depot-{}:{number}", number % 7),
        2 => format!("{:08X}-0000-4000-8000-{:012X}", bits as u32, bits >> 80),
        _ => format!("{bits:032x}"),
    })
}

fn open(bytes: &Bytes) -> ListFile {
    ListFile::open(bytes.clone().into()).unwrap()
}

proptest! {
    #[test]
    fn an_id_comes_back_from_its_key(
        text in "[0-9]{1,40}|[0-9a-f]{1,70}|[0-9A-F]{1,70}|[0-9a-fA-F]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[-0a]{36}|\\PC{1,40}"
    ) {
        if let Ok(id) = text.parse::<Id>() {
            prop_assert_eq!(Key::of(&id).to_id(), Ok(id));
        }
    }

    #[test]
    fn damage_to_a_file_or_a_step_never_panics(at: usize, byte: u8, cut: usize) {
        let mut editor = Editor::open(create((0..300).map(mixed_id), START_S)).unwrap();
        let old = editor.files().base.clone();
        editor.routine(&[mixed_id(500), mixed_id(505), mixed_id(501)], &[mixed_id(3)], START_S + 300);
        let damaged = |bytes: &[u8]| {
            let mut bytes = bytes[..bytes.len() - cut % 3].to_vec();
            let at = at % bytes.len();
            bytes[at] = byte;
            Bytes::from(bytes)
        };
        if let Ok(file) = ListFile::open(damaged(&editor.files().base).into()) {
            (0..300).for_each(|number| _ = look_up(&mixed_id(number), Some(&file), Some(&file)));
            ids(&file, &file).take(1000).for_each(drop);
        }
        let records = damaged(&editor.files().base[old.len()..]);
        for form in [crate::FORM_FOLD, crate::FORM_LINES] {
            let _ = crate::apply(&damaged(&old), &[&[form], &records[..]].concat(), 100_000);
        }
    }
}

#[test]
fn text_that_cannot_be_told_from_another_id_is_refused() {
    let refusals = ["", " a", "a\u{a0}", "a\r", "\u{feff}a", &"x".repeat(129)].map(|text| text.parse::<Id>().err());
    let padded = BadId::Padded;
    let expected =
        [BadId::Empty, padded, padded, BadId::Control('\r'), BadId::Control('\u{feff}'), BadId::TooLong(129)];
    assert_eq!(refusals, expected.map(Some));
    let editor = Editor::open(create(["ab12", "007", "é ü"].map(id), START_S)).unwrap();
    let found = ["ab12", "AB12", "007", "7", "07", "é ü"].map(|text| editor.contains(&id(text)));
    assert_eq!(found, [true, false, true, false, false, true]);
}

#[test]
fn golden_files_and_steps() {
    let mut editor =
        Editor::open(create(["4000123412341234", "4000123412341299", "ab12", "x y"].map(id), 1000)).unwrap();
    let first = editor.files().clone();
    editor.urgent(&[id("AB12")], &[id("x y")]);
    editor.routine(&[id("cd34")], &[], 1300);
    let body = |bytes: &[u8]| hex::encode(bytes.strip_prefix(b"driftcast list\n").unwrap());
    assert_eq!(body(&first.base), "00e8070302017820798f020500010e36174f0ce1f2e233a101ab12");
    assert_eq!(body(&editor.files().urgent), "e807e80700ff0201782079c101ab12");
    assert_eq!(hex::encode(diff(&first.base, &editor.files().base)), "0afdac02fe0100a101cd34c101ab12");
    let large = create((0..20_000).map(mixed_id), 1000).base;
    assert_eq!(hex::encode(&sha256(&large)[..8]), "0249ed1cb52c5909");
}

#[test]
fn a_batch_costs_little_more_than_its_random_bits() {
    let rng = &mut Rng::with_seed(1);
    let listed = hex_ids(rng, 100_000);
    let mut editor = Editor::open(create(listed.clone(), START_S)).unwrap();
    let mut step_bytes = |add: &[Id], remove: &[Id]| {
        let old = editor.files().base.clone();
        crate::log::encode_step(&diff(&old, &editor.routine(add, remove, START_S).base.unwrap())).len()
    };
    assert!(step_bytes(&hex_ids(rng, 30), &[]) <= 30 * 17);
    assert!(step_bytes(&[], &listed[..10]) <= 10 * 4);
    assert!(step_bytes(&hex_ids(rng, 10_000), &[]) <= 10_000 * 16, "this one folds");
}

#[test]
fn the_smallest_device_can_fold_a_mass_revocation_into_the_largest_list() {
    let mut editor = Editor::open(create([], START_S)).unwrap();
    let old = editor.files().base.clone();
    let cards = Vec::from_iter((0..200_000u64).map(|number| id(&format!("{:016}", number * 49_999_999_999))));
    let step = diff(&old, &editor.routine(&cards, &[], START_S).base.unwrap());
    assert!(memory_to_apply(&[&step], driftcast_base::MAX_BUNDLE_BYTES) <= driftcast_base::memory::SAFE_JOB_BYTES);
}

#[test]
fn a_page_that_changes_after_opening_is_not_believed() {
    struct Shared(std::sync::Arc<std::sync::Mutex<Vec<u8>>>);
    impl driftcast_base::ReadAt for Shared {
        fn read_at(&self, range: std::ops::Range<u64>) -> std::io::Result<Bytes> {
            Ok(Bytes::copy_from_slice(&self.0.lock().unwrap()[range.start as usize..range.end as usize]))
        }
    }
    let listed = hex_ids(&mut Rng::with_seed(2), 1000);
    let files = create(listed.clone(), START_S);
    let disk = std::sync::Arc::new(std::sync::Mutex::new(files.base.to_vec()));
    let base = ListFile::open(driftcast_base::Blob::in_file(Shared(disk.clone()), files.base.len() as u64)).unwrap();
    disk.lock().unwrap()[5000] ^= 1;
    let findings: Vec<_> = listed.iter().map(|id| look_up(id, Some(&base), Some(&open(&files.urgent)))).collect();
    let failed = Finding::Failed(Part::Base, ListError::Damaged);
    assert!(findings.contains(&failed) && findings.iter().all(|it| [Finding::Listed, failed].contains(it)));
}

/// A list's versions, each with the number of the change that made it.
struct History {
    bases: Vec<(usize, Bytes)>,
    urgents: Vec<(usize, Bytes)>,
    /// What was listed after each change.
    truths: Vec<BTreeSet<u32>>,
    /// The ids that each change added urgently.
    urgently: Vec<Vec<u32>>,
}

const POOL: u32 = 3000;

/// Ids come and go often, and days pass, so that bases are folded and the urgent file is trimmed.
fn history(seed: u64) -> History {
    let rng = &mut Rng::with_seed(seed);
    let mut truth: BTreeSet<_> = (0..POOL / 2).collect();
    let mut editor = Editor::open(create(truth.iter().copied().map(mixed_id), START_S)).unwrap();
    let Files { base, urgent } = editor.files().clone();
    let (bases, urgents) = (vec![(0, base)], vec![(0, urgent)]);
    let mut history = History { bases, urgents, truths: vec![truth.clone()], urgently: vec![Vec::new()] };
    for change in 1..40 {
        let mut some = |most| (0..rng.usize(..most)).map(|_| rng.u32(..POOL)).collect::<Vec<_>>();
        let (add, remove, is_urgent) = (some(500), some(400), rng.bool());
        truth.retain(|number| !remove.contains(number));
        truth.extend(&add);
        let [added, removed] = [&add, &remove].map(|numbers| Vec::from_iter(numbers.iter().copied().map(mixed_id)));
        let next = match is_urgent {
            true => Routine { base: None, urgent: editor.urgent(&added, &removed) },
            false => editor.routine(&added, &removed, START_S + change as u64 * 86_400),
        };
        assert!(is_urgent || !editor.has_unmerged());
        assert_eq!(BTreeSet::from_iter(editor.ids()), truth.iter().copied().map(mixed_id).collect());
        history.bases.extend(next.base.map(|base| (change, base)));
        history.urgents.extend(next.urgent.map(|urgent| (change, urgent)));
        history.truths.push(truth.clone());
        history.urgently.push(if is_urgent { add } else { Vec::new() });
        editor = Editor::open(editor.files().clone()).unwrap();
    }
    history
}

#[test]
fn every_pair_of_versions_answers_truly() {
    let (mut too_old, ids) = (0, Vec::from_iter((0..POOL).step_by(7).map(|number| (number, mixed_id(number)))));
    for History { bases, urgents, truths, urgently } in (0..3).map(history) {
        let opened = |versions: &[(usize, Bytes)]| Vec::from_iter(versions.iter().map(|(at, it)| (*at, open(it))));
        let (bases, urgents) = (opened(&bases), opened(&urgents));
        for ((base_at, base), (urgent_at, urgent)) in bases.iter().flat_map(|b| urgents.iter().map(move |u| (b, u))) {
            let (older, newer) = (*base_at.min(urgent_at), *base_at.max(urgent_at));
            for (number, id) in &ids {
                let was_listed = |at: usize| truths[at].contains(number);
                let is_owed = |at: usize| urgently[at].contains(number) && (at..=newer).all(was_listed);
                match look_up(id, Some(base), Some(urgent)) {
                    Finding::Listed => assert!((older..=newer).any(was_listed)),
                    Finding::Clear => {
                        assert!(!(*base_at..=newer).all(was_listed), "the base lists {id}, and it has stayed");
                        assert!(!(0..=*urgent_at).any(is_owed), "{id} was added urgently, and has stayed");
                    }
                    finding => {
                        assert_eq!(finding, Finding::BaseTooOld);
                        assert!(base_at + 8 < *urgent_at, "a base of eight days ago must do");
                        too_old += 1;
                    }
                }
                for finding in [look_up(id, None, Some(urgent)), look_up(id, Some(base), None)] {
                    assert!(matches!(finding, Finding::Listed | Finding::Missing(_)));
                }
            }
        }
    }
    assert!(too_old > 0, "no urgent file was trimmed");
}

#[test]
fn steps_lead_from_every_version_to_the_last() {
    let History { bases, urgents, .. } = history(5);
    for (versions, is_base) in [(bases, true), (urgents, false)] {
        let steps: Vec<_> = versions.windows(2).map(|pair| diff(&pair[0].1, &pair[1].1)).collect();
        let steps: Vec<_> = steps.iter().map(Vec::as_slice).collect();
        assert!(steps.iter().filter(|step| appended(&[step]).is_none()).count() >= 2);
        let last = &versions[versions.len() - 1].1;
        for (from, (_, old)) in versions.iter().enumerate() {
            assert_eq!(&crate::apply_all(old.clone(), &steps[from..], last.len()).unwrap(), last);
            if is_base {
                assert!(steps.iter().all(|step| is_step(step)));
                let lazy = apply_lazily(old.clone().into(), &steps[from..], last.len() as u64).unwrap();
                assert_eq!(lazy.slice(900..1000).to_bytes().unwrap(), last[900..1000]);
                assert_eq!((lazy.sha256().unwrap(), &lazy.to_bytes().unwrap()), (sha256(last), last));
            }
        }
    }
}

#[test]
fn an_urgent_addition_outlives_a_base_that_was_made_apart() {
    let mut here = Editor::open(create([id("old")], START_S)).unwrap();
    let mut there = here.clone();
    let urgent = here.urgent(&[id("stolen")], &[]).unwrap();
    let apart = there.routine(&[id("other")], &[], START_S + 300).base.unwrap();
    let mut merged = Editor::open(Files { base: apart.clone(), urgent }).unwrap();
    assert!(merged.contains(&id("stolen")) && merged.has_unmerged());
    let rng = &mut Rng::with_seed(3);
    for day in 1..30 {
        merged.routine(&[], &[], START_S + day * 86_400);
        let urgent = open(&merged.urgent(&hex_ids(rng, 300), &[]).unwrap());
        assert!(merged.contains(&id("stolen")));
        assert_ne!(look_up(&id("stolen"), Some(&open(&apart)), Some(&urgent)), Finding::Clear);
    }
    assert!(merged.files().urgent.len() < 60_000);
}

#[test]
fn a_batch_whose_base_alone_was_published_is_finished_by_the_urgent_file() {
    let mut editor = Editor::open(create([], START_S)).unwrap();
    let urgent = editor.urgent(&[id("found")], &[]).unwrap();
    let base = editor.routine(&[id("lost")], &[id("found")], START_S + 300).base.unwrap();
    let mut editor = Editor::open(Files { base, urgent }).unwrap();
    let again = editor.routine(&[id("lost")], &[id("found")], START_S + 600);
    assert!(again.base.is_none() && again.urgent.is_some());
    assert_eq!((Vec::from_iter(editor.ids()), editor.demand_base()), (vec![id("lost")], None));
}

#[test]
fn an_id_that_comes_back_before_the_base_has_lost_it_stays() {
    let mut editor = Editor::open(create([id("card")], START_S)).unwrap();
    editor.urgent(&[], &[id("card")]);
    editor.routine(&[id("card")], &[], START_S);
    editor.routine(&[], &[], START_S);
    assert!(editor.contains(&id("card")));
}

#[test]
fn a_text_file_of_sorted_ids_is_patched_by_its_ids() {
    let rng = &mut Rng::with_seed(4);
    let (kept, gone, new) = (hex_ids(rng, 2000), hex_ids(rng, 2), hex_ids(rng, 20));
    for end in ["\n", "\r\n"] {
        let text = |more: &[Id]| {
            let lines = BTreeSet::from_iter(kept.iter().chain(more)).into_iter().map(|id| format!("{id}{end}"));
            format!("# Revoked cards{end}{}", lines.collect::<String>()).into_bytes()
        };
        let patch = crate::diff_lines(&text(&gone), &text(&new)).unwrap();
        assert!(patch.len() <= 20 * 16 + 2 * 2 + 6, "{}", patch.len());
        assert_eq!(crate::apply(&text(&gone), &patch, 1 << 20), Ok(text(&new)));
    }
    assert_eq!(crate::diff_lines(b"a\nb\n", b"a\nb"), None);
}
