//! A list's two files, and the steps between their versions.

use driftcast_core::patch::list::{self, Editor, Id, ListFile};
use driftcast_core::{Bytes, patch};

use super::{Edit, edited, input};

pub fn lists(data: &[u8]) {
    let (texts, file_damage, step_damage, form): (Vec<String>, Vec<Edit>, Vec<Edit>, u8) = input(data);
    let spellings =
        |number: u32| [format!("4000{number:012}"), format!("{:032x}", number * 77), format!("badge {number}")];
    let known: Vec<Id> = (0..100).flat_map(spellings).filter_map(|text| text.parse().ok()).collect();
    let given: Vec<Id> = texts.iter().filter_map(|text| text.parse().ok()).collect();
    let mut editor = Editor::open(list::create(known.clone(), 1000)).unwrap();
    let old = editor.files().base.clone();
    editor.urgent(&given, &known[..5]);
    editor.routine(&[], &known[5..9], 2000);
    assert!(given.iter().all(|id| editor.contains(id) != known[5..9].contains(id)));

    let files = [&editor.files().base, &editor.files().urgent].map(|file| Bytes::from(edited(file, &file_damage)));
    let [base, urgent] = files.each_ref().map(|file| ListFile::open(file.clone().into()).ok());
    for id in known.iter().chain(&given) {
        list::look_up(id, base.as_ref(), urgent.as_ref());
    }
    base.zip(urgent).iter().flat_map(|(base, urgent)| list::ids(base, urgent).take(10_000)).for_each(drop);

    // The three forms that append, fold, and patch lines.
    let records = edited(&list::diff(&old, &editor.files().base)[1..], &step_damage);
    let step = [&[10 + form % 3], &records[..]].concat();
    for old in [&files[0][..], b"4000\nbadge 5\nzebra\n"] {
        patch::memory_to_apply(old.len(), &step, 50_000);
        let new = patch::apply_all(old.to_vec().into(), &[&step, &step], 50_000).unwrap_or_default();
        assert!(new.len() <= 50_000);
        if list::is_step(&step) && !new.is_empty() {
            let lazy = list::apply_lazily(Bytes::from(old.to_vec()).into(), &[&step, &step], new.len() as u64);
            assert_eq!(lazy.unwrap().to_bytes().unwrap(), new);
        }
    }
}
