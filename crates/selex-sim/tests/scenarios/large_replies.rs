//! Reads whose replies are large for the client's link.

use selex_sim::{Ending, Operation, RequestHandle};

use crate::distant_clients::count_failures;
use crate::slow_ordering::delay_log_writes;
use crate::*;

/// Returns a cluster whose clients have a downlink of `bytes_per_second`.
fn start_cluster_with_downlink(max_faults: usize, bytes_per_second: u64) -> Cluster {
    let mut cluster = start_cluster(max_faults);
    cluster.shorten_attempts(CLIENT);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    cluster.set_client_downlink_speed(bytes_per_second);
    cluster
}

/// Sends `read_count` reads with replies of 64 KiB at once, with the default timeout.
fn send_large_reads(cluster: &mut Cluster, read_count: u64) -> Vec<RequestHandle> {
    send_reads(cluster, read_count, 64 << 10)
}

fn send_reads(cluster: &mut Cluster, read_count: u64, max_reply_bytes: u32) -> Vec<RequestHandle> {
    let reply = (max_reply_bytes, Ending::Reply);
    send_paced_reads(cluster, read_count, reply, Duration::ZERO, 10 * SECOND)
}

/// The declared bytes and the ending of a read that returns one byte.
const OVERDECLARED_REPLY: (u32, Ending) = (12 << 10, Ending::ReplyWithRevision);
const LARGE_REPLY: (u32, Ending) = (12 << 10, Ending::Reply);

fn send_paced_reads(
    cluster: &mut Cluster,
    read_count: u64,
    (max_reply_bytes, ending): (u32, Ending),
    interval: Duration,
    timeout: Duration,
) -> Vec<RequestHandle> {
    let send_read = |index| {
        let read = Operation::read(ObjectId(index % 40));
        let read = Operation { cost_us: 100, max_reply_bytes, ending, ..read };
        let request = cluster.prepare_operation(CLIENT, read, Default::default());
        let handle = cluster.send_request(&request, timeout);
        if !interval.is_zero() {
            cluster.run_for(interval);
        }
        handle
    };
    (0..read_count).map(send_read).collect()
}

/// See journal/bugs/clients3-1-large-replies-close-the-connections.md.
#[test]
fn batch_of_large_reads_stays_within_the_send_queues_of_the_replicas() {
    const BYTES_PER_SECOND: u64 = 50_000_000;
    // A replica closes a client's connection beyond this.
    const MAX_UNSENT_BYTES: u64 = 16 << 20;
    for read_count in [200, 1000] {
        let mut cluster = start_cluster_with_downlink(1, BYTES_PER_SECOND);
        let handles = send_large_reads(&mut cluster, read_count);
        while handles.iter().any(|&handle| cluster.get_submission(handle).result.is_none()) {
            cluster.run_for(10 * MILLISECOND);
            let delay_ms = cluster.get_client_downlink_delay().as_millis() as u64;
            let byte_count = delay_ms * BYTES_PER_SECOND / 1000 / 4;
            assert!(
                byte_count <= MAX_UNSENT_BYTES,
                "{byte_count} unsent bytes per replica for {read_count} reads"
            );
        }
        assert_eq!(count_failures(&mut cluster, &handles), 0);
    }
}

/// See journal/bugs/clients2-10-polls-multiply-large-replies.md.
#[test]
fn call_after_a_batch_of_large_reads_is_answered_at_once_on_a_slow_downlink() {
    for batch_size in [1, 20] {
        let mut cluster = start_cluster_with_downlink(3, 1_250_000);
        for _ in 0..20 / batch_size {
            for handle in send_large_reads(&mut cluster, batch_size) {
                cluster.wait_for_answer(handle);
            }
        }
        let handle = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        let latency = cluster.wait_for_answer(handle).get_latency().unwrap();
        assert!(
            latency < 3 * SECOND,
            "the call after batches of {batch_size} reads took {latency:?}"
        );
    }
}

#[test]
fn write_passes_a_batch_of_large_reads_that_the_downlink_cannot_carry_in_time() {
    for (bytes_per_second, max_latency) in [(1_250_000, 2 * SECOND), (12_500_000, SECOND)] {
        let mut cluster = start_cluster_with_downlink(3, bytes_per_second);
        let handles = send_large_reads(&mut cluster, 1000);
        for _ in 0..12 {
            let handle = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
            cluster.run_for(SECOND);
            let latency = cluster.wait_for_answer(handle).get_latency().unwrap();
            assert!(latency < max_latency, "{latency:?} with {bytes_per_second} bytes/s");
        }
        // The link carries four copies of each reply for 9.5 s.
        let possible_count = (bytes_per_second * 19 / 2 / (4 * (64 << 10))) as usize;
        let accepted_count = handles.len() - count_failures(&mut cluster, &handles);
        assert!(accepted_count >= possible_count * 3 / 4, "{accepted_count} of {possible_count}");
    }
}

#[test]
fn batch_of_large_reads_succeeds_at_the_longest_supported_delays() {
    for (round_trip_ms, log_write_ms, reply_bytes, read_count) in
        [(300, 0, 64 << 10, 1000), (300, 200, 64 << 10, 300), (300, 200, 4 << 10, 1000)]
    {
        let mut cluster = start_cluster_with_downlink(3, u64::MAX);
        cluster.set_client_link_delay(round_trip_ms * MILLISECOND);
        delay_log_writes(&mut cluster, log_write_ms * MILLISECOND);
        cluster.run_for(15 * SECOND);
        let handles = send_reads(&mut cluster, read_count, reply_bytes);
        assert_eq!(
            count_failures(&mut cluster, &handles),
            0,
            "{log_write_ms} ms, {reply_bytes} bytes"
        );
    }
}

#[test]
fn batch_of_large_reads_outlasts_paused_replicas() {
    let mut cluster = start_cluster_with_downlink(3, 12_500_000);
    let handles = send_large_reads(&mut cluster, 200);
    cluster.run_for(SECOND);
    let entry = cluster.get_entry_replica().unwrap();
    (0..3).for_each(|offset| cluster.pause_replica(ReplicaId((entry.0 + offset) % 10)));
    assert_eq!(count_failures(&mut cluster, &handles), 0);
}

/// See journal/bugs/fixes10-1-paced-reads-never-recover.md.
#[test]
fn steady_reads_recover_after_a_stall_and_after_a_rise_of_the_round_trip() {
    for reply in [OVERDECLARED_REPLY, LARGE_REPLY] {
        for delays_ms in [[100, 1500, 100], [0, 300, 300]] {
            let mut cluster = start_cluster_with_downlink(1, u64::MAX);
            for (delay_ms, read_count) in delays_ms.into_iter().zip([400, 20, 600]) {
                cluster.set_client_link_delay(delay_ms * MILLISECOND);
                send_paced_reads(&mut cluster, read_count, reply, 10 * MILLISECOND, SECOND);
            }
            let handles = send_paced_reads(&mut cluster, 400, reply, 10 * MILLISECOND, SECOND);
            assert_eq!(count_failures(&mut cluster, &handles), 0, "{reply:?}, {delays_ms:?} ms");
        }
    }
}

/// See journal/bugs/fixes10-2-small-burst-of-reads-fails.md.
#[test]
fn burst_of_reads_succeeds_with_time_for_one_round_trip() {
    for reply in [OVERDECLARED_REPLY, LARGE_REPLY] {
        for (round_trip_ms, timeout) in [(300, 600 * MILLISECOND), (100, 250 * MILLISECOND)] {
            let mut cluster = start_cluster_with_downlink(1, u64::MAX);
            cluster.set_client_link_delay(round_trip_ms * MILLISECOND);
            cluster.run_for(15 * SECOND);
            send_paced_reads(&mut cluster, 10, reply, SECOND / 2, timeout);
            let handles = send_paced_reads(&mut cluster, 60, reply, Duration::ZERO, timeout);
            assert_eq!(count_failures(&mut cluster, &handles), 0, "{reply:?}, {round_trip_ms} ms");
        }
    }
}

/// See journal/bugs/fixes10-3-unequal-links-look-like-a-backlog.md.
#[test]
fn distant_replicas_do_not_slow_steady_reads() {
    for reply in [OVERDECLARED_REPLY, LARGE_REPLY] {
        let distant = ReplicaSet::all(4).difference(ReplicaSet::all(2));
        let sites = vec![(distant, 300 * MILLISECOND)];
        let mut cluster = Cluster::start(Options { sites, ..Options::new(1) });
        cluster.shorten_attempts(CLIENT);
        cluster.run_for(10 * SECOND);
        for handle in send_paced_reads(&mut cluster, 2000, reply, 5 * MILLISECOND, 10 * SECOND) {
            let latency = cluster.wait_for_answer(handle).get_latency();
            assert!(latency.is_some_and(|it| it < 3 * SECOND), "{reply:?}: {latency:?}");
        }
    }
}

/// Returns a cluster whose client has a round trip of 100 ms, and has had only a tiny reply to a large read.
fn start_cluster_after_tiny_reply(bytes_per_second: u64) -> Cluster {
    let mut cluster = start_cluster_with_downlink(1, bytes_per_second);
    cluster.set_client_link_delay(100 * MILLISECOND);
    cluster.run_for(15 * SECOND);
    send_paced_reads(&mut cluster, 1, OVERDECLARED_REPLY, SECOND, SECOND);
    cluster
}

fn send_short_reads(cluster: &mut Cluster, count: u64, interval: Duration) -> Vec<RequestHandle> {
    send_paced_reads(cluster, count, (64 << 10, Ending::Reply), interval, 300 * MILLISECOND)
}

/// See journal/bugs/fixes12-1-short-reads-fill-the-link.md.
#[test]
fn large_reads_with_a_short_timeout_leave_the_link_to_writes() {
    let mut cluster = start_cluster_after_tiny_reply(500_000);
    send_short_reads(&mut cluster, 500, 20 * MILLISECOND);
    for _ in 0..20 {
        let delay = cluster.get_client_downlink_delay();
        assert!(delay < 3 * SECOND, "the reads have filled the link for {delay:?}");
        send_short_reads(&mut cluster, 25, 20 * MILLISECOND);
    }
}

/// Shows the open remainder of that bug.
#[test]
#[should_panic(expected = "the first burst has filled the link")]
fn first_burst_of_large_reads_with_a_short_timeout_leaves_the_link_to_writes() {
    let mut cluster = start_cluster_after_tiny_reply(1_250_000);
    send_short_reads(&mut cluster, 100, Duration::ZERO);
    cluster.run_for(SECOND);
    let delay = cluster.get_client_downlink_delay();
    assert!(delay < 3 * SECOND, "the first burst has filled the link for {delay:?}");
}

#[test]
fn periodic_bursts_of_short_reads_spare_a_slow_link_and_recover_with_it() {
    let mut cluster = start_cluster_after_tiny_reply(1_250_000);
    let send_bursts = |cluster: &mut Cluster, burst_count| {
        let send_burst = |_| {
            let handles = send_short_reads(cluster, 20, Duration::ZERO);
            cluster.run_for(SECOND / 2);
            handles
        };
        Vec::from_iter((0..burst_count).flat_map(send_burst))
    };
    send_bursts(&mut cluster, 20);
    let delay = cluster.get_client_downlink_delay();
    assert!(delay < SECOND, "the bursts have filled the link for {delay:?}");
    cluster.set_client_downlink_speed(u64::MAX);
    send_bursts(&mut cluster, 4);
    let handles = send_bursts(&mut cluster, 4);
    assert_eq!(count_failures(&mut cluster, &handles), 0);
}

/// Shows the open remainder in journal/bugs/clients3-1-large-replies-close-the-connections.md.
#[test]
#[should_panic(expected = "a write waits behind reads that declare 0 bytes")]
fn write_passes_large_reads_of_undeclared_size() {
    for declared_bytes in [64 << 10, 0] {
        let mut cluster = start_cluster_with_downlink(1, 1_250_000);
        for index in 0..40 {
            let read = Operation { max_reply_bytes: 64 << 10, ..Operation::read(ObjectId(index)) };
            let request = cluster.prepare_operation(CLIENT, read, Default::default());
            cluster.send_request(&request.with_max_reply_bytes(declared_bytes), 10 * SECOND);
        }
        cluster.run_for(SECOND / 2);
        let handle = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        let latency = cluster.wait_for_answer(handle).get_latency();
        assert!(
            latency.is_some_and(|latency| latency < 2 * SECOND),
            "a write waits behind reads that declare {declared_bytes} bytes: {latency:?}"
        );
    }
}

/// See journal/bugs/fixes12-2-refusals-long-after-a-stall.md.
#[test]
fn steady_mixed_reads_recover_after_a_stall_of_the_downlink() {
    let mut cluster = start_cluster_with_downlink(1, u64::MAX);
    cluster.set_client_link_delay(300 * MILLISECOND);
    cluster.run_for(15 * SECOND);
    let send_phase = |cluster: &mut Cluster, bytes_per_second, read_count| {
        cluster.set_client_downlink_speed(bytes_per_second);
        let send_read = |index| {
            let ending = if index % 10 < 3 { Ending::Reply } else { Ending::ReplyWithRevision };
            send_paced_reads(cluster, 1, (64 << 10, ending), 3 * MILLISECOND, 800 * MILLISECOND)
        };
        Vec::from_iter((0..read_count).flat_map(send_read))
    };
    let before = send_phase(&mut cluster, u64::MAX, 600);
    send_phase(&mut cluster, 3_000_000, 300);
    send_phase(&mut cluster, u64::MAX, 800);
    assert_eq!(cluster.get_client_downlink_delay(), Duration::ZERO);
    let after = send_phase(&mut cluster, u64::MAX, 400);
    assert_eq!(count_failures(&mut cluster, &before[200..400]), 0, "the control fails");
    assert_eq!(count_failures(&mut cluster, &after), 0, "reads fail after the stall");
}

/// See journal/bugs/fixes13-1-small-replies-open-a-filled-window.md.
#[test]
fn batch_of_small_replies_leaves_no_window_to_the_next_batch_on_a_filled_link() {
    let mut cluster = start_cluster_after_tiny_reply(1_250_000);
    for (count, ending) in [(30, Ending::Reply), (100, Ending::ReplyWithRevision)] {
        let reply = (64 << 10, ending);
        let handles = send_paced_reads(&mut cluster, count, reply, Duration::ZERO, 10 * SECOND);
        assert_eq!(count_failures(&mut cluster, &handles), 0);
    }
    send_large_reads(&mut cluster, 100);
    cluster.run_for(SECOND);
    let delay = cluster.get_client_downlink_delay();
    assert!(delay < 2 * SECOND, "the last batch has filled the link for {delay:?}");
}

/// See journal/bugs/fixes13-2-refusals-just-after-a-stall.md.
#[test]
#[should_panic(expected = "reads are refused after the stall")]
fn bursts_of_short_reads_succeed_as_soon_as_a_stall_has_ended() {
    let mut cluster = start_cluster_after_tiny_reply(u64::MAX);
    let [before, _, _, _, after] =
        [u64::MAX, 4_000_000, 4_000_000, u64::MAX, u64::MAX].map(|bytes_per_second| {
            cluster.set_client_downlink_speed(bytes_per_second);
            let handles = send_short_reads(&mut cluster, 40, Duration::ZERO);
            cluster.run_for(SECOND / 2);
            handles
        });
    assert_eq!(count_failures(&mut cluster, &before), 0, "the control fails");
    assert_eq!(count_failures(&mut cluster, &after), 0, "reads are refused after the stall");
}

/// Sends `count` reads that declare 64 KiB and return one byte.
fn send_small_reads(cluster: &mut Cluster, count: u64, interval: Duration, timeout: Duration) {
    send_paced_reads(cluster, count, (64 << 10, Ending::ReplyWithRevision), interval, timeout);
}

/// See journal/bugs/fixes16-3-fixes16-4-small-reads-among-large-ones.md.
#[test]
#[should_panic(expected = "a later burst has filled the link")]
fn small_reads_do_not_let_later_bursts_of_short_reads_fill_the_link() {
    for small_count in [0, 7] {
        let mut cluster = start_cluster_after_tiny_reply(1_250_000);
        for index in 0..40 {
            send_short_reads(&mut cluster, 100, Duration::ZERO);
            cluster.run_for(200 * MILLISECOND);
            send_small_reads(&mut cluster, small_count, 100 * MILLISECOND, 400 * MILLISECOND);
            cluster.run_for((7 - small_count as u32) * 100 * MILLISECOND);
            // The first burst takes about 10 s.
            let delay = cluster.get_client_downlink_delay();
            let is_filled = index >= 15 && delay >= 3 * SECOND;
            assert!(!is_filled || small_count > 0, "the control has a queue of {delay:?}");
            assert!(!is_filled, "a later burst has filled the link for {delay:?}");
        }
    }
}

/// See the same file.
#[test]
#[should_panic(expected = "the last batch has filled the link")]
fn overlapping_small_reads_leave_no_window_to_the_next_batch_on_a_filled_link() {
    let mut cluster = start_cluster_after_tiny_reply(1_250_000);
    let handles = send_large_reads(&mut cluster, 30);
    assert_eq!(count_failures(&mut cluster, &handles), 0);
    send_small_reads(&mut cluster, 100, 5 * MILLISECOND, 10 * SECOND);
    send_large_reads(&mut cluster, 100);
    cluster.run_for(SECOND);
    let delay = cluster.get_client_downlink_delay();
    assert!(delay < 2 * SECOND, "the last batch has filled the link for {delay:?}");
}
