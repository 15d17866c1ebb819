//! A service that exceeds a limit fails its request and changes nothing.

use selex_service::limits::{MAX_ACCESS_COUNT, MAX_OBJECT_BYTES, MAX_TEXT_BYTES};
use selex_service::*;

/// Declares fixed accesses. Execution appends a byte to the first object, then calls `finish`.
struct TestService {
    accesses: Vec<Access>,
    finish: fn(&mut [ObjectView]) -> Result<Vec<u8>, String>,
}

impl Service for TestService {
    fn plan(&self, _: &[u8]) -> Result<Plan, String> {
        Ok(Plan { accesses: self.accesses.clone(), cost_us: 1, max_reply_bytes: 4 })
    }

    fn execute(
        &self,
        _: &Context,
        _: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        objects[0].append(&[1]);
        (self.finish)(objects)
    }
}

fn create_access(object: u64, mode: AccessMode) -> Access {
    Access { object: ObjectId(object), mode }
}

#[test]
fn failed_execution_discards_its_writes() {
    let accesses = vec![create_access(1, AccessMode::Write), create_access(2, AccessMode::Read)];
    let failures: [fn(&mut [ObjectView]) -> _; 7] = [
        |_| Err("é".repeat(MAX_TEXT_BYTES)),
        |_| panic!("service bug"),
        |_| Ok(vec![0; 5]),
        |objects| {
            objects[1].append(&[1]);
            Ok(Vec::new())
        },
        |objects| {
            objects[0].write_at(1, &[1]);
            Ok(Vec::new())
        },
        |objects| {
            objects[0].resize(MAX_OBJECT_BYTES + 1);
            Ok(Vec::new())
        },
        |objects| {
            objects.swap(0, 1);
            Ok(Vec::new())
        },
    ];
    let caller = Caller { client: ClientId(0), roles: 0 };
    let context = Context::new(Sequence(1), Default::default(), caller);
    for finish in failures {
        let service = TestService { accesses: accesses.clone(), finish };
        let plan = plan_request(&service, &[]).unwrap();
        let inputs = [Object::default(), Object::default()];
        let (outcome, outputs) = run_request(&service, &context, &[], &plan, &inputs);
        assert!(outcome.result.unwrap_err().to_string().len() <= MAX_TEXT_BYTES);
        assert_eq!(outputs, [Object::default()]);
        assert_eq!(outcome.write_digests, [Object::default().digest()]);
    }
}

#[test]
fn invalid_plan_is_rejected() {
    let shared_write = Access { object: ObjectId::shared(0), mode: AccessMode::Write };
    let table = ObjectId::table(ObjectId(1), selex_service::Digest::ZERO);
    let table_write = Access { object: table, mode: AccessMode::Write };
    let create_read = |object| create_access(object, AccessMode::Read);
    for (accesses, expected) in [
        (vec![create_read(1), create_read(1)], "names object 1 twice"),
        (vec![create_read(1), shared_write], "only shared objects"),
        (vec![create_read(2), Access { mode: AccessMode::Read, ..table_write }], "names table"),
        (vec![create_read(1), table_write], "writes table"),
        (vec![Access { object: table.get_root_node(), ..table_write }], "belongs to the engine"),
        ((0..=MAX_ACCESS_COUNT as u64).map(create_read).collect(), "object count"),
    ] {
        let service = TestService { accesses, finish: |_| Ok(Vec::new()) };
        assert!(plan_request(&service, &[]).unwrap_err().contains(expected));
    }
}
