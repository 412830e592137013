//! Strangers on every port of a cluster at work.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use stencil_net::{Access, Role, Service, connect};
use stencil_protocol::client::{Refusal, Reply, Request};

use crate::LONG_JOB;
use crate::support::*;

const SERVICES: [Service; 5] =
    [Service::Raft, Service::Worker, Service::Node, Service::Store, Service::Peer];

#[tokio::test]
async fn hostile_peers_are_dropped_and_logged_while_a_job_goes_on() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let pids = lab.pids_where(|_| true);
    let job = lab.start(&format!("{LONG_JOB} --name j"));
    lab.await_event("j", "committed");

    let (foreign, _) = Access::generate().unwrap();
    let client = Access::load_from(lab.0, Role::Client).unwrap();
    let (mut idlers, mut surprises) = (Vec::new(), Vec::new());
    for process in lab.settled() {
        let address = process["address"].as_str().unwrap();
        for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xff; 100_000], &[22, 3, 1, 0xff, 0xff]] {
            let _ = TcpStream::connect(address).unwrap().write_all(garbage);
        }
        idlers.extend((0..20).map(|_| TcpStream::connect(address).unwrap()));
        for service in SERVICES {
            assert!(connect(address, &foreign, service).await.is_err(), "{process}");
            assert!(connect(address, &client, service).await.is_err(), "{process}");
        }
        if process["role"] == "controller" {
            let mut connection = connect(address, &client, Service::Client).await.unwrap();
            connection
                .send(&Request::ReplaceController(address.into(), "evil:1".into()))
                .await
                .unwrap();
            let Reply::Refused(refusal) = connection.recv().await.unwrap() else { panic!() };
            let says_it_leads = refusal.to_string().contains("cluster.access");
            assert!(says_it_leads || matches!(refusal, Refusal::NotLeader(_)), "{refusal}");
            surprises.extend((says_it_leads != process["leader"]).then_some(refusal));
            connection.send_bytes(&[0xff; 1000]).await.unwrap();
            assert!(connection.recv_bytes().await.is_err());
        }
    }

    assert_eq!(job.digest(), reference(LONG_JOB));
    // Only an election can have made the list out of date.
    assert!(surprises.is_empty() || !lab.events("j", "leader_changed").is_empty(), "{surprises:?}");
    assert_eq!(lab.pids_where(|_| true), pids);
    assert_eq!(lab.count_events("j", "resumed"), 0);
    for log in ["c0/logs/controller.log", "m0/logs/node.log", "m0/logs/worker-0.log"] {
        let text = std::fs::read_to_string(lab.0.join(log)).unwrap();
        assert!(text.contains("authentication failed"), "{log}: {text}");
    }
}

/// A port lets the oldest silent connections go long before its process runs out of files.
#[test]
fn silent_connections_leave_a_process_most_of_its_files() {
    const FILES: u64 = 512;
    stencil_net::raise_file_limit().unwrap();
    let cluster = small_cluster();
    let processes = Lab(cluster.folder()).settled();
    for role in ["node", "worker"] {
        let process = processes.iter().find(|it| it["role"] == role).unwrap();
        let pid = process["pid"].as_i64().unwrap() as i32;
        let limit = Rlimit { current: Some(FILES), maximum: Some(FILES) };
        prlimit(Pid::from_raw(pid), Resource::Nofile, limit).unwrap();
        let dial = |_| TcpStream::connect(process["address"].as_str().unwrap()).unwrap();
        let _silent: Vec<_> = (0..FILES * 3 / 4).map(dial).collect();
        // Once this one has been dropped, the port has taken all that it is going to.
        let mut last = dial(0);
        last.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        let _ = last.read_to_end(&mut Vec::new());
        let files = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64;
        assert!(files < FILES * 3 / 4, "a {role} has {files} files open");
    }
}

#[tokio::test]
async fn a_controller_with_too_many_callers_keeps_some_files_and_names_the_remedy() {
    const FILES: u64 = 128;
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let client = Access::load_from(lab.0, Role::Client).unwrap();
    for process in lab.settled().iter().filter(|it| it["role"] == "controller") {
        let (pid, address) =
            (process["pid"].as_i64().unwrap(), process["address"].as_str().unwrap());
        let limit = Rlimit { current: Some(FILES), maximum: Some(FILES) };
        prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limit).unwrap();
        let mut callers = Vec::new();
        while let Ok(caller) = connect(address, &client, Service::Client).await {
            callers.push(caller);
            assert!(callers.len() < 10_000, "the limit was never reached");
        }
        let files = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64;
        assert!(files <= FILES - 16, "a controller has {files} files open");
    }
    lab.settled();
    let text = std::fs::read_to_string(lab.0.join("c0/logs/controller.log")).unwrap();
    assert!(text.contains("raise `ulimit -Hn`"), "{text}");
}
