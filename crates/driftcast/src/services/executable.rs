//! Whether the kernel could start a program, told without starting it.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use elf::abi::{ELFMAGIC, EM_386, EM_AARCH64, EM_ARM, EM_X86_64, ET_DYN, ET_EXEC, PT_INTERP};
use elf::{ElfStream, endian::AnyEndian};

/// How much of a script the kernel reads for its `#!` line, and how many scripts it lets be interpreters.
const FIRST_LINE_BYTES: u64 = 256;
const MAX_INTERPRETERS: u32 = 4;
const MAX_PATH_BYTES: u64 = 4_096;

pub fn check(name: &Path, dir: &Path) -> Result<()> {
    find(name, dir, MAX_INTERPRETERS)
}

fn find(name: &Path, dir: &Path, interpreters_left: u32) -> Result<()> {
    let shown = name.to_string_lossy().escape_debug().to_string();
    let path = which::which_in(name, std::env::var_os("PATH"), dir);
    let path = path.map_err(|_| anyhow!("{shown} is missing or not executable"))?;
    // A program may be executable and not readable.
    let (Ok(file), mut start) = (File::open(path), Vec::new()) else { return Ok(()) };
    (&file).take(FIRST_LINE_BYTES).read_to_end(&mut start)?;
    if start.starts_with(&ELFMAGIC) {
        return check_machine_code(&file, dir).context(shown);
    }
    let script = start.strip_prefix(b"#!").with_context(|| format!("{shown} does not start with a #! line"))?;
    let line = script.split(|byte| *byte == b'\n').next().unwrap_or_default();
    ensure!(!line.ends_with(b"\r"), "{shown} has Windows line ends");
    ensure!(interpreters_left > 0, "{shown} is one script too many as an interpreter");
    // The kernel passes all that follows the interpreter as one argument.
    let (interpreter, argument) = first_word(line);
    ensure!(!interpreter.is_empty(), "the #! line of {shown} is empty");
    let check = |name: &Path| find(name, dir, interpreters_left - 1).with_context(|| format!("the #! line of {shown}"));
    check(&dir.join(as_path(interpreter)))?;
    let program = argument.strip_prefix(b"-S").map_or(argument, |words| first_word(words).0);
    let is_name = !program.is_empty() && !program.starts_with(b"-") && !program.iter().any(|it| b"=$'\"".contains(it));
    if as_path(interpreter).ends_with("env") && is_name { check(as_path(program)) } else { Ok(()) }
}

fn check_machine_code(file: &File, dir: &Path) -> Result<()> {
    let program = ElfStream::<AnyEndian, _>::open_stream(file).context("it is damaged")?;
    ensure!([ET_EXEC, ET_DYN].contains(&program.ehdr.e_type), "it is not a program");
    if let Ok(own) = File::open("/proc/self/exe") {
        // A processor may run the 32-bit programs of its family.
        let family = |machine| match machine {
            EM_386 => EM_X86_64,
            EM_ARM => EM_AARCH64,
            other => other,
        };
        let own = ElfStream::<AnyEndian, _>::open_stream(own)?.ehdr.e_machine;
        ensure!(family(program.ehdr.e_machine) == family(own), "it is for another processor");
    }
    let Some(loader) = program.segments().iter().find(|segment| segment.p_type == PT_INTERP) else { return Ok(()) };
    let mut name = vec![0; loader.p_filesz.min(MAX_PATH_BYTES) as usize];
    file.read_exact_at(&mut name, loader.p_offset).context("it is damaged")?;
    let loader = dir.join(as_path(name.split(|byte| *byte == 0).next().unwrap_or_default()));
    ensure!(loader.is_file(), "its loader {loader:?} is missing");
    Ok(())
}

/// With the rest.
fn first_word(text: &[u8]) -> (&[u8], &[u8]) {
    let text = text.trim_ascii();
    let (word, rest) = text.split_at(text.iter().position(|byte| b" \t".contains(byte)).unwrap_or(text.len()));
    (word, rest.trim_ascii())
}

fn as_path(bytes: &[u8]) -> &Path {
    OsStr::from_bytes(bytes).as_ref()
}
