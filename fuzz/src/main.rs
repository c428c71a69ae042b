//! Runs the target named by `FUZZ_TARGET` under libFuzzer, with its seeds put in `FUZZ_CORPUS`. With an
//! empty name it lists the targets. `fuzz/run` builds and starts it.

#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;
use std::{env, fs, process};

use tidewater_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        println!("{}", TARGETS.map(|target| target.name).join(" "));
        process::exit(if name.is_empty() { 0 } else { 2 })
    })
});

fn plant_seeds(target: &Target) {
    let Some(corpus) = env::var_os("FUZZ_CORPUS").map(PathBuf::from) else { return };
    for (number, seed) in (target.seeds)().into_iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).expect("the corpus is a writable folder");
    }
}

libfuzzer_sys::fuzz_target!(init: plant_seeds(&TARGET), |bytes: &[u8]| {
    (TARGET.check)(bytes);
});
