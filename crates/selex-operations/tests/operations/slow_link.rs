//! A link with a limited rate and a delay, which all of an administrator's connections share.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

const PACKET_BYTES: usize = 8 << 10;

/// The direction from the replicas to the administrator.
pub struct SlowLink {
    pub bytes_per_second: f64,
    pub delay: Duration,
    pub sent_bytes: usize,
    idle_at: Instant,
}

impl SlowLink {
    pub fn create_unlimited() -> Arc<Mutex<Self>> {
        let (bytes_per_second, delay) = (f64::INFINITY, Duration::ZERO);
        Arc::new(Self { bytes_per_second, delay, sent_bytes: 0, idle_at: Instant::now() }.into())
    }

    /// Returns when a packet has left, and when it arrives.
    fn schedule_packet(&mut self, byte_count: usize) -> (Instant, Instant) {
        self.sent_bytes += byte_count;
        self.idle_at = self.idle_at.max(Instant::now())
            + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        (self.idle_at, self.idle_at + self.delay)
    }
}

/// Returns an address that leads to `target` through `link`.
pub async fn start_proxy(link: Arc<Mutex<SlowLink>>, target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_bytes(link.clone(), client, target));
        }
    });
    address
}

async fn forward_bytes(
    link: Arc<Mutex<SlowLink>>,
    client: TcpStream,
    target: SocketAddr,
) -> std::io::Result<()> {
    let (mut client_input, mut client_output) = client.into_split();
    let (mut server_input, mut server_output) = TcpStream::connect(target).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut client_input, &mut server_output).await });
    let (sender, mut packets) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        let mut buffer = [0; PACKET_BYTES];
        while let Ok(byte_count @ 1..) = server_input.read(&mut buffer).await {
            let (left_at, arrival) = link.lock().unwrap().schedule_packet(byte_count);
            drop(sender.send((arrival, buffer[..byte_count].to_vec())));
            sleep_until(left_at).await;
        }
    });
    while let Some((arrival, packet)) = packets.recv().await {
        sleep_until(arrival).await;
        client_output.write_all(&packet).await?;
    }
    Ok(())
}
