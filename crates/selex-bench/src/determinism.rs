//! A test of a service's determinism that needs no cluster.

use std::collections::HashMap;

use anyhow::{Context as _, ensure};
use bytes::Bytes;
use selex_checker::GeneratedDatasets;
use selex_service::{Context, Service, plan_request};
use selex_types::{
    AccessMode, Caller, Digest, LogicVersion, Object, Outcome, Plan, Sequence, Timestamp,
};

use crate::recording::Interval;
use crate::traffic::{ScheduledPhase, Traffic};
use crate::workload::Cost;
use crate::{Generator, Workload};

/// A request of the serial execution, with all that determines its outcome.
struct Execution {
    context: Context,
    payload: Bytes,
    plan: Plan,
    inputs: Vec<Object>,
    outcome: Outcome,
}

/// Executes the first `request_count` requests of `workload`'s first phase in order. Then another
/// instance of the service repeats each on the same inputs, in reverse order and on another thread,
/// as an executor may. Fails if a plan or an outcome differs.
///
/// Returns a digest of all outcomes. It must be the same for every machine, compiler and build
/// that implements `logic_version`.
pub fn check_determinism(
    workload: &Workload,
    generator: &dyn Generator,
    logic_version: LogicVersion,
    request_count: usize,
) -> anyhow::Result<Digest> {
    let settings = generator.create_settings(Cost::default())?;
    let create_service = || generator.create_service(&settings).map_err(anyhow::Error::msg);
    let (first, second) = (create_service()?, create_service()?);
    let datasets = &GeneratedDatasets::generate(generator);
    let executions =
        execute_traffic(&*first, datasets, workload, generator, logic_version, request_count)?;
    let repeat_all =
        || executions.iter().rev().try_for_each(|e| e.repeat_on(&*second, datasets, generator));
    let result = std::thread::scope(|scope| scope.spawn(repeat_all).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    // Users pin this digest, so it must not change when `Outcome` gains a field.
    let results = executions.iter().map(|e| (&e.plan, &e.outcome.result, &e.outcome.write_digests));
    Ok(Digest::of_value("selex determinism", &Vec::from_iter(results)))
}

fn execute_traffic(
    service: &dyn Service,
    datasets: &GeneratedDatasets,
    workload: &Workload,
    generator: &dyn Generator,
    logic_version: LogicVersion,
    request_count: usize,
) -> anyhow::Result<Vec<Execution>> {
    let schedule = ScheduledPhase {
        phase: workload.phases[0].clone(),
        interval: Interval { start_us: 0, end_us: u64::MAX },
        rate: 100.0,
        seed: Digest::of_value("selex determinism", &workload.seed),
    };
    let clients = generator.list_clients().into_iter();
    let roles: HashMap<_, _> = clients.map(|client| (client.id, client.roles)).collect();
    let (mut objects, mut executions) = (HashMap::new(), Vec::new());
    for (request, sequence) in Traffic::new(&schedule, generator).take(request_count).zip(1..) {
        let (client, payload) = (request.client, request.payload);
        let roles =
            *roles.get(&client).with_context(|| format!("client {client} is not listed"))?;
        let plan = plan_request(service, &payload).map_err(|cause| {
            anyhow::anyhow!("{} is invalid: {cause}", generator.describe_payload(&payload))
        })?;
        let inputs = plan.accesses.iter().map(|access| {
            let id = access.object;
            let is_created = access.mode == AccessMode::Create || id.exists_implicitly();
            let object = objects.get(&id).cloned().or_else(|| generator.generate_object(id));
            object.or(is_created.then(Object::default))
        });
        // The engine fails a request that names an absent object, without calling the service.
        let Some(inputs) = inputs.collect::<Option<Vec<_>>>() else { continue };
        let time = Timestamp(request.scheduled_us);
        let context = Context::new(Sequence(sequence), time, Caller { client, roles });
        let context = Context { logic_version, ..context };
        let (outcome, outputs) = datasets.run_request(service, &context, &payload, &plan, &inputs);
        objects.extend(plan.iter_writes().zip(outputs));
        executions.push(Execution { context, payload, plan, inputs, outcome });
    }
    ensure!(executions.iter().any(|e| e.outcome.result.is_ok()), "no generated request succeeded");
    Ok(executions)
}

impl Execution {
    fn repeat_on(
        &self,
        service: &dyn Service,
        datasets: &GeneratedDatasets,
        generator: &dyn Generator,
    ) -> anyhow::Result<()> {
        let Self { context, payload, plan, inputs, outcome } = self;
        let describe =
            || format!("request {}, {}", context.sequence, generator.describe_payload(payload));
        let second_plan = plan_request(service, payload);
        ensure!(
            second_plan.as_ref() == Ok(plan),
            "{} has two plans: {plan:?} and {second_plan:?}",
            describe()
        );
        let (second, _) = datasets.run_request(service, context, payload, plan, inputs);
        ensure!(
            second == *outcome,
            "{} has two outcomes on the same inputs: {outcome:?} and {second:?}",
            describe()
        );
        Ok(())
    }
}
