//! A worker's share of a job, as the changes that build it.

use serde::{Deserialize, Serialize};
use stencil_model::{Link, PartitionId, SetId, id_type};

id_type! {
    /// A worker's number within one job. Never reused: a worker that leaves and comes back gets another.
    RankId(u32)
    /// The version of a job's placement and graph. It rises at each patch.
    Epoch(u64)
}

/// One partition's new owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The partition.
    pub partition: PartitionId,
    /// Where it goes. If it is there already, nothing happens.
    pub to: RankId,
}

/// One rank's part in a patch. Only sources, destinations and their neighbours get one.
///
/// A patch either moves partitions or follows one change of structure, never both. It costs the
/// same however many templates are installed, since templates hold no routes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharePatch {
    /// Partitions that this rank gains.
    pub arrivals: Vec<Arrival>,
    /// Partitions that it loses, and to whom; to nobody if they were removed from the job.
    pub departures: Vec<(PartitionId, Option<RankId>)>,
    /// Neighbours that moved, of partitions that stay.
    pub reroutes: Vec<Reroute>,
    /// Partitions that stay, but whose links changed, or which are in or beside a new set.
    pub relinks: Vec<(PartitionId, Routes)>,
    /// Its new place in the reduction tree. A rank that leaves the job is given `Branch::Outside`.
    pub branch: Option<Branch>,
}

impl SharePatch {
    /// The ranks that it names, in ascending order, whose addresses its receiver needs.
    pub fn ranks(&self) -> Vec<RankId> {
        let arriving = self.arrivals.iter().map(|arrival| &arrival.routes);
        let routes = arriving.chain(self.relinks.iter().map(|(_, routes)| routes));
        let mut named = Vec::with_capacity(32);
        named.extend(routes.flat_map(|routes| routes.owners.iter().flatten()));
        named.extend(self.arrivals.iter().filter_map(|arrival| arrival.from));
        named.extend(self.departures.iter().filter_map(|&(_, to)| to));
        named.extend(self.reroutes.iter().map(|reroute| reroute.owner));
        if let Some(Branch::Inside { parent, children }) = &self.branch {
            named.extend(parent.iter().chain(children));
        }
        named.sort_unstable();
        named.dedup();
        named
    }
}

/// A partition that a rank gains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The partition.
    pub partition: PartitionId,
    /// Who sends its data. If nobody, it is restored from a checkpoint or starts as declared.
    pub from: Option<RankId>,
    /// Its routes once the whole patch has been made.
    pub routes: Routes,
}

/// All that a worker needs to know of one partition's place in the job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routes {
    /// Its links, for every declared topology.
    pub links: Vec<Vec<Link>>,
    /// The owner of the neighbour on each of those links.
    pub owners: Vec<Vec<RankId>>,
    /// Which sets hold it, and which hold each of its neighbours, in ascending order.
    pub members: Vec<(SetId, PartitionId)>,
}

/// Says that every link from `partition` to `neighbour` now leads to `owner`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reroute {
    /// The partition that stays.
    pub partition: PartitionId,
    /// The one that moved.
    pub neighbour: PartitionId,
    /// Where it went.
    pub owner: RankId,
}

/// A rank's place in the tree that reductions go up and results come down.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Branch {
    /// It is not in the tree, and holds no partitions.
    #[default]
    Outside,
    /// It is in the tree.
    Inside {
        /// `None` at the root, which reports values to the controller.
        parent: Option<RankId>,
        /// Those that it waits for.
        children: Vec<RankId>,
    },
}
