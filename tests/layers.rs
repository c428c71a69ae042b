//! Dependencies run one way, as `docs/architecture.md` says.

use std::process::Command;

use serde_json::Value;

/// The folders of `crates/`. A crate may use those in its own, and in earlier ones.
const LAYERS: [&str; 9] =
    ["formats", "base", "rules", "core", "io", "upgrade", "clients", "roles", "testing"];

fn layer(path: &Value) -> Option<usize> {
    let inside = path.as_str()?.strip_prefix(concat!(env!("CARGO_MANIFEST_DIR"), "/crates/"))?;
    let folder = inside.split('/').next()?;
    Some(LAYERS.iter().position(|&it| it == folder).unwrap_or_else(|| panic!("crates/{folder} is no layer")))
}

#[test]
fn no_crate_uses_one_of_a_later_layer() {
    let output =
        Command::new(env!("CARGO")).args(["metadata", "--no-deps", "--format-version", "1"]).output();
    let metadata: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    let mut checked = 0;
    for package in metadata["packages"].as_array().unwrap() {
        let Some(own) = layer(&package["manifest_path"]) else { continue };
        for dependency in package["dependencies"].as_array().unwrap().iter().filter(|it| it["kind"] != "dev")
        {
            let Some(used) = layer(&dependency["path"]) else { continue };
            assert!(used <= own, "{} uses {}", package["name"], dependency["name"]);
            checked += 1;
        }
    }
    assert!(checked > 50, "only {checked} dependencies were found");
}
