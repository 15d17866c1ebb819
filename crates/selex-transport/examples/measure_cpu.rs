//! Prints the CPU cost of frames on one loopback connection, with both ends on one thread.

use std::time::Duration;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use selex_transport::{Endpoint, Limits, Listener, Priority, Purpose};
use selex_types::{ClusterId, SecretKey};

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive")
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (key, limits) = (SecretKey::generate(), Limits::new(1 << 20, 16 << 20));
    let endpoint = Endpoint::new(ClusterId::generate(), Some(&key));
    let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await?;
    let address = listener.local_address().to_string();
    let (dialed, (_sender, mut receiver)) =
        tokio::join!(endpoint.connect(&address, key.public_key(), Purpose::Peer), async {
            listener.accept().await.split(limits)
        });
    let (sender, _receiver) = dialed?.split(limits);
    for (frame_bytes, batch_size, batch_count) in
        [(200, 1, 100_000), (200, 10, 50_000), (200_000, 1, 10_000)]
    {
        let frame = Bytes::from(vec![7; frame_bytes]);
        let start = get_cpu_time();
        for _ in 0..batch_count {
            for _ in 0..batch_size {
                sender.send(frame.clone(), Priority::Immediate)?;
            }
            for _ in 0..batch_size {
                receiver.receive().await?;
            }
        }
        let frame_us =
            (get_cpu_time() - start).as_secs_f64() * 1e6 / (batch_count * batch_size) as f64;
        let rate = frame_bytes as f64 / frame_us / 1e3;
        println!("{frame_bytes} B x {batch_size}: {frame_us:.2} us per frame, {rate:.2} GB/s");
    }
    Ok(())
}
