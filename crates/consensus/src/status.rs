//! A member's view of the cluster, for operators.

use crate::Address;

/// What one member knows. It may be out of date; only `Log::confirm` is proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Its part in the cluster.
    pub role: Role,
    /// The leader, if one has been heard lately.
    pub leader: Option<Address>,
    /// The machines whose nodes are witnesses, by its own log. Empty during a change of them.
    pub witnesses: Vec<String>,
    /// How many of them must record a commit.
    pub witness_quorum: usize,
    /// What keeps it from taking full part.
    pub waiting: Option<Waiting>,
    /// Its log's rank, and the term and index of its last entry. The newer log has the greater.
    pub log_end: Option<(u64, u64, u64)>,
}

/// A member's part in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Not yet a full member; `Status::waiting` says why.
    Joining,
    /// Votes, and does not lead.
    Follower,
    /// Leads.
    Leader,
    /// Shut down or failed.
    Stopped,
}

/// Why a member does not take full part yet. `Display` gives a sentence for the operator.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Waiting {
    /// It is blank, and has found no cluster. One forms once these answer and are blank too.
    #[display("{}", to_form(_0))]
    ToForm(Vec<Address>),
    /// It has restarted, and only these could tell whether its disk is an old copy.
    #[display(
        "waiting for {}, or for a leader, to show that this disk is not an old copy; if \
         that cannot be, and the disk was never restored, start this controller once with --trust-disk",
        _0.join(", ")
    )]
    ForControllers(Vec<Address>),
    /// It has restarted, and too few witnesses answer to stand in for the absent controllers,
    /// or to show that an entry which only a learner has was never committed.
    #[display(
        "waiting for {} to show that this disk is not an old copy; if that cannot be, and \
         the disk was never restored, start this controller once with --trust-disk",
        or_nodes(controllers, machines)
    )]
    ForWitnesses {
        /// The controllers that have not reported.
        controllers: Vec<Address>,
        /// The machines of the witnesses that have not answered.
        machines: Vec<String>,
    },
    /// All controllers have reported, and it gives the witnesses on these machines a moment to answer.
    #[display(
        "waiting for the nodes on {} to show that this disk is not an old copy; start \
         them, or after the failure timeout any one witness will do",
        _0.join(", ")
    )]
    ForNodes(Vec<String>),
    /// Most controllers have restarted, and none of the witnesses, on these machines, has answered.
    #[display(
        "waiting for one of the nodes on {} to show that this disk is not an old copy; if \
         none can return, and the disk was never restored, start this controller once with \
         --trust-disk",
        _0.join(", ")
    )]
    ForAnyWitness(Vec<String>),
    /// It leads, but no node records its commits.
    #[display(
        "waiting for any node to record its commits, and accepts nothing until then; start \
         one, with --workers 0 if need be"
    )]
    ForAnyNode,
    /// The witnesses know of entries that only these absent controllers, if any, can have.
    #[display("{}", for_lost_entries(_0))]
    ForLostEntries(Vec<Address>),
    /// A quorum follows it, but the witnesses on these machines know of commits that its log lacks.
    #[display(
        "the nodes on {} witnessed commits that this log lacks, so the controllers were \
         started on old copies; {PUT_BACK_OR_RECOVER}",
        _0.join(", ")
    )]
    Contradicted(Vec<String>),
    /// It holds commits that the others lack, so most disks were old. It keeps its log as it is.
    #[display(
        "this log has commits that another controller's lacks, so some were started \
         on old copies; to go back to this log, run `stencil recover --accept-loss` on it; to \
         give it up, start this controller on an empty folder"
    )]
    Diverged,
    /// A quorum follows it, but too few witnesses can record that the others were left out.
    #[display(
        "waiting for {}: a commit needs either all controllers or a quorum of witnesses; \
         if none can return, start the other controllers once with --trust-disk",
        or_nodes(controllers, machines)
    )]
    ToRecord {
        /// The controllers that do not answer.
        controllers: Vec<Address>,
        /// The machines of the witnesses that do not answer.
        machines: Vec<String>,
    },
    /// Most controllers have lost their logs, and only an operator can say to go on without them.
    #[display("{LOST_LOGS}")]
    ForRecovery,
    /// The same, but some are on copies from before they last joined, and so are no longer voters.
    #[display("{LOST_VOTERS}")]
    ForLostVoters,
    /// It is to found the cluster anew, once these are running on empty folders.
    #[display(
        "waiting for {} to start on an empty folder, with the same list of controllers, to \
         found the cluster anew; to call that off, delete log/recover and restart",
        _0.join(", ")
    )]
    ToRecover(Vec<Address>),
    /// The same, but that would give up commits of which these nodes' machines, or controllers, know.
    #[display(
        "recovering from this log would lose commits that another log has ({}); put a newer \
         folder back, or {ACCEPT_LOSS}",
        known_to(_0)
    )]
    ToAcceptLoss(Vec<String>),
    /// The same, but the witnesses on these machines may know of commits that this would give up.
    #[display(
        "waiting for the nodes on {} to show that recovering from this log loses no commit; \
         start them on their own folders, or {ACCEPT_LOSS}",
        _0.join(", ")
    )]
    ToRuleOutLoss(Vec<String>),
    /// It lacks entries that another member has, or is not yet a voter.
    #[display("waiting to copy the log from a leader")]
    ToCatchUp,
    /// The leader knows no member at its address.
    #[display("this address is not a member; tell the leader which controller it replaces")]
    ToBeAdded,
    /// It, or the member that was replaced, is still excused. So the others cannot spare one of them.
    #[display(
        "waiting for the leader to count on all controllers again; until then, stop no other"
    )]
    ForExcuseToEnd,
    /// All members are blank, but the nodes on these machines know of a log.
    #[display("{EARLIER_LOG} ({})", known_to(_0))]
    ForEarlierLog(Vec<String>),
    /// These nodes' machines, or controllers, know that the cluster has another log than this one.
    #[display("{DISPLACED} ({})", known_to(_0))]
    Displaced(Vec<String>),
}

impl Waiting {
    /// Whether an operator may have to recover from one log, which should then be the newest.
    pub fn may_need_recovery(&self) -> bool {
        matches!(
            self,
            Self::ForLostEntries(_)
                | Self::Contradicted(_)
                | Self::ForRecovery
                | Self::ForLostVoters
        )
    }
}

const PUT_BACK_OR_RECOVER: &str = "put the newest folders back, or if those commits are gone for \
    good, stop the controller with the newest log and run `stencil recover --accept-loss` on its folder";

const ACCEPT_LOSS: &str = "stop this controller and run `stencil recover --accept-loss` on its \
    folder; to call the recovery off, delete log/recover and restart";

const LOST_VOTERS: &str = "most controllers have lost their logs, or are on copies from before they \
    last joined; put the newest folders back, or stop the controller with the newest log and run \
    `stencil recover` on its folder";

const LOST_LOGS: &str = "most controllers have lost their logs; stop one that has not, and run \
    `stencil recover` on its folder; if none is left, empty every folder, and start a controller once \
    with --start-afresh";

const EARLIER_LOG: &str = "its folder is empty, but this cluster has had a log; start the controllers \
    on the folders that hold it, or if those are gone for good, start one of them once with \
    --start-afresh, which gives up its jobs";

const DISPLACED: &str = "the cluster has another log, so this one was given up, or was begun on empty \
    folders; stop this controller and use the other log's folders, or to give that up for this one, \
    run `stencil recover --accept-loss` on this folder";

fn to_form(absent: &[Address]) -> String {
    if absent.is_empty() {
        return "forming a new cluster".into();
    }
    format!(
        "waiting for {} to start with the same list of controllers: a new cluster forms \
         only when all are present",
        absent.join(", ")
    )
}

fn for_lost_entries(absent: &[Address]) -> String {
    if absent.is_empty() {
        return format!(
            "the witnesses know of commits that no controller has, so this disk is an old copy; \
         {PUT_BACK_OR_RECOVER}"
        );
    }
    format!(
        "waiting for {}: the witnesses know of commits that no controller within reach has, \
         so a disk is an old copy; if those commits are gone for good, run \
         `stencil recover --accept-loss`",
        absent.join(", ")
    )
}

fn or_nodes(controllers: &[Address], machines: &[String]) -> String {
    match (controllers, machines) {
        (_, []) => controllers.join(", "),
        ([], _) => format!("the nodes on {}", machines.join(", ")),
        _ => format!("{}, or for the nodes on {}", controllers.join(", "), machines.join(", ")),
    }
}

/// Names only the first few, since every node of a large cluster may object.
fn known_to(names: &[String]) -> String {
    let (first, rest) = names.split_at(names.len().min(8));
    let more = if rest.is_empty() { "" } else { " and others" };
    format!("that log is known to {}{more}", first.join(", "))
}
