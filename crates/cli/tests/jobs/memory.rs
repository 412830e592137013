//! Jobs that declare more than their workers may hold.

use stencil_client::model::{Dtype, Failure, Grid, PartitionId};
use stencil_client::{Error, Exit, Job};

use crate::Bed;
use crate::support::{Background, eventually};

fn touch(job: &mut Job, name: &str, bytes: u64) -> Result<(), Error> {
    let field = job.array(name, Dtype::U8, &[bytes])?;
    job.fetch_from(field, &[PartitionId(0)]).map(drop)
}

#[test]
fn a_job_that_cannot_fit_is_refused_before_any_worker_allocates_it() {
    let bed = Bed::new(2, 1);
    let workers = bed.lab().pids("worker");
    for is_running in [false, true] {
        let mut job = bed.open("huge");
        job.grid(Grid::new(&[8192])).unwrap();
        if is_running {
            touch(&mut job, "small", 8).unwrap();
        }
        job.array("large", Dtype::F64, &[1 << 27]).unwrap();
        let error = touch(&mut job, "another", 8).unwrap_err();
        assert!(matches!(error, Error::Failed(Failure::DoesNotFit(_))), "{error}");
        assert_eq!(error.exit(), Exit::Refused);
        for words in ["8.00 TiB in 8192 partitions of 1.00 GiB", "its 2 workers", "--memory"] {
            assert!(error.to_string().contains(words), "{error}");
        }
    }
    assert_eq!(bed.lab().pids("worker"), workers);
}

#[test]
fn a_job_that_starts_on_too_small_a_worker_waits_for_a_larger_one() {
    let bed = Bed::new(1, 1);
    // Workers are handed out in order of name.
    let mut node = bed.lab().command("node --quiet --machine a --cores 1 --memory 1M --data");
    let _node = Background::start(node.arg(bed.local.folder().join("a")));
    eventually("the small worker joins", || {
        bed.cluster.status().unwrap().processes.iter().filter(|p| p.index.is_some()).count() == 2
    });
    let mut job = bed.open_on("job", 1);
    job.grid(Grid::new(&[4])).unwrap();
    touch(&mut job, "field", 1 << 20).unwrap();
    assert_eq!(bed.status("job").workers[0].0.machine.0, "m0");
    job.finish().unwrap();
}
