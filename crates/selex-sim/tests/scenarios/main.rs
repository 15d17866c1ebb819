//! Scripted scenarios. The simulation checks safety throughout each of them, and all durations are
//! in simulated time.

mod aborts;
mod administration;
mod admission;
mod barriers;
mod bucket_outages;
mod catch_up;
mod checkpoints;
mod client_messages;
mod deadlines;
mod demotion;
mod distant_clients;
mod entry_replicas;
mod escalation;
mod execution;
mod health;
mod hedges;
mod history;
mod hot_object;
mod idempotency;
mod key_expiry;
mod known_issues;
mod large_replies;
mod late_certificates;
mod long_links;
mod loss_votes;
mod lost_key_index;
mod lost_outcomes;
mod object_votes;
mod overload;
mod recorded_outcomes;
mod relayed_replies;
mod repair;
mod repeats;
mod report_limits;
mod selection;
mod sessions;
mod sites;
mod slow_disks;
mod slow_ordering;
mod slow_replicas;
mod stalls;
mod standbys;
mod table_space;
mod workers;

use std::time::Duration;

use selex_sim::{ADMINISTRATOR, Cluster, DataLoss, Options, Submission, create_client_key};
use selex_types::{ClientId, ObjectId, Query, QueryResponse, ReplicaId, ReplicaSet, Rules};

const CLIENT: ClientId = ClientId(1);
const OTHER_CLIENT: ClientId = ClientId(2);
/// An object of three pages.
const OBJECT: ObjectId = ObjectId(7);
const MAX_SESSION_COUNT: usize = Rules::UNVERSIONED.sessions.max_count as usize;
const BASE_SESSION_COUNT: usize = Rules::UNVERSIONED.sessions.base_count as usize;
const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

fn start_cluster_without_hedges() -> Cluster {
    let mut options = Options::new(3);
    options.tuning.hedge_percent = 0;
    Cluster::start(options)
}

/// Returns the options of a cluster whose archivers have no identities.
fn create_unnamed_options() -> Options {
    Options { revision: selex_types::Revision::R4, ..Options::new(1) }
}

fn start_cluster(max_faults: usize) -> Cluster {
    Cluster::start(Options::new(max_faults))
}

/// Returns the replicas at these positions in the ranking of [`OBJECT`]. Its maintainers are first.
fn get_ranked(cluster: &Cluster, ranks: std::ops::Range<usize>) -> ReplicaSet {
    cluster.rank_replicas(OBJECT)[ranks].iter().copied().collect()
}

/// Returns an object that has no maintainer in common with [`OBJECT`].
fn find_distant_object(cluster: &Cluster) -> ObjectId {
    let maintainers = cluster.get_maintainers(OBJECT);
    let is_distant =
        |&object: &ObjectId| cluster.get_maintainers(object).intersection(maintainers).is_empty();
    (0..40).map(ObjectId).find(is_distant).unwrap()
}

fn crash_replicas(cluster: &mut Cluster, replicas: ReplicaSet, loss: DataLoss) {
    replicas.iter().for_each(|replica| cluster.crash_replica(replica, loss));
}

fn restart_replicas(cluster: &mut Cluster, replicas: ReplicaSet, loss: DataLoss) {
    crash_replicas(cluster, replicas, loss);
    replicas.iter().for_each(|replica| cluster.resume_replica(replica));
}

fn cut_power(cluster: &mut Cluster) {
    let replicas = cluster.get_replicas();
    restart_replicas(cluster, replicas, DataLoss::UnsyncedWrites);
}

/// Runs the random workload to its last answer, and returns the longest wait.
fn measure_max_latency(cluster: &mut Cluster, duration: Duration) -> Duration {
    let first = cluster.get_submissions().len();
    cluster.run_workload(duration, 50);
    cluster.wait_for_all_answers();
    cluster.get_submissions()[first..].iter().filter_map(Submission::get_latency).max().unwrap()
}

fn query_as_administrator(
    cluster: &mut Cluster,
    replica: ReplicaId,
    query: Query,
) -> QueryResponse {
    cluster.query_replica(replica, Some(create_client_key(ADMINISTRATOR).public_key()), query)
}
