//! A line's number says which node it is, and only `private = true` makes a gateway private.

mod support;

use std::fs;

use support::{EXAMPLE, SECOND_GATEWAY, edit, init, node, venue};
use tempfile::{TempDir, tempdir};
use tidewater_config::{ClusterFile, Edit, HostList};

const STOPPED: Edit = Edit { replaced: Vec::new(), is_stopped: true, are_retired: false };

fn without_numbers(list: &str) -> String {
    (0..7).fold(list.to_owned(), |list, number| list.replace(&format!("number = {number}, "), ""))
}

fn refusal(dir: &TempDir, text: &str) -> String {
    let saved = || fs::read(dir.path().join("cluster.toml")).unwrap();
    let (before, error) = (saved(), edit(dir, text, &STOPPED).unwrap_err());
    assert!(saved() == before, "a refused edit writes nothing");
    error
}

#[test]
fn replicas_keep_their_numbers_whatever_becomes_of_their_order_and_addresses() {
    let (dir, before) = venue(EXAMPLE);
    let mut lines: Vec<&str> = EXAMPLE.lines().collect();
    let first = lines.iter().position(|line| *line == "replica = [").unwrap() + 1;
    lines[first..first + 7].reverse();
    let reversed = lines.join("\n");
    assert_eq!(init(&dir, &reversed, &[]).unwrap(), (before, Vec::new()));

    let swapped = reversed.replace("0.0.11", "0.0.X").replace("0.0.12", "0.0.11").replace("0.0.X", "0.0.12");
    let (after, _) = edit(&dir, &swapped, &STOPPED).unwrap();
    assert_eq!(["primary-1", "primary-2"].map(|it| after.host(node(it))), ["10.0.0.12", "10.0.0.11"]);
}

#[test]
fn two_archives_that_move_at_once_keep_their_numbers_in_any_order() {
    let list = |lines: &[(u8, u8)]| {
        let table = |(number, host): &(u8, u8)| {
            format!("[[follower]]\nnumber = {number}\nregion = 0\nhost = '10.0.0.{host}'\narchive = true\n")
        };
        let (top, _) = EXAMPLE.split_once("follower = [").unwrap();
        format!("{top}{}", lines.iter().map(table).collect::<String>())
    };
    let (dir, _) = venue(&list(&[(0, 40)]));
    init(&dir, &list(&[(1, 41), (0, 40)]), &[]).unwrap();
    let (moved, _) = edit(&dir, &list(&[(1, 51), (0, 50)]), &STOPPED).unwrap();
    assert_eq!(["follower-0", "follower-1"].map(|it| moved.host(node(it))), ["10.0.0.50", "10.0.0.51"]);
}

#[test]
fn an_edit_without_numbers_is_refused_with_the_lines_to_start_from() {
    let (dir, _) = venue(EXAMPLE);
    let edited = EXAMPLE.replace(SECOND_GATEWAY, "").replace("follower = 0", "follower = 4");
    let edited = edited.replace("0, region = 0, host = \"10.0.0.40", "4, region = 0, host = \"10.0.0.40");
    let (before, _) = init(&dir, &edited, &[]).unwrap();
    let plain = without_numbers(&edited).replace("follower = 4", "follower = 0");
    assert_eq!(init(&dir, &plain, &[]).unwrap(), (before.clone(), Vec::new()), "it changes no node");

    for (old, new) in [
        ("10.0.0.11", "10.0.0.99"),
        ("10.0.0.40", "10.0.0.41"),
        (", archive = true", ""),
        (", private = true", ""),
        (r#"{ home = 5, host = "10.0.2.30" },"#, ""),
        (r#"{ home = 3, host = "10.0.1.10", private = true },"#, ""),
    ] {
        let error = refusal(&dir, &plain.replace(old, new));
        let (words, lines) = error.split_once("\n\n").unwrap();
        assert!(words.ends_with("A new gateway takes number 5, and a new follower 5"), "{error}");
        let pasted = format!("{}{lines}", EXAMPLE.split_once("replica = [").unwrap().0);
        assert_eq!(init(&dir, &pasted, &[]).unwrap(), (before.clone(), Vec::new()));
    }
}

#[test]
fn a_number_that_is_missing_or_taken_is_refused_with_one_to_use() {
    let (dir, _) = venue(EXAMPLE);
    for (old, new, said) in [
        ("number = 4, region", "region", "`replica[4].number`: every line needs one"),
        ("number = 4, region", "region", "`number = 4`"),
        ("number = 4, region", "number = 7, region", "must be below 7"),
        ("number = 4, region", "number = 3, region", "3 is also `replica[3].number`"),
        (SECOND_GATEWAY, "{ home = 3, host = 'new' },", "for a new node `number = 5`"),
        ("10.0.1.30\"", "10.0.1.30\", private = true", "gateway-1 is public: take out `private = true`"),
        (
            ", private = true",
            "",
            "gateway-3 is private: add `private = true` to keep it so, or give that line `number = 5`",
        ),
    ] {
        let error = refusal(&dir, &EXAMPLE.replace(old, new));
        assert!(error.contains(said), "{error}");
    }
    let public_only: Vec<&str> = EXAMPLE.lines().filter(|line| !line.contains("private = true")).collect();
    let error = refusal(&dir, &public_only.join("\n"));
    assert!(error.ends_with(r#"{ number = 4, home = 3, host = "10.0.1.10", private = true },"#), "{error}");
}

#[test]
fn the_numbers_and_added_gateways_are_written_into_a_list_of_either_style() {
    let (released, _) = include_str!("released/hosts.toml").split_once("[history]").unwrap();
    let replicas = "# A replica\n[[replica]]\nregion = 0\nhost = 'r'\n".repeat(7);
    let tables = format!("version = 1\nshards = 1\nround_trips_ms = [[2]]\n{replicas}");
    let with_gateway = format!("{tables}[[gateway]]\nhome = 0\nhost = 'g'\n[history]\neverything = true\n");
    for text in [released, &format!("\u{feff}{}", released.replace('\n', "\r\n")), &tables, &with_gateway] {
        let (dir, before) = venue(text);
        let path = dir.path().join("hosts.toml");
        let numbered = HostList::load(&path).unwrap().numbered(Some(&before)).unwrap();
        numbered.write_numbers(&path).unwrap();
        assert_eq!(HostList::load(&path).unwrap().lines(), numbered.lines());
        let written = fs::read_to_string(&path).unwrap();
        assert_eq!(written.matches("# ").count(), text.matches("# ").count(), "{written}");
        assert_eq!(init(&dir, &written, &[]).unwrap(), (before, Vec::new()));
    }
}

#[test]
fn init_trusts_no_gateway_unasked_on_one_machine() {
    let dir = tempdir().unwrap();
    let list = EXAMPLE.replace(", private = true", "").replace("\"10.", "\"127.");
    let (cluster, _) = init(&dir, &list, &[]).unwrap();
    let private = |file: &ClusterFile| {
        Vec::from_iter(file.gateway_ids().filter(|&id| file.is_private(id)).map(|id| id.0))
    };
    assert_eq!(private(&cluster), [5, 6, 7], "only those that it added");

    let path = cluster.folder.cluster_file();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("private = false", "").replacen("private = true", "", 1)).unwrap();
    assert_eq!(private(&ClusterFile::load(&path).unwrap()), [6, 7]);
}

#[test]
fn a_gateway_that_is_made_public_leaves_its_address_to_no_private_one() {
    let (dir, before) = venue(EXAMPLE);
    let private = r#"{ number = 3, home = 0, host = "10.0.0.10", private = true },"#;
    let both = [private.replace('3', "5").replace("true", "false"), private.replace('3', "6")].concat();
    let (after, _) = init(&dir, &EXAMPLE.replace(private, &both), &[]).unwrap();
    assert!(after.gateways.iter().all(|it| it.http != before.gateways[3].http));
}

#[test]
fn relays_are_numbered_as_the_other_lines_are() {
    let plain = without_numbers(&EXAMPLE.replace("# relay = ", "relay = "));
    let (dir, before) = venue(&plain);
    let relays = Vec::from_iter(before.relays.iter().map(|it| (it.number.0, it.address.host())));
    assert_eq!(relays, [(0, "10.0.0.50"), (1, "10.0.1.50")]);

    let path = dir.path().join("hosts.toml");
    HostList::load(&path).unwrap().numbered(Some(&before)).unwrap().write_numbers(&path).unwrap();
    assert_eq!(init(&dir, &fs::read_to_string(&path).unwrap(), &[]).unwrap(), (before, Vec::new()));

    let error = refusal(&dir, &plain.replace("10.0.1.50", "10.0.1.51"));
    assert!(error.contains(r#"{ number = 1, region = 1, host = "10.0.1.50" },"#), "{error}");
}
