# Review of the panics that release 0.5 added

**Problem.** Input from a peer must never reach a panic, and a final block must never fail. Release 0.5 added about 95 places that can panic, and one of them ended correct coordinators
after an abandoned block (bugs/workers2-4). Nobody had reviewed the prediction, the scheduler and the tables.

**Method.** I listed each `expect`, `unreachable!`, `panic!` and assertion that the diff from release 0.4 adds to the crates of a replica, outside tests: 88 lines. I read those below with
their callers, and the indexing and subtraction in `prediction.rs` and `scheduler.rs`. Other indexing and arithmetic was not listed.

| Where | What it relies on | Can a peer, a client or an abandoned block break that? |
|---|---|---|
| `worker/prediction.rs` | An active request has all its inputs in `versions`, and a version stays while it has a reader. Only an active request needs a prediction or waits for an early execution | No. Replacing a request removes and inserts it whole. A late job's result is matched by its task's pointer or its number |
| `worker/scheduler.rs` | Each of its sets lists only keys of `tasks`, and `remove_task` clears them all. A plan names an object once | No. A final task waits for the abandoned execution at its sequence |
| `tracker/prediction.rs`, `task_batch.rs` | An input before the log is in the stable checkpoint | It was so in workers2-4. A stale proposal's input within the log only gets no location |
| `state/tables.rs`, `versions.rs`, `retention_table.rs`, `view.rs`, `inputs.rs` | Checks in the same function, and tables that only the engine writes | No. Their bytes match a trusted digest, and an early execution sees empty tables. Its validation repeats the table calls under `call_service` |
| `admission/arrivals.rs`, `fast_path.rs`, `backlog.rs`, `chain_bound.rs` | An arrival is present and in at most one block, and a final block's requests are the oldest proposed ones | No. A second copy in a faulty leader's block is not counted as the arrival, and a fork unmarks only arrivals that are still present |
| `query.rs` | The ordering half answers or converts three queries | No. `authorize_query` matches each before its default |
| `encoded_outcome.rs`, `certification.rs` | `OutcomeSlice::read` has validated a peer's bytes | No. The other panics there are bugs/guards-1 |
| `batch_codec.rs`, `compression.rs` | The encoder gets only this replica's batches, whose shortest request has 147 bytes of the 144 needed | No. The decoders return errors |
| `page_list.rs` | A delta has each page that its base lacks | No. `apply_delta` checks that first |
| `worker/interface.rs` | `TaskMode::FailWithout` names an input | No. Only a request that is still suspended is rejected |
| `worker/inbound.rs` | Each request gets one response | No |
| Locks, lengths of arrays, the stores and datasets | Local values | No. I did not read the callers of those in `selex-store` and `selex-dataset` |

**Result.** None of these is reachable. One older assertion was: faulty peers' abort votes could make a correct leader's block too large (bugs/bounds-2).

Reading is weak evidence for the first two rows, so `each_final_task_gets_its_serial_result_whichever_blocks_are_abandoned` gives one worker random proposals, abandons some, and finishes its
jobs and fetches in a random order. It compares each result with the serial one. 20,000 cases found nothing. Its writes have one object each and no tables; the simulator's abandoned blocks cover those.
