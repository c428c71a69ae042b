//! A frozen engine's blocks have been served, so its source must never change.

use std::fs;
use std::path::Path;

fn hash_folder(folder: &Path, hasher: &mut blake3::Hasher) {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    for path in paths {
        hasher.update(path.file_name().unwrap().as_encoded_bytes());
        if path.is_dir() {
            hash_folder(&path, hasher);
        } else {
            // Git may check files out with either line ending.
            fs::read_to_string(&path)
                .unwrap()
                .lines()
                .for_each(|line| _ = hasher.update(line.as_bytes()).update(b"\n"));
        }
    }
}

#[test]
fn no_frozen_source_has_changed() {
    let digest = |name: &str| {
        let mut hasher = blake3::Hasher::new();
        hash_folder(
            &Path::new(env!("CARGO_MANIFEST_DIR")).join("../../rules").join(name).join("src"),
            &mut hasher,
        );
        hasher.finalize().to_hex()[..16].to_owned()
    };
    assert_eq!(
        ["v1", "v3", "v3-types", "v5", "v5-shares", "v5-types"].map(digest),
        [
            "10b1f05731d210a9",
            "3fc2f9babef4b81e",
            "85b078903683562e",
            "de3b815b4fbf9dfe",
            "cc9f4b5f74591ac3",
            "3cc7c951f4b4f3d4"
        ],
        "undo the edit: new behaviour belongs in the live engine, and a conversion in `tidewater-rules`"
    );
}

/// Otherwise an edit elsewhere could change its blocks.
#[test]
fn a_frozen_crate_depends_on_no_live_one() {
    for name in ["v1", "v3", "v3-types", "v5", "v5-shares", "v5-small", "v5-types"] {
        let manifest =
            fs::read_to_string(format!("{}/../../rules/{name}/Cargo.toml", env!("CARGO_MANIFEST_DIR")))
                .unwrap();
        for line in manifest.lines().filter(|line| line.starts_with("tidewater")) {
            assert!(line.contains("package = \"tidewater-rules-v"), "{name}: {line}");
        }
    }
}
