//! One address for each host, and cuts between them.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;

use rustix::thread::move_into_link_name_space;

use super::Lab;
use super::sandbox::{is_inside, shell};

/// Stands for the lab's own process, and so for its clients.
pub const CLIENTS: &str = "clients";
pub(super) const CONTROLLER_PORT: u16 = 7000;
/// The store's, and then the workers'.
pub(super) const NODE_PORTS: &str = "7100-7199";
const STORE_PORT: u16 = 7100;
const WORKER_PORTS: &str = "7101-7199";

/// What a cut loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Every packet, both ways.
    All,
    /// Every packet from the first side to the second.
    OneWay,
    /// The links between the two sides' workers.
    Workers,
    /// The links that the first side's workers make to the second's.
    WorkersOneWay,
    /// Each side's connections to the other's stores.
    Stores,
    /// The connections that the first side has made or makes to the second's controllers.
    ToControllers,
    /// The first side's attempts to connect to the second. Open connections go on working.
    NewConnections,
    /// Every packet to the other side's workers, and the sender is told that its connection is gone.
    WorkerResets,
    /// Whatever exceeds 50 kB/s to the other side's workers, and a fifth of the rest.
    WorkersSlow,
}

/// A cut in the network.
#[must_use]
pub struct NetworkPartition(String);

impl Lab {
    /// Whether each host has a network of its own.
    pub fn can_cut(&self) -> bool {
        self.network.has_namespaces
    }

    /// Cuts the network between two sides.
    pub fn cut(&self, first: &[&str], second: &[&str], loss: Loss) -> NetworkPartition {
        let cut = NetworkPartition(self.network.cut(first, second, loss));
        self.note(&format!("cut {first:?} from {second:?}: {loss:?}"));
        cut
    }

    /// Everyone but these, the [`CLIENTS`] included.
    pub fn others(&self, side: &[&str]) -> Vec<&str> {
        let all = self.network.addresses.keys().map(String::as_str);
        all.filter(|host| !side.contains(host)).collect()
    }

    /// Ends a cut.
    pub fn heal(&self, cut: NetworkPartition) {
        self.note("heal a cut");
        shell(&cut.0);
    }
}

pub(super) struct Network {
    addresses: BTreeMap<String, Ipv4Addr>,
    has_namespaces: bool,
}

impl Network {
    /// In a sandbox each host has a namespace, on one bridge. Otherwise they share the loopback.
    pub fn new(hosts: &[String], loopback: bool) -> Self {
        let has_namespaces = is_inside() && !loopback;
        let [a, b, c] = if has_namespaces {
            [10, 7, 0]
        } else {
            [127, rand::random::<u8>() | 1, rand::random()]
        };
        let names = [CLIENTS.to_owned()].into_iter().chain(hosts.iter().cloned());
        let addresses: BTreeMap<_, _> = names.zip((1..).map(|d| [a, b, c, d].into())).collect();
        if is_inside() {
            shell("ip link set lo up");
        }
        if has_namespaces {
            let mut script = format!(
                "mount -t tmpfs none /run; ip link add name hub type bridge
                 ip addr add {}/24 dev hub; ip link set dev hub up; ip netns attach {CLIENTS} $$\n",
                addresses[CLIENTS]
            );
            for host in hosts {
                script += &format!(
                    "ip netns add {host}; ip link add name to-{host} type veth peer name eth0 netns {host}
                     ip link set dev to-{host} master hub up; ip -n {host} link set lo up
                     ip -n {host} addr add {}/24 dev eth0; ip -n {host} link set eth0 up\n",
                    addresses[host]
                );
            }
            shell(&script);
        }
        Self { addresses, has_namespaces }
    }

    pub fn address(&self, host: &str) -> Ipv4Addr {
        self.addresses[host]
    }

    /// Drops packets as they arrive, so that senders are told nothing. Returns the script that heals.
    fn cut(&self, first: &[&str], second: &[&str], loss: Loss) -> String {
        let mut ways = vec![(first, second)];
        ways.extend(
            matches!(
                loss,
                Loss::All | Loss::Workers | Loss::Stores | Loss::WorkerResets | Loss::WorkersSlow
            )
            .then_some((second, first)),
        );
        let ports = match loss {
            Loss::All | Loss::OneWay => String::new(),
            Loss::ToControllers => format!("tcp dport {CONTROLLER_PORT}"),
            Loss::NewConnections => "tcp flags syn / syn,ack".to_owned(),
            Loss::Workers | Loss::WorkersOneWay | Loss::WorkerResets | Loss::WorkersSlow => {
                format!("tcp dport {WORKER_PORTS}")
            }
            Loss::Stores => format!("tcp dport {STORE_PORT}"),
        };
        let fates: &[&str] = match loss {
            Loss::WorkerResets => &["reject with tcp reset"],
            Loss::WorkersSlow => {
                &["limit rate over 50 kbytes/second drop", "numgen random mod 5 == 0 drop"]
            }
            _ => &["drop"],
        };
        let (mut cut, mut heal) = (String::new(), String::new());
        for (senders, receivers) in ways {
            let senders: Vec<_> = senders.iter().map(|s| self.address(s).to_string()).collect();
            let rule = |fate| format!("ip saddr {{ {} }} {ports} {fate}", senders.join(", "));
            let rule = fates.iter().map(rule).collect::<Vec<_>>().join("; ");
            for host in receivers {
                let nft = format!("nsenter --net=/run/netns/{host} nft");
                let table = format!("table inet cut{}", rand::random::<u64>());
                let chain = format!("chain lose {{ type filter hook input priority 0; {rule}; }}");
                cut += &format!("{nft} '{table} {{ {chain}; }}' & all=\"$all $!\"\n");
                heal += &format!("{nft} delete {table} & all=\"$all $!\"\n");
            }
        }
        let join = "for one in $all; do wait $one; done";
        shell(&(cut + join));
        heal + join
    }
}

/// Runs `work` on a thread that is on `host`'s network, as are the threads and processes it starts.
pub fn on_host<T: Send>(host: &str, work: impl FnOnce() -> T + Send) -> T {
    let enter = || {
        let space = std::fs::File::open(format!("/run/netns/{host}")).expect("it is a host");
        move_into_link_name_space(space.as_fd(), None).expect("a sandbox allows it");
        work()
    };
    std::thread::scope(|scope| scope.spawn(enter).join().expect("the work panicked"))
}
