//! Measures a listener under a crowd of dialers who all come at once, and then bulk transfer.
//!
//!     cargo run --release -p stencil-net --example crowd -- 12000
//!
//! The dialers run in a second process, so that each side has its own limit on open files.

use std::path::Path;
use std::time::Instant;

use stencil_net::{Access, Frame, Listener, Outbox, Role, Service, connect};
use tokio::task::JoinSet;

type Outcome = Result<(), Box<dyn std::error::Error>>;

const ROUNDS: u32 = 20;
const BULK_FRAMES: usize = 2048;

#[tokio::main(worker_threads = 4)]
async fn main() -> Outcome {
    stencil_net::raise_file_limit()?;
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [count] => listen(count.parse()?).await,
        [count, addr, folder] => dial(count.parse()?, addr, folder.as_ref()).await,
        _ => Err("usage: crowd DIALERS".into()),
    }
}

async fn listen(count: usize) -> Outcome {
    let folder = tempfile::tempdir()?;
    let mut listener = Listener::bind("127.0.0.1:0", &Access::create(folder.path())?.0).await?;
    let (start, kib_before) = (Instant::now(), resident_kib());
    let mut dialers = tokio::process::Command::new(std::env::current_exe()?)
        .args([count.to_string(), listener.local_addr().to_string()])
        .arg(folder.path())
        .spawn()?;
    let mut peers = Vec::new();
    while peers.len() < count {
        let (sender, receiver) = tokio::select! {
            connection = listener.accept() => connection.split(),
            _ = dialers.wait() => return Err("some dialers did not get in".into()),
        };
        peers.push((Outbox::spawn(sender, 1 << 20), receiver));
    }
    println!("{count} dialers admitted in {:.2?}", start.elapsed());

    let start = Instant::now();
    for round in 0..ROUNDS {
        let frame = Frame::encode(&round)?;
        assert!(peers.iter().all(|(outbox, _)| outbox.push(frame.clone())));
        for (_, receiver) in &mut peers {
            assert_eq!(receiver.recv::<u32>().await?, round);
        }
    }
    println!("a broadcast and its replies take {:.2?}", start.elapsed() / ROUNDS);
    println!("{:.1} KiB a connection", (resident_kib() - kib_before) / count as f64);
    drop(peers);

    let mut bulk = listener.accept().await;
    let (start, mut bytes) = (Instant::now(), 0);
    for _ in 0..BULK_FRAMES {
        bytes += bulk.recv_bytes().await?.len();
    }
    println!("one stream carries {:.2} GB/s", bytes as f64 / 1e9 / start.elapsed().as_secs_f64());
    dialers.wait().await?;
    Ok(())
}

async fn dial(count: usize, addr: &str, folder: &Path) -> Outcome {
    let access = Access::load_from(folder, Role::Cluster)?;
    let mut tasks = JoinSet::new();
    for _ in 0..count {
        let (addr, access) = (addr.to_owned(), access.clone());
        tasks.spawn(async move {
            let mut connection = connect(&addr, &access, Service::Worker).await.unwrap();
            while let Ok(round) = connection.recv::<u32>().await {
                connection.send(&round).await.unwrap();
            }
        });
    }
    tasks.join_all().await;
    let (mut bulk, payload) = (connect(addr, &access, Service::Store).await?, vec![7; 1 << 20]);
    for _ in 0..BULK_FRAMES {
        bulk.send_bytes(&payload).await?;
    }
    Ok(())
}

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}
