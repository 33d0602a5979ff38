//! Measures patches between successive files of each folder given, checking every result, beside those of `bsdiff`
//! and `zstd -19 --patch-from`. It fails if a patch is over 1.5 times the better of those.
//! `bench/patch_corpus.py` writes such folders.

use std::error::Error;
use std::path::Path;
use std::process::Command;
use std::time::Instant;
use std::{fs, io};

use driftcast_core::patch;

const COLUMNS: [&str; 7] = ["patch B", "bsdiff B", "zstd B", "diff ms", "apply ms", "whole B", "compress ms"];

fn main() -> Result<(), Box<dyn Error>> {
    println!("{:18}{}", "medians", COLUMNS.map(|column| format!("{column:>12}")).concat());
    let mut worst: f64 = 0.0;
    for folder in std::env::args().skip(1) {
        let mut paths = fs::read_dir(&folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.sort();
        let mut rows = paths.windows(2).map(|pair| measure(&pair[0], &pair[1])).collect::<Result<Vec<_>, _>>()?;
        if rows.is_empty() {
            return Err(format!("{folder} needs at least two versions").into());
        }
        worst = rows.iter().map(|row| row[0] as f64 / row[1].min(row[2]) as f64).fold(worst, f64::max);
        let medians = (0..COLUMNS.len()).map(|column| {
            rows.sort_by_key(|row| row[column]);
            format!("{:12}", rows[rows.len() / 2][column])
        });
        println!("{:18}{}", folder.rsplit('/').next().unwrap_or_default(), medians.collect::<String>());
    }
    println!("the worst patch is {worst:.2} times its better rival");
    if worst > 1.5 { Err("that is over 1.5".into()) } else { Ok(()) }
}

fn measure(old_path: &Path, new_path: &Path) -> Result<[usize; COLUMNS.len()], Box<dyn Error>> {
    let (old, new) = (fs::read(old_path)?, fs::read(new_path)?);
    let (bytes, diff_ms) = timed(|| patch::diff(&old, &new));
    let (rebuilt, apply_ms) = timed(|| patch::apply(&old, &bytes, new.len()));
    assert!(rebuilt? == new, "the patch gave wrong bytes for {}", new_path.display());
    let (whole, compress_ms) = timed(|| patch::compress(&new));
    assert!(patch::decompress(&whole, new.len())? == new, "wrong bytes for {}", new_path.display());

    let out = std::env::temp_dir().join(format!("driftcast-rival-{}", std::process::id()));
    let size = |command: &mut Command| -> Result<usize, Box<dyn Error>> {
        command.arg(&out).output().map_err(|error| format!("{command:?}: {error}"))?;
        let len = fs::metadata(&out)?.len() as usize;
        fs::remove_file(&out)?;
        Ok(len)
    };
    let bsdiff = size(Command::new("bsdiff").args([old_path, new_path]))?;
    let zstd = size(Command::new("zstd").args(["-19", "--patch-from"]).args([old_path, new_path]).arg("-o"))?;
    Ok([bytes.len(), bsdiff, zstd, diff_ms, apply_ms, whole.len(), compress_ms])
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let start = Instant::now();
    (work(), start.elapsed().as_millis() as usize)
}
