//! The activation of a revision in a cluster that an earlier release has created.

use selex_sim::{Ending, Operation};
use selex_types::{AdminCommand, Answer, Revision, Sequence};

use crate::*;

fn start_before_activation() -> Cluster {
    Cluster::start(Options { revision: Revision::CURRENT, ..Options::new(1) })
}

#[test]
fn tasks_and_records_have_the_revision_in_force_at_their_position() {
    let mut cluster = start_before_activation();
    cluster.run_for(SECOND);
    let operation = Operation { ending: Ending::ReplyWithRevision, ..Operation::write(OBJECT) };
    let submit_writes = |cluster: &mut Cluster| {
        Vec::from_iter((0..20).map(|_| {
            cluster.run_for(MILLISECOND);
            cluster.submit_operation(CLIENT, operation.clone())
        }))
    };
    let mut writes = submit_writes(&mut cluster);
    let command = AdminCommand::SetRevision { revision: Revision::NEWEST as u8 };
    let activation = cluster.submit_admin(ADMINISTRATOR, command);
    writes.extend(submit_writes(&mut cluster));
    cluster.wait_for_all_answers();
    let get_sequence = |request| match cluster.get_submission(request).get_answer() {
        Some(&Answer::Ordered { sequence, .. }) => sequence,
        answer => panic!("unexpected answer {answer:?}"),
    };
    let first_sequence = get_sequence(activation);
    let get_expected =
        |sequence| if sequence < first_sequence { Revision::CURRENT } else { Revision::NEWEST };
    assert!((2..40).contains(&first_sequence.0), "writes precede and follow the activation");
    for request in writes {
        let reply = cluster.get_submission(request).get_result().clone().unwrap();
        assert_eq!(reply[..], [get_expected(get_sequence(request)) as u8]);
    }

    cut_power(&mut cluster);
    cluster.wait_until_healthy();
    cluster.run_for(5 * SECOND);
    let query = Query::History { first: Sequence(1) };
    let QueryResponse::History { chunks, .. } =
        query_as_administrator(&mut cluster, ReplicaId(0), query)
    else {
        panic!("expected the history");
    };
    let records = Vec::from_iter(chunks.iter().flat_map(|chunk| chunk.iter_records().flatten()));
    assert_eq!(records.len(), 41);
    for record in records {
        assert_eq!(record.get_revision(), Ok(get_expected(record.sequence)));
        assert_eq!(record.request.body.get_revision(), Revision::CURRENT);
    }
}

#[test]
fn replica_with_an_empty_disk_states_no_revision_that_needs_an_activation() {
    let (mut cluster, replica) = (start_before_activation(), ReplicaId(3));
    assert!(cluster.call_operation(CLIENT, Operation::write(OBJECT)).is_ok());
    cluster.run_for(3 * SECOND);
    cluster.partition_network(ReplicaSet::from_iter([replica]));
    restart_replicas(&mut cluster, ReplicaSet::from_iter([replica]), DataLoss::Wipe);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(replica).versions.revision, Revision::CURRENT as u8);
}
