//! The guards refuse real keys as real tools write them, and pass what only looks like one.

use std::io::Write;
use std::process::Command;

use super::*;

fn name(text: &str) -> ClassName {
    text.parse().unwrap()
}

fn verdict(class: &str, bundle: &[u8], previous_len: Option<u64>, allow: Allow) -> Result<(), Refusal> {
    let classes = ["revocations", "road-map", "road_map", "access"].map(name);
    check(&Candidate { class: &name(class), bundle, previous_len, classes: &classes }, allow)
}

fn search(bundle: &[u8]) -> Result<(), Refusal> {
    verdict("access", bundle, None, Allow::default())
}

/// Runs `script` in an empty directory, and returns the files that it leaves in `out`.
fn files_made_by(script: &str) -> Vec<(String, Vec<u8>)> {
    let dir = tempfile::tempdir().unwrap();
    let prelude = "mkdir -m 700 out gpg; export GNUPGHOME=$PWD/gpg; trap 'gpgconf --kill gpg-agent' EXIT
        openssl req -x509 -newkey rsa:2048 -nodes -keyout rsa -out cert -subj /CN=ca
        openssl ecparam -name prime256v1 -genkey -noout -out ec; openssl genpkey -algorithm ed25519 -out ed
        ssh-keygen -q -t ed25519 -N '' -f ssh
        gpg -q --batch --passphrase '' --quick-generate-key one@example.org ed25519
        gpg -q --batch --passphrase '' --quick-generate-key two@example.org rsa2048\n";
    let run = Command::new("bash").args(["-ec", &[prelude, script].concat()]).current_dir(&dir).output().unwrap();
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
    let paths = std::fs::read_dir(dir.path().join("out")).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.display().to_string(), std::fs::read(path).unwrap())).collect()
}

#[test]
#[ignore = "needs openssl, ssh-keygen, gpg and the archivers"]
fn a_private_key_is_refused_in_every_form_and_container() {
    let files = files_made_by(
        r#"cp rsa ec ed ssh out
        for key in rsa ec ed; do
            openssl pkey -in $key -outform der -out out/$key.der
            openssl pkcs8 -topk8 -nocrypt -in $key -outform der -out out/$key.p8
            openssl pkcs8 -topk8 -passout pass:x -in $key -outform der -out out/$key.locked.p8
            base64 out/$key.p8 >out/$key.b64
        done
        openssl rsa -in rsa -traditional -aes128 -passout pass:x -out out/locked.pem
        openssl rsa -in rsa -traditional -outform der -out out/pkcs1.der
        openssl pkcs12 -export -in cert -inkey rsa -passout pass:x -out out/pair.p12
        gpg --export-secret-keys one@ >out/one.gpg; gpg --export-secret-keys two@ >out/two.gpg
        gpg -a --export-secret-keys >out/keys.asc
        cat cert rsa >out/chain.pem; sed 's/$/\r/' ed >out/crlf; sed 's/^/    /' ec >out/yaml
        jq -Rs '{private_key: .}' rsa >out/account.json; iconv -t utf-16 ed >out/utf16
        echo "tls.key: $(base64 -w0 ec)" >out/secret.yaml; sed '1d;$d' ssh >out/unlabelled
        seq 20000 >list; tar cf out/plain.tar list out/two.gpg; tar cf keys.tar list ed
        for tool in gzip zstd xz bzip2 lz4; do $tool -c keys.tar >out/keys.tar.$tool; done
        (gzip -c list; gzip -c rsa) >out/members.gz
        zip -q out/keys.zip list rsa; zip -q0 out/stored.zip list out/rsa.der; zip -q - list ssh | cat >out/piped.zip
        7zr a out/keys.7z list ec; tar czf out/nested.tgz list out/keys.zip; base64 out/keys.tar.xz >out/xz.b64
        for order in le be; do iconv -t utf-16$order rsa >out/$order; done; tar czf out/wide.tgz list out/utf16
        zip -q0 out/wide.zip list out/utf16; zip -q0 out/gpg.zip list out/one.gpg; zstd --long=31 <keys.tar >out/long.zst
        for width in 32 60 70; do
            base64 -w$width out/pair.p12 >out/$width.b64; jq -Rs . out/$width.b64 >out/$width.json
            (echo a-label-of-some-odd-length-above-it; base64 -w$width out/keys.tar.xz) >out/$width.labelled
        done
        (echo; base64 ed) | sed 's/$/\r/' | jq -Rs . >out/crlf.json; base64 -w0 out/rsa.p8 | sed 's/+/\\u002B/g' >out/net.json
        for scheme in PBE-SHA1-3DES PBE-MD5-DES; do
            openssl pkcs8 -topk8 -provider default -provider legacy -v1 $scheme -passout pass:x -in ed -outform der -out out/$scheme
        done
        python3 -c 'import zipfile as z; a = z.ZipFile("out/lzma.zip", "w", z.ZIP_LZMA); a.write("list"); a.write("ed"); a.close()'
        for file in rsa ec ed out/ed.p8 out/pair.p12 out/account.json out/keys.tar.xz; do base64 -w8 $file >out/narrow.${file#*/}; done
        for file in out/ed.p8 out/rsa.der out/account.json out/secret.yaml out/utf16; do python3 -m quopri $file >$file.qp; done
        lz4 -lc keys.tar >out/legacy.lz4; split -b 100 --filter 'gzip -c' out/keys.tar.bzip2 >out/parallel.gz"#,
    );
    assert_eq!(files.len(), 76);
    for (path, bytes) in files {
        assert!(matches!(search(&bytes), Err(Refusal::PrivateKey { .. })), "{path}");
        assert_eq!(verdict("access", &bytes, None, Allow { private_key: true, ..Allow::default() }), Ok(()));
    }
}

#[test]
#[ignore = "needs openssl, ssh-keygen, gpg and the archivers"]
fn certificates_revocation_lists_and_public_keys_pass() {
    let files = files_made_by(
        r#"cp cert ssh.pub out; openssl x509 -in cert -outform der -out out/cert.der
        for key in rsa ec ed; do
            openssl pkey -in $key -pubout -out out/$key.pub; openssl pkey -in $key -pubout -outform der -out out/$key.der
            openssl req -new -key $key -subj / -outform der -out out/$key.csr
        done
        printf '[ca]\ndefault_ca=c\n[c]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=1\ncrlnumber=number\n' >ca.cnf; touch index; echo 01 >number
        openssl ca -config ca.cnf -keyfile rsa -cert cert -revoke cert
        openssl ca -config ca.cnf -keyfile rsa -cert cert -gencrl -out out/crl.pem
        openssl ca -config ca.cnf -keyfile rsa -cert cert -gencrl -sigopt rsa_padding_mode:pss -out out/pss.crl
        openssl crl2pkcs7 -in out/crl.pem -certfile cert -outform der -out out/bundle.p7b
        openssl pkcs12 -export -nokeys -in cert -passout pass:x -out out/truststore.p12
        ssh-keygen -qk -f out/krl ssh.pub; gpg --export >out/public.gpg; gpg -a --export >out/public.asc
        for tool in gzip zstd xz bzip2 lz4; do seq 300000 | $tool -c >out/list.$tool; done; seq 300000 | lz4 -lc >out/legacy
        zip -q out/plain.zip cert out/list.xz; zip -qP secret out/locked.zip rsa; 7zr a out/plain.7z cert out/list.gzip
        python3 -c 'import zipfile as z; a = z.ZipFile("out/lzma.zip", "w", z.ZIP_LZMA); a.write("cert"); a.close()'
        7zr a -psecret out/locked.7z rsa; 7zr a -psecret -mhe out/hidden.7z rsa
        base64 -w8 out/plain.zip >out/narrow; python3 -m quopri cert >out/cert.qp; base64 out/list.xz | python3 -m quopri >out/xz.qp
        cp /etc/ssl/certs/ca-certificates.crt out; tar czf all.tgz out; mv all.tgz out"#,
    );
    assert_eq!(files.len(), 36);
    for (path, bytes) in files {
        assert_eq!(search(&bytes), Ok(()), "{path}");
    }
}

#[test]
fn keys_in_text_formats_are_refused_and_text_about_keys_passes() {
    let secret = "q3Zr8LmW0xYb5TnC7uVd2KpG9sHf4JeA6iOo1RtXwEk";
    let digits = "0123456789abcdef".repeat(4);
    let keys = [
        format!(r#"{{"keys":[{{"kty":"OKP","crv":"Ed25519","d":"{secret}"}}]}}"#),
        format!("{{\n  \"d\": \"{secret}\",\n  \"kty\": \"EC\"\n}}"),
        format!("PuTTY-User-Key-File-3: ssh-ed25519\r\nPrivate-Lines: 1\r\n{secret}\r\n"),
        format!("[Interface]\nPrivateKey = {secret}=\n"),
        format!("AGE-SECRET-KEY-1{}", digits[..58].to_uppercase()),
        format!("untrusted comment: signify secret key\n{secret}\n"),
        format!("<InverseQ>{secret}</InverseQ><D>{secret}</D>"),
        format!("{{\n  \"format\": 1,\n  \"public\": \"{digits}\",\n  \"secret\": \"{digits}\"\n}}"),
    ];
    for text in keys {
        assert!(matches!(search(text.as_bytes()), Err(Refusal::PrivateKey { .. })), "{text}");
    }
    let harmless = [
        r#"deny if contains(input.body, "-----BEGIN RSA PRIVATE KEY-----")"#.into(),
        "-----BEGIN PRIVATE KEY-----\n...\n-----END PRIVATE KEY-----\nAGE-SECRET-KEY-1 openssh-key-v1".into(),
        format!("-----BEGIN PRIVATE KEY-----\n{}\n-----END PRIVATE KEY-----", "X".repeat(64)),
        format!("block:\n-----BEGIN OPENSSH PRIVATE KEY-----\n{digits}\n").replace("\n0", "\nsha256:0"),
        format!(r#"{{"keys":[{{"kty":"OKP","x":"{secret}"}}],"other":{{"d":"{secret}"}}}}"#),
        format!("[Peer]\nPublicKey = {secret}=\nPrivateKey = (hidden)"),
    ];
    for text in harmless {
        assert_eq!(search(text.as_bytes()), Ok(()), "{text}");
    }
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn key() -> Vec<u8> {
    [&b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"[..], &[7; 32], &[0; 999]].concat()
}

#[test]
fn a_key_is_found_wherever_the_pieces_of_a_long_stream_meet() {
    use base64::Engine;
    let mut noise = vec![0; 9_000_000];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    let zstd = |bytes: &[u8]| zstd::encode_all(bytes, 1).unwrap();
    let forms = |end: &[u8]| {
        let long = zstd(&[&noise, &zstd(&[end, &[0; 999]].concat())[..], &[0; 1 << 20]].concat());
        let long = [gzip(&[&noise, end].concat()), long];
        let text = base64::prelude::BASE64_STANDARD.encode(&long[0]);
        let wide = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        long.into_iter().chain([text.into(), wide]).map(|inner: Vec<u8>| zstd(&inner))
    };
    assert!(forms(b"harmless").all(|bundle| search(&bundle).is_ok()));
    let across = [1, 9, 47].map(|before| zstd(&[&vec![b'.'; (8 << 20) - before], &key()[..], &[0; 1 << 20]].concat()));
    for (index, bundle) in forms(&key()).chain(across).enumerate() {
        assert!(matches!(search(&bundle), Err(Refusal::PrivateKey { .. })), "form {index}");
    }
}

/// `content` in base64 lines of `width`, as various formats carry it.
fn carriers(content: &[u8], width: usize) -> Vec<String> {
    uneven_carriers(content, || width)
}

fn uneven_carriers(content: &[u8], mut width: impl FnMut() -> usize) -> Vec<String> {
    use base64::Engine;
    let text = base64::prelude::BASE64_STANDARD.encode(content);
    let (mut lines, mut rest) = (Vec::new(), &text[..]);
    while !rest.is_empty() {
        let line;
        (line, rest) = rest.split_at(width().min(rest.len()));
        lines.push(line);
    }
    let forms = [
        ("", "\n", "\n"),
        ("", " ", ""),
        ("data: >\n  ", "\r\n  ", "\r\nname: x"),
        ("data: \"", "\\\n  ", "\""),
        ("{\"data\": [\n \"", "\",\n \"", "\"\n]}"),
        ("\"", "\\\\n", "\""),
        ("# ", "\n# ", "\n"),
        ("// ", "\n// ", "\n"),
        ("- ", "\n- ", "\n"),
        ("\"", "\" +\n    \"", "\";"),
    ];
    let mut all: Vec<_> = forms.iter().map(|(head, gap, foot)| format!("{head}{}{foot}", lines.join(gap))).collect();
    let plain = lines.join("\n");
    let escaped = |escape: fn(u8) -> String| {
        "+/=\n".bytes().fold(plain.clone(), |text, special| text.replace(char::from(special), &escape(special)))
    };
    all.extend([
        escaped(|it| format!("%{it:02X}")),
        escaped(|it| format!("&#{it};")),
        escaped(|it| format!("\\u{it:04x}")),
    ]);
    if lines.len() > 2 {
        all.extend([format!("<l>{}</l>", lines.join("</l>\n<l>")), format!("REM {}", lines.join("\nREM "))]);
    }
    all
}

/// It is one block, so none of it is seen unless all of it is.
fn bzip2(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn a_key_in_base64_is_found_after_any_name_and_however_its_lines_are_parted() {
    for content in [key(), bzip2(&key())] {
        for text in
            [1, 2, 3, 4, 7, 8, 15, 16, 20, 57, 64, 76, 9999].into_iter().flat_map(|width| carriers(&content, width))
        {
            for name in ["", "d", "v1", "txt", "key_v1_", "secrets/Production/key"] {
                let text = format!("{name}{text}");
                assert!(matches!(search(text.as_bytes()), Err(Refusal::PrivateKey { .. })), "{text}");
            }
        }
    }
}

#[test]
fn a_key_in_uneven_lines_is_found_and_a_sound_archive_in_them_passes() {
    let mut rng = fastrand::Rng::with_seed(1);
    for widths in [1..4, 1..16, 7..9, 10..21].iter().cycle().take(80) {
        let (mut bare, mut noise) = (key()[..48].to_vec(), [0; 120]);
        rng.fill(&mut bare[16..]);
        rng.fill(&mut noise);
        for text in [bzip2(&bare), bare].iter().flat_map(|it| uneven_carriers(it, || rng.usize(widths.clone()))) {
            assert!(search(text.as_bytes()).is_err(), "{text}");
        }
        for text in uneven_carriers(&bzip2(&noise), || rng.usize(widths.start..widths.end.min(16))) {
            assert_eq!(search(text.as_bytes()), Ok(()), "{text}");
        }
    }
}

#[test]
fn a_key_is_found_and_a_sound_archive_passes_whatever_white_space_ends_their_lines() {
    let mut rng = fastrand::Rng::with_seed(1);
    for width in [1, 4, 12, 15, 20, 64].into_iter().cycle().take(60) {
        let (mut bare, mut noise) = (key()[..48].to_vec(), [0; 120]);
        rng.fill(&mut bare[16..]);
        rng.fill(&mut noise);
        for (content, is_key) in [(bzip2(&bare), true), (bare, true), (bzip2(&noise), false)] {
            // A backslash joins lines only if nothing follows it.
            for text in carriers(&content, width).into_iter().filter(|text| !text.contains("\\\n")) {
                let ragged = |line| format!("{line}{}", ["\n", " \n", "\t \n", "\r\n", "\n\n"][rng.usize(..5)]);
                let text: String = text.lines().map(ragged).collect();
                assert_eq!(search(text.as_bytes()).is_err(), is_key, "{text}");
            }
        }
    }
}

#[test]
fn a_sound_archive_in_base64_passes_whatever_its_last_line_and_a_cut_one_is_refused() {
    let mut noise = [0; 120];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    for packed in (10..noise.len()).map(|len| bzip2(&noise[..len])) {
        for text in [1, 4, 15, 20, 64, 76].into_iter().flat_map(|width| carriers(&packed, width)) {
            assert_eq!(search(text.as_bytes()), Ok(()), "{text}");
        }
    }
    for text in carriers(&bzip2(&noise)[..150], 76) {
        assert!(matches!(search(text.as_bytes()), Err(Refusal::Unopened(_))), "{text}");
    }
}

fn quoted_printable(content: &[u8], soft_break: &str) -> Vec<u8> {
    let quote = |byte: &u8| match byte {
        b'!'..=b'<' | b'>'..=b'~' => char::from(*byte).into(),
        _ => format!("={byte:02X}"),
    };
    let lines: Vec<String> = content.chunks(25).map(|line| line.iter().map(quote).collect()).collect();
    format!("Content-Type: text/plain; charset=utf-8\n\n{}\n", lines.join(soft_break)).into()
}

#[test]
fn text_that_passes_for_quoted_printable_costs_no_layer() {
    let wrap = |bytes: Vec<u8>, _| {
        let digits = base64::Engine::encode(&base64::engine::general_purpose::STANDARD, bytes);
        gzip(format!("# helm --set replicas=10\nkind: Secret\ndata:\n  ca: {digits}\n").as_bytes())
    };
    let nested = |content: Vec<u8>| (0..MAX_DEPTH / 2 - 1).fold(content, wrap);
    assert_eq!(search(&nested(b"Nothing secret. ".repeat(20))), Ok(()));
    assert!(matches!(search(&nested(key().to_vec())), Err(Refusal::PrivateKey { .. })));
    let endless = format!("{}={}", ".".repeat(40), "3D".repeat(9999));
    assert_eq!(search(endless.as_bytes()), Err(Refusal::Unsearchable));
}

#[test]
fn a_key_in_quoted_printable_is_found_and_what_only_looks_like_that_passes() {
    let forms = |content: &[u8]| [content.into(), bzip2(content), carriers(content, 64).remove(0).into()];
    for soft_break in ["=\n", "=\r\n", "= \r\n", "=\\r\\n"] {
        for text in forms(&key()).map(|it| quoted_printable(&it, soft_break)) {
            assert!(matches!(search(&text), Err(Refusal::PrivateKey { .. })), "{}", text.escape_ascii());
        }
        for text in forms(&[7; 999]).map(|it| quoted_printable(&it, soft_break)) {
            assert_eq!(search(&text), Ok(()), "{}", text.escape_ascii());
        }
    }
    let settings: String = (0..9999).map(|n| format!("limit{n}={n:04X}\nempty=\n")).collect();
    assert_eq!(search(settings.as_bytes()), Ok(()));
}

#[test]
fn a_list_of_ids_that_passes_for_one_run_of_base64_may_be_longer_than_any_member() {
    let line = format!("{:<250}\n", "q3Zr8LmW0xYb5TnC7uVd2K");
    let list = line.repeat(MAX_NESTED_BYTES / line.len() * 5 / 4);
    assert_eq!(search(&zstd::encode_all(list.as_bytes(), 1).unwrap()), Ok(()));
}

#[test]
fn what_cannot_be_opened_is_refused_and_a_signature_by_chance_is_not() {
    let member = |method: u8| [&b"PK\x03\x04\x15\0\0\0"[..], &[method], &[0; 17], b"\x01\0\0\0k", &[7; 99]].concat();
    let (packed, mut damaged) = (zstd::encode_all(&key()[..], 1).unwrap(), gzip(&key()));
    damaged[10] = 0xff;
    let in_tar = [&[0; 257][..], b"ustar", &[0; 250], &damaged].concat();
    assert_eq!(search(&[&[0; 512][..], &damaged].concat()), Ok(()));
    for bundle in [[&b"stub"[..], &member(9)].concat(), member(98), packed[..12].to_vec(), in_tar] {
        assert!(matches!(search(&bundle), Err(Refusal::Unopened(_))), "{bundle:?}");
    }
    assert_eq!(search(b"magic numbers: \x1f\x8b\x08\xff, \x28\xb5\x2f\xfd\xff\xff, \xfd7zXZ\0, PK\x03\x04"), Ok(()));
}

#[test]
fn a_refusal_says_where_the_key_is() {
    let key = key();
    let message = search(&zstd::encode_all(&gzip(&key)[..], 3).unwrap()).unwrap_err().to_string();
    assert!(message.contains("private key (PKCS#8, inside gzip"), "{message}");
}

#[test]
fn noise_passes_and_bombs_are_refused() {
    let mut noise = vec![0; 20_000_000];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    assert_eq!(search(&noise), Ok(()));
    let nested =
        |layers| (0..layers).fold(vec![b'.'; 1000], |bytes, _| zstd::encode_all(&gzip(&bytes)[..], 1).unwrap());
    assert_eq!(search(&nested(MAX_DEPTH / 2)), Ok(()));
    assert_eq!(search(&nested(MAX_DEPTH)), Err(Refusal::Unsearchable));
    assert_eq!(search(&b"..\x1f\x8b\x08\xff".repeat(300_000).split_off(1)), Err(Refusal::Unsearchable));
}

#[test]
fn an_empty_or_much_smaller_bundle_needs_a_flag() {
    let strict = |bundle: &[u8], previous_len| verdict("access", bundle, previous_len, Allow::default());
    for blank in ["", "\n", "\u{feff}\r\n"] {
        assert_eq!(strict(blank.as_bytes(), None), Err(Refusal::Empty(name("access"))));
    }
    for blank in [&b"\xff\xfe\r\0\n\0"[..], b"\xfe\xff", b"\0\n", b"\xff\xfe\0\0\n\0\0\0", &gzip(b""), &bzip2(b"\n")] {
        assert_eq!(strict(blank, None), Err(Refusal::Empty(name("access"))), "{blank:?}");
    }
    for short in [&b"\xff\xfe7\0"[..], &[0; 4], &gzip(b"7"), &[gzip(b""), gzip(b"7")].concat()] {
        assert_eq!(strict(short, None), Ok(()), "{short:?}");
    }
    assert_eq!(strict(&[b'a'; 100], Some(1000)), Ok(()));
    assert_eq!(strict(&[b'a'; 99], Some(1000)), Err(Refusal::Shrink { class: name("access"), from: 1000, to: 99 }));
    assert_eq!(verdict("access", b"", Some(1000), Allow { shrink: true, ..Allow::default() }), Ok(()));
}

#[test]
fn a_new_class_that_looks_like_an_old_one_needs_a_flag() {
    for class in ["Revocations", "revocation", "re-vocation", "roadmap", "ROAD.MAPS", "acces"] {
        assert!(matches!(verdict(class, b"x", None, Allow::default()), Err(Refusal::SimilarClass { .. })), "{class}");
        assert_eq!(verdict(class, b"x", None, Allow { similar_class: true, ..Allow::default() }), Ok(()));
    }
    for class in ["revocations", "road_map", "revocations2", "road-map-eu", "s"] {
        assert_eq!(verdict(class, b"x", None, Allow::default()), Ok(()), "{class}");
    }
}

#[test]
fn words_that_are_read_off_a_mask_are_those_that_are_sought_byte_by_byte() {
    let parts = ["A", "z9", "-", " ", "\n", "\0", "é", ";", "%2B", "%0A", "%", "&#43;", "&", r"\/", r"\\n", r"\u002f"];
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..5000 {
        let kinds = rng.usize(1..=parts.len());
        let text: String = (0..rng.usize(..300)).map(|_| parts[rng.usize(..kinds)]).collect();
        let next = |at| words::word_from(text.as_bytes(), at, usize::MAX);
        let sought = Vec::from_iter(std::iter::successors(next(0), |word| next(word.end)));
        assert_eq!(Vec::from_iter(words::words_from(text.as_bytes(), 0)), sought, "{text:?}");
    }
}
