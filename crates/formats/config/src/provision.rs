//! Writes a venue's folder from its host list.

use std::collections::HashMap;
use std::fs;

use tidewater_types::{NodeId, QUORUM, REPLICAS, ReplicaId};

use crate::revise::{self, Change};
use crate::tls::{Authority, Rotation};
use crate::{ClusterFile, Error, Folder, HostList, check, durable, read_text};

/// What the operator says of an edit, besides the host list itself.
#[derive(Clone, Debug, Default)]
pub struct Edit {
    /// Hosts whose nodes get new keys.
    pub replaced: Vec<String>,
    /// The venue does not run, so any number of its machines may change.
    pub is_stopped: bool,
    /// The venue has said that it no longer needs the workers that the list [removes](HostList::removes_workers).
    pub are_retired: bool,
}

/// An edit that has passed its checks.
pub struct Plan {
    before: Option<ClusterFile>,
    /// The last file whose changes the operator was told of. A run that was interrupted may have written a later one.
    pub reported: Option<ClusterFile>,
    pub cluster: ClusterFile,
}

impl Plan {
    /// Fails if this edit would stop the venue, given which of the nodes that earlier edits gave new keys run with those.
    pub fn check_with_earlier_edits(&self, runs: impl Fn(NodeId) -> bool) -> Result<(), String> {
        self.before.iter().try_for_each(|before| revise::check_quorum_stays(before, &self.cluster, &runs))
    }

    /// The replicas' nodes whose keys this edit shuts out.
    pub fn shut_out(&self) -> Vec<NodeId> {
        let Some(before) = &self.before else { return Vec::new() };
        let stays = |&node: &NodeId| node.replica().is_some() && self.cluster.contains(node);
        before
            .processes()
            .filter(stays)
            .filter(|&it| before.generation(it) != self.cluster.generation(it))
            .collect()
    }

    /// Returns what has changed, unless the venue is new. Later plans return that again until [`Self::note_reported`].
    pub fn write(&self, step: Option<Rotation>) -> Result<Option<Vec<Change>>, Error> {
        let Self { reported, cluster: cluster @ ClusterFile { folder, .. }, .. } = self;
        step.into_iter().try_for_each(|step| Authority::rotate(folder, step))?;
        let authority = Authority::open(folder)?;
        let (path, kept) = (folder.cluster_file(), folder.reported_cluster_file());
        if reported.is_some() && !kept.exists() {
            durable::replace(&kept, &read_text(&path).map_err(Error::at(&path))?)?;
        }
        cluster.save(folder)?;
        let issued = write_host_folders(cluster, &authority)?;
        Ok(reported.as_ref().map(|reported| revise::changes(reported, cluster, &issued)))
    }

    pub fn note_reported(&self) -> Result<(), Error> {
        durable::remove(&self.cluster.folder.reported_cluster_file())
    }
}

impl HostList {
    /// Writes the cluster file, the authority and the operator's and oracle's keys in `folder`, and
    /// under `hosts/` a folder for each host with only its own secrets. Keys that exist are kept, so
    /// running it again after an edit describes the same venue.
    pub fn provision(&self, folder: &Folder) -> Result<ClusterFile, Error> {
        self.provision_replacing(folder, &Edit::default()).map(|(cluster, _)| cluster)
    }

    /// As [`Self::provision`]. It also returns what has changed, unless the venue is new.
    pub fn provision_replacing(
        &self,
        folder: &Folder,
        edit: &Edit,
    ) -> Result<(ClusterFile, Option<Vec<Change>>), Error> {
        let plan = self.plan_edit(folder, edit)?;
        let changes = plan.write(None)?;
        plan.note_reported()?;
        Ok((plan.cluster, changes))
    }

    /// Makes every check, and changes nothing of a venue that exists.
    pub fn plan_edit(
        &self,
        folder: &Folder,
        Edit { replaced, is_stopped, are_retired }: &Edit,
    ) -> Result<Plan, Error> {
        let path = folder.cluster_file();
        let before = path.exists().then(|| ClusterFile::load(&path)).transpose()?;
        let mut list = self.numbered(before.as_ref()).map_err(Error::at(&path))?;
        list.check_against(before.as_ref()).map_err(Error::at(&path))?;
        if let Some(before) = before.as_ref().filter(|before| !(list.removes_workers(before) && *are_retired))
        {
            list = list.with_retiring_workers(before);
        }
        let mut next_ports = HashMap::new();
        let mut cluster = list.plan_after(before.as_ref(), folder, |host| {
            let next = next_ports.entry(host.to_owned()).or_insert(self.first_port);
            let port = *next;
            *next = port.checked_add(1).ok_or(format!("{host} has run out of ports"))?;
            Ok(port)
        })?;
        cluster.keep_shards = Some(self.shards).filter(|&kept| kept < cluster.shards);
        if let Some(host) = replaced.iter().find(|host| !cluster.nodes_by_host().contains_key(host.as_str()))
        {
            return Err(Error::at(&path)(format!("{host} cannot be replaced: it is not in the host list")));
        }
        if let Some(before) = &before {
            revise::check_archives_stay(before, &cluster).map_err(Error::at(&path))?;
            revise::keep_ports(before, &mut cluster, self.first_port).map_err(Error::at(&path))?;
            revise::raise_generations(before, &mut cluster, replaced);
            if !is_stopped {
                revise::check_quorum_stays(before, &cluster, |_| true).map_err(Error::at(&path))?;
            }
        }
        check::cluster(&cluster).map_err(|it| Error::at(&path)(format!("`{}`: {}", it.key, it.problem)))?;
        let kept = folder.reported_cluster_file();
        let reported = match before.is_some() && kept.exists() {
            true => Some(ClusterFile::load(&kept)?),
            false => before.clone(),
        };
        Ok(Plan { before, reported, cluster })
    }

    fn check_against(&self, before: Option<&ClusterFile>) -> Result<(), String> {
        let regions: Vec<u8> = ReplicaId::all().map(|id| self.replica(id).region).collect();
        // A venue that is already so must still be able to replace a machine.
        if before.is_some_and(|before| before.layout().regions == regions[..]) {
            return Ok(());
        }
        for region in &regions {
            let count = regions.iter().filter(|&other| other == region).count();
            if (QUORUM..REPLICAS).contains(&count) {
                return Err(format!(
                    "region {region} has {count} replicas, so its loss would stop the venue and could lose \
                     commits. Put at most three in a region"
                ));
            }
        }
        Ok(())
    }
}

/// Returns the nodes that were given a certificate, or other authorities to trust.
fn write_host_folders(cluster: &ClusterFile, authority: &Authority) -> Result<Vec<NodeId>, Error> {
    let (folder, mut issued) = (&cluster.folder, Vec::new());
    let ca = fs::read_to_string(folder.ca_certificate()).map_err(Error::at(&folder.ca_certificate()))?;
    let known: Vec<NodeId> = cluster.nodes().chain(cluster.generations.keys().map(|name| name.0)).collect();
    for (host, nodes) in cluster.nodes_by_host() {
        let own = folder.host(host);
        let is_trust_changed = Authority::is_trust_different(&own, folder);
        durable::replace(&own.ca_certificate(), &ca)?;
        for &node in &nodes {
            if authority.issue(cluster, node, &own)? || is_trust_changed {
                issued.push(node);
            }
        }
        cluster.save(&own)?;
        // A node that has left this host leaves no key behind in its folder.
        for &gone in known.iter().filter(|node| !nodes.contains(node)) {
            [own.certificate(gone), own.certificate_key(gone)]
                .iter()
                .try_for_each(|it| durable::remove(it))?;
        }
    }
    Ok(issued)
}
