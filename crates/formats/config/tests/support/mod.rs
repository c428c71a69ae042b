use std::fs;

use tempfile::{TempDir, tempdir};
use tidewater_config::{ClusterFile, Edit, Folder, HostList, NodeName};
use tidewater_types::NodeId;

pub const EXAMPLE: &str = include_str!("../../../../../deploy/hosts.toml");
pub const SECOND_GATEWAY: &str = r#"{ number = 1, home = 3, host = "10.0.1.30" },"#;

pub fn init(dir: &TempDir, text: &str, replaced: &[String]) -> Result<(ClusterFile, Vec<String>), String> {
    edit(dir, text, &Edit { replaced: replaced.to_vec(), ..Edit::default() })
}

pub fn edit(dir: &TempDir, text: &str, edit: &Edit) -> Result<(ClusterFile, Vec<String>), String> {
    let path = dir.path().join("hosts.toml");
    fs::write(&path, text).unwrap();
    let hosts = HostList::load(&path).map_err(|error| error.to_string())?;
    let (cluster, changes) =
        hosts.provision_replacing(&Folder::new(dir.path()), edit).map_err(|error| error.to_string())?;
    assert_eq!(ClusterFile::load(&cluster.folder.cluster_file()).unwrap(), cluster);
    Ok((cluster, changes.iter().flatten().map(ToString::to_string).collect()))
}

pub fn venue(text: &str) -> (TempDir, ClusterFile) {
    let dir = tempdir().unwrap();
    let (cluster, _) = init(&dir, text, &[]).unwrap();
    (dir, cluster)
}

pub fn node(name: &str) -> NodeId {
    name.parse::<NodeName>().unwrap().0
}
