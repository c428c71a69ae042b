//! The owners' dependencies run one way, which the compiler does not ask of a crate's modules.

use std::fs;
use std::path::Path;

/// Each may name only those before it, and none the whole engine.
const OWNERS: &str = "limits shortcuts store pipeline scope clock block incoming controls policy shares \
                      keys markets accounts access fences books risk";

fn code_under(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| code_under(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path.with_extension("rs")).unwrap(),
    }
}

#[test]
fn an_owner_knows_only_of_those_before_it() {
    let owners: Vec<&str> = OWNERS.split_whitespace().collect();
    for (place, owner) in owners.iter().enumerate() {
        let code = code_under(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(owner));
        for line in code.lines().filter(|line| !line.trim_start().starts_with("//")) {
            for path in line.split("crate::").skip(1) {
                let named = path.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap();
                assert!(owners[..=place].contains(&named), "{owner} must not know of this: {line}");
            }
        }
    }
}
