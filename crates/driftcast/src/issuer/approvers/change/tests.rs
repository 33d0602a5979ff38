use std::io::Write;

use super::*;

fn shown(present: impl AsRef<[u8]>, proposed: impl AsRef<[u8]>) -> String {
    describe(present.as_ref(), proposed.as_ref()).join("\n")
}

fn tar(files: &[(&str, &str)]) -> Vec<u8> {
    let mut tar = tar::Builder::new(Vec::new());
    for (path, text) in files {
        let mut header = tar::Header::new_gnu();
        header.set_size(text.len() as u64);
        header.set_mode(0o644);
        tar.append_data(&mut header, path, text.as_bytes()).unwrap();
    }
    tar.into_inner().unwrap()
}

fn gzip(bytes: Vec<u8>) -> Vec<u8> {
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(&bytes).unwrap();
    gzip.finish().unwrap()
}

#[test]
fn an_opa_bundle_is_compared_file_by_file_and_a_long_line_piece_by_piece() {
    let ids = |skipped| format!("{:?}", (0..500).filter(|id| *id != skipped).collect::<Vec<_>>());
    let bundle = |skipped, rule| gzip(tar(&[(".manifest", "{}"), ("data.json", &ids(skipped)), ("a.rego", rule)]));
    let text = shown(bundle(999, "allow := false\n"), bundle(17, "allow := true\n"));
    assert!(
        text.starts_with("changed: \"a.rego\"\n- allow := false\n+ allow := true\nchanged: \"data.json\"\n"),
        "{text}"
    );
    assert!(text.contains("\n-  17, \\\n") && text.lines().count() == 11, "{text}");
}

#[test]
fn no_byte_of_a_bundle_can_move_the_cursor_or_turn_a_line_round() {
    let text = shown("deny 1\n", "allow all\r\x1b[2K\u{202e}\u{200b}\u{9b}deny é\n");
    let (text, spelt) = text.split_once("\nCAUTION: that line is not all ASCII: ").unwrap();
    assert_eq!(spelt, r"allow all\r\u{1b}[2K\u{202e}\u{200b}\u{9b}deny \u{e9}");
    assert_eq!(text, "changed: the bundle\n- deny 1\n+ allow all\\r\\u{1b}[2K\\u{202e}\\u{200b}\\u{9b}deny é");
}

#[test]
fn nothing_hides_in_a_second_file_of_one_name_in_the_order_of_files_or_after_an_archive() {
    let (a, b, hidden) = (("a", "deny\n"), ("b", "deny\n"), ("a", "allow\n"));
    for proposed in [tar(&[hidden, a, b]), tar(&[a, b, hidden]), [tar(&[a, b]), tar(&[hidden])].concat()] {
        assert!(shown(tar(&[a, b]), proposed).contains("allow"));
    }
    assert!(shown(tar(&[a, b]), tar(&[b, a])).starts_with("changed: the list of files"));
    assert_eq!(shown(tar(&[a, b]), gzip(tar(&[a, b]))), "the files are the same, and only their packing differs");
}

#[test]
fn what_cannot_be_shown_is_named() {
    assert!(shown([0xff, 1], [0xff, 2]).contains("CAUTION: it is not text"));
    let padded = "# nothing\n".repeat(MAX_SHOWN_LINES) + "allow all\n";
    assert!(shown("", padded).ends_with("CAUTION: 2 more lines are not shown; read them with --extract DIR"));
}

#[test]
fn a_blank_a_trailing_space_and_a_look_alike_are_spelt_out() {
    assert!(shown("", "deny 17\u{3164}\n").contains(r"+ deny 17\u{3164}"));
    assert!(shown("", "deny 17 \t\n").ends_with(r"+ deny 17\u{20}\u{9}"));
    assert!(shown("", "d\u{435}ny 17\n").ends_with(r"not all ASCII: d\u{435}ny 17"));
    assert!(!shown("Zürich\n", "Zürich\nBern\n").contains("CAUTION"));
}

/// One header with its content, and no end of the archive.
fn block(kind: u8, name: &str, content: impl AsRef<[u8]>, edit: fn(&mut [u8; 512])) -> Vec<u8> {
    let (mut header, content) = (tar::Header::new_ustar(), content.as_ref());
    header.set_path(name).unwrap();
    header.set_entry_type(tar::EntryType::new(kind));
    header.set_size(content.len() as u64);
    edit(header.as_mut_bytes());
    header.set_cksum();
    [header.as_bytes(), content, &vec![0; content.len().wrapping_neg() % 512]].concat()
}

#[test]
fn an_archive_that_readers_may_take_differently_is_shown_as_opa_reads_it_with_a_caution() {
    let extension = |kind, body: &str| block(kind, "extension", body, |_| ());
    let file = block(b'0', "a", "deny\n", |_| ());
    let after = |before: &[Vec<u8>]| shown(&file, [before.concat(), file.clone()].concat());
    for (text, change) in [
        (after(&[extension(b'x', "9 path=a\n9 path=b\n")]), "added: \"b\""),
        (after(&[extension(b'x', "9 path=a\n"), extension(b'x', "9 path=b\n")]), "added: \"b\""),
        (after(&[extension(b'L', "a\0"), extension(b'x', "9 path=b\n")]), "more than one name"),
        (after(&[extension(b'x', "9 size=5\n9 size=2\n")]), "+ de \\"),
        (after(&[extension(b'g', "9 path=b\n")]), "extension record"),
        (after(&[extension(b'x', "21 GNU.sparse.name=b\n")]), "extension record"),
        (after(&[block(b'5', "folder", block(b'0', "b", "allow\n", |_| ()), |_| ())]), "added: \"b\"\n+ allow"),
        (shown(&file, block(b'0', "a", "deny\n", |it| (it[263], it[345]) = (b'9', b'b'))), "added: \"b/a\""),
    ] {
        assert!(text.contains(change) && text.contains("CAUTION: the proposed archive"), "{text}");
    }
    let dated = after(&[extension(b'x', "13 mtime=1.5\n9 path=a\n")]);
    assert_eq!(dated, "the files are the same, and only their packing differs");
}
