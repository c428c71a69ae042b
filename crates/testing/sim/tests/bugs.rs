use std::fs;
use std::path::Path;

/// `patch` puts a hunk with no old lines wherever its number says, and takes the nearest of several matches.
#[test]
fn each_hunk_of_a_planted_bug_fits_in_exactly_one_place() {
    let crate_folder = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut hunks = 0;
    for entry in fs::read_dir(crate_folder.join("bugs")).unwrap() {
        let path = entry.unwrap().path();
        for changes in fs::read_to_string(&path).unwrap().split("\n--- a/").skip(1) {
            let file = changes.lines().next().unwrap();
            let source = fs::read_to_string(crate_folder.join("../../..").join(file)).unwrap();
            for hunk in changes.split("\n@@").skip(1) {
                let old = hunk.lines().skip(1).filter_map(|line| line.strip_prefix([' ', '-']));
                let old: String = old.flat_map(|line| ["\n", line]).chain(["\n"]).collect();
                assert_eq!(source.matches(&old).count(), 1, "{}: @@{hunk}", path.display());
                hunks += 1;
            }
        }
    }
    assert!(hunks > 0);
}
