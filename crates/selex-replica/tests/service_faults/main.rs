//! Real processes whose service crashes, hangs or changes. This program is also their binary.

mod cluster;
mod crashes;
mod predictions;
mod program;
mod service;
mod versions;

use std::process::ExitCode;

use clap::Parser;
use libtest_mimic::Trial;
use selex_config::{ClusterDirectory, ProcessId};
use selex_replica::{ReplicaArguments, WorkerArguments, run_replica, run_worker};

#[derive(Parser)]
enum Command {
    Replica(ReplicaArguments),
    Worker(WorkerArguments),
}

macro_rules! list_trials {
    ($($test:path),* $(,)?) => {
        vec![$(Trial::test(stringify!($test), || { $test(); Ok(()) })),*]
    };
}

fn main() -> ExitCode {
    if std::env::var_os("SELEX_CLUSTER").is_some() && std::env::args().any(|word| word == "abort") {
        return selex_cli::run_program::<program::Program>();
    }
    if let Ok(command) = Command::try_parse() {
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
        let get_flag =
            |flag| std::env::args().skip_while(|argument| argument != flag).nth(1).unwrap();
        let process = ProcessId::coordinator(get_flag("--replica").parse().unwrap());
        service::load_build(
            &ClusterDirectory::new(get_flag("--cluster")).get_process_path(process),
        );
        let result = match command {
            Command::Replica(arguments) => run_replica(arguments, service::create_service),
            Command::Worker(arguments) => run_worker(arguments, service::create_service),
        };
        eprintln!("error: {:#}", result.unwrap_err());
        std::process::exit(1);
    }
    let trials = list_trials![
        crashes::request_that_crashes_the_service_ends_each_replica_at_most_once,
        crashes::request_that_hangs_the_service_is_aborted,
        crashes::request_that_hangs_is_aborted_although_it_is_ordered_with_a_crash,
        crashes::request_that_hangs_is_aborted_although_a_crash_follows_it,
        crashes::crash_on_one_replica_aborts_nothing,
        crashes::idempotency_key_retains_an_abort,
        crashes::request_finishes_after_two_replicas_were_slow_while_one_is_down,
        crashes::request_that_exceeds_the_cpu_limit_is_retried_with_twice_the_limit,
        crashes::administrator_aborts_a_hang_while_one_replica_is_down,
        crashes::crash_on_another_thread_an_immediate_exit_and_a_huge_allocation_are_aborted,
        crashes::signals_from_another_process_abort_no_accepted_request,
        crashes::lack_of_memory_on_all_replicas_aborts_no_accepted_request,
        crashes::abort_command_refuses_a_request_that_may_have_been_answered,
        crashes::paused_log_reader_on_all_replicas_aborts_no_accepted_request,
        crashes::forced_abort_spares_a_request_whose_fingerprint_one_replica_has,
        crashes::request_that_gets_its_process_killed_is_reported_and_can_be_aborted,
        crashes::crashes_of_separate_workers_are_aborted,
        crashes::request_that_runs_during_a_crash_on_another_thread_is_not_aborted,
        crashes::hung_worker_ends_although_its_coordinator_is_gone,
        predictions::wrong_predictions_change_no_result,
        predictions::predictor_that_crashes_or_hangs_ends_each_replica_at_most_once_and_aborts_nothing,
        predictions::crash_on_a_wrong_prediction_is_not_blamed_on_the_request,
        versions::rolling_upgrade_changes_the_logic_at_one_position,
        versions::build_without_the_version_in_force_refuses_to_run,
        versions::version_is_not_ordered_while_separate_workers_lack_it,
        versions::unversioned_change_stops_the_replicas_instead_of_changing_a_result,
    ];
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), trials).exit()
}
