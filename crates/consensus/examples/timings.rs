//! Times three members, each a process on loopback: forming, commits, failover, large data.
//!
//!     cargo run --release -p stencil-consensus --example timings -- EMPTY_FOLDER [WITNESSES]
//!
//! Given a number of witnesses, it times only commits: with all three members, and with one dead.

use std::error::Error;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stencil_consensus::{Config, Log, Role, Term, Update, WitnessConfig, serve_witness};
use stencil_net::{Access, Listener};

type Outcome = Result<(), Box<dyn Error>>;
/// Which member printed what.
type Line = (usize, String);

const SNAPSHOT_BYTES: usize = 300 << 20;

fn main() -> Outcome {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [folder] => conduct(folder.into(), None),
        [folder, witnesses] => conduct(folder.into(), Some(witnesses.parse()?)),
        [folder, address, all @ ..] => member(folder.as_ref(), address, all),
        [] => Err("name an empty folder".into()),
    }
}

/// Obeys lines of `COUNT BYTES WINDOW` or `wait`, and prints `leading` and `done ...` lines.
#[tokio::main(worker_threads = 2)]
async fn member(folder: &Path, address: &str, all: &[String]) -> Outcome {
    use tokio::io::AsyncBufReadExt;
    let access = Access::load_from(folder, stencil_net::Role::Cluster)?;
    let mut listener = Listener::bind(address, &access).await?;
    let config = Config::new(folder.join(address), address.into(), all.into(), access);
    let (log, mut updates) = Log::open(config).await?;
    let mut orders = tokio::io::BufReader::new(tokio::io::stdin()).lines();
    let (mut term, mut awaited, mut run) = (0, false, Run::default());
    loop {
        tokio::select! {
            connection = listener.accept() => log.serve(connection),
            () = tokio::time::sleep(Duration::from_millis(10)), if awaited => {
                let status = log.status();
                awaited = status.role == Role::Joining || status.leader.is_none();
                if !awaited { println!("done"); }
            }
            order = orders.next_line() => {
                let Some(order) = order? else { return Ok(()) };
                match order.split(' ').flat_map(str::parse).collect::<Vec<usize>>()[..] {
                    [count, bytes, window] => run = Run::start(&log, term, count, bytes, window),
                    _ => awaited = true,
                }
            }
            Some(update) = updates.recv() => match update {
                Update::Leading { term: new } => { term = new; println!("leading"); }
                Update::Apply { .. } => run.on_apply(&log, term),
                Update::TakeSnapshot(reply) => reply.send(vec![0; SNAPSHOT_BYTES]),
                Update::Failed(reason) => return Err(reason.into()),
                Update::Restore(_) | Update::Following { .. } => {}
            }
        }
    }
}

/// Keeps a window of proposals in flight.
#[derive(Default)]
struct Run {
    count: usize,
    command: Bytes,
    proposed_at: Vec<Instant>,
    latencies: Vec<Duration>,
}

impl Run {
    fn start(log: &Log, term: Term, count: usize, bytes: usize, window: usize) -> Self {
        let mut run = Self { count, command: vec![1; bytes].into(), ..Self::default() };
        (0..window).for_each(|_| run.propose(log, term));
        run
    }

    fn propose(&mut self, log: &Log, term: Term) {
        if self.proposed_at.len() < self.count {
            self.proposed_at.push(Instant::now());
            let _ = log.propose(term, self.command.clone());
        }
    }

    fn on_apply(&mut self, log: &Log, term: Term) {
        let Some(proposed_at) = self.proposed_at.get(self.latencies.len()) else { return };
        self.latencies.push(proposed_at.elapsed());
        self.propose(log, term);
        if self.latencies.len() == self.count {
            let rate = self.count as f64 / self.proposed_at[0].elapsed().as_secs_f64();
            println!("done: {rate:.0}/s, {}", spread(&mut self.latencies));
        }
    }
}

fn spread(times: &mut [Duration]) -> String {
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100];
    format!("median {:.1?}, p99 {:.1?}, worst {:.1?}", at(50), at(99), at(100))
}

struct Cluster {
    folder: PathBuf,
    addresses: Vec<String>,
    children: Vec<Child>,
    lines: (mpsc::Sender<Line>, mpsc::Receiver<Line>),
    leader: usize,
}

impl Cluster {
    fn spawn(&self, i: usize) -> std::io::Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(&self.folder).arg(&self.addresses[i]).args(&self.addresses);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (output, lines) = (child.stdout.take().expect("piped"), self.lines.0.clone());
        let mut output = BufReader::new(output).lines().map_while(Result::ok);
        std::thread::spawn(move || output.try_for_each(|line| lines.send((i, line))));
        Ok(child)
    }

    fn expect(&mut self, start: &str) -> Result<String, Box<dyn Error>> {
        let (i, line) = self.lines.1.recv_timeout(Duration::from_secs(120))?;
        if !line.starts_with(start) {
            return Err(format!("member {i} said {line:?}, not {start:?}").into());
        }
        if line == "leading" {
            self.leader = i;
        }
        Ok(line)
    }

    fn order(&mut self, i: usize, order: &str) -> Result<String, Box<dyn Error>> {
        writeln!(self.children[i].stdin.as_mut().expect("piped"), "{order}")?;
        self.expect("done")
    }

    fn kill(&mut self, i: usize) -> Outcome {
        self.children[i].kill()?;
        Ok(self.children[i].wait().map(drop)?)
    }

    fn restart(&mut self, i: usize) -> Outcome {
        self.children[i] = self.spawn(i)?;
        self.order(i, "wait").map(drop)
    }

    fn time_commits(&mut self) -> Outcome {
        for order in ["1000 200 1", "30000 200 256"] {
            println!("commits ({order}) {}", self.order(self.leader, order)?);
        }
        Ok(())
    }

    fn time_failovers(&mut self, signal: &str) -> Outcome {
        let mut times = Vec::new();
        for _ in 0..30 {
            let (old, began) = (self.leader, Instant::now());
            let script = format!("kill -{signal} {}", self.children[old].id());
            Command::new("sh").args(["-c", &script]).status()?;
            self.expect("leading")?;
            times.push(began.elapsed());
            self.kill(old)?;
            self.restart(old)?;
            self.order(self.leader, "20 100 1")?;
        }
        println!("failover after {signal}: {}", spread(&mut times));
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.children.len()).for_each(|i| drop(self.kill(i)));
    }
}

fn conduct(folder: PathBuf, witnesses: Option<usize>) -> Outcome {
    let (access, _) = Access::create(&folder)?;
    let free_port = |_| Ok(std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string());
    let addresses = (0..3).map(free_port).collect::<std::io::Result<_>>()?;
    let mut cluster =
        Cluster { folder, addresses, children: vec![], lines: mpsc::channel(), leader: 0 };
    let began = Instant::now();
    cluster.children = (0..3).map(|i| cluster.spawn(i)).collect::<Result<_, _>>()?;
    cluster.expect("leading")?;
    println!("first leader: {:.0?}", began.elapsed());
    let runtime = tokio::runtime::Runtime::new()?;
    for machine in (0..witnesses.unwrap_or(0)).map(|n| format!("witness-{n}")) {
        let (file, controllers) = (cluster.folder.join(&machine), cluster.addresses.clone());
        let access = access.clone();
        runtime.spawn(serve_witness(WitnessConfig {
            file,
            machine,
            domain: Default::default(),
            controllers,
            access,
        }));
    }
    std::thread::sleep(Duration::from_secs(2));
    cluster.time_commits()?;
    if witnesses.is_some() {
        cluster.kill((cluster.leader + 1) % 3)?;
        println!("with one member dead:");
        return cluster.time_commits();
    }
    cluster.time_failovers("KILL")?;
    cluster.time_failovers("STOP")?;
    // From here on there are snapshots. An election would end the run with an error.
    for order in ["40 16777216 1", "100000 200 256"] {
        println!("commits ({order}) {}", cluster.order(cluster.leader, order)?);
    }
    let (wiped, began) = ((cluster.leader + 1) % 3, Instant::now());
    cluster.kill(wiped)?;
    std::fs::remove_dir_all(cluster.folder.join(&cluster.addresses[wiped]))?;
    cluster.restart(wiped)?;
    println!("a wiped member votes again: {:.1?}", began.elapsed());
    Ok(())
}
